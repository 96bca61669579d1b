//! New homes for lost pieces, and how long it takes to fill them.

mod assign;
mod drain;
mod time;

use weir_core::NodeId;

pub use time::{LostPiece, Rebuild, RepairModel, Survivor};

use crate::{Nodes, SpaceMap};

/// An extent that needs new homes for some of its pieces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    pub piece_bytes: u64,
    /// The nodes whose pieces stay, or are already on their way. Their domains are ruled out.
    pub siblings: Nodes,
    /// How many pieces need a home. They get distinct domains.
    pub missing: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RepairPlan {
    /// For each damaged extent, in the order given, the new homes that were found.
    pub targets: Vec<Nodes>,
    /// The positions of the extents that got fewer homes than they are missing.
    pub stranded: Vec<usize>,
}

impl SpaceMap {
    /// Finds homes on accepting nodes for all of `damage` at once. After the loss of one domain while headroom
    /// held, nothing is stranded. Otherwise earlier extents are served first, so list the most endangered first.
    ///
    /// Changes nothing. Move the extents to their targets in the space map at once, and new writes cannot take
    /// the room that the plan counts on. Or else check [`Self::can_take`] before each, and plan again if not.
    pub fn plan_repair(&self, damage: &[Damage]) -> RepairPlan {
        let targets = assign::assign(self, damage);
        let stranded = (0..damage.len()).filter(|&at| targets[at].len() < damage[at].missing).collect();
        RepairPlan { targets, stranded }
    }

    fn is_member(&self, node: NodeId) -> bool {
        self.account(node).is_some_and(|account| account.is_member())
    }
}
