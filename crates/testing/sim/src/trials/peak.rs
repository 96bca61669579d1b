//! The main job on a part of a cell of unequal nodes, whose guests read more than its flash holds.
//!
//! The cell is filled, aged and read through, and then loses a largest node. Sizes and rates shrink together, so each block
//! is read and written as often as in the whole cell, and flash has as much to go by.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use weir_commands::status::Status;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;
use weir_host::Host;

use super::aged::disk::CheckedDisk;
use super::plain_disk::PlainDisk;
use crate::{Cluster, Machine, Shape};

const SECOND: Duration = Duration::from_secs(1);
const NODES_TB: [u64; 16] = [48, 48, 48, 48, 48, 32, 24, 24, 16, 16, 12, 12, 8, 8, 4, 4];
/// The whole cell's volumes have this much, and its nodes this much for each TB, of which the share is flash.
const WHOLE_MIB: f64 = 29_184.0;
const MIB_PER_TB: f64 = 210.0;
const FLASH_SHARE: f64 = 0.128;
const GRANULE_BLOCKS: u32 = 32;
/// Each length in blocks comes with its weight. Requests average 33 KiB.
const LENGTHS: [(u32, u32); 6] = [(1, 30), (2, 10), (4, 15), (8, 15), (16, 20), (32, 10)];
/// This share of the writes is aimed like the reads.
const OVERLAP: f64 = 0.2;
const REQUESTS_AT_ONCE: usize = 128;
const SLOW: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, clap::Parser)]
pub struct PeakTrial {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 8)]
    pub volumes: usize,
    #[arg(long, default_value_t = 256)]
    pub volume_mib: u32,
    /// How many spindles a largest node has. Extents shrink with the cell, so it needs more than its part of them
    #[arg(long, default_value_t = 6)]
    pub spindles: u32,
    /// The share of the main job's rate
    #[arg(long, default_value_t = 0.5)]
    pub rate: f64,
    /// The Zipf exponent of the reads within a volume
    #[arg(long, default_value_t = 1.5)]
    pub skew: f64,
    /// The share of each volume that is ever read
    #[arg(long, default_value_t = 0.456)]
    pub read_set: f64,
    /// The share of the granules that are read which other ones replace, as the hottest, in each minute of the last phase
    #[arg(long, default_value_t = 0.0)]
    pub drift: f64,
}

/// What happened in one second of the last phase.
#[derive(Debug)]
pub struct PeakSecond {
    pub reads: u32,
    pub slow_reads: u32,
    /// The status at its end.
    pub status: Status,
}

/// The rate is that of the whole cell at the main job's full rate.
#[derive(Clone, Copy)]
struct Phase {
    rate: f64,
    seconds: u32,
    read_share: f64,
    skew: f64,
    reads_whole_granules: bool,
    drift: f64,
}

struct Guest {
    disk: CheckedDisk,
    queue: Semaphore,
    /// The granules that are read are the first of these, hottest first. Those that are written begin in the middle.
    ring: Vec<u32>,
}

/// Draws a rank from the continuous power law that approximates Zipf's.
fn zipf_rank(rng: &mut SmallRng, count: usize, exponent: f64) -> usize {
    let (unit, power, range) = (rng.random::<f64>(), 1.0 - exponent, 2.0 * count as f64 + 1.0);
    let drawn = match power.abs() < 1e-6 {
        true => range.powf(unit),
        false => (1.0 + unit * (range.powf(power) - 1.0)).powf(1.0 / power),
    };
    (((drawn - 1.0) / 2.0) as usize).min(count - 1)
}

impl PeakTrial {
    pub const LOSS_AT: usize = 40;

    fn part(&self) -> f64 {
        self.volumes as f64 * f64::from(self.volume_mib) / WHOLE_MIB
    }

    fn shape(&self) -> Shape {
        let sizes = NODES_TB.map(|tb| (tb as f64 * MIB_PER_TB * self.part() * (1.0 - 0.12)) as u64);
        Shape {
            spindles: self.spindles,
            flash_bytes: (NODES_TB[0] as f64 * MIB_PER_TB * self.part() * FLASH_SHARE) as u64 * MIB,
            has_proportional_disks: true,
            map_cache_bytes: 64 * MIB,
            max_extent_slots: 384,
            encode_after: 10 * SECOND,
            // The whole cell's controller would choose this.
            heat_half_life: Some(350 * SECOND),

            ..Shape::of_mebibytes(&sizes)
        }
    }

    /// Checks every read, and returns the seconds of the last phase.
    pub fn run(self) -> Vec<PeakSecond> {
        let cluster = Cluster::new(self.seed, self.shape());
        let (blocks, mut rng) =
            (self.volume_mib * (MIB / BLOCK_BYTES as u64) as u32, cluster.world.host().rng());
        let policy = Policy::with_usual_stripe(3).expect("three copies have one");
        let create = |nth| {
            let name = format!("v{nth}");
            drop(PlainDisk::empty(&cluster, &name, blocks, policy));
            let disk = CheckedDisk::new(PlainDisk::open(&cluster, &name, nth % 2), blocks);
            let mut ring = Vec::from_iter(0..blocks / GRANULE_BLOCKS);
            ring.shuffle(&mut rng);
            Rc::new(Guest { disk, queue: Semaphore::new(REQUESTS_AT_ONCE), ring })
        };
        let guests = Vec::from_iter((0..self.volumes).map(create));
        cluster
            .world
            .block_on(join_all(guests.iter().map(|it| it.disk.plain().fill_patiently(&cluster, blocks, 1))));

        let stretched = |seconds: f64| (seconds / self.rate) as u32;
        let (skew, drift) = (self.skew, 0.0);
        let peak =
            Phase { rate: 75e3, seconds: 90, read_share: 0.7, skew, reads_whole_granules: false, drift };
        let ageing = Phase { rate: 45e3, seconds: stretched(70.0), read_share: 0.65, ..peak };
        let warming = Phase {
            rate: 20e3,
            seconds: stretched(25.0),
            read_share: 1.0,
            skew: 1.0,
            reads_whole_granules: true,
            drift,
        };
        self.offer(&cluster, &guests, ageing, |_| ());
        self.offer(&cluster, &guests, warming, |_| ());
        let lose = |second| {
            if second == Self::LOSS_AT {
                cluster.process(Machine::Node(0)).crash();
            }
        };
        self.offer(&cluster, &guests, Phase { drift: self.drift, ..peak }, lose)
    }

    /// The busiest third of the volumes get as many reads as each other, and the quietest an eighth of that.
    fn read_weights(&self) -> Vec<f64> {
        let weight = |nth| (4.9 * (nth as f64 + 0.5) / self.volumes as f64).powf(-1.3).min(1.0);
        (0..self.volumes).map(weight).collect()
    }

    fn offer(
        &self,
        cluster: &Cluster,
        guests: &[Rc<Guest>],
        phase: Phase,
        at_second: impl Fn(usize),
    ) -> Vec<PeakSecond> {
        let (host, is_done) = (cluster.world.host(), Rc::new(Cell::new(false)));
        let counts = Rc::new(RefCell::new(vec![(0, 0); phase.seconds as usize]));
        let (load, done) = (self.load(host.clone(), guests.to_vec(), phase, counts.clone()), is_done.clone());
        host.spawn(async move {
            load.await;
            done.set(true);
        });
        let sample = |second| {
            at_second(second);
            cluster.world.run_for(SECOND);
            cluster.status()
        };
        let statuses = Vec::from_iter((0..phase.seconds as usize).map(sample));
        while !is_done.get() {
            cluster.world.run_for(SECOND / 10);
        }
        let second = |((reads, slow_reads), status)| PeakSecond { reads, slow_reads, status };
        counts.take().into_iter().zip(statuses).map(second).collect()
    }

    /// Counts the reads and the slow reads of each second, and returns once every request has been answered.
    async fn load(
        self,
        host: Host,
        guests: Vec<Rc<Guest>>,
        phase: Phase,
        counts: Rc<RefCell<Vec<(u32, u32)>>>,
    ) {
        let readers = WeightedIndex::new(self.read_weights()).expect("sound weights");
        let writers = (0..guests.len()).map(|nth| (((nth + 3) * 5 % guests.len() + 1) as f64).powf(-0.6));
        let writers = WeightedIndex::new(writers).expect("sound weights");
        let (mut rng, start, mut due) = (host.rng(), host.now(), Duration::ZERO);
        while due.as_secs() < phase.seconds.into() {
            host.sleep_until(start + due).await;
            let is_read = rng.random_bool(phase.read_share);
            let guest = guests[if is_read { &readers } else { &writers }.sample(&mut rng)].clone();
            let blocks = self.aim(&guest.ring, phase, is_read, due, &mut rng);
            let (counts, clock) = (counts.clone(), host.clone());
            host.spawn(async move {
                let _turn = guest.queue.acquire().await;
                if !is_read {
                    return guest.disk.write(blocks).await;
                }
                guest.disk.read(blocks).await;
                let (reads, slow) = &mut counts.borrow_mut()[due.as_secs() as usize];
                (*reads, *slow) = (*reads + 1, *slow + u32::from(clock.now() - (start + due) > SLOW));
            });
            due += Duration::from_secs_f64(
                -(1.0 - rng.random::<f64>()).ln() / (phase.rate * self.rate * self.part()),
            );
        }
        host.yield_now().await;
        for guest in guests {
            drop(guest.queue.acquire_many(REQUESTS_AT_ONCE as u32).await);
        }
    }

    fn aim(
        &self,
        ring: &[u32],
        phase: Phase,
        is_read: bool,
        due: Duration,
        rng: &mut SmallRng,
    ) -> Range<u32> {
        let read_set = (ring.len() as f64 * self.read_set) as usize;
        let place = if is_read || rng.random_bool(OVERLAP) {
            let moved = (due.as_secs() / 10) as f64 / 6.0 * phase.drift * read_set as f64;
            zipf_rank(rng, read_set, phase.skew) + ring.len() - moved as usize % ring.len()
        } else {
            ring.len() / 2 + zipf_rank(rng, ring.len(), 1.0)
        };
        let lengths = WeightedIndex::new(LENGTHS.map(|it| it.1)).expect("sound weights");
        let length = if phase.reads_whole_granules { GRANULE_BLOCKS } else { LENGTHS[lengths.sample(rng)].0 };
        let first =
            ring[place % ring.len()] * GRANULE_BLOCKS + rng.random_range(0..GRANULE_BLOCKS / length) * length;
        first..first + length
    }
}
