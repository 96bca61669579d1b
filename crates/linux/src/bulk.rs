//! Large sends and receives, which tokio's blocking pool does for the event loop.
//!
//! Copying them would hold up the loop for longer than a hand-off takes, and the copies of a large append can be
//! sent side by side. None of this blocks: the loop still does the waiting for bytes and for room.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use rustix::io::Errno;
use tokio::task::{JoinHandle, spawn_blocking};
use weir_host::net::slices_of;

use crate::poller::Watched;
use crate::socket::{Sent, receive_into_room, send};

/// TCP hears no acknowledgement while a send holds the socket, so the reader would sit idle through a long one.
const HELPING_BYTES: usize = 1 << 20;

pub fn send_in_helpings(fd: &OwnedFd, parts: &[Bytes]) -> Sent {
    let (slices, mut sent_bytes) = (slices_of(parts), 0);
    let mut rest = &slices[..];
    while !rest.is_empty() {
        let (helping, bytes) = helping_of(rest);
        match send(fd, helping) {
            Ok(sent) if sent == bytes => sent_bytes += sent,
            Ok(sent) => return Ok(sent_bytes + sent),
            Err(_) if sent_bytes > 0 => break,
            Err(error) => return Err(error),
        }
        rest = &rest[helping.len()..];
    }
    Ok(sent_bytes)
}

fn helping_of<'a, 'b>(parts: &'a [IoSlice<'b>]) -> (&'a [IoSlice<'b>], usize) {
    let (mut count, mut bytes) = (0, 0);
    while count < parts.len() && bytes < HELPING_BYTES {
        bytes += parts[count].len();
        count += 1;
    }
    (&parts[..count], bytes)
}

/// The free end of a reader's buffer, while another thread receives into it.
#[derive(Default)]
pub struct Loan(RefCell<Option<JoinHandle<Returned>>>);

type Returned = (BytesMut, Result<(usize, usize), Errno>);

impl Loan {
    pub fn is_out(&self) -> bool {
        self.0.borrow().is_some()
    }

    /// Has whatever has arrived received, up to at least `room_bytes`.
    pub fn lend(&self, socket: &Watched, into: &mut BytesMut, room_bytes: usize) {
        // Now, so that what arrives after the other thread has looked is not forgotten.
        socket.note_drained();
        into.reserve(room_bytes);
        let (fd, mut room) = (socket.fd.clone(), into.split_off(into.len()));
        self.0.replace(Some(spawn_blocking(move || {
            let received = receive_into_room(&fd, &mut room, usize::MAX);
            (room, received)
        })));
    }

    /// Waits for the room, and appends what was received. None if there was no loan, or nothing came of it.
    pub fn poll_return(
        &self,
        cx: &mut Context<'_>,
        socket: &Watched,
        into: &mut BytesMut,
    ) -> Poll<Option<io::Result<usize>>> {
        let mut loan = self.0.borrow_mut();
        let Some(receiving) = &mut *loan else { return Poll::Ready(None) };
        let returned = ready!(receiving.poll_unpin(cx));
        *loan = None;
        let (room, received) = returned.map_err(io::Error::from)?;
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
