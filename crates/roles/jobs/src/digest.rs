//! Digests of pieces, by which the controller checks a job without taking its worker's word.

use aws_lc_rs::digest::{Context, SHA256};
use weir_wire::node::Digest;

/// Takes the slots of one piece, in order.
pub struct Hasher(Context);

impl Default for Hasher {
    fn default() -> Self {
        Self(Context::new(&SHA256))
    }
}

impl Hasher {
    pub fn adding(mut self, slots: &[u8]) -> Self {
        self.0.update(slots);
        self
    }

    pub fn finish(self) -> Digest {
        Digest(self.0.finish().as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }
}
