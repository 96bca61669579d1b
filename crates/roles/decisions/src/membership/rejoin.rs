//! Turns a node away that has not the disks on record, until an operator lets it rejoin with those that it has.
//!
//! Such a node is silent to the rest of the cell. So it answers nobody, saves nothing, and gets no data that a late
//! mount would hide.

use std::time::Duration;

use weir_commands::recovery::RejoinNode;
use weir_core::compat::Gate;
use weir_core::{DiskId, NodeId};
use weir_host::Instant;
use weir_wire::control::rejoin::{CannotRejoin, Leave, RecordedDisks, WhichDisks};
use weir_wire::control::{Heartbeat, Refusal};
use weir_wire::types::disk::DiskReport;
use weir_wire::{AdminError, refusal};

use super::last_copies::GivenUp;
use super::{Membership, Node};
use crate::extents::Extents;

/// A process that has not called for this long is taken to have ended, and any leave to rejoin with it.
const APPLICATION_LASTS: Duration = Duration::from_secs(10);
const MAX_REASON_CHARS: usize = 1024;

/// A process that has a node's name, and not its disks.
#[derive(Clone)]
pub struct Applicant {
    disks: DiskId,
    called_at: Instant,
    leave: Option<Leave>,
    /// When it last gave its leave back, and why.
    failure: Option<(Instant, String)>,
}

/// How far a command to rejoin has come.
pub enum Rejoining {
    /// The node has not called since the command was given.
    Unheard,
    /// It has leave to join with other disks, and has yet to.
    Allowed,
    /// It is a member. These of its disks are out of service, and are to be replaced by what is at their paths.
    Joined(NodeId, Vec<DiskReport>),
}

impl Node {
    fn applicant(&self, now: Instant) -> Option<&Applicant> {
        self.applicant.as_ref().filter(|it| now - it.called_at < APPLICATION_LASTS)
    }

    pub fn runs_without_its_disks(&self, now: Instant) -> bool {
        self.applicant(now).is_some() && !self.record.forgotten
    }

    /// Returns its leave to rejoin with these disks.
    fn apply_with(&mut self, now: Instant, disks: DiskId) -> Option<Leave> {
        let known = self.applicant(now).filter(|it| it.disks == disks);
        let (leave, failure) = known.map(|it| (it.leave, it.failure.clone())).unwrap_or_default();
        self.applicant = Some(Applicant { disks, called_at: now, leave, failure });
        leave
    }
}

impl Membership {
    pub fn which_disks(&mut self, now: Instant, call: &WhichDisks) -> Option<RecordedDisks> {
        let id = self.named(&call.name).ok().filter(|&id| !self[id].record.forgotten)?;
        let address = &self[id].record.profile.address;
        let leave = if self[id].answers(now) && *address != call.address {
            self.note_refusal(now, &call.name, same_name_as(address));
            None
        } else {
            self.node_mut(id).apply_with(now, call.found)
        };
        let (identity, list) = (self[id].record.disk, self[id].record.disk_list.get());
        let paths =
            list.iter().flat_map(|list| &list.disks).map(|disk| (disk.path.clone(), disk.tier)).collect();
        Some(RecordedDisks { identity, paths, list_changes: list.map(|list| list.changes), leave })
    }

    pub fn note_failed_rejoin(&mut self, now: Instant, call: CannotRejoin) {
        if let Ok(id) = self.named(&call.name)
            && let Some(applicant) = &mut self.node_mut(id).applicant
            && (applicant.disks, applicant.leave) == (call.found, Some(call.leave))
        {
            applicant.leave = None;
            applicant.failure = Some((now, call.why.chars().take(MAX_REASON_CHARS).collect()));
        }
    }

    /// Fails unless the heartbeat comes from the disks on record, or an operator has given those up.
    pub fn admit_disks(&mut self, now: Instant, beat: &Heartbeat) -> Result<(), Refusal> {
        let Ok(id) = self.named(&beat.profile.name) else { return Ok(()) };
        let node = self.node_mut(id);
        let record = &node.record;
        let are_its_own = beat.disk == record.disk
            && record
                .disk_list
                .get()
                .is_none_or(|list| list.allows(&beat.disks) || beat.incarnation == record.incarnation)
            && !record.has_other_file_in_use(beat);
        if !are_its_own {
            if !record.forgotten && node.apply_with(now, beat.disk).is_none() {
                return Err(Refusal::OtherDisks(Gate::ALWAYS));
            }
            node.record.forget_doubts();
            node.record.disk_list = Default::default();
        }
        node.applicant = None;
        Ok(())
    }

    /// Takes the next step of a command that was `given` at that time. Only what the node has said since then counts,
    /// since it may have been restarted just before.
    pub fn rejoin(
        &mut self,
        now: Instant,
        extents: &Extents,
        call: &RejoinNode,
        given: Instant,
    ) -> Result<Rejoining, AdminError> {
        let (name, id) = (&call.name, self.named(&call.name)?);
        let check = |given_up| match call.even_with_last_copies {
            true => Ok(()),
            false => {
                self.check_can_give_up(now, extents, id, given_up, &format!("the disks that {name} lacks"))
            }
        };
        let node = &self[id];
        if let Some(applicant) = node.applicant.clone().filter(|it| it.called_at > given) {
            if let Some((_, why)) = applicant.failure.as_ref().filter(|(at, _)| *at > given) {
                return Err(refusal!(DiskRefused, "{name} has no disk to rejoin with: {why}").node(name));
            }
            check(GivenUp::AllDisks)?;
            self.node_mut(id).applicant =
                Some(Applicant { leave: Some(Leave { overwrite: call.overwrite }), ..applicant });
            Ok(Rejoining::Allowed)
        } else if node.disks.reported_at > Some(given) {
            check(GivenUp::LackedDisks)?;
            let lost = node.disks.reports.iter().filter(|disk| disk.state.is_lost());
            Ok(Rejoining::Joined(id, lost.cloned().collect()))
        } else {
            match self.refused.get(name).filter(|(at, _)| *at > given && !node.answers(now)) {
                Some((_, why)) => Err(refusal!(DiskRefused, "{name} is turned away: {why}").node(name)),
                None => Ok(Rejoining::Unheard),
            }
        }
    }
}

pub(super) fn same_name_as(address: &str) -> String {
    format!("the node at {address} is running under the same name: stop one of them")
}
