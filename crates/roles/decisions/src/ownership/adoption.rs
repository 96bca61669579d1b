//! Finding owners for volumes that nobody has asked for.
//!
//! Only an owner can seal an open extent so that it can be repaired, or clean up garbage. An owner whose release may have been
//! lost with the store is asked to take its volume again, since other gateways would be sent to it in vain.

use std::time::Duration;

use weir_core::{SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{Notification, Space};

use super::{Sessions, Volume, Volumes};
use crate::context::Context;

/// A client that is about to come back through some gateway gets the first chance.
const FIRST_OFFER_AFTER: Duration = Duration::from_secs(1);
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// An owner may find that garbage is not worth cleaning, and let the volume go again.
const GARBAGE_OFFER_AGAIN_AFTER: Duration = Duration::from_secs(30);
/// No merge is made for less.
const THINNEST_GARBAGE_SHARE: f32 = 0.015;
/// After a partition, the first gateway to be back is not handed the volumes of those just behind it.
const ADOPTER_STEADY_FOR: Duration = Duration::from_secs(2);
/// Gateways that have no business in a cell join it until it has this many, so that one can always adopt.
const ENOUGH_ADOPTERS: usize = 2;
const MAX_OFFERS_PER_ADOPTER_AND_TICK: usize = 32;

impl Volumes {
    pub fn put_up_for_adoption(&mut self, id: VolumeId, now: Instant) {
        self.schedule_offer(id, now + FIRST_OFFER_AFTER);
    }

    /// Call this as a term begins. It cannot tell whether an earlier one has answered releases and claims that the store has lost.
    pub fn doubt_inherited_owners(&mut self, now: Instant) {
        for id in Vec::from_iter(self.all.keys().copied()) {
            let volume = self.volume_mut(id);
            (volume.may_have_been_released, volume.may_have_lost_epochs) = (true, true);
            self.put_up_for_adoption(id, now);
        }
    }

    pub fn note_named_by_owner(&mut self, id: VolumeId) {
        self.volume_mut(id).may_have_been_released = false;
    }

    fn schedule_offer(&mut self, id: VolumeId, at: Instant) {
        if !std::mem::replace(&mut self.volume_mut(id).is_on_offer, true) {
            self.offers.insert((at, id));
        }
    }

    pub fn offer_ownerless_volumes(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        space: Space,
        is_repairing: bool,
        weight_of: impl Fn(&Volume) -> f32,
    ) {
        let now = cx.now;
        let is_due = |volumes: &Volumes| volumes.offers.first().is_some_and(|&(at, _)| at <= now);
        if !is_due(self) {
            return;
        }
        let steady =
            sessions.iter().filter(|(_, session)| session.steady_for(now) >= Some(ADOPTER_STEADY_FOR));
        let adopters: Vec<SessionId> = steady.map(|(&id, _)| id).collect();
        let mut offered = 0;
        while offered < adopters.len() * MAX_OFFERS_PER_ADOPTER_AND_TICK && is_due(self) {
            let Some((_, id)) = self.offers.pop_first() else { break };
            let is_owned = self.live_owner_of(cx.now, sessions, id).is_some();
            let Some(volume) = self.all.get_mut(&id) else { continue };
            volume.is_on_offer = false;
            if is_owned && volume.may_have_been_released && !volume.record.is_remains() {
                let notification = Notification::Adopt(volume.record.info.clone());
                sessions.tell_owner(cx, self, id, notification);
                self.schedule_offer(id, now + OFFER_AGAIN_AFTER);
                offered += 1;
                continue;
            }
            let has_no_work = volume.kept.open_extents == 0 && volume.record.garbage.most_bytes() == 0;
            if is_owned || has_no_work || volume.record.is_remains() {
                continue;
            }
            self.schedule_offer(id, now + OFFER_AGAIN_AFTER);
            if needs_owner(cx.now, space, is_repairing, &self[id], weight_of(&self[id])) {
                let volume = self.volume_mut(id);
                volume.last_offered = Some(now);
                // One gateway is asked for a while before the next is, so that a slow claim does not race another's.
                let turn = id.serial + now.0 / GARBAGE_OFFER_AGAIN_AFTER.as_nanos() as u64;
                let notification = Notification::Adopt(volume.record.info.clone());
                let adopter = adopters[turn as usize % adopters.len()];
                volume.adopter = Some(adopter);
                sessions.tell(cx, adopter, notification);
                offered += 1;
            }
        }
    }

    /// Sends a notification that asks for a claim. Without a live owner it goes to another gateway for each `turn`.
    pub fn tell_owner_or_adopter(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: VolumeId,
        turn: u64,
        notification: Notification,
    ) {
        let steady = || sessions.iter().filter(|(_, session)| session.steady_for(cx.now).is_some());
        let adopter = || {
            let place = (id.serial + turn).checked_rem(steady().count() as u64)?;
            steady().nth(place as usize).map(|(&session, _)| session)
        };
        if let Some(session) = self.live_owner_of(cx.now, sessions, id).or_else(adopter) {
            self.volume_mut(id).adopter = Some(session);
            sessions.tell(cx, session, notification);
        }
    }

    /// A claim that the network held up may have been granted without its gateway hearing of it. Nobody would clean
    /// that volume, while other volumes' writes waited for its garbage.
    pub fn remind_owners_of_garbage(&mut self, cx: &mut Context, sessions: &mut Sessions, space: Space) {
        if !space.under_pressure || cx.now < self.next_reminder {
            return;
        }
        self.next_reminder = cx.now + GARBAGE_OFFER_AGAIN_AFTER;
        let records = self.all.values().map(|volume| &volume.record);
        let with_garbage =
            records.filter(|record| record.garbage.most_bytes() > 0).map(|record| record.info.clone());
        for info in with_garbage.collect::<Vec<_>>() {
            sessions.tell_owner(cx, self, info.id, Notification::Adopt(info));
        }
    }
}

fn needs_owner(now: Instant, space: Space, is_repairing: bool, volume: &Volume, weight: f32) -> bool {
    let garbage_share = volume.record.garbage.most_bytes() as f32 / volume.live_raw_bytes().max(1) as f32;
    let is_rested = volume.last_offered.is_none_or(|at| now - at >= GARBAGE_OFFER_AGAIN_AFTER);
    let most = if volume.record.info.is_snapshot { Space::MOST_ALLOWANCE_OF_SNAPSHOTS } else { f32::MAX };
    let is_overrun = is_rested && garbage_share > most.min(space.garbage_allowance * weight);
    match volume.record.info.is_snapshot {
        true => {
            let is_worth_it =
                garbage_share > THINNEST_GARBAGE_SHARE || volume.record.garbage.doubtful_bytes() > 0;
            is_worth_it && (space.under_pressure || (is_overrun && !is_repairing))
        }
        false => volume.kept.open_extents > 0 || space.under_pressure || is_overrun,
    }
}

impl Sessions {
    pub fn wants_gateway(&self, now: Instant, besides: Option<SessionId>) -> bool {
        let others = || self.iter().filter(|(id, _)| Some(**id) != besides).map(|(_, session)| session);
        let steady = others().filter(|session| session.steady_for(now).is_some());
        // Right after a failover none is steady, though all are about to renew.
        let expected = others().filter(|session| session.is_expected(now));
        steady.chain(expected).nth(ENOUGH_ADOPTERS - 1).is_none()
    }
}
