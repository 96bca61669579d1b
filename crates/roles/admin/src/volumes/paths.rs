//! Finds the ways by which a host reaches an attachment: its gateways, and where they serve NVMe/TCP.

use std::time::Duration;

use serde::Serialize;
use weir_core::compat::Added;
use weir_wire::admin::{FindPortal, Portal};
use weir_wire::writers::Attachment;
use weir_wire::{ErrorCode, refusal};

use crate::{Client, Result};

/// A gateway that is running renews its lease several times in this long.
const REPORTED_WITHIN: Duration = Duration::from_secs(2);
const BETWEEN_TRIES: Duration = Duration::from_millis(50);

/// What an NVMe/TCP host needs in order to connect to an attachment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NvmeTarget {
    /// Whoever knows this, and can reach a portal, can read and write the volume.
    pub nqn: String,
    /// The UUID of the subsystem's only namespace.
    pub uuid: String,
    /// There is a `HOST:PORT` for each gateway. The preferred one comes first.
    pub portals: Vec<String>,
}

impl NvmeTarget {
    /// Returns `None` if the attachment's gateways served no NVMe/TCP when it was made.
    pub(super) fn of(attachment: &Attachment) -> Option<Self> {
        let (id, portals) = (attachment.id, attachment.portals.get()?.clone());
        Some(Self { nqn: id.nqn(), uuid: id.namespace_uuid().to_string(), portals })
    }
}

impl Client {
    /// Gives a new attachment in `cell` its `standbys` and its portals.
    pub(super) async fn add_paths(
        &self,
        cell: &Client,
        new: &mut Attachment,
        standbys: &[String],
    ) -> Result<()> {
        let gate = match cell.gate().await {
            Err(why) if why.code == ErrorCode::NeedsUpgrade && standbys.is_empty() => return Ok(()),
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
                Some(portal) => portals.push(portal),
                None => without = Some(gateway.clone()),
            }
        }
        match without {
            _ if portals.is_empty() => {}
            None => new.portals = Added::new(gate, portals),
            Some(gateway) => {
                return Err(refusal!(
                    NoSuchGateway,
                    "gateway '{gateway}' is not running or serves no NVMe/TCP, so a host would have no path through it"
                )
                .gateway(&gateway));
            }
        }
        Ok(())
    }

    /// A gateway joins a cell only once it needs that cell, so the other cells are asked too.
    async fn portal_of(&self, cell: &Client, find: &FindPortal) -> Result<Option<String>> {
        let deadline = self.host().now() + REPORTED_WITHIN;
        loop {
            let portal = match cell.ask(find).await? {
                None => self.ask_those_up(find).await?.0.into_iter().flatten().next(),
                known => known,
            };
            match portal {
                Some(Portal::At(address)) => return Ok(Some(address)),
                Some(Portal::Unreported) if self.host().now() < deadline => {}
                _ => return Ok(None),
            }
            self.host().sleep(BETWEEN_TRIES).await;
        }
    }
}
