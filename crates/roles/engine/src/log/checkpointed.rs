//! How much of an open extent a checkpoint needs.

use std::cmp::Ordering;

use weir_core::ExtentNumber;

use crate::extents::Location;

/// Returns how much of an extent the last checkpoint may refer to, for blocks or for its own pages. That much must not be
/// cut off, whatever the copies say. It is everything up to the summary, which is written last.
pub fn checkpointed_slots(extent: ExtentNumber, summary: &[Location]) -> u32 {
    summary.last().map_or(0, |last| match extent.cmp(&last.extent()) {
        Ordering::Less => u32::MAX,
        Ordering::Equal => last.slot() + 1,
        Ordering::Greater => 0,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_takeover_cuts_off_nothing_that_lies_before_the_last_summary() {
        let summary = [Location::new(ExtentNumber(5), 63), Location::new(ExtentNumber(7), 2)];
        let kept = [4, 5, 6, 7, 8].map(|extent| checkpointed_slots(ExtentNumber(extent), &summary));
        assert_eq!(kept, [u32::MAX, u32::MAX, u32::MAX, 3, 0]);
        assert_eq!(checkpointed_slots(ExtentNumber(1), &[]), 0);
    }
}
