//! A standby fetches one state after another. A state counts only once every volume has its snapshot.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use weir_commands::holds::MIRROR_HOLD;
use weir_commands::mirrors::{MirrorId, Offer, Reply, Ticket, Wish};
use weir_commands::shipments::ShipmentId;
use weir_wire::{AdminError, refusal};

use super::{ControllerState, Mirror, name_of_state};
use crate::records::{MirrorRecord, Moment, Point, Round, RoundCopies};
use crate::state::shipping::copies::CopyOrder;

/// Reading back cannot show a change that was never listed, so the rounds of this long compare all of a volume between them.
const COMPARED_WITHIN: Duration = Duration::from_secs(30 * 86_400);
const COMPARED_AT_LEAST_BYTES: u64 = 16 << 20;
const MOST_AFTER_FAILURE: Duration = Duration::from_secs(30);

/// Returns the time whose bytes a round compares. It stops at the end of a month, since those bytes lie at a volume's end.
fn time_to_compare(done_until: Duration, now: Duration) -> Range<Duration> {
    let (start, month) = (done_until.max(now.saturating_sub(COMPARED_WITHIN)), COMPARED_WITHIN.as_secs());
    start..now.min(Duration::from_secs((start.as_secs() / month + 1) * month))
}

/// Returns the bytes whose turn comes in that time, which lies within one month.
fn due_for_comparison(size_bytes: u64, time: &Range<Duration>) -> Range<u64> {
    let (units, period) =
        (u128::from(size_bytes.div_ceil(COMPARED_AT_LEAST_BYTES)), COMPARED_WITHIN.as_millis());
    let [from, to] = [time.start, time.end].map(|it| it.as_millis() * units / period);
    let (start, count) = (from % units.max(1), to.saturating_sub(from));
    start as u64 * COMPARED_AT_LEAST_BYTES..(start + count) as u64 * COMPARED_AT_LEAST_BYTES
}

impl Mirror {
    fn time_to_compare(&self, asked_at: Moment) -> Range<Duration> {
        let done_until = self.compared_until.unwrap_or(self.record.fresh_at.unwrap_or(asked_at).clock);
        time_to_compare(done_until, asked_at.clock)
    }
}

impl ControllerState {
    pub(super) fn follow_receiver(&mut self, id: MirrorId) {
        self.watch_for_lost_blocks(id, false);
        let (now, mirror) = (self.cx.now, self.mirror(id));
        match &mirror.record.round {
            Some(Round { copies: Some(_), .. }) => self.end_round_if_over(id),
            // Its state would seem as old as the request, so it is asked for only once the other site is known to answer.
            Some(_) if mirror.silence.is_some() => self.drop_round(id),
            Some(_) => {}
            None if mirror.other.is_none_or(|it| !it.sends())
                || mirror.silence.is_some()
                || mirror.letter.is_some() => {}
            None if now >= mirror.next_round_at || mirror.wish(now) == Some(Wish::Promote) => {
                if self.holds_round_back(id) {
                    return;
                }
                let round = Round {
                    ticket: Ticket(self.cx.rng.random()),
                    asked_at: self.moment_to_store(),
                    copies: None,
                };
                self.change_record(id, |it| it.round = Some(round));
                self.mirror_mut(id).next_round_at = now + self.mirror(id).interval();
                self.write_soon(id);
            }
            None => {}
        }
    }

    pub(super) fn take_offer(&mut self, id: MirrorId, reply: Reply) {
        let (now, mirror) = (self.cx.now, self.mirror_mut(id));
        mirror.asked_there = reply.last_asked;
        let Some(Round { ticket, copies, .. }) = &mirror.record.round else { return };
        let offer = reply.offer.filter(|it| it.ticket == *ticket);
        let identities = offer.iter().flat_map(|it| &it.snapshots).map(|(snapshot, _)| &snapshot.identity);
        let outcome = match copies {
            Some(copies) if copies.identities.iter().eq(identities) => Ok(()),
            _ if !reply.part.sends() => Err(refusal!(MirrorConflict, "the other site has nothing to send")),
            Some(_) => {
                Err(refusal!(MirrorConflict, "the other site has given up the state that was being fetched"))
            }
            None => match (offer, reply.failure) {
                (Some(offer), _) => self.start_copies(id, offer, reply.common),
                _ if reply.is_cutting || reply.last_asked != *ticket => return mirror.next_letter_at = now,
                (None, Some(why)) => {
                    Err(refusal!(MirrorConflict, "the other site has taken no snapshot: {why}"))
                }
                // Another controller leads there now.
                (None, None) => {
                    mirror.next_round_at = now;
                    return self.drop_round(id);
                }
            },
        };
        outcome.unwrap_or_else(|why| self.fail_round(id, why));
    }

    fn start_copies(&mut self, id: MirrorId, offer: Offer, common: Option<Ticket>) -> Result<(), AdminError> {
        let heads = self.all_heads_of(id)?;
        let record = self.mirror(id).record.clone();
        if offer.snapshots.len() != record.members.len() {
            return Err(refusal!(MirrorConflict, "the other site has offered another number of volumes"));
        }
        let sizes = heads.iter().zip(&offer.snapshots).map(|(&head, (it, _))| (head, it.size_bytes));
        self.tenants.check_quota_for_standbys(&self.volumes, sizes)?;
        let start = record.points.iter().find(|it| Some(it.ticket) == common).or(record.newest());
        let shipments = Vec::from_iter(record.members.iter().map(|_| ShipmentId(self.cx.rng.random())));
        let copies = RoundCopies {
            shipments: shipments.clone(),
            identities: offer.snapshots.iter().map(|(snapshot, _)| snapshot.identity).collect(),
            keeps_newest: record.points.last().is_some_and(|it| Some(it.ticket) != common),
        };
        let round = record.round.clone().expect("the offer is for a round");
        let compared = self.mirror(id).time_to_compare(round.asked_at);
        self.change_record(id, |it| it.round = Some(Round { copies: Some(copies), ..round }));
        for (nth, (snapshot, base)) in offer.snapshots.into_iter().enumerate() {
            let order = CopyOrder {
                volume: record.members[nth].volume.expect("every member has its head"),
                remote: record.remote.clone(),
                begin_with: start.and_then(|it| it.snapshots.get(nth).copied()),
                compared: due_for_comparison(snapshot.size_bytes, &compared),
                own_name: name_of_state(offer.ticket),
                hold: Some(MIRROR_HOLD),
                snapshot,
                base,
            };
            self.start_copy(shipments[nth], order)?;
        }
        Ok(())
    }

    fn end_round_if_over(&mut self, id: MirrorId) {
        let Mirror { record, .. } = self.mirror(id);
        let shipments = Vec::from_iter(record.shipments().iter().map(|it| self.shipping.records.get(it)));
        let failure = shipments.iter().find_map(|it| match it {
            Some(shipment) => shipment.end.clone()?.err(),
            None => Some(refusal!(Failed, "one volume's copy has waited too long for the others")),
        });
        let is_lacking = shipments.len() != record.members.len();
        if let Some(why) = failure.or(is_lacking.then(|| refusal!(Failed, "the round lacks a volume's copy")))
        {
            return self.fail_round(id, why);
        }
        let Some(snapshots) = shipments.iter().map(|it| it.as_ref()?.copy_job()?.made).collect() else {
            return;
        };
        let Some(Round { ticket, asked_at, copies: Some(copies) }) = record.round.clone() else { return };
        let compared = self.mirror(id).time_to_compare(asked_at);
        if copies.keeps_newest {
            self.keep_newest_of(id);
        }
        let point = Point { ticket, snapshots, asked_at, is_last: false, is_unsent: false };
        self.change_record(id, |it| (it.points, it.fresh_at) = (vec![point], Some(asked_at)));
        self.drop_round(id);
        let mirror = self.mirror_mut(id);
        (mirror.failure, mirror.compared_until) = (None, Some(compared.end));
        self.watch_for_lost_blocks(id, true);
        // The other site may now let go of the older state.
        self.write_soon(id);
    }

    fn fail_round(&mut self, id: MirrorId, why: AdminError) {
        self.drop_round(id);
        let (now, mirror) = (self.cx.now, self.mirror_mut(id));
        if mirror.failure.replace(why.message.clone()).as_ref() != Some(&why.message) {
            tracing::warn!(mirror = %id, %why, "a round has failed");
        }
        mirror.next_round_at = now + mirror.interval().min(MOST_AFTER_FAILURE);
        if mirror.wish(now).is_some() {
            mirror.refuse_wish(why);
        }
        self.cx.wake();
    }

    pub(super) fn drop_round(&mut self, id: MirrorId) {
        let record @ MirrorRecord { round: Some(_), .. } = &self.mirror(id).record else { return };
        let (shipped, shipments) =
            (Vec::from_iter(self.shipped_bytes_of(record)), record.shipments().to_vec());
        shipments.into_iter().for_each(|it| self.forget_shipment(it));
        self.change_record(id, |it| {
            it.round = None;
            it.members.iter_mut().zip(shipped).for_each(|(member, bytes)| member.shipped_bytes = bytes);
        });
    }

    /// Returns each member's figure, with that of the present round.
    pub(super) fn shipped_bytes_of(&self, record: &MirrorRecord) -> impl Iterator<Item = u64> {
        let job = |nth: usize| self.shipping.records.get(record.shipments().get(nth)?)?.copy_job();
        let members = record.members.iter().enumerate();
        members
            .map(move |(nth, it)| it.shipped_bytes.saturating_add(job(nth).map_or(0, |it| it.shipped_bytes)))
    }
}

#[test]
fn rounds_of_any_length_compare_all_of_a_volume_in_a_month_and_none_compares_much_more_than_its_share() {
    for (units, step) in [(1, 100), (3, 7_001), (1000, 100), (1000, 86_400), (65_536, 100), (65_536, 7_001)] {
        let (mut times, first, month) = (vec![0; units], 1_234_567, COMPARED_WITHIN.as_secs());
        let mut done_until = Duration::from_secs(first);
        for last in (first..first + month).step_by(step) {
            let time = time_to_compare(done_until, Duration::from_secs(last + step as u64));
            let due = due_for_comparison(units as u64 * COMPARED_AT_LEAST_BYTES - 512, &time);
            let due = due.step_by(COMPARED_AT_LEAST_BYTES as usize);
            assert!(due.clone().count() <= 2 * units * step / month as usize + 1, "a round compares {due:?}");
            due.for_each(|it| times[(it / COMPARED_AT_LEAST_BYTES) as usize] += 1);
            done_until = time.end;
        }
        assert!(times.iter().all(|it| (1..=2).contains(it)), "{units} units, every {step} s: {times:?}");
    }
}
