//! Large sends, which the [crew](crate::crew) does for the event loop. For a [full](crate::relief) loop it does small ones too.
//!
//! Copying them would hold up the loop for longer than a hand-off takes, and the copies of a large append can be
//! sent side by side. The thread goes on for as long as it is given more, so the reader never waits for the loop to
//! start it again. It does not block: the loop still does the waiting for room.

use std::cell::Cell;
use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use rustix::io::Errno;
use weir_host::MAX_INLINE_BYTES;
use weir_host::net::slices_of;

use crate::crew::lock;
use crate::relief;
use crate::socket_calls::{Sent, send};

/// A large send is cut into chunks of this size. TCP processes no acknowledgement while a send holds the socket, so the
/// reader would sit idle through a longer one.
const CHUNK_BYTES: usize = 1 << 20;

/// The state of one socket's large sends.
#[derive(Default)]
pub struct BulkSend {
    queue: Arc<Mutex<Queue>>,
    /// How much of the start of the writer's parts the thread has been given.
    handed_bytes: Cell<usize>,
}

#[derive(Default)]
struct Queue {
    is_sending: bool,
    /// How much more the thread takes. A small send shares its thread with those of other sockets, and must not keep it.
    room_bytes: usize,
    /// The data that is still to be sent. It is bounded by what the writer offers at once.
    parts: VecDeque<Bytes>,
    receive: Option<Box<dyn FnOnce() + Send>>,
    /// How many bytes have been sent since the writer was last told.
    sent_bytes: usize,
    failure: Option<Errno>,
    writer: Option<Waker>,
}

impl BulkSend {
    /// While the thread has a part of the stream, nothing may be sent in another way.
    pub fn is_engaged(&self) -> bool {
        self.handed_bytes.get() > 0
    }

    /// `parts` must be all that has not been reported as sent, divided as in the last call, and may have more at the
    /// end.
    pub fn poll_send(&self, cx: &Context<'_>, fd: &Arc<OwnedFd>, parts: &[Bytes]) -> Poll<Sent> {
        let (mut queue, starts) = (lock(&self.queue), !self.is_engaged());
        let offered_bytes: usize = parts.iter().map(Bytes::len).sum();
        if starts {
            queue.room_bytes = if offered_bytes > MAX_INLINE_BYTES { usize::MAX } else { MAX_INLINE_BYTES };
        }
        let room_bytes = queue.room_bytes.checked_sub(offered_bytes - self.handed_bytes.get());
        if let Some(room_bytes) = room_bytes.filter(|_| starts || queue.is_sending) {
            let mut end = 0;
            for part in parts {
                end += part.len();
                queue.parts.extend((end > self.handed_bytes.get()).then(|| part.clone()));
            }
            self.handed_bytes.set(end);
            (queue.is_sending, queue.room_bytes) = (true, room_bytes);
        }
        let (sent_bytes, failure) = (std::mem::take(&mut queue.sent_bytes), queue.failure.take());
        self.handed_bytes.update(|bytes| if queue.is_sending { bytes - sent_bytes } else { 0 });
        queue.writer = queue.is_sending.then(|| cx.waker().clone());
        drop(queue);
        if starts {
            let (queue, fd) = (self.queue.clone(), fd.clone());
            relief::hand_off(self.handed_bytes.get(), move || while send_chunk(&queue, &fd) {});
        }
        match (sent_bytes, failure) {
            (0, None) => Poll::Pending,
            (0, Some(failure)) => Poll::Ready(Err(failure)),
            // The next send will meet the failure again.
            (sent_bytes, _) => Poll::Ready(Ok(sent_bytes)),
        }
    }

    /// Has `receive` run when the thread next lets go of the socket, or at once if it has. One may wait at a time.
    pub fn between_chunks(&self, receive: impl FnOnce() + Send + 'static) {
        let mut queue = lock(&self.queue);
        if queue.is_sending {
            assert!(queue.receive.replace(Box::new(receive)).is_none(), "a socket has one reader");
        } else {
            drop(queue);
            receive();
        }
    }
}

/// Returns whether there is more to send, and room for it.
fn send_chunk(queue: &Mutex<Queue>, fd: &OwnedFd) -> bool {
    let (chunk, bytes) = lock(queue).take_chunk();
    let sent = send(fd, &slices_of(&chunk));
    let mut queue = lock(queue);
    (queue.sent_bytes, queue.failure) = (queue.sent_bytes + sent.unwrap_or(0), sent.err());
    if sent != Ok(bytes) {
        queue.parts.clear();
    }
    let goes_on = !queue.parts.is_empty();
    if !goes_on {
        // Thousands of connections sit idle, and should hold no memory while they do.
        (queue.is_sending, queue.parts) = (false, VecDeque::new());
    }
    let (receive, writer) = (queue.receive.take(), queue.writer.take());
    drop(queue);
    receive.into_iter().for_each(|receive| receive());
    writer.into_iter().for_each(Waker::wake);
    goes_on
}

impl Queue {
    fn take_chunk(&mut self) -> (Vec<Bytes>, usize) {
        let (mut chunk, mut bytes) = (Vec::new(), 0);
        while let Some(part) = self.parts.pop_front_if(|_| bytes < CHUNK_BYTES) {
            bytes += part.len();
            chunk.push(part);
        }
        (chunk, bytes)
    }
}
