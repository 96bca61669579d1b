//! Backups. A command only gives orders: movers reach the buckets, and go on if the command dies.

mod imports;
mod schedules;
mod shipments;
mod targets;
mod unfinished;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
pub use imports::Import;
pub use schedules::{BackupSchedule, NewBackupSchedule};
use serde::Serialize;
pub use shipments::{Shipment, State};
use weir_commands::identities::VolumeIdentity;
use weir_commands::settings::Settings;
use weir_commands::shipments::hydration::PinBackup;
use weir_commands::shipments::{
    self as calls, CountsOnBackup, Finding, Inquire, Order, Selection, ShipmentId, StartBackups,
    StartShipment,
};
use weir_commands::spread::Need;
use weir_commands::volumes::{CreateVolumes, Filler};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, FlashClass, Policy, VolumeId};
use weir_wire::{AdminError, ErrorCode, refusal};

use crate::{Client, Named, RequestId, Result};

#[derive(Clone, Debug, Serialize)]
pub struct Backup {
    pub name: String,
    /// These are missing if its entry is damaged.
    #[serde(flatten)]
    pub facts: Option<Facts>,
    pub damaged: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Facts {
    /// When its snapshot was taken.
    pub unix_seconds: u64,
    pub size_bytes: u64,
    pub tenant: Option<String>,
}

#[derive(Clone, Debug)]
pub struct Restore {
    pub target: String,
    pub backup: String,
    pub volume: String,
    /// By default, these three are as they were.
    pub policy: Option<Policy>,
    pub flash: Option<FlashClass>,
    pub tenant: Option<String>,
    /// By default, it is the cell with the most room.
    pub cell: Option<CellId>,
    /// The volume takes clients while it is being restored.
    pub is_instant: bool,
}

impl Client {
    /// Every cell has every target, so the first that answers will do.
    pub(crate) async fn any_cell(&self) -> Result<&Client> {
        let (cells, mut silence) = (self.own_cells().await?, None);
        for cell in cells {
            match cell.gate_of_version_11().await {
                Ok(_) => return Ok(cell),
                Err(why) => silence = silence.or(Some(why)),
            }
        }
        Err(silence.expect("a cluster has a cell"))
    }

    async fn inquire(&self, target: &str, selection: Selection) -> Result<Finding> {
        selection.check()?;
        let (gate, number) = (self.gate_of_version_11().await?, self.host().random());
        self.until_found(&Inquire { gate, number, target: target.into(), selection }).await
    }

    /// Lists a page from the bucket alone, in the order of the names. Returns what the next page comes after.
    pub async fn page_of_backups(
        &self,
        target: &str,
        volume: Option<String>,
        after: Option<String>,
    ) -> Result<(Vec<Backup>, Option<String>)> {
        self.check_may::<Inquire>()?;
        let Finding { backups, damaged, next, .. } =
            self.any_cell().await?.inquire(target, Selection::Page { volume, after }).await?;
        let whole =
            backups.into_iter().map(|calls::Backup { name, unix_seconds, size_bytes, tenant, .. }| Backup {
                name,
                facts: Some(Facts { unix_seconds, size_bytes, tenant }),
                damaged: false,
            });
        let mut page = Vec::from_iter(whole.chain(damaged.into_iter().map(|name| Backup {
            name,
            facts: None,
            damaged: true,
        })));
        page.sort_by(|a, b| a.name.cmp(&b.name));
        Ok((page, next))
    }

    pub async fn list_backups(&self, target: &str, volume: Option<String>) -> Result<Vec<Backup>> {
        let (mut all, mut after) = self.page_of_backups(target, volume.clone(), None).await?;
        while after.is_some() {
            let page;
            (page, after) = self.page_of_backups(target, volume.clone(), after).await?;
            all.extend(page);
        }
        Ok(all)
    }

    /// Returns `None` if its entry is damaged.
    async fn find_entry(&self, target: &str, name: &str) -> Result<Option<calls::Backup>> {
        let Finding { mut backups, damaged, .. } = self.inquire(target, Selection::One(name.into())).await?;
        match backups.pop() {
            None if damaged.is_empty() => {
                Err(refusal!(NoSuchBackup, "target '{target}' has no backup '{name}'"))
            }
            found => Ok(found),
        }
    }

    async fn find_backup(&self, target: &str, name: &str) -> Result<calls::Backup> {
        let damaged =
            || refusal!(BackupDamaged, "the entry of backup '{name}' is damaged, or belongs elsewhere");
        self.find_entry(target, name).await?.ok_or_else(damaged)
    }

    async fn start_shipment(&self, id: ShipmentId, target: &str, order: Order) -> Result<Shipment> {
        let gate = self.gate_of_version_11().await?;
        Ok(self.order(&StartShipment { gate, id, target: target.into(), order }).await?.into())
    }

    /// Returns once the volume's snapshot has been taken, which is what the backup holds.
    pub async fn back_up(&self, request: &RequestId, volume: &Named, target: &str) -> Result<Shipment> {
        let started = self.back_up_together(request, std::slice::from_ref(volume), target).await?;
        started.into_iter().next().ok_or_else(|| refusal!(Failed, "the cell has started no backup"))
    }

    /// Does the same for several volumes, which are taken at one instant. All are started, or none.
    pub async fn back_up_together(
        &self,
        request: &RequestId,
        volumes: &[Named],
        target: &str,
    ) -> Result<Vec<Shipment>> {
        self.check_may::<StartBackups>()?;
        let (cell, volumes) = self.find_together(volumes).await?;
        let with_id =
            |(volume, identity)| (ShipmentId(request.number("back up", (identity, target))), volume);
        let (attempt, backups) = (self.host().random(), volumes.into_iter().map(with_id).collect());
        let call = StartBackups { gate: Gate::early(), attempt, target: target.into(), backups };
        let mut started = cell.order(&call).await?;
        loop {
            match started {
                Some(reports) => return Ok(reports.into_iter().map(Into::into).collect()),
                None => started = cell.change(&call).await.map_err(AdminError::in_part)??,
            }
        }
    }

    /// Returns the cell that has all the volumes, and their lasting identifiers and identities, each once.
    async fn find_together(&self, volumes: &[Named]) -> Result<(&Client, Vec<(VolumeId, VolumeIdentity)>)> {
        let (mut first, mut ids) = (None, Vec::new());
        for volume in volumes {
            let (cell, report) = self.describe(volume).await?;
            let (one, other) = (first.get_or_insert((cell, &volume.name)).1, &volume.name);
            if ids.first().is_some_and(|(it, _): &(VolumeId, _)| it.cell != report.lasting_id().cell) {
                let why = refusal!(
                    InvalidRequest,
                    "{one} and {other} are in different cells, so they cannot be backed up at one instant: give --apart"
                );
                return Err(why.volumes([one, other]));
            }
            ids.extend(Some((report.lasting_id(), report.identity())).filter(|id| !ids.contains(id)));
        }
        first.map(|(cell, _)| (cell, ids)).ok_or_else(|| refusal!(InvalidRequest, "no volume has been named"))
    }

    pub async fn verify_backup(&self, request: &RequestId, target: &str, name: &str) -> Result<Shipment> {
        self.check_may::<StartShipment>()?;
        let id = ShipmentId(request.number("verify", (target, name)));
        if let (Some(begun), _) = self.earlier_try(id).await? {
            return Ok(begun);
        }
        let cell = self.any_cell().await?;
        let shipment =
            cell.start_shipment(id, target, Order::Verify(cell.find_backup(target, name).await?)).await?;
        cell.pin_if_possible(id).await;
        Ok(shipment)
    }

    pub async fn delete_backup(&self, request: &RequestId, target: &str, name: &str) -> Result<Shipment> {
        self.check_may::<StartShipment>()?;
        let id = ShipmentId(request.number("delete backup", (target, name)));
        if let (Some(begun), _) = self.earlier_try(id).await? {
            return Ok(begun);
        }
        let cell = self.cell_that_counts_on(target, name).await?;
        let place = match cell.find_entry(target, name).await {
            Err(why) if why.code == ErrorCode::NoSuchBackup => {
                Some(self.place_of_unfinished(target, name).await?.ok_or(why)?)
            }
            entry => entry?.map(|it| it.place),
        };
        cell.start_shipment(id, target, Order::Delete { name: name.into(), place }).await
    }

    /// That cell is given a backup's deletion, since it must stop counting on it. The volume may have another name by now, so
    /// every cell is asked, and one that is down may be the one.
    async fn cell_that_counts_on(&self, target: &str, name: &str) -> Result<&Client> {
        let cells = self.own_cells().await?;
        let call = CountsOnBackup { gate: Gate::early(), target: target.into(), name: name.into() };
        if cells.len() > 1 {
            let ask = |cell| Client::ask(cell, &call).map(move |answer| (cell, answer));
            let (mut answers, mut silence) =
                (FuturesUnordered::from_iter(cells.iter().copied().map(ask)), Ok(()));
            while let Some((cell, answer)) = answers.next().await {
                match answer {
                    Ok(true) => return Ok(cell),
                    answer => silence = silence.and(answer.map(drop)),
                }
            }
            silence?;
        }
        self.any_cell().await
    }

    /// The volume is there at once, but unless the restore is instant, nobody can use it until the shipment has succeeded.
    pub async fn restore_backup(&self, request: &RequestId, restore: Restore) -> Result<Shipment> {
        self.check_may::<StartShipment>()?;
        let Restore { target, backup, volume, policy, flash, tenant, cell, is_instant } = restore;
        let id = ShipmentId(
            request.number("restore", (&target, &backup, &volume, policy, &tenant, cell, is_instant)),
        );
        if let Some(begun) = self.earlier_filling(id, &volume).await? {
            return Ok(begun);
        }
        let any = self.any_cell().await?;
        let (gate, backup) = (any.gate_of_version_11().await?, any.find_backup(&target, &backup).await?);
        let settings = backup.settings().changed_to(policy, flash);
        let settings = Settings { tenant: tenant.or(settings.tenant), ..settings };
        let creation = settings.creation(gate, id.0, volume.clone(), backup.size_bytes, cell);
        let order = Order::Restore { backup, volume, is_instant };
        let start = async |cell: &Client| {
            let shipment = cell.start_shipment(id, &target, order).await?;
            if is_instant {
                let (gate, number) = (cell.gate_of_version_11().await?, self.host().random());
                cell.until_found(&PinBackup { gate, number, id }).await?;
            } else {
                cell.pin_if_possible(id).await;
            }
            Ok(shipment)
        };
        self.create_for_shipment(creation, start).await
    }

    /// Returns the restore or the import of an earlier try, unless that may have yet to create its volume. A request that is
    /// repeated after its hour finds only the volume, and is refused. One cell sees to that itself.
    async fn earlier_filling(&self, id: ShipmentId, volume: &str) -> Result<Option<Shipment>> {
        weir_commands::checks::check_names(&[volume.into()])?;
        // The volume is created after its shipment, so it is looked for first.
        let exists = self.cells().await?.len() > 1
            && match self.describe(&volume.into()).await {
                Err(why) if why.code == ErrorCode::NoSuchVolume => false,
                described => described.map(|_| true)?,
            };
        match self.earlier_try(id).await? {
            (Some(begun), _) => Ok(Some(begun).filter(|it| exists || it.state != State::Waiting)),
            (None, silence) if exists => {
                Err(silence.unwrap_or_else(|| refusal!(NameTaken, "volume '{volume}' exists").volume(volume)))
            }
            (None, _) => Ok(None),
        }
    }

    /// The number of the `creation`'s request is the identifier of the shipment that `start` begins.
    async fn create_for_shipment(
        &self,
        mut creation: CreateVolumes,
        start: impl AsyncFnOnce(&Client) -> Result<Shipment>,
    ) -> Result<Shipment> {
        let (id, policy) = (ShipmentId(creation.request), creation.policy);
        creation.check()?;
        if creation.cell.is_none() && self.cells().await?.len() > 1 {
            let (size_bytes, flash) =
                (creation.size_bytes, creation.flash.get().copied().unwrap_or_default());
            let has_first_try = async |cell: &Client| Ok(cell.shipment_here(id).await?.is_some());
            let need = Need { size_bytes, stored_bytes: size_bytes, flash };
            creation.cell = Some(self.choose_cell(policy, need, has_first_try).await?);
        }
        let cell = self.cell_numbered(creation.cell.unwrap_or_default()).await?;
        creation.filled_by = Added::if_switched_on(cell.cluster_version().await?, Filler::Shipment);
        // The cell must know of the shipment first, so that it marks the volume in the step that creates it.
        let shipment = start(cell).await?;
        if shipment.state.has_ended() {
            return Ok(shipment);
        }
        match self.order(&creation).await {
            Err(why) if !why.class.is_worth_retrying() => {
                let _unless_it_ends_by_itself = cell.cancel_here(id).await;
                Err(why)
            }
            Err(why) => Err(why),
            // Before version 12, a cell that has forgotten the shipment meanwhile has made an ordinary, empty volume.
            Ok(()) => cell.shipment_here(id).await.map_err(AdminError::in_part)?.ok_or_else(|| {
                let name = &creation.names[0];
                refusal!(
                    NoSuchShipment,
                    "the cell has forgotten the shipment, so volume '{name}' is empty: delete it"
                )
                .in_part()
            }),
        }
    }
}
