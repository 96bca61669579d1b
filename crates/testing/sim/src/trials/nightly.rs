//! Measures full backups of a volume that is overwritten at random all day, and has a snapshot taken every night.

use std::collections::VecDeque;
use std::time::Duration;

use futures::{StreamExt, stream};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;

use super::plain_disk::{PlainDisk, delete_snapshot, in_bulk, take_snapshot};
use crate::{Cluster, Shape};

const READS_AT_ONCE: usize = 8;
const WRITES_AT_ONCE: usize = 32;

#[derive(Clone, Copy, Debug, clap::Parser)]
pub struct NightlyTrial {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 1024)]
    pub volume_mib: u32,
    /// How much is written each day, of the volume's size
    #[arg(long, default_value_t = 5)]
    pub daily_percent: u32,
    /// The size of each write, in blocks of 4 KiB
    #[arg(long, default_value_t = 4)]
    pub write_blocks: u32,
    /// The Zipf exponent of the writes, which are uniform at zero
    #[arg(long, default_value_t = 0.0)]
    pub skew: f64,
    #[arg(long, default_value_t = 20)]
    pub days: u32,
    #[arg(long, default_value_t = 120)]
    pub seconds_per_day: u64,
    /// How many snapshots are kept through the next day
    #[arg(long, default_value_t = 7)]
    pub kept_snapshots: usize,
    /// Makes no backup before the last night, so that nothing has been sorted
    #[arg(long)]
    pub first_backup: bool,
}

#[derive(Debug)]
pub struct NightlyFigures {
    /// The speed of the last night's backup.
    pub backup_mib_per_second: f64,
    /// What the nodes use by then, as a multiple of the volume's size.
    pub space: f64,
    /// The bytes that the volume's owner has moved for each that was overwritten.
    pub moved: f64,
}

impl NightlyTrial {
    pub fn run(self) -> NightlyFigures {
        let shape = Shape {
            max_extent_slots: 16_384,
            encode_after: Duration::from_secs(1),
            map_cache_bytes: 64 * MIB,
            ..Shape::of_mebibytes(&[u64::from(self.volume_mib).max(1024) * 2; 12])
        };
        let (cluster, blocks) =
            (Cluster::new(self.seed, shape), self.volume_mib * (MIB as u32 / BLOCK_BYTES as u32));
        let policy = Policy::with_usual_stripe(3).expect("three copies have one");
        let (disk, host) = (PlainDisk::filled(&cluster, "disk", blocks, policy), cluster.world.host());
        let (mut rng, mut by_rank) =
            (host.rng(), Vec::from_iter((0..blocks).step_by(self.write_blocks as usize)));
        by_rank.shuffle(&mut rng);
        let ranks = WeightedIndex::new((1..=by_rank.len()).map(|rank| (rank as f64).powf(-self.skew)));
        let (ranks, writes) =
            (ranks.expect("the weights are positive"), by_rank.len() as u32 * self.daily_percent / 100);

        // A block's version is the day on which it was last written.
        let (mut versions, mut snapshots) = (vec![0; blocks as usize], VecDeque::new());
        for day in 1..=self.days {
            let name = format!("disk@{day}");
            take_snapshot(&cluster, &name);
            if day == 1 && !self.first_backup {
                back_up(&cluster, &name, &versions);
            }
            snapshots.push_back(name);
            if snapshots.len() > self.kept_snapshots {
                delete_snapshot(&cluster, snapshots.pop_front().expect("there are some"));
            }
            let (dawn, between) = (host.now(), Duration::from_secs(self.seconds_per_day) / writes);
            let firsts = Vec::from_iter((0..writes).map(|_| by_rank[ranks.sample(&mut rng)]));
            firsts
                .iter()
                .for_each(|&first| versions[first as usize..][..self.write_blocks as usize].fill(day));
            let write = async |(first, nth)| {
                host.sleep_until(dawn + between * nth).await;
                disk.write(first..first + self.write_blocks, day).await;
            };
            cluster.world.block_on(
                stream::iter(firsts.into_iter().zip(0..)).for_each_concurrent(WRITES_AT_ONCE, write),
            );
        }
        take_snapshot(&cluster, "disk@last");
        cluster.world.run_for(Duration::from_secs(20));
        let (status, seconds) = (cluster.status(), back_up(&cluster, "disk@last", &versions).as_secs_f64());
        let used_bytes: u64 = status.nodes.iter().map(|node| node.used_bytes).sum();
        let written_blocks = self.days * writes * self.write_blocks;
        NightlyFigures {
            backup_mib_per_second: f64::from(self.volume_mib) / seconds,
            space: (used_bytes / MIB) as f64 / f64::from(self.volume_mib),
            moved: (status.counters.cleaned_bytes / BLOCK_BYTES as u64) as f64
                / f64::from(written_blocks.max(1)),
        }
    }
}

/// Reads and checks a snapshot through another gateway than its volume's, and returns how long that took.
fn back_up(cluster: &Cluster, name: &str, versions: &[u32]) -> Duration {
    let (snapshot, host) = (PlainDisk::open(cluster, name, 1), cluster.world.host());
    let (began, read) = (host.now(), |blocks| snapshot.verify(blocks, |block| versions[block as usize]));
    cluster
        .world
        .block_on(stream::iter(in_bulk(versions.len() as u32)).for_each_concurrent(READS_AT_ONCE, read));
    let took = host.now() - began;
    // Its owner reports its traffic once a second.
    cluster.world.run_for(Duration::from_secs(2));
    took
}
