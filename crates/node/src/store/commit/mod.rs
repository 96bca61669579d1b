//! Group commit. One task puts all waiting appends, the records that have changed and the stamps into one durable write
//! to the journal. Whatever arrives meanwhile makes up the next batch.
//!
//! Where a durable write is slow, a second commit may begin halfway through the first, so that an append does not
//! wait for two whole writes. Commits still end in order, and the second fails if the first does.
//!
//! A full journal holds up appends only. If it has no room even for records, or has failed, they are committed to the
//! spindles' tables instead.

mod finish;
mod plan;

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, LocalBoxFuture, MaybeDone, maybe_done, select, try_join_all};
use tokio::sync::{Mutex, oneshot};
use weir_core::PieceId;
use weir_host::{Instant, Signal};
use weir_wire::node::{Class, Flow, NodeError};

use self::plan::Contents;
use super::append::StagedCall;
use super::append_queue::AppendQueue;
use super::disk::Disk;
use super::{Phase, Store};
use crate::catalog::{BatchStart, EncodedFrame, JournalSlot};
use crate::format::Frames;

/// A commit begins no sooner after one that is still under way. On a device that is quicker than this, the wait is not
/// worth another write.
const MIN_COMMIT_GAP: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct Commits {
    /// Held while commits are under way, and while the journal is being changed in any other way.
    pub lock: Mutex<()>,
    pub membership_is_unlogged: Cell<bool>,
    /// Raised after each commit, and when the journal's device fails or works again.
    pub ended: Signal,
    appends: RefCell<AppendQueue<StagedCall>>,
    /// Slots that compaction has read. Those that the next commit has no room for are dropped.
    moves: RefCell<Vec<(JournalSlot, Bytes)>>,
    /// So are these, and their destages are tried again.
    rewrites: RefCell<Vec<RewriteCopy>>,
    is_asked: Cell<bool>,
    /// Whether the next commit's records will free a segment.
    frees_segments: Cell<bool>,
    work: Signal,
    /// A moving average of how long commits take.
    usual_time: Cell<Duration>,
    begun_count: Cell<u64>,
    ended_count: Cell<u64>,
    last_durable_count: Cell<u64>,
    saved_stamps_revision: Cell<u64>,
    /// Of the last frame that was tried, and of the last that is durable.
    last_sequence: Cell<u64>,
    durable_sequence: Cell<u64>,
    /// The first frame that recovery found and could not be sure of.
    recovered_unconfirmed: Cell<u64>,
    /// The offsets and sizes of frames whose commit failed.
    failed_frames: RefCell<Vec<(u64, usize)>>,
}

/// The last destaged slot of a piece, which must be in the journal while its last page is written again.
pub struct RewriteCopy {
    pub piece: PieceId,
    pub index: u32,
    pub slot: Bytes,
    pub done: oneshot::Sender<()>,
}

/// A commit whose frames are being written.
struct Commit {
    journal: Rc<Disk>,
    frames: Vec<EncodedFrame>,
    contents: Contents,
    /// Its place in the count of commits.
    number: u64,
    began: Instant,
    written: MaybeDone<LocalBoxFuture<'static, io::Result<()>>>,
}

impl Commits {
    pub fn after_recovery(last_sequence: u64, first_unconfirmed: u64) -> Self {
        Self {
            membership_is_unlogged: Cell::new(true),
            last_sequence: Cell::new(last_sequence),
            durable_sequence: Cell::new(last_sequence),
            recovered_unconfirmed: Cell::new(first_unconfirmed),
            ..Self::default()
        }
    }

    pub fn durable_sequence(&self) -> u64 {
        self.durable_sequence.get()
    }

    pub fn is_idle(&self) -> bool {
        self.appends.borrow().is_empty() && self.begun_count.get() == self.ended_count.get()
    }

    pub fn admits(&self, piece: Option<PieceId>) -> bool {
        self.appends.borrow().admits(piece)
    }

    pub fn stage(&self, flow: Flow, call: StagedCall) {
        let (piece, arrived) = (call.staged.piece, call.arrived);
        self.appends.borrow_mut().push(piece, flow, call, arrived);
        self.work.raise();
    }

    pub fn stage_moves(&self, moves: Vec<(JournalSlot, Bytes)>) {
        self.moves.replace(moves);
    }

    pub fn stage_rewrite_copy(&self, copy: RewriteCopy) {
        self.rewrites.borrow_mut().push(copy);
        self.ask();
    }

    pub fn ask(&self) {
        self.is_asked.set(true);
        self.work.raise();
    }

    fn count_beginning(&self) -> u64 {
        self.is_asked.set(false);
        self.begun_count.update(|count| count + 1);
        self.begun_count.get()
    }

    pub fn forget_journal(&self) {
        self.failed_frames.take();
        self.durable_sequence.set(self.last_sequence.get());
    }
}

impl Store {
    /// Returns once all that the catalog knows now is durable. Without the journal, that leaves out the pieces on
    /// spindles that have failed.
    pub(super) async fn commit(&self) -> Result<(), NodeError> {
        let commits = &self.commits;
        let needed = commits.begun_count.get() + 1;
        commits.ask();
        commits
            .ended
            .until(|| commits.ended_count.get() >= needed || self.phase.get() == Phase::Stopped)
            .await;
        if commits.last_durable_count.get() >= needed { Ok(()) } else { Err(NodeError::DiskFailed) }
    }

    pub(super) fn stamps_are_saved(&self) -> bool {
        self.commits.saved_stamps_revision.get() == self.stamps.get().revision
    }

    pub(super) fn journal_is_writable(&self) -> bool {
        self.journal().is_some_and(|journal| journal.permit().is_ok())
    }

    /// Whether the appends that are waiting might wait for ever.
    fn is_journal_stopped(&self) -> bool {
        !self.journal_is_writable()
            || !self.commits.appends.borrow().is_empty() && self.catalog.borrow().journal_is_blocked()
    }

    /// To be called when the journal's device may have failed or come back.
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
            commits.work.until(|| commits.is_asked.get() || self.has_slots_to_log(BatchStart::AtHead)).await;
            let _lock = commits.lock.lock().await;
            let first = self.begin_commit(commits.count_beginning(), BatchStart::AtHead);
            if !self.see_through(first).await {
                let is_durable = self.commit_to_tables().await;
                self.end_commit(commits.begun_count.get(), is_durable);
            }
        }
    }

    /// Ends a commit, and each that begins while another is under way. Returns false if the last of them have failed or
    /// lack some records, in which case they have not been ended.
    async fn see_through(&self, first: Option<Commit>) -> bool {
        let Some(mut commit) = first else { return false };
        loop {
            let mut next = self.begin_next_during(&mut commit).await;
            let is_written = commit.wait(next.as_mut()).await.is_ok();
            let (number, has_all_records) = (commit.number, commit.contents.has_all_records);
            self.note_commit_time(self.host.now() - commit.began);
            if !is_written {
                if let Some(next) = &mut next {
                    let _ = next.wait(None).await;
                }
                next.into_iter().chain([commit]).for_each(|failed| self.undo(failed));
                return false;
            }
            self.apply(commit);
            if !has_all_records {
                return false;
            }
            self.end_commit(number, true);
            let Some(next) = next else { return true };
            commit = next;
        }
    }

    /// Returns None if there is no journal that can take a commit.
    fn begin_commit(&self, number: u64, start: BatchStart) -> Option<Commit> {
        let journal = self.journal()?;
        let device = journal.for_writing(journal.permit().ok()?).ok()?.clone();
        let (batch, contents) = self.next_batch(start)?;
        let frames = batch.encode(Frames(journal.id));
        frames.last().inspect(|frame| self.commits.last_sequence.set(frame.header.sequence));
        let writes: Vec<_> = frames.iter().map(|frame| (frame.offset, frame.parts.clone())).collect();
        let written = async move {
            let write = |(offset, parts)| device.write_durably(Class::Client, offset, parts);
            try_join_all(writes.into_iter().map(write)).await.map(drop)
        };
        let written = maybe_done(written.boxed_local());
        Some(Commit { journal, frames, contents, number, began: self.host.now(), written })
    }

    /// Waits until `commit` has been written, unless an append arrives for which the next can begin before that.
    async fn begin_next_during(&self, commit: &mut Commit) -> Option<Commit> {
        let (commits, Commit { frames, contents, began, written, .. }) = (&self.commits, commit);
        let start = commits.work.until_some(|| {
            let is_due = self.host.now() - *began >= MIN_COMMIT_GAP.max(commits.usual_time.get() / 2);
            let waiting_slots = commits.appends.borrow().slots();
            (is_due && contents.has_all_records)
                .then(|| BatchStart::after(frames, self.catalog.borrow().segments.as_ref()?, waiting_slots))?
                .filter(|&start| self.has_slots_to_log(start))
        });
        let Either::Right((start, _)) = select(written, pin!(start)).await else { return None };
        let next = self.begin_commit(commits.count_beginning(), start);
        Some(next.expect("a journal that has room for appends takes a commit"))
    }

    fn note_commit_time(&self, took: Duration) {
        self.commits.usual_time.update(|usual| (usual * 7 + took) / 8);
        self.commits.appends.borrow_mut().note_commit(took);
    }

    fn end_commit(&self, number: u64, is_durable: bool) {
        if is_durable {
            self.commits.last_durable_count.set(number);
        }
        if self.is_journal_stopped() && number == self.commits.begun_count.get() {
            self.refuse_staged();
        }
        self.tend_journal();
        self.commits.ended_count.set(number);
        self.commits.ended.raise();
    }

    /// The caller holds the lock. Returns whether the stamps, and the records of the spindles that work, are durable.
    pub(super) async fn commit_to_tables(&self) -> bool {
        let (keeper, stamps_revision) = (self.stamp_keeper(), self.stamps.get().revision);
        let released = std::mem::take(&mut self.catalog.borrow_mut().unsaved.released);
        let saved = self.checkpoint_all(Class::Client).await;
        let (free, kept) = released.into_iter().partition(|(spindle, _)| saved.contains(spindle));
        let mut catalog = self.catalog.borrow_mut();
        catalog.release_slots(free);
        catalog.unsaved.released.extend::<Vec<_>>(kept);
        catalog.prune_unlogged();
        let is_durable = keeper.is_some_and(|keeper| saved.contains(&keeper));
        if is_durable {
            self.commits.saved_stamps_revision.set(stamps_revision);
        }
        is_durable
    }
}

impl Commit {
    /// Returns the outcome of its writes. Those of the `next` commit go on meanwhile.
    async fn wait(&mut self, next: Option<&mut Commit>) -> io::Result<()> {
        if let Some(next) = next {
            select(&mut next.written, &mut self.written).await;
        }
        (&mut self.written).await;
        Pin::new(&mut self.written).take_output().expect("a commit is waited for once")
    }
}
