//! Why no time can be promised for the return of full redundancy.
//!
//! A bound that status has stated is either kept or withdrawn. Most reasons to withdraw it are known as soon as they
//! arise. For all others, such as a disk that is slower than the bound assumes, the earliest deadline that has been
//! stated is remembered, and the bound is withdrawn when that passes.

use std::time::Duration;

use weir_core::{ExtentId, NodeId};
use weir_host::Instant;

use super::bound::SEALING;
use super::{Repairs, Resources};
use crate::context::TICK;

/// A repair that has been failing for this long is not just waiting for a failure to be noticed.
const FAILING_FOR: Duration = Duration::from_secs(5);
/// After a missed deadline, repair must keep to its floor for this long before a bound is stated again.
const CATCH_UP_WINDOW: Duration = Duration::from_secs(3);

/// What has become of the bounds that were stated since the last failure.
#[derive(Clone, Copy, Default)]
pub enum Deadline {
    #[default]
    NoneStated,
    Earliest(Instant),
    /// The earliest deadline has passed. At the time `checked`, the bound would have ended at `due`.
    Missed {
        checked: Instant,
        due: Instant,
    },
}

impl Deadline {
    /// Returns whether `bound` may be stated now, and if so remembers it.
    pub(super) fn state(&mut self, now: Instant, bound: Duration) -> bool {
        let due = now + bound;
        *self = match *self {
            Deadline::NoneStated => Deadline::Earliest(due),
            Deadline::Earliest(earliest) if now < earliest => Deadline::Earliest(earliest.min(due)),
            Deadline::Missed { checked, .. } if now - checked < CATCH_UP_WINDOW => *self,
            Deadline::Missed { due: earlier, .. } if due <= earlier + 2 * TICK => Deadline::Earliest(due),
            Deadline::Earliest(_) | Deadline::Missed { .. } => Deadline::Missed { checked: now, due },
        };
        matches!(self, Deadline::Earliest(_))
    }
}

impl Repairs {
    /// Returns a phrase that says what keeps some degraded extent from being repaired. The warnings say what would
    /// help.
    pub(super) fn obstacle_to_repair(&self, env: &Resources) -> Option<String> {
        let (now, &Resources { cell, volumes, versions, extents, .. }) = (env.cx.now, env);
        let is_degraded = |id: &&ExtentId| self.is_degraded(**id);
        if cell.stale_store(now).is_some() {
            return Some("the metadata store cannot be trusted, so nothing is repaired".into());
        }
        if !self.critical.is_empty() {
            return Some("some extents have too few good pieces left to be rebuilt".into());
        }
        let narrowing = self.wide.failing.iter().filter(|_| env.space.keeps_room_to_narrow());
        let mut failing = self.failing.iter().filter(|(id, _)| is_degraded(id)).chain(narrowing);
        if let Some((id, failure)) = failing.find(|(_, failure)| now - failure.since >= FAILING_FOR) {
            let volume = &volumes[versions.keeper_of(extents, *id)].record.info.name;
            return Some(format!(
                "the repair of an extent of {volume} keeps failing {}",
                failure.description
            ));
        }
        if self.stranded(env.space).any(|id| is_degraded(&id)) {
            return Some("some extents have no node with room to be rebuilt on".into());
        }
        let mut open = self.open.iter().filter(|(id, _)| is_degraded(id));
        let (id, _) = open.find(|&(&id, &since)| now - since > SEALING && !self.rescues.will_seal(id))?;
        let volume = &volumes[versions.keeper_of(extents, *id)].record.info.name;
        Some(match self.rescues.awaited_by(*id) {
            Some(nodes) => format!("the end of an open extent of {volume} cannot be told without {nodes}"),
            None => {
                format!("an open extent of {volume} is waiting for a gateway to take it over and seal it")
            }
        })
    }
}

/// A bound assumes that no absent node returns. The pieces of a suspect are given no room before it is lost, so
/// this tells in advance whether they would find any.
pub(super) fn obstacle_after_losses(
    env: &Resources,
    suspects: &[NodeId],
    will_narrow: bool,
) -> Option<String> {
    let map = env.space.map();
    let lacks_room =
        !will_narrow && (map.domains_without(suspects) < map.widest() || map.is_overfilled_without(suspects));
    lacks_room
        .then(|| "unless nodes come back, some extents will have no node with room to be rebuilt on".into())
}
