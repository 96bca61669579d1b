//! Tells a client that has said goodbye from one that has hung up.
//!
//! Both close their end, but the first still wants all that it sent before. Only the connection's reader can tell which it
//! is, since the goodbye comes last. A reader that has room finds out by reading on. One that waits for room looks ahead.

use std::iter;
use std::time::Duration;

use weir_host::Inbox;
use weir_nbd::Parsed;

use super::connection::Connection;
use crate::route::Client;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Once a client has closed its end, all that is unread lies in the socket's buffer, which is smaller than this.
const MAX_UNREAD_BYTES: usize = 64 << 20;

/// Returns once the connection has ended, or the client has closed its end without a goodbye. It is safe to cancel.
pub async fn hang_up(connection: &Connection, inbox: &mut Inbox) {
    while !connection.is_disconnected() {
        if !connection.has_said_goodbye.get() && connection.peer_has_closed() {
            if !is_goodbye_ahead(connection, inbox).await {
                return;
            }
            connection.has_said_goodbye.set(true);
        }
        connection.host().sleep(LOOK_EVERY).await;
    }
}

async fn is_goodbye_ahead(connection: &Connection, inbox: &mut Inbox) -> bool {
    while inbox.buffer.len() < MAX_UNREAD_BYTES && inbox.fill_towards(inbox.buffer.len() + 1).await.is_ok() {}
    let mut rest = inbox.buffer.clone();
    let requests = iter::from_fn(|| connection.admission.dialect.parse(&mut rest).ok());
    requests.take_while(|next| !matches!(next, Parsed::NeedsBytes(_))).any(|next| next == Parsed::Disconnect)
}
