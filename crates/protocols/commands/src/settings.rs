//! What a volume passes on to its copies.

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, ClusterVersion, Gate};
use weir_core::{CellId, FlashClass, Policy};
use weir_wire::types::VolumeInfo;

use crate::volumes::CreateVolumes;

/// A volume that is restored, mirrored or moved is created with these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub policy: Policy,
    pub flash: FlashClass,
    pub compresses: bool,
    pub shared: bool,
    pub tenant: Option<String>,
}

impl Settings {
    pub fn of(info: &VolumeInfo) -> Self {
        let (flash, compresses, tenant) = (info.flash_class(), info.compresses(), info.tenant.clone());
        Self { policy: info.policy, flash, compresses, shared: info.shared, tenant }
    }

    /// Returns the settings that a record from before version 12 stands for.
    pub fn usual(policy: Policy, shared: bool, tenant: Option<String>) -> Self {
        Self { policy, flash: FlashClass::Auto, compresses: true, shared, tenant }
    }

    /// Leaves them out of a record whose older fields say it all, so that a site of the last release can still read that.
    pub fn unless_usual(self, version: ClusterVersion) -> Added<12, Self> {
        match self == Self::usual(self.policy, self.shared, self.tenant.clone()) {
            true => Added::default(),
            false => Added::if_switched_on(version, self),
        }
    }

    /// What is left out stays as it is.
    pub fn changed_to(self, policy: Option<Policy>, flash: Option<FlashClass>) -> Self {
        Self { policy: policy.unwrap_or(self.policy), flash: flash.unwrap_or(self.flash), ..self }
    }

    pub fn creation(
        self,
        gate: Gate<11>,
        request: u64,
        name: String,
        size_bytes: u64,
        cell: Option<CellId>,
    ) -> CreateVolumes {
        let Self { policy, flash, compresses, shared, tenant } = self;
        CreateVolumes {
            request,
            names: vec![name],
            size_bytes,
            policy,
            shared,
            tenant,
            cell,
            stays_uncompressed: if compresses { Added::default() } else { Added::new(gate, ()) },
            flash: if flash == FlashClass::Auto { Added::default() } else { Added::new(gate, flash) },
            filled_by: Added::default(),
        }
    }
}
