//! Whether a command would give up data that cannot be read without it. Nodes and disks that are away do not count as
//! having any, since nobody knows that they will return.

use std::collections::BTreeMap;

use weir_core::{ExtentId, Incarnation, NodeId, Piece};
use weir_host::Instant;
use weir_wire::types::Extent;
use weir_wire::types::disk::DiskReport;
use weir_wire::{AdminError, refusal};

use super::{Membership, Node, PieceFault};
use crate::extents::{Extents, is_open, open_incarnation};

/// What a command gives up of a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GivenUp {
    /// The node itself, and so any disks that it has had before too.
    Node,
    /// The disks on record.
    AllDisks,
    /// Those that have failed or are missing. The controller does not know which of them has which piece.
    LackedDisks,
}

impl Node {
    pub(super) fn can_vouch(&self, now: Instant) -> bool {
        self.answers(now)
            && !self.runs_without_its_disks(now)
            && !self.cannot_be_called()
            && !self.is_isolated()
            && self.trouble.is_none()
    }

    pub fn lacks_a_disk(&self) -> bool {
        self.disks.reports.iter().any(DiskReport::is_lacked)
    }

    /// Whether some of the piece may lie on a disk that the node lacks. No inventory checks an open piece, and a
    /// node reports the loss of one only if it has taken that since it started.
    fn may_lack(&self, extent: &Extent, piece: Piece) -> bool {
        let opened_in = open_incarnation(extent, piece.node);
        self.lacks_a_disk()
            && (!self.inventory.has_seen_disks()
                || self.faults.contains_key(&piece.id)
                || opened_in.is_some_and(|it| it != self.record.incarnation))
    }

    /// No inventory checks an open piece, and none is taken before the store has been validated. But the controller
    /// knows if the node has returned empty, or has given up its journal.
    fn has_been_emptied_of(&self, extent: &Extent, piece: Piece) -> bool {
        let is_checked = self.inventory.is_current() && !is_open(extent);
        !is_checked && Some(piece.id) <= self.inventory.emptied_up_to
    }

    /// Whether a piece is there, as far as the controller can tell.
    fn has_at_hand(&self, now: Instant, extent: &Extent, piece: Piece) -> bool {
        self.can_vouch(now)
            && !self.faults.contains_key(&piece.id)
            && !self.has_been_emptied_of(extent, piece)
            && !self.may_lack(extent, piece)
    }
}

impl Membership {
    /// Whether the extent cannot be read without what would be given up.
    pub fn may_have_last_copy(&self, now: Instant, extent: &Extent, id: NodeId, given_up: GivenUp) -> bool {
        let (node, pieces) = (&self[id], extent.layout.pieces());
        let is_given_up = |piece: Piece| match given_up {
            GivenUp::Node => true,
            GivenUp::AllDisks => {
                let is_absent = node.faults.get(&piece.id) == Some(&PieceFault::Missing);
                Some(piece.id) > node.inventory.blank_up_to && (node.lacks_a_disk() || !is_absent)
            }
            GivenUp::LackedDisks => node.may_lack(extent, piece),
        };
        let is_left = |piece: &&Piece| piece.node != id && self[piece.node].has_at_hand(now, extent, **piece);
        pieces.iter().any(|&piece| piece.node == id && is_given_up(piece))
            && pieces.iter().filter(is_left).count() < extent.layout.scheme().data_pieces()
    }

    /// The same for an extent that a gateway may have opened on these nodes, in the `incarnations` that its credit names.
    pub fn may_have_last_copy_on_credit(
        &self,
        now: Instant,
        homes: &[NodeId],
        incarnations: &BTreeMap<NodeId, Incarnation>,
        id: NodeId,
    ) -> bool {
        let is_left = |&other: &NodeId| {
            let node = &self[other];
            let has_kept_running = incarnations.get(&other) == Some(&node.record.incarnation);
            let may_lack_it = node.lacks_a_disk() || node.inventory.emptied_up_to.is_some();
            other != id && node.can_vouch(now) && (has_kept_running || !may_lack_it)
        };
        homes.contains(&id) && !homes.iter().any(is_left)
    }

    /// `what` names what would be given up, for the refusal.
    pub fn check_can_give_up(
        &self,
        now: Instant,
        extents: &Extents,
        id: NodeId,
        given_up: GivenUp,
        what: &str,
    ) -> Result<(), AdminError> {
        if given_up == GivenUp::LackedDisks && !self[id].lacks_a_disk() {
            return Ok(());
        }
        let is_doubtful = |node: &Node| {
            !node.can_vouch(now) || node.inventory.emptied_up_to.is_some() || node.lacks_a_disk()
        };
        let at_risk = self.extents_at_risk(id, is_doubtful);
        let needs_it = |extent: &&ExtentId| self.may_have_last_copy(now, &extents[*extent], id, given_up);
        match at_risk.iter().filter(needs_it).count() {
            0 => Ok(()),
            count => Err(refusal!(
                LastCopy,
                "{what} may have the last copy of data, in {count} extents: bring back the nodes and disks that are \
                 away, or add --lose-data to give that up"
            )
            .node(self[id].name())),
        }
    }

    /// The disk at a node's path has another's label. This fails unless its owner is known to do without it. If the
    /// node has not reported the label, as none does before version 10, any other node may be the owner.
    pub fn check_no_other_node_lacks(&self, now: Instant, id: NodeId, path: &str) -> Result<(), AdminError> {
        let (name, identity) = (self[id].name(), self[id].disks.strangers.get(path));
        let may_lack_it = |node: &&Node| {
            identity.map_or(node.name() != name, |&identity| node.record.disk == identity)
                && !(node.record.forgotten && node.pieces.is_empty())
                && (node.lacks_a_disk() || !node.can_vouch(now))
        };
        let Some(owner) = self.all.iter().find(may_lack_it).map(Node::name) else { return Ok(()) };
        let is = if identity.is_some() { "is" } else { "may be" };
        Err(refusal!(
            LastCopy,
            "{path} of {name} {is} a disk of {owner}: put it back, or first have {owner} give it up, or add --lose-data"
        )
        .disk(name, path))
    }

    /// The disk at a node's path has another's label. This fails unless a node of this cell has had that label, since a
    /// cell cannot tell what the nodes of the others need.
    pub fn check_is_of_this_cell(&self, id: NodeId, path: &str) -> Result<(), AdminError> {
        let (name, identity) = (self[id].name(), self[id].disks.strangers.get(path));
        let had_it = |node: &Node| {
            let former = node.record.former_disks.get().into_iter().flatten();
            former.chain([&node.record.disk]).any(|disk| Some(disk) == identity)
        };
        if self.all.iter().any(had_it) {
            return Ok(());
        }
        Err(refusal!(
            LastCopy,
            "{path} of {name} may be a disk of a node of another cell: put it back, or add --lose-data if no cell needs it"
        )
        .disk(name, path))
    }

    /// Call this before a node is told to give up a journal that it has not read. No inventory will show what that held.
    pub(super) fn expect_loss_of_journal(&mut self, id: NodeId) {
        let node = self.node_mut(id);
        node.inventory.emptied_up_to = node.pieces.keys().max().copied();
    }
}
