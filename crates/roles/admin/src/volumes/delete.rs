//! Deletes volumes.

use std::collections::BTreeSet;

use futures::TryFutureExt;
use serde::Serialize;
use weir_commands::guarded::{RemoveFromCell, RemoveVolumes, Revisions};
use weir_commands::names::{DeleteAndPurge, PurgeVolumes};
use weir_commands::seen::no_longer_the_same;
use weir_commands::volumes::DeleteVolumes;
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_wire::{AdminError, ErrorCode, refusal};

use crate::request::names_of;
use crate::sighting::{Identifier, Sighting};
use crate::{Client, Named, Result};

#[derive(Clone, Debug)]
pub struct Delete {
    /// One that has an identifier is skipped if it has been deleted already.
    pub volumes: Vec<Named>,
    /// Whether to delete them even if they are attached or have clients.
    pub force: bool,
    /// Whether to free their space now, even if their cell keeps deleted volumes.
    pub purge: bool,
}

#[derive(Debug, Serialize)]
pub struct Deleted {
    pub deleted: Vec<String>,
    /// How long they can all be brought back. It is zero unless they are known to be kept.
    pub kept_for_seconds: u64,
}

/// A deletion that has found its volumes. However late it is carried out, it takes no others.
pub struct Deletion<'a> {
    client: &'a Client,
    request: Delete,
    /// The names of those that are still there.
    names: Vec<String>,
    sighting: Sighting<'a>,
    cells: Vec<(&'a Client, Vec<String>)>,
    to_purge: Vec<Identifier>,
    /// The identifiers that those had before their moves.
    former_ids: Vec<VolumeId>,
    with_snapshots: bool,
}

impl Client {
    /// Deletes all of the volumes, or none.
    pub async fn delete_volumes(&self, request: Delete) -> Result<Deleted> {
        self.prepare_deletion(request).await?.carry_out().await
    }

    /// Deletes a volume if it is there.
    pub async fn ensure_deleted(
        &self,
        volume: &Named,
        with_snapshots: bool,
        force: bool,
        purge: bool,
    ) -> Result<()> {
        let delete = async |volume: &Named, with_snapshots| {
            let deletion = self.prepare_deletion(Delete { volumes: vec![volume.clone()], force, purge });
            match deletion.and_then(|it| Deletion { with_snapshots, ..it }.carry_out()).await {
                Err(why) if why.code == ErrorCode::NoSuchVolume && volume.id.is_none() => Ok(()),
                outcome => outcome.map(drop),
            }
        };
        let is_missed =
            |why: &AdminError| matches!(why.code, ErrorCode::NoSuchVolume | ErrorCode::VolumeChanged);
        let (volume, takes_snapshots) = match self.describe(volume).await {
            Ok((_, found)) => (
                Named { id: Some(found.lasting_id()), ..volume.clone() },
                with_snapshots && found.snapshots > 0,
            ),
            // The directory can call off a creation that the cell has not carried out.
            Err(why) if is_missed(&why) || why.code == ErrorCode::Busy => (volume.clone(), false),
            Err(why) => return Err(why),
        };
        let outcome = match delete(&volume, takes_snapshots).await {
            // One has been taken meanwhile.
            Err(why) if why.code == ErrorCode::VolumeHasSnapshots && with_snapshots => {
                delete(&volume, true).await
            }
            outcome => outcome,
        };
        match outcome {
            // Another try may have deleted it meanwhile.
            Err(why) if is_missed(&why) => match self.describe(&volume).await {
                Err(why) if is_missed(&why) => delete(&volume, with_snapshots).await,
                Ok((_, now)) if volume.revisions.check(&now.info, &now.attachments).is_err() => Err(why),
                _ => Err(refusal!(Busy, "another is deleting or changing '{}'", volume.name)
                    .volume(&volume.name)
                    .in_part()),
            },
            outcome => outcome,
        }
    }

    /// Changes nothing.
    pub async fn prepare_deletion(&self, request: Delete) -> Result<Deletion<'_>> {
        self.check_may::<DeleteVolumes>()?;
        if request.purge {
            self.check_may::<PurgeVolumes>()?;
        }
        if request.volumes.len() > 1 && request.volumes.iter().any(|it| it.revisions != Revisions::default())
        {
            return Err(refusal!(InvalidRequest, "a deletion that gives revisions takes one volume"));
        }
        let (mut remaining, mut cells, mut to_purge) = (Vec::new(), Vec::new(), Vec::new());
        let mut former_ids = Vec::new();
        for volume in &request.volumes {
            let Some(id) = self.if_deleted_already(volume, request.purge).await? else {
                remaining.push(volume.clone());
                continue;
            };
            let cell = self.cell_numbered(id.cell).await?;
            cells.push((cell, vec![volume.name.clone()]));
            if request.purge {
                for kept in cell.deleted_in_cell().await?.into_iter().filter(|kept| kept.lasting_id() == id) {
                    to_purge.push(Identifier { now: kept.info.id, lasting: id });
                    former_ids.extend(kept.former_ids.get().into_iter().flatten());
                }
            }
        }
        let (sighting, names) = (Sighting::in_cluster(self, &remaining).await, names_of(&remaining));
        if request.purge && sighting.as_ref().is_err_and(|why| why.code == ErrorCode::NoSuchVolume) {
            self.check_none_is_only_kept(&names).await?;
        }
        let sighting = sighting?;
        if request.purge {
            let ids =
                sighting.ids().map_err(|why| why.context("--purge needs the volumes' cells to answer"))?;
            if self.cells().await?.len() > 1 {
                for (name, id) in names.iter().zip(&ids) {
                    match self.describe(&Named::with_id(name, id.lasting)).await {
                        Ok((_, it)) => former_ids.extend(it.former_ids.get().into_iter().flatten()),
                        // The deletion finds out what has become of it.
                        Err(why)
                            if matches!(
                                why.code,
                                ErrorCode::NoSuchVolume | ErrorCode::VolumeChanged | ErrorCode::Busy
                            ) => {}
                        Err(why) => return Err(why),
                    }
                }
            }
            to_purge.extend(ids);
        }
        cells.extend(self.by_cell(&names).await?);
        Ok(Deletion {
            client: self,
            request,
            names,
            sighting,
            cells,
            to_purge,
            former_ids,
            with_snapshots: false,
        })
    }

    /// Returns the volume's identifier if it has one, and has been deleted.
    async fn if_deleted_already(&self, volume: &Named, purge: bool) -> Result<Option<VolumeId>> {
        let Some(id) = volume.id else { return Ok(None) };
        match self.describe(volume).await {
            Ok(_) => return Ok(None),
            Err(why) if matches!(why.code, ErrorCode::NoSuchVolume | ErrorCode::VolumeChanged) => {}
            Err(why) => return Err(why),
        }
        let (listed, name) = (self.cell_numbered(id.cell).await?.volumes_in_cell().await?, &volume.name);
        match listed.iter().find(|it| [it.lasting_id(), it.info.id].contains(&id)) {
            None => self.check_has_not_moved(name, id, purge).await.map(|()| Some(id)),
            // The directory gives a name up before the cell hears why.
            Some(it) if it.lasting_id() == id && it.info.name == *name => {
                Err(refusal!(Busy, "volume '{name}' is being deleted or renamed").volume(name))
            }
            Some(_) => Err(no_longer_the_same(name)),
        }
    }

    /// A volume that has moved is gone from its cell too, and has another identifier. A `purge` also fails if that is only kept.
    async fn check_has_not_moved(&self, name: &str, id: VolumeId, purge: bool) -> Result<()> {
        let Some(former) = self.departure_of(id).await? else { return Ok(()) };
        let mut moved = self.find_moved(name, former).await?.map(|it| ("is", it.lasting_id(), it.info));
        if moved.is_none() && purge {
            let cells: Result<Vec<_>> =
                self.of_each_cell(Client::deleted_in_cell).await?.into_iter().collect();
            let mut kept = cells?.into_iter().flatten();
            let kept = kept.find(|it| it.former_ids.get().is_some_and(|all| all.contains(&former)));
            moved = kept.map(|it| ("is kept as the deleted volume", it.lasting_id(), it.info));
        }
        moved.map_or(Ok(()), |(is, id, now)| {
            let (cell, new_name) = (now.id.cell, now.name);
            Err(refusal!(
                VolumeChanged,
                "volume '{name}' has moved to cell {cell}, and {is} '{new_name}' ({id}) now"
            )
            .volume(name))
        })
    }

    async fn are_deleted(&self, ids: BTreeSet<VolumeId>) -> Result<bool> {
        for cell in BTreeSet::from_iter(ids.iter().map(|id| id.cell)) {
            let listed = self.cell_numbered(cell).await?.volumes_in_cell().await?;
            if listed.iter().any(|volume| ids.contains(&volume.lasting_id()) || ids.contains(&volume.info.id))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Deletion<'_> {
    pub async fn carry_out(mut self) -> Result<Deleted> {
        let has_deleted = !self.names.is_empty() && self.delete_remaining().await?;
        if !has_deleted && self.request.volumes.iter().any(|it| it.revisions != Revisions::default()) {
            self.check_none_is_left_to_purge().await?;
        }
        let to_purge = self.to_purge.iter().map(|id| id.now).collect();
        self.client.purge_with_old_copies(to_purge, &self.former_ids).await.map_err(AdminError::in_part)?;
        let kept_for = if self.request.purge { None } else { self.kept_for().await };
        Ok(Deleted { deleted: names_of(&self.request.volumes), kept_for_seconds: kept_for.unwrap_or(0) })
    }

    /// A deletion that has revisions purges only what it knows to have deleted. Another request would have raised them.
    async fn check_none_is_left_to_purge(&self) -> Result<()> {
        let Some(volume) = self.to_purge.first() else { return Ok(()) };
        let kept = self.client.cell_numbered(volume.now.cell).await?.deleted_in_cell().await?;
        kept.iter().find(|it| it.lasting_id() == volume.lasting).map_or(Ok(()), |kept| {
            let name = &kept.info.name;
            Err(refusal!(
                VolumeChanged,
                "another request has deleted '{name}', and it is kept. To purge it, give its id and no revision"
            )
            .volume(name))
        })
    }

    /// Returns false if the volumes have only been found to be gone.
    async fn delete_remaining(&mut self) -> Result<bool> {
        if self.request.purge {
            self.client.outlive_namesakes(&self.names).await;
        }
        self.sighting.check_unchanged().await?;
        let (names, seen) = (self.names.clone(), self.sighting.seen.clone());
        let (&Delete { force, purge, .. }, with_snapshots) = (&self.request, self.with_snapshots);
        // A volume that has moved is kept until its old copies are gone.
        let purges_at_once = purge && self.former_ids.is_empty();
        let (call, revisions) = (DeleteVolumes { names, force, seen }, self.request.volumes[0].revisions);
        let is_plain = !purges_at_once && !with_snapshots && revisions == Revisions::default();
        let outcome = match if is_plain { None } else { self.sighting.in_one_cell(&self.names)? } {
            None if purges_at_once => {
                match self.client.order(&DeleteAndPurge { gate: Gate::early(), deletion: call.clone() }).await
                {
                    Err(why) if why.code == ErrorCode::NeedsUpgrade => self.client.order(&call).await,
                    outcome => outcome,
                }
            }
            None => self.client.order(&call).await,
            Some((cell, seen)) => {
                let plain = DeleteVolumes { seen, ..call.clone() }.into();
                let removal = RemoveVolumes { with_snapshots, purge: purges_at_once, revisions, ..plain };
                let has_directory = !std::ptr::eq(cell, self.client);
                let outcome = match has_directory {
                    true => {
                        let removal = RemoveFromCell { gate: removal.gate, removal };
                        self.client.await_arrival(cell, &self.names).and_then(|()| cell.order(&removal)).await
                    }
                    false => cell.order(&removal).await,
                };
                if outcome.is_ok() {
                    let purged = BTreeSet::from_iter(self.sighting.ids()?.into_iter().map(|id| id.now));
                    self.to_purge.retain(|id| !(purges_at_once && purged.contains(&id.now)));
                    if has_directory {
                        // This has the directory free the names now. Otherwise it does when it next hears from the cell.
                        if self.client.order(&DeleteVolumes { force: false, ..call }).await.is_err() {
                            // A tenant's admin is refused, and can only wait for that.
                            let _ = self.client.describe(&self.request.volumes[0]).await;
                        }
                    }
                }
                outcome
            }
        };
        // A call that was repeated finds its own work done.
        if outcome.is_err()
            && let Ok(ids) = self.sighting.ids()
            && self.client.are_deleted(ids.iter().map(|id| id.lasting).collect()).await == Ok(true)
        {
            for (name, id) in self.names.iter().zip(ids) {
                self.client.check_has_not_moved(name, id.lasting, purge).await?;
            }
            return Ok(false);
        }
        outcome.map(|()| true)
    }

    /// Returns for how many seconds the volumes are all kept, if they are known to be.
    async fn kept_for(&self) -> Option<u64> {
        let mut times = Vec::new();
        for (cell, names) in &self.cells {
            let kept =
                cell.deleted_in_cell().await.ok()?.into_iter().filter(|volume| volume.info.name == names[0]);
            times.push(kept.map(|volume| volume.kept_for.as_secs_f64().round() as u64).max()?);
        }
        times.into_iter().min()
    }
}
