//! Finds the ways by which a host reaches an attachment: its gateways, and where they serve NVMe/TCP.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use serde::Serialize;
use weir_commands::admin::{FindGateway, FindPortal, ListGateways};
use weir_core::NvmeKey;
use weir_core::compat::{Added, Gate};
use weir_rpc::Call;
use weir_wire::refusal;
use weir_wire::types::nvme_hosts::NvmeHost;
use weir_wire::types::writers::Attachment;
use weir_wire::types::{Answer, Portal};

use crate::client::those_up;
use crate::{Client, Result};

/// A gateway that is running renews its lease several times in this long.
const REPORTED_WITHIN: Duration = Duration::from_secs(2);
/// A list waits this long for a cell that is slower than another. If it stays silent, its gateways join other cells.
const FAILOVER_WITHIN: Duration = Duration::from_secs(3);
const BETWEEN_TRIES: Duration = Duration::from_millis(50);

/// What an NVMe/TCP host needs in order to connect to an attachment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NvmeTarget {
    /// Unless there is a key or a `secret_nqn`, whoever knows this and is on a trusted network can read and write the volume.
    pub nqn: String,
    /// If there is one, a host must ask for this. It is the NQN with the attachment's password.
    pub secret_nqn: Option<String>,
    /// The UUID of the subsystem's only namespace.
    pub uuid: String,
    /// There is a `HOST:PORT` for each gateway. The preferred one comes first.
    pub portals: Vec<String>,
    /// If there is one, a host must use TLS with it.
    #[serde(serialize_with = "revealed")]
    pub tls_key: Option<NvmeKey>,
    /// These three describe the one host that may connect, as far as it is known yet.
    pub host_nqn: Option<String>,
    pub host_id: Option<String>,
    pub host_addresses: Vec<IpAddr>,
}

fn revealed<S: serde::Serializer>(key: &Option<NvmeKey>, to: S) -> std::result::Result<S::Ok, S::Error> {
    key.map(|key| key.reveal()).serialize(to)
}

impl NvmeTarget {
    /// Returns `None` if the attachment's gateways served no NVMe/TCP when it was made.
    pub(super) fn of(attachment: &Attachment) -> Option<Self> {
        let (id, portals) = (attachment.id, attachment.portals.get()?.clone());
        let tls_key = attachment.nvme_key.get().copied();
        let NvmeHost { nqn: host_nqn, id: host_id, addresses: host_addresses, .. } =
            attachment.host.get().cloned().unwrap_or_default();
        let (nqn, uuid) = (id.nqn(), id.namespace_uuid().to_string());
        let secret_nqn = attachment.nvme_password.get().map(|password| password.added_to(&nqn));
        Some(Self { nqn, secret_nqn, uuid, portals, tls_key, host_nqn, host_id, host_addresses })
    }
}

impl Client {
    /// Returns the names of the gateways that are running in the cells that answer.
    pub async fn running_gateways(&self) -> Result<Vec<String>> {
        let call = ListGateways { gate: Gate::early() };
        let (cells, _) =
            those_up(self.ask_each_briefly(FAILOVER_WITHIN, async |cell| cell.ask(&call).await).await?)?;
        Ok(BTreeSet::from_iter(cells.concat()).into_iter().collect())
    }

    /// Gives a new attachment in `cell` its `standbys` and its portals. It gets a key if it `wants_tls`, or if a gateway needs that.
    /// Unless they `must_run`, a gateway that has no session counts as serving no NVMe/TCP.
    pub(super) async fn add_paths(
        &self,
        cell: &Client,
        new: &mut Attachment,
        standbys: &[String],
        mut wants_tls: bool,
        must_run: bool,
    ) -> Result<()> {
        let gate = Gate::ALWAYS;
        if !standbys.is_empty() {
            new.standbys = Added::new(gate, standbys.into());
        }
        new.check()?;
        let portal_of = async |gateway: &String| {
            self.portal_of(cell, &FindPortal { gate, gateway: gateway.clone() }, must_run).await
        };
        let addresses = join_all(standbys.iter().map(|standby| self.address_of(cell, standby)));
        let (addresses, found) = join(addresses, join_all(new.gateways().map(portal_of))).await;
        addresses.into_iter().try_for_each(|address| address.map(drop))?;
        let (mut portals, mut without) = (Vec::new(), None);
        for (gateway, portal) in new.gateways().zip(found) {
            match portal? {
                Portal::At { address, needs_tls } => {
                    portals.push(address);
                    wants_tls |= needs_tls;
                }
                Portal::Off => without = Some(gateway.clone()),
                Portal::Unreported => {
                    let why = refusal!(
                        GatewaySilent,
                        "gateway '{gateway}' has not said yet whether it serves NVMe/TCP"
                    );
                    return Err(why.gateway(gateway));
                }
            }
        }
        match without {
            _ if portals.is_empty() && !wants_tls => {}
            None => new.portals = Added::new(gate, portals),
            Some(gateway) => {
                return Err(refusal!(
                    NoSuchGateway,
                    "gateway '{gateway}' is not running or serves no NVMe/TCP, so a host would have no path through it"
                )
                .gateway(&gateway));
            }
        }
        if wants_tls {
            new.nvme_key = Added::new(gate, NvmeKey(new_secret()));
        }
        Ok(())
    }

    /// Returns what the first cell that knows a gateway says of it. A gateway joins a cell only once it needs that cell,
    /// so the others are asked too, and it is unknown only if all of them say so.
    async fn ask_of_gateway<C: Call<Reply = Answer<Option<T>>>, T>(
        &self,
        cell: &Client,
        find: &C,
    ) -> Result<Option<T>> {
        let mut outcome = Ok(cell.ask(find).await?);
        let others = self.cells().await?.into_iter().filter(|&other| !std::ptr::eq(other, cell));
        let mut pending: FuturesUnordered<_> = others.map(|other| other.ask(find)).collect();
        while !matches!(outcome, Ok(Some(_)))
            && let Some(answer) = pending.next().await
        {
            if !matches!(answer, Ok(None)) {
                outcome = answer;
            }
        }
        outcome.map_err(|why| why.context("no cell that answers knows the gateway"))
    }

    pub(super) async fn address_of(&self, cell: &Client, gateway: &str) -> Result<String> {
        let address = match self.nbd_address_of(gateway) {
            None => self.ask_of_gateway(cell, &FindGateway { name: gateway.into() }).await?,
            known => known,
        };
        address.ok_or_else(|| not_running(gateway))
    }

    async fn portal_of(&self, cell: &Client, find: &FindPortal, must_run: bool) -> Result<Portal> {
        let deadline = self.host().now() + REPORTED_WITHIN;
        loop {
            match self.ask_of_gateway(cell, find).await? {
                Some(Portal::Unreported) if self.host().now() < deadline => {}
                None if must_run => return Err(not_running(&find.gateway)),
                known => return Ok(known.unwrap_or(Portal::Off)),
            }
            self.host().sleep(BETWEEN_TRIES).await;
        }
    }
}

pub(super) fn new_secret<const BYTES: usize>() -> [u8; BYTES] {
    let mut secret = [0; BYTES];
    aws_lc_rs::rand::fill(&mut secret).expect("the system has randomness");
    secret
}

fn not_running(gateway: &str) -> weir_wire::AdminError {
    refusal!(NoSuchGateway, "no gateway '{gateway}' is running. If it is yet to start, give its --address")
        .gateway(gateway)
}
