//! The changes to a volume that take one call.

use std::slice;

use serde::Serialize;
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_wire::admin::{GrowVolume, ReserveSpace};
use weir_wire::loss::AcceptLoss;
use weir_wire::names::RenameVolume;
use weir_wire::tenants::SetTenant;

use super::Volume;
use crate::sighting::{Sighting, seen};
use crate::{Client, Named, RequestId, Result};

#[derive(Debug, Serialize)]
pub struct Grown {
    pub name: String,
    pub size_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct Reserved {
    pub name: String,
    pub reserved_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct Renamed {
    pub name: String,
    pub old_name: String,
}

#[derive(Debug, Serialize)]
pub struct Given {
    pub name: String,
    pub tenant: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct LossAccepted {
    pub name: String,
    pub loss_accepted: bool,
}

impl Client {
    /// Takes the new size and not how much more, so that a repeat adds nothing.
    pub async fn grow_volume(&self, volume: &Named, size_bytes: u64) -> Result<Grown> {
        let info = self.describe(volume).await?.1.info;
        // Only the directory knows the quotas, and the volume may be getting a tenant.
        self.order(&GrowVolume { name: info.name.clone(), size_bytes, seen: seen([info.id]) }).await?;
        Ok(Grown { name: info.name, size_bytes })
    }

    /// Replaces the volume's reservation. With zero it has none.
    pub async fn reserve_space(&self, volume: &Named, bytes: u64) -> Result<Reserved> {
        let (cell, report) = self.describe(volume).await?;
        let (gate, name) = (cell.gate().await?, report.info.name);
        cell.order(&ReserveSpace { gate, name: name.clone(), bytes, seen: seen([report.info.id]) }).await?;
        Ok(Reserved { name, reserved_bytes: bytes })
    }

    pub async fn rename_volume(&self, request: &RequestId, volume: &Named, to: &str) -> Result<Renamed> {
        let request = request.number("rename", (&volume.name, to));
        let call = |seen| RenameVolume { request, from: volume.name.clone(), to: to.into(), seen };
        match Sighting::in_cluster(self, slice::from_ref(volume)).await {
            Ok(sighting) => self.order(&call(sighting.seen)).await?,
            Err(missed) => self.unless_repeated(missed, &call(seen([VolumeId::NOBODY]))).await?,
        }
        Ok(Renamed { name: to.into(), old_name: volume.name.clone() })
    }

    /// Returns once the old tenant's clients have been disconnected.
    pub async fn set_tenant(&self, volume: &Named, tenant: Option<String>) -> Result<Given> {
        let info = self.describe(volume).await?.1.info;
        let call = SetTenant { name: info.name, tenant, seen: seen([info.id]) };
        self.order(&call).await?;
        Ok(Given { name: call.name, tenant: call.tenant })
    }

    /// Lets a volume go on without the last writes that no node can supply.
    pub async fn accept_loss(&self, request: &RequestId, volume: &Volume) -> Result<LossAccepted> {
        let call = AcceptLoss {
            gate: Gate::ALWAYS,
            request: request.number("accept loss", volume.id),
            volume: volume.id,
        };
        self.cell_of_volume(&volume.name).await?.order(&call).await?;
        Ok(LossAccepted { name: volume.name.clone(), loss_accepted: true })
    }
}
