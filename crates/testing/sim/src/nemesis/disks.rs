//! Faults of nodes' disks.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use weir_world::{DiskFaults, Drive, Rot};

use super::{Fault, Heal, Nemesis};
use crate::random_choices::RandomChoices;
use crate::{Cluster, Machine};

impl Nemesis<'_> {
    /// Any other would rightly be taken for a new node if it had a wrong name.
    pub(super) fn is_known_by_its_disks(&self, node: usize) -> bool {
        !self.harmed.contains(&node) && self.cluster.drives_of(node, "slow").iter().all(Drive::is_present)
    }

    pub(super) fn start_without_disks(&mut self) {
        for node in self.one_or_more_nodes() {
            self.cluster.process(Machine::Node(node)).lose_power();
            for (path, drive) in self.cluster.disks[node].all() {
                match self.rng.random_range(0..3) {
                    0 => continue,
                    1 => drive.unmount(),
                    _ => drive.unplug(),
                }
                tracing::info!("{path} of n{node} is late");
            }
            if !self.is_known_by_its_disks(node) {
                self.cluster.restore_name(node);
            }
            self.cluster.ensure_running(Machine::Node(node));
            self.schedule_heal(Heal::LateDisks(node));
        }
    }

    /// A harmed node is spared. With its other disks blank, it would have only the other node's.
    pub(super) fn swap_disks(&mut self) {
        let mut nodes = self.some_nodes();
        nodes.retain(|node| !self.harmed.contains(node));
        let Some(&nodes) = nodes.first_chunk::<2>() else { return };
        let (cluster, path) = (self.cluster, self.rng.one_of(["slow/spindle-0", "flash/journal"]));
        let swap = || {
            cluster.swap_disks(nodes, path);
            nodes.into_iter().for_each(|node| cluster.ensure_running(Machine::Node(node)));
        };
        swap();
        self.start_requests();
        cluster.world.run_for(self.rng.duration_up_to(Duration::from_secs(12)));
        swap();
    }

    pub(super) fn interrupt_disks(&mut self) {
        let harm: fn(&Drive) = self.rng.one_of([Drive::fail, Drive::hang, Drive::hang_writes, fill_up]);
        for node in self.one_or_more_nodes() {
            tracing::info!("interrupting the disks of n{node}");
            // An unmounted disk stays so, since no node has it open.
            self.cluster.drives_of(node, "").iter().filter(|drive| drive.is_present()).for_each(harm);
            self.schedule_heal(Heal::Disks(node));
        }
    }

    pub(super) fn any_drive(&mut self, node: usize) -> (String, Drive) {
        let drives = self.cluster.disks[node].all();
        let (path, drive) = drives.choose(&mut self.rng).expect("a node has drives").clone();
        tracing::info!("choosing {path} of n{node}");
        (path, drive)
    }

    /// Picks a node's flash, all of its spindles, or one of them.
    pub(super) fn some_drives(&mut self, node: usize) -> Vec<Drive> {
        let prefix = self.rng.one_of(["flash", "flash", "slow", "slow/spindle-0"]);
        tracing::info!("choosing {prefix} of n{node}");
        self.cluster.drives_of(node, prefix)
    }

    pub(super) fn damage_disks(&mut self, fault: Fault) -> Heal {
        let node = self.expendable_node();
        let drives = self.some_drives(node);
        match fault {
            Fault::FailingDisk if self.rng.random_bool(0.25) => {
                drives.iter().for_each(Drive::fail);
                return Heal::Disks(node);
            }
            Fault::FailingDisk => {
                let [read_failure_rate, write_failure_rate, sync_failure_rate] =
                    [(); 3].map(|()| self.rng.one_of([0.0, 0.1, 1.0]));
                let faults = DiskFaults {
                    read_failure_rate,
                    write_failure_rate,
                    sync_failure_rate,
                    capacity_bytes: None,
                    ..DiskFaults::default()
                };
                drives.iter().for_each(|drive| drive.set_faults(faults));
                return Heal::Disks(node);
            }
            Fault::BadSectors if self.rng.random() => self.spoil_next_writes(&drives),
            Fault::FlippedBits | Fault::BadSectors => {
                let rot = match fault {
                    Fault::FlippedBits => Rot::FlippedBit,
                    _ => self.rng.one_of([Rot::BadSector, Rot::DeadSector]),
                };
                self.watch_absences();
                drives
                    .iter()
                    .cycle()
                    .take(self.rng.one_of([1, 10, 100]))
                    .for_each(|drive| drive.rot_at_random(rot))
            }
            _ => {
                let rolls_back = fault == Fault::Rollback && self.may_roll_back(node);
                let old = self.old_images.get(&node).filter(|_| rolls_back);
                let old = old.cloned().unwrap_or_default();
                let spared = if self.rng.random_bool(0.3) { drives } else { Vec::new() };
                let images: Vec<_> = spared.iter().map(Drive::image).collect();
                self.cluster.roll_back(node, &old);
                spared.iter().zip(images).for_each(|(drive, image)| drive.restore(&image));
            }
        }
        Heal::EnsureRunning(Machine::Node(node))
    }

    /// Two rollbacks that nobody can notice, with the third copy's node lost, would be three faults. So two are dealt only by
    /// [`Self::set_back_disks`].
    pub(super) fn may_roll_back(&mut self, node: usize) -> bool {
        let domain = self.cluster.shape.domain_of(node);
        *self.rolled_back.get_or_insert(domain) == domain
    }

    /// Sectors go bad in what is written next, which is the journal, the tables, open extents and the latest checkpoints.
    fn spoil_next_writes(&mut self, drives: &[Drive]) {
        let images = Vec::from_iter(drives.iter().map(Drive::image));
        self.watch_absences();
        self.run_until_an_acknowledgement();
        let time = Duration::from_secs(self.rng.one_of([0, 1, 6]));
        self.advance(time);
        let (rot, count) = (self.rng.one_of([Rot::BadSector, Rot::DeadSector]), self.rng.one_of([1, 5, 30]));
        for (drive, image) in drives.iter().zip(&images) {
            (0..count).for_each(|_| drive.rot_at_random_since(image, rot));
        }
    }

    /// Rolls back as many failure domains as may be, unnoticed, while one more node is away for less time than it takes
    /// to be lost. The other faults end first, since they could keep a node away for longer.
    pub(super) fn set_back_disks(&mut self) {
        self.heal_and_settle();
        self.start_requests();
        let Cluster { world, shape, .. } = self.cluster;
        let newest = self.cluster.extents().pop().filter(|newest| newest.nodes.len() > self.tolerance);
        let mut nodes: Vec<usize> = match newest {
            Some(newest) => newest.nodes.iter().map(|name| Machine::number_in(name)).collect(),
            None => (0..self.tolerance).map(|_| self.expendable_node()).chain([0]).collect(),
        };
        let slow = Machine::Node(nodes.pop().expect("there is one more than may be harmed"));
        nodes.truncate(self.tolerance);
        self.harmed.extend(&nodes);
        let images: Vec<_> = nodes.iter().map(|&node| self.cluster.image_of(node)).collect();
        self.cut_power_at_an_acknowledgement();
        tracing::info!("setting back {nodes:?}, while {slow} is slow to boot");
        nodes.iter().zip(&images).for_each(|(&node, image)| self.cluster.roll_back(node, image));
        let others = shape.machines().into_iter().filter(|&machine| machine != slow);
        others.for_each(|machine| self.cluster.ensure_running(machine));
        world.run_for(shape.rebuild_after.mul_f64(self.rng.random_range(0.3..0.8)));
        self.heal_and_settle();
    }
}

pub(super) fn fill_up(drive: &Drive) {
    drive.set_faults(DiskFaults { capacity_bytes: Some(drive.used_bytes()), ..DiskFaults::default() });
}
