//! The state of one NBD connection, and what its session may ask about the client.

use std::cell::Cell;
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use weir_host::net::Stream;
use weir_host::{Host, Instant, Seat};
use weir_nbd::{Dialect, Replies};
use weir_wire::forward::Mark;

use super::backlog::Backlog;
use super::liveness::LivenessCheck;
use crate::front::quota::{Principal, Quota};
use crate::front::{Budget, Front};
use crate::route::Client;
use crate::volume::Caller;

pub struct Connection {
    pub front: Rc<Front>,
    pub stream: Rc<dyn Stream>,
    pub replies: Replies,
    pub budget: Budget,
    pub quota: Seat<Principal, Quota>,
    pub backlog: Backlog,
    liveness: LivenessCheck,
    /// What it sent before is then still wanted, even if it has closed its end.
    pub has_said_goodbye: Cell<bool>,
}

impl Connection {
    /// `latest` is the volume's mark as the handshake ends, which is before the client can have sent a request.
    pub fn new(
        front: Rc<Front>,
        stream: Rc<dyn Stream>,
        dialect: Dialect,
        quota: Seat<Principal, Quota>,
        latest: Mark,
    ) -> Self {
        Self {
            liveness: LivenessCheck::new(front.gateway.shared.host.now(), latest),
            front,
            stream,
            replies: Replies::new(dialect),
            budget: Budget::default(),
            quota,
            backlog: Backlog::default(),
            has_said_goodbye: Cell::new(false),
        }
    }

    pub fn host(&self) -> &Host {
        &self.front.gateway.shared.host
    }

    /// How many bytes of our replies the client's end has acknowledged.
    pub fn received_bytes(&self) -> u64 {
        self.replies.outbox.received(&*self.stream)
    }
}

impl Caller for Connection {
    fn has_hung_up(&self) -> bool {
        self.is_disconnected() || (!self.has_said_goodbye.get() && self.stream.peer_has_closed())
    }
}

impl Client for Connection {
    fn name(&self) -> String {
        let place = self.stream.origin().filter(|address| !address.is_loopback());
        match (self.stream.peer(), place) {
            (Some(identity), Some(address)) => format!("{identity} from {address}"),
            (Some(identity), None) => identity.to_string(),
            (None, Some(address)) => format!("a client from {address}"),
            (None, None) => "a local client".into(),
        }
    }

    fn disconnect(&self) {
        self.replies.outbox.close();
        self.stream.close();
        self.budget.eased.raise();
        self.backlog.changed.raise();
    }

    fn is_disconnected(&self) -> bool {
        self.replies.outbox.is_closed()
    }

    fn mark_request(&self, now: Instant, latest: Mark) -> Mark {
        self.liveness.mark_request(self, now, latest)
    }

    fn confirm_presence(&self, latest: Mark) -> LocalBoxFuture<'_, ()> {
        Box::pin(self.liveness.confirm(self, latest))
    }

    fn backlog_submitted(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(self.backlog.submitted(self))
    }
}
