//! Decides when the log asks the controller for another extent, and how large it should be. Nothing here does I/O.

use std::time::Duration;

use weir_core::NodeId;
use weir_host::{Backoff, Instant};
use weir_wire::control::{Grade, Purpose, WriteAdmission};

use super::open_extent::Copies;
use super::queue::Queue;
use super::rate::WriteRate;
use super::state::LogState;

/// This is the pause after an opening that was refused, or whose extent took nothing.
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(5), longest: Duration::from_millis(80) };
/// Room for new blocks goes to whoever asks first once a flush has freed it. So for this many retries, the pause stays as short as
/// that of the logs which have only begun to wait.
const EAGER_RETRIES: u32 = 50;
const EAGER_PAUSE: Duration = Duration::from_millis(20);
/// While openings are slow, this many more slots are asked for than are queued. A checkpoint goes ahead of queued
/// writes, and would otherwise leave the last of them waiting for a second opening.
const ROOM_FOR_A_CHECKPOINT: u32 = 32;
/// However slow the controller is, no more room is opened in advance than for this long.
const LONGEST_LEAD: Duration = Duration::from_secs(2);

/// An extent to ask for.
pub struct Request {
    pub delay: Duration,
    pub purpose: Purpose,
    pub slots: u32,
    /// How many of the slots are needed at once.
    pub waiting_slots: u32,
    pub avoid: Vec<NodeId>,
    /// The nodes of the extent before it, if the log is busy or wants an escape.
    pub apart_from: Vec<NodeId>,
    /// The extent is for the checkpoint of a [cut](super::cut) alone.
    pub is_set_aside: bool,
}

/// All that decides what the log asks for.
pub struct Demand<'a, C> {
    pub log: &'a LogState<C>,
    pub queue: &'a Queue,
    pub rate: &'a WriteRate,
    pub write_admission: WriteAdmission,
    /// Whether the cell is short of room, and wants garbage back.
    pub is_under_pressure: bool,
    pub most_slots: u32,
    pub now: Instant,
}

impl<C: Copies> Demand<'_, C> {
    /// Returns what to ask for while no opening is under way.
    pub fn next_extent(&self) -> Option<Request> {
        let Self { log, queue, write_admission, .. } = *self;
        let takes_writes = matches!(write_admission, WriteAdmission::Everything | WriteAdmission::Overwrites);
        let is_held_up = queue.is_held_up(log.current_grade(), write_admission);
        let (gc, trims) = (queue.gc_slots(), queue.trim_slots());
        let writes = if takes_writes { queue.write_slots() } else { 0 };
        let ahead_of_need = || {
            takes_writes
                && log.unacknowledged_slots() > 0
                && !self.is_under_pressure
                && (self.rate.wants_more_than(self.now, log.room_for(Grade::Overwrites), self.most_slots)
                    || (self.wants_escape() && !log.has_way_round(&[])))
        };
        let purpose = match () {
            // An opening for a checkpoint or for trims may be refused for ever, and the writes behind it are owed an
            // answer.
            _ if is_held_up && log.refusals() % 2 == 1 => Purpose::Growth,
            _ if gc > 0 && log.room_for(Grade::Gc) == 0 => Purpose::Gc,
            _ if trims > 0 && log.room_for(Grade::Trims) == 0 => Purpose::Trims,
            _ if is_held_up => Purpose::Growth,
            _ if (writes > 0 && log.room_for(Grade::Overwrites) == 0) || ahead_of_need() => Purpose::Writes,
            _ => return None,
        };
        // The first move after a failure is made at once.
        let retries = log.refusals().max(log.failures().saturating_sub(1));
        let delay = retries.checked_sub(1).map_or(Duration::ZERO, |earlier| BACKOFF.after(earlier));
        let is_eager = purpose == Purpose::Growth && retries <= EAGER_RETRIES;
        let delay = if is_eager { delay.min(EAGER_PAUSE) } else { delay };
        Some(Request { delay, purpose, ..self.for_writes(gc + trims + writes) })
    }

    /// While openings are slow and room is plenty, asks for all that is queued and all that will come meanwhile. The
    /// openings under way will bring `expected_slots`.
    pub fn more_while_slow(&self, opening_time: Duration, expected_slots: u32) -> Option<Request> {
        let Self { log, queue, .. } = *self;
        let queued = queue.gc_slots() + queue.trim_slots() + queue.write_slots();
        if !self.has_ample_room() || log.failures() > 1 || queued + log.unacknowledged_slots() == 0 {
            return None;
        }
        let coming = log.room_for(Grade::Overwrites) + expected_slots;
        let meanwhile = self.rate.slots_in(self.now, opening_time.min(LONGEST_LEAD));
        (coming < queued + ROOM_FOR_A_CHECKPOINT + meanwhile)
            .then(|| self.for_writes(queued.saturating_sub(coming)))
    }

    /// Returns the extent that the log would move to if it gave up on `stragglers`, unless it has one.
    pub fn replacement(&self, stragglers: Vec<NodeId>) -> Option<Request> {
        (self.has_ample_room() && !self.log.has_way_round(&stragglers))
            .then(|| Request { avoid: stragglers, ..self.for_writes(self.log.unacknowledged_slots()) })
    }

    /// Returns an extent for so many slots of a cut's checkpoint.
    pub fn room_for_cut(&self, slots: u32) -> Request {
        let slots = slots.min(self.most_slots);
        Request { purpose: Purpose::Gc, slots, is_set_aside: true, ..self.for_writes(slots) }
    }

    /// Returns the extent that the log will go on in after a cut.
    pub fn successor(&self) -> Request {
        self.for_writes(0)
    }

    /// A busy log or a stream always has its next extent open, and on other nodes. That is its *escape*.
    fn wants_escape(&self) -> bool {
        self.rate.wants_escape(self.now, self.most_slots) && self.has_ample_room()
    }

    fn has_ample_room(&self) -> bool {
        self.write_admission == WriteAdmission::Everything
            && !self.is_under_pressure
            && self.log.refusals() == 0
    }

    fn for_writes(&self, waiting_slots: u32) -> Request {
        let slots = self.rate.extent_slots(self.now, self.most_slots).max(waiting_slots.min(self.most_slots));
        let avoid = self.log.failed_nodes().to_vec();
        let is_fast = self.rate.is_busy() || self.wants_escape();
        Request {
            delay: Duration::ZERO,
            purpose: Purpose::Writes,
            slots,
            waiting_slots,
            avoid,
            apart_from: if is_fast { self.log.last_nodes().to_vec() } else { Vec::new() },
            is_set_aside: false,
        }
    }
}
