//! A slot has one way to the nodes, [`Protection::protect`], and one way back, [`Protection::reveal`].
//!
//! The engine sends nodes only what is [`Protected`], and gives clients only what is [`Plain`]. Each of the two types has
//! one more constructor, for bytes that already are what it stands for. Clippy forbids both, so each use says why.
//!
//! An extent's slots are [signed](signer) if it has a key. A cipher belongs in the same two functions. `protect` owns the
//! bytes that it changes, `reveal` owns those that it checks, and both know each slot's number. Nothing else looks into a
//! stored slot, except that [`Protection::reveal_tag`] does for a tag that has come alone.

mod key;
mod protected;
mod revealed;
mod signer;
#[cfg(test)]
mod tests;

use bytes::{Bytes, BytesMut};
pub use key::{ExtentKey, SigningMethod};
pub use protected::{Protected, ProtectedRow};
pub use revealed::{Plain, Revealed};
use signer::Signer;
use weir_core::VolumeId;
use weir_core::slot::{SLOT_BYTES, Tag};

/// What is done to the slots of one extent.
pub struct Protection(Option<Signer>);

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
        Self(key.map(Signer::new))
    }

    pub fn is_signed(&self) -> bool {
        self.0.is_some()
    }

    /// Readies intact, plain slots for the numbers from `first` on. They are copied only if they must be changed and are shared.
    #[inline]
    pub fn protect(&self, first: u32, plain: Bytes) -> Protected {
        assert!(plain.len().is_multiple_of(SLOT_BYTES), "slots are whole");
        let Some(signer) = &self.0 else { return Protected(plain) };
        let mut slots = BytesMut::from(plain);
        signer.sign(first, &mut slots);
        Protected(slots.freeze())
    }

    /// Takes intact slots of an extent of `creator`, which should be those with these `numbers`. Nothing is copied.
    #[inline]
    pub fn reveal(
        &self,
        creator: VolumeId,
        numbers: impl IntoIterator<Item = u32>,
        stored: Bytes,
    ) -> Result<Revealed, FalseSlots> {
        assert!(stored.len().is_multiple_of(SLOT_BYTES), "slots are whole");
        let Some(signer) = &self.0 else { return Ok(Revealed { slots: stored, signed_for: None }) };
        let mut numbers = numbers.into_iter();
        let is_false = |(_, slot): &(usize, &[u8])| {
            !signer.has_signed(numbers.next().expect("every slot has a number"), slot)
        };
        let positions = Vec::from_iter(stored.chunks(SLOT_BYTES).enumerate().filter(is_false).map(|it| it.0));
        match positions.is_empty() {
            true => Ok(Revealed { slots: stored, signed_for: Some(creator) }),
            false => Err(FalseSlots { stored, positions }),
        }
    }

    /// Returns a tag that has come without its slot, plain. One that is false, or that only its slot can prove, gives `None`.
    pub fn reveal_tag(&self, creator: VolumeId, number: u32, mut stored: Tag) -> Option<Tag> {
        self.0
            .as_ref()
            .is_none_or(|signer| signer.make_tag_plain(number, creator, &mut stored))
            .then_some(stored)
    }

    /// Whether each of these stored slots was signed for its place. None was if the extent has no key.
    pub fn has_signed(&self, first: u32, stored: &[u8]) -> bool {
        self.0.as_ref().is_some_and(|signer| signer.has_signed(first, stored))
    }

    /// Passes intact slots of one copy on to another, if they are what `protect` has made for those places.
    pub fn confirm(&self, first: u32, stored: Bytes) -> Option<Protected> {
        (!self.is_signed() || self.has_signed(first, &stored)).then_some(Protected(stored))
    }
}
