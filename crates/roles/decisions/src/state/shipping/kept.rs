//! Asks the buckets about the backups that schedules count on, since another cluster may delete one. Only a tombstone proves that.

use std::time::Duration;

use rand::Rng;
use weir_commands::shipments::Selection;
use weir_core::compat::Gate;
use weir_host::Instant;

use super::ControllerState;

const BETWEEN_PASSES: Duration = Duration::from_secs(300);
/// Requests cost money, so a pass asks about at most so many backups in so long.
const NAMES_AT_ONCE: usize = 256;
const BETWEEN_QUESTIONS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Census {
    /// What this pass has yet to ask about: the number of an inquiry, a target and some of its backups.
    questions: Vec<(u64, String, Vec<String>)>,
    passes: usize,
    not_before: Option<Instant>,
}

impl ControllerState {
    pub(super) fn look_at_kept_backups(&mut self) {
        let (now, Ok(gate)) = (self.cx.now, Gate::open(self.cluster_version())) else { return };
        if now < *self.shipping.census.not_before.get_or_insert(now + BETWEEN_QUESTIONS) {
            return;
        }
        if self.shipping.census.questions.is_empty() {
            self.begin_pass();
        }
        if let Some((number, target, names)) = self.shipping.census.questions.last().cloned() {
            let Some(finding) = self.inquire_at(number, &target, &Selection::These(gate, names)).transpose()
            else {
                return;
            };
            let deleted = finding.iter().filter_map(|it| it.deleted.get()).flatten();
            deleted.for_each(|name| self.forget_backup(&target, name));
        }
        let census = &mut self.shipping.census;
        census.questions.pop();
        census.not_before =
            Some(now + if census.questions.is_empty() { BETWEEN_PASSES } else { BETWEEN_QUESTIONS });
    }

    /// A pass takes each schedule's newest backup, and one of its others in turn.
    fn begin_pass(&mut self) {
        let super::Shipping { census, schedules, targets, .. } = &mut self.shipping;
        census.passes += 1;
        for target in targets.keys() {
            let all = schedules.values().map(|(_, it)| it).filter(|it| it.target == *target);
            let names = all.filter_map(|it| it.kept.split_last()).flat_map(|(newest, others)| {
                [newest]
                    .into_iter()
                    .chain(others.get(census.passes % others.len().max(1)))
                    .map(|it| it.0.clone())
            });
            for some in Vec::from_iter(names).chunks(NAMES_AT_ONCE) {
                census.questions.push((self.cx.rng.random(), target.clone(), some.to_vec()));
            }
        }
    }
}
