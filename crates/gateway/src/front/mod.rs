//! The front turns a protocol into requests on a [session](crate::route::Session). Nothing below it knows a protocol.
//!
//! Each protocol has a folder. The files beside those hold what all would need: who may open which volume, and how
//! much memory their requests may hold.

mod budget;
mod busy_poll;
mod exports;
pub mod nbd;
mod quota;

use std::rc::Rc;

use budget::Budget;
use busy_poll::BusyPoll;
use quota::Quotas;
use weir_host::Lobby;

use crate::Gateway;

/// What all client connections share.
pub struct Front {
    gateway: Rc<Gateway>,
    budget: Budget,
    quotas: Quotas,
    handshakes: Lobby,
    busy_poll: BusyPoll,
}

impl Front {
    pub fn new(gateway: Rc<Gateway>) -> Self {
        Self {
            gateway,
            budget: Budget::default(),
            quotas: Quotas::default(),
            handshakes: Lobby::default(),
            busy_poll: BusyPoll::default(),
        }
    }
}
