//! Digests of pieces, by which the controller checks a job without taking its worker's word.

use aws_lc_rs::digest::{Context, SHA256};
use weir_core::slot::SLOT_BYTES;
use weir_wire::node::Digest;

use crate::compute::Compute;

/// How many slots are hashed between two looks at the clock.
const SLICE_SLOTS: usize = 16;

/// Takes the slots of one piece, in order.
pub struct Hasher<'a> {
    compute: &'a Compute,
    context: Context,
}

impl<'a> Hasher<'a> {
    pub(crate) fn new(compute: &'a Compute) -> Self {
        Self { compute, context: Context::new(&SHA256) }
    }

    pub async fn add(&mut self, slots: &[u8]) {
        for slice in slots.chunks(SLICE_SLOTS * SLOT_BYTES) {
            self.compute.wait_for_time_slice().await;
            self.context.update(slice);
        }
    }

    pub fn finish(self) -> Digest {
        Digest(self.context.finish().as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }
}
