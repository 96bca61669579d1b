//! `weir volume clients` and `weir volume evict` list and disconnect a volume's clients.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde_json::json;
use weir_core::{FencingToken, VolumeId};
use weir_wire::admin::{EvictClients, ListClients};
use weir_wire::snapshots::FindSnapshots;
use weir_wire::writers::{ClientList, OpenClient, Whom};

use super::describe;
use crate::client::Client;
use crate::terminal::phrase::{age, count, some_of};
use crate::terminal::{DIM, Output, Table, paint};

/// This outlasts the lease of a gateway that has died.
const EVICTED_WITHIN: Duration = Duration::from_secs(10);
const BETWEEN_TRIES: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Evict {
    /// A volume, or a snapshot as VOLUME@NAME
    name: String,
    /// As `weir volume clients` shows them
    #[arg(required_unless_present = "all", value_name = "ID")]
    ids: Vec<u64>,
    /// Every client that it has now
    #[arg(long, conflicts_with = "ids")]
    all: bool,
}

#[derive(Serialize)]
struct Listed {
    /// A client that is still connecting has no identifier yet.
    id: Option<u64>,
    client: String,
    gateway: String,
    tenant: Option<String>,
    is_writer: bool,
    connected_seconds: Option<u64>,
}

impl Listed {
    fn new((gateway, client): (String, OpenClient)) -> Self {
        Self {
            id: client.fencing_token.map(|fencing_token| fencing_token.0),
            client: client.name,
            gateway,
            tenant: client.tenant,
            is_writer: client.is_writer,
            connected_seconds: client.open_for.map(|time| time.as_secs()),
        }
    }
}

pub async fn list(client: &Client, name: &str, output: Output) -> Result<()> {
    let (cell, volume) = find(client, name).await?;
    let ClientList { clients, silent_gateways, .. } =
        cell.ask(&ListClients { volumes: vec![volume] }).await?;
    let mut clients: Vec<_> = clients.into_iter().map(Listed::new).collect();
    clients.sort_by_key(|client| client.id);
    output.show(&json!({ "clients": clients, "silent_gateways": silent_gateways }), || {
        let listed = match (clients.is_empty(), silent_gateways.is_empty()) {
            (true, true) => format!("{name} has no clients.\n"),
            (true, false) => format!("{name} has no clients at the gateways that answered.\n"),
            (false, _) => table(&clients),
        };
        format!("{listed}{}", paint(DIM, note_on(&silent_gateways))).trim_end().into()
    })
}

fn table(clients: &[Listed]) -> String {
    let mut table = Table::new([">id", "client", "gateway", ">connected", "writing"]);
    for client in clients {
        table.row([
            client.id.map_or("-".into(), |id| id.to_string()),
            client.client.clone(),
            client.gateway.clone(),
            client.connected_seconds.map_or("-".into(), age),
            if client.is_writer { "yes" } else { "-" }.into(),
        ]);
    }
    table.to_string()
}

fn note_on(silent_gateways: &[String]) -> String {
    match silent_gateways {
        [] => String::new(),
        names => format!("{} did not answer, and may have others.", some_of(names)),
    }
}

impl Evict {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (name, (cell, volume)) = (&self.name, find(client, &self.name).await?);
        let list = match self.all {
            // An eviction of nobody gives up the clients of gateways that have lost their leases, and lists the others.
            true => {
                cell.ask(&EvictClients { volumes: vec![volume], whom: Whom::Connections(Vec::new()) }).await?
            }
            false => cell.ask(&ListClients { volumes: vec![volume] }).await?,
        };
        if self.all && !list.silent_gateways.is_empty() {
            bail!(
                "none was evicted, though the writers of a shared volume must connect again: {}",
                note_on(&list.silent_gateways)
            );
        }
        let is_chosen = |id: u64| self.all || self.ids.contains(&id);
        let chosen =
            list.clients.into_iter().map(Listed::new).filter(|client| client.id.is_some_and(is_chosen));
        let mut chosen: Vec<_> = chosen.collect();
        // An owner that has lost its link to a client's gateway lists that client too, as one that has gone.
        chosen.sort_by_key(|client| (client.id, client.connected_seconds.is_none()));
        chosen.dedup_by_key(|client| client.id);
        if let Some(id) = self.ids.iter().find(|&&id| chosen.iter().all(|client| client.id != Some(id))) {
            let note = note_on(&list.silent_gateways);
            bail!("{}", format!("'{name}' has no client {id}, so none was evicted. {note}").trim_end());
        }
        let fencing_tokens = chosen.iter().filter_map(|client| client.id.map(FencingToken)).collect();
        let may_have_one = |gateway: &str| chosen.iter().any(|client| client.gateway == gateway);
        evict(cell, vec![volume], Whom::Connections(fencing_tokens), may_have_one).await?;
        output.show(&json!({ "name": name, "evicted": chosen }), || {
            format!("Disconnected {} of {name}. A client may connect again.", count(chosen.len(), "client"))
        })
    }
}

/// Returns once no gateway has a connection of `whom`, or a write of one. It fails if one that `may_have_one` stays silent.
pub async fn evict(
    cell: &Client,
    volumes: Vec<VolumeId>,
    whom: Whom,
    may_have_one: impl Fn(&str) -> bool,
) -> Result<()> {
    let (call, deadline) = (EvictClients { volumes, whom }, cell.host().now() + EVICTED_WITHIN);
    loop {
        let ClientList { clients, silent_gateways, silent_owners } = cell.ask(&call).await?;
        let left = clients.into_iter().find(|(_, client)| call.whom.includes(client));
        let silent = silent_gateways.into_iter().filter(|gateway| may_have_one(gateway));
        // The owner may hold a write that has been forwarded to it.
        let silent = silent.chain(silent_owners.into_iter().map(|(gateway, _)| gateway)).next();
        let why = match (silent, left) {
            (None, None) => return Ok(()),
            (None, Some((gateway, OpenClient { is_writer: true, .. }))) => format!(
                "{gateway} has a write of a disconnected client that may still land: see `weir status`. \
                 Once `weir volume evict --all` has succeeded, there is none"
            ),
            (Some(gateway), _) | (_, Some((gateway, _))) => {
                format!("{gateway} has not confirmed that it has disconnected its clients: see `weir status`")
            }
        };
        if cell.host().now() >= deadline {
            bail!(why);
        }
        cell.host().sleep(BETWEEN_TRIES).await;
    }
}

/// Finds a volume or a snapshot, and returns its cell's client with its identifier.
async fn find<'a>(client: &'a Client, name: &str) -> Result<(&'a Client, VolumeId)> {
    if !name.contains('@') {
        return describe(client, name).await.map(|(cell, volume)| (cell, volume.info.id));
    }
    let cell = client.cell_of_volume(name).await?;
    let found = cell.order(&FindSnapshots { names: vec![name.into()] }).await?.pop();
    Ok((cell, found.with_context(|| format!("there is no snapshot '{name}'"))?.info.id))
}
