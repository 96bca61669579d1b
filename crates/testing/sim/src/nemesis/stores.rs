//! The faults in which the metadata store loses what it held.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use weir_commands::volumes::CapVolume;
use weir_metastore::store::Image;

use super::{Fault, Heal, Nemesis};
use crate::random_choices::RandomChoices;
use crate::{Cluster, Machine};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Loss {
    WentBack,
    Erased,
}

impl Nemesis<'_> {
    pub(super) fn remember_the_store(&mut self) {
        if self.store_loss != Some(Loss::Erased) {
            self.old_stores.push(self.cluster.stores[0].image());
        }
    }

    /// Whether a store is recovered without an operator although nodes lose their disks too. Other faults may have taken recorders.
    fn may_overlap_with_harm(&self) -> bool {
        self.cluster.shape.domains() >= 4 * self.tolerance + 2
    }

    /// Has the store recovered first, if this fault could keep it from that.
    pub(super) fn keep_losses_apart(&mut self, fault: Fault) {
        use Fault::*;
        let is_harmful = matches!(
            fault,
            DeadDisk | FailingDisk | FlippedBits | BadSectors | ReturningDisks | Wipe | Rollback | Blackout
        );
        if is_harmful && self.store_loss.is_some() && !self.may_overlap_with_harm() {
            self.heal_and_settle();
            self.start_requests();
        }
    }

    /// The old store lacks a confirmed command, so it must give out nothing until it has been recovered.
    pub(super) fn put_in_an_old_store(&mut self) {
        let cluster = self.cluster;
        let name = self.volumes[0].name.clone();
        let command = CapVolume { name, caps: Default::default(), seen: Default::default() };
        if !(0..20).any(|_| cluster.try_ask(&command) == Some(Ok(()))) {
            return;
        }
        let controllers = || cluster.shape.controllers_of(0);
        let put_in = |store: Image| {
            controllers().for_each(|controller| cluster.process(controller).lose_power());
            let former = cluster.stores[0].image();
            cluster.stores[0].replace(store);
            controllers().for_each(|controller| cluster.ensure_running(controller));
            former
        };
        let age = self.rng.random_range(0..self.old_stores.len()) * usize::from(self.rng.random::<bool>());
        tracing::info!("putting in the store from {age} faults ago");
        if self.rng.random_bool(0.3) {
            cluster.black_out();
            cluster.shape.machines().into_iter().for_each(|it| self.schedule_heal(Heal::EnsureRunning(it)));
        }
        let right = put_in(self.old_stores[self.old_stores.len() - 1 - age].clone());
        for _ in 0..self.rng.random_range(1..4) {
            self.start_requests();
            let pause = self.rng.duration_up_to(Duration::from_secs(8));
            self.advance(pause);
            cluster.restart(self.any_machine());
        }
        tracing::info!("putting the right store back");
        put_in(right);
        // The other store may have been recovered meanwhile, and have gone on.
        self.store_loss = self.store_loss.max(Some(Loss::WentBack));
    }

    fn pick_a_loss(&mut self) -> (Loss, Image) {
        let old = self.old_stores.choose(&mut self.rng).expect("one is taken before each fault").clone();
        match self.rng.random_range(0..3) {
            0 => (Loss::Erased, Image::default()),
            1 => (Loss::WentBack, self.cluster.restored_from(old)),
            _ => (Loss::WentBack, old),
        }
    }

    /// The other faults end first, so that even a small cell has all its recorders. The operator only gives the word that status
    /// advises for the destroyed nodes.
    pub(super) fn lose_the_store_and_nodes(&mut self) {
        self.heal_and_settle();
        let (loss, image) = self.pick_a_loss();
        let domains = if self.may_lack_recorders.replace(false) { 1 } else { self.tolerance };
        self.start_requests();
        self.cut_power_at_an_acknowledgement();
        for _ in 0..domains {
            self.cluster.destroy(self.expendable_node());
        }
        tracing::info!(is_erased = loss == Loss::Erased, nodes = ?self.harmed, "losing the store and nodes");
        self.cluster.stores[0].replace(image);
        self.store_loss = Some(loss);
        self.heal_and_settle();
    }

    /// The right store never comes back, so whatever it had must be recovered from the nodes.
    pub(super) fn lose_the_store(&mut self) {
        let (cluster, (loss, image)) = (self.cluster, self.pick_a_loss());
        if !self.harmed.is_empty() && !self.may_overlap_with_harm() {
            self.heal_and_settle();
        }
        self.store_loss = self.store_loss.max(Some(loss));
        self.run_until_an_acknowledgement();
        if self.rng.random_bool(0.4) {
            return self.lose_the_store_while_it_is_ahead(image);
        }
        tracing::info!(is_erased = loss == Loss::Erased, "losing the store");
        let stopped = match self.rng.random_range(0..3) {
            0 => cluster.shape.machines(),
            1 => cluster.shape.controllers_of(0).collect(),
            _ => Vec::new(),
        };
        for machine in stopped {
            cluster.process(machine).lose_power();
            self.schedule_heal(Heal::EnsureRunning(machine));
        }
        cluster.stores[0].replace(image);
    }

    /// The leader tells gateways of changes that most recorders never get, and the gateways outlive its store.
    fn lose_the_store_while_it_is_ahead(&mut self, image: Image) {
        let cluster @ Cluster { shape, world, .. } = self.cluster;
        let mut behind =
            Vec::from_iter((0..shape.nodes()).filter(|&it| shape.cell_of(it) == 0).map(Machine::Node));
        behind.shuffle(&mut self.rng);
        let told = Vec::from_iter(behind.drain(..self.rng.one_of([0, 0, 1, 2])));
        // The other nodes would relay the controllers' calls.
        let cut_off = |&node: &Machine| {
            let others = shape.controllers_of(0).chain((0..shape.nodes()).map(Machine::Node));
            others.for_each(|other| cluster.partition(node, other));
        };
        self.start_requests();
        tracing::info!(?told, "having the leader run ahead");
        behind.iter().for_each(cut_off);
        for _ in 0..self.rng.one_of([2, 3, 8]) {
            if self.rng.random_bool(0.1) {
                self.move_clients();
            }
            self.burst();
            self.advance(Duration::from_secs(1));
        }
        tracing::info!("losing the store that is ahead");
        for controller in shape.controllers_of(0) {
            // What is on its way would still arrive.
            world.reset_connections(&controller.to_string());
            cluster.process(controller).lose_power();
        }
        cluster.stores[0].replace(image);
        world.heal();
        told.iter().for_each(cut_off);
        shape.controllers_of(0).for_each(|controller| cluster.ensure_running(controller));
        self.schedule_heal(Heal::Network);
    }
}
