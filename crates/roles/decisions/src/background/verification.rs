//! Keeps the [former pieces](super::salvage) of a signed extent until a gateway has verified what was salvaged from them.
//!
//! A node has no key, so it copies a slot that returns as it is. That may be false, or may lack its signature because
//! release 0.3.0 signed the extent without it. Nothing tells those apart, so only an operator's word has it signed.
//!
//! Releases 0.3.0 and 0.3.1 cleared the loss of such a slot and dropped the former pieces. A gateway reports that extent when it
//! fails to read the slot, and it is then treated in the same way.
//!
//! Nothing is stored. A new leader has each such extent [examined](super::examinations) again.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::ExtentId;
use weir_core::compat::Added;
use weir_host::Instant;
use weir_wire::control::Findings;
use weir_wire::types::Extent;
use weir_wire::types::lost_slots::LostSlots;

use super::formers_of;

const ASK_EVERY: Duration = Duration::from_secs(5);
/// Status speaks of a wait that is longer than this.
const USUAL_WAIT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Verifications {
    /// Every signed extent with a former layout is here, and so is one that has been reported.
    by_extent: BTreeMap<ExtentId, Verification>,
}

enum Verification {
    Unasked,
    Asked { first: Instant, last: Instant },
    Passed,
    Failed { unsigned: Added<11, LostSlots>, is_vouched_for: bool },
}

impl Verifications {
    pub(super) fn note_record(&mut self, id: ExtentId, old: Option<&Extent>, new: Option<&Extent>) {
        let Some(new) = new.filter(|new| new.key.get().is_some() && !formers_of(new).is_empty()) else {
            self.by_extent.remove(&id);
            return;
        };
        let losses = old.and_then(|old| old.losses.get()).zip(new.losses.get());
        let verification = self.by_extent.entry(id).or_insert(Verification::Unasked);
        let still_holds = match verification {
            Verification::Failed { .. } => old.is_some_and(|old| old.version == new.version),
            _ => losses.is_some_and(|(before, now)| now.slots.covers(&before.slots)),
        };
        if !still_holds {
            *verification = Verification::Unasked;
        }
    }

    /// What an earlier examination has passed may have changed since.
    pub fn note_report(&mut self, id: ExtentId) {
        if self.has_passed(id) {
            self.by_extent.insert(id, Verification::Unasked);
        }
    }

    /// Returns the extents that are yet to be verified, or have failed.
    pub fn in_doubt(&self) -> impl Iterator<Item = ExtentId> {
        self.by_extent.keys().copied().filter(|&id| !self.has_passed(id))
    }

    /// Returns whether a gateway is to be asked now.
    pub fn take_turn(&mut self, now: Instant, id: ExtentId) -> bool {
        let Some(verification) = self.by_extent.get_mut(&id) else { return false };
        let first = match *verification {
            Verification::Unasked => now,
            Verification::Asked { first, last } if now - last >= ASK_EVERY => first,
            _ => return false,
        };
        *verification = Verification::Asked { first, last: now };
        true
    }

    /// The findings must be about the extent's present layout.
    pub fn note_examined(&mut self, id: ExtentId, findings: &Findings) {
        if !self.is_awaited(id) {
            return;
        }
        if findings.is_complete {
            self.by_extent.insert(id, Verification::Passed);
        } else if findings.unsigned.get().is_some() {
            let unsigned = findings.unsigned.clone();
            self.by_extent.insert(id, Verification::Failed { unsigned, is_vouched_for: false });
        }
    }

    pub fn is_awaited(&self, id: ExtentId) -> bool {
        matches!(self.by_extent.get(&id), Some(Verification::Unasked | Verification::Asked { .. }))
    }

    /// Whether the extent holds only marks and true slots, as far as anybody can tell.
    pub fn has_passed(&self, id: ExtentId) -> bool {
        matches!(self.by_extent.get(&id), None | Some(Verification::Passed))
    }

    pub fn overdue(&self, now: Instant) -> impl Iterator<Item = ExtentId> {
        let is_overdue = move |it: &Verification| matches!(*it, Verification::Asked { first, .. } if now - first >= USUAL_WAIT);
        self.by_extent.iter().filter(move |(_, it)| is_overdue(it)).map(|(&id, _)| id)
    }

    /// Returns the slots that have come back without their signatures. They are still lost.
    pub fn unsigned(&self, id: ExtentId) -> Added<11, LostSlots> {
        match self.by_extent.get(&id) {
            Some(Verification::Failed { unsigned, .. }) => unsigned.clone(),
            _ => Added::default(),
        }
    }

    pub fn is_vouched_for(&self, id: ExtentId) -> bool {
        matches!(self.by_extent.get(&id), Some(Verification::Failed { is_vouched_for: true, .. }))
    }

    /// Takes an operator's word for the unsigned slots, and returns whether there are any. It holds for this layout only.
    pub fn vouch_for(&mut self, id: ExtentId) -> bool {
        if let Some(Verification::Failed { is_vouched_for, .. }) = self.by_extent.get_mut(&id) {
            *is_vouched_for = true;
        }
        self.is_vouched_for(id)
    }
}
