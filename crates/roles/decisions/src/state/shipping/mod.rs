//! The leader's part in backups, copies, mirrors and moves. The journal has an entry on the design of each.
//!
//! The records say what is to be done, and how far it is. Who does it is not stored, since a bucket is safe from two movers that
//! do the same shipment, and a volume from one whose attachment has ended. So a new leader just gives everything out again.

mod backups;
mod bases;
mod checks;
mod closed;
mod copies;
mod cuts;
mod damage;
mod hydration;
mod inquiries;
mod kept;
mod leases;
mod locks;
mod memory;
mod mirrors;
mod movers;
mod moves;
mod pace;
mod pins;
mod places;
mod queues;
mod remotes;
mod reports;
mod restores;
mod schedules;
mod sharing;
mod soundness;
mod targets;
mod waits;

use std::collections::BTreeMap;
use std::time::Duration;

use weir_commands::copies::Remote;
use weir_commands::shipments::hydration::Source;
use weir_commands::shipments::{Order, ShipmentId, ShipmentReport, StartShipment, Target, check_backup_name};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_host::Instant;
use weir_wire::{AdminError, refusal};

use self::locks::{Shelf, unlock};
use super::ControllerState;
use crate::keys::Keys;
use crate::records::{BackupScheduleRecord, Job, Key, ShipmentRecord, ShippingRecords};

const CANCELLED: &str = "it has been cancelled";
/// A command is refused while this many have not ended.
const MAX_UNDER_WAY: usize = 16_384;
/// Schedules leave the rest to commands and mirrors.
const MAX_UNDER_WAY_FOR_SCHEDULES: usize = MAX_UNDER_WAY / 4 * 3;
/// A tick visits this many shipments, and as many schedules.
const VISITS_PER_TICK: usize = 64;
/// A failover can make backups look younger by this much.
const SAVE_CLOCK_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Shipping {
    remotes: BTreeMap<String, (Shelf, Remote)>,
    targets: BTreeMap<String, (Shelf, Target)>,
    removed_remotes: places::Removals,
    removed_targets: places::Removals,
    unidentified: targets::Unidentified,
    damage: damage::Findings,
    census: kept::Census,
    /// Each has the number in its record's key.
    schedules: BTreeMap<(VolumeId, String), (u64, BackupScheduleRecord)>,
    records: BTreeMap<ShipmentId, ShipmentRecord>,
    /// Only [`queues`] adds to these three, or takes from them.
    under_way: BTreeMap<ShipmentId, queues::Progress>,
    queues: queues::Queues,
    leases: BTreeMap<u64, leases::Lease>,
    movers: BTreeMap<String, movers::Mover>,
    inquiries: BTreeMap<u64, inquiries::Inquiry>,
    mirrors: mirrors::Mirrors,
    moves: moves::Moving,
    /// When each mover that reads here for another cell last said so.
    readers: BTreeMap<u64, Instant>,
    pace: pace::Pace,
    /// The time of day at the last tick.
    unix_seconds: u64,
    next_shipment: ShipmentId,
    turns: schedules::Turns,
    template_cuts: sharing::Cuts,
    /// This changes whenever a mover may have something new to do.
    news: u64,
}

fn time_in_name(unix_seconds: u64) -> String {
    let time = humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + Duration::from_secs(unix_seconds));
    time.to_string().replace(['-', ':'], "")
}

impl Shipping {
    pub fn new(
        ShippingRecords { targets, shipments, schedules, remotes, mirrors, moves, departures, damage }: ShippingRecords,
        keys: &Keys,
        now: Instant,
    ) -> Self {
        let remotes = remotes.iter().map(|(&number, it)| unlock(keys, number, &it.remote));
        let targets = targets.iter().map(|(&number, it)| unlock(keys, number, &it.target));
        let mut shipping = Self {
            remotes: remotes.map(|it| (it.1.name.clone(), it)).collect(),
            targets: targets.map(|it| (it.1.name.clone(), it)).collect(),
            damage: damage::Findings::new(damage),
            mirrors: mirrors::Mirrors::new(mirrors),
            moves: moves::Moving::new(moves, departures),
            schedules: schedules
                .into_iter()
                .map(|(key, it)| ((it.volume, it.target.clone()), (key, it)))
                .collect(),
            ..Self::default()
        };
        let mut shipments = Vec::from_iter(shipments);
        shipments.sort_by_key(|(_, record)| record.since);
        shipments.into_iter().for_each(|(id, record)| shipping.insert(id, record, now));
        shipping
    }

    fn insert(&mut self, id: ShipmentId, record: ShipmentRecord, now: Instant) {
        let has_ended = record.end.is_some();
        self.records.insert(id, record);
        if !has_ended {
            self.enqueue(id, now);
        }
    }

    fn target(&self, name: &str) -> Result<&Target, AdminError> {
        let unknown =
            || refusal!(NoSuchTarget, "there is no backup target '{name}': see `weir backup target list`");
        self.targets.get(name).map(|(_, target)| target).ok_or_else(unknown)
    }

    fn unended_to<'a>(&'a self, target: &'a str) -> impl Iterator<Item = &'a ShipmentRecord> {
        self.under_way.keys().map(|id| &self.records[id]).filter(move |it| it.target == target)
    }

    fn record_mut(&mut self, id: ShipmentId) -> &mut ShipmentRecord {
        self.records.get_mut(&id).expect("the shipment has a record")
    }

    fn note_setback(&mut self, id: ShipmentId, now: Instant, why: String, pause: Duration) {
        let progress = self.under_way.get_mut(&id).expect("the shipment has not ended");
        progress.setback = Some((progress.setback.take().map_or(now, |(since, _)| since), why));
        progress.not_before = now + pause;
    }
}

impl ControllerState {
    fn gate_of_shipping(&self) -> Result<Gate<11>, AdminError> {
        let gate = Gate::open(self.cell.cluster_version())?;
        self.cell.check_store(self.cx.now).map(|()| gate)
    }

    pub fn start_shipment(&mut self, call: StartShipment) -> Result<ShipmentReport, AdminError> {
        let (gate, StartShipment { id, target, order, .. }) = (self.gate_of_shipping()?, call);
        if self.is_remembered(id) {
            return Ok(self.report_on_shipment(id));
        }
        self.shipping.target(&target)?;
        self.check_takes_shipments()?;
        self.check_can_record(1)?;
        let job = match order {
            Order::BackUp(_) => return Err(refusal!(InvalidRequest, "a backup begins with its snapshot")),
            Order::Restore { backup, volume, is_instant: true } => {
                check_backup_name(&backup.name)?;
                self.new_hydration(Source::Backup(backup), volume)?
            }
            Order::Restore { backup, volume, is_instant: false } => {
                self.check_can_name(&volume)?;
                check_backup_name(&backup.name).map(|()| Job::Restore {
                    backup,
                    volume,
                    id: None,
                    sharing: Added::default(),
                })?
            }
            Order::Verify(backup) => check_backup_name(&backup.name).map(|()| Job::Verify(backup))?,
            Order::Delete { name, place } => {
                check_backup_name(&name)?;
                self.forget_backup(&target, &name);
                Job::Delete { name, place }
            }
        };
        self.add_shipment(gate, id, target, job);
        Ok(self.report_on_shipment(id))
    }

    fn check_takes_shipments(&self) -> Result<(), AdminError> {
        match self.shipping.under_way.len() {
            MAX_UNDER_WAY.. => Err(refusal!(LimitReached, "{MAX_UNDER_WAY} shipments are under way already")),
            _ => Ok(()),
        }
    }

    /// A schedule waits, without a snapshot, while its target has more backups waiting than there is room left for all others.
    fn takes_scheduled_backups(&self, target: &str) -> bool {
        let lane = queues::Lane { class: queues::Class::Backup, peer: target.into() };
        self.shipping.under_way.len() + self.shipping.queues.length_of(&lane) < MAX_UNDER_WAY_FOR_SCHEDULES
    }

    fn add_shipment(&mut self, gate: Gate<11>, id: ShipmentId, target: String, job: Job) {
        self.free_identifier(id);
        let (since, (pin, may_be_whole, saved_bytes, end, ended_unix_seconds)) =
            (self.clock.read(self.cx.now), Default::default());
        let mut record = ShipmentRecord {
            gate,
            target,
            job,
            pin,
            may_be_whole,
            since,
            saved_bytes,
            end,
            ended_unix_seconds,
        };
        self.draw_pin(&mut record);
        self.shipping.insert(id, record, self.cx.now);
        self.save_shipment(id);
        self.tell_movers();
    }

    fn save_shipment(&mut self, id: ShipmentId) {
        self.cx.put(Key::Shipment(id), &self.shipping.records[&id]);
    }

    fn tell_movers(&mut self) {
        self.shipping.news += 1;
        self.cx.wake();
    }

    pub fn news_for_movers(&self) -> u64 {
        self.shipping.news
    }

    pub fn cancel_shipment(&mut self, id: ShipmentId) -> Result<(), AdminError> {
        self.gate_of_shipping()?;
        if self.shipping.under_way.contains_key(&id) {
            self.check_can_cancel(id)?;
            self.end_shipment(id, Err(refusal!(Failed, "{CANCELLED}")));
        }
        Ok(())
    }

    fn end_shipment(&mut self, id: ShipmentId, outcome: Result<(), AdminError>) {
        self.shipping.dequeue(id);
        let ended_unix_seconds =
            Added::if_switched_on(self.cell.cluster_version(), self.shipping.unix_seconds);
        let record = self.shipping.record_mut(id);
        let began = std::mem::replace(&mut record.since, self.clock.read(self.cx.now));
        let (backup, failure) = (record.backup_name(), outcome.as_ref().err().map(|why| &*why.message));
        // A mirror ends one every few seconds.
        if failure.is_some() || record.copy_job().is_none() {
            tracing::info!(shipment = %id, backup, failure, "a shipment has ended");
        }
        (record.end, record.ended_unix_seconds) = (Some(outcome.clone()), ended_unix_seconds);
        match &outcome {
            Ok(()) => self.note_soundness(id),
            Err(why) => self.note_damage(id, why),
        }
        match self.shipping.records[&id].job {
            Job::BackUp(_) => self.end_backup(id, began, outcome),
            Job::Restore { id: Some(volume), .. } => self.end_restore(volume, outcome.is_ok()),
            Job::Copy(_) => self.end_copy(id),
            Job::Hydrate(_) => self.end_hydration(id, outcome.is_ok()),
            _ => {}
        }
        self.release_pin(id);
        self.save_shipment(id);
        self.tell_movers();
    }

    /// Call this after each tick.
    pub fn follow_shipments(&mut self, unix_seconds: u64) {
        self.shipping.unix_seconds = unix_seconds;
        let Some(gate) = self.gate_of_shipping().ok().filter(|_| self.takes_commands()) else { return };
        self.lock_clear_ones(gate);
        self.identify_targets(gate);
        self.follow_damage();
        self.look_at_kept_backups();
        self.watch_movers();
        self.watch_inquiries();
        if !self.shipping.schedules.is_empty() || !self.shipping.records.is_empty() {
            self.clock.save(&mut self.cx, SAVE_CLOCK_WITHIN);
        }
        self.follow_backup_schedules();
        self.follow_mirrors();
        self.follow_moves();
        let next = self.shipping.records.range(self.shipping.next_shipment..).map(|(&id, _)| id);
        let next = Vec::from_iter(next.take(VISITS_PER_TICK + 1));
        self.shipping.next_shipment = next.get(VISITS_PER_TICK).copied().unwrap_or_default();
        next.into_iter().take(VISITS_PER_TICK).for_each(|id| self.visit_shipment(id));
    }

    fn visit_shipment(&mut self, id: ShipmentId) {
        let now = self.clock.read(self.cx.now);
        // A failover sets the clock back to when it was last saved, which an earlier release may not have done for long.
        if self.shipping.records[&id].since > now + SAVE_CLOCK_WITHIN {
            self.shipping.record_mut(id).since = now;
            self.save_shipment(id);
        }
        let record = &self.shipping.records[&id];
        let age = now.saturating_sub(record.since);
        if record.end.is_none() {
            self.rest_while_deleted(id);
            if let Err(why) = self.check_can_fill(id, age).and_then(|()| self.check_can_back_up(id)) {
                self.end_shipment(id, Err(why));
            }
        } else if self.drop_needless_snapshot(id) && self.may_forget(id) {
            self.forget_shipment(id);
        }
    }

    /// Cancels it first, if it is under way.
    fn forget_shipment(&mut self, id: ShipmentId) {
        if self.shipping.under_way.contains_key(&id) {
            self.end_shipment(id, Err(refusal!(Failed, "it is no longer wanted")));
        }
        if self.shipping.records.remove(&id).is_some() {
            self.cx.delete(Key::Shipment(id));
        }
    }
}
