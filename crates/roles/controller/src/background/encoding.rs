//! Turning write-cold copies into stripes. `journal/when-data-is-cold.md` has the reasons.
//!
//! Extents wait in the order in which they were sealed. The space map counts both the copies and the stripe while
//! it is built, so headroom holds whichever of them is left in the end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_core::{ExtentId, Layout, NodeId, Policy, Scheme, slot};
use weir_host::Instant;
use weir_placement::{NoGain, Nodes, Refusal, Request};
use weir_wire::status::NodeState;

use super::jobs::Kind;
use crate::extents::{Limits, is_open, piece_bytes, raw_bytes, slots};
use crate::state::ControllerState;

/// A smaller extent costs more in seeks and records than its stripe would save.
const MIN_SLOTS: u32 = 32;
const JOBS_PER_NODE: (usize, usize) = (2, 8);
const RETRY_PLACEMENT_AFTER: Duration = Duration::from_millis(100);
const RETRY_AFTER_NO_GAIN: Duration = Duration::from_secs(1);
/// Each takes several searches of the space map.
const MAX_FRUITLESS_TRIALS: usize = 16;
const RETRY_AFTER_BAD_TARGET: Duration = Duration::from_secs(1);
const RETRY_AFTER_BAD_SOURCE: Duration = Duration::from_secs(10);

/// Why an extent whose turn has come is not being encoded.
pub(super) enum NotStarted {
    /// There is no room for any stripe, or no node is free for another job.
    NoRoom,
    /// Room is tight, and this extent's copies leave more of it than its stripe would.
    NoGain,
}

#[derive(Default)]
struct Queue {
    /// The extents are in the order in which they were sealed.
    waiting: BTreeSet<(Instant, ExtentId)>,
    /// The raw bytes that encoding all of them would free.
    gain_bytes: u64,
    not_before: Instant,
}

#[derive(Default)]
pub struct Encoding {
    queues: BTreeMap<Policy, Queue>,
    /// The queue that each waiting extent is in, and when it was sealed.
    queued: FxHashMap<ExtentId, (Policy, Instant)>,
    /// Extents whose turn came while they awaited repair.
    set_aside: FxHashSet<ExtentId>,
    /// Until when, and the place in its queue that each then takes.
    backing_off: BTreeSet<(Instant, ExtentId, Instant)>,
    /// The policies in use whose stripes the present members do not suit.
    pub useless_stripes: BTreeMap<Policy, NoGain>,
    /// Raw bytes of the new pieces of the extents that are being rewritten.
    pub building_bytes: u64,
    /// Whether the last job that ended had failed.
    pub(super) is_failing: bool,
}

impl Encoding {
    /// The raw bytes that encoding everything now would free.
    pub fn gain_bytes(&self) -> u64 {
        let useful = self.queues.iter().filter(|(policy, _)| !self.useless_stripes.contains_key(policy));
        useful.map(|(_, queue)| queue.gain_bytes).sum()
    }
}

impl ControllerState {
    pub fn evaluate_stripes(&mut self) {
        let verdict = |policy: Policy| {
            Some((policy, self.space_map.stripe_gain(policy.stripe()?, policy.copies()).err()?))
        };
        self.encoding.useless_stripes =
            self.volumes.policies().chain(self.versions.shared_policies()).filter_map(verdict).collect();
    }

    /// The stripe that cold data of this length should be written as, if any.
    pub fn stripe_for(&self, policy: Policy, slots: u32) -> Option<Scheme> {
        let is_worthwhile = slots >= self.min_striped_slots() && gain_bytes(policy, slots) > 0;
        let stripe =
            policy.stripe().filter(|_| is_worthwhile && !self.encoding.useless_stripes.contains_key(&policy));
        stripe.map(Scheme::Stripe)
    }

    /// Whether stripes are being built, or may lack only a node that is expected back.
    pub fn is_encoding_likely(&self) -> bool {
        (self.jobs.running(Kind::Encode) > 0 && !self.encoding.is_failing)
            || self.nodes.iter().any(|(_, node)| node.state == NodeState::Suspect)
    }

    fn min_striped_slots(&self) -> u32 {
        self.config.max_extent_slots.map_or(MIN_SLOTS, |most| MIN_SLOTS.min(most / 2))
    }

    pub fn consider_for_encoding(&mut self, id: ExtentId, sealed_at: Instant) {
        let Some(extent) = self.extents.all.get(&id) else { return };
        let policy = self.policy_of(id);
        let is_replicated = extent.layout.scheme() == Scheme::Copies(policy.copies());
        let gain_bytes = gain_bytes(policy, slots(extent));
        let is_worthwhile = slots(extent) >= self.min_striped_slots() && gain_bytes > 0;
        if is_replicated && !is_open(extent) && is_worthwhile && !self.encoding.queued.contains_key(&id) {
            self.encoding.queued.insert(id, (policy, sealed_at));
            let queue = self.encoding.queues.entry(policy).or_default();
            queue.waiting.insert((sealed_at, id));
            queue.gain_bytes += gain_bytes;
        }
    }

    pub fn withdraw_from_encoding(&mut self, id: ExtentId) {
        self.encoding.set_aside.remove(&id);
        let Some((policy, sealed_at)) = self.encoding.queued.remove(&id) else { return };
        let queue = self.encoding.queues.entry(policy).or_default();
        queue.waiting.remove(&(sealed_at, id));
        queue.gain_bytes -= gain_bytes(policy, slots(&self.extents.all[&id]));
    }

    /// Takes the youngest extent for cold, since it is the likeliest to be rewritten or cleaned meanwhile.
    pub fn hurry_encoding(&mut self) {
        let youngest = self.encoding.queues.values().filter_map(|queue| queue.waiting.last()).max();
        if let Some(&(_, id)) = youngest {
            self.withdraw_from_encoding(id);
            self.consider_for_encoding(id, Instant::default());
        }
    }

    /// Call this when the extent has become whole again without a repair.
    pub(super) fn resume_encoding(&mut self, id: ExtentId) {
        if self.encoding.set_aside.remove(&id) {
            self.consider_for_encoding(id, Instant::default());
        }
    }

    pub(super) fn encoding_failed(&mut self, id: ExtentId, was_target: bool) {
        self.encoding.is_failing = true;
        let pause = if was_target { RETRY_AFTER_BAD_TARGET } else { RETRY_AFTER_BAD_SOURCE };
        self.encoding.backing_off.insert((self.now + pause, id, Instant::default()));
    }

    pub fn start_encodings(&mut self) {
        while let Some(&(_, id, place)) = self.encoding.backing_off.first().filter(|(at, ..)| *at <= self.now)
        {
            self.encoding.backing_off.pop_first();
            self.consider_for_encoding(id, place);
        }
        let policies: Vec<Policy> = self.encoding.queues.keys().copied().collect();
        policies.into_iter().for_each(|policy| self.start_encodings_of(policy));
    }

    fn start_encodings_of(&mut self, policy: Policy) {
        let mut fruitless = 0;
        while let Some(id) = self.next_to_encode(policy) {
            if self.repairs.pending.contains_key(&id) || self.jobs.is_busy(id) {
                self.withdraw_from_encoding(id);
                self.encoding.set_aside.insert(id);
                continue;
            }
            let must_pause = match self.start_encoding(policy, id) {
                Ok(()) => false,
                Err(NotStarted::NoRoom) => true,
                // It must not hold up those that would gain, nor be counted on meanwhile.
                Err(NotStarted::NoGain) => {
                    self.withdraw_from_encoding(id);
                    self.encoding.backing_off.insert((self.now + RETRY_AFTER_NO_GAIN, id, self.now));
                    fruitless += 1;
                    fruitless == MAX_FRUITLESS_TRIALS
                }
            };
            if must_pause {
                let retry_at = self.now + RETRY_PLACEMENT_AFTER;
                self.encoding.queues.entry(policy).and_modify(|queue| queue.not_before = retry_at);
            }
        }
    }

    /// Under pressure, encoding does not yield to repair, and takes young extents too unless cleaning is better.
    fn next_to_encode(&self, policy: Policy) -> Option<ExtentId> {
        let (queue, level) = (&self.encoding.queues[&policy], self.room.level(policy.copies()));
        let &(sealed_at, id) = queue.waiting.first()?;
        let is_cold = sealed_at == Instant::default() || self.now - sealed_at >= self.config.encode_after;
        let is_calm = self.jobs.running(Kind::Repair) + self.jobs.running(Kind::Move) == 0;
        let is_due = match level.is_tight() {
            true => is_cold || !self.is_cleaning_better(),
            false => is_cold && is_calm,
        };
        if !is_due || self.now < queue.not_before || self.encoding.useless_stripes.contains_key(&policy) {
            return None;
        }
        self.may_start_rewrite(policy.copies()).then_some(id)
    }

    /// Whether another rewrite may run. Each takes room before it gives any, so the lower the level, the
    /// fewer at once.
    pub(super) fn may_start_rewrite(&self, copies: u8) -> bool {
        let level = self.room.level(copies);
        let running: usize = Kind::REWRITES.map(|kind| self.jobs.running(kind)).iter().sum();
        let has_room = running == 0 || level.free_bytes > level.last_bytes() || self.room.deficit_bytes > 0;
        let concurrency =
            self.nodes.iter().filter(|(_, node)| node.is_up()).map(|(id, _)| self.encode_concurrency(id));
        has_room && 2 * running < concurrency.sum()
    }

    /// Whether the cleaners can make more room than the encoder. Young extents are then left alone, because many will
    /// die soon, and each seek frees several times as much in cleaning. Thin garbage is too costly to count.
    fn is_cleaning_better(&self) -> bool {
        self.volumes.garbage_bytes > self.encoding.gain_bytes().max(self.extents.raw_bytes / 32)
    }

    /// How many rewrites a node runs at once.
    fn encode_concurrency(&self, node: NodeId) -> usize {
        self.nodes[node].spindles().clamp(JOBS_PER_NODE.0, JOBS_PER_NODE.1)
    }

    fn start_encoding(&mut self, policy: Policy, id: ExtentId) -> Result<(), NotStarted> {
        let slots = slots(&self.extents.all[&id]);
        let scheme = self.stripe_for(policy, slots).ok_or(NotStarted::NoRoom)?;
        let nodes = self.place_rewrite(&self.encoding_limits(policy), id, scheme, slots)?;
        let worker = self.worker_for_rewrite(id, &nodes).ok_or(NotStarted::NoRoom)?;
        self.withdraw_from_encoding(id);
        let layout = self.new_layout(scheme, &nodes);
        self.start_job(Kind::Encode, id, layout, worker, None);
        self.update_admission();
        Ok(())
    }

    /// Chooses the nodes for pieces that will replace all of an extent's, and will hold `slots` slots between them.
    pub(super) fn place_rewrite(
        &mut self,
        limits: &Limits,
        id: ExtentId,
        scheme: Scheme,
        slots: u32,
    ) -> Result<Nodes, NotStarted> {
        let extent = &self.extents.all[&id];
        let old_nodes: Vec<NodeId> = extent.layout.nodes().collect();
        let request = Request {
            mode: limits.mode,
            guarded: &limits.guarded,
            ..Request::new(scheme, slot::piece_bytes(scheme.piece_slots(slots)))
        };
        match self.space_map.place_replacing(request, &old_nodes, piece_bytes(extent), &mut self.rng) {
            Ok(nodes) => Ok(nodes),
            Err(Refusal::UnderFloor) => Err(NotStarted::NoGain),
            Err(_) => Err(NotStarted::NoRoom),
        }
    }

    /// A node with an old piece reads it locally. Failing that, one of the `targets` at least writes a piece locally.
    pub(super) fn worker_for_rewrite(&self, id: ExtentId, targets: &[NodeId]) -> Option<NodeId> {
        let load = |node| {
            let running: usize = Kind::REWRITES.map(|kind| self.jobs.running_on(node, kind)).iter().sum();
            running * 100 / self.encode_concurrency(node)
        };
        let idlest = |nodes: &[NodeId]| {
            nodes.iter().copied().filter(|&node| load(node) < 100).min_by_key(|&node| load(node))
        };
        let old_nodes: Nodes = self.extents.all[&id].layout.nodes().collect();
        idlest(&old_nodes).or_else(|| idlest(targets))
    }

    pub(super) fn reserve_rewrite(&mut self, layout: &Layout, piece_bytes: u64) {
        let raw_bytes = piece_bytes * layout.pieces().len() as u64;
        self.space_map.add(layout.nodes(), piece_bytes);
        self.encoding.building_bytes += raw_bytes;
        self.room.note_change(raw_bytes);
    }

    pub(super) fn unreserve_rewrite(&mut self, layout: &Layout, piece_bytes: u64) {
        let raw_bytes = piece_bytes * layout.pieces().len() as u64;
        self.space_map.remove(layout.nodes(), piece_bytes);
        self.encoding.building_bytes -= raw_bytes;
        self.room.note_change(raw_bytes);
    }
}

/// The raw bytes that a stripe saves over copies.
fn gain_bytes(policy: Policy, slots: u32) -> u64 {
    let copied_bytes = raw_bytes(Scheme::Copies(policy.copies()), slots);
    policy.stripe().map_or(0, |stripe| copied_bytes.saturating_sub(raw_bytes(Scheme::Stripe(stripe), slots)))
}
