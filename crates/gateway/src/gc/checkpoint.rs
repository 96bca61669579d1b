//! Storing the map in the log, and deleting the extents that it no longer needs.
//!
//! Until the commit, the last checkpoint is the one that counts, and all that it needs is still there.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_core::{ExtentNumber, Heat};
use weir_host::Instant;
use weir_wire::control::{Commit, Origin};

use super::Accounting;
use crate::error::IoError;
use crate::extents::{Extents, Location, Stage};
use crate::log::{Log, Need, Record};
use crate::map::{Change, PagedMap, Root, Snapshot, page};
use crate::ownership::Ownership;
use crate::scheduler::Scheduler;
use crate::wakeup::Wakeup;

/// This bounds what the next owner has to replay, at 64 MiB.
const MAX_UNSAVED_RECORDS: u32 = 16384;
/// Encoding this many takes about 100 µs.
const LEAVES_PER_STEP: usize = 16;

pub struct Checkpointer {
    ownership: Rc<Ownership>,
    extents: Rc<Extents>,
    log: Rc<Log>,
    map: Rc<PagedMap>,
    accounting: Rc<Accounting>,
    scheduler: Rc<Scheduler>,
    /// Whoever takes the checkpoints sleeps on this. It is woken when one becomes due.
    pub(super) wakeup: Wakeup,
    running: tokio::sync::Mutex<()>,
    serial: Cell<u64>,
    last_at: Cell<Instant>,
    is_requested: Cell<bool>,
    /// It stays set if a checkpoint fails or is cancelled.
    is_unfinished: Cell<bool>,
    unsaved_records: Cell<u32>,
}

impl Checkpointer {
    pub fn new(
        ownership: Rc<Ownership>,
        extents: Rc<Extents>,
        log: Rc<Log>,
        map: Rc<PagedMap>,
        accounting: Rc<Accounting>,
        scheduler: Rc<Scheduler>,
    ) -> Self {
        Self {
            last_at: ownership.host.now().into(),
            ownership,
            extents,
            log,
            map,
            accounting,
            scheduler,
            wakeup: Wakeup::default(),
            running: Default::default(),
            serial: Cell::new(0),
            is_requested: Cell::new(false),
            is_unfinished: Cell::new(false),
            unsaved_records: Cell::new(0),
        }
    }

    /// Asks for a checkpoint soon, so that the map's changed pages can be evicted.
    pub fn request(&self) {
        self.is_requested.set(true);
        self.wakeup.wake();
    }

    pub(super) fn take_request(&self) -> bool {
        self.is_requested.take()
    }

    /// Counts a record that has entered the map.
    pub fn note_record(&self) {
        self.unsaved_records.update(|records| records + 1);
        if self.unsaved_records.get() == MAX_UNSAVED_RECORDS {
            self.wakeup.wake();
        }
    }

    pub fn has_unsaved_records(&self) -> bool {
        self.unsaved_records.get() > 0
    }

    /// Whether a checkpoint is under way or was broken off, so that the map takes pages for stored that may not be.
    pub fn is_unfinished(&self) -> bool {
        self.is_unfinished.get()
    }

    pub(super) fn replay_would_be_long(&self) -> bool {
        self.unsaved_records.get() >= MAX_UNSAVED_RECORDS
    }

    pub(super) fn time_since_last(&self) -> Duration {
        self.ownership.host.now() - self.last_at.get()
    }

    /// On a large volume, each block that the cleaner moves changes another page, so their number counts too.
    pub(super) fn is_due(&self) -> bool {
        let changed = self.map.borrow().changed_pages();
        let was_requested = self.is_requested.get() && changed > 0;
        was_requested || self.replay_would_be_long() || changed >= MAX_UNSAVED_RECORDS as usize
    }

    pub(super) async fn checkpoint_if_due(&self) -> Result<(), IoError> {
        if self.is_due() { self.checkpoint().await } else { Ok(()) }
    }

    /// If this is cancelled the volume must be closed, because its map then takes pages for stored that are not.
    pub async fn checkpoint(&self) -> Result<(), IoError> {
        let ownership = &self.ownership;
        let _alone = self.running.lock().await;
        let _permit = self.scheduler.admit_metadata(ownership.info.size_bytes).await;
        self.map.check_sound()?;
        let replay_from = self.log.applied();
        let was_unfinished = self.is_unfinished.replace(true);
        let mut snapshot = self.map.borrow_mut().snapshot();
        let deletable = self.deletable_before(replay_from);
        self.unsaved_records.set(0);
        self.is_requested.set(false);
        self.scheduler.eased.raise();

        let leaves = self.encode_leaves().await;
        self.store(&mut snapshot, leaves).await?;
        let indexes = self.map.borrow_mut().changed_indexes(&mut snapshot);
        self.store(&mut snapshot, indexes).await?;
        let slots = self.slots_of(Record::Summary, snapshot.summary.encode().chunks(BLOCK_BYTES));
        let delete = self.map.borrow_mut().unused_extents(&snapshot, deletable);
        let delete = delete.map_err(|broken| ownership.close_as_broken(broken))?;
        let stored_bytes = snapshot.summary.stored_blocks * BLOCK_BYTES as u64;
        let partial_bytes = snapshot.partial_bytes();
        drop(snapshot);
        let summary = self.append(slots, Heat::COLD).await?;

        self.map.check_sound()?;
        // A read that still wants one of these fails, and asks the map again.
        self.extents.remove(&delete);
        self.accounting.note_summary(summary.len() as u32, partial_bytes);
        self.accounting.measure();
        self.serial.update(|serial| serial + 1);
        self.last_at.set(ownership.host.now());
        let commit = Commit {
            volume: ownership.info.id,
            epoch: ownership.epoch,
            serial: self.serial.get(),
            checkpoint: Root { replay_from, summary }.encode(),
            delete,
            garbage: self.extents.garbage(),
            stored_bytes,
            holding: Default::default(),
        };
        ownership.change(&commit).await?;
        self.is_unfinished.set(was_unfinished);
        Ok(())
    }

    /// Returns the extents whose usage can only fall from now on, and that a replay from `replay_from` will not read.
    /// One after that point may look unused and hold nothing but trims, or the summary itself.
    fn deletable_before(&self, replay_from: Location) -> Vec<ExtentNumber> {
        let extents = self.extents.all();
        let sealed = extents.entries().filter(|entry| entry.stage == Stage::Sealed);
        sealed
            .filter(|entry| entry.origin == Origin::Cleaner || entry.number < replay_from.extent())
            .map(|entry| entry.number)
            .collect()
    }

    /// Thousands of leaves take tens of milliseconds, so clients' requests go in between.
    async fn encode_leaves(&self) -> Vec<Change> {
        loop {
            let all_leaves = self.map.borrow_mut().encode_leaves(LEAVES_PER_STEP);
            match all_leaves {
                Some(leaves) => return leaves,
                None => self.ownership.host.yield_now().await,
            }
        }
    }

    /// While the log takes the pages, only one copy of them is kept: they may be a good part of the map's cache.
    async fn store(&self, snapshot: &mut Snapshot, changes: Vec<Change>) -> Result<(), IoError> {
        let (blocks, homes) = page::pack(changes.iter().filter_map(|change| change.encoded.as_deref()));
        let slots = self.slots_of(Record::Pages, blocks.into_iter());
        let sizes: Vec<_> = changes.into_iter().map(|change| (change.key, change.stored_bytes())).collect();
        let locations = self.append(slots, self.map.page_heat()).await?;
        let mut homes = homes.into_iter().map(|home| locations[home]);
        for (key, bytes) in sizes {
            let location = if bytes > 0 { homes.next() } else { None };
            self.map.borrow_mut().stored(snapshot, key, bytes, location);
        }
        Ok(())
    }

    fn slots_of(&self, record: Record, blocks: impl ExactSizeIterator<Item = impl AsRef<[u8]>>) -> Bytes {
        let mut slots = BytesMut::with_capacity(blocks.len() * SLOT_BYTES);
        blocks.for_each(|block| record.push(&mut slots, self.ownership.info.id, block.as_ref()));
        slots.freeze()
    }

    async fn append(&self, slots: Bytes, heat: Heat) -> Result<Vec<Location>, IoError> {
        let heat = if heat == Heat::COLD { Vec::new() } else { vec![heat; slots.len() / SLOT_BYTES] };
        Ok(self.log.append(slots, heat, Need::Upkeep, None).await?)
    }
}
