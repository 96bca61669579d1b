//! Moves slots from the journal to the spindles: one task for each spindle, and one sync for several pieces.
//!
//! The order is data, sync, a look at the label, record, commit, and only then is the room in the journal free. A crash at any point leaves
//! each slot in at least one place that the records know.
//!
//! A destage that goes on where an earlier one ended has to write the page between them again, and a power loss could
//! tear it. That page holds the end of one earlier slot, so the journal must have a copy of that slot first.
//! If the journal takes no writes, or has been overfull since the start, the spindle's spare page is used instead.

use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use tokio::sync::oneshot;
use weir_core::PieceId;
use weir_core::slot;
use weir_device::AtBadSector;
use weir_wire::node::{Class, NodeError};

use super::commit::RewriteCopy;
use super::disk::{Disk, WritePermit};
use super::pages::{LastPage, PageWrite};
use super::read::Fetched;
use super::writes_in_flight::WriteInFlight;
use super::{Store, spare_page};
use crate::catalog::{MAX_STEP_SLOTS, Piece, shares_page};
use crate::format::SaltedSlots;

/// The limits of a round, which is the destages that share one sync. Its slots stay in the journal until the
/// sync ends, so it is kept short, but each sync costs a seek.
const MAX_ROUND_PIECES: usize = 12;
const MAX_ROUND_SLOTS: u32 = 2048;
/// A spindle transfers this many slots in little more than the time of one seek.
const SHORT_ROUND_SLOTS: usize = 512;
/// This many slots fill a whole number of pages.
const ALIGNED_SLOTS: u32 = 256;
/// The most rounds that may wait for their syncs, so that the spindle can go on writing during a slow one.
const UNSYNCED_ROUNDS: usize = 3;
/// The most pieces whose last destaged slot is kept in memory. For any other, it is read back from the
/// spindle.
const MAX_KEPT_SLOTS: usize = 1024;

/// One piece's part of a round.
struct Step {
    piece: PieceId,
    slots: Range<u32>,
    _writing: WriteInFlight,
}

/// The slots of a step.
struct Gathered {
    slots: SaltedSlots,
    /// Whether all slots passed their checksums. Damaged ones are written as they are, and go on failing.
    are_intact: bool,
}

impl Store {
    pub(super) fn destage_older_than(&self, age: Duration) {
        self.catalog.borrow_mut().backlog.let_go_older_than(age, self.host.now());
        self.dispatch_destages();
    }

    /// Hands the pieces that are due to their spindles.
    pub(super) fn dispatch_destages(&self) {
        let catalog = &mut *self.catalog.borrow_mut();
        let fill = catalog.journal_fill();
        for (spindle, piece) in catalog.backlog.take_due(fill, &catalog.space, self.host.now()) {
            if let Some(disk) = self.disk_with(spindle) {
                disk.destage_queue.borrow_mut().push_back(piece);
                disk.work.raise();
            }
        }
    }

    pub(super) async fn destage_for_ever(self: Rc<Self>, disk: Rc<Disk>) {
        let write_round = async |()| {
            let round =
                disk.work.until_some(|| Some(self.next_round(&disk)).filter(|round| !round.is_empty())).await;
            let permit = disk.permit();
            let write = async |mut step: Step| {
                self.extend_step(&mut step);
                let written = match &permit {
                    Ok(permit) => self.write_step(&disk, *permit, &step).await,
                    Err(_) => Err(NodeError::DiskFailed),
                };
                (step, written)
            };
            let at_once = self.steps_at_once(&round);
            let written: Vec<_> = stream::iter(round).map(write).buffer_unordered(at_once).collect().await;
            Some(((written, permit.ok()), ()))
        };
        let finish_round = async |(round, permit): (Vec<(Step, Result<_, _>)>, Option<WritePermit>)| {
            let has_written = round.iter().any(|(_, written)| written.is_ok());
            let is_durable = has_written && sync(&disk, permit).await.is_ok();
            for (step, written) in round {
                self.finish_step(
                    step,
                    written.and_then(|it| is_durable.then_some(it).ok_or(NodeError::DiskFailed)),
                );
            }
            if is_durable {
                self.commits.want();
                if !self.unconfirmed_slots.borrow().is_empty() && self.commit().await.is_ok() {
                    self.prune_unconfirmed();
                }
            }
        };
        stream::unfold((), write_round).for_each_concurrent(UNSYNCED_ROUNDS, finish_round).await;
    }

    fn next_round(&self, disk: &Disk) -> Vec<Step> {
        let (catalog, mut queue) = (self.catalog.borrow(), disk.destage_queue.borrow_mut());
        let (mut round, mut round_slots) = (Vec::new(), 0);
        while round.len() < MAX_ROUND_PIECES
            && round_slots < MAX_ROUND_SLOTS
            && let Some(id) = queue.pop_front()
        {
            if let Some(piece) = catalog.piece(id).filter(|_| catalog.backlog.range_of(id).is_some()) {
                let slots = slots_to_destage(piece);
                round_slots += slots.len() as u32;
                round.push(Step { piece: id, slots, _writing: self.writes.begin(id) });
            }
        }
        round
    }

    /// A short round is all seeks, so its steps take turns, and each is longer by what has arrived meanwhile. Busy
    /// spindles get them all at once, since clients would take the gaps between them.
    fn steps_at_once(&self, round: &[Step]) -> usize {
        let is_short = round.iter().map(|step| step.slots.len()).sum::<usize>() <= SHORT_ROUND_SLOTS;
        if is_short && !self.catalog.borrow().backlog.are_spindles_busy { 1 } else { round.len() }
    }

    /// Takes along the slots that have arrived while the step waited for its turn, since they cost no further seek.
    fn extend_step(&self, step: &mut Step) {
        let latest = self.catalog.borrow().piece(step.piece).map(slots_to_destage);
        if let Some(latest) = latest.filter(|it| it.start == step.slots.start && it.end > step.slots.end) {
            step.slots = latest;
        }
    }

    async fn write_step(&self, disk: &Disk, permit: WritePermit, step: &Step) -> Result<Gathered, NodeError> {
        let (slot_before, gathered) =
            join(self.protect_slot_before(step), self.gather(step.piece, step.slots.clone())).await;
        let ((slot_before, needs_spare_page), gathered) = (slot_before?, gathered?);
        let write = {
            let catalog = self.catalog.borrow();
            let piece = catalog.piece(step.piece).filter(|piece| step.slots.end <= piece.length);
            PageWrite::new(piece.ok_or(NodeError::Closed)?, &slot_before, &gathered.slots, LastPage::Pad)
        };
        if let Some(observer) = self.observer().filter(|_| gathered.are_intact) {
            observer.destaging(&gathered.slots, step.slots.clone());
        }
        let saved = needs_spare_page.then(|| write.first_page());
        let writing = write.perform((disk, permit), Class::Destage);
        let written = match saved {
            Some(saved) => spare_page::rewrite_page((disk, permit), saved, writing).await,
            None => writing.await,
        };
        written.map(|()| gathered).map_err(|_| NodeError::DiskFailed)
    }

    /// Takes slots from the write buffer where it has them, and reads the rest.
    async fn gather(&self, piece: PieceId, indices: Range<u32>) -> Result<Gathered, NodeError> {
        let (mut runs, to_read) = self.sources_of(piece, indices.clone());
        let fetch = |slots| self.fetch(piece, slots, Class::Destage.into(), AtBadSector::GoOn);
        let fetched = join_all(to_read.iter().cloned().map(fetch)).await;
        let mut are_intact = true;
        for (Range { start, .. }, fetched) in to_read.into_iter().zip(fetched) {
            let Fetched { slots, damaged } = fetched?;
            are_intact &= damaged.is_none();
            runs.push((start, self.salt().apply(piece, start, slots.into())));
        }
        runs.sort_unstable_by_key(|(first, _)| *first);
        let runs = runs.into_iter().map(|(_, run)| run).collect();
        Ok(Gathered {
            slots: SaltedSlots { salt: self.salt(), piece, first: indices.start, runs },
            are_intact,
        })
    }

    /// Returns the runs that are in memory, and those that must be read. If the journal is unreliable, all
    /// are read from it.
    fn sources_of(&self, piece: PieceId, indices: Range<u32>) -> (Vec<(u32, Bytes)>, Vec<Range<u32>>) {
        let catalog = self.catalog.borrow();
        let buffered = catalog.backlog.write_buffer.find(piece, indices.clone());
        let buffered: Vec<_> = buffered.filter(|_| !catalog.journal_is_unreliable).collect();
        let (mut to_read, mut next) = (Vec::new(), indices.start);
        let bounds = buffered.iter().map(|(first, run)| (*first, first + slot::count(run)));
        for (first, end) in bounds.chain([(indices.end, indices.end)]) {
            if next < first {
                to_read.extend(catalog.backlog.cut_at_long_runs(piece, next..first));
            }
            next = end;
        }
        (buffered, to_read)
    }

    /// Returns the salted slot that shares a page with the step's first, once the journal has a copy of it. Also returns
    /// whether the journal cannot take one, so that the spare page is needed.
    async fn protect_slot_before(&self, step: &Step) -> Result<(Bytes, bool), NodeError> {
        if !shares_page(step.slots.start) {
            return Ok((Bytes::new(), false));
        }
        let (piece, index) = (step.piece, step.slots.start - 1);
        let kept = self.last_destaged_slots.borrow().get(&piece).cloned().filter(|(kept, _)| *kept == index);
        let slot = match kept {
            Some((_, slot)) => slot,
            None => self.gather(piece, index..index + 1).await?.slots.runs.remove(0),
        };
        if self.catalog.borrow().backlog.address(piece, index).is_none() {
            if !self.journal_is_writable() {
                return Ok((slot, true));
            } else if !self.catalog.borrow_mut().begin_rewrite(piece, index) {
                return Err(NodeError::Closed);
            }
            let (done, copied) = oneshot::channel();
            self.commits.stage_rewrite_copy(RewriteCopy { piece, index, slot: slot.clone(), done });
            if copied.await.is_err() {
                // A journal that is not overfull has room again soon, and waiting for that costs less than
                // using the spare page.
                let is_overfull = self.catalog.borrow().journal_is_overfull();
                return if is_overfull { Ok((slot, true)) } else { Err(NodeError::Busy) };
            }
        }
        Ok((slot, false))
    }

    fn finish_step(&self, Step { piece: id, slots, .. }: Step, written: Result<Gathered, NodeError>) {
        let mut catalog = self.catalog.borrow_mut();
        let gathered = match written {
            Ok(gathered) => gathered,
            Err(error) => {
                // After a failure, the piece is tried again when room is short or its slots are old.
                catalog.backlog.unschedule(id);
                if error != NodeError::DiskFailed {
                    catalog.backlog.update_readiness(id, false);
                    self.commits.ask();
                }
                return;
            }
        };
        let kept_slots = catalog.destaged(id, slots.clone(), self.host.now());
        let has_more = catalog.piece(id).is_some_and(|piece| slots.end < piece.capacity);
        drop(catalog);
        let mut last_slots = self.last_destaged_slots.borrow_mut();
        last_slots.remove(&id);
        if has_more && kept_slots > 0 && shares_page(slots.end) && last_slots.len() < MAX_KEPT_SLOTS {
            last_slots.extend(gathered.slots.last_slot().map(|last| (id, (slots.end - 1, last))));
        }
        if let Some(observer) = self.observer().filter(|_| gathered.are_intact) {
            observer.destaging(&gathered.slots, slots.start..slots.start + kept_slots);
        }
    }
}

/// Returns the slots of a piece's next destage. If it leaves slots behind anyway, it ends where a page does,
/// so that the next needs no rewrite.
fn slots_to_destage(piece: &Piece) -> Range<u32> {
    let end = piece.length.min(piece.destaged + MAX_STEP_SLOTS);
    let aligned_end = end - end % ALIGNED_SLOTS;
    let is_continued = end < piece.length || piece.may_grow();
    piece.destaged..if is_continued && aligned_end >= piece.destaged + ALIGNED_SLOTS / 2 {
        aligned_end
    } else {
        end
    }
}

async fn sync(disk: &Disk, permit: Option<WritePermit>) -> io::Result<()> {
    let permit = permit.ok_or_else(|| io::Error::other("nothing was written"))?;
    disk.sync(permit, Class::Destage).await
}
