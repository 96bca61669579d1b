//! Room on the spindles, and rows in the table to describe it.

use smallvec::SmallVec;

use super::free_runs::FreeRuns;
use super::piece::{Span, Spans};
use crate::format::Sizes;

pub struct Space {
    spindles: Vec<FreeRuns>,
    rows: FreeRuns,
    next_spindle: usize,
}

impl Space {
    pub fn new(sizes: &Sizes) -> Self {
        let spindles = (0..sizes.shape.spindles).map(|spindle| FreeRuns::new(sizes.slots_on(spindle)));
        Self { spindles: spindles.collect(), rows: FreeRuns::new(sizes.rows), next_spindle: 0 }
    }

    /// One span on the next spindle that has such a run, and otherwise as few spans as will do.
    pub fn allocate(&mut self, first: u32, slots: u32) -> Option<Spans> {
        if self.spindles.iter().map(|free| u64::from(free.total())).sum::<u64>() < slots.into() {
            return None;
        }
        let (mut spans, mut taken) = (SmallVec::new(), 0);
        while taken < slots || spans.is_empty() {
            let Some(row) = self.rows.take(1).next() else {
                spans.into_iter().for_each(|span| self.release(span));
                return None;
            };
            let spindle = self.spindle_for(slots - taken);
            let run = self.spindles[spindle].take(slots - taken);
            let (spindle, start, slots) = (spindle as u16, run.start, run.end - run.start);
            spans.push(Span { row, first: first + taken, slots, spindle, start });
            taken += slots;
        }
        Some(spans)
    }

    /// Takes the place that a row names, unless it does not exist or is taken.
    pub fn claim(&mut self, span: Span) -> bool {
        let spindle = self.spindles.get_mut(usize::from(span.spindle));
        let end = span.start.checked_add(span.slots);
        spindle.zip(end).is_some_and(|(free, end)| free.claim(span.start..end))
            && self.rows.claim(span.row..span.row + 1)
    }

    pub fn release(&mut self, span: Span) {
        self.release_slots(span);
        self.rows.give_back(span.row..span.row + 1);
    }

    /// For the end of a span whose row lives on.
    pub fn release_slots(&mut self, span: Span) {
        self.spindles[usize::from(span.spindle)].give_back(span.start..span.start + span.slots);
    }

    fn spindle_for(&mut self, slots: u32) -> usize {
        let count = self.spindles.len();
        let in_turn = (0..count).map(|step| (self.next_spindle + step) % count);
        let chosen = in_turn.min_by_key(|&spindle| slots.saturating_sub(self.spindles[spindle].longest()));
        let chosen = chosen.expect("a node has a spindle");
        self.next_spindle = chosen + 1;
        chosen
    }
}
