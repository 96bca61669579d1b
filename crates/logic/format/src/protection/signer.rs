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
use weir_core::slot::{self, BLOCK_BYTES, BODY_BYTES, SLOT_BYTES, TAG_BYTES, Tag};
use weir_core::{VolumeId, prefetch};

use super::key::{ExpandedKey, ExtentKey};
use super::xts::{Cipher, Xts};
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

    /// Encrypts and signs plain slots for their places in the extent, which begin at `first`. Shared ones go to a new buffer.
    pub fn sign(&mut self, first: u32, plain: Bytes) -> Bytes {
        match plain.try_into_mut() {
            Ok(mut own) => {
                for (number, slot) in (first..).zip(own.chunks_exact_mut(SLOT_BYTES)) {
                    if let Some(cipher) = &mut self.1 {
                        cipher.encrypting.apply(number, slot.first_chunk_mut().expect("slots are whole"));
                    }
                    self.finish(number, slot);
                }
                own.freeze()
            }
            Err(shared) => {
                let mut new = BytesMut::with_capacity(shared.len());
                for (number, slot) in (first..).zip(slot::scan(&shared)) {
                    let (block, tag) = slot.first_chunk().zip(slot::tag_of(slot)).expect("slots are whole");
                    self.push(&mut new, number, block, tag);
                }
                new.freeze()
            }
        }
    }

    /// Appends the slot with this number as it is to be stored.
    pub fn push(&mut self, slots: &mut BytesMut, number: u32, block: &[u8; BLOCK_BYTES], tag: &Tag) {
        let start = slots.len();
        match &mut self.1 {
            Some(cipher) => cipher.encrypting.append(number, block, slots),
            None => slots.extend_from_slice(block),
        }
        slots.extend_from_slice(tag);
        slots.resize(start + SLOT_BYTES, 0);
        self.finish(number, &mut slots[start..]);
    }

    /// Takes a slot whose block is as it is to be stored, and whose tag is plain.
    fn finish(&self, number: u32, slot: &mut [u8]) {
        let tag = &mut slot[BLOCK_BYTES..BODY_BYTES];
        if let Some(signature) = self.signature_of_tag(number, tag) {
            tag[ARGUMENT].copy_from_slice(&signature);
        }
        if self.1.is_some() {
            toggle_mask(&self.0, number, tag);
        }
        let signature: [u8; 4] = self.0.sign_slot(number, &slot[..SIGNED_BYTES]);
        slot[SIGNED_BYTES..BODY_BYTES].copy_from_slice(&signature);
        slot::finish(slot);
    }

    /// Whether each of these slots was signed for its place.
    pub fn has_signed(&self, first: u32, slots: &[u8]) -> bool {
        (first..).zip(slot::scan(slots)).all(|(number, slot)| is_signed(&self.0, number, slot))
    }

    /// Leaves the signatures in the tags, and the checksums as they were. Slots that are shared are decrypted into a new buffer, and
    /// others in place. If any was not signed for its number, all are returned as they were given.
    pub fn check_and_decrypt(&mut self, numbers: &[u32], stored: Bytes) -> Result<Bytes, Bytes> {
        let Self(key, Some(cipher)) = self else {
            let are_true =
                numbers.iter().zip(slot::scan(&stored)).all(|(&at, it)| is_signed(&self.0, at, it));
            return if are_true { Ok(stored) } else { Err(stored) };
        };
        let mut own = match stored.try_into_mut() {
            Ok(own) => own,
            Err(shared) => {
                let mut new = BytesMut::with_capacity(shared.len());
                let are_true = numbers.iter().zip(slot::scan(&shared)).all(|(&number, slot)| {
                    let (is_true, tag_at) = (is_signed(key, number, slot), new.len() + BLOCK_BYTES);
                    if let Some((block, rest)) = slot.split_first_chunk().filter(|_| is_true) {
                        cipher.decrypting.append(number, block, &mut new);
                        new.extend_from_slice(rest);
                        toggle_mask(key, number, &mut new[tag_at..]);
                    }
                    is_true
                });
                return if are_true { Ok(new.freeze()) } else { Err(shared) };
            }
        };
        let toggle = |xts: &mut Xts, number, slot: &mut [u8]| {
            let (block, tag) = slot.split_first_chunk_mut().expect("slots are whole");
            xts.apply(number, block);
            toggle_mask(key, number, tag);
        };
        for (nth, &number) in numbers.iter().enumerate() {
            let (done, rest) = own.split_at_mut(nth * SLOT_BYTES);
            let (slot, later) = rest.split_at_mut(SLOT_BYTES);
            prefetch(later.get(..SLOT_BYTES).unwrap_or_default());
            if !is_signed(key, number, slot) {
                let decrypted = numbers.iter().zip(done.chunks_exact_mut(SLOT_BYTES));
                decrypted.for_each(|(&number, slot)| toggle(&mut cipher.encrypting, number, slot));
                return Err(own.freeze());
            }
            toggle(&mut cipher.decrypting, number, slot);
        }
        Ok(own.freeze())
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
                let mut slot = BytesMut::with_capacity(SLOT_BYTES);
                self.push(&mut slot, number, &[0; BLOCK_BYTES], tag);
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

fn is_signed(key: &ExpandedKey, number: u32, slot: &[u8]) -> bool {
    slot.len() == SLOT_BYTES
        && slot[SIGNED_BYTES..BODY_BYTES] == key.sign_slot::<4>(number, &slot[..SIGNED_BYTES])
}

/// The mask covers a tag's kind, address and argument. It is the signature of no bytes, which signs nothing else.
fn toggle_mask(key: &ExpandedKey, number: u32, tag: &mut [u8]) {
    tag.iter_mut().zip(key.sign_slot::<8>(number, &[])).for_each(|(byte, mask)| *byte ^= mask);
}

pub fn remove_signatures(tag: &mut [u8], creator: VolumeId) {
    if KINDS_WITHOUT_ARGUMENT.contains(&kind::of(tag)) {
        tag[ARGUMENT].fill(0);
    }
    tag[CREATOR].copy_from_slice(&creator.in_tag());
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
