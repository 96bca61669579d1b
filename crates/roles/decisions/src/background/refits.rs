//! Has gateways [refit](weir_wire::control::refit) the extents that lack a protection which new ones have.
//!
//! Which they are follows from the records alone, so a new controller simply goes on. Each gateway rewrites one at a time,
//! at the [pace](super::optional_pace) of other work that nothing waits for. An extent gets all that it lacks with its new layout.
//!
//! A fragile extent is degraded. It goes first, and like a repair it waits neither for that pace nor for spare room.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use rand::seq::IteratorRandom;
use weir_core::compat::{Added, Gate};
use weir_core::size::Size;
use weir_core::{ExtentId, PieceId, Root, Scheme, SessionId, SlotBitmap, VolumeId, slot};
use weir_host::Instant;
use weir_wire::control::Notification;
use weir_wire::control::refit::Refit;
use weir_wire::types::{Extent, ExtentState, Repeats};
use weir_wire::{Warning, warning};

use super::fragility::{lacking_repeats, may_lose_both_bitmaps, may_lose_summary, root_for, sturdy};
use super::{Repairs, Resources, Rewrites, formers_of};
use crate::cell_info::CellInfo;
use crate::context::{Context, JobId};
use crate::extents::{Extents, is_open, slots};
use crate::ownership::{Sessions, Volumes};
use crate::space::SpaceAccounts;
use crate::versions::Versions;

/// After this many extents that could not be started on, the queue pauses.
const MAX_FRUITLESS_TRIALS: usize = 16;
const CHECKPOINTS_PER_STEP: usize = 1024;
const PAUSE: Duration = Duration::from_millis(100);
const PAUSE_AFTER_A_FAILURE: Duration = Duration::from_secs(1);
/// A gateway that keeps its session and does not answer has lost the order. It gets 20 minutes for a largest extent.
const ANSWERED_WITHIN: Duration = Duration::from_secs(60);
const TIME_PER_SLOT: Duration = Duration::from_micros(4400);

#[derive(Default)]
pub struct Refits {
    /// The sealed extents that lack something.
    due: BTreeMap<ExtentId, Lack>,
    /// Those of them that are degraded.
    degraded: BTreeSet<ExtentId>,
    total: Lack,
    /// The extents that could lose every instance of a part of a summary to one bad sector.
    fragile_summaries: BTreeSet<ExtentId>,
    /// Those that could as stripes, and so are encoded by the refit that gives them repeats.
    held_back: BTreeSet<ExtentId>,
    /// The keepers of the extents whose summaries may have become fragile with a new layout, or ceased to be.
    restriped: BTreeSet<VolumeId>,
    orders: BTreeMap<SessionId, Order>,
    /// One for each [`Queue`].
    turns: [Turns; 2],
}

#[derive(Clone, Copy, PartialEq)]
enum Queue {
    Degraded,
    All,
}

/// The extents take turns, so that one which cannot be refitted holds up no others.
#[derive(Default)]
struct Turns {
    last_tried: Option<ExtentId>,
    not_before: Instant,
}

/// The data that is degraded because it is fragile.
pub struct Fragile {
    pub bytes: u64,
    /// The longest time until it has been refitted, or the reason why none can be promised.
    pub bound: Result<Duration, String>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Lack {
    unsigned_bytes: u64,
    /// An extent is fragile if one bad sector, beyond the policy, could take all that there is of a summary or a bitmap.
    fragile_extents: u64,
    /// These leave out the extents that have lost slots already, since a refit may be impossible there.
    degraded_slots: u64,
}

struct Order {
    job: JobId,
    first_piece: PieceId,
    deadline: Instant,
}

/// Whether the extent is sealed, and its nodes are believed although the cell signs what it writes now.
pub fn lacks_signatures(cx: &Context, extent: &Extent) -> bool {
    cx.secrets.is_some() && extent.key.get().is_none() && !is_open(extent)
}

/// A salvage copies slots from former layouts as they are, so an extent gets no key for as long as it has such a layout.
fn can_be_signed(cx: &Context, extent: &Extent) -> bool {
    lacks_signatures(cx, extent) && formers_of(extent).is_empty()
}

fn lacks_twin(extent: &Extent) -> bool {
    extent.squeezed_from.is_some() && extent.has_twin.get().is_none()
}

/// Returns the extent with the lengths that it has after a refit.
fn lengthened(gate: Gate<10>, extent: &Extent, repeats: Option<&Repeats>) -> Option<Extent> {
    let added = repeats.map_or(0, |repeats| repeats.numbers().len() as u32);
    let squeezed_from = extent.squeezed_from.map(|original_slots| original_slots + added);
    let [old_bitmap, new_bitmap] =
        [extent.squeezed_from, squeezed_from].map(|it| it.map_or(0, SlotBitmap::slots_needed));
    let old_bitmaps = old_bitmap * extent.has_twin.get().map_or(1, |()| 2);
    Some(Extent {
        state: ExtentState::Sealed {
            slots: (slots(extent) + added + 2 * new_bitmap).checked_sub(old_bitmaps)?,
        },
        squeezed_from,
        has_twin: squeezed_from.map_or(extent.has_twin, |_| Added::new(gate, ())),
        repeats: repeats.map_or(extent.repeats.clone(), |it| Added::new(gate, Box::new(it.clone()))),
        ..extent.clone()
    })
}

impl Refits {
    pub fn consider(&mut self, cx: &Context, id: ExtentId, extent: &Extent) {
        self.withdraw(id);
        let is_fragile = lacks_twin(extent)
            || may_lose_both_bitmaps(extent.layout.scheme(), extent)
            || self.fragile_summaries.contains(&id);
        let lack = Lack {
            unsigned_bytes: if lacks_signatures(cx, extent) { slot::bytes_of(slots(extent)) } else { 0 },
            fragile_extents: is_fragile.into(),
            degraded_slots: if is_fragile && extent.losses.get().is_none() {
                slots(extent).into()
            } else {
                0
            },
        };
        if (lack != Lack::default() || self.held_back.contains(&id)) && !is_open(extent) {
            self.due.insert(id, lack);
            self.total.unsigned_bytes += lack.unsigned_bytes;
            self.total.fragile_extents += lack.fragile_extents;
            self.total.degraded_slots += lack.degraded_slots;
            self.degraded.extend((lack.degraded_slots > 0).then_some(id));
        }
    }

    /// Has the extent given the repeats that its stripe needs, if it can take them.
    pub(super) fn prepare_for_stripe(&mut self, cx: &Context, id: ExtentId, extent: &Extent) {
        self.held_back.insert(id);
        self.consider(cx, id, extent);
    }

    /// Gives the extent a turn until its record changes, whatever else it lacks.
    pub fn want(&mut self, id: ExtentId) {
        self.due.entry(id).or_default();
    }

    pub(super) fn note_layout(&mut self, versions: &Versions, id: ExtentId, extent: &Extent) {
        let is_striped = extent.layout.scheme().data_pieces() > 1;
        if !id.number.is_cold() && (is_striped || self.fragile_summaries.contains(&id)) {
            self.restriped.insert(versions.keeper_of_anchor(id));
        }
    }

    pub(super) fn withdraw(&mut self, id: ExtentId) {
        let lack = self.due.remove(&id).unwrap_or_default();
        self.total.unsigned_bytes -= lack.unsigned_bytes;
        self.total.fragile_extents -= lack.fragile_extents;
        self.total.degraded_slots -= lack.degraded_slots;
        self.degraded.remove(&id);
    }

    /// Call this when the extent is deleted.
    pub fn forget_summary_in(&mut self, id: ExtentId) {
        self.fragile_summaries.remove(&id);
        self.held_back.remove(&id);
    }

    pub fn look_at_checkpoints(
        &mut self,
        cx: &Context,
        volumes: &mut Volumes,
        versions: &Versions,
        extents: &Extents,
    ) {
        volumes.with_unexamined_summary.append(&mut self.restriped);
        for _ in 0..CHECKPOINTS_PER_STEP {
            let Some(volume) = volumes.with_unexamined_summary.pop_first() else { return };
            let Some(root) = volumes.get(volume).and_then(|it| Root::decode(&it.record.checkpoint)) else {
                continue;
            };
            let parts = root.summary.chunk_by(|one, next| one.extent() == next.extent());
            let lineage = versions.tree()[volume].lineage();
            for id in parts.filter_map(|part| lineage.id_of(part[0].extent())) {
                if let Some(extent) = extents.get(&id) {
                    self.look_at_summary(cx, &root, id, extent);
                }
            }
        }
    }

    fn look_at_summary(&mut self, cx: &Context, root: &Root, id: ExtentId, extent: &Extent) {
        let has_changed = match may_lose_summary(extent.layout.scheme(), root, extent) {
            true => self.fragile_summaries.insert(id),
            false => self.fragile_summaries.remove(&id),
        };
        if has_changed {
            self.consider(cx, id, extent);
        }
    }

    /// Returns the repeats that the extent needs. Its summary may have been replaced or deleted since it was found.
    fn repeats_for(&mut self, env: &Resources, id: ExtentId) -> Option<Repeats> {
        let (extent, root) = (&env.extents[&id], root_for(env.volumes, env.versions, env.extents, id));
        self.look_at_summary(env.cx, &root, id, extent);
        let stripe = env
            .versions
            .policy_of(env.volumes, env.extents, id)
            .stripe()
            .filter(|_| self.held_back.contains(&id));
        let scheme = stripe.map_or(extent.layout.scheme(), Scheme::Stripe);
        let repeats = lacking_repeats(scheme, &root, extent, env.cell.cluster_version());
        if repeats.is_none() && self.held_back.remove(&id) {
            self.consider(env.cx, id, extent);
        }
        repeats
    }

    pub(super) fn note_failure(&mut self, now: Instant) {
        self.turns.iter_mut().for_each(|turns| turns.not_before = now + PAUSE_AFTER_A_FAILURE);
    }

    /// Returns the job that a gateway's answer ends, if it was awaited.
    pub fn take_answered(&mut self, session: SessionId, first_piece: PieceId) -> Option<JobId> {
        self.orders.get(&session).filter(|order| order.first_piece == first_piece)?;
        self.orders.remove(&session).map(|order| order.job)
    }

    /// Returns the jobs for which no answer is expected any more.
    pub fn take_unanswered(&mut self, now: Instant, sessions: &Sessions) -> Vec<JobId> {
        let is_over = |session: &SessionId, order: &mut Order| {
            sessions.get(session).is_none_or(|it| it.steady_for(now).is_none()) || now >= order.deadline
        };
        self.orders.extract_if(.., is_over).map(|(_, order)| order.job).collect()
    }

    pub fn warnings(&self, space: &SpaceAccounts) -> impl Iterator<Item = Warning> {
        let when = match space.is_tight() {
            true => "once there is more free space",
            false => {
                "in the background, unless a repair, a restore, a disagreement of its pieces or a wait for its lost blocks is unfinished"
            }
        };
        let Lack { unsigned_bytes, fragile_extents, .. } = self.total;
        let unsigned = (unsigned_bytes > 0).then(|| {
            warning!(
                UnsignedData,
                "{} has no signatures yet, so a node whose key was stolen could falsify it. Gateways rewrite it {when}.",
                Size(unsigned_bytes)
            )
        });
        let fragile = (fragile_extents > 0).then(|| {
            warning!(
                FragileData,
                "A summary or a bitmap still lies in only one place, in {fragile_extents} of the extents. \
                 Damage beyond the policy there could cost a whole extent, snapshot or volume. Gateways rewrite that data first, and a \
                 full extent after `weir upgrade finish`."
            )
        });
        unsigned.into_iter().chain(fragile)
    }

    /// Nothing counts before version 11. A full extent cannot be refitted until then, and an upgrade waits between its steps
    /// until nothing is degraded.
    pub fn degraded_bytes(&self, cell: &CellInfo) -> Added<11, u64> {
        Added::if_switched_on(cell.cluster_version(), self.total.degraded_slots * slot::SLOT_BYTES as u64)
    }

    pub fn fragile(&self, now: Instant, cell: &CellInfo, sessions: &Sessions) -> Fragile {
        let bytes = self.degraded_bytes(cell).get().copied().unwrap_or(0);
        let gateways = sessions.values().filter(|session| session.steady_for(now).is_some()).count();
        let count = self.degraded.len();
        let bound = match gateways.min(count) {
            _ if bytes == 0 => Ok(Duration::ZERO),
            0 => Err("some extents are fragile, and only a gateway can rewrite them".into()),
            workers => {
                let work =
                    ANSWERED_WITHIN * count as u32 + TIME_PER_SLOT.mul_f64(self.total.degraded_slots as f64);
                Ok(work / workers as u32)
            }
        };
        Fragile { bytes, bound }
    }

    fn len_of(&self, queue: Queue) -> usize {
        if queue == Queue::Degraded { self.degraded.len() } else { self.due.len() }
    }

    fn take_turn(&mut self, queue: Queue) -> Option<ExtentId> {
        let last_tried = &mut self.turns[queue as usize].last_tried;
        let after = (last_tried.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        *last_tried = match queue {
            Queue::Degraded => self.degraded.range(after).chain(&self.degraded).copied().next(),
            Queue::All => self.due.range(after).chain(&self.due).map(|(&id, _)| id).next(),
        };
        *last_tried
    }
}

impl Rewrites {
    /// The `disputed` extents are left as they are, since a signature would vouch for a guess.
    pub fn start_refits(&mut self, env: &mut Resources, repairs: &Repairs, disputed: &BTreeSet<ExtentId>) {
        for queue in [Queue::Degraded, Queue::All] {
            self.start_refits_of(queue, env, repairs, disputed);
        }
    }

    fn start_refits_of(
        &mut self,
        queue: Queue,
        env: &mut Resources,
        repairs: &Repairs,
        disputed: &BTreeSet<ExtentId>,
    ) {
        let (now, is_urgent, mut fruitless) = (env.cx.now, queue == Queue::Degraded, 0);
        let Ok(gate) = Gate::open(env.cell.version_of_slots(env.cx)) else { return };
        while self.refits.len_of(queue) > 0
            && now >= self.refits.turns[queue as usize].not_before
            && (is_urgent || self.may_start_optional_rewrite(env, repairs))
        {
            let steady = env.sessions.iter().filter(|(_, session)| session.steady_for(now).is_some());
            let idle = steady.map(|(&id, _)| id).filter(|id| !self.refits.orders.contains_key(id));
            let Some(session) = idle.choose(&mut env.cx.rng) else {
                self.refits.turns[queue as usize].not_before = now + PAUSE;
                return;
            };
            let id = self.refits.take_turn(queue).expect("some are due");
            let repeats = self.refits.repeats_for(env, id);
            let may_start = self.refits.due.contains_key(&id)
                && !disputed.contains(&id)
                && (self.refits.degraded.contains(&id) || !env.space.is_tight());
            if !may_start || self.start_refit(env, repairs, (gate, session), id, repeats).is_none() {
                fruitless += 1;
            }
            if fruitless >= MAX_FRUITLESS_TRIALS.min(self.refits.len_of(queue)) {
                self.refits.turns[queue as usize].not_before = now + PAUSE;
            }
        }
    }

    fn start_refit(
        &mut self,
        env: &mut Resources,
        repairs: &Repairs,
        (gate, session): (Gate<10>, SessionId),
        id: ExtentId,
        repeats: Option<Repeats>,
    ) -> Option<()> {
        let (extent, policy) = (&env.extents[&id], env.versions.policy_of(env.volumes, env.extents, id));
        let scheme = extent.layout.scheme();
        // Until a restore is finished, the old pieces would give no room back.
        let is_kept = env.space.keeps_pieces_of(extent);
        if is_kept || !policy.allows(scheme) || repairs.pending.contains_key(&id) || env.jobs.is_busy(id) {
            return None;
        }
        let (new, old_scheme) = (lengthened(gate, extent, repeats.as_ref())?, scheme);
        let (root, new_slots) = (root_for(env.volumes, env.versions, env.extents, id), slots(&new));
        let stripe =
            env.space.stripe_for(env.cx, policy, new_slots).filter(|_| self.refits.held_back.contains(&id));
        let scheme = sturdy(stripe.unwrap_or(old_scheme), policy, &root, &new);
        let gets_key = can_be_signed(env.cx, extent);
        let verifications = &env.jobs.salvages.verifications;
        let vouched_for =
            if verifications.is_vouched_for(id) { verifications.unsigned(id) } else { Added::default() };
        if scheme == old_scheme && new == *extent && !gets_key && vouched_for.get().is_none() {
            return None;
        }
        let limits = env.space.conversion_limits(env.volumes, policy, true);
        let targets = env.space.place_rewrite(env.cx, env.extents, &limits, id, scheme, new_slots).ok()?;
        let key = match gets_key {
            true => env.cx.new_extent_key(env.cell.version_of_slots(env.cx)),
            false => extent.key.get().copied(),
        };
        let new_layout = env.space.new_layout(scheme, &targets);
        self.charge_optional_rewrite(env, repairs, id, &new_layout);
        let first_piece = new_layout.pieces()[0].id;
        let order = Refit { gate, extent: extent.clone(), key, repeats, new_layout, new_slots, vouched_for };
        let job = env.jobs.enter_refit(env.space, id, &order);
        self.refits.orders.insert(
            session,
            Order { job, first_piece, deadline: env.cx.now + ANSWERED_WITHIN + TIME_PER_SLOT * new_slots },
        );
        env.sessions.tell(env.cx, session, Notification::Refit(Box::new(order)));
        self.recheck_room(env, repairs);
        Some(())
    }
}
