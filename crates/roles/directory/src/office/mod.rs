//! One term as the active directory. No reply leaves before the store has confirmed that the term goes on.

mod names;
mod tenants;

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::slice;
use std::time::Duration;

use futures::future::{join_all, select};
use futures::lock::Mutex;
use weir_core::CellId;
use weir_core::compat::ClusterVersion;
use weir_host::{Host, Signal};
use weir_metastore::Leadership;
use weir_wire::admin::{CreateVolumes, DeleteVolumes, Outcome};
use weir_wire::control::{Answer, NotActive};
use weir_wire::directory::{CheckClone, Room};
use weir_wire::snapshots::{CloneSnapshot, volume_name_of};
use weir_wire::tenants::Allocation;

use crate::envoy::{Envoy, NoRoom};
use crate::spread::spread;
use crate::volume_index::VolumeIndex;

/// How long a call waits for cells. It outlasts a failover in one.
const PATIENCE: Duration = Duration::from_secs(6);
/// A cell that takes longer to tell its room is passed over, if another has told its own.
const ROOM_WITHIN: Duration = Duration::from_millis(700);
const BETWEEN_SURVEYS: Duration = Duration::from_millis(100);

pub struct Office {
    pub host: Host,
    leadership: Leadership,
    volume_index: RefCell<VolumeIndex>,
    changed: Signal,
    /// This is held from the check of a quota until the cell has what was admitted.
    admitting: Mutex<()>,
    /// In the order of the cells' numbers.
    envoys: Vec<Envoy>,
}

impl Office {
    pub fn take(
        host: &Host,
        cells: &[Vec<String>],
        volume_index: VolumeIndex,
        leadership: Leadership,
    ) -> Rc<Self> {
        let envoys = cells.iter().zip(0..).map(|(cell, id)| Envoy::new(host, CellId(id), cell)).collect();
        let (volume_index, changed) = (RefCell::new(volume_index), Signal::default());
        Rc::new(Self {
            host: host.clone(),
            leadership,
            volume_index,
            changed,
            admitting: Mutex::default(),
            envoys,
        })
    }

    /// Until the term ends.
    pub async fn hold(&self) {
        let envoys = join_all(self.envoys.iter().map(|envoy| envoy.serve(self)));
        select(pin!(self.leadership.deposed()), envoys).await;
    }

    pub async fn read<T>(&self, look: impl FnOnce(&VolumeIndex) -> T) -> Answer<T> {
        let seen = look(&self.volume_index.borrow());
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

    pub fn cluster_version(&self) -> Option<ClusterVersion> {
        self.volume_index.borrow().cluster_version()
    }

    /// The directory has no version of its own. Each volume list records that of a cell.
    pub async fn follow_cells_to(&self, version: u8) -> Outcome<()> {
        let lagging =
            || self.envoys.iter().find(|it| !self.volume_index.borrow().has_switched_on(it.cell, version));
        self.envoys.iter().for_each(Envoy::stir);
        let _ = self.host.timeout(PATIENCE, self.changed.until(|| lagging().is_none())).await;
        let excuse =
            |envoy: &Envoy| format!("the directory has yet to find version {version} in {}", envoy.excuse());
        self.confirmed(lagging().map(excuse).map_or(Ok(()), Err)).await
    }

    pub async fn create(&self, call: &CreateVolumes) -> Outcome<()> {
        if let Err(malformed) = call.check() {
            return Ok(Err(malformed));
        }
        let rooms = self.survey(call.policy.copies(), call.cell).await;
        let admission =
            self.admit(call.tenant.as_deref(), Allocation::of(call.names.len(), call.size_bytes)).await;
        let record = |volume_index: &mut VolumeIndex| {
            if !volume_index.has_recorded(call.request, &call.names)? {
                let mut rooms = rooms?;
                admission.as_ref()?;
                for (cell, room) in &mut rooms {
                    room.promised_bytes =
                        room.promised_bytes.saturating_add(volume_index.coming_bytes(*cell));
                }
                volume_index.create(call, &spread(rooms, call.names.len(), call.size_bytes));
            }
            Ok(())
        };
        match self.change(record).await? {
            Ok(()) => self.see_through(&call.names, "created").await,
            refused => Ok(refused),
        }
    }

    pub async fn clone_snapshot(&self, call: &CloneSnapshot) -> Outcome<()> {
        if let Err(malformed) = call.check() {
            return Ok(Err(malformed));
        }
        let admitted = async {
            self.learn_all_names().await?;
            let cell = self.volume_index.borrow().cell_of(volume_name_of(&call.snapshot));
            let cell = cell.ok_or_else(|| format!("there is no snapshot '{}'", call.snapshot))?;
            let check = CheckClone { snapshot: call.snapshot.clone() };
            let snapshot = self.envoy(cell).call(&self.host, &check, PATIENCE).await??;
            let tenant = call.tenant.as_deref().or(snapshot.tenant.as_deref());
            let admission = self.admit(tenant, Allocation::of(call.names.len(), snapshot.size_bytes)).await?;
            Ok::<_, String>((snapshot, admission))
        };
        let admitted = admitted.await;
        let record = |volume_index: &mut VolumeIndex| {
            let (snapshot, _) = admitted.as_ref()?;
            volume_index.create_clones(call, snapshot);
            Ok(())
        };
        let too_late = format!("snapshot '{}' has just been deleted", call.snapshot);
        self.give_names(call.request, &call.names, "created", too_late, record).await
    }

    /// Has `record` reserve the names, unless the request is a repeat, and waits for their cell. If what they were to
    /// be given to has gone meanwhile, the error is `too_late`.
    async fn give_names(
        &self,
        request: u64,
        names: &[String],
        deed: &str,
        too_late: String,
        record: impl FnOnce(&mut VolumeIndex) -> Result<(), String>,
    ) -> Outcome<()> {
        let record = |volume_index: &mut VolumeIndex| {
            if volume_index.has_recorded(request, names)? { Ok(()) } else { record(volume_index) }
        };
        let outcome = match self.change(record).await? {
            Ok(()) => self.see_through(names, deed).await?,
            refused => refused,
        };
        let exist = self.read(|volume_index| volume_index.has_recorded(request, names) == Ok(true)).await?;
        Ok(outcome.and_then(|()| exist.then_some(()).ok_or(too_late)))
    }

    pub async fn delete(&self, DeleteVolumes { names, force }: &DeleteVolumes) -> Outcome<()> {
        let doomed = self.volume_index.borrow().identify(names);
        let recorded = match force {
            true => self.record_forced_deletion(names).await?,
            false => self.record_deletion_if_unused(names).await?,
        };
        let outcome = match recorded {
            Ok(()) => self.see_through(names, "deleted").await?,
            refused => refused,
        };
        let spared = self.read(|volume_index| volume_index.first_remaining(&doomed)).await?;
        let excuse = |name| Err(format!("volume '{name}' has a snapshot, so it was not deleted"));
        Ok(outcome.and_then(|()| spared.map_or(Ok(()), excuse)))
    }

    /// This goes ahead while a cell is down. If a volume there turns out to have a snapshot, it is spared.
    async fn record_forced_deletion(&self, names: &[String]) -> Outcome<()> {
        let by_cell = self.volume_index.borrow().by_cell(names);
        let checks =
            by_cell.into_iter().map(|(cell, names)| self.envoy(cell).check_deletion(names, ROOM_WITHIN));
        let checked: Result<(), String> = join_all(checks).await.into_iter().collect();
        self.change(|volume_index| checked.and_then(|()| volume_index.delete(names))).await
    }

    /// This is a commit in two phases. Each cell marks its volumes if they are unused, which keeps them so, and the
    /// deletion is recorded if all have. Otherwise the next volume list takes the marks off, in this term or a later one.
    async fn record_deletion_if_unused(&self, names: &[String]) -> Outcome<()> {
        let begun = self.volume_index.borrow_mut().begin_deletion(names);
        let deletion = match begun {
            Ok(deletion) => deletion,
            Err(refusal) => return self.confirmed(Err(refusal)).await,
        };
        let by_cell = self.volume_index.borrow().by_cell(names);
        let markings =
            by_cell.iter().map(|(&cell, names)| self.envoy(cell).mark_for_deletion(self, names, PATIENCE));
        let marked = join_all(markings).await.into_iter().collect();
        let recorded = self.change(|volume_index| volume_index.end_deletion(deletion, marked)).await;
        by_cell.keys().for_each(|&cell| self.envoy(cell).stir());
        recorded
    }

    async fn learn_all_names(&self) -> Result<(), String> {
        let stranger =
            || self.envoys.iter().find(|envoy| !self.volume_index.borrow().is_enrolled(envoy.cell));
        let _ = self.host.timeout(PATIENCE, self.changed.until(|| stranger().is_none())).await;
        stranger().map_or(Ok(()), |envoy| {
            Err(format!("the directory has yet to learn which names are taken in {}", envoy.excuse()))
        })
    }

    fn envoy(&self, cell: CellId) -> &Envoy {
        &self.envoys[usize::from(cell.0)]
    }

    /// The cells that can take new volumes just now: at least one.
    async fn survey(&self, copies: u8, only: Option<CellId>) -> Result<Vec<(CellId, Room)>, String> {
        let candidates = match only {
            None => &self.envoys[..],
            Some(cell) => slice::from_ref(self.envoys.get(usize::from(cell.0)).ok_or_else(|| {
                format!("there is no cell {cell}: the cluster has {}, numbered from 0", self.envoys.len())
            })?),
        };
        self.learn_all_names().await?;
        let (mut rooms, mut excuses) = (Vec::new(), Vec::new());
        let mut answers = join_all(candidates.iter().map(|envoy| envoy.room(copies, ROOM_WITHIN))).await;
        // Standbys refuse at once, and they are all that is asked while the active controller is passed over or dead.
        let deadline = self.host.now() + PATIENCE;
        while answers.iter().all(Result::is_err)
            && answers.iter().any(|answer| matches!(answer, Err(NoRoom::Unreachable(_))))
            && self.host.now() < deadline
        {
            self.host.sleep(BETWEEN_SURVEYS).await;
            let ask_again = async |(envoy, answer): (&Envoy, Result<Room, NoRoom>)| {
                let left = deadline - self.host.now();
                self.host.timeout(left, envoy.room(copies, PATIENCE)).await.unwrap_or(answer)
            };
            answers = join_all(candidates.iter().zip(answers).map(ask_again)).await;
        }
        for (envoy, answer) in candidates.iter().zip(answers) {
            match answer {
                Ok(room) => rooms.push((envoy.cell, room)),
                Err(NoRoom::Refused(why) | NoRoom::Unreachable(why)) => {
                    excuses.push(format!("in cell {}, {why}", envoy.cell))
                }
            }
        }
        match excuses.first() {
            Some(excuse) if only.is_some() => Err(excuse.clone()),
            Some(excuse) if rooms.is_empty() => Err(format!("no cell can take a volume: {excuse}")),
            _ => Ok(rooms),
        }
    }

    /// Waits for the cells to do what has been recorded.
    async fn see_through(&self, names: &[String], deed: &str) -> Outcome<()> {
        let lagging = || {
            let cells = self.volume_index.borrow().lagging(names);
            self.envoys.iter().filter(move |envoy| cells.contains(&envoy.cell))
        };
        lagging().for_each(Envoy::stir);
        let done = self.changed.until(|| lagging().next().is_none());
        let _ = self.host.timeout(PATIENCE, select(pin!(done), pin!(self.leadership.deposed()))).await;
        let excuse = |envoy: &Envoy| {
            format!("recorded, but some will be {deed} only when their cell is back ({})", envoy.excuse())
        };
        self.confirmed(lagging().next().map(excuse).map_or(Ok(()), Err)).await
    }
}
