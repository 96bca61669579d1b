//! The handshake, which rustls carries out. It yields the keys of a [session](crate::session).

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::rc::Rc;

use bytes::{Buf, BytesMut};
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, EncodeTlsData, UnbufferedStatus};
use rustls::{CommonState, Error, ProtocolVersion};
use weir_host::net::Stream;

use crate::record::{self, Version};
use crate::refusal::{denied, explain};
use crate::revocation::Peer;
use crate::session::Session;
use crate::stream::TlsStream;

/// This is several times what a handshake needs. It bounds the memory that an unknown peer can make a server hold.
const MAX_HANDSHAKE_BYTES: usize = 16 << 10;

/// The client's or the server's part in a handshake. rustls gives them the same methods, but no trait.
pub trait Side {
    type Data;

    fn state(&self) -> &CommonState;
    fn process<'c, 'i>(&'c mut self, records: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data>;
    fn into_session(self) -> Result<Session, Error>;
}

macro_rules! side {
    ($connection:ty, $data:ty) => {
        impl Side for $connection {
            type Data = $data;

            fn state(&self) -> &CommonState {
                self
            }

            fn process<'c, 'i>(&'c mut self, records: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, $data> {
                self.process_tls_records(records)
            }

            fn into_session(self) -> Result<Session, Error> {
                let is_old = self.protocol_version() == Some(ProtocolVersion::TLSv1_2);
                let version = if is_old { Version::Tls12 } else { Version::Tls13 };
                let (secrets, schedule) = self.dangerous_into_kernel_connection()?;
                Session::new(version, secrets, Box::new(schedule))
            }
        }
    };
}

side!(UnbufferedClientConnection, ClientConnectionData);
side!(UnbufferedServerConnection, ServerConnectionData);

pub struct Handshake<S> {
    below: Rc<dyn Stream>,
    side: S,
    incoming: BytesMut,
    /// rustls is shown one more record at a time, so that it takes none that follow the handshake.
    shown_bytes: usize,
    discarded_bytes: usize,
    outgoing: BytesMut,
}

impl<S: Side> Handshake<S> {
    pub fn new(below: Rc<dyn Stream>, side: S) -> Self {
        let (incoming, outgoing) = Default::default();
        Self { below, side, incoming, shown_bytes: 0, discarded_bytes: 0, outgoing }
    }

    /// Waits for more of the handshake.
    pub async fn read_more(&mut self) -> io::Result<()> {
        read_more(&*self.below, &mut self.incoming, self.discarded_bytes).await
    }

    pub async fn finish(mut self) -> io::Result<TlsStream> {
        loop {
            let advanced = self.advance();
            let sent = send(&*self.below, &mut self.outgoing).await;
            advanced.map_err(|error| denied(explain(&error)))?;
            sent?;
            if !self.side.state().is_handshaking() {
                break;
            }
            self.show_more().await?;
        }
        let shown = self.side.state().peer_certificates().and_then(<[_]>::first).cloned();
        let peer = shown.and_then(Peer::from_certificate);
        let peer = peer.ok_or_else(|| denied("the peer's certificate names no role"))?;
        let session = self.side.into_session().map_err(|error| denied(explain(&error)))?;
        Ok(TlsStream::new(self.below, session, BytesMut::from(&self.incoming[..]), Some(peer.into())))
    }

    /// Gives rustls the records that it may see, and gathers its answer. After an error, the answer is the alert
    /// which reports it.
    fn advance(&mut self) -> Result<(), Error> {
        let mut outcome = Ok(());
        while outcome.is_ok() || self.side.state().wants_write() {
            let shown_bytes = self.shown_bytes.min(self.incoming.len());
            let UnbufferedStatus { discard, state } = self.side.process(&mut self.incoming[..shown_bytes]);
            let is_blocked = match state {
                Ok(ConnectionState::EncodeTlsData(record)) => {
                    append(record, &mut self.outgoing);
                    false
                }
                Ok(ConnectionState::TransmitTlsData(records)) => {
                    records.done();
                    false
                }
                Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => true,
                other => {
                    let error = other.err().unwrap_or(Error::HandshakeNotComplete);
                    let has_failed_before = outcome.is_err();
                    outcome = outcome.and(Err(error));
                    has_failed_before
                }
            };
            self.incoming.advance(discard);
            self.shown_bytes -= discard;
            self.discarded_bytes += discard;
            if is_blocked {
                break;
            }
        }
        outcome
    }

    async fn show_more(&mut self) -> io::Result<()> {
        match self.incoming.get(self.shown_bytes..).and_then(record::announced_bytes) {
            Some(record_bytes) => self.shown_bytes += record_bytes,
            None => self.read_more().await?,
        }
        Ok(())
    }
}

/// Waits for more of a handshake, of which `earlier_bytes` have left `incoming` already.
pub async fn read_more(below: &dyn Stream, incoming: &mut BytesMut, earlier_bytes: usize) -> io::Result<()> {
    if earlier_bytes + incoming.len() > MAX_HANDSHAKE_BYTES {
        return Err(denied("the TLS handshake is too long"));
    }
    match poll_fn(|cx| below.poll_read(cx, incoming, MAX_HANDSHAKE_BYTES / 4)).await? {
        0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer hung up in the TLS handshake")),
        _ => Ok(()),
    }
}

pub async fn send(below: &dyn Stream, outgoing: &mut BytesMut) -> io::Result<()> {
    while !outgoing.is_empty() {
        let sent = poll_fn(|cx| below.poll_write(cx, &[IoSlice::new(outgoing)])).await?;
        outgoing.advance(sent);
    }
    Ok(())
}

fn append<Data>(mut record: EncodeTlsData<'_, Data>, outgoing: &mut BytesMut) {
    let mut room = [0; record::MAX_RECORD_BYTES];
    let bytes = record.encode(&mut room).expect("there is room for the largest record");
    outgoing.extend_from_slice(&room[..bytes]);
}
