//! How much a block is being read.

use serde::{Deserialize, Serialize};

/// Recent reads of a block's granule, saturating, and halved once every half-life.
///
/// Gateways count it and nodes compare it, so all of a cell uses the same half-life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Heat(pub u8);

impl Heat {
    pub const COLD: Heat = Heat(0);
    pub const HOTTEST: Heat = Heat(u8::MAX);
}
