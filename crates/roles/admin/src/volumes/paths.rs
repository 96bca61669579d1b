//! Finds the ways by which a host reaches an attachment: its gateways, and where they serve NVMe/TCP.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::Serialize;
use weir_core::NvmeKey;
use weir_core::compat::{Added, Gate};
use weir_wire::admin::{FindPortal, ListGateways, Portal};
use weir_wire::writers::Attachment;
use weir_wire::{ErrorCode, refusal};

use crate::{Client, Result};

/// A gateway that is running renews its lease several times in this long.
const REPORTED_WITHIN: Duration = Duration::from_secs(2);
const BETWEEN_TRIES: Duration = Duration::from_millis(50);

/// What an NVMe/TCP host needs in order to connect to an attachment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NvmeTarget {
    /// Unless there is a key, whoever knows this and is on a trusted network can read and write the volume.
    pub nqn: String,
    /// The UUID of the subsystem's only namespace.
    pub uuid: String,
    /// There is a `HOST:PORT` for each gateway. The preferred one comes first.
    pub portals: Vec<String>,
    /// If there is one, a host must use TLS with it.
    #[serde(serialize_with = "revealed")]
    pub tls_key: Option<NvmeKey>,
}

fn revealed<S: serde::Serializer>(key: &Option<NvmeKey>, to: S) -> std::result::Result<S::Ok, S::Error> {
    key.map(|key| key.reveal()).serialize(to)
}

impl NvmeTarget {
    /// Returns `None` if the attachment's gateways served no NVMe/TCP when it was made.
    pub(super) fn of(attachment: &Attachment) -> Option<Self> {
        let (id, portals) = (attachment.id, attachment.portals.get()?.clone());
        let tls_key = attachment.nvme_key.get().copied();
        Some(Self { nqn: id.nqn(), uuid: id.namespace_uuid().to_string(), portals, tls_key })
    }
}

impl Client {
    /// Returns the names of the gateways that are running in the cells that answer.
    pub async fn running_gateways(&self) -> Result<Vec<String>> {
        let call = ListGateways { gate: Gate::early() };
        let (cells, _) = self.ask_those_up(&call).await?;
        Ok(BTreeSet::from_iter(cells.concat()).into_iter().collect())
    }

    /// Gives a new attachment in `cell` its `standbys` and its portals. It gets a key if it `wants_tls`, or if a gateway needs that.
    pub(super) async fn add_paths(
        &self,
        cell: &Client,
        new: &mut Attachment,
        standbys: &[String],
        mut wants_tls: bool,
    ) -> Result<()> {
        let gate = match cell.gate().await {
            Err(why) if why.code == ErrorCode::NeedsUpgrade && standbys.is_empty() && !wants_tls => {
                return Ok(());
            }
            gate => gate?,
        };
        if !standbys.is_empty() {
            new.standbys = Added::new(gate, standbys.into());
        }
        new.check()?;
        for standby in standbys {
            self.address_of(cell, standby).await?;
        }
        let (mut portals, mut without) = (Vec::new(), None);
        for gateway in new.gateways() {
            match self.portal_of(cell, &FindPortal { gate, gateway: gateway.clone() }).await? {
                Portal::At { address, needs_tls } => {
                    portals.push(address);
                    wants_tls |= needs_tls;
                }
                Portal::Off | Portal::Unreported => without = Some(gateway.clone()),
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
            let secret = aws_lc_rs::rand::generate(&aws_lc_rs::rand::SystemRandom::new());
            new.nvme_key = Added::new(gate, NvmeKey(secret.expect("the system has randomness").expose()));
        }
        Ok(())
    }

    /// A gateway joins a cell only once it needs that cell, so the other cells are asked too.
    async fn portal_of(&self, cell: &Client, find: &FindPortal) -> Result<Portal> {
        let deadline = self.host().now() + REPORTED_WITHIN;
        loop {
            let portal = match cell.ask(find).await? {
                None => self.ask_those_up(find).await?.0.into_iter().flatten().next(),
                known => known,
            };
            match portal {
                Some(Portal::Unreported) if self.host().now() < deadline => {}
                known => return Ok(known.unwrap_or(Portal::Off)),
            }
            self.host().sleep(BETWEEN_TRIES).await;
        }
    }
}
