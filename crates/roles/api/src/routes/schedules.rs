//! Sets, lists and removes a volume's schedules of snapshots.

use axum::Json;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use weir_admin::{Client, Named, snapshots};
use weir_commands::schedules::Plan;
use weir_wire::AdminError;

use super::{Gone, Reply};
use crate::caller::Caller;
use crate::input::{Asking, At, Body, Id, Name, Nothing, named};

#[derive(Serialize, ToSchema)]
pub struct Schedule {
    name: String,
    every_seconds: u64,
    keep: u32,
    /// It is below zero while the next snapshot is late.
    due_in_seconds: i64,
    /// Why the last try failed, if it did.
    #[schema(required)]
    failure: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Schedules {
    items: Vec<Schedule>,
}

async fn schedules_of(client: &Client, volume: &Named) -> weir_admin::Result<Schedules> {
    let show = |snapshots::Schedule { name, every_seconds, keep, due_in_seconds, failure, .. }| Schedule {
        name,
        every_seconds,
        keep,
        due_in_seconds,
        failure,
    };
    Ok(Schedules { items: client.schedules_of(volume).await?.into_iter().map(show).collect() })
}

/// List a volume's schedules of snapshots
#[utoipa::path(get, path = "/v1/volumes/{volume}/schedules", params(("volume" = Name, Path)),
    responses((status = 200, description = "All of them.", body = Schedules)))]
pub async fn list_schedules(caller: Caller, At(volume): At<String>, _: Asking<Nothing>) -> Reply<Schedules> {
    Ok(Json(caller.run(async move |client| schedules_of(client, &named(volume, None)).await).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Which {
    /// The volume's `lasting_id`. With it, the request cannot act on another volume that has been given the name.
    id: Option<Id>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSchedule {
    #[schema(minimum = 60, maximum = 31622400)]
    every_seconds: u64,
    /// How many of its newest snapshots stay. Its older ones are deleted, unless they are held or in use.
    #[schema(minimum = 1, maximum = 1000)]
    keep: u32,
    /// Without this, a change that would delete snapshots is refused with `not_confirmed`, and the message says how many.
    #[serde(default)]
    may_delete: bool,
}

/// Make or change a schedule of snapshots
///
/// A new one takes its first snapshot at once. Its name has at most 64 characters.
#[utoipa::path(put, path = "/v1/volumes/{volume}/schedules/{schedule}", params(("volume" = Name, Path), ("schedule" = Name, Path), Which),
    request_body = NewSchedule, responses((status = 200, description = "All the volume's schedules.", body = Schedules)))]
pub async fn set_schedule(
    caller: Caller,
    At((volume, name)): At<(String, String)>,
    Asking(Which { id }): Asking<Which>,
    Body(NewSchedule { every_seconds, keep, may_delete }): Body<NewSchedule>,
) -> Reply<Schedules> {
    let volume = named(volume, id);
    let set = async move |client: &Client| {
        client.replace_schedule(&volume, &name, Some(Plan { every_seconds, keep }), may_delete).await?;
        schedules_of(client, &volume).await.map_err(AdminError::in_part)
    };
    Ok(Json(caller.run(set).await?))
}

/// Remove a schedule
///
/// Its snapshots stay.
#[utoipa::path(delete, path = "/v1/volumes/{volume}/schedules/{schedule}", params(("volume" = Name, Path), ("schedule" = Name, Path), Which),
    responses((status = 204, description = "It is gone, or was not there.")))]
pub async fn remove_schedule(
    caller: Caller,
    At((volume, name)): At<(String, String)>,
    Asking(Which { id }): Asking<Which>,
) -> Gone {
    let remove = async move |client: &Client| client.set_schedule(&named(volume, id), &name, None).await;
    caller.run(remove).await.map(|()| StatusCode::NO_CONTENT)
}
