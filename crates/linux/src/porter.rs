//! Large sends, which a thread of tokio's blocking pool does for the event loop.
//!
//! Copying them would hold up the loop for longer than a hand-off takes, and the copies of a large append can be
//! sent side by side. The thread goes on for as long as it is given more, so the reader never waits for the loop to
//! start it again. It does not block: the loop still does the waiting for room.

use std::cell::Cell;
use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use rustix::io::Errno;
use weir_host::net::slices_of;

use crate::socket::{Sent, send};

/// TCP hears no acknowledgement while a send holds the socket, so the reader would sit idle through a long one.
const HELPING_BYTES: usize = 1 << 20;

/// Of one socket.
#[derive(Default)]
pub struct Porter {
    load: Arc<Mutex<Load>>,
    /// How much of the start of the writer's parts the thread has been given.
    handed_bytes: Cell<usize>,
}

#[derive(Default)]
struct Load {
    is_carried: bool,
    /// No more than the writer offers at once.
    parts: VecDeque<Bytes>,
    errand: Option<Box<dyn FnOnce() + Send>>,
    /// Since the writer was last told.
    sent_bytes: usize,
    failure: Option<Errno>,
    writer: Option<Waker>,
}

impl Porter {
    /// While it is, nothing may be sent in another way.
    pub fn is_engaged(&self) -> bool {
        self.handed_bytes.get() > 0
    }

    /// `parts` are all that has not been reported as sent, divided as before, and perhaps more.
    pub fn poll_send(&self, cx: &Context<'_>, fd: &Arc<OwnedFd>, parts: &[Bytes]) -> Poll<Sent> {
        let (mut load, starts) = (lock(&self.load), !self.is_engaged());
        if starts || load.is_carried {
            let mut end = 0;
            for part in parts {
                end += part.len();
                load.parts.extend((end > self.handed_bytes.get()).then(|| part.clone()));
            }
            self.handed_bytes.set(end);
            load.is_carried = true;
        }
        let (sent_bytes, failure) = (std::mem::take(&mut load.sent_bytes), load.failure.take());
        self.handed_bytes.update(|bytes| if load.is_carried { bytes - sent_bytes } else { 0 });
        load.writer = load.is_carried.then(|| cx.waker().clone());
        drop(load);
        if starts {
            let (load, fd) = (self.load.clone(), fd.clone());
            tokio::task::spawn_blocking(move || while send_a_helping(&load, &fd) {});
        }
        match (sent_bytes, failure) {
            (0, None) => Poll::Pending,
            (0, Some(failure)) => Poll::Ready(Err(failure)),
            // The next send will meet the failure again.
            (sent_bytes, _) => Poll::Ready(Ok(sent_bytes)),
        }
    }

    /// Has `errand` run when the thread next lets go of the socket, or at once if it has. One may wait at a time.
    pub fn between_helpings(&self, errand: impl FnOnce() + Send + 'static) {
        let mut load = lock(&self.load);
        if load.is_carried {
            assert!(load.errand.replace(Box::new(errand)).is_none(), "a socket has one reader");
        } else {
            drop(load);
            errand();
        }
    }
}

/// Returns whether there is more to send, and room for it.
fn send_a_helping(load: &Mutex<Load>, fd: &OwnedFd) -> bool {
    let (helping, bytes) = lock(load).take_helping();
    let sent = send(fd, &slices_of(&helping));
    let mut load = lock(load);
    (load.sent_bytes, load.failure) = (load.sent_bytes + sent.unwrap_or(0), sent.err());
    if sent != Ok(bytes) {
        load.parts.clear();
    }
    let goes_on = !load.parts.is_empty();
    if !goes_on {
        // Thousands of connections sit idle, and should hold no memory while they do.
        (load.is_carried, load.parts) = (false, VecDeque::new());
    }
    let (errand, writer) = (load.errand.take(), load.writer.take());
    drop(load);
    errand.into_iter().for_each(|errand| errand());
    writer.into_iter().for_each(Waker::wake);
    goes_on
}

impl Load {
    fn take_helping(&mut self) -> (Vec<Bytes>, usize) {
        let (mut helping, mut bytes) = (Vec::new(), 0);
        while let Some(part) = self.parts.pop_front_if(|_| bytes < HELPING_BYTES) {
            bytes += part.len();
            helping.push(part);
        }
        (helping, bytes)
    }
}

fn lock(load: &Mutex<Load>) -> MutexGuard<'_, Load> {
    load.lock().expect("nothing that holds the lock panics")
}
