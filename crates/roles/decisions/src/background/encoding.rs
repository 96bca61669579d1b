//! Turning write-cold copies into stripes. `journal/when-data-is-cold.md` has the reasons. From version 11 on a log is
//! [flushed](super::flushes) instead, and only a cold extent that found no place as a stripe is encoded.
//!
//! Extents wait in the order in which they were sealed. The space map counts both the copies and the stripe while
//! it is built, so headroom holds whichever of them is left in the end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_core::{ExtentId, Policy, Scheme};
use weir_host::Instant;
use weir_wire::types::NodeState;

use super::fragility::{may_lose_twins, root_for, sturdy};
use super::jobs::NewJob;
use super::{Jobs, Kind, Repairs, Resources, Rewrites};
use crate::context::Context;
use crate::extents::{Extents, is_open, slots};
use crate::membership::Membership;
use crate::ownership::Volumes;
use crate::space::{NotStarted, SpaceAccounts, gain_bytes, min_striped_slots};
use crate::versions::Versions;

const RETRY_PLACEMENT_AFTER: Duration = Duration::from_millis(100);
/// Busy cleaners take a log's extents along within this time. That costs no seek, and encoding one costs over a dozen.
const LEFT_TO_CLEANERS_FOR: Duration = Duration::from_secs(5);
const RETRY_AFTER_NO_GAIN: Duration = Duration::from_secs(1);
/// Trials are limited, because each of them takes several searches of the space map.
const MAX_FRUITLESS_TRIALS: usize = 16;
const RETRY_AFTER_BAD_TARGET: Duration = Duration::from_secs(1);
const RETRY_AFTER_BAD_SOURCE: Duration = Duration::from_secs(10);
/// An extent whose stripe would be fragile may get repeats, or its summary may be replaced.
const RETRY_AFTER_FRAGILITY: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Queue {
    /// The extents are in the order in which they go cold.
    waiting: BTreeSet<(Instant, ExtentId)>,
    /// The raw bytes that encoding all of them would free.
    gain_bytes: u64,
    not_before: Instant,
}

#[derive(Default)]
pub struct Encoding {
    queues: BTreeMap<Policy, Queue>,
    /// The queue that each waiting extent is in, and when it is cold.
    queued: FxHashMap<ExtentId, (Policy, Instant)>,
    /// Extents whose turn came while they awaited repair.
    set_aside: FxHashSet<ExtentId>,
    /// The extents that wait for a retry. Each has the time of the retry, and the time by which it is then sorted into
    /// its queue.
    backing_off: BTreeSet<(Instant, ExtentId, Instant)>,
    /// Whether the last job that ended had failed.
    is_failing: bool,
}

impl Encoding {
    /// Returns the raw bytes that encoding everything now would free.
    pub(super) fn gain_bytes(&self, space: &SpaceAccounts) -> u64 {
        let useful = self.queues.iter().filter(|(policy, _)| !space.useless_stripes().contains_key(policy));
        useful.map(|(_, queue)| queue.gain_bytes).sum()
    }
}

impl Rewrites {
    /// Whether stripes are being built, or may lack only a node that is expected back.
    pub(super) fn is_encoding_likely(&self, nodes: &Membership, jobs: &Jobs) -> bool {
        (jobs.running(Kind::Encode) > 0 && !self.encoding.is_failing)
            || nodes.iter().any(|(_, node)| node.state == NodeState::Suspect)
    }

    pub fn consider_for_encoding(
        &mut self,
        cx: &Context,
        volumes: &Volumes,
        versions: &Versions,
        extents: &Extents,
        id: ExtentId,
        sealed_at: Instant,
    ) {
        let cold_at =
            if sealed_at == Instant::default() { sealed_at } else { sealed_at + cx.config.encode_after };
        self.queue_for_encoding(cx, volumes, versions, extents, id, cold_at);
    }

    /// Whether any extent waits only because it is too young.
    pub fn awaits_cold_extents(&self, now: Instant) -> bool {
        self.encoding
            .queues
            .values()
            .filter_map(|queue| queue.waiting.last())
            .any(|&(cold_at, _)| cold_at > now)
    }

    pub fn queue_for_encoding(
        &mut self,
        cx: &Context,
        volumes: &Volumes,
        versions: &Versions,
        extents: &Extents,
        id: ExtentId,
        cold_at: Instant,
    ) {
        let Some(extent) = extents.get(&id) else { return };
        let policy = versions.policy_of(volumes, extents, id);
        if self.flushes.is_switched_on && !id.number.is_cold() {
            return self.flushes.consider(id, extent, policy);
        }
        let is_replicated = extent.layout.scheme() == Scheme::Copies(policy.copies());
        let gain_bytes = gain_bytes(policy, slots(extent));
        let is_too_short = |stripe| may_lose_twins(Scheme::Stripe(stripe), extent);
        let is_worthwhile = slots(extent) >= min_striped_slots(&cx.config)
            && gain_bytes > 0
            && !policy.stripe().is_some_and(is_too_short);
        if is_replicated && !is_open(extent) && is_worthwhile && !self.encoding.queued.contains_key(&id) {
            self.encoding.queued.insert(id, (policy, cold_at));
            let queue = self.encoding.queues.entry(policy).or_default();
            queue.waiting.insert((cold_at, id));
            queue.gain_bytes += gain_bytes;
        }
    }

    pub fn withdraw_from_encoding(&mut self, extents: &Extents, id: ExtentId) {
        self.encoding.set_aside.remove(&id);
        let Some((policy, cold_at)) = self.encoding.queued.remove(&id) else { return };
        let queue = self.encoding.queues.entry(policy).or_default();
        queue.waiting.remove(&(cold_at, id));
        queue.gain_bytes -= gain_bytes(policy, slots(&extents[&id]));
    }

    /// Treats the youngest extent as cold. The simulator uses this, since that extent is the likeliest to be rewritten
    /// or cleaned while it is being encoded.
    pub fn hurry_encoding(
        &mut self,
        cx: &Context,
        volumes: &Volumes,
        versions: &Versions,
        extents: &Extents,
    ) {
        let youngest = self.encoding.queues.values().filter_map(|queue| queue.waiting.last()).max();
        if let Some(&(_, id)) = youngest {
            self.withdraw_from_encoding(extents, id);
            self.consider_for_encoding(cx, volumes, versions, extents, id, Instant::default());
        }
    }

    /// Call this when the extent has become whole again without a repair.
    pub fn resume_encoding(
        &mut self,
        cx: &Context,
        volumes: &Volumes,
        versions: &Versions,
        extents: &Extents,
        id: ExtentId,
    ) {
        if self.encoding.set_aside.remove(&id) {
            self.consider_for_encoding(cx, volumes, versions, extents, id, Instant::default());
        }
    }

    pub(super) fn encoding_failed(&mut self, now: Instant, id: ExtentId, was_target: bool) {
        self.encoding.is_failing = true;
        let pause = if was_target { RETRY_AFTER_BAD_TARGET } else { RETRY_AFTER_BAD_SOURCE };
        self.encoding.backing_off.insert((now + pause, id, Instant::default()));
    }

    pub(super) fn start_encodings(&mut self, env: &mut Resources, repairs: &Repairs) {
        while let Some(&(_, id, place)) =
            self.encoding.backing_off.first().filter(|(at, ..)| *at <= env.cx.now)
        {
            self.encoding.backing_off.pop_first();
            self.consider_for_encoding(env.cx, env.volumes, env.versions, env.extents, id, place);
        }
        let policies: Vec<Policy> = self.encoding.queues.keys().copied().collect();
        policies.into_iter().for_each(|policy| self.start_encodings_of(env, repairs, policy));
    }

    fn start_encodings_of(&mut self, env: &mut Resources, repairs: &Repairs, policy: Policy) {
        let mut fruitless = 0;
        while let Some(id) = self.next_to_encode(env, repairs, policy) {
            if repairs.pending.contains_key(&id) || env.jobs.is_busy(id) {
                self.withdraw_from_encoding(env.extents, id);
                self.encoding.set_aside.insert(id);
                continue;
            }
            if would_be_fragile(env, policy, id) {
                self.withdraw_from_encoding(env.extents, id);
                self.refits.prepare_for_stripe(env.cx, id, &env.extents[&id]);
                self.encoding.backing_off.insert((env.cx.now + RETRY_AFTER_FRAGILITY, id, env.cx.now));
                continue;
            }
            let must_pause = match self.start_encoding(env, repairs, policy, id) {
                Ok(()) => false,
                Err(NotStarted::NoRoom) => true,
                // It must not hold up those that would gain, nor be counted on meanwhile.
                Err(NotStarted::NoGain) => {
                    self.withdraw_from_encoding(env.extents, id);
                    self.encoding.backing_off.insert((env.cx.now + RETRY_AFTER_NO_GAIN, id, env.cx.now));
                    fruitless += 1;
                    fruitless == MAX_FRUITLESS_TRIALS
                }
            };
            if must_pause {
                let retry_at = env.cx.now + RETRY_PLACEMENT_AFTER;
                self.encoding.queues.entry(policy).and_modify(|queue| queue.not_before = retry_at);
            }
        }
    }

    /// Under pressure, encoding does not yield to repair, and takes young extents too unless cleaning is better.
    fn next_to_encode(&self, env: &Resources, repairs: &Repairs, policy: Policy) -> Option<ExtentId> {
        let (queue, level) = (&self.encoding.queues[&policy], env.space.level(policy.copies()));
        let &(cold_at, id) = queue.waiting.first()?;
        let is_cold = env.cx.now >= cold_at;
        let awaits_cleaner =
            env.space.settings().has_long_extents() && env.cx.now < cold_at + LEFT_TO_CLEANERS_FOR;
        let is_calm = env.jobs.running(Kind::Repair) + env.jobs.running(Kind::Move) == 0;
        let is_in_doubt = || {
            policy
                .stripe()
                .is_some_and(|it| env.space.may_become_too_wide(env.cx.now, env.nodes, Scheme::Stripe(it)))
        };
        let is_due = match level.is_tight() || level.is_awaited() {
            true => {
                (is_cold && !awaits_cleaner) || !self.is_cleaning_better(env.volumes, env.extents, env.space)
            }
            false => is_cold && is_calm && !repairs.wide.may_recur(env.cx) && !is_in_doubt(),
        };
        if !is_due || env.cx.now < queue.not_before || env.space.useless_stripes().contains_key(&policy) {
            return None;
        }
        env.jobs.may_start_rewrite(env.nodes, env.space, policy.copies()).then_some(id)
    }

    /// Whether the cleaners can make more room than the encoder. Young extents are then left alone, because many will
    /// die soon, and each seek frees several times as much in cleaning. Thin garbage is too costly to count.
    fn is_cleaning_better(&self, volumes: &Volumes, extents: &Extents, space: &SpaceAccounts) -> bool {
        volumes.garbage_bytes() > self.encoding.gain_bytes(space).max(extents.raw_bytes() / 32)
    }

    fn start_encoding(
        &mut self,
        env: &mut Resources,
        repairs: &Repairs,
        policy: Policy,
        id: ExtentId,
    ) -> Result<(), NotStarted> {
        let extent = &env.extents[&id];
        // A stripe may take from the reserves only because its copies are about to go.
        if env.space.is_tight() && env.space.keeps_pieces_of(extent) {
            return Err(NotStarted::NoGain);
        }
        let slots = slots(extent);
        let scheme = env.space.stripe_for(env.cx, policy, slots).ok_or(NotStarted::NoRoom)?;
        let targets = env.space.place_rewrite(
            env.cx,
            env.extents,
            &env.space.encoding_limits(env.volumes, policy),
            id,
            scheme,
            slots,
        )?;
        let worker =
            env.jobs.worker_for_rewrite(env.nodes, env.extents, id, &targets).ok_or(NotStarted::NoRoom)?;
        self.withdraw_from_encoding(env.extents, id);
        let layout = env.space.new_layout(scheme, &targets);
        env.start_job(NewJob {
            kind: Kind::Encode,
            extent: id,
            layout,
            worker,
            selection: None,
            charge: None,
            open_slots: None,
            is_disputed: false,
        });
        self.recheck_room(env, repairs);
        Ok(())
    }

    pub fn encoding_succeeded(&mut self) {
        self.encoding.is_failing = false;
    }
}

fn would_be_fragile(env: &Resources, policy: Policy, id: ExtentId) -> bool {
    let root = root_for(env.volumes, env.versions, env.extents, id);
    policy.stripe().map(Scheme::Stripe).is_some_and(|it| sturdy(it, policy, &root, &env.extents[&id]) != it)
}
