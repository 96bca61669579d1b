//! Lists and disconnects the clients of a volume or a snapshot.

use std::time::Duration;

use serde::Serialize;
use weir_commands::admin::{EvictClients, ListClients};
use weir_core::{FencingToken, VolumeId};
use weir_wire::types::writers::{AttachmentId, ClientList, OpenClient, Whom};
use weir_wire::{Subject, refusal};

use crate::phrase::note_on;
use crate::{Client, Named, Result};

/// This outlasts the lease of a gateway that has died.
const EVICTED_WITHIN: Duration = Duration::from_secs(10);
const BETWEEN_TRIES: Duration = Duration::from_millis(100);

#[derive(Debug, Serialize)]
pub struct Connection {
    /// A client that is still connecting has no identifier yet.
    pub id: Option<u64>,
    pub client: String,
    pub gateway: String,
    pub tenant: Option<String>,
    pub is_writer: bool,
    /// The attachment that it is known to have come through.
    #[serde(skip)]
    pub attachment: Option<AttachmentId>,
    pub connected_seconds: Option<u64>,
}

#[derive(Debug, Serialize)]
pub struct Clients {
    pub clients: Vec<Connection>,
    /// These have gone without a goodbye, and may come back. Only an eviction of all clients gives them up.
    pub absent: Vec<Connection>,
    /// These may have others.
    pub silent_gateways: Vec<String>,
}

impl From<ClientList> for Clients {
    fn from(list: ClientList) -> Self {
        let describe = |(gateway, client): (String, OpenClient)| Connection {
            id: client.fencing_token.map(|fencing_token| fencing_token.0),
            client: client.name,
            gateway,
            tenant: client.tenant,
            is_writer: client.is_writer,
            attachment: client.attachment.get().copied().flatten(),
            connected_seconds: client.open_for.map(|time| time.as_secs()),
        };
        let absent = list.absent.get().into_iter().flatten().cloned().map(describe).collect();
        let mut clients = Vec::from_iter(list.clients.into_iter().map(describe));
        clients.sort_by_key(|client| (client.id, client.connected_seconds.is_none()));
        Self { clients, absent, silent_gateways: list.silent_gateways }
    }
}

#[derive(Debug, Serialize)]
pub struct Evicted {
    pub name: String,
    pub evicted: Vec<Connection>,
}

impl Client {
    pub async fn list_clients(&self, of: &Named) -> Result<Clients> {
        let (cell, volume) = self.find_either(of).await?;
        Ok(cell.ask(&ListClients { volumes: vec![volume] }).await?.into())
    }

    /// Disconnects all of these clients, or none.
    pub async fn evict(&self, of: &Named, ids: &[u64]) -> Result<Evicted> {
        let (name, (cell, volume)) = (&of.name, self.find_either(of).await?);
        let Clients { mut clients, silent_gateways, .. } =
            cell.ask(&ListClients { volumes: vec![volume] }).await?.into();
        clients.retain(|client| client.id.is_some_and(|id| ids.contains(&id)));
        let Some(id) = ids.iter().find(|&&id| clients.iter().all(|client| client.id != Some(id))) else {
            return evict_listed(cell, of, volume, clients).await;
        };
        let missing = format!("'{name}' has no client {id}, so none was evicted.");
        let refusal = match silent_gateways.is_empty() {
            true => refusal!(NoSuchClient, "{missing}"),
            false => refusal!(GatewaySilent, "{missing} {}", note_on(&silent_gateways)),
        };
        Err(refusal.volume(name).naming(Subject::Gateway, silent_gateways))
    }

    /// Disconnects every client that it has now, and gives up those that are absent.
    pub async fn evict_all(&self, of: &Named) -> Result<Evicted> {
        let (cell, volume) = self.find_either(of).await?;
        // An eviction of nobody gives up the clients that no gateway has, and lists the others.
        let nobody = EvictClients { volumes: vec![volume], whom: Whom::Connections(Vec::new()) };
        let Clients { mut clients, absent, silent_gateways } = cell.change(&nobody).await?.into();
        if !silent_gateways.is_empty() {
            let refusal = refusal!(
                GatewaySilent,
                "none was evicted, though the writers of a shared volume must connect again: {}",
                note_on(&silent_gateways)
            );
            return Err(refusal.volume(&of.name).naming(Subject::Gateway, silent_gateways).in_part());
        }
        clients.retain(|client| client.id.is_some());
        let mut done = evict_listed(cell, of, volume, clients).await?;
        done.evicted.extend(absent);
        Ok(done)
    }

    /// Finds a volume or a snapshot, and returns its cell's client with its identifier.
    async fn find_either(&self, named: &Named) -> Result<(&Client, VolumeId)> {
        match named.name.contains('@') {
            true => self.describe_snapshot(named).await.map(|(cell, snapshot)| (cell, snapshot.info.id)),
            false => self.describe(named).await.map(|(cell, volume)| (cell, volume.info.id)),
        }
    }
}

/// Returns once no gateway has one of the connections, or a write of one. It fails if one of theirs stays silent.
async fn evict_listed(
    cell: &Client,
    of: &Named,
    volume: VolumeId,
    mut chosen: Vec<Connection>,
) -> Result<Evicted> {
    // An owner that has lost its link to a client's gateway lists that client too, as one that has gone.
    chosen.dedup_by_key(|client| client.id);
    let whom = Whom::Connections(chosen.iter().filter_map(|client| client.id.map(FencingToken)).collect());
    let (call, deadline) = (EvictClients { volumes: vec![volume], whom }, cell.host().now() + EVICTED_WITHIN);
    loop {
        let ClientList { clients, silent_gateways, silent_owners, .. } = cell.change(&call).await?;
        let left = clients.into_iter().find(|(_, client)| call.whom.includes(client, None));
        let silent =
            silent_gateways.into_iter().filter(|gateway| chosen.iter().any(|it| it.gateway == *gateway));
        // The owner may hold a write that has been forwarded to it.
        let silent = silent.chain(silent_owners.into_iter().map(|(gateway, _)| gateway)).next();
        let why = match (silent, left) {
            (None, None) => return Ok(Evicted { name: of.name.clone(), evicted: chosen }),
            (None, Some((gateway, OpenClient { is_writer: true, .. }))) => refusal!(
                ChangePending,
                "{gateway} has a write of a disconnected client that may still land: see `weir status`. \
                 Once `weir volume evict --all` has succeeded, there is none"
            )
            .gateway(gateway),
            (Some(gateway), _) | (_, Some((gateway, _))) => refusal!(
                ChangePending,
                "{gateway} has not confirmed that it has disconnected its clients: see `weir status`"
            )
            .gateway(gateway),
        };
        if cell.host().now() >= deadline {
            return Err(why.volume(&of.name));
        }
        cell.host().sleep(BETWEEN_TRIES).await;
    }
}
