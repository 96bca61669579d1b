//! What a cluster is made of.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use weir_core::AfterBlackout;
use weir_core::compat::ClusterVersion;
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;
use weir_device::{DeviceConfig, LocalDisks, StandInModel};
use weir_gateway::Threads;

use crate::Machine;
use crate::random_choices::RandomChoices;

/// No seed fills nodes of this size.
const ROOMY_BYTES: u64 = 32 * MIB;

#[derive(Clone, Debug)]
pub struct Shape {
    /// The size of each node's slow tier.
    pub capacities: Vec<u64>,
    /// With more than one, the machine is the failure domain.
    pub nodes_per_machine: usize,
    /// The controllers' flag, until [`Cluster::raise_failure_domain`](crate::Cluster::raise_failure_domain).
    pub failure_domain: Option<weir_controller::FailureDomain>,
    pub flash_bytes: u64,
    /// Whether each node has a second flash device, to which its journal can move.
    pub has_spare_flash: bool,
    pub spindles: u32,
    /// Whether only the largest nodes have that much flash and so many spindles, and the others less in proportion.
    /// From half that size on, flash is then twice as fast.
    pub has_proportional_disks: bool,
    pub throttle: bool,
    pub gateways: usize,
    pub gateway_threads: Threads,
    pub movers: usize,
    pub map_cache_bytes: u64,
    /// By default there is none, so that a scenario's reads show what the nodes hold.
    pub read_cache_bytes: u64,
    /// How many controllers each cell has. A cluster of several cells has as many directory processes.
    pub controllers: usize,
    /// How many cells there are. Failure domains are assigned to them in turn.
    pub cells: usize,
    /// The directory lists only the first until [`Cluster::add_cells`](crate::Cluster::add_cells).
    pub adds_cells_later: bool,
    pub max_extent_slots: u32,
    pub keep_deleted: Duration,
    pub rebuild_after: Duration,
    pub after_blackout: AfterBlackout,
    /// Whether the even and the odd gateways each have half of all addresses in their subnet.
    pub has_two_subnets: bool,
    pub encode_after: Duration,
    /// By default the controller chooses it.
    pub heat_half_life: Option<Duration>,
    /// Whether the controllers check the work of jobs, as they do in a cluster with credentials.
    pub checks_jobs: bool,
    /// With credentials the cell then encrypts, so a test that aims damage by searching the disks for a guest's bytes cannot have one.
    pub has_root_key: bool,
    /// The version with which each cell begins.
    pub first_version: ClusterVersion,
    pub begins_with_old_data: bool,
    pub fencing_tokens_per_term: u32,
    pub extents_per_grant_page: usize,
    /// Whether a seed nearly fills the nodes, however large they are.
    pub is_crowded: bool,
    /// Whether guests write blocks that shrink to any size, instead of random bytes.
    pub has_compressible_data: bool,
}

impl Shape {
    /// This allows for three copies, and a place to rebuild one.
    pub(crate) const FEWEST_DOMAINS: usize = 4;

    /// No seed lasts as long as the second of these.
    pub(crate) const TIMES_TO_KEEP_DELETED: [Duration; 2] = [Duration::ZERO, Duration::from_secs(86_400)];

    /// Returns a cluster with nodes of these sizes, two gateways and one controller.
    pub fn of_mebibytes(sizes: &[u64]) -> Self {
        Self {
            capacities: sizes.iter().map(|size| size * MIB).collect(),
            nodes_per_machine: 1,
            failure_domain: None,
            flash_bytes: 4 * MIB,
            has_spare_flash: false,
            spindles: 1,
            has_proportional_disks: false,
            throttle: true,
            gateways: 2,
            gateway_threads: Threads::default(),
            movers: 0,
            map_cache_bytes: MIB,
            read_cache_bytes: 0,
            controllers: 1,
            cells: 1,
            adds_cells_later: false,
            max_extent_slots: 64,
            keep_deleted: Duration::ZERO,
            rebuild_after: Duration::from_secs(5),
            after_blackout: super::cold_starts::usual_setting(),
            has_two_subnets: false,
            encode_after: Duration::from_secs(3600),
            heat_half_life: None,
            checks_jobs: false,
            has_root_key: false,
            first_version: ClusterVersion::OF_THIS_RELEASE,
            begins_with_old_data: false,
            fencing_tokens_per_term: u32::MAX / 2,
            extents_per_grant_page: 8192,
            is_crowded: false,
            has_compressible_data: false,
        }
    }

    pub(crate) fn disks_of(&self, node: usize) -> Vec<DeviceConfig> {
        let capacity_bytes = self.capacities[node];
        let largest = self.capacities.iter().max().filter(|_| self.has_proportional_disks);
        let share_of = |most: u64| largest.map_or(most, |largest| most * capacity_bytes / largest);
        let disks = LocalDisks {
            capacity_bytes,
            spindles: share_of(self.spindles.into()).max(1) as u32,
            flash_bytes: share_of(self.flash_bytes),
        };
        let speed = if largest.is_some_and(|&largest| 2 * capacity_bytes >= largest) { 2 } else { 1 };
        let mut files = disks.files_in(
            "",
            self.throttle.then_some(StandInModel::Flash {
                iops: 80_000 * speed,
                bytes_per_second: 500_000_000 * speed,
            }),
        );
        let spare = files.last().filter(|_| self.has_spare_flash).cloned();
        files.extend(spare.map(|flash| DeviceConfig { path: "flash/spare".into(), ..flash }));
        files
    }

    pub fn roomy(nodes: usize) -> Self {
        Self::of_mebibytes(&vec![ROOMY_BYTES / MIB; nodes])
    }

    /// A `tight` cluster is small enough to fill.
    pub(crate) fn random(rng: &mut SmallRng, tight: bool) -> Self {
        let nodes_per_machine = rng.one_of([1, 1, 1, 1, 2]);
        let nodes = nodes_per_machine
            * rng.random_range(Self::FEWEST_DOMAINS..=if nodes_per_machine == 1 { 9 } else { 5 });
        let (least_bytes, skew) = (if tight { 2 * MIB } else { ROOMY_BYTES }, rng.one_of([0.0, 0.2, 0.5]));
        let mut capacity = || least_bytes * if rng.random_bool(skew) { rng.one_of([2, 3, 12]) } else { 1 };
        Self {
            adds_cells_later: false,
            capacities: (0..nodes).map(|_| capacity()).collect(),
            nodes_per_machine,
            failure_domain: None,
            flash_bytes: rng.one_of([1, 2, 4]) * MIB,
            has_spare_flash: rng.random_bool(0.3),
            spindles: rng.one_of([1, 1, 2]),
            has_proportional_disks: false,
            throttle: rng.random_bool(0.7),
            gateways: rng.random_range(1..=3),
            gateway_threads: rng.one_of(["1", "2", "3", "1-3", "auto"]).parse().expect("these are valid"),
            movers: 0,
            map_cache_bytes: rng.one_of([4096, MIB]),
            read_cache_bytes: 64 << 10,
            controllers: rng.one_of([1, 3]),
            cells: 1,
            max_extent_slots: if tight { rng.one_of([16, 32]) } else { rng.one_of([16, 64, 256]) },
            keep_deleted: Duration::ZERO,
            rebuild_after: Duration::from_secs(rng.one_of([2, 5, 20])),
            // This takes no number from the seed's sequence, so that recorded seeds keep their faults.
            after_blackout: rng.clone().one_of([AfterBlackout::Wait, AfterBlackout::GoOn]),
            has_two_subnets: false,
            encode_after: Duration::from_millis(rng.one_of([300, 1000, 5000, 3_600_000])),
            heat_half_life: None,
            checks_jobs: false,
            has_root_key: true,
            first_version: ClusterVersion::OF_THIS_RELEASE,
            begins_with_old_data: false,
            fencing_tokens_per_term: u32::MAX / 2,
            extents_per_grant_page: 12,
            is_crowded: false,
            has_compressible_data: !tight && rng.clone().random_ratio(2, 3),
        }
    }

    /// Whichever nodes are lost, so many blocks leave the others more than half empty.
    pub(crate) fn blocks_that_always_fit(&self) -> u64 {
        self.capacities.iter().min().map_or(0, |bytes| bytes / 3 / BLOCK_BYTES as u64)
    }

    pub(crate) fn is_tight(&self) -> bool {
        self.is_crowded || self.capacities.iter().any(|&bytes| bytes < ROOMY_BYTES)
    }

    /// Returns all machines, with the controllers first.
    pub fn machines(&self) -> Vec<Machine> {
        let controllers = (0..self.cells).flat_map(|cell| self.controllers_of(cell));
        controllers
            .chain(self.directories())
            .chain((0..self.nodes()).map(Machine::Node))
            .chain((0..self.gateways).map(Machine::Gateway))
            .chain((0..self.movers).map(Machine::Mover))
            .collect()
    }

    pub fn controllers_of(&self, cell: usize) -> impl Iterator<Item = Machine> + use<> {
        (cell * self.controllers..(cell + 1) * self.controllers).map(Machine::Controller)
    }

    pub fn directories(&self) -> impl Iterator<Item = Machine> + use<> {
        (0..if self.cells > 1 { self.controllers } else { 0 }).map(Machine::Directory)
    }

    pub(crate) fn controller_addresses(&self, cell: usize) -> Vec<String> {
        self.controllers_of(cell).map(Machine::address).collect()
    }

    /// Returns the addresses of the processes that create and find volumes.
    pub fn front_addresses(&self) -> Vec<String> {
        if self.cells > 1 {
            self.directories().map(Machine::address).collect()
        } else {
            self.controller_addresses(0)
        }
    }

    pub fn cell_of(&self, node: usize) -> usize {
        self.domain_of(node) % self.cells
    }

    pub fn nodes(&self) -> usize {
        self.capacities.len()
    }

    pub fn domains(&self) -> usize {
        self.nodes().div_ceil(self.nodes_per_machine)
    }

    pub fn domain_of(&self, node: usize) -> usize {
        node / self.nodes_per_machine
    }
}
