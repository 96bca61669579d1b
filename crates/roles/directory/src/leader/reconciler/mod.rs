//! Makes one cell match the directory's records. Each cell has its own reconciler, so one that is down delays no other.

mod renaming;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::lock::Mutex;
use weir_commands::directory::{
    ChangeAdmitted, ChangeAndPurge, ChangeTenant, ChangeVolumes, CheckDeletion, Checked, CosignDirectory,
    Declined, DirectoryVersion, GetRoom, GetVolumeList, GrowAdmitted, GrowAdmittedIfUnchanged, IdentifyCell,
    MarkForDeletion, Marking, Permit, VolumeList, WATCH_EVERY, WatchCell,
};
use weir_commands::guarded::{IfUnchanged, Revisions};
use weir_commands::spread::Room;
use weir_commands::tenants::{Allocation, ListAllocations, SetTenant};
use weir_commands::volumes::GrowVolume;
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, MetadataVersion, StoreId};
use weir_host::{Host, Signal};
use weir_rpc::{Addressee, Call, Link};
use weir_wire::recorder::{Remembered, Remind};
use weir_wire::types::{Answer, Outcome};
use weir_wire::{AdminError, Controllers, refusal};

use crate::leader::Leader;
use crate::volume_index::{CellStore, VolumeIndex};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// This is well within the time that a gateway waits for the directory.
const ASKED_BEFORE_DENIAL: Duration = Duration::from_millis(200);
/// A cell's volumes are listed this often even if nothing seems to have changed.
const VOLUME_LIST_EVERY: Duration = Duration::from_secs(300);
const STRANGER: &str = "; a controller at its addresses has another store, and belongs to another cluster. \
    If that is the cell that is meant, empty the directory's store";

pub enum NoRoom {
    Refused(AdminError),
    Unreachable(AdminError),
}

pub struct Reconciler {
    pub cell: CellId,
    /// These keep to the cell's store, once that is known.
    controllers: Controllers,
    /// These are the same addresses, at which any store may answer.
    anybody: Controllers,
    addresses: Vec<String>,
    /// Whether the cell has failed to answer the last [`WatchCell`].
    is_silent: Cell<bool>,
    /// Whether a growth or a change of tenant has failed, and its permit may still be good.
    may_change_late: Cell<bool>,
    /// Whether the last attempt has failed only in that the cell refused to create volumes.
    refuses_creation: Cell<bool>,
    /// Whether the last search for the cell has found another cluster's.
    has_met_stranger: Cell<bool>,
    /// Each volume list comes with a permit for one change, and voids the permit before it. So this lock is held from
    /// asking for a list until its permit has been used.
    permit_in_use: Mutex<()>,
    /// A term's first list only looks at what the cell has on record, so that the store is checked before that is replaced.
    has_looked: Cell<bool>,
    /// Whether the next list is to be whole, as it is after a failure or a quiet time.
    wants_all_names: Cell<bool>,
    /// The version of the directory's store that the cell is believed to have on record. The store has been checked
    /// against it.
    recorded: Cell<Option<MetadataVersion>>,
    /// This is held during a call that replaces that version.
    recording: Mutex<()>,
    has_work: Cell<bool>,
    work_arrived: Signal,
    /// Why the last attempt failed, if it did.
    last_error: RefCell<Option<AdminError>>,
}

impl Reconciler {
    pub fn new(host: &Host, cell: CellId, addresses: &[String], known: Option<CellStore>) -> Self {
        let controllers = Controllers::new(host, addresses);
        known.iter().for_each(|known| controllers.keep_to_cell_of(known.store));
        Self {
            cell,
            controllers,
            anybody: Controllers::new(host, addresses),
            addresses: addresses.to_vec(),
            is_silent: Cell::default(),
            may_change_late: Cell::default(),
            refuses_creation: Cell::default(),
            has_met_stranger: Cell::default(),
            permit_in_use: Mutex::default(),
            wants_all_names: Cell::new(true),
            has_looked: Cell::default(),
            recorded: Cell::default(),
            recording: Mutex::default(),
            has_work: Cell::new(false),
            work_arrived: Signal::default(),
            last_error: RefCell::default(),
        }
    }

    pub fn wake(&self) {
        self.has_work.set(true);
        self.work_arrived.raise();
    }

    pub fn is_failing(&self) -> bool {
        self.is_silent.get() || self.last_error.borrow().is_some()
    }

    /// Whether the cell would carry out an undeletion, for which it need not be able to create volumes.
    pub fn takes_changes(&self) -> bool {
        !self.is_failing() || !self.is_silent.get() && self.refuses_creation.get()
    }

    pub fn describe_error(&self) -> String {
        let stranger = if self.has_met_stranger.get() { STRANGER } else { "" };
        format!(
            "cell {}: {}{stranger}",
            self.cell,
            self.last_error.borrow().as_ref().map_or("no answer yet", |why| &why.message)
        )
    }

    pub async fn room(&self, copies: u8, limit: Duration) -> Result<Room, NoRoom> {
        let answer = self.controllers.try_each(&GetRoom { cell: self.cell, copies }, limit).await;
        answer.map_err(|why| NoRoom::Unreachable(why.into()))?.map_err(NoRoom::Refused)
    }

    /// Calls the cell's leader, and keeps trying for as long as a failover in the cell may take.
    pub async fn call<C: Call<Reply = Answer<T>>, T>(
        &self,
        host: &Host,
        call: &C,
        timeout: Duration,
    ) -> Result<T, AdminError> {
        let answer = host.timeout(timeout, self.controllers.call(call)).await;
        answer.map_err(|_| self.silence())
    }

    /// Fails if one of the volumes has a snapshot. It succeeds if the cell does not answer within the `limit`.
    pub async fn check_deletion(&self, names: Vec<String>, limit: Duration) -> Result<(), AdminError> {
        self.controllers.try_each(&CheckDeletion { names }, limit).await.unwrap_or(Ok(()))
    }

    /// Has the cell mark the volumes for deletion if they are unused. It keeps trying for as long as a failover in the
    /// cell may take.
    pub async fn mark_for_deletion(
        &self,
        leader: &Leader,
        names: &[String],
        timeout: Duration,
    ) -> Result<(), AdminError> {
        let deadline = leader.host.now() + timeout;
        loop {
            let why = match self.try_to_mark(leader, names).await {
                Ok(Ok(Marking::Done)) => return Ok(()),
                Ok(Err(in_use)) => return Err(in_use),
                Ok(Ok(Marking::TryAgain)) => refusal!(Busy, "there has been another volume list"),
                Err(why) => why,
            };
            if leader.host.now() >= deadline {
                return Err(refusal!(
                    CellUnavailable,
                    "cannot tell what is in use in cell {} (--force deletes regardless): {why}",
                    self.cell
                )
                .cell(self.cell));
            }
            leader.host.sleep(RETRY_PAUSE).await;
        }
    }

    /// The inner error says which volume is in use. As with any other change, a later volume list either voids this
    /// call or sees its marks.
    async fn try_to_mark(
        &self,
        leader: &Leader,
        names: &[String],
    ) -> Result<Result<Marking, AdminError>, AdminError> {
        let _permit_in_use = self.permit_in_use.lock().await;
        let permit = self.list(leader).await?.permit;
        leader.read(|_| ()).await?;
        let call = MarkForDeletion { permit, names: names.to_vec() };
        self.controllers.try_each(&call, CALL_TIMEOUT).await.map_err(AdminError::from)
    }

    /// Has the cell grow a volume, and keeps trying until the `timeout`.
    pub async fn grow(
        &self,
        leader: &Leader,
        call: &GrowVolume,
        revisions: Option<Revisions>,
        checked: Checked,
        timeout: Duration,
    ) -> Result<(), AdminError> {
        let mut growth = GrowAdmitted { gate: Gate::ALWAYS, permit: None, call: call.clone(), checked };
        let guarded = |growth: &GrowAdmitted| {
            revisions.map(|revisions| GrowAdmittedIfUnchanged {
                gate: Gate::early(),
                revisions,
                growth: growth.clone(),
            })
        };
        if growth.checked.tenant.is_none() {
            let grow = async {
                match guarded(&growth) {
                    Some(guarded) => self.controllers.order(&guarded).await.map(drop),
                    None => self.controllers.order(&growth).await.map(drop),
                }
            };
            return self.finish_within(leader, timeout, grow).await;
        }
        let grow = async || {
            let _permit_in_use = self.permit_in_use.lock().await;
            growth.permit = Some(self.list(leader).await.ok()?.permit);
            leader.read(|_| ()).await.ok()?;
            match guarded(&growth) {
                Some(guarded) => self.order_briefly(leader, &guarded).await,
                None => self.order_briefly(leader, &growth).await,
            }
        };
        self.finish_within(leader, timeout, until_done(leader, grow)).await
    }

    /// Gives up soon, since the caller holds the permit, for which the cell's other changes wait.
    async fn order_briefly<C: Call<Reply = Outcome<T>>, T>(
        &self,
        leader: &Leader,
        call: &C,
    ) -> Option<Result<T, AdminError>> {
        leader.host.timeout(2 * CALL_TIMEOUT, self.controllers.order(call)).await.ok()
    }

    /// Waits for a change that gives a tenant more. If it fails, a try may still be on its way to the cell.
    async fn finish_within(
        &self,
        leader: &Leader,
        timeout: Duration,
        change: impl Future<Output = Result<(), AdminError>>,
    ) -> Result<(), AdminError> {
        let outcome = leader.host.timeout(timeout, change).await;
        let outcome = outcome.unwrap_or_else(|_| {
            Err(refusal!(NoAnswer, "cell {} does not answer", self.cell).cell(self.cell))
        });
        outcome.inspect_err(|_| self.may_change_late.set(true))
    }

    /// Returns what each tenant has in the cell. No change that has been given up on can add to that later.
    pub async fn allocations(
        &self,
        leader: &Leader,
        timeout: Duration,
    ) -> Result<BTreeMap<String, Allocation>, AdminError> {
        let void_late_changes = async {
            // An earlier leader may have given up on one too.
            while self.may_change_late.get() || !leader.look(|index| index.has_listed(self.cell)) {
                let permit_in_use = self.permit_in_use.lock().await;
                if self.list(leader).await.is_ok() {
                    return self.may_change_late.set(false);
                }
                drop(permit_in_use);
                leader.host.sleep(RETRY_PAUSE).await;
            }
        };
        let voided = leader.host.timeout(timeout, void_late_changes).await;
        voided.map_err(|_| self.silence())?;
        self.call(&leader.host, &ListAllocations, timeout).await
    }

    /// Has the cell give a volume to another tenant, and keeps trying until the `timeout`.
    pub async fn change_tenant(
        &self,
        leader: &Leader,
        call: &SetTenant,
        guarded: Option<&IfUnchanged>,
        checked: Checked,
        timeout: Duration,
    ) -> Result<(), AdminError> {
        let change = async || {
            let (permit, checked) = (self.permit_new_tenant(leader, call).await.ok()?, checked.clone());
            Some(match guarded.cloned() {
                Some(call) => {
                    self.controllers.order(&ChangeAdmitted { gate: call.gate, permit, call, checked }).await
                }
                None => {
                    let change = ChangeTenant { gate: Gate::ALWAYS, permit, call: call.clone(), checked };
                    self.controllers.order(&change).await
                }
            })
        };
        let outcome = self.finish_within(leader, timeout, until_done(leader, change)).await;
        // The next list shows that the former tenant has lost the volume.
        self.wake();
        outcome
    }

    async fn permit_new_tenant(&self, leader: &Leader, call: &SetTenant) -> Result<Permit, AdminError> {
        let _permit_in_use = self.permit_in_use.lock().await;
        let permit = self.list(leader).await?.permit;
        let note = |index: &mut VolumeIndex| {
            call.tenant.iter().for_each(|tenant| index.note_new_tenant(self.cell, &call.name, tenant))
        };
        leader.change(note).await?;
        Ok(permit)
    }

    pub async fn serve(&self, leader: &Leader) {
        loop {
            self.has_work.set(false);
            let mut refuses_creation = false;
            let last_error = self.reconcile(leader, &mut refuses_creation).await.err();
            self.refuses_creation.set(refuses_creation);
            if self.last_error.replace(last_error.clone()) != last_error && last_error.is_some() {
                tracing::warn!("{}", self.describe_error());
            }
            self.wants_all_names.set(last_error.is_some());
            match last_error {
                Some(_) => leader.host.sleep(RETRY_PAUSE).await,
                None => {
                    let work = self.work_arrived.until(|| self.has_work.get());
                    self.wants_all_names.set(leader.host.timeout(VOLUME_LIST_EVERY, work).await.is_err());
                }
            }
        }
    }

    /// Keeps the cell from obeying another directory, and finds out when it needs this one.
    pub async fn watch(&self, leader: &Leader) {
        loop {
            leader.host.sleep(WATCH_EVERY).await;
            let can_undelete = leader.can_undelete().await;
            let call = WatchCell { gate: Gate::ALWAYS, store: leader.metadata_version().store, can_undelete };
            let answer = self.controllers.try_each(&call, WATCH_EVERY).await;
            self.is_silent.set(answer.is_err());
            let is_wanted = matches!(answer, Ok(true));
            // Another cell's list may have shown that this one shares a name, no longer does, or has old quotas.
            let is_behind = |index: &VolumeIndex| {
                index.unsettled_due(self.cell, leader.cells()).is_some()
                    || index.lacks_quotas(self.cell, leader.cells())
            };
            if is_wanted || leader.look(is_behind) {
                self.wake();
            }
        }
    }

    /// Takes in the names that the cell holds now, unless it is failing.
    pub async fn learn_held_names(&self, leader: &Leader) {
        let list = async {
            let _permit_in_use = self.permit_in_use.lock().await;
            let list = self.list(leader).await.ok()?;
            leader.change(|index| index.take_in_held_names(self.cell, &list)).await.ok()
        };
        if !self.is_failing() {
            let _the_last_list_stands = leader.host.timeout(2 * CALL_TIMEOUT, list).await;
            self.wake();
        }
    }

    /// Whether the cell is up and may have names that no list has shown, as when it has just come back from a restore.
    pub async fn has_unlisted_names(&self, leader: &Leader) -> bool {
        if !self.has_looked.get() || leader.look(|index| index.is_known_to_be_unchecked(self.cell)) {
            return false;
        }
        let call =
            WatchCell { gate: Gate::ALWAYS, store: leader.metadata_version().store, can_undelete: false };
        let answer =
            leader.host.timeout(ASKED_BEFORE_DENIAL, self.controllers.try_each(&call, WATCH_EVERY)).await;
        let wants_list = matches!(answer, Ok(Ok(true)));
        if wants_list {
            self.wake();
        }
        wants_list
    }

    /// While the cell fails, finds out whether it has been started on another store.
    pub async fn look_for_successor(&self, leader: &Leader) {
        loop {
            leader.host.sleep(WATCH_EVERY).await;
            let Some(known) = leader.look(|index| index.store_of(self.cell)).filter(|_| self.is_failing())
            else {
                self.has_met_stranger.set(false);
                continue;
            };
            let answer =
                self.anybody.try_each(&IdentifyCell { gate: known.gate, cell: self.cell }, WATCH_EVERY).await;
            self.anybody.pass_over_last();
            let Some(found) = answer.ok().and_then(Result::ok).filter(|found| found.store != known.store)
            else {
                continue;
            };
            let is_new = found.directory.is_none() && !found.has_volumes;
            if is_new && !self.has_given_up(leader, known.store, found.store).await {
                continue;
            }
            if found.may_join(leader.metadata_version().store) {
                tracing::warn!(cell = %self.cell, store = %found.store, "the cell has another metadata store now");
                let _permit_in_use = self.permit_in_use.lock().await;
                let _unless_deposed = self.keep_to(leader, CellStore { store: found.store, ..known }).await;
                self.wake();
            } else if !self.has_met_stranger.replace(true) {
                tracing::error!("{}", self.describe_error());
            }
        }
    }

    /// Tells a new store of the `former` one, if that has volumes, and returns whether an operator has dismissed it there.
    /// Otherwise the new store is an erased one, which would deny those volumes.
    async fn has_given_up(&self, leader: &Leader, former: StoreId, new: StoreId) -> bool {
        if !leader.look(|index| index.has_names_in(self.cell)) {
            return true;
        }
        let remembered = Remembered { store: Some(former), ..Remembered::default() };
        let call = Remind { gate: Gate::early(), name: "the directory".into(), cell: self.cell, remembered };
        for address in &self.addresses {
            let link = Link::new(&leader.host, address).meant_for(Addressee::in_cell_of(new));
            match leader.host.timeout(WATCH_EVERY, link.call(&call)).await {
                Ok(Ok(Ok(reminded))) => return reminded.is_some(),
                Ok(Err(error)) if error.shows_lack_of::<Remind>() => return true,
                _ => {}
            }
        }
        false
    }

    async fn keep_to(&self, leader: &Leader, found: CellStore) -> Result<(), AdminError> {
        self.controllers.keep_to_cell_of(found.store);
        self.has_met_stranger.set(false);
        leader.change(|index| index.set_store(self.cell, found)).await.map_err(AdminError::from)
    }

    /// Returns a list with which the cell has recorded the store's version.
    async fn list(&self, leader: &Leader) -> Result<VolumeList, AdminError> {
        loop {
            let _recording = self.recording.lock().await;
            let doubts = leader.look(|volume_index| volume_index.doubts);
            let version = DirectoryVersion { now: leader.metadata_version(), replaces: self.recorded.get() };
            let directory = if self.has_looked.get() { Added::always(version) } else { Added::default() };
            let mark =
                leader.look(|index| index.list_mark(self.cell)).filter(|_| !self.wants_all_names.get());
            let since = mark.map(|mark| Added::new(mark.gate, mark)).unwrap_or_default();
            let volume_list =
                self.ask(&GetVolumeList { cell: self.cell, directory, since }, CALL_TIMEOUT).await?;
            let compared = volume_list.unsettled.get().map_or(0, |it| it.cells_compared.into());
            if compared > leader.cells() {
                return Err(refusal!(
                    WrongDirectory,
                    "its cluster has {compared} cells, and this directory was told of {}",
                    leader.cells()
                ));
            }
            self.has_looked.set(true);
            if leader.look(|index| index.store_of(self.cell)).is_none() {
                let found =
                    self.ask(&IdentifyCell { gate: Gate::ALWAYS, cell: self.cell }, CALL_TIMEOUT).await?;
                self.keep_to(leader, CellStore { gate: Gate::ALWAYS, store: found.store }).await?;
                continue;
            }
            match volume_list.directory.get().copied() {
                Some(seen) if directory.get().is_none() || seen != version.replaces => {
                    leader.check_store(self.cell, seen).await?;
                    self.recorded.set(seen);
                    continue;
                }
                Some(_) => self.recorded.set(Some(version.now)),
                None => {}
            }
            if volume_list.moves.get().is_some()
                && !leader.look(|index| index.cells_with_moves().any(|it| it == self.cell))
            {
                // The cell will not ask again, and this caller may not take the list in.
                self.wake();
            }
            if leader.look(|volume_index| volume_index.doubts) == doubts {
                return Ok(volume_list);
            }
        }
    }

    /// Has the cell record the store's version. This takes the place of nothing that the store has not been checked against.
    pub async fn cosign(&self, leader: &Leader) -> Result<(), AdminError> {
        let _recording = self.recording.lock().await;
        while let Some(recorded) = self.recorded.get() {
            let directory = DirectoryVersion { now: leader.metadata_version(), replaces: Some(recorded) };
            let seen = self
                .ask(&CosignDirectory { gate: Gate::ALWAYS, cell: self.cell, directory }, CALL_TIMEOUT)
                .await;
            match seen
                .map_err(|why| refusal!(CellUnavailable, "cell {}: {why}", self.cell).cell(self.cell))?
            {
                Some(seen) if seen == recorded => {
                    self.recorded.set(Some(directory.now));
                    return Ok(());
                }
                // An earlier answer has been lost.
                Some(seen) if leader.surely_follows(seen) => self.recorded.set(Some(seen)),
                _ => break,
            }
        }
        self.wake();
        Err(refusal!(CellUnavailable, "cell {}, which must be listed first", self.cell).cell(self.cell))
    }

    /// Returns once the records know all that the cell has. What the cell should change is left to [`Self::serve`].
    pub async fn take_in_list(&self, leader: &Leader) -> Result<(), AdminError> {
        let _permit_in_use = self.permit_in_use.lock().await;
        let list = self.list(leader).await?;
        self.wake();
        Ok(leader.change(|index| drop(index.reconcile(self.cell, &list))).await?)
    }

    async fn reconcile(&self, leader: &Leader, refuses_creation: &mut bool) -> Result<(), AdminError> {
        loop {
            let permit_in_use = self.permit_in_use.lock().await;
            let volume_list = self.list(leader).await?;
            self.wants_all_names.set(false);
            // The term is confirmed after the volume list, so any later leader's first list comes after this one and
            // voids its permit.
            let step = |volume_index: &mut VolumeIndex| {
                let changes = volume_index.reconcile(self.cell, &volume_list);
                let mut changes = changes.unwrap_or_else(|| ChangeVolumes::empty(volume_list.permit));
                volume_index.settle_names(self.cell, leader.cells(), &volume_list, &mut changes);
                volume_index.share_quotas(self.cell, leader.cells(), &volume_list, &mut changes);
                volume_index.update_completeness(leader.cells());
                (changes, volume_index.doubts)
            };
            let (mut change_volumes, doubts) = leader.change(step).await?;
            if change_volumes.is_empty() {
                return Ok(());
            }
            // The changes may have been given up meanwhile.
            match leader.find_cosigner(self.cell).await.map(|()| leader.look(|index| index.doubts) == doubts)
            {
                Ok(true) => {}
                Ok(false) => continue,
                Err(why) if change_volumes.delete.is_empty() && change_volumes.unmark.is_empty() => {
                    return Err(why);
                }
                // Deletions need no other cell.
                Err(_) => {
                    let ChangeVolumes { permit, delete, unmark, .. } = change_volumes;
                    change_volumes = ChangeVolumes { delete, unmark, ..ChangeVolumes::empty(permit) };
                }
            }
            let answer = self.send_changes(leader, &change_volumes).await;
            let declined = answer?.inspect_err(|_| {
                *refuses_creation = ChangeVolumes { create: Vec::new(), ..change_volumes }.is_empty();
            })?;
            if declined != Declined::default() {
                leader.change(|volume_index| volume_index.withdraw(&declined)).await?;
            }
            // A deletion may wait for minutes, and others need permits meanwhile.
            drop(permit_in_use);
            leader.host.yield_now().await;
        }
    }

    /// A cell of an earlier release only deletes, and leaves the purge to the command.
    async fn send_changes(
        &self,
        leader: &Leader,
        changes: &ChangeVolumes,
    ) -> Result<Result<Declined, AdminError>, AdminError> {
        let purge = leader.look(|index| index.to_purge_among(&changes.delete));
        if !purge.is_empty() {
            let call = ChangeAndPurge { gate: Gate::early(), changes: changes.clone(), purge };
            let answer = leader.host.timeout(2 * CALL_TIMEOUT, self.controllers.call_if_known(&call)).await;
            if let Some(outcome) = answer.map_err(|_| self.silence())? {
                return Ok(outcome);
            }
        }
        Ok(self.controllers.try_each(changes, CALL_TIMEOUT).await?)
    }

    fn silence(&self) -> AdminError {
        refusal!(CellUnavailable, "cell {} does not answer", self.cell).cell(self.cell)
    }

    async fn ask<C: Call<Reply = Outcome<T>>, T>(&self, call: &C, limit: Duration) -> Result<T, AdminError> {
        self.controllers.try_each(call, limit).await?
    }
}

/// Repeats a try while it is void, or has no outcome.
async fn until_done(
    leader: &Leader,
    mut try_once: impl AsyncFnMut() -> Option<Result<Marking, AdminError>>,
) -> Result<(), AdminError> {
    let mut outcome = try_once().await.transpose()?;
    while outcome != Some(Marking::Done) {
        leader.host.sleep(RETRY_PAUSE).await;
        outcome = try_once().await.transpose().map_err(AdminError::in_part)?;
    }
    Ok(())
}
