//! Taking snapshots. Only a volume's owner can cut its log, so the controller orders the cut, and records it.
//!
//! A snapshot is recorded without being listed, and all those of one request are listed in the batch that records the
//! last. Those of a request that fails, or that a failover loses, are deleted like any other snapshot.

use std::collections::BTreeSet;

use rand::Rng;
use weir_core::{ExtentId, ExtentNumber, VolumeId};
use weir_wire::control::{Garbage, Notification, Refusal, VolumeInfo};
use weir_wire::snapshots::{CreateSnapshots, Creation, volume_name_of};
use weir_wire::versions::{CommitCut, CutCommitted, CutId, CutOrder, Meet, Met};

use super::requests::{Order, Request, TIMEOUT};
use crate::extents::is_open;
use crate::records::{MAX_NUMBER, VolumeRecord};
use crate::state::ControllerState;

/// Writes to all of a group wait for its slowest owner, so a large group would seldom succeed.
const MAX_TOGETHER: usize = 64;
const MAX_REQUESTS: usize = 4096;
/// If a volume has no owner after this many orders, they go to another gateway.
const ORDERS_PER_ADOPTER: u32 = 10;

impl ControllerState {
    /// Begins a request, or says what has become of it.
    pub fn create_snapshots(&mut self, call: &CreateSnapshots) -> Result<Creation, String> {
        if self.is_taking_snapshots(call.request) {
            self.versions.requests.note_repeat(call.request, self.now);
            return Ok(Creation::Pending);
        }
        if let Some(reason) = self.versions.requests.failure(call.request) {
            return Err(reason.clone());
        }
        call.check()?;
        if self.volumes.were_made_by(call.request, &call.names)? {
            return Ok(Creation::Done);
        }
        self.stale_store().map_or(Ok(()), Err)?;
        let heads = call.names.iter().map(|name| self.head_to_cut(name)).collect::<Result<Vec<_>, _>>()?;
        if call.together && BTreeSet::from_iter(&heads).len() > MAX_TOGETHER {
            return Err(format!("at most {MAX_TOGETHER} volumes can be taken together"));
        }
        if self.versions.requests.len() >= MAX_REQUESTS {
            return Err(format!("{MAX_REQUESTS} calls are waiting for their snapshots already"));
        }
        let ids = heads.into_iter().zip(self.take_volume_ids(call.names.len())?).collect();
        let request = Request::new(call, ids, CutId(self.rng.random()), self.now);
        self.versions.requests.add(request);
        self.send_cut_orders();
        Ok(Creation::Pending)
    }

    pub fn is_taking_snapshots(&self, request: u64) -> bool {
        self.versions.requests.is_pending(request)
    }

    fn head_to_cut(&self, snapshot: &str) -> Result<VolumeId, String> {
        let head = self.volumes.find(volume_name_of(snapshot))?;
        self.volumes[head].check_is_staying()?;
        // The snapshot would keep all that has been copied, so regular snapshots would have it copied again without end.
        if let info @ VolumeInfo { is_flattening: true, .. } = &self.volumes[head].record.info {
            return Err(format!("volume '{}' is being flattened: wait for that, or cancel it", info.name));
        }
        if self.versions.requests.is_taking(head, snapshot) {
            return Err(format!("snapshot '{snapshot}' is being taken by another call"));
        }
        self.check_has_room_to_share(head).map(|()| head)
    }

    pub(super) fn watch_snapshot_requests(&mut self) {
        for request in self.versions.requests.remove_overdue(self.now) {
            let head = request.first_untaken().expect("a complete request is not pending");
            let (name, seconds) = (&self.volumes[head].record.info.name, TIMEOUT.as_secs());
            let reason = format!(
                "no gateway took a snapshot of '{name}' within {seconds} s, so none was made: see `weir status`"
            );
            self.fail_request(request, reason);
        }
        let broken = self.versions.requests.broken_cuts(|id, epoch| self.check_owner(id, epoch).is_ok());
        broken.into_iter().for_each(|cut| self.begin_cut_again(cut));
        self.send_cut_orders();
    }

    fn fail_request(&mut self, request: Request, reason: String) {
        self.versions.requests.note_failure(request.number(), reason);
        self.cancel(request);
    }

    /// Each request that involves the volume is checked afresh when its caller repeats it.
    pub fn cancel_snapshots_of(&mut self, head: VolumeId) {
        self.versions.requests.remove_those_of(head).into_iter().for_each(|request| self.cancel(request));
    }

    fn cancel(&mut self, request: Request) {
        self.versions.unwanted.extend(request.taken());
        self.wake = true;
    }

    fn send_cut_orders(&mut self) {
        for Order { volume, cut, together, attempt, sent_before } in
            self.versions.requests.take_due_orders(self.now)
        {
            let order =
                CutOrder { id: cut, info: self.volumes[volume].record.info.clone(), together, attempt };
            self.tell_owner_or_adopter(
                volume,
                (sent_before / ORDERS_PER_ADOPTER).into(),
                Notification::Cut(order),
            );
        }
    }

    /// Notes that an owner has reached a stage. [`Self::meeting`] says whether the others have.
    pub fn meet(&mut self, call: Meet) -> Result<(), Refusal> {
        self.check_owner(call.volume, call.epoch)?;
        if self.versions.requests.of_cut(call.cut).is_some_and(|request| !request.note_stage(call)) {
            self.begin_cut_again(call.cut);
        }
        self.wake = true;
        Ok(())
    }

    pub fn meeting(&self, call: Meet) -> Met {
        self.versions.requests.meeting(call)
    }

    /// The next tick sends the new orders, so a group that keeps failing does not hold its writes all the time.
    fn begin_cut_again(&mut self, cut: CutId) {
        let Some(request) = self.versions.requests.of_cut(cut) else { return };
        let (number, count) = (request.number(), request.snapshot_count());
        match self.take_volume_ids(count as usize).map(|mut ids| ids.next().expect("a request has a name")) {
            Ok(first) => {
                let request = self.versions.requests.of_cut(cut).expect("it was found above");
                self.versions.unwanted.extend(request.taken());
                request.begin_again(CutId(self.rng.random()), first);
            }
            Err(reason) => {
                let failed = self.versions.requests.remove_if(|request| request.number() == number);
                failed.into_iter().for_each(|request| self.fail_request(request, reason.clone()));
            }
        }
        self.wake = true;
    }

    pub fn commit_cut(&mut self, call: CommitCut) -> Result<CutCommitted, Refusal> {
        let CommitCut { mut commit, cut, at, snapshot_garbage } = call;
        let (head, epoch, head_garbage) = (commit.volume, commit.epoch, commit.garbage);
        self.check_writer(head, epoch)?;
        if Some(commit.serial) > self.volumes[head].record.committed {
            if !(self.versions.tree.lowest_cut(head).0..=MAX_NUMBER).contains(&at.0) {
                return Err(Refusal::Invalid(format!("volume {head} cannot be cut at extent {at}")));
            }
            let still_open = self.open_extents_below(head, at);
            if !still_open.is_empty() {
                return Ok(CutCommitted::StillOpen(still_open));
            }
            // No extent may appear below the cut any more, whether or not it becomes a snapshot's.
            let record = &mut self.volumes[head].record;
            record.next_extent = record.next_extent.max(at);
            commit.garbage = Garbage(head_garbage.0.saturating_add(snapshot_garbage.0));
            self.commit(commit)?;

            if let Some(request) = self.versions.requests.of_cut(cut)
                && let Some(snapshots) = request.take(head, epoch, self.now)
            {
                let (number, unix_seconds, mut garbage) =
                    (request.number(), request.unix_seconds(), snapshot_garbage);
                for (id, name) in snapshots {
                    self.add_snapshot(
                        head,
                        at,
                        VolumeRecord { unix_seconds, ..self.snapshot_record(head, id, name, number) },
                    );
                    self.set_garbage(id, std::mem::take(&mut garbage));
                    self.save_version(id);
                }
                self.set_garbage(head, head_garbage);
                self.save_version(head);
                self.list_complete_requests();
            }
        }
        Ok(CutCommitted::Done(self.volumes[head].record.info.clone()))
    }

    fn open_extents_below(&self, head: VolumeId, at: ExtentNumber) -> Vec<ExtentNumber> {
        let id = |number| ExtentId { volume: head, number };
        let below = self.extents.all.range(id(self.versions.tree.lowest_cut(head))..id(at));
        below.filter(|(_, extent)| is_open(extent)).map(|(id, _)| id.number).collect()
    }

    fn snapshot_record(&self, head: VolumeId, id: VolumeId, name: String, request: u64) -> VolumeRecord {
        let head = &self.volumes[head].record;
        let info = VolumeInfo {
            id,
            name,
            revision: 0,
            is_snapshot: true,
            is_flattening: false,
            is_deleted: false,
            ..head.info.clone()
        };
        VolumeRecord { is_listed: false, holding: head.holding, ..head.copied_as(info, request) }
    }

    /// The caller saves both.
    fn add_snapshot(&mut self, head: VolumeId, cut: ExtentNumber, record: VolumeRecord) {
        let (id, holding) = (record.info.id, record.holding);
        self.versions.tree.snapshot(head, id, cut);
        self.add_volume(VolumeRecord { next_extent: cut, ..record });
        let spans: Vec<_> = self.versions.tree[id].kept_spans().collect();
        self.pass_extents(&spans, head, id);
        let record = &mut self.volumes[head].record;
        record.holding = holding.of_new_child(cut);
        record.info.keeping = self.versions.tree.keeping(head);
        record.info.revision += 1;
        self.consider_for_review(id);
        self.consider_for_review(head);
    }

    fn list_complete_requests(&mut self) {
        for request in self.versions.requests.remove_if(Request::is_complete) {
            for id in request.taken() {
                self.volumes.set_listed(id, true);
                self.save_volume(id);
            }
            self.wake = true;
            self.send_cut_orders();
        }
    }
}
