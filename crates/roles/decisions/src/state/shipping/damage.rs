//! Damage that a restore or a verification has found in a backup. Its record stays, and status warns, until the backup's volume
//! has a sound one. The mover marks the damage in the bucket too, for the backups of other volumes, cells and clusters.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_commands::shipments::{Backup, Finding, Selection, ShipmentId, UNMARKED};
use weir_commands::snapshots::volume_name_of;
use weir_core::compat::Added;
use weir_host::Instant;
use weir_wire::{AdminError, ErrorCode, Subject, Warning, warning};

use super::ControllerState;
use crate::records::{SeenDamage, ShipmentRecord};

/// Another cell or cluster may make the sound backup, so the bucket is asked this often.
const BETWEEN_LOOKS: Duration = Duration::from_secs(20);
const LOOKS_AT_ONCE: usize = 4;

/// When the bucket is next asked for each shipment that has found damage.
#[derive(Default)]
pub(super) struct Looks(BTreeMap<ShipmentId, Instant>);

/// Returns the backup that it has found damaged.
fn damage_of(record: &ShipmentRecord) -> Option<(&Backup, &SeenDamage)> {
    record.backup_read().zip(record.damage_seen.get())
}

/// Whether a backup that nobody has read cannot have inherited the damage. Without a mark, any of the same family can.
fn is_spared(later: &Backup, (damaged, seen): (&Backup, &SeenDamage)) -> bool {
    later.unix_seconds >= seen.unix_seconds && (seen.is_marked || later.place.family != damaged.place.family)
}

impl ControllerState {
    /// The volume's next backup is a full one. If the bucket has taken no mark, this cell builds on none of its family any more.
    pub(super) fn note_damage(&mut self, id: ShipmentId, why: &AdminError) {
        let record = &self.shipping.records[&id];
        let Some(backup) = record.backup_read().filter(|_| why.code == ErrorCode::BackupDamaged) else {
            return;
        };
        let (target, Backup { name, place, .. }) = (record.target.clone(), backup.clone());
        let is_marked = !why.is_about(Subject::Cause, UNMARKED);
        self.give_up_bases(&target, |job| {
            (!is_marked || volume_name_of(&job.name) == volume_name_of(&name))
                && job.cut.as_ref().is_some_and(|it| it.backup.place.family == place.family)
        });
        let seen = SeenDamage { target, unix_seconds: self.shipping.unix_seconds, is_marked };
        self.shipping.record_mut(id).damage_seen = Added::if_switched_on(self.cell.cluster_version(), seen);
        self.save_shipment(id);
    }

    /// A backup is sound if it has been [spared](is_spared). So is one that has been read whole, but an older one than the
    /// damaged does not make up for that.
    pub(super) fn note_soundness(&mut self, id: ShipmentId) {
        let record = &self.shipping.records[&id];
        let made = record.backup_job().and_then(|job| Some(&job.cut.as_ref()?.backup));
        // A hydration leaves out what its guest has overwritten.
        let read = record.backup_read().filter(|_| record.hydration_job().is_none());
        let Some(sound) = made.or(read) else { return };
        let mended = self.shipping.records.iter().filter(|(_, it)| {
            damage_of(it).is_some_and(|(damaged, seen)| {
                seen.target == record.target
                    && volume_name_of(&damaged.name) == volume_name_of(&sound.name)
                    && match made {
                        Some(made) => is_spared(made, (damaged, seen)),
                        None => sound.unix_seconds >= damaged.unix_seconds,
                    }
            })
        });
        Vec::from_iter(mended.map(|(&id, _)| id)).into_iter().for_each(|id| self.forget_damage(id));
    }

    fn forget_damage(&mut self, id: ShipmentId) {
        self.shipping.record_mut(id).damage_seen = Added::default();
        self.save_shipment(id);
    }

    /// Returns whether its record must stay for the damage that it has found.
    pub(super) fn watch_damage(&mut self, id: ShipmentId) -> bool {
        let has_damage = damage_of(&self.shipping.records[&id]).is_some();
        if has_damage {
            self.shipping.looks.0.entry(id).or_insert(self.cx.now + BETWEEN_LOOKS);
        }
        has_damage
    }

    pub(super) fn look_for_sound_backups(&mut self) {
        let mut due = Vec::from_iter(self.shipping.looks.0.iter().map(|(&id, &at)| (at, id)));
        due.retain(|it| it.0 <= self.cx.now);
        due.sort_unstable();
        for (_, id) in due.into_iter().take(LOOKS_AT_ONCE) {
            let Some(is_mended) = self.look_for_sound_backup(id) else { continue };
            self.shipping.looks.0.remove(&id);
            if is_mended {
                self.forget_damage(id);
            }
        }
    }

    /// Returns `None` until a mover has answered. A volume that is gone needs no backup once its damaged one is gone too.
    fn look_for_sound_backup(&mut self, id: ShipmentId) -> Option<bool> {
        let Some((backup, seen)) = self.shipping.records.get(&id).and_then(damage_of) else {
            return Some(false);
        };
        let (backup, seen) = (backup.clone(), seen.clone());
        let (name, volume) = (&backup.name, volume_name_of(&backup.name));
        // Names sort by their times, so this page begins with the damaged one.
        let after = name.rsplit_once('-').map(|it| it.0.to_owned()).filter(|it| it.contains('@'));
        match self.inquire_at(id.0, &seen.target, &Selection::Page { volume: Some(volume.into()), after }) {
            Ok(finding) => finding.map(|Finding { backups, damaged, .. }| {
                let is_listed = damaged.contains(name) || backups.iter().any(|it| it.name == *name);
                // One of the same second may have been begun before, by another cell.
                backups
                    .iter()
                    .any(|it| it.unix_seconds != seen.unix_seconds && is_spared(it, (&backup, &seen)))
                    || !is_listed && self.volumes.named(volume).is_none()
            }),
            Err(why) => Some(why.code == ErrorCode::NoSuchTarget),
        }
    }

    pub(super) fn damage_warning(&self) -> Option<Warning> {
        let (backup, SeenDamage { target, is_marked, .. }) =
            self.shipping.records.values().find_map(damage_of)?;
        let (name, volume) = (&backup.name, volume_name_of(&backup.name));
        let unmarked = " The target has taken no mark of this, so other cells and clusters can still build on it: verify it again \
                        with room and the right to write, and then verify the new one.";
        let more = if *is_marked { "" } else { unmarked };
        let warning = warning!(
            BackupDamaged,
            "Backup {name} in '{target}' is damaged, and other backups may share the damage. Make a sound one with `weir backup create {volume} --to {target}`, or delete it if that volume is gone.{more}"
        );
        Some(warning.volume(volume))
    }
}
