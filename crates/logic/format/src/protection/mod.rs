//! A slot has one way to the nodes, [`Protection::protect`] or its form for a row, and one way back, [`Protection::reveal`].
//!
//! The engine sends nodes only what is [`Protected`], and gives clients only what is [`Plain`]. Each of the two types has
//! one more constructor, for bytes that already are what it stands for. Clippy forbids both, so each use says why.
//!
//! An extent's slots are [signed](signer) if it has a key, and are first encrypted if that comes with a volume's
//! key. Nothing else looks into a stored slot, except that [`Protection::reveal_tag`] does for a tag that has come alone.

mod gmac;
mod key;
mod protected;
mod recent;
mod revealed;
mod signer;
#[cfg(test)]
mod tests;
mod volume_key;
mod xts;

use bytes::Bytes;
pub use key::{ExtentKey, SigningMethod};
pub use protected::{Protected, ProtectedRow};
use recent::with_signer;
pub use revealed::{Plain, Revealed};
use smallvec::SmallVec;
pub use volume_key::{KeyId, RootKey, VolumeKey, WrappedKey};
use weir_core::VolumeId;
use weir_core::slot::{self, BLOCK_BYTES, SLOT_BYTES, Tag};

/// What is done to the slots of one extent.
pub struct Protection(Option<ExtentKey>);

/// Slots of which some were not signed for their places.
#[derive(Debug)]
pub struct FalseSlots {
    /// These are all of the slots, as they were given.
    pub stored: Bytes,
    /// The position of each false one among them.
    pub positions: Vec<usize>,
}

impl Protection {
    pub fn of(key: Option<ExtentKey>) -> Self {
        Self(key)
    }

    pub fn is_signed(&self) -> bool {
        self.0.is_some()
    }

    /// Readies intact, plain slots for the numbers from `first` on. They are copied only if they must be changed and are shared.
    #[inline]
    pub fn protect(&self, first: u32, plain: Bytes) -> Protected {
        assert!(plain.len().is_multiple_of(SLOT_BYTES), "slots are whole");
        let Some(key) = &self.0 else { return Protected(plain) };
        Protected(with_signer(key, |signer| signer.sign(first, plain)))
    }

    /// Appends the slot with this number to a row. A whole `block` is touched only once, and a short one is padded with zeros.
    pub fn push(&self, row: &mut ProtectedRow, number: u32, block: &[u8], tag: Tag) {
        let Some(key) = &self.0 else { return slot::push(&mut row.0, block, tag) };
        let mut push = |block: &_| with_signer(key, |signer| signer.push(&mut row.0, number, block, &tag));
        match block.try_into() {
            Ok(whole) => push(whole),
            Err(_) => {
                let mut padded = [0; BLOCK_BYTES];
                padded[..block.len()].copy_from_slice(block);
                push(&padded);
            }
        }
    }

    /// Takes slots of an extent of `creator`, which should be those with these `numbers`. Unless they are signed, they must be intact.
    /// They take a new buffer only if they must be decrypted and are shared.
    #[inline]
    pub fn reveal(
        &self,
        creator: VolumeId,
        numbers: impl IntoIterator<Item = u32>,
        stored: Bytes,
    ) -> Result<Revealed, FalseSlots> {
        assert!(stored.len().is_multiple_of(SLOT_BYTES), "slots are whole");
        let Some(key) = &self.0 else { return Ok(Revealed { slots: stored, signed_for: None }) };
        let count = stored.len() / SLOT_BYTES;
        let numbers = SmallVec::<[u32; 32]>::from_iter(numbers.into_iter().take(count));
        assert_eq!(numbers.len(), count, "every slot has a number");
        with_signer(key, |signer| match signer.check_and_decrypt(&numbers, stored) {
            Ok(slots) => Ok(Revealed { slots, signed_for: Some(creator) }),
            Err(stored) => {
                let is_false = |&nth: &usize| {
                    !signer.has_signed(numbers[nth], &stored[nth * SLOT_BYTES..][..SLOT_BYTES])
                };
                Err(FalseSlots { positions: (0..count).filter(is_false).collect(), stored })
            }
        })
    }

    /// Returns a tag that has come without its slot, plain. One that is false, or that only its slot can prove, gives `None`.
    pub fn reveal_tag(&self, creator: VolumeId, number: u32, mut stored: Tag) -> Option<Tag> {
        self.0
            .as_ref()
            .is_none_or(|key| with_signer(key, |signer| signer.make_tag_plain(number, creator, &mut stored)))
            .then_some(stored)
    }

    /// Whether each of these stored slots was signed for its place. None was if the extent has no key.
    pub fn has_signed(&self, first: u32, stored: &[u8]) -> bool {
        self.0.as_ref().is_some_and(|key| with_signer(key, |signer| signer.has_signed(first, stored)))
    }

    /// Passes intact slots of one copy on to another, if they are what `protect` has made for those places.
    pub fn confirm(&self, first: u32, stored: Bytes) -> Option<Protected> {
        (!self.is_signed() || self.has_signed(first, &stored)).then_some(Protected(stored))
    }
}
