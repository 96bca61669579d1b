//! Signs the slots of an extent, so that no node can pass off other bytes for them.
//!
//! The controller gives each extent a key of its own, which nodes never see. In a signed slot, the last four bytes of
//! the tag do not name the volume. They are the start of a signature of the slot's number and all that comes before
//! them. So a slot is good in one place only, and an older version of its block cannot pass for it. A node cannot
//! try a guess by itself, and each wrong one is logged.
//!
//! A replay fetches only tags. So a record that has no argument holds there a second signature, of its tag alone.
//!
//! In an encrypted extent, no node or disk shows what a guest has written, or where. A block is one data unit of XTS, whose tweak is
//! the slot's number. Unlike a stream, that bears a place being written twice. A tag must be readable without its block, so it is
//! masked instead. The signature comes last, and covers both. `docs/reference/formats/volume.md` has every byte.
//!
//! All that is done to a slot is done before the next is touched, so it is brought into the processor's cache once.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use weir_ciphers::XtsKey;
use weir_core::VolumeId;
use weir_core::slot::{self, BLOCK_BYTES, BODY_BYTES, SLOT_BYTES, TAG_BYTES, Tag};

use super::key::{ExpandedKey, ExtentKey, PlaceKey};
use crate::record::kind;

const SIGNED_BYTES: usize = BODY_BYTES - 4;
/// These are places in a tag.
const ARGUMENT: Range<usize> = 5..8;
const CREATOR: Range<usize> = 8..TAG_BYTES;
const KINDS_WITHOUT_ARGUMENT: [u8; 3] = [kind::BLOCK, kind::PAGES, kind::SUMMARY];

/// It has the second key if the extent is encrypted.
pub struct Signer(ExpandedKey, Option<XtsKey>);

impl Signer {
    pub fn new(key: ExtentKey) -> Self {
        let (signing, encrypting) = key.for_signing_and_encrypting();
        Self(signing, encrypting)
    }

    /// Encrypts and signs plain slots for their places in the extent, which begin at `first`. Shared ones go to a new buffer.
    pub fn sign(&mut self, first: u32, plain: Bytes) -> Bytes {
        let (signing, is_encrypted) = (&self.0, self.1.is_some());
        let finish = |number, slot: &mut [u8]| {
            let (key, tag) = (signing.at(Some(number)), &mut slot[BLOCK_BYTES..BODY_BYTES]);
            if let Some(signature) = signature_of_tag(&key, tag) {
                tag[ARGUMENT].copy_from_slice(&signature);
            }
            if is_encrypted {
                toggle_mask(&key, tag);
            }
            let signature: [u8; 4] = key.sign(&slot[..SIGNED_BYTES]);
            slot[SIGNED_BYTES..BODY_BYTES].copy_from_slice(&signature);
            slot::finish(slot);
        };
        match (plain.try_into_mut(), &mut self.1) {
            (Err(shared), Some(cipher)) => {
                let mut new = BytesMut::with_capacity(shared.len());
                for (number, slot) in (first..).zip(shared.chunks_exact(SLOT_BYTES)) {
                    let ((block, rest), start) =
                        (slot.split_first_chunk().expect("slots are whole"), new.len());
                    cipher.encrypt_to(number, block, &mut new);
                    new.extend_from_slice(rest);
                    finish(number, &mut new[start..]);
                }
                new.freeze()
            }
            (plain, cipher) => {
                let mut own = plain.unwrap_or_else(BytesMut::from);
                for (number, slot) in (first..).zip(own.chunks_exact_mut(SLOT_BYTES)) {
                    if let Some(cipher) = cipher {
                        cipher.encrypt(number, slot.first_chunk_mut().expect("slots are whole"));
                    }
                    finish(number, slot);
                }
                own.freeze()
            }
        }
    }

    /// Whether each of these slots was signed for its place.
    pub fn has_signed(&self, first: u32, slots: &[u8]) -> bool {
        (first..)
            .zip(slots.chunks(SLOT_BYTES))
            .all(|(number, slot)| is_signed(&self.0.at(Some(number)), slot))
    }

    /// Leaves the signatures in the tags, and the checksums as they were. Slots that are shared are decrypted into a new buffer, and
    /// others in place. If any was not signed for its number, all are returned as they were given.
    pub fn check_and_decrypt(&mut self, numbers: &[u32], stored: Bytes) -> Result<Bytes, Bytes> {
        let Self(signing, Some(cipher)) = self else {
            let are_true =
                numbers.iter().zip(stored.chunks(SLOT_BYTES)).all(|(&at, it)| self.has_signed(at, it));
            return if are_true { Ok(stored) } else { Err(stored) };
        };
        let mut own = match stored.try_into_mut() {
            Ok(own) => own,
            Err(shared) => {
                let mut new = BytesMut::with_capacity(shared.len());
                for (&number, slot) in numbers.iter().zip(shared.chunks_exact(SLOT_BYTES)) {
                    let (key, tag_at) = (signing.at(Some(number)), new.len() + BLOCK_BYTES);
                    if !is_signed(&key, slot) {
                        return Err(shared);
                    }
                    let (block, rest) = slot.split_first_chunk().expect("slots are whole");
                    cipher.decrypt_to(number, block, &mut new);
                    new.extend_from_slice(rest);
                    toggle_mask(&key, &mut new[tag_at..]);
                }
                return Ok(new.freeze());
            }
        };
        let first_false = numbers.iter().zip(own.chunks_exact_mut(SLOT_BYTES)).position(|(&number, slot)| {
            let key = signing.at(Some(number));
            let is_true = is_signed(&key, slot);
            if let Some((block, tag)) = slot.split_first_chunk_mut().filter(|_| is_true) {
                cipher.decrypt(number, block);
                toggle_mask(&key, tag);
            }
            !is_true
        });
        let Some(decrypted) = first_false else { return Ok(own.freeze()) };
        for (&number, slot) in numbers[..decrypted].iter().zip(own.chunks_exact_mut(SLOT_BYTES)) {
            let (block, tag) = slot.split_first_chunk_mut().expect("slots are whole");
            cipher.encrypt(number, block);
            toggle_mask(&signing.at(Some(number)), tag);
        }
        Err(own.freeze())
    }

    /// Makes a tag plain without its slot. That of a partial block cannot be checked without its bytes, and always fails.
    pub fn make_tag_plain(&mut self, number: u32, creator: VolumeId, tag: &mut Tag) -> bool {
        let signature = {
            let key = self.0.at(Some(number));
            if self.1.is_some() {
                toggle_mask(&key, tag);
            }
            signature_of_tag(&key, tag)
        };
        let is_signed = match signature {
            Some(signature) => tag[ARGUMENT] == signature,
            // A trim's block is all zeros, so its slot can be made again.
            None if kind::of(tag) == kind::TRIM => {
                let slot = self.sign(number, [&[0; BLOCK_BYTES][..], tag, &[0; 4]].concat().into());
                slot[SIGNED_BYTES..BODY_BYTES] == tag[CREATOR]
            }
            None => false,
        };
        if is_signed {
            remove_signatures(tag, creator);
        }
        is_signed
    }
}

fn is_signed(key: &PlaceKey, slot: &[u8]) -> bool {
    slot.len() == SLOT_BYTES && slot[SIGNED_BYTES..BODY_BYTES] == key.sign::<4>(&slot[..SIGNED_BYTES])
}

fn signature_of_tag(key: &PlaceKey, tag: &[u8]) -> Option<[u8; 3]> {
    KINDS_WITHOUT_ARGUMENT.contains(&kind::of(tag)).then(|| key.sign(&tag[..ARGUMENT.start]))
}

/// The mask covers a tag's kind, address and argument. It is the signature of no bytes, which signs nothing else.
fn toggle_mask(key: &PlaceKey, tag: &mut [u8]) {
    tag.iter_mut().zip(key.sign::<8>(&[])).for_each(|(byte, mask)| *byte ^= mask);
}

pub fn remove_signatures(tag: &mut [u8], creator: VolumeId) {
    if KINDS_WITHOUT_ARGUMENT.contains(&kind::of(tag)) {
        tag[ARGUMENT].fill(0);
    }
    tag[CREATOR].copy_from_slice(&creator.serial.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use weir_core::compat::{Added, Gate};

    use super::*;
    use crate::protection::{Protection, SigningMethod, VolumeKey};

    fn keys() -> [ExtentKey; 3] {
        let encrypted = SigningMethod::Encrypted(Gate::early(), VolumeKey([3; 32]));
        [Added::default(), Added::always(SigningMethod::AesGcmSiv), Added::always(encrypted)]
            .map(|method| ExtentKey([1; 16], method))
    }

    fn revealed(key: ExtentKey, volume: VolumeId, slot: &[u8]) -> Option<Bytes> {
        let revealed = Protection::of(Some(key)).reveal(volume, [9], Bytes::copy_from_slice(slot));
        Some(revealed.ok()?.copy_for(0, volume))
    }

    #[test]
    fn a_signed_slot_is_good_only_unchanged_and_in_its_own_place() {
        keys().into_iter().for_each(check_slots);
    }

    fn check_slots(key: ExtentKey) {
        let (mut signer, volume) = (Signer::new(key), VolumeId { serial: 7, ..Default::default() });
        let mut plain = BytesMut::new();
        slot::push(&mut plain, b"data", [1, 0, 0, 0, 0, 0, 0, 0, 7, 0, 0, 0]);
        let signed = signer.sign(9, plain.clone().freeze());
        assert!(slot::is_intact(&signed) && signer.has_signed(9, &signed));

        assert!(!signer.has_signed(9, &plain) && !signer.has_signed(8, &signed));
        assert!(!Signer::new(ExtentKey([2; 16], key.1)).has_signed(9, &signed));
        for at in 0..BODY_BYTES {
            let mut changed = signed.to_vec();
            changed[at] ^= 1;
            slot::finish(&mut changed);
            assert!(!signer.has_signed(9, &changed), "byte {at}");
            assert_eq!(revealed(key, volume, &changed), None, "byte {at}");
        }
        assert_eq!(revealed(key, volume, &signed), Some(plain.freeze()));
    }

    #[test]
    fn a_tag_is_checked_without_its_block_unless_it_is_of_a_partial_one() {
        keys().into_iter().for_each(check_tags);
    }

    fn check_tags(key: ExtentKey) {
        let (mut signer, volume) = (Signer::new(key), VolumeId { serial: 7, ..Default::default() });
        for (kind, argument, block) in
            [(1, 0, "data"), (2, 9, ""), (3, 0, "pages"), (4, 0, "sum"), (5, 9, "part")]
        {
            let (plain, mut slot) = ([kind, 3, 0, 0, 0, argument, 0, 0, 7, 0, 0, 0], BytesMut::new());
            slot::push(&mut slot, block.as_bytes(), plain);
            let slot = signer.sign(9, slot.freeze());
            let mut check =
                |number, mut tag: Tag| signer.make_tag_plain(number, volume, &mut tag).then_some(tag);
            let signed = *slot::tag_of(&slot).unwrap();
            assert_eq!((check(9, signed), check(8, signed)), ((kind != 5).then_some(plain), None));
            for bit in 0..8 * ARGUMENT.end {
                let mut changed = signed;
                changed[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(check(9, changed), None, "bit {bit} of kind {kind}");
            }
            assert_eq!(slot::tag_of(&revealed(key, volume, &slot).unwrap()), Some(&plain));
        }
    }
}
