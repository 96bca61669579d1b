//! A cell that is old and full, under requests of mixed sizes, with a backup under way and a node lost.
//!
//! Time is exact here, and the disks are the stand-ins, so whatever is slow is Weir's own doing.

mod backup;
pub(super) mod disk;
mod load;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use backup::Backup;
use disk::CheckedDisk;
use futures::future::join_all;
use futures::{StreamExt, stream};
use load::{Load, Second};
use weir_commands::status::Status;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;

use super::plain_disk::{PlainDisk, in_bulk};
use crate::{Cluster, Machine, Shape};

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(100);

/// By default this is the main job, at the same rate for each spindle as on a fleet of 400.
#[derive(Clone, Copy, Debug, clap::Parser)]
pub struct AgedTrial {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 16)]
    pub nodes: usize,
    /// The size of each node's slow tier
    #[arg(long, default_value_t = 1024)]
    pub node_mib: u64,
    /// How many spindles each node has
    #[arg(long, default_value_t = 1)]
    pub spindles: u32,
    /// The size of each node's flash
    #[arg(long, default_value_t = 256)]
    pub flash_mib: u64,
    /// How much is stored, of what the cell can hold in 4+2 stripes
    #[arg(long, default_value_t = 80)]
    pub full_percent: u64,
    #[arg(long, default_value_t = 32)]
    pub volumes: usize,
    /// Reads a second
    #[arg(long, default_value_t = 8400)]
    pub reads: u32,
    /// Writes a second
    #[arg(long, default_value_t = 3600)]
    pub writes: u32,
    /// The Zipf exponent of the writes within a volume
    #[arg(long, default_value_t = 0.9)]
    pub skew: f64,
    /// The Zipf exponent between volumes
    #[arg(long, default_value_t = 0.6)]
    pub volume_skew: f64,
    /// Makes requests larger and reads nearly half of each volume, once beforehand too. Gateways then cache nothing
    #[arg(long)]
    pub wide: bool,
    /// After so many seconds a log has rested
    #[arg(long, default_value_t = 2)]
    pub encode_after: u32,
    /// How many writes of a mebibyte each volume has under way while it is filled
    #[arg(long, default_value_t = 1)]
    pub fill_depth: usize,
    #[arg(long, default_value_t = 200)]
    pub seconds: u32,
    /// The second from which backups run. Until then the cell only ages
    #[arg(long, default_value_t = 120)]
    pub backup_from: u32,
    /// The second at which a node is lost
    #[arg(long, default_value_t = 140)]
    pub loss_at: u32,
}

/// How the volumes were filled.
#[derive(Debug)]
pub struct AgedFill {
    pub took: Duration,
    pub longest_wait: Duration,
    /// The status at its end.
    pub status: Status,
}

/// What happened in one second.
#[derive(Debug)]
pub struct AgedSecond {
    /// The latencies of the requests that were due in it.
    pub reads: Vec<Duration>,
    pub writes: Vec<Duration>,
    pub backed_up_bytes: u64,
    /// The status at its end.
    pub status: Status,
}

impl AgedTrial {
    /// A cell can hold what fits on all nodes but one, less a reserve of about 9%.
    fn volume_blocks(&self) -> u32 {
        let most_mib = (self.nodes as u64 - 1) * self.node_mib * 2 / 3 * 91 / 100;
        (most_mib * self.full_percent / 100 / self.volumes as u64 * MIB / BLOCK_BYTES as u64) as u32
    }

    fn shape(&self) -> Shape {
        Shape {
            spindles: self.spindles,
            flash_bytes: self.flash_mib * MIB,
            gateways: 1,
            map_cache_bytes: 64 * MIB,
            read_cache_bytes: if self.wide { 0 } else { 16 * MIB },
            // This is what a controller would choose.
            max_extent_slots: (self.node_mib * MIB / 128 / weir_core::slot::SLOT_BYTES as u64) as u32,
            encode_after: self.encode_after * SECOND,
            ..Shape::of_mebibytes(&vec![self.node_mib; self.nodes])
        }
    }

    /// Checks every read, and all blocks at the end.
    pub fn run(self) -> (AgedFill, Vec<AgedSecond>) {
        let (cluster, blocks) = (Cluster::new(self.seed, self.shape()), self.volume_blocks());
        let policy = Policy::with_usual_stripe(3).expect("three copies have one");
        let create = |nth| PlainDisk::empty(&cluster, &format!("v{nth}"), blocks, policy);
        let disks =
            Vec::from_iter((0..self.volumes).map(|nth| Rc::new(CheckedDisk::new(create(nth), blocks))));
        let (host, is_done) = (cluster.world.host(), Rc::new(Cell::new(false)));
        let fills = disks.iter().map(|disk| disk.plain().fill_patiently(&cluster, blocks, self.fill_depth));
        let began = host.now();
        let longest_wait = cluster.world.block_on(join_all(fills)).into_iter().max().unwrap_or_default();
        let fill = AgedFill { took: host.now() - began, longest_wait, status: cluster.status() };

        let seconds = Rc::new(RefCell::new(vec![Second::default(); self.seconds as usize]));
        let (load, done) =
            (Load { host: host.clone(), disks: disks.clone(), seconds: seconds.clone() }, is_done.clone());
        let has_begun = Rc::new(Cell::new((!self.wide).then(|| host.now())));
        let begun = has_begun.clone();
        host.spawn(async move {
            load.run(self, &begun).await;
            done.set(true);
        });
        let start = loop {
            match has_begun.get() {
                Some(start) => break start,
                None => cluster.world.run_for(STEP),
            }
        };
        let (mut backup, mut samples) = (Backup::default(), Vec::new());
        for second in 0..self.seconds {
            if second == self.loss_at {
                cluster.process(Machine::Node(0)).crash();
            }
            while host.now() < start + SECOND * (second + 1) {
                if second >= self.backup_from {
                    backup.go_on(&cluster, &disks, blocks);
                }
                cluster.world.run_for(STEP);
            }
            samples.push((backup.read_blocks.take() * BLOCK_BYTES as u64, cluster.status()));
        }
        while !is_done.get() {
            cluster.world.run_for(STEP);
        }
        let verify = |disk: &Rc<CheckedDisk>| {
            let disk = disk.clone();
            async move { stream::iter(in_bulk(blocks)).for_each(|blocks| disk.read(blocks)).await }
        };
        cluster.world.block_on(join_all(disks.iter().map(verify)));
        let figures = |(Second { reads, writes }, (backed_up_bytes, status))| AgedSecond {
            reads,
            writes,
            backed_up_bytes,
            status,
        };
        (fill, seconds.take().into_iter().zip(samples).map(figures).collect())
    }
}
