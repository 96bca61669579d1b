//! Checks that any one failure domain could be lost and rebuilt, by Hall's condition. D(Z) below is the piece
//! bytes of all extents that have a piece in every domain of Z, and an extent's other pieces are a piece's
//! *siblings*.
//!
//! A lost piece cannot go to a domain that holds one of its siblings. So for a set Z of domains,
//!
//! ```text
//! slack(Z) = room outside Z - D(Z) - debt
//! ```
//!
//! and every loss is repairable exactly when no slack is negative. A node's room is its free space less one
//! largest piece, which is what it takes to turn a split assignment into whole pieces. The debt is what still
//! lies on nodes that are gone: wherever such a piece lands, it lowers a slack by at most its size.
//!
//! The same must hold for the entries in the nodes' tables, of which each piece takes one. Where some nodes
//! are short of entries and others of bytes, an entry counts only if its node has the bytes for an average piece.

use std::cell::{OnceCell, RefCell};
use std::cmp::Reverse;

use smallvec::SmallVec;
use weir_core::{NodeId, Scheme};

use crate::space_map::Unit;
use crate::space_map::demand::{Domain, DomainSet, add_to_row, covers};
use crate::{Narrowing, SpaceMap};

/// A search that has read this many rows makes do with lower bounds. That is safe.
const MAX_ROWS_PER_SEARCH: usize = 2048;
/// Sets of this many domains are too many to visit. Such a search relies on [`Search::bound_by_spreading`], and reads few
/// rows besides those of single domains. `journal/bugs/wide-stripe-hangs-the-controller.md` has the numbers.
const DEEP_FROM: usize = 9;
const MAX_ROWS_PER_DEEP_SEARCH: usize = 64;
/// A row that is not cached is counted from every set of nodes that has extents. This bounds the sets of a deep search.
const MAX_SETS_PER_DEEP_SEARCH: usize = 500_000;
const DOMAIN_BITS: u32 = 24;

/// A hypothetical change to the space map.
#[derive(Clone, Copy, Default)]
pub(crate) struct WhatIf<'a> {
    /// Each of these nodes is given `piece_bytes`.
    pub taking: &'a [NodeId],
    pub piece_bytes: u64,
    /// Whether those pieces are only transient bytes so far.
    pub transient: bool,
    /// An extent, as nodes and piece bytes, whose pieces have become transient bytes.
    pub retired: Option<(&'a [NodeId], u64)>,
    /// Whether those have been deleted too.
    pub deleted: bool,
    /// The members that are taken to be gone.
    pub without: &'a [NodeId],
    /// The members that are taken to have no room.
    pub full: &'a [NodeId],
    /// This takes the place of the space map's own.
    pub narrowing: Option<Narrowing>,
}

/// The slacks of a space map, as it is or as it would be. Each is worked out once, when it is first asked for.
pub(crate) struct Headroom<'a> {
    space_map: &'a SpaceMap,
    pub change: WhatIf<'a>,
    bytes: OnceCell<Slacks<'a>>,
    /// The slacks in entries, and the bytes that an entry is worth.
    entries: OnceCell<Option<(Slacks<'a>, u64)>>,
    deficit_bytes: OnceCell<u64>,
}

impl<'a> Headroom<'a> {
    pub fn now(space_map: &'a SpaceMap) -> Self {
        Self::new(space_map, WhatIf::default())
    }

    pub fn new(space_map: &'a SpaceMap, change: WhatIf<'a>) -> Self {
        let (bytes, entries, deficit_bytes) = Default::default();
        Self { space_map, change, bytes, entries, deficit_bytes }
    }

    /// Measures the slacks in entries, and gives the result as the bytes that they are worth.
    fn of_entries(&self, measure: impl Fn(&Slacks) -> i128) -> Option<i128> {
        let space_map = self.space_map;
        let entries = self.entries.get_or_init(|| {
            let (worth, average) =
                (space_map.bytes_per_entry()?, space_map.average_piece_if_entries_run_out());
            Some((
                Slacks::new(space_map, Unit::Entries, self.change, average),
                worth.max(average.unwrap_or(0)),
            ))
        });
        entries.as_ref().map(|(entries, worth)| measure(entries) * i128::from(*worth))
    }

    /// Returns by how much the worst slack is negative.
    pub fn deficit_bytes(&self) -> u64 {
        *self.deficit_bytes.get_or_init(|| {
            clamp(self.bytes().deficit().max(self.of_entries(|entries| entries.deficit()).unwrap_or(0)))
        })
    }

    /// Returns the lower of the two levels, in bytes of data. It is negative if the headroom is broken.
    pub fn free_bytes(&self, scheme: Scheme) -> i128 {
        let kept_bytes = self.change.narrowing.or(self.space_map.narrowing).map_or(0, |it| it.growth_bytes);
        let by_bytes =
            self.bytes().level(scheme.width()) - i128::from(kept_bytes.div_ceil(scheme.width() as u64));
        (by_bytes * scheme.data_pieces() as i128).min(self.free_entry_bytes(scheme).unwrap_or(i128::MAX))
    }

    /// Returns the data that new extents of `scheme` can hold.
    pub fn offered_bytes(&self, scheme: Scheme) -> u64 {
        // The level looks only at sets as wide as the scheme. Wider extents may be short of room already.
        if self.space_map.widest() > scheme.width() && self.deficit_bytes() > 0 {
            return 0;
        }
        clamp(self.free_bytes(scheme))
    }

    /// Returns the level in entries alone, as the bytes of data that they are worth.
    pub fn free_entry_bytes(&self, scheme: Scheme) -> Option<i128> {
        self.of_entries(|entries| entries.level(scheme.width()) * scheme.data_pieces() as i128)
    }

    /// The slacks in bytes alone, by which nodes are chosen.
    pub fn bytes(&self) -> &Slacks<'a> {
        self.bytes.get_or_init(|| Slacks::new(self.space_map, Unit::Bytes, self.change, None))
    }
}

/// The slacks in one kind of room.
pub(crate) struct Slacks<'a> {
    space_map: &'a SpaceMap,
    unit: Unit,
    /// The domains that have members, freest first.
    order: Vec<Domain>,
    /// Entry `n` is the room of the first `n` domains in `order`.
    room_before: Vec<i128>,
    debt: i128,
    /// Extents with this many pieces or more are being narrowed, and are neither demand nor debt.
    narrowed_from: usize,
    widest: usize,
    demand_changes: SmallVec<[(DomainSet, i64); 2]>,
    /// The levels that have been searched for, by width.
    levels: RefCell<SmallVec<[(usize, i128); 3]>>,
}

impl<'a> Slacks<'a> {
    fn new(space_map: &'a SpaceMap, unit: Unit, change: WhatIf, bytes_per_entry: Option<u64>) -> Self {
        let held_back_bytes = space_map.held_back_bytes().max(change.piece_bytes);
        // Entries are all of one size, so none is held back.
        let held_back = unit.of(0, held_back_bytes);
        let piece = unit.of(1, change.piece_bytes);
        let retired = change.retired.map(|(nodes, bytes)| (nodes, unit.of(1, bytes)));
        let mut rooms = vec![None; space_map.domain_count()];
        let mut debt = 0;
        let narrowed_from = change.narrowing.or(space_map.narrowing).map_or(usize::MAX, |it| it.from_width);
        for (node, account) in space_map.nodes() {
            if account.is_member() && !change.without.contains(&node) {
                let taken = if change.taking.contains(&node) { piece } else { 0 };
                let deleted = retired.filter(|(nodes, _)| change.deleted && nodes.contains(&node));
                let backed = bytes_per_entry
                    .map(|bytes| account.eventual_free_bytes().saturating_sub(held_back_bytes) / bytes);
                let free = unit.of(
                    account.free_entries().min(backed.unwrap_or(u64::MAX)),
                    account.eventual_free_bytes(),
                );
                let free = free.saturating_add(deleted.map_or(0, |(_, size)| size));
                let room = free.saturating_sub(taken).saturating_sub(held_back);
                let room = if change.full.contains(&node) { 0 } else { room };
                *rooms[account.domain].get_or_insert(0) += i128::from(room);
            } else {
                debt += i128::from(space_map.held_below(narrowed_from, unit, node));
            }
        }
        // One number sorts several times faster than a pair.
        let mut ranks = Vec::with_capacity(rooms.len());
        let rank = |(domain, room): (Domain, Option<i128>)| Some((-room? << DOMAIN_BITS) | domain as i128);
        ranks.extend(rooms.into_iter().enumerate().filter_map(rank));
        ranks.sort_unstable();
        let mut room_before = Vec::with_capacity(ranks.len() + 1);
        room_before.push(0);
        for (index, rank) in ranks.iter().enumerate() {
            room_before.push(room_before[index] - (rank >> DOMAIN_BITS));
        }

        let mut demand_changes = SmallVec::new();
        if !change.transient {
            demand_changes.push((space_map.domains_of(change.taking), piece.cast_signed()));
        }
        if let Some((nodes, size)) = retired.filter(|(nodes, _)| nodes.len() < narrowed_from) {
            demand_changes.push((space_map.domains_of(nodes), -size.cast_signed()));
        }
        let order = ranks.iter().map(|rank| (rank & ((1 << DOMAIN_BITS) - 1)) as Domain).collect();
        let widest = space_map.widest_below(narrowed_from).max(change.taking.len());
        let levels = RefCell::default();
        Self { space_map, unit, order, room_before, debt, narrowed_from, widest, demand_changes, levels }
    }

    fn deficit(&self) -> i128 {
        -self.minimum(Goal::Slack, self.widest, 0).min(-self.debt_without_members())
    }

    /// Returns the least slack. It is exact when negative, and otherwise a lower bound of at least half the
    /// true value.
    pub fn least_slack(&self) -> i128 {
        self.minimum(Goal::Slack, self.widest.max(1), self.total_room())
    }

    /// Returns a ceiling on the piece bytes of new extents of `width`. Each lowers slack(Z) by at least
    /// `width - |Z| + 1` pieces, wherever it goes.
    pub fn level(&self, width: usize) -> i128 {
        let mut levels = self.levels.borrow_mut();
        levels.iter().find(|known| known.0 == width).map(|known| known.1).unwrap_or_else(|| {
            let level = self.minimum(Goal::Level, width, self.total_room());
            levels.push((width, level));
            level
        })
    }

    /// Returns the set whose slack decides [`Self::level`]. It is empty if there is no room at all.
    pub fn tightest(&self, width: usize) -> DomainSet {
        self.search(Goal::Level, width, self.total_room()).found_in
    }

    /// What [`Self::level`] would be if only sets of one domain counted.
    pub fn level_of_single_domains(&self, width: usize) -> i128 {
        self.minimum(Goal::Slack, 1, self.total_room()).div_euclid(width as i128)
    }

    fn total_room(&self) -> i128 {
        self.room_before[self.order.len()] - self.debt
    }

    /// With no members there is no set to check, but the debt still has nowhere to go.
    fn debt_without_members(&self) -> i128 {
        if self.order.is_empty() { self.debt } else { 0 }
    }

    fn minimum(&self, goal: Goal, depth: usize, at_most: i128) -> i128 {
        let search = self.search(goal, depth, at_most);
        search.found.min(search.skipped)
    }

    fn search(&self, goal: Goal, depth: usize, at_most: i128) -> Search<'_> {
        let found_in = DomainSet::new();
        let deep_rows =
            MAX_ROWS_PER_DEEP_SEARCH.min(MAX_SETS_PER_DEEP_SEARCH / self.space_map.groups.len().max(1));
        let rows_left = if depth < DEEP_FROM { MAX_ROWS_PER_SEARCH } else { deep_rows };
        let mut search =
            Search { headroom: self, goal, depth, found: at_most, found_in, skipped: at_most, rows_left };
        if depth > 0 {
            search.extend(&DomainSet::new(), 0, self.total_room(), i128::MIN);
        }
        search
    }

    /// The room of `count` domains from position `first`.
    fn room(&self, first: usize, count: usize) -> i128 {
        self.room_before[first + count] - self.room_before[first]
    }

    /// Spreads each extent that covers `set` evenly over the domains that it leaves out, and returns at most what each
    /// domain gets. Whichever domains join the set, D falls by at least the sum of their shares.
    fn shares_of_demand(&self, set: &DomainSet) -> Vec<i128> {
        let mut shares = vec![0; self.space_map.domain_count()];
        for (least_span, row) in self.space_map.demand_rows_below(self.narrowed_from, self.unit, set) {
            let holding = row.iter().filter(|&&demand| demand > 0).count();
            let empty = self.order.iter().filter(|&&domain| row[domain] == 0).count();
            let most_left_out = (holding + empty).saturating_sub(least_span).max(1) as u64;
            for &domain in &self.order {
                shares[domain] += i128::from((row[set[0]] - row[domain]) / most_left_out);
            }
        }
        for (extent, bytes) in self.demand_changes.iter().filter(|(extent, _)| covers(extent, set)) {
            let left_out = Vec::from_iter(self.order.iter().filter(|domain| !extent.contains(domain)));
            for &&domain in &left_out {
                shares[domain] += i128::from(bytes.div_euclid(left_out.len() as i64));
            }
        }
        shares
    }

    fn demand_row(&self, set: &DomainSet) -> Vec<u64> {
        let mut row = self.space_map.demand_row_below(self.narrowed_from, self.unit, set);
        for (extent, bytes) in self.demand_changes.iter().filter(|(extent, _)| covers(extent, set)) {
            add_to_row(&mut row, extent, *bytes);
        }
        row
    }
}

pub(crate) fn clamp(bytes: i128) -> u64 {
    bytes.clamp(0, u64::MAX.into()) as u64
}

#[derive(Clone, Copy)]
enum Goal {
    Slack,
    Level,
}

/// Branch and bound over sets of up to `depth` domains.
///
/// A set grows only by domains that are less free than its last, and D only shrinks as it grows. So its own
/// D and the next few rooms bound all its extensions. For single domains that is the fast path: when space is
/// ample, the search ends after one pass over them.
struct Search<'a> {
    headroom: &'a Slacks<'a>,
    goal: Goal,
    depth: usize,
    /// The least score of any set seen.
    found: i128,
    found_in: DomainSet,
    /// The least bound of any branch left unexplored.
    skipped: i128,
    rows_left: usize,
}

impl Search<'_> {
    /// Scores every set made of `set` and domains from position `first` on. None scores under `at_least`.
    fn extend(&mut self, set: &DomainSet, first: usize, outside: i128, mut at_least: i128) {
        let headroom = self.headroom;
        let row = headroom.demand_row(set);
        let size = set.len() + 1;
        let positions = first..headroom.order.len();
        let slack_with = |at: usize| outside - headroom.room(at, 1) - i128::from(row[headroom.order[at]]);

        // All sets of this size are scored first, since the lower `found` is, the more branches are pruned.
        let Some(least_slack) = positions.clone().map(slack_with).min() else { return };
        let score = self.lower(self.found, least_slack, size);
        if score < self.found {
            let ties_below = (score + 1) * self.pieces(size);
            let best = positions.clone().find(|&at| slack_with(at) < ties_below);
            self.found_in = set.iter().copied().chain(best.map(|at| headroom.order[at])).collect();
            self.found = score;
        }
        // A set with this much slack stays above all that has been found, even if the freest domains that are left join it.
        let safe_slack = (1..=(self.depth - size).min(positions.len() - 1))
            .map(|added| self.found * self.pieces(size + added) + headroom.room(first + 1, added))
            .max();
        let Some(safe_slack) = safe_slack.filter(|&slack| least_slack < slack) else { return };
        let is_deep = self.depth >= DEEP_FROM;
        if is_deep && let Some(&member) = set.first() {
            at_least = at_least.max(self.bound_by_spreading(set, first, outside - i128::from(row[member])));
        }
        let is_free = is_deep && set.is_empty();
        for at in positions.clone().filter(|&at| slack_with(at) < safe_slack) {
            let more = (self.depth - size).min(positions.end - at - 1);
            let slack = slack_with(at);
            let bound = (1..=more).fold(self.found, |bound, added| {
                self.lower(bound, slack - headroom.room(at + 1, added), size + added)
            });
            let bound = bound.max(at_least);
            if bound >= self.good_enough() || (self.rows_left == 0 && !is_free) {
                self.skipped = self.skipped.min(bound);
                continue;
            }
            self.rows_left -= usize::from(!is_free);
            let mut larger = set.clone();
            larger.push(headroom.order[at]);
            larger.sort_unstable();
            self.extend(&larger, at + 1, outside - headroom.room(at, 1), at_least);
        }
    }

    /// Bounds the scores of `set`, which has `slack`, with two or more domains from position `first` on. Each takes its
    /// room from the slack, and gives back its [share](Slacks::shares_of_demand) of the demand.
    fn bound_by_spreading(&self, set: &DomainSet, first: usize, mut slack: i128) -> i128 {
        let (headroom, mut bound) = (self.headroom, self.found);
        let shares = headroom.shares_of_demand(set);
        let cost_of = |at: usize| headroom.room(at, 1) - shares[headroom.order[at]];
        let mut costs = Vec::from_iter((first..headroom.order.len()).map(cost_of));
        costs.sort_unstable_by_key(|&cost| Reverse(cost));
        for (size, cost) in (set.len() + 1..=self.depth).zip(costs) {
            slack -= cost;
            if size > set.len() + 1 {
                bound = self.lower(bound, slack, size);
            }
        }
        bound
    }

    /// The lesser of `score`, and the score of a set of `size` domains with `slack`.
    fn lower(&self, score: i128, slack: i128, size: usize) -> i128 {
        let pieces = self.pieces(size);
        if slack < score * pieces { slack.div_euclid(pieces) } else { score }
    }

    /// Returns what the slack of a set of `size` domains is divided by, to give its score.
    fn pieces(&self, size: usize) -> i128 {
        match self.goal {
            Goal::Slack => 1,
            Goal::Level => (self.depth - size + 1) as i128,
        }
    }

    /// Returns the bound above which a branch is skipped. Among equal nodes a great many sets nearly tie for
    /// the least slack, and it does not matter which wins.
    fn good_enough(&self) -> i128 {
        match self.goal {
            Goal::Slack => self.found.min((self.found + 1) / 2),
            Goal::Level => self.found,
        }
    }
}
