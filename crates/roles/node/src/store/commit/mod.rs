//! Group commit. One task puts all waiting appends, the records that have changed and the metadata versions into one durable write
//! to the journal. Whatever arrives meanwhile makes up the next batch.
//!
//! A full journal holds up appends only. If it has no room even for records, or has failed, they are committed to the
//! spindles' tables instead.

mod finish;
mod gathering;
mod outdated;
mod plan;
mod receipt;
mod secret;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::task::Poll;

use bytes::Bytes;
use futures::future::{join, join_all};
pub use gathering::Gathering;
pub use receipt::NextPlaces;
use receipt::Receipts;
use tokio::sync::{Mutex, oneshot};
use weir_core::PieceId;
use weir_device::Alarm;
use weir_device::Device;
use weir_host::{Instant, Signal};
use weir_wire::node::{Class, Flow, NodeError};

use super::append::{AppendResponder, Staged, StagedCall};
use super::append_queue::AppendQueue;
use super::disk::Disk;
use super::{Phase, Store};
use crate::catalog::{EncodedFrame, JournalSlot};
use crate::format::Landmark;

#[derive(Default)]
pub struct Commits {
    /// This is held during a commit, and while the journal is being changed in any other way.
    pub lock: Mutex<()>,
    pub membership_is_unlogged: Cell<bool>,
    /// This is raised after each commit, and when the journal's device fails or works again.
    pub ended: Signal,
    appends: RefCell<AppendQueue<StagedCall>>,
    /// Slots that compaction has read. Those that the next commit has no room for are dropped.
    moves: RefCell<Vec<(JournalSlot, Bytes)>>,
    /// Copies that destages are waiting for. Those that the next commit has no room for are dropped, and
    /// their destages are tried again.
    rewrites: RefCell<Vec<RewriteCopy>>,
    is_asked: Cell<bool>,
    /// Whether background work wants a commit. On a busy node it waits for the next one, as appends do.
    is_wanted: Cell<bool>,
    /// Whether the next commit's records will free a segment.
    frees_segments: Cell<bool>,
    work: Signal,
    begun_count: Cell<u64>,
    ended_count: Cell<u64>,
    last_durable_count: Cell<u64>,
    /// The last commit that went to the tables, which have looked at their labels by then.
    last_count_in_tables: Cell<u64>,
    saved_metadata_versions_revision: Cell<u64>,
    /// The sequence of the last frame that was attempted. `durable_sequence` is that of the last durable one.
    last_sequence: Cell<u64>,
    durable_sequence: Cell<u64>,
    /// The first frame that recovery found and that may not be durable.
    recovered_unconfirmed: Cell<u64>,
    /// The offsets and sizes of frames whose commit failed.
    failed_frames: RefCell<Vec<(u64, usize)>>,
    /// Whether new frames are marked by the secret of the journal's device.
    uses_secret: Cell<bool>,
    receipts: Receipts,
    /// The journal's fill as the devices know it, and since when.
    told_fill: Cell<(f32, Instant)>,
}

/// The last destaged slot of a piece, which must be in the journal while its last page is written again.
pub struct RewriteCopy {
    pub piece: PieceId,
    pub index: u32,
    pub slot: Bytes,
    pub done: oneshot::Sender<()>,
}

impl Commits {
    pub fn after_recovery(
        last_sequence: u64,
        first_unconfirmed: u64,
        uses_secret: bool,
        next_places: NextPlaces,
    ) -> Self {
        Self {
            receipts: Receipts::beginning_at(next_places),
            uses_secret: Cell::new(uses_secret),
            membership_is_unlogged: Cell::new(true),
            // The gap tells the next recovery that the frames before it may be torn.
            last_sequence: Cell::new(last_sequence + 1),
            durable_sequence: Cell::new(last_sequence),
            recovered_unconfirmed: Cell::new(first_unconfirmed),
            ..Self::default()
        }
    }

    pub fn durable_sequence(&self) -> u64 {
        self.durable_sequence.get()
    }

    /// How many frames after the last durable one are being written, or have failed.
    pub fn uncertain_frames(&self) -> u32 {
        (self.last_sequence.get() - self.durable_sequence.get()) as u32
    }

    /// Keeps new frames from getting a sequence that a table claims to have overtaken.
    pub fn skip_to(&self, sequence: u64) {
        self.last_sequence.update(|last| last.max(sequence));
    }

    pub fn ended_count(&self) -> u64 {
        self.ended_count.get()
    }

    pub fn is_idle(&self) -> bool {
        self.appends.borrow().is_empty() && self.begun_count.get() == self.ended_count.get()
    }

    pub fn admits(&self, piece: Option<PieceId>) -> bool {
        self.appends.borrow().admits(piece)
    }

    pub fn stage(&self, flow: Flow, staged: Staged, responder: AppendResponder, now: Instant) {
        let mut appends = self.appends.borrow_mut();
        let (piece, was_empty, held_until) = (staged.piece, appends.is_empty(), appends.held_until(now));
        appends.push(
            piece,
            flow,
            StagedCall { staged, responder, arrived: now, held_until: held_until.unwrap_or(now) },
            now,
        );
        if was_empty || held_until.is_none() || appends.held_until(now).is_none() {
            self.work.raise();
        }
    }

    pub fn stage_moves(&self, moves: Vec<(JournalSlot, Bytes)>) {
        self.moves.replace(moves);
    }

    pub fn stage_rewrite_copy(&self, copy: RewriteCopy) {
        self.rewrites.borrow_mut().push(copy);
        self.want();
    }

    pub fn ask(&self) {
        self.is_asked.set(true);
        self.work.raise();
    }

    pub fn want(&self) {
        self.is_wanted.set(true);
        self.work.raise();
    }

    pub fn forget_journal(&self) {
        self.failed_frames.take();
        self.uses_secret.set(false);
        self.receipts.forget_journal();
        self.durable_sequence.set(self.last_sequence.get());
    }
}

impl Store {
    /// Returns once all that the catalog knows now is durable. Without the journal, that leaves out the pieces on
    /// spindles that have failed.
    pub(super) async fn commit(&self) -> Result<(), NodeError> {
        self.commits.ask();
        self.commit_in_turn().await
    }

    /// Does the same without hurrying a node that is gathering appends.
    pub(super) async fn commit_in_turn(&self) -> Result<(), NodeError> {
        let commits = &self.commits;
        loop {
            let needed = commits.begun_count.get() + 1;
            commits.want();
            let has_ended = || commits.ended_count.get() >= needed || self.phase.get() == Phase::Stopped;
            commits.ended.until(has_ended).await;
            if commits.last_durable_count.get() < needed {
                return Err(NodeError::DiskFailed);
            }
            // If the journal has turned out to be another disk, the next commit goes to the tables.
            if commits.last_count_in_tables.get() >= needed || self.confirm_journal().await {
                return Ok(());
            }
        }
    }

    /// Returns whether the commits so far have gone to the journal's own disk.
    async fn confirm_journal(&self) -> bool {
        let Some(journal) = self.journal() else { return false };
        match journal.permit().and_then(|permit| journal.for_writing(permit)) {
            Ok(device) => device.confirm_label(Class::Client).await.is_ok(),
            Err(_) => false,
        }
    }

    pub(super) async fn save_metadata_versions(&self) -> Result<(), NodeError> {
        if self.metadata_versions_are_saved() && self.confirm_journal().await {
            return Ok(());
        }
        self.commit().await
    }

    pub(super) fn metadata_versions_are_saved(&self) -> bool {
        self.commits.saved_metadata_versions_revision.get() == self.metadata_versions.get().revision
    }

    pub(super) fn journal_is_writable(&self) -> bool {
        self.journal().is_some_and(|journal| journal.permit().is_ok())
    }

    /// Whether the appends that are waiting might wait for ever.
    fn is_journal_stopped(&self) -> bool {
        !self.journal_is_writable()
            || !self.commits.appends.borrow().is_empty() && self.catalog.borrow().journal_is_blocked()
    }

    /// Call this when the journal's device may have failed or come back.
    pub(super) fn journal_changed(&self) {
        // A commit that is under way does this itself when it ends.
        if self.is_journal_stopped() && self.commits.lock.try_lock().is_ok() {
            self.refuse_staged();
        }
        self.commits.work.raise();
        self.commits.ended.raise();
    }

    pub(super) async fn commit_for_ever(self: Rc<Self>) {
        let commits = &self.commits;
        loop {
            self.next_commit_is_due().await;
            let _lock = commits.lock.lock().await;
            self.begin_using_secret().await;
            self.erase_outdated_segments().await;
            commits.is_asked.set(false);
            commits.is_wanted.set(false);
            commits.begun_count.update(|count| count + 1);
            if self.commit_to_journal().await {
                commits.last_durable_count.set(commits.begun_count.get());
            } else if self.commit_to_tables().await {
                commits.last_durable_count.set(commits.begun_count.get());
                commits.last_count_in_tables.set(commits.begun_count.get());
            }
            if self.is_journal_stopped() {
                self.refuse_staged();
            }
            self.maintain_journal();
            commits.ended_count.set(commits.begun_count.get());
            commits.ended.raise();
        }
    }

    async fn next_commit_is_due(&self) {
        let (commits, mut alarm) = (&self.commits, Alarm::default());
        poll_fn(|cx| {
            let appends = commits.appends.borrow();
            let is_wanted = commits.is_wanted.get();
            let held_until = appends.held_until(self.host.now()).filter(|_| is_wanted || !appends.is_empty());
            if commits.is_asked.get() || held_until.is_none() && (is_wanted || self.has_slots_to_log()) {
                return Poll::Ready(());
            }
            commits.work.register(cx);
            alarm.set(&self.host, held_until, cx);
            Poll::Pending
        })
        .await
    }

    /// Writes one batch to the journal, and returns whether the metadata versions and all records are
    /// durable.
    async fn commit_to_journal(&self) -> bool {
        let Some(journal) = self.journal() else { return false };
        let Ok(device) = journal.permit().and_then(|permit| journal.for_writing(permit)) else {
            return false;
        };
        let mark = self.mark_of(&journal);
        let Some((batch, contents)) = self.next_batch() else { return false };
        let (frames, began) = (batch.encode(mark), self.host.now());
        frames.last().inspect(|frame| self.commits.last_sequence.set(frame.header.sequence));
        let outcome = self.host.promptly(self.write_frames(&journal, device, &frames)).await;
        let bytes = frames.iter().map(|frame| frame.bytes).sum();
        self.commits.appends.borrow_mut().note_write(bytes, self.host.now() - began);
        if outcome.is_err() {
            self.undo(&frames, contents);
            return false;
        }
        if let Some(last) = frames.last() {
            journal.landmark.set(Landmark::of(mark, last.offset, &last.parts[0]));
        }
        let has_all_records = contents.has_all_records;
        self.apply(&journal, &frames, contents);
        has_all_records
    }

    async fn write_frames(&self, journal: &Disk, device: &Device, frames: &[EncodedFrame]) -> io::Result<()> {
        let write =
            |frame: &EncodedFrame, offset| device.write_durably(Class::Client, offset, frame.parts.clone());
        match frames {
            [only] if only.has_twin() => {
                let places = &self.commits.receipts.next_places;
                let geometry = journal.flash_geometry().expect("a journal is on flash");
                let twin_offset = geometry.twin_offset(places.get().twin);
                let (frame, twin) = join(write(only, only.offset), write(only, twin_offset)).await;
                let both = frame.and(twin);
                match both {
                    Ok(()) => places.update(|next| NextPlaces { twin: 1 - next.twin, ..next }),
                    Err(_) => self.commits.failed_frames.borrow_mut().push((twin_offset, only.bytes)),
                }
                both
            }
            [only] => write(only, only.offset).await,
            _ => join_all(frames.iter().map(|frame| write(frame, frame.offset))).await.into_iter().collect(),
        }
    }

    /// Commits by a checkpoint of every table. The caller must hold the lock. Returns whether the metadata
    /// versions, and the records of the spindles that work, are durable.
    pub(super) async fn commit_to_tables(&self) -> bool {
        let (metadata_versions_device, metadata_versions_revision) =
            (self.metadata_versions_device(), self.metadata_versions.get().revision);
        let released = std::mem::take(&mut self.catalog.borrow_mut().unsaved.released);
        let saved = self.checkpoint_all(Class::Client).await;
        let (free, kept) = released.into_iter().partition(|(spindle, _)| saved.contains(spindle));
        let mut catalog = self.catalog.borrow_mut();
        catalog.release_slots(free);
        catalog.unsaved.released.extend::<Vec<_>>(kept);
        catalog.prune_unlogged();
        let is_durable = metadata_versions_device.is_some_and(|device| saved.contains(&device));
        if is_durable {
            self.commits.saved_metadata_versions_revision.set(metadata_versions_revision);
        }
        is_durable
    }
}
