//! Mirrors. Remotes are added on the command line.

use axum::Json;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use weir_admin::mirrors::{NewMirror as Order, role_of};
use weir_admin::{Client, RequestId};
use weir_commands::mirrors::{MirrorChange, MirrorId, MirrorReport, Wish, check_group};
use weir_core::CellId;
use weir_wire::{AdminError, refusal};

use super::{Gone, Made, Reply};
use crate::caller::{Caller, Further};
use crate::input::{Asking, At, Body, Name, Nothing};

/// Volumes that are taken together, and kept at two sites. Both sites know it by the same `id`.
#[derive(Serialize, ToSchema)]
pub struct Mirror {
    id: String,
    /// One of `primary`, `demoted`, `standby` and `unsure`. Only a primary's volumes take clients.
    role: String,
    #[schema(required)]
    remote: Option<String>,
    rpo_seconds: u32,
    /// The age of the newest state that both sites have. It is null before the first, and while a standby has lost blocks or has
    /// another name than its source.
    #[schema(required)]
    lag_seconds: Option<f64>,
    overdue: bool,
    /// What holds it up, or needs an operator.
    #[schema(required)]
    trouble: Option<String>,
    volumes: Vec<MirroredVolume>,
}

#[derive(Serialize, ToSchema)]
pub struct MirroredVolume {
    name: String,
    /// What this site has fetched for it, since the creation or the failback.
    shipped_bytes: u64,
    /// The newest of the mirror's snapshots here. A clone of it is a drill.
    #[schema(required)]
    snapshot: Option<String>,
}

impl From<MirrorReport> for Mirror {
    fn from(
        MirrorReport { id, part, remote, rpo_seconds, lag_seconds, is_overdue, trouble, volumes, .. }: MirrorReport,
    ) -> Self {
        let volumes = volumes.into_iter().map(|it| MirroredVolume {
            name: it.name,
            shipped_bytes: it.shipped_bytes,
            snapshot: it.snapshot,
        });
        let (id, role, volumes) = (id.to_string(), role_of(part).into(), volumes.collect());
        Self { id, role, remote, rpo_seconds, lag_seconds, overdue: is_overdue, trouble, volumes }
    }
}

#[derive(Serialize, ToSchema)]
pub struct Mirrors {
    items: Vec<Mirror>,
}

/// Only one spelling is taken, since the path also names the subject of the request's tag.
fn mirror_id(text: &str) -> Result<MirrorId, AdminError> {
    let id = text.parse().ok().filter(|id: &MirrorId| id.to_string() == text);
    id.ok_or_else(|| refusal!(NoSuchMirror, "there is no mirror {text}"))
}

/// A malformed identifier is refused by the command itself.
fn changing_mirror(caller: Caller, id: &str) -> Caller {
    caller.also_changing(mirror_id(id).map_or(Further::Volumes(Vec::new()), Further::OfMirror))
}

/// List the mirrors
#[utoipa::path(get, path = "/v1/mirrors", responses((status = 200, description = "All of them.", body = Mirrors)))]
pub async fn list_mirrors(caller: Caller, _: Asking<Nothing>) -> Reply<Mirrors> {
    let list = async |client: &Client| {
        let all = client.list_mirrors().await?;
        all.left_out.map_or(Ok(all.items), Err)
    };
    Ok(Json(Mirrors { items: caller.run(list).await?.into_iter().map(Into::into).collect() }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewMirror {
    remote: Name,
    #[schema(minimum = 5, maximum = 604800)]
    rpo_seconds: u32,
    /// The other disks of the same VM.
    #[serde(default)]
    #[schema(max_items = 63)]
    together_with: Vec<Name>,
    /// By default it is the cell with the most room.
    #[schema(maximum = 65535)]
    cell: Option<u16>,
}

/// Mirror another site's volume here
///
/// This makes standbys of the same names. `request` is a name of the caller's choice. A repeat with the same one finds the same mirror.
#[utoipa::path(put, path = "/v1/volumes/{volume}/mirrors/{request}", params(("volume" = Name, Path), ("request" = Name, Path)),
    request_body = NewMirror, responses((status = 202, description = "Its first copy has been started.", body = Mirror)))]
pub async fn create_mirror(
    caller: Caller,
    At((volume, request)): At<(String, String)>,
    _: Asking<Nothing>,
    Body(NewMirror { remote, rpo_seconds, together_with, cell }): Body<NewMirror>,
) -> Made<Mirror> {
    let names = Vec::from_iter([volume].into_iter().chain(together_with.into_iter().map(|it| it.0)));
    // Each name takes a turn, so their number is checked first.
    let further = if check_group(&names).is_ok() { names.clone() } else { Vec::new() };
    let caller = caller.also_changing(Further::Volumes(further));
    let order =
        Order { names, remote: remote.0, rpo_seconds, policy: None, flash: None, cell: cell.map(CellId) };
    let made = caller.run(async move |client| client.create_mirror(&RequestId(request), order).await).await?;
    Ok((StatusCode::ACCEPTED, Json(made.into())))
}

/// Show a mirror
#[utoipa::path(get, path = "/v1/mirrors/{mirror}", params(("mirror" = Name, Path)),
    responses((status = 200, description = "As it is now.", body = Mirror)))]
pub async fn get_mirror(caller: Caller, At(id): At<String>, _: Asking<Nothing>) -> Reply<Mirror> {
    Ok(Json(caller.run(async move |client| client.mirror(mirror_id(&id)?).await).await?.into()))
}

/// End a mirror at this site
///
/// Its volumes become ordinary ones. A standby holds the newest state that has wholly arrived. It is refused unless the other site
/// says that it takes writes: promote the standby first, if need be with force.
#[utoipa::path(delete, path = "/v1/mirrors/{mirror}", params(("mirror" = Name, Path)),
    responses((status = 204, description = "It is gone, or was not there.")))]
pub async fn end_mirror(caller: Caller, At(id): At<String>, _: Asking<Nothing>) -> Gone {
    let caller = changing_mirror(caller, &id);
    let end =
        async move |client: &Client| client.change_mirror(mirror_id(&id)?, MirrorChange::End, None).await;
    caller.run(end).await.map(|()| StatusCode::NO_CONTENT)
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MirrorRole {
    Primary,
    Demoted,
    Standby,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRole {
    role: MirrorRole,
    /// Only for `primary`. It goes on from the newest state that has wholly arrived, and asks the other site nothing.
    #[serde(default)]
    force: bool,
}

/// Demote, promote or fail back
///
/// `demoted` ends all writing here. `primary` first fetches all that the demoted site has. `standby` is the failback after the other
/// site's forced promotion, and keeps the unsent writes as snapshots. A repeat goes on where an interrupted request has stopped.
#[utoipa::path(put, path = "/v1/mirrors/{mirror}/role", params(("mirror" = Name, Path)),
    request_body = NewRole, responses((status = 200, description = "The change is whole.", body = Mirror)))]
pub async fn set_mirror_role(
    caller: Caller,
    At(id): At<String>,
    _: Asking<Nothing>,
    Body(NewRole { role, force }): Body<NewRole>,
) -> Reply<Mirror> {
    let caller = changing_mirror(caller, &id);
    let set = async move |client: &Client| {
        let change = match (role, force) {
            (MirrorRole::Primary, true) => MirrorChange::Force,
            (_, true) => return Err(refusal!(InvalidRequest, "only a promotion can be forced")),
            (MirrorRole::Primary, _) => MirrorChange::Wish(Wish::Promote),
            (MirrorRole::Demoted, _) => MirrorChange::Demote,
            (MirrorRole::Standby, _) => MirrorChange::Wish(Wish::FailBack),
        };
        client.change_mirror(mirror_id(&id)?, change, None).await?;
        client.mirror(mirror_id(&id)?).await.map_err(AdminError::in_part)
    };
    Ok(Json(caller.run(set).await?.into()))
}
