//! Tells owners when to flush their logs into cold extents, and finds owners for the logs that have none.
//!
//! An extent is due once it has rested for `encode_after`. While journals or the cell are filling, the logs that wait have a
//! budget, and beyond it the longest are *pressed*, since a long flush costs the least for each byte. What an earlier release has stored counts as log too, and
//! is flushed at the [pace](super::optional_pace) of work that nothing waits for. At the same pace, cold extents from before
//! the cell could encrypt are merged, one of each version at a time.
//!
//! All of it follows from the records and the heartbeats, so a new controller simply goes on.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::{Bound, Range};
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::compat::Gate;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{Epoch, ExtentId, ExtentNumber, ExtentSpan, Policy, Scheme, VolumeId};
use weir_format::runs::Rectangle;
use weir_host::Instant;
use weir_wire::control::Notification;
use weir_wire::types::{Extent, NodeLoad};

use super::{Repairs, Resources, Rewrites};
use crate::context::Context;
use crate::extents::{Extents, is_open, slots};
use crate::membership::Membership;
use crate::ownership::{Sessions, Volume, Volumes};
use crate::space::{SpaceAccounts, gain_bytes};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
/// A round takes the next so many versions, which is a few milliseconds of work.
const VERSIONS_PER_ROUND: usize = 1024;
const TELL_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// A log that adopters make no headway with, as when it has lost slots, is offered ever more seldom.
const BETWEEN_OFFERS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(600));
const OFFERS_PER_GATEWAY_AND_ROUND: usize = 2;
/// Each gateway in turn is asked to adopt a version for this long.
const ADOPTER_TURN: Duration = Duration::from_secs(30);
/// No room is expected of a flush that has got nowhere for this long.
const STALLED_AFTER: Duration = Duration::from_secs(10);
/// Nodes destage from a third or two thirds on.
const FILLING_JOURNAL: f32 = 0.3;
/// The rest of the journals is for the extents that are open, or are being flushed.
const JOURNALS_SHARE_FOR_WAITING: f64 = 0.38;
/// A shorter log costs less to destage than its run would cost to merge.
const WORTHWHILE_SLOTS: u32 = 1024;
/// An extent that has been due for this long is from an earlier release, or from an outage. Either way it has much company.
const OLD_AFTER: Duration = Duration::from_secs(3600);
/// So many slots of old extents are due at a time, which is one flush.
const OLD_SLOTS_AT_ONCE: u32 = 65_536;

#[derive(Default)]
pub struct Flushes {
    /// Until then logs are encoded. Those that are waiting for that at the switch still are.
    pub is_switched_on: bool,
    due: BTreeMap<VolumeId, Due>,
    next_round: Instant,
    /// What each round of a pass over all versions has last found, and which of them was the latest.
    rounds: Vec<Round>,
    latest: usize,
    /// The raw bytes that flushing would free if nothing compressed, for each sealed extent of copies and for each policy.
    gains: FxHashMap<ExtentId, (Policy, u64)>,
    total_gains: BTreeMap<Policy, u64>,
    /// The size of the old extents, as of the last round.
    pub old_bytes: u64,
    /// Whether some extent waits only because it is too young.
    pub awaits_rest: bool,
    /// The simulator has the next round take every extent for rested.
    pub is_hurried: bool,
}

/// It takes the versions after one, and up to another.
#[derive(Default)]
struct Round {
    after: Option<VolumeId>,
    up_to: Option<VolumeId>,
    /// The slots of each log that have not been pressed.
    waiting: Vec<(u64, Policy)>,
    old_slots: u64,
    awaits_rest: bool,
}

impl Round {
    fn versions(&self) -> (Bound<VolumeId>, Bound<VolumeId>) {
        (
            self.after.map_or(Bound::Unbounded, Bound::Excluded),
            self.up_to.map_or(Bound::Unbounded, Bound::Included),
        )
    }
}

struct Due {
    young: Range<ExtentNumber>,
    pressed_below: ExtentNumber,
    old_below: ExtentNumber,
    /// The first extent that is due of each kind, as far as it is left, and since when it has been so.
    first_young: Option<(Rectangle, Instant)>,
    first_old: Option<(Rectangle, Instant)>,
    /// The cold extent that is due because it is in the clear, and since when.
    clear: Option<(ExtentId, Instant)>,
    /// When its owner was told of all this, and in which epoch.
    told: Option<(Epoch, Instant)>,
    offer_at: Instant,
}

/// The sealed extents that a version keeps, and that are not cold.
struct Log<'a> {
    volume: VolumeId,
    spans: Vec<ExtentSpan>,
    /// Those after the last old one, newest first.
    young: Vec<&'a Extent>,
}

impl Log<'_> {
    fn extents<'a>(
        &self,
        extents: &'a Extents,
    ) -> impl DoubleEndedIterator<Item = (&'a ExtentId, &'a Extent)> {
        self.spans.iter().flat_map(|&span| extents.log_within(span)).filter(|(_, it)| !is_open(it))
    }

    /// Returns the next of the version's cold extents that is not encrypted, and after the last the first again.
    fn next_clear(
        &self,
        Resources { extents, space, .. }: &Resources,
        after: Option<ExtentId>,
    ) -> Option<ExtentId> {
        let cold = self.spans.iter().flat_map(|&span| extents.cold_within(span)).map(|(id, _)| id);
        cold.filter(|id| extents[id].volume_key().is_none() && !space.keeps_pieces_of(&extents[id]))
            .min_by_key(|&id| (Some(id) <= after, id))
    }

    fn young_slots(&self) -> u64 {
        self.slots_from(ExtentNumber(0))
    }

    fn slots_from(&self, first: ExtentNumber) -> u64 {
        self.young.iter().take_while(|it| it.number >= first).map(|it| u64::from(slots(it))).sum()
    }
}

fn is_moving<T>(first: Option<(T, Instant)>, now: Instant) -> bool {
    first.is_some_and(|(_, since)| now - since < STALLED_AFTER)
}

impl Flushes {
    pub(super) fn consider(&mut self, id: ExtentId, extent: &Extent, policy: Policy) {
        self.withdraw(id);
        if !id.number.is_cold()
            && !is_open(extent)
            && extent.layout.scheme() == Scheme::Copies(policy.copies())
        {
            let bytes = gain_bytes(policy, slots(extent));
            self.gains.extend((bytes > 0).then_some((id, (policy, bytes))));
            *self.total_gains.entry(policy).or_default() += bytes;
        }
    }

    pub(super) fn withdraw(&mut self, id: ExtentId) {
        if let Some((policy, bytes)) = self.gains.remove(&id) {
            *self.total_gains.entry(policy).or_default() -= bytes;
        }
    }

    pub(super) fn gain_bytes(&self, space: &SpaceAccounts) -> u64 {
        let useful =
            self.total_gains.iter().filter(|(policy, _)| !space.useless_stripes().contains_key(policy));
        useful.map(|(_, bytes)| bytes).sum()
    }

    pub(super) fn are_under_way(&self, now: Instant) -> bool {
        self.due.values().any(|due| is_moving(due.first_young, now))
    }

    pub fn is_round_due(&self, now: Instant) -> bool {
        now >= self.next_round
    }

    /// Returns the versions that it takes.
    fn begin_round(&mut self, volumes: &Volumes) -> (Bound<VolumeId>, Bound<VolumeId>) {
        let after = self.rounds.get(self.latest).and_then(|it| it.up_to);
        let up_to = volumes.records_after(after).nth(VERSIONS_PER_ROUND - 1).map(|it| it.info.id);
        self.latest = after.map_or(0, |_| self.latest + 1);
        if up_to.is_none() || self.latest == self.rounds.len() {
            self.rounds.resize_with(self.latest + 1, Round::default);
        }
        self.rounds[self.latest] = Round { after, up_to, ..Round::default() };
        self.rounds[self.latest].versions()
    }

    /// Call this after each round.
    pub fn ask(&mut self, cx: &mut Context, gate: Gate<11>, sessions: &mut Sessions, volumes: &mut Volumes) {
        let now = cx.now;
        let mut offers_left = OFFERS_PER_GATEWAY_AND_ROUND * steady_gateways(now, sessions);
        for (&volume, due) in self.due.range_mut(self.rounds[self.latest].versions()) {
            let epoch = volumes[volume].record.epoch;
            if let Some(owner) = volumes.live_owner_of(now, sessions, volume) {
                if due.told.is_none_or(|(in_epoch, at)| in_epoch != epoch || now - at >= TELL_AGAIN_AFTER) {
                    due.told = Some((epoch, now));
                    let (Range { start: from, end: below }, old_below) = (due.young.clone(), due.old_below);
                    let clear = due.clear.map(|(id, _)| id.number);
                    sessions.tell(
                        cx,
                        owner,
                        Notification::Flush {
                            gate,
                            volume,
                            from,
                            below,
                            pressed_below: due.pressed_below,
                            old_below,
                            clear,
                        },
                    );
                }
            } else if now >= due.offer_at && offers_left > 0 {
                offers_left -= 1;
                let since = due
                    .first_young
                    .iter()
                    .chain(&due.first_old)
                    .map(|&(_, since)| since)
                    .chain(due.clear.map(|(_, since)| since))
                    .max()
                    .unwrap_or(now);
                due.offer_at = now + ((now - since) / 2).clamp(BETWEEN_OFFERS.0, BETWEEN_OFFERS.1);
                let offer = Notification::Adopt(volumes[volume].record.info.clone());
                volumes.tell_owner_or_adopter(
                    cx,
                    sessions,
                    volume,
                    now.0 / ADOPTER_TURN.as_nanos() as u64,
                    offer,
                );
            }
        }
    }
}

impl Rewrites {
    /// Works out what is due, given the reading of the cell's clock.
    pub fn plan_flushes(&mut self, env: &Resources, repairs: &Repairs, seconds: u32, encrypts: bool) {
        let (now, rest) = (env.cx.now, env.cx.config.encode_after);
        let versions = self.flushes.begin_round(env.volumes);
        let age = |extent: &Extent| {
            // The clock is read in whole seconds, so a part of the last one may be missing.
            let seconds = seconds.saturating_sub(extent.sealed_at.get().copied().unwrap_or(0));
            Duration::from_secs(seconds.saturating_sub(1).into())
        };
        let is_young = |(id, extent): &(&ExtentId, &Extent)| {
            let is_recent =
                extent.layout.scheme().data_pieces() == 1 && age(extent) < rest.saturating_add(OLD_AFTER);
            (is_recent || self.flushes.gains.contains_key(id)) && !env.space.keeps_pieces_of(extent)
        };
        let has_clear_data = |it: &Volume| encrypts && it.kept.clear_slots > 0 && it.kept.cold_slots > 0;
        let has_log = |(_, it): &(_, &Volume)| {
            (it.kept.sealed_log_slots() > 0 || has_clear_data(it))
                && !it.record.is_remains()
                && !it.record.is_in_doubt()
        };
        let mut logs = Vec::from_iter(env.volumes.within(versions).filter(has_log).map(|(volume, _)| {
            let log =
                Log { volume, spans: env.versions.tree()[volume].kept_spans().collect(), young: Vec::new() };
            Log {
                young: log.extents(env.extents).rev().take_while(is_young).map(|(_, it)| it).collect(),
                ..log
            }
        }));
        // A version that has an owner goes on with its old extents, which saves claims.
        logs.sort_by_key(|log| env.volumes[log.volume].record.owner.is_none());

        let worthwhile_slots = WORTHWHILE_SLOTS.min(env.space.settings().max_extent_slots).into();
        let pressed_from_slots = self.pressed_from_slots(env, &logs, worthwhile_slots);
        let flushes = &mut self.flushes;
        let converting = flushes
            .due
            .values()
            .filter(|due| is_moving(due.first_old, now) || is_moving(due.clear, now))
            .count();
        let mut earlier = BTreeMap::from_iter(flushes.due.extract_if(versions, |_, _| true));
        let mut old_turns = steady_gateways(now, env.sessions).saturating_sub(converting);
        let old_slots =
            logs.iter().map(|log| env.volumes[log.volume].kept.sealed_log_slots() - log.young_slots());
        let round = &mut flushes.rounds[flushes.latest];
        round.old_slots = old_slots.sum();
        round.awaits_rest = logs.iter().filter_map(|log| log.young.first()).any(|it| age(it) < rest);
        let is_hurried =
            if round.up_to.is_none() { take(&mut flushes.is_hurried) } else { flushes.is_hurried };
        flushes.old_bytes = flushes.rounds.iter().map(|it| it.old_slots).sum::<u64>() * BLOCK_BYTES as u64;
        flushes.awaits_rest = flushes.rounds.iter().any(|it| it.awaits_rest);
        flushes.next_round = now + BETWEEN_ROUNDS;
        for log in logs {
            let none = ExtentNumber(0)..ExtentNumber(0);
            let mut due = earlier.remove(&log.volume).unwrap_or(Due {
                young: none.clone(),
                pressed_below: none.end,
                old_below: none.end,
                first_young: None,
                first_old: None,
                clear: None,
                told: None,
                offer_at: now,
            });
            let before = (due.young.end, due.old_below, due.pressed_below);
            let is_pressed = is_hurried
                || env.space.is_held_up_by_swelling(log.volume)
                || log.slots_from(due.pressed_below) >= pressed_from_slots;
            if let Some(newest) = log.young.first().filter(|_| is_pressed) {
                due.pressed_below = ExtentNumber(newest.number.0 + 1);
            }
            let waiting = (log.slots_from(due.pressed_below), env.volumes[log.volume].record.info.policy);
            self.flushes.rounds[self.flushes.latest].waiting.extend(Some(waiting).filter(|it| it.0 > 0));
            // The log of a volume that is being written waits until it is worth an output.
            let volume = &env.volumes[log.volume];
            let is_written = (volume.record.owner.is_some() && volume.kept.open_extents > 0)
                || log.young.first().is_some_and(|it| age(it) < rest);
            let rested = log.young.iter().filter(|it| age(it) >= rest);
            let may_rest =
                !is_written || rested.map(|it| u64::from(slots(it))).sum::<u64>() >= worthwhile_slots;
            let has_room = env.space.has_room_for_flushes(env.volumes[log.volume].record.info.policy);
            let last = log
                .young
                .iter()
                .find(|it| it.number < due.young.end.max(due.pressed_below) || (may_rest && age(it) >= rest))
                .filter(|_| has_room);
            let is_withdrawn = !has_room && !due.young.is_empty();
            let first = log.young.last().filter(|_| last.is_some());
            due.young =
                first.zip(last).map_or(none, |(first, last)| first.number..ExtentNumber(last.number.0 + 1));
            let old = || {
                log.extents(env.extents)
                    .take_while(|(_, it)| log.young.last().is_none_or(|young| it.number < young.number))
            };
            let first_old = |below| old().next().map(|(_, it)| it).filter(|it| it.number < below);
            // One that cannot be flushed must not hold up the rest.
            let goes_on = first_old(due.old_below).is_none() || !is_moving(due.first_old, now);
            if goes_on
                && old_turns > 0
                && old().next().is_none_or(|(_, it)| !env.space.keeps_pieces_of(it))
                && self.is_turn_of_optional_work(env, repairs)
            {
                let (from, mut taken_slots) = (due.old_below, 0);
                for (&id, extent) in old().skip_while(|(id, _)| id.number < from) {
                    self.charge_optional_rewrite(env, repairs, id, &extent.layout);
                    (taken_slots, due.old_below) =
                        (taken_slots + slots(extent), ExtentNumber(id.number.0 + 1));
                    if taken_slots >= OLD_SLOTS_AT_ONCE {
                        break;
                    }
                }
                if taken_slots > 0 {
                    (old_turns, due.first_old) = (old_turns - 1, None);
                }
            }
            for (known, first) in
                [(&mut due.first_young, first.copied()), (&mut due.first_old, first_old(due.old_below))]
            {
                if known.map(|(rectangle, _)| rectangle) != first.map(Extent::rectangle) {
                    *known = first.map(|it| (it.rectangle(), now));
                    due.offer_at = due.offer_at.min(now + BETWEEN_OFFERS.0);
                }
            }
            due.clear.take_if(|(id, _)| !encrypts || !env.extents.contains_key(id));
            // One that cannot be merged must not hold up the rest.
            if has_clear_data(&env.volumes[log.volume])
                && !is_moving(due.clear, now)
                && old_turns > 0
                && self.is_turn_of_optional_work(env, repairs)
            {
                let last = due.clear.map(|(id, _)| id);
                let next = log.next_clear(env, last);
                if next != last {
                    next.inspect(|&id| {
                        self.charge_optional_rewrite(env, repairs, id, &env.extents[&id].layout)
                    });
                    (due.clear, due.told) = (next.map(|id| (id, now)), None);
                    due.offer_at = due.offer_at.min(now + BETWEEN_OFFERS.0);
                    old_turns -= usize::from(next.is_some());
                }
            }
            due.told.take_if(|_| {
                is_withdrawn
                    || due.young.end > before.0
                    || due.old_below > before.1
                    || due.pressed_below > before.2
            });
            if due.first_young.or(due.first_old).is_some() || due.clear.is_some() || is_withdrawn {
                self.flushes.due.insert(log.volume, due);
            }
        }
    }

    /// Returns from what length on a log is pressed, not counting what has been pressed before.
    fn pressed_from_slots(&self, env: &Resources, logs: &[Log], worthwhile_slots: u64) -> u64 {
        if env.volumes.copies_in_use().any(|copies| env.space.level(copies).is_awaited()) {
            return 0;
        }
        let waiting = |log: &Log| {
            let pressed_below =
                self.flushes.due.get(&log.volume).map_or(ExtentNumber(0), |due| due.pressed_below);
            (log.slots_from(pressed_below), env.volumes[log.volume].record.info.policy)
        };
        let of_other_rounds = self.flushes.rounds.iter().flat_map(|it| &it.waiting).copied();
        let mut waiting = Vec::from_iter(logs.iter().map(waiting).chain(of_other_rounds));
        waiting.sort_unstable();
        let first_beyond = |mut budget_bytes: f64, raw_bytes_per_slot: &dyn Fn(Policy) -> f64| {
            let is_beyond = |&&(slots, policy): &&(u64, Policy)| {
                budget_bytes -= slots as f64 * raw_bytes_per_slot(policy) * BLOCK_BYTES as f64;
                budget_bytes < 0.0
            };
            waiting.iter().find(is_beyond).map(|&(slots, _)| slots)
        };
        let copies = |policy: Policy| f64::from(policy.copies());
        let gain = |policy: Policy| copies(policy) - env.space.cold_scheme(policy).expansion();
        let for_room = first_beyond(env.space.room_for_waiting_logs(env.volumes) as f64, &gain);
        let for_journals = room_in_filling_journals(env.nodes)
            .and_then(|bytes| first_beyond(JOURNALS_SHARE_FOR_WAITING * bytes as f64, &copies));
        let for_room =
            for_room.map(|slots| if env.space.is_tight() { slots } else { slots.max(worthwhile_slots) });
        for_room
            .into_iter()
            .chain(for_journals.map(|slots| slots.max(worthwhile_slots)))
            .min()
            .unwrap_or(u64::MAX)
    }
}

fn steady_gateways(now: Instant, sessions: &Sessions) -> usize {
    sessions.values().filter(|session| session.steady_for(now).is_some()).count()
}

/// Returns how much log the journals can keep, if they are filling. A few nodes with little flash must not make every flush short,
/// so they destage instead. All do where no flush would come in time, and then it would only take the spindles from that.
fn room_in_filling_journals(nodes: &Membership) -> Option<u64> {
    let loads = || nodes.iter().filter(|(_, node)| node.is_up()).map(|(_, node)| &node.load);
    let room_of = |load: &NodeLoad| load.journal_room_bytes.get().copied().unwrap_or(0);
    let in_time = || loads().filter(|load| room_of(load) > 0);
    let filling =
        in_time().filter(|load| load.journal_fill.get().is_some_and(|&fill| fill >= FILLING_JOURNAL));
    let (all, timely) = (loads().count() as u64, in_time().count() as u64);
    (4 * filling.count() as u64 > all && 2 * timely > all)
        .then(|| loads().map(room_of).sum::<u64>() * all / timely)
}
