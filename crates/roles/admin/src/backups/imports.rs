//! Makes a volume from a disk outside Weir.

use weir_commands::shipments::ShipmentId;
use weir_commands::shipments::hydration::{InspectForeign, Location, StartImport};
use weir_commands::volumes::CreateVolumes;
use weir_core::{CellId, Policy};

use super::Shipment;
use crate::{Client, RequestId, Result};

const SECTOR_BYTES: u64 = 512;

#[derive(Clone, Debug)]
pub struct Import {
    pub url: String,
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
        let Import { url, volume, policy, tenant, cell } = import;
        Location::parse(&url)?;
        let id = ShipmentId(request.number("import", (&url, &volume, policy, &tenant, cell)));
        if let Some(begun) = self.earlier_filling(id, &volume).await? {
            return Ok(begun);
        }
        let any = self.any_cell().await?;
        let (gate, number) = (any.gate_of_version_11().await?, self.host().random());
        let source = any.until_found(&InspectForeign { gate, number, url }).await?;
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
            let gate = cell.gate_of_version_11().await?;
            Ok(cell.order(&StartImport { gate, id, source, volume }).await?.into())
        };
        self.create_for_shipment(creation, start).await
    }
}
