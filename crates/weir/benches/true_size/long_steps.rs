//! One large event in a full cell must be got through, and must not make its controllers depose each other for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use weir_commands::admin::{DrainNode, ResumeNode};
use weir_commands::status::Status;
use weir_commands::volumes::{ChangePolicy, DeleteVolumes};
use weir_core::{ExtentNumber, Layout, NodeId, Piece, PieceId, Policy, Scheme, VolumeId, slot};
use weir_host::Host;
use weir_wire::control::Ping;
use weir_wire::types::{Extent, ExtentState, NodeState, Origin};

use crate::cell::FIRST_PIECE;
use crate::fake_node::RACKS;
use crate::owner::Session;
use crate::rig::Rig;

const VOLUMES: usize = 3000;
const REBUILD_AFTER: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Event {
    /// One rack of eight falls silent for good, and the leader is restarted
    Rack,
    /// The same, with no restart
    RackAlone,
    /// Some of the volumes are deleted, and the time for which they are kept runs out
    Purge,
    /// A volume of the largest size is opened and given a new policy, and a largest node is drained and resumed
    Commands,
}

#[derive(clap::Args)]
pub struct Flags {
    event: Event,
    #[arg(long, default_value_t = 128)]
    nodes: usize,
    #[arg(long, default_value = "rack")]
    failure_domain: String,
    #[arg(long, default_value_t = 70)]
    percent_full: u64,
    #[arg(long, default_value_t = 50)]
    percent_deleted: usize,
    /// The first volume has this many of the stripes. The default is 64 TiB and a quarter as much garbage
    #[arg(long, default_value_t = 80 << 10)]
    largest_volume: usize,
    /// The event must be over within this many seconds
    #[arg(long, default_value_t = 240)]
    seconds: u64,
}

pub async fn run(host: &Host, flags: Flags) -> Result<()> {
    let settings = format!("failure_domain = \"{}\"\nkeep_deleted = \"15s\"", flags.failure_domain);
    let rig = Rig::start_with(host, true, 1, flags.nodes, REBUILD_AFTER, &settings).await?.remove(0);
    let volumes = rig.create_volumes(0..VOLUMES, "--size 1TiB --copies 3 --stripe 4+2").await?;
    rig.plant(stripes(&rig, &flags, &volumes)?).await?;
    rig.all_up().await;
    let session = Session::join(&rig).await?;
    let calm = rig.status().await;
    host.sleep(30 * SECOND).await;
    let before = rig.status().await;
    println!(
        "{} extents, and {} failovers in 30 s without the event",
        before.extents,
        before.term.0 - calm.term.0
    );

    match flags.event {
        Event::Commands => return give_commands(&rig, &session, volumes[0], &before).await,
        Event::Rack => {
            rig.fleet.nodes.iter().step_by(RACKS).for_each(|node| node.is_silent.store(true, Relaxed));
            rig.cluster.kill(&before.active_controller)?;
            rig.cluster.weir(&format!("up --detach {}", before.active_controller))?;
        }
        Event::RackAlone => {
            rig.fleet.nodes.iter().step_by(RACKS).for_each(|node| node.is_silent.store(true, Relaxed));
        }
        Event::Purge => {
            let names =
                (0..VOLUMES * flags.percent_deleted / 100).map(|number| format!("v{number}")).collect();
            rig.controllers
                .call(&DeleteVolumes { names, force: true, seen: Default::default() })
                .await
                .map_err(anyhow::Error::msg)?;
        }
    }
    let is_over = |status: &Status| match flags.event {
        Event::Rack | Event::RackAlone => status.nodes.iter().any(|node| node.state == NodeState::Lost),
        Event::Purge | Event::Commands => status.deleted.volumes == 0,
    };

    let (began, mut last) = (host.now(), before.clone());
    session.longest_gap.take();
    loop {
        // Status is asked for seldom, since it is work too.
        host.sleep(10 * SECOND).await;
        if let Ok(status) = host.timeout(20 * SECOND, rig.status()).await {
            last = status;
        }
        let (passed, failovers) = (host.now() - began, last.term.0 - before.term.0);
        let longest_gap = session.longest_gap.take();
        println!("after {passed:.0?}: {failovers} failovers, and a renewal has waited {longest_gap:.1?}");
        if is_over(&last) {
            return Ok(());
        }
        ensure!(
            passed.as_secs() < flags.seconds,
            "it is not over after {passed:.0?} and {failovers} failovers"
        );
    }
}

async fn give_commands(rig: &Rig, session: &Session, largest: VolumeId, before: &Status) -> Result<()> {
    timed(rig, "opening", session.claim(rig, largest)).await?.release().await;
    for stripe in ["4+1", "4+2"] {
        let policy = Policy::new(if stripe == "4+1" { 2 } else { 3 }, Some(stripe.parse()?))?;
        let call = ChangePolicy { name: "v0".into(), policy, seen: Default::default() };
        println!("  {:?}", timed(rig, "a new policy", rig.controllers.call(&call)).await);
    }
    let largest = before.nodes.iter().max_by_key(|node| node.capacity_bytes).expect("there are nodes");
    let name = || largest.name.clone();
    println!("  {:?}", timed(rig, "a drain", rig.controllers.call(&DrainNode { name: name() })).await);
    println!("  {:?}", timed(rig, "resuming", rig.controllers.call(&ResumeNode { name: name() })).await);
    let failovers = rig.status().await.term.0 - before.term.0;
    ensure!(failovers == 0, "the commands cost {failovers} failovers");

    timed(rig, "the leader's death", async { rig.cluster.kill(&before.active_controller) }).await?;
    let failovers = rig.status().await.term.0 - before.term.0;
    ensure!(failovers == 1, "the leader's death cost {failovers} failovers");
    Ok(())
}

/// Prints the longest that a ping waited during `event`, or during the work that followed from it.
async fn timed<T>(rig: &Rig, what: &str, event: impl Future<Output = T>) -> T {
    let (host, mut longest) = (&rig.host, Duration::ZERO);
    let pings = async {
        loop {
            let sent = host.now();
            rig.controllers.call(&Ping).await;
            longest = longest.max(host.now() - sent);
            host.sleep(SECOND / 200).await;
        }
    };
    let (outcome, _) = futures::join!(event, host.timeout(15 * SECOND, pings));
    println!("{what}: a ping has waited {longest:.0?}");
    outcome
}

/// Returns 4+2 stripes of 1 GiB, each in six racks.
fn stripes(
    rig: &Rig,
    &Flags { percent_full, largest_volume, .. }: &Flags,
    volumes: &[VolumeId],
) -> Result<impl Iterator<Item = (VolumeId, Extent)>> {
    let (scheme, slots) = (Scheme::Stripe("4+2".parse()?), 1024 * 256);
    let usable_bytes: u64 = rig.fleet.nodes.iter().map(|node| node.profile.usable_bytes).sum();
    let count = usable_bytes / 100 * percent_full / (6 * slot::bytes_of(scheme.piece_slots(slots)));
    let nodes = rig.fleet.nodes.iter().zip(0..);
    let lots: Vec<_> =
        nodes.flat_map(|(node, id)| vec![NodeId(id); node.profile.spindles as usize]).collect();
    let mut rng = rig.host.rng();
    let owners = std::iter::repeat_n(&volumes[0], largest_volume).chain(volumes[1..].iter().cycle());
    let mut numbers = BTreeMap::<VolumeId, u64>::new();
    Ok((0..count).zip(owners).map(move |(index, &volume)| {
        let mut racks = BTreeSet::new();
        let drawn = std::iter::repeat_with(|| lots[rng.random_range(0..lots.len())]);
        let apart = drawn.filter(|node| racks.insert(node.0 as usize % RACKS)).take(6);
        let pieces = apart.zip(FIRST_PIECE + 6 * index..).map(|(node, id)| Piece { id: PieceId(id), node });
        let extent = Extent {
            number: ExtentNumber(*numbers.entry(volume).and_modify(|number| *number += 1).or_insert(1)),
            origin: Origin::Log,
            state: ExtentState::Sealed { slots },
            version: 1,
            layout: Layout::new(scheme, pieces).expect("the nodes are distinct"),
            squeezed_from: None,
            key: Default::default(),
            bitmap_signature: Default::default(),
            losses: Default::default(),
            sealed_at: Default::default(),
            has_twin: Default::default(),
            rectangle: Default::default(),
            cold: Default::default(),
            repeats: Default::default(),
        };
        (volume, extent)
    }))
}
