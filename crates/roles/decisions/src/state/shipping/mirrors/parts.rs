//! Creates mirrors, and changes a site's part in one. A mirror's volumes are open only where it is the primary.

use weir_commands::mirrors::{
    ChangeMirror, CreateMirror, MAX_VOLUMES, MirrorChange, MirrorId, Part, Reply, Ticket, Wish, check_group,
    check_rpo,
};
use weir_commands::volumes::ClosedFor;
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, VolumeId};
use weir_wire::{AdminError, refusal};

use super::{Aim, ControllerState, Wanted};
use crate::ownership::Action;
use crate::records::{Closed, Contents, Member, MirrorRecord, VolumeRecord};

impl ControllerState {
    pub fn create_mirror(&mut self, call: CreateMirror) -> Result<(), AdminError> {
        let (gate, CreateMirror { mirror, remote, rpo_seconds, names, founding, .. }) =
            (self.gate_of_shipping()?, call);
        match self.shipping.mirrors.all.get(&mirror).map(|it| it.record.part) {
            Some(Part::Ended) => {
                return Err(refusal!(MirrorConflict, "that request's mirror has been ended"));
            }
            Some(_) => return Ok(()),
            None => {}
        }
        weir_commands::checks::check_names(&names).and(check_group(&names)).and(check_rpo(rpo_seconds))?;
        if founding.volumes.len() != names.len() {
            return Err(refusal!(InvalidRequest, "each standby needs a volume of the other site"));
        }
        self.shipping.remote(&remote)?;
        self.check_can_record(1)?;
        let members = names.into_iter().map(|name| Member { name, volume: None, shipped_bytes: 0 }).collect();
        let record = MirrorRecord {
            remote: Some(remote),
            other_cell: founding.volumes[0].cell,
            founding: Some(founding),
            ..self.new_record(gate, rpo_seconds, members)
        };
        self.add_mirror(mirror, record);
        Ok(())
    }

    pub(super) fn new_record(
        &mut self,
        gate: Gate<11>,
        rpo_seconds: u32,
        members: Vec<Member>,
    ) -> MirrorRecord {
        MirrorRecord {
            gate,
            is_first: false,
            part: Part::Standby,
            rpo_seconds,
            members,
            remote: None,
            other_cell: CellId::default(),
            founding: None,
            points: Vec::new(),
            last_asked: Ticket::default(),
            round: None,
            fresh_at: None,
            since: self.moment_to_store(),
        }
    }

    pub(super) fn add_mirror(&mut self, id: MirrorId, record: MirrorRecord) {
        self.shipping.mirrors.insert(id, record);
        self.mirror_mut(id).progress.1 = self.cx.now;
        self.change_record(id, |_| ());
    }

    /// Whether a mirror that has not ended has a volume with this number of a request.
    pub(in crate::state::shipping) fn awaits_standby(&self, request: u64) -> bool {
        (0..MAX_VOLUMES).any(|nth| {
            let mirror = self.shipping.mirrors.all.get(&MirrorId(request.wrapping_sub(nth as u64)));
            mirror.is_some_and(|it| nth < it.record.members.len() && it.record.part != Part::Ended)
        })
    }

    /// Closes a new volume if a mirror has asked for it, even one that has been given up.
    pub(in crate::state::shipping) fn note_standby(&mut self, volume: &mut VolumeRecord) {
        let found = (0..MAX_VOLUMES).find_map(|nth| {
            let id = MirrorId(volume.request.wrapping_sub(nth as u64));
            let record = &self.shipping.mirrors.all.get(&id)?.record;
            Some((
                id,
                nth,
                record.gate,
                record.members.get(nth)?.volume.is_none() && record.part == Part::Standby,
            ))
        });
        let Some((id, nth, gate, is_awaited)) = found else { return };
        volume.closed = Added::new(gate, Closed { purpose: ClosedFor::Mirror, contents: Contents::Nothing });
        if is_awaited {
            self.change_record(id, |it| it.members[nth].volume = Some(volume.info.id));
            self.shipping.mirrors.of_volumes.insert(volume.info.id, id);
        }
    }

    /// Returns whether the change is whole, but for the fence of a demotion.
    pub fn change_mirror(&mut self, call: &ChangeMirror) -> Result<bool, AdminError> {
        let (id, _) = (call.mirror, self.gate_of_shipping()?);
        let part = self.shipping.mirrors.all.get(&id).map_or(Part::Ended, |it| it.record.part);
        self.drop_broken_states(id);
        let new = match (call.change, part) {
            (MirrorChange::End, Part::Ended) => return Ok(!self.is_pending_at(id)),
            (_, Part::Ended) => {
                return Err(refusal!(NoSuchMirror, "there is no mirror {id}: see `weir mirror list`"));
            }
            (MirrorChange::Wish(wish), _) => return self.ask_for(id, Aim::Part(wish), call.request),
            (MirrorChange::End, _) if part.receives() && self.mirror(id).record.newest().is_some() => {
                return self.ask_for(id, Aim::End, call.request);
            }
            (MirrorChange::End, _) => Part::Ended,
            (MirrorChange::Force, _) => Part::Primary,
            (MirrorChange::Demote, Part::Primary) => Part::Demoted,
            (MirrorChange::Demote, Part::Unsure) => {
                return Err(refusal!(
                    MirrorConflict,
                    "this site may not be the primary: see `weir mirror list`"
                ));
            }
            (MirrorChange::Demote, _) => part,
        };
        self.check_can_become(id, new)?;
        self.mirror_mut(id).wish = None;
        self.set_part(id, new);
        Ok(!self.is_pending_at(id))
    }

    fn ask_for(&mut self, id: MirrorId, aim: Aim, request: u64) -> Result<bool, AdminError> {
        let (now, mirror) = (self.cx.now, self.mirror_mut(id));
        let (part, wanted) = (mirror.record.part, mirror.wish.take().filter(|it| it.request == request));
        let is_granted = wanted.as_ref().is_some_and(|it| it.is_granted) && part == Part::Primary;
        if is_granted || aim == Aim::Part(Wish::FailBack) && part.receives() {
            return Ok(true);
        }
        if let Some(why) = wanted.as_ref().and_then(|it| it.refusal.clone()) {
            return Err(why);
        }
        if self.remotes_for(&self.mirror(id).record).is_empty() {
            let why = "this site cannot ask the other one: name that with `weir remote add`";
            return Err(refusal!(NoSuchRemote, "{why}{}", advice_on_force(aim)));
        }
        self.check_has_mover().map_err(|why| why.reworded(|why| format!("{why}{}", advice_on_force(aim))))?;
        self.mirror_mut(id).wish =
            Some(Wanted { aim, request, asked_at: now, is_granted: false, refusal: None });
        if wanted.is_none() {
            self.write_soon(id);
            self.write_if_due(id);
        }
        Ok(false)
    }

    /// Whether a wish has been neither granted nor refused, or the first try to tell of the end is under way.
    pub fn is_pending_at(&self, id: MirrorId) -> bool {
        self.shipping.mirrors.all.get(&id).is_some_and(|it| match it.aim(self.cx.now) {
            Some(Aim::Part(Wish::Promote)) => true,
            Some(Aim::Part(Wish::FailBack)) => !it.record.part.receives(),
            Some(Aim::End) if it.record.part != Part::Ended => true,
            _ => {
                let can_tell = !self.shipping.movers.is_empty() && !self.remotes_for(&it.record).is_empty();
                it.record.part == Part::Ended && it.other.is_none() && it.silence.is_none() && can_tell
            }
        })
    }

    pub(super) fn refuse_for_silence(&mut self, id: MirrorId, why: AdminError) {
        let mirror = self.mirror_mut(id);
        let Some(aim) = mirror.wish.as_ref().map(|it| it.aim) else { return };
        mirror.refuse_wish(match mirror.record.part {
            Part::Claiming(_) if aim != Aim::End => {
                refusal!(ChangePending, "{why}. The promotion ends by itself if that site has granted it")
            }
            Part::Rejoining => return,
            _ => why.reworded(|why| format!("{why}{}", advice_on_force(aim))),
        });
    }

    /// Ends a standby's mirror, unless it may have lost blocks, or the newest writes may lie at a site that stays closed.
    pub(super) fn end_beside(&mut self, id: MirrorId, other: Part) {
        let why = "the other site takes no writes, and may have some that this standby lacks: promote one of the two first";
        let may_lack_blocks = self.mirror(id).record.newest().is_some() && !self.is_newest_whole(id);
        let check = match other.is_open() {
            true if may_lack_blocks => Err(refusal!(
                MirrorConflict,
                "the standby may have lost blocks: wait until `weir mirror list` shows a lag, and `weir status` no loss{}",
                advice_on_force(Aim::End)
            )),
            true => self.check_can_become(id, Part::Ended),
            false => Err(refusal!(MirrorConflict, "{why}{}", advice_on_force(Aim::End))),
        };
        match check {
            Ok(()) => self.set_part(id, Part::Ended),
            Err(why) => self.mirror_mut(id).refuse_wish(why),
        }
    }

    /// Acts on the reply to the latest letter.
    pub(super) fn settle_part(&mut self, id: MirrorId, reply: &Reply) {
        let (mirror, other) = (self.mirror(id), reply.part);
        let (own, wish, newest) = (mirror.record.part, mirror.wish(self.cx.now), mirror.record.newest());
        let last =
            reply.offer.as_ref().filter(|it| it.is_last && newest.is_some_and(|own| own.ticket == it.ticket));
        // The claim waits for the round that mends a state, or for the word that it needs none.
        let last = last.filter(|_| wish == Some(Wish::Promote) && self.is_newest_whole(id));
        let new = own.answered_by(other, wish, last.map(|it| it.ticket));
        // A claim that is granted must not fail here afterwards.
        let check = match new {
            Part::Claiming(_) => {
                self.check_can_become(id, Part::Primary).and_then(|()| self.check_names_agree(id))
            }
            _ => self.check_can_become(id, new),
        };
        let why = match (wish, new, other) {
            _ if check.is_err() => return check.unwrap_or_else(|why| self.mirror_mut(id).refuse_wish(why)),
            (None, ..) | (Some(Wish::FailBack), Part::Rejoining, _) => None,
            (Some(Wish::Promote), Part::Primary, _) if !other.follows() => {
                let why = "both sites have been the primary, so each may lack writes of the other. Give `weir mirror \
                           failback` at the site that is to follow";
                return self.mirror_mut(id).refuse_wish(refusal!(MirrorConflict, "{why}"));
            }
            (Some(Wish::Promote), Part::Primary | Part::Claiming(_), _)
            | (Some(Wish::Promote), Part::Standby, Part::Demoted) => None,
            (Some(Wish::Promote), _, Part::Primary) => Some("the other site is the primary: demote it first"),
            (Some(Wish::Promote), _, Part::Demoted) => {
                Some("both sites are demoted: give `weir mirror failback` at one")
            }
            (Some(Wish::Promote), ..) => Some("the other site has not handed the volumes over"),
            (Some(Wish::FailBack), ..) => {
                Some("the other site has not been promoted, so there is nothing to follow")
            }
        };
        if let Some((why, wish)) = why.zip(wish) {
            self.mirror_mut(id).refuse_wish(refusal!(
                MirrorConflict,
                "{why}{}",
                advice_on_force(Aim::Part(wish))
            ));
        }
        let is_granted = wish == Some(Wish::Promote) && new == Part::Primary;
        self.mirror_mut(id).wish.iter_mut().for_each(|it| it.is_granted |= is_granted);
        self.set_part(id, new);
    }

    fn check_can_become(&self, id: MirrorId, new: Part) -> Result<(), AdminError> {
        let record = &self.mirror(id).record;
        match (record.part, new) {
            (old, new) if old == new => Ok(()),
            (Part::Primary, Part::Demoted | Part::Rejoining) => {
                self.all_heads_of(id)?.into_iter().try_for_each(|head| self.check_can_close(head))
            }
            (old, Part::Primary) if old.receives() && record.newest().is_none() => Err(refusal!(
                MirrorConflict,
                "the first copy has not arrived, so there is nothing to promote"
            )),
            (old, Part::Primary)
                if old.receives()
                    && self.heads_of_mirror(id).iter().any(|&it| self.volumes[it].record.is_for_guests()) =>
            {
                Err(refusal!(
                    MirrorConflict,
                    "a standby has been open to clients: end the mirror, and make it again"
                ))
            }
            (old, Part::Primary | Part::Ended) if old.receives() => self
                .heads_of_mirror(id)
                .into_iter()
                .try_for_each(|head| self.check_allows(head, Action::Reset)),
            _ => Ok(()),
        }
    }

    /// Call [`Self::check_can_become`] first, unless the volumes stay as they are.
    pub(super) fn set_part(&mut self, id: MirrorId, new: Part) {
        let MirrorRecord { gate, part: old, .. } = self.mirror(id).record;
        if old == new {
            return;
        }
        let volume = self.mirror(id).record.members.first().map(|it| it.name.clone());
        tracing::info!(mirror = %id, volume, ?old, ?new, "a mirror's part changes");
        self.drop_round(id);
        let mut failure = None;
        match new {
            Part::Primary | Part::Ended if old.receives() => failure = self.open_as_newest(id).err(),
            Part::Primary | Part::Ended => {
                self.listed_or_kept_heads_of(id).into_iter().for_each(|it| self.open_volume(it))
            }
            _ if old == Part::Primary => self
                .heads_of_mirror(id)
                .into_iter()
                .for_each(|it| self.close_volume(gate, it, ClosedFor::Mirror)),
            _ => {}
        }
        let now = self.moment_to_store();
        let names = self.present_names_of(id);
        self.change_record(id, |it| {
            it.set_part(new);
            // The other site's names are learnt from its first offer.
            if !old.receives() {
                it.members.iter_mut().zip(names).for_each(|(member, name)| member.name = name);
            }
            match new {
                Part::Yielded(last) => {
                    let later = it.points.iter().rev().take_while(|it| it.ticket != last).count();
                    it.points.truncate(it.points.len() - later);
                }
                Part::Ended => (it.points, it.since) = (Vec::new(), now),
                _ => {}
            }
        });
        if new == Part::Ended {
            self.shipping.mirrors.of_volumes.retain(|_, mirror| *mirror != id);
        }
        let (now, mirror) = (self.cx.now, self.mirror_mut(id));
        (mirror.cut, mirror.failure, mirror.next_round_at, mirror.progress.1) =
            (None, failure.map(|why| why.message), now, now);
        // What it has last said is from before this change.
        mirror.other.take_if(|it| *it != Part::Ended);
        mirror.silence = None;
        self.write_soon(id);
        self.cx.wake();
    }

    /// A round that is half applied is no state that ever existed. Without a whole one, the volumes stay closed.
    fn open_as_newest(&mut self, id: MirrorId) -> Result<(), AdminError> {
        let (record, mut outcome) = (self.mirror(id).record.clone(), Ok(()));
        let Some(newest) = record.newest() else { return Ok(()) };
        for (member, &snapshot) in record.members.iter().zip(&newest.snapshots) {
            let head = self.present_head(member.volume.unwrap_or(VolumeId::NOBODY));
            match head.and_then(|head| self.reset_closed(head, Some(snapshot))) {
                Ok(head) => self.open_volume(head),
                Err(why) => {
                    tracing::error!(volume = member.name, %why, "a standby could not be opened");
                    outcome = Err(why.context(format!("standby '{}' could not be opened", member.name)));
                }
            }
        }
        if newest.is_unsent {
            self.keep_newest_of(id);
        }
        outcome
    }

    /// A volume that has been deleted while it was closed must be open if it is brought back.
    fn listed_or_kept_heads_of(&self, id: MirrorId) -> Vec<VolumeId> {
        self.all_heads_of(id).unwrap_or_else(|_| {
            let all = self.volumes.listed_or_kept_heads().map(|it| &it.record);
            all.filter(|it| self.mirror_of(it.lasting_id()) == Some(id)).map(|it| it.info.id).collect()
        })
    }
}

fn advice_on_force(aim: Aim) -> &'static str {
    match aim {
        Aim::Part(Wish::Promote) => ". With --force this site takes writes all the same",
        Aim::Part(Wish::FailBack) => "",
        Aim::End => {
            ". To go on from the state that has arrived here, give `weir mirror promote --force` before the end"
        }
    }
}
