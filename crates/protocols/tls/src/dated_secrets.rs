//! A secret for every instant, of which one can hand out all up to a given instant and no later one.
//!
//! They are the leaves of a binary tree, in which each key yields its two children. So a few dozen keys stand for the whole past.

use aws_lc_rs::hmac;

/// The instants count microseconds since 1970, and lie below two to this power.
const HEIGHT: u8 = 63;

/// The secrets of the instants from `first` on, of which there are two to the power of `height`.
#[derive(Clone, Copy)]
pub struct Subtree {
    first: u64,
    height: u8,
    key: [u8; 32],
}

pub fn derive(key: &[u8], purpose: &[u8]) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), purpose);
    tag.as_ref().try_into().expect("the hash has 32 bytes")
}

impl Subtree {
    pub fn whole(key: [u8; 32]) -> Self {
        Self { first: 0, height: HEIGHT, key }
    }

    pub fn is_whole(self) -> bool {
        self.height == HEIGHT
    }

    pub fn secret_at(self, instant: u64) -> Option<[u8; 32]> {
        (instant >> self.height == self.first >> self.height).then(|| self.down_to(instant, 0).key)
    }

    /// Returns the parts of the whole tree that have the instants before `end`.
    pub fn before(self, end: u64) -> impl Iterator<Item = Self> {
        let heights = (0..self.height).filter(move |height| end >> height & 1 == 1);
        heights.map(move |height| self.down_to(end ^ 1 << height, height))
    }

    fn down_to(self, instant: u64, height: u8) -> Self {
        let child = |key: [u8; 32], bit: u8| derive(&key, &[(instant >> bit & 1) as u8]);
        Self {
            first: instant >> height << height,
            height,
            key: (height..self.height).rev().fold(self.key, child),
        }
    }

    pub fn to_bytes(self) -> Vec<u8> {
        [&self.first.to_be_bytes()[..], &[self.height], &self.key].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (first, [height @ 0..=HEIGHT, key @ ..]) = bytes.split_first_chunk()? else { return None };
        Some(Self { first: u64::from_be_bytes(*first), height: *height, key: key.try_into().ok()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_past_yields_every_earlier_secret_and_no_later_one() {
        let whole = Subtree::whole([7; 32]);
        for end in [0, 1, 6, 1 << 40, 1_800_000_000_123_456] {
            let past =
                Vec::from_iter(whole.before(end).map(|it| Subtree::from_bytes(&it.to_bytes()).unwrap()));
            for instant in [0, end / 2, end.saturating_sub(1), end, end + 1, 2 * end + 5] {
                let found = Vec::from_iter(past.iter().filter_map(|it| it.secret_at(instant)));
                assert_eq!(found, Vec::from_iter(whole.secret_at(instant).filter(|_| instant < end)));
            }
            assert_ne!(whole.secret_at(end), whole.secret_at(end + 1));
        }
    }
}
