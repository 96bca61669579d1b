//! Group commit. One task puts all waiting appends, the records that have changed and the stamps into one durable write
//! to the journal. Whatever arrives meanwhile makes up the next batch.
//!
//! A full journal holds up appends only. If it has no room even for records, or has failed, they are committed to the
//! spindles' tables instead.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::future::join_all;
use tokio::sync::{Mutex, oneshot};
use weir_core::PieceId;
use weir_core::slot::{self, SLOT_BYTES};
use weir_device::Device;
use weir_host::Signal;
use weir_wire::node::{Appended, Class, Flow, NodeError};

use super::append::{Staged, StagedCall};
use super::append_queue::{AppendQueue, Room};
use super::disk::Disk;
use super::health::zeros;
use super::{Phase, Store};
use crate::catalog::{
    Batch, Catalog, EncodedFrame, JournalSlot, RESERVE_FOR_COMPACTION, RESERVE_FROM_APPENDS, Segments,
};
use crate::format::{Address, DeviceId, Frames, JournalHeader, SegmentContents};

/// Client reads of flash queue behind a batch, so it is kept to a few milliseconds. With less, a device whose syncs
/// have slowed to 30 ms could not keep up with a large node's appends.
const MAX_BATCH_SLOTS: u32 = 1024;

#[derive(Default)]
pub struct Commits {
    /// Held during a commit, and while the journal is being changed in any other way.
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

/// What a batch holds. Its runs are the moves and the copies for rewrites, of one slot each, and then the appended ones.
#[derive(Default)]
struct Contents {
    has_all_records: bool,
    has_membership: bool,
    records: Vec<(PieceId, DeviceId)>,
    released: Vec<(DeviceId, Address)>,
    moves: Vec<Address>,
    rewrites: Vec<oneshot::Sender<()>>,
    /// The calls whose last slot is in this batch or an earlier one.
    calls: Vec<StagedCall>,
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

    pub fn has_appends(&self) -> bool {
        !self.appends.borrow().is_empty()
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
            || self.commits.has_appends() && self.catalog.borrow().journal_is_blocked()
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

    pub(super) fn refuse_staged(&self) {
        self.commits.moves.take();
        self.commits.rewrites.take();
        let calls = self.commits.appends.borrow_mut().take_all();
        self.refuse(calls);
        self.commits.ended.raise();
    }

    /// Makes sure that recovery will not find the frames of a commit that failed. They may be readable without being
    /// durable.
    pub(super) async fn erase_failed_frames(&self, disk: &Disk, device: &Device) -> io::Result<()> {
        let _no_commit = self.commits.lock.lock().await;
        if self.membership.borrow().journal == Some(disk.id) {
            let frames = self.commits.failed_frames.borrow().clone();
            for (offset, bytes) in frames {
                device.write_durably(Class::Client, offset, vec![zeros(bytes)]).await?;
            }
            self.commits.failed_frames.take();
        }
        Ok(())
    }

    pub(super) async fn commit_for_ever(self: Rc<Self>) {
        let commits = &self.commits;
        loop {
            commits.work.until(|| commits.is_asked.get() || self.has_slots_to_log()).await;
            let _lock = commits.lock.lock().await;
            commits.is_asked.set(false);
            commits.begun_count.update(|count| count + 1);
            if self.commit_to_journal().await || self.commit_to_tables().await {
                commits.last_durable_count.set(commits.begun_count.get());
            }
            if self.is_journal_stopped() {
                self.refuse_staged();
            }
            self.tend_journal();
            commits.ended_count.set(commits.begun_count.get());
            commits.ended.raise();
        }
    }

    /// The caller holds the lock. Returns whether the stamps, and the records of the spindles that work, are durable.
    pub(super) async fn commit_to_tables(&self) -> bool {
        let (keeper, stamps_revision) = (self.stamp_keeper(), self.stamps.get().revision);
        let released = std::mem::take(&mut self.catalog.borrow_mut().unsaved.released);
        let saved = self.checkpoint_all(Class::Client).await;
        let (free, kept) = released.into_iter().partition(|(spindle, _)| saved.contains(spindle));
        let mut catalog = self.catalog.borrow_mut();
        release(&mut catalog, free);
        catalog.unsaved.released.extend::<Vec<_>>(kept);
        catalog.prune_unlogged();
        let is_durable = keeper.is_some_and(|keeper| saved.contains(&keeper));
        if is_durable {
            self.commits.saved_stamps_revision.set(stamps_revision);
        }
        is_durable
    }

    fn has_slots_to_log(&self) -> bool {
        let (commits, catalog) = (&self.commits, self.catalog.borrow());
        let Some(segments) = &catalog.segments else { return false };
        commits.appends.borrow().can_go_on(Self::room_in(segments), self.host.now())
            && self.journal_is_writable()
    }

    /// Returns whether the stamps and all records are durable.
    async fn commit_to_journal(&self) -> bool {
        let Some(journal) = self.journal() else { return false };
        let Ok(permit) = journal.permit() else { return false };
        let stamps_revision = self.stamps.get().revision;
        let Some((batch, contents)) = self.next_batch() else { return false };
        let encoded = batch.encode(Frames(journal.id));
        encoded.last().inspect(|frame| self.commits.last_sequence.set(frame.header.sequence));

        let write = async |frame: &EncodedFrame| {
            journal.for_writing(permit)?.write_durably(Class::Client, frame.offset, frame.parts.clone()).await
        };
        let began = self.host.now();
        let outcomes = join_all(encoded.iter().map(write)).await;
        self.commits.appends.borrow_mut().note_commit(self.host.now() - began);
        if outcomes.iter().any(Result::is_err) {
            self.commits.failed_frames.borrow_mut().extend(encoded.iter().map(|it| (it.offset, it.bytes)));
            self.undo(contents);
            return false;
        }

        if let Some(frame) = encoded.last() {
            self.commits.durable_sequence.set(frame.header.sequence);
            self.commits.saved_stamps_revision.set(stamps_revision);
        }
        let has_all_records = contents.has_all_records;
        self.apply(&journal, &encoded, contents);
        has_all_records
    }

    /// Returns None if the room that is left must be kept for compaction.
    fn next_batch(&self) -> Option<(Batch, Contents)> {
        let (commits, mut catalog) = (&self.commits, self.catalog.borrow_mut());
        let (moves, rewrites) = (commits.moves.take(), commits.rewrites.take());
        let segments = catalog.segments.as_ref()?;
        if !commits.frees_segments.take()
            && moves.is_empty()
            && segments.free().len() < RESERVE_FOR_COMPACTION
        {
            return None;
        }
        let sequence = commits.last_sequence.get() + 1;
        let is_confirmed = self.unconfirmed_slots.borrow().is_empty();
        let first_unconfirmed = if is_confirmed { sequence } else { commits.recovered_unconfirmed.get() };
        let header =
            JournalHeader { sequence, first_unconfirmed, stamps: self.stamps.get(), ..Default::default() };
        let (mut batch, mut contents) = (Batch::new(segments, header), Contents::default());
        let room = Self::room_in(segments);

        self.add_records(&mut catalog, &mut batch, &mut contents);
        for (JournalSlot { address, piece, index }, slot) in moves {
            let is_live = catalog.backlog.address(piece, index) == Some(address);
            if is_live && batch.push_slots(piece, index, &slot, 0) == 1 {
                contents.moves.push(address);
            }
        }
        // The other slots depend on records: that their piece exists, or that it is being rewritten.
        if contents.has_all_records {
            for RewriteCopy { piece, index, slot, done } in rewrites {
                if batch.push_slots(piece, index, &slot, RESERVE_FOR_COMPACTION) == 1 {
                    contents.rewrites.push(done);
                }
            }
            contents.calls = self.add_appends(&catalog, room, &mut batch);
        }
        Some((batch, contents))
    }

    fn add_records(&self, catalog: &mut Catalog, batch: &mut Batch, contents: &mut Contents) {
        let unlogged = &self.commits.membership_is_unlogged;
        contents.has_membership = unlogged.get() && batch.push_membership(&self.membership.borrow());
        unlogged.update(|is_unlogged| is_unlogged && !contents.has_membership);
        while let Some((&piece, &spindle)) = catalog.unsaved.unlogged.first_key_value()
            && batch.push_change(spindle, catalog.change_of(piece, spindle))
        {
            contents.records.extend(catalog.unsaved.unlogged.pop_first());
        }
        contents.has_all_records = !unlogged.get()
            && catalog.unsaved.unlogged.is_empty()
            && (self.stamps_are_saved() || batch.push_stamps());
        if contents.has_all_records {
            contents.released = std::mem::take(&mut catalog.unsaved.released);
        }
    }

    /// An append that is larger than the room there is goes in over several batches.
    fn add_appends(&self, catalog: &Catalog, room: Room, batch: &mut Batch) -> Vec<StagedCall> {
        self.commits.appends.borrow_mut().fill_batch(
            room,
            self.host.now(),
            |StagedCall { staged, .. }, most| {
                // Even a call without slots waits for a real write, which is the point of a probe.
                if !batch.push_stamps() {
                    return false;
                }
                let mut taken = staged.indices.len() as u32;
                if let Some(piece) = staged.piece.filter(|_| is_wanted(catalog, staged)) {
                    let slots = slot::slice(&staged.slots, 0, taken.min(most));
                    taken = batch.push_slots(piece, staged.indices.start, &slots, RESERVE_FROM_APPENDS);
                    staged.slots.advance(taken as usize * SLOT_BYTES);
                }
                staged.indices.start += taken;
                true
            },
        )
    }

    fn room_in(segments: &Segments) -> Room {
        Room {
            batch_slots: MAX_BATCH_SLOTS,
            free_slots: segments.room_for_appends(),
            limit_slots: segments.nominal_slots(),
        }
    }

    fn apply(&self, journal: &Rc<Disk>, frames: &[EncodedFrame], contents: Contents) {
        let (mut catalog, now) = (self.catalog.borrow_mut(), self.host.now());
        release(&mut catalog, contents.released);
        let (mut moves, mut rewrites) = (contents.moves.into_iter(), contents.rewrites.into_iter());
        for frame in frames {
            if let Some(closed) = catalog.frame_written(frame) {
                self.write_summary(journal, closed.segment, closed.contents);
            }
            for (run, address, slots) in frame.runs() {
                let slot = JournalSlot { address, piece: run.piece, index: run.first };
                if let Some(from) = moves.next() {
                    catalog.moved(from, slot);
                } else if let Some(done) = rewrites.next() {
                    if catalog.copied_for_rewrite(slot, now) {
                        let _ = done.send(());
                    }
                } else {
                    catalog.appended(run, address, slots, now);
                }
            }
        }
        for StagedCall { staged, appender, arrived } in contents.calls {
            appender.reply(if is_wanted(&catalog, &staged) {
                Ok(Appended { room: catalog.journal_room(), took: now - arrived })
            } else {
                Err(NodeError::Closed)
            });
        }
    }

    /// Puts back what a failed commit had taken, and refuses every append, since later ones would leave a gap.
    fn undo(&self, contents: Contents) {
        let mut catalog = self.catalog.borrow_mut();
        let newer = std::mem::replace(&mut catalog.unsaved.unlogged, BTreeMap::from_iter(contents.records));
        catalog.unsaved.unlogged.extend(newer);
        catalog.unsaved.released.extend(contents.released);
        drop(catalog);
        self.commits.membership_is_unlogged.update(|is_unlogged| is_unlogged || contents.has_membership);
        self.refuse(contents.calls);
        self.refuse_staged();
    }

    fn refuse(&self, calls: Vec<StagedCall>) {
        for StagedCall { staged, appender, .. } in calls {
            staged.piece.inspect(|&piece| self.catalog.borrow_mut().abandon_appends(piece));
            appender.reply(Err(NodeError::DiskFailed));
        }
    }

    /// A summary only saves time, so nobody waits for it. Recovery scans a segment that lacks one.
    fn write_summary(&self, journal: &Rc<Disk>, segment: u32, contents: SegmentContents) {
        let Some(geometry) = journal.flash_geometry().filter(|geometry| geometry.summary_bytes > 0) else {
            return;
        };
        let (journal, summary) = (journal.clone(), Frames(journal.id).encode(&contents));
        if summary.len() <= geometry.summary_bytes {
            self.host.spawn(async move {
                if let Ok(device) = journal.permit().and_then(|permit| journal.for_writing(permit)) {
                    let _ = device
                        .write_durably(Class::Destage, geometry.segment_offset(segment), vec![summary])
                        .await;
                }
            });
        }
    }

    /// After a commit, frees segments and starts the work that will free more.
    fn tend_journal(&self) {
        let mut catalog = self.catalog.borrow_mut();
        let (has_relog, relogs_membership) = catalog.reclaim_segments();
        self.commits.membership_is_unlogged.update(|is_unlogged| is_unlogged || relogs_membership);
        let Some(segments) = &catalog.segments else { return };
        let has_room = !segments.free().is_empty();
        self.commits.frees_segments.set(has_relog);
        if has_relog && has_room && segments.is_short_of_segments() && self.journal_is_writable() {
            self.commits.ask();
        }
        let (disks, fill) = (self.disks.borrow(), segments.fill());
        let dirty_records: usize = disks.iter().map(|disk| catalog.unsaved.dirty_records(disk.id)).sum();
        for disk in disks.iter() {
            disk.device.iter().for_each(|device| device.set_journal_fill(fill.min(1.0)));
            if dirty_records > segments.max_records() {
                disk.ask_for_checkpoint();
            }
        }
        self.host.note_streams(catalog.backlog.pieces());
        drop((catalog, disks));
        if self.host.nudge() {
            self.destage_older_than(Duration::ZERO);
        }
        self.dispatch_destages();
    }
}

fn release(catalog: &mut Catalog, released: Vec<(DeviceId, Address)>) {
    if let Some(segments) = &mut catalog.segments {
        released.into_iter().for_each(|(_, address)| segments.release(address));
    }
}

/// False once the piece has been deleted, or sealed short of these slots.
fn is_wanted(catalog: &Catalog, staged: &Staged) -> bool {
    staged.piece.is_none_or(|id| catalog.piece(id).is_some_and(|piece| staged.indices.end <= piece.accepted))
}
