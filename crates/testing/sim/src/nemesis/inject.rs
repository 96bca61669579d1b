//! What each fault does, and what will undo it.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use weir_commands::admin::{StartScrub, ThrottleNode};
use weir_wire::types::disk::DiskAction;
use weir_wire::types::{LEASE, LEASE_MARGIN};

use super::disks::fill_up;
use super::{Fault, Heal, Nemesis};
use crate::guest::Workload;
use crate::random_choices::RandomChoices;
use crate::{Cluster, Machine};

impl Nemesis<'_> {
    pub(super) fn inject(&mut self, fault: Fault, victim: Machine) {
        let Cluster { world, shape, .. } = self.cluster;
        let store = &self.cluster.stores[0];
        let (name, other) = (victim.to_string(), self.any_machine().to_string());
        self.keep_losses_apart(fault);
        tracing::info!("injecting {fault:?}");
        self.may_lack_recorders.set(true);
        let heal = match fault {
            Fault::Crash | Fault::PowerLoss | Fault::Pause => {
                let process = self.cluster.process(victim);
                match fault {
                    Fault::Crash => process.crash(),
                    Fault::PowerLoss => process.lose_power(),
                    _ => process.pause(),
                }
                Heal::EnsureRunning(victim)
            }
            Fault::TornLog => {
                self.run_until_an_acknowledgement();
                let node = Machine::Node(self.any_node());
                self.cluster.process(node).lose_power();
                (0..shape.gateways).for_each(|gateway| self.cluster.restart(Machine::Gateway(gateway)));
                self.advance(LEASE + LEASE_MARGIN);
                Heal::EnsureRunning(node)
            }
            Fault::ThreadStall => {
                let gateway =
                    self.cluster.process(Machine::Gateway(self.rng.random_range(0..shape.gateways)));
                return gateway.stall_a_thread(self.rng.duration_up_to(Duration::from_secs(8)));
            }
            Fault::Stop => {
                let gateway = self.rng.random_range(0..shape.gateways);
                self.cluster.stop_gateway(gateway);
                Heal::EnsureRunning(Machine::Gateway(gateway))
            }
            Fault::Isolation => {
                shape.machines().into_iter().for_each(|other| self.cluster.partition(victim, other));
                Heal::Network
            }
            Fault::Partition => {
                world.partition(&name, &other);
                Heal::Network
            }
            Fault::OneWayPartition => {
                world.partition_one_way(&name, &other);
                Heal::Network
            }
            Fault::DeadLink => return self.kill_a_link(),
            Fault::LeaseLapse => {
                let gateway = Machine::Gateway(self.rng.random_range(0..shape.gateways));
                (0..shape.controllers)
                    .for_each(|number| self.cluster.partition(gateway, Machine::Controller(number)));
                self.move_clients();
                self.advance(LEASE + LEASE_MARGIN);
                self.start_requests();
                Heal::Network
            }
            Fault::ControlPlaneOutage => return self.take_the_control_plane_away(),
            Fault::Secession => self.secede(),
            Fault::ClientPartition => {
                let gateway = self.rng.random_range(0..shape.gateways);
                world.partition_one_way("test", &Machine::Gateway(gateway).to_string());
                Heal::Network
            }
            Fault::SlowClientLink => {
                let gateway = Machine::Gateway(self.rng.random_range(0..shape.gateways));
                let gap = Duration::from_millis(self.rng.one_of([100, 800, 4000]));
                world.slow_down("test", &gateway.to_string(), gap);
                self.burst();
                Heal::Network
            }
            Fault::SlowNewPath => {
                let gateway = self.rng.random_range(0..shape.gateways);
                self.workloads.iter().for_each(|workload| workload.open_new_path(gateway));
                self.advance(Duration::from_secs(2));
                let gap = Duration::from_millis(self.rng.one_of([800, 2500]));
                world.slow_down("test", &Machine::Gateway(gateway).to_string(), gap);
                self.workloads.iter().for_each(Workload::use_new_path);
                self.advance(2 * gap);
                Heal::Network
            }
            Fault::Scrub => {
                self.cluster.try_ask(&StartScrub);
                return;
            }
            Fault::Drain => {
                let node = self.any_node();
                self.cluster.try_drain(node);
                Heal::Resume(node)
            }
            Fault::Maintenance => {
                let node = self.any_node();
                self.cluster.try_maintain(node, Duration::from_secs(self.rng.one_of([1, 8, 600])));
                self.schedule_heal(Heal::Resume(node));
                self.start_requests();
                self.cluster.process(Machine::Node(node)).lose_power();
                Heal::EnsureRunning(Machine::Node(node))
            }
            Fault::MassFailure => {
                let count = self.rng.random_range(shape.nodes().div_ceil(2).max(3)..=shape.nodes());
                let is_the_network = self.rng.random();
                for node in (0..shape.nodes()).map(Machine::Node).choose_multiple(&mut self.rng, count) {
                    if is_the_network {
                        shape.machines().into_iter().for_each(|other| self.cluster.partition(node, other));
                    } else {
                        self.cluster.process(node).lose_power();
                        self.schedule_heal(Heal::EnsureRunning(node));
                    }
                }
                Heal::Network
            }
            Fault::MovedAddresses => return self.move_addresses(),
            Fault::WrongNames => return self.misname_nodes(),
            Fault::SlowNode => {
                let (node, added_latency) =
                    (self.any_node(), self.rng.duration_up_to(Duration::from_millis(500)));
                let order = ThrottleNode { name: Machine::Node(node).to_string(), added_latency };
                if self.cluster.try_ask(&order).is_none() {
                    self.may_slow_later.insert(node);
                }
                self.slowed.insert(node);
                return;
            }
            Fault::Stutter => {
                let (node, stopped) = (self.any_node(), Duration::from_millis(self.rng.one_of([5, 20, 45])));
                Heal::End(self.cluster.stutter(
                    node,
                    stopped,
                    stopped.mul_f32(self.rng.one_of([1.1, 2.0, 10.0])),
                ))
            }
            Fault::ConnectionReset => return world.reset_connections(&name),
            Fault::StoreDown | Fault::StoreCutOff | Fault::StoreFlaky | Fault::StoreSlow => {
                let controller = Machine::Controller(self.rng.random_range(0..shape.controllers));
                store.set_faults(|faults| match fault {
                    Fault::StoreDown => faults.down = true,
                    Fault::StoreCutOff => drop(faults.cut_off.insert(controller.to_string())),
                    Fault::StoreSlow => {
                        faults.delay = Duration::from_millis(self.rng.one_of([200, 1000, 2000]))
                    }
                    _ => (faults.unknown_percent, faults.latency) = (20, Duration::from_millis(50)),
                });
                Heal::Store
            }
            Fault::OldStore => return self.put_in_an_old_store(),
            Fault::LostStore => return self.lose_the_store(),
            Fault::LostStoreAndNodes => return self.lose_the_store_and_nodes(),
            Fault::DiskFull => {
                let node = self.any_node();
                self.some_drives(node).iter().for_each(fill_up);
                Heal::Disks(node)
            }
            Fault::DeadDisk => {
                let node = self.expendable_node();
                let (path, drive) = self.any_drive(node);
                if self.rng.random() {
                    drive.fail()
                } else {
                    drive.unplug()
                }
                Heal::ReplaceDisk(node, path)
            }
            Fault::HungDisk => {
                let node = self.any_node();
                self.any_drive(node).1.hang();
                Heal::Disks(node)
            }
            Fault::LateDisks => return self.start_without_disks(),
            Fault::SwappedDisks => return self.swap_disks(),
            Fault::DiskOutage => return self.interrupt_disks(),
            Fault::ReturningDisks => self.bring_back_other_disks(),
            Fault::DiskDrain => {
                let node = self.any_node();
                let (path, _) = self.any_drive(node);
                self.cluster.try_command_disk(node, &path, DiskAction::Drain);
                Heal::ResumeDisk(node, path)
            }
            Fault::FailingDisk | Fault::FlippedBits | Fault::BadSectors | Fault::Wipe | Fault::Rollback => {
                self.damage_disks(fault)
            }
            Fault::Blackout if self.rng.random_bool(0.3) => return self.set_back_disks(),
            Fault::Blackout => return self.black_out(),
        };
        self.schedule_heal(heal);
    }

    /// Picks two nodes or more, in random order.
    pub(super) fn some_nodes(&mut self) -> Vec<usize> {
        let mut nodes = Vec::from_iter(0..self.cluster.shape.nodes());
        nodes.shuffle(&mut self.rng);
        nodes.truncate(self.rng.one_of([2, 3, nodes.len()]));
        nodes
    }

    fn move_addresses(&mut self) {
        let nodes = self.some_nodes();
        self.cluster.rotate_addresses(&nodes);
        for node in nodes.into_iter().map(Machine::Node) {
            match self.rng.random() {
                true => self.cluster.ensure_running(node),
                false => self.schedule_heal(Heal::EnsureRunning(node)),
            }
        }
    }

    fn misname_nodes(&mut self) {
        let mut nodes = self.some_nodes();
        nodes.retain(|&node| self.is_known_by_its_disks(node));
        let are_new = nodes.len() < 2 || self.rng.random();
        if !are_new && self.rng.random() {
            self.cluster.rotate_addresses(&nodes);
        }
        for (&node, &next) in nodes.iter().zip(nodes.iter().cycle().skip(1)) {
            let name = if are_new { format!("n{node}.new") } else { Machine::Node(next).to_string() };
            self.cluster.misname(node, &name);
            self.cluster.ensure_running(Machine::Node(node));
            self.schedule_heal(Heal::RestoreName(node));
        }
    }
}
