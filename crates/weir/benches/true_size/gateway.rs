//! One gateway, with its usual map cache, whose volumes are full and wholly fragmented.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use weir_core::Scheme;
use weir_core::size::Size;
use weir_core::slot::BLOCK_BYTES;
use weir_host::Host;
use weir_nbd::Client;
use weir_wire::types::{Extent, ExtentState, LEASE, Origin};

use crate::cell::layouts;
use crate::fragmented::Fragmented;
use crate::owner::Session;
use crate::percentiles;
use crate::rig::Rig;

const BLOCK: u64 = BLOCK_BYTES as u64;
/// This is the default. Fake nodes never finish a repair.
pub const REBUILD_AFTER: Duration = Duration::from_secs(600);
const SAMPLES: usize = 300;
/// This is several times what the map cache holds.
const RANDOM_REQUESTS: usize = 400_000;
/// A checkpoint, whose pages lie in the tail too, and then just short of what makes a gateway write the next.
const LONGEST_TAIL: usize = 16_384 + 16_000;

#[derive(clap::Args)]
pub struct Flags {
    #[arg(long, default_value_t = 100)]
    volumes: usize,
    /// A power of two, from 1GiB
    #[arg(long, default_value = "1TiB")]
    size: Size,
    /// The volumes are dealt to them in turn
    #[arg(long, default_value_t = 1)]
    cells: usize,
    /// In each cell. 128 are a full cell, with room for 800 TiB in three copies
    #[arg(long, default_value_t = 64)]
    nodes: usize,
}

pub async fn run(host: &Host, flags: Flags) -> Result<()> {
    ensure!(flags.size.0.is_power_of_two() && flags.size.0 >= 1 << 30, "--size is a power of two, from 1GiB");
    ensure!((1..=flags.volumes).contains(&flags.cells), "--cells is from 1 to the number of volumes");
    let rigs = Rig::start(host, false, flags.cells, flags.nodes, REBUILD_AFTER).await?;
    for (cell, rig) in rigs.iter().enumerate() {
        plant(rig, (cell..flags.volumes + 2).step_by(flags.cells), flags.size).await?;
    }
    join_all(rigs.iter().map(|rig| rig.all_up())).await;
    let rig = &rigs[0];
    let bench = Bench::start(rig, flags.size)?;
    let memory = |after: &str| {
        println!("peak memory after {after}: {}", rig.cluster.peak_memory("g0")?);
        anyhow::Ok(())
    };

    bench.read_from("spindles");
    let attached: Vec<_> =
        stream::iter(0..flags.volumes).then(|volume| bench.attach(volume)).try_collect().await?;
    let (clients, waits): (Vec<_>, _) = attached.into_iter().unzip();
    println!("from connecting to the first block read, from spindles: {}", percentiles(waits));
    memory("attaching")?;
    for tier in ["spindles", "flash"] {
        bench.read_from(tier);
        bench.misses(&clients[0], tier).await?;
    }
    bench
        .flood("random reads", RANDOM_REQUESTS, |index| {
            bench.read(&clients[index % clients.len()], bench.any())
        })
        .await?;
    memory("random reads")?;
    bench
        .flood("random writes", RANDOM_REQUESTS, |index| bench.write(&clients[index % clients.len()]))
        .await?;
    memory("random writes")?;
    drop(clients);
    bench.restart_gateway("spindles").await?;
    let attached = try_join_all((0..flags.volumes).map(|volume| bench.attach(volume))).await?;
    let (clients, waits): (Vec<_>, _) = attached.into_iter().unzip();
    println!("takeover of them all at once, from spindles: {}", percentiles(waits));
    bench.read_from("flash");
    let write = |index| bench.write(&clients[index % clients.len()]);
    bench.flood("random writes", RANDOM_REQUESTS / 2, write).await?;
    memory("that takeover, and more writes")?;
    // Otherwise the next takeovers would share the gateway with the adoption of all these.
    drop(clients);
    // They are deleted one at a time, since a whole cell's volumes take longer to delete than the command waits.
    (0..flags.volumes).try_for_each(|volume| rig.cluster.weir(&format!("volume delete --yes v{volume}")))?;
    for (volume, tier) in (flags.volumes..).zip(["flash", "spindles"]) {
        bench.takeover(volume, tier).await?;
    }
    Ok(())
}

pub async fn plant(rig: &Rc<Rig>, numbers: impl Iterator<Item = usize>, size: Size) -> Result<()> {
    let content = rig.fleet.common.content.get_or_init(|| Fragmented::new(size.0));
    let volumes = rig.create_volumes(numbers, &format!("--size {} --stripe none", size.0)).await?;
    let session = Session::join(rig).await?;
    for &volume in &volumes {
        let owner = session.claim(rig, volume).await?;
        owner.commit(content.root().encode(), Vec::new()).await?;
        owner.release().await;
    }
    let mut draw = layouts(rig, Scheme::Copies(3));
    let extents = volumes.iter().flat_map(|&volume| content.extents().map(move |extent| (volume, extent)));
    rig.plant(extents.map(|(volume, (number, slots))| {
        let layout = draw(Fragmented::first_piece(volume, number));
        (
            volume,
            Extent {
                number,
                origin: Origin::Log,
                state: ExtentState::Sealed { slots },
                version: 0,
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
    .await
}

pub struct Bench<'a> {
    rig: &'a Rig,
    address: String,
    blocks: u64,
}

impl<'a> Bench<'a> {
    /// Starts the gateway, for volumes of that size.
    pub fn start(rig: &'a Rig, size: Size) -> Result<Self> {
        rig.cluster.weir("up --detach g0")?;
        Ok(Self { rig, address: rig.cluster.fact("g0", "nbd")?, blocks: size.0 / BLOCK })
    }

    fn read_from(&self, tier: &str) {
        self.rig.fleet.common.reads_from_spindles.store(tier == "spindles", Relaxed);
    }

    pub fn any(&self) -> u64 {
        self.rig.host.random() % self.blocks
    }

    /// Every block begins with its number, whether it was planted or written.
    pub async fn read(&self, client: &Client, block: u64) -> Result<Duration> {
        let started = self.rig.host.now();
        let data = client.read(block * BLOCK, BLOCK as u32).await?;
        ensure!(data.starts_with(&block.to_le_bytes()), "block {block} is wrong");
        Ok(self.rig.host.now() - started)
    }

    pub async fn write(&self, client: &Client) -> Result<Duration> {
        let (block, started) = (self.any(), self.rig.host.now());
        client.write(block * BLOCK, Bytes::from(block.to_le_bytes().repeat(BLOCK_BYTES / 8))).await?;
        Ok(self.rig.host.now() - started)
    }

    pub async fn attach(&self, volume: usize) -> Result<(Client, Duration)> {
        let started = self.rig.host.now();
        let client = Client::connect(&self.rig.host, &self.address, &format!("v{volume}")).await?;
        self.read(&client, self.any()).await?;
        Ok((client, self.rig.host.now() - started))
    }

    async fn misses(&self, client: &Client, tier: &str) -> Result<()> {
        let mut waits = [const { Vec::new() }; 3];
        for _ in 0..SAMPLES {
            // A new place, then another leaf of the same index page, then another block of that leaf.
            let block = self.any();
            for (waits, flipped) in waits.iter_mut().zip([0, 1 << 10, 1 << 10 | 1 << 6]) {
                waits.push(self.read(client, block ^ flipped).await?);
            }
        }
        for (waits, missing) in waits.into_iter().zip(["leaf and index page", "leaf", "nothing"]) {
            println!("a read from {tier}, with {missing} missing: {}", percentiles(waits));
        }
        Ok(())
    }

    async fn flood<F>(&self, what: &str, count: usize, request: impl Fn(usize) -> F) -> Result<()>
    where
        F: Future<Output = Result<Duration>>,
    {
        const DEPTH: usize = 128;
        let (before, started) = (self.rig.cluster.cpu_time("g0")?, self.rig.host.now());
        let lane = |first| stream::iter((first..count).step_by(DEPTH)).then(&request).try_collect::<Vec<_>>();
        let waits = try_join_all((0..DEPTH).map(lane)).await?.concat();
        println!(
            "{count} {what}: {:.0} a second, {:.0?} of CPU each; {}",
            count as f64 / (self.rig.host.now() - started).as_secs_f64(),
            (self.rig.cluster.cpu_time("g0")? - before) / count as u32,
            percentiles(waits),
        );
        Ok(())
    }

    /// Kills it, and waits out its lease, which the times therefore leave out.
    async fn restart_gateway(&self, tier: &str) -> Result<()> {
        self.rig.cluster.kill("g0")?;
        self.rig.host.sleep(LEASE + Duration::from_secs(1)).await;
        self.read_from(tier);
        self.rig.cluster.weir("up --detach g0")
    }

    async fn takeover(&self, volume: usize, tier: &str) -> Result<()> {
        let cluster = &self.rig.cluster;
        self.read_from("flash");
        let (client, _) = self.attach(volume).await?;
        self.flood("writes to one volume", LONGEST_TAIL, |_| self.write(&client)).await?;
        self.restart_gateway(tier).await?;
        let (_, took) = self.attach(volume).await?;
        println!("takeover of that tail, with the log and the map on {tier}: {took:.2?}");
        cluster.weir(&format!("volume delete --yes v{volume}"))
    }
}
