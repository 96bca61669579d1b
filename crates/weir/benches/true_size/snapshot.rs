//! Snapshots of a volume that is full and wholly fragmented, while it is read and written at random all over.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::future::{try_join, try_join_all};
use weir_commands::snapshots::{CreateSnapshots, Creation};
use weir_core::size::Size;
use weir_host::{Host, Instant};

use crate::gateway::{Bench, REBUILD_AFTER, plant};
use crate::percentiles;
use crate::rig::Rig;

const NODES: usize = 64;
const LANES: u32 = 32;
const WARM_UP: Duration = Duration::from_secs(2);
/// The pauses between snapshots vary up to this, so that they find anything from few changed pages to the most.
const LONGEST_PAUSE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Flags {
    /// A power of two, from 1GiB
    #[arg(long, default_value = "1TiB")]
    size: Size,
    /// With more than one, they are taken together
    #[arg(long, default_value_t = 1)]
    volumes: usize,
    /// Requests a second, of which half are writes
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    #[arg(long, default_value_t = 20)]
    snapshots: usize,
}

pub async fn run(host: &Host, flags: Flags) -> Result<()> {
    ensure!(flags.size.0.is_power_of_two() && flags.size.0 >= 1 << 30, "--size is a power of two, from 1GiB");
    ensure!(flags.volumes > 0 && flags.rate > 0 && flags.snapshots > 0, "nothing would be measured");
    let rig = Rig::start(host, false, 1, NODES, REBUILD_AFTER).await?.remove(0);
    plant(&rig, 0..flags.volumes, flags.size).await?;
    rig.all_up().await;
    let bench = Bench::start(&rig, flags.size)?;
    let clients = try_join_all((0..flags.volumes).map(|volume| bench.attach(volume))).await?;

    let (requests, is_done) = (RefCell::new(Vec::new()), Cell::new(false));
    let lane = async |lane: u32| {
        let (client, _) = &clients[lane as usize % clients.len()];
        let mut due = host.now() + Duration::from_secs(lane.into()) / flags.rate;
        while !is_done.get() {
            host.sleep_until(due).await;
            let began = host.now();
            match host.random() % 2 {
                0 => bench.write(client).await?,
                _ => bench.read(client, bench.any()).await?,
            };
            requests.borrow_mut().push(began..host.now());
            due = began.max(due) + Duration::from_secs(LANES.into()) / flags.rate;
        }
        anyhow::Ok(())
    };
    let take_all = async {
        host.sleep(WARM_UP).await;
        requests.take();
        let mut periods = Vec::new();
        for nth in 0..flags.snapshots {
            host.sleep(LONGEST_PAUSE.mul_f64((host.random() % 1000) as f64 / 1000.0)).await;
            periods.push(take(&rig, flags.volumes, nth).await?);
        }
        is_done.set(true);
        Ok(periods)
    };
    let (_, periods) = try_join(try_join_all((0..LANES).map(lane)), take_all).await?;

    let requests = requests.take();
    let seconds = (requests[requests.len() - 1].end - requests[0].start).as_secs_f64();
    println!("{:.0} requests a second", requests.len() as f64 / seconds);
    let meets_a_snapshot = |request: &Range<Instant>| {
        periods.iter().any(|period| request.start < period.end && period.start < request.end)
    };
    let (during, between) = requests.into_iter().partition(meets_a_snapshot);
    for (what, spans) in
        [("snapshots", periods.clone()), ("requests meanwhile", during), ("other requests", between)]
    {
        println!(
            "{} {what}: {}",
            spans.len(),
            percentiles(spans.iter().map(|span| span.end - span.start).collect())
        );
    }
    Ok(())
}

/// Takes snapshots, and returns the time from when they were asked for until they were listed.
async fn take(rig: &Rig, volumes: usize, nth: usize) -> Result<Range<Instant>> {
    let names = (0..volumes).map(|volume| format!("v{volume}@s{nth}")).collect();
    let create = CreateSnapshots {
        request: rig.host.random(),
        names,
        together: volumes > 1,
        unix_seconds: 0,
        seen: Default::default(),
    };
    let began = rig.host.now();
    while rig.controllers.call(&create).await.map_err(|why| anyhow!(why))? == Creation::Pending {}
    Ok(began..rig.host.now())
}
