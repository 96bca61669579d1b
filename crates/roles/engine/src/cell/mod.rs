//! One thread's client of one cell: its copy of the gateway's lease, its verdict on each node, and what it has heard of
//! the cell's space.
//!
//! This module is the lowest layer of the gateway, and knows nothing of volumes.

mod controllers;
mod detours;
mod latency;
mod lease;
mod node;
mod nodes;
mod reach;
mod shared;
mod unsaved_grants;
mod wallet;
mod yardstick;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use controllers::ControllerProxy;
pub use detours::Hedge;
pub use latency::LatencyRecorder;
pub use lease::Lease;
pub use node::{Appending, HeatListener, Lane, Listening, Node, Verdict};
pub use nodes::Nodes;
pub use shared::SharedCell;
pub use wallet::{Account, Wish};
use weir_core::compat::ClusterVersion;
use weir_core::{ExtentId, Labels, MetadataVersion, Policy, SessionId, VolumeId};
use weir_host::{Host, Instant, Signal};
use weir_rpc::Call;
use weir_wire::control::{Settings, Space, WriteAdmission};
use weir_wire::types::{Answer, Counters};
pub use yardstick::LATE_AFTER;

/// A leader answers renewals more often than this, even when it has to find out that its recorders cannot save.
const CONTROLLERS_AWAY_AFTER: Duration = Duration::from_millis(1600);
/// Room seems scarce for up to this long while extents have yet to be sealed, and garbage to be reported.
const BRIEF_SCARCITY: Duration = Duration::from_secs(5);

/// One thread's client of one cell.
pub struct CellClient {
    pub shared: Arc<SharedCell>,
    pub latency: LatencyRecorder,
    pub controllers: ControllerProxy,
    pub nodes: Nodes,
    /// The nodes are as the leader had them at some time after this. It changes only together with the lease.
    nodes_as_of: Cell<Instant>,
    pub distrusts_nodes: bool,
    /// These count the requests to this thread's volumes, since they were last added to the gateway's totals.
    pub counters: RefCell<Counters>,
    /// The reads of pieces that are away, as far as the controller has yet to hear of them.
    pub hot_extents: RefCell<BTreeMap<ExtentId, u32>>,
    /// How many chunks this thread's hydrating volumes are logging only because guests have read them.
    pub chunks_being_kept: Cell<u32>,
    lease: Cell<Option<Lease>>,
    /// This is raised when the lease is renewed, and when a volume that depends on it closes.
    pub lease_changed: Signal,
    /// This is raised when a volume may have missed the news of a move.
    pub layouts_doubted: Signal,
    settings: Cell<Settings>,
    space: Cell<Space>,
    /// When it was first and last heard that trims of shared blocks lack room, in the latest spell of that.
    scarcity: Cell<Option<(Instant, Instant)>>,
}

impl CellClient {
    pub fn new(host: &Host, shared: Arc<SharedCell>, here: Labels, distrusts_nodes: bool) -> Self {
        // No volume is claimed before the first renewal replaces these.
        let settings = Settings {
            cluster_version: ClusterVersion::default(),
            encode_after: Duration::MAX,
            heat_half_life: Duration::MAX,
            max_extent_slots: 0,
            rebuild_after: Default::default(),
            after_blackout: Default::default(),
        };
        let space = Space {
            write_admission: [WriteAdmission::Paused; 2],
            garbage_allowance: 1.0,
            small_extent_slots: 0,
            under_pressure: false,
            refuses_shared_trims: Default::default(),
            kept_below: Default::default(),
            is_overfilled: Default::default(),
            short_extent_slots: Default::default(),
            merge_room_bytes: Default::default(),
            lacks_room_to_flatten: Default::default(),
            useless_stripes: Default::default(),
            crowding: Default::default(),
        };
        Self {
            latency: LatencyRecorder::new(host),
            controllers: shared.controllers.clone(),
            nodes: Nodes::new(host, here),
            nodes_as_of: Cell::default(),
            distrusts_nodes,
            hot_extents: RefCell::default(),
            counters: RefCell::default(),
            chunks_being_kept: Cell::new(0),
            lease: Cell::new(None),
            lease_changed: Signal::default(),
            layouts_doubted: Signal::default(),
            settings: settings.into(),
            space: space.into(),
            scarcity: Cell::new(None),
            shared,
        }
    }

    /// Returns the session whose lease holds at this instant, at least for some volumes.
    pub fn leased_session(&self) -> Option<SessionId> {
        let now = self.latency.read_clock();
        self.lease.get().filter(|lease| lease.holds_at(now)).map(|lease| lease.session)
    }

    pub fn may_serve(&self, session: SessionId, policy: Policy) -> bool {
        let holds = |lease: Lease| lease.holds_for(policy, self.latency.read_clock());
        self.lease.get().is_some_and(|lease| lease.session == session && holds(lease))
    }

    /// Returns once a grant that only this `version` has may be used, or the session has ended.
    pub async fn rely_on(&self, session: SessionId, version: MetadataVersion) {
        self.shared.unsaved_grants().add(session, version);
        let must_wait = || {
            self.session() == Some(session) && self.shared.unsaved_grants().awaits_renewal(session, version)
        };
        self.lease_changed.until(|| !must_wait()).await;
    }

    /// Makes a call that may change a volume's extents or its owner, once the controller knows of all those extents.
    pub async fn call_about<C, T>(&self, volume: VolumeId, call: &C) -> T
    where
        C: Call<Reply = Answer<T>> + Clone + Send,
        T: Send + 'static,
    {
        self.shared.wallet.handed_in(volume).await;
        self.controllers.call(call).await
    }

    /// Whether renewals are being answered promptly, which shows that other calls to the controller would be.
    pub fn is_controller_prompt(&self) -> bool {
        self.lease.get().is_some_and(|lease| lease.was_just_renewed(self.latency.read_clock()))
    }

    /// Whether a renewal has just been sent and answered, with whatever lease.
    pub fn has_fresh_news(&self) -> bool {
        self.lease.get().is_some_and(|lease| lease.was_just_answered(self.latency.read_clock()))
    }

    /// They are as good as away while their store is very slow.
    pub fn are_controllers_away(&self) -> bool {
        self.lease
            .get()
            .is_some_and(|lease| self.latency.read_clock() - lease.served_at >= CONTROLLERS_AWAY_AFTER)
    }

    /// Returns the session that has not ended as far as we know, though its lease may have run out.
    pub fn session(&self) -> Option<SessionId> {
        self.lease.get().map(|lease| lease.session)
    }

    pub fn set_lease(&self, lease: Option<Lease>) {
        self.lease.set(lease);
        self.lease_changed.raise();
    }

    pub fn note_nodes_as_of(&self, time: Instant) {
        self.nodes_as_of.set(time);
    }

    /// Returns once the nodes show all that the leader knows of them at the time of this call.
    pub async fn catch_up_on_nodes(&self) {
        let asked_at = self.latency.read_clock();
        self.lease_changed.until(|| self.nodes_as_of.get() > asked_at).await;
    }

    pub fn add_to_totals(&self) {
        self.shared.add(self.counters.take(), &self.latency.take());
    }

    pub fn seen(&self) -> Option<MetadataVersion> {
        self.shared.seen()
    }

    /// Records the metadata version of an answer. See [`SharedCell::observe_version`].
    pub fn observe_version(&self, metadata_version: MetadataVersion, asked_with: Option<MetadataVersion>) {
        self.shared.observe_version(metadata_version, asked_with);
    }

    pub fn settings(&self) -> Settings {
        self.settings.get()
    }

    pub fn set_settings(&self, settings: Settings) {
        self.settings.set(settings);
    }

    pub fn space(&self) -> Space {
        self.space.get()
    }

    pub fn set_space(&self, space: Space) {
        let is_scarce = |space: Space| space.refuses_shared_trims.get() == Some(&true);
        let was_scarce = is_scarce(self.space.replace(space));
        if was_scarce || is_scarce(space) {
            let now = self.latency.read_clock();
            let began = self.scarcity.get().filter(|_| was_scarce).map_or(now, |(began, _)| began);
            self.scarcity.set(Some((began, now)));
        }
    }

    /// Whether trims of shared blocks have lacked room since `time`, and that is over or may be about to be.
    pub fn was_briefly_scarce_since(&self, time: Instant) -> bool {
        let is_scarce = self.space().refuses_shared_trims.get() == Some(&true);
        self.scarcity.get().is_some_and(|(began, heard)| match is_scarce {
            true => self.latency.read_clock() - began < BRIEF_SCARCITY,
            false => heard >= time,
        })
    }
}
