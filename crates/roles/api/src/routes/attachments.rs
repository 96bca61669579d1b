//! Gives a volume to a host, and takes it back.

use std::net::IpAddr;

use axum::Json;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use weir_admin::volumes::{self, Attach, Detach, Ending};
use weir_admin::{Client, Named};
use weir_commands::volumes::AttachMode;
use weir_core::compat::Added;
use weir_wire::types::nvme_hosts;
use weir_wire::types::writers::{AttachmentId, MadeFor};
use weir_wire::{ErrorCode, refusal};

use super::{Gone, Made, Reply, made};
use crate::caller::Caller;
use crate::input::{Asking, At, Body, Guard, Holder, Id, Name, named};

#[derive(Serialize, ToSchema)]
pub struct Attachment {
    /// It is null for one that has been made on the command line.
    #[schema(required)]
    key: Option<String>,
    /// The name in the credentials of the hypervisor that may open it.
    hypervisor: String,
    /// The one that clients should prefer comes first.
    gateways: Vec<String>,
    /// It is null for a caller that may not change attachments.
    #[schema(required)]
    nbd: Option<NbdTarget>,
    /// It is null for such a caller too, and if the gateways served no NVMe/TCP when the attachment was made.
    #[schema(required)]
    nvme: Option<NvmeTarget>,
}

#[derive(Serialize, ToSchema)]
pub struct NbdTarget {
    /// It leads to the first gateway.
    uri: String,
    export: String,
}

#[derive(Serialize, ToSchema)]
pub struct NvmeTarget {
    /// This is a secret unless there is a `tls_key` or a `secret_nqn`: whoever knows it, and is on a trusted network, can read and write the volume.
    nqn: String,
    /// If this secret is not null, a host must connect to it instead of `nqn`. The host then lists the subsystem as `nqn`.
    #[schema(required)]
    secret_nqn: Option<String>,
    /// The UUID of the subsystem's only namespace.
    uuid: String,
    /// There is a `HOST:PORT` for each gateway.
    portals: Vec<String>,
    /// If this secret is not null, a host must use TLS with it. It is in the format that `nvme check-tls-key` takes.
    #[schema(required)]
    tls_key: Option<String>,
    /// The one host that may connect. What is not known of it yet is taken from the first that does.
    host: NvmeHost,
}

/// An NVMe host. No two have the same NQN, identifier and address.
#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NvmeHost {
    /// Linux has it in `/etc/nvme/hostnqn`.
    nqn: Option<String>,
    /// Its host identifier, which is a UUID. Linux has it in `/etc/nvme/hostid`.
    id: Option<String>,
    /// The IP addresses from which it connects. If none is given at the attach, it can use only the first from which it connects.
    #[schema(value_type = Vec<String>, max_items = 8)]
    addresses: Vec<IpAddr>,
}

impl From<volumes::Attachment> for Attachment {
    fn from(it: volumes::Attachment) -> Self {
        let volumes::Attachment { key, hypervisor, gateway, standbys, uri, export, nvme, .. } = it;
        let nvme = nvme.map(|it| NvmeTarget {
            nqn: it.nqn,
            secret_nqn: it.secret_nqn,
            uuid: it.uuid,
            portals: it.portals,
            tls_key: it.tls_key.map(|key| key.reveal()),
            host: NvmeHost { nqn: it.host_nqn, id: it.host_id, addresses: it.host_addresses },
        });
        let nbd = export.map(|export| NbdTarget { uri, export });
        Self { key, hypervisor, gateways: [vec![gateway], standbys].concat(), nbd, nvme }
    }
}

/// Show an attachment
#[utoipa::path(get, path = "/v1/volumes/{volume}/attachments/{key}", params(("volume" = Name, Path), ("key" = Name, Path, description = "The caller's own name for the attachment, such as that of a host."), Guard),
    responses((status = 200, description = "The attachment.", body = Attachment)))]
pub async fn get_attachment(
    caller: Caller,
    At((name, key)): At<(String, String)>,
    Asking(Guard { id }): Asking<Guard>,
) -> Reply<Attachment> {
    let volume = caller.run(async move |client| client.volume(&named(name, id)).await).await?;
    let found = volume.attachments().find(|it| it.key.as_ref() == Some(&key)).cloned();
    let missing =
        || refusal!(NoSuchAttachment, "'{}' has no attachment '{key}'", volume.name).volume(&volume.name);
    Ok(Json(found.ok_or_else(missing)?.into()))
}

/// What becomes of the attachments that a volume has already. With `exclusive` there must be none, unless the volume is
/// shared. With `migrate` they end at the first write of the new one. With `force` they end now.
#[derive(Default, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    #[default]
    Exclusive,
    Migrate,
    Force,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewAttachment {
    /// The gateways through which it may be used. Clients prefer the first.
    #[schema(min_items = 1, max_items = 4)]
    gateways: Vec<Name>,
    /// The name in the credentials of the hypervisor that may open it. By default it is that of the first gateway.
    hypervisor: Option<Holder>,
    #[serde(default)]
    mode: Mode,
    /// Whether NVMe/TCP is to serve it only over TLS, with a key of its own. That is so anyway if one of the gateways trusts no network.
    #[serde(default)]
    nvme_tls: bool,
    /// Whether it gets a `secret_nqn`, unless it gets a key. Ask for that if the host has users or containers that you do not trust,
    /// since Linux shows them `nqn`. It needs version 12.
    #[serde(default)]
    nvme_password: bool,
    /// The NVMe host that it is for. That needs version 11. Whatever is left out is taken from the first host that connects.
    host: Option<NvmeHost>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Seen {
    /// The volume's `lasting_id`. With it, a late repeat cannot act on another volume that has been given the name.
    id: Option<Id>,
    /// The volume's `attachments_revision`. With it, a late repeat cannot undo a change that has been made since.
    revision: Option<u64>,
}

/// Attach a volume
///
/// It returns once the attachments that it ends can write no more.
#[utoipa::path(put, path = "/v1/volumes/{volume}/attachments/{key}", params(("volume" = Name, Path), ("key" = Name, Path, description = "The caller's own name for the attachment, such as that of a host."), Seen), request_body = NewAttachment, responses(
    (status = 201, description = "It has been made.", body = Attachment),
    (status = 200, description = "It was there already.", body = Attachment),
))]
pub async fn attach(
    caller: Caller,
    At((name, key)): At<(String, String)>,
    Asking(Seen { id, revision }): Asking<Seen>,
    Body(new): Body<NewAttachment>,
) -> Made<Attachment> {
    let made_for = MadeFor { key: Some(key), hypervisor: new.hypervisor.map(|name| name.0) };
    let mode = match new.mode {
        Mode::Exclusive => AttachMode::Exclusive,
        Mode::Migrate => AttachMode::Migrate,
        Mode::Force => AttachMode::Force,
    };
    let host = new.host.unwrap_or_default();
    let attach = async move |client: &Client| {
        let attach = Attach {
            volume: named(name, id),
            gateways: new.gateways.into_iter().map(|name| name.0).collect(),
            address: None,
            mode,
            accepts_late_writes: false,
            nvme_tls: new.nvme_tls,
            nvme_password: new.nvme_password,
            host: nvme_hosts::NvmeHost::named(host.nqn, host.id.as_deref(), &host.addresses)?,
            made_for: Added::always(made_for),
            revision,
        };
        client.ensure_attachment(attach).await
    };
    made(caller.run(attach).await?)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Detaching {
    /// The volume's `lasting_id`. With it, a late repeat cannot detach another volume that has been given the name.
    id: Option<Id>,
    /// The volume's `attachments_revision`. With it, a late repeat cannot end an attachment that has been made since.
    revision: Option<u64>,
    /// Refuse if an attachment that would end has a client, or may have one at a gateway that does not answer.
    #[serde(default)]
    if_unused: bool,
}

/// End one attachment
///
/// It returns once that can write no more. Ending the source of a migration completes it, and ending the target aborts it.
#[utoipa::path(delete, path = "/v1/volumes/{volume}/attachments/{key}", params(("volume" = Name, Path), ("key" = Name, Path, description = "The caller's own name for the attachment, such as that of a host."), Detaching),
    responses((status = 204, description = "It has ended, or was not there.")))]
pub async fn detach(
    caller: Caller,
    At((name, key)): At<(String, String)>,
    Asking(Detaching { id, revision, if_unused }): Asking<Detaching>,
) -> Gone {
    let end = async move |client: &Client, volume: &Named| {
        client.end_attachment(volume, &key, revision, if_unused).await
    };
    ended(caller, named(name, id), end).await
}

/// A volume that is gone has no attachment. But those of one that has only been renamed still write.
async fn ended(
    caller: Caller,
    volume: Named,
    end: impl AsyncFnOnce(&Client, &Named) -> weir_admin::Result<()> + Send + 'static,
) -> Gone {
    let command = async move |client: &Client| match end(client, &volume).await {
        Err(why) if why.code == ErrorCode::NoSuchVolume && client.is_gone(&volume).await? => Ok(()),
        outcome => outcome,
    };
    caller.run(command).await.map(|()| StatusCode::NO_CONTENT)
}

/// End every attachment of a volume
#[utoipa::path(delete, path = "/v1/volumes/{volume}/attachments", params(("volume" = Name, Path), Detaching),
    responses((status = 204, description = "None can write any more.")))]
pub async fn detach_all(
    caller: Caller,
    At(name): At<String>,
    Asking(Detaching { id, revision, if_unused }): Asking<Detaching>,
) -> Gone {
    let end = async move |client: &Client, volume: &Named| {
        client
            .detach_if(Detach { volume: volume.clone(), ending: Ending::All, revision }, if_unused)
            .await
            .map(drop)
    };
    ended(caller, named(name, id), end).await
}

#[derive(Serialize, ToSchema)]
pub struct Connection {
    /// Who it is, in words.
    client: String,
    gateway: String,
    is_writer: bool,
    /// Whether it has yet to be let in. Its attachment is not known until then.
    is_connecting: bool,
    /// Whether it has come through an attachment.
    is_attached: bool,
    /// The key of its attachment. It is null if there is none, and for a caller that may not change attachments.
    #[schema(required)]
    attachment: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Clients {
    clients: Vec<Connection>,
    /// These have gone without a goodbye, and may come back. `weir volume evict --all` gives them up.
    absent: Vec<Connection>,
    /// These have not answered, and may have others.
    silent_gateways: Vec<String>,
}

/// List the clients that have a volume open just now
#[utoipa::path(get, path = "/v1/volumes/{volume}/clients", params(("volume" = Name, Path), Guard),
    responses((status = 200, description = "What the gateways have said.", body = Clients)))]
pub async fn list_clients(
    caller: Caller,
    At(name): At<String>,
    Asking(Guard { id }): Asking<Guard>,
) -> Reply<Clients> {
    let look = async move |client: &Client| {
        let volume = named(name, id);
        Ok((client.list_clients(&volume).await?, client.volume(&volume).await?))
    };
    let (list, volume) = caller.run(look).await?;
    let key_of = |id| volume.attachments().find(|it| it.id == id && id != AttachmentId::HIDDEN)?.key.clone();
    let shown = |volumes::Connection { client, gateway, is_writer, attachment, .. }| Connection {
        client,
        gateway,
        is_writer,
        is_connecting: false,
        is_attached: attachment.is_some(),
        attachment: attachment.and_then(key_of),
    };
    Ok(Json(Clients {
        clients: list
            .clients
            .into_iter()
            .map(|it| Connection { is_connecting: it.id.is_none(), ..shown(it) })
            .collect(),
        absent: list.absent.into_iter().map(shown).collect(),
        silent_gateways: list.silent_gateways,
    }))
}
