//! Hot volumes with QEMU's window, on unequal nodes of which some are late. It is for the scenarios of late nodes, and
//! for the `late_nodes` example.
//!
//! Requests are due at an even rate and are timed from then, so a wait for a place in the window counts.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use weir_commands::admin::ThrottleNode;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_host::Task;
use weir_wire::types::slow::SLOW;

use super::plain_disk::PlainDisk;
use crate::{Cluster, Machine, Shape};

const SECOND: Duration = Duration::from_secs(1);
const TERABYTES: [u64; 16] = [48, 48, 48, 48, 48, 32, 24, 24, 16, 16, 12, 12, 8, 8, 4, 4];
/// Popularity is by groups of this many blocks.
const GROUP_BLOCKS: u32 = 8;
const READ_PERCENT: u32 = 28;
const WRITTEN_PERCENT: u32 = 15;

/// A way in which a node is late.
#[derive(Clone, Copy, Debug)]
pub enum Lateness {
    /// It is stopped for so long, about once in each period.
    Pauses {
        stopped: Duration,
        period: Duration,
    },
    SlowDisks(Duration),
    SlowLink {
        bytes_per_second: u32,
    },
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    pub all: u32,
    /// These took over 10 ms.
    pub slow: u32,
    pub longest: Duration,
}

impl Waits {
    pub fn slow_percent(&self) -> f64 {
        100.0 * f64::from(self.slow) / f64::from(self.all)
    }

    fn note(&mut self, took: Duration) {
        (self.all, self.slow) = (self.all + 1, self.slow + u32::from(took > SLOW));
        self.longest = self.longest.max(took);
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LateFigures {
    pub reads: Waits,
    pub writes: Waits,
    /// The same writes, timed from when they had a place in the window.
    pub sent_writes: Waits,
}

struct HotVolume {
    disk: PlainDisk,
    /// Each block's version. A request takes it out while it is under way, so no two meet.
    versions: Vec<Cell<Option<u32>>>,
    /// Its rate, as a share of the busiest volume's.
    weight: f64,
}

pub struct LateTrial {
    pub cluster: Cluster,
    volumes: Vec<HotVolume>,
    groups: u32,
    window: usize,
    /// The exponent of Zipf's law for reads.
    read_skew: f64,
    /// This is for the busiest volume.
    pub requests_per_second: u32,
    pub read_share: f64,
}

impl LateTrial {
    /// Returns a cluster with one volume at each gateway. They are in stripes, and nothing is on flash yet.
    pub fn new(seed: u64, gateways: usize) -> Self {
        let shape = Shape {
            flash_bytes: 48 * MIB,
            spindles: 4,
            gateways,
            max_extent_slots: 1024,
            encode_after: 10 * SECOND,
            ..Shape::of_mebibytes(&TERABYTES.map(|terabytes| terabytes * 64))
        };
        Self::filled(Cluster::new(seed, shape), 1024, &vec![1.0; gateways])
    }

    /// Returns a quarter of the main job, if there are 750 `volumes`: nodes whose disks differ with their size, small volumes
    /// with a long tail of quiet ones, and a window of 128.
    pub fn with_long_tail(seed: u64, gateways: usize, volumes: u32) -> Self {
        let shape = Shape {
            flash_bytes: 156 * MIB,
            spindles: 12,
            has_proportional_disks: true,
            gateways,
            map_cache_bytes: 64 * MIB,
            read_cache_bytes: 16 * MIB,
            max_extent_slots: 1024,
            encode_after: 10 * SECOND,
            ..Shape::of_mebibytes(&TERABYTES.map(|terabytes| terabytes * 61))
        };
        let weights = Vec::from_iter((1..=volumes).map(|rank| (2.16 * f64::from(rank).powf(-1.3)).min(1.0)));
        let trial = Self::filled(Cluster::new(seed, shape), 256, &weights);
        Self { window: 128, read_skew: 1.4, requests_per_second: 12_000, ..trial }
    }

    fn filled(cluster: Cluster, groups: u32, weights: &[f64]) -> Self {
        let (blocks, policy) = (groups * GROUP_BLOCKS, Policy::with_usual_stripe(3).expect("a usual policy"));
        let fill = |(nth, &weight)| {
            let name = format!("v{nth}");
            drop(PlainDisk::filled(&cluster, &name, blocks, policy));
            let versions = vec![Cell::new(Some(0)); blocks as usize];
            HotVolume {
                disk: PlainDisk::open(&cluster, &name, nth % cluster.shape.gateways),
                versions,
                weight,
            }
        };
        let volumes = weights.iter().enumerate().map(fill).collect();
        cluster.world.run_for(15 * SECOND);
        Self {
            cluster,
            volumes,
            groups,
            window: 16,
            read_skew: 1.0,
            requests_per_second: 6000,
            read_share: 0.7,
        }
    }

    /// Pauses go on for as long as the task is kept.
    #[must_use]
    pub fn make_late(&self, node: usize, lateness: Lateness) -> Option<Task> {
        let (cluster, name) = (&self.cluster, Machine::Node(node).to_string());
        match lateness {
            Lateness::Pauses { stopped, period } => return Some(cluster.stutter(node, stopped, period)),
            Lateness::SlowDisks(added_latency) => {
                cluster.ask(&ThrottleNode { name, added_latency }).expect("the node is up");
            }
            Lateness::SlowLink { bytes_per_second } => cluster.world.narrow(&name, bytes_per_second),
        }
        None
    }

    /// Runs the load, and checks every read.
    pub fn load(&self, time: Duration) -> LateFigures {
        let figures = RefCell::default();
        self.cluster.world.block_on(self.load_into(&figures, time));
        figures.into_inner()
    }

    /// Cuts a node off in silence under load, and returns the figures of the second before and of the two after. Then the
    /// node comes back.
    pub fn cut_off(&self, node: usize) -> [LateFigures; 2] {
        let (world, figures) = (&self.cluster.world, RefCell::default());
        let cut = async {
            world.host().sleep(2 * SECOND).await;
            figures.take();
            world.host().sleep(SECOND).await;
            world.isolate(&Machine::Node(node).to_string());
            figures.take()
        };
        let (before, ()) = world.block_on(join(cut, self.load_into(&figures, 5 * SECOND)));
        world.heal();
        [before, figures.into_inner()]
    }

    async fn load_into(&self, figures: &RefCell<LateFigures>, time: Duration) {
        let host = self.cluster.world.host();
        let zipf = |percent: u32, skew: f64| {
            let ranks = 1..=self.groups * percent / 100;
            WeightedIndex::new(ranks.map(|rank| 1.0 / f64::from(rank).powf(skew))).expect("weights")
        };
        let (began, read_set, written_set) =
            (host.now(), zipf(READ_PERCENT, self.read_skew), zipf(WRITTEN_PERCENT, 1.0));
        let place_in_window = async |volume: &HotVolume, sent: &Cell<f64>| {
            let mut rng = host.rng();
            loop {
                let due = began
                    + SECOND.mul_f64(sent.replace(sent.get() + 1.0) / volume.weight)
                        / self.requests_per_second;
                if due >= began + time {
                    return;
                }
                host.sleep_until(due).await;
                let is_read = rng.random_bool(self.read_share);
                let (block, version) = loop {
                    let rank = match is_read || rng.random_bool(0.2) {
                        true => read_set.sample(&mut rng) as u32,
                        false => self.groups / 2 + written_set.sample(&mut rng) as u32,
                    };
                    let block = rank * 769 % self.groups * GROUP_BLOCKS + rng.random_range(0..GROUP_BLOCKS);
                    if let Some(version) = volume.versions[block as usize].take() {
                        break (block, version + u32::from(!is_read));
                    }
                };
                let sent_at = host.now();
                match is_read {
                    true => volume.disk.verify(block..block + 1, |_| version).await,
                    false => volume.disk.write(block..block + 1, version).await,
                }
                volume.versions[block as usize].set(Some(version));
                let LateFigures { reads, writes, sent_writes } = &mut *figures.borrow_mut();
                if !is_read {
                    sent_writes.note(host.now() - sent_at);
                }
                if is_read { reads } else { writes }.note(host.now() - due);
            }
        };
        // The volumes do not all begin at the same instant.
        let sent = Vec::from_iter((0..self.volumes.len()).map(|nth| Cell::new((nth as f64 * 0.618).fract())));
        let places =
            self.volumes.iter().zip(&sent).flat_map(|volume| std::iter::repeat_n(volume, self.window));
        places
            .map(|(volume, sent)| place_in_window(volume, sent))
            .collect::<FuturesUnordered<_>>()
            .count()
            .await;
    }
}
