//! The promise of when redundancy will be whole. `docs/repair.md` explains each term.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::{ExtentId, NodeId, Scheme, slot};
use weir_placement::{Lost, RepairModel, Survivor};
use weir_wire::control::Extent;
use weir_wire::status::{NO_BOUND_SECONDS, NodeState};

use super::Repairs;
use super::obstacle::Deadline;
use super::repair::LEAST_PACED_JOB;
use crate::cell::Cell;
use crate::extents::{is_open, piece_bytes, slots};
use crate::membership::Node;
use crate::ownership::LONGEST_LEASE;

/// A heartbeat's delay in showing a second failure of the same moment, planning, and one round of retries.
const SLACK: Duration = Duration::from_secs(5);
/// What an open extent waits for if its owner has died: the lease, and then offering the volume, fencing and sealing.
pub(super) const SEALING: Duration = LONGEST_LEASE.saturating_add(Duration::from_secs(5));
/// A longer bound stands for work that nobody is left to do.
const LONGEST_BOUND: Duration = Duration::from_secs(NO_BOUND_SECONDS - 1);
/// More wounds than this are sampled.
const MAX_SAMPLED_EXTENTS: usize = 8192;

/// Bytes and pieces, in fractions where work is shared.
#[derive(Clone, Copy, Default)]
struct Work(f64, f64);

impl Work {
    fn add(&mut self, piece_bytes: u64, pieces: f64) {
        *self = Work(self.0 + piece_bytes as f64 * pieces, self.1 + pieces);
    }
}

pub struct Forecast {
    /// In the extents that are not known to have their full redundancy.
    pub degraded_bytes: u64,
    /// When they will have it at the latest, or why that cannot be said.
    pub bound: Result<Duration, String>,
}

/// The extents in doubt, of which one in `step` is weighed.
#[derive(Default)]
struct SuspectExtents<'a> {
    degraded_bytes: u64,
    has_open: bool,
    step: usize,
    sample: Vec<(ExtentId, &'a Extent)>,
}

impl Cell {
    pub fn repair_forecast(&mut self) -> Forecast {
        let is_unchecked = |(_, node): (_, &Node)| node.is_unchecked() && !node.pieces.is_empty();
        let extents = if self.nodes.iter().any(is_unchecked) {
            self.suspects_of_a_new_term()
        } else {
            self.degraded_extents()
        };
        if extents.degraded_bytes == 0 {
            self.repairs.deadline = Deadline::NoneStated;
            return Forecast { degraded_bytes: 0, bound: Ok(Duration::ZERO) };
        }
        let bound = self.wait_before_repair(&extents).saturating_add(self.time_to_repair(&extents));
        let (degraded_bytes, bound) = (extents.degraded_bytes, bound.saturating_add(SLACK));
        let bound = if let Some(obstacle) = self.obstacle_to_repair() {
            self.repairs.deadline = Deadline::NoneStated;
            Err(obstacle)
        } else if bound > LONGEST_BOUND {
            Err("no node is up to do the work".into())
        } else if self.repairs.deadline.state(self.now, bound) {
            Ok(bound)
        } else {
            Err("repair has fallen behind its guaranteed pace: a disk, the network or the metadata store is slow".into())
        };
        Forecast { degraded_bytes, bound }
    }

    fn degraded_extents(&self) -> SuspectExtents<'_> {
        let Repairs { pending, open, degraded_bytes, .. } = &self.repairs;
        // A sample of all wounds could miss the few degraded ones among those of a drain.
        let degraded = pending.iter().filter(|(_, repair)| repair.degraded_bytes > 0);
        let step = degraded.clone().count().div_ceil(MAX_SAMPLED_EXTENTS).max(1);
        let sample = degraded.step_by(step).map(|(id, _)| (*id, &self.extents.all[id])).collect();
        SuspectExtents { degraded_bytes: *degraded_bytes, has_open: !open.is_empty(), step, sample }
    }

    /// An unchecked node may have died with the last controller. It causes no wounds, which would start repairs.
    fn suspects_of_a_new_term(&self) -> SuspectExtents<'_> {
        let step = self.extents.all.len().div_ceil(MAX_SAMPLED_EXTENTS).max(1);
        let mut extents = SuspectExtents { step, ..SuspectExtents::default() };
        let is_unchecked: Vec<bool> = self.nodes.iter().map(|(_, node)| node.is_unchecked()).collect();
        let in_doubt = self.extents.all.iter().filter(|(id, extent)| {
            extent.layout.nodes().any(|node| is_unchecked[node.0 as usize])
                || self.repairs.pending.get(id).is_some_and(|repair| repair.degraded_bytes > 0)
        });
        for (nth, (&id, extent)) in in_doubt.enumerate() {
            extents.degraded_bytes += slot::bytes_of(slots(extent));
            extents.has_open |= is_open(extent);
            extents.sample.extend((nth % step == 0).then_some((id, extent)));
        }
        extents
    }

    fn wait_before_repair(&self, extents: &SuspectExtents) -> Duration {
        let suspects =
            self.nodes.iter().filter(|(_, node)| node.state == NodeState::Suspect || node.is_unchecked());
        let wait_for = |node: &Node| {
            let grace = if node.is_unchecked() { node.grace(self.now) } else { Duration::ZERO };
            let until_lost = self.config.rebuild_after.saturating_sub(node.downtime).saturating_add(grace);
            until_lost.max(node.record.maintenance.unwrap_or_default())
        };
        let detection = suspects.map(|(_, node)| wait_for(node)).max();
        let hold_off = self.repairs.held_off_until.map(|until| until - self.now);
        let sealing = extents.has_open.then_some(SEALING);
        detection.max(hold_off).max(sealing).unwrap_or_default()
    }

    /// Assumes that no absent node returns.
    fn time_to_repair(&self, extents: &SuspectExtents) -> Duration {
        let weight = extents.step as f64;
        let mut lost: BTreeMap<Scheme, Work> = BTreeMap::new();
        let mut traffic: BTreeMap<NodeId, Work> = BTreeMap::new();
        let mut unplanned = Work::default();
        for (id, extent) in &extents.sample {
            let moves = self.repairs.pending.get(id).map_or(&[][..], |repair| &repair.moves);
            let (scheme, bytes) = (extent.layout.scheme(), piece_bytes(extent));
            let good = extent
                .layout
                .pieces()
                .iter()
                .filter(|&&piece| self.is_good(piece) && !self.nodes[piece.node].is_unchecked());
            let good_count = good.clone().count();
            let missing = scheme.width() - good_count;
            lost.entry(scheme).or_default().add(bytes, weight * missing as f64);
            let read_share = (scheme.data_pieces() as f64 / good_count.max(1) as f64).min(1.0);
            good.for_each(|piece| traffic.entry(piece.node).or_default().add(bytes, weight * read_share));
            moves.iter().for_each(|planned| traffic.entry(planned.to).or_default().add(bytes, weight));
            unplanned.add(bytes, weight * missing.saturating_sub(moves.len()) as f64);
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
        let lost = lost.into_iter().map(|(scheme, work)| Lost {
            scheme,
            bytes: work.0 as u64,
            pieces: work.1 as u64,
        });
        // Clients may come at any moment, so the promise is for a paced repair. This also covers what a job costs
        // besides its data: two commits, its calls, and the sync of its piece.
        let overhead = LEAST_PACED_JOB.mul_f64(jobs / self.paced_lanes() as f64);
        RepairModel::default().promise(&lost.collect::<Vec<_>>(), &survivors).saturating_add(overhead)
    }
}
