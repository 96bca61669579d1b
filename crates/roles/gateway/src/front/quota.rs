//! The share of the gateway that all connections of one tenant, or of one volume, have together.

use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;

use weir_core::VolumeId;
use weir_engine::budget::SharedBudget;
use weir_host::{ConnectionPermit, ConnectionQuota, QuotaExceeded};

use crate::discovery::Turns;

pub const MAX_CONNECTIONS: usize = 16_384;
const MAX_CONNECTIONS_PER_PRINCIPAL: usize = 1024;
/// One tenant may have all of a gateway's disks. So the clients of its volumes count together only once there are this many
/// connections, which keeps the rest for others.
const CROWDED_FROM: usize = MAX_CONNECTIONS / 4 * 3;

/// Whose quota a connection uses.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Principal {
    Tenant(String),
    /// Clients that are not tenants share a quota for each volume.
    Volume(VolumeId),
}

#[derive(Default)]
pub struct Quota {
    pub budget: Arc<SharedBudget>,
    pub turns: Turns,
}

pub struct Quotas {
    principals: Rc<ConnectionQuota<Principal, Quota>>,
    tenants_of_volumes: Rc<ConnectionQuota<String, ()>>,
}

/// Counts one connection until it is dropped.
pub struct Permit {
    of_principal: ConnectionPermit<Principal, Quota>,
    _of_tenant: Option<ConnectionPermit<String, ()>>,
}

impl Deref for Permit {
    type Target = Quota;

    fn deref(&self) -> &Quota {
        &self.of_principal
    }
}

impl Default for Quotas {
    fn default() -> Self {
        Self {
            principals: ConnectionQuota::new(MAX_CONNECTIONS),
            tenants_of_volumes: ConnectionQuota::new(MAX_CONNECTIONS),
        }
    }
}

impl Quotas {
    /// Admits a client that has the tenant's certificate.
    pub fn admit_tenant(&self, tenant: &str) -> Result<Permit, QuotaExceeded> {
        let of_principal =
            self.principals.take(Principal::Tenant(tenant.into()), MAX_CONNECTIONS_PER_PRINCIPAL)?;
        Ok(Permit { of_principal, _of_tenant: None })
    }

    /// Admits any other client of a volume, which may be a `tenant`'s.
    pub fn admit_to(&self, volume: VolumeId, tenant: Option<String>) -> Result<Permit, QuotaExceeded> {
        let is_crowded = self.principals.taken() >= CROWDED_FROM;
        let most = if is_crowded { MAX_CONNECTIONS_PER_PRINCIPAL } else { MAX_CONNECTIONS };
        Ok(Permit {
            of_principal: self.principals.take(Principal::Volume(volume), MAX_CONNECTIONS_PER_PRINCIPAL)?,
            _of_tenant: tenant.map(|tenant| self.tenants_of_volumes.take(tenant, most)).transpose()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use weir_core::CellId;

    use super::*;

    #[test]
    fn a_tenant_s_volumes_take_most_connections_and_leave_some_for_another_tenant() {
        let quotas = Quotas::default();
        let fill = |tenant: &str, first: u64| {
            let admit =
                |serial| quotas.admit_to(VolumeId { cell: CellId(0), serial }, Some(tenant.into())).ok();
            Vec::from_iter((first..).map_while(admit))
        };
        let (greedy, other) = (fill("greedy", 0), fill("other", 100_000));
        assert_eq!((greedy.len(), other.len()), (CROWDED_FROM, MAX_CONNECTIONS_PER_PRINCIPAL));
    }
}
