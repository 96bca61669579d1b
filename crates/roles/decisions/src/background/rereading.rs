//! Decides when lost slots are looked for again in the [former pieces](super::salvage) that have been read already.
//!
//! A sector can give read errors for a while and then its bytes, which nothing announces. So the salvage is repeated after
//! pauses that grow, with each scrub, and before such a piece is let go. A new leader begins with the shortest pause.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::{ExtentId, Piece, PieceId};
use weir_host::Instant;

use crate::context::Context;

const FIRST_PAUSE: Duration = Duration::from_secs(60);
/// Each salvage rewrites its extent, so the pauses grow quickly.
const GROWTH: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub struct Rereading {
    turns: BTreeMap<ExtentId, Turn>,
    last_scrub: Option<u64>,
    now: Instant,
}

/// What a salvage has looked for the lost slots in.
#[derive(Clone)]
pub struct Reading {
    pub began: Instant,
    pub pieces: Vec<PieceId>,
}

struct Turn {
    /// The turn lasts from then until a salvage that began no earlier has succeeded, however long that takes.
    due: Instant,
    pause: Duration,
    last_reading: Option<Reading>,
    /// The pieces that are to be dropped, and when their last reading is due.
    letting_go: Option<(Vec<Piece>, Instant)>,
}

impl Rereading {
    /// Call this regularly for each extent that has former layouts.
    pub fn watch(&mut self, now: Instant, id: ExtentId) {
        self.now = now;
        let first = Turn { due: now + FIRST_PAUSE, pause: FIRST_PAUSE, last_reading: None, letting_go: None };
        self.turns.entry(id).or_insert(first);
    }

    pub(super) fn is_due(&self, id: ExtentId) -> bool {
        self.turns.get(&id).is_some_and(|turn| self.now >= turn.due)
    }

    pub fn note_scrub(&mut self, now: Instant, pass: Option<u64>) {
        if pass.is_some() && std::mem::replace(&mut self.last_scrub, pass) != pass {
            self.turns.values_mut().for_each(|turn| turn.due = now);
        }
    }

    /// Whether these pieces may be dropped now. A sector gets as long to recover as a disk, and is then read once more.
    pub(super) fn ask_to_let_go(&mut self, cx: &Context, id: ExtentId, pieces: Vec<Piece>) -> bool {
        let Some(turn) = self.turns.get_mut(&id) else { return false };
        let due = turn.letting_go.as_ref().map_or(cx.now + cx.config.rebuild_after, |&(_, due)| due);
        let has_been_read = turn.last_reading.as_ref().is_some_and(|reading| {
            reading.began >= due && pieces.iter().all(|piece| reading.pieces.contains(&piece.id))
        });
        if !has_been_read {
            turn.due = turn.due.min(due);
        }
        turn.letting_go = Some((pieces, due));
        has_been_read
    }

    /// Returns the pieces that have had their time to recover, and are still kept.
    pub fn overdue(&self, id: ExtentId) -> &[Piece] {
        let letting_go = self.turns.get(&id).and_then(|turn| turn.letting_go.as_ref());
        letting_go.filter(|&&(_, due)| self.now >= due).map_or(&[], |(pieces, _)| pieces)
    }

    pub(super) fn hold_on(&mut self, id: ExtentId) {
        self.turns.entry(id).and_modify(|turn| turn.letting_go = None);
    }

    pub fn note_reading(&mut self, now: Instant, id: ExtentId, reading: Reading) {
        let Some(turn) = self.turns.get_mut(&id) else { return };
        if reading.began >= turn.due {
            turn.pause = LONGEST_PAUSE.min(turn.pause * GROWTH);
            turn.due = now + turn.pause;
        }
        turn.last_reading = Some(reading);
    }

    pub(super) fn forget(&mut self, id: ExtentId) {
        self.turns.remove(&id);
    }
}
