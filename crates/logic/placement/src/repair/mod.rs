//! Chooses the targets for lost pieces, and works out how long their rebuild takes.

mod assign;
mod drain;
mod fit;
mod spread;
mod time;

use weir_core::NodeId;

pub use time::{LostPiece, Rebuild, RepairModel, Survivor};

use crate::{Nodes, SpaceMap};

/// An extent that needs new nodes for some of its pieces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    pub piece_bytes: u64,
    /// The nodes whose pieces stay, or are already on their way. Their domains are ruled out.
    pub siblings: Nodes,
    /// How many pieces need a target. They get distinct domains.
    pub missing: usize,
}

/// The room that a plan leaves on each node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Leave {
    /// It leaves this even if pieces then get no target.
    pub always_bytes: u64,
    /// It leaves this much more on the nodes that accept pieces, as far as those that take only repairs can make up for them.
    pub if_possible_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RepairPlan {
    /// The targets that were found for each damaged extent, in the order given.
    pub targets: Vec<Nodes>,
    /// The positions of the extents that got fewer targets than they are missing pieces.
    pub stranded: Vec<usize>,
}

impl SpaceMap {
    /// Finds targets for all of `damage` at once. After the loss of one domain while
    /// headroom held, every piece gets one. Otherwise earlier extents are served first, so list the most
    /// endangered first.
    ///
    /// This changes nothing. Move the extents to their targets in the space map at once, so that new writes
    /// cannot take the room that the plan counts on. Or else check [`Self::can_take`] before each, and plan
    /// again if it fails.
    pub fn plan_repair(&self, damage: &[Damage]) -> RepairPlan {
        self.plan_repair_leaving(Leave::default(), damage)
    }

    pub fn plan_repair_leaving(&self, leave: Leave, damage: &[Damage]) -> RepairPlan {
        let targets = assign::assign(self, leave, damage);
        let stranded = (0..damage.len()).filter(|&at| targets[at].len() < damage[at].missing).collect();
        RepairPlan { targets, stranded }
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        self.account(node).is_some_and(|account| account.is_member())
    }
}
