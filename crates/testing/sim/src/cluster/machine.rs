//! The machines of a cluster, and how each starts its role.

use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use weir_core::{CellId, Labels};
use weir_metastore::Unsealed;
use weir_node::{DiskError, StartError};
use weir_wire::control::{RunId, Succession};
use weir_world::Process;

use super::{Cluster, Shape};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Machine {
    Controller(usize),
    Directory(usize),
    Node(usize),
    Gateway(usize),
    Mover(usize),
}

impl fmt::Display for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Machine::Controller(number) => write!(f, "c{number}"),
            Machine::Directory(number) => write!(f, "d{number}"),
            Machine::Node(number) => write!(f, "n{number}"),
            Machine::Gateway(number) => write!(f, "g{number}"),
            Machine::Mover(number) => write!(f, "m{number}"),
        }
    }
}

impl Machine {
    /// Returns the number in a name like `n3`.
    pub(crate) fn number_in(name: &str) -> usize {
        name.get(1..).and_then(|number| number.parse().ok()).expect("the name of a machine")
    }

    pub fn address(self) -> String {
        format!("{self}:7000")
    }

    pub fn nbd_address(self) -> String {
        format!("{self}:10809")
    }

    pub fn nvme_address(self) -> String {
        format!("{self}:4420")
    }
}

/// Each machine with nodes has a rack of its own. The machines after those share them.
fn on_machine(shape: &Shape, number: usize) -> Labels {
    Labels { machine: Some(format!("m{number}")), rack: Some(format!("r{}", number % shape.domains())) }
}

impl Cluster {
    pub(super) fn launch(&self, machine: Machine) -> Process {
        tracing::info!("starting {machine}");
        let process = self.world.start(&machine.to_string());
        match machine {
            Machine::Controller(number) => self.launch_controller(number, &process),
            Machine::Directory(_) => self.launch_directory(machine, &process),
            Machine::Node(number) => self.launch_node(number, &process),
            Machine::Gateway(number) => self.launch_gateway(number, &process),
            Machine::Mover(number) => self.launch_mover(number, &process),
        }
        process
    }

    fn launch_controller(&self, number: usize, process: &Process) {
        let (shape, machine) = (&self.shape, Machine::Controller(number));
        let cell = number / shape.controllers;
        let config = weir_controller::Config {
            cell: CellId(cell as u16),
            has_directory: shape.cells > 1,
            keep_deleted: shape.keep_deleted,
            rebuild_after: shape.rebuild_after,
            after_blackout: shape.after_blackout,
            heat_half_life: shape.heat_half_life,
            encode_after: shape.encode_after,
            checks_jobs: self.checks_jobs.get(),
            failure_domain: self.failure_domain.get(),
            first_version: shape.first_version,
            begins_with_old_data: shape.begins_with_old_data,
            fencing_tokens_per_term: shape.fencing_tokens_per_term,
            extents_per_grant_page: shape.extents_per_grant_page,
            max_extent_slots: Some(shape.max_extent_slots),
            ..weir_controller::Config::new(process.name(), &machine.address())
        };
        let store = self.stores[cell].connect(&process.host(), process.name());
        let memory = self.memory_of(number, process.host());
        let secrets = weir_controller::Secrets {
            seal: Rc::new(Unsealed),
            root_keys: self.key_files.read_at_start(number, shape.has_root_key),
        };
        let monitor = Default::default();
        let running = weir_controller::run_monitored(process.host(), config, store, secrets, memory, monitor);
        let (expected_exits, exiting) = (self.expected_exits.clone(), process.clone());
        process.spawn(async move {
            let Err(error) = running.await;
            let was_expected =
                expected_exits.borrow_mut().insert(machine, Some(error.to_string())) == Some(None);
            assert!(was_expected, "{machine} gave up: {error}");
            exiting.crash();
        });
    }

    /// Restarts a controller that is expected to give up, and returns its reason.
    pub fn restart_in_vain(&self, controller: Machine) -> String {
        self.expected_exits.borrow_mut().insert(controller, None);
        self.restart(controller);
        let reason = || self.expected_exits.borrow()[&controller].clone();
        self.wait_until("a controller to give up", || reason().is_some());
        reason().unwrap_or_default()
    }

    /// Restarts the directory with all the cells in its flags. A client that has been used before keeps to the first.
    pub fn add_cells(&self) {
        self.lists_one_cell.set(false);
        self.shape.directories().for_each(|it| self.restart(it));
    }

    fn launch_directory(&self, machine: Machine, process: &Process) {
        // The movers of another site may ask.
        let shown = |it: String| if self.shape.movers > 0 { self.world.shared_address(&it) } else { it };
        let addresses_of = |cell| self.shape.controller_addresses(cell).into_iter().map(shown).collect();
        let listed = if self.lists_one_cell.get() { 1 } else { self.shape.cells };
        let cells = (0..listed).map(addresses_of).collect();
        let config =
            weir_directory::Config { listen: machine.address(), advertise: machine.address(), cells };
        let store = self.stores[self.shape.cells].connect(&process.host(), process.name());
        let running = weir_directory::run(process.host(), config, store);
        process.spawn(async move {
            let Err(error) = running.await;
            panic!("{machine} gave up: {error}");
        });
    }

    fn launch_node(&self, number: usize, process: &Process) {
        let (shape, machine) = (&self.shape, Machine::Node(number));
        let mut disks = shape.disks_of(number);
        disks.iter_mut().for_each(|disk| disk.path.insert_str(0, self.prefix_in_flags.get()));
        let config = weir_node::Config {
            name: self.name_of(number),
            listen: self.address_of(number),
            advertise: self.address_of(number),
            controllers: shape.controller_addresses(shape.cell_of(number)),
            labels: on_machine(shape, shape.domain_of(number)),
            disks,
            connection_threads: 1,
            format_foreign: true,
        };
        self.rejoin_if_replaced(number, process);
        let (disks, running) = (self.disks[number].clone(), process.clone());
        process.spawn(async move {
            let lacks_a_disk = || disks.all().iter().any(|(_, drive)| drive.is_unplugged());
            loop {
                let has_lacked_a_disk = lacks_a_disk();
                let Err(error) = weir_node::run(running.host(), config.clone(), running.attach(&disks)).await;
                // A new node that lacks a disk is right to say so and exit. Nothing else may make it.
                let is_incomplete =
                    matches!(error, StartError::Disk(DiskError::Incomplete { .. }) | StartError::Config(_));
                assert!(is_incomplete && (has_lacked_a_disk || lacks_a_disk()), "{machine} gave up: {error}");
                // Its unit would try again.
                running.host().sleep(Duration::from_secs(1)).await;
            }
        });
    }

    fn launch_mover(&self, number: usize, process: &Process) {
        let gateway = Machine::Gateway(number % self.shape.gateways);
        let config = weir_mover::Config {
            name: process.name().into(),
            cluster: self.shape.front_addresses(),
            gateway: gateway.to_string(),
            nbd: gateway.nbd_address(),
        };
        let bucket = self.bucket.clone();
        let running = weir_mover::run(
            process.host(),
            config,
            Rc::new(move |_| Ok(Rc::new(bucket.open()))),
            Default::default(),
        );
        process.spawn(async { match running.await {} });
    }

    /// A gateway can prove that its predecessor is dead, unless the machine has lost power since.
    fn succession_of(&self, gateway: usize) -> Succession {
        let run = *self.gateway_runs.borrow_mut().entry(gateway).and_modify(|runs| *runs += 1).or_default();
        let is_same_boot = run > 0 && !self.process(Machine::Gateway(gateway)).has_lost_power();
        Succession { run: Some(RunId(run)), dead_runs: Vec::from_iter(is_same_boot.then(|| RunId(run - 1))) }
    }

    fn launch_gateway(&self, number: usize, process: &Process) {
        let machine = Machine::Gateway(number);
        let config = weir_gateway::Config {
            name: machine.to_string(),
            nbd: vec![machine.nbd_address()],
            nvme: Some(weir_gateway::NvmeConfig {
                listen: machine.nvme_address(),
                advertise: machine.nvme_address(),
                networks: vec![Default::default()],
                subnet: ["0.0.0.0/1", "128.0.0.0/1"][number % 2]
                    .parse()
                    .ok()
                    .filter(|_| self.shape.has_two_subnets),
            }),
            listen: machine.address(),
            advertise: machine.address(),
            cluster: match self.shape.cells {
                1 => weir_gateway::Cluster::Controllers(self.shape.front_addresses()),
                _ => weir_gateway::Cluster::Directory(self.shape.front_addresses()),
            },
            labels: on_machine(&self.shape, number),
            map_cache_bytes: self.shape.map_cache_bytes,
            read_cache_bytes: self.shape.read_cache_bytes,
            threads: self.shape.gateway_threads.clone(),
            succession: self.succession_of(number),
            distrusts_nodes: self.checks_jobs.get(),
        };
        let (stop, stopped) = oneshot::channel();
        self.stop_buttons.borrow_mut().insert(number, stop);
        let (running, exiting) =
            (weir_gateway::run(process.host(), config, stopped.map(drop)), process.clone());
        process.spawn(async move {
            running.await.unwrap_or_else(|error| panic!("{machine} gave up: {error}"));
            exiting.crash();
        });
    }
}
