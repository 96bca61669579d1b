//! Takes, lists and deletes snapshots, and rolls volumes back to them.

mod holds;
mod list;
mod schedules;
mod take;

use std::collections::BTreeMap;
use std::slice;

pub use holds::HoldChanged;
pub use list::Snapshot;
pub use schedules::Schedule;
use serde::Serialize;
pub use take::Take;
use weir_commands::guarded::{CheckRollBack, Revisions, RollBackIfUnchanged};
use weir_commands::seen::no_longer_the_same;
use weir_commands::snapshots::{
    DeleteSnapshots, FindSnapshots, RollBack, RollbackTarget, SnapshotReport, volume_name_of,
};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, VolumeId};
use weir_wire::{ErrorCode, refusal};

use crate::phrase::some_of;
use crate::sighting::Sighting;
use crate::{Client, Named, RequestId, Result};

/// A snapshot, and its volume as it was when the snapshot was looked up. A [`Snapshot`] has the same fields.
#[derive(Clone, Debug)]
pub struct Found {
    pub name: String,
    pub id: VolumeId,
    pub volume_id: VolumeId,
}

#[derive(Debug, Serialize)]
pub struct Deleted {
    pub deleted: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct RolledBack {
    pub rolled_back: Vec<String>,
}

impl Client {
    /// Finds each of the snapshots in turn, or fails.
    pub async fn find_snapshots(&self, names: &[String]) -> Result<Vec<Found>> {
        let mut found = BTreeMap::new();
        for (cell, names) in self.by_cell(names).await? {
            let reports = self.find_snapshots_in(cell, &names).await?;
            found.extend(names.into_iter().zip(reports));
        }
        let find = |name: &String| {
            let report = found.get(name).ok_or_else(|| no_such_snapshot(name))?;
            Ok(Found { name: name.clone(), id: report.info.id, volume_id: report.volume })
        };
        names.iter().map(find).collect()
    }

    /// A cell's denial counts only once it has the volumes, which a rename may be about to bring with their snapshots.
    async fn find_snapshots_in(&self, cell: &Client, names: &[String]) -> Result<Vec<SnapshotReport>> {
        let call = FindSnapshots { names: names.to_vec() };
        match cell.ask(&call).await? {
            Err(why) if why.code == ErrorCode::NoSuchSnapshot && !std::ptr::eq(cell, self) => {
                Sighting::in_cell(
                    cell,
                    &Vec::from_iter(names.iter().map(|name| volume_name_of(name).into())),
                )
                .await?;
                cell.ask(&call).await?
            }
            found => found,
        }
    }

    /// Returns the client of the snapshot's cell, and the snapshot's report.
    pub async fn describe_snapshot(&self, snapshot: &Named) -> Result<(&Client, SnapshotReport)> {
        let cell = self.cell_of_volume(&snapshot.name).await?;
        let report = self.find_snapshots_in(cell, slice::from_ref(&snapshot.name)).await?.pop();
        let report = report.ok_or_else(|| no_such_snapshot(&snapshot.name))?;
        snapshot.check(report.info.id).map(|()| (cell, report))
    }

    /// Skips those that have been deleted already. Without `force`, it is refused if one has a client.
    pub async fn delete_snapshots(&self, snapshots: &[Found], force: bool) -> Result<Deleted> {
        let delete = async |cell: &Client, snapshots: &[&Found]| {
            cell.order(&DeleteSnapshots { snapshots: snapshots.iter().map(|it| it.id).collect(), force })
                .await
        };
        Ok(Deleted { deleted: self.in_each_cell(snapshots, delete).await? })
    }

    /// Deletes a snapshot if it is there. One that has an identifier is not gone just because its name is.
    pub async fn ensure_snapshot_deleted(&self, snapshot: &Named, force: bool) -> Result<()> {
        use ErrorCode::{NoSuchSnapshot, NoSuchVolume, VolumeChanged};
        self.check_may::<DeleteSnapshots>()?;
        match self.snapshot(snapshot, 0).await {
            Ok(it) => return self.delete_snapshots(&[it.found()], force).await.map(drop),
            Err(why) if matches!(why.code, NoSuchVolume | NoSuchSnapshot | VolumeChanged) => {}
            Err(why) => return Err(why),
        }
        let Some(id) = snapshot.id else { return Ok(()) };
        let listed = self.cell_numbered(id.cell).await?.snapshots_in_cell(Vec::new()).await?;
        if listed.iter().any(|it| it.info.id == id) {
            return Err(no_longer_the_same(&snapshot.name));
        }
        // One that has moved is gone from its cell too.
        let Some(former) = self.departure_of(id).await? else { return Ok(()) };
        let (volume, own_name) = snapshot.name.split_once('@').unwrap_or_default();
        let Some(moved) = self.find_moved(volume, former).await? else { return Ok(()) };
        let name = format!("{}@{own_name}", moved.info.name);
        match self.snapshot(&(&name).into(), 0).await {
            Err(why) if why.code == NoSuchSnapshot => Ok(()),
            Err(why) if why.code != NoSuchVolume => Err(why),
            _ => {
                Err(no_longer_the_same(&snapshot.name).context(format_args!("it has moved, and is '{name}'")))
            }
        }
    }

    /// Makes volumes as they were at these snapshots. It is refused if somebody else has rolled one back since it was found.
    pub async fn roll_back(&self, request: &RequestId, snapshots: &[Found]) -> Result<RolledBack> {
        self.roll_back_if_unchanged(request, snapshots, Revisions::default(), false).await
    }

    /// Fails as a rollback would now, if the attachment with the key `leaving` were ended first.
    pub async fn check_roll_back(&self, to: &Found, leaving: Option<String>) -> Result<()> {
        self.check_may::<CheckRollBack>()?;
        let target = RollbackTarget { volume: to.volume_id, snapshot: to.id };
        self.cell_numbered(to.id.cell)
            .await?
            .ask(&CheckRollBack { gate: Gate::early(), target, leaving })
            .await?
    }

    pub async fn roll_back_if_unchanged(
        &self,
        request: &RequestId,
        snapshots: &[Found],
        revisions: Revisions,
        keeps_size: bool,
    ) -> Result<RolledBack> {
        let request = request.number("roll back", Vec::from_iter(snapshots.iter().map(|it| it.id)));
        let roll_back = async |cell: &Client, snapshots: &[&Found]| {
            let targets = snapshots.iter().map(|it| RollbackTarget { volume: it.volume_id, snapshot: it.id });
            let rollback = RollBack { request, targets: targets.collect() };
            if revisions == Revisions::default() && !keeps_size {
                return cell.order(&rollback).await;
            }
            let keeps_size = if keeps_size { Added::new(Gate::early(), ()) } else { Added::default() };
            cell.order(&RollBackIfUnchanged { gate: Gate::early(), revisions, rollback, keeps_size }).await
        };
        Ok(RolledBack { rolled_back: self.in_each_cell(snapshots, roll_back).await? })
    }

    /// Each cell does all of its part or none. If one refuses, the error says what the others have done.
    async fn in_each_cell(
        &self,
        snapshots: &[Found],
        act: impl AsyncFn(&Client, &[&Found]) -> Result<()>,
    ) -> Result<Vec<String>> {
        let (mut by_cell, mut done) = (BTreeMap::<CellId, Vec<_>>::new(), Vec::new());
        snapshots.iter().for_each(|snapshot| by_cell.entry(snapshot.id.cell).or_default().push(snapshot));
        for (cell, snapshots) in by_cell {
            match act(self.cell_numbered(cell).await?, &snapshots).await {
                Ok(()) => done.extend(snapshots.iter().map(|snapshot| &snapshot.name)),
                Err(why) if done.is_empty() => return Err(why),
                Err(why) => {
                    return Err(why.context(format!("this was done only for {}", some_of(&done))).in_part());
                }
            }
        }
        Ok(snapshots.iter().map(|snapshot| snapshot.name.clone()).collect())
    }
}

fn no_such_snapshot(name: &str) -> weir_wire::AdminError {
    refusal!(NoSuchSnapshot, "there is no snapshot '{name}'").volume(name)
}
