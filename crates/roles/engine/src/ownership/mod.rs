//! This gateway's ownership of one volume under one epoch: its phase, its tasks, and its calls to the controller.
//!
//! Every part of a volume holds this, and any of them may close it. Once closed it stays closed, and to own the volume
//! again the gateway must claim and recover it afresh.

mod activity;
mod bucket;
mod limits;
mod progress;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use activity::RecentRequests;
use futures::future::{Either, select};
pub use limits::VolumeLimits;
use weir_core::compat::Gate;
use weir_core::slot::{BLOCK_BYTES, MAX_EXTENT_SLOTS};
use weir_core::{Epoch, SessionId};
use weir_host::{Host, Instant, Signal, Task};
use weir_rpc::Call;
use weir_wire::Warning;
use weir_wire::control::{Refusal, WriteAdmission};
use weir_wire::node::Flow;
use weir_wire::types::slow::Stage;
use weir_wire::types::{Answer, VolumeInfo};

use crate::cell::{Account, CellClient, Lane};
use crate::error::IoError;
use crate::stopwatch;

/// Extents are no larger than this share of their volume, or one rewrite of it would all be in one.
const EXTENTS_PER_VOLUME: u64 = 4;
const SMALLEST_EXTENT_LIMIT: u64 = 64;
/// Status shows a wait for this long after it was last reported.
const WAIT_SHOWN_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// Requests wait until the log has been replayed.
    Recovering,
    Serving,
    /// The volume takes no new requests, and is saving its state for the next owner.
    Leaving,
    Closed,
}

pub struct Ownership {
    pub host: Host,
    pub cell: Rc<CellClient>,
    /// This is as it was when the volume was granted. The size and the caps in `limits` are current.
    pub info: VolumeInfo,
    pub limits: Rc<VolumeLimits>,
    pub epoch: Epoch,
    /// The requests that arrived during the recovery share this lock until they are answered.
    pub early_requests: tokio::sync::RwLock<()>,
    /// How many bytes the reads in progress have asked for.
    pub reading_bytes: Cell<u64>,
    pub recent_requests: RecentRequests,
    session: SessionId,
    phase: Cell<Phase>,
    phase_changed: Signal,
    fails_early_requests: Cell<bool>,
    progressed_at: Cell<Instant>,
    tasks: RefCell<Vec<Task>>,
    /// What the volume is waiting for rather than risk a wrong answer, and when that was last reported.
    waits: RefCell<BTreeMap<Warning, Instant>>,
}

impl Ownership {
    pub fn new(
        host: &Host,
        cell: Rc<CellClient>,
        info: VolumeInfo,
        limits: Rc<VolumeLimits>,
        epoch: Epoch,
        session: SessionId,
    ) -> Self {
        Self {
            host: host.clone(),
            cell,
            info,
            limits,
            epoch,
            early_requests: Default::default(),
            reading_bytes: Cell::new(0),
            recent_requests: RecentRequests::default(),
            session,
            phase: Phase::Recovering.into(),
            phase_changed: Signal::default(),
            fails_early_requests: Cell::new(false),
            progressed_at: host.now().into(),
            tasks: RefCell::default(),
            waits: RefCell::default(),
        }
    }

    /// Runs `task` until the volume closes. If the task fails, that closes the volume.
    pub fn spawn<E: Display>(self: &Rc<Self>, task: impl Future<Output = Result<(), E>> + 'static) {
        let ownership = self.clone();
        let task = self.host.spawn_scoped(async move {
            if let Err(error) = task.await {
                tracing::warn!(volume = ownership.info.name, %error, "closing");
                ownership.close();
            }
        });
        if !self.is_closed() {
            self.tasks.borrow_mut().push(task);
        }
    }

    pub fn phase(&self) -> Phase {
        self.phase.get()
    }

    pub fn enter(&self, phase: Phase) {
        if !self.is_closed() {
            self.phase.set(phase);
            self.progressed_at.set(self.host.now());
            self.phase_changed.raise();
        }
    }

    pub fn is_recovering(&self) -> bool {
        self.phase() == Phase::Recovering
    }

    pub fn takes_requests(&self) -> bool {
        matches!(self.phase(), Phase::Recovering | Phase::Serving)
    }

    pub fn is_closed(&self) -> bool {
        self.phase() == Phase::Closed
    }

    pub fn check_open(&self) -> Result<(), IoError> {
        if self.is_closed() { Err(IoError::Closed) } else { Ok(()) }
    }

    /// Returns once the recovery is over, whether or not it has succeeded.
    pub async fn recovery_ended(&self) {
        self.phase_changed.until(|| !self.is_recovering()).await;
    }

    /// Says whether the recovery is held up by a loss that no wait can mend, so that requests should not wait for it.
    pub fn fail_early_requests(&self, fails: bool) {
        self.fails_early_requests.set(fails);
        self.phase_changed.raise();
    }

    /// Is like [`Self::recovery_ended`], for a client's request.
    pub async fn wait_for_recovery(&self) -> Result<(), IoError> {
        self.phase_changed.until(|| !self.is_recovering() || self.fails_early_requests.get()).await;
        if self.is_recovering() { Err(IoError::Unreadable) } else { Ok(()) }
    }

    /// Returns once the volume is leaving or has closed.
    pub async fn stopped_serving(&self) {
        self.phase_changed.until(|| !self.takes_requests()).await;
    }

    pub async fn closed(&self) {
        self.phase_changed.until(|| self.is_closed()).await;
    }

    /// Stops the volume's tasks, and makes every request fail.
    pub fn close(&self) {
        self.enter(Phase::Closed);
        self.tasks.take();
        self.cell.lease_changed.raise();
    }

    /// Logs and counts a broken invariant.
    pub fn report_bug(&self, what: impl Display) {
        self.cell.counters.borrow_mut().broken_invariants += 1;
        self.host.report_bug(&format!("volume {}: {what}", self.info.name));
    }

    /// Closes the volume because an invariant is broken, so that nothing is answered, stored or deleted on the
    /// strength of what is in memory. The next request recovers it from its last checkpoint and its log.
    pub fn close_as_broken(&self, what: impl Display) -> IoError {
        if !self.is_closed() {
            self.report_bug(format_args!("{what}, so it is being closed"));
            self.close();
        }
        IoError::Closed
    }

    /// Whether the lease holds at this instant. It reads the clock.
    pub fn is_leased(&self) -> bool {
        self.cell.may_serve(self.session, self.limits.policy())
    }

    /// Returns at an instant at which the lease holds, or else the volume has closed.
    pub async fn leased_or_closed(&self) {
        let is_decided = || self.is_closed() || self.is_leased();
        if !is_decided() {
            stopwatch::lap(Stage::Network, self.host.now());
            self.cell.lease_changed.until(is_decided).await;
            stopwatch::lap(Stage::Queue, self.host.now());
        }
    }

    /// Waits as long as it takes for a controller to answer, unless the volume closes.
    pub async fn ask<C: Call<Reply = Answer<T>> + Clone + Send, T: Send + 'static>(
        &self,
        call: &C,
    ) -> Result<T, IoError> {
        self.unless_closed(self.cell.controllers.call(call)).await
    }

    pub async fn unless_closed<T>(&self, call: impl Future<Output = T>) -> Result<T, IoError> {
        match select(pin!(self.closed()), pin!(call)).await {
            Either::Left(_) => Err(IoError::Closed),
            Either::Right((reply, _)) => Ok(reply),
        }
    }

    /// Asks for a change that is conditional on the epoch. A refusal closes the volume.
    pub async fn change<C: Call<Reply = Answer<Result<T, Refusal>>> + Clone + Send, T: Send + 'static>(
        &self,
        call: &C,
    ) -> Result<T, IoError> {
        self.unless_closed(self.cell.shared.wallet.handed_in(self.info.id)).await?;
        self.change_at_once(call).await
    }

    /// Does the same without waiting for the volume's notes to be handed in, so the call must carry them.
    pub async fn change_at_once<
        C: Call<Reply = Answer<Result<T, Refusal>>> + Clone + Send,
        T: Send + 'static,
    >(
        &self,
        call: &C,
    ) -> Result<T, IoError> {
        self.ask(call).await?.map_err(|refusal| {
            tracing::warn!(volume = self.info.name, %refusal, "this gateway is no longer the owner");
            self.close();
            IoError::Closed
        })
    }

    /// Chooses the lane for a client's read of `slots` from one node. A volume's reads are spread over many nodes, so
    /// all of them together may be several times as large as one urgent call.
    pub fn lane_for(&self, slots: u32) -> Lane {
        let share_of_all = self.reading_bytes.get() / (4 * BLOCK_BYTES as u64);
        Lane::for_slots(slots.max(u32::try_from(share_of_all).unwrap_or(u32::MAX)))
    }

    pub fn lane_for_background(&self) -> Lane {
        Gate::<11>::open(self.cell.settings().cluster_version).map_or(Lane::Bulk, |_| Lane::Background)
    }

    pub fn flow_of_reads(&self) -> Flow {
        Flow { is_quiet: self.recent_requests.are_few(), ..self.info.id.into() }
    }

    pub fn blocks(&self) -> u64 {
        self.limits.size_bytes().div_ceil(BLOCK_BYTES as u64)
    }

    /// Returns which writes the cell has room for under this volume's policy.
    pub fn write_admission(&self) -> WriteAdmission {
        self.cell.space().write_admission[self.limits.policy().rank()]
    }

    pub fn takes_new_blocks(&self) -> bool {
        self.write_admission() == WriteAdmission::Everything
    }

    /// Whether the cell takes new blocks, and is in no hurry to have garbage back.
    pub fn has_ample_room(&self) -> bool {
        self.takes_new_blocks() && !self.cell.space().under_pressure
    }

    /// Returns the session's credit while no controller answers, if the log may use it. A store that is recovered may lack an
    /// unsaved grant, so nothing is written under one. Pressure on room does not matter, since the leader recalls a credit that
    /// no longer fits.
    pub fn credit(&self) -> Option<Arc<Account>> {
        let may_draw = self.cell.are_controllers_away()
            && self.phase() == Phase::Serving
            && self.is_leased()
            && self.takes_new_blocks()
            && self.cell.shared.unsaved_grants().is_empty();
        may_draw.then(|| self.cell.shared.wallet.account_of(self.session)).flatten()
    }

    /// No extent can be sealed meanwhile, so the rest of one that is left early is wasted.
    pub fn lives_on_credit(&self) -> bool {
        self.credit().is_some()
    }

    pub fn refuses_shared_trims(&self) -> bool {
        self.cell.space().refuses_shared_trims.get() == Some(&true)
    }

    pub fn max_extent_slots(&self) -> u32 {
        let own = (self.blocks() / EXTENTS_PER_VOLUME).clamp(SMALLEST_EXTENT_LIMIT, MAX_EXTENT_SLOTS.into());
        self.cell.settings().max_extent_slots.min(own as u32)
    }

    /// Makes status show `what`, for as long as it keeps being reported.
    pub fn report_wait(&self, what: Warning) {
        self.waits.borrow_mut().insert(what, self.host.now());
    }

    /// Appends a warning for each wait that status should show.
    pub fn list_waits(&self, warnings: &mut Vec<Warning>) {
        self.waits.borrow_mut().retain(|what, reported_at| {
            let name = &self.info.name;
            warnings.push(what.clone().volume(name).reworded(|what| format!("volume {name} {what}")));
            self.host.now() - *reported_at < WAIT_SHOWN_FOR
        });
    }
}
