//! The state of one NBD connection, and what its session may ask about the client.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use weir_core::{FencingToken, Role};
use weir_host::net::Stream;
use weir_host::{Host, Instant};
use weir_nbd::Replies;
use weir_wire::writers::AttachmentId;

use super::transfer::{Admission, Pause};
use crate::budget::Budget;
use crate::changes::Changes;
use crate::route::{Client, Resume, Route};
use crate::volume::Caller;

pub struct Connection {
    host: Host,
    /// The stream is taken out when the connection moves to another thread.
    pub stream: RefCell<Option<Rc<dyn Stream>>>,
    pub admission: Admission,
    pub replies: Replies,
    /// There is one for each of the admission's bases.
    pub changes: Vec<Changes>,
    pub budget: Budget,
    pub pause: Pause,
    /// Whether the client has closed its end after a disconnect request, which the reader has yet to reach.
    pub has_said_goodbye: Cell<bool>,
}

impl Connection {
    pub fn new(route: &Route, stream: Rc<dyn Stream>, admission: Admission) -> Self {
        Self {
            host: route.host.clone(),
            stream: Some(stream).into(),
            replies: Replies::new(admission.dialect),
            changes: admission.bases.iter().cloned().map(Changes::since).collect(),
            admission,
            budget: Budget::default(),
            pause: Pause::default(),
            has_said_goodbye: Cell::new(false),
        }
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    /// Returns `None` once the connection has moved away.
    pub fn with_stream<T>(&self, look: impl FnOnce(&dyn Stream) -> T) -> Option<T> {
        self.stream.borrow().as_deref().map(look)
    }

    pub fn peer_has_closed(&self) -> bool {
        self.with_stream(|stream| stream.peer_has_closed()).unwrap_or(true)
    }
}

impl Caller for Connection {
    /// A closed end does not show that. See [`super::goodbye`].
    fn has_hung_up(&self) -> bool {
        self.is_disconnected()
    }
}

impl Client for Connection {
    fn name(&self) -> String {
        let (peer, origin) =
            self.with_stream(|stream| (stream.peer().cloned(), stream.origin())).unwrap_or_default();
        match (peer, origin.filter(|address| !address.is_loopback())) {
            (Some(identity), Some(address)) => format!("{identity} from {address}"),
            (Some(identity), None) => identity.to_string(),
            (None, Some(address)) => format!("a client from {address}"),
            (None, None) => "a local client".into(),
        }
    }

    fn attachment(&self) -> Option<AttachmentId> {
        self.admission.id.attachment
    }

    fn fencing_token(&self) -> FencingToken {
        self.admission.id.fencing_token
    }

    fn tenant(&self) -> Option<String> {
        let peer = self.with_stream(|stream| stream.peer().cloned())??;
        (peer.role() == Role::Tenant).then(|| peer.name().into())
    }

    fn opened_at(&self) -> Option<Instant> {
        Some(self.admission.opened_at)
    }

    fn disconnect(&self) {
        self.replies.outbox.close();
        self.with_stream(|stream| stream.close());
        self.pause.changed.raise();
        self.budget.eased.raise();
    }

    fn is_disconnected(&self) -> bool {
        self.replies.outbox.is_closed()
    }

    fn flushed(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(self.replies.outbox.flushed())
    }

    fn set_paused(&self, is_paused: bool) {
        self.pause.is_wanted.set(is_paused);
        self.pause.changed.raise();
    }

    fn drained(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(self.until_drained())
    }

    fn detach(&self) -> LocalBoxFuture<'_, Option<Resume>> {
        Box::pin(self.take_off_thread())
    }
}
