//! Deletes volumes.

use std::collections::BTreeSet;

use serde::Serialize;
use weir_core::VolumeId;
use weir_wire::admin::{DeleteVolumes, ListVolumes};
use weir_wire::names::ListDeleted;
use weir_wire::seen::no_longer_the_same;
use weir_wire::{AdminError, ErrorCode, refusal};

use crate::request::names_of;
use crate::sighting::Sighting;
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
    to_purge: Vec<VolumeId>,
}

impl Client {
    /// Deletes all of the volumes, or none.
    pub async fn delete_volumes(&self, request: Delete) -> Result<Deleted> {
        self.prepare_deletion(request).await?.carry_out().await
    }

    /// Changes nothing.
    pub async fn prepare_deletion(&self, request: Delete) -> Result<Deletion<'_>> {
        let (mut remaining, mut cells, mut to_purge) = (Vec::new(), Vec::new(), Vec::new());
        for volume in &request.volumes {
            let Some(id) = self.if_deleted_already(volume).await? else {
                remaining.push(volume.clone());
                continue;
            };
            let cell = self.cell_numbered(id.cell).await?;
            cells.push((cell, vec![volume.name.clone()]));
            if request.purge {
                let kept = cell.ask(&ListDeleted).await?.into_iter();
                to_purge.extend(kept.filter(|kept| kept.lasting_id() == id).map(|kept| kept.info.id));
            }
        }
        let (sighting, names) = (Sighting::in_cluster(self, &remaining).await?, names_of(&remaining));
        if request.purge {
            let ids =
                sighting.ids().map_err(|why| why.context("--purge needs the volumes' cells to answer"))?;
            to_purge.extend(ids.iter().map(|id| id.now));
        }
        cells.extend(self.by_cell(&names).await?);
        Ok(Deletion { client: self, request, names, sighting, cells, to_purge })
    }

    /// Returns the volume's identifier if it has one, and has been deleted.
    async fn if_deleted_already(&self, volume: &Named) -> Result<Option<VolumeId>> {
        let Some(id) = volume.id else { return Ok(None) };
        match self.describe(volume).await {
            Ok(_) => return Ok(None),
            Err(why) if matches!(why.code, ErrorCode::NoSuchVolume | ErrorCode::VolumeChanged) => {}
            Err(why) => return Err(why),
        }
        let (listed, name) = (self.cell_numbered(id.cell).await?.ask(&ListVolumes).await?, &volume.name);
        match listed.iter().find(|it| [it.lasting_id(), it.info.id].contains(&id)) {
            None => Ok(Some(id)),
            // The directory gives a name up before the cell hears why.
            Some(it) if it.lasting_id() == id && it.info.name == *name => {
                Err(refusal!(Busy, "volume '{name}' is being deleted or renamed").volume(name))
            }
            Some(_) => Err(no_longer_the_same(name)),
        }
    }

    async fn are_deleted(&self, ids: BTreeSet<VolumeId>) -> Result<bool> {
        for cell in BTreeSet::from_iter(ids.iter().map(|id| id.cell)) {
            let listed = self.cell_numbered(cell).await?.ask(&ListVolumes).await?;
            if listed.iter().any(|volume| ids.contains(&volume.lasting_id()) || ids.contains(&volume.info.id))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Deletion<'_> {
    pub async fn carry_out(self) -> Result<Deleted> {
        if !self.names.is_empty() {
            self.delete_remaining().await?;
        }
        self.client.purge_by_id(self.to_purge.clone()).await.map_err(AdminError::in_part)?;
        let kept_for = if self.request.purge { None } else { self.kept_for().await };
        Ok(Deleted { deleted: names_of(&self.request.volumes), kept_for_seconds: kept_for.unwrap_or(0) })
    }

    async fn delete_remaining(&self) -> Result<()> {
        self.sighting.check_unchanged().await?;
        let (names, seen) = (self.names.clone(), self.sighting.seen.clone());
        let outcome = self.client.order(&DeleteVolumes { names, force: self.request.force, seen }).await;
        // A call that was repeated finds its own work done.
        if outcome.is_err()
            && let Ok(ids) = self.sighting.ids()
            && self.client.are_deleted(ids.iter().map(|id| id.lasting).collect()).await == Ok(true)
        {
            return Ok(());
        }
        outcome
    }

    /// Returns for how many seconds the volumes are all kept, if they are known to be.
    async fn kept_for(&self) -> Option<u64> {
        let mut times = Vec::new();
        for (cell, names) in &self.cells {
            let kept =
                cell.ask(&ListDeleted).await.ok()?.into_iter().filter(|volume| volume.info.name == names[0]);
            times.push(kept.map(|volume| volume.kept_for.as_secs_f64().round() as u64).max()?);
        }
        times.into_iter().min()
    }
}
