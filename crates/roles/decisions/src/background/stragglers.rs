//! Takes repairs away from a slow worker, once most others have finished theirs.
//!
//! A plan gives each node its share by room and spindles. One whose processor or network is slow would otherwise keep the cell
//! degraded long after the rest are done.

use weir_core::NodeId;

use super::pending::Moves;
use super::{Kind, Repairs, Resources};

/// Nodes with more than one spindle in this many have room that the others cannot stand in for.
const MOST_RELIEVED_ONE_IN: usize = 5;
/// Each idle node gets about this many at a time, which it runs at once.
const REPAIRS_PER_IDLE_NODE: usize = 4;

impl Repairs {
    pub(super) fn relieve_stragglers(&mut self, env: &mut Resources) {
        let (now, nodes) = (env.cx.now, env.nodes);
        let idle = nodes.survivors(now).filter(|(id, _)| !self.ready.contains_key(id)).count();
        let is_behind = |&id: &NodeId| {
            nodes[id].is_reported_late()
                && env.jobs.running_on(id, Kind::Repair) >= self.concurrency(now, nodes, id, Kind::Repair)
        };
        let stragglers = Vec::from_iter(self.ready.keys().copied().filter(is_behind));
        let their_spindles: usize = stragglers.iter().map(|&id| nodes[id].spindles()).sum();
        let all_spindles: usize = nodes.survivors(now).map(|(_, node)| node.spindles()).sum();
        if idle <= self.ready.len() || their_spindles * MOST_RELIEVED_ONE_IN > all_spindles {
            return;
        }
        for &straggler in &stragglers {
            let queued = self.ready[&straggler].iter().filter(|(rank, ..)| !rank.is_whole);
            let most = (idle * REPAIRS_PER_IDLE_NODE).div_ceil(stragglers.len());
            for entry @ (.., id) in Vec::from_iter(queued.take(most).copied()) {
                let Some(repair) = self.pending.get_mut(&id).filter(|_| !env.jobs.is_busy(id)) else {
                    continue;
                };
                let is_bound_for_it =
                    matches!(&repair.moves[..], [it] if it.to == straggler && it.piece.node != it.to);
                if is_bound_for_it && repair.avoided.is_empty() {
                    repair.avoided.extend(stragglers.iter().copied());
                    self.ready.entry(straggler).or_default().remove(&entry);
                    self.set_moves(env, id, Moves::new());
                    self.update_health(env, id);
                }
            }
        }
    }
}
