//! The leader's part in mirrors. [`Part`] says which site may write, and `journal/mirrors.md` has the design.
//!
//! [`letters`] has what the two sites tell each other, [`sending`] takes the states that the standby asks for, and [`receiving`]
//! fetches them. [`parts`] has the changes of a site's part, and [`soundness`] says whether a state may be relied on.

mod checks;
mod letters;
mod parts;
mod receiving;
mod reports;
mod sending;
mod soundness;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_commands::holds::MIRROR_HOLD;
use weir_commands::mirrors::{MirrorId, Part, STATE_PREFIX, Ticket, Wish};
use weir_commands::shipments::ShipmentId;
use weir_commands::snapshots::CreateSnapshots;
use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::{AdminError, refusal};

use super::restores::CREATED_WITHIN;
use super::{ControllerState, SAVE_CLOCK_WITHIN, VISITS_PER_TICK};
use crate::ownership::Action;
use crate::records::{Key, MirrorRecord, Moment};

/// A mirror that has ended tries for this long to tell the other site.
const TELLS_OF_END_FOR: Duration = Duration::from_secs(600);
/// A wish lapses if its command has not asked for this long.
const WISH_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Mirrors {
    all: BTreeMap<MirrorId, Mirror>,
    /// By the lasting identifiers of their volumes. Those that have ended are left out.
    of_volumes: BTreeMap<VolumeId, MirrorId>,
    /// These are visited in the next tick, and the others in turn.
    urgent: BTreeSet<MirrorId>,
    next: MirrorId,
}

/// Only the record is durable.
struct Mirror {
    record: MirrorRecord,
    /// The inquiry that carries its latest letter.
    letter: Option<u64>,
    next_letter_at: Instant,
    next_round_at: Instant,
    /// What the other site has last said of its part, and of the last state that it was asked for.
    other: Option<Part>,
    asked_there: Ticket,
    /// Why the last letter has had no reply, or why the last round or cut has failed.
    silence: Option<AdminError>,
    failure: Option<String>,
    /// The bytes that the other site has fetched, and when that figure last changed.
    progress: (u64, Instant),
    cut: Option<sending::Cut>,
    wish: Option<Wanted>,
    may_have_surplus: bool,
    watch: soundness::Watch,
    /// How far the month's comparison has come, by the cell's clock.
    compared_until: Option<Duration>,
}

/// What an operator wants, and needs the other site's word for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Aim {
    Part(Wish),
    /// A standby is to be opened as it is.
    End,
}

struct Wanted {
    aim: Aim,
    request: u64,
    asked_at: Instant,
    /// That this site is the primary does not show that it has every write.
    is_granted: bool,
    refusal: Option<AdminError>,
}

impl Mirror {
    fn wish(&self, now: Instant) -> Option<Wish> {
        if let Some(Aim::Part(wish)) = self.aim(now) { Some(wish) } else { None }
    }

    fn aim(&self, now: Instant) -> Option<Aim> {
        self.wish
            .as_ref()
            .filter(|it| it.refusal.is_none() && !it.is_granted && now - it.asked_at < WISH_LASTS)
            .map(|it| it.aim)
    }

    fn refuse_wish(&mut self, why: AdminError) {
        self.wish.iter_mut().for_each(|it| _ = it.refusal.get_or_insert(why.clone()));
    }

    /// With three rounds in each RPO, it is kept for as long as a round takes at most half of it.
    fn interval(&self) -> Duration {
        self.record.rpo() / 3
    }
}

impl Mirrors {
    pub(super) fn new(records: BTreeMap<MirrorId, MirrorRecord>) -> Self {
        let mut mirrors = Self::default();
        records.into_iter().for_each(|(id, record)| mirrors.insert(id, record));
        mirrors
    }

    fn insert(&mut self, id: MirrorId, mut record: MirrorRecord) {
        if record.members.is_empty() {
            tracing::error!(mirror = %id, "a mirror's record names no volume, so it is ended");
            (record.part, record.points, record.round) = (Part::Ended, Vec::new(), None);
        }
        let volumes = record.members.iter().filter_map(|it| it.volume).filter(|_| record.part != Part::Ended);
        self.of_volumes.extend(volumes.map(|volume| (volume, id)));
        let mirror = Mirror {
            record,
            letter: None,
            next_letter_at: Instant::default(),
            next_round_at: Instant::default(),
            other: None,
            asked_there: Ticket::default(),
            silence: None,
            failure: None,
            progress: Default::default(),
            cut: None,
            wish: None,
            may_have_surplus: true,
            watch: Default::default(),
            compared_until: None,
        };
        self.all.insert(id, mirror);
    }

    fn live(&self) -> impl Iterator<Item = (MirrorId, &Mirror)> {
        self.all.iter().filter(|(_, it)| it.record.part != Part::Ended).map(|(&id, it)| (id, it))
    }
}

impl ControllerState {
    fn mirror(&self, id: MirrorId) -> &Mirror {
        &self.shipping.mirrors.all[&id]
    }

    fn mirror_mut(&mut self, id: MirrorId) -> &mut Mirror {
        self.shipping.mirrors.all.get_mut(&id).expect("the mirror exists")
    }

    fn change_record<T>(&mut self, id: MirrorId, change: impl FnOnce(&mut MirrorRecord) -> T) -> T {
        let mirror = self.shipping.mirrors.all.get_mut(&id).expect("the mirror exists");
        let outcome = change(&mut mirror.record);
        mirror.may_have_surplus = true;
        self.cx.put(Key::Mirror(id), &mirror.record);
        self.shipping.mirrors.urgent.insert(id);
        outcome
    }

    /// The clock is saved, so that no stored moment lies ahead of the next leader's.
    fn moment_to_store(&mut self) -> Moment {
        self.clock.save(&mut self.cx, Duration::ZERO);
        self.moment()
    }

    pub(super) fn moment(&self) -> Moment {
        Moment { clock: self.clock.read(self.cx.now), unix_seconds: self.shipping.unix_seconds }
    }

    pub fn mirror_of(&self, lasting_id: VolumeId) -> Option<MirrorId> {
        self.shipping.mirrors.of_volumes.get(&lasting_id).copied()
    }

    pub(super) fn is_in_round(&self, id: ShipmentId) -> bool {
        self.shipping.mirrors.all.values().any(|it| it.record.shipments().contains(&id))
    }

    pub(super) fn hurry_mirror_of(&mut self, lasting_id: VolumeId) {
        self.shipping.mirrors.urgent.extend(self.mirror_of(lasting_id));
    }

    pub(super) fn count_mirrors_with(&self, remote: &str) -> usize {
        self.shipping.mirrors.live().filter(|(_, it)| it.record.remote.as_deref() == Some(remote)).count()
    }

    /// Returns the heads of those of its volumes that exist.
    pub fn heads_of_mirror(&self, id: MirrorId) -> Vec<VolumeId> {
        let members = self.shipping.mirrors.all.get(&id).into_iter().flat_map(|it| &it.record.members);
        members.filter_map(|it| self.present_head(it.volume?).ok()).collect()
    }

    fn all_heads_of(&self, id: MirrorId) -> Result<Vec<VolumeId>, AdminError> {
        let heads = self.mirror(id).record.members.iter().map(|it| {
            let gone = || {
                refusal!(MirrorConflict, "the mirror lacks its volume '{}': see `weir mirror end`", it.name)
            };
            it.volume.and_then(|volume| self.present_head(volume).ok()).ok_or_else(gone)
        });
        heads.collect()
    }

    pub(super) fn follow_mirrors(&mut self) {
        let Mirrors { all, urgent, next, .. } = &mut self.shipping.mirrors;
        if all.is_empty() {
            return;
        }
        self.clock.save(&mut self.cx, SAVE_CLOCK_WITHIN);
        let mut in_turn = all.range(*next..).map(|(&id, _)| id);
        let mut due = BTreeSet::from_iter(in_turn.by_ref().take(VISITS_PER_TICK));
        *next = in_turn.next().unwrap_or_default();
        due.extend(std::iter::from_fn(|| urgent.pop_first()).take(VISITS_PER_TICK));
        due.into_iter().for_each(|id| self.visit_mirror(id));
    }

    fn visit_mirror(&mut self, id: MirrorId) {
        let Some(Mirror { record, .. }) = self.shipping.mirrors.all.get(&id) else { return };
        let (part, age) = (record.part, self.moment().clock.saturating_sub(record.since.clock));
        self.drop_broken_states(id);
        match part {
            Part::Ended => {}
            _ if age > CREATED_WITHIN && self.has_no_volume_left(id) => self.set_part(id, Part::Ended),
            Part::Primary | Part::Demoted => self.follow_sender(id),
            Part::Rejoining => self.follow_rejoining(id),
            Part::Standby => self.follow_receiver(id),
            Part::Unsure | Part::Claiming(_) | Part::Yielded(_) => {}
        }
        self.delete_surplus_of(id);
        let Mirror { record, other, may_have_surplus, .. } = self.mirror(id);
        let has_told = other.is_some() || self.remotes_for(record).is_empty() || age > TELLS_OF_END_FOR;
        let may_be_creating = record.members.iter().any(|it| it.volume.is_none()) && age <= CREATED_WITHIN;
        if part == Part::Ended && has_told && !may_have_surplus && !may_be_creating {
            self.drop_letter(id);
            self.shipping.mirrors.all.remove(&id);
            self.cx.delete(Key::Mirror(id));
        } else {
            self.write_if_due(id);
        }
    }

    /// A deleted volume counts for as long as it can be brought back.
    fn has_no_volume_left(&self, id: MirrorId) -> bool {
        let is_member = |volume| self.mirror_of(volume) == Some(id);
        self.heads_of_mirror(id).is_empty()
            && !self.volumes.listed_or_kept_heads().any(|it| is_member(it.record.lasting_id()))
    }

    /// Deletes the mirror's snapshots that belong to no state and no round. Each keeps its hold until it can go.
    fn delete_surplus_of(&mut self, id: MirrorId) {
        let Mirror { record, may_have_surplus: true, .. } = self.mirror(id) else { return };
        let made = record.shipments().iter().filter_map(|it| self.shipping.records.get(it)?.copy_job()?.made);
        let needed =
            BTreeSet::from_iter(record.points.iter().flat_map(|it| it.snapshots.clone()).chain(made));
        // After its end, the volume may have got another mirror, which then sees to them.
        let volumes = record.members.iter().filter_map(|it| it.volume);
        let own = volumes.filter(|&it| self.mirror_of(it).is_none_or(|mirror| mirror == id));
        let snapshots = own
            .filter_map(|it| self.volumes.lasting(it))
            .flat_map(|it| self.volumes.snapshots_of(&it.info.name));
        let holds_of = |it: VolumeId| self.volumes[it].record.holds.get().map(|it| &it.0);
        let surplus = snapshots.filter(|it| !needed.contains(it)).filter_map(|it| {
            let holds = holds_of(it).filter(|holds| holds.contains_key(MIRROR_HOLD))?;
            // Whoever holds it gets it. But a clone's move only borrows it, and would delete nothing.
            let is_given =
                holds.values().any(|it| !matches!(it, weir_commands::holds::HoldOwner::Shipment(_)));
            Some((it, is_given, holds.len() > 1))
        });
        let (gate, mut is_any_left) = (record.gate, false);
        for (snapshot, is_given, is_held) in Vec::from_iter(surplus) {
            // One whose readers have been disconnected is unused, but only the step that has done that may delete it.
            let is_free = self
                .check_allows(snapshot, Action::Hold)
                .and_then(|()| self.check_unused(&[snapshot], ""))
                .is_ok();
            if is_given || !is_held && is_free {
                self.volumes.hold_for_shipment(&mut self.cx, gate, snapshot, MIRROR_HOLD, false);
                self.delete_if_free(snapshot);
            } else if is_held || !self.take_from_readers_if_stalled(id, snapshot) {
                is_any_left = true;
            }
        }
        self.mirror_mut(id).may_have_surplus = is_any_left;
    }

    /// Takes the newest state off the mirror's list, and leaves its snapshots to the operator.
    fn keep_newest_of(&mut self, id: MirrorId) {
        let (gate, point) = self.change_record(id, |it| (it.gate, it.points.pop()));
        for snapshot in point.into_iter().flat_map(|it| it.snapshots) {
            self.volumes.hold_for_shipment(&mut self.cx, gate, snapshot, MIRROR_HOLD, false);
        }
    }

    /// Repeat this until it returns the snapshots, which are then held.
    fn go_on_cutting_for(
        &mut self,
        id: MirrorId,
        call: &CreateSnapshots,
    ) -> Result<Option<Vec<VolumeId>>, AdminError> {
        let (gate, snapshots) = (self.mirror(id).record.gate, self.go_on_cutting(call)?);
        for &snapshot in snapshots.iter().flatten() {
            self.volumes.hold_for_shipment(&mut self.cx, gate, snapshot, MIRROR_HOLD, true);
        }
        Ok(snapshots)
    }
}

fn name_of_state(ticket: Ticket) -> String {
    format!("{STATE_PREFIX}{:016x}", ticket.0)
}
