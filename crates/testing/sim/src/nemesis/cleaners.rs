//! Times the faults in a crowded cell so that they strike while a cleaner is filling a long stripe.

use std::time::Duration;

use rand::Rng;

use super::Nemesis;
use crate::crowded::long_stripes;
use crate::guest::Workload;

const BETWEEN_BURSTS: Duration = Duration::from_millis(50);
/// Nodes judge every three seconds whether their spindles are busy.
const BURSTS_TO_SEEM_BUSY: u32 = 100;
/// Earlier faults may keep the cleaners from working.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);

impl Nemesis<'_> {
    pub(super) fn load_until_a_long_stripe_is_opened(&mut self) {
        if self.rng.random() {
            for _ in 0..BURSTS_TO_SEEM_BUSY {
                self.workloads.iter().filter(|it| it.only_reads()).for_each(Workload::burst);
                self.advance(BETWEEN_BURSTS);
            }
        }
        let Some(before) = long_stripes(self.cluster) else { return };
        let end = self.cluster.world.elapsed() + GIVE_UP_AFTER;
        while self.cluster.world.elapsed() < end {
            self.burst();
            self.advance(BETWEEN_BURSTS);
            if long_stripes(self.cluster).is_some_and(|now| !now.is_subset(&before)) {
                self.long_stripes_struck += 1;
                return;
            }
        }
    }
}
