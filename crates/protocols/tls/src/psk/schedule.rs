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
    /// Linux's NVMe host drops its path at a change of keys. These are up to 4 PiB, for which AES-GCM keeps a margin of 2^-32.
    fn records_per_key(&self) -> u64 {
        1 << 38
    }

    fn next_sending_key(&mut self) -> Result<TrafficKey, Error> {
        update(&mut self.sending);
        self.key_of(&self.sending)
    }

    fn next_receiving_key(&mut self) -> Result<TrafficKey, Error> {
        update(&mut self.receiving);
        self.key_of(&self.receiving)
    }
}

#[cfg(test)]
mod tests {
    use std::io::IoSlice;

    use aws_lc_rs::aead::AES_128_GCM;
    use bytes::BytesMut;
    use rustls::ContentType;

    use super::*;

    #[test]
    fn a_key_is_changed_only_after_petabytes() {
        let record_after = |records| {
            let key =
                || TrafficKey::from_parts(Version::Tls13, &AES_128_GCM, &[7; 16], &[9; 12], records).unwrap();
            let schedule = Box::new(Schedule { cipher: &AES_128_GCM, sending: [1; 32], receiving: [2; 32] });
            let (mut session, mut sent) =
                (Session::with_keys(Version::Tls13, key(), key(), schedule), BytesMut::new());
            session.sending.encrypt(&[IoSlice::new(b"data")], 4, &mut sent).unwrap();
            key().open(&mut sent, &mut BytesMut::new()).unwrap().unwrap().kind
        };
        assert_eq!(
            [1 << 37, 1 << 38].map(record_after),
            [ContentType::ApplicationData, ContentType::Handshake]
        );
    }
}
