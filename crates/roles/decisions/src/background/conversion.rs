//! Rewriting the extents whose scheme is not one that their policy allows, because the policy has been changed.
//!
//! Which they are follows from the records alone, so a new controller simply goes on. A conversion that takes more room
//! than it gives has that room kept for it, and new data is refused sooner.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use weir_core::size::Size;
use weir_core::{ExtentId, ExtentNumber, ExtentSpan, Policy, Scheme, VolumeId, slot};
use weir_host::Instant;
use weir_wire::types::Extent;
use weir_wire::{Warning, warning};

use super::fragility::{root_for, sturdy};
use super::jobs::NewJob;
use super::{Kind, Repairs, Resources, Rewrites};
use crate::context::Context;
use crate::extents::{Extents, anchor_of, is_open, raw_bytes, slots};
use crate::ownership::Volumes;
use crate::space::SpaceAccounts;
use crate::versions::Versions;

/// After this many extents that could not be started on, the queue pauses.
const MAX_FRUITLESS_TRIALS: usize = 16;
const PAUSE: Duration = Duration::from_millis(100);
const PAUSE_AFTER_A_FAILURE: Duration = Duration::from_secs(1);
/// Status warns once no conversion has found room for this long.
const STALLED_AFTER: Duration = Duration::from_secs(3);
const ASK_TO_CLOSE_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
struct Due {
    anchor: ExtentId,
    data_bytes: u64,
    /// The extent will take this many more raw bytes. It is negative if the extent will shrink.
    growth_bytes: i64,
}

/// An extent that is due, and that its owner must seal first.
struct Closing {
    since: Instant,
    ask_at: Instant,
}

#[derive(Default)]
pub struct Conversions {
    due: BTreeMap<ExtentId, Due>,
    open: BTreeMap<ExtentId, Closing>,
    data_bytes: u64,
    pub(super) growth_bytes: i64,
    /// The extents take turns, so that one which cannot be converted holds up no others.
    last_tried: Option<ExtentId>,
    not_before: Instant,
    lacks_room_since: Option<Instant>,
}

impl Conversions {
    /// Returns the size of the data that has yet to be converted.
    pub fn data_bytes(&self) -> u64 {
        self.data_bytes
    }

    /// Returns the size of the data that has yet to be converted, among the extents of these spans.
    pub fn data_bytes_in(&self, spans: impl Iterator<Item = ExtentSpan>) -> u64 {
        let due_in = |span: ExtentSpan| {
            let id = |number| ExtentId { volume: span.creator, number };
            let cold = self.due.range(id(ExtentNumber::FIRST_COLD)..id(ExtentNumber::END));
            self.due.range(span.ids()).chain(cold.filter(move |(_, due)| span.ids().contains(&due.anchor)))
        };
        spans.flat_map(due_in).map(|(_, due)| due.data_bytes).sum()
    }

    /// Returns for how long no conversion has found room.
    pub fn time_without_room(&self, now: Instant) -> Duration {
        self.lacks_room_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn open_extents(&self) -> impl Iterator<Item = &ExtentId> {
        self.open.keys()
    }

    pub fn has_open_extents_of(&self, volume: VolumeId) -> bool {
        self.open.keys().any(|id| id.volume == volume)
    }

    pub(super) fn withdraw(&mut self, id: ExtentId) {
        if let Some(due) = self.due.remove(&id) {
            self.open.remove(&id);
            self.data_bytes -= due.data_bytes;
            self.growth_bytes -= due.growth_bytes;
            self.lacks_room_since.take_if(|_| self.due.is_empty());
        }
    }

    pub(super) fn note_failure(&mut self, now: Instant) {
        self.not_before = now + PAUSE_AFTER_A_FAILURE;
    }

    fn take_turn(&mut self) -> Option<ExtentId> {
        let after =
            self.due.range((self.last_tried.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        self.last_tried = after.chain(&self.due).map(|(&id, _)| id).next();
        self.last_tried
    }
}

impl Rewrites {
    pub fn consider_for_conversion(
        &mut self,
        cx: &Context,
        volumes: &Volumes,
        versions: &Versions,
        extents: &Extents,
        space: &SpaceAccounts,
        id: ExtentId,
    ) {
        self.conversions.withdraw(id);
        let (extent, policy) = (&extents[&id], versions.policy_of(volumes, extents, id));
        if !policy.allows(extent.layout.scheme()) {
            let due = Due {
                anchor: anchor_of(id, extent),
                data_bytes: slot::bytes_of(slots(extent)),
                growth_bytes: growth_bytes(cx, space, extent, policy),
            };
            self.conversions.data_bytes += due.data_bytes;
            self.conversions.growth_bytes += due.growth_bytes;
            self.conversions.due.insert(id, due);
            if is_open(extent) {
                self.conversions.open.insert(id, Closing { since: cx.now, ask_at: cx.now });
            }
        }
    }

    /// Returns the open extents whose owners are to be asked to seal them now, each with how long it has been due.
    pub fn take_due_closings(&mut self, now: Instant) -> Vec<(ExtentId, Duration)> {
        let due = self.conversions.open.iter_mut().filter(|(_, closing)| now >= closing.ask_at);
        due.map(|(&id, closing)| {
            closing.ask_at = now + ASK_TO_CLOSE_EVERY;
            (id, now - closing.since)
        })
        .collect()
    }

    /// Returns how many more raw bytes the extent would take under `policy` than its pending conversion, if any, allows
    /// for.
    pub fn further_growth_bytes(
        &self,
        cx: &Context,
        space: &SpaceAccounts,
        id: ExtentId,
        extent: &Extent,
        policy: Policy,
    ) -> i64 {
        growth_bytes(cx, space, extent, policy)
            - self.conversions.due.get(&id).map_or(0, |due| due.growth_bytes)
    }

    pub(super) fn start_conversions(&mut self, env: &mut Resources, repairs: &Repairs) {
        let mut fruitless = 0;
        while !self.conversions.due.is_empty()
            && env.cx.now >= self.conversions.not_before
            && self.may_start_optional_rewrite(env, repairs)
        {
            let id = self.conversions.take_turn().expect("some are due");
            if !self.start_conversion(env, repairs, id) {
                fruitless += 1;
            }
            if fruitless >= MAX_FRUITLESS_TRIALS.min(self.conversions.due.len()) {
                self.conversions.not_before = env.cx.now + PAUSE;
            }
        }
    }

    /// Returns whether a job has started.
    fn start_conversion(&mut self, env: &mut Resources, repairs: &Repairs, id: ExtentId) -> bool {
        let (extent, policy) = (&env.extents[&id], env.versions.policy_of(env.volumes, env.extents, id));
        let grows = growth_bytes(env.cx, env.space, extent, policy) > 0;
        let is_left_to_repair = repairs.wide.contains(id) && (grows || env.space.keeps_room_to_narrow());
        if is_open(extent) || repairs.pending.contains_key(&id) || is_left_to_repair || env.jobs.is_busy(id) {
            return false;
        }
        let (slots, is_replicated) = (slots(extent), matches!(extent.layout.scheme(), Scheme::Copies(_)));
        let limits = env.space.conversion_limits(env.volumes, policy, grows);
        // If too few nodes are left for the stripe, copies at least get their new number.
        let best = best_sturdy_scheme(env, policy, id);
        let copies = Some(Scheme::Copies(policy.copies())).filter(|&copies| is_replicated && copies != best);
        let mut schemes = [best].into_iter().chain(copies);
        let Some((scheme, targets)) = schemes.find_map(|scheme| {
            Some((scheme, env.space.place_rewrite(env.cx, env.extents, &limits, id, scheme, slots).ok()?))
        }) else {
            self.conversions.lacks_room_since.get_or_insert(env.cx.now);
            return false;
        };
        self.conversions.lacks_room_since = None;
        let Some(worker) = env.jobs.worker_for_rewrite(env.nodes, env.extents, id, &targets) else {
            return false;
        };
        let layout = env.space.new_layout(scheme, &targets);
        self.charge_optional_rewrite(env, repairs, id, &layout);
        env.start_job(NewJob {
            kind: Kind::Convert,
            extent: id,
            layout,
            worker,
            selection: None,
            charge: None,
            open_slots: None,
            is_disputed: false,
        });
        self.recheck_room(env, repairs);
        true
    }

    pub fn conversion_warning(&self, now: Instant) -> Option<Warning> {
        self.conversions.lacks_room_since.filter(|&since| now - since >= STALLED_AFTER)?;
        Some(warning!(
            ConversionAwaitsSpace,
            "{} keeps its old copies or stripe, because there is no room for the new: delete something, or add a node.",
            Size(self.conversions.data_bytes)
        ))
    }
}

fn growth_bytes(cx: &Context, space: &SpaceAccounts, extent: &Extent, policy: Policy) -> i64 {
    let (target, slots) = (scheme_under(cx, space, extent, policy), slots(extent));
    raw_bytes(target, slots) as i64 - raw_bytes(extent.layout.scheme(), slots) as i64
}

/// Returns the scheme that the extent keeps under `policy`, or is converted to.
pub fn scheme_under(cx: &Context, space: &SpaceAccounts, extent: &Extent, policy: Policy) -> Scheme {
    let present = extent.layout.scheme();
    if policy.allows(present) { present } else { best_scheme(cx, space, policy, slots(extent)) }
}

pub(super) fn best_sturdy_scheme(env: &Resources, policy: Policy, id: ExtentId) -> Scheme {
    let (extent, root) = (&env.extents[&id], root_for(env.volumes, env.versions, env.extents, id));
    sturdy(best_scheme(env.cx, env.space, policy, slots(extent)), policy, &root, extent)
}

/// Data that is converted is taken to be cold, since it would otherwise be rewritten twice.
pub(super) fn best_scheme(cx: &Context, space: &SpaceAccounts, policy: Policy, slots: u32) -> Scheme {
    space.stripe_for(cx, policy, slots).unwrap_or(Scheme::Copies(policy.copies()))
}
