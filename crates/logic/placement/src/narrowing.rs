//! The room of a cell in which some extents are too wide for the failure domains that are left.
//!
//! An extent with a piece in every domain cannot be rebuilt as it is, however much room is free. But it can be rewritten
//! with fewer pieces. So room is kept for that instead, and the headroom is that of the other extents.

use weir_core::{NodeId, Scheme};

use crate::SpaceMap;
use crate::headroom::{Headroom, WhatIf};

/// The extents that are to be rewritten with fewer pieces. Until then they take room, but need none for a rebuild.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Narrowing {
    /// They are all those with at least this many pieces.
    pub from_width: usize,
    /// The raw bytes that are kept for them, and are not free for anything else.
    pub growth_bytes: u64,
}

impl Narrowing {
    /// Describes the narrowing of all that is too wide for so many `domains`, if the new pieces take `new_raw_bytes`, and
    /// one old piece of each extent takes `old_piece_bytes`.
    ///
    /// Every domain gets an old piece's room back. That of one domain is not counted on, since any may be lost.
    pub fn new(domains: usize, new_raw_bytes: u64, old_piece_bytes: u64) -> Self {
        let freed_bytes = domains.saturating_sub(1) as u64 * old_piece_bytes;
        Self { from_width: domains, growth_bytes: new_raw_bytes.saturating_sub(freed_bytes) }
    }
}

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
