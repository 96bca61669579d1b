//! Works out the bound, which is the time by which status promises that nothing will be degraded. `docs/design/repair.md`
//! explains each of its terms.

use std::time::Duration;

use weir_commands::status::NO_BOUND_SECONDS;
use weir_core::{ExtentId, NodeId, Piece, Scheme, Urgency, slot};
use weir_placement::{LostPiece, Nodes, Rebuild, Survivor};
use weir_wire::types::{Extent, NodeState};

use super::obstacle::{Deadline, obstacle_after_losses};
use super::refits::Fragile;
use super::schedule::{Schedule, Work};
use super::{Repairs, Resources};
use crate::context::{Context, LONGEST_LEASE};
use crate::extents::{Extents, is_open, piece_bytes, slots};
use crate::membership::{Membership, Node};
use crate::space::SpaceAccounts;

/// This allows for a heartbeat's delay in showing a second failure of the same moment, planning, and one round of retries.
const SLACK: Duration = Duration::from_secs(5);
/// An open extent waits this long if its owner has died: for the lease to end, and then for another gateway to take the
/// volume over, fence the extent and seal it.
pub(super) const SEALING: Duration = LONGEST_LEASE.saturating_add(Duration::from_secs(5));
/// A longer bound would mean that no node is left to do the work.
const LONGEST_BOUND: Duration = Duration::from_secs(NO_BOUND_SECONDS - 1);
/// If more extents than this are degraded, the bound is worked out from a sample.
const MAX_SAMPLED_EXTENTS: usize = 8192;
/// Anybody may ask for status at any rate, and a leader that is busy with it is replaced. So while pending repairs do not
/// tell the whole story, a cell with more extents than this has even its degraded bytes worked out from a sample.
const MAX_SCANNED_EXTENTS: usize = 16_384;
/// The schedule is reviewed this often, and less often by as much for each so many extents that a review looks at.
const BETWEEN_REVIEWS: Duration = Duration::from_millis(500);
const SAMPLED_EXTENTS_PER_PAUSE: usize = 2048;
const SAMPLED_PIECES: usize = 512;

pub struct Forecast {
    /// The bytes in the extents that are not known to have their full redundancy.
    pub degraded_bytes: u64,
    /// This is the longest time until they have it again, or the reason why no time can be promised.
    pub bound: Result<Duration, String>,
    /// This is the likely time until they have it again. There is none without a bound.
    pub estimate: Option<Duration>,
}

/// The extents that are degraded or may be.
#[derive(Default)]
struct SuspectExtents<'a> {
    degraded_bytes: u64,
    has_open: bool,
    /// Each comes with the number of extents that it stands for.
    sample: Vec<(ExtentId, &'a Extent, f64)>,
}

impl Repairs {
    pub fn repair_forecast(&mut self, env: &mut Resources, fragile: Fragile) -> Forecast {
        let suspects = self.suspects(env.nodes, env.extents);
        let degraded_bytes = suspects.degraded_bytes + self.wide.degraded_bytes(env.space) + fragile.bytes;
        if degraded_bytes == 0 {
            self.deadline = Deadline::NoneStated;
            return Forecast { degraded_bytes: 0, bound: Ok(Duration::ZERO), estimate: Some(Duration::ZERO) };
        }
        let (wait, (rebuild, time)) =
            (self.wait_before_repair(env.cx, env.nodes), self.plan_time(env, &suspects));
        let silent = env.nodes.silent(env.cx.now);
        let will_narrow = (silent.is_empty() && env.space.keeps_room_to_narrow())
            || env.space.could_narrow_without(env.volumes, env.extents, &silent);
        let bound = time.saturating_add(SLACK);
        let bound = bound.saturating_add(fragile.bound.clone().unwrap_or_default());
        let pace = self.progress.part_of_spindles(self.pace.has_clients(env.cx.now));
        let estimate = wait.saturating_add(rebuild.estimate(pace)).min(bound);
        let bound = if let Some(obstacle) = self
            .obstacle_to_repair(env)
            .or_else(|| obstacle_after_losses(env, &silent, will_narrow))
            .or(fragile.bound.err())
        {
            self.deadline = Deadline::NoneStated;
            Err(obstacle)
        } else if bound > LONGEST_BOUND {
            Err("no node is up to do the work".into())
        } else if self.deadline.state(env.cx.now, bound) {
            Ok(bound)
        } else {
            Err("repair has fallen behind its guaranteed pace: a disk, the network or the metadata store is slow".into())
        };
        Forecast { degraded_bytes, estimate: bound.is_ok().then_some(estimate), bound }
    }

    /// Works out now and then how slowly repair may go, while it has clients to spare.
    pub(super) fn review_schedule(&mut self, env: &Resources) {
        if self.degraded_bytes + self.wide.degraded_bytes(env.space) == 0 {
            (self.schedule, self.pace.least_speed) = (None, 1.0);
        } else if env.cx.now >= self.next_schedule_review && self.pace.has_clients(env.cx.now) {
            let suspects = self.suspects(env.nodes, env.extents);
            let pause = BETWEEN_REVIEWS * (1 + suspects.sample.len() / SAMPLED_EXTENTS_PER_PAUSE) as u32;
            self.next_schedule_review = env.cx.now + pause;
            self.plan_time(env, &suspects);
        }
    }

    /// Returns the work that is left, and the time within which it ends. The pace is set to keep that.
    fn plan_time(&mut self, env: &Resources, suspects: &SuspectExtents) -> (Rebuild, Duration) {
        let (now, mut rebuild) = (env.cx.now, self.rebuild_of(env.cx, env.nodes, env.space, suspects));
        add_narrowings(&mut rebuild, env, &env.nodes.silent(now));
        let sealing = if suspects.has_open { SEALING } else { Duration::ZERO };
        let (wait, promise) = (self.wait_before_repair(env.cx, env.nodes).max(sealing), rebuild.promise());
        if wait.saturating_add(promise) > LONGEST_BOUND {
            self.pace.least_speed = 1.0;
            return (rebuild, Duration::MAX);
        }
        // A schedule that counted on losing the nodes which a new leader has yet to check would leave repair far too much time.
        if self.schedule.is_none() && has_unchecked_pieces(env.nodes) {
            self.pace.least_speed = 1.0;
            return (rebuild, wait + promise);
        }
        let work = Work { wait, promise, last_job: rebuild.last_job(), at_floor: rebuild.time_at_floor() };
        let schedule = self.schedule.get_or_insert_with(|| Schedule::new(now, work));
        let time = schedule.time_for(now, work);
        self.pace.least_speed = schedule.least_speed(now, work);
        (rebuild, time)
    }

    fn suspects<'a>(&self, nodes: &Membership, extents: &'a Extents) -> SuspectExtents<'a> {
        if !self.has_rechecks_left() && !has_unchecked_pieces(nodes) {
            self.degraded_extents(extents)
        } else if extents.len() <= MAX_SCANNED_EXTENTS {
            self.suspects_by_their_nodes(nodes, extents)
        } else {
            self.sample_of_suspects(nodes, extents)
        }
    }

    #[cfg(test)]
    pub fn size_of_status_sample(&self, nodes: &Membership, extents: &Extents) -> usize {
        self.suspects(nodes, extents).sample.len()
    }

    fn degraded_extents<'a>(&self, extents: &'a Extents) -> SuspectExtents<'a> {
        let Repairs { pending, open, degraded_bytes, .. } = self;
        let degraded_count = self.degraded.len();
        // A sample of all pending repairs could miss the few degraded ones among those of a drain. The order of the
        // table is as good as random.
        let degraded = pending.iter().filter(|(_, repair)| repair.degraded_bytes > 0);
        let count = MAX_SAMPLED_EXTENTS.min(degraded_count);
        let weight = degraded_count as f64 / count as f64;
        let sample = degraded.take(count).map(|(id, _)| (*id, &extents[id], weight)).collect();
        SuspectExtents { degraded_bytes: *degraded_bytes, has_open: !open.is_empty(), sample }
    }

    /// An unchecked node may have died with the last controller. Its extents count as degraded, but are not repaired.
    /// Those that await a recheck count too.
    fn suspects_by_their_nodes<'a>(&self, nodes: &Membership, extents: &'a Extents) -> SuspectExtents<'a> {
        let step = extents.len().div_ceil(MAX_SAMPLED_EXTENTS).max(1);
        let mut suspects = SuspectExtents::default();
        let in_doubt = extents.iter().filter(|(id, extent)| {
            extent.layout.pieces().iter().any(|&piece| is_in_doubt(nodes, piece))
                || self.pending.get(id).is_some_and(|repair| repair.degraded_bytes > 0)
        });
        for (nth, (&id, extent)) in in_doubt.enumerate() {
            suspects.degraded_bytes += slot::bytes_of(slots(extent));
            suspects.has_open |= is_open(extent);
            suspects.sample.extend((nth % step == 0).then_some((id, extent, step as f64)));
        }
        suspects
    }

    /// Estimates the same from some of the pieces in doubt on each node, so that none is missed for having few.
    fn sample_of_suspects<'a>(&self, nodes: &Membership, extents: &'a Extents) -> SuspectExtents<'a> {
        let is_away = |node: &Node| !node.is_up() || node.is_provisionally_up();
        let count_on = |node: &Node| if is_away(node) { node.pieces.len() } else { node.faults.len() };
        let step =
            nodes.iter().map(|(_, node)| count_on(node)).sum::<usize>().div_ceil(SAMPLED_PIECES).max(1);
        let (mut sample, mut bytes) = (Vec::new(), 0.0);
        for (_, node) in nodes.iter() {
            let count = count_on(node).div_ceil(step);
            let ids: Vec<&ExtentId> = match is_away(node) {
                true => node.pieces.values().take(count).collect(),
                false => node.faults.keys().filter_map(|piece| node.pieces.get(piece)).take(count).collect(),
            };
            for &id in ids {
                let extent = &extents[&id];
                let chances =
                    extent.layout.pieces().iter().filter(|&&piece| is_in_doubt(nodes, piece)).count();
                let weight = count_on(node) as f64 / (count * chances) as f64;
                bytes += weight * slot::bytes_of(slots(extent)) as f64;
                sample.push((id, extent, weight));
            }
        }
        if self.degraded_bytes as f64 > bytes {
            return self.degraded_extents(extents);
        }
        SuspectExtents { degraded_bytes: bytes.round() as u64, has_open: true, sample }
    }

    fn wait_before_repair(&self, cx: &Context, nodes: &Membership) -> Duration {
        let suspects =
            nodes.iter().filter(|(_, node)| node.state == NodeState::Suspect || node.is_provisionally_up());
        let wait_for = |node: &Node| {
            let grace = if node.is_provisionally_up() { node.grace(cx.now) } else { Duration::ZERO };
            let until_lost = cx.config.rebuild_after.saturating_sub(node.downtime).saturating_add(grace);
            until_lost.max(node.record.maintenance.unwrap_or_default())
        };
        let detection = suspects.map(|(_, node)| wait_for(node)).max();
        let hold_off = self.held_off_until.map(|until| until - cx.now);
        detection.max(hold_off).unwrap_or_default().max(self.pace.delay(cx.now))
    }

    /// Models the work of the rebuild, assuming that no absent node returns.
    fn rebuild_of(
        &self,
        cx: &Context,
        nodes: &Membership,
        space: &SpaceAccounts,
        suspects: &SuspectExtents,
    ) -> Rebuild {
        let survivor = |(id, node): (NodeId, &Node)| {
            // A node whose disk has failed may be counted for more than it can hold.
            let free_bytes = node.record.profile.usable_bytes.saturating_sub(space.map().used_bytes(id));
            (id, Survivor { spindles: node.spindles() as u32, free_bytes })
        };
        let mut rebuild = Rebuild::new(cx.config.repair_model(), nodes.survivors(cx.now).map(survivor));
        for (id, extent, weight) in &suspects.sample {
            let moves = self.pending.get(id).map_or(&[][..], |repair| &repair.moves);
            let (scheme, bytes) = (extent.layout.scheme(), piece_bytes(extent));
            let is_good = |piece: Piece| !is_in_doubt(nodes, piece);
            let pieces = || extent.layout.pieces().iter().copied();
            let sources: Nodes = pieces().filter(|&piece| is_good(piece)).map(|piece| piece.node).collect();
            // Each piece is counted as a job of its own, since their nodes may be given up at different times.
            let to_rebuild = pieces().filter(|&piece| !is_good(piece) || nodes.is_crowded_out(extent, piece));
            for (rebuilt, lost) in to_rebuild.enumerate() {
                let urgency = Urgency::of((sources.len() + rebuilt) as isize - scheme.data_pieces() as isize);
                let target = moves.iter().find(|planned| planned.piece == lost).map(|planned| planned.to);
                rebuild.add(LostPiece { scheme, bytes, urgency, sources: &sources, target }, *weight);
            }
        }
        rebuild
    }
}

/// Adds the work of turning all that would be too wide without the `silent` nodes into copies. It counts even if those do
/// not fit, since cleaning may yet make room for them.
fn add_narrowings(rebuild: &mut Rebuild, env: &Resources, silent: &[NodeId]) {
    let domains = env.space.map().domains_without(silent);
    let Some(copies) = env.volumes.copies_in_use().filter(|&copies| domains > copies.into()).max() else {
        return;
    };
    for (scheme, totals) in env.extents.schemes_from_width(domains) {
        rebuild.add_rewrites(
            scheme,
            totals.piece_bytes / totals.extents,
            Scheme::Copies(copies),
            totals.extents as f64,
        );
    }
}

fn has_unchecked_pieces(nodes: &Membership) -> bool {
    nodes.iter().any(|(_, node)| node.is_provisionally_up() && !node.pieces.is_empty())
}

fn is_in_doubt(nodes: &Membership, piece: Piece) -> bool {
    nodes[piece.node].is_provisionally_up() || !nodes.is_good(piece)
}
