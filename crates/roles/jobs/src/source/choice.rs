//! Tracks what a job has learned about the pieces that it reads, and chooses which of them to read next.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use weir_core::Scheme;
use weir_wire::node::CrossCheck;

/// A piece is given up after this many busy or late answers in a row.
const MAX_FAILURES: u32 = 8;

/// Why a read brought nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadError {
    Damaged {
        at: u32,
    },
    Short {
        slots: u32,
    },
    /// The node was busy or late. It is asked again only if no other will do.
    Slow,
    /// There is no path to the piece's node, though a job on another node may have one.
    Unreachable,
    /// The node was late again, and is given up.
    Silent,
    Gone,
}

#[derive(Clone, Debug)]
pub struct PieceState {
    /// The piece has no slots from this index on.
    end: u32,
    damaged: BTreeSet<u32>,
    pub failures: u32,
    pub is_unreachable: bool,
    /// Whether it has been given up without its node having said that it lacks anything.
    pub is_silent: bool,
}

impl PieceState {
    pub fn new(is_worth_asking: bool) -> Self {
        Self {
            end: if is_worth_asking { u32::MAX } else { 0 },
            damaged: BTreeSet::new(),
            failures: 0,
            is_unreachable: false,
            is_silent: false,
        }
    }

    /// Learns from a failed read. Every error rules something out, even one that makes no sense, so a job's
    /// retries always end.
    pub fn learn(&mut self, asked: &Range<u32>, error: ReadError) {
        self.is_unreachable = error == ReadError::Unreachable;
        match error {
            ReadError::Damaged { at } if asked.contains(&at) => drop(self.damaged.insert(at)),
            ReadError::Short { slots } if slots < asked.end => self.end = self.end.min(slots),
            ReadError::Slow if self.failures < MAX_FAILURES => self.failures += 1,
            ReadError::Slow | ReadError::Silent | ReadError::Unreachable => {
                (self.end, self.is_silent) = (0, true)
            }
            _ => self.end = 0,
        }
    }

    /// Whether the slot is no longer asked for, for another reason than damage to it.
    pub fn is_given_up_at(&self, at: u32) -> bool {
        self.end <= at
    }

    /// Returns the index at which one read of `range` would have to stop.
    pub fn reach(&self, range: &Range<u32>) -> u32 {
        self.damaged.range(range.clone()).next().map_or(range.end, |&at| at).min(self.end)
    }
}

/// A piece that can supply the next slot, as far as is known.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub piece: usize,
    pub failures: u32,
    pub reach: u32,
    /// Whether the slot has already been read from this piece.
    pub buffered: bool,
}

/// Chooses the pieces to read for `wanted`: those pieces themselves if they are healthy, and otherwise the
/// best ones to copy or decode from. Of equal candidates, the first is taken.
pub fn best_sources(
    scheme: Scheme,
    wanted: &[usize],
    mut candidates: Vec<Candidate>,
) -> Option<Vec<Candidate>> {
    let themselves = as_stored(wanted, &candidates).filter(|_| matches!(scheme, Scheme::Stripe(_)));
    let are_healthy =
        themselves.as_ref().is_some_and(|own| own.iter().all(|candidate| candidate.failures == 0));
    if are_healthy || candidates.len() < scheme.data_pieces() {
        return themselves;
    }
    // Those that reach furthest come first, so that damage costs a few large reads and not a seek for every
    // slot.
    candidates.sort_by_key(|candidate| (candidate.failures, Reverse(candidate.reach), !candidate.buffered));
    candidates.truncate(scheme.data_pieces());
    Some(candidates)
}

/// Chooses one piece more than are needed, if that many are healthy, or worth waiting for.
pub fn with_cross_check(
    scheme: Scheme,
    cross_check: CrossCheck,
    candidates: &[Candidate],
) -> Option<Vec<Candidate>> {
    let will_do = |candidate: &Candidate| candidate.failures == 0 || cross_check == CrossCheck::Awaited;
    let mut best = Vec::from_iter(candidates.iter().copied().filter(will_do));
    best.sort_by_key(|candidate| (candidate.failures, Reverse(candidate.reach), !candidate.buffered));
    best.get(..=scheme.data_pieces()).map(<[_]>::to_vec)
}

pub fn as_stored(wanted: &[usize], candidates: &[Candidate]) -> Option<Vec<Candidate>> {
    wanted
        .iter()
        .map(|&piece| candidates.iter().find(|candidate| candidate.piece == piece).copied())
        .collect()
}
