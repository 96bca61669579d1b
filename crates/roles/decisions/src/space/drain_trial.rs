//! The dry run that decides whether a nearly full cell can drain a node.
//!
//! It plans a move for each of the node's pieces, which takes too long for one step if the node is large. It is then made
//! on another thread, while the command's caller asks again. `journal/bugs/long-steps.md` says why the outcome still holds.

use std::time::Duration;

use weir_core::NodeId;
use weir_host::Instant;
use weir_placement::{Refusal, SpaceMap};
use weir_wire::AdminError;

use super::SpaceAccounts;
use super::shared_trims::with_code;
use super::withdrawals::RoomLeft;
use crate::ownership::Volumes;

/// A command gives up after this long, so an older outcome is for an earlier command.
const HOLDS_FOR: Duration = Duration::from_secs(15);

/// What must not have changed, if a trial's outcome is to hold.
#[derive(Clone, PartialEq)]
struct Premises {
    node: NodeId,
    member_capacities: Vec<(NodeId, u64)>,
    copies_in_use: Vec<u8>,
}

pub struct DrainTrial {
    premises: Premises,
    map: SpaceMap,
}

pub struct DrainOutcome {
    verdict: Result<(), Refusal>,
    left: RoomLeft,
}

/// The last trial that was made on another thread. It has no outcome while it runs.
pub(super) struct LongTrial {
    premises: Premises,
    outcome: Option<(Instant, DrainOutcome)>,
}

/// What has to happen before a large node's drain can be decided in a short step.
pub enum BeforeDrain {
    Nothing,
    Try(Box<DrainTrial>),
    AwaitTrial,
}

impl DrainTrial {
    pub fn run(self) -> DrainOutcome {
        let Self { premises: Premises { node, copies_in_use, .. }, mut map } = self;
        let plainly = map.can_plainly_drain(node);
        let verdict = plainly.unwrap_or(map.try_drain(node));
        DrainOutcome { verdict, left: RoomLeft::in_map(&map, copies_in_use) }
    }
}

impl SpaceAccounts {
    /// Only one trial runs at a time, since each has a copy of the space map.
    pub fn prepare_long_drain(&mut self, now: Instant, volumes: &Volumes, node: NodeId) -> BeforeDrain {
        if self.plain_verdict(volumes, node).is_some() || self.known_outcome(now, volumes, node).is_some() {
            return BeforeDrain::Nothing;
        }
        if self.has_trial_running() {
            return BeforeDrain::AwaitTrial;
        }
        let trial = self.trial(volumes, node);
        self.long_trial = Some(LongTrial { premises: trial.premises.clone(), outcome: None });
        BeforeDrain::Try(Box::new(trial))
    }

    pub fn has_trial_running(&self) -> bool {
        self.long_trial.as_ref().is_some_and(|trial| trial.outcome.is_none())
    }

    pub fn note_drain_outcome(&mut self, now: Instant, outcome: DrainOutcome) {
        self.long_trial.as_mut().expect("a trial is running").outcome = Some((now, outcome));
    }

    pub(super) fn check_can_drain(
        &self,
        now: Instant,
        volumes: &Volumes,
        node: NodeId,
    ) -> Result<(), AdminError> {
        let judge = |outcome: &DrainOutcome| {
            outcome.verdict.map_err(with_code)?;
            self.check_keeps_promises(volumes, node, &outcome.left)
        };
        match (self.plain_verdict(volumes, node), self.known_outcome(now, volumes, node)) {
            (Some(verdict), _) => verdict.map_err(with_code),
            (None, Some(outcome)) => judge(outcome),
            (None, None) => judge(&self.trial(volumes, node).run()),
        }
    }

    fn plain_verdict(&self, volumes: &Volumes, node: NodeId) -> Option<Result<(), Refusal>> {
        let verdict = self.map.can_plainly_drain(node)?;
        (verdict.is_err() || self.drain_plainly_keeps_promises(volumes, node)).then_some(verdict)
    }

    fn known_outcome(&self, now: Instant, volumes: &Volumes, node: NodeId) -> Option<&DrainOutcome> {
        let trial =
            self.long_trial.as_ref().filter(|trial| trial.premises == self.premises(volumes, node))?;
        trial.outcome.as_ref().filter(|(ended, _)| now - *ended < HOLDS_FOR).map(|(_, outcome)| outcome)
    }

    fn trial(&self, volumes: &Volumes, node: NodeId) -> DrainTrial {
        DrainTrial { premises: self.premises(volumes, node), map: self.map.clone() }
    }

    fn premises(&self, volumes: &Volumes, node: NodeId) -> Premises {
        Premises {
            node,
            member_capacities: self.map.member_capacities(),
            copies_in_use: volumes.copies_in_use().collect(),
        }
    }
}
