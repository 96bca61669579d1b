//! Deciding how many shards there should be, and which volumes should move between them. Nothing here does I/O.
//!
//! Fewer threads batch more, and keep fewer connections, so a shard is added only when one is nearly full. A move holds
//! a volume's requests up for some milliseconds, so the busiest volumes move, which takes the fewest moves.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use weir_core::VolumeId;
use weir_host::Instant;

use super::ShardId;
use crate::shard::Load;

/// Above this share of a core, requests begin to queue for the thread. It must be seen in two reviews in a row.
const OVERLOADED: f32 = 0.8;
/// An overloaded shard shares with another if both would then be below this. Otherwise a new one is started.
const COMFORTABLE: f32 = 0.65;
/// Shards whose loads differ by less are as good as equal.
const LEAST_DIFFERENCE: f32 = 0.15;
/// A shard is stopped once the others could have carried everything at this load, for this long.
const UNDERLOADED: f32 = 0.35;
const UNDERLOADED_FOR: Duration = Duration::from_secs(20);
/// A volume that has been told to move is left alone for this long, whether or not it could.
const BETWEEN_MOVES: Duration = Duration::from_secs(5);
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
    /// As of the last review.
    overloaded: BTreeSet<ShardId>,
    underloaded_since: Option<Instant>,
    moved_at: BTreeMap<VolumeId, Instant>,
}

impl Balancer {
    pub fn new(threads: RangeInclusive<usize>) -> Self {
        Self { threads, overloaded: BTreeSet::new(), underloaded_since: None, moved_at: BTreeMap::new() }
    }

    pub fn review(&mut self, now: Instant, loads: &BTreeMap<ShardId, Load>) -> Vec<Step> {
        self.moved_at.retain(|_, at| now - *at < BETWEEN_MOVES);
        let overloaded = loads.iter().filter(|(_, load)| load.busy > OVERLOADED).map(|(&id, _)| id).collect();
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

        let (mut steps, mut shards) = (Vec::new(), loads.len());
        let mut receivers = by_load.iter().filter(|(_, load)| load.busy <= OVERLOADED).peekable();
        for (from, giver) in
            by_load.iter().rev().filter(|(id, load)| load.busy > OVERLOADED && before.contains(id))
        {
            let may_add = shards < *self.threads.end();
            let receiver =
                receivers.peek().filter(|(_, load)| !may_add || giver.busy + load.busy <= 2.0 * COMFORTABLE);
            let (to, taker) = match receiver {
                Some((id, load)) => (Some(**id), Some(*load)),
                None if may_add => (None, None),
                None => break,
            };
            let difference = giver.busy - taker.map_or(0.0, |load| load.busy);
            let (volumes, back) = match (self.pick(giver, difference), taker) {
                ((volumes, left), Some(taker)) if left > difference - LEAST_DIFFERENCE => {
                    self.exchange(giver, taker).unwrap_or((volumes, Vec::new()))
                }
                ((volumes, _), _) => (volumes, Vec::new()),
            };
            self.moved_at.extend(volumes.iter().chain(&back).map(|&volume| (volume, now)));
            if !volumes.is_empty() {
                match to {
                    Some(_) => _ = receivers.next(),
                    None => shards += 1,
                }
                steps.push(Step::Move { volumes, to });
            }
            if !back.is_empty() {
                steps.push(Step::Move { volumes: back, to: Some(**from) });
            }
        }
        steps
    }

    /// Returns the shard's volumes that may move, the busiest first.
    fn movable(&self, load: &Load) -> Vec<(VolumeId, f32)> {
        let mut volumes = load.volumes.clone();
        volumes.retain(|(volume, _)| !self.moved_at.contains_key(volume));
        volumes.sort_by(|(_, one), (_, other)| other.total_cmp(one));
        volumes
    }

    /// Picks volumes that would even out a `difference` in load, and returns what would be left of it. A volume that
    /// has nearly all of it stays, and then its neighbours leave.
    fn pick(&self, giver: &Load, mut difference: f32) -> (Vec<VolumeId>, f32) {
        let mut picked = Vec::new();
        for (volume, busy) in self.movable(giver) {
            if difference > LEAST_DIFFERENCE && busy <= 0.75 * difference && picked.len() < MAX_MOVES_PER_STEP
            {
                difference -= 2.0 * busy;
                picked.push(volume);
            }
        }
        (picked, difference.abs())
    }

    /// Where hot volumes share a shard and no other has room for one, one of them changes places with cooler volumes.
    fn exchange(&self, giver: &Load, taker: &Load) -> Option<(Vec<VolumeId>, Vec<VolumeId>)> {
        let (difference, &(hot, busy)) = (giver.busy - taker.busy, self.movable(giver).get(1)?);
        let (back, left) = self.pick(taker, 2.0 * busy - difference);
        (!back.is_empty() && left < difference - LEAST_DIFFERENCE / 2.0).then_some((vec![hot], back))
    }
}

#[cfg(test)]
mod tests {
    use weir_core::CellId;

    use super::*;

    /// Volumes are numbered by tens: those of shard 1 are 10, 11 and so on.
    fn volume(serial: u32) -> VolumeId {
        VolumeId { cell: CellId(0), serial }
    }

    fn loads(shards: &[&[f32]]) -> BTreeMap<ShardId, Load> {
        let load = |(shard, volumes): (usize, &&[f32])| {
            let numbered = (10 * shard as u32..).map(volume).zip(volumes.iter().copied());
            (ShardId(shard), Load { busy: volumes.iter().sum(), volumes: numbered.collect() })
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
        assert_eq!(steps(4, &[&[0.5, 0.5]]), [moving(&[0], None)]);
        assert_eq!(steps(2, &[&[0.5, 0.5], &[0.3]]), [moving(&[0], Some(1))]);
    }

    #[test]
    fn a_hot_volume_changes_places_with_cooler_ones_if_no_thread_has_room_for_it() {
        let shards: &[&[f32]] = &[&[0.5, 0.45], &[0.2, 0.15, 0.15, 0.15]];
        assert_eq!(steps(2, shards), [moving(&[1], Some(1)), moving(&[10], Some(0))]);
    }

    #[test]
    fn a_volume_that_fills_its_thread_stays_and_its_neighbours_leave() {
        assert_eq!(steps(4, &[&[0.95, 0.02, 0.01]]), [moving(&[1, 2], None)]);
        assert_eq!(steps(4, &[&[1.0], &[0.05]]), []);
    }

    #[test]
    fn a_thread_is_added_only_if_none_has_room_and_never_beyond_the_limit() {
        assert_eq!(steps(4, &[&[0.45, 0.22, 0.22], &[0.1]]), [moving(&[0], Some(1))]);
        assert_eq!(steps(4, &[&[0.45, 0.22, 0.22], &[0.6]]), [moving(&[0], None)]);
        assert_eq!(steps(3, &[&[0.5, 0.5], &[0.45, 0.45]]), [moving(&[0], None)]);
        assert_eq!(steps(1, &[&[0.5, 0.5]]), []);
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
