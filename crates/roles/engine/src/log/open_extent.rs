//! Tracks how much of an open extent has been sent and acknowledged. Nothing here does I/O.

use std::time::Duration;

use weir_core::{ExtentNumber, NodeId};
use weir_host::Instant;
use weir_wire::control::Grade;

use super::queue::Entry;
use crate::cell::Lane;
use crate::extents::Location;

/// Small writes pile up like this when nodes are a few milliseconds late. They wait at the nodes and not in the link, and a
/// pause would only fill their client's window.
pub const MAX_URGENT_IN_FLIGHT_SLOTS: u32 = 160;
/// An extent is not left for a mere backlog until it holds this much.
const WORTH_SEALING_SLOTS: u32 = 64;
/// Nor is an extent left while it is so small that it would be merged later, unless it has been written to for this
/// long. A fast writer would otherwise leave a small extent behind at each full journal, and its data would be moved
/// twice.
const STAY_WITH_SMALL_EXTENT: Duration = Duration::from_secs(1);
/// A reservation counts as idle after this long, which is longer than a checkpoint takes.
const IDLE_RESERVATION_AFTER: Duration = Duration::from_millis(300);

/// What the log's decisions need to know of the nodes that hold an open extent.
pub trait Copies {
    fn nodes(&self) -> impl Iterator<Item = NodeId>;

    /// Whether more appends would only lengthen the queue at one of them.
    fn is_window_full(&self) -> bool;
}

pub struct OpenExtent<C> {
    pub number: ExtentNumber,
    pub grade: Grade,
    pub capacity: u32,
    pub copies: C,
    pub opened_at: Instant,
    sent: u32,
    acknowledged: u32,
    closed: bool,
    /// Its room is kept for the checkpoint of a [cut](super::cut), and takes no records from the queue.
    pub is_set_aside: bool,
    /// The lane changes only while nothing is in flight, since a node needs each piece's appends in order.
    lane: Lane,
    has_taken_writes: bool,
    first_sent_at: Option<Instant>,
}

impl<C: Copies> OpenExtent<C> {
    pub fn new(number: ExtentNumber, grade: Grade, capacity: u32, copies: C, now: Instant) -> Self {
        Self {
            number,
            grade,
            capacity,
            copies,
            opened_at: now,
            sent: 0,
            acknowledged: 0,
            closed: false,
            is_set_aside: false,
            lane: Lane::Urgent,
            has_taken_writes: false,
            first_sent_at: None,
        }
    }

    pub fn sent(&self) -> u32 {
        self.sent
    }

    pub fn acknowledged(&self) -> u32 {
        self.acknowledged
    }

    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// Returns the room for the queue's records.
    pub fn room(&self) -> u32 {
        if self.is_set_aside { 0 } else { self.unsent_slots() }
    }

    pub fn unsent_slots(&self) -> u32 {
        if self.closed { 0 } else { self.capacity - self.sent }
    }

    pub fn is_unused(&self) -> bool {
        self.sent == 0 && self.room() > 0
    }

    pub fn is_finished(&self) -> bool {
        self.unsent_slots() == 0 && self.acknowledged == self.sent
    }

    pub fn uses_any(&self, nodes: &[NodeId]) -> bool {
        self.copies.nodes().any(|node| nodes.contains(&node))
    }

    /// Whether the extent keeps room that new blocks may not use, and that no overwrite has wanted.
    pub fn is_idle_reservation(&self, now: Instant) -> bool {
        self.grade < Grade::NewBlocks
            && !self.has_taken_writes
            && !self.is_set_aside
            && now - self.opened_at > IDLE_RESERVATION_AFTER
    }

    /// Whether the extent holds enough to be left because a node is behind. An extent of `small_slots` would be
    /// merged later.
    pub fn is_worth_sealing(&self, small_slots: u32, now: Instant) -> bool {
        let has_stayed = || self.first_sent_at.is_some_and(|at| now - at >= STAY_WITH_SMALL_EXTENT);
        self.sent >= WORTH_SEALING_SLOTS && (self.sent > small_slots || has_stayed())
    }

    pub fn close(&mut self) {
        self.closed = true;
    }

    /// Returns how many slots may be sent now, given how many the log has `unacknowledged` and `waiting`. A log that has
    /// outgrown the urgent lane pauses for one round trip, so that it can change lanes. Its next extent needs no such pause.
    pub fn choose_lane(&mut self, unacknowledged: u32, waiting: impl FnOnce() -> u32) -> u32 {
        let is_bulk = || {
            let waiting = waiting();
            Lane::for_slots(waiting) == Lane::Bulk || unacknowledged + waiting > MAX_URGENT_IN_FLIGHT_SLOTS
        };
        match self.lane {
            _ if self.sent == self.acknowledged => {
                self.lane = if is_bulk() { Lane::Bulk } else { Lane::Urgent }
            }
            Lane::Urgent if is_bulk() => return 0,
            _ => {}
        }
        self.room()
    }

    /// Gives the entry the next slots of the extent, and returns the first of them.
    pub fn take(&mut self, entry: &Entry, now: Instant) -> Location {
        assert!(entry.count() <= self.room(), "an entry is cut to the room that there is");
        let first = Location::new(self.number, self.sent);
        self.sent += entry.count();
        self.first_sent_at.get_or_insert(now);
        // An extent of a lower grade takes only the writes that are sent again, and will never be filled by others.
        self.has_taken_writes |= self.grade >= Grade::Overwrites && entry.need.is_write();
        first
    }

    pub fn acknowledge(&mut self, slots: u32) {
        self.acknowledged += slots;
        assert!(self.acknowledged <= self.sent, "only what was sent is acknowledged");
    }

    /// Gives up on the appends in flight. If there were any, the extent is closed too.
    pub fn abandon_appends(&mut self) {
        self.closed |= self.sent > self.acknowledged;
        self.sent = self.acknowledged;
    }
}
