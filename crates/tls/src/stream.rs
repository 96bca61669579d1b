//! A TLS session on a stream, which is again a stream.
//!
//! Streams have no flush. So bytes count as written only once their records have all gone to the stream below,
//! and a writer that is told to wait is, in effect, the task that flushes.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io::{self, BufRead, IoSlice, Write};
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, BytesMut};
use futures::task::AtomicWaker;
use rustls::{AlertDescription, CertificateError, Connection, Error};
use weir_core::Identity;
use weir_host::net::{Detached, Stream, sole_owner};

use crate::certificate;
use crate::revocation::Peer;

/// Taken from the stream below at a time, and encrypted ahead of it.
const BATCH_BYTES: usize = 128 << 10;
/// The session may have taken about this much of the records that follow the one that it has decrypted.
const MAX_READ_AHEAD_BYTES: usize = 4 << 10;
/// Several times what a handshake needs. It is all that a stranger can make us hold.
const MAX_HANDSHAKE_BYTES: usize = 16 << 10;

thread_local! {
    /// Records are decrypted as soon as they arrive, so the streams of a thread can take turns with one buffer, which
    /// stays in the processor's cache.
    static SPARE_BUFFER: Cell<BytesMut> = Cell::default();
}

/// An idle stream holds no buffer.
fn release_if_empty(records: &mut BytesMut) {
    if records.is_empty() {
        let mut buffer = std::mem::take(records);
        if buffer.try_reclaim(BATCH_BYTES) {
            SPARE_BUFFER.set(buffer);
        }
    }
}

pub const PEER_IS_REVOKED: &str = "the peer's certificate has been revoked";

/// `P` is the peer, once the handshake has shown who that is.
pub struct TlsStream<P = Arc<Peer>> {
    below: Rc<dyn Stream>,
    session: RefCell<Connection>,
    /// Arrived, and not yet given to the session.
    records: RefCell<BytesMut>,
    /// How much of what the writer is offering has been encrypted already.
    encrypted_bytes: Cell<usize>,
    pub peer: P,
}

pub type Handshake = TlsStream<()>;

impl Handshake {
    pub fn new(below: Rc<dyn Stream>, mut session: Connection) -> Self {
        session.set_buffer_limit(Some(BATCH_BYTES));
        Self {
            below,
            session: session.into(),
            records: RefCell::default(),
            encrypted_bytes: 0.into(),
            peer: (),
        }
    }

    /// Waits for more of the handshake, and returns how much has come.
    pub async fn until_spoken_to(&self) -> io::Result<usize> {
        match poll_fn(|cx| self.poll_receive(cx, MAX_HANDSHAKE_BYTES / 4)).await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer hung up in the TLS handshake")),
            bytes => Ok(bytes),
        }
    }

    pub async fn finish(self) -> io::Result<TlsStream> {
        let mut received_bytes = 0;
        loop {
            poll_fn(|cx| self.poll_send(cx)).await?;
            if !self.session.borrow().is_handshaking() {
                break;
            }
            if received_bytes > MAX_HANDSHAKE_BYTES {
                return Err(denied("the TLS handshake is too long"));
            }
            if self.records.borrow().is_empty() {
                self.until_spoken_to().await?;
            }
            received_bytes += self.decrypt_some()?;
        }
        let Self { below, session, records, encrypted_bytes, .. } = self;
        let shown = session.borrow().peer_certificates().and_then(<[_]>::first).cloned();
        let peer = shown.and_then(|shown| Some(Peer::new(certificate::identity(&shown)?, shown)));
        let peer = peer.ok_or_else(|| denied("the peer's certificate names no role"))?.into();
        Ok(TlsStream { below, session, records, encrypted_bytes, peer })
    }
}

impl TlsStream {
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

impl<P> TlsStream<P> {
    fn poll_receive(&self, cx: &mut Context<'_>, wanted_bytes: usize) -> Poll<io::Result<usize>> {
        let mut records = self.records.borrow_mut();
        if wanted_bytes == BATCH_BYTES && records.capacity() == 0 {
            *records = SPARE_BUFFER.take();
            records.reserve(BATCH_BYTES);
        }
        let received = self.below.poll_read(cx, &mut records, wanted_bytes);
        release_if_empty(&mut records);
        received
    }

    /// Returns how many bytes of records the session took.
    fn decrypt_some(&self) -> io::Result<usize> {
        let (mut session, mut records) = (self.session.borrow_mut(), self.records.borrow_mut());
        let taken = session.read_tls(&mut &records[..])?;
        records.advance(taken);
        release_if_empty(&mut records);
        if let Err(error) = session.process_new_packets() {
            drop(session);
            self.send_last_words();
            return Err(denied(explain(&error)));
        }
        // A session that has been closed takes nothing more.
        if taken == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(taken) }
    }

    /// Ready once the session has nothing left to send.
    fn poll_send(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut session = self.session.borrow_mut();
        while session.wants_write() {
            match session.write_tls(&mut Polled(&*self.below, cx)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Poll::Pending,
                written => written?,
            };
        }
        Poll::Ready(Ok(()))
    }

    /// Sends an alert if that needs no waiting. A writer that is waiting must not lose its wake-up to this.
    fn send_last_words(&self) {
        if self.encrypted_bytes.get() == 0 {
            let _ = self.poll_send(&mut Context::from_waker(Waker::noop()));
        }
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
        let mut read = 0;
        loop {
            let mut session = self.session.borrow_mut();
            let mut reader = session.reader();
            match reader.fill_buf() {
                Ok([]) => return Poll::Ready(Ok(read)),
                Ok(plain) => {
                    if read == 0 {
                        // A new buffer is made for what has arrived, and not for the most that could come.
                        let arrived_bytes = plain.len() + self.records.borrow().len() + MAX_READ_AHEAD_BYTES;
                        let is_new = into.capacity() == 0;
                        into.reserve(
                            if is_new { wanted_bytes.min(arrived_bytes) } else { wanted_bytes }.max(1),
                        );
                    }
                    // Growing the buffer would copy all that is in it, so the rest waits for the next call.
                    let fits = plain.len().min(into.capacity() - into.len());
                    into.extend_from_slice(&plain[..fits]);
                    reader.consume(fits);
                    read += fits;
                    if into.len() == into.capacity() {
                        return Poll::Ready(Ok(read));
                    }
                    continue;
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => drop(session),
                Err(error) => return Poll::Ready(Err(error)),
            }
            if self.records.borrow().is_empty() {
                // Every message gives its length, so a stream that is cut short passes for nothing else.
                if read > 0 || ready!(self.poll_receive(cx, BATCH_BYTES))? == 0 {
                    return Poll::Ready(Ok(read));
                }
            }
            match self.decrypt_some() {
                // The session remembers its error, for the call after this.
                Err(_) if read > 0 => return Poll::Ready(Ok(read)),
                taken => taken?,
            };
        }
    }

    fn poll_write(&self, cx: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        self.check_peer(&self.peer.writer, cx)?;
        if self.encrypted_bytes.get() == 0 {
            self.encrypted_bytes.set(self.session.borrow_mut().writer().write_vectored(parts)?);
        }
        ready!(self.poll_send(cx))?;
        Poll::Ready(Ok(self.encrypted_bytes.take()))
    }

    fn is_behind(&self) -> bool {
        self.below.is_behind()
    }

    fn peer_has_closed(&self) -> bool {
        self.peer.is_revoked() || self.below.peer_has_closed()
    }

    fn unacknowledged_bytes(&self) -> u64 {
        self.below.unacknowledged_bytes()
    }

    fn close(&self) {
        self.session.borrow_mut().send_close_notify();
        self.send_last_words();
        self.below.close();
    }

    fn detach(self: Rc<Self>) -> io::Result<Detached> {
        let Self { below, session, records, encrypted_bytes, peer } = sole_owner(self)?;
        let below = below.detach()?;
        Ok(Detached::new(move || {
            Ok(Rc::new(Self { below: below.attach()?, session, records, encrypted_bytes, peer }))
        }))
    }

    fn origin(&self) -> Option<IpAddr> {
        self.below.origin()
    }

    fn peer(&self) -> Option<&Identity> {
        Some(&self.peer.identity)
    }
}

/// A stream as the non-blocking writer that rustls expects.
struct Polled<'a, 'b>(&'a dyn Stream, &'a mut Context<'b>);

impl Write for Polled<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        match self.0.poll_write(self.1, parts) {
            Poll::Ready(written) => written,
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn denied(why: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, why.into())
}

fn explain(error: &Error) -> String {
    match error {
        Error::InvalidCertificate(CertificateError::UnknownIssuer) => {
            "the peer's certificate is from another authority".into()
        }
        Error::InvalidCertificate(CertificateError::NotValidForNameContext { expected, .. }) => {
            let name = expected.to_str();
            format!("the peer is not a {}", name.split('.').next().unwrap_or_default())
        }
        Error::AlertReceived(AlertDescription::UnknownCA) => {
            "the peer does not trust the authority of our certificate".into()
        }
        Error::InvalidCertificate(CertificateError::Revoked) => PEER_IS_REVOKED.into(),
        Error::AlertReceived(AlertDescription::CertificateRevoked) => {
            "our certificate has been revoked".into()
        }
        Error::InvalidMessage(_) => "the peer does not speak TLS".into(),
        other => format!("TLS failed: {other}"),
    }
}
