//! Checkpoints, which store the map in the log and delete the extents that it no longer needs.
//!
//! Until the commit, the last checkpoint is the one that counts, and all that it needs is still there.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::{Either, join, select};
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::{Mutex, MutexGuard};
use weir_core::compat::{Added, Gate};
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_core::{ExtentNumber, Heat, VolumeId};
use weir_format::extent::Name;
use weir_format::record::Record;
use weir_host::Instant;
use weir_wire::control::versions::Holding;
use weir_wire::control::{Commit, WriteAdmission};
use weir_wire::types::{Keeping, Origin};

use super::Accounting;
use super::cut_priority::CutPriority;
use crate::error::IoError;
use crate::extents::{Extents, Location, Stage};
use crate::log::{Log, Need, Remainder};
use crate::map::page::{self, Packed, PackedPage};
use crate::map::{Change, Image, PagedMap, Root};
use crate::ownership::Ownership;
use crate::scheduler::Scheduler;
use crate::wakeup::Wakeup;

/// This bounds what the next owner has to replay, at 64 MiB.
const MAX_UNSAVED_RECORDS: u32 = 16384;
/// A replayed trim needs its leaf, whose read counts as this many records. A thousand of them take about a second.
const RECORDS_PER_TRIMMED_LEAF: u32 = 16;
/// A volume may always have this many changed pages, or a checkpoint would be for a handful of writes.
pub const FREE_CHANGED_PAGES: usize = 128;
/// Pages are stored this many at a time, which is up to 1 MiB. Clients' writes go into the log in between.
/// Each batch begins a slot, so the smallest pages must fill theirs exactly.
const PAGES_PER_BATCH: usize = 2 * page::MAX_PAGES_PER_SLOT as usize;
/// Encoding a page takes as long as copying or checking about this many bytes.
const COST_OF_A_PAGE: usize = 16 << 10;
const LOOK_FOR_REQUESTS_EVERY: Duration = Duration::from_millis(100);
/// Preparing a cut takes less than this.
const CUT_PREPARED_WITHIN: Duration = Duration::from_millis(100);

/// A checkpoint whose contents have been fixed, and not yet stored.
pub(super) struct Begun {
    image: Image,
    replay_from: Location,
    keeping: Keeping,
    deletable: Vec<ExtentNumber>,
}

/// An instant, as far as the order of checkpoints can tell.
#[derive(Clone, Copy)]
pub(super) struct Moment(u64);

/// Where a checkpoint's slots go.
pub(super) enum Destination<'a> {
    Log,
    /// The slots go below a snapshot's cut. Any that are not taken there within this time for each append go into
    /// the log.
    BelowCut(&'a mut Remainder, Duration),
}

/// Takes one volume's checkpoints, one at a time.
pub struct Checkpointer {
    ownership: Rc<Ownership>,
    extents: Rc<Extents>,
    log: Rc<Log>,
    map: Rc<PagedMap>,
    pub(super) accounting: Rc<Accounting>,
    scheduler: Rc<Scheduler>,
    /// The task that takes the checkpoints sleeps on this. It is woken when one becomes due.
    pub(super) wakeup: Wakeup,
    pub(super) cut_priority: CutPriority,
    running: Mutex<()>,
    last_root: RefCell<Root>,
    serial: Cell<u64>,
    last_at: Cell<Instant>,
    /// How many slots have been appended since the last checkpoint began.
    pub(super) last_slots: Cell<u32>,
    is_requested: Cell<bool>,
    /// How many checkpoints have begun and not been committed. One that fails or is cancelled counts for good.
    unfinished: Cell<u32>,
    begun: Cell<u64>,
    /// How many [events](crate::map::BlockMap::loss_events) the map had had when the last one began.
    saved_loss_events: Cell<u64>,
    /// Where a replay of the latest commit begins, whether or not that has been answered.
    replay_from: Cell<Location>,
    /// How many checkpoints had begun when the last was committed, and where its replay begins.
    committed: Cell<(u64, Location)>,
    unsaved_records: Cell<u32>,
    /// The leaves in which the unsaved trims begin.
    trimmed_leaves: RefCell<BTreeSet<u64>>,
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
        // The map reads through the extents, so they must not keep it alive.
        let measured = Rc::downgrade(&map);
        let size = move |more: u32| {
            measured.upgrade().map_or(0, |map| map.borrow().most_checkpoint_slots(more.into()))
        };
        extents.checkpoint_size.get_or_init(|| Box::new(size));
        Self {
            last_slots: Cell::new(0),
            last_at: ownership.host.now().into(),
            ownership,
            extents,
            log,
            map,
            accounting,
            scheduler,
            wakeup: Wakeup::default(),
            cut_priority: CutPriority::default(),
            running: Mutex::default(),
            last_root: RefCell::default(),
            serial: Cell::new(0),
            is_requested: Cell::new(false),
            unfinished: Cell::new(0),
            begun: Cell::new(0),
            saved_loss_events: Cell::new(0),
            replay_from: Cell::new(Location::ORIGIN),
            committed: Cell::new((0, Location::ORIGIN)),
            unsaved_records: Cell::new(0),
            trimmed_leaves: RefCell::default(),
        }
    }

    /// Says which checkpoint the map was recovered from.
    pub fn note_recovered(&self, root: Root) {
        let (partial_bytes, repeats) =
            (self.map.borrow().partial().data_bytes(), root.repeats().count() as u8);
        self.accounting.note_summary(&root.summary, partial_bytes, repeats);
        self.committed.set((0, root.replay_from));
        self.last_root.replace(root);
    }

    pub fn last_root(&self) -> Root {
        self.last_root.borrow().clone()
    }

    /// Asks for a checkpoint soon, so that the map's changed pages can be evicted.
    pub fn request(&self) {
        self.is_requested.set(true);
        self.wakeup.wake();
    }

    pub(super) fn take_request(&self) -> bool {
        !self.puts_off_requests() && self.is_requested.take()
    }

    /// A checkpoint that only gives memory back frees no room, and many of them would use up the cell's last reserve. So
    /// they wait while room is short, unless the volume's writes may be waiting for one.
    fn puts_off_requests(&self) -> bool {
        // Paused writes ask for no extent. If none can be had any more, it is a checkpoint's refusal that ends their wait.
        self.ownership.write_admission() != WriteAdmission::Paused
            && self.ownership.cell.space().under_pressure
            && self.map.borrow().changed_pages() < FREE_CHANGED_PAGES
    }

    /// Counts records that have entered the map, or work that would take the next owner as long.
    pub fn note_records(&self, count: u32) {
        let was_long = self.replay_would_be_long();
        self.unsaved_records.update(|records| records.saturating_add(count));
        if !was_long && self.replay_would_be_long() {
            self.wakeup.wake();
        }
    }

    /// Counts the seek that the next owner would need for a trim that begins at this block.
    pub fn note_trim(&self, first_block: u64) {
        if !self.replay_would_be_long() && self.trimmed_leaves.borrow_mut().insert(first_block / page::FANOUT)
        {
            self.note_records(RECORDS_PER_TRIMMED_LEAF);
        }
    }

    pub fn has_unsaved_records(&self) -> bool {
        self.unsaved_records.get() > 0
    }

    /// Whether a checkpoint is under way or was broken off, so that the map may treat pages as stored that are not.
    pub fn is_unfinished(&self) -> bool {
        self.unfinished.get() > 0
    }

    fn replay_would_be_long(&self) -> bool {
        self.unsaved_records.get() >= MAX_UNSAVED_RECORDS
    }

    pub(super) fn time_since_last(&self) -> Duration {
        self.ownership.host.now() - self.last_at.get()
    }

    fn is_due(&self) -> bool {
        let changed = self.map.borrow().changed_pages();
        let was_requested = self.is_requested.get() && changed > 0 && !self.puts_off_requests();
        !self.ownership.info.is_snapshot && (was_requested || self.would_be_long())
    }

    /// Whether the next checkpoint or a replay would be. Pages also change without records, as when they are swept.
    pub(super) fn would_be_long(&self) -> bool {
        self.replay_would_be_long() || self.map.borrow().changed_pages() >= MAX_UNSAVED_RECORDS as usize
    }

    pub(super) async fn checkpoint_if_due(&self) -> Result<(), IoError> {
        if !self.is_due() {
            return Ok(());
        }
        let _lock = self.lock().await;
        if self.is_due() { self.checkpoint_under_lock().await } else { Ok(()) }
    }

    /// Takes the checkpoints that become due during `work`, whatever that is waiting for. Writes wait for them.
    pub(super) async fn keep_up_during<T>(
        &self,
        work: impl Future<Output = Result<T, IoError>>,
    ) -> Result<T, IoError> {
        let ended = Wakeup::default();
        let checkpoints = async {
            while let Either::Right(_) =
                select(pin!(ended.woken()), pin!(self.wakeup.until(|| self.is_due()))).await
            {
                Box::pin(self.checkpoint_if_due()).await?;
            }
            Ok(())
        };
        let (outcome, kept_up) = join(work.inspect(|_| ended.wake()), checkpoints).await;
        kept_up.and(outcome)
    }

    /// Takes a checkpoint. If this is cancelled the volume must be closed, because its map then treats pages as
    /// stored that are not.
    pub async fn checkpoint(&self) -> Result<(), IoError> {
        let _lock = self.lock().await;
        self.checkpoint_under_lock().await
    }

    pub(super) fn now(&self) -> Moment {
        Moment(self.begun.get())
    }

    /// Returns once the committed checkpoint needs nothing that the map had dropped at the `moment`, and its replay nothing
    /// `below` an extent. Like any checkpoint, this must not be cancelled. A snapshot has nothing to wait for.
    pub(super) async fn commit_after(
        &self,
        Moment(moment): Moment,
        below: ExtentNumber,
    ) -> Result<(), IoError> {
        let is_past_the_extent = || self.committed.get().1.extent() >= below;
        let is_done = || self.committed.get().0 > moment && is_past_the_extent();
        if self.ownership.info.is_snapshot || is_done() {
            return Ok(());
        }
        let _lock = self.lock().await;
        if is_done() || (self.is_up_to_date() && is_past_the_extent()) {
            Ok(())
        } else if self.is_up_to_date() {
            self.finish_commit(self.commit(&self.reuse_last(self.replay_point()))).await
        } else {
            self.checkpoint_under_lock().await
        }
    }

    /// Returns the place after the last record in the map. At the end of an extent that is the start of the next, so that a replay
    /// does not need it.
    fn replay_point(&self) -> Location {
        let last = self.log.applied().extent();
        if self.extents.all().entry(last).is_some_and(|entry| entry.stage == Stage::Sealed) {
            self.log.skip_to(ExtentNumber(last.0 + 1));
        }
        self.log.applied()
    }

    /// Returns the extent below which the map has taken in all that the log has. A checkpoint's pages are in the log before that.
    pub(super) fn settled_below(&self) -> ExtentNumber {
        let is_fixed = self.is_unfinished() || self.ownership.info.is_snapshot;
        if is_fixed { self.committed.get().1 } else { self.replay_point() }.extent()
    }

    /// Waits for a `commit` that may be a cut's. The caller holds the lock. If the controllers are away, pages are stored meanwhile
    /// as memory needs it. That deletes nothing, since nobody can tell which extents are the snapshot's by now.
    pub(super) async fn finish_commit(
        &self,
        commit: impl Future<Output = Result<(), IoError>>,
    ) -> Result<(), IoError> {
        let (mut commit, mut uncommitted) = (pin!(commit), 0);
        loop {
            if let Either::Left((answer, _)) = select(commit.as_mut(), pin!(self.another_is_needed(()))).await
            {
                break answer?;
            }
            let _permit = self.scheduler.admit_metadata(self.ownership.info.size_bytes).await;
            self.check_sound()?;
            let begun = Begun { deletable: Vec::new(), ..self.begin(self.replay_point()) };
            self.store(begun, Destination::Log).await?;
            uncommitted += 1;
        }
        self.note_committed();
        if uncommitted > 0 {
            self.checkpoint_under_lock().await?;
            (0..uncommitted).for_each(|_| self.note_committed());
        }
        Ok(())
    }

    async fn checkpoint_under_lock(&self) -> Result<(), IoError> {
        // A snapshot's pages change as they take in deferred blocks, and its log is closed. A checkpoint would fail halfway, and
        // leave them to be evicted as if they had been stored.
        if self.ownership.info.is_snapshot {
            self.is_requested.set(false);
            return Ok(());
        }
        let mut uncommitted: Option<Commit> = None;
        loop {
            let permit = self.scheduler.admit_metadata(self.ownership.info.size_bytes).await;
            self.check_sound()?;
            let mut commit = self.store(self.begin(self.replay_point()), Destination::Log).await?;
            if let Some(earlier) = uncommitted {
                commit.delete.extend(earlier.delete);
                self.note_committed();
            }
            if let Either::Left((answer, _)) =
                select(pin!(self.commit(&commit)), pin!(self.another_is_needed(permit))).await
            {
                return answer.map(|()| self.note_committed());
            }
            uncommitted = Some(commit);
        }
    }

    async fn commit(&self, commit: &Commit) -> Result<(), IoError> {
        self.extents.seals_saved().await?;
        self.ownership.change(commit).await
    }

    /// Whether pages must be stored, so that they can be evicted, although no controller can commit them.
    pub fn is_needed_without_controller(&self) -> bool {
        self.is_requested.get() && self.ownership.lives_on_credit()
    }

    pub fn is_running(&self) -> bool {
        self.running.try_lock().is_err()
    }

    /// Returns once a checkpoint that waits for its commit should give way to the next, which is then committed in its place.
    async fn another_is_needed<P>(&self, permit: P) {
        let mut permit = Some(permit);
        while !self.is_needed_without_controller() {
            permit.take_if(|_| self.ownership.lives_on_credit());
            self.ownership.host.sleep(LOOK_FOR_REQUESTS_EVERY).await;
        }
    }

    /// Takes the lock that must be held from the beginning of a checkpoint until it has been committed.
    pub async fn lock(&self) -> MutexGuard<'_, ()> {
        self.running.lock().await
    }

    pub(super) fn check_sound(&self) -> Result<(), IoError> {
        self.map.check_sound()
    }

    /// Fixes what a checkpoint holds. The map must have exactly the records before `replay_from`.
    pub(super) fn begin(&self, replay_from: Location) -> Begun {
        self.unfinished.update(|count| count + 1);
        self.begun.update(|begun| begun + 1);
        self.saved_loss_events.set(self.map.borrow().loss_events());
        if let Ok(gate) = Gate::open(self.ownership.cell.settings().cluster_version) {
            let runs = self.accounting.runs().into_iter().filter(|run| !run.has_log);
            runs.for_each(|run| self.map.borrow_mut().fold(gate, run.births));
        }
        assert!(!self.ownership.info.is_snapshot, "a snapshot has no log to store its pages in");
        let (image, keeping) = (self.map.borrow_mut().image(), self.ownership.limits.keeping());
        self.last_slots.take();
        self.unsaved_records.take();
        self.trimmed_leaves.take();
        self.is_requested.set(false);
        self.scheduler.eased.raise();
        Begun { image, replay_from, keeping, deletable: self.deletable_before(replay_from) }
    }

    /// Stores the pages and the summary, and returns the commit that must follow.
    pub(super) async fn store(&self, begun: Begun, mut to: Destination<'_>) -> Result<Commit, IoError> {
        let Begun { mut image, replay_from, keeping, deletable } = begun;
        self.store_pages(&mut image, &mut to).await?;
        self.map.borrow_mut().add_indexes(&mut image);
        self.store_pages(&mut image, &mut to).await?;
        let slots =
            slots_of(Record::Summary, self.ownership.info.id, image.summary.encode().chunks(BLOCK_BYTES));
        let version = self.ownership.cell.settings().cluster_version;
        let repeats = Added::if_switched_on(version, Root::repeats_for(slots.len() / SLOT_BYTES));
        let times = repeats.get().copied().unwrap_or(1);
        let slots = Bytes::from(slots.repeat(times.into()));
        let delete = self.map.borrow_mut().unused_extents(&image, deletable);
        let mut delete = delete.map_err(|broken| self.ownership.close_as_broken(broken))?;
        let (stored_bytes, holding) =
            (image.summary.stored_bytes(), self.accounting.holding(&image.summary, keeping));
        let partial_bytes = image.partial_bytes();
        drop(image);
        let summary = self.append(slots, Heat::COLD, &mut to).await?;

        self.check_sound()?;
        // A flush would be refused for the loss of a source, and may have replaced some by now.
        delete.retain(|&it| !self.accounting.is_being_flushed(it) && self.extents.all().entry(it).is_some());
        // A read that still wants one of these fails, and asks the map again.
        self.extents.remove(&delete);
        self.accounting.note_summary(&summary, partial_bytes, times);
        self.last_root.replace(Root { replay_from, summary, repeats });
        Ok(self.commit_of(replay_from, delete, stored_bytes, holding))
    }

    /// Whether the last checkpoint has all that the map has.
    pub fn is_up_to_date(&self) -> bool {
        let map = self.map.borrow();
        // A lost page may return, or be given up, without changing any other.
        let is_unchanged = map.changed_pages() == 0 && map.loss_events() == self.saved_loss_events.get();
        is_unchanged && !self.has_unsaved_records() && !self.is_unfinished()
    }

    /// Returns a commit of the last checkpoint's summary, which was [up to date](Self::is_up_to_date) at `replay_from`.
    /// It takes no space.
    pub(super) fn reuse_last(&self, replay_from: Location) -> Commit {
        self.unfinished.update(|count| count + 1);
        let map = self.map.borrow();
        let holding = self.accounting.holding(map.summary(), self.ownership.limits.keeping());
        self.commit_of(replay_from, Vec::new(), map.summary().stored_bytes(), holding)
    }

    fn commit_of(
        &self,
        replay_from: Location,
        delete: Vec<ExtentNumber>,
        stored_bytes: u64,
        holding: Holding,
    ) -> Commit {
        self.accounting.measure();
        self.serial.update(|serial| serial + 1);
        self.last_at.set(self.ownership.host.now());
        self.replay_from.set(replay_from);
        Commit {
            volume: self.ownership.info.id,
            epoch: self.ownership.epoch,
            serial: self.serial.get(),
            checkpoint: Root { replay_from, ..self.last_root() }.encode(),
            delete,
            garbage: self.extents.garbage(),
            stored_bytes,
            holding,
        }
    }

    pub(super) fn note_committed(&self) {
        self.unfinished.update(|count| count - 1);
        if !self.is_unfinished() {
            self.committed.set((self.begun.get(), self.replay_from.get()));
        }
    }

    /// Returns how many slots a checkpoint that began in a moment is likely to take at most.
    pub(super) fn expected_slots(&self) -> u32 {
        let coming_records = self.log.slots_in(CUT_PREPARED_WITHIN);
        if self.is_up_to_date() && self.log.is_quiet() && coming_records == 0 {
            return 0;
        }
        self.map.borrow().expected_checkpoint_slots(coming_records.into(), self.ownership.blocks())
    }

    /// Returns the kept extents whose usage can only fall from now on, and that a replay from `replay_from` will not read.
    /// One after that point may look unused and hold nothing but trims, or the summary itself.
    fn deletable_before(&self, replay_from: Location) -> Vec<ExtentNumber> {
        let extents = self.extents.all();
        let kept = extents.entries_from(self.extents.kept_from());
        let sealed = kept.filter(|entry| entry.stage == Stage::Sealed);
        sealed
            .filter(|entry| entry.origin == Origin::Cleaner || entry.number < replay_from.extent())
            .map(|entry| entry.number)
            .collect()
    }

    /// Thousands of pages take a tenth of a second to encode. So another thread does that, a batch ahead of the log.
    async fn store_pages(&self, image: &mut Image, to: &mut Destination<'_>) -> Result<(), IoError> {
        let (host, volume) = (&self.ownership.host, self.ownership.info.id);
        let next_batch =
            || Some(self.map.borrow_mut().take_unstored(PAGES_PER_BATCH)).filter(|batch| !batch.is_empty());
        let encode = |batch: Vec<Change>| {
            host.offload_if_large(batch.len() * COST_OF_A_PAGE, move || {
                let Packed { blocks, pages } =
                    page::pack(batch.iter().map(|page| (page.key, &*page.entries)));
                (slots_of(Record::Pages, volume, blocks.into_iter()), pages)
            })
        };
        let mut batches = stream::iter(std::iter::from_fn(next_batch)).map(encode).buffered(2);
        while let Some((slots, pages)) = batches.next().await {
            // The pages no longer count as changed, so nothing may ask the map after a failure, whenever the caller hears of it.
            let appended = self.append(slots, self.map.page_heat(), to).await;
            let locations = appended.inspect_err(|_| self.ownership.close())?;
            for PackedPage { key, stored_bytes, block_index } in pages {
                let location = block_index.map(|block_index| locations[block_index]);
                let old = self.map.borrow_mut().stored(image, key, stored_bytes, location);
                if let Some((born, bytes)) = old {
                    self.accounting.note_dead(Name { key: key.to_key(), born }, Some(bytes));
                }
            }
        }
        Ok(())
    }

    async fn append(
        &self,
        mut slots: Bytes,
        heat: Heat,
        to: &mut Destination<'_>,
    ) -> Result<Vec<Location>, IoError> {
        self.last_slots.update(|it| it.saturating_add((slots.len() / SLOT_BYTES) as u32));
        let mut locations = match to {
            Destination::Log => Vec::new(),
            Destination::BelowCut(remainder, timeout) => remainder.append(&mut slots, heat, *timeout).await,
        };
        let heat = if heat == Heat::COLD { Vec::new() } else { vec![heat; slots.len() / SLOT_BYTES] };
        locations.extend(self.log.append(slots, heat, Need::Gc, None).await?);
        Ok(locations)
    }
}

fn slots_of(
    record: Record,
    volume: VolumeId,
    blocks: impl ExactSizeIterator<Item = impl AsRef<[u8]>>,
) -> Bytes {
    let mut slots = BytesMut::with_capacity(blocks.len() * SLOT_BYTES);
    blocks.for_each(|block| record.push(&mut slots, volume, block.as_ref()));
    slots.freeze()
}
