//! A TLS session on top of a stream, which is itself used as a stream.
//!
//! Streams have no flush. So bytes count as written only once their records have all gone to the stream below, and a
//! writer that is told to wait is, in effect, the task that flushes.

use std::cell::{Cell, RefCell};
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, BytesMut};
use futures::task::AtomicWaker;
use weir_core::Identity;
use weir_host::net::{Detached, Stream, sole_owner};

use crate::record::MAX_RECORD_BYTES;
use crate::refusal::{PEER_IS_REVOKED, denied, explain};
use crate::revocation::Peer;
use crate::session::Session;

/// This much is read from the stream below at a time, or encrypted ahead of it.
const BATCH_BYTES: usize = 128 << 10;
const SHARED_BUFFER_BYTES: usize = BATCH_BYTES + MAX_RECORD_BYTES;

thread_local! {
    /// Records are decrypted as soon as they arrive, and sent as soon as they are encrypted. So the streams of a thread
    /// can take turns with one buffer, which stays in the processor's cache.
    static SHARED_BUFFER: Cell<BytesMut> = Cell::default();
}

/// Moves `records` into the shared buffer, to make room for a batch behind them.
fn borrow_buffer(records: &mut BytesMut) {
    let mut buffer = SHARED_BUFFER.take();
    buffer.reserve(SHARED_BUFFER_BYTES);
    buffer.extend_from_slice(records);
    *records = buffer;
}

/// Unless much is left of `records`, moves that out of the shared buffer. So an idle stream holds next to no memory.
fn return_buffer(records: &mut BytesMut) {
    if records.len() <= MAX_RECORD_BYTES {
        let rest = BytesMut::from(&records[..]);
        let mut buffer = std::mem::replace(records, rest);
        buffer.clear();
        if buffer.try_reclaim(SHARED_BUFFER_BYTES) {
            SHARED_BUFFER.set(buffer);
        }
    }
}

pub struct TlsStream {
    below: Rc<dyn Stream>,
    state: RefCell<State>,
    pub peer: Arc<Peer>,
}

struct State {
    session: Session,
    /// The records that have arrived, and have not been read yet.
    incoming: BytesMut,
    /// The records that have been encrypted, and have not been sent yet.
    outgoing: BytesMut,
    /// How much of what the writer is offering has been encrypted already.
    encrypted_bytes: usize,
    has_sent_close_alert: bool,
}

impl State {
    /// Appends data that has arrived, and returns how much.
    fn decrypt_into(&mut self, into: &mut BytesMut, wanted_bytes: usize) -> usize {
        let before = into.len();
        loop {
            let arrived_bytes = self.incoming.len();
            let data = self.session.next_data(&mut self.incoming);
            if into.len() == before && !data.is_empty() {
                // A new buffer is made for what has arrived, and not for the most that could come.
                let is_new = into.capacity() == 0;
                into.reserve(if is_new { wanted_bytes.min(arrived_bytes) } else { wanted_bytes }.max(1));
            }
            // Growing the buffer would copy all that is in it, so the rest waits for the next call.
            let fits = data.len().min(into.capacity() - into.len());
            if fits == 0 {
                return into.len() - before;
            }
            into.extend_from_slice(&data[..fits]);
            self.session.consume(&mut self.incoming, fits);
        }
    }

    /// This is ready once all that has been encrypted has been sent.
    fn poll_send(&mut self, cx: &mut Context<'_>, below: &dyn Stream) -> Poll<io::Result<()>> {
        while !self.outgoing.is_empty() {
            let sent = ready!(below.poll_write(cx, &[IoSlice::new(&self.outgoing)]))?;
            self.outgoing.advance(sent);
        }
        return_buffer(&mut self.outgoing);
        Poll::Ready(Ok(()))
    }

    /// Sends the last alert if that needs no waiting. A writer that is waiting must not lose its wake-up to this.
    fn send_close_alert(&mut self, below: &dyn Stream) {
        if self.outgoing.is_empty() && !std::mem::replace(&mut self.has_sent_close_alert, true) {
            self.session.send_close_alert(&mut self.outgoing);
            let _ = self.poll_send(&mut Context::from_waker(Waker::noop()), below);
        }
    }
}

impl TlsStream {
    /// `incoming` is what has arrived behind the handshake.
    pub fn new(below: Rc<dyn Stream>, session: Session, incoming: BytesMut, peer: Arc<Peer>) -> Self {
        let state = State {
            session,
            incoming,
            outgoing: BytesMut::new(),
            encrypted_bytes: 0,
            has_sent_close_alert: false,
        };
        Self { below, state: state.into(), peer }
    }

    /// Closes the stream if its peer has been revoked. Otherwise `waiter` is told if that happens.
    fn check_peer(&self, waiter: &AtomicWaker, cx: &Context<'_>) -> io::Result<()> {
        waiter.register(cx.waker());
        if self.peer.is_revoked() {
            self.close();
            return Err(denied(PEER_IS_REVOKED));
        }
        Ok(())
    }
}

impl Stream for TlsStream {
    fn poll_read(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        wanted_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        self.check_peer(&self.peer.reader, cx)?;
        let state = &mut *self.state.borrow_mut();
        loop {
            let read = state.decrypt_into(into, wanted_bytes);
            return_buffer(&mut state.incoming);
            match state.session.end() {
                // The session remembers its end, for the call after this.
                _ if read > 0 => return Poll::Ready(Ok(read)),
                Some(Ok(())) => return Poll::Ready(Ok(0)),
                Some(Err(error)) => {
                    let refusal = denied(explain(error));
                    state.send_close_alert(&*self.below);
                    return Poll::Ready(Err(refusal));
                }
                None => borrow_buffer(&mut state.incoming),
            }
            match self.below.poll_read(cx, &mut state.incoming, BATCH_BYTES) {
                Poll::Ready(Ok(1..)) => {}
                // Every message gives its length, so a stream that is cut short cannot be mistaken for a complete
                // one.
                nothing => {
                    return_buffer(&mut state.incoming);
                    return nothing;
                }
            }
        }
    }

    fn poll_write(&self, cx: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        self.check_peer(&self.peer.writer, cx)?;
        let state = &mut *self.state.borrow_mut();
        if state.has_sent_close_alert {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if state.encrypted_bytes == 0 {
            borrow_buffer(&mut state.outgoing);
            let encrypted = state.session.encrypt(parts, BATCH_BYTES, &mut state.outgoing);
            state.encrypted_bytes = encrypted.map_err(io::Error::other)?;
        }
        ready!(state.poll_send(cx, &*self.below))?;
        Poll::Ready(Ok(std::mem::take(&mut state.encrypted_bytes)))
    }

    fn check_permitted(&self, cx: &Context<'_>) -> io::Result<()> {
        self.check_peer(&self.peer.writer, cx)
    }

    fn peer_has_closed(&self) -> bool {
        self.peer.is_revoked() || self.below.peer_has_closed()
    }

    fn close(&self) {
        self.state.borrow_mut().send_close_alert(&*self.below);
        self.below.close();
    }

    fn detach(self: Rc<Self>) -> io::Result<Detached> {
        let Self { below, state, peer } = sole_owner(self)?;
        let below = below.detach()?;
        Ok(Detached::new(move || Ok(Rc::new(Self { below: below.attach()?, state, peer }))))
    }

    fn origin(&self) -> Option<IpAddr> {
        self.below.origin()
    }

    fn peer(&self) -> Option<&Identity> {
        Some(&self.peer.identity)
    }
}
