//! Derives the keys of records from the traffic secrets that a handshake has agreed on (RFC 8446, sections 7.1 to 7.3).

use aws_lc_rs::aead::Algorithm;
use aws_lc_rs::hkdf::{HKDF_SHA256, KeyType, Prk};
use rustls::Error;

use crate::record::{TrafficKey, Version};
use crate::session::{KeySchedule, Session};

pub type Secret = [u8; 32];

struct Length(usize);

impl KeyType for Length {
    fn len(&self) -> usize {
        self.0
    }
}

/// Fills `out` by HKDF-Expand, with the parts of `info` laid end to end.
pub fn expand(key: &Prk, info: &[&[u8]], out: &mut [u8]) {
    key.expand(info, Length(out.len())).and_then(|it| it.fill(out)).expect("only kilobytes are too many");
}

/// Fills `out` by HKDF-Expand-Label. The `context` has at most 255 bytes.
pub fn expand_label(key: &Prk, label: &str, context: &[u8], out: &mut [u8]) {
    let length_of = |part: &[u8]| [u8::try_from(part.len()).expect("the caller has bounded it")];
    let (length, label) = ((out.len() as u16).to_be_bytes(), format!("tls13 {label}").into_bytes());
    expand(key, &[&length, &length_of(&label), &label, &length_of(context), context], out);
}

pub struct Schedule {
    pub cipher: &'static Algorithm,
    pub sending: Secret,
    pub receiving: Secret,
}

impl Schedule {
    /// No record may have been sent or received under these secrets.
    pub fn into_session(self) -> Result<Session, Error> {
        let (sending, receiving) = (self.key_of(&self.sending)?, self.key_of(&self.receiving)?);
        Ok(Session::with_keys(Version::Tls13, sending, receiving, Box::new(self)))
    }

    fn key_of(&self, secret: &Secret) -> Result<TrafficKey, Error> {
        let (mut key, mut iv) = (vec![0; self.cipher.key_len()], vec![0; self.cipher.nonce_len()]);
        let secret = Prk::new_less_safe(HKDF_SHA256, secret);
        expand_label(&secret, "key", &[], &mut key);
        expand_label(&secret, "iv", &[], &mut iv);
        TrafficKey::from_parts(Version::Tls13, self.cipher, &key, &iv, 0)
    }
}

fn update(secret: &mut Secret) {
    expand_label(&Prk::new_less_safe(HKDF_SHA256, secret), "traffic upd", &[], secret);
}

impl KeySchedule for Schedule {
    fn next_sending_key(&mut self) -> Result<TrafficKey, Error> {
        update(&mut self.sending);
        self.key_of(&self.sending)
    }

    fn next_receiving_key(&mut self) -> Result<TrafficKey, Error> {
        update(&mut self.receiving);
        self.key_of(&self.receiving)
    }
}
