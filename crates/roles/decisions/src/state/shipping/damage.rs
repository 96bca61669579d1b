//! Damage that has been found in a backup. Status warns of damaged data until the backup's volume has a sound one, and of a
//! damaged entry until that is gone. The bucket gets a mark too, for the backups of other volumes, cells and clusters.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use weir_commands::shipments::{Backup, Finding, Place, Question, Selection, ShipmentId, UNMARKED};
use weir_commands::snapshots::volume_name_of;
use weir_core::compat::Gate;
use weir_host::Instant;
use weir_wire::{AdminError, ErrorCode, Subject, Warning, refusal, warning};

use super::ControllerState;
use crate::records::{DamageRecord, DamagedData, Key};

/// Another cell or cluster may make the sound backup, so the bucket is asked this often.
const BETWEEN_LOOKS: Duration = Duration::from_secs(20);
const LOOKS_AT_ONCE: usize = 4;
/// No further damaged entry is recorded beyond this many records, since a command finds it again.
const MOST_RECORDS: usize = 1024;

#[derive(Default)]
pub(super) struct Findings {
    records: BTreeMap<u64, DamageRecord>,
    /// When the bucket is next asked about each, and what.
    looks: BTreeMap<u64, (Instant, Look)>,
}

#[derive(Clone, Copy)]
enum Look {
    /// It leaves the mark that the reader could not.
    Mark,
    /// It finds the damaged backup, and its volume's later ones.
    Later,
    /// It finds whether a volume that this cell lacks has any backup left.
    Any,
}

enum Step {
    Mended,
    Stands,
    /// This is the same look again until a mover has answered.
    Next(Look),
}

impl Findings {
    pub(super) fn new(records: BTreeMap<u64, DamageRecord>) -> Self {
        let looks = records.keys().map(|&number| (number, (Instant::default(), Look::Mark))).collect();
        Self { records, looks }
    }

    fn number_of(&self, target: &str, name: &str) -> Option<u64> {
        self.records.iter().find(|(_, it)| it.target == target && it.name == name).map(|(&number, _)| number)
    }
}

/// Whether a backup that nobody has read cannot have inherited the damage. Without a mark, any of the same family can.
fn is_spared(later: &Backup, data: DamagedData) -> bool {
    later.unix_seconds >= data.known_unix_seconds
        && (data.is_marked || later.place.family != data.place.family)
}

impl ControllerState {
    /// The volume's next backup is a full one. If the bucket has taken no mark, this cell builds on none of its family any more.
    pub(super) fn note_damage(&mut self, id: ShipmentId, why: &AdminError) {
        let record = &self.shipping.records[&id];
        let Some(backup) = record.backup_read().filter(|_| why.code == ErrorCode::BackupDamaged) else {
            return;
        };
        let (target, Backup { name, place, unix_seconds, .. }) = (record.target.clone(), backup.clone());
        let is_marked = !why.is_about(Subject::Cause, UNMARKED);
        self.give_up_bases(&target, |job| {
            (!is_marked || volume_name_of(&job.name) == volume_name_of(&name))
                && job.cut.as_ref().is_some_and(|it| it.backup.place.family == place.family)
        });
        if !is_marked {
            self.end_backups_that_build_on(&target, place);
        }
        let known_unix_seconds = self.shipping.unix_seconds;
        let data = DamagedData { place, taken_unix_seconds: unix_seconds, known_unix_seconds, is_marked };
        self.record_damage(target, name, Some(data));
    }

    /// Nothing in the bucket tells their movers of the damage, and each would become a base.
    fn end_backups_that_build_on(&mut self, target: &str, damaged: Place) {
        let running = self.shipping.records.iter().filter(|(_, it)| it.end.is_none() && it.target == target);
        let heirs = running.filter(|(_, it)| {
            let base = it.backup_job().and_then(|job| job.base.as_ref());
            base.is_some_and(|it| it.backup.place.family == damaged.family)
        });
        for id in Vec::from_iter(heirs.map(|(&id, _)| id)) {
            self.end_shipment(
                id,
                Err(refusal!(Failed, "it builds on data that may be damaged: make another")),
            );
        }
    }

    pub(super) fn note_damaged_entries(&mut self, target: &str, names: &[String]) {
        for name in names {
            let known = &self.shipping.damage;
            if known.number_of(target, name).is_none() && known.records.len() < MOST_RECORDS {
                self.record_damage(target.into(), name.clone(), None);
            }
        }
    }

    fn record_damage(&mut self, target: String, name: String, data: Option<DamagedData>) {
        let Ok(gate) = Gate::open(self.cluster_version()) else { return };
        if let Some(earlier) = self.shipping.damage.number_of(&target, &name) {
            self.forget_damage(earlier);
        }
        let number = self.cx.rng.random();
        self.put_damage(number, DamageRecord { gate, target, name, data });
        self.shipping.damage.looks.insert(number, (self.cx.now + BETWEEN_LOOKS, Look::Mark));
    }

    fn put_damage(&mut self, number: u64, record: DamageRecord) {
        self.cx.put(Key::Damage(number), &record);
        self.shipping.damage.records.insert(number, record);
    }

    fn forget_damage(&mut self, number: u64) {
        self.shipping.damage.records.remove(&number);
        self.shipping.damage.looks.remove(&number);
        self.cx.delete(Key::Damage(number));
    }

    /// A backup is sound if it has been [spared](is_spared). So is one that has been read whole, but an older one than the
    /// damaged does not make up for that.
    pub(super) fn note_soundness(&mut self, id: ShipmentId) {
        let record = &self.shipping.records[&id];
        let made = record.backup_job().and_then(|job| Some(&job.cut.as_ref()?.backup));
        // A hydration leaves out what its guest has overwritten.
        let read = record.backup_read().filter(|_| record.hydration_job().is_none());
        let is_mended = |it: &DamageRecord| match (it.data, made.or(read)) {
            // It has been deleted, or read after all.
            (None, _) => it.name == record.backup_name(),
            (Some(data), Some(sound)) if volume_name_of(&it.name) == volume_name_of(&sound.name) => {
                match made {
                    Some(made) => is_spared(made, data),
                    None => sound.unix_seconds >= data.taken_unix_seconds,
                }
            }
            (Some(_), _) => false,
        };
        let mended =
            self.shipping.damage.records.iter().filter(|(_, it)| it.target == record.target && is_mended(it));
        Vec::from_iter(mended.map(|(&number, _)| number)).into_iter().for_each(|it| self.forget_damage(it));
    }

    pub(super) fn follow_damage(&mut self) {
        let mut due = Vec::from_iter(self.shipping.damage.looks.iter().map(|(&number, &it)| (number, it)));
        due.retain(|(_, (at, _))| *at <= self.cx.now);
        due.sort_unstable_by_key(|&(number, (at, _))| (at, number));
        for (number, (at, look)) in due.into_iter().take(LOOKS_AT_ONCE) {
            let next = match self.look_at_damage(number, look) {
                Ok(Step::Mended) => None,
                Err(why) if why.code == ErrorCode::NoSuchTarget => None,
                Ok(Step::Next(look)) => Some((at, look)),
                Err(_) if matches!(look, Look::Mark) => Some((at, Look::Later)),
                Ok(Step::Stands) | Err(_) => Some((self.cx.now + BETWEEN_LOOKS, Look::Mark)),
            };
            match next {
                Some(next) => _ = self.shipping.damage.looks.insert(number, next),
                None => self.forget_damage(number),
            }
        }
    }

    /// A volume that is gone needs no backup once its damaged one is gone too. But among several cells, one that this cell
    /// lacks may be in another, so then all its backups must be gone.
    fn look_at_damage(&mut self, number: u64, look: Look) -> Result<Step, AdminError> {
        let record = self.shipping.damage.records[&number].clone();
        let (name, volume) = (&record.name, volume_name_of(&record.name));
        let target = self.shipping.target(&record.target)?.clone();
        let page = |after| Some(Selection::Page { volume: Some(volume.into()), after });
        let question = match (look, record.data) {
            (Look::Mark, Some(data)) if !data.is_marked => {
                Question::Mark(record.gate, target, data.place, number)
            }
            (Look::Mark, _) => return Ok(Step::Next(Look::Later)),
            (_, None) => Question::Bucket(target, Some(Selection::One(name.clone()))),
            // Names sort by their times, so this page begins with the damaged one.
            (Look::Later, _) => Question::Bucket(
                target,
                page(name.rsplit_once('-').map(|it| it.0.to_owned()).filter(|it| it.contains('@'))),
            ),
            (Look::Any, _) => Question::Bucket(target, page(None)),
        };
        let Some(Finding { backups, damaged, .. }) = self.ask_about_bucket(number, question)? else {
            return Ok(Step::Next(look));
        };
        let is_mended = match (look, record.data) {
            (_, None) => damaged.is_empty(),
            (Look::Mark, Some(data)) => {
                let data =
                    DamagedData { is_marked: true, known_unix_seconds: self.shipping.unix_seconds, ..data };
                self.put_damage(number, DamageRecord { data: Some(data), ..record });
                false
            }
            (Look::Any, _) => backups.is_empty() && damaged.is_empty(),
            // One of the same second may have been begun before, by another cell.
            (_, Some(data))
                if backups
                    .iter()
                    .any(|it| it.unix_seconds != data.known_unix_seconds && is_spared(it, data)) =>
            {
                true
            }
            _ if damaged.contains(name) || backups.iter().any(|it| it.name == *name) => false,
            _ if self.volumes.named(volume).is_some() => false,
            _ if self.cx.config.has_directory => return Ok(Step::Next(Look::Any)),
            _ => true,
        };
        Ok(if is_mended { Step::Mended } else { Step::Stands })
    }

    pub(super) fn damage_warning(&self) -> Option<Warning> {
        let DamageRecord { target, name, data, .. } = self.shipping.damage.records.values().next()?;
        let volume = volume_name_of(name);
        let unmarked = " The target has taken no mark of this yet, so other cells and clusters can still build on it: give it \
                        room and the right to write first.";
        let warning = match data.map(|it| if it.is_marked { "" } else { unmarked }) {
            Some(more) => warning!(
                BackupDamaged,
                "Backup {name} in '{target}' is damaged, and other backups may share the damage. Make a sound one with `weir backup create {volume} --to {target}`, or delete that volume's backups if it is gone.{more}"
            ),
            None => warning!(
                BackupDamaged,
                "The entry of backup {name} in '{target}' is damaged, so it cannot be restored. Make sure that the volume has another, and delete it."
            ),
        };
        Some(warning.volume(volume))
    }
}
