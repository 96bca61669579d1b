//! Moving good pieces off full nodes, when the cell is stuck although other nodes have room.
//!
//! A repair fills the survivors as far as it must. If the lost nodes then return empty, there may be too few
//! domains with room for even a checkpoint, and without checkpoints no trim or cleaning frees anything.
//!
//! A move is a repair of a piece that is still good. Each evens out the free space, so they come to an end.

use weir_core::{ExtentId, NodeId, Piece};

use super::making_way::is_sheltered;
use super::{Move, Rebalancing, Repairs, Resources};
use crate::extents::{is_open, piece_bytes};

/// A piece moves only if its target has more free space than its source, by this many times the piece's size.
const LEAST_GAP_PIECES: u64 = 4;
/// Trials are limited, because each of them searches the space map.
const MAX_TRIALS_PER_TICK: usize = 16;
const MAX_PIECES_PER_NODE: usize = 32;

impl Rebalancing {
    /// Moves begin once the cell is stuck, and go on while room is tight and a harmless one can be found.
    pub fn next_emergency_move(
        &mut self,
        env: &mut Resources,
        repairs: &Repairs,
        may_change_disks: bool,
    ) -> Option<(ExtentId, Move)> {
        if repairs.has_work() || repairs.has_rechecks_left() || !may_change_disks {
            return None;
        }
        let is_due =
            env.space.is_stuck(env.cx.now, env.volumes) || (self.is_in_emergency && env.space.is_tight());
        let trials = if is_due { moves_to_try(env) } else { Vec::new() };
        let found = trials
            .into_iter()
            .find(|&(id, planned)| env.space.does_no_harm(env.cx.now, env.volumes, env.extents, id, planned));
        self.is_in_emergency = found.is_some();
        found.inspect(
            |(id, planned)| tracing::debug!(extent = %id, ?planned, "moving a piece to where there is room"),
        )
    }
}

/// Returns a few moves to try, from the fullest nodes to those with the most free space.
/// If trims lack room, that may be a node that runs in maintenance.
fn moves_to_try(env: &Resources) -> Vec<(ExtentId, Move)> {
    let (nodes, extents, space, jobs) = (env.nodes, env.extents, &*env.space, &*env.jobs);
    let may_use_maintenance = space.trims_lack_room(env.volumes);
    let free_bytes =
        |id: NodeId| nodes[id].record.profile.usable_bytes.saturating_sub(space.map().used_bytes(id));
    let members = nodes
        .iter()
        .filter(|(_, node)| node.takes_pieces() || (may_use_maintenance && node.could_take_pieces()));
    let mut fullest_first: Vec<NodeId> = members.map(|(id, _)| id).collect();
    fullest_first.sort_by_key(|&id| free_bytes(id));

    let move_of = |piece: Piece, id: ExtentId| {
        let extent = Some(&extents[&id])
            .filter(|extent| !is_open(extent) && nodes.is_sound(extent) && !jobs.is_busy(id))?;
        let is_apart = |&to: &NodeId| {
            let mut siblings = extent.layout.nodes().filter(|&node| node != piece.node);
            siblings.all(|sibling| nodes[sibling].domain != nodes[to].domain)
                && (nodes[to].takes_pieces() || is_sheltered(nodes, extent))
        };
        let to = fullest_first.iter().rev().copied().find(is_apart)?;
        let gap_bytes = free_bytes(to).saturating_sub(free_bytes(piece.node));
        (gap_bytes >= LEAST_GAP_PIECES * piece_bytes(extent)).then_some((id, Move { piece, to }))
    };
    let moves_off = |&node: &NodeId| {
        let pieces = nodes[node].pieces.iter().take(MAX_PIECES_PER_NODE);
        pieces.filter_map(move |(&id, &extent)| move_of(Piece { id, node }, extent))
    };
    fullest_first.iter().flat_map(moves_off).take(MAX_TRIALS_PER_TICK).collect()
}
