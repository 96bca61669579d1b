//! Which client connection may write to a volume, and what is reported about the clients.
//!
//! `docs/design/one-writer.md` has the rules. The controller enforces them, when a connection is about to write.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use uuid::Uuid;
use weir_core::compat::{Added, Gate};
use weir_core::{
    CellId, FencingToken, Identity, NvmeKey, NvmePassword, Role, StoreId, VolumeId, is_plain_name,
};

use crate::types::nvme_hosts::{NvmeHost, is_nvme_host};
use crate::{AdminError, refusal};

/// An NBD client puts this after an export's name to have its reads wait behind all others, and promote nothing to flash.
pub const IN_BACKGROUND: &str = "?background";
/// With this instead, it can only read. So if it goes without a goodbye, it does not keep the volume in use.
pub const READ_ONLY: &str = "?read-only";
/// A gateway refuses an export of this name with [`THIS_IS_GATEWAY`] and its own name.
pub const WHICH_GATEWAY: &str = "?gateway";
pub const THIS_IS_GATEWAY: &str = "this is gateway ";

/// Identifies an attachment. It is drawn at random, so that none is used twice, even by a store that was restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttachmentId(pub u64);

impl AttachmentId {
    /// This is shown to those who may not know the real one. No attachment has it.
    pub const HIDDEN: Self = Self(0);
    const NQN_PREFIX: &str = "nqn.2027-01.weir:";

    /// Returns the token of an attachment that is made at this `revision`. No `seed` can be found that gives a chosen one.
    pub fn derived(seed: u64, volume: VolumeId, revision: u64) -> Self {
        let numbers = [seed, volume.cell.0.into(), volume.serial, revision].map(u64::to_le_bytes);
        let hash = digest(&SHA256, numbers.as_flattened());
        Self(u64::from_le_bytes(*hash.as_ref().first_chunk().expect("the hash has 32 bytes")))
    }

    /// Names the attachment's NVMe subsystem. It holds the token, so no controller of an earlier attachment can join it.
    pub fn nqn(self) -> String {
        format!("{}{self}", Self::NQN_PREFIX)
    }

    /// Takes only the one spelling, since a host would take any other for a second subsystem.
    pub fn from_nqn(nqn: &str) -> Option<Self> {
        nqn.strip_prefix(Self::NQN_PREFIX)?.parse().ok().filter(|id: &Self| id.nqn() == nqn)
    }

    /// Identifies the attachment's NVMe namespace, and does not give the token away. It is not the volume's, because Linux
    /// ignores a namespace whose UUID another subsystem has.
    pub fn namespace_uuid(self) -> Uuid {
        let hash = digest(&SHA256, self.nqn().as_bytes());
        Uuid::new_v8(*hash.as_ref().first_chunk().expect("the hash has 32 bytes"))
    }
}

impl fmt::Display for AttachmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for AttachmentId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// The right to write to a volume through certain gateways, which an operator has given to one VM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub id: AttachmentId,
    /// The gateway that clients should prefer.
    pub gateway: String,
    /// Where clients reach that gateway. It is kept only to show the attachment's URI.
    pub address: String,
    /// The operator has chosen that it is never disconnected for what another attachment has written. So a write that
    /// its client has given up on may land on that. One from before version 9 has no choice on record, and then only
    /// the target of a migration does.
    pub accepts_late_writes: Added<9, bool>,
    /// The gateways that clients may use when the first fails.
    pub standbys: Added<10, Vec<String>>,
    /// Where its gateways served NVMe/TCP when it was made, in their order. It is kept only to be shown.
    pub portals: Added<10, Vec<String>>,
    pub made_for: Added<10, MadeFor>,
    /// With this, NVMe/TCP serves it only over TLS.
    pub nvme_key: Added<10, NvmeKey>,
    /// NVMe/TCP serves it to no other. This is the only field that changes once it has been made.
    pub host: Added<11, NvmeHost>,
    /// With this, NVMe/TCP serves it only to a host that adds it to the NQN.
    pub nvme_password: Added<12, NvmePassword>,
}

/// What the maker of an attachment has said of its user.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MadeFor {
    /// The maker's own name for the attachment. No other attachment of the volume has it.
    pub key: Option<String>,
    pub hypervisor: Option<String>,
}

impl Attachment {
    /// A host keeps several connections to each, and every lookup carries their names.
    pub const MAX_GATEWAYS: usize = 4;
    const MAX_TEXT_BYTES: usize = 300;

    pub fn at(id: AttachmentId, gateway: String, address: String, accepts_late_writes: bool) -> Self {
        let (standbys, portals, made_for, nvme_key, host, nvme_password) = Default::default();
        Self {
            id,
            gateway,
            address,
            accepts_late_writes: Added::always(accepts_late_writes),
            standbys,
            portals,
            made_for,
            nvme_key,
            host,
            nvme_password,
        }
    }

    /// Whether it is that `new` one, whatever has been learned of its host since.
    pub fn was_made_as(&self, new: &Self) -> bool {
        Self { host: new.host.clone(), ..self.clone() } == *new
    }

    pub fn serves_nvme(&self) -> bool {
        self.portals.get().is_some()
    }

    pub fn key(&self) -> Option<&str> {
        self.made_for.get()?.key.as_deref()
    }

    /// Returns the name in the credentials of the hypervisor that may open it. By default that is its first gateway's name.
    pub fn hypervisor(&self) -> &str {
        self.made_for.get().and_then(|it| it.hypervisor.as_deref()).unwrap_or(&self.gateway)
    }

    /// Takes out all that would let somebody use it.
    pub fn hide_secrets(&mut self) {
        self.id = AttachmentId::HIDDEN;
        self.nvme_key = self.nvme_key.map(|_| NvmeKey::HIDDEN);
        self.nvme_password = self.nvme_password.map(|_| NvmePassword::HIDDEN);
    }

    /// Whether it has been made for an NVMe host or a hypervisor, which is never asked whose tenant it is.
    /// In a cluster with credentials, the hypervisor of its gateway may open one that names nobody.
    pub fn is_right_by_itself(&self, has_credentials: bool) -> bool {
        has_credentials || self.serves_nvme() || self.made_for.get().is_some()
    }

    /// The preferred one comes first.
    pub fn gateways(&self) -> impl Iterator<Item = &String> {
        [&self.gateway].into_iter().chain(self.standbys.get().into_iter().flatten())
    }

    /// Returns the place of `gateway` among [its gateways](Self::gateways).
    pub fn rank_of(&self, gateway: &str) -> Option<usize> {
        self.gateways().position(|own| own == gateway)
    }

    pub fn check(&self) -> Result<(), AdminError> {
        let mut texts =
            self.gateways().chain([&self.address]).chain(self.portals.get().into_iter().flatten());
        if texts.any(|text| text.len() > Self::MAX_TEXT_BYTES || text.contains(char::is_control)) {
            return Err(refusal!(
                InvalidRequest,
                "a gateway's name or address has at most {} bytes, and no line break or other control character",
                Self::MAX_TEXT_BYTES
            ));
        }
        if let Some(MadeFor { key, hypervisor }) = self.made_for.get() {
            let hypervisor = hypervisor.as_ref().map(|name| Identity::new(Role::Hypervisor, name));
            hypervisor.transpose().map_err(|why| refusal!(InvalidName, "{why}"))?;
            if key.as_ref().is_some_and(|key| !is_plain_name(key, Self::MAX_TEXT_BYTES)) {
                return Err(refusal!(
                    InvalidName,
                    "an attachment's key has only letters, digits, '-', '_' and '.'"
                ));
            }
        }
        self.host.get().map_or(Ok(()), NvmeHost::check)?;
        if self.nvme_key.get() == Some(&NvmeKey::HIDDEN)
            || self.nvme_password.get() == Some(&NvmePassword::HIDDEN)
        {
            return Err(refusal!(InvalidRequest, "a key or a password for NVMe/TCP cannot be all zeros"));
        }
        let count = self.gateways().count();
        if count.max(self.portals.get().map_or(0, Vec::len)) > Self::MAX_GATEWAYS {
            return Err(refusal!(
                InvalidRequest,
                "an attachment has at most {} gateways",
                Self::MAX_GATEWAYS
            ));
        }
        if let Some((_, twice)) = self.gateways().enumerate().find(|(nth, it)| self.rank_of(it) != Some(*nth))
        {
            return Err(refusal!(InvalidRequest, "gateway '{twice}' is named twice").gateway(twice));
        }
        // Its connections are then kept from overtaking each other only by the gateway that has them all.
        if count > 1 && self.accepts_late_writes() {
            return Err(refusal!(
                InvalidRequest,
                "an attachment that accepts late writes has only one gateway"
            ));
        }
        Ok(())
    }

    pub fn accepts_late_writes(&self) -> bool {
        self.accepts_late_writes.get() == Some(&true)
    }

    pub fn refuses_late_writes(&self) -> bool {
        self.accepts_late_writes.get() == Some(&false)
    }

    /// The name under which a client opens `volume` with this attachment.
    pub fn export_name(&self, volume: &str) -> String {
        format!("{volume}/{}", self.id)
    }
}

/// What a client gives after a name, so that it reaches one volume or none, whoever has that name by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Anchor {
    Attachment(AttachmentId),
    /// The lasting identifier of a volume or a snapshot, and the store of its cell. Every cell counts its identifiers from
    /// zero, so only the store tells it from a cell that is later built at the same addresses.
    Volume(VolumeId, StoreId),
}

/// Returns the name under which a client opens that volume or snapshot without an attachment.
pub fn export_name_of(name: &str, lasting_id: VolumeId, store: StoreId) -> String {
    format!("{name}/{lasting_id}.{:016x}", store.0)
}

/// Splits what a client asked for into a name and perhaps an anchor. Returns `None` if it is malformed.
pub fn parse_export_name(export: &str) -> Option<(&str, Option<Anchor>)> {
    let Some((name, anchor)) = export.split_once('/') else { return Some((export, None)) };
    let anchor = match anchor.split_once('.') {
        Some((cell, rest)) => {
            let (serial, store) = rest.split_once('.')?;
            let id = VolumeId { cell: CellId(cell.parse().ok()?), serial: serial.parse().ok()? };
            Anchor::Volume(id, StoreId(u64::from_str_radix(store, 16).ok()?))
        }
        None => Anchor::Attachment(anchor.parse().ok()?),
    };
    Some((name, Some(anchor)))
}

impl Anchor {
    pub fn attachment(self) -> Option<AttachmentId> {
        if let Self::Attachment(id) = self { Some(id) } else { None }
    }
}

/// The attachments of one volume that have not ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachments {
    /// This rises with each change that an operator makes, and with a detach that finds nothing to end.
    pub revision: u64,
    /// The attachment that may write now. While there is none, the volume's plain name may be used for writing.
    pub holder: Option<Attachment>,
    /// The targets of migrations, oldest first. The first write of one ends the holder and all that are older.
    pub successors: Vec<Attachment>,
    /// A shared volume has only these. They all write, and so does its plain name.
    pub sharers: Added<9, Vec<Attachment>>,
}

impl Attachments {
    /// Migrations stay on the list until one of them writes or is completed, and every lookup carries it.
    pub const MAX_SUCCESSORS: usize = 32;

    pub fn all(&self) -> impl Iterator<Item = &Attachment> {
        self.holder.iter().chain(&self.successors).chain(self.sharers())
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Attachment> {
        self.holder.iter_mut().chain(&mut self.successors).chain(self.sharers.get_mut().into_iter().flatten())
    }

    pub fn sharers(&self) -> &[Attachment] {
        self.sharers.get().map_or(&[], Vec::as_slice)
    }

    pub fn get(&self, id: AttachmentId) -> Option<&Attachment> {
        self.all().find(|attachment| attachment.id == id)
    }

    pub fn has(&self, id: AttachmentId) -> bool {
        self.get(id).is_some()
    }

    /// Checks whether a client of `gateway` may write with `attachment`, or with none.
    pub fn check(&self, attachment: Option<AttachmentId>, gateway: &str) -> Result<(), WriteRefusal> {
        let Some(id) = attachment else {
            return self
                .holder
                .as_ref()
                .map_or(Ok(()), |holder| Err(WriteRefusal::Attached(holder.gateway.clone())));
        };
        match self.all().find(|attachment| attachment.id == id) {
            Some(attachment) if attachment.rank_of(gateway).is_some() => Ok(()),
            Some(attachment) => Err(WriteRefusal::Attached(attachment.gateway.clone())),
            None => Err(WriteRefusal::AttachmentEnded),
        }
    }
}

/// One client connection, as the controller knows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionId {
    pub fencing_token: FencingToken,
    /// This is `None` if the client opened the volume by its plain name.
    pub attachment: Option<AttachmentId>,
}

/// Why a connection may not write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum WriteRefusal {
    #[error("a newer connection or attachment has taken over the writing")]
    Superseded,
    #[error("the volume is attached at {0}, and only the URI of that attachment may write")]
    Attached(String),
    #[error("its attachment has ended")]
    AttachmentEnded,
    #[error("another connection has written since this one was opened, so its write may be a stale one")]
    Outdated(Gate<9>),
    #[error("{}", Self::OVERWRITES)]
    Overwrites(Gate<9>),
    /// This is no sign of trouble, unless the client fails the write.
    #[error(
        "another may have written since it connected, so it must connect again and repeat its write. \
         It has not. Give QEMU a `reconnect-delay`"
    )]
    MustReconnect(Gate<9>),
}

impl WriteRefusal {
    /// The reason of [`Self::Overwrites`], which also has to be given before that variant can be sent.
    pub const OVERWRITES: &str = "another connection may have written the same bytes since this one was opened. If clients \
        are meant to overwrite each other's blocks, give each a `reconnect-delay`, and a URI of its own with `weir volume attach`";
}

/// The clients of one volume that a gateway has lately disconnected for trying to write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShutOuts {
    pub volume: VolumeId,
    /// How many of them had been superseded or outdated, within [`ShutOuts::REMEMBERED_FOR`].
    pub superseded: u32,
    pub last_client: String,
    pub last_reason: WriteRefusal,
    pub last_age: Duration,
}

impl ShutOuts {
    /// This is long enough to count how often two nearly idle guests take the volume from each other.
    pub const REMEMBERED_FOR: Duration = Duration::from_secs(300);
    /// The most volumes that one renewal carries.
    pub const MAX_REPORTED: usize = 16;
}

/// A client that has a volume open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenClient {
    pub volume: VolumeId,
    /// The name in the client's certificate, or its address, to be shown to operators.
    pub name: String,
    /// Whether it is the one connection that may write to a volume that is not shared, or for one attachment.
    pub is_writer: bool,
    /// A client that is still connecting has no token.
    pub fencing_token: Option<FencingToken>,
    /// The tenant that its certificate names.
    pub tenant: Option<String>,
    pub open_for: Option<Duration>,
    /// The attachment that it has opened, or `None` for the plain URI.
    pub attachment: Added<10, Option<AttachmentId>>,
}

/// Stands for a client's host in a volume's record. For an NVMe host it depends only on the NQN.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostDigest(pub u64);

impl HostDigest {
    pub fn of(client_name: &str) -> Self {
        let hash = digest(&SHA256, host_in(client_name).as_bytes());
        Self(u64::from_le_bytes(*hash.as_ref().first_chunk().expect("the hash has 32 bytes")))
    }
}

/// Returns the part of a client's name that is the same for all connections of its host.
fn host_in(client_name: &str) -> &str {
    match client_name.rfind('"').filter(|_| is_nvme_host(client_name)) {
        Some(end_of_nqn) => &client_name[..=end_of_nqn],
        None => client_name,
    }
}

/// Which clients are to be disconnected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whom {
    /// An empty list gives up the clients that have no connection, or whose gateways have lost their leases.
    Connections(Vec<FencingToken>),
    /// The clients of every tenant but this one. Those that are still connecting are turned away too.
    OtherTenants(Option<String>),
    /// Those that are still connecting are turned away too.
    FormerHosts(Gate<10>, FormerHosts),
}

/// The clients of a volume whose only right was an attachment that has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerHosts {
    pub opened_before: FencingToken,
    /// The attachments that the volume had when that token was issued.
    pub lasting: Vec<AttachmentId>,
}

impl FormerHosts {
    /// The connection must be one that needs its attachment.
    pub fn include(&self, ConnectionId { fencing_token, attachment }: ConnectionId) -> bool {
        fencing_token < self.opened_before && attachment.is_some_and(|id| !self.lasting.contains(&id))
    }
}

impl Whom {
    /// A client that has no right but its attachment is also given as a `host`.
    pub fn includes(&self, client: &OpenClient, host: Option<ConnectionId>) -> bool {
        match self {
            Whom::Connections(fencing_tokens) => {
                client.fencing_token.is_some_and(|fencing_token| fencing_tokens.contains(&fencing_token))
            }
            Whom::OtherTenants(_) => self.includes_tenant(&client.tenant),
            Whom::FormerHosts(_, former) => host.is_some_and(|host| former.include(host)),
        }
    }

    pub fn includes_tenant(&self, tenant: &Option<String>) -> bool {
        matches!(self, Whom::OtherTenants(spared) if tenant.is_some() && tenant != spared)
    }
}

/// Who has some volumes open, as the gateways have just said.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientList {
    /// Each comes with the name of its gateway.
    pub clients: Vec<(String, OpenClient)>,
    /// Gateways that did not answer, each with a volume that it owns and may still be serving.
    pub silent_owners: Vec<(String, VolumeId)>,
    /// All the gateways that did not answer, and may have clients.
    pub silent_gateways: Vec<String>,
    /// The clients that have gone without a goodbye, each with the name of its gateway.
    pub absent: Added<11, Vec<(String, OpenClient)>>,
}

impl ClientList {
    /// Describes each client, and each gateway that may have some, together with the volume.
    pub fn in_words(&self) -> impl Iterator<Item = (VolumeId, String)> {
        let clients = self.clients.iter().map(|(gateway, OpenClient { volume, name, is_writer, .. })| {
            (*volume, format!("{name} at {gateway}{}", if *is_writer { " (writing)" } else { "" }))
        });
        let silent = self.silent_owners.iter();
        clients.chain(
            silent.map(|(gateway, volume)| {
                (*volume, format!("any clients of {gateway}, which does not answer"))
            }),
        )
    }
}
