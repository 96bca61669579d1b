//! Works out how many stored bytes have died in each extent of a run. Nothing here does I/O.
//!
//! The map counts only the live *plain* bytes of the whole run, and a dead block may take anything from a few bytes to 4,096. So
//! an owner adds up what dies in each extent, with its length where that is known, and bounds the rest. A
//! [count](super::counting) ends the doubt. All of this is in memory, and a new owner begins with the widest bounds.

use std::iter::Sum;
use std::ops::{Add, Sub};
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::ExtentNumber;
use weir_format::extent::{Key, Subject};
use weir_host::Instant;

use crate::blocks::BLOCK;

/// Garbage that the map counts and no index has is looked for again after this long.
const TRUSTED_FOR: Duration = Duration::from_secs(60);

/// What the map counts for some blocks and pages, and what they take in a cold extent. No entry takes more than is counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sizes {
    pub plain_bytes: u64,
    pub stored_bytes: u64,
}

impl Sizes {
    /// The map counts no summary, so those are accounted for by themselves.
    pub fn of(key: Key, stored_bytes: usize) -> Self {
        let stored_bytes = stored_bytes as u64;
        match key.subject() {
            Subject::Block(_) => Self { plain_bytes: BLOCK, stored_bytes },
            Subject::Leaf(_) | Subject::Index(_) => Self { plain_bytes: stored_bytes, stored_bytes },
            Subject::Summary(_) => Self::default(),
        }
    }

    fn scaled(self, scale: impl Fn(u64) -> u64) -> Self {
        Self { plain_bytes: scale(self.plain_bytes), stored_bytes: scale(self.stored_bytes) }
    }
}

impl Add for Sizes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            plain_bytes: self.plain_bytes + other.plain_bytes,
            stored_bytes: self.stored_bytes + other.stored_bytes,
        }
    }
}

impl Sub for Sizes {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        let plain_bytes = self.plain_bytes.saturating_sub(other.plain_bytes);
        Self {
            plain_bytes,
            stored_bytes: self.stored_bytes.saturating_sub(other.stored_bytes).min(plain_bytes),
        }
    }
}

/// The stored lengths of the shortest and the longest of some blocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lengths(Option<(u16, u16)>);

impl Lengths {
    pub fn include(&mut self, key: Key, stored_bytes: usize) {
        if let (Subject::Block(_), length) = (key.subject(), stored_bytes as u16) {
            let (shortest, longest) = self.0.unwrap_or((length, length));
            self.0 = Some((shortest.min(length), longest.max(length)));
        }
    }

    fn bounds(self) -> (u64, u64) {
        self.0.map_or((0, BLOCK), |(shortest, longest)| (shortest.into(), longest.into()))
    }
}

/// What has died in one extent. The two bounds hold for the sum over its run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dead {
    pub plain_bytes: u64,
    pub least_bytes: u64,
    pub likely_bytes: u64,
    pub most_bytes: u64,
}

#[derive(Default)]
pub struct Estimates(FxHashMap<ExtentNumber, Known>);

#[derive(Clone, Copy, Default)]
struct Known {
    /// The dead entries whose lengths are known.
    measured: Sizes,
    /// The plain bytes of the other blocks that have been seen to die.
    unmeasured_bytes: u64,
    /// Those of the blocks that were live when it was written or counted.
    lengths: Lengths,
    /// The extent has been written or counted under this epoch, so few of its entries have died unnoticed.
    is_counted: bool,
    trusted_until: Instant,
}

impl Known {
    fn plain_bytes(&self) -> u64 {
        self.measured.plain_bytes + self.unmeasured_bytes
    }

    fn scaled(self, scale: impl Fn(u64) -> u64) -> Self {
        Self {
            measured: self.measured.scaled(&scale),
            unmeasured_bytes: scale(self.unmeasured_bytes),
            ..self
        }
    }

    /// Returns the stored bytes that have died among `all`, if so many plain bytes have besides that nobody has seen die. The
    /// bounds leave those out.
    fn dead_among(&self, all: Sizes, unseen_bytes: u64) -> Dead {
        let (rest, (shortest, longest)) = (all - self.measured, self.lengths.bounds());
        let saved_bytes = rest.plain_bytes - rest.stored_bytes;
        let least = part(self.unmeasured_bytes, shortest, BLOCK)
            .max(self.unmeasured_bytes.saturating_sub(saved_bytes));
        let most = part(self.unmeasured_bytes, longest, BLOCK).min(rest.stored_bytes);
        let average_of = |bytes| part(bytes, rest.stored_bytes, rest.plain_bytes);
        let likely = average_of(self.unmeasured_bytes).max(least).min(most) + average_of(unseen_bytes);
        let [least_bytes, likely_bytes, most_bytes] = [least.min(most), likely, most]
            .map(|bytes| (self.measured.stored_bytes + bytes).min(all.stored_bytes));
        Dead { plain_bytes: self.plain_bytes() + unseen_bytes, least_bytes, likely_bytes, most_bytes }
    }
}

pub fn part(bytes: u64, of: u64, all: u64) -> u64 {
    (u128::from(bytes) * u128::from(of) / u128::from(all.max(1))) as u64
}

impl Estimates {
    pub fn note_death(&mut self, extent: ExtentNumber, key: Key, stored_bytes: Option<u32>) {
        let known = self.0.entry(extent).or_default();
        match stored_bytes {
            Some(bytes) => known.measured = known.measured + Sizes::of(key, bytes as usize),
            None => known.unmeasured_bytes += BLOCK,
        }
    }

    /// Returns the plain bytes that are known to have died.
    pub fn noted_bytes(&self, extent: ExtentNumber) -> u64 {
        self.0.get(&extent).map_or(0, Known::plain_bytes)
    }

    /// Notes what a count has found, which began when so many bytes had been [noted](Self::noted_bytes). It has missed some of what
    /// has died meanwhile.
    pub fn note_count(&mut self, extent: ExtentNumber, dead: Sizes, lengths: Lengths, noted_before: u64) {
        let known = self.0.entry(extent).or_default();
        let unmeasured_bytes = known.plain_bytes().saturating_sub(dead.plain_bytes.max(noted_before));
        *known = Known { measured: dead, unmeasured_bytes, lengths, is_counted: true, ..*known };
    }

    /// Has garbage that nobody saw arise looked for elsewhere, if the extent has been counted.
    pub fn trust(&mut self, extent: ExtentNumber, now: Instant) {
        if let Some(known) = self.0.get_mut(&extent).filter(|it| it.is_counted) {
            known.trusted_until = now + TRUSTED_FOR;
        }
    }

    pub fn forget(&mut self, extent: ExtentNumber) {
        self.0.remove(&extent);
    }

    pub fn retain(&mut self, exists: impl Fn(ExtentNumber) -> bool) {
        self.0.retain(|&extent, _| exists(extent));
    }

    /// Takes the sizes of each of a run's `extents`, and the plain `live_bytes` of them all. Returns what has died in each.
    pub fn spread(&self, extents: &[(ExtentNumber, Sizes)], live_bytes: u64, now: Instant) -> Vec<Dead> {
        let known_of = |&(number, all): &(_, Sizes)| {
            let known = self.0.get(&number).copied().unwrap_or_default();
            let is_too_much = known.plain_bytes() > all.plain_bytes;
            (
                if is_too_much {
                    known.scaled(|it| part(it, all.plain_bytes, known.plain_bytes()))
                } else {
                    known
                },
                all,
            )
        };
        let known = Vec::from_iter(extents.iter().map(known_of));
        let dead_bytes = u64::sum(extents.iter().map(|it| it.1.plain_bytes)).saturating_sub(live_bytes);
        let known_bytes = u64::sum(known.iter().map(|it| it.0.plain_bytes()));
        if dead_bytes < known_bytes {
            let scale = |bytes| part(bytes, dead_bytes, known_bytes);
            return known.iter().map(|&(known, all)| known.scaled(scale).dead_among(all, 0)).collect();
        }
        let unseen_bytes = dead_bytes - known_bytes;
        let room_in = |(known, all): &(Known, Sizes)| all.plain_bytes - known.plain_bytes();
        let is_in_uncounted =
            u64::sum(known.iter().filter(|it| !it.0.is_counted).map(room_in)) >= unseen_bytes;
        let suspect_bytes = |it: &(Known, Sizes)| {
            let is_suspect = if is_in_uncounted { !it.0.is_counted } else { now >= it.0.trusted_until };
            if is_suspect { room_in(it) } else { 0 }
        };
        let all_suspect = u64::sum(known.iter().map(suspect_bytes));
        let unseen_bytes = unseen_bytes.min(all_suspect);
        let dead_in =
            |it: &(Known, Sizes)| it.0.dead_among(it.1, part(unseen_bytes, suspect_bytes(it), all_suspect));
        let mut dead = Vec::from_iter(known.iter().map(dead_in));

        // All of it may lie in the suspect that compresses best, or in the one that compresses worst.
        let (mut shortest, mut saved_bytes, mut left_bytes) = (BLOCK, 0, 0);
        for (it @ (known, all), dead) in known.iter().zip(&dead).filter(|it| suspect_bytes(it.0) > 0) {
            shortest = shortest.min(known.lengths.bounds().0);
            saved_bytes += room_in(it).saturating_sub(all.stored_bytes - dead.least_bytes);
            left_bytes += all.stored_bytes - dead.most_bytes;
        }
        let least_bytes = part(unseen_bytes, shortest, BLOCK).max(unseen_bytes.saturating_sub(saved_bytes));
        let most_bytes = unseen_bytes.min(left_bytes);
        for (dead, it) in dead.iter_mut().zip(&known) {
            dead.least_bytes += part(least_bytes.min(most_bytes), suspect_bytes(it), all_suspect);
            dead.most_bytes += part(most_bytes, suspect_bytes(it), all_suspect);
        }
        dead
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const fn raw(bytes: u64) -> Sizes {
        Sizes { plain_bytes: bytes, stored_bytes: bytes }
    }

    const RUN: [(ExtentNumber, Sizes); 3] =
        [(ExtentNumber(1), raw(100)), (ExtentNumber(2), raw(100)), (ExtentNumber(3), raw(200))];

    fn spread(estimates: &Estimates, live_bytes: u64, now: Instant) -> Vec<u64> {
        let dead = estimates.spread(&RUN, live_bytes, now);
        assert!(dead.iter().all(|it| [it.least_bytes, it.most_bytes] == [it.likely_bytes; 2]));
        dead.iter().map(|it| it.likely_bytes).collect()
    }

    #[test]
    fn garbage_that_nobody_saw_arise_is_looked_for_in_the_extents_that_have_not_been_counted() {
        let mut estimates = Estimates::default();
        assert_eq!(spread(&estimates, 320, Instant(0)), [20, 20, 40]);
        estimates.note_count(ExtentNumber(3), raw(0), Lengths::default(), 0);
        estimates.note_death(ExtentNumber(3), Key::of(Subject::Leaf(0)), Some(10));
        assert_eq!(spread(&estimates, 310, Instant(0)), [40, 40, 10]);
    }

    #[test]
    fn garbage_that_is_nowhere_to_be_found_is_left_alone_for_a_while() {
        let mut estimates = Estimates::default();
        for (number, _) in RUN.repeat(2) {
            estimates.trust(number, Instant(0));
            estimates.note_count(number, raw(0), Lengths::default(), 0);
        }
        assert_eq!(spread(&estimates, 320, Instant(0)), [0, 0, 0]);
        assert_eq!(spread(&estimates, 320, Instant(0) + TRUSTED_FOR), [20, 20, 40]);
    }

    #[test]
    fn the_bounds_hold_whichever_blocks_die_and_whoever_sees_it() {
        let (rng, key) = (&mut SmallRng::seed_from_u64(1), Key::of(Subject::Block(0)));
        for _ in 0..2000 {
            let (mut estimates, mut run) = (Estimates::default(), Vec::new());
            let (mut live_bytes, mut dead_bytes, is_known) = (0, 0, rng.random::<bool>());
            for number in (0..rng.random_range(1..4)).map(ExtentNumber) {
                let kinds = [[20, 20], [20, 4096], [2000, 2100], [4096, 4096]][rng.random_range(0..4)];
                let blocks = Vec::from_iter((0..rng.random_range(1..50)).map(|_| rng.random_range(0..2)));
                let (mut all, mut lengths, dying) =
                    (Sizes::default(), Lengths::default(), rng.random::<[f64; 2]>());
                blocks.iter().for_each(|&kind| lengths.include(key, kinds[kind]));
                if is_known {
                    estimates.note_count(number, Sizes::default(), lengths, 0);
                }
                for kind in blocks {
                    all = all + Sizes::of(key, kinds[kind]);
                    let is_dead = rng.random_bool(dying[kind].round());
                    live_bytes += if is_dead { 0 } else { BLOCK };
                    dead_bytes += if is_dead { kinds[kind] as u64 } else { 0 };
                    if is_dead && rng.random_bool(0.7) {
                        estimates.note_death(number, key, Some(kinds[kind] as u32).filter(|_| rng.random()));
                    }
                }
                run.push((number, all));
            }
            let dead = estimates.spread(&run, live_bytes, Instant(0));
            let [least, most] = [|it: &Dead| it.least_bytes, |it: &Dead| it.most_bytes]
                .map(|bound| dead.iter().map(bound).sum::<u64>());
            assert!(least <= dead_bytes && dead_bytes <= most + run.len() as u64, "{dead_bytes}, {dead:?}");
        }
    }
}
