//! Requests of mixed sizes that arrive at random, whether or not earlier ones have been answered.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use weir_host::{Host, Instant};

use super::AgedTrial;
use super::disk::CheckedDisk;

/// A guest's queue is this deep. Further requests wait for their turn, and that counts in their latency.
const REQUESTS_AT_ONCE: usize = 128;
const WARMING_READS_AT_ONCE: usize = 32;

/// What the guests ask for.
struct Mix {
    /// Popularity is by groups of this many blocks, which is the size of the largest request.
    granule_blocks: u32,
    /// Each length in blocks comes with the percentage of requests that are no longer.
    lengths: &'static [(u32, u32)],
    /// This share of each volume is ever read, except by a backup.
    read_set_share: f64,
    read_skew: f64,
    /// This share of the writes is aimed like the reads.
    overlap: f64,
}

/// Requests average 17 KiB, like those of a trace of real guests.
const LIGHT: Mix = Mix {
    granule_blocks: 16,
    lengths: &[(1, 50), (4, 85), (16, 100)],
    read_set_share: 0.03,
    read_skew: 1.4,
    overlap: 0.0,
};
/// Requests average 33 KiB.
const WIDE: Mix = Mix {
    granule_blocks: 32,
    lengths: &[(1, 30), (2, 40), (4, 55), (8, 70), (16, 90), (32, 100)],
    read_set_share: 0.45,
    read_skew: 1.5,
    overlap: 0.2,
};

/// The latencies of the requests that were due in one second.
#[derive(Clone, Debug, Default)]
pub struct Second {
    pub reads: Vec<Duration>,
    pub writes: Vec<Duration>,
}

pub struct Load {
    pub host: Host,
    pub disks: Vec<Rc<CheckedDisk>>,
    pub seconds: Rc<RefCell<Vec<Second>>>,
}

fn zipf(count: usize, exponent: f64) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| (rank as f64).powf(-exponent))).expect("sound weights")
}

impl Mix {
    fn within(&self, granule: u32, rng: &mut SmallRng) -> Range<u32> {
        let percent: u32 = rng.random_range(0..100);
        let &(blocks, _) = self.lengths.iter().find(|it| percent < it.1).expect("the last has 100");
        let first =
            granule * self.granule_blocks + rng.random_range(0..self.granule_blocks / blocks) * blocks;
        first..first + blocks
    }
}

impl Load {
    /// Tells when it `has_begun`, and returns once every request has been answered.
    pub async fn run(self, trial: AgedTrial, has_begun: &Cell<Option<Instant>>) {
        let Self { host, disks, seconds } = self;
        let mix = if trial.wide { WIDE } else { LIGHT };
        let (mut rng, granules) = (host.rng(), trial.volume_blocks() / mix.granule_blocks);
        let [by_reads, by_writes] = [(); 2].map(|()| {
            let mut by_rank = Vec::from_iter(0..granules);
            by_rank.shuffle(&mut rng);
            by_rank
        });
        let volumes = zipf(disks.len(), trial.volume_skew);
        let read_set = &by_reads[..(f64::from(granules) * mix.read_set_share) as usize + 1];
        let read_ranks = zipf(read_set.len(), mix.read_skew);
        if trial.wide {
            let firsts = read_set.iter().map(|granule| granule * mix.granule_blocks);
            let reads = firsts
                .flat_map(|first| disks.iter().map(move |it| it.read(first..first + mix.granule_blocks)));
            stream::iter(reads).buffer_unordered(WARMING_READS_AT_ONCE).count().await;
        }
        let start = host.now();
        has_begun.set(Some(start));
        let write_ranks = zipf(granules as usize, trial.skew);
        let queues = Vec::from_iter(disks.iter().map(|_| Rc::new(Semaphore::new(REQUESTS_AT_ONCE))));
        let (rate, mut due) = (f64::from(trial.reads + trial.writes), Duration::ZERO);
        while due.as_secs() < trial.seconds.into() {
            host.sleep_until(start + due).await;
            let (volume, is_read) =
                (volumes.sample(&mut rng), rng.random_bool(f64::from(trial.reads) / rate));
            let granule = match is_read || mix.overlap > 0.0 && rng.random_bool(mix.overlap) {
                true => by_reads[read_ranks.sample(&mut rng)],
                false => by_writes[write_ranks.sample(&mut rng)],
            };
            let blocks = mix.within(granule, &mut rng);
            let (disk, queue) = (disks[volume].clone(), queues[volume].clone());
            let (seconds, clock) = (seconds.clone(), host.clone());
            host.spawn(async move {
                let _turn = queue.acquire().await;
                if is_read {
                    disk.read(blocks).await
                } else {
                    disk.write(blocks).await
                }
                let second = &mut seconds.borrow_mut()[due.as_secs() as usize];
                if is_read { &mut second.reads } else { &mut second.writes }
                    .push(clock.now() - (start + due));
            });
            due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / rate);
        }
        host.yield_now().await;
        for queue in queues {
            drop(queue.acquire_many(REQUESTS_AT_ONCE as u32).await);
        }
    }
}
