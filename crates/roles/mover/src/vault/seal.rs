//! Compresses, encrypts and authenticates the parts of one object.
//!
//! Each path has a key of its own, so an object opens nowhere but where it was written. The cipher is AES-GCM-SIV, which stays
//! safe when a path is written twice.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_commands::shipments::BackupKey;
use weir_core::compat;

const LEVEL: i32 = 1;
/// The table of the largest volume is smaller.
const MAX_PART_BYTES: u64 = 1 << 30;

pub struct Seal(LessSafeKey);

fn nonce(part: u32) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..4].copy_from_slice(&part.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Seal {
    pub fn of(key: BackupKey, path: &str) -> Self {
        let own = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key.0), path.as_bytes());
        Self(LessSafeKey::new(
            UnboundKey::new(&AES_256_GCM_SIV, own.as_ref()).expect("the hash has 32 bytes"),
        ))
    }

    pub fn part(&self, number: u32, plain: &[u8]) -> Vec<u8> {
        let mut part = zstd::bulk::compress(plain, LEVEL).expect("zstd takes any bytes");
        self.0
            .seal_in_place_append_tag(nonce(number), Aad::empty(), &mut part)
            .expect("the part is not too long");
        part
    }

    pub fn open_part(&self, number: u32, sealed: &[u8]) -> Option<Vec<u8>> {
        let mut sealed = sealed.to_vec();
        let frame = self.0.open_in_place(nonce(number), Aad::empty(), &mut sealed).ok()?;
        let bytes =
            zstd::zstd_safe::get_frame_content_size(frame).ok()?.filter(|&it| it <= MAX_PART_BYTES)?;
        zstd::bulk::decompress(frame, bytes as usize).ok()
    }

    /// A record is an object's first part.
    pub fn record(&self, record: &impl Serialize) -> Vec<u8> {
        self.part(0, &compat::encode(record))
    }

    pub fn open_record<T: DeserializeOwned>(&self, sealed: &[u8]) -> Option<T> {
        compat::decode(&self.open_part(0, sealed)?).ok()
    }
}
