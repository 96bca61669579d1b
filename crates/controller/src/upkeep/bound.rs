//! The promise of when redundancy will be whole. `docs/repair.md` explains each term.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::{NodeId, Scheme};
use weir_placement::{Lost, RepairModel, Survivor};
use weir_wire::control::{LEASE, LEASE_MARGIN};
use weir_wire::status::NodeState;

use super::repair::SPINDLES_PER_PACED_JOB;
use crate::cell::Cell;
use crate::extents::piece_bytes;
use crate::membership::Node;

/// A heartbeat's delay in showing a second failure of the same moment, planning, and one round of retries.
const SLACK: Duration = Duration::from_secs(5);
/// After a dead owner's lease: offering its volumes, fencing and sealing.
const TAKEOVER: Duration = Duration::from_secs(5);
/// What a job costs besides its data: two commits, its calls, and the sync of its piece.
const JOB_OVERHEAD: Duration = Duration::from_millis(100);
/// More wounds than this are sampled.
const MAX_WOUNDS_WEIGHED: usize = 8192;

/// Bytes and pieces, in fractions where work is shared.
#[derive(Clone, Copy, Default)]
struct Work(f64, f64);

impl Work {
    fn add(&mut self, piece_bytes: u64, pieces: f64) {
        *self = Work(self.0 + piece_bytes as f64 * pieces, self.1 + pieces);
    }
}

impl Cell {
    pub fn redundancy_bound(&self) -> Duration {
        if self.repairs.degraded_bytes == 0 {
            return Duration::ZERO;
        }
        self.wait_before_repair().saturating_add(self.time_to_repair()).saturating_add(SLACK)
    }

    fn wait_before_repair(&self) -> Duration {
        let suspects = self.nodes.iter().filter(|(_, node)| node.state == NodeState::Suspect);
        let wait_for = |node: &Node| {
            self.config
                .rebuild_after
                .saturating_sub(node.downtime)
                .max(node.record.maintenance.unwrap_or_default())
        };
        let detection = suspects.map(|(_, node)| wait_for(node)).max();
        let damping = self.repairs.damped_until.map(|until| until - self.now);
        let sealing = (!self.repairs.open.is_empty()).then_some(LEASE + LEASE_MARGIN + TAKEOVER);
        detection.max(damping).max(sealing).unwrap_or_default()
    }

    /// Assumes that no absent node returns.
    fn time_to_repair(&self) -> Duration {
        let step = self.repairs.wounds.len().div_ceil(MAX_WOUNDS_WEIGHED).max(1);
        let weight = step as f64;
        let mut lost: BTreeMap<Scheme, Work> = BTreeMap::new();
        let mut traffic: BTreeMap<NodeId, Work> = BTreeMap::new();
        let mut unplanned = Work::default();
        for (id, wound) in
            self.repairs.wounds.iter().step_by(step).filter(|(_, wound)| wound.degraded_bytes > 0)
        {
            let extent = &self.extents.all[id];
            let (scheme, bytes) = (extent.layout.scheme(), piece_bytes(extent));
            let good = extent.layout.pieces().iter().filter(|&&piece| self.is_good(piece));
            let good_count = good.clone().count();
            let missing = scheme.width() - good_count;
            lost.entry(scheme).or_default().add(bytes, weight * missing as f64);
            let read_share = (scheme.data_pieces() as f64 / good_count.max(1) as f64).min(1.0);
            good.for_each(|piece| traffic.entry(piece.node).or_default().add(bytes, weight * read_share));
            wound.moves.iter().for_each(|planned| traffic.entry(planned.to).or_default().add(bytes, weight));
            unplanned.add(bytes, weight * missing.saturating_sub(wound.moves.len()) as f64);
        }

        let up = || self.nodes.iter().filter(|(_, node)| node.is_up() || node.answers(self.now));
        let free =
            |id| self.nodes[id].record.profile.usable_bytes.saturating_sub(self.ledger.used_bytes(id)) as f64;
        let all_free = up().map(|(id, _)| free(id)).sum::<f64>().max(1.0);
        let survivor = |id: NodeId| {
            // Pieces that have no home yet will go where the room is.
            let (Work(bytes, pieces), share) =
                (traffic.get(&id).copied().unwrap_or_default(), free(id) / all_free);
            Survivor {
                spindles: self.nodes[id].spindles() as u32,
                forced_bytes: (bytes + unplanned.0 * share) as u64,
                forced_pieces: (pieces + unplanned.1 * share) as u64,
            }
        };
        let survivors: Vec<Survivor> = up().map(|(id, _)| survivor(id)).collect();
        let jobs: f64 = lost.values().map(|work| work.1).sum();
        // Clients may come at any moment, so the promise is for a paced repair.
        let lanes = up().map(|(_, node)| node.spindles()).sum::<usize>() / SPINDLES_PER_PACED_JOB;
        let lost = lost.into_iter().map(|(scheme, work)| Lost {
            scheme,
            bytes: work.0 as u64,
            pieces: work.1 as u64,
        });
        let overhead = JOB_OVERHEAD.mul_f64(jobs / lanes.max(1) as f64);
        RepairModel::default().promise(&lost.collect::<Vec<_>>(), &survivors).saturating_add(overhead)
    }
}
