//! The front end turns a protocol into requests on a [session]. Nothing below it knows a
//! protocol.
//!
//! Each protocol has a folder. The files beside those hold what every protocol needs: who may open which
//! volume, and whose [budget](crate::budget) their requests take.

mod exports;
pub mod nbd;
mod opening;
mod quota;
mod session;

use std::rc::Rc;
use std::sync::Arc;

use quota::Quotas;
use weir_host::{HandshakeLimiter, Host};

use crate::budget::SharedBudget;
use crate::discovery::CellLocator;

/// What the main thread needs to admit clients. Their requests are then served on the shards.
pub struct Front {
    host: Host,
    locator: Rc<CellLocator>,
    budget: Arc<SharedBudget>,
    quotas: Quotas,
    handshakes: HandshakeLimiter,
}

impl Front {
    pub fn new(host: &Host, locator: Rc<CellLocator>) -> Self {
        Self {
            host: host.clone(),
            locator,
            budget: Arc::default(),
            quotas: Quotas::default(),
            handshakes: HandshakeLimiter::default(),
        }
    }
}
