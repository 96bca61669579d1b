//! A TLS session on top of a stream, which is itself used as a stream.
//!
//! Streams have no flush. So bytes count as written only once their records have all gone to the stream below, and a
//! writer that is told to wait is, in effect, the task that flushes.
//!
//! Large transfers go to a helper, which moves each batch and works on it while it is in the processor's cache.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Bytes, BytesMut};
use futures::task::AtomicWaker;
use rustls::Error;
use weir_core::Identity;
use weir_host::net::{Detached, Stream, slices_of, sole_owner};

use crate::buffer::BATCH_BYTES;
use crate::incoming::Incoming;
use crate::lendable::Lendable;
use crate::outgoing::Outgoing;
use crate::refusal::{PEER_IS_REVOKED, denied, explain};
use crate::revocation::Peer;
use crate::session::Session;

pub struct TlsStream {
    below: Rc<dyn Stream>,
    /// A job returns the data that it has read.
    incoming: RefCell<Lendable<Incoming, BytesMut>>,
    /// A job returns how much it has written.
    outgoing: RefCell<Lendable<Outgoing, usize>>,
    /// A peer that has shown a [shared key](crate::psk) has no certificate.
    pub peer: Option<Arc<Peer>>,
}

impl TlsStream {
    /// `records` is what has arrived behind the handshake.
    pub fn new(below: Rc<dyn Stream>, session: Session, records: BytesMut, peer: Option<Arc<Peer>>) -> Self {
        let incoming = Lendable::Here(Incoming { session: session.receiving, records }).into();
        Self { below, incoming, outgoing: Lendable::Here(Outgoing::new(session.sending)).into(), peer }
    }

    /// Nothing is sent in the middle of a write, so a writer that is waiting cannot lose its wake-up to this.
    fn send_close_alert(&self, end: Option<&Result<(), Error>>) {
        if let Some(outgoing) = self.outgoing.borrow_mut().here() {
            let cx = &mut Context::from_waker(Waker::noop());
            outgoing
                .send_close_alert(end, |records: &[u8]| self.below.poll_write(cx, &[IoSlice::new(records)]));
        }
    }

    /// Closes the stream if its peer has been revoked. Otherwise `waiter` is told if that happens.
    fn check_peer(&self, waiter: fn(&Peer) -> &AtomicWaker, cx: &Context<'_>) -> io::Result<()> {
        let Some(peer) = &self.peer else { return Ok(()) };
        waiter(peer).register(cx.waker());
        if peer.is_revoked() {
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
        self.check_peer(|peer| &peer.reader, cx)?;
        let mut incoming = self.incoming.borrow_mut();
        let (incoming, from_helper) = ready!(incoming.poll_here(cx))?;
        if let Some(data) = from_helper {
            let bytes = data.len();
            into.unsplit(data);
            if bytes > 0 {
                return Poll::Ready(Ok(bytes));
            }
        }
        let read = ready!(incoming.poll_read(into, wanted_bytes, |records| self.below.poll_read(
            cx,
            records,
            BATCH_BYTES
        )))?;
        match incoming.session.end() {
            // If there was data, the session remembers its end for the call after this.
            end @ Some(Err(error)) if read == 0 => {
                self.send_close_alert(end);
                Poll::Ready(Err(denied(explain(error))))
            }
            _ => Poll::Ready(Ok(read)),
        }
    }

    fn poll_read_rest(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        missing_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        if self.incoming.borrow_mut().here().is_some()
            && let Some(helper) = self.below.helper_to_read(missing_bytes)
        {
            into.reserve(missing_bytes);
            let room = into.split_off(into.len());
            self.incoming.borrow_mut().lend(helper, None, move |incoming, below| incoming.fill(room, below));
        }
        self.poll_read(cx, into, missing_bytes)
    }

    fn poll_write(&self, cx: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        self.check_peer(|peer| &peer.writer, cx)?;
        match ready!(self.outgoing.borrow_mut().poll_here(cx))? {
            (_, Some(written @ 1..)) => Poll::Ready(Ok(written)),
            (outgoing, _) => outgoing
                .poll_write(parts, |records: &[u8]| self.below.poll_write(cx, &[IoSlice::new(records)])),
        }
    }

    fn poll_write_shared(&self, cx: &mut Context<'_>, parts: &[Bytes]) -> Poll<io::Result<usize>> {
        let bytes = parts.iter().map(Bytes::len).sum();
        if self.outgoing.borrow_mut().here().is_some_and(|outgoing| outgoing.is_flushed())
            && let Some(helper) = self.below.helper_to_write(bytes)
        {
            self.check_peer(|peer| &peer.writer, cx)?;
            let parts = parts.to_vec();
            self.outgoing
                .borrow_mut()
                .lend(helper, Some(bytes), move |outgoing, below| outgoing.write_much(&parts, below));
        }
        self.poll_write(cx, &slices_of(parts))
    }

    fn is_full(&self) -> bool {
        self.below.is_full()
    }

    fn check_permitted(&self, cx: &Context<'_>) -> io::Result<()> {
        self.check_peer(|peer| &peer.writer, cx)
    }

    fn bear_with_pause(&self) {
        self.below.bear_with_pause();
    }

    fn peer_has_closed(&self) -> bool {
        self.peer.as_ref().is_some_and(|peer| peer.is_revoked()) || self.below.peer_has_closed()
    }

    fn close(&self) {
        self.send_close_alert(self.incoming.borrow_mut().here().and_then(|incoming| incoming.session.end()));
        self.below.close();
    }

    fn detach(self: Rc<Self>) -> io::Result<Detached> {
        let Self { below, incoming, outgoing, peer } = sole_owner(self)?;
        let below = below.detach()?;
        Ok(Detached::new(move || Ok(Rc::new(Self { below: below.attach()?, incoming, outgoing, peer }))))
    }

    fn origin(&self) -> Option<IpAddr> {
        self.below.origin()
    }

    fn peer(&self) -> Option<&Identity> {
        Some(&self.peer.as_ref()?.identity)
    }
}
