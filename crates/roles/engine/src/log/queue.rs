//! The queue of records that wait for the log, and the rules for which may go next.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_core::Heat;
use weir_core::slot::{self, SLOT_BYTES};
use weir_host::{Instant, Signal};
use weir_wire::control::{Grade, WriteAdmission};

use crate::caller::Caller;
use crate::error::IoError;
use crate::extents::Location;

/// What a run of records asks of the cell's space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// This is for checkpoints, and whatever has been in the log once. It waits behind nothing.
    Gc,
    /// A trim is refused only if it cannot be placed at all, and never waits behind a write.
    Trim,
    /// This trim frees nothing, and makes the volume store its own copy of a part of the map. It counts as new
    /// blocks once overwrites need the room that is left.
    SharedTrim,
    Overwrite,
    /// A client's overwrite, which is refused if its volume is found to have swollen meanwhile. It can then be weighed.
    UnweighedOverwrite,
    NewBlocks,
}

impl Need {
    pub fn unweighed(self) -> Self {
        if self == Need::Overwrite { Need::UnweighedOverwrite } else { self }
    }

    pub(super) fn is_write(self) -> bool {
        matches!(self, Need::Overwrite | Need::UnweighedOverwrite | Need::NewBlocks)
    }

    fn is_ruled_out_by(self, write_admission: WriteAdmission) -> bool {
        match write_admission {
            WriteAdmission::Overwrites => self == Need::NewBlocks,
            WriteAdmission::Nothing => self.is_write(),
            WriteAdmission::Everything | WriteAdmission::Paused => false,
        }
    }
}

/// Why some of a submission's records are not known to be in the log. They are its last ones.
#[derive(Clone, Copy, Debug)]
pub struct AppendError {
    pub cause: IoError,
    pub failed_slots: u32,
}

impl From<AppendError> for IoError {
    fn from(error: AppendError) -> Self {
        error.cause
    }
}

/// One call's records, however the log splits them up.
pub struct Submission {
    /// The records are dropped if this caller hangs up before they are sent.
    pub caller: Option<Rc<dyn Caller>>,
    incomplete_slots: Cell<u32>,
    failure: Cell<Option<AppendError>>,
    /// Where the slots went. It is kept only for the gateway's own records.
    locations: RefCell<Vec<Location>>,
    completed: Signal,
    /// When its last slots were sent, and the longest that a node then took over them.
    pub last_append: Cell<(Instant, Duration)>,
}

impl Submission {
    pub fn new(caller: Option<Rc<dyn Caller>>, slots: u32) -> Rc<Self> {
        Rc::new(Self {
            caller,
            incomplete_slots: Cell::new(slots),
            failure: Cell::default(),
            locations: RefCell::default(),
            completed: Signal::default(),
            last_append: Cell::default(),
        })
    }

    /// Waits until none of its slots is queued or in flight, even if some have failed.
    pub async fn outcome(&self) -> Result<Vec<Location>, AppendError> {
        self.completed.until(|| self.incomplete_slots.get() == 0).await;
        self.failure.get().map_or_else(|| Ok(self.locations.take()), Err)
    }
}

/// Consecutive slots of a submission. Dropping it incomplete fails the submission.
pub struct Entry {
    pub slots: Bytes,
    /// This has the heat of each slot, or is empty.
    pub heat: Vec<Heat>,
    pub need: Need,
    pub submission: Rc<Submission>,
    /// Whether the entry has been in the log. It may then be replayed, so it must not be dropped or overtaken.
    pub was_sent: bool,
}

impl Entry {
    pub fn count(&self) -> u32 {
        slot::count(&self.slots)
    }

    fn split_to(&mut self, count: u32) -> Entry {
        let heat = self.heat.drain(..self.heat.len().min(count as usize)).collect();
        let slots = self.slots.split_to(count as usize * SLOT_BYTES);
        Entry { slots, heat, submission: self.submission.clone(), ..*self }
    }

    pub fn complete(&mut self, outcome: Result<Location, IoError>) {
        let (submission, count) = (&self.submission, self.count());
        match outcome {
            Ok(_) if submission.caller.is_some() => {}
            Ok(first) => submission.locations.borrow_mut().extend((0..count).map(|slot| first.plus(slot))),
            Err(cause) => {
                let first = submission.failure.get().unwrap_or(AppendError { cause, failed_slots: 0 });
                submission
                    .failure
                    .set(Some(AppendError { failed_slots: first.failed_slots + count, ..first }));
            }
        }
        self.slots.clear();
        submission.incomplete_slots.set(submission.incomplete_slots.get() - count);
        submission.completed.raise();
    }

    fn is_abandoned(&self) -> bool {
        !self.was_sent && self.submission.caller.as_ref().is_some_and(|caller| caller.has_hung_up())
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        if !self.slots.is_empty() {
            self.complete(Err(if self.is_abandoned() { IoError::Cancelled } else { IoError::Closed }));
        }
    }
}

#[derive(Default)]
pub struct Queue {
    gc: VecDeque<Entry>,
    trims: VecDeque<Entry>,
    writes: VecDeque<Entry>,
    /// How many of the writes have come since the controller was last asked for room.
    unasked_writes: usize,
    /// No client's record is sent while this is set. Once the lease has run out, an operator may have been told that the
    /// client's right has ended, and the next owner would replay a record that entered the log then.
    pub lacks_lease: bool,
}

/// The extent that the next slots would go to.
#[derive(Clone, Copy)]
pub struct Destination {
    pub grade: Grade,
    pub slots: u32,
}

impl Queue {
    pub fn push(&mut self, entry: Entry) {
        match entry.need {
            Need::Gc => self.gc.push_back(entry),
            Need::Trim | Need::SharedTrim => self.trims.push_back(entry),
            Need::Overwrite | Need::UnweighedOverwrite | Need::NewBlocks => {
                self.writes.push_back(entry);
                self.unasked_writes = self.writes.len().min(self.unasked_writes + 1);
            }
        }
    }

    /// Takes back entries that were sent and not acknowledged. They go first, in the same order.
    pub fn put_back(&mut self, entries: impl DoubleEndedIterator<Item = Entry>) {
        entries.rev().for_each(|entry| self.gc.push_front(entry));
    }

    pub fn gc_slots(&self) -> u32 {
        self.gc.iter().map(Entry::count).sum()
    }

    pub fn trim_slots(&self) -> u32 {
        self.trims.iter().map(Entry::count).sum()
    }

    pub fn write_slots(&self) -> u32 {
        self.writes.iter().map(Entry::count).sum()
    }

    /// Counts the slots that wait, and stops at `most`.
    pub fn slots_up_to(&self, most: u32) -> u32 {
        let entries = self.gc.iter().chain(&self.trims).chain(&self.writes);
        entries.take(most as usize).map(Entry::count).sum::<u32>().min(most)
    }

    pub fn is_empty(&self) -> bool {
        self.gc.is_empty() && self.trims.is_empty() && self.writes.is_empty()
    }

    /// Whether the next write can go on only with the controller's permission.
    pub fn is_held_up(&self, grade: Option<Grade>, write_admission: WriteAdmission) -> bool {
        let has_grant = grade == Some(Grade::NewBlocks) && write_admission != WriteAdmission::Nothing;
        !has_grant && self.writes.front().is_some_and(|write| write.need.is_ruled_out_by(write_admission))
    }

    pub fn note_asking(&mut self) {
        self.unasked_writes = 0;
    }

    /// Fails the writes that the controller's answer rules out. It says nothing of those that came after the
    /// controller was asked.
    pub fn refuse(&mut self, write_admission: WriteAdmission) {
        // Some of the unasked writes may have been sent or dropped since they were counted.
        let asked = self.writes.len().saturating_sub(self.unasked_writes);
        let refused =
            self.writes.range_mut(..asked).filter(|write| write.need.is_ruled_out_by(write_admission));
        refused.for_each(|write| write.complete(Err(IoError::NoSpace)));
        self.writes.retain(|write| write.count() > 0);
    }

    pub fn refuse_unweighed(&mut self) {
        let refused = self.writes.iter_mut().filter(|write| write.need == Need::UnweighedOverwrite);
        refused.for_each(|write| write.complete(Err(IoError::NoSpace)));
        self.writes.retain(|write| write.count() > 0);
    }

    /// Only the controller knows whether they should wait or be refused. They stay ahead of the writes.
    pub fn treat_shared_trims_as_new_blocks(&mut self) {
        for mut trim in std::mem::take(&mut self.trims).into_iter().rev() {
            if trim.need == Need::SharedTrim {
                trim.need = Need::NewBlocks;
                self.writes.push_front(trim);
            } else {
                self.trims.push_front(trim);
            }
        }
    }

    /// Fails the clients' records that wait for an extent of this grade, and those behind them. Records that have been
    /// sent wait for [`Grade::Gc`], and must be beyond the recorded end of every extent that has them.
    pub fn refuse_from(&mut self, grade: Grade) {
        let lanes = [
            (&mut self.gc, Grade::Gc),
            (&mut self.trims, Grade::Trims),
            (&mut self.writes, Grade::Overwrites),
        ];
        for (lane, _) in lanes.into_iter().filter(|&(_, needed)| needed >= grade) {
            let refused = lane.iter_mut().filter(|entry| entry.submission.caller.is_some());
            refused.for_each(|entry| entry.complete(Err(IoError::NoSpace)));
            lane.retain(|entry| entry.count() > 0);
        }
    }

    pub fn drop_abandoned(&mut self) {
        self.trims.retain(|entry| !entry.is_abandoned());
        self.writes.retain(|entry| !entry.is_abandoned());
    }

    /// Takes the next slots that may go into `room`.
    pub fn next(&mut self, room: Option<Destination>, write_admission: WriteAdmission) -> Option<Entry> {
        for lane in [&mut self.gc, &mut self.trims, &mut self.writes] {
            while lane.pop_front_if(|entry| entry.is_abandoned()).is_some() {}
        }
        let room = room.filter(|room| room.slots > 0)?;
        let takes_writes = room.grade >= Grade::Overwrites
            && write_admission != WriteAdmission::Paused
            && !self.is_held_up(Some(room.grade), write_admission);
        let lane = match () {
            _ if !self.gc.is_empty() => &mut self.gc,
            _ if !self.trims.is_empty() && room.grade >= Grade::Trims => &mut self.trims,
            _ if takes_writes => &mut self.writes,
            _ => return None,
        };
        let front =
            lane.front_mut().filter(|front| !self.lacks_lease || front.submission.caller.is_none())?;
        let mut entry =
            if front.count() > room.slots { front.split_to(room.slots) } else { lane.pop_front()? };
        entry.was_sent = true;
        Some(entry)
    }
}
