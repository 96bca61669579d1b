//! The waiting requests of one class, and their order.
//!
//! Clients are served by start-time fair queueing: in order of arrival within a flow, and in equal shares among flows.
//! On a device that seeks, quiet flows and busy ones wait apart, and the quiet ones get most of the turns. They ask for
//! little, and unlike a busy flow they have nothing else that could be answered while they wait. A flow that has
//! stalled altogether goes before both.
//! Background work is served in ascending order of offset, which saves seeks, unless the oldest has waited long.
//! The writes of cleaning and encoding go before their reads, because an output takes room for as long as it waits.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_host::Instant;
use weir_wire::node::{Class, Flow};

use super::{MAX_GAP_BYTES, Op, SEEK_COST_BYTES};

/// Background work that has waited this long is served in order of arrival.
const DEADLINE: Duration = Duration::from_millis(100);
/// What a request costs its flow besides its bytes, unless it needs a seek of its own.
const REQUEST_COST_BYTES: u64 = 16 << 10;
/// While both kinds wait, quiet flows get this many turns for each that busy flows get.
const QUIET_TURNS: u32 = 4;
/// The table of flows is pruned when it has this many more entries than there are requests.
const SPARE_FLOWS: usize = 256;

/// Each kind of flow has an order and a virtual time of its own. All background work counts as busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Stalled,
    Quiet,
    Busy,
}

/// Where a request stands in its queue.
#[derive(Clone, Copy, Debug)]
pub struct Position {
    /// The virtual time at which the request may be served.
    start_tag: u64,
    kind: Kind,
    /// What the request costs besides its bytes, until its first slice has been served.
    overhead: u64,
    serial: u64,
    arrived: Instant,
    /// This is None for a request that moves no data.
    pub offset: Option<u64>,
}

impl Position {
    fn rank(&self) -> (Kind, u64, u64) {
        (self.kind, self.start_tag, self.serial)
    }
}

pub struct Queue {
    is_fair: bool,
    writes_go_first: bool,
    in_order: BTreeMap<(Kind, u64, u64), (usize, Position)>,
    by_offset: BTreeMap<(u64, u64), usize>,
    /// The start tag of each flow's next request, where that is still ahead of the virtual time.
    next_tags: FxHashMap<(Kind, u32), u64>,
    virtual_times: [u64; 3],
    /// How many requests of quiet flows have begun since one of a busy flow did.
    quiet_turns: u32,
    next_serial: u64,
    /// Where this class's last slice ended.
    last_end: u64,
}

impl Queue {
    pub fn new(class: Class) -> Self {
        Self {
            is_fair: class == Class::Client,
            writes_go_first: class == Class::Background,
            in_order: BTreeMap::new(),
            by_offset: BTreeMap::new(),
            next_tags: FxHashMap::default(),
            virtual_times: [0; 3],
            quiet_turns: 0,
            next_serial: 0,
            last_end: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.in_order.is_empty()
    }

    pub fn position_for(
        &mut self,
        flow: Flow,
        op: Op,
        range: &Range<u64>,
        is_seek_bound: bool,
        now: Instant,
    ) -> Position {
        let offset = (!matches!(op, Op::Sync | Op::Discard)).then_some(range.start);
        let bytes = offset.map_or(0, |start| range.end - start);
        let near = range.start.saturating_sub(MAX_GAP_BYTES)..=range.end + MAX_GAP_BYTES;
        let seeks = is_seek_bound && self.starting_in(near).next().is_none();
        let overhead = if seeks { SEEK_COST_BYTES } else { REQUEST_COST_BYTES };
        let kind = match self.is_fair && is_seek_bound {
            true if flow.is_stalled.get().is_some() => Kind::Stalled,
            true if flow.is_quiet => Kind::Quiet,
            _ => Kind::Busy,
        };
        let start_tag = if self.is_fair {
            self.take_tag(kind, flow.id, overhead + bytes)
        } else {
            u64::from(self.writes_go_first && !matches!(op, Op::Write | Op::Sync))
        };
        self.next_serial += 1;
        Position { start_tag, kind, overhead, serial: self.next_serial, arrived: now, offset }
    }

    pub fn insert(&mut self, position: Position, id: usize) {
        self.in_order.insert(position.rank(), (id, position));
        self.by_offset.extend(position.offset.map(|offset| ((offset, position.serial), id)));
    }

    pub fn remove(&mut self, position: Position) {
        self.in_order.remove(&position.rank()).expect("the request is in this queue");
        if let Some(offset) = position.offset {
            self.by_offset.remove(&(offset, position.serial));
        }
    }

    /// Returns the request to serve next. The queue must not be empty.
    pub fn first(&self, now: Instant) -> usize {
        let kind = if self.quiet_turns < QUIET_TURNS { Kind::Quiet } else { Kind::Busy };
        let stalled = self.in_order.range(..(Kind::Quiet, 0, 0));
        let mut waiting = stalled.chain(self.in_order.range((kind, 0, 0)..)).chain(&self.in_order);
        let (_, &(oldest, position)) = waiting.next().expect("a class that is chosen waits");
        if self.writes_go_first && position.start_tag == 0 {
            return self.starting_in(self.last_end..=self.last_end).next().unwrap_or(oldest);
        }
        if self.is_fair || position.offset.is_none() || now - position.arrived > DEADLINE {
            return oldest;
        }
        let mut ascending = self.by_offset.range((self.last_end, 0)..).chain(&self.by_offset);
        *ascending.next().expect("the oldest request has an offset").1
    }

    pub fn starting_in(&self, offsets: RangeInclusive<u64>) -> impl Iterator<Item = usize> {
        self.by_offset.range((*offsets.start(), 0)..=(*offsets.end(), u64::MAX)).map(|(_, &id)| id)
    }

    /// Notes that `bytes` of a request are being served, and returns the position of its rest.
    pub fn advance(&mut self, position: Position, bytes: u64) -> Position {
        let offset = position.offset.map(|offset| offset + bytes);
        self.last_end = offset.unwrap_or(self.last_end);
        if !self.is_fair {
            return Position { offset, ..position };
        }
        // Virtual time goes on even while only first requests are served. Otherwise a stream of new flows would keep
        // every flow's second request waiting for as long as it lasted.
        let each_share = (position.overhead + bytes) / (self.in_order.len() as u64 + 1);
        let passed = if self.is_empty() { 0 } else { each_share };
        let virtual_time = &mut self.virtual_times[position.kind as usize];
        *virtual_time = position.start_tag.max(*virtual_time) + passed;
        self.quiet_turns = match position.kind {
            Kind::Quiet if !self.is_empty() => {
                self.quiet_turns.saturating_add((position.overhead > 0).into())
            }
            Kind::Stalled => self.quiet_turns,
            _ => 0,
        };
        Position { start_tag: position.start_tag + bytes, overhead: 0, offset, ..position }
    }

    fn take_tag(&mut self, kind: Kind, flow: u32, cost: u64) -> u64 {
        if self.is_empty() {
            // Nobody is waiting, so no flow has anything to make up for.
            self.next_tags.clear();
        } else if self.next_tags.len() > 2 * self.in_order.len() + SPARE_FLOWS {
            self.next_tags.retain(|&(kind, _), tag| *tag > self.virtual_times[kind as usize]);
        }
        let next = self.next_tags.entry((kind, flow)).or_default();
        let tag = self.virtual_times[kind as usize].max(*next);
        *next = tag + cost;
        tag
    }
}
