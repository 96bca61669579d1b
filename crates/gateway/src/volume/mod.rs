//! One volume, for as long as this gateway owns it under one epoch.
//!
//! Once closed it stays closed, and owning the volume again means attaching afresh. This file is its
//! life from attaching to closing, which `attach` begins and `leave` ends. Every read and write starts in `request`.

mod arrivals;
mod attach;
mod block_status;
mod bucket;
mod caller;
mod control;
mod extents;
mod leave;
mod limits;
mod pages;
mod progress;
mod range_locks;
mod replay;
mod request;
mod right_of_way;
mod stats;
mod table;
mod takeover;
mod turns;
mod wait_queue;
mod write;

use std::cell::{self, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

pub use arrivals::Arrivals;
pub use caller::Caller;
pub use control::{NoRoom, Placed};
pub use extents::Extents;
pub use limits::VolumeLimits;
use range_locks::RangeLocks;
pub use request::{IoError, Parts, Reply, Request};
pub use right_of_way::RightOfWay;
use right_of_way::Yielding;
use stats::IoStats;
pub use table::{ExtentLayout, Stage};
use turns::Turns;
use weir_core::slot::{BLOCK_BYTES, MAX_EXTENT_SLOTS};
use weir_core::{Epoch, PieceId, SessionId};
use weir_host::{Host, Instant, Signal, Task};
use weir_wire::control::{Activity, ExtentState, Grant, Intake, Renew, VolumeInfo};

use crate::Shared;
use crate::cell::CellClient;
use crate::gc::Upkeep;
use crate::log::Log;
use crate::map::{BlockMap, BrokenInvariant};
use crate::read::ReadAhead;
use crate::single_flight::SingleFlight;

/// A volume that nobody has used for this long gives back the memory of its map.
const DORMANT_AFTER: Duration = Duration::from_secs(60);
/// Extents are no larger than this share of their volume, or one rewrite of it would all be in one.
const EXTENTS_PER_VOLUME: u64 = 4;
const SMALLEST_EXTENT_LIMIT: u64 = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Attaching,
    Serving,
    /// It takes no new requests, and is tidying up for the next owner.
    Leaving,
    Closed,
}

pub struct Volume {
    pub shared: Rc<Shared>,
    pub cell: Rc<CellClient>,
    /// As when it was attached. `terms` has its size and caps as they are now.
    pub info: VolumeInfo,
    pub limits: Rc<VolumeLimits>,
    pub stats: IoStats,
    pub epoch: Epoch,
    session: SessionId,
    phase: cell::Cell<Phase>,
    phase_changed: Signal,
    /// When it entered its phase, or took the last step towards the next.
    progressed_at: cell::Cell<Instant>,
    /// Shared by the requests that arrived while it was attaching, until they are answered.
    early_requests: tokio::sync::RwLock<()>,
    yielding: Yielding,
    tasks: RefCell<Vec<Task>>,

    pub extents: Extents,
    pub map: RefCell<BlockMap>,
    pub log: Log,
    pub upkeep: Upkeep,
    pub read_ahead: ReadAhead,
    pub turns: Turns,
    /// The stretches of pieces out of reach that are being decoded, and whether for a client.
    pub decoding: SingleFlight<(PieceId, u32, bool)>,
    loading: pages::Loading,
    locks: Rc<RangeLocks>,

    used_at: cell::Cell<Instant>,
    written_at: cell::Cell<Instant>,
    /// What is being waited for rather than risk a wrong answer, and when that was last said.
    waits: RefCell<BTreeMap<String, Instant>>,
}

impl Volume {
    /// Returns at once. Requests wait until the log has been recovered.
    pub fn attach(
        shared: Rc<Shared>,
        cell: Rc<CellClient>,
        limits: Rc<VolumeLimits>,
        session: SessionId,
        mut attachment: Grant,
    ) -> Rc<Self> {
        let now = shared.host.now();
        limits.learn(&attachment.info);
        let volume = Rc::new(Self {
            info: attachment.info.clone(),
            stats: IoStats::default(),
            extents: Extents::new(&attachment, now),
            epoch: attachment.epoch,
            phase: Phase::Attaching.into(),
            phase_changed: Signal::default(),
            progressed_at: now.into(),
            early_requests: Default::default(),
            yielding: Yielding::default(),
            tasks: RefCell::default(),
            map: RefCell::default(),
            log: Log::new(),
            upkeep: Upkeep::default(),
            read_ahead: ReadAhead::default(),
            turns: Turns::new(attachment.epoch),
            decoding: SingleFlight::default(),
            loading: pages::Loading::default(),
            locks: Rc::default(),
            used_at: now.into(),
            written_at: now.into(),
            waits: RefCell::default(),
            shared,
            cell,
            limits,
            session,
        });
        // The sealed ones may be a hundred thousand, and recovery may take long.
        attachment.extents.retain(|extent| matches!(extent.state, ExtentState::Open { .. }));
        attachment.extents.shrink_to_fit();
        volume.start(attach::attach(volume.clone(), attachment));
        volume
    }

    /// Runs `task` until the volume closes. If it fails, the volume does close.
    fn start(self: &Rc<Self>, task: impl Future<Output = Result<(), IoError>> + 'static) {
        let volume = self.clone();
        let task = self.host().spawn_scoped(async move {
            if let Err(error) = task.await {
                tracing::warn!(volume = volume.info.name, %error, "closing");
                volume.close();
            }
        });
        if !self.is_closed() {
            self.tasks.borrow_mut().push(task);
        }
    }

    pub fn host(&self) -> &Host {
        &self.shared.host
    }

    fn enter(&self, phase: Phase) {
        if !self.is_closed() {
            self.phase.set(phase);
            self.progressed_at.set(self.host().now());
            self.phase_changed.raise();
        }
    }

    pub fn is_closed(&self) -> bool {
        self.phase.get() == Phase::Closed
    }

    pub fn takes_requests(&self) -> bool {
        matches!(self.phase.get(), Phase::Attaching | Phase::Serving)
    }

    /// Fails if the volume has closed, and closes it if its map has found a broken invariant.
    pub fn check_open(&self) -> Result<(), IoError> {
        if self.is_closed() {
            return Err(IoError::Closed);
        }
        let soundness = self.map.borrow().check();
        soundness.map_err(|broken| self.close_as_broken(broken))
    }

    /// Drops all that is in memory, so that nothing is answered, stored or deleted on the strength of it. The next
    /// request attaches the volume afresh, from its last checkpoint and its log.
    pub fn close_as_broken(&self, broken: BrokenInvariant) -> IoError {
        if !self.is_closed() {
            self.host().report_bug(&format!("closing volume {}: {broken}", self.info.name));
            self.close();
        }
        IoError::Closed
    }

    pub async fn closed(&self) {
        self.phase_changed.until(|| self.is_closed()).await;
    }

    /// Fails every request, and stops all work.
    pub fn close(&self) {
        self.enter(Phase::Closed);
        self.tasks.take();
        self.log.close();
        self.read_ahead.take();
        self.cell.lease_changed.raise();
    }

    /// What it has answered in the `elapsed` time since it was last asked. None if it has been idle.
    pub fn activity(&self, elapsed: Duration) -> Option<Activity> {
        let usage = self.stats.take(elapsed)?;
        Some(Activity { volume: self.info.id, revision: self.limits.revision(), usage })
    }

    pub fn blocks(&self) -> u64 {
        self.limits.size_bytes() / BLOCK_BYTES as u64
    }

    pub fn intake(&self) -> Intake {
        self.cell.space().intake[self.info.policy.rank()]
    }

    pub fn max_extent_slots(&self) -> u32 {
        let own = (self.blocks() / EXTENTS_PER_VOLUME).clamp(SMALLEST_EXTENT_LIMIT, MAX_EXTENT_SLOTS.into());
        self.cell.settings().max_extent_slots.min(own as u32)
    }

    /// Of what stays in memory however many of the map's pages are evicted.
    pub fn resident_bytes(&self) -> u64 {
        (self.extents.all().memory_bytes() + self.map.borrow().summary().memory_bytes()) as u64
    }

    pub fn unused_for(&self) -> Duration {
        self.host().now() - self.used_at.get()
    }

    /// Whether nobody has used it for that long, and it is fully tidied.
    pub fn has_been_idle_for(&self, period: Duration) -> bool {
        self.unused_for() >= period && self.upkeep.has_nothing_due()
    }

    pub fn unwritten_for(&self) -> Duration {
        self.host().now() - self.written_at.get()
    }

    pub fn tick(&self) {
        self.read_ahead.borrow_mut().expire(self.host().now());
        if self.phase.get() != Phase::Serving {
            return;
        }
        if self.log.has_open_extents() || !self.log.is_quiet() {
            self.log.drop_abandoned();
            self.log.stir();
        }
        self.tick_upkeep();
        if self.unused_for() > DORMANT_AFTER && self.map.borrow().pages_in_memory() > 0 {
            if self.map.borrow().changed_pages() > 0 {
                self.upkeep.ask_for_checkpoint();
            }
            self.map.borrow_mut().evict_unused();
        }
    }

    /// Has status show `what`, for as long as it keeps being said.
    pub fn say_waiting(&self, what: String) {
        self.waits.borrow_mut().insert(what, self.host().now());
    }

    /// Adds what has changed to a renewal, or everything if the last one may not have been heard.
    pub fn report(&self, renew: &mut Renew, everything: bool) {
        const SAID_RECENTLY: Duration = Duration::from_secs(2);
        self.upkeep.report(self.info.id, renew, everything);
        self.waits.borrow_mut().retain(|what, said_at| {
            renew.waits.push(format!("volume {} {what}", self.info.name));
            self.host().now() - *said_at < SAID_RECENTLY
        });
    }
}
