//! The room of a cell in which some extents are too wide for the failure domains that are left.
//!
//! An extent with a piece in every domain cannot be rebuilt as it is, however much room is free. But it can be rewritten
//! with fewer pieces. So room is kept for that instead, and the headroom is that of the other extents.

use weir_core::{NodeId, Scheme};

use crate::headroom::{Headroom, WhatIf};
use crate::{Narrowing, SpaceMap};

impl SpaceMap {
    /// Has all figures and placements allow for this narrowing. Returns the one that it replaces.
    pub fn set_narrowing(&mut self, narrowing: Option<Narrowing>) -> Option<Narrowing> {
        std::mem::replace(&mut self.narrowing, narrowing)
    }

    pub fn narrowing(&self) -> Option<Narrowing> {
        self.narrowing
    }

    /// What [`Self::free_bytes`] would be with this narrowing, if these members were lost. It is negative if room is
    /// lacking.
    pub fn free_bytes_if_narrowed(&self, narrowing: Narrowing, without: &[NodeId], scheme: Scheme) -> i128 {
        let headroom =
            Headroom::new(self, WhatIf { narrowing: Some(narrowing), without, ..WhatIf::default() });
        match headroom.deficit_bytes() {
            0 => headroom.free_bytes(scheme),
            deficit_bytes => headroom.free_bytes(scheme).min(-i128::from(deficit_bytes)),
        }
    }
}
