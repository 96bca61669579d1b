//! Requests of mixed sizes that arrive at random, whether or not earlier ones have been answered.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use weir_host::Host;

use super::AgedTrial;
use super::disk::CheckedDisk;

/// Popularity is by groups of this many blocks, which is the size of the largest request.
const GRANULE_BLOCKS: u32 = 16;
/// A guest's queue is this deep. Further requests wait for their turn, and that counts in their latency.
const REQUESTS_AT_ONCE: usize = 128;
/// This share of each volume is ever read, except by a backup.
const READ_SET_SHARE: f64 = 0.03;
const READ_SKEW: f64 = 1.4;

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

/// Requests average 17 KiB, like those of a trace of real guests.
fn within(granule: u32, rng: &mut SmallRng) -> Range<u32> {
    let blocks = match rng.random_range(0..100) {
        0..50 => 1,
        50..85 => 4,
        _ => GRANULE_BLOCKS,
    };
    let first = granule * GRANULE_BLOCKS + rng.random_range(0..GRANULE_BLOCKS / blocks) * blocks;
    first..first + blocks
}

impl Load {
    /// Returns once every request has been answered.
    pub async fn run(self, trial: AgedTrial) {
        let Self { host, disks, seconds } = self;
        let (mut rng, start, granules) = (host.rng(), host.now(), trial.volume_blocks() / GRANULE_BLOCKS);
        let [by_reads, by_writes] = [(); 2].map(|()| {
            let mut by_rank = Vec::from_iter(0..granules);
            by_rank.shuffle(&mut rng);
            by_rank
        });
        let volumes = zipf(disks.len(), trial.volume_skew);
        let read_ranks = zipf((f64::from(granules) * READ_SET_SHARE) as usize + 1, READ_SKEW);
        let write_ranks = zipf(granules as usize, trial.skew);
        let queues = Vec::from_iter(disks.iter().map(|_| Rc::new(Semaphore::new(REQUESTS_AT_ONCE))));
        let (rate, mut due) = (f64::from(trial.reads + trial.writes), Duration::ZERO);
        while due.as_secs() < trial.seconds.into() {
            host.sleep_until(start + due).await;
            let (volume, is_read) =
                (volumes.sample(&mut rng), rng.random_bool(f64::from(trial.reads) / rate));
            let granule = match is_read {
                true => by_reads[read_ranks.sample(&mut rng)],
                false => by_writes[write_ranks.sample(&mut rng)],
            };
            let blocks = within(granule, &mut rng);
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
