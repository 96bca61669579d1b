//! Gateways' renewals and claims, as far as they reach beyond sessions and volumes.

use weir_core::compat::{Added, Gate};
use weir_core::{ExtentNumber, MetadataVersion, PieceId, Policy, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{
    Claim, ClaimAhead, Claimed, ContinueGrant, Cursor, Grant, GrantPage, LeaseGrant, Notification, PollId,
    Refusal, Renew, Renewal,
};
use weir_wire::types::{ExtentState, Origin};

use super::ControllerState;
use crate::ownership::ClaimDecision;
use crate::records::Writers;

impl ControllerState {
    /// Takes in a renewal as it arrives. The term must be confirmed after this, and before [`Self::renewal`] goes out.
    pub fn renew(&mut self, mut renew: Renew) -> Result<LeaseGrant, Refusal> {
        let id = renew.session;
        self.validate_store_for(id, renew.seen)?;
        // It serves a volume that this store may have another owner for. Nothing was written under that grant.
        if renew.relies_on.get().into_iter().flatten().any(|&version| !self.cell.follows(version)) {
            return Err(Refusal::SessionEnded);
        }
        self.sessions.note_reliances_checked(id);
        let revives = Policy::COPIES.map(|copies| {
            self.sessions.is_surely_not_replaced(
                self.cx.now,
                &self.cell,
                &self.nodes,
                &self.volumes,
                id,
                copies,
            )
        });
        let lease = self.sessions.renew_lease(&mut self.cx, &self.nodes, &renew, revives)?;
        let held = renew.credit.get().copied().flatten();
        self.note_credit_named(id, held);
        self.credits.note_held(id, held);
        // An NVMe host does not use a path whose size is out of date, and the last term may not have got to say that.
        if self.sessions.note_portal(&mut renew) {
            for &volume in renew.in_use.get().into_iter().flatten() {
                if let Some(info) =
                    self.volumes.get(volume).map(|it| &it.record.info).filter(|it| it.revision > 0)
                {
                    self.sessions.tell(&mut self.cx, id, Notification::Altered(info.clone()));
                }
            }
        }
        self.sessions.note_report(self.cx.now, &mut self.counters, &mut self.latencies, &mut renew);
        if let Some(tallies) = renew.tallies.get().filter(|it| self.sessions.take_in_tallies(id, it.serial)) {
            self.add_tallies(&tallies.each);
        }
        if let Some(in_use) = renew.in_use.get() {
            let named = in_use.iter().copied().filter(|&volume| self.volumes.get(volume).is_some()).collect();
            let stand_for_uses = Gate::<11>::open(self.cell.cluster_version()).is_err();
            self.sessions.note_renewed_sightings(&mut self.cx, id, named, stand_for_uses);
        }
        if let Some(nodes) = renew.unreached_nodes.get().filter(|nodes| !nodes.is_empty()) {
            self.nodes.note_unreached(self.cx.now, nodes);
        }
        for &node in renew.late_nodes.get().into_iter().flatten() {
            self.nodes.note_late(self.cx.now, node, id);
        }
        for &(extent, reads) in renew.hot_extents.get().into_iter().flatten() {
            if self.extents.contains_key(&extent) {
                self.repairs.note_hot_extent(self.cx.now, extent, reads);
            }
        }
        for (volume, garbage) in renew.garbage {
            if self.volumes.owner_of(&self.sessions, volume) == Some(id) {
                self.volumes.set_garbage(volume, garbage);
                self.volumes.note_named_by_owner(volume);
            } else if self.volumes.get(volume).is_none_or(|volume| volume.record.info.is_deleted) {
                // A gateway names all that it serves to each new leader, and a failover may have lost this news.
                self.sessions.tell(&mut self.cx, id, Notification::Deleted(volume));
            }
        }
        renew.flash.get().into_iter().flatten().for_each(|&progress| self.note_flash_progress(id, progress));
        for activity in renew.activity {
            if self.volumes.owner_of(&self.sessions, activity.volume) == Some(id) {
                if self.is_validated() {
                    self.volumes.pass_lost_revision(&mut self.cx, activity.volume, activity.revision);
                }
                if self.volumes[activity.volume].record.is_for_guests() {
                    self.slow_volumes.note(activity.volume, &activity.usage);
                }
                self.volumes.note_activity(&mut self.cx, &mut self.sessions, activity);
            }
        }
        for extent in renew.dying {
            if self
                .versions
                .tree()
                .keeper_of(extent)
                .and_then(|keeper| self.volumes.owner_of(&self.sessions, keeper))
                == Some(id)
            {
                self.rewrites.withdraw_from_encoding(&self.extents, extent);
            }
        }
        Ok(lease)
    }

    /// Returns the lease that was `granted` when the renewal arrived, or less if the confirmation has cast doubt on it.
    pub fn confirm_renewal(&mut self, id: SessionId, arrived: Instant, granted: LeaseGrant) -> LeaseGrant {
        self.credits.note_confirmation(self.cx.now, arrived);
        let Some(lease) = self.sessions.note_confirmed(&self.cx, id, arrived) else { return granted };
        let is_in_touch = self.nodes.recording.is_in_touch(arrived);
        let lasts = if is_in_touch { granted.lasts.min(lease.lasts()) } else { Default::default() };
        LeaseGrant { lasts, ..granted }
    }

    /// Whether the gateway is renewing, but the store is too slow to give it back a volume or a credit that it lost now.
    pub(super) fn is_held_up_by_store(&self, id: SessionId) -> bool {
        self.steady_for(id).is_some() && self.credits.is_store_slow(self.cx.now)
    }

    pub fn end_dead_sessions(&mut self, have_hung_up: impl Fn(SessionId) -> bool) {
        self.sessions.end_dead_sessions(&mut self.cx, &mut self.volumes, have_hung_up);
        self.end_credits_of_dying_sessions();
    }

    /// Returns the answer to a renewal that came with `cursor`.
    pub fn renewal(
        &mut self,
        session: SessionId,
        cursor: Option<Cursor>,
        held_credit: Added<10, Option<PieceId>>,
        lease: LeaseGrant,
    ) -> Result<Renewal, Refusal> {
        let space = self.space.summary();
        let provisions = self.provisions_for(session);
        let (notifications, end) =
            self.sessions.next_notifications(session, space, provisions).ok_or(Refusal::SessionEnded)?;
        let next = Cursor { term: self.cx.term_identity, notifications: end, nodes: self.nodes.version() };
        let knows_nodes = cursor.is_some_and(|cursor| (cursor.term, cursor.nodes) == (next.term, next.nodes));
        Ok(Renewal {
            lease,
            cell: self.cell.id(),
            metadata_version: self.cx.metadata_version,
            cursor: next,
            settings: self.space.settings(),
            space,
            nodes: (!knows_nodes).then(|| self.nodes.views(self.cluster_version())),
            recorders: Added::always(self.recording().roster().cloned()),
            credit: held_credit.map(|held| self.credit_news(session, held)),
            notifications,
            gateways: Added::if_switched_on(self.cell.cluster_version(), self.sessions.len() as u32),
        })
    }

    /// A store that has lost the session is stale too, so this comes before asking whether it has ended.
    fn validate_store_for(&mut self, id: SessionId, seen: Option<MetadataVersion>) -> Result<(), Refusal> {
        let name =
            self.sessions.get(&id).map_or("unknown-gateway", |session| &session.record.name).to_owned();
        self.cell.validate_store(&mut self.cx, &name, seen)?;
        self.sessions.note_version_shown(&mut self.cx, id);
        Ok(())
    }

    pub fn claim(&mut self, claim: Claim) -> Result<Claimed, Refusal> {
        let claimed = self.make_claim(claim);
        if let Some((writer, volume)) = claim.writer.zip(self.volumes.get(claim.volume))
            && volume.record.writers.is_writer(writer.fencing_token)
        {
            self.sessions.note_claim(&mut self.cx, &self.volumes, claim.volume, writer);
        }
        claimed
    }

    /// A claim that is made ahead ends nobody's use, since its client may never write.
    fn make_claim(&mut self, claim: Claim) -> Result<Claimed, Refusal> {
        let writers = |state: &Self| Some(state.volumes.get(claim.volume)?.record.writers.clone());
        let before = writers(self);
        let claimed = self.answer_claim(claim);
        let Some((before, after)) = before.zip(writers(self)) else { return claimed };
        // A migration's first write ends the old attachment, which must never write again.
        if after.attachments.holder != before.attachments.holder {
            self.note_former_hosts(claim.volume, &before.attachments);
            self.hide_until_saved([claim.volume]);
        }
        // A new owner writes only to a new extent, which is saved later still.
        if after != before && !matches!(claimed, Ok(Claimed::Granted(_))) {
            self.hold_writes_until_saved(claim.volume);
        }
        match claimed {
            Ok(Claimed::Kept) if self.awaits_former_hosts(&claim) => Ok(Claimed::Wait),
            other => other,
        }
    }

    pub fn begin_poll_for_claim_ahead(&mut self, call: &ClaimAhead) -> Option<PollId> {
        self.volumes.writers_after(&self.cx, &self.sessions, call)?;
        Some(self.volumes.begin_poll_of_users(&mut self.cx, &mut self.sessions, call.volume))
    }

    /// Returns the claim with its outcome, if one was made. It never changes the volume's owner or its epoch.
    pub fn claim_ahead(
        &mut self,
        call: &ClaimAhead,
        poll: PollId,
    ) -> Option<(Claim, Result<Claimed, Refusal>)> {
        let ClaimAhead { session, volume, epoch, writer, seen, .. } = *call;
        let (held, writer) = (Some(epoch), Some(writer));
        let claim = Claim { session, volume, held, writer, seen, claimant: Added::default() };
        self.volumes
            .allow_claim_ahead(&mut self.cx, self.cell.cluster_version(), &self.sessions, call, poll)
            .then(|| (claim, self.make_claim(claim)))
    }

    /// Whether a host whose attachment has ended might read what this claim's connection would write. The other writers of
    /// a shared volume go on, and the detach waits instead.
    fn awaits_former_hosts(&self, claim: &Claim) -> bool {
        let (Some(writer), Some(volume)) = (claim.writer, self.volumes.get(claim.volume)) else {
            return false;
        };
        let is_attached = writer.attachment.is_some_and(|id| volume.record.writers.attachments.has(id));
        is_attached && !volume.record.info.shared && self.volumes.may_have_former_hosts(claim.volume)
    }

    fn answer_claim(&mut self, claim: Claim) -> Result<Claimed, Refusal> {
        self.validate_store_for(claim.session, claim.seen)?;
        if !self.sessions.contains_key(&claim.session) {
            return Err(Refusal::SessionEnded);
        }
        let has_doubtful_token =
            claim.writer.is_some() && self.sessions[&claim.session].may_rely_on_lost_term;
        if !self.is_validated() || has_doubtful_token {
            return Ok(Claimed::Wait);
        }
        if self.volumes.is_in_doubt(claim.volume) {
            return Err(Refusal::in_doubt());
        }
        if self.has_credits_of_a_backup() || self.awaits_former_hosts(&claim) {
            return Ok(Claimed::Wait);
        }
        let new_writers = match self.volumes.decide_claim(&mut self.cx, &mut self.sessions, claim) {
            ClaimDecision::Answer(answer) => return Ok(answer),
            ClaimDecision::Grant(new_writers) => new_writers,
        };
        if self.wait_for_grace_period() {
            return Ok(Claimed::Wait);
        }
        // A grant cannot be held back, so the attachments end first, and a later claim gets the volume.
        if new_writers.as_ref().is_some_and(|new| self.ends_a_right(claim.volume, new)) {
            self.volumes.save_writers(&mut self.cx, claim.volume, new_writers);
            return Ok(Claimed::Wait);
        }
        Ok(Claimed::Granted(self.grant(claim, new_writers)))
    }

    fn ends_a_right(&self, id: VolumeId, new: &Writers) -> bool {
        let mut ended =
            self.volumes[id].record.writers.attachments.all().filter(|it| !new.attachments.has(it.id));
        ended.any(|it| it.is_right_by_itself(self.cx.config.checks_jobs))
    }

    fn grant(&mut self, claim: Claim, new_writers: Option<Writers>) -> Grant {
        let Claim { volume: id, session, claimant, .. } = claim;
        // No checkpoint can refer to these, and nobody knows how much of them was written.
        let unfinished = self.extents.of(id).filter(|(_, extent)| {
            extent.origin == Origin::Cleaner && matches!(extent.state, ExtentState::Open { .. })
        });
        for extent in unfinished.map(|(&extent, _)| extent).collect::<Vec<_>>() {
            self.delete_unused_extent(extent);
        }
        self.drop_outputs_of(id);
        self.abandon_sealing_jobs(id);

        self.volumes.update_default_caps(&mut self.cx, &mut self.sessions, &self.tenants, id);
        let rested = self.volumes.rest_of(self.cx.now, self.began, id);
        self.volumes.set_owner(&mut self.cx, &mut self.sessions, id, session, claimant, new_writers);
        self.versions.forget_readers();
        let key = self.key_for_owner(id);
        let record = &self.volumes[id].record;
        let GrantPage { extents, continues_at } = self.page_of_grant(id, ExtentNumber(0));
        Grant {
            metadata_version: self.cx.metadata_version,
            unsaved_version: Added::default(),
            info: record.info.clone(),
            epoch: record.epoch,
            checkpoint: record.checkpoint.clone(),
            lineage: self.versions.tree()[id].lineage().clone(),
            extents,
            continues_at,
            next_extent: record.next_extent,
            tenure_began: record.tenure.map(|tenure| tenure.began),
            restoration: Default::default(),
            rested: Added::always(rested),
            garbage_weight: Added::if_switched_on(
                self.cell.cluster_version(),
                self.space.garbage_weight(&self.volumes[id]),
            ),
            is_swollen: self.space.mark_if_swollen(id),
            key,
        }
    }

    pub fn continue_grant(&self, call: ContinueGrant) -> Result<GrantPage, Refusal> {
        if !self.cell.follows(call.granted_in) {
            return Err(Refusal::StaleStore);
        }
        self.check_owner(call.volume, call.epoch)?;
        Ok(self.page_of_grant(call.volume, call.from))
    }

    fn page_of_grant(&self, id: VolumeId, from: ExtentNumber) -> GrantPage {
        let (lineage, most) = (self.versions.tree()[id].lineage(), self.cx.config.extents_per_grant_page);
        let log =
            lineage.spans_within(from..ExtentNumber::END).flat_map(|span| self.extents.log_within(span));
        let mut extents = Vec::from_iter(log.take(most + 1).map(|(_, extent)| extent.clone()));
        if extents.len() <= most {
            let cold = lineage.spans().flat_map(|span| self.extents.cold_within(span));
            let left = cold.map(|(id, _)| id).filter(|id| id.number >= from);
            extents.extend(self.extents.lowest_numbered(left, most + 1 - extents.len()));
        }
        let next = extents
            .drain(most.min(extents.len())..)
            .next()
            .map(|next| Added::always((Gate::ALWAYS, next.number)));
        GrantPage { extents, continues_at: next.unwrap_or_default() }
    }
}
