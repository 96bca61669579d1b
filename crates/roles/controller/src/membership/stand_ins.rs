//! Gives up a missing disk for the one that is at its path, as an operator would with `weir disk add`.
//!
//! The missing disk may only be late, and its **stand-in** a file that a mount will hide. So it is waited for as a silent
//! node is, and is given up only once nothing depends on it. If more nodes look blank than a policy survives, a mistake
//! is the likelier cause, and nothing is given up.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::{ExtentId, NodeId, Piece, PieceId};
use weir_wire::control::ExtentState;
use weir_wire::disk::{DiskAction, DiskCommand, DiskReport};

use super::Membership;
use crate::context::{Context, NodeCommand};
use crate::extents::Extents;
use crate::ownership::Volumes;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// A review that had to look at many pieces is repeated so much later for each.
const PAUSE_PER_PIECE: Duration = Duration::from_micros(100);

impl Membership {
    pub fn take_stand_ins(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        extents: &Extents,
        unplaceable: &BTreeSet<ExtentId>,
    ) {
        for id in self.ids() {
            let node = &self[id];
            if node.disks.stand_in_is_due.is_none_or(|due| cx.now < due) {
                continue;
            }
            let is_known = node.answers(cx.now) && node.inventory.is_current();
            let is_spared = |(&piece, &extent)| self.is_spared(extents, unplaceable, id, piece, extent);
            if is_known
                && !self.are_too_many_blank(volumes)
                && node.pieces.iter().all(is_spared)
                && self.trust_stand_ins(cx, id)
            {
                let node = &self[id];
                for DiskReport { path, tier, .. } in
                    node.disks.reports.iter().filter(|disk| disk.has_stand_in())
                {
                    tracing::warn!(
                        node = node.name(),
                        disk = path,
                        "giving up a missing disk for the one at its path"
                    );
                    let action = match node.has_disk_in_service_at(path) {
                        true => DiskAction::Remove,
                        false => DiskAction::Add { tier: *tier, file_bytes: None, overwrite: false },
                    };
                    cx.send(id, NodeCommand::Disk(DiskCommand { path: path.clone(), action }));
                }
            }
            let pause = REVIEW_EVERY + PAUSE_PER_PIECE * self[id].pieces.len() as u32;
            self.node_mut(id).disks.stand_in_is_due = Some(cx.now + pause);
        }
    }

    /// Whether a piece has nothing on the missing disks, or else can be rebuilt, but on no other node.
    fn is_spared(
        &self,
        extents: &Extents,
        unplaceable: &BTreeSet<ExtentId>,
        node: NodeId,
        id: PieceId,
        extent_id: ExtentId,
    ) -> bool {
        let (extent, piece) = (&extents[&extent_id], Piece { id, node });
        if let ExtentState::Open { incarnations, .. } = &extent.state {
            return incarnations.contains(&self[node].record.incarnation);
        }
        let is_other_source =
            |&&other: &&Piece| other != piece && self.is_good(other) && !self[other.node].is_unchecked();
        extent.layout.pieces().iter().filter(is_other_source).count() >= extent.layout.scheme().data_pieces()
            && (self.is_good(piece) || unplaceable.contains(&extent_id))
    }
}
