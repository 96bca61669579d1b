//! The fence that ends every right to write: no write that was begun under that right lands once the fence is complete.
//!
//! An owner does not ask the controller about each write. So it is made to release the volume, or its lease is waited out.
//! The network may still hold what it has sent, unless it has sealed its log. Each extent that it has left open must therefore
//! be fenced on all of its nodes, or be sealed by the next owner, who can do without a silent one.
//!
//! The volume's record says that a fence is owed, so the next leader finishes it. A volume that is no longer listed counts as
//! deleted, so a deletion has its fence first. `weir_model::fences` has these rules.

use std::collections::BTreeMap;

use weir_core::{ExtentId, ExtentNumber, Incarnation, Piece, PieceId, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::node::{Fence, NodeError};
use weir_wire::types::{ExtentState, Origin};
use weir_wire::{AdminError, refusal};

use super::evictions::OVERDUE_AFTER;
use super::{Sessions, Volumes};
use crate::context::{Context, NodeCommand};
use crate::extents::Extents;
use crate::membership::Membership;

/// This stands for the owners that have gone. No session has the number.
pub(super) const FORMER_OWNERS: SessionId = SessionId(0);

/// How far the fence of each copy has come, for as long as its extent is open.
pub(super) type FencedCopies = BTreeMap<(ExtentId, PieceId), Progress>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    Asked,
    /// The copy takes no append while its disk has failed, but the disk may come back.
    DiskFailed,
    AskedAfterFailure,
    Done,
}

impl Volumes {
    /// Whether no write can land that was begun before the last demand for a fence, as far as this store knows.
    pub fn is_fenced(&self, id: VolumeId) -> bool {
        self.get(id).is_none_or(|volume| volume.record.must_release.is_none())
    }

    /// Demands the fence that goes before a deletion, unless the volume has had no client since the last. It must have none now.
    pub fn demand_fence_for_deletion(&mut self, cx: &mut Context, sessions: &Sessions, id: VolumeId) {
        if self[id].unused_since.is_none() {
            self.volume_mut(id).unused_since = Some(cx.now);
            self.demand_release(cx, sessions, id);
        }
    }

    /// Returns the name of a gateway or a node for which that fence is waiting. A log that has lost too many of its copies
    /// can never be sealed, and its volume must still be deleted. So forgotten nodes and failed disks are not waited for.
    pub fn awaited_for_deletion(
        &self,
        sessions: &Sessions,
        extents: &Extents,
        nodes: &Membership,
        id: VolumeId,
    ) -> Option<String> {
        if let Some(owner) = self.owner_to_stop(sessions, id) {
            return Some(sessions[&owner].record.name.clone());
        }
        let mut copies = self.unfenced_copies(sessions, extents, id).filter(|_| !self.is_fenced(id));
        let awaited = copies.find(|&(extent, piece, _)| {
            let (node, progress) = (&nodes[piece.node].record, self.fenced_copies.get(&(extent, piece.id)));
            !node.forgotten && progress.is_none_or(|&it| it == Progress::Asked)
        });
        awaited.map(|(_, piece, _)| nodes[piece.node].name().into())
    }

    /// Fails if the `awaited` has held a deletion up for longer than a gateway's death would explain.
    pub fn check_fence_for_deletion(
        &self,
        now: Instant,
        id: VolumeId,
        awaited: &str,
    ) -> Result<(), AdminError> {
        if self[id].unused_since.is_none_or(|since| now - since <= OVERDUE_AFTER) {
            return Ok(());
        }
        let info = &self[id].record.info;
        let why = refusal!(
            Busy,
            "a write may still land in {}, since {awaited} does not answer. It can be deleted once that is back or \
             has been forgotten, or now with --purge",
            info.title()
        );
        Err(why.volume(&info.name))
    }

    /// Demands a fence, which ends the present owner's epoch.
    pub fn demand_release(&mut self, cx: &mut Context, sessions: &Sessions, id: VolumeId) {
        let former = (self[id].kept.open_extents > 0).then_some(FORMER_OWNERS);
        self.set_must_release(cx, id, self.owner_of(sessions, id).or(former));
    }

    /// Demands a fence of only what former owners have sent.
    pub fn demand_fence_of_former_owners(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        extents: &Extents,
        id: VolumeId,
    ) {
        if self.is_fenced(id) && self.unfenced_copies(sessions, extents, id).next().is_some() {
            self.set_must_release(cx, id, Some(FORMER_OWNERS));
        }
    }

    /// Call this as a term begins, once it knows the extents. It cannot tell who has opened them.
    pub fn resume_fences(&mut self) {
        self.all.values_mut().for_each(|volume| volume.inherited_below = volume.record.next_extent);
    }

    fn set_must_release(&mut self, cx: &mut Context, id: VolumeId, session: Option<SessionId>) {
        if std::mem::replace(&mut self.volume_mut(id).record.must_release, session) != session {
            self.fencing.insert(id);
            self.save_volume(cx, id);
            cx.wake();
        }
    }

    pub fn owner_to_stop(&self, sessions: &Sessions, id: VolumeId) -> Option<SessionId> {
        self.owner_of(sessions, id).filter(|&owner| self[id].record.must_release == Some(owner))
    }

    /// Returns the copies that might still take an append of a former owner.
    fn unfenced_copies<'a>(
        &'a self,
        sessions: &Sessions,
        extents: &'a Extents,
        id: VolumeId,
    ) -> impl Iterator<Item = (ExtentId, Piece, Incarnation)> + use<'a> {
        // Nobody may touch a volume that is in doubt.
        let end = match (self.get(id).filter(|it| !it.record.is_in_doubt()), self.owner_of(sessions, id)) {
            (None, _) => ExtentNumber(0),
            (Some(volume), Some(_)) => volume.inherited_below,
            (Some(_), None) => ExtentNumber::END,
        };
        let numbered = |number| ExtentId { volume: id, number };
        let copies = extents.open().range(numbered(ExtentNumber(0))..numbered(end)).flat_map(|&id| {
            let extent = &extents[&id];
            let incarnations = match &extent.state {
                ExtentState::Open { incarnations, .. } if extent.origin == Origin::Log => &incarnations[..],
                _ => &[],
            };
            extent
                .layout
                .pieces()
                .iter()
                .zip(incarnations)
                .map(move |(&piece, &incarnation)| (id, piece, incarnation))
        });
        copies.filter(|(extent, piece, _)| {
            self.fenced_copies.get(&(*extent, piece.id)) != Some(&Progress::Done)
        })
    }

    /// Notifications and calls can be lost, so this returns the volumes whose fences must be enforced again.
    pub fn review_fences(&mut self, extents: &Extents) -> Vec<VolumeId> {
        self.fenced_copies.retain(|(extent, _), _| extents.open().contains(extent));
        let owed = Vec::from_iter(self.fencing.iter().copied().filter(|&id| !self.is_fenced(id)));
        self.fencing = owed.iter().copied().collect();
        owed
    }

    /// Asks the owner to release the volume, if it must, or ends its session.
    pub fn stop_owner(&mut self, cx: &mut Context, sessions: &mut Sessions, id: VolumeId) {
        let Some(owner) = self.owner_to_stop(sessions, id) else { return };
        sessions.hurry(cx, owner);
        // Until the session has ended, a renewal could revive its lease.
        match sessions[&owner].lease.has_run_out(cx.now) {
            true => sessions.end_session(cx, self, owner),
            false => self.ask_for_hand_over(cx, sessions, id, owner),
        }
    }

    /// Has the nodes fence what is left open, once the owner has stopped.
    pub fn fence_log(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        extents: &Extents,
        nodes: &Membership,
        id: VolumeId,
    ) {
        if self.is_fenced(id) || self.owner_to_stop(sessions, id).is_some() {
            return;
        }
        for (extent, piece, incarnation) in Vec::from_iter(self.unfenced_copies(sessions, extents, id)) {
            let progress = match self.fenced_copies.get(&(extent, piece.id)) {
                _ if !nodes[piece.node].answers(cx.now) => continue,
                None => Progress::Asked,
                Some(Progress::DiskFailed) => Progress::AskedAfterFailure,
                Some(_) => continue,
            };
            self.fenced_copies.insert((extent, piece.id), progress);
            let call = Fence { piece: piece.id, incarnation, restoration: Default::default() };
            cx.send(piece.node, NodeCommand::FenceFormerOwner { extent, call });
        }
        self.complete_fence(cx, sessions, extents, nodes, id);
    }

    pub fn note_fenced_copy(
        &mut self,
        extent: ExtentId,
        piece: PieceId,
        answer: Option<Result<(), NodeError>>,
    ) {
        match answer {
            Some(Ok(_)) => self.fenced_copies.insert((extent, piece), Progress::Done),
            Some(Err(NodeError::DiskFailed)) => {
                self.fenced_copies.insert((extent, piece), Progress::DiskFailed)
            }
            Some(Err(_)) | None => self.fenced_copies.remove(&(extent, piece)),
        };
    }

    /// Completes the fence, unless it has something left to wait for.
    pub fn complete_fence(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        extents: &Extents,
        nodes: &Membership,
        id: VolumeId,
    ) {
        if !self.is_fenced(id)
            && self.owner_to_stop(sessions, id).is_none()
            && self
                .unfenced_copies(sessions, extents, id)
                .all(|(_, piece, _)| nodes[piece.node].record.forgotten)
        {
            self.set_must_release(cx, id, None);
        }
    }
}
