//! Places and releases the holds that keep snapshots from being deleted.

use axum::Json;
use axum::http::StatusCode;
use serde::Deserialize;
use utoipa::IntoParams;
use weir_admin::Client;
use weir_commands::holds::HoldAction;
use weir_wire::AdminError;

use super::snapshots::Snapshot;
use super::{Gone, Reply};
use crate::caller::Caller;
use crate::input::{Asking, At, Id, Name, named, now};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Which {
    /// The snapshot's `id`. With it, the request cannot act on another snapshot that has been given the name.
    id: Option<Id>,
}

/// Hold a snapshot
///
/// Nothing deletes it, or its volume, until all its holds have been released.
#[utoipa::path(put, path = "/v1/volumes/{volume}/snapshots/{snapshot}/holds/{hold}",
    params(("volume" = Name, Path), ("snapshot" = Name, Path), ("hold" = Name, Path), Which),
    responses((status = 200, description = "The snapshot, which has the hold.", body = Snapshot)))]
pub async fn place_hold(
    caller: Caller,
    At((volume, own, hold)): At<(String, String, String)>,
    Asking(Which { id }): Asking<Which>,
) -> Reply<Snapshot> {
    let snapshot = named(format!("{volume}@{own}"), id);
    let place = async move |client: &Client| {
        let found = client.snapshot(&snapshot, now()).await?.found();
        client.change_hold(&[found], &hold, HoldAction::Place).await?;
        client.snapshot(&snapshot, now()).await.map_err(AdminError::in_part)
    };
    Ok(Json(caller.run(place).await?.into()))
}

/// Release a hold
///
/// A tenant's admin cannot release one that an operator or a platform has placed.
#[utoipa::path(delete, path = "/v1/volumes/{volume}/snapshots/{snapshot}/holds/{hold}",
    params(("volume" = Name, Path), ("snapshot" = Name, Path), ("hold" = Name, Path), Which),
    responses((status = 204, description = "The hold is gone, or was not there.")))]
pub async fn release_hold(
    caller: Caller,
    At((volume, own, hold)): At<(String, String, String)>,
    Asking(Which { id }): Asking<Which>,
) -> Gone {
    let snapshot = named(format!("{volume}@{own}"), id);
    let release = async move |client: &Client| {
        let found = client.snapshot(&snapshot, now()).await?.found();
        client.change_hold(&[found], &hold, HoldAction::Release).await
    };
    caller.run(release).await.map(|_| StatusCode::NO_CONTENT)
}
