//! Measures the restart of a 48 TB node whose table is full of pieces of one size. The pieces hold no data.
//!
//! `cargo run --release -p weir-node --example true_size -- PIECE_MIB`

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use futures::future::try_join_all;
use weir_core::PieceId;
use weir_core::slot::bytes_of;
use weir_host::Host;
use weir_node::Config;
use weir_wire::node::{Mend, Probe};
use weir_wire::rpc::Link;

const CAPACITY_BYTES: u64 = 45_600_000_000_000;
const BATCH: u64 = 4096;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    if let [_, mode, directory] = &arguments[..]
        && mode == "restart"
    {
        return weir_linux::run(async |host| start(&host, directory.as_ref(), "restarted").await.map(drop))?;
    }
    let piece_mib: u32 = arguments.get(1).context("give the size of a piece in MiB")?.parse()?;
    let directory = tempfile::tempdir()?;
    weir_linux::run(async |host| {
        fill(&start(&host, directory.path(), "empty").await?, piece_mib * 256).await
    })??;
    Command::new(&arguments[0]).arg("restart").arg(directory.path()).status()?;
    Ok(())
}

async fn start(host: &Host, directory: &Path, state: &str) -> anyhow::Result<Link> {
    let address = directory.join(state).display().to_string();
    let config = Config {
        name: "n0".into(),
        listen: address.clone(),
        advertise: address.clone(),
        controllers: vec![directory.join("nobody").display().to_string()],
        labels: Default::default(),
        capacity_bytes: CAPACITY_BYTES,
        flash_bytes: 2_400_000_000_000,
        spindles: 12,
        flash_iops: 160_000,
        flash_bandwidth: 1_000_000_000,
        throttle: true,
    };
    let [slow, flash] = ["slow", "flash"].map(|tier| weir_linux::directory(directory.join(tier)));
    let (node, started) = (weir_node::run(host.clone(), config, slow, flash), host.now());
    host.spawn(async { panic!("{}", node.await.unwrap_err()) });
    let link = Link::new(host, &address);
    while link.call(&Probe::Append).await.is_err() {
        host.sleep(Duration::from_millis(10)).await;
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no peak memory")?;
    println!("{state}: serving after {:.2?}, peak memory {}", host.now() - started, peak.trim());
    Ok(link)
}

async fn fill(link: &Link, capacity_slots: u32) -> anyhow::Result<()> {
    let pieces = weir_core::size::usable_bytes(CAPACITY_BYTES) / bytes_of(capacity_slots);
    for first in (0..pieces).step_by(BATCH as usize) {
        let create = |piece| link.call(&Mend { piece: PieceId(piece), capacity_slots, at: 0 });
        let replies = try_join_all((first..pieces.min(first + BATCH)).map(create)).await;
        for created in replies.map_err(|broken| anyhow::anyhow!("{broken}"))? {
            created?;
        }
    }
    println!("made {pieces} pieces");
    Ok(())
}
