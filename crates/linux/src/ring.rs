//! Sockets on io_uring: one system call sends all that a turn has queued, and another brings in what has arrived.
//!
//! Each socket has a multishot receive into buffers that all share. It is cancelled while the reader is behind, so
//! that the peer is held back.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use io_uring::types::{BufRingEntry, Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, cqueue, opcode, squeue};
use slab::Slab;
use weir_host::net::Stream;

use crate::socket;

const ENTRIES: u32 = 1024;
const BUFFERS: usize = 256;
const BUFFER_BYTES: usize = 32 << 10;
const MAX_UNREAD_BYTES: usize = 1 << 20;

/// An operation's tag is its socket's key times `KINDS`, plus its kind.
const KINDS: u64 = 4;
const RECEIVE: u64 = 0;
const SEND: u64 = 1;
const CANCEL: u64 = 2;
/// Its key is the descriptor.
const BELL: u64 = 3;

pub struct Ring(RefCell<State>);

struct State {
    uring: IoUring,
    /// Both are leaked, since the kernel tears a ring down in its own time.
    offers: *mut BufRingEntry,
    buffers: *mut u8,
    offered: u16,
    sockets: Slab<Socket>,
}

#[repr(align(4096))]
struct Offers([BufRingEntry; BUFFERS]);

/// Kept until it has been dropped and the kernel has finished with it.
struct Socket {
    fd: Rc<OwnedFd>,
    arrived: BytesMut,
    ended_with: Option<i32>,
    is_receiving: bool,
    sending: Option<Box<Sending>>,
    sent: Option<i32>,
    reader: Option<Waker>,
    writer: Option<Waker>,
    is_dropped: bool,
}

struct Sending {
    _parts: Vec<Bytes>,
    _slices: Vec<libc::iovec>,
    header: libc::msghdr,
}

impl Ring {
    pub fn new(bells: [&OwnedFd; 2]) -> io::Result<Self> {
        let uring = IoUring::builder()
            .setup_single_issuer()
            .setup_defer_taskrun()
            .setup_submit_all()
            .setup_cqsize(8 * ENTRIES)
            .build(ENTRIES)?;
        // SAFETY: an entry is plain numbers.
        let offers = Box::leak(Box::new(unsafe { std::mem::zeroed::<Offers>() })).0.as_mut_ptr();
        // SAFETY: the entries are aligned to a page and never freed.
        unsafe { uring.submitter().register_buf_ring_with_flags(offers as u64, BUFFERS as u16, 0, 0) }?;
        let buffers = vec![0; BUFFERS * BUFFER_BYTES].leak().as_mut_ptr();
        let mut state = State { uring, offers, buffers, offered: 0, sockets: Slab::new() };
        (0..BUFFERS as u16).for_each(|buffer| state.offer(buffer));
        bells.iter().for_each(|bell| state.listen_for(bell.as_raw_fd()));
        Ok(Self(state.into()))
    }

    pub fn adopt(self: &Rc<Self>, fd: OwnedFd) -> Rc<dyn Stream> {
        let (fd, (arrived, ended_with, is_receiving, sending, sent, reader, writer, is_dropped)) =
            (Rc::new(fd), Default::default());
        let socket = Socket {
            fd: fd.clone(),
            arrived,
            ended_with,
            is_receiving,
            sending,
            sent,
            reader,
            writer,
            is_dropped,
        };
        Rc::new(RingStream { key: self.0.borrow_mut().sockets.insert(socket), ring: self.clone(), fd })
    }

    pub fn send(&self) {
        let mut state = self.0.borrow_mut();
        if !state.uring.submission().is_empty() {
            let _tried_again_at_the_next_look = state.uring.submit();
        }
    }

    /// Wakes the tasks whose operations have ended, and returns how many were receives.
    pub fn look(&self, may_wait: bool) -> usize {
        let state = &mut *self.0.borrow_mut();
        let at_once = Timespec::from(Duration::ZERO);
        let limit = if may_wait { SubmitArgs::new() } else { SubmitArgs::new().timespec(&at_once) };
        let _timed_out_or_interrupted = state.uring.submitter().submit_with_args(1, &limit);
        let mut messages = 0;
        loop {
            let Some(done) = state.uring.completion().next() else { return messages };
            messages += usize::from(done.user_data() % KINDS == RECEIVE);
            state.complete(&done);
        }
    }
}

impl State {
    fn push(&mut self, operation: squeue::Entry, key: usize, kind: u64) {
        let operation = operation.user_data(key as u64 * KINDS + kind);
        // SAFETY: whatever an operation points to is kept until it has completed.
        while unsafe { self.uring.submission().push(&operation) }.is_err() {
            let _ = self.uring.submit();
        }
    }

    fn offer(&mut self, buffer: u16) {
        // SAFETY: the kernel has handed this buffer back, and has therefore taken an entry too.
        unsafe {
            let entry = &mut *self.offers.add(usize::from(self.offered) % BUFFERS);
            entry.set_addr(self.buffers.add(usize::from(buffer) * BUFFER_BYTES) as u64);
            entry.set_len(BUFFER_BYTES as u32);
            entry.set_bid(buffer);
            self.offered = self.offered.wrapping_add(1);
            BufRingEntry::publish_tail(self.offers, self.offered);
        }
    }

    fn listen_for(&mut self, bell: RawFd) {
        self.push(
            opcode::PollAdd::new(Fd(bell), libc::POLLIN as u32).multi(true).build(),
            bell as usize,
            BELL,
        );
    }

    fn cancel(&mut self, key: usize, kind: u64) {
        self.push(opcode::AsyncCancel::new(key as u64 * KINDS + kind).build(), key, CANCEL);
    }

    fn complete(&mut self, done: &cqueue::Entry) {
        let (key, result, goes_on) =
            ((done.user_data() / KINDS) as usize, done.result(), cqueue::more(done.flags()));
        match done.user_data() % KINDS {
            RECEIVE => {
                if let Some(buffer) = cqueue::buffer_select(done.flags()) {
                    self.take_in(key, buffer, result.max(0) as usize);
                }
                let socket = &mut self.sockets[key];
                socket.is_receiving = goes_on;
                if result <= 0 && ![libc::ENOBUFS, libc::ECANCELED].contains(&-result) {
                    socket.ended_with = Some(result);
                }
                socket.reader.take().into_iter().for_each(Waker::wake);
            }
            SEND => {
                let socket = &mut self.sockets[key];
                (socket.sending, socket.sent) = (None, Some(result));
                socket.writer.take().into_iter().for_each(Waker::wake);
            }
            BELL if !goes_on => return self.listen_for(key as RawFd),
            _ => return,
        }
        self.forget_if_finished(key);
    }

    fn take_in(&mut self, key: usize, buffer: u16, bytes: usize) {
        // SAFETY: the kernel has filled this much of the buffer, and leaves it alone until it is offered again.
        let data = unsafe {
            std::slice::from_raw_parts(self.buffers.add(usize::from(buffer) * BUFFER_BYTES), bytes)
        };
        let arrived = &mut self.sockets[key].arrived;
        arrived.extend_from_slice(data);
        if (MAX_UNREAD_BYTES..MAX_UNREAD_BYTES + bytes).contains(&arrived.len()) {
            self.cancel(key, RECEIVE);
        }
        self.offer(buffer);
    }

    fn forget_if_finished(&mut self, key: usize) {
        let socket = &self.sockets[key];
        if socket.is_dropped && !socket.is_receiving && socket.sending.is_none() {
            self.sockets.remove(key);
        }
    }
}

struct RingStream {
    ring: Rc<Ring>,
    key: usize,
    fd: Rc<OwnedFd>,
}

fn outcome(result: i32) -> Poll<io::Result<usize>> {
    Poll::Ready(usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result)))
}

impl Stream for RingStream {
    fn poll_read(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        wanted_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        let mut state = self.ring.0.borrow_mut();
        let socket = &mut state.sockets[self.key];
        let bytes = socket.arrived.len();
        if bytes > 0 {
            let arrived = std::mem::take(&mut socket.arrived);
            if into.is_empty() {
                *into = arrived;
            } else {
                into.reserve(wanted_bytes);
                into.extend_from_slice(&arrived);
            }
            return Poll::Ready(Ok(bytes));
        }
        if let Some(result) = socket.ended_with {
            return outcome(result);
        }
        socket.reader = Some(cx.waker().clone());
        if !std::mem::replace(&mut socket.is_receiving, true) {
            let receive = opcode::RecvMulti::new(Fd(socket.fd.as_raw_fd()), 0).build();
            state.push(receive, self.key, RECEIVE);
        }
        Poll::Pending
    }

    fn poll_write(&self, cx: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        let copies: Vec<_> = parts.iter().map(|part| Bytes::copy_from_slice(part)).collect();
        self.poll_write_shared(cx, &copies)
    }

    fn poll_write_shared(&self, cx: &mut Context<'_>, parts: &[Bytes]) -> Poll<io::Result<usize>> {
        let mut state = self.ring.0.borrow_mut();
        let socket = &mut state.sockets[self.key];
        if let Some(result) = socket.sent.take() {
            return outcome(result);
        }
        socket.writer = Some(cx.waker().clone());
        if socket.sending.is_none() {
            let parts = parts.to_vec();
            let slice = |part: &Bytes| libc::iovec { iov_base: part.as_ptr() as _, iov_len: part.len() };
            let mut slices: Vec<_> = parts.iter().map(slice).collect();
            // SAFETY: a header is plain numbers and pointers that may be null.
            let mut header: libc::msghdr = unsafe { std::mem::zeroed() };
            (header.msg_iov, header.msg_iovlen) = (slices.as_mut_ptr(), slices.len() as _);
            let sending = socket.sending.insert(Box::new(Sending { _parts: parts, _slices: slices, header }));
            let send = opcode::SendMsg::new(Fd(self.fd.as_raw_fd()), &sending.header)
                .flags(libc::MSG_NOSIGNAL as u32);
            state.push(send.build(), self.key, SEND);
        }
        Poll::Pending
    }

    fn peer_has_closed(&self) -> bool {
        socket::peer_has_closed(&self.fd)
    }

    fn close(&self) {
        socket::close(&self.fd);
    }

    fn origin(&self) -> Option<IpAddr> {
        socket::origin(&self.fd)
    }
}

impl Drop for RingStream {
    fn drop(&mut self) {
        // This ends its operations too.
        self.close();
        let mut state = self.ring.0.borrow_mut();
        state.sockets[self.key].is_dropped = true;
        state.forget_if_finished(self.key);
    }
}
