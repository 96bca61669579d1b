//! Signs the slots of an extent, so that no node can pass off other bytes for them.
//!
//! The controller gives each extent a key of its own, which nodes never see. In a signed slot, the last four bytes of
//! the tag do not name the volume. They are the start of a signature of the slot's number and all that comes before
//! them. So a slot is good in one place only, and an older version of its block cannot pass for it. A node cannot
//! try a guess by itself, and each wrong one is logged.
//!
//! A replay fetches only tags. So a record that has no argument holds there a second signature, of its tag alone.

use std::ops::Range;

use bytes::Bytes;
use weir_core::VolumeId;
use weir_core::slot::{self, BLOCK_BYTES, BODY_BYTES, SLOT_BYTES, TAG_BYTES, Tag};

use super::cipher::{Cipher, toggle_mask};
use super::key::{ExpandedKey, ExtentKey};
use crate::record::kind;

const SIGNED_BYTES: usize = BODY_BYTES - 4;
/// These are places in a tag.
const ARGUMENT: Range<usize> = 5..8;
const CREATOR: Range<usize> = 8..TAG_BYTES;
const KINDS_WITHOUT_ARGUMENT: [u8; 3] = [kind::BLOCK, kind::PAGES, kind::SUMMARY];

/// It has a cipher if the extent is encrypted.
pub struct Signer(ExpandedKey, Option<Cipher>);

impl Signer {
    pub fn new(key: ExtentKey) -> Self {
        let (signing, encrypting) = key.for_signing_and_encrypting();
        Self(signing, encrypting.as_ref().map(Cipher::new))
    }

    /// Encrypts and signs plain slots for their places in the extent, which begin at `first`.
    pub fn sign(&mut self, first: u32, slots: &mut [u8]) {
        for (number, slot) in (first..).zip(slots.chunks_exact_mut(SLOT_BYTES)) {
            let tag = &mut slot[BLOCK_BYTES..BODY_BYTES];
            if let Some(signature) = self.signature_of_tag(number, tag) {
                tag[ARGUMENT].copy_from_slice(&signature);
            }
            if let Some(cipher) = &mut self.1 {
                cipher.encrypt(&self.0, number, slot);
            }
            let signature: [u8; 4] = self.0.sign_slot(number, &slot[..SIGNED_BYTES]);
            slot[SIGNED_BYTES..BODY_BYTES].copy_from_slice(&signature);
            slot::finish(slot);
        }
    }

    /// Whether each of these slots was signed for its place.
    pub fn has_signed(&self, first: u32, slots: &[u8]) -> bool {
        let is_signed = |(number, slot): (u32, &[u8])| {
            slot.len() == SLOT_BYTES
                && slot[SIGNED_BYTES..BODY_BYTES] == self.0.sign_slot::<4>(number, &slot[..SIGNED_BYTES])
        };
        (first..).zip(slots.chunks(SLOT_BYTES)).all(is_signed)
    }

    /// Takes slots whose signatures have been checked, and leaves those in their tags.
    pub fn decrypt(&mut self, numbers: &[u32], stored: Bytes) -> Bytes {
        match &mut self.1 {
            Some(cipher) => cipher.decrypt(&self.0, numbers, stored),
            None => stored,
        }
    }

    /// Makes a tag plain without its slot. That of a partial block cannot be checked without its bytes, and always fails.
    pub fn make_tag_plain(&mut self, number: u32, creator: VolumeId, tag: &mut Tag) -> bool {
        if self.1.is_some() {
            toggle_mask(&self.0, number, tag);
        }
        let is_signed = match self.signature_of_tag(number, tag) {
            Some(signature) => tag[ARGUMENT] == signature,
            // A trim's block is all zeros, so its slot can be made again.
            None if kind::of(tag) == kind::TRIM => {
                let mut slot = [&[0; BLOCK_BYTES][..], tag, &[0; 4]].concat();
                self.sign(number, &mut slot);
                slot[SIGNED_BYTES..BODY_BYTES] == tag[CREATOR]
            }
            None => false,
        };
        if is_signed {
            remove_signatures(tag, creator);
        }
        is_signed
    }

    fn signature_of_tag(&self, number: u32, tag: &[u8]) -> Option<[u8; 3]> {
        KINDS_WITHOUT_ARGUMENT
            .contains(&kind::of(tag))
            .then(|| self.0.sign_slot(number, &tag[..ARGUMENT.start]))
    }
}

pub fn remove_signatures(tag: &mut [u8], creator: VolumeId) {
    if KINDS_WITHOUT_ARGUMENT.contains(&kind::of(tag)) {
        tag[ARGUMENT].fill(0);
    }
    tag[CREATOR].copy_from_slice(&creator.serial.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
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
        let mut signed = plain.clone();
        signer.sign(9, &mut signed);
        assert!(slot::is_intact(&signed) && signer.has_signed(9, &signed));

        assert!(!signer.has_signed(9, &plain) && !signer.has_signed(8, &signed));
        assert!(!Signer::new(ExtentKey([2; 16], key.1)).has_signed(9, &signed));
        for at in 0..BODY_BYTES {
            let mut changed = signed.clone();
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
            signer.sign(9, &mut slot);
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
