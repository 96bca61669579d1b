//! Lists, makes and deletes volumes.

use axum::Json;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use weir_admin::ensure::WantedClone;
use weir_admin::volumes;
use weir_admin::volumes::{Create, policy_of};
use weir_core::CellId;
use weir_core::FlashClass;
use weir_wire::refusal;

use super::attachments::Attachment;
use super::settings::Caps;
use super::{Gone, Made, Reply, made};
use crate::caller::Caller;
use crate::input::{Asking, At, Body, Guard, Holder, Id, Name, Nothing, Unchanged, named, now, window};

#[derive(Serialize, ToSchema)]
pub struct Volume {
    name: String,
    /// A rollback changes this.
    id: String,
    /// This stays for as long as the volume does, and no other volume gets it.
    lasting_id: String,
    /// The NBD export without an attachment. It leads to this volume or to none, whoever has its name by then.
    export: String,
    cell: u16,
    size_bytes: u64,
    /// The size of the blocks that it held at its last checkpoint.
    stored_bytes: u64,
    copies: u8,
    /// What its data becomes once it is cold, such as `4+2`. It is null if the data stays as copies.
    #[schema(required)]
    stripe: Option<String>,
    /// Whether its data is compressed as it goes cold.
    compress: bool,
    /// What compression saves of the data that it and its snapshots keep, before redundancy.
    saved_bytes: u64,
    flash: Flash,
    /// What the nodes have cached of it and its snapshots.
    flash_bytes: u64,
    /// About how much has yet to be brought to flash, or taken off it, for its class.
    flash_left_bytes: u64,
    /// Whether several attachments may write at once.
    shared: bool,
    #[schema(required)]
    tenant: Option<String>,
    caps: Caps,
    /// Its own caps, and its tenant's default for each that it lacks.
    caps_in_force: Caps,
    /// Room is kept for it to hold this much besides what its snapshots keep.
    reserved_bytes: u64,
    /// The snapshot that it was cloned from, which may have been deleted since.
    #[schema(required)]
    origin: Option<String>,
    /// How many snapshots it has.
    snapshots: u64,
    /// Why nobody can use it: `restore` until that is whole, `mirror` while this site is not the primary, or `leaving` while it moves.
    /// `arriving` and `template` mark the volumes that moves make for themselves.
    #[schema(required)]
    closed_for: Option<String>,
    /// Whether an instant restore or an import has yet to fetch some of it. It takes no snapshot until then.
    hydrating: bool,
    attachments: Vec<Attachment>,
    /// This rises with each change that is made to the attachments, and with each detach.
    attachments_revision: u64,
    /// This rises with each change to its settings or its name, and may rise at other times.
    settings_revision: u64,
}

/// Whether all of a volume is kept on flash, only what is read most, or nothing.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Flash {
    Always,
    Auto,
    Never,
}

impl From<FlashClass> for Flash {
    fn from(class: FlashClass) -> Self {
        match class {
            FlashClass::Always => Self::Always,
            FlashClass::Auto => Self::Auto,
            FlashClass::Never => Self::Never,
        }
    }
}

impl From<Flash> for FlashClass {
    fn from(flash: Flash) -> Self {
        match flash {
            Flash::Always => Self::Always,
            Flash::Auto => Self::Auto,
            Flash::Never => Self::Never,
        }
    }
}

impl From<volumes::Volume> for Volume {
    fn from(it: volumes::Volume) -> Self {
        Self {
            attachments: it.attachments().cloned().map(Into::into).collect(),
            name: it.name,
            id: it.id.to_string(),
            lasting_id: it.lasting_id.to_string(),
            export: it.export.clone(),
            cell: it.cell.0,
            size_bytes: it.size_bytes,
            stored_bytes: it.stored_bytes,
            copies: it.copies,
            stripe: it.stripe,
            compress: it.compress,
            saved_bytes: it.compression.saved_bytes,
            flash: it.flash.into(),
            flash_bytes: it.flash_bytes,
            flash_left_bytes: it.flash_left_bytes,
            shared: it.shared,
            tenant: it.tenant,
            caps: it.caps.into(),
            caps_in_force: it.caps_in_force.into(),
            reserved_bytes: it.reserved_bytes,
            origin: it.origin,
            snapshots: it.snapshots,
            hydrating: it.hydrating,
            closed_for: it.closed_for.map(|it| it.name().into()),
            attachments_revision: it.attachments_revision,
            settings_revision: it.settings_revision,
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct VolumePage {
    items: Vec<Volume>,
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
    /// Only this tenant's volumes.
    tenant: Option<Holder>,
}

/// List volumes, in the order of their names
///
/// It fails while a cell does not answer.
#[utoipa::path(get, path = "/v1/volumes", params(Listing), responses((status = 200, description = "One page.", body = VolumePage)))]
pub async fn list_volumes(
    caller: Caller,
    Asking(Listing { after, limit, tenant }): Asking<Listing>,
) -> Reply<VolumePage> {
    let window = window(after, limit, tenant)?;
    let page = caller.run(async move |client| client.page_of_volumes(&window).await).await?;
    Ok(Json(VolumePage { items: page.items.into_iter().map(Into::into).collect(), next: page.next }))
}

/// Show a volume
#[utoipa::path(get, path = "/v1/volumes/{volume}", params(("volume" = Name, Path), Guard), responses((status = 200, description = "The volume.", body = Volume)))]
pub async fn get_volume(
    caller: Caller,
    At(name): At<String>,
    Asking(Guard { id }): Asking<Guard>,
) -> Reply<Volume> {
    Ok(Json(caller.run(async move |client| client.volume(&named(name, id)).await).await?.into()))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewVolume {
    /// A multiple of 512, up to 64 TiB. A clone needs none, and is never smaller than its source.
    #[schema(minimum = 512, maximum = 70368744177664u64, multiple_of = 512)]
    size_bytes: Option<u64>,
    /// What to clone: a snapshot as `VOLUME@NAME`, or a volume as it is now. A clone has the copies, the stripe, the
    /// compression and the cell of its source.
    #[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9._-]*(@[A-Za-z0-9][A-Za-z0-9._-]*)?$")]
    source: Option<String>,
    /// By default it is 3.
    #[schema(minimum = 2, maximum = 3)]
    copies: Option<u8>,
    /// By default it is `4+2` after 3 copies, and `4+1` after 2.
    #[schema(pattern = "^(none|[0-9]+[+][0-9]+)$")]
    stripe: Option<String>,
    /// Whether its data is compressed as it goes cold. By default it is.
    compress: Option<bool>,
    /// By default it is `auto`. So is that of a clone, unless its source has `never`.
    flash: Option<Flash>,
    /// Whether several attachments may write at once. It cannot be changed later.
    #[serde(default)]
    shared: bool,
    /// By default it is the tenant of the caller or of the source, or none.
    tenant: Option<Holder>,
    /// By default it is the cell with the most room.
    cell: Option<u16>,
    /// Whether a clone only keeps its source's contents, and will get no client. A cell that is being drained takes such a clone,
    /// and moves it on. That needs version 12.
    #[serde(default)]
    idle: bool,
}

/// Create a volume, empty or as a clone
///
/// If the name has a volume that is not like this one, the code is `name_taken`.
#[utoipa::path(put, path = "/v1/volumes/{volume}", params(("volume" = Name, Path)), request_body = NewVolume, responses(
    (status = 201, description = "It has been made.", body = Volume),
    (status = 200, description = "It was there already.", body = Volume),
))]
pub async fn create_volume(
    caller: Caller,
    At(name): At<String>,
    _: Asking<Nothing>,
    Body(new): Body<NewVolume>,
) -> Made<Volume> {
    let NewVolume { size_bytes, source, copies, stripe, compress, flash, shared, tenant, cell, idle } = new;
    let tenant = tenant.map(|name| name.0).or(caller.tenant());
    let caller = caller.cloning(source.clone());
    let create = async move |client: &weir_admin::Client| match (source, size_bytes) {
        (Some(_), _)
            if copies.is_some()
                || stripe.is_some()
                || compress.is_some()
                || flash.is_some()
                || cell.is_some() =>
        {
            Err(refusal!(InvalidRequest, "a clone has the policy and the cell of its source"))
        }
        (Some(source), _) => {
            let wanted = WantedClone { name, source, size_bytes, shared, tenant, is_idle: idle };
            client.ensure_clone(wanted, now()).await
        }
        (None, _) if idle => Err(refusal!(InvalidRequest, "only a clone can be idle")),
        (None, Some(size_bytes)) => {
            let (policy, cell) = (policy_of(copies.unwrap_or(3), stripe.as_deref())?, cell.map(CellId));
            let compresses = compress.unwrap_or(true);
            client
                .ensure_volume(Create {
                    names: vec![name],
                    size_bytes,
                    policy,
                    compresses,
                    flash: flash.map_or(FlashClass::Auto, Into::into),
                    shared,
                    tenant,
                    cell,
                })
                .await
        }
        (None, None) => Err(refusal!(InvalidRequest, "a volume needs size_bytes or a source")),
    };
    made(caller.run(create).await?)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Deleting {
    /// The volume's `lasting_id`. With it, a late repeat cannot delete another volume that has been given the name.
    id: Option<Id>,
    /// The volume's `attachments_revision`. With it, a late request cannot delete a volume that has been attached since.
    revision: Option<u64>,
    /// The volume's `settings_revision`. With it, a late request cannot delete a volume that has been changed since.
    settings_revision: Option<u64>,
    /// Delete its snapshots too. They cannot be brought back. Its clones are not affected.
    #[serde(default)]
    with_snapshots: bool,
    /// Delete it even if it is attached or has clients.
    #[serde(default)]
    force: bool,
    /// Free its space now. Otherwise an operator can bring it back for a while, by default a day.
    #[serde(default)]
    purge: bool,
}

/// Delete a volume
#[utoipa::path(delete, path = "/v1/volumes/{volume}", params(("volume" = Name, Path), Deleting), responses((status = 204, description = "It is gone, or was not there.")))]
pub async fn delete_volume(caller: Caller, At(name): At<String>, Asking(how): Asking<Deleting>) -> Gone {
    let Deleting { id, revision, settings_revision, with_snapshots, force, purge } = how;
    let volume = Unchanged { id, revision, settings_revision }.volume(name);
    caller
        .run(async move |client| client.ensure_deleted(&volume, with_snapshots, force, purge).await)
        .await?;
    Ok(StatusCode::NO_CONTENT)
}
