//! The share of the gateway that all connections of one tenant, or of one volume, have together.

use std::rc::Rc;
use std::sync::Arc;

use weir_core::VolumeId;
use weir_engine::budget::SharedBudget;
use weir_host::{ConnectionPermit, ConnectionQuota, QuotaExceeded};

use crate::discovery::Turns;

const MAX_CONNECTIONS: usize = 16_384;
const MAX_CONNECTIONS_PER_PRINCIPAL: usize = 1024;

/// Whose quota a connection uses.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Principal {
    Tenant(String),
    /// Clients that are not tenants share a quota for each volume.
    Volume(VolumeId),
}

#[derive(Default)]
pub struct Quota {
    pub budget: Arc<SharedBudget>,
    pub turns: Turns,
}

pub struct Quotas(Rc<ConnectionQuota<Principal, Quota>>);

impl Default for Quotas {
    fn default() -> Self {
        Self(ConnectionQuota::new(MAX_CONNECTIONS))
    }
}

impl Quotas {
    /// Counts one connection until the result is dropped.
    pub fn admit(&self, principal: Principal) -> Result<ConnectionPermit<Principal, Quota>, QuotaExceeded> {
        self.0.take(principal, MAX_CONNECTIONS_PER_PRINCIPAL)
    }
}
