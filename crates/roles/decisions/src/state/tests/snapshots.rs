//! Snapshots, clones and rollbacks, with owners that do as they are told and have no real maps.

use std::mem::take;

use weir_commands::snapshots::*;
use weir_commands::volumes::CapVolume;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{ExtentNumber, Scheme, SessionId, VolumeId};
use weir_wire::control::versions::*;
use weir_wire::control::*;
use weir_wire::types::Extent;
use weir_wire::types::usage::Caps;
use weir_wire::{AdminError, ErrorCode};

use super::rig::{BOTH_VERSIONS, Owned, Rig, SLOTS, copies, striped};

const EXTENT_BYTES: u64 = SLOTS as u64 * BLOCK_BYTES as u64;

fn rig() -> Rig {
    Rig::new(&[64; 8])
}

fn strings(names: &[&str]) -> Vec<String> {
    names.iter().map(|&name| name.into()).collect()
}

pub fn request(request: u64, names: &[&str]) -> CreateSnapshots {
    CreateSnapshots {
        request,
        names: strings(names),
        together: false,
        unix_seconds: 7,
        seen: Default::default(),
    }
}

impl Rig {
    pub fn id_of(&self, name: &str) -> VolumeId {
        self.cell.volumes.named(name).unwrap().record.info.id
    }

    fn notifications(&mut self, session: SessionId) -> Vec<Notification> {
        self.run(0.2);
        take(&mut self.gateways.get_mut(&session).unwrap().1)
    }

    /// Returns the latest order for each volume.
    pub fn orders(&mut self, session: SessionId) -> Vec<CutOrder> {
        let mut orders: Vec<CutOrder> = Vec::new();
        for notifications in self.notifications(session) {
            if let Notification::Cut(order) = notifications {
                orders.retain(|earlier| earlier.info.id != order.info.id);
                orders.push(order);
            }
        }
        orders
    }

    fn reviews(&mut self, session: SessionId) -> Vec<String> {
        let name = |notifications| {
            if let Notification::Review(info) = notifications { Some(info.name) } else { None }
        };
        self.notifications(session).into_iter().filter_map(name).collect()
    }

    /// The map refers to all of the extents in `used`.
    fn holding(&self, volume: VolumeId, used: &[Extent]) -> Holding {
        let keeping = self.cell.volumes[volume].record.info.keeping;
        Holding::measure(keeping, used.iter().map(|extent| (extent.number, EXTENT_BYTES)))
    }

    fn cut_call(&mut self, head: Owned, cut: CutId, used: &[Extent]) -> CommitCut {
        let commit =
            Commit { holding: self.holding(head.volume, used), ..self.commit_call(head, Vec::new()) };
        let at = self.cell.volumes[head.volume].record.next_extent;
        CommitCut { commit, cut, at, snapshot_garbage: Garbage::exactly(0) }
    }

    pub fn cut(&mut self, head: Owned, cut: CutId, used: &[Extent]) {
        let call = self.cut_call(head, cut, used);
        assert!(matches!(self.cell.commit_cut(call), Ok(CutCommitted::Done(_))));
        self.flush();
    }

    pub fn snapshot(&mut self, head: Owned, name: &str, used: &[Extent]) -> VolumeId {
        let call = request(weir_core::checksum(name.as_bytes()).into(), &[name]);
        assert_eq!(self.cell.create_snapshots(&call), Ok(Creation::Pending));
        let order = self.orders(self.cell.owner_of(head.volume).unwrap()).remove(0);
        self.cut(head, order.id, used);
        assert_eq!(self.cell.create_snapshots(&call), Ok(Creation::Done));
        self.flush();
        self.id_of(name)
    }

    pub fn clone_of(&mut self, snapshot: &str, names: &[&str]) -> Result<(), AdminError> {
        let request = weir_core::checksum(names.concat().as_bytes()).into();
        let call = CloneSnapshot {
            request,
            snapshot: snapshot.into(),
            names: strings(names),
            shared: false,
            tenant: None,
            seen: Default::default(),
            are_idle: Default::default(),
        };
        let outcome = self.cell.clone_snapshot(call);
        self.flush();
        outcome
    }

    pub fn delete_named(&mut self, name: &str) {
        let ids = [self.id_of(name)];
        if name.contains('@') { self.cell.delete_snapshots(&ids) } else { self.cell.delete_remaining(&ids) }
            .unwrap();
        self.flush();
    }

    fn review(
        &mut self,
        Owned { volume, epoch }: Owned,
        used: &[Extent],
        unused: &[Extent],
    ) -> Result<(), Refusal> {
        let (delete, holding) =
            (unused.iter().map(|extent| extent.number).collect(), self.holding(volume, used));
        self.cell.review(Review { volume, epoch, delete, garbage: Garbage::exactly(0), holding })?;
        self.flush();
        Ok(())
    }

    fn frees(&self, name: &str) -> SnapshotReport {
        self.cell.find_snapshots(&[name.into()]).unwrap().remove(0)
    }

    fn snapshot_names(&self) -> Vec<String> {
        let listed = self.cell.volumes.records_after(None).filter(|it| it.is_listed && it.info.is_snapshot);
        let mut names = Vec::from_iter(listed.map(|it| it.info.name.clone()));
        names.sort_by_key(|name| weir_commands::snapshots::volume_name_of(name).to_owned());
        names
    }

    fn grant(&mut self, session: SessionId, name: &str) -> Grant {
        match self.claim(session, self.id_of(name), None) {
            Claimed::Granted(grant) => grant,
            other => panic!("not granted: {other:?}"),
        }
    }

    fn two_volumes(&mut self) -> (SessionId, Owned, Owned) {
        let ((gateway, v), w) = (self.attach(copies(3)), self.create("w", copies(3)).unwrap());
        (gateway, v, self.take_over(gateway, w, None))
    }

    fn meet(&mut self, Owned { volume, epoch }: Owned, cut: CutId, stage: CutStage) -> Met {
        let call = Meet { cut, volume, epoch, stage };
        self.cell.meet(call).unwrap();
        self.cell.versions.meeting(call)
    }
}

#[test]
fn only_its_keeper_may_delete_an_extent_and_a_snapshot_is_never_written() {
    let mut rig = rig();
    let (gateway, head) = rig.attach(copies(3));
    let old = rig.write(head, 2);
    let snapshot = rig.snapshot(head, "v@a", &old[..1]);
    let commit = rig.commit_call(head, vec![old[1].number]);
    assert!(matches!(rig.cell.commit(commit), Err(Refusal::Invalid(_))));

    let (snapshot, new) = (rig.take_over(gateway, snapshot, None), rig.write(head, 1));
    let (open, commit) = (rig.open_call(snapshot, Purpose::Writes), rig.commit_call(snapshot, Vec::new()));
    assert!(rig.cell.open(open).is_err() && rig.cell.commit(commit).is_err());
    assert!(rig.review(snapshot, &[], &new).is_err());
    rig.review(snapshot, &old[..1], &old[1..]).unwrap();
    assert_eq!(rig.cell.extents.len(), 2);
    rig.run(3.0);
    rig.assert_at_rest();
}

#[test]
fn no_extent_is_open_below_a_cut_or_can_be_opened_there_later() {
    let mut rig = rig();
    let (gateway, head) = rig.attach(copies(3));
    let (open, _) = rig.open(head, Purpose::Writes).unwrap();
    let late = rig.open_call(head, Purpose::Writes);
    rig.cell.create_snapshots(&request(1, &["v@a"])).unwrap();
    let cut = rig.orders(gateway)[0].id;
    let call = CommitCut { at: ExtentNumber(1000), ..rig.cut_call(head, cut, &[]) };
    assert!(
        matches!(rig.cell.commit_cut(call.clone()), Ok(CutCommitted::StillOpen(numbers)) if numbers == [open.number])
    );

    rig.seal(head, open.number, SLOTS).unwrap();
    for _repeat in 0..2 {
        let Ok(CutCommitted::Done(info)) = rig.cell.commit_cut(call.clone()) else { panic!("not committed") };
        assert_eq!(rig.cell.create_snapshots(&request(1, &["v@a"])), Ok(Creation::Done));
        assert_eq!((info.keeping.from, rig.snapshot_names().len()), (call.at, 1));
    }
    rig.flush();
    rig.fail_over();
    assert!(matches!(rig.cell.open(late), Ok(Opened::Wait { .. })));
}

#[test]
fn a_call_with_one_bad_name_changes_nothing() {
    let mut rig = rig();
    let (_, head) = rig.attach(copies(3));
    rig.snapshot(head, "v@a", &[]);
    let before = rig.store.records.clone();
    for (name, code) in [
        ("v", ErrorCode::InvalidName),
        ("v@x@y", ErrorCode::InvalidName),
        ("u@b", ErrorCode::NoSuchVolume),
        ("v@a", ErrorCode::NameTaken),
        ("v@b", ErrorCode::InvalidRequest),
    ] {
        assert!(rig.cell.create_snapshots(&request(1, &["v@b", name])).unwrap_err().code == code, "{name}");
    }
    assert_eq!(rig.clone_of("v@b", &["c"]).unwrap_err().code, ErrorCode::NoSuchSnapshot);
    assert_eq!(rig.clone_of("v@a", &["c", "v"]).unwrap_err().code, ErrorCode::NameTaken);
    assert_eq!(rig.clone_of("v@a", &["c", "d@e"]).unwrap_err().code, ErrorCode::InvalidName);
    assert_eq!(rig.cell.delete_volumes(&strings(&["v"])).unwrap_err().code, ErrorCode::VolumeHasSnapshots);
    rig.flush();
    assert_eq!(rig.store.records, before);
}

#[test]
fn the_snapshots_of_one_call_appear_at_once_and_a_failover_leaves_none_of_them_behind() {
    let mut rig = rig();
    let (gateway, v, w) = rig.two_volumes();
    let (call, extents) = (request(1, &["v@a", "w@a", "v@b"]), rig.write(v, 1));
    rig.cell.create_snapshots(&call).unwrap();
    let first = rig.orders(gateway)[0].id;
    rig.cut(v, first, &extents);
    assert!(rig.snapshot_names().is_empty() && rig.cell.lookup(&Lookup::of("v@a")).is_none());

    rig.fail_over();
    rig.cut(w, first, &[]);
    assert_eq!(rig.reviews(gateway), ["v"]);
    assert_eq!((rig.cell.volumes.iter().count(), rig.cell.volumes[v.volume].kept.extents), (2, 1));

    assert_eq!(rig.cell.create_snapshots(&call), Ok(Creation::Pending));
    let second = rig.orders(gateway)[0].id;
    [v, w].into_iter().for_each(|head| rig.cut(head, second, &[]));
    assert!(rig.snapshot_names().is_empty());
    assert_eq!(rig.cell.create_snapshots(&call), Ok(Creation::Done));
    rig.flush();
    rig.fail_over();
    assert_eq!(rig.cell.create_snapshots(&call), Ok(Creation::Done));
    assert_eq!(rig.snapshot_names(), ["v@a", "v@b", "w@a"]);
}

#[test]
fn only_a_caller_that_was_there_after_the_cut_gets_its_snapshot_listed() {
    let mut rig = rig();
    let (gateway, head) = rig.attach(copies(3));
    let (first, repeat, before_the_cuts) = (request(1, &["v@a"]), request(2, &["v@a"]), rig.cell.cx.now);
    for call in [&first, &repeat] {
        rig.cell.create_snapshots(call).unwrap();
        rig.run(0.1);
        let cut = rig.orders(gateway).pop().unwrap().id;
        rig.cut(head, cut, &[]);
    }
    let held_up = rig.cell.create_snapshots_if(&first, Default::default(), before_the_cuts);
    assert!(held_up == Ok(Creation::Pending) && rig.snapshot_names().is_empty());

    assert_eq!(rig.cell.create_snapshots(&repeat), Ok(Creation::Done));
    assert_eq!(rig.cell.create_snapshots(&first).unwrap_err().code, ErrorCode::NameTaken);
    rig.run(1.0);
    assert_eq!((rig.snapshot_names().len(), rig.cell.volumes.iter().count()), (1, 2));
}

#[test]
fn a_snapshot_that_is_under_way_gets_a_new_cap_too() {
    let mut rig = rig();
    let (gateway, v, w) = rig.two_volumes();
    let call = request(1, &["v@a", "w@a"]);
    rig.cell.create_snapshots(&call).unwrap();
    let first = rig.orders(gateway)[0].id;
    rig.cut(v, first, &[]);
    let caps = Caps::new(10.try_into().ok(), None);
    rig.cell.cap_volume(CapVolume { name: "v".into(), caps, seen: Default::default() }).unwrap();
    rig.cut(w, first, &[]);
    if rig.cell.create_snapshots(&call) == Ok(Creation::Pending) {
        let second = rig.orders(gateway)[0].id;
        // The same caps do not make it begin once more.
        rig.cell.cap_volume(CapVolume { name: "v".into(), caps, seen: Default::default() }).unwrap();
        [v, w].into_iter().for_each(|head| rig.cut(head, second, &[]));
    }
    assert_eq!(rig.cell.create_snapshots(&call), Ok(Creation::Done));
    assert_eq!(rig.cell.volumes.named("v@a").unwrap().record.info.caps, caps);
}

#[test]
fn a_volume_without_an_owner_is_adopted_for_its_snapshot_and_without_a_gateway_the_call_fails() {
    let mut rig = rig();
    let (call, volume) = (request(1, &["v@a"]), rig.create("v", copies(3)).unwrap());
    while rig.cell.create_snapshots(&call) == Ok(Creation::Pending) {
        rig.run(1.0);
    }
    assert_eq!(rig.cell.create_snapshots(&call).unwrap_err().code, ErrorCode::SnapshotTimedOut);
    let gateway = rig.join("g0");
    rig.cell.create_snapshots(&request(2, &["v@a"])).unwrap();
    assert_eq!(rig.orders(gateway)[0].info.id, volume);
}

#[test]
fn volumes_are_taken_together_only_by_owners_that_all_held_their_writes_at_one_time() {
    let mut rig = rig();
    let (gateway, v, w) = rig.two_volumes();
    let call = CreateSnapshots { together: true, ..request(1, &["v@a", "w@a"]) };
    rig.cell.create_snapshots(&call).unwrap();
    let fix = |rig: &mut Rig, w| {
        let cut = rig.orders(gateway)[0].id;
        for stage in [CutStage::Ready, CutStage::Fixed] {
            assert_eq!([v, w, v].map(|head| rig.meet(head, cut, stage)), [Met::NotYet, Met::All, Met::All]);
        }
        rig.cut(v, cut, &[]);
        cut
    };
    let first = fix(&mut rig, w);
    assert_eq!(rig.meet(w, first, CutStage::GaveUp), Met::CalledOff);

    let second = fix(&mut rig, w);
    let w = rig.take_over(gateway, w.volume, None);
    rig.cut(w, second, &[]);
    assert_eq!(rig.cell.create_snapshots(&call), Ok(Creation::Pending));

    let third = fix(&mut rig, w);
    rig.cut(w, third, &[]);
    assert_eq!(rig.cell.create_snapshots(&call), Ok(Creation::Done));
    assert_eq!(rig.cell.volumes.iter().count(), 4);
}

#[test]
fn a_clone_outlives_its_snapshot_and_that_snapshot_s_volume_and_the_last_one_frees_everything() {
    for mut rig in BOTH_VERSIONS.map(|start| start(&[64; 8])) {
        let (gateway, head) = rig.attach(striped(3));
        let shared = rig.write_cold(head, 3);
        let born = Vec::from_iter(shared.iter().map(|it| it.rectangle().births().start));
        rig.snapshot(head, "v@a", &shared);
        rig.write_cold(head, 1);
        rig.clone_of("v@a", &["c", "d"]).unwrap();
        rig.clone_of("v@a", &["c", "d"]).unwrap();
        rig.delete_named("v@a");
        rig.delete_named("v");
        assert_eq!((rig.cell.status().snapshots.hidden, rig.cell.extents.len()), (1, 3));

        rig.fail_over();
        rig.kill(0);
        rig.run(30.0);
        assert!(rig.cell.extents.values().all(|it| matches!(it.layout.scheme(), Scheme::Stripe(_))));
        assert_eq!(rig.cell.status().degraded_bytes, 0);
        let grant = rig.grant(gateway, "c");
        assert_eq!((grant.extents.len(), grant.lineage.creator_of(born[0])), (3, Some(head.volume)));
        assert!(grant.next_extent > born[2] && grant.info.keeping.from == grant.next_extent);

        rig.delete_named("d");
        assert_eq!((rig.cell.volumes.iter().count(), rig.cell.describe_volume("c").unwrap().extents), (1, 3));
        rig.delete_named("c");
        assert!(rig.cell.extents.is_empty());
        rig.run(3.0);
        rig.assert_at_rest();
    }
}

#[test]
fn each_gateway_that_reads_a_shared_extent_hears_once_that_it_has_moved() {
    let mut rig = Rig::with_keys_before_upgrade(&[64; 8]);
    let (first, head) = rig.attach(striped(3));
    let (second, third, shared) = (rig.join("g1"), rig.join("g2"), rig.write(head, 1));
    rig.snapshot(head, "v@a", &shared);
    rig.clone_of("v@a", &["c", "d", "e"]).unwrap();
    ["c", "d", "e"].into_iter().for_each(|name| drop(rig.grant(second, name)));
    rig.run(15.0);
    let is_move = |notifications: &&Notification| matches!(notifications, Notification::SharedMoved(creator, _) if *creator == head.volume);
    assert_eq!(
        [first, second, third].map(|session| rig.notifications(session).iter().filter(is_move).count()),
        [1, 1, 0]
    );
}

#[test]
fn an_heir_is_asked_for_a_review_until_it_has_looked_at_all_that_it_has_inherited() {
    let mut rig = rig();
    let (gateway, head) = rig.attach(copies(3));
    for name in ["v@a", "v@b"] {
        let written = rig.write(head, 1);
        rig.snapshot(head, name, &written);
    }
    assert!(rig.reviews(gateway).is_empty());
    rig.delete_named("v@b");
    let outdated = rig.holding(head.volume, &[]);
    rig.delete_named("v@a");
    let Owned { volume, epoch } = head;
    rig.cell
        .review(Review { volume, epoch, delete: Vec::new(), garbage: Garbage::exactly(0), holding: outdated })
        .unwrap();
    rig.flush();
    rig.fail_over();
    rig.run(2.5);
    rig.notifications(gateway);
    rig.run(2.0);
    assert_eq!(rig.reviews(gateway), ["v"]);
    rig.review(head, &[], &[]).unwrap();
    rig.run(5.0);
    assert!(rig.reviews(gateway).is_empty());
}

#[test]
fn deleting_a_snapshot_frees_what_the_list_said_that_it_would() {
    let mut rig = rig();
    let (gateway, head) = rig.attach(copies(3));
    let a = rig.write(head, 5);
    rig.snapshot(head, "v@a", &a);
    let b = [&a[..4], &rig.write(head, 3)].concat();
    rig.snapshot(head, "v@b", &b);
    let c = [&b[..2], &b[6..]].concat();
    rig.snapshot(head, "v@c", &c);
    assert_eq!(["v@a", "v@b", "v@c"].map(|name| rig.frees(name).frees_bytes / EXTENT_BYTES), [1, 2, 0]);

    let heir = rig.take_over(gateway, rig.id_of("v@c"), None);
    for (name, unused) in [("v@b", &b[4..6]), ("v@a", &a[2..])] {
        let (report, before) = (rig.frees(name), rig.cell.extents.raw_bytes());
        assert!(!report.is_being_measured);
        rig.delete_named(name);
        assert!(rig.frees("v@c").is_being_measured);
        rig.review(heir, &c, unused).unwrap();
        assert_eq!(before - rig.cell.extents.raw_bytes(), report.frees_raw_bytes, "{name}");
    }
}

#[test]
fn a_rollback_fences_the_old_head_keeps_all_snapshots_and_is_not_repeated_by_a_late_call() {
    let mut rig = rig();
    let (gateway, head) = rig.attach(copies(3));
    let kept = rig.write(head, 1);
    let (a, _, b) = (rig.snapshot(head, "v@a", &kept), rig.write(head, 1), rig.snapshot(head, "v@b", &[]));
    rig.write(head, 1);
    let to =
        |request, volume, snapshot| RollBack { request, targets: vec![RollbackTarget { volume, snapshot }] };
    rig.cell.roll_back(&to(1, head.volume, a), false).unwrap();
    let rolled_back = rig.id_of("v");
    rig.cell.roll_back(&to(1, head.volume, a), false).unwrap();
    let late = rig.commit_call(head, Vec::new());
    assert_eq!(rig.cell.commit(late), Err(Refusal::NotOwner));
    assert_eq!((rig.grant(gateway, "v").extents.len(), rig.cell.extents.len()), (1, 2));
    assert_eq!(rig.snapshot_names(), ["v@a", "v@b"]);
    assert_eq!(
        (rig.frees("v@a").frees_raw_bytes, rig.frees("v@b").frees_raw_bytes),
        (0, rig.cell.extents.raw_bytes() / 2)
    );

    rig.cell.roll_back(&to(2, rolled_back, b), false).unwrap();
    assert_eq!(rig.cell.roll_back(&to(1, head.volume, a), false).unwrap_err().code, ErrorCode::VolumeChanged);
    assert_eq!(rig.grant(gateway, "v").extents.len(), 2);
    rig.run(3.0);
    rig.assert_at_rest();
}

#[test]
fn a_flattened_clone_lets_go_of_its_parent_unless_it_has_been_cut_meanwhile() {
    let mut rig = rig();
    let (gateway, head) = rig.attach(copies(3));
    let shared = rig.write(head, 2);
    rig.snapshot(head, "v@a", &shared);
    rig.clone_of("v@a", &["c"]).unwrap();
    let clone = rig.take_over(gateway, rig.id_of("c"), None);
    // Only a snapshot that was asked for before the flattening began can be taken during it.
    rig.cell.create_snapshots(&request(weir_core::checksum(b"c@b").into(), &["c@b"])).unwrap();
    rig.cell.flatten_volume("c").unwrap();
    assert_eq!(rig.reviews(gateway), ["c"]);

    let finish = |rig: &Rig| {
        let refers_from = rig.cell.volumes[clone.volume].record.info.keeping.from;
        FinishFlatten { volume: clone.volume, epoch: clone.epoch, refers_from }
    };
    let (early, copied) = (finish(&rig), rig.write(clone, 2));
    rig.run(0.5);
    rig.snapshot(clone, "c@b", &copied);
    assert!(rig.cell.finish_flatten(early).unwrap().is_flattening);
    rig.write(clone, 2);
    assert!(!rig.cell.finish_flatten(finish(&rig)).unwrap().is_flattening);
    ["c@b", "v@a", "v"].into_iter().for_each(|name| rig.delete_named(name));
    assert_eq!((rig.cell.extents.len(), rig.cell.describe_volume("c").unwrap().origin), (2, None));
    rig.run(3.0);
    rig.assert_at_rest();
}

#[test]
fn a_full_cell_refuses_snapshots_and_clones_but_rolls_back_and_deletes() {
    let mut rig = rig();
    let (_, head) = rig.attach(copies(3));
    let (a, b) = (rig.snapshot(head, "v@a", &[]), rig.snapshot(head, "v@b", &[]));
    rig.fill(head);
    assert_eq!(rig.cell.create_snapshots(&request(1, &["v@c"])).unwrap_err().code, ErrorCode::NoSpace);
    assert_eq!(rig.clone_of("v@a", &["c"]).unwrap_err().code, ErrorCode::NoSpace);
    rig.cell.delete_snapshots(&[b, b]).unwrap();
    rig.cell
        .roll_back(
            &RollBack { request: 1, targets: vec![RollbackTarget { volume: head.volume, snapshot: a }] },
            false,
        )
        .unwrap();
    rig.run(1.0);
    rig.clone_of("v@a", &["c"]).unwrap();
}

#[test]
fn a_clone_s_records_are_small_however_many_snapshots_and_extents_are_behind_it() {
    let mut rig = Rig::new(&[256; 8]);
    let (_, head) = rig.attach(copies(3));
    for day in 0..50 {
        let written = rig.write(head, 1);
        rig.snapshot(head, &format!("v@{day}"), &written);
    }
    let size = |rig: &Rig| rig.store.records.values().map(Vec::len).sum::<usize>();
    let (before, names) = (size(&rig), Vec::from_iter((0..1000).map(|clone| format!("c{clone}"))));
    rig.clone_of("v@49", &Vec::from_iter(names.iter().map(String::as_str))).unwrap();
    assert!(size(&rig) - before < 1000 * 160, "{} bytes", size(&rig) - before);
    assert_eq!(rig.frees("v@49").clones, 1000);
}

#[test]
fn a_flatten_that_is_cancelled_leaves_the_clone_with_its_parent_and_allows_snapshots_again() {
    let mut rig = rig();
    let (gateway, head) = rig.attach(copies(3));
    rig.snapshot(head, "v@a", &[]);
    rig.clone_of("v@a", &["c"]).unwrap();
    let Owned { volume, epoch } = rig.take_over(gateway, rig.id_of("c"), None);
    rig.cell.flatten_volume("c").unwrap();
    assert!(rig.cell.create_snapshots(&request(1, &["c@b"])).is_err());
    rig.cell.stop_flattening("c").unwrap();
    rig.cell.finish_flatten(FinishFlatten { volume, epoch, refers_from: ExtentNumber(9) }).unwrap();
    assert_eq!(
        (rig.frees("v@a").clones, rig.cell.create_snapshots(&request(1, &["c@b"]))),
        (1, Ok(Creation::Pending))
    );
}
