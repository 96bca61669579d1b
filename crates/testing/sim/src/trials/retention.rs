//! Measures the space that a volume takes with a rotation of snapshots, against that of the blocks that they refer to.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use futures::{StreamExt, stream};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{Policy, Scheme};

use super::plain_disk::{PlainDisk, delete_snapshot, take_snapshot};
use crate::{Cluster, Shape};

const WRITES_AT_ONCE: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct RetentionTrial {
    pub policy: Policy,
    pub blocks: u32,
    pub max_extent_slots: u32,
    /// The exponent of the Zipf distribution of the writes. They are uniform at zero.
    pub skew: f64,
    /// In each round, a tenth of the volume's size is written, a snapshot is taken, and the oldest is deleted.
    pub rounds: u32,
    pub kept_snapshots: usize,
    /// The time between rounds.
    pub pause: Duration,
}

/// Space is given as a multiple of what the distinct blocks would take in the policy's best scheme.
#[derive(Debug, Default)]
pub struct RetentionFigures {
    /// The space at the end of the last pause, and the most at the end of any pause.
    pub last_space: f64,
    pub worst_space: f64,
    /// The most space just after a deletion, before anything has been squeezed or encoded.
    pub peak_space: f64,
    /// The number of extents, as a multiple of the fewest that could hold the distinct blocks.
    pub extents: f64,
    /// These two are for each byte that the guest wrote after the volume had been filled.
    pub squeezed: f64,
    pub cleaned: f64,
}

impl RetentionTrial {
    pub fn run(self, seed: u64) -> RetentionFigures {
        let shape = Shape {
            max_extent_slots: self.max_extent_slots,
            encode_after: Duration::from_secs(2),
            map_cache_bytes: 64 * MIB,
            flash_bytes: 16 * MIB,
            ..Shape::of_mebibytes(&[1024; 8])
        };
        let cluster = Cluster::new(seed, shape);
        let (disk, mut rng) =
            (PlainDisk::filled(&cluster, "disk", self.blocks, self.policy), cluster.world.host().rng());
        let ranks = WeightedIndex::new((1..=self.blocks).map(|rank| f64::from(rank).powf(-self.skew)));
        let (ranks, mut by_rank) = (ranks.expect("the weights are positive"), Vec::from_iter(0..self.blocks));
        by_rank.shuffle(&mut rng);

        // A block's version is the round in which it was last written.
        let (mut versions, mut snapshots) = (vec![0; self.blocks as usize], VecDeque::new());
        let mut figures = RetentionFigures::default();
        for round in 1..=self.rounds {
            let written = Vec::from_iter((0..self.blocks / 10).map(|_| by_rank[ranks.sample(&mut rng)]));
            written.iter().for_each(|&block| versions[block as usize] = round);
            let write = |block| disk.write(block..block + 1, round);
            cluster.world.block_on(stream::iter(written).for_each_concurrent(WRITES_AT_ONCE, write));
            snapshots.push_back((format!("disk@{round}"), versions.clone()));
            take_snapshot(&cluster, &format!("disk@{round}"));
            if snapshots.len() > self.kept_snapshots {
                delete_snapshot(&cluster, snapshots.pop_front().expect("there are some").0);
            }

            let distinct = distinct_blocks(snapshots.iter().map(|(_, versions)| versions));
            figures.peak_space =
                figures.peak_space.max(if round > 1 { self.space(&cluster, distinct) } else { 0.0 });
            cluster.world.run_for(self.pause);
            figures.last_space = self.space(&cluster, distinct);
            figures.worst_space = figures.worst_space.max(figures.last_space);
            figures.extents = cluster.status().extents as f64 * f64::from(self.max_extent_slots) / distinct;
        }
        let (counters, written_blocks) = (cluster.status().counters, self.rounds * (self.blocks / 10));
        let per_write = |bytes| bytes as f64 / BLOCK_BYTES as f64 / f64::from(written_blocks);
        (figures.squeezed, figures.cleaned) =
            (per_write(counters.squeezed_bytes), per_write(counters.cleaned_bytes));

        cluster.world.block_on(disk.verify_all(&versions));
        for (name, versions) in &snapshots {
            cluster.world.block_on(PlainDisk::open(&cluster, name, 1).verify_all(versions));
        }
        figures
    }

    fn space(&self, cluster: &Cluster, distinct_blocks: f64) -> f64 {
        let best = self.policy.stripe().map_or(Scheme::Copies(self.policy.copies()), Scheme::Stripe);
        let used_bytes: u64 = cluster.status().nodes.iter().map(|node| node.used_bytes).sum();
        used_bytes as f64 / (distinct_blocks * BLOCK_BYTES as f64 * best.expansion())
    }
}

fn distinct_blocks<'a>(snapshots: impl Iterator<Item = &'a Vec<u32>>) -> f64 {
    snapshots.flat_map(|versions| versions.iter().enumerate()).collect::<BTreeSet<_>>().len() as f64
}
