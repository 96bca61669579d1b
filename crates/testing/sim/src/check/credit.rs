//! Writes go on without the control plane, and the next owner has them all.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use weir_core::Policy;
use weir_core::size::MIB;

use crate::random_choices::RandomChoices;
use crate::{Cluster, Machine, Outcome};

/// With so much credit, the groups that outlast any one node hold all that is written here.
const LEAST_CREDIT_BYTES: u64 = 12 * MIB;
/// The conditions of a random run hold up single messages and syncs for fractions of a second.
const ANSWERED_WITHIN: Duration = Duration::from_secs(5);

impl Cluster {
    /// The cell must be healthy and empty. The owner is lost in some way before the control plane is back.
    pub(crate) fn check_writes_outlast_an_outage(&self, policy: Policy, rng: &mut SmallRng) {
        self.restore_links();
        let volume = &self.create_volume("last", 200, policy, false);
        let gateway = rng.random_range(0..self.shape.gateways);
        let (guest, owner) = (self.attach(volume, gateway), Machine::Gateway(gateway));
        guest.write(0..1);
        self.world.run_for(Duration::from_secs(45));
        if self.status().credit_bytes.get() < Some(&LEAST_CREDIT_BYTES) {
            return;
        }
        tracing::info!("taking the control plane away from a writer");
        match rng.random_range(0..3) {
            0 => self.stores[0].set_faults(|faults| faults.down = true),
            1 => self.shape.controllers_of(0).for_each(|it| self.process(it).lose_power()),
            _ => self.shape.controllers_of(0).for_each(|it| self.process(it).pause()),
        }
        let fails_at = rng.random_range(0..30);
        for nth in 0..20 {
            if nth == fails_at {
                self.process(Machine::Node(rng.random_range(0..self.shape.nodes()))).lose_power();
            }
            let first = rng.random_range(0..=volume.blocks - 12);
            let outcome = self.world.try_block_on(ANSWERED_WITHIN, guest.begin_write(first..first + 12));
            assert_eq!(outcome, Some(Outcome::Done), "write {nth} has waited for the control plane");
            self.world.run_for(rng.duration_up_to(Duration::from_secs(2)));
        }
        match rng.random_range(0..5) {
            0 => self.process(owner).pause(),
            1 => self.restart(owner),
            2 => self.shape.controllers_of(0).for_each(|it| self.partition(owner, it)),
            3 => self.black_out(),
            _ => {}
        }
        self.stores[0].set_faults(|faults| faults.down = false);
        self.shape.controllers_of(0).for_each(|it| self.ensure_running(it));
        self.world.run_for(rng.duration_up_to(Duration::from_secs(15)));
        self.heal();
        self.read_back(volume, rng.random_range(0..self.shape.gateways));
        drop(guest);
        self.delete_volume(volume);
        self.purge_deleted();
        self.check_nothing_is_left();
    }
}
