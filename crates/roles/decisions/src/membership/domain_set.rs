//! A set of failure domains. Every extent that is opened has witnesses counted dozens of times, so it is a few bits.

use smallvec::SmallVec;

use super::Node;

#[derive(Default)]
pub(super) struct DomainSet(SmallVec<[u64; 4]>);

impl DomainSet {
    /// Adds the node's domain, and returns whether it is new.
    pub fn insert(&mut self, node: &Node) -> bool {
        let (word, bit) = (node.domain_number / 64, 1 << (node.domain_number % 64));
        if word >= self.0.len() {
            self.0.resize(word + 1, 0);
        }
        let is_new = self.0[word] & bit == 0;
        self.0[word] |= bit;
        is_new
    }
}
