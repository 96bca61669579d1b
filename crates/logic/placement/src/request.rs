//! What a caller asks for when it places an extent.

use weir_core::{NodeId, Scheme};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Afterwards, any one domain can still be lost and rebuilt.
    KeepHeadroom,
    /// Requires only distinct domains and physical room. It is for garbage collection and checkpoints once a
    /// loss has already broken the headroom, when refusing them would only keep it broken.
    RoomOnly,
    /// This is the same, and one node that [takes only repairs](crate::Availability::OnlyRepairs) may get a piece too.
    RoomOnlyWith(NodeId),
}

/// A scheme in use, whose free bytes other placements must protect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProtectedScheme {
    pub scheme: Scheme,
    /// Its free bytes may be lowered only this far, even while a piece moves and so takes room twice.
    pub floor_bytes: u64,
}

/// A request to place one extent.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    pub scheme: Scheme,
    pub piece_bytes: u64,
    /// These nodes are never chosen.
    pub avoid: &'a [NodeId],
    pub mode: Mode,
    /// The choice wastes no room of these schemes, and takes none of them below its floor. A replacement is
    /// judged as it will be once what it replaces has been deleted.
    ///
    /// On unequal nodes, raw bytes do not tell what a placement costs. Two copies may fall on just the nodes that
    /// three need, and a stripe may take more from the small nodes than the copies that it replaces give back.
    pub protected: &'a [ProtectedScheme],
}

impl Request<'_> {
    /// Makes a request that avoids no node and keeps the headroom.
    pub fn new(scheme: Scheme, piece_bytes: u64) -> Self {
        Self { scheme, piece_bytes, avoid: &[], mode: Mode::KeepHeadroom, protected: &[] }
    }
}
