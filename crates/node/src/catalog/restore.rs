//! Rebuilds the catalog from whatever rows and berths have survived.
//!
//! A crash may keep any of one commit's rows and not the others, and damage may take any row or berth. So a
//! piece is the longest prefix that its rows describe, and the rest of them are freed.

use std::collections::BTreeMap;

use weir_core::slot::MAX_EXTENT_SLOTS;
use weir_core::{Heat, PieceId};
use weir_host::Instant;

use super::piece::Spans;
use super::{Catalog, Entry, Piece, Span, State};
use crate::format::Row;

impl Catalog {
    /// Takes rows with their numbers. Those on a spindle that has been emptied or replaced are dropped.
    pub fn restore_rows(&mut self, mut rows: Vec<(u32, Row)>, spindle_is_ours: &[bool]) {
        rows.sort_unstable_by_key(|(number, row)| (row.piece, row.first, row.slots, *number));
        for rows in rows.chunk_by(|(_, one), (_, other)| one.piece == other.piece) {
            let mut piece = Piece::new(Spans::new(), State::Closed);
            for &(number, row) in rows {
                let Row { first, slots, spindle, start, .. } = row;
                let span = Span { row: number, first, slots, spindle, start };
                let continues = piece.state != State::Sealed
                    && first == piece.capacity()
                    && slots <= MAX_EXTENT_SLOTS - first
                    && row.drained_slots <= slots
                    && spindle_is_ours.get(usize::from(spindle)) == Some(&true);
                if !continues || !self.space.claim(span) {
                    self.changes.rows.insert(number, None);
                    continue;
                }
                piece.spans.push(span);
                if piece.drained == first {
                    piece.drained += row.drained_slots;
                }
                if row.ends_sealed_piece {
                    piece.state = State::Sealed;
                }
                if row.damaged {
                    self.damaged.insert(row.piece);
                }
            }
            if !piece.spans.is_empty() {
                (piece.length, piece.accepted) = (piece.drained, piece.drained);
                self.pieces.insert(rows[0].1.piece, piece);
            }
        }
    }

    /// Whether a berth that holds this slot would be of any use. Most berths are left over from drained slots.
    pub fn lacks(&self, id: PieceId, index: u32) -> bool {
        self.pieces.get(&id).is_some_and(|piece| (piece.drained..piece.capacity()).contains(&index))
    }

    /// An unsealed piece ends at the first slot that is missing. A sealed one knows its length, so it is
    /// damaged instead, and keeps the slots beyond.
    pub fn restore_berths(&mut self, berths: &BTreeMap<(PieceId, u32), u32>, now: Instant) {
        let mut gaps = Vec::new();
        for (&id, piece) in &mut self.pieces {
            for index in piece.drained..piece.capacity() {
                let berth = berths.get(&(id, index)).copied();
                match berth {
                    Some(berth) => self.journal.claim_berth(berth),
                    None if piece.state == State::Sealed => gaps.push((id, index)),
                    None => break,
                }
                self.journal.push(id, Entry { berth, heat: Heat::COLD }, now);
                (piece.length, piece.accepted) = (index + 1, index + 1);
            }
            self.journal.drain_if_ripe(id, false);
        }
        for (id, index) in gaps {
            self.mark_damaged(id, index);
        }
    }
}
