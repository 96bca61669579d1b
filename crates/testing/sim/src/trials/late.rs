//! Hot volumes with QEMU's window, on unequal nodes of which some are late. It is for the scenarios of late nodes, and
//! for the `late_nodes` example.
//!
//! Requests are due at an even rate and are timed from then, so a wait for a place in the window counts.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_host::Task;
use weir_wire::admin::ThrottleNode;
use weir_wire::slow::SLOW;

use super::plain_disk::PlainDisk;
use crate::{Cluster, Machine, Shape};

const SECOND: Duration = Duration::from_secs(1);
const TERABYTES: [u64; 16] = [48, 48, 48, 48, 48, 32, 24, 24, 16, 16, 12, 12, 8, 8, 4, 4];
const WINDOW: usize = 16;
/// Popularity is by groups of this many blocks.
const GROUP_BLOCKS: u32 = 8;
const GROUPS: u32 = 1024;
const READ_GROUPS: u32 = GROUPS * 28 / 100;
const WRITTEN_GROUPS: u32 = GROUPS * 15 / 100;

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
}

struct HotVolume {
    disk: PlainDisk,
    /// Each block's version. A request takes it out while it is under way, so no two meet.
    versions: Vec<Cell<Option<u32>>>,
}

pub struct LateTrial {
    pub cluster: Cluster,
    volumes: Vec<HotVolume>,
    /// This is for each volume.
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
        let (cluster, blocks) = (Cluster::new(seed, shape), GROUPS * GROUP_BLOCKS);
        let policy = Policy::with_usual_stripe(3).expect("a usual policy");
        let fill = |gateway| {
            let name = format!("v{gateway}");
            drop(PlainDisk::filled(&cluster, &name, blocks, policy));
            let versions = vec![Cell::new(Some(0)); blocks as usize];
            HotVolume { disk: PlainDisk::open(&cluster, &name, gateway), versions }
        };
        let volumes = (0..gateways).map(fill).collect();
        cluster.world.run_for(15 * SECOND);
        Self { cluster, volumes, requests_per_second: 6000, read_share: 0.7 }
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
        let (host, figures) = (self.cluster.world.host(), RefCell::new(LateFigures::default()));
        let zipf =
            |count| WeightedIndex::new((1..=count).map(|rank| 1.0 / f64::from(rank))).expect("weights");
        let (began, read_set, written_set) = (host.now(), zipf(READ_GROUPS), zipf(WRITTEN_GROUPS));
        let place_in_window = async |volume: &HotVolume, sent: &Cell<u32>| {
            let mut rng = host.rng();
            loop {
                let due = began + SECOND * sent.replace(sent.get() + 1) / self.requests_per_second;
                if due >= began + time {
                    return;
                }
                host.sleep_until(due).await;
                let is_read = rng.random_bool(self.read_share);
                let (block, version) = loop {
                    let rank = match is_read || rng.random_bool(0.2) {
                        true => read_set.sample(&mut rng) as u32,
                        false => GROUPS / 2 + written_set.sample(&mut rng) as u32,
                    };
                    let block = rank * 769 % GROUPS * GROUP_BLOCKS + rng.random_range(0..GROUP_BLOCKS);
                    if let Some(version) = volume.versions[block as usize].take() {
                        break (block, version + u32::from(!is_read));
                    }
                };
                match is_read {
                    true => volume.disk.verify(block..block + 1, |_| version).await,
                    false => volume.disk.write(block..block + 1, version).await,
                }
                volume.versions[block as usize].set(Some(version));
                let LateFigures { reads, writes } = &mut *figures.borrow_mut();
                if is_read { reads } else { writes }.note(host.now() - due);
            }
        };
        let sent = vec![Cell::new(0); self.volumes.len()];
        let places = self.volumes.iter().zip(&sent).flat_map(|volume| [volume; WINDOW]);
        self.cluster.world.block_on(join_all(places.map(|(volume, sent)| place_in_window(volume, sent))));
        figures.into_inner()
    }
}
