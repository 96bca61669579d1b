//! Group commit. One task writes all waiting appends, the rows that have changed and perhaps the label, and
//! syncs once. Whatever arrives meanwhile makes up the next batch.
//!
//! A full journal holds up appends only. Rows are written in place, so sealing and deleting go ahead.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_core::slot::SLOT_BYTES;
use weir_core::{Heat, PieceId};
use weir_host::Signal;
use weir_wire::node::NodeError;

use super::Store;
use super::append::{Appender, Staged};
use super::files::Write;
use crate::catalog::Catalog;
use crate::format::{Label, ROW_BYTES, Row};
use crate::stamps::Stamps;

/// Client reads of flash queue behind a batch, so it is kept to a few milliseconds. With less, a disk whose syncs
/// have slowed to 30 ms could not keep up with a large node's appends.
const MAX_BATCH_SLOTS: u32 = 1024;

#[derive(Default)]
pub struct Commits {
    staged: RefCell<VecDeque<(Staged, Appender)>>,
    staged_slots: Cell<u32>,
    asked: Cell<bool>,
    label_asked: Cell<bool>,
    saved_stamps: Cell<Stamps>,
    work: Signal,
    begun_count: Cell<u64>,
    ended_count: Cell<u64>,
    /// Also raised when the store fails.
    pub ended: Signal,
}

impl Commits {
    /// Counts a call with no slots as one, so that those are bounded too.
    pub fn staged_slots(&self) -> u32 {
        self.staged_slots.get() + self.staged.borrow().len() as u32
    }

    pub fn stage(&self, staged: Staged, appender: Appender) {
        self.staged_slots.update(|slots| slots + staged.indices.len() as u32);
        self.staged.borrow_mut().push_back((staged, appender));
        self.work.raise();
    }

    pub fn ask(&self) {
        self.asked.set(true);
        self.work.raise();
    }

    pub fn ask_with_label(&self) {
        self.label_asked.set(true);
        self.ask();
    }
}

#[derive(Default)]
struct Batch {
    /// Two parts for each slot.
    berths: Vec<Bytes>,
    slots: Vec<Journaled>,
    /// The calls whose last slot is in this batch or an earlier one.
    calls: Vec<(Staged, Appender)>,
}

struct Journaled {
    piece: PieceId,
    index: u32,
    berth: u32,
    heat: Heat,
}

impl Store {
    /// Returns once all that the catalog knows now is durable.
    pub(super) async fn commit(&self) -> Result<(), NodeError> {
        let commits = &self.commits;
        let needed = commits.begun_count.get() + 1;
        commits.ask();
        commits.ended.until(|| commits.ended_count.get() >= needed || self.files.health.has_failed()).await;
        self.check_health()
    }

    /// Until recovery's own commit has succeeded, the lengths that it found may not be durable.
    pub(super) fn check_recovered(&self) -> Result<(), NodeError> {
        if self.commits.ended_count.get() == 0 { Err(NodeError::DiskFailed) } else { Ok(()) }
    }

    pub(super) fn stamps_are_saved(&self) -> bool {
        self.commits.saved_stamps.get() == self.stamps()
    }

    pub(super) async fn commit_for_ever(self: Rc<Self>) {
        let commits = &self.commits;
        let can_append =
            || !commits.staged.borrow().is_empty() && self.catalog.borrow().journal.free_berths() > 0;
        while !self.files.health.has_failed() {
            commits.work.until(|| commits.asked.get() || can_append()).await;
            self.commit_once().await;
        }
        self.refuse_staged();
    }

    pub(super) fn refuse_staged(&self) {
        self.commits.staged_slots.set(0);
        self.commits.staged.take().into_iter().for_each(|(_, call)| call.reply(Err(NodeError::DiskFailed)));
        self.commits.ended.raise();
    }

    pub(super) async fn commit_once(&self) {
        let commits = &self.commits;
        commits.asked.set(false);
        commits.begun_count.update(|count| count + 1);
        let mut batch = self.next_batch();
        let changes = self.catalog.borrow_mut().take_changes();
        let mut writes = self.row_writes(&changes.rows);
        // A probe must wait for a real write, and the label is one that changes nothing.
        let probed = batch.slots.is_empty() && !batch.calls.is_empty();
        // An older store knows nothing of these slots. It must be refused from the moment they are acknowledged.
        let outruns_stamp = !batch.slots.is_empty() && !self.stamps_are_saved();
        let label = (commits.label_asked.take() || probed || outruns_stamp).then(|| self.label());
        writes.extend(label.map(|label| (0, vec![label.encode()])));
        let mut berths = std::mem::take(&mut batch.berths).into_iter();
        for run in batch.slots.chunk_by(|one, next| one.berth + 1 == next.berth) {
            writes
                .push((self.sizes.berth_offset(run[0].berth), berths.by_ref().take(2 * run.len()).collect()));
        }

        if !writes.is_empty() && self.files.commit(writes).await.is_err() {
            return batch.calls.into_iter().for_each(|(_, call)| call.reply(Err(NodeError::DiskFailed)));
        }

        if let Some(label) = label {
            commits.saved_stamps.set(label.stamps);
        }
        self.apply(batch, changes.drained_berths);
        commits.ended_count.update(|count| count + 1);
        commits.ended.raise();
    }

    fn label(&self) -> Label {
        Label { disk: self.disk, shape: self.sizes.shape, spindle: None, stamps: self.stamps() }
    }

    /// An append that is larger than the room there is goes in over several batches.
    fn next_batch(&self) -> Batch {
        let (mut queue, mut catalog) = (self.commits.staged.borrow_mut(), self.catalog.borrow_mut());
        let room =
            self.commits.staged_slots.get().min(catalog.journal.free_berths()).min(MAX_BATCH_SLOTS) as usize;
        let mut batch = Batch { berths: Vec::with_capacity(2 * room), ..Batch::default() };
        while let Some((staged, _)) = queue.front_mut() {
            if let Some(piece) = staged.piece.filter(|_| is_wanted(&catalog, staged)) {
                let count = staged.indices.len().min(room - batch.slots.len());
                let slots = staged.slots.split_to(count * SLOT_BYTES);
                batch.berths.extend(self.binding().berths(piece, staged.indices.start, &slots));
                for index in staged.indices.by_ref().take(count) {
                    let heat = staged.heat.next().unwrap_or_default();
                    batch.slots.push(Journaled { piece, index, berth: catalog.journal.take_berth(), heat });
                }
                if !staged.indices.is_empty() {
                    break;
                }
            }
            self.commits.staged_slots.update(|slots| slots - staged.indices.len() as u32);
            batch.calls.extend(queue.pop_front());
        }
        self.commits.staged_slots.update(|slots| slots - batch.slots.len() as u32);
        batch
    }

    fn row_writes(&self, rows: &BTreeMap<u32, Option<Row>>) -> Vec<Write> {
        let rows: Vec<_> = rows.iter().collect();
        let write = |run: &[(&u32, &Option<Row>)]| {
            let mut bytes = Vec::with_capacity(run.len() * ROW_BYTES);
            run.iter().for_each(|(_, row)| bytes.extend(row.map_or(Row::FREE, |row| row.encode(self.disk))));
            (self.sizes.row_offset(*run[0].0), vec![bytes.into()])
        };
        rows.chunk_by(|one, next| one.0 + 1 == *next.0).map(write).collect()
    }

    fn apply(&self, batch: Batch, drained_berths: Vec<u32>) {
        let (mut catalog, now) = (self.catalog.borrow_mut(), self.host.now());
        catalog.journal.release_berths(drained_berths);
        for Journaled { piece, index, berth, heat } in batch.slots {
            catalog.journaled(piece, index, berth, heat, now);
        }
        for (staged, call) in batch.calls {
            call.reply(if is_wanted(&catalog, &staged) {
                Ok(catalog.journal.room())
            } else {
                Err(NodeError::Closed)
            });
        }
        if self.host.nudge() {
            catalog.journal.drain_older_than(Duration::ZERO, now);
        }
        catalog.journal.drain_for_room(now);
        self.files.devices.dials.journal_fill.set(catalog.journal.fill());
        self.host.note_streams(catalog.journal.undrained_pieces());
        drop(catalog);
        self.dispatch_drains();
    }
}

/// False once the piece has been deleted, or sealed short of these slots.
fn is_wanted(catalog: &Catalog, staged: &Staged) -> bool {
    staged.piece.is_none_or(|id| catalog.piece(id).is_some_and(|piece| staged.indices.end <= piece.accepted))
}
