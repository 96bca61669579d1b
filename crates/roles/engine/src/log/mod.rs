//! A volume's log: what its records are, how they get onto nodes, and where it ends after a crash.
//!
//! A record is acknowledged once it, and all before it, is durable on every copy. Whoever drives the [`Writer`]
//! enters it in the map at that moment, so the map always equals a replay of a prefix of the log.
//!
//! The decisions do no I/O: [`state`] places and acknowledges records, [`demand`] says which extents to ask for,
//! [`lateness`] and [`patience`] when to leave a node, and [`cut`] where a snapshot ends. The [`Writer`] carries them out.

mod checkpointed;
mod copy;
mod cut;
mod demand;
mod lateness;
mod loss;
mod open_extent;
mod openings;
mod patience;
mod queue;
mod rate;
mod remainder;
mod replicas;
mod sealer;
mod signed_tail;
mod state;
mod takeover;
mod writer;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
pub use checkpointed::checkpointed_slots;
use copy::OpenCopy;
pub use cut::{CutAttempt, Goal, NoRoom, Order};
pub use loss::Loss;
pub use queue::{AppendError, Need};
use queue::{Entry, Queue, Submission};
use rate::WriteRate;
pub use remainder::Remainder;
pub use takeover::{Ended, end_extent};
use weir_core::{ExtentNumber, Heat, slot};
use weir_host::{Host, Instant, Signal};
use weir_wire::types::slow::Stage;
pub use writer::{Event, Writer};

use crate::caller::Caller;
use crate::extents::Location;
use crate::stopwatch;

/// No more slots than this are sent and unacknowledged at once.
pub const WINDOW_SLOTS: u32 = 4096;

/// The log as the rest of a volume sees it. The [`Writer`] has the open extents.
pub struct Log {
    host: Host,
    /// When a client last submitted a record.
    written_at: Cell<Instant>,
    /// This is `None` once the volume has closed.
    queue: RefCell<Option<Queue>>,
    /// Every record before this is in the map, and none after it.
    applied: Cell<Location>,
    unacknowledged_slots: Cell<u32>,
    rate: RefCell<WriteRate>,
    open_extents: Cell<usize>,
    has_nowhere_to_go: Cell<bool>,
    /// The open extents should be sealed as soon as nothing is in flight.
    wants_to_quiesce: Cell<bool>,
    /// These open extents should take no more records, even while the log is busy.
    to_close: RefCell<Vec<ExtentNumber>>,
    to_seal: RefCell<Vec<(ExtentNumber, u32)>>,
    cut: cut::OrderSlot,
    for_writer: Signal,
    for_sealer: Signal,
    sealed: Signal,
}

impl Log {
    pub fn new(host: &Host) -> Self {
        Self {
            host: host.clone(),
            written_at: host.now().into(),
            queue: RefCell::new(Some(Queue::default())),
            applied: Cell::new(Location::ORIGIN),
            unacknowledged_slots: Cell::new(0),
            rate: RefCell::default(),
            open_extents: Cell::new(0),
            has_nowhere_to_go: Cell::new(false),
            wants_to_quiesce: Cell::new(false),
            to_close: RefCell::default(),
            to_seal: RefCell::default(),
            cut: cut::OrderSlot::default(),
            for_writer: Signal::default(),
            for_sealer: Signal::default(),
            sealed: Signal::default(),
        }
    }

    /// Appends records, and returns once they are durable and in the map. The leaves of a trim must be pinned until
    /// then. Without a `caller` the records are the gateway's own, and their locations are returned.
    pub async fn append(
        &self,
        slots: Bytes,
        heat: Vec<Heat>,
        need: Need,
        caller: Option<Rc<dyn Caller>>,
    ) -> Result<Vec<Location>, AppendError> {
        let submission = Submission::new(caller, slot::count(&slots));
        if !slots.is_empty() {
            let entry = Entry { slots, heat, need, submission: submission.clone(), was_sent: false };
            // If the log has closed, the entry is dropped, which fails the submission.
            if let Some(queue) = self.queue.borrow_mut().as_mut() {
                queue.push(entry);
            }
            self.for_writer.raise();
        }
        let outcome = submission.outcome().await;
        let (sent_at, at_node) = submission.last_append.get();
        stopwatch::lap(Stage::Queue, sent_at);
        stopwatch::lap_at_node(&self.host, Stage::Flash, at_node);
        outcome
    }

    /// Notes that a client is about to append, so that the volume is not at rest.
    pub fn note_client_write(&self) {
        self.written_at.set(self.host.now());
    }

    /// Notes that the next append holds so many small writes.
    pub fn note_group(&self, writes: usize) {
        self.rate.borrow_mut().note_group(writes);
    }

    pub fn applied(&self) -> Location {
        self.applied.get()
    }

    /// Declares that no record will ever again be put in an extent below `next`.
    pub fn skip_to(&self, next: ExtentNumber) {
        self.applied.set(self.applied.get().max(Location::new(next, 0)));
    }

    /// Whether every record that was submitted is in the map or has failed.
    pub fn is_quiet(&self) -> bool {
        self.unacknowledged_slots.get() == 0 && self.queue.borrow().as_ref().is_none_or(Queue::is_empty)
    }

    /// Returns how many slots the log would take in `period`, at its recent rate.
    pub fn slots_in(&self, period: Duration) -> u32 {
        self.rate.borrow().slots_in(self.host.now(), period)
    }

    pub fn is_stream(&self) -> bool {
        self.rate.borrow().is_stream(self.host.now())
    }

    /// Says how much the log may keep open, if the cell is crowded.
    pub fn set_affordable_slots(&self, slots: Option<u32>) {
        self.rate.borrow_mut().set_affordable_slots(slots);
    }

    /// Returns how long it is since a client last submitted a record.
    pub fn unwritten_for(&self) -> Duration {
        self.host.now() - self.written_at.get()
    }

    /// Whether the controller has given up on placing an extent for it, and has placed none since.
    pub fn has_nowhere_to_go(&self) -> bool {
        self.has_nowhere_to_go.get()
    }

    pub fn has_open_extents(&self) -> bool {
        self.open_extents.get() > 0
    }

    /// Makes the writer look again at the cell's space and nodes.
    pub fn wake_writer(&self) {
        self.for_writer.raise();
    }

    /// Fails the queued records of callers that have gone, even while the queue does not move.
    pub fn drop_abandoned(&self) {
        if let Some(queue) = self.queue.borrow_mut().as_mut() {
            queue.drop_abandoned();
        }
    }

    /// Asks for the open extents to be sealed. No other is opened until the next record.
    pub fn quiesce(&self) {
        self.wants_to_quiesce.set(true);
        self.wake_writer();
    }

    /// Asks for an open extent to be sealed, even though it has room.
    pub fn move_on_from(&self, extent: ExtentNumber) {
        self.to_close.borrow_mut().push(extent);
        self.wake_writer();
    }

    pub async fn all_sealed(&self) {
        self.sealed.until(|| !self.has_open_extents() && self.to_seal.borrow().is_empty()).await;
    }

    /// Waits until the controller has sealed every extent below `cut` that the log has finished with.
    pub async fn sealed_below(&self, cut: ExtentNumber) {
        self.sealed.until(|| self.to_seal.borrow().iter().all(|&(number, _)| number >= cut)).await;
    }

    /// Fails every record that is queued, and every one that comes later.
    pub fn close(&self) {
        self.queue.take();
    }
}
