//! The faults in which gateways live on leases from the recorders.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Heal, Nemesis};
use crate::Machine;
use crate::random_choices::RandomChoices;

impl Nemesis<'_> {
    fn any_gateway(&mut self) -> Machine {
        Machine::Gateway(self.rng.random_range(0..self.cluster.shape.gateways))
    }

    fn cut_off_from_controllers(&self, machine: Machine) {
        self.cluster
            .shape
            .controllers_of(0)
            .for_each(|controller| self.cluster.partition(machine, controller));
    }

    /// No other fault is healed meanwhile, since that may take a controller.
    pub(super) fn take_the_control_plane_away(&mut self) {
        let (cluster, kind) = (self.cluster, self.rng.random_range(0..3));
        match kind {
            0 => cluster.stores[0].set_faults(|faults| faults.down = true),
            1 => cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).lose_power()),
            _ => cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).pause()),
        }
        let mut stopped = Vec::new();
        for _ in 0..self.rng.random_range(1..5) {
            self.burst();
            cluster.world.run_for(self.rng.duration_up_to(Duration::from_secs(20)));
            let (gateway, node) = (self.any_gateway(), Machine::Node(self.any_node()));
            match self.rng.random_range(0..6) {
                0 => cluster.process(gateway).pause(),
                1 => cluster.process(gateway).lose_power(),
                2 => cluster.restart(node),
                3 => cluster.partition(gateway, node),
                4 => self.cut_off_from_controllers(gateway),
                _ => stopped.drain(..).for_each(|it| cluster.ensure_running(it)),
            }
            stopped.push(gateway);
        }
        // The owner that is still cut off must stop reading before its clients' next gateway writes.
        if self.rng.random() {
            let gateway = self.any_gateway();
            self.cut_off_from_controllers(gateway);
        }
        self.move_clients();
        self.burst();
        tracing::info!("the control plane is back");
        cluster.stores[0].set_faults(|faults| faults.down &= kind != 0);
        cluster.shape.controllers_of(0).for_each(|it| cluster.ensure_running(it));
        stopped.into_iter().for_each(|it| self.schedule_heal(Heal::EnsureRunning(it)));
        self.schedule_heal(Heal::Network);
        self.advance(Duration::from_secs(2));
        self.start_requests();
    }

    /// Returns what ends it.
    pub(super) fn secede(&mut self) -> Heal {
        let (cluster, nodes) = (self.cluster, self.cluster.shape.nodes());
        let count = self.rng.random_range(0..=nodes / 2);
        let mut side = (0..nodes).map(Machine::Node).choose_multiple(&mut self.rng, count);
        let gateway = self.any_gateway();
        self.cut_off_from_controllers(gateway);
        // The gateway keeps the other nodes, so it has a quorum for as long as they do not strike it off.
        for other in cluster.shape.machines().into_iter().filter(|it| !side.contains(it) && *it != gateway) {
            side.iter().for_each(|&node| cluster.partition(node, other));
        }
        side.push(gateway);
        tracing::info!("{side:?} secede");
        for _ in 0..3 {
            self.move_clients();
            self.burst();
            cluster.world.run_for(self.rng.duration_up_to(Duration::from_secs(8)));
        }
        Heal::Network
    }
}
