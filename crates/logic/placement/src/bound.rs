//! The water-filling bound: the most that any placement can store on given failure domains.

use serde::{Deserialize, Serialize};
use weir_core::{Scheme, Stripe};

/// Returns the most data that fits while any one domain can be rebuilt. It takes one capacity for each
/// domain.
pub fn bound_bytes(capacities: &[u64], scheme: Scheme) -> u64 {
    fill(capacities, 1, scheme.width(), scheme.data_pieces())
}

/// The most data that fits if no room is kept for a rebuild.
pub fn bound_without_headroom_bytes(capacities: &[u64], scheme: Scheme) -> u64 {
    fill(capacities, 0, scheme.width(), scheme.data_pieces())
}

/// Returns the highest level at which the sizes, each capped at that level, add up to `width` times it. The
/// `spared` largest are left out.
pub(crate) fn water_level(sizes: &[u64], spared: usize, width: usize) -> u64 {
    fill(sizes, spared, width, 1)
}

/// Computes the bound. The `j` largest domains hold at most `j` pieces of an extent, so the others must hold
/// `width - j`.
fn fill(sizes: &[u64], spared: usize, width: usize, data_pieces: usize) -> u64 {
    let mut sizes = sizes.to_vec();
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    let sizes = sizes.get(spared..).unwrap_or_default();
    let mut rest: u128 = sizes.iter().map(|&size| u128::from(size)).sum();
    let limits = (0..width).map(|j| {
        let limit = rest * data_pieces as u128 / (width - j) as u128;
        rest -= sizes.get(j).map_or(0, |&size| u128::from(size));
        limit
    });
    u64::try_from(limits.min().unwrap_or(0)).unwrap_or(u64::MAX)
}

/// Why data should stay as copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NoGain {
    #[error("{stripe} stripes need {} failure domains, one of them to rebuild on, and there are {domains}", stripe.width() + 1)]
    TooFewDomains { stripe: Stripe, domains: usize },
    #[error(
        "{stripe} stripes would use up the small nodes: they would hold {}, and copies hold {}",
        weir_core::size::Size(*striped_bytes),
        weir_core::size::Size(*copied_bytes)
    )]
    TooSkewed { stripe: Stripe, striped_bytes: u64, copied_bytes: u64 },
}

/// How many more bytes these domains hold as stripes than as copies.
pub fn stripe_gain(capacities: &[u64], stripe: Stripe, copies: u8) -> Result<u64, NoGain> {
    if capacities.len() <= stripe.width() {
        return Err(NoGain::TooFewDomains { stripe, domains: capacities.len() });
    }
    let striped_bytes = bound_bytes(capacities, Scheme::Stripe(stripe));
    let copied_bytes = bound_bytes(capacities, Scheme::Copies(copies));
    // A gain under 2% is within what padding and unequal metadata cost, and not worth rewriting everything.
    match striped_bytes.saturating_sub(copied_bytes) {
        gain if gain > copied_bytes / 50 => Ok(gain),
        _ => Err(NoGain::TooSkewed { stripe, striped_bytes, copied_bytes }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOPSIDED: [u64; 11] = [48, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4];
    const TWO_GIANTS: [u64; 6] = [48, 48, 4, 4, 4, 4];

    fn stripe(text: &str) -> Stripe {
        text.parse().unwrap()
    }

    #[test]
    fn the_bound_counts_only_what_has_distinct_domains_and_room_to_rebuild() {
        let [single, double] = ["4+1", "4+2"].map(|text| Scheme::Stripe(stripe(text)));
        let schemes = [Scheme::Copies(2), Scheme::Copies(3), single, double];
        assert_eq!(schemes.map(|scheme| bound_bytes(&LOPSIDED, scheme)), [20, 13, 32, 26]);
        assert_eq!(schemes.map(|scheme| bound_bytes(&TWO_GIANTS, scheme)), [16, 8, 16, 0]);
        assert_eq!(bound_without_headroom_bytes(&LOPSIDED, Scheme::Copies(2)), 40);
    }

    #[test]
    fn absurd_sizes_saturate_and_no_nodes_hold_nothing() {
        assert_eq!(bound_bytes(&[u64::MAX; 9], Scheme::Copies(2)), u64::MAX);
        assert_eq!(bound_bytes(&[], Scheme::Copies(2)), 0);
    }

    #[test]
    fn stripes_gain_nothing_on_a_small_or_very_skewed_cluster() {
        assert_eq!(stripe_gain(&LOPSIDED, stripe("4+1"), 2), Ok(12));
        assert!(matches!(stripe_gain(&TWO_GIANTS, stripe("4+1"), 2), Err(NoGain::TooSkewed { .. })));
        assert!(matches!(stripe_gain(&TWO_GIANTS, stripe("4+2"), 3), Err(NoGain::TooFewDomains { .. })));
    }
}
