//! The shipments that have not ended. Each is at one stage: it waits in its lane, or a mover has it.
//!
//! A **lane** has the shipments of one class that depend on one target, remote or server. Each has its own queue and its own places
//! at every mover, so a shipment waits only for those that compete with it anyway.

use std::collections::BTreeMap;

use weir_commands::shipments::ShipmentId;
use weir_commands::shipments::hydration::{Source, server_of};
use weir_host::Instant;
use weir_wire::AdminError;

use super::Shipping;
use super::hydration::MAX_HYDRATIONS;
use super::movers::Failures;
use crate::records::{Job, ShipmentRecord};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Hydration,
    Restore,
    /// A copy that reads only what has changed.
    Difference,
    WholeCopy,
    /// Verifications are among these.
    Backup,
    Deletion,
    /// Inquiries have no queue, but pass from mover to mover as shipments do.
    Inquiry,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lane {
    pub class: Class,
    pub peer: String,
}

impl Lane {
    fn of(record: &ShipmentRecord) -> Self {
        let target = &*record.target;
        let (class, peer) = match &record.job {
            Job::Hydrate(job) => match &job.source {
                Source::Backup(_) => (Class::Hydration, target),
                Source::Foreign(it) => (Class::Hydration, server_of(&it.url)),
            },
            Job::Restore { .. } => (Class::Restore, target),
            Job::Copy(job) => {
                let class = if job.base.is_some() { Class::Difference } else { Class::WholeCopy };
                (class, job.remote.as_deref().unwrap_or_default())
            }
            Job::BackUp(_) | Job::Verify(_) => (Class::Backup, target),
            Job::Delete { .. } => (Class::Deletion, target),
        };
        Self { class, peer: peer.into() }
    }

    /// Returns how many of its shipments one mover gets.
    pub fn places(&self) -> usize {
        match self.class {
            Class::Hydration => MAX_HYDRATIONS,
            Class::Difference => 16,
            _ => 4,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// The lowest turn of a lane is the next.
    Waiting {
        turn: i64,
    },
    Leased(u64),
}

#[derive(Clone, Copy)]
pub(super) enum End {
    Front,
    Back,
}

pub(super) struct Progress {
    pub lane: Lane,
    pub stage: Stage,
    /// When it has last moved, or left or got a mover.
    pub changed_at: Instant,
    pub done_bytes: u64,
    /// Since when it has been failing, and why it has last.
    pub setback: Option<(Instant, String)>,
    pub failures: Failures,
    /// What it needs before any mover can begin, and when that was last so.
    pub waits_for: Option<(Instant, &'static str)>,
    pub not_before: Instant,
    pub fault: Option<AdminError>,
}

#[derive(Default)]
pub(super) struct Queues {
    lanes: BTreeMap<Lane, BTreeMap<i64, ShipmentId>>,
}

impl Queues {
    pub fn lanes(&self) -> impl Iterator<Item = &Lane> {
        self.lanes.keys()
    }

    pub fn waiting_in(&self, lane: &Lane) -> impl Iterator<Item = ShipmentId> + use<'_> {
        self.lanes.get(lane).into_iter().flat_map(|it| it.values().copied())
    }

    pub fn length_of(&self, lane: &Lane) -> usize {
        self.lanes.get(lane).map_or(0, BTreeMap::len)
    }

    fn join(&mut self, lane: &Lane, id: ShipmentId, end: End) -> Stage {
        let queue = self.lanes.entry(lane.clone()).or_default();
        let turn = match end {
            End::Front => queue.keys().next().map_or(0, |it| it - 1),
            End::Back => queue.keys().next_back().map_or(0, |it| it + 1),
        };
        queue.insert(turn, id);
        Stage::Waiting { turn }
    }
}

impl Shipping {
    /// All that is known of it begins afresh.
    pub(super) fn enqueue(&mut self, id: ShipmentId, now: Instant) {
        self.dequeue(id);
        let record = &self.records[&id];
        let lane = Lane::of(record);
        let progress = Progress {
            stage: self.queues.join(&lane, id, End::Back),
            lane,
            changed_at: now,
            done_bytes: record.saved_bytes,
            setback: None,
            failures: Failures::default(),
            waits_for: None,
            not_before: now,
            fault: None,
        };
        self.under_way.insert(id, progress);
    }

    pub(super) fn dequeue(&mut self, id: ShipmentId) {
        self.leave_stage(id);
        self.under_way.remove(&id);
    }

    /// Any lease of it ends.
    pub(super) fn requeue(&mut self, id: ShipmentId, end: End) {
        self.leave_stage(id);
        if let Some(progress) = self.under_way.get_mut(&id) {
            progress.stage = self.queues.join(&progress.lane, id, end);
        }
    }

    pub(super) fn give_out(&mut self, number: u64, lease: super::leases::Lease, now: Instant) {
        self.leave_stage(lease.shipment);
        if let Some(progress) = self.under_way.get_mut(&lease.shipment) {
            (progress.stage, progress.changed_at, progress.waits_for) = (Stage::Leased(number), now, None);
            self.leases.insert(number, lease);
        }
    }

    fn leave_stage(&mut self, id: ShipmentId) {
        let Some(Progress { lane, stage, .. }) = self.under_way.get(&id) else { return };
        match stage {
            Stage::Leased(number) => drop(self.leases.remove(number)),
            Stage::Waiting { turn } => {
                self.queues.lanes.get_mut(lane).map(|queue| queue.remove(turn));
                if self.queues.length_of(lane) == 0 {
                    self.queues.lanes.remove(lane);
                }
            }
        }
    }

    pub(super) fn mover_of(&self, id: ShipmentId) -> Option<&String> {
        let Stage::Leased(number) = self.under_way.get(&id)?.stage else { return None };
        Some(&self.leases.get(&number)?.mover)
    }
}
