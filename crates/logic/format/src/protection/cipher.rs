//! Encrypts the slots of an extent, so that no node or disk shows what a guest has written, or where.
//!
//! A block is one data unit of XTS, whose tweak is the slot's number. Unlike a stream, that bears a place being written
//! twice. A tag must be readable without its block, so it is masked instead. The [signature](super::signer) comes last,
//! and covers both. `docs/reference/formats/volume.md` has every byte.

use bytes::{Bytes, BytesMut};
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};

use super::key::ExpandedKey;
use super::xts::{Direction, Xts, XtsKey};

pub struct Cipher {
    encrypting: Xts,
    decrypting: Xts,
}

impl Cipher {
    pub fn new(key: &XtsKey) -> Self {
        Self { encrypting: Xts::new(key, Direction::Encrypt), decrypting: Xts::new(key, Direction::Decrypt) }
    }

    pub fn encrypt(&mut self, key: &ExpandedKey, number: u32, slot: &mut [u8]) {
        let (block, tag) = slot.split_first_chunk_mut().expect("slots are whole");
        self.encrypting.apply(number, block);
        toggle_mask(key, number, tag);
    }

    /// Slots that are shared are decrypted into a new buffer, and others in place. Their checksums are left as they were.
    pub fn decrypt(&mut self, key: &ExpandedKey, numbers: &[u32], stored: Bytes) -> Bytes {
        let mut slots = match stored.try_into_mut() {
            Ok(mut own) => {
                for (&number, slot) in numbers.iter().zip(own.chunks_exact_mut(SLOT_BYTES)) {
                    self.decrypting.apply(number, slot.first_chunk_mut().expect("slots are whole"));
                }
                own
            }
            Err(shared) => {
                let mut new = BytesMut::with_capacity(shared.len());
                for (&number, slot) in numbers.iter().zip(shared.chunks_exact(SLOT_BYTES)) {
                    let (block, rest) = slot.split_first_chunk().expect("slots are whole");
                    self.decrypting.append(number, block, &mut new);
                    new.extend_from_slice(rest);
                }
                new
            }
        };
        for (&number, slot) in numbers.iter().zip(slots.chunks_exact_mut(SLOT_BYTES)) {
            toggle_mask(key, number, &mut slot[BLOCK_BYTES..]);
        }
        slots.freeze()
    }
}

/// The mask covers a tag's kind, address and argument. It is the signature of no bytes, which signs nothing else.
pub fn toggle_mask(key: &ExpandedKey, number: u32, tag: &mut [u8]) {
    tag.iter_mut().zip(key.sign_slot::<8>(number, &[])).for_each(|(byte, mask)| *byte ^= mask);
}
