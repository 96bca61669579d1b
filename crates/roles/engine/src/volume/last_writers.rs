//! Remembers which connection wrote each range of a shared volume last, and at which write sequence.
//!
//! Memory is bounded by joining neighbouring ranges. That can only make a range seem to have been written later, or by
//! another, so it may cost a client its connection, and never lets a write through.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;

use weir_core::{Epoch, FencingToken};
use weir_wire::forward::WriteSequence;

/// These take about 7 MiB.
const MAX_RANGES: usize = 1 << 16;
/// Two ranges of one connection are taken to be in one region if fewer than this many lie between them.
const MAX_ENCLOSED: usize = 16;
/// Nor may they be further apart than this many times the distance that nine in ten ranges keep from the next.
const MAX_SPACINGS: u64 = 16;
/// That distance is taken among this many neighbours, or in the whole volume if it is less there. One part of a volume may
/// be written far more thinly than another.
const SPACINGS_COMPARED: usize = 256;

#[derive(Default)]
pub struct LastWriters {
    /// This is lost whenever the rest is, so an epoch that was granted to it has had no write that is not noted here.
    claimant: Option<u64>,
    /// Every write since this sequence is in `ranges`.
    known_since: WriteSequence,
    /// The epochs that grants have passed over. A sequence in one of them is from an owner that was lost with the store.
    skipped: Vec<Range<u64>>,
    latest: WriteSequence,
    /// The connections with lower tokens were looked up before an eviction of all.
    evicted_below: FencingToken,
    /// These do not overlap, and are listed by their first bytes.
    ranges: BTreeMap<u64, Written>,
}

#[derive(Clone, Copy)]
struct Written {
    end: u64,
    by: FencingToken,
    /// The number that its connection gave the write, unless it has been joined to another.
    number: Option<NonZeroU64>,
    at: WriteSequence,
    /// The last write of any other connection, among those that have been joined to this one.
    others_at: WriteSequence,
}

impl Written {
    fn joined_to(self, right: Self) -> Self {
        let (earlier, later) = if self.at < right.at { (self, right) } else { (right, self) };
        let others_at =
            later.others_at.max(if earlier.by == later.by { earlier.others_at } else { earlier.at });
        Self { end: right.end, number: None, others_at, ..later }
    }
}

/// Returns the last write among the ranges that come before the next one of `writer`, if that is near.
fn last_enclosed<'a>(
    writer: FencingToken,
    ranges: impl Iterator<Item = &'a (u64, Written)>,
) -> Option<WriteSequence> {
    let mut last = WriteSequence::default();
    for (_, written) in ranges.take(MAX_ENCLOSED) {
        if written.by == writer {
            return Some(last);
        }
        last = last.max(written.at);
    }
    None
}

impl LastWriters {
    /// Returns the number by which claims identify this memory.
    pub fn claimant(&mut self, draw: impl FnOnce() -> u64) -> u64 {
        *self.claimant.get_or_insert_with(draw)
    }

    /// Goes on under a new epoch. All since `tenure_began` have been granted to this claimant. What is remembered is kept
    /// if nobody else can have owned the volume meanwhile, as after a move between threads.
    pub fn begin(&mut self, epoch: Epoch, tenure_began: Epoch) {
        let first_of = |epoch| WriteSequence { epoch, writes: 0 };
        let has_gone_back = epoch <= self.latest.epoch;
        if has_gone_back || tenure_began.0 > self.latest.epoch.0 + 1 {
            self.known_since = first_of(if has_gone_back { epoch } else { tenure_began });
            self.ranges.clear();
            self.skipped.clear();
        }
        let skipped = self.latest.epoch.max(tenure_began).0 + 1..epoch.0;
        self.skipped.extend(Some(skipped).filter(|it| !it.is_empty()));
        self.latest = first_of(epoch);
    }

    /// Has every connection that is open by now refused, wherever it writes. Those that accept late writes have no write
    /// sequence, and are known by having lower tokens than the `eviction`.
    pub fn refuse_all(&mut self, eviction: FencingToken) {
        self.evicted_below = self.evicted_below.max(eviction);
        self.latest.writes += 1;
        self.known_since = self.latest;
        self.ranges.clear();
    }

    pub fn is_evicted(&self, connection: FencingToken) -> bool {
        connection < self.evicted_below
    }

    /// Call this when the session has ended. That fences what was on its way, and the next may be with another store.
    pub fn forget_eviction(&mut self) {
        self.evicted_below = FencingToken::default();
    }

    pub fn sequence(&self) -> WriteSequence {
        self.latest
    }

    /// Whether it is certain that no other connection has written any of these bytes since the sequence.
    pub fn are_untouched(&self, bytes: &Range<u64>, own: FencingToken, since: WriteSequence) -> bool {
        self.have_only(bytes, since, |written| written.by == own && written.others_at <= since)
    }

    /// Whether it is certain that no write of any of these bytes since the sequence is another than the one with this `number`.
    pub fn are_untouched_but_by(
        &self,
        bytes: &Range<u64>,
        own: FencingToken,
        number: NonZeroU64,
        since: WriteSequence,
    ) -> bool {
        self.have_only(bytes, since, |written| (written.by, written.number) == (own, Some(number)))
    }

    fn have_only(
        &self,
        bytes: &Range<u64>,
        since: WriteSequence,
        is_allowed: impl Fn(Written) -> bool,
    ) -> bool {
        (self.known_since..=self.latest).contains(&since)
            && !self.skipped.iter().any(|epochs| epochs.contains(&since.epoch.0))
            && self.overlapping(bytes).all(|(_, written)| written.at <= since || is_allowed(written))
    }

    pub fn are_untouched_in_this_epoch(&self, bytes: &Range<u64>) -> bool {
        self.known_since <= WriteSequence { writes: 0, ..self.latest }
            && self.overlapping(bytes).all(|(_, written)| written.at.epoch < self.latest.epoch)
    }

    pub fn note(&mut self, bytes: &Range<u64>, by: FencingToken, number: Option<NonZeroU64>) {
        self.latest.writes += 1;
        loop {
            let Some((start, old)) = self.overlapping(bytes).next() else { break };
            self.ranges.remove(&start);
            if start < bytes.start {
                self.ranges.insert(start, Written { end: bytes.start, ..old });
            }
            if old.end > bytes.end {
                self.ranges.insert(bytes.end, old);
            }
        }
        self.ranges.insert(
            bytes.start,
            Written { end: bytes.end, by, number, at: self.latest, others_at: WriteSequence::default() },
        );
        if self.ranges.len() > MAX_RANGES {
            self.join_neighbours(self.ranges.len() / 2);
        }
    }

    fn overlapping(&self, bytes: &Range<u64>) -> impl Iterator<Item = (u64, Written)> {
        let before_end = self.ranges.range(..bytes.end).rev().map(|(&start, &written)| (start, written));
        before_end.take_while(|(_, written)| written.end > bytes.start)
    }

    /// Closes `count` of the borders between ranges. The narrowest gaps between ranges of one connection go first, so
    /// connections that keep to regions of their own lose nothing. Then go the borders between the oldest writes. What
    /// earlier connections have left within a region counts by its own age, and not by that of the writes around it.
    fn join_neighbours(&mut self, count: usize) {
        let ranges: Vec<(u64, Written)> = std::mem::take(&mut self.ranges).into_iter().collect();
        let mut spacings = Vec::from_iter(ranges.windows(2).map(|pair| pair[1].0 - pair[0].0));
        let usual = |spacings: &mut [u64]| *spacings.select_nth_unstable((spacings.len() - 1) * 9 / 10).1;
        let usual_spacings = Vec::from_iter(spacings.chunks_mut(SPACINGS_COMPARED).map(usual));
        let usual_overall = usual(&mut spacings);
        let harm = |border: usize| {
            let ((_, left), (start, right)) = (ranges[border - 1], ranges[border]);
            let age = (left.by != right.by).then(|| {
                let (before, after) = ranges.split_at(border);
                let max_distance =
                    MAX_SPACINGS * usual_spacings[(border - 1) / SPACINGS_COMPARED].min(usual_overall);
                let is_near = |(other, _): &&(u64, Written)| other.abs_diff(start) <= max_distance;
                let enclosed = [
                    last_enclosed(left.by, after.iter().take_while(is_near)),
                    last_enclosed(right.by, before.iter().rev().take_while(is_near)),
                ];
                enclosed.into_iter().flatten().fold(left.at.max(right.at), Ord::min)
            });
            (age, start - left.end, border)
        };
        let mut harms = Vec::from_iter((1..ranges.len()).map(harm));
        let last_closed = *harms.select_nth_unstable(count - 1).1;
        let mut joined: Vec<(u64, Written)> = Vec::new();
        for (border, &(start, right)) in ranges.iter().enumerate() {
            match joined.last_mut().filter(|_| harm(border) <= last_closed) {
                Some((_, left)) => *left = left.joined_to(right),
                None => joined.push((start, right)),
            }
        }
        self.ranges = joined.into_iter().collect();
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const ONE: FencingToken = FencingToken(1);
    const OTHER: FencingToken = FencingToken(2);

    fn under(epoch: u64) -> LastWriters {
        let mut writers = LastWriters::default();
        writers.begin(Epoch(epoch as _), Epoch(epoch as _));
        writers
    }

    #[test]
    fn the_record_of_last_writers_agrees_with_one_of_every_byte_and_after_joining_errs_only_towards_refusing()
    {
        for seed in 0..200 {
            let (rng, joins) = (&mut SmallRng::seed_from_u64(seed), seed % 2 == 0);
            let mut writers = under(5);
            let mut opened = [writers.sequence(); 4];
            let mut last = [None; 200];
            for _ in 0..300 {
                let (who, start) = (rng.random_range(0..4), rng.random_range(0..190));
                let (bytes, own) = (start..start + rng.random_range(1..=10), FencingToken(who as u64));
                let place = &mut last[bytes.start as usize..bytes.end as usize];
                let expected = place.iter().flatten().all(|&(by, at)| by == own || at <= opened[who]);
                let found = writers.are_untouched(&bytes, own, opened[who]);
                assert!(found == expected || joins && !found, "seed {seed}");
                if found {
                    writers.note(&bytes, own, None);
                    place.fill(Some((own, writers.sequence())));
                } else {
                    opened[who] = writers.sequence();
                }
                if joins && writers.ranges.len() > 16 {
                    writers.join_neighbours(8);
                }
            }
        }
    }

    #[test]
    fn connections_that_keep_to_their_own_regions_are_never_refused_and_memory_stays_bounded() {
        let (mut writers, rng) = (under(1), &mut SmallRng::seed_from_u64(1));
        let opened = writers.sequence();
        for _ in 0..3 * MAX_RANGES {
            let region = rng.random_range(0..4);
            let start = (region << 40) + rng.random_range(0..1 << 28) * 4096;
            assert!(writers.are_untouched(&(start..start + 4096), FencingToken(region), opened));
            writers.note(&(start..start + 4096), FencingToken(region), None);
            assert!(writers.ranges.len() <= MAX_RANGES);
        }
    }

    #[test]
    fn connections_are_not_refused_for_what_earlier_connections_have_written() {
        const BLOCKS: u64 = 3 * MAX_RANGES as u64;
        let (mut writers, rng) = (under(1), &mut SmallRng::seed_from_u64(1));
        (0..BLOCKS)
            .step_by(256)
            .for_each(|block| writers.note(&(block * 4096..(block + 256) * 4096), ONE, None));
        for (run, jobs) in [(1, 1), (2, 4), (3, 3), (4, 7)] {
            let (opened, blocks) = (writers.sequence(), BLOCKS / jobs);
            for _ in 0..2 * MAX_RANGES {
                let job = rng.random_range(0..jobs);
                let (start, own) =
                    ((job * blocks + rng.random_range(0..blocks)) * 4096, FencingToken(10 * run + job));
                assert!(writers.are_untouched(&(start..start + 4096), own, opened), "run {run}");
                writers.note(&(start..start + 4096), own, None);
            }
        }
    }

    #[test]
    fn connections_that_write_sparsely_in_what_one_has_discarded_are_not_refused() {
        let (mut writers, rng) = (under(1), &mut SmallRng::seed_from_u64(1));
        writers.note(&(0..128 << 30), OTHER, None);
        let opened = writers.sequence();
        let mut write = |job: u64, block: u64| {
            let (start, own) = ((job << 34) + block * 4096, FencingToken(10 + job));
            assert!(writers.are_untouched(&(start..start + 4096), own, opened), "job {job}");
            writers.note(&(start..start + 4096), own, None);
        };
        (0..2 * MAX_RANGES).for_each(|_| write(rng.random_range(0..8), rng.random_range(0..1 << 22)));
        (0..8).for_each(|job| [0, (1 << 22) - 1].into_iter().for_each(|block| write(job, block)));
    }

    #[test]
    fn a_connection_is_not_refused_for_what_a_neighbour_writes_on_both_sides_of_its_region() {
        for (side, region) in [(1u64 << 30, 1u64 << 30), (500 << 30, 2 << 30)] {
            let (mut writers, rng) = (under(1), &mut SmallRng::seed_from_u64(1));
            writers.note(&(0..2 * side + region), FencingToken(9), None);
            let opened = writers.sequence();
            for _ in 0..2 * MAX_RANGES {
                let start =
                    rng.random_range(0..2) * (side + region) + rng.random_range(0..side / 4096) * 4096;
                writers.note(&(start..start + 4096), ONE, None);
            }
            assert!(writers.are_untouched(&(side..side + region), OTHER, opened), "{region} bytes");
        }
    }

    #[test]
    fn connections_in_their_own_regions_are_not_refused_if_a_third_writes_thinly_far_away() {
        const GIB: u64 = 1 << 30;
        let (mut writers, rng) = (under(1), &mut SmallRng::seed_from_u64(1));
        writers.note(&(0..4200 * GIB), FencingToken(9), None);
        let opened = writers.sequence();
        for _ in 0..2 * MAX_RANGES {
            let areas = [(ONE, 0, 16), (ONE, 18, 16), (FencingToken(3), 100, 4096)];
            let (by, first, size) = areas[rng.random_range(0..3)];
            let start = first * GIB + rng.random_range(0..size * GIB / 4096) * 4096;
            writers.note(&(start..start + 4096), by, None);
        }
        assert!(writers.are_untouched(&(16 * GIB..18 * GIB), OTHER, opened));
    }

    #[test]
    fn a_connection_in_its_own_region_is_not_refused_if_its_neighbour_writes_thinly_and_a_third_densely() {
        const GIB: u64 = 1 << 30;
        let (mut writers, rng) = (under(1), &mut SmallRng::seed_from_u64(1));
        writers.note(&(0..1024 * GIB), FencingToken(9), None);
        let opened = writers.sequence();
        for nth in 0..MAX_RANGES {
            let (by, first) =
                if nth % 90 == 0 { (ONE, 34 * rng.random_range(0..2)) } else { (FencingToken(3), 500) };
            let start = first * GIB + rng.random_range(0..32 * GIB / 4096) * 4096;
            writers.note(&(start..start + 4096), by, None);
        }
        assert!(writers.are_untouched(&(32 * GIB..34 * GIB), OTHER, opened));
    }

    #[test]
    fn what_is_known_outlasts_an_epoch_only_if_no_other_came_between() {
        let mut writers = under(3);
        let opened = writers.sequence();
        writers.note(&(0..10), OTHER, None);
        writers.begin(Epoch(4), Epoch(4));
        assert!(
            writers.are_untouched(&(10..20), ONE, opened) && !writers.are_untouched(&(9..20), ONE, opened)
        );
        writers.begin(Epoch(6), Epoch(6));
        assert!(!writers.are_untouched(&(10..20), ONE, opened));
        assert!(!writers.are_untouched(&(10..20), ONE, under(7).sequence()));
    }

    #[test]
    fn writes_that_a_refusal_has_made_it_forget_still_count_in_their_epoch() {
        let mut writers = under(3);
        assert!(writers.are_untouched_in_this_epoch(&(0..10)));
        writers.note(&(0..10), OTHER, None);
        writers.refuse_all(OTHER);
        assert!(!writers.are_untouched_in_this_epoch(&(0..10)));
        writers.begin(Epoch(4), Epoch(4));
        assert!(writers.are_untouched_in_this_epoch(&(0..10)));
    }

    #[test]
    fn epochs_that_were_granted_to_the_same_claimant_are_no_gap() {
        let mut writers = LastWriters::default();
        writers.begin(Epoch(4), Epoch(3));
        let opened = under(3).sequence();
        writers.note(&(0..10), OTHER, None);
        writers.begin(Epoch(7), Epoch(3));
        assert!(
            writers.are_untouched(&(10..20), ONE, opened) && !writers.are_untouched(&(9..20), ONE, opened)
        );
        assert!(!writers.are_untouched(&(10..20), ONE, under(2).sequence()));
        writers.begin(Epoch(10), Epoch(9));
        assert!(!writers.are_untouched(&(10..20), ONE, opened));
    }

    #[test]
    fn a_sequence_from_an_epoch_that_was_skipped_proves_nothing() {
        let mut writers = LastWriters::default();
        writers.begin(Epoch(1), Epoch(1));
        writers.note(&(0..8), FencingToken(1), None);
        let after = writers.sequence();
        writers.begin(Epoch(900), Epoch(1));
        assert!(writers.are_untouched(&(0..8), FencingToken(2), after));
        assert!(!writers.are_untouched(
            &(0..8),
            FencingToken(2),
            WriteSequence { epoch: Epoch(500), writes: 0 }
        ));
    }
}
