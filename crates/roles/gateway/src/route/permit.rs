//! The right of one connection to write to a volume that is not shared.
//!
//! A route has at most one permit, and revokes it before it issues the next. A write carries its permit to the log,
//! which drops it if the permit has been revoked by the time it would be sent. So each write of an earlier connection
//! is either in the log ahead of all writes of a later one, or never gets there.

use std::cell::Cell;
use std::rc::Rc;

use weir_core::{Epoch, FencingToken, SessionId};

use super::Client;
use crate::volume::Caller;

pub struct WritePermit {
    pub fencing_token: FencingToken,
    /// The controller has admitted the connection for this ownership only.
    pub epoch: Epoch,
    pub lease: SessionId,
    pub client: Rc<dyn Client>,
    is_revoked: Cell<bool>,
}

impl WritePermit {
    pub fn new(fencing_token: FencingToken, epoch: Epoch, lease: SessionId, client: Rc<dyn Client>) -> Self {
        Self { fencing_token, epoch, lease, client, is_revoked: Cell::new(false) }
    }

    pub fn revoke(&self) {
        self.is_revoked.set(true);
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked.get()
    }
}

impl Caller for WritePermit {
    fn has_hung_up(&self) -> bool {
        self.is_revoked() || self.client.is_disconnected()
    }
}
