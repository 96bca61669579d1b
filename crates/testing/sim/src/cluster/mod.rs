//! A running cluster, and what can be done to its machines.

mod cold_starts;
mod controller_disks;
mod disks;
mod fleet;
mod guises;
mod machine;
mod operator;
mod root_keys;
mod shape;
mod stutter;
mod upgrade;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

pub use cold_starts::{give_word_in_advance, give_word_when_asked};
use futures::channel::oneshot;
pub use machine::Machine;
pub use shape::Shape;
use weir_controller::FailureDomain;
use weir_core::compat::ClusterVersion;
use weir_metastore::MemoryStore;
use weir_wire::Controllers;
use weir_world::{DiskFaults, Drive, Drives, DrivesImage, Process, SimBucket, World};

use crate::timeline::Timeline;

/// Whatever should happen in a cluster that is being left alone happens within this time.
const STUCK_AFTER: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct Cluster {
    pub shape: Shape,
    /// The store of each cell, and then that of the directory.
    pub stores: Vec<MemoryStore>,
    /// Each node's spindles and flash.
    pub disks: Vec<Drives>,
    /// Every target of backups leads here.
    pub bucket: SimBucket,
    processes: RefCell<BTreeMap<Machine, Process>>,
    /// Dropping one tells its gateway to stop.
    stop_buttons: RefCell<BTreeMap<usize, oneshot::Sender<()>>>,
    /// The controllers that are expected to give up, and why each has.
    expected_exits: Rc<RefCell<BTreeMap<Machine, Option<String>>>>,
    /// How many times each gateway has been started.
    gateway_runs: RefCell<BTreeMap<usize, u64>>,
    checks_jobs: Cell<bool>,
    lists_one_cell: Cell<bool>,
    pub(crate) awaits_upgrade: Cell<bool>,
    failure_domain: Cell<Option<FailureDomain>>,
    guises: RefCell<guises::Guises>,
    /// The nodes' flags have this before each path.
    prefix_in_flags: Cell<&'static str>,
    /// The nodes whose disks have been replaced, until whoever replaced them has had them rejoin.
    replaced: Rc<RefCell<BTreeMap<usize, disks::Replacement>>>,
    /// See [`Cluster::keep_to_the_manual`].
    is_operator_wary: Cell<bool>,
    /// What each controller keeps on its own disk.
    memories: Rc<controller_disks::ControllerDisks>,
    key_files: Rc<root_keys::KeyFiles>,
    /// The client of the directory, or of the only cell.
    pub(crate) front: Rc<Controllers>,
    pub(crate) cells: Vec<Rc<Controllers>>,
    pub(crate) timeline: Rc<Timeline>,
    pub world: World,
}

impl Cluster {
    /// Starts a cluster, and returns once every node is up.
    pub fn new(seed: u64, shape: Shape) -> Self {
        Self::without_nodes(seed, shape, &[])
    }

    /// The `later` nodes are unknown to their cell until they are started.
    pub fn without_nodes(seed: u64, shape: Shape, later: &[usize]) -> Self {
        Self::started(Self::unstarted(seed, shape), later)
    }

    /// Starts a second cluster in the same world. See [`World::further_site`].
    pub fn further_site(&self, name: &str, shape: Shape) -> Self {
        Self::started(Self::in_world(self.world.further_site(name), shape), &[])
    }

    fn started(cluster: Self, later: &[usize]) -> Self {
        cluster.heal_but_for(later);
        cluster.wait_for_nodes(later);
        cluster.start_operators_if_wanted();
        let is_whole = |&cell: &usize| later.iter().all(|&node| cluster.shape.cell_of(node) != cell);
        let cells = (0..cluster.shape.cells).filter(|cell| cluster.shape.cells == 1 || is_whole(cell));
        cells.for_each(|cell| cluster.begin_cell(cell));
        cluster
    }

    /// Nothing runs until it is started.
    pub fn unstarted(seed: u64, shape: Shape) -> Self {
        Self::in_world(World::new(seed), shape)
    }

    fn in_world(world: World, shape: Shape) -> Self {
        Self {
            stores: (0..=shape.cells).map(|_| MemoryStore::default()).collect(),
            disks: (0..shape.nodes()).map(|_| world.drives()).collect(),
            bucket: SimBucket::new(&world.host()),
            processes: RefCell::default(),
            stop_buttons: RefCell::default(),
            expected_exits: Rc::default(),
            gateway_runs: RefCell::default(),
            checks_jobs: shape.checks_jobs.into(),
            lists_one_cell: shape.adds_cells_later.into(),
            awaits_upgrade: Cell::new(shape.first_version < ClusterVersion::OF_THIS_RELEASE),
            failure_domain: shape.failure_domain.into(),
            guises: RefCell::default(),
            prefix_in_flags: Cell::default(),
            replaced: Rc::default(),
            is_operator_wary: Cell::new(false),
            memories: Rc::default(),
            key_files: Rc::default(),
            front: Rc::new(Controllers::new(&world.host(), &shape.front_addresses())),
            cells: (0..shape.cells)
                .map(|cell| Controllers::new(&world.host(), &shape.controller_addresses(cell)))
                .map(Rc::new)
                .collect(),
            timeline: Rc::new(Timeline::new(
                world.host(),
                shape.blocks_that_always_fit(),
                shape.has_compressible_data,
            )),
            shape,
            world,
        }
    }

    pub fn process(&self, machine: Machine) -> Process {
        self.processes.borrow()[&machine].clone()
    }

    /// Starts a machine's role if it is dead, and resumes it if it is paused.
    pub fn ensure_running(&self, machine: Machine) {
        let running = self.processes.borrow().get(&machine).filter(|process| process.is_alive()).cloned();
        match running {
            Some(process) => process.resume(),
            None => {
                let process = self.launch(machine);
                self.processes.borrow_mut().insert(machine, process);
            }
        }
    }

    pub fn restart(&self, machine: Machine) {
        self.process(machine).crash();
        self.ensure_running(machine);
    }

    /// Restarts the first cell's controllers with that flag.
    pub fn raise_failure_domain(&self, level: FailureDomain) {
        self.failure_domain.set(Some(level));
        self.shape.controllers_of(0).for_each(|controller| self.restart(controller));
    }

    /// Stops a gateway as `SIGTERM` does, and waits for it to hand its volumes back and exit.
    pub fn stop_gateway(&self, gateway: usize) {
        let process = self.process(Machine::Gateway(gateway));
        self.ask_gateway_to_stop(gateway);
        process.resume();
        self.wait_until("a gateway to exit", || !process.is_alive());
    }

    pub fn ask_gateway_to_stop(&self, gateway: usize) {
        self.stop_buttons.borrow_mut().remove(&gateway);
    }

    /// Stops every gateway and starts it again, so that each volume has a checkpoint and no owner.
    pub fn close_volumes(&self) {
        (0..self.shape.gateways).for_each(|gateway| self.stop_gateway(gateway));
        (0..self.shape.gateways).for_each(|gateway| self.ensure_running(Machine::Gateway(gateway)));
        self.world.run_for(POLL_INTERVAL);
    }

    /// Every machine loses power at the same instant.
    pub fn black_out(&self) {
        self.shape.machines().into_iter().for_each(|machine| self.process(machine).lose_power());
    }

    /// The node loses power and all its disks. If it is started again, an operator has it rejoin empty.
    pub fn destroy(&self, node: usize) {
        self.roll_back(node, &Default::default());
        self.replaced.borrow_mut().insert(node, disks::Replacement::Blank);
    }

    /// Returns the node's drives whose paths start with `prefix`, such as "slow" or "flash".
    pub fn drives_of(&self, node: usize, prefix: &str) -> Vec<Drive> {
        self.disks[node]
            .all()
            .into_iter()
            .filter(|(path, _)| path.starts_with(prefix))
            .map(|(_, drive)| drive)
            .collect()
    }

    pub fn heal_disks(&self, node: usize) {
        for drive in self.drives_of(node, "") {
            drive.set_faults(DiskFaults::default());
            drive.revive();
        }
    }

    pub fn image_of(&self, node: usize) -> DrivesImage {
        self.disks[node].image()
    }

    /// The node loses power, and its disks are replaced. If it needs to rejoin with those, an operator sees to that.
    pub fn roll_back(&self, node: usize, image: &DrivesImage) {
        self.process(Machine::Node(node)).lose_power();
        self.disks[node].restore(image);
        self.replaced.borrow_mut().insert(node, disks::Replacement::Older);
    }

    pub fn partition(&self, one: Machine, other: Machine) {
        self.world.partition(&one.to_string(), &other.to_string());
    }

    /// Partitions a gateway from a node, and that node from the other nodes, which would otherwise relay.
    pub fn keep_from_node(&self, gateway: usize, node: usize) {
        let others = (0..self.shape.nodes()).map(Machine::Node).chain([Machine::Gateway(gateway)]);
        others.for_each(|other| self.partition(other, Machine::Node(node)));
    }

    /// Ends every fault but dead links, and starts whatever is not running.
    pub fn heal(&self) {
        self.world.heal();
        self.stores.iter().for_each(|store| store.set_faults(|faults| *faults = Default::default()));
        (0..self.disks.len()).for_each(|node| self.heal_disks(node));
        (0..self.disks.len()).for_each(|node| self.restore_name(node));
        self.shape.machines().into_iter().for_each(|machine| self.ensure_running(machine));
    }

    /// Works like [`Self::heal`], but these nodes are left down.
    pub fn heal_but_for(&self, nodes: &[usize]) {
        self.heal();
        nodes.iter().for_each(|&node| self.process(Machine::Node(node)).crash());
    }

    /// Runs the world until `work` is done.
    #[track_caller]
    pub fn wait<T>(&self, what: &str, work: impl Future<Output = T>) -> T {
        match self.world.try_block_on(STUCK_AFTER, work) {
            Some(done) => done,
            None => self.give_up_on(what),
        }
    }

    /// Runs the world until `holds`.
    #[track_caller]
    pub fn wait_until(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let deadline = self.world.elapsed() + STUCK_AFTER;
        while !holds() {
            if self.world.elapsed() > deadline {
                self.give_up_on(what);
            }
            self.world.run_for(POLL_INTERVAL);
        }
    }

    #[track_caller]
    fn give_up_on(&self, what: &str) -> ! {
        panic!(
            "stuck: waited {STUCK_AFTER:?} for {what}, until {:?}\n{}",
            self.world.elapsed(),
            self.describe()
        )
    }
}
