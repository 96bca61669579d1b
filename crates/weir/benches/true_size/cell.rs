//! A cell that is four fifths full of 4+2 stripes, with three controllers on three etcd members.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rand::Rng;
use weir_core::size::Size;
use weir_core::{ExtentNumber, Layout, NodeId, Piece, PieceId, Scheme, VolumeId, slot};
use weir_host::Host;
use weir_wire::types::{Extent, ExtentState, Origin};

use crate::owner::{Owner, Session};
use crate::percentiles;
use crate::rig::Rig;

pub const VOLUMES: usize = 6000;
const WRITERS: usize = 256;
const REBUILD_AFTER: Duration = Duration::from_secs(20);
const PHASE_LENGTH: Duration = Duration::from_secs(5);
/// This has as many digits as the identifiers that a controller issues.
pub const FIRST_PIECE: u64 = 1 << 41;

#[derive(clap::Args)]
pub struct Flags {
    #[arg(long, default_value_t = 128)]
    pub nodes: usize,
    /// The data in each extent. They are opened with 1,024, and may be sealed early
    #[arg(long, default_value_t = 1024)]
    extent_mib: u32,
    #[arg(long, default_value_t = 80)]
    percent_full: u64,
}

pub async fn run(host: &Host, flags: Flags) -> Result<()> {
    let rig = Rig::start(host, true, 1, flags.nodes, REBUILD_AFTER).await?.remove(0);
    let volumes = rig.create_volumes(0..VOLUMES, "--size 1TiB").await?;
    rig.plant(stripes(&rig, &flags, &volumes)?).await?;
    let started = host.now();
    let first_term = rig.status().await.term;
    println!("cold start: answering after {:.2?}", host.now() - started);
    rig.all_up().await;
    println!("cold start: every inventory compared after {:.2?}", host.now() - started);

    let session = Session::join(&rig).await?;
    let mut owners = try_join_all(volumes[..WRITERS].iter().map(|&id| session.claim(&rig, id))).await?;
    // Inventories are taken again after 10 s, and next after 40 more.
    host.sleep(3 * PHASE_LENGTH).await;
    let active = rig.status().await.active_controller;
    let before = rig.cluster.cpu_time(&active)?;
    host.sleep(PHASE_LENGTH).await;
    println!("idle: {:.3} cores", (rig.cluster.cpu_time(&active)? - before).div_duration_f64(PHASE_LENGTH));
    churn(&rig, &active, &mut owners[..1]).await?;
    churn(&rig, &active, &mut owners).await?;
    println!("peak memory of the active controller: {}", rig.cluster.peak_memory(&active)?);

    session.longest_gap.take();
    let spent = ["c0", "c1", "c2"].into_iter().map(|name| Ok((name, rig.cluster.cpu_time(name)?)));
    let spent = spent.collect::<Result<BTreeMap<_, _>>>()?;
    rig.cluster.kill(&active)?;
    let killed = host.now();
    let took = owners[0].churn().await?;
    let successor = rig.status().await.active_controller;
    let cpu = rig.cluster.cpu_time(&successor)? - spent[&*successor];
    println!("failover: an extent is opened after {took:.2?}, and {cpu:.2?} of the successor's CPU");
    rig.all_up().await;
    println!("failover: every inventory compared after {:.2?}", host.now() - killed);
    println!("failover: longest wait for a renewal {:.2?}", session.longest_gap.take());

    host.sleep(3 * PHASE_LENGTH).await;
    let before = rig.cluster.cpu_time(&successor)?;
    lose_the_largest(&rig, &session).await;
    println!("repair: {:.2?} of CPU from the silence on", rig.cluster.cpu_time(&successor)? - before);
    let status = rig.status().await;
    println!("failovers in all: {}", status.term.0 - first_term.0);
    println!("peak memory of the successor: {}", rig.cluster.peak_memory(&status.active_controller)?);
    let file = rig.cluster.0.path().join("e0/member/snap/db").metadata()?;
    println!("etcd: a file of {}, peak memory {}", Size(file.len()), rig.cluster.peak_memory("e0")?);
    Ok(())
}

pub fn stripes(
    rig: &Rig,
    flags: &Flags,
    volumes: &[VolumeId],
) -> Result<impl Iterator<Item = (VolumeId, Extent)>> {
    let (scheme, slots) = (Scheme::Stripe("4+2".parse()?), flags.extent_mib * 256);
    let usable_bytes: u64 = rig.fleet.nodes.iter().map(|node| node.profile.usable_bytes).sum();
    let count = usable_bytes / 100 * flags.percent_full / (6 * slot::bytes_of(scheme.piece_slots(slots)));
    let mut draw = layouts(rig, scheme);
    Ok((0..count).zip(volumes.iter().cycle()).map(move |(index, &volume)| {
        let number = ExtentNumber(1 + index / volumes.len() as u64);
        let layout = draw(FIRST_PIECE + 6 * index);
        (
            volume,
            Extent {
                number,
                origin: Origin::Log,
                state: ExtentState::Sealed { slots },
                version: 1,
                layout,
                squeezed_from: None,
                key: Default::default(),
                bitmap_signature: Default::default(),
                losses: Default::default(),
                sealed_at: Default::default(),
                has_twin: Default::default(),
                rectangle: Default::default(),
                cold: Default::default(),
                repeats: Default::default(),
            },
        )
    }))
}

/// Draws nodes in proportion to their sizes, for pieces that are numbered from the one given.
pub fn layouts(rig: &Rig, scheme: Scheme) -> impl FnMut(u64) -> Layout + use<> {
    let nodes = rig.fleet.nodes.iter().zip(0..);
    let lots: Vec<_> =
        nodes.flat_map(|(node, id)| vec![NodeId(id); node.profile.spindles as usize]).collect();
    let mut rng = rig.host.rng();
    move |first_piece| loop {
        let piece = |id| Piece { id: PieceId(id), node: lots[rng.random_range(0..lots.len())] };
        if let Ok(layout) = Layout::new(scheme, (first_piece..).take(scheme.width()).map(piece)) {
            return layout;
        }
    }
}

async fn churn(rig: &Rig, active: &str, owners: &mut [Owner<'_>]) -> Result<()> {
    let (writers, before, started) = (owners.len(), rig.cluster.cpu_time(active)?, rig.host.now());
    let write = async |owner: &mut Owner<'_>| {
        let mut waits = Vec::new();
        while rig.host.now() - started < PHASE_LENGTH {
            waits.push(owner.churn().await?);
        }
        anyhow::Ok(waits)
    };
    let waits = try_join_all(owners.iter_mut().map(write)).await?.concat();
    let (took, cpu, extents) =
        (rig.host.now() - started, rig.cluster.cpu_time(active)? - before, waits.len());
    println!(
        "{writers} writing: {:.0} changes a second on {:.2} cores, {:.0?} of CPU for an extent's three; opening {}",
        3.0 * extents as f64 / took.as_secs_f64(),
        cpu.div_duration_f64(took),
        cpu / extents as u32,
        percentiles(waits),
    );
    Ok(())
}

async fn lose_the_largest(rig: &Rig, session: &Session) {
    let (victim, common) = (&rig.fleet.nodes[0], &rig.fleet.common);
    victim.is_silent.store(true, Relaxed);
    let due = rig.host.now() + REBUILD_AFTER;
    session.longest_gap.take();
    while common.first_job_at.get().is_none() {
        rig.host.sleep(Duration::from_millis(100)).await;
    }
    rig.host.sleep(PHASE_LENGTH).await;
    match common.first_job_at.get() {
        Some(&at) if at + PHASE_LENGTH < due => println!("repair: a job began before any node was lost"),
        at => println!(
            "repair of {} pieces: the first job begins {:.2?} after the loss; longest wait for a renewal {:.2?}",
            victim.pieces(),
            at.map_or(Duration::ZERO, |&at| at - due),
            session.longest_gap.take(),
        ),
    }
}
