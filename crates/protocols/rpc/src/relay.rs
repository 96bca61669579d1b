//! Goes around a dead link, through a third server that both ends can reach.
//!
//! ```text
//! caller --Relay{address}--> relay --Relayed--> server
//!        <------Pong--------       <---Pong----
//!        ====== a new connection, end to end ======
//! ```
//!
//! After the two pongs the relay only copies bytes. The caller and the server then shake hands as on a direct
//! connection, so the relay can neither read nor forge a call, and nobody acts under another's name. A relay copies
//! nothing until the far end has proved to be a Weir server that expects it, so it opens no way to other services.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::pin;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::future::{Either, select};
use serde::{Deserialize, Serialize};
use weir_host::net::Stream;
use weir_host::{Inbox, Outbox};

use super::frame::{self, FrameError, Head, Kind, Message};
use super::{LinkError, Role};

const COPY_BYTES: usize = 128 << 10;

/// The message of a [`Kind::Relay`] frame.
#[derive(Serialize, Deserialize)]
pub struct Destination {
    pub address: String,
    pub role: String,
}

/// Whether servers take relayed connections from this role.
pub(super) fn may_relay(role: Role) -> bool {
    matches!(role, Role::Controller | Role::Node)
}

/// Sends one frame on a stream that carries nothing else yet, and waits for the pong.
pub(super) async fn ask(
    stream: &Rc<dyn Stream>,
    head: Head,
    message: &dyn Message,
    payload: Bytes,
) -> Result<(), LinkError> {
    let (outbox, mut inbox) = (Outbox::default(), Inbox::new(stream.clone()));
    frame::send(&outbox, head, message, payload);
    let answer = match select(pin!(frame::receive(&mut inbox)), pin!(outbox.pump(&**stream))).await {
        Either::Left((answer, _)) => answer?,
        Either::Right(_) => return Err(LinkError::Broken("closed by the peer".into())),
    };
    match answer.head.kind {
        Kind::Pong if inbox.buffer.is_empty() => Ok(()),
        Kind::Rejection => Err(LinkError::rejection(&answer.message)),
        other => Err(FrameError::UnknownKind(other as u8).into()),
    }
}

/// Copies both ways until either end hangs up.
pub(super) async fn splice(one: &dyn Stream, other: &dyn Stream) {
    select(pin!(copy(one, other)), pin!(copy(other, one))).await;
    one.close();
    other.close();
}

async fn copy(from: &dyn Stream, to: &dyn Stream) -> io::Result<()> {
    loop {
        let mut buffer = BytesMut::new();
        if poll_fn(|cx| from.poll_read(cx, &mut buffer, COPY_BYTES)).await? == 0 {
            return Ok(());
        }
        let mut unsent = &buffer[..];
        while !unsent.is_empty() {
            unsent = &unsent[poll_fn(|cx| to.poll_write(cx, &[IoSlice::new(unsent)])).await?..];
        }
    }
}
