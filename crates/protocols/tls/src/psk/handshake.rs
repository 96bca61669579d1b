//! One handshake with one key. s2n-tls does no I/O here: it reads from one buffer and writes to another.
//!
//! It reads no further than the record that it needs, and sends no ticket. So whatever follows the handshake is left for the
//! session, whose counts of records begin at zero.

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_void};
use std::io;
use std::rc::Rc;
use std::task::Poll;

use aws_lc_rs::aead;
use bytes::BytesMut;
use s2n_tls::config::Config;
use s2n_tls::connection::Connection;
use s2n_tls::enums::{Blinding, Mode, PskHmac};
use s2n_tls::error::Error;
use s2n_tls::ffi::s2n_connection;
use s2n_tls::psk::Psk;
use s2n_tls::security::Policy;
use weir_host::net::Stream;

use super::SharedKey;
use super::schedule::{Schedule, Secret};
use crate::handshake::{read_more, send};
use crate::refusal::denied;
use crate::stream::TlsStream;

/// It allows only TLS 1.3, with X25519, P-256 or P-384. The library never changes a policy that has a version's name.
const POLICY: &str = "AWS-CRT-SDK-TLSv1.3";

pub struct Handshake {
    /// This points to `exchange`, so it comes first and is dropped first.
    connection: Connection,
    exchange: Rc<Exchange>,
}

/// What the library's callbacks work on.
#[derive(Default)]
struct Exchange {
    received: RefCell<BytesMut>,
    taken_bytes: Cell<usize>,
    to_send: RefCell<BytesMut>,
    client_secret: Cell<Option<Secret>>,
    server_secret: Cell<Option<Secret>>,
}

pub struct Failure {
    pub error: io::Error,
    /// If nothing has been read or written, another key can be tried.
    pub has_used_stream: bool,
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self { error, has_used_stream: true }
    }
}

impl Handshake {
    pub fn new(mode: Mode, key: &SharedKey, received: BytesMut) -> Result<Self, Error> {
        let exchange = Rc::new(Exchange { received: received.into(), ..Exchange::default() });
        let context = Rc::as_ptr(&exchange).cast_mut().cast();
        let (mut config, mut connection, mut psk) =
            (Config::builder(), Connection::new(mode), Psk::builder()?);
        config.set_security_policy(&Policy::from_version(POLICY)?)?.with_system_certs(false)?;
        // SAFETY: The exchange outlives the connection, which is the only holder of the configuration.
        unsafe {
            config.set_key_log_callback(Some(note_secret), context)?;
            connection.set_receive_context(context)?.set_send_context(context)?;
        }
        connection.set_receive_callback(Some(give_received))?.set_send_callback(Some(take_to_send))?;
        // By default the library puts the whole thread to sleep for up to 30 s after a failure.
        connection.set_config(config.build()?)?.set_blinding(Blinding::SelfService)?;
        psk.set_identity(key.identity.as_bytes())?.set_secret(&key.secret)?.set_hmac(PskHmac::SHA256)?;
        connection.append_psk(&psk.build()?)?;
        Ok(Self { connection, exchange })
    }

    pub async fn finish(mut self, below: Rc<dyn Stream>) -> Result<Rc<dyn Stream>, Failure> {
        let mut has_used_stream = false;
        loop {
            let is_done = match self.connection.poll_negotiate() {
                Poll::Ready(Err(error)) => {
                    let error = denied(format!("TLS failed, perhaps for a wrong key: {}", error.message()));
                    return Err(Failure { error, has_used_stream });
                }
                outcome => outcome.is_ready(),
            };
            has_used_stream = true;
            send(&*below, &mut self.exchange.to_send.take()).await?;
            let mut received = self.exchange.received.take();
            if is_done {
                let schedule = self.schedule().ok_or_else(|| denied("the peer has not used the key"))?;
                let session = schedule.into_session().map_err(io::Error::other)?;
                return Ok(Rc::new(TlsStream::new(below, session, BytesMut::from(&received[..]), None)));
            }
            read_more(&*below, &mut received, self.exchange.taken_bytes.get()).await?;
            self.exchange.received.replace(received);
        }
    }

    fn schedule(&self) -> Option<Schedule> {
        self.connection.negotiated_psk_identity_length().ok().filter(|&bytes| bytes > 0)?;
        let cipher = match self.connection.cipher_suite().ok()? {
            "TLS_AES_128_GCM_SHA256" => &aead::AES_128_GCM,
            "TLS_CHACHA20_POLY1305_SHA256" => &aead::CHACHA20_POLY1305,
            _ => return None,
        };
        let (client, server) = (self.exchange.client_secret.take()?, self.exchange.server_secret.take()?);
        Some(match self.connection.mode() {
            Mode::Client => Schedule { cipher, sending: client, receiving: server },
            Mode::Server => Schedule { cipher, sending: server, receiving: client },
        })
    }
}

unsafe extern "C" fn give_received(context: *mut c_void, room: *mut u8, room_bytes: u32) -> c_int {
    // SAFETY: The context is the exchange, which outlives the connection.
    let exchange = unsafe { &*context.cast::<Exchange>() };
    let mut received = exchange.received.borrow_mut();
    if received.is_empty() {
        errno::set_errno(errno::Errno(libc::EWOULDBLOCK));
        return -1;
    }
    let bytes = received.len().min(room_bytes as usize);
    // SAFETY: The library has room for `room_bytes`, in a buffer of its own.
    unsafe { room.copy_from_nonoverlapping(received.split_to(bytes).as_ptr(), bytes) };
    exchange.taken_bytes.update(|taken| taken + bytes);
    bytes as c_int
}

unsafe extern "C" fn take_to_send(context: *mut c_void, data: *const u8, bytes: u32) -> c_int {
    // SAFETY: The context is the exchange, and the library's data has that many bytes.
    let (exchange, data) =
        unsafe { (&*context.cast::<Exchange>(), std::slice::from_raw_parts(data, bytes as usize)) };
    exchange.to_send.borrow_mut().extend_from_slice(data);
    bytes as c_int
}

/// Takes a line in NSS's format for keys, which is the only form in which the library gives them out. It goes to no log.
unsafe extern "C" fn note_secret(
    context: *mut c_void,
    _: *mut s2n_connection,
    line: *mut u8,
    bytes: usize,
) -> c_int {
    // SAFETY: The context is the exchange, and the library's line has that many bytes.
    let (exchange, line) = unsafe { (&*context.cast::<Exchange>(), std::slice::from_raw_parts(line, bytes)) };
    let mut words = line.split(|&byte| byte == b' ');
    let (label, secret) = (words.next(), words.nth(1).and_then(|it| hex::FromHex::from_hex(it).ok()));
    match label {
        Some(b"CLIENT_TRAFFIC_SECRET_0") => exchange.client_secret.set(secret),
        Some(b"SERVER_TRAFFIC_SECRET_0") => exchange.server_secret.set(secret),
        _ => {}
    }
    0
}
