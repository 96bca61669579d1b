//! Changes a volume's size, caps, policy, tenant, cell and name.

use std::num::{NonZeroU32, NonZeroU64};

use axum::Json;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use weir_admin::caps::CapsChange;
use weir_admin::{Client, Named};
use weir_commands::names::RenameVolume;
use weir_core::CellId;
use weir_wire::types::usage;
use weir_wire::{AdminError, ErrorCode, refusal};

use super::Reply;
use super::volumes::Volume;
use crate::caller::Caller;
use crate::input::{Asking, At, Body, Guard, Holder, Id, Name, Unchanged, named};

/// Makes a change, and returns the volume as it is afterwards.
async fn changed<T>(
    caller: Caller,
    volume: Named,
    change: impl AsyncFnOnce(&Client, &Named) -> weir_admin::Result<T> + Send + 'static,
) -> Reply<Volume> {
    let command = async move |client: &Client| {
        change(client, &volume).await?;
        client.volume(&volume).await.map_err(AdminError::in_part)
    };
    Ok(Json(caller.run(command).await?.into()))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSize {
    /// A multiple of 512, up to 64 TiB.
    #[schema(minimum = 512, maximum = 70368744177664u64, multiple_of = 512)]
    size_bytes: u64,
}

/// Grow a volume
///
/// It returns once every gateway that serves the volume has the new size.
#[utoipa::path(put, path = "/v1/volumes/{volume}/size", params(("volume" = Name, Path), Unchanged), request_body = NewSize, responses((status = 200, description = "The volume.", body = Volume)))]
pub async fn grow_volume(
    caller: Caller,
    At(name): At<String>,
    Asking(seen): Asking<Unchanged>,
    Body(new): Body<NewSize>,
) -> Reply<Volume> {
    Ok(Json(
        caller
            .run(async move |client| client.grow_for_clients(&seen.volume(name), new.size_bytes).await)
            .await?
            .into(),
    ))
}

/// Limits on all of a volume's clients together. One that is null or left out is lifted.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Caps {
    #[schema(value_type = Option<u64>, minimum = 1)]
    ops_per_second: Option<NonZeroU64>,
    #[schema(value_type = Option<u64>, minimum = 1)]
    bytes_per_second: Option<NonZeroU64>,
    /// What goes unused is saved, up to this many seconds' worth, and may be spent at any speed.
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 86400)]
    burst_seconds: Option<NonZeroU32>,
}

impl From<usage::Caps> for Caps {
    fn from(caps: usage::Caps) -> Self {
        Self {
            ops_per_second: caps.ops_per_second,
            bytes_per_second: caps.bytes_per_second,
            burst_seconds: caps.burst_seconds.get().copied(),
        }
    }
}

impl From<Caps> for CapsChange {
    fn from(caps: Caps) -> Self {
        Self {
            ops_per_second: Some(caps.ops_per_second),
            bytes_per_second: Some(caps.bytes_per_second),
            burst_seconds: Some(caps.burst_seconds),
        }
    }
}

/// Replace a volume's caps
#[utoipa::path(put, path = "/v1/volumes/{volume}/caps", params(("volume" = Name, Path), Unchanged), request_body = Caps, responses((status = 200, description = "The volume.", body = Volume)))]
pub async fn cap_volume(
    caller: Caller,
    At(name): At<String>,
    Asking(seen): Asking<Unchanged>,
    Body(new): Body<Caps>,
) -> Reply<Volume> {
    changed(caller, seen.volume(name), async |client, volume| client.cap_volume(volume, new.into()).await)
        .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewPolicy {
    #[schema(minimum = 2, maximum = 3)]
    copies: u8,
    /// By default it is `4+2` after 3 copies, and `4+1` after 2.
    #[schema(pattern = "^(none|[0-9]+[+][0-9]+)$")]
    stripe: Option<String>,
}

/// Give a volume other copies or another stripe
///
/// It returns once new writes have the policy. The data is converted in the background.
#[utoipa::path(put, path = "/v1/volumes/{volume}/policy", params(("volume" = Name, Path), Unchanged), request_body = NewPolicy, responses((status = 200, description = "The volume.", body = Volume)))]
pub async fn set_policy(
    caller: Caller,
    At(name): At<String>,
    Asking(seen): Asking<Unchanged>,
    Body(new): Body<NewPolicy>,
) -> Reply<Volume> {
    let policy = weir_admin::volumes::policy_of(new.copies, new.stripe.as_deref())?;
    let stripe = policy.stripe().map_or("none".into(), |stripe| stripe.to_string());
    let change = async move |client: &Client, volume: &Named| {
        client.change_policy(volume, Some(new.copies), Some(&stripe), None).await
    };
    changed(caller, seen.volume(name), change).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewCompression {
    compress: bool,
}

/// Turn compression on or off for a volume and its snapshots
///
/// It holds for the data that goes cold from now on.
#[utoipa::path(put, path = "/v1/volumes/{volume}/compression", params(("volume" = Name, Path), Unchanged), request_body = NewCompression, responses((status = 200, description = "The volume.", body = Volume)))]
pub async fn set_compression(
    caller: Caller,
    At(name): At<String>,
    Asking(seen): Asking<Unchanged>,
    Body(new): Body<NewCompression>,
) -> Reply<Volume> {
    changed(caller, seen.volume(name), async move |client, volume| {
        client.set_compression(volume, new.compress).await
    })
    .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewFlash {
    flash: super::volumes::Flash,
}

/// Keep all of a volume on flash, only what is read most, or nothing
///
/// The volume's `flash_left_bytes` falls to zero as that is done. If the cell has too little flash, the code is `no_flash`.
#[utoipa::path(put, path = "/v1/volumes/{volume}/flash", params(("volume" = Name, Path), Unchanged), request_body = NewFlash, responses((status = 200, description = "The volume.", body = Volume)))]
pub async fn set_flash(
    caller: Caller,
    At(name): At<String>,
    Asking(seen): Asking<Unchanged>,
    Body(new): Body<NewFlash>,
) -> Reply<Volume> {
    changed(caller, seen.volume(name), async move |client, volume| {
        client.set_flash_class(volume, new.flash.into()).await
    })
    .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewTenant {
    /// With null, the volume belongs to no tenant.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    tenant: Option<Holder>,
}

/// Give a volume and its snapshots to another tenant
///
/// It returns once the old tenant's clients have been disconnected. A tenant's volume must be detached first.
#[utoipa::path(put, path = "/v1/volumes/{volume}/tenant", params(("volume" = Name, Path), Unchanged), request_body = NewTenant, responses((status = 200, description = "The volume.", body = Volume)))]
pub async fn set_tenant(
    caller: Caller,
    At(name): At<String>,
    Asking(seen): Asking<Unchanged>,
    Body(new): Body<NewTenant>,
) -> Reply<Volume> {
    let tenant = new.tenant.map(|name| name.0);
    changed(caller, seen.volume(name), async |client, volume| client.set_tenant(volume, tenant).await).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewCell {
    cell: u16,
}

/// Move a volume that has no client to another cell
///
/// It returns at once. Until the move has ended, `closed_for` is `leaving`, and the volume takes no clients. Then `cell` shows whether
/// it has moved, and if so it has a new `id` and `lasting_id`. Naming the cell that it is leaving calls the move off.
#[utoipa::path(put, path = "/v1/volumes/{volume}/cell", params(("volume" = Name, Path), Guard), request_body = NewCell, responses((status = 200, description = "The volume.", body = Volume)))]
pub async fn move_volume(
    caller: Caller,
    At(name): At<String>,
    Asking(Guard { id }): Asking<Guard>,
    Body(NewCell { cell }): Body<NewCell>,
) -> Reply<Volume> {
    let order = async move |client: &Client, volume: &Named| client.move_volume(volume, CellId(cell)).await;
    changed(caller, named(name, id), order).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Renaming {
    name: Name,
    /// By this a repeat knows the volume under its new name.
    lasting_id: Id,
    /// Renames it even if a client has opened it by its name alone, or it has a mirror or a backup schedule. A name that
    /// a client knows is then held.
    #[serde(default)]
    force: bool,
}

/// Rename a volume and its snapshots
///
/// Its clients go on, and its attachments stay valid.
#[utoipa::path(post, path = "/v1/volumes/{volume}/rename", params(("volume" = Name, Path), Unchanged), request_body = Renaming,
    responses((status = 200, description = "The volume.", body = Volume)))]
pub async fn rename_volume(
    caller: Caller,
    At(old): At<String>,
    Asking(seen): Asking<Unchanged>,
    Body(new): Body<Renaming>,
) -> Reply<Volume> {
    let caller = caller.renaming_to(new.name.0.clone());
    let rename = async move |client: &Client| {
        client.check_may::<RenameVolume>()?;
        if seen.id.is_some_and(|id| id.0 != new.lasting_id.0) {
            return Err(refusal!(InvalidRequest, "id and lasting_id differ"));
        }
        let seen = Unchanged { id: Some(new.lasting_id), ..seen };
        let force = new.force;
        let [old, new] = [old, new.name.0].map(|name| seen.volume(name));
        if old.name == new.name {
            client.reaffirm_settings(&old).await?;
        }
        let force = force || old.name == new.name;
        let renamed = client.rename_volume(&client.new_request(), &old, &new.name, force).await;
        match (client.volume(&new).await, renamed) {
            (Ok(volume), _) => Ok(volume),
            // Another try may have been given the name, which its cell has yet to hear of.
            (Err(why), Err(refusal))
                if (why.code, refusal.code) == (ErrorCode::NoSuchVolume, ErrorCode::NameTaken) =>
            {
                Err(refusal!(Busy, "the name '{}' is being given or freed", new.name).volume(&new.name))
            }
            (Err(why), Err(refusal)) if !why.class.is_worth_retrying() => Err(refusal),
            (Err(why), _) => Err(why.in_part()),
        }
    };
    Ok(Json(caller.run(rename).await?.into()))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reservation {
    /// It is at most the volume's size. With zero the volume has no reservation.
    reserved_bytes: u64,
}

/// Replace a volume's reservation
///
/// The volume can then still write when others have filled the cell. What its snapshots keep does not count against it.
#[utoipa::path(put, path = "/v1/volumes/{volume}/reservation", params(("volume" = Name, Path), Unchanged), request_body = Reservation, responses((status = 200, description = "The volume.", body = Volume)))]
pub async fn reserve_space(
    caller: Caller,
    At(name): At<String>,
    Asking(seen): Asking<Unchanged>,
    Body(Reservation { reserved_bytes }): Body<Reservation>,
) -> Reply<Volume> {
    changed(caller, seen.volume(name), async move |client, volume| {
        client.reserve_space(volume, reserved_bytes).await
    })
    .await
}
