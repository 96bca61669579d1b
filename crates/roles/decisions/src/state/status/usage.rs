//! What each volume and tenant has asked for in this term, and the space that it takes. None of it is stored.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_commands::health_report::{UsageReport, Use, VolumeUse};
use weir_core::{Epoch, VolumeId};
use weir_host::Instant;
use weir_wire::types::usage::{REFUSAL_SHOWN_FOR, Tally};
use weir_wire::{Subject, Warning, warning};

use super::warnings::list;
use crate::state::ControllerState;

/// An owner reports its successes up to a second after the refusals that followed them.
const SUCCESS_REPORTED_WITHIN: Duration = Duration::from_secs(2);
const SWEEP_EVERY: Duration = Duration::from_secs(60);
/// An owner that has let go reports its last requests with its next renewal.
const LAST_REPORT_WITHIN: Duration = Duration::from_millis(500);

/// Whose a volume was until it was deleted, rolled back or given away. Its last requests are reported only after that.
struct FormerTenant {
    name: Option<String>,
    until: Instant,
    /// A new tenant is served only in a later epoch, except from a snapshot.
    last_epoch: Option<Epoch>,
}

#[derive(Default)]
pub struct Ledger {
    former_tenants: FxHashMap<VolumeId, FormerTenant>,
    by_volume: FxHashMap<VolumeId, Tally>,
    /// These have snapshots' reads too, and do not fall when a volume is deleted or given away.
    by_tenant: BTreeMap<String, Tally>,
    /// Until when each volume's last refused write is shown, unless one has succeeded since.
    shown_until: BTreeMap<VolumeId, Instant>,
    /// When each volume's last successful write was reported.
    written_at: FxHashMap<VolumeId, Instant>,
    next_sweep: Instant,
}

impl Ledger {
    /// Returns whether status is to name the volume.
    fn note_refusal(&mut self, now: Instant, id: VolumeId, age: Duration) -> bool {
        let has_written =
            self.written_at.get(&id).is_some_and(|&at| now - at + SUCCESS_REPORTED_WITHIN < age);
        let counts = age < REFUSAL_SHOWN_FOR && !has_written;
        if counts {
            let until = self.shown_until.entry(id).or_default();
            *until = (*until).max(now + (REFUSAL_SHOWN_FOR - age));
        }
        counts
    }

    fn note_write(&mut self, now: Instant, id: VolumeId) {
        self.written_at.insert(id, now);
        if self
            .shown_until
            .get(&id)
            .is_some_and(|&until| until + SUCCESS_REPORTED_WITHIN < now + REFUSAL_SHOWN_FOR)
        {
            self.shown_until.remove(&id);
        }
    }
}

impl ControllerState {
    /// Call this just before the version loses its record or its tenant.
    pub(in crate::state) fn note_former_tenant(&mut self, id: VolumeId) {
        let record = &self.volumes[id].record;
        let last_epoch = (!record.info.is_snapshot).then_some(record.epoch);
        let former = FormerTenant { name: record.info.tenant.clone(), until: self.cx.now, last_epoch };
        self.ledger.former_tenants.insert(id, former);
        self.sweep_ledger();
    }

    fn sweep_ledger(&mut self) {
        let (now, ledger, volumes) = (self.cx.now, &mut self.ledger, &self.volumes);
        if now >= ledger.next_sweep {
            ledger.next_sweep = now + SWEEP_EVERY;
            ledger.by_volume.retain(|&id, _| volumes.get(id).is_some());
            ledger.former_tenants.retain(|_, former| now - former.until < SWEEP_EVERY);
            ledger.shown_until.retain(|_, &mut until| now < until);
            ledger.written_at.retain(|_, &mut at| now - at < REFUSAL_SHOWN_FOR);
        }
    }

    pub(in crate::state) fn add_tallies(&mut self, tallies: &[(VolumeId, Tally)]) {
        self.sweep_ledger();
        let (now, ledger) = (self.cx.now, &mut self.ledger);
        for (id, tally) in tallies {
            let record = self.volumes.get(*id).map(|volume| &volume.record);
            let former = ledger.former_tenants.get(id).filter(|former| {
                now - former.until < LAST_REPORT_WITHIN
                    || record.is_none_or(|it| Some(it.epoch) == former.last_epoch)
            });
            let Some(tenant) = former.map(|it| &it.name).or(record.map(|it| &it.info.tenant)) else {
                continue;
            };
            ledger.by_volume.entry(*id).or_default().add(tally);
            if let Some(tenant) = tenant {
                ledger.by_tenant.entry(tenant.clone()).or_default().add(tally);
            }
            if tally.refused_writes > 0 {
                ledger.note_refusal(now, *id, Duration::ZERO);
            } else if tally.writes.requests > 0 {
                ledger.note_write(now, *id);
            }
        }
    }

    /// Returns the volumes that the gateway should go on recalling. A store that is not validated may lack some.
    pub fn recall_refusals(&mut self, ages: &[(VolumeId, Duration)]) -> Vec<VolumeId> {
        let counts = |&&(id, age): &&(VolumeId, Duration)| match self.volumes.get(id) {
            Some(_) => self.ledger.note_refusal(self.cx.now, id, age),
            None => !self.is_validated(),
        };
        ages.iter().filter(counts).map(|&(id, _)| id).collect()
    }

    pub fn usage_report(&self) -> UsageReport {
        let tallied = self
            .ledger
            .by_tenant
            .iter()
            .map(|(name, &tally)| (name.clone(), Use { tally, ..Use::default() }));
        let mut report = UsageReport { volumes: Vec::new(), tenants: tallied.collect() };
        for id in self.volumes.heads_by_name() {
            let (volume, info) = (&self.volumes[id], &self.volumes[id].record.info);
            let used = Use {
                tally: self.ledger.by_volume.get(&id).copied().unwrap_or_default(),
                size_bytes: info.size_bytes,
                reserved_bytes: volume.reserved_bytes(),
                stored_bytes: volume.record.stored_bytes,
                raw_bytes: volume.kept.raw_bytes,
                flash_bytes: self.on_flash(id).cached_bytes,
                snapshot_raw_bytes: self
                    .volumes
                    .snapshots_of(&info.name)
                    .map(|id| self.volumes[id].kept.raw_bytes)
                    .sum(),
            };
            if let Some(tenant) = &info.tenant {
                let sum = report.tenants.entry(tenant.clone()).or_default();
                // These are as large as the tenant likes, since empty volumes cost nothing.
                sum.size_bytes = sum.size_bytes.saturating_add(used.size_bytes);
                sum.stored_bytes = sum.stored_bytes.saturating_add(used.stored_bytes);
                sum.reserved_bytes = sum.reserved_bytes.saturating_add(used.reserved_bytes);
                sum.raw_bytes += used.raw_bytes;
                sum.flash_bytes += used.flash_bytes;
                sum.snapshot_raw_bytes += used.snapshot_raw_bytes;
            }
            report.volumes.push(VolumeUse { name: info.name.clone(), tenant: info.tenant.clone(), used });
        }
        report
    }

    pub(super) fn refused_writes_warning(&self) -> Option<Warning> {
        let recent = self.ledger.shown_until.iter().filter(|&(_, &until)| self.cx.now < until);
        let records =
            recent.filter_map(|(&id, _)| Some(&self.volumes.get(id)?.record)).filter(|it| it.is_listed);
        let volumes = list(records.clone().map(|record| record.info.name.as_str()));
        (!volumes.is_empty()).then(|| {
            warning!(
                WritesWereRefused,
                "Writes to {volumes} have been refused for lack of space, and none has succeeded since. Their guests \
                 may be paused: resume them once there is room."
            )
            .volumes(volumes.iter())
            .naming(Subject::Tenant, records.filter_map(|record| record.info.tenant.as_ref()))
        })
    }
}
