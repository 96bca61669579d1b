//! Tracks the journal's space: which segments are free, and what keeps the others in use.
//!
//! Frames are added to one segment at a time, the head. A segment is free again once its slots have been destaged or
//! moved, and the records in it have reached their spindles' tables or have been logged again.
//!
//! A piece that grows slowly keeps a few slots in the journal for long. Compaction moves those to the head, which costs
//! a little of flash's bandwidth and spares the spindle a seek.

mod outdated;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use weir_core::PieceId;
use weir_core::slot::SLOT_BYTES;

use crate::format::{Address, DeviceId, FlashGeometry, Run, SegmentContents};

/// Appends leave this many segments free, so that destaging and compaction can always go on.
pub const RESERVE_FROM_APPENDS: usize = 3;
/// Only compaction, which frees more than it takes, may use the last this many free segments.
pub const RESERVE_FOR_COMPACTION: usize = 2;
/// Moving a segment's slots can take this many slots' worth of headers and padding.
const MOVE_OVERHEAD_SLOTS: u32 = 3;
/// The journal's nominal size, as a share of its segments. If it were fuller, compaction would write each
/// slot several times.
const MAX_USE_PERCENT: u64 = 72;
/// The approximate size of a record in a frame.
const RECORD_BYTES: usize = 100;

#[derive(Default)]
struct Segment {
    is_closed: bool,
    live_slots: u32,
    /// These runs cover every live slot, and perhaps dead ones too.
    runs: Vec<Run>,
    /// This lists every piece whose newest record is here, and perhaps others.
    records: Vec<PieceId>,
}

pub struct Head {
    pub segment: u32,
    pub contents: SegmentContents,
}

pub struct Segments {
    pub geometry: FlashGeometry,
    all: Vec<Segment>,
    free: VecDeque<u32>,
    pub head: Option<Head>,
    live_slots: u32,
    /// Where the newest record of each piece is, and the piece's spindle.
    logged: FxHashMap<PieceId, (u32, DeviceId)>,
    pub membership_segment: Option<u32>,
    /// The segments that compaction is reading. They are not reused meanwhile.
    pub victims: Vec<u32>,
    is_overfull: bool,
    /// Until the secret is used, this says where in each segment the last frame ends.
    ends: BTreeMap<u32, usize>,
    /// From then on, these are the segments that may begin with a frame from before it.
    outdated: BTreeSet<u32>,
}

/// What must be logged again before more segments can be freed.
#[derive(Default)]
pub struct Relog {
    pub records: Vec<(PieceId, DeviceId)>,
    pub membership: bool,
}

impl Segments {
    /// The segments for which `is_used` holds start out closed.
    pub fn new(geometry: FlashGeometry, is_used: impl Fn(u32) -> bool) -> Self {
        let segment = |number| Segment { is_closed: is_used(number), ..Segment::default() };
        let free: VecDeque<_> = (0..geometry.segments).filter(|&number| !is_used(number)).collect();
        Self {
            geometry,
            all: (0..geometry.segments).map(segment).collect(),
            is_overfull: free.len() <= RESERVE_FROM_APPENDS,
            free,
            head: None,
            live_slots: 0,
            logged: FxHashMap::default(),
            membership_segment: None,
            victims: Vec::new(),
            ends: BTreeMap::new(),
            outdated: BTreeSet::new(),
        }
    }

    /// Returns the free segments, in the order in which they will be used.
    pub fn free(&self) -> &VecDeque<u32> {
        &self.free
    }

    /// Whether appends have had no free segment since the start. The reserves cannot be counted on until they have,
    /// because a table that has lost records makes slots live again in segments that had been freed.
    pub fn is_overfull(&self) -> bool {
        self.is_overfull
    }

    pub fn segment_slots(&self) -> u32 {
        ((self.geometry.segment_bytes - self.geometry.summary_bytes) / SLOT_BYTES) as u32
    }

    /// How many live slots the journal is sure to take however they are scattered, because some segment is then worth
    /// compacting whenever appends lack a free one. It takes more of slots that arrive and leave in long runs.
    pub fn nominal_slots(&self) -> u32 {
        let closed = self.geometry.segments - RESERVE_FROM_APPENDS as u32 - 1;
        let all = u64::from(self.geometry.segments * self.segment_slots());
        (closed * self.most_worth_moving()).min((all * MAX_USE_PERCENT / 100) as u32)
    }

    /// The journal cannot be relied on to hold many more changed records than this.
    pub fn max_records(&self) -> usize {
        self.geometry.journal_bytes() as usize / 16 / RECORD_BYTES
    }

    /// The live slots as a share of the nominal ones. It can exceed 1.
    pub fn fill(&self) -> f32 {
        self.live_slots as f32 / self.nominal_slots() as f32
    }

    /// How many slots the free segments that appends may use would take.
    pub fn room_for_appends(&self) -> u32 {
        self.free.len().saturating_sub(RESERVE_FROM_APPENDS) as u32 * self.segment_slots()
    }

    /// Whether appends are down to their last segment.
    pub fn is_all_but_full(&self) -> bool {
        self.room_for_appends() <= self.segment_slots()
    }

    /// Like [`Segments::room_for_appends`], plus the room that compaction is sure to make without any
    /// destage. That does not count once appends are down to their last segment.
    pub fn room_after_compaction(&self) -> u32 {
        match self.is_all_but_full() {
            true => self.room_for_appends(),
            false => self.room_for_appends().max(self.nominal_slots().saturating_sub(self.live_slots)),
        }
    }

    /// Makes `segment` the head, and returns the one before.
    pub fn open(&mut self, segment: u32, contents: SegmentContents) -> Option<Head> {
        self.free.pop_front_if(|first| *first == segment);
        self.all[segment as usize].is_closed = false;
        let former = self.head.replace(Head { segment, contents })?;
        let closed = &mut self.all[former.segment as usize];
        closed.is_closed = true;
        closed.runs.sort_unstable_by_key(|run| (run.piece, run.first));
        closed.runs.dedup_by(|later, earlier| {
            let is_same_piece = later.piece == earlier.piece;
            if is_same_piece {
                earlier.slots = earlier.slots.max(later.first + later.slots - earlier.first);
            }
            is_same_piece
        });
        closed.runs.shrink_to_fit();
        Some(former)
    }

    /// Counts a slot as live.
    pub fn retain(&mut self, piece: PieceId, index: u32, address: Address) {
        let segment = &mut self.all[address.segment(&self.geometry) as usize];
        match segment.runs.last_mut().filter(|run| run.piece == piece && run.first <= index) {
            Some(run) => run.slots = run.slots.max(index + 1 - run.first),
            None => segment.runs.push(Run { piece, first: index, slots: 1 }),
        }
        segment.live_slots += 1;
        self.live_slots += 1;
    }

    pub fn release(&mut self, address: Address) {
        if address != Address::LOST {
            let live_slots = &mut self.all[address.segment(&self.geometry) as usize].live_slots;
            *live_slots = live_slots.checked_sub(1).expect("a journal slot is released once");
            self.live_slots -= 1;
        }
    }

    pub fn note_record(&mut self, piece: PieceId, spindle: DeviceId, segment: u32) {
        if self.logged.insert(piece, (segment, spindle)).is_none_or(|(earlier, _)| earlier != segment) {
            self.all[segment as usize].records.push(piece);
        }
    }

    /// Frees the segments that hold nothing that is needed, once free ones are getting few or if they are outdated.
    pub fn reclaim(
        &mut self,
        is_needed: impl Fn(PieceId, DeviceId) -> bool,
        is_in_table: impl Fn(PieceId, DeviceId) -> bool,
    ) -> Relog {
        let mut relog = Relog::default();
        let (has_plenty, is_short) = (self.free.len() > self.all.len() / 2, self.is_short_of_segments());
        if has_plenty && self.outdated.is_empty() {
            return relog;
        }
        for number in 0..self.geometry.segments {
            let is_outdated = self.is_outdated(number);
            if !self.holds_only_records(number) || has_plenty && !is_outdated {
                continue;
            }
            let segment = &mut self.all[number as usize];
            segment.records.retain(|piece| match self.logged.get(piece) {
                Some(&(place, spindle)) if place == number => {
                    is_needed(*piece, spindle) || self.logged.remove(piece).is_none()
                }
                _ => false,
            });
            let has_membership = self.membership_segment == Some(number);
            if segment.records.is_empty() && !has_membership {
                *segment = Segment::default();
                self.free.push_back(number);
            } else if segment.records.len() * RECORD_BYTES < self.geometry.segment_bytes / 2
                || is_outdated && !is_short
            {
                relog.records.extend(segment.records.iter().map(|piece| (*piece, self.logged[piece].1)));
                relog.membership |= has_membership;
            }
        }
        relog.records.extend(self.reclaim_before_relog(is_in_table));
        self.is_overfull &= self.free.len() <= RESERVE_FROM_APPENDS;
        relog
    }

    /// Records that keep every segment of an overfull journal in use have nowhere to be logged again. This frees one
    /// segment that holds only records which their tables have too, and returns those, to be logged again at once.
    fn reclaim_before_relog(
        &mut self,
        is_in_table: impl Fn(PieceId, DeviceId) -> bool,
    ) -> Vec<(PieceId, DeviceId)> {
        if !self.is_overfull || !self.free.is_empty() {
            return Vec::new();
        }
        let can_go = |&(number, segment): &(u32, &Segment)| {
            self.holds_only_records(number)
                && self.membership_segment != Some(number)
                && segment.records.iter().all(|piece| is_in_table(*piece, self.logged[piece].1))
        };
        let fewest = (0..).zip(&self.all).filter(can_go).min_by_key(|(_, segment)| segment.records.len());
        let Some((number, _)) = fewest else { return Vec::new() };
        let Segment { records, .. } = std::mem::take(&mut self.all[number as usize]);
        self.free.push_back(number);
        records.into_iter().filter_map(|piece| Some((piece, self.logged.remove(&piece)?.1))).collect()
    }

    /// Returns the records that would keep a segment in use once its slots had been moved, if there is room to log them
    /// again together with the slots.
    pub fn records_to_move(&self, segment: u32) -> impl Iterator<Item = (PieceId, DeviceId)> {
        let records = &self.all[segment as usize].records;
        let has_room = self.free.len() >= RESERVE_FROM_APPENDS
            && records.len() * RECORD_BYTES < self.geometry.segment_bytes / 8;
        records.iter().filter(move |_| has_room).filter_map(move |&piece| {
            let &(place, spindle) = self.logged.get(&piece)?;
            (place == segment).then_some((piece, spindle))
        })
    }

    fn holds_only_records(&self, number: u32) -> bool {
        let segment = &self.all[number as usize];
        segment.is_closed && segment.live_slots == 0 && !self.victims.contains(&number)
    }

    pub fn is_short_of_segments(&self) -> bool {
        self.lacking_segments() > 0
    }

    fn lacking_segments(&self) -> usize {
        (self.all.len() * 7 / 32).max(RESERVE_FROM_APPENDS + 2).saturating_sub(self.free.len())
    }

    /// Chooses the emptiest segments that are worth compacting. It takes enough to gain those that are lacking, and
    /// one more for what comes meanwhile, as long as there is room to move their slots to and they have no more than
    /// `max_slots`.
    pub fn choose_victims(&self, max_slots: u32) -> Vec<u32> {
        let worthwhile = 1..=self.most_worth_moving();
        let candidates =
            (0..).zip(&self.all).filter(|(_, it)| it.is_closed && worthwhile.contains(&it.live_slots));
        let mut ranked: Vec<(u32, u32)> = candidates.map(|(number, it)| (it.live_slots, number)).collect();
        ranked.sort_unstable();
        let room = max_slots.min(self.free.len().saturating_sub(1) as u32 * *worthwhile.end());
        let wanted = (self.lacking_segments() as u32 + 1) * self.segment_slots();
        let (mut victims, mut moved, mut gained) = (Vec::new(), 0, 0);
        for (live_slots, number) in ranked {
            if !victims.is_empty() && (moved + live_slots > room || gained >= wanted) {
                break;
            }
            victims.push(number);
            (moved, gained) = (moved + live_slots, gained + self.segment_slots() - live_slots);
        }
        victims
    }

    /// A segment with more live slots than this is left alone until some of them have been destaged.
    fn most_worth_moving(&self) -> u32 {
        self.segment_slots() - MOVE_OVERHEAD_SLOTS.max(self.segment_slots() / 6)
    }

    pub fn runs_in(&self, segment: u32) -> &[Run] {
        &self.all[segment as usize].runs
    }
}
