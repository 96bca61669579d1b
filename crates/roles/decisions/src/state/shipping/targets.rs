//! A cell's targets. An address says where one is looked for, and only its identity says that it has been found.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use weir_commands::shipments::hydration::pinned_by;
use weir_commands::shipments::{Finding, Question, RemoveTarget, Selection, Target, TryTarget};
use weir_core::compat::{Added, Gate};
use weir_host::Instant;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::Key;

const MAX_TARGETS: usize = 64;
/// A bucket that takes no writes never gets an identity.
const BETWEEN_TRIES: Duration = Duration::from_secs(60);

/// The targets that have no identity yet, each with the one that it is to get and the time of the next try.
#[derive(Default)]
pub(super) struct Unidentified(BTreeMap<String, (u64, Instant)>);

fn are_at_one_place(one: &Target, other: &Target) -> bool {
    one.address.to_string() == other.address.to_string()
}

impl ControllerState {
    /// A known place that has no label is a share which is not mounted, so it must not be given one.
    pub fn try_target(
        &mut self,
        TryTarget { number, target, .. }: &TryTarget,
    ) -> Result<Option<Finding>, AdminError> {
        target.check()?;
        let known = self.shipping.targets.values().map(|it| &it.1).filter(|it| are_at_one_place(it, target));
        let question = match (known.map(|it| it.identity).max(), Gate::open(self.cell.cluster_version())) {
            (None, _) => Question::Bucket(target.clone(), None),
            (Some(identity), Ok(gate)) => Question::TryAgain(gate, Target { identity, ..target.clone() }),
            // Any look-up checks the label.
            (Some(_), Err(_)) => Question::Bucket(target.clone(), Some(Selection::One("any@backup".into()))),
        };
        self.ask_about_bucket(*number, question)
    }

    pub fn add_target(&mut self, target: Target) -> Result<(), AdminError> {
        self.add_target_known_as(Added::default(), target)
    }

    /// A new target gets that `identity`, which its bucket must have already.
    pub(super) fn add_target_known_as(
        &mut self,
        identity: Added<12, u64>,
        target: Target,
    ) -> Result<(), AdminError> {
        let (gate, name) = (self.gate_of_shipping()?, target.name.clone());
        target.check()?;
        self.shipping.unidentified.0.remove(&name);
        match self.shipping.targets.get(&name).map(|it| &it.1) {
            Some(old) if old.key != target.key || !are_at_one_place(old, &target) => {
                Err(refusal!(NameTaken, "target '{name}' exists, with another URL or key"))
            }
            None if self.shipping.targets.len() >= MAX_TARGETS => {
                Err(refusal!(LimitReached, "there are {MAX_TARGETS} targets already"))
            }
            old => {
                let identity = old.map_or(identity, |it| it.identity);
                self.store_target(gate, Target { identity, ..target })
            }
        }
    }

    pub fn remove_target(
        &mut self,
        RemoveTarget { name, is_trial, .. }: &RemoveTarget,
    ) -> Result<(), AdminError> {
        self.gate_of_shipping()?;
        let schedules = self.shipping.schedules.keys().filter(|(_, target)| target == name).count();
        let (releases, shipments): (Vec<_>, Vec<_>) =
            self.shipping.unended_to(name).partition(|it| pinned_by(it.backup_name()).is_some());
        if schedules + shipments.len() > 0 {
            return Err(refusal!(
                TargetInUse,
                "target '{name}' is in use (schedules: {schedules}, shipments: {}): see `weir backup schedules` and \
                 `weir backup shipments`",
                shipments.len()
            ));
        }
        if !releases.is_empty() {
            return Err(refusal!(
                Busy,
                "target '{name}' still has a reader's pin, which a mover must remove first"
            ));
        }
        if is_trial.get().is_none() {
            self.give_up_bases(name, |_| true);
            self.shipping.removed_targets.note(name);
            if let Some((shelf, _)) = self.shipping.targets.remove(name) {
                self.clear_shelf(Key::Target, shelf);
            }
            self.shipping.unidentified.0.remove(name);
        }
        Ok(())
    }

    /// A target counts on its identity only once the bucket has that.
    pub(super) fn identify_targets(&mut self, gate: Gate<11>) {
        let Ok(twelve) = Gate::<12>::open(self.cell.cluster_version()) else { return };
        let all = self.shipping.targets.values().map(|it| &it.1);
        for target in Vec::from_iter(all.filter(|it| it.identity.get().is_none()).cloned()) {
            let (now, name) = (self.cx.now, target.name.clone());
            let first = || (self.cx.rng.random(), now);
            let (identity, due) = *self.shipping.unidentified.0.entry(name.clone()).or_insert_with(first);
            if now < due || self.shipping.movers.is_empty() {
                continue;
            }
            let target = Target { identity: Added::new(twelve, identity), ..target };
            match self.ask_mover(identity, Question::Identify(twelve, target.clone())) {
                Ok(None) => {}
                Ok(Some(_)) if self.store_target(gate, target).is_ok() => {
                    _ = self.shipping.unidentified.0.remove(&name)
                }
                _ => _ = self.shipping.unidentified.0.insert(name, (identity, now + BETWEEN_TRIES)),
            }
        }
    }
}
