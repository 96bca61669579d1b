//! Which volumes a client may list and open: a tenant its own, and an operator all. Without TLS, anybody all.

use std::rc::Rc;

use tokio::sync::Semaphore;
use weir_core::{Identity, Role, VolumeId};
use weir_host::{NoSeat, Seat, Seats};
use weir_nbd::{Catalog, Unavailable};

use super::Budget;
use crate::Gateway;
use crate::discovery::Found;

const MAX_CONNECTIONS: usize = 16_384;
const MAX_CONNECTIONS_PER_PARTY: usize = 1024;
/// So that a tenant's handshakes cannot keep the controllers busy.
const MAX_QUESTIONS_PER_TENANT: usize = 8;

/// Whose share of the gateway a connection uses.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Tenant(String),
    /// For clients that are not tenants.
    Volume(VolumeId),
}

/// What all of a party's connections share.
pub struct Account {
    pub budget: Budget,
    questions: Semaphore,
}

impl Default for Account {
    fn default() -> Self {
        Self { budget: Budget::default(), questions: Semaphore::new(MAX_QUESTIONS_PER_TENANT) }
    }
}

pub struct Accounts(Rc<Seats<Party, Account>>);

impl Default for Accounts {
    fn default() -> Self {
        Self(Seats::new(MAX_CONNECTIONS))
    }
}

pub struct Exports<'a>(pub &'a Rc<Gateway>);

impl Exports<'_> {
    fn seat(&self, party: Party) -> Result<Seat<Party, Account>, Unavailable> {
        let refusal = |full: NoSeat| Unavailable::Refused(full.to_string());
        self.0.accounts.0.take(party, MAX_CONNECTIONS_PER_PARTY).map_err(refusal)
    }
}

impl Catalog for Exports<'_> {
    type Export = (Found, Seat<Party, Account>);

    async fn names(&self, client: Option<&Identity>) -> Result<Vec<String>, Unavailable> {
        let Some(tenant) = tenant(client)? else { return Ok(self.0.locator.names().await) };
        let seat = self.seat(Party::Tenant(tenant.into()))?;
        let _turn = seat.questions.acquire().await;
        Ok(self.0.locator.names_of(tenant).await)
    }

    async fn find(&self, client: Option<&Identity>, name: &str) -> Result<(Self::Export, u64), Unavailable> {
        let (found, seat) = if let Some(tenant) = tenant(client)? {
            let seat = self.seat(Party::Tenant(tenant.into()))?;
            let turn = seat.questions.acquire().await;
            let found = self.0.locator.find(self.0, name).await;
            drop(turn);
            // Another's volume looks like none at all, so that names cannot be probed.
            let own = found.filter(|found| found.info.tenant.as_deref() == Some(tenant));
            (own.ok_or(Unavailable::Unknown)?, seat)
        } else {
            let found = self.0.locator.find(self.0, name).await.ok_or(Unavailable::Unknown)?;
            let seat = self.seat(Party::Volume(found.info.id))?;
            (found, seat)
        };
        let size_bytes = found.info.size_bytes;
        Ok(((found, seat), size_bytes))
    }
}

/// None for a client that may see everything.
fn tenant(client: Option<&Identity>) -> Result<Option<&str>, Unavailable> {
    match client.map(|client| (client, client.role())) {
        None | Some((_, Role::Operator)) => Ok(None),
        Some((client, Role::Tenant)) => Ok(Some(client.name())),
        Some((other, _)) => Err(Unavailable::Refused(format!("{other} may not use volumes"))),
    }
}
