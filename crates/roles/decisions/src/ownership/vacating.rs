//! Rids volumes and snapshots of all their clients before they are deleted by force.
//!
//! Recorders keep a gateway's lease going without any controller, so one that had missed the deletion would serve on. The
//! clients go first, since a volume that is no longer listed counts as deleted. The next leader
//! [keeps the volumes as they were](super::begun_deletions), and begins again when the call is repeated.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::control::PollId;
use weir_wire::types::VolumeInfo;
use weir_wire::{AdminError, refusal};

use super::canvass::Canvass;
use super::evictions::OVERDUE_AFTER;
use super::{Sessions, Volumes};
use crate::context::Context;

/// If the deletion has not been asked for again within this time, the volumes may be opened once more.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(3);

pub struct Vacating {
    volumes: BTreeSet<VolumeId>,
    pub(super) canvass: Canvass,
    had_gateways: bool,
    began: Instant,
    wanted_at: Instant,
}

impl Volumes {
    /// Begins or goes on to vacate the volumes, which must exist. No lookup finds them meanwhile.
    pub fn vacate(&mut self, cx: &mut Context, sessions: &mut Sessions, ids: &[VolumeId]) {
        let mut volumes = BTreeSet::from_iter(ids.iter().copied());
        for begun in &mut self.vacatings {
            if volumes.extract_if(.., |id| begun.volumes.contains(id)).count() > 0 {
                begun.wanted_at = cx.now;
            }
        }
        if volumes.is_empty() {
            return;
        }
        volumes.iter().for_each(|&id| self.record_begun_deletion(cx, id));
        let poll = PollId(self.issue_fencing_token(cx).0);
        // A gateway turns away every client of a deleted volume. The revision stays, so a later lookup overrides this.
        let as_deleted = |&id: &VolumeId| VolumeInfo { is_deleted: true, ..self[id].record.info.clone() };
        let serving = volumes.iter().flat_map(|&id| self.sessions_serving(sessions, id));
        let canvass = Canvass::new(poll, volumes.iter().map(as_deleted).collect(), None, serving);
        let had_gateways = !canvass.is_complete();
        self.vacatings.push(Vacating { volumes, canvass, had_gateways, began: cx.now, wanted_at: cx.now });
        self.pursue_vacatings(cx, sessions);
    }

    pub fn pursue_vacatings(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let mut all = std::mem::take(&mut self.vacatings);
        let is_listed = |&id: &VolumeId| self.get(id).is_some_and(|volume| volume.record.is_listed);
        all.retain(|it| cx.now - it.wanted_at < GIVEN_UP_AFTER && it.volumes.iter().any(is_listed));
        all.iter_mut().for_each(|it| it.canvass.press(cx, sessions, self));
        self.vacatings = all;
    }

    /// Call this when the volume has been deleted, since it may be brought back at once.
    pub(super) fn forget_vacating(&mut self, id: VolumeId) {
        self.vacatings.iter_mut().for_each(|it| _ = it.volumes.remove(&id));
        self.begun_deletions.inherited.remove(&id);
    }

    /// Lets the volumes be opened again, and returns whether clients of theirs may have been disconnected.
    pub fn call_off_vacating(&mut self, ids: &[VolumeId]) -> bool {
        let had_gateways = ids.iter().filter_map(|&id| self.vacating_of(id)).any(|it| it.had_gateways);
        ids.iter().for_each(|&id| self.forget_vacating(id));
        had_gateways
    }

    fn vacating_of(&self, id: VolumeId) -> Option<&Vacating> {
        self.vacatings.iter().find(|it| it.volumes.contains(&id))
    }

    pub(super) fn is_being_vacated(&self, id: VolumeId) -> bool {
        self.vacating_of(id).is_some() && self.get(id).is_some()
    }

    /// Whether this term or the last has begun to disconnect the volume's clients for its deletion.
    pub(super) fn awaits_forced_deletion(&self, id: VolumeId) -> bool {
        self.begun_deletions.inherited.contains(&id) && self.get(id).is_some() || self.is_being_vacated(id)
    }

    pub fn is_vacated(&self, id: VolumeId) -> bool {
        self.vacating_of(id).is_some_and(|it| it.canvass.is_complete())
    }

    /// Fails if a gateway has taken longer than its death would explain.
    pub fn check_vacating(&self, now: Instant, sessions: &Sessions, id: VolumeId) -> Result<(), AdminError> {
        let overdue = self.vacating_of(id).filter(|it| now - it.began > OVERDUE_AFTER);
        let silent =
            overdue.and_then(|it| it.canvass.unconfirmed().find_map(|session| sessions.get(&session)));
        let Some(gateway) = silent.map(|session| &session.record.name) else { return Ok(()) };
        let info = &self[id].record.info;
        let why = refusal!(
            GatewaySilent,
            "{} can be deleted only when {gateway} has confirmed that it has disconnected its clients, or has been stopped",
            info.title()
        );
        Err(why.volume(&info.name).gateway(gateway))
    }
}
