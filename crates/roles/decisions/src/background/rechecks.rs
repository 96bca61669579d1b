//! The extents whose health must be looked at again, because one of their nodes has changed.
//!
//! A rack of a full cell has a million pieces, and a leader that is silent for over a second is replaced by one that
//! has the same work to do. So each tick looks at only so many extents. Meanwhile a repair that was last looked at
//! before the change is neither planned nor started, and status goes by the nodes and not by the pending repairs.

use std::collections::{BTreeMap, VecDeque};

use weir_core::{ExtentId, NodeId};

use super::{Repairs, Resources};
use crate::extents::Extents;

/// Each takes 2 to 15 µs.
const MAX_PER_TICK: usize = 8192;
/// So few are looked at even in a tick that is full. If each bad piece had its whole node visited, a stream of them would
/// keep every tick full.
const FEW: usize = 256;

#[derive(Default)]
pub(super) struct Rechecks {
    /// A node's extents are listed only when its turn comes.
    nodes: VecDeque<NodeId>,
    listed: VecDeque<ExtentId>,
    done_in_this_tick: usize,
    /// This counts the changes of nodes.
    pub changes: u64,
    last_change_of: BTreeMap<NodeId, u64>,
}

impl Repairs {
    /// Whether some extents may be worse or better off than the pending repairs say.
    pub fn has_rechecks_left(&self) -> bool {
        !self.rechecks.nodes.is_empty() || !self.rechecks.listed.is_empty()
    }

    /// Has every extent looked at that has a piece on the node, or is to get one.
    pub fn recheck_node(&mut self, env: &mut Resources, node: NodeId) {
        let rechecks = &mut self.rechecks;
        rechecks.changes += 1;
        rechecks.last_change_of.insert(node, rechecks.changes);
        if !rechecks.nodes.contains(&node) {
            rechecks.nodes.push_back(node);
        }
        self.recheck_a_slice(env);
    }

    /// Has these extents looked at, because of a change in their pieces on the node.
    pub fn recheck_on(&mut self, env: &mut Resources, node: NodeId, ids: Vec<ExtentId>) {
        if ids.len() > MAX_PER_TICK.saturating_sub(self.rechecks.done_in_this_tick).max(FEW) {
            return self.recheck_node(env, node);
        }
        self.rechecks.done_in_this_tick += ids.len();
        self.update_health_and_retry(env, ids);
    }

    /// Has these extents looked at, however many they are.
    pub fn recheck_extents(&mut self, env: &mut Resources, ids: Vec<ExtentId>) {
        self.rechecks.listed.extend(ids);
        self.recheck_a_slice(env);
    }

    /// Call this once in each tick.
    pub fn go_on_rechecking(&mut self, env: &mut Resources) {
        self.rechecks.done_in_this_tick = 0;
        self.recheck_a_slice(env);
    }

    fn recheck_a_slice(&mut self, env: &mut Resources) {
        while self.rechecks.done_in_this_tick < MAX_PER_TICK {
            if self.rechecks.listed.is_empty() {
                let Some(node) = self.rechecks.nodes.pop_front() else { return };
                let concerned = env.nodes[node].pieces.values().copied().chain(self.planned_for(node));
                self.rechecks.listed = concerned.collect();
            }
            let Rechecks { listed, done_in_this_tick, .. } = &mut self.rechecks;
            let count = listed.len().min(MAX_PER_TICK - *done_in_this_tick);
            *done_in_this_tick += count;
            let ids = listed.drain(..count).filter(|id| env.extents.contains_key(id)).collect();
            self.update_health_and_retry(env, ids);
        }
    }

    /// Whether one of the nodes of a pending repair has changed since it was looked at. Its turn will then come, and
    /// it will be queued again.
    pub(super) fn awaits_recheck(&self, extents: &Extents, id: ExtentId) -> bool {
        let repair = &self.pending[&id];
        let has_changed = |node| self.rechecks.last_change_of.get(&node) > Some(&repair.checked_after);
        let targets = repair.moves.iter().map(|planned| planned.to);
        self.has_rechecks_left() && extents[&id].layout.nodes().chain(targets).any(has_changed)
    }
}
