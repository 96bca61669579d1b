//! Backups, their schedules, and the shipments that make and restore them. Targets are added on the command line.

use axum::Json;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use weir_admin::backups::{self, Restore, State};
use weir_admin::{Client, Named, RequestId};
use weir_commands::schedules::Plan;
use weir_commands::shipments::{Kind, ShipmentId};
use weir_core::CellId;
use weir_wire::{AdminError, refusal};

use super::{Gone, Made, Reply};
use crate::caller::{Caller, Further};
use crate::failure::Error;
use crate::input::{Asking, At, Body, Guard, Holder, Name, Nothing, named};

#[derive(Serialize, ToSchema)]
pub struct BackupTarget {
    name: String,
    url: String,
}

#[derive(Serialize, ToSchema)]
pub struct BackupTargets {
    items: Vec<BackupTarget>,
}

/// List the targets of backups
#[utoipa::path(get, path = "/v1/backup-targets", responses((status = 200, description = "All of them.", body = BackupTargets)))]
pub async fn list_backup_targets(caller: Caller, _: Asking<Nothing>) -> Reply<BackupTargets> {
    let all = caller.run(async |client| client.list_targets().await).await?;
    Ok(Json(BackupTargets {
        items: all.into_iter().map(|it| BackupTarget { name: it.name, url: it.url }).collect(),
    }))
}

#[derive(Serialize, ToSchema)]
pub struct Backup {
    /// The name that its volume had, `@`, and a name of its own.
    name: String,
    /// Whether its entry cannot be read. The other fields are null then.
    damaged: bool,
    #[schema(required)]
    unix_seconds: Option<u64>,
    #[schema(required)]
    size_bytes: Option<u64>,
    #[schema(required)]
    tenant: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct BackupPage {
    items: Vec<Backup>,
    /// What to give as `after` for the next page. It is null on the last.
    #[schema(required)]
    next: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    /// Only those of the volume that had this name.
    volume: Option<Name>,
    /// Give the `next` of the page before.
    after: Option<String>,
}

/// List the backups in a target, in the order of their names
#[utoipa::path(get, path = "/v1/backup-targets/{target}/backups", params(("target" = Name, Path), Listing),
    responses((status = 200, description = "One page.", body = BackupPage)))]
pub async fn list_backups(
    caller: Caller,
    At(target): At<String>,
    Asking(Listing { volume, after }): Asking<Listing>,
) -> Reply<BackupPage> {
    let list =
        async move |client: &Client| client.page_of_backups(&target, volume.map(|it| it.0), after).await;
    let (page, next) = caller.run(list).await?;
    let show = |backups::Backup { name, facts, damaged }| Backup {
        name,
        damaged,
        unix_seconds: facts.as_ref().map(|it| it.unix_seconds),
        size_bytes: facts.as_ref().map(|it| it.size_bytes),
        tenant: facts.and_then(|it| it.tenant),
    };
    Ok(Json(BackupPage { items: page.into_iter().map(show).collect(), next }))
}

/// A job of a mover's. It can be looked at for an hour after its end.
#[derive(Serialize, ToSchema)]
pub struct Shipment {
    id: String,
    /// One of `backup`, `restore`, `verification`, `deletion`, `copy` and `import`.
    #[schema(value_type = String)]
    kind: Kind,
    backup: String,
    target: String,
    /// One of `waiting`, `running`, `done` and `failed`.
    #[schema(value_type = String)]
    state: State,
    /// How far into the volume it has come.
    done_bytes: u64,
    total_bytes: u64,
    /// What holds it up, if anything does.
    #[schema(required)]
    setback: Option<String>,
    /// An instant restore or an import goes on, but cannot end until this has been mended.
    #[schema(required, value_type = Option<Error>)]
    fault: Option<AdminError>,
    #[schema(required, value_type = Option<Error>)]
    error: Option<AdminError>,
}

impl From<backups::Shipment> for Shipment {
    fn from(it: backups::Shipment) -> Self {
        let backups::Shipment {
            id,
            kind,
            name,
            target,
            state,
            done_bytes,
            total_bytes,
            setback,
            fault,
            error,
            ..
        } = it;
        Self {
            id: id.to_string(),
            kind,
            backup: name,
            target,
            state,
            done_bytes,
            total_bytes,
            setback,
            fault,
            error,
        }
    }
}

fn accepted(shipment: backups::Shipment) -> Made<Shipment> {
    Ok((StatusCode::ACCEPTED, Json(shipment.into())))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewBackup {
    target: Name,
}

/// Back a volume up
///
/// The backup is of an instant before the answer. `request` is a name of the caller's choice. A repeat with the same one finds the
/// same shipment until an hour after its end, and then counts as a new request.
#[utoipa::path(put, path = "/v1/volumes/{volume}/backups/{request}", params(("volume" = Name, Path), ("request" = Name, Path), Guard),
    request_body = NewBackup, responses((status = 202, description = "It has been started.", body = Shipment)))]
pub async fn back_up(
    caller: Caller,
    At((volume, request)): At<(String, String)>,
    Asking(Guard { id }): Asking<Guard>,
    Body(NewBackup { target }): Body<NewBackup>,
) -> Made<Shipment> {
    accepted(
        caller
            .run(async move |client| client.back_up(&RequestId(request), &named(volume, id), &target.0).await)
            .await?,
    )
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRestore {
    target: Name,
    backup: String,
    /// By default it is as it was.
    tenant: Option<Holder>,
    /// By default it is the cell with the most room.
    #[schema(maximum = 65535)]
    cell: Option<u16>,
    /// Whether the volume can be used at once. Until the shipment is done, its reads then need a mover and the target.
    #[serde(default)]
    instant: bool,
}

/// Make a new volume from a backup
///
/// Unless the restore is `instant`, the volume is closed, and cannot be used, until the shipment is done. `request` is as for a backup.
#[utoipa::path(put, path = "/v1/volumes/{volume}/restores/{request}", params(("volume" = Name, Path), ("request" = Name, Path)),
    request_body = NewRestore, responses((status = 202, description = "It has been started.", body = Shipment)))]
pub async fn restore_backup(
    caller: Caller,
    At((volume, request)): At<(String, String)>,
    _: Asking<Nothing>,
    Body(NewRestore { target, backup, tenant, cell, instant }): Body<NewRestore>,
) -> Made<Shipment> {
    let (tenant, cell) = (tenant.map(|it| it.0), cell.map(CellId));
    let restore = Restore {
        target: target.0,
        backup,
        volume,
        policy: None,
        flash: None,
        tenant,
        cell,
        is_instant: instant,
    };
    accepted(caller.run(async move |client| client.restore_backup(&RequestId(request), restore).await).await?)
}

/// Read all of a backup
///
/// The backup's name is `volume`, `@` and `snapshot`. `request` is as for a backup.
#[utoipa::path(put, path = "/v1/backup-targets/{target}/backups/{volume}/{snapshot}/verifications/{request}",
    params(("target" = Name, Path), ("volume" = Name, Path), ("snapshot" = Name, Path), ("request" = Name, Path)),
    responses((status = 202, description = "It has been started, and fails if any of the backup is damaged.", body = Shipment)))]
pub async fn verify_backup(
    caller: Caller,
    At((target, volume, own, request)): At<(String, String, String, String)>,
    _: Asking<Nothing>,
) -> Made<Shipment> {
    let name = format!("{volume}@{own}");
    accepted(
        caller
            .run(async move |client| client.verify_backup(&RequestId(request), &target, &name).await)
            .await?,
    )
}

/// Delete a backup
///
/// The backup's name is `volume`, `@` and `snapshot`. A repeat gets 404 once the backup is gone.
#[utoipa::path(delete, path = "/v1/backup-targets/{target}/backups/{volume}/{snapshot}",
    params(("target" = Name, Path), ("volume" = Name, Path), ("snapshot" = Name, Path)),
    responses((status = 202, description = "It has been started.", body = Shipment)))]
pub async fn delete_backup(
    caller: Caller,
    At((target, volume, own)): At<(String, String, String)>,
    _: Asking<Nothing>,
) -> Made<Shipment> {
    let name = format!("{volume}@{own}");
    accepted(
        caller
            .run(async move |client| client.delete_backup(&client.new_request(), &target, &name).await)
            .await?,
    )
}

fn shipment_id(text: &str) -> Result<ShipmentId, AdminError> {
    text.parse().map_err(|_| refusal!(NoSuchShipment, "there is no shipment {text}"))
}

/// Show a shipment
#[utoipa::path(get, path = "/v1/shipments/{shipment}", params(("shipment" = Name, Path)),
    responses((status = 200, description = "As it is now.", body = Shipment)))]
pub async fn get_shipment(caller: Caller, At(id): At<String>, _: Asking<Nothing>) -> Reply<Shipment> {
    Ok(Json(caller.run(async move |client| client.shipment(shipment_id(&id)?).await).await?.into()))
}

/// Stop a shipment
#[utoipa::path(delete, path = "/v1/shipments/{shipment}", params(("shipment" = Name, Path)),
    responses((status = 200, description = "As it has ended, which may have been by itself.", body = Shipment)))]
pub async fn cancel_shipment(caller: Caller, At(id): At<String>, _: Asking<Nothing>) -> Reply<Shipment> {
    let caller =
        caller.also_changing(shipment_id(&id).map_or(Further::Volumes(Vec::new()), Further::OfShipment));
    Ok(Json(caller.run(async move |client| client.cancel_shipment(shipment_id(&id)?).await).await?.into()))
}

#[derive(Serialize, ToSchema)]
pub struct BackupSchedule {
    target: String,
    every_seconds: u64,
    keep: u32,
    /// The name of its newest whole backup.
    #[schema(required)]
    newest: Option<String>,
    /// The time since that was taken, or since the schedule was made.
    age_seconds: u64,
    overdue: bool,
    /// Why the last backup has failed, if it has.
    #[schema(required)]
    failure: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct BackupSchedules {
    items: Vec<BackupSchedule>,
}

async fn schedules_of(client: &Client, volume: &Named) -> weir_admin::Result<BackupSchedules> {
    let show =
        |backups::BackupSchedule {
             target,
             every_seconds,
             keep,
             newest,
             age_seconds,
             overdue,
             failure,
             ..
         }| { BackupSchedule { target, every_seconds, keep, newest, age_seconds, overdue, failure } };
    Ok(BackupSchedules { items: client.backup_schedules_of(volume).await?.into_iter().map(show).collect() })
}

/// List a volume's schedules of backups
#[utoipa::path(get, path = "/v1/volumes/{volume}/backup-schedules", params(("volume" = Name, Path)),
    responses((status = 200, description = "All of them.", body = BackupSchedules)))]
pub async fn list_backup_schedules(
    caller: Caller,
    At(volume): At<String>,
    _: Asking<Nothing>,
) -> Reply<BackupSchedules> {
    Ok(Json(caller.run(async move |client| schedules_of(client, &named(volume, None)).await).await?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewBackupSchedule {
    #[schema(minimum = 60, maximum = 31622400)]
    every_seconds: u64,
    /// How many of its newest backups stay. It deletes its older ones.
    #[schema(minimum = 1, maximum = 1000)]
    keep: u32,
    /// Without this, a change that would delete backups is refused with `not_confirmed`, and the message says how many.
    #[serde(default)]
    may_delete: bool,
}

/// Make or change a schedule of backups
///
/// A new one makes its first backup at once.
#[utoipa::path(put, path = "/v1/volumes/{volume}/backup-schedules/{target}", params(("volume" = Name, Path), ("target" = Name, Path), Guard),
    request_body = NewBackupSchedule, responses((status = 200, description = "All the volume's schedules.", body = BackupSchedules)))]
pub async fn set_backup_schedule(
    caller: Caller,
    At((volume, target)): At<(String, String)>,
    Asking(Guard { id }): Asking<Guard>,
    Body(NewBackupSchedule { every_seconds, keep, may_delete }): Body<NewBackupSchedule>,
) -> Reply<BackupSchedules> {
    let volume = named(volume, id);
    let set = async move |client: &Client| {
        let plan = Some(Plan { every_seconds, keep });
        let new = backups::NewBackupSchedule { target: &target, plan, is_apart: false, may_delete };
        client.set_backup_schedules(std::slice::from_ref(&volume), new).await?;
        schedules_of(client, &volume).await.map_err(AdminError::in_part)
    };
    Ok(Json(caller.run(set).await?))
}

/// Remove a schedule of backups
///
/// Its backups stay.
#[utoipa::path(delete, path = "/v1/volumes/{volume}/backup-schedules/{target}", params(("volume" = Name, Path), ("target" = Name, Path), Guard),
    responses((status = 204, description = "It is gone, or was not there.")))]
pub async fn remove_backup_schedule(
    caller: Caller,
    At((volume, target)): At<(String, String)>,
    Asking(Guard { id }): Asking<Guard>,
) -> Gone {
    let remove =
        async move |client: &Client| client.set_backup_schedule(&named(volume, id), &target, None).await;
    caller.run(remove).await.map(|()| StatusCode::NO_CONTENT)
}
