//! Decides whether appends should wait for others to share their commit. It does no I/O.
//!
//! A commit costs flash two pages besides its slots, so one for each small append would triple the wear. A node that
//! gets many from many flows therefore spaces its commits out.
//!
//! Guests that wait for their writes send no more meanwhile, and must not be kept waiting for each other. If all of them
//! are waiting, each for one of up to three copies, some node has a third of its flows in its queue. That node goes on.

use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_host::Instant;

const BETWEEN_COMMITS: Duration = Duration::from_millis(3);
/// The two pages add a 32nd to this many slots.
const ENOUGH_SLOTS: u32 = 64;
const WINDOW: Duration = Duration::from_millis(100);
/// With fewer appends than this, not counting those of the busiest flow, a wait would gather too few to be worth it.
const BUSY_APPENDS_PER_SECOND: f32 = 1000.0;
const FLOWS_PER_WAITING_PIECE: usize = 3;

#[derive(Default)]
pub struct Gathering {
    window_began: Instant,
    appends_by_flow: FxHashMap<u32, u32>,
    /// How many flows the last window had if it was a busy one, and otherwise zero.
    busy_flows: usize,
    next_commit: Instant,
}

impl Gathering {
    pub fn note_append(&mut self, flow: u32, now: Instant) {
        if now - self.window_began >= WINDOW {
            let elapsed = now - std::mem::replace(&mut self.window_began, now);
            let counts = self.appends_by_flow.values();
            let of_others = counts.clone().sum::<u32>() - counts.max().unwrap_or(&0);
            let is_busy = of_others as f32 >= BUSY_APPENDS_PER_SECOND * elapsed.as_secs_f32();
            self.busy_flows = if is_busy { self.appends_by_flow.len() } else { 0 };
            self.appends_by_flow.clear();
        }
        *self.appends_by_flow.entry(flow).or_default() += 1;
    }

    pub fn note_commit(&mut self, now: Instant) {
        self.next_commit = now + BETWEEN_COMMITS;
    }

    /// Whether flash matters more than time, while appends to this many pieces are waiting.
    pub fn spares_flash(&self, pieces: usize) -> bool {
        pieces * FLOWS_PER_WAITING_PIECE < self.busy_flows
    }

    /// Returns until when appends with this many pieces and slots should wait, if at all.
    pub fn holds_until(&self, pieces: usize, slots: u32, now: Instant) -> Option<Instant> {
        (self.spares_flash(pieces) && slots < ENOUGH_SLOTS && now < self.next_commit)
            .then_some(self.next_commit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a queue is held just after a commit, on a node that has had appends from `flow_of` each number.
    fn holds(per_second: u32, flow_of: fn(u32) -> u32, pieces: usize, slots: u32) -> bool {
        let (mut gathering, mut now) = (Gathering::default(), Instant(0));
        for number in 0..per_second {
            now += Duration::from_secs(1) / per_second;
            gathering.note_append(flow_of(number), now);
        }
        gathering.note_commit(now);
        assert_eq!(gathering.holds_until(pieces, slots, now + BETWEEN_COMMITS), None);
        gathering.holds_until(pieces, slots, now).is_some()
    }

    #[test]
    fn a_busy_node_holds_appends_until_they_have_enough_slots_or_a_third_of_its_flows() {
        let of_many = |pieces, slots| holds(2000, |number| number % 30, pieces, slots);
        assert_eq!([of_many(9, 63), of_many(9, 64), of_many(10, 10)], [true, false, false]);
    }

    #[test]
    fn neither_a_trickle_nor_one_busy_flow_beside_a_trickle_is_held() {
        assert!(!holds(500, |number| number % 30, 1, 1));
        assert!(!holds(5000, |number| if number % 10 == 0 { number } else { 1 }, 1, 1));
    }
}
