//! Rewriting the extents that have no failure domain to spare with fewer pieces, as a repair. Usually that turns stripes
//! back into copies. `journal/narrowing.md` has the reasons.
//!
//! If [all of them fit](crate::space::SpaceAccounts::keeps_room_to_narrow), all are narrowed, and count as degraded until
//! then. Otherwise only those are that lack a piece or have been given a new policy, as far as the room goes.
//!
//! A piece that can be rebuilt as it is comes first, since that is quicker. Which extents are too wide follows from the
//! records and the members alone, so a node that returns ends the work, and a new controller simply goes on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::{ExtentId, Policy, Urgency, slot};
use weir_host::Instant;
use weir_placement::Narrowing;
use weir_wire::types::Extent;

use super::conversion::{best_scheme, best_sturdy_scheme};
use super::jobs::NewJob;
use super::pending::{Failure, Rank};
use super::repair::BACKOFF;
use super::{Kind, Repairs, Resources};
use crate::context::{Context, TICK};
use crate::extents::{Extents, is_open, piece_bytes, raw_bytes, slots};
use crate::space::SpaceAccounts;

const MAX_VISITED_AT_ONCE: usize = 4096;
/// Trials are limited, because each of them takes several searches of the space map.
const MAX_FRUITLESS_TRIALS: usize = 16;
const PAUSE_WITHOUT_ROOM: Duration = Duration::from_secs(1);
/// Encoding rests for this many times `rebuild_after`. That is how long it takes for a lost node's downtime to be
/// forgiven, and until then a short absence has it lost again.
const ENCODING_RESTS_FOR: u32 = 4;

/// The sizes of some extents, before and after their narrowing.
#[derive(Clone, Copy, Default)]
pub struct NarrowedSizes {
    new_raw_bytes: u64,
    /// The size of one piece of each, unless a restore keeps its pieces.
    freed_piece_bytes: u64,
    /// The data of those that are not degraded for another reason.
    whole_bytes: u64,
}

impl NarrowedSizes {
    /// Returns None if the extent is not too wide, or if its policy allows nothing narrower.
    pub fn of(cx: &Context, space: &SpaceAccounts, extent: &Extent, policy: Policy) -> Option<Self> {
        let (scheme, slots) = (extent.layout.scheme(), slots(extent));
        let copies = usize::from(policy.copies());
        let are_copies_better = copies < scheme.width() && copies <= space.domains();
        if !space.is_too_wide(scheme) || !are_copies_better || is_open(extent) {
            return None;
        }
        let is_kept = space.keeps_pieces_of(extent);
        Some(Self {
            new_raw_bytes: raw_bytes(best_scheme(cx, space, policy, slots), slots),
            freed_piece_bytes: if is_kept { 0 } else { piece_bytes(extent) },
            whole_bytes: slot::bytes_of(slots),
        })
    }

    pub fn combine(&mut self, other: Self, change: fn(u64, u64) -> u64) {
        self.new_raw_bytes = change(self.new_raw_bytes, other.new_raw_bytes);
        self.freed_piece_bytes = change(self.freed_piece_bytes, other.freed_piece_bytes);
        self.whole_bytes = change(self.whole_bytes, other.whole_bytes);
    }

    pub fn narrowing(self, space: &SpaceAccounts) -> Narrowing {
        Narrowing::new(space.domains(), self.new_raw_bytes, self.freed_piece_bytes)
    }
}

struct Wide {
    redundancy: i8,
    sizes: NarrowedSizes,
    failures: u32,
    not_before: Instant,
}

/// The extents that are too wide, as far as they have been [rechecked](super::rechecks).
#[derive(Default)]
pub struct WideExtents {
    all: FxHashMap<ExtentId, Wide>,
    /// The same, with the least redundancy first.
    order: BTreeSet<(i8, ExtentId)>,
    sizes: NarrowedSizes,
    /// They are visited in passes, so that one which cannot be narrowed holds up no others.
    last_visited: Option<(i8, ExtentId)>,
    not_before: Instant,
    pub(super) failing: BTreeMap<ExtentId, Failure>,
    /// The number of failure domains for which they have been listed.
    domains: Option<usize>,
    /// When some were last too wide, if any has been narrowed.
    narrowed_at: Option<Instant>,
}

impl WideExtents {
    pub fn contains(&self, id: ExtentId) -> bool {
        self.all.contains_key(&id)
    }

    pub fn ids(&self) -> impl Iterator<Item = &ExtentId> {
        self.order.iter().map(|(_, id)| id)
    }

    pub fn sizes(&self) -> NarrowedSizes {
        self.sizes
    }

    pub fn sizes_of(&self, id: ExtentId) -> NarrowedSizes {
        self.all.get(&id).map(|wide| wide.sizes).unwrap_or_default()
    }

    /// Returns the narrowing that would leave no extent too wide, if some are and all of them can be narrowed.
    pub fn wanted(&self, extents: &Extents, space: &SpaceAccounts) -> Option<Narrowing> {
        let count: u64 = extents.schemes_from_width(space.domains()).map(|(_, totals)| totals.extents).sum();
        let is_complete = self.domains == Some(space.domains()) && self.all.len() as u64 >= count;
        (count > 0 && is_complete).then(|| self.sizes.narrowing(space))
    }

    /// Returns the bytes that count as degraded only because their extents await narrowing.
    pub(super) fn degraded_bytes(&self, space: &SpaceAccounts) -> u64 {
        if space.keeps_room_to_narrow() { self.sizes.whole_bytes } else { 0 }
    }

    /// Whether stripes have been narrowed so lately that new ones might well have to be too.
    pub(super) fn may_recur(&self, cx: &Context) -> bool {
        self.narrowed_at
            .is_some_and(|at| cx.now - at < cx.config.rebuild_after.saturating_mul(ENCODING_RESTS_FOR))
    }

    pub fn withdraw(&mut self, id: ExtentId) {
        if let Some(wide) = self.all.remove(&id) {
            self.order.remove(&(wide.redundancy, id));
            self.sizes.combine(wide.sizes, u64::strict_sub);
            self.failing.remove(&id);
        }
    }

    pub fn note_failure(&mut self, now: Instant, id: ExtentId, description: String) {
        let Some(wide) = self.all.get_mut(&id) else { return };
        wide.not_before = now + BACKOFF.after(wide.failures);
        wide.failures = wide.failures.saturating_add(1);
        let since = self.failing.get(&id).map_or(now, |earlier| earlier.since);
        self.failing.insert(id, Failure { since, description });
    }
}

enum Visit {
    Done,
    NoRoom,
    /// Its turn is kept until the pace, the repairs before it and the workers allow it.
    MustWait,
}

impl Repairs {
    /// Lists the extent if it is too wide. Its pending repair, if any, must be up to date.
    pub fn consider_for_narrowing(&mut self, env: &Resources, id: ExtentId) {
        self.wide.withdraw(id);
        let extent = &env.extents[&id];
        if !env.space.is_too_wide(extent.layout.scheme()) {
            return;
        }
        let policy = env.versions.policy_of(env.volumes, env.extents, id);
        let Some(mut sizes) = NarrowedSizes::of(env.cx, env.space, extent, policy) else { return };
        if self.is_degraded(id) {
            sizes.whole_bytes = 0;
        }
        let redundancy = env.nodes.good_pieces(extent) as i8 - extent.layout.scheme().data_pieces() as i8;
        self.wide.all.insert(id, Wide { redundancy, sizes, failures: 0, not_before: env.cx.now });
        self.wide.order.insert((redundancy, id));
        self.wide.sizes.combine(sizes, u64::strict_add);
        self.wide.last_visited.take_if(|&mut (visited, _)| redundancy < visited);
    }

    /// Has the extents looked at that a change of members has made too wide, or narrow enough. Then it decides whether
    /// room is kept for them.
    pub fn review_wide_extents(&mut self, env: &mut Resources) {
        let domains = env.space.domains();
        let before = self.wide.domains.replace(domains).unwrap_or(usize::MAX);
        if domains != before && env.space.map().widest() >= domains.min(before) {
            let concerned =
                env.extents.iter().filter(|(_, it)| it.layout.pieces().len() >= domains.min(before));
            self.recheck_extents(env, concerned.map(|(&id, _)| id).collect());
        }
        if !self.wide.all.is_empty() && self.wide.may_recur(env.cx) {
            self.wide.narrowed_at = Some(env.cx.now);
        }
        env.space.review_narrowing(env.volumes, env.extents, self.wide.wanted(env.extents, env.space));
    }

    /// Returns the extents that have too few targets, and are not sure to be narrowed instead.
    pub fn stranded(&self, space: &SpaceAccounts) -> impl Iterator<Item = &ExtentId> {
        self.unplaceable.iter().filter(|&&id| !(space.keeps_room_to_narrow() && self.wide.contains(id)))
    }

    /// Returns whether the pace would allow more.
    pub(super) fn start_narrowings(&mut self, env: &mut Resources) -> bool {
        if self.wide.all.is_empty() || env.cx.now < self.wide.not_before {
            return true;
        }
        let mut fruitless = 0;
        for _ in 0..MAX_VISITED_AT_ONCE {
            let after = self.wide.last_visited.map_or(Bound::Unbounded, Bound::Excluded);
            let Some(&(redundancy, id)) = self.wide.order.range((after, Bound::Unbounded)).next() else {
                self.wide.last_visited = None;
                break;
            };
            if self.is_due_for_narrowing(env, id, redundancy) {
                if !self.pace.admits(env.cx.now) {
                    return false;
                }
                match self.start_narrowing(env, id, redundancy) {
                    Visit::Done => {}
                    Visit::NoRoom => fruitless += 1,
                    Visit::MustWait => return true,
                }
            }
            self.wide.last_visited = Some((redundancy, id));
            if fruitless == MAX_FRUITLESS_TRIALS {
                break;
            }
        }
        let is_hopeless = fruitless > 0 && !env.space.keeps_room_to_narrow();
        self.wide.not_before = env.cx.now + if is_hopeless { PAUSE_WITHOUT_ROOM } else { TICK };
        true
    }

    fn is_due_for_narrowing(&self, env: &Resources, id: ExtentId, redundancy: i8) -> bool {
        let is_wanted = env.space.keeps_room_to_narrow()
            || (self.is_degraded(id) && self.unplaceable.contains(&id))
            || !env.versions.policy_of(env.volumes, env.extents, id).allows(env.extents[&id].layout.scheme());
        let awaits_plan = self.pending.contains_key(&id)
            && (self.awaits_recheck(env.extents, id)
                || (self.unplanned.contains(id) && !self.unplaceable.contains(&id)));
        is_wanted
            && (redundancy <= 0 || self.held_off_until.is_none())
            && env.cx.now >= self.wide.all[&id].not_before
            && !(awaits_plan || self.has_moves(id) || env.jobs.is_busy(id))
    }

    fn start_narrowing(&mut self, env: &mut Resources, id: ExtentId, redundancy: i8) -> Visit {
        let (extent, policy) = (&env.extents[&id], env.versions.policy_of(env.volumes, env.extents, id));
        let rank = Rank { is_whole: false, redundancy };
        if self.ready.values().filter_map(BTreeSet::first).any(|&(other, ..)| other <= rank)
            || !env.jobs.has_workers_for_rewrite(env.nodes)
        {
            return Visit::MustWait;
        }
        if let Some(description) = self.obstacle_in_sources(env, id) {
            self.wide.note_failure(env.cx.now, id, description);
            return Visit::Done;
        }
        let scheme = best_sturdy_scheme(env, policy, id);
        assert!(scheme.width() < extent.layout.scheme().width(), "extent {id} would be narrowed without end");
        let Some(targets) = env.space.place_narrowed(env.cx, env.volumes, env.extents, id, scheme) else {
            return Visit::NoRoom;
        };
        let Some(worker) = env.jobs.worker_for_rewrite(env.nodes, env.extents, id, &targets) else {
            return Visit::MustWait;
        };
        let seconds =
            env.cx.config.repair_model().rewrite_seconds(extent.layout.scheme(), piece_bytes(extent), scheme);
        let charge = self.charge(env.cx.now, env.nodes, seconds, Urgency::of(redundancy.into()));
        let layout = env.space.new_layout(scheme, &targets);
        env.start_job(NewJob {
            kind: Kind::Convert,
            extent: id,
            layout,
            worker,
            selection: None,
            charge: Some(charge),
            open_slots: None,
            is_disputed: self.disputed.contains(&id),
        });
        self.wide.narrowed_at = Some(env.cx.now);
        Visit::Done
    }
}
