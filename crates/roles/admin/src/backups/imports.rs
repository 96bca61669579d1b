//! Makes a volume from a disk outside Weir, and gives a hydrating volume its source again.

use weir_commands::shipments::ShipmentId;
use weir_commands::shipments::hydration::{
    Foreign, GiveSourceAgain, InspectForeign, Location, Source, StartImport,
};
use weir_commands::volumes::CreateVolumes;
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, Policy};

use super::Shipment;
use super::targets::until_answered;
use crate::{Client, Named, RequestId, Result};

const SECTOR_BYTES: u64 = 512;

#[derive(Clone, Debug)]
pub struct Import {
    pub url: String,
    /// It is taken for a raw disk, whatever it looks like.
    pub is_raw: bool,
    pub volume: String,
    pub policy: Policy,
    pub tenant: Option<String>,
    /// By default, it is the cell with the most room.
    pub cell: Option<CellId>,
}

impl Client {
    /// The volume takes clients at once. The source must stay as it is until the shipment has succeeded.
    pub async fn import_volume(&self, request: &RequestId, import: Import) -> Result<Shipment> {
        self.check_may::<StartImport>()?;
        let Import { url, is_raw, volume, policy, tenant, cell } = import;
        Location::parse(&url)?;
        let id = ShipmentId(request.number("import", (&url, &volume, policy, &tenant, cell)));
        if let Some(begun) = self.earlier_filling(id, &volume).await? {
            return Ok(begun);
        }
        let mut source = self.any_cell().await?.inspect_foreign(url, is_raw).await?;
        let creation = CreateVolumes {
            request: id.0,
            names: vec![volume.clone()],
            size_bytes: source.size_bytes.checked_next_multiple_of(SECTOR_BYTES).unwrap_or(u64::MAX),
            policy,
            shared: false,
            tenant,
            cell,
            stays_uncompressed: Default::default(),
            flash: Default::default(),
            filled_by: Default::default(),
        };
        let start = async |cell: &Client| {
            let version = cell.cluster_version().await?;
            if version.check_has(12).is_err() {
                source.contents = Added::default();
            }
            let gate = Gate::open(version)?;
            Ok(cell.order(&StartImport { gate, id, source, volume }).await?.into())
        };
        self.create_for_shipment(creation, start).await
    }

    async fn inspect_foreign(&self, url: String, is_raw: bool) -> Result<Foreign> {
        let (version, number) = (self.cluster_version().await?, self.host().random());
        let is_raw = if is_raw { Added::new(Gate::open(version)?, ()) } else { Added::default() };
        self.until_found(&InspectForeign { gate: Gate::open(version)?, number, url, is_raw }).await
    }

    /// Lets an import go on from another URL. Unless it is forced, the disk there must have the same contents.
    pub async fn import_again(&self, volume: &Named, url: &str, is_forced: bool) -> Result<Shipment> {
        let find = async |cell: &Client| cell.inspect_foreign(url.into(), true).await.map(Source::Foreign);
        self.give_source_again(volume, "", is_forced, find).await
    }

    /// Lets an instant restore go on from another target, which has the same backup.
    pub async fn restore_again(&self, volume: &Named, target: &str, backup: &str) -> Result<Shipment> {
        let find = async |cell: &Client| cell.find_backup(target, backup).await.map(Source::Backup);
        self.give_source_again(volume, target, false, find).await
    }

    async fn give_source_again(
        &self,
        volume: &Named,
        target: &str,
        is_forced: bool,
        find: impl AsyncFnOnce(&Client) -> Result<Source>,
    ) -> Result<Shipment> {
        self.check_may::<GiveSourceAgain>()?;
        let (cell, report) = self.describe(volume).await?;
        let (gate, volume) = (Gate::open(cell.cluster_version().await?)?, report.info.id);
        let (number, source) = (self.host().random(), find(cell).await?);
        let call = GiveSourceAgain { gate, number, volume, source, target: target.into(), is_forced };
        Ok(until_answered(cell, async || cell.order(&call).await).await?.into())
    }
}
