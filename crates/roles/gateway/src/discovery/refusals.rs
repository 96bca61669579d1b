//! Remembers which volumes have been refused a write, since a leader knows that only until its term ends.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_host::{Instant, Signal};
use weir_wire::types::usage::{REFUSAL_SHOWN_FOR, RecallRefusals, Tally};

use super::membership::Membership;

const RECALL_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Refusals {
    last: RefCell<BTreeMap<VolumeId, Instant>>,
    added: Signal,
}

impl Refusals {
    pub fn note(&self, now: Instant, tallies: &[(VolumeId, Tally)]) {
        for (volume, _) in tallies.iter().filter(|(_, tally)| tally.refused_writes > 0) {
            self.last.borrow_mut().insert(*volume, now);
            self.added.raise();
        }
    }

    /// Only the leader knows whether a volume has been written since, perhaps through another gateway.
    pub async fn keep_recalling(&self, cell: &Membership) {
        loop {
            self.added.until(|| !self.last.borrow().is_empty()).await;
            cell.host.sleep(RECALL_EVERY).await;
            let now = cell.host.now();
            self.last.borrow_mut().retain(|_, at| now - *at < REFUSAL_SHOWN_FOR);
            let ages = self.last.borrow().iter().map(|(&volume, &at)| (volume, now - at)).collect();
            let call = RecallRefusals { gate: Gate::early(), ages };
            // A call that waited for longer would state ages that are too low.
            if let Ok(Some(named)) =
                cell.host.timeout(RECALL_EVERY, cell.controllers.call_if_known(&call)).await
            {
                let named = BTreeSet::from_iter(named);
                self.last.borrow_mut().retain(|volume, at| *at >= now || named.contains(volume));
            }
        }
    }
}
