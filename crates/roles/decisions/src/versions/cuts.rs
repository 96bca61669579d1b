//! Taking snapshots. Only a volume's owner can cut its log, so the controller orders the cut, and records it.
//!
//! A snapshot is recorded without being listed. All those of one request are listed together, and only by a call that
//! shows that their caller was still there after the last cut. Those of a request that fails, that is given up, or that a
//! failover loses, are deleted like any other snapshot.

use std::collections::BTreeSet;

use rand::Rng;
use weir_commands::guarded::Revisions;
use weir_commands::snapshots::{CreateSnapshots, Creation, volume_name_of};
use weir_core::compat::Gate;
use weir_core::{Epoch, ExtentId, ExtentNumber, VolumeId};
use weir_host::Instant;
use weir_wire::control::versions::{CutId, CutOrder, Meet, Met};
use weir_wire::control::{Garbage, Notification, Refusal};
use weir_wire::types::VolumeInfo;
use weir_wire::{AdminError, refusal};

use super::Versions;
use super::requests::{Order, Request, TIMEOUT};
use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::extents::{Extents, is_open};
use crate::ownership::{Action, Sessions, Volumes};
use crate::records::VolumeRecord;

/// Writes to all of a group wait for its slowest owner, so a large group would seldom succeed.
pub const MAX_TOGETHER: usize = 64;
const MAX_REQUESTS: usize = 4096;
/// Status, a list and the start of a term each visit every snapshot in one step, which takes about 0.15 s for this many.
pub const MAX_SNAPSHOTS: usize = 100_000;
/// If a volume has no owner after this many orders, they go to another gateway.
const ORDERS_PER_ADOPTER: u32 = 10;

/// A cut whose checkpoint the volume's owner has committed.
pub struct TakenCut {
    pub cut: CutId,
    pub head: VolumeId,
    pub epoch: Epoch,
    pub at: ExtentNumber,
    /// The garbage in the extents from the cut on, and in those below it.
    pub head_garbage: Garbage,
    pub snapshot_garbage: Garbage,
    /// With it, the snapshots get identities.
    pub gate: Option<Gate<11>>,
}

impl Versions {
    /// Begins a request, ends it, or says what has become of it.
    pub fn create_snapshots(
        &mut self,
        cx: &mut Context,
        cell: &mut CellInfo,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        (call, revisions, wanted_at): (&CreateSnapshots, Revisions, Instant),
        check_room: impl FnOnce(&Volumes, &[VolumeId]) -> Result<(), AdminError>,
    ) -> Result<Creation, AdminError> {
        if let Some(request) = self.requests.remove_if_cut_by(call.request, wanted_at) {
            // A snapshot that is dropped raises the revision of the settings, so a check of that would fail each next try too.
            let revisions = Revisions { settings: None, ..revisions };
            return self.list_snapshots_of(cx, volumes, request, revisions).map(|()| Creation::Done);
        }
        if self.requests.is_pending(call.request) {
            self.requests.note_repeat(call.request, cx.now);
            return Ok(Creation::Pending);
        }
        if let Some(reason) = self.requests.failure(call.request) {
            return Err(reason.clone());
        }
        call.check()?;
        if volumes.were_made_by(call.request, &call.names)? {
            return Ok(Creation::Done);
        }
        cell.check_store(cx.now)?;
        volumes.check_seen(&call.seen, call.names.iter().map(|name| volume_name_of(name)))?;
        let heads =
            call.names.iter().map(|name| self.head_to_cut(volumes, name)).collect::<Result<Vec<_>, _>>()?;
        let distinct = BTreeSet::from_iter(heads.iter().copied());
        distinct.iter().try_for_each(|&head| check_revisions(volumes, head, revisions))?;
        check_room(volumes, &heads)?;
        if call.together && distinct.len() > MAX_TOGETHER {
            return Err(refusal!(InvalidRequest, "at most {MAX_TOGETHER} volumes can be taken together"));
        }
        if self.requests.len() >= MAX_REQUESTS {
            return Err(refusal!(Busy, "{MAX_REQUESTS} calls are waiting for their snapshots already"));
        }
        let count = volumes.snapshot_count() + self.requests.snapshot_count();
        if count + call.names.len() > MAX_SNAPSHOTS {
            return Err(refusal!(
                LimitReached,
                "a cell can have {MAX_SNAPSHOTS} snapshots, and this one has {count}, so none was made: delete some first"
            ));
        }
        let ids = heads.into_iter().zip(cell.take_volume_ids(cx, call.names.len())?).collect();
        let request = Request::new(call, ids, CutId(cx.rng.random()), cx.now);
        self.requests.add(request);
        self.send_cut_orders(cx, sessions, volumes);
        Ok(Creation::Pending)
    }

    pub fn awaits_cuts(&self, request: u64) -> bool {
        self.requests.awaits_cuts(request)
    }

    fn list_snapshots_of(
        &mut self,
        cx: &mut Context,
        volumes: &mut Volumes,
        request: Request,
        revisions: Revisions,
    ) -> Result<(), AdminError> {
        let names = Vec::from_iter(request.taken().map(|id| volumes[id].record.info.name.clone()));
        // Several requests may be taking a snapshot of one name, such as one that was given up and its repeat.
        let checked = volumes
            .were_made_by(request.number(), &names)
            .and_then(|_| request.heads().try_for_each(|head| check_revisions(volumes, head, revisions)));
        if let Err(reason) = checked {
            self.fail_request(cx, request, reason.clone());
            return Err(reason);
        }
        for id in request.taken() {
            volumes.set_listed(id, true);
            volumes.save_volume(cx, id);
        }
        cx.wake();
        Ok(())
    }

    fn head_to_cut(&self, volumes: &Volumes, snapshot: &str) -> Result<VolumeId, AdminError> {
        let head = volumes.find(volume_name_of(snapshot))?;
        volumes.check_allows(head, Action::Cut)?;
        Ok(head)
    }

    pub fn watch_snapshot_requests(
        &mut self,
        cx: &mut Context,
        cell: &mut CellInfo,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
    ) {
        for request in self.requests.remove_overdue(cx.now) {
            let reason = match request.first_untaken().map(|head| &volumes[head].record.info.name) {
                Some(name) => refusal!(
                    SnapshotTimedOut,
                    "no gateway took a snapshot of '{name}' within {} s, so none was made: see `weir status`",
                    TIMEOUT.as_secs()
                )
                .volume(name),
                None => refusal!(
                    SnapshotTimedOut,
                    "the command stood still for too long, so no snapshot was made"
                ),
            };
            self.fail_request(cx, request, reason);
        }
        let broken = self.requests.broken_cuts(|id, epoch| volumes.check_owner(sessions, id, epoch).is_ok());
        broken.into_iter().for_each(|cut| self.begin_cut_again(cx, cell, cut));
        self.send_cut_orders(cx, sessions, volumes);
    }

    fn fail_request(&mut self, cx: &mut Context, request: Request, reason: AdminError) {
        self.requests.note_failure(request.number(), reason);
        self.cancel(cx, request);
    }

    pub fn refuse_cut(&mut self, cx: &mut Context, cut: CutId, reason: AdminError) {
        let number = self.requests.of_cut(cut).map(|request| request.number());
        let failed = self.requests.remove_if(|request| Some(request.number()) == number);
        failed.into_iter().for_each(|request| self.fail_request(cx, request, reason.clone()));
    }

    /// Each request that involves the volume is checked afresh when its caller repeats it.
    pub fn cancel_snapshots_of(&mut self, cx: &mut Context, head: VolumeId) {
        self.requests.remove_those_of(head).into_iter().for_each(|request| self.cancel(cx, request));
    }

    fn cancel(&mut self, cx: &mut Context, request: Request) {
        self.unwanted.extend(request.taken());
        cx.wake();
    }

    fn send_cut_orders(&mut self, cx: &mut Context, sessions: &mut Sessions, volumes: &mut Volumes) {
        volumes.set_being_cut(self.requests.uncut_heads());
        for Order { volume, cut, together, attempt, sent_before } in self.requests.take_due_orders(cx.now) {
            let order = CutOrder { id: cut, info: volumes[volume].record.info.clone(), together, attempt };
            volumes.tell_owner_or_adopter(
                cx,
                sessions,
                volume,
                (sent_before / ORDERS_PER_ADOPTER).into(),
                Notification::Cut(order),
            );
        }
    }

    /// Notes that an owner has reached a stage. [`Self::meeting`] says whether the others have.
    pub fn meet(
        &mut self,
        cx: &mut Context,
        cell: &mut CellInfo,
        sessions: &Sessions,
        volumes: &Volumes,
        call: Meet,
    ) -> Result<(), Refusal> {
        volumes.check_owner(sessions, call.volume, call.epoch)?;
        if self.requests.of_cut(call.cut).is_some_and(|request| !request.note_stage(call)) {
            self.begin_cut_again(cx, cell, call.cut);
        }
        cx.wake();
        Ok(())
    }

    pub fn meeting(&self, call: Meet) -> Met {
        self.requests.meeting(call)
    }

    /// The next tick sends the new orders, so a group that keeps failing does not hold its writes all the time.
    fn begin_cut_again(&mut self, cx: &mut Context, cell: &mut CellInfo, cut: CutId) {
        let Some(request) = self.requests.of_cut(cut) else { return };
        let count = request.snapshot_count();
        match cell
            .take_volume_ids(cx, count as usize)
            .map(|mut ids| ids.next().expect("a request has a name"))
        {
            Ok(first) => {
                let request = self.requests.of_cut(cut).expect("it was found above");
                self.unwanted.extend(request.taken());
                request.begin_again(CutId(cx.rng.random()), first);
            }
            Err(reason) => self.refuse_cut(cx, cut, reason),
        }
        cx.wake();
    }

    /// Makes the snapshots that were waiting for a cut. Returns the copied extents that have passed to them.
    pub fn record_cut(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        extents: &Extents,
        taken: TakenCut,
    ) -> Vec<ExtentId> {
        let TakenCut { cut, head, epoch, at, head_garbage, mut snapshot_garbage, gate } = taken;
        let Some(request) = self.requests.of_cut(cut) else { return Vec::new() };
        let Some(snapshots) = request.take(head, epoch, cx.now) else { return Vec::new() };
        let is_complete = request.is_complete();
        let (number, unix_seconds, mut passed) = (request.number(), request.unix_seconds(), Vec::new());
        for (id, name) in snapshots {
            let record = VolumeRecord {
                unix_seconds,
                next_extent: at,
                identity: gate.map(|gate| self.identities.draw(cx, gate)).unwrap_or_default(),
                ..snapshot_record(volumes, head, id, name, number)
            };
            passed.extend(self.add_snapshot(cx.now, sessions, volumes, extents, head, record));
            volumes.set_garbage(id, std::mem::take(&mut snapshot_garbage));
            self.save_version(cx, volumes, id);
        }
        volumes.set_garbage(head, head_garbage);
        self.save_version(cx, volumes, head);
        if is_complete {
            self.requests.note_complete(number);
            cx.wake();
            self.send_cut_orders(cx, sessions, volumes);
        }
        passed
    }

    pub fn open_extents_below(
        &self,
        extents: &Extents,
        head: VolumeId,
        at: ExtentNumber,
    ) -> Vec<ExtentNumber> {
        let id = |number| ExtentId { volume: head, number };
        let below = extents.range(id(self.tree.lowest_cut(head))..id(at));
        below.filter(|(_, extent)| is_open(extent)).map(|(id, _)| id.number).collect()
    }

    /// Returns the copied extents that have passed to the snapshot. The caller saves both versions.
    fn add_snapshot(
        &mut self,
        now: Instant,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        extents: &Extents,
        head: VolumeId,
        record: VolumeRecord,
    ) -> Vec<ExtentId> {
        let (id, holding, cut) = (record.info.id, record.holding, record.next_extent);
        self.tree.snapshot(head, id, cut);
        volumes.add_volume(now, sessions, record);
        let spans: Vec<_> = self.tree[id].kept_spans().collect();
        let passed = volumes.pass_extents(extents, &spans, head, id);
        volumes.set_holding(head, holding.of_new_child(cut));
        volumes.set_keeping(head, self.tree.keeping(head));
        self.consider_for_review(volumes, id);
        self.consider_for_review(volumes, head);
        passed
    }
}

fn check_revisions(volumes: &Volumes, head: VolumeId, revisions: Revisions) -> Result<(), AdminError> {
    let record = &volumes[head].record;
    revisions.check(&record.info, &record.writers.attachments)
}

fn snapshot_record(
    volumes: &Volumes,
    head: VolumeId,
    id: VolumeId,
    name: String,
    request: u64,
) -> VolumeRecord {
    let head = &volumes[head].record;
    let info = VolumeInfo {
        id,
        name,
        revision: 0,
        is_snapshot: true,
        is_flattening: false,
        hydration: Default::default(),
        is_deleted: false,
        flash: head.info.flash_handed_down(),
        ..head.info.clone()
    };
    VolumeRecord { is_listed: false, holding: head.holding, ..head.copied_as(info, request) }
}
