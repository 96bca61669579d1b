//! Receives that another thread does for the event loop: large ones, and those that would wait for a large send.

use std::cell::RefCell;
use std::io;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use futures::FutureExt;
use rustix::io::Errno;
use tokio::sync::oneshot;

use crate::poller::Watched;
use crate::socket_calls::receive_into_room;

/// The free end of a reader's buffer, while another thread receives into it.
#[derive(Default)]
pub struct BulkReceive(RefCell<Option<oneshot::Receiver<Returned>>>);

type Returned = (BytesMut, Result<(usize, usize), Errno>);

impl BulkReceive {
    pub fn is_under_way(&self) -> bool {
        self.0.borrow().is_some()
    }

    /// Returns the job that receives what has arrived, into at least `room_bytes`. It does not wait for more.
    pub fn begin(&self, socket: &Watched, into: &mut BytesMut, room_bytes: usize) -> impl FnOnce() + use<> {
        // This is noted now, so that data which arrives after the other thread has read the socket is not forgotten.
        socket.note_drained();
        into.reserve(room_bytes);
        let (fd, mut room, (done, returned)) =
            (socket.fd.clone(), into.split_off(into.len()), oneshot::channel());
        self.0.replace(Some(returned));
        move || {
            let received = receive_into_room(&fd, &mut room, usize::MAX);
            let _unless_the_socket_is_gone = done.send((room, received));
        }
    }

    /// Waits for the other thread to return the buffer, and appends what it received. Returns None if no receive was
    /// under way, or if it got nothing.
    pub fn poll_finish(
        &self,
        cx: &mut Context<'_>,
        socket: &Watched,
        into: &mut BytesMut,
    ) -> Poll<Option<io::Result<usize>>> {
        let mut under_way = self.0.borrow_mut();
        let Some(receiving) = &mut *under_way else { return Poll::Ready(None) };
        let returned = ready!(receiving.poll_unpin(cx));
        *under_way = None;
        let (room, received) = returned.map_err(io::Error::other)?;
        into.unsplit(room);
        if received.map_or_else(|error| error != Errno::AGAIN, |(bytes, room)| bytes == room) {
            socket.note_input();
        }
        Poll::Ready(match received {
            Err(Errno::AGAIN | Errno::INTR) => None,
            received => Some(received.map(|(bytes, _)| bytes).map_err(io::Error::from)),
        })
    }
}
