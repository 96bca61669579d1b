//! Giving a volume to a gateway, and deciding which client connections may still write to it.

use std::time::Duration;

use weir_core::{Epoch, FencingToken, SessionId, VolumeId};
use weir_wire::control::{
    Claim, Claimed, ExtentState, Grant, LookedUp, Lookup, Notification, Origin, Refusal, Release,
};

use super::Writers;
use crate::records::VolumeRecord;
use crate::state::ControllerState;

/// A released volume is kept this long for the writer that asked for it, or readers could take it back for ever.
const KEPT_FOR_WRITER: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

impl ControllerState {
    /// The term must be confirmed before the fencing token goes out, or a later one may have given higher fencing tokens.
    pub fn lookup(&mut self, call: &Lookup) -> Option<LookedUp> {
        let record = self.volumes.named(&call.name).map(|volume| &volume.record);
        let record = record.filter(|record| call.finds(&record.info) && !record.is_marked_for_deletion)?;
        let (info, attachments) = (record.info.clone(), record.writers.attachments.clone());
        self.note_lookup(info.id);
        Some(LookedUp { info, attachments, fencing_token: self.issue_fencing_token() })
    }

    pub(super) fn issue_fencing_token(&mut self) -> FencingToken {
        self.volumes.fencing_tokens += 1;
        FencingToken((self.term.0 << 32) + self.volumes.fencing_tokens)
    }

    pub fn owner_of(&self, volume: VolumeId) -> Option<SessionId> {
        self.volumes.all.get(&volume)?.record.owner.filter(|owner| self.sessions.contains_key(owner))
    }

    pub fn live_owner_of(&self, volume: VolumeId) -> Option<SessionId> {
        self.owner_of(volume).filter(|owner| !self.sessions[owner].lease.has_run_out(self.now))
    }

    pub fn check_owner(&self, volume: VolumeId, epoch: Epoch) -> Result<SessionId, Refusal> {
        self.owner_of(volume).filter(|_| self.volumes[volume].record.epoch == epoch).ok_or(Refusal::NotOwner)
    }

    /// As [`Self::check_owner`], for what the owner of a snapshot must never do.
    pub fn check_writer(&self, volume: VolumeId, epoch: Epoch) -> Result<(), Refusal> {
        self.check_owner(volume, epoch)?;
        match self.volumes[volume].record.info.is_snapshot {
            true => Err(Refusal::Invalid(format!("snapshot {volume} cannot be written"))),
            false => Ok(()),
        }
    }

    pub fn claim(&mut self, claim: Claim) -> Result<Claimed, Refusal> {
        let Claim { session, volume: id, held, .. } = claim;
        self.validate_store_for(session, claim.seen)?;
        if !self.sessions.contains_key(&session) {
            return Err(Refusal::SessionEnded);
        }
        if self.stale_store().is_some() {
            return Ok(Claimed::Wait);
        }
        let Some(volume) = self.volumes.all.get(&id) else { return Ok(Claimed::NoSuchVolume) };
        // A deleted volume that is still kept has no clients, and is owned only for its upkeep.
        let is_asked = || [volume.adopter, self.owner_of(id)].contains(&Some(session));
        if volume.record.purged_at.is_some() && (claim.writer.is_some() || !is_asked()) {
            return Ok(Claimed::NoSuchVolume);
        }
        let VolumeRecord { epoch, ref writers, ref info, .. } = volume.record;
        let writer = claim.writer.filter(|_| !info.shared && !info.is_snapshot);
        let take_over = |writer| writers.taken_over_by(writer, &self.sessions[&session].record.name);
        let new_writers = match writer.map(take_over).transpose() {
            Ok(new_writers) => new_writers.filter(|new_writers| new_writers != writers),
            Err(refusal) => return Ok(Claimed::Refused(refusal)),
        };
        let is_kept_for_another = volume.wanted.is_some_and(|(by, until)| by != session && self.now < until);

        match self.owner_of(id) {
            Some(owner) if owner == session && held == Some(epoch) => {
                if let Some(writers) = new_writers {
                    self.volumes[id].record.writers = writers;
                    self.save_volume(id);
                }
                return Ok(Claimed::Kept);
            }
            Some(owner) if owner == session => {}
            Some(owner) if self.sessions[&owner].lease.has_run_out(self.now) => self.end_session(owner),
            Some(owner) if self.sessions[&owner].reported_dead_at.is_some() => return Ok(Claimed::Wait),
            Some(owner) if writer.is_some() => {
                self.volumes[id].wanted = Some((session, self.now + KEPT_FOR_WRITER));
                self.ask_for_hand_over(id, owner);
                return Ok(Claimed::Wait);
            }
            Some(owner) => {
                return Ok(Claimed::Elsewhere {
                    address: self.sessions[&owner].record.address.clone(),
                    epoch,
                });
            }
            None if is_kept_for_another => return Ok(Claimed::Wait),
            None => {}
        }
        let copies = self.volumes[id].record.info.policy.copies();
        if self.wait_for_grace_period() || !self.has_heard_enough_nodes(copies) {
            return Ok(Claimed::Wait);
        }
        Ok(Claimed::Granted(self.grant(id, session, new_writers)))
    }

    pub fn release(&mut self, Release { volume, epoch }: Release) {
        let Ok(owner) = self.check_owner(volume, epoch) else { return };
        self.sessions.entry(owner).and_modify(|session| _ = session.volumes.remove(&volume));
        self.volumes[volume].record.owner = None;
        self.volumes[volume].record.must_release = None;
        self.save_volume(volume);
        self.volumes.put_up_for_adoption(volume, self.now);
        self.wake = true;
    }

    pub(super) fn ask_for_hand_over(&mut self, id: VolumeId, owner: SessionId) {
        let volume = &mut self.volumes[id];
        if self.now >= volume.ask_again {
            volume.ask_again = self.now + ASK_AGAIN_AFTER;
            let epoch = volume.record.epoch;
            self.tell(owner, Notification::HandOver(id, epoch));
        }
    }

    fn grant(&mut self, id: VolumeId, session: SessionId, new_writers: Option<Writers>) -> Grant {
        // No checkpoint can refer to these, and nobody knows how much of them was written.
        let unfinished = self.extents.of(id).filter(|(_, extent)| {
            extent.origin == Origin::Cleaner && matches!(extent.state, ExtentState::Open { .. })
        });
        for extent in unfinished.map(|(&extent, _)| extent).collect::<Vec<_>>() {
            for node in self.extents.all[&extent].layout.nodes() {
                self.nodes[node].inventory.expect_leak(self.now);
            }
            self.delete_extent(extent);
        }

        self.sessions.entry(session).and_modify(|session| _ = session.volumes.insert(id));
        let volume = &mut self.volumes[id];
        volume.wanted = None;
        volume.is_recovering_log |= volume.kept.open_extents > 0;
        volume.ask_again = self.now;
        let record = &mut volume.record;
        record.epoch.0 += 1;
        record.owner = Some(session);
        record.has_new_policy = false;
        if let Some(writers) = new_writers {
            record.writers = writers;
        }
        record.committed = None;
        self.versions.forget_readers();
        let lineage = self.versions.tree()[id].lineage();
        let extents = lineage.spans().flat_map(|span| self.extents.within(span));
        let grant = Grant {
            metadata_version: self.metadata_version,
            info: record.info.clone(),
            epoch: record.epoch,
            checkpoint: record.checkpoint.clone(),
            lineage: lineage.clone(),
            extents: extents.map(|(_, extent)| extent.clone()).collect(),
            next_extent: record.next_extent,
        };
        self.save_volume(id);
        grant
    }
}
