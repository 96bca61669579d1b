//! Says whether a mirror's states may be relied on. One may have lost blocks, lack a snapshot, or be of other disks than its names say.

use std::time::Duration;

use weir_commands::mirrors::{MirrorId, Reply, Wish};
use weir_commands::snapshots::volume_name_of;
use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::{Member, MirrorRecord, Point};
use crate::state::shipping::soundness::Wholeness;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A survey of lost blocks has answered by then, so a promotion that still waits is waiting for nodes.
const KNOWN_WITHIN: Duration = Duration::from_secs(45);

#[derive(Default)]
pub(super) struct Watch {
    next_look_at: Instant,
    /// Since when a round has been waiting to hear whether its base has lost blocks.
    unknown_since: Option<Instant>,
}

impl ControllerState {
    fn has_snapshot_that_is(&self, point: &Point, wholeness: Wholeness) -> bool {
        point.snapshots.iter().any(|&it| self.wholeness_of(it) == wholeness)
    }

    pub(super) fn is_newest_whole(&self, id: MirrorId) -> bool {
        let newest = self.mirror(id).record.newest();
        newest.is_some_and(|it| it.snapshots.iter().all(|&it| self.wholeness_of(it) == Wholeness::Whole))
    }

    /// A standby that has lost blocks has no lag, and its next round begins at once. That does not build on what is damaged.
    pub(super) fn watch_for_lost_blocks(&mut self, id: MirrorId, is_new_state: bool) {
        let (now, mirror) = (self.cx.now, self.mirror_mut(id));
        let is_due = is_new_state || now >= mirror.watch.next_look_at;
        let Some(fresh_at) = mirror.record.fresh_at.filter(|_| is_due) else { return };
        mirror.watch.next_look_at = now + LOOK_EVERY;
        if self.mirror(id).record.newest().is_some_and(|it| self.has_snapshot_that_is(it, Wholeness::Damaged))
        {
            tracing::warn!(mirror = %id, "a standby has lost blocks, and is fetched again");
            self.change_record(id, |it| (it.fresh_at, it.since) = (None, fresh_at));
            let mirror = self.mirror_mut(id);
            mirror.failure = Some("the standby has lost blocks, and is being fetched again".into());
            mirror.next_round_at = mirror.next_round_at.min(now + LOOK_EVERY);
        }
    }

    /// Whether a round that is due has to wait. Quick rounds would otherwise replace each state before its losses were known.
    pub(super) fn holds_round_back(&mut self, id: MirrorId) -> bool {
        let points = &self.mirror(id).record.points;
        let is_unknown = points.iter().any(|it| self.has_snapshot_that_is(it, Wholeness::Unknown));
        let (now, mirror) = (self.cx.now, self.mirror_mut(id));
        if !is_unknown {
            // The state that has kept a promotion waiting may be the last one, which the next reply says.
            let may_claim =
                mirror.watch.unknown_since.take().is_some() && mirror.wish(now) == Some(Wish::Promote);
            if may_claim {
                self.write_soon(id);
            }
            return may_claim;
        }
        if now - *mirror.watch.unknown_since.get_or_insert(now) > KNOWN_WITHIN {
            let why = "the standby may have lost blocks: see `weir status`";
            mirror.failure = Some(why.into());
            if mirror.wish(now) == Some(Wish::Promote) {
                mirror.refuse_wish(refusal!(
                    MirrorConflict,
                    "{why}. With --force this site takes writes all the same"
                ));
            }
        }
        true
    }

    /// Gives up the states that lack one of their snapshots. A standby leaves the others to the operator, and fetches everything.
    pub(in crate::state::shipping) fn drop_broken_states(&mut self, id: MirrorId) {
        let Some(record) = self.shipping.mirrors.all.get(&id).map(|it| &it.record) else { return };
        let Some(place) = record.points.iter().position(|it| self.is_broken(record, it)) else { return };
        tracing::error!(mirror = %id, "one of a mirror's states lacks a snapshot, and is given up");
        let (gate, receives) = (record.gate, record.part.receives());
        let left = self.change_record(id, |it| {
            if let Some(fresh_at) = it.fresh_at.take_if(|_| receives) {
                it.since = fresh_at;
            }
            std::mem::take(&mut it.points[place].snapshots)
        });
        for snapshot in left {
            if receives && self.volumes.listed_snapshot(snapshot).is_some() {
                self.volumes.hold_for_shipment(&mut self.cx, gate, snapshot, super::MIRROR_HOLD, false);
            }
        }
        self.mirror_mut(id).failure = Some("one of its snapshots is gone, so all is copied again".into());
        self.drop_broken_states(id);
    }

    pub(super) fn is_broken(&self, record: &MirrorRecord, Point { snapshots, .. }: &Point) -> bool {
        let is_its_own = |(member, &snapshot): (&Member, &VolumeId)| {
            let head = member.volume.and_then(|it| self.volumes.lasting(it));
            let both = head.zip(self.volumes.listed_snapshot(snapshot));
            both.is_some_and(|(head, it)| volume_name_of(&it.record.info.name) == head.info.name)
        };
        let is_sound =
            snapshots.len() == record.members.len() && record.members.iter().zip(snapshots).all(is_its_own);
        !snapshots.is_empty() && !is_sound
    }

    pub(super) fn present_names_of(&self, id: MirrorId) -> Vec<String> {
        let name = |it: &Member| it.volume.and_then(|it| self.volumes.name_of(it)).unwrap_or(it.name.clone());
        self.mirror(id).record.members.iter().map(name).collect()
    }

    /// An offer's exports have the names that the other site's volumes have now.
    pub(super) fn note_names_there(&mut self, id: MirrorId, reply: &Reply) {
        let offered = reply.offer.iter().flat_map(|it| &it.snapshots);
        let names = Vec::from_iter(offered.map(|(it, _)| volume_name_of(&it.export).to_owned()));
        let record = &self.mirror(id).record;
        if record.part.receives()
            && names.len() == record.members.len()
            && record.members.iter().map(|it| &it.name).ne(&names)
            && weir_commands::checks::check_names(&names).is_ok()
        {
            self.change_record(id, |it| {
                it.members.iter_mut().zip(names).for_each(|(it, name)| it.name = name)
            });
        }
    }

    /// Fails if a standby has another name than its source, since that name may be another disk's at the other site.
    pub(super) fn check_names_agree(&self, id: MirrorId) -> Result<(), AdminError> {
        let record = &self.mirror(id).record;
        for Member { name: there, volume, .. } in record.members.iter().filter(|_| record.part.receives()) {
            let here = volume.and_then(|it| self.volumes.lasting(it)).map(|it| &it.info.name);
            if let Some(here) = here.filter(|&here| here != there) {
                let why = refusal!(
                    MirrorConflict,
                    "standby '{here}' mirrors the volume that the other site calls '{there}'. Give both the same name with \
                     `weir volume rename --force`, or end the mirror"
                );
                return Err(why.volume(here));
            }
        }
        Ok(())
    }
}
