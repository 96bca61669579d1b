//! The directory's leader, for one term. No reply leaves before the metadata store has confirmed that the term goes on.

mod cosigners;
mod moves;
mod names;
mod reconciler;
mod scope;
mod tenants;

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::slice;
use std::time::Duration;

use futures::future::{join_all, join3, select};
use futures::lock::Mutex;
use weir_commands::directory::CheckClone;
use weir_commands::seen::{Bearer, Seen, check_seen};
use weir_commands::snapshots::{CloneSnapshot, volume_name_of};
use weir_commands::spread::Room;
use weir_commands::spread::{Need, spread};
use weir_commands::tenants::Allocation;
use weir_commands::turns::{Turn, Turns};
use weir_commands::volumes::{CreateVolumes, DeleteVolumes};
use weir_core::compat::{Added, ClusterVersion};
use weir_core::{CellId, MetadataVersion};
use weir_host::{Host, Signal};
use weir_metastore::Leadership;
use weir_wire::types::{Answer, NotActive, Outcome};
use weir_wire::{AdminError, refusal};

use crate::leader::reconciler::{NoRoom, Reconciler};
use crate::volume_index::VolumeIndex;

/// How long a call waits for cells. This is longer than a failover in a cell takes.
const CELL_TIMEOUT: Duration = Duration::from_secs(6);
/// This outlasts the lease of a silent gateway, for which a cell waits before it deletes by force.
const FORCED_WITHIN: Duration = Duration::from_secs(9);
/// A cell that takes longer than this to report its free space is skipped, provided that another cell has reported.
const ROOM_TIMEOUT: Duration = Duration::from_millis(700);
const BETWEEN_ROOM_QUERIES: Duration = Duration::from_millis(100);

pub struct Leader {
    pub host: Host,
    pub turns: Rc<Turns>,
    leadership: Leadership,
    volume_index: RefCell<VolumeIndex>,
    changed: Signal,
    /// This is held from the check of a quota until the cell has what was admitted.
    admitting: Mutex<()>,
    /// There is one for each cell, in the order of the cells' numbers.
    reconcilers: Vec<Reconciler>,
}

impl Leader {
    pub fn new(
        host: &Host,
        cells: &[Vec<String>],
        volume_index: VolumeIndex,
        leadership: Leadership,
    ) -> Rc<Self> {
        let reconciler = |(addresses, id): (&Vec<String>, u16)| {
            Reconciler::new(host, CellId(id), addresses, volume_index.store_of(CellId(id)))
        };
        let reconcilers = cells.iter().zip(0..).map(reconciler).collect();
        let (volume_index, changed) = (RefCell::new(volume_index), Signal::default());
        Rc::new(Self {
            host: host.clone(),
            turns: Turns::of_new_term(host),
            leadership,
            volume_index,
            changed,
            admitting: Mutex::default(),
            reconcilers,
        })
    }

    /// Runs every cell's reconciler until the term ends.
    pub async fn run(&self) {
        let reconcilers = join_all(
            self.reconcilers
                .iter()
                .map(|it| join3(it.serve(self), it.watch(self), it.look_for_successor(self))),
        );
        let work = join3(reconcilers, self.follow_moves(), self.share_what_tenants_store());
        select(pin!(self.leadership.deposed()), pin!(work)).await;
    }

    pub async fn read<T>(&self, query: impl FnOnce(&VolumeIndex) -> T) -> Answer<T> {
        let seen = query(&self.volume_index.borrow());
        self.confirmed(seen).await
    }

    /// All that `step` changes is committed together.
    pub async fn change<T>(&self, step: impl FnOnce(&mut VolumeIndex) -> T) -> Answer<T> {
        let result = step(&mut self.volume_index.borrow_mut());
        for (key, value) in self.volume_index.borrow_mut().changes.drain(..) {
            self.leadership.write(key.as_bytes(), value.as_deref());
        }
        self.changed.raise();
        self.confirmed(result).await
    }

    async fn confirmed<T>(&self, reply: T) -> Answer<T> {
        self.leadership.confirm().await.map(|()| reply).map_err(|_| NotActive)
    }

    pub fn metadata_version(&self) -> MetadataVersion {
        self.leadership.metadata_version()
    }

    pub fn surely_follows(&self, seen: MetadataVersion) -> bool {
        self.leadership.surely_follows(seen)
    }

    pub fn cells(&self) -> usize {
        self.reconcilers.len()
    }

    pub fn look<T>(&self, query: impl FnOnce(&VolumeIndex) -> T) -> T {
        query(&self.volume_index.borrow())
    }

    /// Checks the store against the version that a cell has `seen`. Once this has returned, the cell may forget that.
    pub async fn check_store(&self, cell: CellId, seen: Option<MetadataVersion>) -> Answer<()> {
        if seen.is_some_and(|seen| self.surely_follows(seen)) {
            return Ok(());
        }
        if seen.is_none_or(|seen| self.leadership.follows(seen)) {
            return self.change(VolumeIndex::doubt_completeness).await;
        }
        self.change(|volume_index| volume_index.fall_behind(cell)).await?;
        tracing::warn!(%cell, "the cell has obeyed another store or a newer one, so all names are learned again");
        self.reconcilers.iter().for_each(Reconciler::wake);
        Ok(())
    }

    /// Has the caller ask again until the cells have borne out what the store says.
    ///
    /// To a `tenant`, the name of another's volume is unknown.
    pub async fn find_cell(&self, name: &str, tenant: Option<&str>) -> Answer<Option<CellId>> {
        let is_visible = |index: &VolumeIndex| tenant.is_none_or(|tenant| index.may_belong_to(name, tenant));
        let find = |volume_index: &VolumeIndex| match volume_index
            .cell_that_serves(name)
            .filter(|_| is_visible(volume_index))
        {
            Some(cell) => volume_index.has_listed(cell).then_some(Some(cell)),
            // Only the silent cell knows its volumes' tenants, and a refusal would show which names are not there.
            None if tenant.is_some() => self.check_has_heard_all(volume_index).ok().map(|()| None),
            None => self.check_knows_all_names(volume_index).ok().map(|()| None),
        };
        if self.look(find) == Some(None) {
            let news = join_all(self.reconcilers.iter().map(|cell| cell.has_unlisted_names(self))).await;
            if news.contains(&true) {
                return Err(NotActive);
            }
        }
        self.read(find).await?.ok_or(NotActive)
    }

    /// Has the caller ask again until the cells have borne out the store, since it may lack any of them.
    pub async fn names(&self) -> Answer<Vec<String>> {
        let names = |index: &VolumeIndex| self.check_knows_all_names(index).ok().map(|()| index.names());
        self.read(names).await?.ok_or(NotActive)
    }

    pub fn cluster_version(&self) -> Option<ClusterVersion> {
        self.volume_index.borrow().cluster_version()
    }

    /// Waits until every cell is known to have switched `version` on. The directory has no version of its own: it
    /// records each cell's version from that cell's volume list.
    pub async fn wait_for_version(&self, version: u8) -> Outcome<()> {
        let lagging_cells = || {
            self.reconcilers.iter().find(|it| !self.volume_index.borrow().has_switched_on(it.cell, version))
        };
        self.reconcilers.iter().for_each(Reconciler::wake);
        let _ = self.host.timeout(CELL_TIMEOUT, self.changed.until(|| lagging_cells().is_none())).await;
        let reason = |reconciler: &Reconciler| {
            refusal!(
                ChangePending,
                "the directory has yet to find version {version} in {}",
                reconciler.describe_error()
            )
            .cell(reconciler.cell)
        };
        self.confirmed(lagging_cells().map(reason).map_or(Ok(()), Err)).await
    }

    pub async fn create(&self, turn: &Turn, call: &CreateVolumes) -> Outcome<()> {
        if let Err(malformed) = call.check() {
            return Ok(Err(malformed));
        }
        let rooms = self.cells_with_room(call.policy.copies(), call.cell).await;
        let admission = match &rooms {
            Ok(_) => {
                self.admit(call.tenant.as_deref(), Allocation::of(call.names.len(), call.size_bytes)).await
            }
            Err(why) => Err(why.clone()),
        };
        let record = |volume_index: &mut VolumeIndex| {
            // A shipment's or a mirror's own record says whether it is wanted, and its number may be used again.
            if call.filled_by.get().is_none() {
                volume_index.spent.check_is_new(call.request, &call.names)?;
            }
            volume_index.check_not_held(&call.names, None)?;
            let mut rooms = rooms?;
            admission.as_ref().map_err(Clone::clone)?;
            for (cell, room) in &mut rooms {
                room.promise(volume_index.pending_bytes(*cell), volume_index.pending_flash_bytes(*cell));
            }
            let flash = call.flash.get().copied().unwrap_or_default();
            let need = Need { size_bytes: call.size_bytes, stored_bytes: 0, flash };
            volume_index.create(call, &spread(rooms, call.names.len(), need)?);
            Ok(())
        };
        let too_late =
            refusal!(VolumeChanged, "a volume has been deleted or given up while it was being created")
                .in_part();
        self.give_names(turn, call.request, &call.names, "created", too_late, record).await
    }

    pub async fn clone_snapshot(&self, turn: &Turn, call: &CloneSnapshot) -> Outcome<()> {
        if let Err(malformed) = call.check() {
            return Ok(Err(malformed));
        }
        let admitted = async {
            self.learn_all_names().await?;
            let cell = self.volume_index.borrow().cell_of(volume_name_of(&call.snapshot));
            let cell = cell.ok_or_else(|| {
                refusal!(NoSuchSnapshot, "there is no snapshot '{}'", call.snapshot).volume(&call.snapshot)
            })?;
            let count = Added::always(call.names.len() as u32);
            let check = CheckClone { snapshot: call.snapshot.clone(), count, are_idle: call.are_idle };
            let snapshot = self.reconciler(cell).call(&self.host, &check, CELL_TIMEOUT).await??;
            check_seen(&call.seen, [&*call.snapshot].into_iter(), |_| Some(Bearer::Volume(snapshot.id)))?;
            let tenant = call.tenant.as_deref().or(snapshot.tenant.as_deref());
            let admission = self.admit(tenant, Allocation::of(call.names.len(), snapshot.size_bytes)).await?;
            Ok::<_, AdminError>((snapshot, admission))
        };
        let admitted = admitted.await;
        let record = |volume_index: &mut VolumeIndex| {
            volume_index.spent.check_is_new(call.request, &call.names)?;
            let (snapshot, _) = admitted.as_ref().map_err(Clone::clone)?;
            volume_index.check_not_held(&call.names, None)?;
            volume_index.create_clones(call, snapshot);
            Ok(())
        };
        let too_late = refusal!(VolumeChanged, "snapshot '{}' has just been deleted", call.snapshot)
            .volume(&call.snapshot);
        self.give_names(turn, call.request, &call.names, "created", too_late, record).await
    }

    /// Calls `record` to reserve the names, unless the request is a repeat, and waits for their cell to apply them. If
    /// the snapshot or volume that they were meant for has gone meanwhile, the error is `too_late`.
    async fn give_names(
        &self,
        turn: &Turn,
        request: u64,
        names: &[String],
        verb: &str,
        too_late: AdminError,
        record: impl FnOnce(&mut VolumeIndex) -> Result<(), AdminError>,
    ) -> Outcome<()> {
        let record = |volume_index: &mut VolumeIndex| {
            if volume_index.has_recorded(request, names)? {
                return Ok(());
            }
            self.check_knows_all_names(volume_index).and_then(|()| record(volume_index))
        };
        self.learn_of_releases(names).await;
        turn.check()?;
        let outcome = match self.change(record).await? {
            Ok(()) => self.wait_for_cells(names, verb, CELL_TIMEOUT).await?,
            refused => refused,
        };
        let given = self.read(|volume_index| volume_index.check_given(request, names, &too_late)).await?;
        Ok(outcome.and(given))
    }

    /// A cell may have released a held name since its last list.
    async fn learn_of_releases(&self, names: &[String]) {
        if self.look(|index| index.check_not_held(names, None)).is_err() {
            join_all(self.reconcilers.iter().map(|cell| cell.learn_held_names(self))).await;
        }
    }

    pub async fn delete(
        &self,
        turn: &Turn,
        DeleteVolumes { names, force, seen }: &DeleteVolumes,
        purge: &[String],
    ) -> Outcome<()> {
        let is_known = |index: &VolumeIndex| {
            names.iter().all(|name| index.cell_of(name).is_some_and(|cell| index.has_listed(cell)))
        };
        if let Err(unheard) = self.learn_names_until(is_known).await {
            return self.confirmed(Err(unheard)).await;
        }
        let targets = self.volume_index.borrow().identify(names);
        let recorded = match force {
            true => self.record_forced_deletion(turn, names, seen, purge).await?,
            false => self.record_deletion_if_unused(turn, names, seen, purge).await?,
        };
        let outcome = match recorded {
            Ok(()) => {
                self.wait_for_cells(names, "deleted", if *force { FORCED_WITHIN } else { CELL_TIMEOUT })
                    .await?
            }
            refused => refused,
        };
        let spared = self.read(|volume_index| volume_index.first_not_deleted(&targets)).await?;
        let reason = |name| {
            Err(refusal!(VolumeHasSnapshots, "volume '{name}' has a snapshot, so it was not deleted")
                .volume(name)
                .in_part())
        };
        let carried_out = self.look(|volume_index| volume_index.check_not_called_off(names));
        Ok(outcome.and(carried_out).and_then(|()| spared.map_or(Ok(()), reason)))
    }

    /// Records a deletion even while a cell is down. If a volume there turns out to have a snapshot, it is kept.
    async fn record_forced_deletion(
        &self,
        turn: &Turn,
        names: &[String],
        seen: &Seen,
        purge: &[String],
    ) -> Outcome<()> {
        let by_cell = self.volume_index.borrow().by_cell(names);
        let checks = by_cell
            .into_iter()
            .map(|(cell, names)| self.reconciler(cell).check_deletion(names, ROOM_TIMEOUT));
        let checked: Result<(), AdminError> = join_all(checks).await.into_iter().collect();
        turn.check()?;
        self.change(|volume_index| {
            volume_index.check_seen(seen, names).and(checked).and_then(|()| volume_index.delete(names))?;
            volume_index.purge_too(purge);
            Ok(())
        })
        .await
    }

    /// This is a commit in two phases. Each cell marks its volumes if they are unused, which keeps them so, and the
    /// deletion is recorded if all have. Otherwise the next volume list takes the marks off, in this term or a later one.
    async fn record_deletion_if_unused(
        &self,
        turn: &Turn,
        names: &[String],
        seen: &Seen,
        purge: &[String],
    ) -> Outcome<()> {
        let is_same = self.volume_index.borrow().check_seen(seen, names);
        let begun = is_same.and_then(|()| self.volume_index.borrow_mut().begin_deletion(names));
        let deletion = match begun {
            Ok(deletion) => deletion,
            Err(refusal) => return self.confirmed(Err(refusal)).await,
        };
        let by_cell = self.volume_index.borrow().by_cell(names);
        let markings = by_cell
            .iter()
            .map(|(&cell, names)| self.reconciler(cell).mark_for_deletion(self, names, CELL_TIMEOUT));
        let marked: Result<(), AdminError> = join_all(markings).await.into_iter().collect();
        let in_turn = turn.check();
        let marked = marked.and(in_turn.map_err(AdminError::from));
        let recorded = self
            .change(|volume_index| {
                volume_index.end_deletion(deletion, marked).map(|()| volume_index.purge_too(purge))
            })
            .await;
        by_cell.keys().for_each(|&cell| self.reconciler(cell).wake());
        in_turn.and(recorded)
    }

    async fn learn_all_names(&self) -> Result<(), AdminError> {
        self.learn_names_until(|index| index.is_vouched_for(self.cells())).await
    }

    /// Waits until every cell has been listed, or enough of them.
    async fn learn_names_until(&self, is_enough: impl Fn(&VolumeIndex) -> bool) -> Result<(), AdminError> {
        let check = || self.look(|it| if is_enough(it) { Ok(()) } else { self.check_has_heard_all(it) });
        let _ = self.host.timeout(CELL_TIMEOUT, self.changed.until(|| check().is_ok())).await;
        check()
    }

    fn check_knows_all_names(&self, volume_index: &VolumeIndex) -> Result<(), AdminError> {
        if volume_index.is_vouched_for(self.cells()) {
            Ok(())
        } else {
            self.check_has_heard_all(volume_index)
        }
    }

    fn check_has_heard_all(&self, volume_index: &VolumeIndex) -> Result<(), AdminError> {
        let unlisted = self.reconcilers.iter().find(|reconciler| !volume_index.has_listed(reconciler.cell));
        unlisted.map_or(Ok(()), |reconciler| {
            Err(refusal!(
                CellUnavailable,
                "the directory has yet to learn which names are taken in {}",
                reconciler.describe_error()
            )
            .cell(reconciler.cell))
        })
    }

    fn reconciler(&self, cell: CellId) -> &Reconciler {
        &self.reconcilers[usize::from(cell.0)]
    }

    /// Returns the cells that can take new volumes now, or an error if there is none.
    async fn cells_with_room(
        &self,
        copies: u8,
        only: Option<CellId>,
    ) -> Result<Vec<(CellId, Room)>, AdminError> {
        let candidates = match only {
            None => &self.reconcilers[..],
            Some(cell) => slice::from_ref(self.reconcilers.get(usize::from(cell.0)).ok_or_else(|| {
                refusal!(
                    NoSuchCell,
                    "there is no cell {cell}: the cluster has {}, numbered from 0",
                    self.reconcilers.len()
                )
                .cell(cell)
            })?),
        };
        self.learn_all_names().await?;
        let (mut rooms, mut reasons) = (Vec::new(), Vec::new());
        let mut answers =
            join_all(candidates.iter().map(|reconciler| reconciler.room(copies, ROOM_TIMEOUT))).await;
        // While a cell's leader is dead or being skipped, only its standbys are asked, and they refuse at once. So the
        // question is repeated for as long as a failover may take.
        let deadline = self.host.now() + CELL_TIMEOUT;
        while answers.iter().all(Result::is_err)
            && answers.iter().any(|answer| matches!(answer, Err(NoRoom::Unreachable(_))))
            && self.host.now() < deadline
        {
            self.host.sleep(BETWEEN_ROOM_QUERIES).await;
            let ask_again = async |(reconciler, answer): (&Reconciler, Result<Room, NoRoom>)| {
                let left = deadline - self.host.now();
                self.host.timeout(left, reconciler.room(copies, CELL_TIMEOUT)).await.unwrap_or(answer)
            };
            answers = join_all(candidates.iter().zip(answers).map(ask_again)).await;
        }
        for (reconciler, answer) in candidates.iter().zip(answers) {
            match answer {
                Ok(room) => rooms.push((reconciler.cell, room)),
                Err(NoRoom::Refused(why) | NoRoom::Unreachable(why)) => reasons.push(
                    why.cell(reconciler.cell).reworded(|why| format!("in cell {}, {why}", reconciler.cell)),
                ),
            }
        }
        match reasons.first() {
            Some(reason) if only.is_some() => Err(reason.clone()),
            Some(reason) if rooms.is_empty() => {
                Err(reason.clone().reworded(|why| format!("no cell can take a volume: {why}")))
            }
            _ => Ok(rooms),
        }
    }

    /// Waits for the cells to do what has been recorded.
    async fn wait_for_cells(&self, names: &[String], verb: &str, limit: Duration) -> Outcome<()> {
        let lagging_cells = || {
            let cells = self.volume_index.borrow().lagging_cells(names);
            self.reconcilers.iter().filter(move |reconciler| cells.contains(&reconciler.cell))
        };
        lagging_cells().for_each(Reconciler::wake);
        let done = self.changed.until(|| lagging_cells().next().is_none());
        let _ = self.host.timeout(limit, select(pin!(done), pin!(self.leadership.deposed()))).await;
        let reason = |reconciler: &Reconciler| {
            refusal!(
                ChangePending,
                "recorded, but some will be {verb} only when their cell is back ({})",
                reconciler.describe_error()
            )
            .cell(reconciler.cell)
        };
        self.confirmed(lagging_cells().next().map(reason).map_or(Ok(()), Err)).await
    }
}
