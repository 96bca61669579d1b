//! Takes the states that a standby asks for. The other site can make this one hold two of them, or four while it reads older ones, and do nothing else to it.

use std::time::Duration;

use weir_commands::holds::MIRROR_HOLD;
use weir_commands::mirrors::{
    DescribeForMirror, Described, Description, Founding, Letter, MirrorId, Offer, Part, Reply, Ticket,
    check_group, check_rpo,
};
use weir_commands::settings::Settings;
use weir_commands::snapshots::CreateSnapshots;
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_wire::{AdminError, refusal};

use super::{ControllerState, Mirror, name_of_state};
use crate::ownership::Action;
use crate::records::{Member, MirrorRecord, Moment, Point};
use crate::state::shipping::time_in_name;

/// A standby that has fetched nothing for this long gets nowhere.
const STALLED_AFTER: Duration = Duration::from_secs(60);
/// A primary's volumes are not cut again for this long, since each cut holds their writes for a moment.
const BETWEEN_CUTS: Duration = Duration::from_secs(1);

/// A state that has been asked for.
pub(super) struct Cut {
    asked_at: Moment,
    call: Option<CreateSnapshots>,
}

impl ControllerState {
    pub fn describe_for_mirror(&self, call: &DescribeForMirror) -> Result<Description, AdminError> {
        self.gate_of_shipping()?;
        let volumes = call.names.iter().map(|name| {
            let record = &self.volumes[self.volumes.find(name)?].record;
            self.check_can_mirror(call.mirror, record.info.id)?;
            Ok(Described {
                lasting_id: record.lasting_id(),
                size_bytes: record.info.size_bytes,
                policy: record.info.policy,
                shared: record.info.shared,
                compresses: record.info.stays_uncompressed.get().is_none(),
                tenant: record.info.tenant.clone(),
                settings: Settings::of(&record.info).unless_usual(self.cell.cluster_version()),
            })
        });
        Ok(Description {
            store: self.cx.metadata_version.store,
            volumes: volumes.collect::<Result<_, AdminError>>()?,
        })
    }

    fn check_can_mirror(&self, id: MirrorId, head: VolumeId) -> Result<(), AdminError> {
        let is_own = self.mirror_of(self.volumes[head].record.lasting_id()) == Some(id);
        if is_own { Ok(()) } else { self.check_allows(head, Action::Mirror) }
    }

    pub(super) fn join_mirror(
        &mut self,
        gate: Gate<11>,
        letter: &Letter,
        founding: &Founding,
    ) -> Result<(), AdminError> {
        check_group(&founding.volumes).and(check_rpo(letter.rpo_seconds))?;
        if founding.store != self.cx.metadata_version.store || letter.is_from_first {
            return Err(refusal!(NoSuchMirror, "it is another cluster than the one that had the volumes"));
        }
        self.check_can_record(1)?;
        let members = founding.volumes.iter().enumerate().map(|(nth, &volume)| {
            let head = self.present_head(volume)?;
            self.check_can_mirror(letter.mirror, head)?;
            let record = &self.volumes[head].record;
            if founding.tenants.get(nth) != Some(&record.info.tenant) {
                return Err(refusal!(
                    MirrorConflict,
                    "volume '{}' has got another tenant: make the mirror again",
                    record.info.name
                ));
            }
            Ok(Member { name: record.info.name.clone(), volume: Some(record.lasting_id()), shipped_bytes: 0 })
        });
        let members = members.collect::<Result<Vec<_>, AdminError>>()?;
        let record = MirrorRecord {
            is_first: true,
            part: Part::Primary,
            other_cell: letter.cell,
            ..self.new_record(gate, letter.rpo_seconds, members)
        };
        tracing::info!(mirror = %letter.mirror, volume = record.members[0].name, "another site has begun a mirror");
        self.add_mirror(letter.mirror, record);
        Ok(())
    }

    pub(super) fn serve_letter(&mut self, id: MirrorId, letter: &Letter) -> Reply {
        let record = &self.mirror(id).record;
        let common = record.points.iter().rfind(|it| letter.has.contains(&it.ticket)).map(|it| it.ticket);
        if record.part.sends() && letter.part.receives() {
            self.note_fetched(id, letter, common);
            let last_asked = self.mirror(id).record.last_asked;
            if let Some(ask) = letter.ask.filter(|it| it.after == last_asked && it.ticket != last_asked) {
                self.begin_cut(id, ask.ticket, common);
            }
        }
        let Mirror { record, cut, failure, .. } = self.mirror(id);
        Reply {
            part: record.part,
            last_asked: record.last_asked,
            is_cutting: cut.is_some(),
            failure: failure.clone().filter(|_| record.part.sends()),
            common,
            offer: record
                .points
                .last()
                .filter(|_| record.part.sends())
                .and_then(|it| self.offer(record, it, common)),
        }
    }

    fn offer(&self, record: &MirrorRecord, point: &Point, common: Option<Ticket>) -> Option<Offer> {
        let base =
            record.points.iter().find(|it| Some(it.ticket) == common).map_or(&[][..], |it| &it.snapshots);
        let original = |snapshots: &[VolumeId], nth: usize| self.original(*snapshots.get(nth)?);
        let snapshots = (0..record.members.len())
            .map(|nth| Some((original(&point.snapshots, nth)?, original(base, nth))));
        Some(Offer {
            ticket: point.ticket,
            is_last: point.is_last,
            snapshots: snapshots.collect::<Option<_>>()?,
        })
    }

    /// The letter may be an old one, so it frees only the states before the one that it names.
    fn note_fetched(&mut self, id: MirrorId, letter: &Letter, common: Option<Ticket>) {
        let (now, mirror) = (self.cx.now, self.mirror_mut(id));
        if mirror.progress.0 != letter.shipped_bytes {
            mirror.progress = (letter.shipped_bytes, now);
        }
        let Some(place) = mirror.record.points.iter().position(|it| Some(it.ticket) == common) else {
            return;
        };
        let fresh_at = Some(mirror.record.points[place].asked_at);
        if place > 0 || mirror.record.fresh_at != fresh_at {
            mirror.progress.1 = now;
            self.change_record(id, |it| (it.fresh_at, _) = (fresh_at, it.points.drain(..place)));
        }
    }

    fn begin_cut(&mut self, id: MirrorId, ticket: Ticket, common: Option<Ticket>) {
        let asked_at = self.moment_to_store();
        self.change_record(id, |it| {
            it.last_asked = ticket;
            it.points.retain(|it| Some(it.ticket) == common);
        });
        self.mirror_mut(id).cut = Some(Cut { asked_at, call: None });
        self.delete_surplus_of(id);
        self.follow_sender(id);
    }

    pub fn is_cutting_for(&self, id: MirrorId) -> bool {
        self.shipping.mirrors.all.get(&id).is_some_and(|it| it.cut.is_some())
    }

    pub(super) fn follow_sender(&mut self, id: MirrorId) {
        self.give_up_if_stalled(id);
        let Mirror { record, cut: Some(_), .. } = self.mirror(id) else { return };
        let (ticket, is_last) = (record.last_asked, record.part == Part::Demoted);
        if let Some(point) = self.cut_state(id, ticket, &name_of_state(ticket)) {
            self.change_record(id, |it| it.points.push(Point { is_last, ..point }));
        }
    }

    pub(super) fn follow_rejoining(&mut self, id: MirrorId) {
        if self.mirror(id).cut.is_none() {
            self.mirror_mut(id).cut = Some(Cut { asked_at: self.moment_to_store(), call: None });
        }
        let name = format!("unsent-{}", time_in_name(self.shipping.unix_seconds));
        let ticket = Ticket(rand::Rng::random(&mut self.cx.rng));
        if let Some(point) = self.cut_state(id, ticket, &name) {
            let since = point.asked_at;
            // Without a volume that has lost its map this is no state, and the others' snapshots are left to the operator.
            let (gate, members) = (self.mirror(id).record.gate, self.mirror(id).record.members.len());
            let is_whole = point.snapshots.len() == members;
            for &snapshot in point.snapshots.iter().filter(|_| !is_whole) {
                self.volumes.hold_for_shipment(&mut self.cx, gate, snapshot, MIRROR_HOLD, false);
            }
            self.change_record(id, |it| {
                it.points.extend(is_whole.then_some(Point { is_unsent: true, ..point }));
                it.members.iter_mut().for_each(|it| it.shipped_bytes = 0);
                (it.fresh_at, it.since) = (None, since);
            });
            self.set_part(id, Part::Standby);
        }
    }

    /// Goes on with the cut that has been asked for, and returns its state once that has been listed.
    fn cut_state(&mut self, id: MirrorId, ticket: Ticket, name: &str) -> Option<Point> {
        let mut cut = self.mirror_mut(id).cut.take()?;
        let outcome = self.try_to_cut(id, &mut cut, name).transpose();
        let (now, mirror) = (self.cx.now, self.mirror_mut(id));
        let Some(outcome) = outcome else {
            mirror.cut = Some(cut);
            self.shipping.mirrors.urgent.insert(id);
            return None;
        };
        mirror.next_round_at = now + BETWEEN_CUTS;
        mirror.failure = outcome.as_ref().err().map(|why| why.message.clone());
        outcome.as_ref().err().inspect(|&why| mirror.refuse_wish(why.clone().in_part()));
        self.cx.wake();
        Some(Point {
            ticket,
            snapshots: outcome.ok()?,
            asked_at: cut.asked_at,
            is_last: false,
            is_unsent: false,
        })
    }

    fn try_to_cut(
        &mut self,
        id: MirrorId,
        cut: &mut Cut,
        name: &str,
    ) -> Result<Option<Vec<VolumeId>>, AdminError> {
        if cut.call.is_none() {
            let (mut heads, mirror) = (self.all_heads_of(id)?, self.mirror(id));
            heads.retain(|&it| mirror.record.part != Part::Rejoining || !self.has_lost_its_map(it));
            if heads.is_empty() {
                return Ok(Some(Vec::new()));
            }
            let is_primary = mirror.record.part == Part::Primary;
            if self.cx.now < mirror.next_round_at
                || !is_primary && !heads.iter().all(|&it| self.is_fenced(it))
            {
                return Ok(None);
            }
            if is_primary && mirror.may_have_surplus && self.count_held_for(heads[0]) > 2 {
                return Err(refusal!(VolumeInUse, "the mirror's older snapshots are still being read"));
            }
            cut.call = Some(self.call_to_cut(&heads, name, self.shipping.unix_seconds));
        }
        self.go_on_cutting_for(id, cut.call.as_ref().expect("it has been set"))
    }

    fn count_held_for(&self, head: VolumeId) -> usize {
        let holds = self
            .volumes
            .snapshots_of(&self.volumes[head].record.info.name)
            .filter_map(|it| self.volumes[it].record.holds.get());
        holds.filter(|it| it.0.contains_key(MIRROR_HOLD)).count()
    }

    /// A snapshot turns overwrites into new blocks, so a mirror that gets nowhere must not keep one while room runs out.
    fn must_give_room_back(&self, id: MirrorId) -> bool {
        let mirror = self.mirror(id);
        mirror.record.part == Part::Primary
            && self.cx.now - mirror.progress.1.max(self.began) > STALLED_AFTER
            && self.misses_rpo(&mirror.record)
            && self.space.is_about_to_refuse(&self.volumes)
    }

    /// A mover that hangs is still a client of what it was reading. Returns whether the snapshot has been deleted.
    pub(super) fn take_from_readers_if_stalled(&mut self, id: MirrorId, snapshot: VolumeId) -> bool {
        if !self.must_give_room_back(id) || self.check_store().is_err() {
            return false;
        }
        self.volumes.vacate(&mut self.cx, &mut self.sessions, &[snapshot]);
        if !self.volumes.is_vacated(snapshot) {
            self.shipping.mirrors.urgent.insert(id);
            return false;
        }
        let gate = self.mirror(id).record.gate;
        self.volumes.hold_for_shipment(&mut self.cx, gate, snapshot, MIRROR_HOLD, false);
        self.delete_snapshots(&[snapshot]).is_ok()
    }

    /// The next round then reads everything.
    fn give_up_if_stalled(&mut self, id: MirrorId) {
        if self.must_give_room_back(id) && self.mirror(id).record.newest().is_some() {
            tracing::warn!(mirror = %id, "giving up the snapshots of a mirror that gets nowhere, since the cell needs their room");
            self.change_record(id, |it| it.points.iter_mut().for_each(|it| it.snapshots.clear()));
        }
    }
}
