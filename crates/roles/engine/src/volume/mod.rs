//! One volume, for as long as this gateway owns it under one epoch.
//!
//! A volume puts together a log, a map, a reader and a keeper, and passes on what each has to say to the
//! others. Its life begins in [`recover`] and ends in [`leave`]. Every read and write starts in [`request`].

mod admission;
mod backpressure;
mod block_status;
mod fill_out;
mod held_places;
mod hydration;
mod last_writers;
mod leave;
mod outline;
mod partial_budget;
mod range_locks;
mod read_summary;
mod read_window;
mod recover;
mod repeats;
mod replay;
mod request;
mod rewrite;
mod stats;
mod survey;
mod tasks;
mod unaligned;
mod weighing;
mod write;
mod write_group;
mod write_serializer;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use admission::Admission;
use backpressure::Backpressure;
pub use last_writers::LastWriters;
use partial_budget::PartialBudget;
pub use range_locks::RangeLocks;
use repeats::ReplayedWrites;
pub use request::{ExecuteError, Reply, Request};
use stats::IoStats;
use weir_cache::volume::ReadCounts;
use weir_core::compat::Added;
use weir_core::{CellId, ExtentNumber, SessionId, VolumeId};
pub use weir_format::runs::Rectangle;
use weir_host::{Host, Instant, Signal};
use weir_wire::control::versions::CutOrder;
use weir_wire::control::{Activity, Grant, Renew};
use weir_wire::types::lost_slots::Survey;
use weir_wire::types::{Extent, ExtentState, LEASE, Origin};
pub use write_group::WriteGroup;
use write_serializer::WriteSerializer;

pub use crate::blocks::Parts;
pub use crate::caller::Caller;
use crate::cell::CellClient;
pub use crate::error::IoError;
use crate::extents::{Descriptions, Extents};
use crate::fetch::{BitmapCache, ExtentReader, IndexCache};
use crate::floods::Meter;
use crate::gc::{Accounting, Checkpointer, Cutter, Keeper, Replacer};
use crate::log::Log;
pub use crate::map::WarmPages;
use crate::map::{PagedMap, SparePages};
pub use crate::ownership::VolumeLimits;
use crate::ownership::{Ownership, Phase};
use crate::read::{AheadBudget, ReadCache, Reader, TemplateReads};
use crate::scheduler::Scheduler;

/// A volume that nobody has used for this long gives back the memory of its map.
const DORMANT_AFTER: Duration = Duration::from_secs(60);
/// The table of read counts is sized like the map cache, since both grow with the working set.
const MAP_BYTES_PER_READ_COUNT_BYTE: u64 = 24;

/// What the volumes of one thread share.
pub struct Resources {
    host: Host,
    /// Work is admitted only by [that of its cell](Self::scheduler_of).
    pub scheduler: Scheduler,
    schedulers: RefCell<BTreeMap<CellId, Rc<Scheduler>>>,
    pub read_counts: Rc<RefCell<ReadCounts>>,
    pub read_cache: Rc<ReadCache>,
    pub spare_pages: Rc<SparePages>,
    pub bitmaps: Rc<BitmapCache>,
    pub indexes: Rc<IndexCache>,
    pub descriptions: Rc<Descriptions>,
    template_reads: Rc<TemplateReads>,
    blocks_ahead: AheadBudget,
    /// The memory that the fragments of partial blocks take.
    partial_bytes: Rc<Cell<u64>>,
}

impl Resources {
    pub fn new(host: &Host, map_cache_bytes: u64, read_cache_bytes: u64, blocks_ahead: AheadBudget) -> Self {
        Self {
            host: host.clone(),
            scheduler: Scheduler::new(host),
            schedulers: RefCell::default(),
            read_counts: Rc::new(ReadCounts::new(map_cache_bytes / MAP_BYTES_PER_READ_COUNT_BYTE).into()),
            read_cache: Rc::new(ReadCache::new(read_cache_bytes)),
            spare_pages: Rc::default(),
            bitmaps: Rc::default(),
            indexes: Rc::default(),
            descriptions: Rc::default(),
            template_reads: Rc::default(),
            blocks_ahead,
            partial_bytes: Rc::default(),
        }
    }

    pub fn scheduler_of(&self, cell: CellId) -> Rc<Scheduler> {
        self.schedulers
            .borrow_mut()
            .entry(cell)
            .or_insert_with(|| Rc::new(self.scheduler.for_another_cell()))
            .clone()
    }
}

/// A volume that this gateway owns.
pub struct Volume {
    pub ownership: Rc<Ownership>,
    pub extents: Rc<Extents>,
    extent_reader: Rc<ExtentReader>,
    log: Rc<Log>,
    pub map: Rc<PagedMap>,
    pub reader: Rc<Reader>,
    accounting: Rc<Accounting>,
    pub checkpointer: Rc<Checkpointer>,
    pub keeper: Keeper,
    /// This runs only for a head.
    cutter: Cutter,
    scheduler: Rc<Scheduler>,

    admission: Admission,
    backpressure: Backpressure,
    pub write_serializer: WriteSerializer,
    replayed: RefCell<ReplayedWrites>,
    locks: Rc<RangeLocks>,
    partial_budget: PartialBudget,
    /// This is raised when partial blocks may have become due to be filled out.
    for_filler: Signal,
    /// The survey that is waiting or under way. Its task is started only for a volume that is asked for one.
    survey_order: RefCell<Option<Box<Survey>>>,
    for_surveyor: Signal,
    has_surveyor: Cell<bool>,
    has_flattener: Cell<bool>,
    hydration: Option<Box<hydration::Hydration>>,
    pub stats: IoStats,
    pub meter: Rc<Meter>,
    used_at: Cell<Instant>,
    /// When the controller last asked to seal an extent that the policy does not allow.
    found_outdated_at: Cell<Option<Instant>>,
    request_count: Cell<u64>,
}

impl Volume {
    /// Begins to recover a volume that has just been granted, and returns at once. Requests wait for the recovery.
    pub fn open(
        resources: &Resources,
        cell: Rc<CellClient>,
        limits: Rc<VolumeLimits>,
        session: SessionId,
        mut grant: Grant,
        warm: WarmPages,
        last_writers: Rc<RefCell<LastWriters>>,
    ) -> Rc<Self> {
        last_writers
            .borrow_mut()
            .begin(grant.epoch, grant.tenure_began.get().copied().unwrap_or(grant.epoch));
        limits.learn(resources.host.now(), &grant.info);
        limits.empty_buckets(resources.host.now(), grant.rested.get().copied().unwrap_or_default());
        let ownership =
            Ownership::new(&resources.host, cell, grant.info.clone(), limits, grant.epoch, session);
        let volume = Rc::new(Self::assemble(resources, Rc::new(ownership), &grant, last_writers));
        // The sealed extents may be a hundred thousand, and the recovery may take long.
        grant.extents.retain(|extent| matches!(extent.state, ExtentState::Open { .. }));
        grant.extents.shrink_to_fit();
        volume.ownership.spawn(recover::recover_and_serve(volume.clone(), grant, warm));
        resources.host.spawn(volume.clone().release_when_closed());
        volume
    }

    fn assemble(
        resources: &Resources,
        ownership: Rc<Ownership>,
        grant: &Grant,
        last_writers: Rc<RefCell<LastWriters>>,
    ) -> Self {
        let Resources { host, read_counts, spare_pages, bitmaps, blocks_ahead, partial_bytes, .. } =
            resources;
        let scheduler = resources.scheduler_of(ownership.info.id.cell);
        let (id, shared) = (ownership.info.id, ownership.cell.shared.clone());
        let extents = Rc::new(Extents::new(ownership.clone(), grant, resources.descriptions.clone()));
        let extent_reader = Rc::new(ExtentReader::new(
            ownership.clone(),
            extents.clone(),
            bitmaps.clone(),
            resources.indexes.clone(),
        ));
        let log = Rc::new(Log::new(host));
        let map = Rc::new(PagedMap::new(ownership.clone(), extent_reader.clone(), spare_pages.clone()));
        let reader = Reader::new(
            ownership.clone(),
            extents.clone(),
            map.clone(),
            extent_reader.clone(),
            resources.template_reads.clone(),
            (read_counts.clone(), resources.read_cache.share()),
            blocks_ahead.clone(),
        );
        let accounting = Rc::new(Accounting::new(ownership.clone(), extents.clone(), map.clone()));
        let checkpointer = Rc::new(Checkpointer::new(
            ownership.clone(),
            extents.clone(),
            log.clone(),
            map.clone(),
            accounting.clone(),
            scheduler.clone(),
        ));
        let meter = Rc::new(Meter::new(host.now()));
        let replacer = Replacer::new(
            extent_reader.clone(),
            reader.clone(),
            checkpointer.clone(),
            scheduler.clone(),
            meter.clone(),
        );
        Self {
            keeper: Keeper::new(log.clone(), replacer),
            cutter: Cutter::new(
                ownership.clone(),
                extents.clone(),
                log.clone(),
                checkpointer.clone(),
                scheduler.clone(),
            ),
            admission: Admission::default(),
            backpressure: Backpressure::default(),
            write_serializer: WriteSerializer::new(last_writers),
            replayed: RefCell::default(),
            locks: Rc::default(),
            partial_budget: PartialBudget::new(partial_bytes.clone()),
            for_filler: Signal::default(),
            survey_order: RefCell::default(),
            for_surveyor: Signal::default(),
            has_surveyor: Cell::new(false),
            has_flattener: Cell::new(false),
            hydration: grant.info.hydration.get().map(|_| Box::default()),
            stats: IoStats::new(move |tally| shared.add_tally(id, &tally)),
            meter,
            used_at: host.now().into(),
            found_outdated_at: Cell::default(),
            request_count: Cell::new(0),
            scheduler: scheduler.clone(),
            ownership,
            extents,
            extent_reader,
            log,
            map,
            reader,
            accounting,
            checkpointer,
        }
    }

    /// Fails the records that are queued, and gives back memory, whichever part has closed the volume.
    async fn release_when_closed(self: Rc<Self>) {
        self.ownership.closed().await;
        self.log.close();
        self.reader.drop_read_ahead();
        self.partial_budget.charge(0);
    }

    /// Seals an open extent because the controller has asked for that. The cleaner's extents are soon sealed in any
    /// case.
    pub async fn close_extent(&self, number: ExtentNumber) {
        if self.extents.seal_unless_in_use(number).await == Some(Origin::Log) {
            self.log.move_on_from(number);
        }
    }

    /// Takes the news of a flush or a merge, if it concerns this volume.
    pub fn note_replacement(&self, creator: VolumeId, rectangle: Rectangle, output: Option<&Extent>) {
        if self.extents.sees(creator, rectangle) && !self.ownership.host.overlooks_news() {
            self.extent_reader.take_in_news(rectangle, output);
        }
    }

    pub fn note_request_to_seal(&self, number: ExtentNumber) {
        let policy = self.ownership.limits.policy();
        if self.extents.all().entry(number).is_some_and(|it| !policy.allows(it.scheme)) {
            self.found_outdated_at.set(Some(self.ownership.host.now()));
        }
    }

    /// Whether the controller may be asking for the volume only because a new policy is not in force yet.
    pub fn is_wanted_for_new_policy(&self) -> bool {
        self.found_outdated_at.get().is_some_and(|at| self.ownership.host.now() - at < LEASE)
    }

    /// Orders a snapshot, which is taken as soon as the volume has been recovered.
    pub fn cut(&self, order: CutOrder) {
        self.used_at.set(self.ownership.host.now());
        self.cutter.take_order(order);
    }

    /// Asks for the extents that the volume has inherited to be looked at, as soon as it has been recovered.
    pub fn review(&self) {
        self.keeper.request_review();
    }

    /// Returns what the volume has answered in the `elapsed` time since it was last asked, unless it has been idle.
    pub fn activity(&self, elapsed: Duration) -> Option<Activity> {
        let ownership = &self.ownership;
        // The leader passes a lost revision only once it has heard of it.
        let mut usage =
            self.stats.take(elapsed).or(ownership.limits.may_have_been_lost().then(Default::default))?;
        let (hold, version) = (self.admission.take_chief_hold(), ownership.cell.settings().cluster_version);
        usage.held_by = hold.map(|hold| Added::if_switched_on(version, hold)).unwrap_or_default();
        Some(Activity { volume: ownership.info.id, revision: ownership.limits.revision(), usage })
    }

    /// Adds what has changed to a renewal, or `everything` if the last one may not have been heard.
    pub fn report(&self, renew: &mut Renew, everything: bool) {
        self.accounting.report(renew, everything);
        self.ownership.list_waits(&mut renew.waits);
    }

    /// Returns the size of what stays in memory however many of the map's pages are evicted.
    pub fn resident_bytes(&self) -> u64 {
        (self.extents.memory_bytes() + self.map.borrow().summary().memory_bytes()) as u64
    }

    /// Returns how many requests the volume has begun since the last call.
    pub fn take_request_count(&self) -> u64 {
        self.request_count.take()
    }

    pub fn unused_for(&self) -> Duration {
        self.ownership.host.now() - self.used_at.get()
    }

    /// Whether nobody has used the volume for that long, and it has no garbage to collect.
    pub fn has_been_idle_for(&self, period: Duration) -> bool {
        self.unused_for() >= period
            && self.keeper.has_nothing_due()
            && self.survey_order.borrow().is_none()
            && !self.has_flattener.get()
    }

    /// Does what is due through the passing of time alone. It is called a few times a second.
    pub fn tick(self: &Rc<Self>) {
        self.ownership.recent_requests.decay(self.ownership.host.now());
        self.admission.reads.tick();
        self.reader.expire_read_ahead();
        self.reader.keep_up_flash();
        let superseded = self.map.borrow_mut().take_superseded();
        for (block, old) in superseded {
            self.note_dead(block, old, true);
        }
        if self.ownership.phase() != Phase::Serving {
            return;
        }
        if self.log.has_open_extents() || !self.log.is_quiet() {
            self.log.drop_abandoned();
            self.log.wake_writer();
        }
        self.reader.follow_flash_class();
        self.keeper.tick();
        self.flatten_if_wanted();
        // The keeper may be waiting for the controller.
        if self.checkpointer.is_needed_without_controller() && !self.checkpointer.is_running() {
            let checkpointer = self.checkpointer.clone();
            self.ownership.spawn(async move { checkpointer.checkpoint().await });
        }
        if self.partial_fullness() > 0.0 {
            self.for_filler.raise();
        }
        if self.unused_for() > DORMANT_AFTER && self.map.borrow().memory().total() > 0 {
            if self.map.borrow().changed_pages() > 0 {
                self.checkpointer.request();
            }
            self.map.borrow_mut().evict_unused();
        }
    }
}
