//! Which berths of the journal hold what, and which pieces to drain next.
//!
//! Berths describe themselves, so they need no order. The head sweeps round the file and steps over those in
//! use, which lets a slow piece's few slots stay for many laps without being copied or drained.
//!
//! A drain costs one seek however little it moves. For a given journal size the seeks are fewest when each
//! piece is drained at a size proportional to the square root of its rate, and that is what draining by the
//! highest product of slots and age comes to.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::{Heat, PieceId};
use weir_host::Instant;
use weir_wire::node::JournalRoom;

/// Above this fill, pieces are drained until the lower one is reached. The rest absorbs bursts, and keeps
/// the free berths ahead of the head in runs.
const HIGH_FILL: f32 = 0.62;
const LOW_FILL: f32 = 0.5;
/// Above this fill, however it came about, a spindle should have a few pieces to drain.
const TIGHT_FILL: f32 = 0.72;
const FEW_PIECES: usize = 4;
/// The drain is falling behind.
const CROWDED_FILL: f32 = 0.76;
/// A piece with this many is drained even when there is room.
const RIPE_SLOTS: u32 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    /// None if recovery did not find the slot.
    pub berth: Option<u32>,
    /// If warm, the slot moves to the cache when it is drained.
    pub heat: Heat,
}

/// A piece's slots from `drained` to `length`.
struct Tail {
    entries: VecDeque<Entry>,
    since: Instant,
    /// Its size when it was chosen for draining, until that is over.
    pledged: Option<u32>,
}

pub struct Journal {
    in_use: Vec<bool>,
    free_berths: u32,
    head: usize,
    tails: FxHashMap<PieceId, Tail>,
    /// The sum of the tails, and of their pledges.
    slots: u32,
    pledged_slots: u32,
    pledged_pieces: usize,
    spindles: usize,
    due: Vec<PieceId>,
}

impl Journal {
    pub fn new(berths: u32, spindles: usize) -> Self {
        let (head, tails, slots, pledged_slots, due) = Default::default();
        Self {
            in_use: vec![false; berths as usize],
            free_berths: berths,
            head,
            tails,
            slots,
            pledged_slots,
            pledged_pieces: 0,
            spindles,
            due,
        }
    }

    pub fn free_berths(&self) -> u32 {
        self.free_berths
    }

    pub fn undrained_pieces(&self) -> usize {
        self.tails.len()
    }

    pub fn undrained_slots(&self) -> u32 {
        self.slots
    }

    pub fn fill(&self) -> f32 {
        1.0 - self.free_berths as f32 / self.in_use.len() as f32
    }

    pub fn room(&self) -> JournalRoom {
        if self.fill() > CROWDED_FILL { JournalRoom::Crowded } else { JournalRoom::Ample }
    }

    pub fn take_berth(&mut self) -> u32 {
        assert!(self.free_berths > 0, "the journal is full");
        while self.in_use[self.head] {
            self.head = (self.head + 1) % self.in_use.len();
        }
        self.claim_berth(self.head as u32);
        let berth = self.head as u32;
        self.head = (self.head + 1) % self.in_use.len();
        berth
    }

    pub fn claim_berth(&mut self, berth: u32) {
        assert!(!std::mem::replace(&mut self.in_use[berth as usize], true), "berth {berth} is taken twice");
        self.free_berths -= 1;
    }

    pub fn release_berths(&mut self, berths: impl IntoIterator<Item = u32>) {
        for berth in berths {
            assert!(std::mem::take(&mut self.in_use[berth as usize]), "berth {berth} is freed twice");
            self.free_berths += 1;
        }
    }

    pub fn entries(&mut self, piece: PieceId) -> impl Iterator<Item = &mut Entry> {
        self.tails.get_mut(&piece).into_iter().flat_map(|tail| &mut tail.entries)
    }

    pub fn entry(&mut self, piece: PieceId, nth: u32) -> Option<&mut Entry> {
        self.tails.get_mut(&piece)?.entries.get_mut(nth as usize)
    }

    pub fn push(&mut self, piece: PieceId, entry: Entry, now: Instant) {
        let fresh = || Tail { entries: VecDeque::new(), since: now, pledged: None };
        self.tails.entry(piece).or_insert_with(fresh).entries.push_back(entry);
        self.slots += 1;
    }

    /// Drops all but the first `kept` slots of a tail.
    pub fn truncate(&mut self, piece: PieceId, kept: u32) {
        let Some(tail) = self.tails.get_mut(&piece) else { return };
        let dropped = tail.entries.split_off(tail.entries.len().min(kept as usize));
        if tail.entries.is_empty() {
            self.pledged_slots -= tail.pledged.unwrap_or(0);
            self.pledged_pieces -= usize::from(tail.pledged.is_some());
            self.tails.remove(&piece);
        }
        self.slots -= dropped.len() as u32;
        self.release_berths(dropped.iter().filter_map(|entry| entry.berth));
    }

    /// Ends a drain, and returns the entries that it moved. Their berths are still in use.
    pub fn pop_drained(&mut self, piece: PieceId, slots: u32, now: Instant) -> Vec<Entry> {
        let Some(tail) = self.tails.get_mut(&piece) else { return Vec::new() };
        let drained = tail.entries.drain(..slots as usize).collect();
        self.pledged_pieces -= usize::from(tail.pledged.is_some());
        self.pledged_slots -= tail.pledged.take().unwrap_or(0);
        self.slots -= slots;
        tail.since = now;
        if tail.entries.is_empty() {
            self.tails.remove(&piece);
        }
        drained
    }

    /// Chooses a piece for draining if nothing is gained by waiting.
    pub fn drain_if_ripe(&mut self, piece: PieceId, may_grow: bool) {
        if self.tails.get(&piece).is_some_and(|tail| !may_grow || tail.entries.len() as u32 >= RIPE_SLOTS) {
            self.pledge(piece);
        }
    }

    pub fn drain_older_than(&mut self, age: Duration, now: Instant) {
        let stale = self.tails.iter().filter(|(_, tail)| now - tail.since >= age);
        for piece in stale.map(|(&piece, _)| piece).collect::<Vec<_>>() {
            self.pledge(piece);
        }
    }

    pub fn drain_for_room(&mut self, now: Instant) {
        // Slow syncs fill the journal with berths that are drained and not yet free. Its gaps then get so small
        // that commits slow down further, unless idle spindles are put to making room.
        let wants_more = |journal: &Self, pieces_per_spindle| {
            journal.fill() > TIGHT_FILL && journal.pledged_pieces < journal.spindles * pieces_per_spindle
        };
        if self.unpledged_fill() <= HIGH_FILL && !wants_more(self, FEW_PIECES) {
            return;
        }
        let worth = |tail: &Tail| tail.entries.len() as u128 * (now - tail.since).as_nanos().max(1);
        let mut ranked: Vec<_> =
            self.tails.iter().map(|(&piece, tail)| (Reverse(worth(tail)), piece)).collect();
        ranked.sort_unstable();
        for (_, piece) in ranked {
            if self.unpledged_fill() <= LOW_FILL && !wants_more(self, 2 * FEW_PIECES) {
                break;
            }
            self.pledge(piece);
        }
    }

    /// The pieces chosen since the last call. Each stays chosen until [`Journal::pop_drained`].
    pub fn take_due(&mut self) -> Vec<PieceId> {
        std::mem::take(&mut self.due)
    }

    fn unpledged_fill(&self) -> f32 {
        self.slots.saturating_sub(self.pledged_slots) as f32 / self.in_use.len() as f32
    }

    fn pledge(&mut self, piece: PieceId) {
        if let Some(tail) = self.tails.get_mut(&piece).filter(|tail| tail.pledged.is_none()) {
            tail.pledged = Some(tail.entries.len() as u32);
            self.pledged_slots += tail.entries.len() as u32;
            self.pledged_pieces += 1;
            self.due.push(piece);
        }
    }
}
