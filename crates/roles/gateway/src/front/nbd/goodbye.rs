//! Tells a client that has said goodbye from one that has hung up.
//!
//! Both close their end, but the first still wants all that it sent before. Only the connection's reader can tell which it
//! is, since the goodbye comes last. A reader that has room finds out by reading on. One that waits for room looks ahead.

use std::time::Duration;

use weir_host::Inbox;

use super::connection::Connection;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Once a client has closed its end, all that is unread lies in the socket's buffer, which is smaller than this.
const MAX_UNREAD_BYTES: usize = 64 << 20;
/// An inbox may hold this much at any time, so to read that far needs no room.
const USUAL_UNREAD_BYTES: usize = 64 << 10;

/// Returns once the connection has ended, or the client has closed its end without a goodbye. It is safe to cancel.
pub async fn hang_up(connection: &Connection, inbox: &mut Inbox) {
    while !connection.is_closed() {
        if !connection.has_said_goodbye.get()
            && connection.socket.peer_has_closed()
            && read_the_rest(connection, inbox).await
        {
            if !weir_nbd::holds_disconnect(&inbox.buffer) {
                return;
            }
            connection.has_said_goodbye.set(true);
        }
        connection.session.host().sleep(LOOK_EVERY).await;
    }
}

/// Returns false if there is no room for the rest now. Until there is, the client is taken to be there.
async fn read_the_rest(connection: &Connection, inbox: &mut Inbox) -> bool {
    if inbox.fill(USUAL_UNREAD_BYTES).await.is_err() {
        return true;
    }
    let room = &connection.session.peer.admission.inbox_room;
    if !room.may_read_ahead() {
        return false;
    }
    // Nothing tells how much will come, so others are kept out meanwhile. The room is then kept until the connection
    // ends, since any of its requests may hold on to the buffer.
    let kept_bytes = room.read_ahead_bytes();
    room.keep_for_read_ahead(MAX_UNREAD_BYTES as u64);
    let mut inbox = scopeguard::guard(inbox, |inbox| {
        room.keep_for_read_ahead(kept_bytes.max(inbox.buffer.capacity() as u64));
    });
    while let unread_bytes @ ..MAX_UNREAD_BYTES = inbox.buffer.len()
        && inbox.fill_towards(unread_bytes + 1).await.is_ok()
    {}
    true
}
