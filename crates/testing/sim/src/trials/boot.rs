//! Boots many clones of one template at once, with nothing of it on flash, and counts what that costs the nodes.
//!
//! Every clone makes the same reads, one at a time: a long sequential one for the kernel, and then files of all sizes at
//! random places. It also writes a little.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use rand::rngs::SmallRng;
use weir_commands::snapshots::CloneSnapshot;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;

use super::plain_disk::{PlainDisk, take_snapshot};
use crate::random_choices::RandomChoices;
use crate::{Cluster, Shape};

const NODES: usize = 8;
const SECOND: Duration = Duration::from_secs(1);
/// The guest computes for up to this long after each read.
const MAX_THINK_TIME: Duration = Duration::from_millis(4);
const READS_PER_WRITE: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct BootTrial {
    pub policy: Policy,
    pub template_mib: u32,
    pub clones: usize,
    pub gateways: usize,
    /// The clones are started at random moments within this time.
    pub started_within: Duration,
}

/// Bytes are given as multiples of the part of the template that one boot reads.
#[derive(Debug)]
pub struct BootFigures {
    pub spindle_reads: u64,
    pub read_from_spindles: f64,
    pub promoted_to_flash: f64,
    pub slowest_boot: Duration,
}

impl BootTrial {
    pub fn run(self, seed: u64) -> BootFigures {
        let (flash_bytes, blocks) = (u64::from(self.template_mib) * MIB / 4, self.template_mib * 256);
        let shape = Shape {
            flash_bytes,
            gateways: self.gateways,
            max_extent_slots: blocks / 8,
            encode_after: SECOND,
            map_cache_bytes: 64 * MIB,
            ..Shape::of_mebibytes(&[2048; NODES])
        };
        let cluster = Cluster::new(seed, shape);
        // Large writes stay on flash only in room that is free, so this leaves none for the template.
        drop(PlainDisk::filled(&cluster, "other", 3 * blocks, Policy::new(2, None).expect("it is valid")));
        drop(PlainDisk::filled(&cluster, "template", blocks, self.policy));
        take_snapshot(&cluster, "template@gold");
        cluster.world.run_for(120 * SECOND);
        let names = Vec::from_iter((0..self.clones).map(|nth| format!("vm{nth}")));
        let snapshot = "template@gold".into();
        let clone = CloneSnapshot {
            request: 1,
            snapshot,
            names: names.clone(),
            shared: false,
            tenant: None,
            seen: Default::default(),
            are_idle: Default::default(),
        };
        cluster.ask(&clone).expect("there is room");

        let host = cluster.world.host();
        let open = |(nth, name): (usize, &String)| PlainDisk::open(&cluster, name, nth % self.gateways);
        let (reads, before) = (reads_of_a_boot(blocks, &mut host.rng()), Totals::of(&cluster));
        let disks = Vec::from_iter(names.iter().enumerate().map(open));
        let boot = async |disk: &PlainDisk| {
            let mut rng = host.rng();
            host.sleep(self.started_within.mul_f64(rng.random())).await;
            let began = host.now();
            for (nth, read) in reads.iter().enumerate() {
                disk.verify(read.clone(), |_| 0).await;
                if nth % READS_PER_WRITE == READS_PER_WRITE - 1 {
                    // It rewrites a block that every clone reads, as a guest does with its file system's metadata.
                    disk.write(read.start..read.start + 1, 0).await;
                }
                host.sleep(rng.duration_up_to(MAX_THINK_TIME)).await;
            }
            host.now() - began
        };
        let boots = cluster.world.block_on(join_all(disks.iter().map(boot)));
        let after = Totals::of(&cluster);
        cluster.world.run_for(2 * SECOND);
        let promoted_bytes = Totals::of(&cluster).promoted_bytes - before.promoted_bytes;
        let boot_bytes = (reads.into_iter().flatten().collect::<BTreeSet<_>>().len() * BLOCK_BYTES) as f64;
        BootFigures {
            spindle_reads: after.spindle_reads - before.spindle_reads,
            read_from_spindles: (after.spindle_bytes - before.spindle_bytes) as f64 / boot_bytes,
            promoted_to_flash: promoted_bytes as f64 / boot_bytes,
            slowest_boot: boots.into_iter().max().unwrap_or_default(),
        }
    }
}

/// Returns the reads of one boot, which cover about a quarter of the template.
fn reads_of_a_boot(blocks: u32, rng: &mut SmallRng) -> Vec<Range<u32>> {
    let in_requests = |file: Range<u32>, most: u32| {
        file.clone().step_by(most as usize).map(move |first| first..file.end.min(first + most))
    };
    let (kernel, initrd) = (blocks / 32..blocks / 16, blocks / 8..blocks / 8 + blocks / 16);
    let mut reads = Vec::from_iter(in_requests(kernel, 16).chain(in_requests(initrd, 128)));
    while reads.iter().map(ExactSizeIterator::len).sum::<usize>() < blocks as usize / 4 {
        let length = rng.one_of([1, 1, 1, 2, 4, 4, 8, 16, 32, 200]);
        let first = rng.random_range(0..blocks - length);
        reads.extend(in_requests(first..first + length, 32));
    }
    reads
}

struct Totals {
    spindle_reads: u64,
    spindle_bytes: u64,
    promoted_bytes: u64,
}

impl Totals {
    fn of(cluster: &Cluster) -> Self {
        let spindles =
            || (0..NODES).flat_map(|node| cluster.drives_of(node, "slow")).map(|drive| drive.reads());
        Self {
            spindle_reads: spindles().map(|reads| reads.count).sum(),
            spindle_bytes: spindles().map(|reads| reads.bytes).sum(),
            promoted_bytes: cluster.status().counters.promoted_bytes,
        }
    }
}
