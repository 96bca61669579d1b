//! Decides which volumes a client may list and open, and whether it may write to them.
//!
//! That follows from its [`Right`]. Without TLS, anybody sees all.

use std::future::pending;
use std::net::{IpAddr, Ipv4Addr};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::select;
use weir_commands::mirrors::STATE_PREFIX;
use weir_commands::snapshots::parse_snapshot_name;
use weir_core::{CellId, Identity, Role, SessionId};
use weir_host::{Instant, QuotaExceeded};
use weir_wire::control::{Arrival, LookedUp, Lookup, Standing};
use weir_wire::types::VolumeInfo;
use weir_wire::types::uses::{Access, User};
use weir_wire::types::writers::{
    Anchor, Attachment, AttachmentId, ConnectionId, WriteRefusal, parse_export_name,
};

use super::Front;
use super::quota::Permit;
use crate::changes::Base;
use crate::discovery::{Found, NotAttached, Question, SessionGuard, Turns, Use, take_turn};
use crate::dispatch::Connecting;
use crate::route::{Opened, Route};

/// While the lookup of a name with an anchor waits, the cells are asked this often whether it has another name now.
const BETWEEN_QUESTIONS: Duration = Duration::from_millis(500);

/// A volume that a client has been allowed to open.
pub struct Export {
    pub guard: SessionGuard,
    /// The client is served under this session or not at all.
    session: Option<SessionId>,
    pub connecting: Connecting,
    pub info: VolumeInfo,
    pub connection: ConnectionId,
    pub attachment: Option<Attachment>,
    /// Whether that attachment has the volume to itself now.
    pub is_holder: bool,
    /// Whether the client has no right to the volume once its attachment has ended.
    pub needs_attachment: bool,
    /// This is set for a snapshot, or if the volume is attached and the client has opened it by its plain name.
    pub is_read_only: bool,
    pub is_background: bool,
    pub quota: Permit,
    pub opened_at: Instant,
    pub standing: Option<Standing>,
    /// See [`super::opening`].
    pub opened: Option<Opened>,
    has_bare_name: bool,
    /// The name in the client's certificate, or what else is known of it.
    identity: Option<String>,
    /// The name of a client that is an NVMe host.
    pub nvme_host: Option<String>,
    /// This is there once the client has chosen the export, and the gateway has a session.
    pub usage: Option<Use>,
}

impl Export {
    /// Waits for a session if the gateway had none, and repeats the lookup under it. Meanwhile the client waits, as it would
    /// for a lease.
    pub async fn find_session(&mut self) {
        let lookup = Lookup { tenant: self.connecting.tenant(), ..Lookup::of(&self.info.name) };
        while self.session.is_none() {
            self.guard.cell.until_in_session().await;
            match self.guard.cell.look_up(&lookup).await {
                Some((session, found)) if found.info.id == self.info.id => self.session = session,
                _ => return,
            }
        }
    }

    /// Begins to have the client's use recorded, unless that has been done or there is no session.
    pub fn begin_use(&mut self, origin: Option<IpAddr>) {
        let Some(session) = self.session.filter(|_| self.usage.is_none()) else { return };
        let access = match self.nvme_host {
            Some(_) => Access::NvmePath,
            None if self.is_read_only => Access::ReadOnly,
            None => Access::Writable,
        };
        let user = User {
            id: self.connection,
            access,
            bare_name: self.has_bare_name.then(|| self.info.name.clone()),
            name: super::session::name_of_client(self.nvme_host.clone().or(self.identity.clone()), origin),
            tenant: self.connecting.tenant(),
        };
        let arrival = Arrival { session, volume: self.info.id, user, is_served: false };
        self.usage = Some(self.guard.cell.uses.begin(arrival));
    }

    /// Waits until the client may be served requests, and returns false if it must not be.
    pub async fn is_recorded(&self) -> bool {
        match &self.usage {
            Some(usage) => usage.is_kept().await,
            None => false,
        }
    }

    /// An NBD client shows nothing of its host but the address, which is `None` on the gateway's own machine.
    pub fn check_host_is_at(&self, origin: Option<IpAddr>) -> Result<(), OpenError> {
        let host = self.attachment.as_ref().and_then(|it| it.host.get());
        let origin = origin.unwrap_or(Ipv4Addr::LOCALHOST.into());
        let is_other = host.is_some_and(|it| !it.addresses.is_empty() && !it.addresses.contains(&origin));
        if is_other { Err(OpenError::OtherHost) } else { Ok(()) }
    }

    /// Caps do not hold for movers, or a guest that writes at its cap would outrun its mirror. Their reads yield to guests'.
    /// Without credentials, one is known only by asking for a mirror's snapshot in the background.
    pub fn is_for_mover(&self, client: Option<&Identity>) -> bool {
        let is_of_mirror =
            || parse_snapshot_name(&self.info.name).is_ok_and(|(_, own)| own.starts_with(STATE_PREFIX));
        self.is_background
            && client.map_or_else(is_of_mirror, |it| matches!(it.role(), Role::Mover | Role::Mirror))
    }

    /// Whether the client has lost its right since it asked.
    pub fn is_evicted(&self) -> bool {
        self.connecting.is_evicted()
            || self.connecting.is_named_in_eviction(self.connection)
            || self.needs_attachment && self.connecting.is_former_host(self.connection)
    }

    pub fn destination(&self) -> Destination {
        Destination { cell: self.guard.cell.shared.id, info: self.info.clone(), session: self.session }
    }
}

/// Where the client of an export is to be served.
pub struct Destination {
    cell: CellId,
    info: VolumeInfo,
    session: Option<SessionId>,
}

impl Destination {
    /// Has the volume's shard `start` to serve the client, unless the session has ended since the lookup. A client can draw
    /// out its handshake for that long, and the end of a session may stand for an eviction.
    pub fn with_route(&self, front: &Front, start: impl FnOnce(Rc<Route>) + Send + 'static) {
        let session = self.session;
        front.locator.dispatcher.with_route(self.cell, self.info.clone(), move |route| {
            if session.is_some() && route.cell.session() == session {
                start(route);
            }
        });
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another tenant's volume looks like this too, so that names cannot be probed.
    #[error("there is no such volume")]
    Unknown,
    #[error(
        "this URI names a metadata store that no known cell has: it is another cluster's, or that store has been lost"
    )]
    OtherStore,
    #[error("{0} may not use volumes")]
    WrongRole(Identity),
    #[error(
        "the volume takes no clients, since it is being restored or moved, or is not the primary of its mirror"
    )]
    Closed,
    #[error(transparent)]
    TooManyConnections(#[from] QuotaExceeded),
    #[error("this URI cannot be used here: {0}")]
    Attachment(WriteRefusal),
    #[error("the attachment belongs to a host with another address: give each host an attachment of its own")]
    OtherHost,
}

pub async fn list(front: &Front, client: Option<&Identity>) -> Result<Vec<String>, OpenError> {
    let locator = &front.locator;
    let tenant = match Right::of(client)? {
        Right::All => return Ok(locator.names().await),
        Right::Tenant(tenant) => tenant,
        Right::Attachments(_) | Right::Snapshots | Right::Shipments(_) => return Ok(Vec::new()),
    };
    let quota = front.quotas.admit_tenant(tenant)?;
    let _turn = take_turn(Some(&quota.turns), Question::Listing).await;
    Ok(locator.names_of(tenant).await)
}

pub async fn open(front: &Front, client: Option<&Identity>, export: &str) -> Result<Export, OpenError> {
    let locator = &front.locator;
    let (name, anchor) = parse_export_name(export).ok_or(OpenError::Unknown)?;
    let attachment = anchor.and_then(Anchor::attachment);
    let (right, is_mover) = match Right::of(client)? {
        Right::Shipments(mover) => (attachment.map_or(Right::Snapshots, |_| Right::Attachments(mover)), true),
        right => (right, false),
    };
    let tenant = match right {
        Right::Tenant(tenant) => Some(tenant),
        Right::Attachments(_) if attachment.is_none() => return Err(OpenError::Unknown),
        Right::Snapshots if !name.contains('@') || attachment.is_some() => return Err(OpenError::Unknown),
        _ => None,
    };
    // With the tenant in it, asking for another tenant's volume does not count as a use of that volume.
    let lookup = Lookup { tenant: tenant.map(Into::into), ..Lookup::of(name) };
    let (found, quota) = if let Some(tenant) = tenant {
        let quota = front.quotas.admit_tenant(tenant)?;
        (find(front, lookup, anchor, Some(&quota.turns)).await?, quota)
    } else {
        let found = find(front, lookup, anchor, None).await?;
        let info = &found.0.volume.info;
        let quota = front.quotas.admit_to(info.id, info.tenant.clone())?;
        (found, quota)
    };
    let (
        Found {
            guard,
            session,
            volume: LookedUp { info, fencing_token, attachments, standing, is_closed, .. },
        },
        connecting,
    ) = found;
    // An anchor leads to its volume whatever the name is.
    if matches!(right, Right::Snapshots) && !info.is_snapshot {
        return Err(OpenError::Unknown);
    }
    match (is_closed.get(), attachment) {
        // Without credentials a mover shows only its token, which nobody else is given.
        (Some(()), token) if token.is_none() || client.is_some() && !is_mover => {
            return Err(OpenError::Closed);
        }
        (None, Some(_)) if is_mover => return Err(OpenError::Unknown),
        _ => {}
    }
    if let Right::Attachments(hypervisor) = right
        && !attachments.all().any(|one| Some(one.id) == attachment && one.hypervisor() == hypervisor)
    {
        tracing::warn!(
            volume = name,
            hypervisor,
            "refusing a client: that attachment has ended, or is another's"
        );
        return Err(OpenError::Unknown);
    }
    let is_read_only = match attachments.check(attachment, &locator.config.name) {
        Ok(()) => info.is_snapshot,
        Err(_) if attachment.is_none() => true,
        Err(reason) => {
            tracing::warn!(volume = name, "refusing a client: {reason}");
            return Err(OpenError::Attachment(reason));
        }
    };
    Ok(Export {
        guard,
        session,
        connecting,
        info,
        connection: ConnectionId { fencing_token, attachment },
        attachment: attachments.all().find(|one| Some(one.id) == attachment).cloned(),
        is_holder: attachments.holder.as_ref().is_some_and(|it| Some(it.id) == attachment),
        needs_attachment: matches!(right, Right::Attachments(_)),
        is_read_only,
        quota,
        is_background: false,
        opened_at: front.host.now(),
        standing: standing.get().copied(),
        opened: None,
        has_bare_name: anchor.is_none(),
        identity: client.map(ToString::to_string),
        nvme_host: None,
        usage: None,
    })
}

/// Finds a volume by its name or its anchor. A URI with an anchor goes on leading to its volume after a rename,
/// whichever volume has the old name now.
async fn find(
    front: &Front,
    lookup: Lookup,
    anchor: Option<Anchor>,
    turns: Option<&Turns>,
) -> Result<(Found, Connecting), OpenError> {
    let locator = &front.locator;
    let look_up = async |lookup: &Lookup| {
        let connecting = locator.dispatcher.handshakes.begin(lookup);
        // The old name may wait for the directory or for another cell, which the volume does not need.
        let renamed = async {
            let Some(id) = anchor else { return pending().await };
            loop {
                front.host.sleep(BETWEEN_QUESTIONS).await;
                if locator.name_at(id, turns).await.is_ok_and(|name| name != lookup.name) {
                    return None;
                }
            }
        };
        let found = select(pin!(locator.find(lookup, turns)), pin!(renamed)).await.factor_first().0?;
        connecting.note_found(found.volume.info.id);
        Some((found, connecting))
    };
    let (mut found, mut tried) = (look_up(&lookup).await, None);
    // The volume may be renamed again between the two questions.
    while let Some(id) = anchor
        && !found.as_ref().is_some_and(|(found, _)| has_anchor(&found.volume, id))
    {
        let name = match locator.name_at(id, turns).await {
            Ok(name) if tried.replace(name.clone()).as_ref() != Some(&name) => name,
            Err(NotAttached::OtherStore) => return Err(OpenError::OtherStore),
            _ => break,
        };
        found = look_up(&Lookup { name, ..lookup.clone() }).await.or(found);
    }
    // The client of an attachment that has ended is told so.
    let fits = |(found, _): &(Found, _)| {
        anchor.is_none_or(|it| it.attachment().is_some() || has_anchor(&found.volume, it))
    };
    found.filter(fits).ok_or(OpenError::Unknown)
}

fn has_anchor(volume: &LookedUp, anchor: Anchor) -> bool {
    match anchor {
        Anchor::Attachment(id) => volume.attachments.has(id),
        Anchor::Volume(id, store) => volume.anchor.get() == Some(&(id, store)),
    }
}

/// Returns the present name of the snapshot that a client has asked for.
async fn snapshot_name_of(
    front: &Front,
    client: Option<&Identity>,
    export: &str,
) -> Result<String, OpenError> {
    match parse_export_name(export).ok_or(OpenError::Unknown)? {
        (name, None) => Ok(name.into()),
        (_, Some(_)) => Ok(open(front, client, export).await?.info.name),
    }
}

/// Asks the controller for the size of an attachment's volume.
pub async fn present_size(front: &Front, volume: &VolumeInfo, attachment: AttachmentId) -> Option<u64> {
    let found = find(front, Lookup::of(&volume.name), Some(Anchor::Attachment(attachment)), None)
        .await
        .ok()?
        .0
        .volume;
    (found.info.id == volume.id && found.attachments.has(attachment)).then_some(found.info.size_bytes)
}

/// Returns the names of the other snapshots of a snapshot's volume, each without the volume's name in front.
pub async fn list_bases(
    front: &Front,
    client: Option<&Identity>,
    export: &str,
) -> Result<Vec<String>, OpenError> {
    let Export { guard, quota, info, .. } = open(front, client, export).await?;
    let Ok((volume, own)) = parse_snapshot_name(&info.name) else { return Ok(Vec::new()) };
    let _turn = take_turn(Some(&quota.turns), Question::To(guard.cell.shared.id)).await;
    let listed = guard.cell.snapshot_names(volume).await;
    let names = listed.iter().filter_map(|name| Some(parse_snapshot_name(name).ok()?.1));
    Ok(names.filter(|&name| name != own).map(String::from).collect())
}

/// Opens the snapshot with which the snapshot `export` is to be compared, under the same rules as any other. Its
/// `name` may leave out the volume if that is the export's, and may have an anchor.
pub async fn open_base(
    front: &Front,
    client: Option<&Identity>,
    export: &str,
    name: &str,
) -> Result<Export, OpenError> {
    let export = snapshot_name_of(front, client, export).await?;
    let (volume, _) = parse_snapshot_name(&export).map_err(|_| OpenError::Unknown)?;
    let name = if name.contains('@') { name.into() } else { format!("{volume}@{name}") };
    let identity = Some(format!("a client that compares it with {export}"));
    // An anchor leads to its volume whatever the name is.
    let base = Export { identity, ..open(front, client, &name).await? };
    if base.info.is_snapshot { Ok(base) } else { Err(OpenError::Unknown) }
}

/// Starts to read `base` on its own shard, for the client of `export`.
pub fn read_as_base(front: &Front, base: &Export, export: &Export) -> Base {
    let client = format!("a client that compares it with {}", export.info.name);
    let (handle, opening) =
        Base::new(base.info.size_bytes, base.connection, client, base.connecting.tenant());
    base.destination().with_route(front, opening);
    handle
}

/// What a client may open.
#[derive(Clone, Copy)]
enum Right<'a> {
    All,
    /// That tenant's volumes, and their snapshots.
    Tenant(&'a str),
    /// The attachments that have been made for that hypervisor, whatever their tenant.
    Attachments(&'a str),
    Snapshots,
    /// Snapshots, and the attachments through which that mover fills volumes.
    Shipments(&'a str),
}

impl<'a> Right<'a> {
    fn of(client: Option<&'a Identity>) -> Result<Self, OpenError> {
        let Some(client) = client else { return Ok(Self::All) };
        match client.role() {
            Role::Operator | Role::Platform => Ok(Self::All),
            Role::Tenant | Role::TenantAdmin => Ok(Self::Tenant(client.name())),
            Role::Hypervisor => Ok(Self::Attachments(client.name())),
            Role::Backup | Role::Mirror => Ok(Self::Snapshots),
            Role::Mover => Ok(Self::Shipments(client.name())),
            Role::Controller | Role::Node | Role::Gateway | Role::Etcd | Role::Api | Role::Reader => {
                Err(OpenError::WrongRole(client.clone()))
            }
        }
    }
}
