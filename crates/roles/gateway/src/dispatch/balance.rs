//! Decides how many shards there should be, and which volumes should move between them. Nothing here does I/O.
//!
//! Fewer threads batch more, and keep fewer connections, so a shard is added only when requests have begun to queue
//! for one. A move holds a volume's requests up for some milliseconds, ends its flushes and merges, and leaves behind what
//! it has learnt of its blocks. So busy volumes move, which takes the fewest moves, and shards are evened out only by
//! their loads of some seconds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use weir_core::VolumeId;
use weir_host::Instant;

use super::ShardId;
use crate::shard::Load;

/// Above this share of a core, requests begin to queue for the thread. It must be seen in two reviews in a row,
/// unless shards have just been added.
const OVERLOADED: f32 = 0.6;
/// On a machine that is short of cores, a shard may get less than that and yet have work nearly all the time. More
/// threads then get it more of the machine, but they also cost more, so no thread is split that gets very little.
const OVERLOADED_IF_WORKING: f32 = 0.8;
const LEAST_BUSY_TO_SPLIT: f32 = 0.4;
/// A shard this busy hides how much more its clients want, so it gets several new shards at once. A thread that has to
/// wait for a core never comes this high, so a machine that is short of cores does not answer with many more threads.
const SATURATED: f32 = 0.9;
const MAX_NEW_SHARDS_PER_SPLIT: usize = 3;
/// An overloaded shard shares with another if both would then be below this. Otherwise a new one is started.
const COMFORTABLE: f32 = 0.52;
/// Shards whose loads differ by less than this count as equal.
const LEAST_DIFFERENCE: f32 = 0.15;
/// While cores are short, shards count as less busy than they are, so that fewer are started. Requests queue for one from this
/// load on all the same. It then shares with the shards that exist, once it has been busier than they for this long.
const STRAINED: f32 = 0.42;
const UNEVEN_FOR: Duration = Duration::from_secs(2);
/// A shard is stopped once the others could have carried everything at this load, for this long.
const UNDERLOADED: f32 = 0.38;
const UNDERLOADED_FOR: Duration = Duration::from_secs(20);
/// A volume that has been told to move is left alone for this long, whether or not it could. It may still go to
/// a new shard, since that cannot pass it back and forth.
const BETWEEN_MOVES: Duration = Duration::from_secs(5);
const AVERAGED_OVER: Duration = Duration::from_secs(4);
const MAX_MOVES_PER_STEP: usize = 64;

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// Move volumes to a shard, or to a new one.
    Move { volumes: Vec<VolumeId>, to: Option<ShardId> },
    /// Move every volume off a shard, and stop it.
    Retire(ShardId),
}

pub struct Balancer {
    threads: RangeInclusive<usize>,
    /// This field and the next are as they were at the last review.
    overloaded: BTreeSet<ShardId>,
    shards: usize,
    underloaded_since: Option<Instant>,
    uneven_since: Option<Instant>,
    moved_at: BTreeMap<VolumeId, Instant>,
    /// Each volume's average load, as of the last review.
    averages: BTreeMap<VolumeId, f32>,
    reviewed_at: Option<Instant>,
}

impl Balancer {
    pub fn new(threads: RangeInclusive<usize>) -> Self {
        Self {
            shards: *threads.end(),
            threads,
            overloaded: BTreeSet::new(),
            underloaded_since: None,
            uneven_since: None,
            moved_at: BTreeMap::new(),
            averages: BTreeMap::new(),
            reviewed_at: None,
        }
    }

    pub fn review(&mut self, now: Instant, loads: &BTreeMap<ShardId, Load>) -> Vec<Step> {
        self.moved_at.retain(|_, at| now - *at < BETWEEN_MOVES);
        self.update_averages(now, loads);
        let overloaded = loads.iter().filter(|(_, load)| is_overloaded(load)).map(|(&id, _)| id).collect();
        let before = std::mem::replace(&mut self.overloaded, overloaded);
        let mut by_load: Vec<_> = loads.iter().collect();
        by_load.sort_by(|(_, one), (_, other)| one.busy.total_cmp(&other.busy));

        let all_busy: f32 = loads.values().map(|load| load.busy).sum();
        let has_spare = loads.len() > *self.threads.start()
            && self.overloaded.is_empty()
            && all_busy < UNDERLOADED * (loads.len() - 1) as f32;
        self.underloaded_since = has_spare.then(|| self.underloaded_since.unwrap_or(now));
        if self.underloaded_since.is_some_and(|since| now - since >= UNDERLOADED_FOR) {
            return vec![Step::Retire(*by_load[0].0)];
        }

        let has_just_grown = loads.len() > std::mem::replace(&mut self.shards, loads.len());
        if let Some(step) = self.share_strain(now, &by_load) {
            return vec![step];
        }
        let needs_relief =
            |(id, load): &(&ShardId, &Load)| is_overloaded(load) && (before.contains(id) || has_just_grown);
        let saturated =
            by_load.iter().copied().filter(needs_relief).filter(|(_, load)| load.busy > SATURATED);
        let (mut steps, mut unused_threads) = (Vec::new(), self.threads.end() - loads.len());
        let new_shards_each = unused_threads.div_ceil(saturated.count().max(1)).min(MAX_NEW_SHARDS_PER_SPLIT);
        // The busiest shards are taken from the back, and the least busy from the front to relieve them.
        let mut by_load = VecDeque::from(by_load);
        while let Some((&from, giver)) = by_load.pop_back() {
            if !needs_relief(&(&from, giver)) {
                continue;
            }
            let has_room = |taker: &Load| {
                let is_much_less_busy = giver.busy - taker.busy > LEAST_DIFFERENCE;
                unused_threads == 0
                    || (is_much_less_busy
                        && !is_overloaded(taker)
                        && giver.busy + taker.busy <= 2.0 * COMFORTABLE)
            };
            let moves = if let Some(&(&to, taker)) = by_load.front().filter(|(_, taker)| has_room(taker)) {
                let (there, back) = self.even_out(&self.averaged(giver), &self.averaged(taker));
                by_load.pop_front_if(|_| !there.is_empty());
                vec![(there, Some(to)), (back, Some(from))]
            } else if unused_threads > 0 {
                let new_shards = if giver.busy > SATURATED { new_shards_each.min(unused_threads) } else { 1 };
                split(giver, new_shards).into_iter().map(|volumes| (volumes, None)).collect()
            } else {
                break;
            };
            for (volumes, to) in moves.into_iter().filter(|(volumes, _)| !volumes.is_empty()) {
                self.moved_at.extend(volumes.iter().map(|&volume| (volume, now)));
                unused_threads -= usize::from(to.is_none());
                steps.push(Step::Move { volumes, to });
            }
        }
        steps
    }

    fn update_averages(&mut self, now: Instant, loads: &BTreeMap<ShardId, Load>) {
        let weight = match self.reviewed_at.replace(now) {
            Some(last) => (now - last).div_duration_f32(AVERAGED_OVER).min(1.0),
            None => 1.0,
        };
        self.averages.retain(|_, average| {
            *average *= 1.0 - weight;
            *average > f32::EPSILON
        });
        for &(volume, busy) in loads.values().flat_map(|load| &load.volumes) {
            *self.averages.entry(volume).or_default() += weight * busy;
        }
    }

    fn averaged(&self, load: &Load) -> Load {
        let average = |&(volume, _): &(VolumeId, f32)| Some((volume, *self.averages.get(&volume)?));
        let volumes = Vec::from_iter(load.volumes.iter().filter_map(average));
        Load { busy: volumes.iter().map(|&(_, busy)| busy).sum(), volumes, ..*load }
    }

    /// Evens out the busiest and the least busy of the shards, which are in order of load, unless one needs prompter relief.
    fn share_strain(&mut self, now: Instant, by_load: &[(&ShardId, &Load)]) -> Option<Step> {
        let (&(&to, taker), &(_, giver)) = (by_load.first()?, by_load.last()?);
        let is_uneven = giver.cores_are_short && giver.busy > STRAINED.max(taker.busy + LEAST_DIFFERENCE);
        self.uneven_since = is_uneven.then(|| self.uneven_since.unwrap_or(now));
        self.uneven_since.take_if(|since| now - *since >= UNEVEN_FOR && self.overloaded.is_empty())?;
        let (giver, taker) = (self.averaged(giver), self.averaged(taker));
        let (volumes, _) = self.pick(&giver, giver.busy - taker.busy, LEAST_DIFFERENCE / 2.0);
        self.moved_at.extend(volumes.iter().map(|&volume| (volume, now)));
        (!volumes.is_empty()).then_some(Step::Move { volumes, to: Some(to) })
    }

    /// Returns the volumes that should go from `giver` to `taker`, and those that should go the other way.
    fn even_out(&self, giver: &Load, taker: &Load) -> (Vec<VolumeId>, Vec<VolumeId>) {
        let difference = giver.busy - taker.busy;
        let (volumes, left) = self.pick(giver, difference, LEAST_DIFFERENCE);
        let exchange = if left > difference - LEAST_DIFFERENCE { self.exchange(giver, taker) } else { None };
        exchange.unwrap_or((volumes, Vec::new()))
    }

    /// Returns the shard's volumes that may move, the busiest first. The busiest of all stays, since it would take the
    /// longest to catch up after a pause.
    fn movable(&self, load: &Load) -> Vec<(VolumeId, f32)> {
        let others = busiest_first(load).into_iter().skip(1);
        others.filter(|(volume, _)| !self.moved_at.contains_key(volume)).collect()
    }

    /// Picks volumes that would bring a `difference` in load down to a `negligible` one, and returns what would be left of it.
    fn pick(&self, giver: &Load, mut difference: f32, negligible: f32) -> (Vec<VolumeId>, f32) {
        let mut picked = Vec::new();
        for (volume, busy) in self.movable(giver) {
            if difference > negligible && busy <= 0.75 * difference && picked.len() < MAX_MOVES_PER_STEP {
                difference -= 2.0 * busy;
                picked.push(volume);
            }
        }
        (picked, difference.abs())
    }

    /// Where hot volumes share a shard and no other has room for one, one of them changes places with cooler volumes.
    fn exchange(&self, giver: &Load, taker: &Load) -> Option<(Vec<VolumeId>, Vec<VolumeId>)> {
        let (difference, &(hot, busy)) = (giver.busy - taker.busy, self.movable(giver).first()?);
        let (back, left) = self.pick(taker, 2.0 * busy - difference, LEAST_DIFFERENCE);
        (!back.is_empty() && left < difference - LEAST_DIFFERENCE / 2.0).then_some((vec![hot], back))
    }
}

fn busiest_first(load: &Load) -> Vec<(VolumeId, f32)> {
    let mut volumes = load.volumes.clone();
    volumes.sort_by(|(_, one), (_, other)| other.total_cmp(one));
    volumes
}

fn is_overloaded(load: &Load) -> bool {
    load.busy > OVERLOADED || (load.working > OVERLOADED_IF_WORKING && load.busy > LEAST_BUSY_TO_SPLIT)
}

/// Divides a shard's volumes evenly between it and as many as `new_shards` others, and returns the volumes for those.
/// The busiest volume stays. A shard is not started for volumes that hardly work, unless it is the only new one.
fn split(giver: &Load, new_shards: usize) -> Vec<Vec<VolumeId>> {
    let volumes = busiest_first(giver);
    let Some(&(_, busiest)) = volumes.first() else { return Vec::new() };
    let worthwhile = ((giver.busy - busiest) / LEAST_DIFFERENCE) as usize;
    let mut parts = vec![(0.0, Vec::new()); worthwhile.clamp(1, new_shards)];
    let (mut kept, mut remaining) = (busiest, giver.busy);
    for &(volume, busy) in &volumes[1..] {
        let (taken, part) =
            parts.iter_mut().min_by(|one, other| f32::total_cmp(&one.0, &other.0)).expect("one");
        // The many volumes that work least are left where they are, once the shares are nearly equal.
        if remaining - *taken < LEAST_DIFFERENCE || part.len() == MAX_MOVES_PER_STEP {
            break;
        }
        if kept < *taken {
            kept += busy;
        } else {
            (*taken, remaining) = (*taken + busy, remaining - busy);
            part.push(volume);
        }
    }
    parts.into_iter().map(|(_, volumes)| volumes).collect()
}

#[cfg(test)]
mod tests {
    use weir_core::CellId;

    use super::*;

    /// Volumes are numbered by tens: those of shard 1 are 10, 11 and so on.
    fn volume(serial: u32) -> VolumeId {
        VolumeId { cell: CellId(0), serial: serial.into() }
    }

    fn loads(shards: &[&[f32]]) -> BTreeMap<ShardId, Load> {
        let load = |(shard, volumes): (usize, &&[f32])| {
            let numbered = (10 * shard as u32..).map(volume).zip(volumes.iter().copied());
            (
                ShardId(shard),
                Load { busy: volumes.iter().sum(), volumes: numbered.collect(), ..Load::default() },
            )
        };
        shards.iter().enumerate().map(load).collect()
    }

    fn steps_after(time: Duration, most: usize, shards: &[&[f32]]) -> Vec<Step> {
        let mut balancer = Balancer::new(1..=most);
        assert_eq!(balancer.review(Instant(0), &loads(shards)), [], "one review is no reason to act");
        balancer.review(Instant(0) + time, &loads(shards))
    }

    fn steps(most: usize, shards: &[&[f32]]) -> Vec<Step> {
        steps_after(Duration::from_secs(1), most, shards)
    }

    fn moving(volumes: &[u32], to: Option<usize>) -> Step {
        Step::Move { volumes: volumes.iter().copied().map(volume).collect(), to: to.map(ShardId) }
    }

    #[test]
    fn two_hot_volumes_are_parted() {
        assert_eq!(steps(4, &[&[0.4, 0.4]]), [moving(&[1], None)]);
        assert_eq!(steps(4, &[&[0.5, 0.5]]), [moving(&[1], None)]);
        assert_eq!(steps(2, &[&[0.5, 0.5], &[0.3]]), [moving(&[1], Some(1))]);
    }

    #[test]
    fn a_hot_volume_changes_places_with_cooler_ones_if_no_thread_has_room_for_it() {
        let shards: &[&[f32]] = &[&[0.5, 0.45], &[0.2, 0.15, 0.15, 0.15]];
        assert_eq!(steps(2, shards), [moving(&[1], Some(1)), moving(&[11, 12], Some(0))]);
    }

    #[test]
    fn a_volume_that_fills_its_thread_stays_and_its_neighbours_leave() {
        assert_eq!(steps(4, &[&[0.95, 0.02, 0.01]]), [moving(&[1, 2], None)]);
        assert_eq!(steps(4, &[&[1.0], &[0.05]]), []);
    }

    #[test]
    fn a_thread_is_added_only_if_none_has_room_and_never_beyond_the_limit() {
        assert_eq!(steps(4, &[&[0.45, 0.22, 0.22], &[0.1]]), [moving(&[1, 2], Some(1))]);
        assert_eq!(steps(4, &[&[0.45, 0.22, 0.22], &[0.6]]), [moving(&[1, 2], None)]);
        assert_eq!(steps(3, &[&[0.5, 0.5], &[0.45, 0.45]]), [moving(&[1], None)]);
        assert_eq!(steps(1, &[&[0.5, 0.5]]), []);
    }

    #[test]
    fn a_saturated_thread_is_split_several_ways_and_its_parts_may_be_split_again_at_once() {
        let mut balancer = Balancer::new(1..=6);
        let mut review = |loads: &BTreeMap<_, _>| balancer.review(Instant(0), loads);
        assert_eq!(review(&loads(&[&[0.125; 8]])), []);
        let parts = [moving(&[1, 4], None), moving(&[2, 5], None), moving(&[3, 6], None)];
        assert_eq!(review(&loads(&[&[0.125; 8]])), parts);

        let mut after = loads(&[&[0.5], &[], &[0.5], &[0.5]]);
        after.insert(
            ShardId(1),
            Load {
                working: 1.0,
                busy: 1.0,
                volumes: vec![(volume(1), 0.5), (volume(4), 0.5)],
                ..Load::default()
            },
        );
        assert_eq!(review(&after), [moving(&[4], None)]);
    }

    #[test]
    fn with_every_thread_in_use_and_overloaded_the_busiest_still_gives_to_the_least_busy() {
        assert_eq!(steps(2, &[&[0.5, 0.3, 0.15], &[0.65]]), [moving(&[2], Some(1))]);
    }

    #[test]
    fn threads_that_take_turns_at_being_the_busier_keep_their_volumes_until_that_lasts() {
        let (mut balancer, even, high, low) =
            (Balancer::new(1..=2), [0.35, 0.2, 0.1], [0.5, 0.25, 0.15], [0.2, 0.15, 0.05]);
        let mut review = |nth: u32, shards: &[&[f32]]| {
            balancer.review(Instant(0) + nth * Duration::from_millis(250), &loads(shards))
        };
        review(0, &[&even, &even]);
        for nth in 1..100 {
            assert_eq!(
                review(nth, &if nth / 2 % 2 == 0 { [&high[..], &low] } else { [&low[..], &high] }),
                []
            );
        }
        assert!((100..116).any(|nth| !review(nth, &[&high, &low]).is_empty()));
    }

    #[test]
    fn a_thread_that_never_rests_for_want_of_a_core_is_split_unless_it_gets_very_little() {
        let steps = |volumes: &[f32]| {
            let (mut balancer, mut loads) = (Balancer::new(1..=4), loads(&[volumes]));
            loads.values_mut().for_each(|load| load.working = 0.95);
            balancer.review(Instant(0), &loads);
            balancer.review(Instant(0), &loads)
        };
        assert_eq!(steps(&[0.25, 0.25]), [moving(&[1], None)]);
        assert_eq!(steps(&[0.15, 0.15]), []);
    }

    #[test]
    fn while_cores_are_short_a_strained_thread_shares_with_the_others_if_that_lasts_and_starts_none() {
        let steps = |time: Duration, shards: &[&[f32]]| {
            let (mut balancer, mut loads) = (Balancer::new(1..=4), loads(shards));
            loads.values_mut().for_each(|load| load.cores_are_short = true);
            balancer.review(Instant(0), &loads);
            balancer.review(Instant(0) + time, &loads)
        };
        let uneven: &[&[f32]] = &[&[0.3, 0.1, 0.1, 0.04], &[0.24]];
        assert_eq!(steps(UNEVEN_FOR, uneven), [moving(&[1, 3], Some(1))]);
        assert_eq!(steps(UNEVEN_FOR / 2, uneven), []);
        assert_eq!(steps(UNEVEN_FOR, &uneven[..1]), []);
        assert_eq!(steps(UNEVEN_FOR, &[&[0.2, 0.1, 0.1], &[0.1]]), []);
        assert_eq!(steps_after(UNEVEN_FOR, 4, uneven), []);
    }

    #[test]
    fn a_thread_is_stopped_only_after_it_has_long_been_needless() {
        let quiet: &[&[f32]] = &[&[0.2], &[0.1]];
        assert_eq!(steps(4, quiet), []);
        assert_eq!(steps_after(UNDERLOADED_FOR, 4, quiet), [Step::Retire(ShardId(1))]);
        assert_eq!(steps_after(UNDERLOADED_FOR, 4, &[&[0.3], &[0.3]]), []);
        assert_eq!(steps_after(UNDERLOADED_FOR, 4, &[&[]]), []);
    }
}
