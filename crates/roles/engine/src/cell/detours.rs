//! Bounds *detours*, which are reads of other pieces in place of one whose node is up. Nothing here does I/O.
//!
//! A detour costs up to four reads, so it must not be the answer to a delay that many nodes share. While the cell is
//! *unsteady* in that way, nothing is hedged, and every detour is a debt that a small share of the useful work pays off.
//! Each false alarm then doubles the deadline, and nothing shortens it until the debt is paid. So the deadline comes to lie beyond
//! all the pauses that the share cannot pay for. See `journal/delay-feeds-itself.md`.

use std::cell::Cell;
use std::time::Duration;

/// A decode reads four pieces, so this pays for that of one read in 800, and as much again for the copies of writes.
const SHARE: f32 = 0.005;
/// A hypervisor may take a core away for 50 ms, and that must cost no log and no decoding.
const LEAST_DEADLINE: Duration = Duration::from_millis(55);
/// The controller misses a node that is silent for much longer.
const LONGEST_DEADLINE: Duration = Duration::from_millis(880);
/// Besides its detours, a false alarm moves logs and sends readers to copies that are not on flash.
const SLOTS_PER_FALSE_ALARM: u32 = 256;
const FALSE_ALARM_FADES_IN: Duration = Duration::from_secs(1);
/// A thread with few reads would take hours to save up for the next fault, in a cell that has time to spare.
const LATE_HEDGES_PER_SECOND: f32 = 10.0;
const MOST_HEDGES_SAVED: f32 = 100.0;

/// Why another piece is asked although nothing speaks against the first one's node.
#[derive(Clone, Copy)]
pub enum Hedge {
    /// The read is slow.
    Late,
    /// The read will probably miss flash.
    Immediate,
}

impl Hedge {
    /// Returns the share that such hedges may add to the requests. More would make busy spindles busier.
    fn share(self) -> f32 {
        match self {
            Self::Late => 0.002,
            Self::Immediate => 0.01,
        }
    }
}

pub struct Detours {
    is_unsteady: Cell<bool>,
    owed_slots: Cell<f32>,
    deadline: Cell<Duration>,
    /// The requests that each kind of [`Hedge`] may still make.
    hedges: [Cell<f32>; 2],
}

impl Default for Detours {
    fn default() -> Self {
        Self {
            is_unsteady: Cell::new(false),
            owed_slots: Cell::new(0.0),
            deadline: Cell::new(LEAST_DEADLINE),
            hedges: [const { Cell::new(MOST_HEDGES_SAVED) }; 2],
        }
    }
}

impl Detours {
    /// Returns for how long a silent node is waited for.
    pub fn deadline(&self) -> Duration {
        self.deadline.get()
    }

    pub fn is_unsteady(&self) -> bool {
        self.is_unsteady.get()
    }

    pub fn set_unsteady(&self, is_unsteady: bool) {
        self.is_unsteady.set(is_unsteady);
    }

    pub fn is_in_debt(&self) -> bool {
        self.is_unsteady() && self.owed_slots.get() > 0.0
    }

    pub fn note_useful(&self, slots: u32) {
        self.owed_slots.update(|owed| (owed - SHARE * slots as f32).max(0.0));
    }

    pub fn note_read(&self, slots: u32) {
        self.note_useful(slots);
        [Hedge::Late, Hedge::Immediate].into_iter().for_each(|kind| self.save(kind, kind.share()));
    }

    pub fn note_detour(&self, slots: u32) {
        self.owed_slots.update(|owed| owed + slots as f32);
    }

    /// A node has turned out to be down, so the latest detours were needed.
    pub fn forgive(&self) {
        self.owed_slots.set(0.0);
    }

    /// A node that was given up on has answered after all.
    pub fn note_false_alarm(&self) {
        self.note_detour(SLOTS_PER_FALSE_ALARM);
        let longer_by = if self.is_unsteady() { self.deadline() } else { LEAST_DEADLINE };
        self.deadline.update(|deadline| LONGEST_DEADLINE.min(deadline + longer_by));
    }

    /// Returns whether so many more `requests` may be made, and counts on it that they are.
    pub fn may_hedge(&self, kind: Hedge, requests: usize) -> bool {
        let saved = &self.hedges[kind as usize];
        let left = saved.get() - requests as f32;
        let may = left >= 0.0 && !self.is_unsteady();
        if may {
            saved.set(left);
        }
        may
    }

    fn save(&self, kind: Hedge, requests: f32) {
        self.hedges[kind as usize].update(|saved| MOST_HEDGES_SAVED.min(saved + requests));
    }

    /// It must be called once in each `period`.
    pub fn review(&self, period: Duration) {
        if !self.is_unsteady() {
            self.forgive();
            self.save(Hedge::Late, LATE_HEDGES_PER_SECOND * period.as_secs_f32());
        }
        if !self.is_in_debt() {
            let left = (-period.div_duration_f32(FALSE_ALARM_FADES_IN)).exp();
            self.deadline.update(|deadline| LEAST_DEADLINE + (deadline - LEAST_DEADLINE).mul_f32(left));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deadline_after_reading(detours: &Detours, slots: u32) -> u128 {
        detours.note_read(slots);
        detours.review(Duration::from_secs(10));
        detours.deadline().as_millis()
    }

    #[test]
    fn only_an_unsteady_cell_stays_patient_until_its_detours_are_paid_for() {
        let deadlines = [false, true].map(|is_unsteady| {
            let detours = Detours::default();
            detours.set_unsteady(is_unsteady);
            detours.note_detour(100);
            (0..2).for_each(|_| detours.note_false_alarm());
            [120_000, 4000].map(|slots| deadline_after_reading(&detours, slots))
        });
        assert_eq!(deadlines, [[55, 55], [220, 55]]);
    }
}
