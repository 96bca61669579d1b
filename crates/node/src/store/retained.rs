//! Large appends, kept in memory as they arrived until they are drained.
//!
//! A stream is drained within milliseconds. Reading it back from the journal and checking it again would take as long
//! as writing it to the spindle. Nothing depends on what is kept here: the journal has it all too.

use std::ops::Range;

use bytes::Bytes;
use weir_core::{PieceId, slot};

/// Smaller appends share their buffer with other messages, and wait long for their drain.
const LEAST_SLOTS: u32 = 16;
/// Once this is reached no more are taken, since it is the oldest that are drained next.
const MOST_SLOTS: u32 = 4096;

/// In order of arrival, which for one piece is the order of its slots.
#[derive(Default)]
pub struct Retained(Vec<Append>);

struct Append {
    piece: PieceId,
    indices: Range<u32>,
    slots: Bytes,
}

impl Retained {
    pub fn offer(&mut self, piece: PieceId, first: u32, slots: &Bytes) {
        let count = slot::count(slots);
        let held = || self.0.iter().map(|append| slot::count(&append.slots)).sum::<u32>();
        if count >= LEAST_SLOTS && held() + count <= MOST_SLOTS {
            self.0.push(Append { piece, indices: first..first + count, slots: slots.clone() });
        }
    }

    /// Runs of plain slots, each with its first index. None unless all that are `wanted` are here.
    pub fn get(&self, piece: PieceId, mut wanted: Range<u32>) -> Option<Vec<(u32, Bytes)>> {
        let mut runs = Vec::new();
        for Append { indices, slots, .. } in self.0.iter().filter(|append| append.piece == piece) {
            if indices.contains(&wanted.start) && !wanted.is_empty() {
                let count = indices.end.min(wanted.end) - wanted.start;
                runs.push((wanted.start, slot::slice(slots, wanted.start - indices.start, count)));
                wanted.start += count;
            }
        }
        wanted.is_empty().then_some(runs)
    }

    /// Drops the appends that have none of the slots which are still `to_drain` of their piece.
    pub fn prune(&mut self, to_drain: impl Fn(PieceId) -> Range<u32>) {
        self.0.retain(|Append { piece, indices, .. }| {
            let left = to_drain(*piece);
            indices.start.max(left.start) < indices.end.min(left.end)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: PieceId = PieceId(1);

    fn slots(indices: Range<u32>) -> Bytes {
        indices.flat_map(|index| [index as u8; slot::SLOT_BYTES]).collect()
    }

    #[test]
    fn a_range_is_served_across_appends_but_not_across_a_gap() {
        let mut retained = Retained::default();
        for indices in [0..20, 20..50, 50..51, 51..80] {
            retained.offer(PieceId(2), indices.start, &slots(100..140));
            retained.offer(PIECE, indices.start, &slots(indices));
        }
        assert_eq!(retained.get(PIECE, 5..30), Some(vec![(5, slots(5..20)), (20, slots(20..30))]));
        assert_eq!(retained.get(PIECE, 40..60), None);
        assert_eq!(retained.get(PIECE, 60..81), None);
    }

    #[test]
    fn room_is_bounded_and_comes_back_as_slots_are_drained_or_cut_off() {
        let (mut retained, part) = (Retained::default(), slots(0..MOST_SLOTS / 4));
        let quarter = |nth: u32| nth * MOST_SLOTS / 4..(nth + 1) * MOST_SLOTS / 4;
        let held =
            |retained: &Retained| [0, 1, 2, 3, 4].map(|nth| retained.get(PIECE, quarter(nth)).is_some());
        (0..5).for_each(|nth| retained.offer(PIECE, quarter(nth).start, &part));
        assert_eq!(held(&retained), [true, true, true, true, false]);
        retained.prune(|_| quarter(1).end - 1..quarter(2).end);
        retained.offer(PIECE, quarter(4).start, &part);
        assert_eq!(held(&retained), [false, true, true, false, true]);
    }
}
