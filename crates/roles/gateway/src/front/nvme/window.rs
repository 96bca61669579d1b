//! Bounds how many of a controller's reads, or of its writes, wait at a cap. Nothing here does I/O.
//!
//! An [orphan](super::ledger) pays at the cap for nothing, and its repeat joins the end of the line. So a line that is too long
//! for one command stays so for all. A command that is held outside the line costs the cap nothing.

use std::cell::Cell;

#[derive(Default)]
pub struct Window {
    /// The commands that have begun, without the orphans.
    owed: Cell<usize>,
    limit: Cell<Option<usize>>,
    has_turned_away: Cell<bool>,
}

impl Window {
    pub fn enter(&self) {
        self.owed.update(|count| count + 1);
    }

    pub fn leave(&self) {
        self.owed.update(|count| count - 1);
    }

    /// Once it has been full, newcomers do not get the room that is being gathered for those who wait.
    pub fn turns_away(&self) -> bool {
        let Some(limit) = self.limit.get() else { return false };
        let is_full = self.owed.get() >= limit || self.has_turned_away.get() && self.owed.get() > limit / 2;
        self.has_turned_away.update(|has| has || is_full);
        is_full
    }

    pub fn is_limited(&self) -> bool {
        self.limit.get().is_some()
    }

    /// Returns true once when those that were turned away should come again. All of them do, so it waits for half of the room.
    pub fn has_room_again(&self) -> bool {
        self.limit.get().is_none_or(|limit| self.owed.get() <= limit / 2) && self.has_turned_away.take()
    }

    pub fn narrow(&self) {
        let half = (self.owed.get() / 2).max(1);
        self.limit.update(|limit| Some(limit.map_or(half, |limit| limit.min(half))));
    }

    pub fn widen(&self) {
        self.limit.update(|limit| limit?.checked_add(1));
    }

    pub fn lift(&self) {
        self.limit.set(None);
    }
}
