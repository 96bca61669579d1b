//! Orders the writes to a shared volume, so that a write whose client has gone cannot land on what that client wrote
//! next. `docs/design/abandoned-writes.md` has the argument.
//!
//! Nothing tells when a write was sent, except that it was after its connection was opened. So a write is refused if
//! another connection has written any of its bytes since then, unless its attachment accepts late writes. A write for an
//! attachment is also dropped once a newer connection of that attachment has written. Writes of the same bytes are
//! carried out in the order in which they are accepted. None of this involves a clock.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;
use std::rc::Rc;

use weir_core::FencingToken;
use weir_host::{Instant, Signal};
use weir_wire::forward::{HoldVolume, WriteSequence, Writer};
use weir_wire::types::writers::AttachmentId;

use super::LastWriters;
use super::held_places::HeldPlaces;
use super::range_locks::{RangeLock, RangeLocks};
use crate::caller::Caller;

/// Once this many connections have repeated a write in one epoch, the repeats of others are refused.
const MAX_REPEATERS: usize = 4096;

pub struct WriteSerializer {
    last_writers: Rc<RefCell<LastWriters>>,
    locks: Rc<RangeLocks>,
    /// The newest connection of each attachment that has written in this epoch. To end an attachment ends the epoch,
    /// so these are no more than the volume has.
    newest: RefCell<BTreeMap<AttachmentId, Rc<Cell<FencingToken>>>>,
    /// The highest number that each connection has repeated. First attempts up to that may be stale ones.
    repeated: RefCell<BTreeMap<FencingToken, NonZeroU64>>,
    places: RefCell<HeldPlaces>,
    places_changed: Signal,
}

pub enum NotQueued {
    Conflict,
    /// Its bytes are kept for another's write, until this time at most.
    HeldUntil(Instant),
    /// It may have been repeated already, so it is taken only as a repeat.
    Overtaken,
}

/// The caller of a write for an attachment. It counts as gone once a newer connection of the attachment has written.
struct AttachedCaller {
    caller: Rc<dyn Caller>,
    fencing_token: FencingToken,
    newest: Rc<Cell<FencingToken>>,
}

impl Caller for AttachedCaller {
    fn has_hung_up(&self) -> bool {
        self.newest.get() > self.fencing_token || self.caller.has_hung_up()
    }
}

fn number_of(writer: Writer) -> Option<NonZeroU64> {
    NonZeroU64::new(*writer.number.get()?)
}

impl WriteSerializer {
    pub fn new(last_writers: Rc<RefCell<LastWriters>>) -> Self {
        Self {
            last_writers,
            locks: Rc::default(),
            newest: RefCell::default(),
            repeated: RefCell::default(),
            places: RefCell::default(),
            places_changed: Signal::default(),
        }
    }

    pub fn sequence(&self) -> WriteSequence {
        self.last_writers.borrow().sequence()
    }

    /// Returns the caller that a write must be carried out for. What older connections of the same attachment have
    /// queued is dropped from now on.
    pub fn caller_for(&self, writer: Writer, caller: Rc<dyn Caller>) -> Rc<dyn Caller> {
        let Some(&attachment) = writer.attachment.get() else { return caller };
        let newest = self.newest.borrow_mut().entry(attachment).or_default().clone();
        newest.update(|newest| newest.max(writer.fencing_token));
        Rc::new(AttachedCaller { caller, fencing_token: writer.fencing_token, newest })
    }

    /// Whether it is certain that no write of any of these bytes has been queued in this epoch.
    pub fn has_accepted_none_of(&self, bytes: &Range<u64>) -> bool {
        self.last_writers.borrow().are_untouched_in_this_epoch(bytes)
    }

    /// Queues a write. The lock must be waited for, and then held until the write is over.
    pub fn enqueue(&self, bytes: Range<u64>, writer: Writer, now: Instant) -> Result<RangeLock, NotQueued> {
        let (number, is_repeat) = (number_of(writer), writer.repeats_since.get().is_some());
        if !is_repeat
            && number.is_some()
            && number <= self.repeated.borrow().get(&writer.fencing_token).copied()
        {
            return Err(NotQueued::Overtaken);
        }
        if let Some(until) = self.must_wait(&bytes, writer, now) {
            return Err(NotQueued::HeldUntil(until));
        }
        let mut places = self.places.borrow_mut();
        if self.may_be_stale(&bytes, writer) || places.in_the_way(writer, &bytes, now).is_some() {
            places.hold(writer, &bytes, now);
            self.places_changed.raise();
            return Err(NotQueued::Conflict);
        }
        self.last_writers.borrow_mut().note(&bytes, writer.fencing_token, number);
        if let Some(number) = number.filter(|_| is_repeat) {
            let mut repeated = self.repeated.borrow_mut();
            repeated
                .entry(writer.fencing_token)
                .and_modify(|last| *last = number.max(*last))
                .or_insert(number);
        }
        if places.leave(writer, &bytes) {
            self.places_changed.raise();
        }
        Ok(self.locks.enqueue(bytes, true))
    }

    pub fn allow_for_cap(&self, refused: &Range<u64>, writer: Writer, now: Instant) {
        self.places.borrow_mut().allow_for_cap(writer, refused, now)
    }

    /// Returns whether others are still ahead.
    pub fn hold_volume(&self, call: HoldVolume, now: Instant) -> bool {
        if call.is_over {
            self.places.borrow_mut().leave_volume(call.attachment, now);
            self.places_changed.raise();
            return false;
        }
        self.places.borrow_mut().hold_volume(call.attachment, now)
    }

    /// Returns once it is worth trying again to queue a write that was to wait `until` some time. It does not watch the clock.
    pub async fn until_turn(&self, bytes: Range<u64>, writer: Writer, asked_at: Instant, until: Instant) {
        self.places_changed.until(|| self.must_wait(&bytes, writer, asked_at) != Some(until)).await;
    }

    /// A write does not wait if it will be refused, nor if its connection is waiting for it in order to be closed.
    fn must_wait(&self, bytes: &Range<u64>, writer: Writer, now: Instant) -> Option<Instant> {
        let mut places = self.places.borrow_mut();
        places
            .in_the_way(writer, bytes, now)
            .filter(|_| !places.has_refused(writer) && !self.may_be_stale(bytes, writer))
    }

    fn may_be_stale(&self, bytes: &Range<u64>, writer: Writer) -> bool {
        let (last_writers, repeated, own) =
            (self.last_writers.borrow(), self.repeated.borrow(), writer.fencing_token);
        let may_repeat = |&since| {
            (repeated.len() < MAX_REPEATERS || repeated.contains_key(&own))
                && number_of(writer)
                    .is_some_and(|number| last_writers.are_untouched_but_by(bytes, own, number, since))
        };
        let is_in_time = match writer.may_be_late.get() {
            Some(()) => !last_writers.is_evicted(own),
            None => last_writers.are_untouched(bytes, own, writer.sequence),
        };
        !(is_in_time && writer.repeats_since.get().is_none_or(may_repeat))
    }
}
