//! What commands and status are told of mirrors.

use std::time::Duration;

use weir_commands::mirrors::{MemberReport, MirrorId, MirrorReport, MirrorsReport, PER_PAGE, Part};
use weir_wire::{Warning, warning};

use super::{ControllerState, Mirror};
use crate::records::MirrorRecord;
use crate::state::shipping::reports::NO_MOVER;

/// Returns what only an operator can end.
fn deadlock_of(mirror: &Mirror) -> Option<&'static str> {
    Some(match (mirror.record.part, mirror.other) {
        (Part::Primary, Some(Part::Primary)) => {
            "both sites take writes. Stop the guests at one, and give `weir mirror failback` there"
        }
        (Part::Unsure | Part::Demoted, Some(Part::Primary)) => {
            "the other site is the primary now. Give `weir mirror failback`"
        }
        (Part::Unsure, _) => {
            "the metadata has been restored, so the volumes stay closed until the other site says that it is the standby. \
             If it cannot, give `weir mirror promote --force`"
        }
        (Part::Standby, Some(Part::Standby)) => {
            "both sites are standbys. Give `weir mirror promote --force` at one"
        }
        (Part::Demoted, Some(Part::Ended)) => {
            "the other site no longer has this mirror, and may have been written since. `weir mirror end` opens the volumes here"
        }
        (_, Some(Part::Ended)) if mirror.record.remote.is_some() => {
            "the other site no longer has this mirror. Check its remote, or give `weir mirror end`"
        }
        _ => return None,
    })
}

impl ControllerState {
    fn need_of_operator(&self, id: MirrorId) -> Option<String> {
        (deadlock_of(self.mirror(id)).map(Into::into))
            .or(self.check_names_agree(id).err().map(|why| why.message))
    }

    fn lag_or_age(&self, record: &MirrorRecord) -> Duration {
        self.moment().since(record.fresh_at.unwrap_or(record.since))
    }

    pub(super) fn misses_rpo(&self, record: &MirrorRecord) -> bool {
        self.lag_or_age(record) > record.rpo()
    }

    /// Returns the writes a second to the volumes whose standbys are fetching, and have used up half of their RPO.
    pub(in crate::state::shipping) fn late_mirrored_writes(&self) -> f32 {
        let is_late = |Mirror { record, .. }: &Mirror| {
            record.points.len() > 1 && self.lag_or_age(record) > record.rpo() / 2
        };
        let late =
            self.shipping.mirrors.live().filter(|(_, it)| it.record.part == Part::Primary && is_late(it));
        let usages = late
            .flat_map(|(id, _)| self.heads_of_mirror(id))
            .filter_map(|it| self.volumes.usage_of(self.cx.now, it));
        usages.map(|it| it.writes.ops_per_second).sum()
    }

    pub fn list_mirrors(&self, from: MirrorId) -> Vec<MirrorReport> {
        let later = self.shipping.mirrors.all.range(from..).filter(|(_, it)| it.record.part != Part::Ended);
        later.take(PER_PAGE).map(|(&id, _)| self.report_on_mirror(id)).collect()
    }

    fn report_on_mirror(&self, id: MirrorId) -> MirrorReport {
        let Mirror { record, silence, failure, .. } = self.mirror(id);
        let shipments = record.shipments().iter().filter(|it| self.shipping.records.contains_key(it));
        let shipments = Vec::from_iter(shipments.map(|&it| self.report_on_shipment(it)));
        let name_of = |volume| self.volumes.name_of(volume);
        let volumes = record.members.iter().zip(self.shipped_bytes_of(record)).enumerate().map(
            |(nth, (it, shipped_bytes))| {
                let (name, snapshot) = (
                    it.volume.and_then(name_of),
                    record.newest().and_then(|it| name_of(*it.snapshots.get(nth)?)),
                );
                MemberReport {
                    lasting_id: name.as_ref().and(it.volume),
                    name: name.unwrap_or(it.name.clone()),
                    shipped_bytes,
                    snapshot,
                }
            },
        );
        let receives = record.part.receives();
        let trouble = self
            .need_of_operator(id)
            .or(self.all_heads_of(id).err().map(|why| why.message))
            .or((receives && self.shipping.movers.is_empty()).then(|| NO_MOVER.into()))
            .or(silence
                .as_ref()
                .filter(|_| receives || self.misses_rpo(record))
                .map(|why| why.message.clone()))
            .or(shipments.iter().find_map(|it| it.setback.clone()))
            .or(failure.clone());
        MirrorReport {
            id,
            part: record.part,
            remote: record.remote.clone(),
            rpo_seconds: record.rpo_seconds,
            lag_seconds: record
                .fresh_at
                .filter(|_| self.check_names_agree(id).is_ok())
                .map(|_| self.lag_or_age(record).as_millis() as f64 / 1000.0),
            is_overdue: self.misses_rpo(record),
            trouble,
            done_bytes: shipments.iter().map(|it| it.done_bytes).sum(),
            total_bytes: shipments.iter().map(|it| it.total_bytes).sum(),
            volumes: volumes.collect(),
        }
    }

    pub(in crate::state) fn mirrors_report(&self) -> MirrorsReport {
        let each = self.shipping.mirrors.live().map(|(_, Mirror { record, .. })| MirrorsReport {
            mirrors: 1,
            standbys: record.part.receives().into(),
            overdue: self.misses_rpo(record).into(),
            longest_lag_seconds: self.lag_or_age(record).as_secs(),
        });
        each.fold(MirrorsReport::default(), MirrorsReport::plus)
    }

    pub(in crate::state) fn mirror_warnings(&self) -> Vec<Warning> {
        let mut warnings = Vec::new();
        let mut stuck =
            self.shipping.mirrors.live().filter_map(|(id, _)| Some((id, self.need_of_operator(id)?)));
        if let Some((id, why)) = stuck.next() {
            let (name, count) = (self.report_on_mirror(id).volumes.remove(0).name, stuck.count() + 1);
            let warning = warning!(
                MirrorNeedsOperator,
                "The mirror of volume '{name}' needs you: {why}. `weir mirror list` shows those that do, {count} in all."
            );
            warnings.push(warning.volume(&name));
        }
        let mut overdue = self.shipping.mirrors.live().filter(|(_, it)| self.misses_rpo(&it.record));
        if let Some((id, Mirror { record, .. })) = overdue.next() {
            let MirrorReport { trouble, mut volumes, rpo_seconds, .. } = self.report_on_mirror(id);
            let usual = match record.fresh_at {
                _ if !record.part.receives() => "the other site has not fetched its changes",
                Some(_) => "its changes take too long to copy",
                None => "its first copy is under way",
            };
            let (name, seconds) = (volumes.remove(0).name, self.lag_or_age(record).as_secs());
            let warning = warning!(
                MirrorOverdue,
                "The mirror of volume '{name}' is {seconds} s behind, and its RPO is {rpo_seconds} s: {}. `weir mirror list` shows those that are late, {} in all.",
                trouble.as_deref().unwrap_or(usual),
                overdue.count() + 1
            );
            warnings.push(warning.volume(&name));
        }
        warnings
    }
}
