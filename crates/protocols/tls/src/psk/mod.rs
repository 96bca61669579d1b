//! TLS 1.3 with a key that both ends have been given, and no certificate. NVMe/TCP uses it.
//!
//! rustls has no such keys, so s2n-tls carries out the [handshake]. The stream that results is the same as any other of this
//! crate. There is always a fresh key exchange too, so a key that leaks does not open what has been recorded before.

mod handshake;
mod hello;
mod schedule;

use std::io;
use std::rc::Rc;

use bytes::BytesMut;
use handshake::{Failure, Handshake};
pub use hello::{Hello, read_hello};
use s2n_tls::enums::Mode;
pub use schedule::{expand, expand_label};
use weir_host::net::Stream;

use crate::handshake::{read_more, send};
use crate::refusal::denied;

/// Every connection with TLS begins with this byte.
pub const FIRST_BYTE: u8 = 22;

/// This record is the fatal alert `decrypt_error`. It does not tell an unknown identity from a wrong key.
const REFUSAL: [u8; 7] = [21, 3, 3, 0, 2, 2, 51];

/// A key for the cipher suites with SHA-256.
pub struct SharedKey {
    /// The caller sends this unencrypted, to say which key it has.
    pub identity: String,
    pub secret: [u8; 32],
}

/// Does the caller's half of a handshake. The caller bounds its time.
pub async fn call(stream: Rc<dyn Stream>, key: &SharedKey) -> io::Result<Rc<dyn Stream>> {
    let handshake = Handshake::new(Mode::Client, key, BytesMut::new()).map_err(io::Error::other)?;
    handshake.finish(stream).await.map_err(|failure| failure.error)
}

/// A connection whose caller has said which keys it has, and has proved nothing yet.
pub struct Offer {
    stream: Rc<dyn Stream>,
    received: BytesMut,
    pub identities: Vec<String>,
}

impl Offer {
    /// `received` is what has been read from the stream already. The caller bounds how long this takes.
    pub async fn receive(stream: Rc<dyn Stream>, mut received: BytesMut) -> io::Result<Self> {
        loop {
            match read_hello(&received) {
                Hello::Incomplete => read_more(&*stream, &mut received, 0).await?,
                Hello::Malformed => return Err(denied("the peer does not speak TLS")),
                Hello::Offers(identities) => return Ok(Self { stream, received, identities }),
            }
        }
    }

    /// Succeeds if the caller has one of the `keys`, which may have the same identity.
    pub async fn answer(self, keys: &[SharedKey]) -> io::Result<Rc<dyn Stream>> {
        let mut refusal = denied("the peer has offered no key that is known here");
        for key in keys {
            let handshake =
                Handshake::new(Mode::Server, key, self.received.clone()).map_err(io::Error::other)?;
            match handshake.finish(self.stream.clone()).await {
                Err(Failure { error, has_used_stream: false }) => refusal = error,
                outcome => return outcome.map_err(|failure| failure.error),
            }
        }
        let _unless_gone = send(&*self.stream, &mut REFUSAL[..].into()).await;
        Err(refusal)
    }
}
