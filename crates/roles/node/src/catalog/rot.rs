//! Tells a slot that has rotted in the journal from one whose write was torn.
//!
//! Either ends an unsealed piece early. A torn slot was never acknowledged, so the piece has lost nothing. A rotten one
//! may have been, and the piece must then not vouch for its length.
//!
//! A frame was whole once if the same incarnation went on to write a frame that confirms it. Each start skips a
//! sequence number, so that it confirms no frame that was torn. A start of version 8 did not, and shows only by the new
//! incarnation in its first frame. The last commit before a start is confirmed by its receipt. Version 8 has none, and
//! there only a single flipped bit can be told from a tear, which spoils whole sectors.
//!
//! A frame that cannot be found at all is missed by the length that is logged with its piece's record.

use rustc_hash::FxHashMap;
use weir_core::{Incarnation, PieceId};

use crate::format::{Mismatch, Run, ScannedFrame};

#[derive(Default)]
pub(super) struct Rot {
    last_sequence: u64,
    incarnation: Option<Incarnation>,
    unconfirmed: Vec<ScannedFrame>,
    confirmed_slots: FxHashMap<PieceId, u32>,
    spoiled: FxHashMap<(PieceId, u32), Mismatch>,
}

impl Rot {
    /// Frames must be noted in the order in which they were written.
    pub fn note(&mut self, frame: ScannedFrame) {
        let is_new_incarnation = frame.incarnation.is_some() && frame.incarnation != self.incarnation;
        if frame.sequence != self.last_sequence + 1 || is_new_incarnation {
            self.unconfirmed.clear();
        }
        self.incarnation = frame.incarnation.or(self.incarnation);
        self.last_sequence = frame.sequence;
        self.confirm_before(frame.first_unconfirmed);
        self.spoiled.extend(frame.spoiled.iter().map(|&(piece, index, mismatch)| ((piece, index), mismatch)));
        self.unconfirmed.push(frame);
    }

    /// Notes that the present incarnation's frames before this one were whole.
    pub fn confirm_before(&mut self, sequence: u64) {
        let confirmed: Vec<_> =
            self.unconfirmed.extract_if(.., |earlier| earlier.sequence < sequence).collect();
        confirmed.iter().flat_map(|earlier| &earlier.runs).for_each(|run| self.confirm(run));
    }

    /// Notes that the piece once had all slots up to the end of this run.
    pub fn confirm(&mut self, run: &Run) {
        let slots = self.confirmed_slots.entry(run.piece).or_default();
        *slots = (run.first + run.slots).max(*slots);
    }

    /// Whether a piece that has been found to have `length` slots once had more.
    pub fn has_shortened(&self, piece: PieceId, length: u32) -> bool {
        self.confirmed_slots.get(&piece).is_some_and(|&slots| slots > length)
            || self.spoiled.get(&(piece, length)).is_some_and(|mismatch| mismatch.is_of_one_bit())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The frames have no gap between them, as version 8 writes them. The earlier membership may have been freed.
    #[test]
    fn a_frame_is_confirmed_only_by_the_incarnation_that_wrote_it() {
        for (earlier, later, is_confirmed) in [(Some(1), 1, true), (Some(1), 2, false), (None, 2, false)] {
            let (mut rot, piece) = (Rot::default(), PieceId(7));
            let torn = vec![Run { piece, first: 0, slots: 5 }];
            let frames = [(earlier, vec![]), (None, torn), (Some(later), vec![]), (None, vec![])];
            for (sequence, (incarnation, runs)) in (1..).zip(frames) {
                let (incarnation, spoiled) = (incarnation.map(Incarnation), Vec::new());
                rot.note(ScannedFrame {
                    sequence,
                    first_unconfirmed: sequence,
                    follows_hole: false,
                    has_membership: incarnation.is_some(),
                    incarnation,
                    runs,
                    spoiled,
                });
            }
            assert_eq!(rot.has_shortened(piece, 4), is_confirmed);
        }
    }
}
