//! The extents that have yet to be sorted into the queues of their new policy.
//!
//! A large volume has too many for one step, so each tick sorts only some. Meanwhile the queues are partly those of the
//! old policy, and nothing is started from them. A new term sorts every extent anyway, so none of this is recorded.

use std::collections::VecDeque;

use weir_core::{ExtentId, ExtentSpan};

use crate::extents::Extents;

const MAX_PER_TICK: usize = 8192;

#[derive(Default)]
pub struct Unsorted {
    spans: VecDeque<ExtentSpan>,
    taken_in_this_tick: usize,
    /// The raw bytes that their conversions will take, which must be kept free from the start.
    pub(super) growth_bytes: i64,
}

impl Unsorted {
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    pub fn has_any_in(&self, mut spans: impl Iterator<Item = ExtentSpan>) -> bool {
        let overlap =
            |a: ExtentSpan, b: &ExtentSpan| a.creator == b.creator && a.from < b.until && b.from < a.until;
        !self.is_empty() && spans.any(|own| self.spans.iter().any(|span| overlap(own, span)))
    }

    pub fn add(&mut self, spans: impl Iterator<Item = ExtentSpan>) {
        self.spans.extend(spans);
    }

    pub fn keep_room(&mut self, growth_bytes: i64) {
        self.growth_bytes += growth_bytes;
    }

    pub fn begin_tick(&mut self) {
        self.taken_in_this_tick = 0;
    }

    /// Returns as many as may still be sorted in this tick.
    pub fn take_slice(&mut self, extents: &Extents) -> Vec<ExtentId> {
        let (most, mut ids) = (MAX_PER_TICK.saturating_sub(self.taken_in_this_tick), Vec::new());
        while let Some(span) = self.spans.front_mut() {
            ids.extend(extents.take_from(span, most.saturating_sub(ids.len())));
            if span.from < span.until {
                break;
            }
            self.spans.pop_front();
        }
        self.taken_in_this_tick += ids.len();
        ids
    }
}
