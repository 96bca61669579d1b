//! The interface through which a protocol tells the gateway about the client at the other end of a session.

use std::any::Any;
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use weir_core::FencingToken;
use weir_engine::volume::Caller;
use weir_host::Instant;
use weir_wire::types::writers::{AttachmentId, ConnectionId};

use super::Route;
use weir_wire::types::nvme_hosts::Sighting;

/// Serves a client that has been taken off one thread, given its volume's route on another.
pub type Resume = Box<dyn FnOnce(Rc<Route>) + Send>;

/// No write lands late, however late a transport learns of a hang-up (`docs/design/abandoned-writes.md`).
pub trait Client: Caller + Any {
    /// Names the client for an operator.
    fn name(&self) -> String;

    fn fencing_token(&self) -> FencingToken;

    /// Returns the tenant that the client's certificate names.
    fn tenant(&self) -> Option<String> {
        None
    }

    fn attachment(&self) -> Option<AttachmentId> {
        None
    }

    fn nvme_host(&self) -> Option<&Sighting> {
        None
    }

    /// Returns the connection, if the client has no right to the volume but its attachment.
    fn as_host(&self) -> Option<ConnectionId> {
        None
    }

    fn opened_at(&self) -> Option<Instant> {
        None
    }

    /// Ends the connection, so that the client has to make another. Nothing that it has queued is answered.
    fn disconnect(&self);

    /// Whether the connection has been ended. Unlike [`Caller::has_hung_up`], this is cheap enough for every write.
    fn is_disconnected(&self) -> bool;

    fn note_write(&self) {}

    /// Call this when the client has said goodbye or is evicted. After any other end of its connection it may come back.
    fn end_use(&self) {}

    /// Waits until the answers that have been given so far have left.
    fn flushed(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Stops taking the client's requests, or goes on again.
    fn set_paused(&self, is_paused: bool);

    /// Waits until a paused client has been sent the answers to all the requests that were taken.
    fn drained(&self) -> LocalBoxFuture<'_, ()>;

    /// Takes a drained client off this thread, unless it has gone. Here it counts as disconnected from then on.
    fn detach(&self) -> LocalBoxFuture<'_, Option<Resume>>;
}
