//! Makes volumes, empty or from a snapshot.

use serde::Serialize;
use weir_commands::snapshots::CloneSnapshot;
use weir_commands::volumes::CreateVolumes;
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, FlashClass, Policy, VolumeId};

use crate::sighting::seen;
use crate::{Client, Named, RequestId, Result};

#[derive(Clone, Debug)]
pub struct Create {
    pub names: Vec<String>,
    pub size_bytes: u64,
    pub policy: Policy,
    pub compresses: bool,
    pub flash: FlashClass,
    pub shared: bool,
    pub tenant: Option<String>,
    /// By default, each volume goes to the cell with the most room.
    pub cell: Option<CellId>,
}

#[derive(Debug, Serialize)]
pub struct Created {
    pub created: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct MakeClones {
    pub snapshot: Named,
    pub names: Vec<String>,
    pub shared: bool,
    /// By default, the clones belong to the snapshot's tenant.
    pub tenant: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct Cloned {
    pub created: Vec<String>,
    pub origin: String,
}

impl Client {
    /// Creates all of the volumes, or none.
    pub async fn create_volumes(&self, id: &RequestId, create: Create) -> Result<Created> {
        let Create { names, size_bytes, policy, compresses, flash, shared, tenant, cell } = create;
        let settings = (&names, size_bytes, policy, shared, &tenant, cell);
        let (request, stays_uncompressed) = match compresses {
            true => (id.number("create", settings), Added::default()),
            false => {
                let gate = self.gate_of_cells_for(cell).await?;
                (id.number("create uncompressed", settings), Added::new(gate, ()))
            }
        };
        let (request, flash) = match flash {
            FlashClass::Auto => (request, Added::default()),
            class => (
                id.number("create with a class of flash", (request, class)),
                Added::new(self.gate_of_cells_for(cell).await?, class),
            ),
        };
        let call = CreateVolumes {
            request,
            names,
            size_bytes,
            policy,
            shared,
            tenant,
            cell,
            stays_uncompressed,
            flash,
            filled_by: Default::default(),
        };
        self.order(&call).await?;
        Ok(Created { created: call.names })
    }

    /// Fails until each cell that may get the volumes has switched version 11 on. The directory cannot tell.
    async fn gate_of_cells_for(&self, wanted: Option<CellId>) -> Result<Gate<11>> {
        let cells = self.cells().await?;
        if let Some(cell) = wanted.and_then(|cell| cells.get(usize::from(cell.0))) {
            return cell.gate_of_version_11().await;
        }
        for cell in &cells[1..] {
            cell.gate_of_version_11().await?;
        }
        cells[0].gate_of_version_11().await
    }

    /// Creates all of the clones, or none.
    pub async fn clone_snapshot(&self, request: &RequestId, clones: MakeClones) -> Result<Cloned> {
        match self.describe_snapshot(&clones.snapshot).await {
            Ok((_, found)) => self.order(&clones.call(request, found.info.id)).await?,
            Err(missed) => self.unless_repeated(missed, &clones.call(request, VolumeId::NOBODY)).await?,
        }
        Ok(Cloned { created: clones.names, origin: clones.snapshot.name })
    }
}

impl MakeClones {
    /// `id` is what the snapshot has been found to have.
    pub(crate) fn call(&self, request: &RequestId, id: VolumeId) -> CloneSnapshot {
        let Self { snapshot: Named { name: snapshot, .. }, names, shared, tenant } = self.clone();
        let request = request.number_of_clone(&snapshot, (&snapshot, &names, shared, &tenant));
        CloneSnapshot {
            request,
            snapshot,
            names,
            shared,
            tenant,
            seen: seen([id]),
            are_idle: Default::default(),
        }
    }
}
