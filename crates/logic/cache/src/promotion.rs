//! Turns a gateway's [`Promotion`] into ranges of slots.

use std::ops::Range;

use smallvec::SmallVec;
use weir_core::Promotion;

pub type Ranges = SmallVec<[Range<u32>; 4]>;

/// The slots that a read would bring to flash, in order.
pub struct Wanted {
    /// The slots that are read, and the rest of their granules.
    pub(crate) granules: Ranges,
    pub(crate) prefetched: Ranges,
}

impl Wanted {
    /// Lists the slots of a read and its neighbours, leaving out any that are not `available`.
    pub fn new(read: &Range<u32>, promotion: &Promotion, available: &Range<u32>) -> Self {
        let before = (0..u32::BITS).rev().filter(|bit| promotion.before >> bit & 1 == 1);
        let after =
            (0..u128::BITS - promotion.after.leading_zeros()).filter(|bit| promotion.after >> bit & 1 == 1);
        let slots = (before.filter_map(|bit| read.start.checked_sub(bit + 1)))
            .chain(read.clone())
            .chain(after.map(|bit| read.end + bit));
        let granules = promotion.granules_of(read);

        let mut wanted = Self { granules: Ranges::new(), prefetched: Ranges::new() };
        for index in slots.filter(|index| available.contains(index)) {
            let ranges =
                if granules.contains(&index) { &mut wanted.granules } else { &mut wanted.prefetched };
            match ranges.last_mut() {
                Some(range) if range.end == index => range.end += 1,
                _ => ranges.push(index..index + 1),
            }
        }
        wanted
    }
}
