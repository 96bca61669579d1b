//! Takes the snapshots of backups. A backup is recorded, named and dated in the step that lists its snapshot, so none is ever
//! waiting for one, and nothing that comes after its command can get into it.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use rand::Rng;
use weir_commands::guarded::Revisions;
use weir_commands::holds::BACKUP_HOLD;
use weir_commands::seen::Bearer;
use weir_commands::settings::Settings;
use weir_commands::shipments::{Backup, Place, ShipmentReport, StartBackups};
use weir_commands::snapshots::{CreateSnapshots, Creation, volume_name_of};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_host::Instant;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::ownership::Action;
use crate::records::{BackupJob, Cut, Job};
use crate::versions::MAX_TOGETHER;

fn name_of_backup(volume: &str, unix_seconds: u64, random: u32) -> String {
    format!("{volume}@{}-{random:08x}", super::time_in_name(unix_seconds))
}

/// Returns the time of day that a backup's name has. It holds in any cell, and whatever has become of the cell's clock.
pub(super) fn unix_seconds_of(backup: &str) -> Option<u64> {
    let mut time = backup.split_once('@')?.1.get(..16).filter(|it| it.is_ascii())?.to_owned();
    [(13, ':'), (11, ':'), (6, '-'), (4, '-')].into_iter().for_each(|(at, mark)| time.insert(at, mark));
    Some(humantime::parse_rfc3339(&time).ok()?.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

pub(super) fn check_fit_together(volumes: usize) -> Result<(), AdminError> {
    match volumes {
        1..=MAX_TOGETHER => Ok(()),
        _ => Err(refusal!(
            InvalidRequest,
            "at most {MAX_TOGETHER} volumes can be backed up at one instant: name fewer, or give --apart"
        )),
    }
}

impl ControllerState {
    /// The caller is known to have been there at `wanted_at`.
    pub fn start_backups(
        &mut self,
        call: &StartBackups,
        wanted_at: Instant,
        unix_seconds: u64,
    ) -> Result<Option<Vec<ShipmentReport>>, AdminError> {
        self.shipping.unix_seconds = unix_seconds;
        self.gate_of_shipping()?;
        check_fit_together(call.backups.len())?;
        let ids = BTreeSet::from_iter(call.backups.iter().map(|&(id, _)| id));
        let known = ids.iter().filter(|&&id| self.is_remembered(id)).count();
        if known < call.backups.len() {
            if known > 0 || ids.len() < call.backups.len() {
                return Err(refusal!(InvalidRequest, "some of these backups have been asked for already"));
            }
            self.check_takes_shipments()?;
            if self.go_on_cutting_backups(call, false, wanted_at)? == Creation::Pending {
                return Ok(None);
            }
        }
        Ok(Some(call.backups.iter().map(|&(id, _)| self.report_on_shipment(id)).collect()))
    }

    /// The leader calls as a command does, so every rule for taking a snapshot holds.
    pub(super) fn go_on_cutting_backups(
        &mut self,
        StartBackups { attempt, target, backups, .. }: &StartBackups,
        is_scheduled: bool,
        wanted_at: Instant,
    ) -> Result<Creation, AdminError> {
        let gate = self.gate_of_shipping()?;
        self.shipping.target(target)?;
        self.check_can_record(backups.len())?;
        let (mut names, mut seen) = (Vec::new(), Vec::new());
        for &(_, volume) in backups {
            let head = self.present_head(volume)?;
            self.check_allows(head, Action::BackUp)?;
            let name = format!("{}@to-{target}-{attempt:016x}", self.volumes[head].record.info.name);
            // Two backups of one snapshot would have one place in the bucket.
            if self.volumes.named(&name).is_some() || names.contains(&name) {
                return Err(refusal!(NameTaken, "snapshot '{name}' exists").volume(&name));
            }
            names.push(name);
            seen.push(Bearer::Volume(head));
        }
        let (unix_seconds, seen) = (self.shipping.unix_seconds, Added::always(seen));
        let call = CreateSnapshots { request: *attempt, names, together: true, unix_seconds, seen };
        let creation = self.create_snapshots_if(&call, Revisions::default(), wanted_at)?;
        if creation == Creation::Done {
            let snapshots = call.names.iter().map(|name| self.volumes.find_snapshot(name));
            for (snapshot, &(id, volume)) in
                snapshots.collect::<Result<Vec<_>, _>>()?.into_iter().zip(backups)
            {
                let job = self.backup_of(gate, volume, snapshot, is_scheduled)?;
                self.add_shipment(gate, id, target.clone(), Job::BackUp(Box::new(job)));
            }
        }
        Ok(creation)
    }

    fn backup_of(
        &mut self,
        gate: Gate<11>,
        volume: VolumeId,
        snapshot: VolumeId,
        is_scheduled: bool,
    ) -> Result<BackupJob, AdminError> {
        let (record, head) =
            (&self.volumes[snapshot].record, &self.volumes[self.present_head(volume)?].record);
        let identity = *record.identity.get().expect("a snapshot of version 11 has an identity");
        let unix_seconds = self.shipping.unix_seconds;
        let backup = Backup {
            name: name_of_backup(&head.info.name, unix_seconds, self.cx.rng.random()),
            place: Place { family: identity, identity },
            unix_seconds,
            size_bytes: record.info.size_bytes,
            policy: head.info.policy,
            shared: head.info.shared,
            tenant: head.info.tenant.clone(),
            settings: Settings::of(&head.info).unless_usual(self.cell.cluster_version()),
        };
        let job = BackupJob {
            volume,
            kin: volume_name_of(head.origin.as_ref().unwrap_or(&head.info.name)).into(),
            template: Added::if_switched_on(self.cluster_version(), self.template_of(snapshot)),
            name: backup.name.clone(),
            unix_seconds,
            is_scheduled,
            cut: Some(Cut { snapshot, backup }),
            is_begun: false,
            base: None,
            common: Added::default(),
            is_base: false,
        };
        self.volumes.hold_for_shipment(&mut self.cx, gate, snapshot, BACKUP_HOLD, true);
        Ok(job)
    }
}

#[test]
fn a_backup_s_name_gives_back_its_time() {
    assert_eq!(unix_seconds_of(&name_of_backup("web-1", 1_799_377_201, 7)), Some(1_799_377_201));
    assert_eq!(unix_seconds_of("web-1@monday"), None);
}
