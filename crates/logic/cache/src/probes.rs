//! Measures whether candidates to the cache are read more than the runs that they would evict.
//!
//! Admitting every miss and every write suits a guest that returns to what it has just used. Under a flat load, a
//! loop or a stream of writes that nobody reads, it only wears flash out and pushes out better data. No fixed rule
//! suits both, so the cache watches a sample of slots of each kind, whether or not it admitted them, and a sample
//! of the coldest slots that it holds. Each kind's rate is the slots that were read, divided by how long they were
//! watched. Candidates of one origin are *favoured* unless their rate is shown to be no better than the victims'.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use weir_core::PieceId;

use crate::priority::TICKS_PER_HALF_LIFE;
use crate::run::{Key, Origin};

/// The most slots of each kind that are watched. A new probe ends the oldest.
const PROBES: u32 = 1024;
/// Each tick keeps this share of the evidence, which halves it while as many slots are offered as the cache holds.
const KEPT_PER_TICK: f32 = 0.99;
/// Candidates must be read this much more often than victims to be worth the writes to flash.
const WORTHWHILE: f32 = 1.25;
/// Misses are not worth admitting if hardly any is read again, even if no victim is either, as in a long
/// loop. So the victims are credited with this many extra hits when they are compared with misses.
const PRESUMED_VICTIM_HITS: f32 = 16.0;
/// Misses and victims are watched while this share of the cache's size is offered. It is the same for both, since
/// a slot that has gone unread for longer is less likely to be read at all.
const WATCHED_SHARE: f32 = 1.0 / 3.0;
/// How many victims begin to be watched at each tick. There is a tick each time that the cache's size,
/// divided by [`TICKS_PER_HALF_LIFE`], has been offered.
pub const VICTIM_PROBES_PER_TICK: u32 = (PROBES as f32 / WATCHED_SHARE) as u32 / TICKS_PER_HALF_LIFE as u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Candidate(Origin),
    Victim,
}

pub struct Probes {
    /// Each probe's serial number, which tells it from an earlier probe of the same slot.
    watched: BTreeMap<(Key, Kind), u32>,
    candidates: [Group; Origin::PROBED.len()],
    victims: Group,
    is_favoured: [bool; Origin::PROBED.len()],
    /// The clients' reads so far. Exposure is counted in these, so a time without reads is no evidence.
    reads: u64,
}

#[derive(Default)]
struct Group {
    /// The latest probes, oldest first. Some have ended already.
    latest: VecDeque<Key>,
    next_serial: u32,
    watched: u32,
    max_probes: u32,
    /// One slot in this many is watched.
    stride: u32,
    slots_to_skip: u32,
    hits: f32,
    /// The sum over all probes of the reads during which they were watched, up to `exposed_until`.
    exposure: f32,
    exposed_until: u64,
}

impl Probes {
    pub fn new(cache_slots: u32) -> Self {
        // A candidate is watched for about as long as it would stay, if it were admitted and never read.
        let group = |origin| {
            let share_of_cache = match origin {
                Origin::Read => WATCHED_SHARE,
                Origin::Written => 0.75,
                Origin::Prefetched | Origin::Kept => 0.125,
            };
            let span = (cache_slots as f32 * share_of_cache) as u32;
            // An odd stride does not keep falling on the same slot of each granule.
            let stride = span.div_ceil(PROBES) | 1;
            Group { stride, max_probes: span / stride, ..Group::default() }
        };
        Self {
            watched: BTreeMap::new(),
            candidates: Origin::PROBED.map(group),
            victims: Group { max_probes: PROBES, ..Group::default() },
            is_favoured: [true; Origin::PROBED.len()],
            reads: 0,
        }
    }

    pub fn favours(&self, origin: Origin) -> bool {
        origin == Origin::Kept || self.is_favoured[origin as usize]
    }

    pub fn note_candidates(&mut self, piece: PieceId, slots: Range<u32>, origin: Origin) {
        let group = &mut self.candidates[origin as usize];
        let (mut index, stride) = (slots.start + group.slots_to_skip, group.stride);
        while index < slots.end {
            self.watch((piece, index), Kind::Candidate(origin));
            index += stride;
        }
        self.candidates[origin as usize].slots_to_skip = index - slots.end;
    }

    pub fn note_victim(&mut self, key: Key) {
        self.watch(key, Kind::Victim);
    }

    pub fn note_read(&mut self, piece: PieceId, slots: Range<u32>) {
        self.reads += 1;
        self.end(piece, slots, 1.0);
    }

    /// Stops watching slots that are dead or have moved, since nothing more can be learned from them.
    pub fn forget(&mut self, piece: PieceId, slots: Range<u32>) {
        self.end(piece, slots, 0.0);
    }

    /// Decides which origins are favoured, and ages the counts. A decision changes only when chance is
    /// unlikely to explain them.
    pub fn tick(&mut self) {
        self.victims.expose(self.reads);
        for ((group, is_favoured), origin) in
            self.candidates.iter_mut().zip(&mut self.is_favoured).zip(Origin::PROBED)
        {
            group.expose(self.reads);
            // If candidates were just worthwhile, this share of all the hits would be theirs.
            let weighted = WORTHWHILE * group.exposure;
            let share = weighted / (weighted + self.victims.exposure);
            let presumed = if origin == Origin::Read { PRESUMED_VICTIM_HITS } else { 0.0 };
            let hits = group.hits + self.victims.hits + presumed;
            let (excess, deviation) = (group.hits - share * hits, (hits * share * (1.0 - share)).sqrt());
            if excess.abs() > 2.0 * deviation + 1.0 {
                *is_favoured = excess > 0.0;
            }
            group.decay();
        }
        self.victims.decay();
    }

    fn watch(&mut self, key: Key, kind: Kind) {
        let serial = self.group(kind).next_serial;
        let is_new = self.watched.insert((key, kind), serial).is_none();
        let group = self.group(kind);
        group.next_serial = serial.wrapping_add(1);
        group.watched += u32::from(is_new);
        group.latest.push_back(key);
        let probes = group.max_probes;
        let oldest = if group.latest.len() > probes as usize { group.latest.pop_front() } else { None };
        if let Some(oldest) = oldest
            && self.watched.get(&(oldest, kind)) == Some(&serial.wrapping_sub(probes))
        {
            self.watched.remove(&(oldest, kind));
            self.group(kind).watched -= 1;
        }
    }

    fn end(&mut self, piece: PieceId, slots: Range<u32>, hits: f32) {
        let first_kind = Kind::Candidate(Origin::Read);
        let keys = ((piece, slots.start), first_kind)..((piece, slots.end), first_kind);
        while let Some((&(key, kind), _)) = self.watched.range(keys.clone()).next() {
            self.watched.remove(&(key, kind));
            let group = self.group(kind);
            group.watched -= 1;
            group.hits += hits;
        }
    }

    /// Returns a group with its exposure brought up to date, since the caller is about to change how many
    /// slots it watches.
    fn group(&mut self, kind: Kind) -> &mut Group {
        let group = match kind {
            Kind::Candidate(origin) => &mut self.candidates[origin as usize],
            Kind::Victim => &mut self.victims,
        };
        group.expose(self.reads);
        group
    }
}

impl Group {
    fn expose(&mut self, reads: u64) {
        self.exposure += (reads - self.exposed_until) as f32 * self.watched as f32;
        self.exposed_until = reads;
    }

    fn decay(&mut self) {
        self.hits *= KEPT_PER_TICK;
        self.exposure *= KEPT_PER_TICK;
    }
}
