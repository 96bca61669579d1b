//! Chooses which extents to clean, and when. Nothing here does I/O.
//!
//! Everything is weighed in raw bytes, so that garbage in three copies counts double that in a 4+2 stripe.

use std::time::Duration;

use weir_core::ExtentNumber;
use weir_core::slot::BLOCK_BYTES;

use super::merging;
use super::page_victims::{self, Overhead};
use crate::map::LivePages;

const BLOCK: f64 = BLOCK_BYTES as f64;
/// A round costs a checkpoint of a few slots, so less garbage than this is left alone, and never reported.
const FLOOR_SLOTS: f64 = 16.0;
/// The headers and the padding of one more stripe of 16 data pieces can take this much.
const THIN_ROUND_SLOTS: f64 = 32.0;
/// A round goes on beyond need until it has this much to write, since each piece of its output costs two seeks.
const WORTHWHILE_SLOTS: u32 = 768;
/// Where room is not short, it goes on to this much, but only with victims that are nearly as good as its first.
const LONG_RUN_SLOTS: u32 = super::output::RUN_SLOTS;
/// Data that has lasted long is likely to last longer. Survivors whose ages differ by more than this factor are kept apart.
const AGE_RATIO: u32 = 4;
/// A volume fills up to this many extents at once.
pub const MAX_GROUPS: usize = 6;
pub const MAX_VICTIMS: usize = 256;
const MAX_OUTPUTS: u32 = 8;
/// A volume that has this many small extents to merge does not wait for the scheduler's pacing.
const MANY_SMALL_EXTENTS: usize = 16;
/// An extent in which this share is dead is left to the cleaner, and not encoded.
const DYING_SHARE: f64 = 0.3;
/// This is the least share of garbage that is ever worth moving the rest for.
const LEAST_SHARE: f64 = 0.015;
/// The cell's allowance fills four fifths of its spare room, so this many times the allowance fills all of it.
const OVERRUN: f64 = 1.25;
const MOST_OVERRUN: f64 = 6.0;

/// A sealed extent that could be cleaned.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub number: ExtentNumber,
    pub slots: u32,
    /// This is never more than the extent's slots hold.
    pub live_bytes: u64,
    pub pages: LivePages,
    pub expansion: f64,
    /// What its live slots take once they have been moved. It is more for a stripe that would become copies.
    pub moved_expansion: f64,
    /// By how much the expansion of its live slots falls, if it is copies that a crowded cell would have moved into a stripe.
    /// That is no garbage, since encoding would gain it too, but it spares the spindles the encoding.
    pub saving_by_stripe: f64,
    pub age: Duration,
    /// The extent is replicated, and its volume's cold data should be striped. It is false if cleaning it first would gain nothing.
    pub awaits_encoding: bool,
}

impl Candidate {
    pub fn live_slots(&self) -> u32 {
        self.live_bytes.div_ceil(BLOCK_BYTES as u64) as u32
    }

    pub fn dead_slots(&self) -> f64 {
        (self.slots - self.live_slots()).into()
    }

    fn dead_share(&self) -> f64 {
        self.dead_slots() / f64::from(self.slots)
    }

    /// Returns the room that cleaning it would gain, which may be less than nothing.
    fn gain(&self) -> f64 {
        let growth = f64::from(self.live_slots()) * BLOCK * (self.moved_expansion - self.expansion);
        self.dead_slots() * BLOCK * self.expansion - growth
    }

    fn raw_garbage(&self) -> f64 {
        self.gain().max(0.0)
    }

    pub fn is_dying(&self) -> bool {
        self.awaits_encoding && self.dead_share() >= DYING_SHARE
    }

    fn is_about_as_old_as(&self, other: &Self) -> bool {
        self.age.max(other.age) <= self.age.min(other.age).max(Duration::from_secs(1)) * AGE_RATIO
    }

    /// Returns the space gained for each byte moved, weighted by how long it is likely to stay gained.
    fn cost_benefit(&self) -> f64 {
        let gain_per_slot = self.raw_garbage() / f64::from(self.live_slots()) + self.saving_by_stripe * BLOCK;
        gain_per_slot * (self.age.as_secs_f64() + 0.01).sqrt()
    }
}

/// A volume's live data and garbage, in raw bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct GcStats {
    pub live: f64,
    /// The garbage in extents that have nothing live. A checkpoint is all that it takes to free it.
    pub dead: f64,
    /// The garbage that lies among live slots, which only cleaning can free.
    pub scattered: f64,
    pub floor: f64,
    pub overhead: Overhead,
}

impl GcStats {
    /// Adds up the candidates. The slots of the last checkpoint's summary look dead, and another checkpoint would
    /// only replace them.
    pub fn of(candidates: &[Candidate], copies: u8, overhead: Overhead) -> Self {
        let floor = (FLOOR_SLOTS + f64::from(overhead.summary_slots)) * BLOCK * f64::from(copies);
        let mut stats = GcStats { floor, overhead, ..GcStats::default() };
        for extent in candidates {
            stats.live += f64::from(extent.live_slots()) * BLOCK * extent.expansion;
            *if extent.live_bytes == 0 { &mut stats.dead } else { &mut stats.scattered } +=
                extent.raw_garbage();
        }
        stats
    }

    /// Returns how far the garbage is over the `allowance` once the dead extents are gone.
    fn excess(&self, allowance: f64) -> f64 {
        self.scattered - allowance * self.live - self.floor
    }

    /// Returns how far the cleaner has fallen behind. That is 0 within the `allowance`, and 1 once the garbage takes
    /// all of the volume's part of the spare room.
    pub fn overrun(&self, allowance: f64) -> f64 {
        (self.excess(allowance) / ((OVERRUN - 1.0) * allowance * self.live).max(1.0)).clamp(0.0, MOST_OVERRUN)
    }

    pub fn after_cleaning(self, victims: &[Group]) -> Self {
        Self {
            scattered: self.scattered - victims.iter().flatten().map(Candidate::raw_garbage).sum::<f64>(),
            ..self
        }
    }

    pub fn reclaimable(&self) -> u64 {
        (self.dead + self.scattered - self.floor) as u64
    }
}

#[derive(Clone, Copy, Debug)]
pub struct GcParams {
    /// How much garbage may stay for each live byte.
    pub allowance: f64,
    /// Nothing is being written, so nothing more will die by waiting.
    pub at_rest: bool,
    pub cold_after: Duration,
    /// Extents of up to this size are merged.
    pub small_slots: u32,
    pub most_slots: u32,
    /// Every output takes room until the round's checkpoint, so there is then only one, and no larger than it must be.
    pub is_room_short: bool,
    /// How many groups could start now. While one waited for its turn, the victims of the others would keep their room.
    pub startable_groups: usize,
    /// Each round takes the log's short extents along, so that they are deleted before nodes have to destage them.
    pub takes_log_along: bool,
}

impl GcParams {
    fn takes_along(&self, extent: &Candidate) -> bool {
        self.takes_log_along && extent.saving_by_stripe > 0.0 && extent.live_slots() < WORTHWHILE_SLOTS
    }

    fn worthwhile_slots(&self) -> u32 {
        if self.takes_log_along { self.most_slots.min(LONG_RUN_SLOTS) / 2 } else { WORTHWHILE_SLOTS }
    }

    fn most_groups(&self) -> usize {
        if self.is_room_short { 1 } else { self.startable_groups.clamp(1, MAX_GROUPS) }
    }
}

/// Victims whose survivors are written together, best first. The groups of one round are cleaned at the same time.
pub type Group = Vec<Candidate>;

/// Returns the victims of one round. There are none if no cleaning is due.
pub fn choose(candidates: &[Candidate], stats: GcStats, params: GcParams) -> Vec<Group> {
    let holding =
        || candidates.iter().copied().filter(|extent| extent.live_bytes > 0 && extent.gain() >= 0.0);
    // Dead extents that are too few for a checkpoint have been reported with the rest, so writes may be waiting for both.
    let excess =
        stats.excess(params.allowance) + if params.is_room_short { stats.dead.min(stats.floor) } else { 0.0 };
    if excess > 0.0 {
        // Some extent has at least the average share, so this always leaves one.
        let least = (params.allowance / (1.0 + params.allowance) / 2.0).max(LEAST_SHARE);
        let are_pages_dear = stats.overhead.most_slots() > FLOOR_SLOTS / 2.0;
        let (of_pages, mut eligible): (Vec<_>, Vec<_>) = holding()
            .filter(|extent| extent.dead_share() >= least || params.takes_along(extent))
            .partition(|extent| are_pages_dear && page_victims::holds_mostly_pages(extent));
        let of_pages = page_victims::choose(of_pages, stats.overhead, params.most_slots);
        if params.is_room_short && !of_pages.is_empty() {
            return vec![of_pages];
        }
        eligible.extend(of_pages);
        let mut groups = best_first(eligible.into_iter(), excess, params);
        groups.retain(|group| is_worth_a_round(group));
        if params.is_room_short {
            groups.iter_mut().for_each(|group| take_shortest_along(group, holding(), params));
        }
        return groups;
    }
    let dying = best_first(holding().filter(|extent| params.at_rest && extent.is_dying()), f64::MAX, params);
    // The last summary looks dead, and cleaning its extent would only write it again into the next.
    let dead_slots: f64 = dying.iter().flatten().map(Candidate::dead_slots).sum();
    if dead_slots >= f64::from(stats.overhead.summary_slots) + FLOOR_SLOTS / 2.0 {
        return dying;
    }
    Vec::from_iter(Some(merging::choose(holding(), params)).filter(|small| !small.is_empty()))
}

/// Whether the `chosen` are only a few extents of a volume whose garbage is within its allowance.
pub fn is_optional(chosen: &[Group], stats: GcStats, params: GcParams) -> bool {
    stats.excess(params.allowance) <= 0.0
        && chosen.first().is_some_and(|group| group.len() < MANY_SMALL_EXTENTS)
}

/// The further the cleaner is behind, the more groups there are.
fn best_first(eligible: impl Iterator<Item = Candidate>, mut excess: f64, params: GcParams) -> Vec<Group> {
    let mut ranked: Vec<Candidate> = eligible.collect();
    ranked.sort_by(|a, b| b.cost_benefit().total_cmp(&a.cost_benefit()));
    ranked.sort_by_key(|extent| !params.takes_along(extent));
    ranked.truncate(MAX_VICTIMS);
    let mut groups = Vec::new();
    while excess > 0.0 && groups.len() < params.most_groups() && !ranked.is_empty() {
        let mut group = Vec::from_iter(ranked.drain(..needed_victims(&ranked, excess, params)));
        if !params.is_room_short {
            top_up(&mut group, &mut ranked, excess, params);
        }
        excess -= group.iter().map(Candidate::raw_garbage).sum::<f64>();
        groups.push(group);
    }
    groups
}

/// Returns how many of the best victims make the next group, whatever their ages.
fn needed_victims(ranked: &[Candidate], mut excess: f64, params: GcParams) -> usize {
    let mut slots = 0;
    for (taken, extent) in ranked.iter().enumerate() {
        // Garbage that is spread thinly takes several extents of output to pay for one checkpoint.
        let is_worth_it = is_worth_a_round(&ranked[..taken]);
        let outputs = if is_worth_it { 1 } else { MAX_OUTPUTS };
        let has_enough = slots >= params.worthwhile_slots()
            && (excess <= 0.0 || (is_worth_it && (!params.is_room_short || params.takes_log_along)));
        if has_enough || (slots > 0 && slots + extent.live_slots() > outputs * params.most_slots) {
            return taken;
        }
        (slots, excess) = (slots + extent.live_slots(), excess - extent.raw_garbage());
    }
    ranked.len()
}

/// Moves those of the `ranked` into the group that are like its first victim, and that fit into its output.
fn top_up(group: &mut Group, ranked: &mut Vec<Candidate>, mut excess: f64, params: GcParams) {
    let (first, mut slots) = (group[0], group.iter().map(Candidate::live_slots).sum::<u32>());
    // The other groups take their parts of the excess.
    excess = excess / params.most_groups() as f64 - group.iter().map(Candidate::raw_garbage).sum::<f64>();
    group.extend(ranked.extract_if(.., |extent| {
        let is_taken = (slots < LONG_RUN_SLOTS || excess > 0.0)
            && slots + extent.live_slots() <= params.most_slots
            && extent.is_about_as_old_as(&first)
            && extent.cost_benefit() >= first.cost_benefit() / 2.0;
        if is_taken {
            (slots, excess) = (slots + extent.live_slots(), excess - extent.raw_garbage());
        }
        is_taken
    }));
}

/// Each round leaves a short output, and often a short extent of the log. Their pieces' headers and padding are no garbage,
/// and can take all that a round of thin garbage frees. So such a round merges as many short extents as it leaves.
fn take_shortest_along(group: &mut Group, extents: impl Iterator<Item = Candidate>, params: GcParams) {
    if group.iter().map(Candidate::dead_slots).sum::<f64>() < THIN_ROUND_SLOTS {
        let is_victim = |extent: &Candidate| group.iter().any(|victim| victim.number == extent.number);
        let is_short = |it: &Candidate| it.slots < params.most_slots && !page_victims::holds_mostly_pages(it);
        let mut short = Vec::from_iter(extents.filter(|it| is_short(it) && !is_victim(it)));
        short.sort_by_key(Candidate::live_slots);
        group.extend(short.into_iter().take(2));
    }
}

fn is_worth_a_round(victims: &[Candidate]) -> bool {
    victims.iter().map(Candidate::dead_slots).sum::<f64>() >= FLOOR_SLOTS / 2.0
}

/// Returns the first victims, as many as it takes to fill one extent with the slots that are `left` in them. The padding of
/// a stripe that falls short is room that no cleaning gets back. Pages of the map go into no output.
pub fn next_run(victims: &[Candidate], most_slots: u32, left: impl Fn(ExtentNumber) -> u32) -> &[Candidate] {
    let mut slots = 0;
    let fills_it = |victim: &Candidate| {
        slots += if page_victims::holds_mostly_pages(victim) { 0 } else { left(victim.number) };
        slots >= most_slots
    };
    victims.iter().position(fills_it).map_or(victims, |last| &victims[..=last])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the live slots and the age of each extent.
    fn chosen(slots: u32, extents: &[(u64, u64)], allowance: f64, is_room_short: bool) -> Vec<Vec<u64>> {
        let extent = |(number, &(live_slots, age))| Candidate {
            number: ExtentNumber(number),
            slots,
            live_bytes: live_slots * BLOCK_BYTES as u64,
            expansion: 3.0,
            moved_expansion: 3.0,
            pages: Default::default(),
            saving_by_stripe: 0.0,
            age: Duration::from_secs(age),
            awaits_encoding: false,
        };
        let candidates: Vec<_> = (0..).zip(extents).map(extent).collect();
        let params = GcParams {
            allowance,
            at_rest: false,
            cold_after: Duration::ZERO,
            small_slots: 64,
            most_slots: slots,
            is_room_short,
            startable_groups: 16,
            takes_log_along: false,
        };
        let groups = choose(&candidates, GcStats::of(&candidates, 3, Overhead::default()), params);
        groups.iter().map(|group| group.iter().map(|victim| victim.number.0).collect()).collect()
    }

    #[test]
    fn garbage_within_the_allowance_is_left_to_grow() {
        assert!(chosen(256, &[(128, 1), (256, 1), (0, 1)], 0.5, false).is_empty());
    }

    #[test]
    fn an_old_extent_goes_before_a_young_one_that_is_a_little_emptier() {
        assert_eq!(chosen(256, &[(100, 1), (250, 100), (130, 100)], 0.1, false), [[2, 0]]);
    }

    #[test]
    fn copies_that_would_become_a_stripe_go_before_a_stripe_with_as_much_garbage() {
        let stripe = Candidate {
            number: ExtentNumber(1),
            slots: 1000,
            live_bytes: 800 * BLOCK_BYTES as u64,
            expansion: 1.5,
            moved_expansion: 1.5,
            pages: Default::default(),
            saving_by_stripe: 0.0,
            age: Duration::from_secs(20),
            awaits_encoding: false,
        };
        let copies =
            Candidate { expansion: 3.0, moved_expansion: 3.0, age: Duration::from_secs(2), ..stripe };
        assert!(copies.cost_benefit() < stripe.cost_benefit());
        assert!(Candidate { saving_by_stripe: 1.5, ..copies }.cost_benefit() > stripe.cost_benefit());
    }

    #[test]
    fn old_and_young_survivors_go_into_different_extents() {
        let extents = [(1800, 100), (800, 10), (1900, 100), (850, 10)];
        assert_eq!(chosen(4096, &extents, 0.1, false), [[1, 3], [0, 2]]);
    }

    #[test]
    fn a_cleaner_fills_more_extents_at_once_the_further_it_is_behind_unless_room_is_short() {
        let groups =
            |allowance, is_room_short| chosen(4096, &[(3072, 1); 30], allowance, is_room_short).len();
        assert_eq!([groups(0.33, false), groups(0.305, false), groups(0.1, false)], [1, 3, MAX_GROUPS]);
        assert_eq!(groups(0.1, true), 1);
    }

    #[test]
    fn the_overrun_rises_by_one_for_each_quarter_above_the_allowance() {
        let with = |scattered| GcStats { live: 800.0, scattered, ..GcStats::default() }.overrun(0.5);
        assert_eq!([300.0, 400.0, 450.0, 550.0, 900.0].map(with), [0.0, 0.0, 0.5, 1.5, 5.0]);
    }

    #[test]
    fn a_crowded_cell_cleans_the_short_extents_of_the_log_along_with_the_best_victim() {
        let stripe = |number, live_slots: u64| Candidate {
            number: ExtentNumber(number),
            slots: 3000,
            live_bytes: live_slots * BLOCK_BYTES as u64,
            expansion: 1.5,
            moved_expansion: 1.5,
            pages: Default::default(),
            saving_by_stripe: 0.0,
            age: Duration::from_secs(100),
            awaits_encoding: false,
        };
        let of_log = Candidate { slots: 200, saving_by_stripe: 1.5, age: Duration::ZERO, ..stripe(3, 200) };
        let candidates = [stripe(1, 2700), stripe(2, 2500), of_log];
        let chosen = |takes_log_along| {
            let params = GcParams {
                allowance: 0.1,
                at_rest: false,
                cold_after: Duration::ZERO,
                small_slots: 64,
                most_slots: 4096,
                is_room_short: false,
                startable_groups: 1,
                takes_log_along,
            };
            let groups = choose(&candidates, GcStats::of(&candidates, 3, Overhead::default()), params);
            Vec::from_iter(groups[0].iter().map(|victim| victim.number.0))
        };
        assert_eq!((chosen(false), chosen(true)), (vec![2], vec![3, 2]));
    }
}
