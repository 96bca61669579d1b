//! Lists, takes and deletes snapshots, and rolls volumes back to them.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use weir_admin::snapshots::{self, Found};
use weir_admin::{Client, RequestId};
use weir_commands::snapshots::is_passing;
use weir_wire::AdminError;

use super::volumes::Volume;
use super::{Gone, Made, Reply, made};
use crate::caller::Caller;
use crate::input::{Asking, At, Body, Holder, Id, Name, Nothing, Unchanged, named, now, window};

#[derive(Serialize, ToSchema)]
pub struct Snapshot {
    /// `VOLUME@NAME`.
    name: String,
    id: String,
    /// 32 hexadecimal digits that no other snapshot has, in any cluster. It is null until the upgrade to 0.4.0 is finished.
    #[schema(required)]
    identity: Option<String>,
    /// The NBD export. It leads to this snapshot or to none, whoever has its name by then.
    export: String,
    volume: String,
    #[schema(required)]
    tenant: Option<String>,
    /// When it was taken, in seconds since 1970.
    created: u64,
    size_bytes: u64,
    stored_bytes: u64,
    /// The data that deleting this snapshot alone would free.
    frees_bytes: u64,
    /// How many volumes have been cloned from it, and still share its data.
    clones: u64,
    /// Who has placed each hold, by its name: `operator`, which includes platforms, or `tenant`.
    holds: BTreeMap<String, String>,
    /// Whether Weir has taken it only as a step of cloning its volume. Nobody needs it once that is over.
    passing: bool,
}

impl From<snapshots::Snapshot> for Snapshot {
    fn from(it: snapshots::Snapshot) -> Self {
        let snapshots::Snapshot {
            name,
            volume,
            tenant,
            created,
            size_bytes,
            stored_bytes,
            frees_bytes,
            clones,
            ..
        } = it;
        Self {
            passing: is_passing(&name),
            name,
            id: it.id.to_string(),
            export: it.export,
            identity: it.identity,
            holds: it.holds,
            volume,
            tenant,
            created,
            size_bytes,
            stored_bytes,
            frees_bytes,
            clones,
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct SnapshotPage {
    items: Vec<Snapshot>,
    /// What to give as `after` for the next page. It is null on the last.
    #[schema(required)]
    next: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    /// Only names that come after this one. Give the `next` of the page before.
    after: Option<String>,
    /// The most items on the page. By default it is 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<u32>,
    /// Only this tenant's snapshots.
    tenant: Option<Holder>,
    /// Only the snapshots of this volume, which must exist.
    volume: Option<Name>,
}

/// List snapshots, in the order of their names
#[utoipa::path(get, path = "/v1/snapshots", params(Listing), responses((status = 200, description = "One page.", body = SnapshotPage)))]
pub async fn list_snapshots(caller: Caller, Asking(listing): Asking<Listing>) -> Reply<SnapshotPage> {
    let Listing { after, limit, tenant, volume } = listing;
    let (window, volume) = (window(after, limit, tenant)?, volume.map(|name| name.0));
    let list = async move |client: &Client| {
        if let Some(volume) = &volume {
            client.volume(&volume.into()).await?;
        }
        client.page_of_snapshots(volume.as_deref().map(|volume| (volume, "")), &window, now()).await
    };
    let page = caller.run(list).await?;
    Ok(Json(SnapshotPage { items: page.items.into_iter().map(Into::into).collect(), next: page.next }))
}

/// Show a snapshot
#[utoipa::path(get, path = "/v1/volumes/{volume}/snapshots/{snapshot}", params(("volume" = Name, Path), ("snapshot" = Name, Path)),
    responses((status = 200, description = "The snapshot.", body = Snapshot)))]
pub async fn get_snapshot(
    caller: Caller,
    At((volume, own)): At<(String, String)>,
    _: Asking<Nothing>,
) -> Reply<Snapshot> {
    Ok(Json(
        caller
            .run(async move |client| client.snapshot(&format!("{volume}@{own}").into(), now()).await)
            .await?
            .into(),
    ))
}

/// Take a snapshot
#[utoipa::path(put, path = "/v1/volumes/{volume}/snapshots/{snapshot}", params(("volume" = Name, Path), ("snapshot" = Name, Path), Unchanged), responses(
    (status = 201, description = "It has been taken.", body = Snapshot),
    (status = 200, description = "The volume had one of that name, which stays as it is.", body = Snapshot),
))]
pub async fn take_snapshot(
    caller: Caller,
    At((volume, own)): At<(String, String)>,
    Asking(seen): Asking<Unchanged>,
) -> Made<Snapshot> {
    made(
        caller
            .run(async move |client| client.ensure_snapshot(&seen.volume(volume), &own, now()).await)
            .await?,
    )
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Deleting {
    /// The snapshot's `id`. With it, a late repeat cannot delete another snapshot that has been given the name.
    id: Option<Id>,
    /// Delete it even if it has clients.
    #[serde(default)]
    force: bool,
}

/// Delete a snapshot
///
/// Its clones are not affected. It is refused while the snapshot has a hold.
#[utoipa::path(delete, path = "/v1/volumes/{volume}/snapshots/{snapshot}", params(("volume" = Name, Path), ("snapshot" = Name, Path), Deleting),
    responses((status = 204, description = "It is gone, or was not there.")))]
pub async fn delete_snapshot(
    caller: Caller,
    At((volume, own)): At<(String, String)>,
    Asking(Deleting { id, force }): Asking<Deleting>,
) -> Gone {
    let snapshot = named(format!("{volume}@{own}"), id);
    let delete = async move |client: &Client| client.ensure_snapshot_deleted(&snapshot, force).await;
    caller.run(delete).await.map(|()| StatusCode::NO_CONTENT)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rollback {
    /// The snapshot's own name, without the volume's.
    snapshot: Name,
    /// The volume's present `id`. A rollback changes it, so a repeat never discards what has been written since.
    volume_id: Id,
    /// Whether a volume that has grown since the snapshot keeps its size. That needs version 12.
    #[serde(default)]
    keep_size: bool,
}

/// Make a volume as it was at a snapshot
///
/// The volume must have no attachment and no client. It gets the snapshot's size, unless you give `keep_size`.
#[utoipa::path(post, path = "/v1/volumes/{volume}/rollback", params(("volume" = Name, Path), Unchanged), request_body = Rollback,
    responses((status = 200, description = "The volume.", body = Volume)))]
pub async fn roll_back(
    caller: Caller,
    At(volume): At<String>,
    Asking(seen): Asking<Unchanged>,
    Body(to): Body<Rollback>,
) -> Reply<Volume> {
    let roll_back = async move |client: &Client| {
        let snapshot = client.snapshot(&format!("{volume}@{}", to.snapshot.0).into(), now()).await?;
        let found = Found { volume_id: to.volume_id.0, ..snapshot.found() };
        let volume = seen.volume(volume);
        client.volume(&volume).await?;
        let request = RequestId(found.volume_id.to_string());
        client.roll_back_if_unchanged(&request, &[found], volume.revisions, to.keep_size).await?;
        client.volume(&volume).await.map_err(AdminError::in_part)
    };
    Ok(Json(caller.run(roll_back).await?.into()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Trial {
    /// The snapshot's own name, without the volume's.
    snapshot: Name,
    /// The key of an attachment that you will end first. Neither it nor its clients count.
    leaving: Option<Name>,
}

/// Ask whether a rollback would be carried out
///
/// It changes nothing, and is refused as the rollback would be just now. Ask it of all of a VM's disks before you roll one back.
#[utoipa::path(get, path = "/v1/volumes/{volume}/rollback", params(("volume" = Name, Path), Trial),
    responses((status = 204, description = "Nothing is in its way.")))]
pub async fn check_roll_back(caller: Caller, At(volume): At<String>, Asking(trial): Asking<Trial>) -> Gone {
    let check = async move |client: &Client| {
        let snapshot = client.snapshot(&format!("{volume}@{}", trial.snapshot.0).into(), now()).await?;
        client.check_roll_back(&snapshot.found(), trial.leaving.map(|key| key.0)).await
    };
    caller.run(check).await.map(|()| StatusCode::NO_CONTENT)
}
