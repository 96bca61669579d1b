//! Giving a volume to a gateway, and deciding which client connections may still write to it.

use std::time::Duration;

use weir_core::compat::Added;
use weir_core::{Epoch, FencingToken, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{
    AskForHandOver, Claim, Claimed, LookedUp, Lookup, Notification, Refusal, Release, Standing,
};
use weir_wire::types::writers::{Attachment, WriteRefusal};

use super::fences::FORMER_OWNERS;
use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::{Tenure, VolumeRecord, Writers};

/// A released volume is kept this long for the writer that asked for it, or readers could take it back for ever.
const KEPT_FOR_WRITER: Duration = Duration::from_secs(1);
/// Linux connects again after 10 s by default.
const TARGET_AWAITED_FOR: Duration = Duration::from_secs(15);
/// Its write follows its Connect far sooner.
const SOURCE_HELD_FOR: Duration = Duration::from_secs(2);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

pub enum ClaimDecision {
    Answer(Claimed),
    /// The volume may be granted, with these writers if they change, as soon as the store is trusted enough.
    Grant(Option<Writers>),
}

impl Volumes {
    /// Finds a volume for a new connection, and issues its fencing token. The term must be confirmed before the token
    /// goes out, because a later term may have issued higher ones.
    pub fn lookup(&mut self, cx: &Context, sessions: &Sessions, call: &Lookup) -> Option<LookedUp> {
        if call.tenant.is_some() && self.is_changing_tenant(&call.name) {
            return None;
        }
        let record = self.named(&call.name).map(|volume| &volume.record);
        let is_going =
            |record: &VolumeRecord| record.is_marked_for_deletion || self.is_being_vacated(record.info.id);
        let record = record.filter(|record| call.finds(&record.info) && !is_going(record))?;
        let (info, attachments) = (record.info.clone(), record.writers.attachments.clone());
        let has_owner = self.owner_of(sessions, info.id).is_some();
        let standing = match has_owner && (info.shared || record.writers.may_have_writer()) {
            true => Standing::MayBeWrittenIn(record.epoch),
            false => Standing::NoWriterBefore(Epoch(record.epoch.0 + 1)),
        };
        let (standing, is_closed) = (Added::always(standing), record.closed.map(drop));
        self.note_lookup(info.id);
        let volume = self.volume_mut(info.id);
        (volume.looked_up_at, volume.unused_since) = (Some(cx.now), None);
        let (is_name_checked, fencing_token) = (Added::default(), self.issue_fencing_token(cx));
        Some(LookedUp {
            info,
            attachments,
            standing,
            is_name_checked,
            is_closed,
            fencing_token,
            unsaved_version: Added::default(),
            anchor: Added::default(),
        })
    }

    pub(super) fn issue_fencing_token(&mut self, cx: &Context) -> FencingToken {
        let fencing_token = self.next_fencing_token(cx);
        self.fencing_tokens += 1;
        fencing_token
    }

    /// No token lies in the next term's range. The term is over long before the last one could be given twice.
    pub(super) fn next_fencing_token(&self, cx: &Context) -> FencingToken {
        // A term that the store has lost may have had this number, and answers to its polls may be on their way.
        let skipped = cx.term_identity.0 % (1 << 30);
        FencingToken((cx.term.0 << 32) + (skipped + self.fencing_tokens + 1).min(u32::MAX.into()))
    }

    pub fn has_used_up_fencing_tokens(&self, cx: &Context) -> bool {
        self.fencing_tokens > cx.config.fencing_tokens_per_term.into()
    }

    #[cfg(test)]
    pub fn skip_fencing_tokens(&mut self, count: u64) {
        self.fencing_tokens += count;
    }

    pub fn owner_of(&self, sessions: &Sessions, volume: VolumeId) -> Option<SessionId> {
        self.all.get(&volume)?.record.owner.filter(|owner| sessions.contains_key(owner))
    }

    pub fn live_owner_of(&self, now: Instant, sessions: &Sessions, volume: VolumeId) -> Option<SessionId> {
        self.owner_of(sessions, volume).filter(|owner| !sessions[owner].lease.has_run_out(now))
    }

    pub fn check_owner(
        &self,
        sessions: &Sessions,
        volume: VolumeId,
        epoch: Epoch,
    ) -> Result<SessionId, Refusal> {
        self.owner_of(sessions, volume)
            .filter(|_| self[volume].record.epoch == epoch)
            .ok_or(Refusal::NotOwner)
    }

    /// This is like [`Self::check_owner`], but also fails for the owner of a snapshot, or of a volume that is in doubt.
    pub fn check_writer(&self, sessions: &Sessions, volume: VolumeId, epoch: Epoch) -> Result<(), Refusal> {
        self.check_owner(sessions, volume, epoch)?;
        match self[volume].record.info.is_snapshot {
            true => Err(Refusal::Invalid(format!("snapshot {volume} cannot be written"))),
            false if self.is_in_doubt(volume) => Err(Refusal::NotOwner),
            false => Ok(()),
        }
    }

    /// The claim's session must exist. This may ask the present owner to hand over, or end its expired session.
    pub fn decide_claim(&mut self, cx: &mut Context, sessions: &mut Sessions, claim: Claim) -> ClaimDecision {
        let Claim { session, volume: id, held, .. } = claim;

        let Some(volume) = self.all.get(&id) else { return ClaimDecision::Answer(Claimed::NoSuchVolume) };
        // A deleted volume that is still kept has no clients, and is owned only so that it can be sealed and cleaned.
        let is_asked = || [volume.adopter, self.owner_of(sessions, id)].contains(&Some(session));
        if volume.record.purged_at.is_some() && (claim.writer.is_some() || !is_asked()) {
            return ClaimDecision::Answer(Claimed::NoSuchVolume);
        }
        let VolumeRecord { epoch, ref writers, ref info, .. } = volume.record;
        let writer =
            claim.writer.filter(|writer| !info.is_snapshot && (!info.shared || writer.attachment.is_some()));
        if volume.record.closed.get().is_some() && claim.writer.is_some_and(|it| it.attachment.is_none()) {
            return ClaimDecision::Answer(Claimed::Refused(WriteRefusal::Superseded));
        }
        let needs_ownership = writer.is_some() && !info.shared;
        let (gateway, next_fencing_token) = (&sessions[&session].record.name, self.next_fencing_token(cx));
        let target = writers
            .attachments
            .successors
            .iter()
            .find(|it| writer.is_some_and(|own| own.attachment == Some(it.id)));
        let take_over = |writer| writers.taken_over_by(writer, gateway, next_fencing_token);
        let new_writers = match writer.map(take_over).transpose() {
            Ok(new_writers) => new_writers.filter(|new_writers| new_writers != writers),
            Err(refusal) => {
                if target.is_some_and(Attachment::serves_nvme) {
                    self.volume_mut(id).target_refused_at = Some(cx.now);
                }
                return ClaimDecision::Answer(Claimed::Refused(refusal));
            }
        };
        // A source that kept writing would otherwise outdate each new connection of the target before that had repeated its write.
        if writer.is_some()
            && target.is_none()
            && !writers.attachments.successors.is_empty()
            && let Some((refused_at, opened_at)) = volume.target_refused_at.zip(volume.looked_up_at)
            && (refused_at..refused_at + TARGET_AWAITED_FOR).contains(&opened_at)
            && cx.now - opened_at < SOURCE_HELD_FOR
        {
            return ClaimDecision::Answer(Claimed::Wait);
        }
        let is_kept_for_another = volume.wanted.is_some_and(|(by, until)| by != session && cx.now < until);

        if let Some(owner) = self.owner_of(sessions, id).filter(|&owner| owner != session) {
            sessions.hurry(cx, owner);
        }
        match self.owner_of(sessions, id) {
            Some(owner) if owner == session && held == Some(epoch) => {
                self.save_writers(cx, id, new_writers);
                return ClaimDecision::Answer(Claimed::Kept);
            }
            Some(owner) if owner == session => {}
            Some(owner) if sessions[&owner].lease.has_run_out(cx.now) => {
                sessions.end_session(cx, self, owner)
            }
            Some(owner) if sessions[&owner].reported_dead_at.is_some() => {
                return ClaimDecision::Answer(Claimed::Wait);
            }
            Some(owner) if needs_ownership => {
                self.volume_mut(id).wanted = Some((session, cx.now + KEPT_FOR_WRITER));
                self.ask_for_hand_over(cx, sessions, id, owner);
                return ClaimDecision::Answer(Claimed::Wait);
            }
            // Only a client would make use of its owner's address.
            Some(_) if info.is_deleted => return ClaimDecision::Answer(Claimed::NoSuchVolume),
            Some(owner) => {
                self.save_writers(cx, id, new_writers);
                return ClaimDecision::Answer(Claimed::Elsewhere {
                    address: sessions[&owner].record.address.clone(),
                    epoch,
                });
            }
            None if is_kept_for_another => return ClaimDecision::Answer(Claimed::Wait),
            None => {}
        }
        ClaimDecision::Grant(new_writers)
    }

    pub fn save_writers(&mut self, cx: &mut Context, id: VolumeId, new_writers: Option<Writers>) {
        if let Some(writers) = new_writers {
            self.volume_mut(id).record.writers = writers;
            self.save_volume(cx, id);
        }
    }

    pub fn pass_on_hand_over(&mut self, cx: &mut Context, sessions: &mut Sessions, call: AskForHandOver) {
        if let Ok(owner) = self.check_owner(sessions, call.volume, call.epoch) {
            self.ask_for_hand_over(cx, sessions, call.volume, owner);
        }
    }

    pub fn release(&mut self, cx: &mut Context, sessions: &mut Sessions, Release { volume, epoch }: Release) {
        let Ok(owner) = self.check_owner(sessions, volume, epoch) else { return };
        sessions.all.entry(owner).and_modify(|session| _ = session.volumes.remove(&volume));
        let record = &mut self.volume_mut(volume).record;
        (record.owner, record.must_release) = (None, record.must_release.and(Some(FORMER_OWNERS)));
        self.save_volume(cx, volume);
        self.put_up_for_adoption(volume, cx.now);
        cx.wake();
    }

    pub(super) fn ask_for_hand_over(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: VolumeId,
        owner: SessionId,
    ) {
        let volume = self.volume_mut(id);
        if cx.now >= volume.ask_again {
            volume.ask_again = cx.now + ASK_AGAIN_AFTER;
            let epoch = volume.record.epoch;
            sessions.tell(cx, owner, Notification::HandOver(id, epoch));
        }
    }

    /// Makes the session the volume's owner, in a new epoch.
    pub fn set_owner(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: VolumeId,
        session: SessionId,
        claimant: Added<9, u64>,
        new_writers: Option<Writers>,
    ) {
        sessions.all.entry(session).and_modify(|session| _ = session.volumes.insert(id));
        let volume = self.volume_mut(id);
        (volume.wanted, volume.may_have_been_released) = (None, false);
        volume.is_recovering_log |= volume.kept.open_extents > 0;
        volume.ask_again = cx.now;
        volume.granted_at = Some(cx.now);
        volume.inherited_below = volume.record.next_extent;
        let record = &mut volume.record;
        record.epoch.0 += 1;
        let present = record.tenure.get().copied().filter(|_| record.owner == Some(session));
        record.tenure = claimant.map(|claimant| {
            present
                .filter(|tenure| tenure.claimant == claimant)
                .unwrap_or(Tenure { claimant, began: record.epoch })
        });
        // A history that the store has lost may have given the next epochs to gateways whose calls are still on their way.
        // The term's nonce is random, so this misses those. Nothing was written in them, so the tenure covers them.
        if std::mem::take(&mut volume.may_have_lost_epochs) {
            record.epoch.0 += cx.metadata_version.term_nonce.0 % (1 << 24);
        }
        // A gateway that has not heard of this grant goes on under its last, with extents and credit for the old policy.
        record.has_new_policy &= record.owner.replace(session) == Some(session);
        if let Some(writers) = new_writers {
            record.writers = writers;
        }
        record.committed = None;
        self.save_volume(cx, id);
    }
}
