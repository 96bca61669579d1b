//! No sequence of calls about snapshots stops a controller, or leaves records that the next one cannot take over.
//!
//! It starts with a snapshot, a clone of it, and snapshots of both volumes that have been ordered and not yet cut.
#![no_main]

use libfuzzer_sys::fuzz_target;
use weir_commands::snapshots::*;
use weir_commands::volumes::DeleteVolumes;
use weir_core::{ExtentId, ExtentNumber, SlotBitmap};
use weir_fuzz::calls::{Step, model, perform};
use weir_fuzz::cell::{Ownership, check_controller_and_successor, start_controller, start_nodes};
use weir_fuzz::node::CONTROLLER;
use weir_metastore::MemoryStore;
use weir_wire::Controllers;
use weir_wire::control::versions::*;
use weir_wire::control::*;
use weir_world::World;

const FIRST: ExtentNumber = ExtentNumber(1);

/// Several names are taken together.
fn create(request: u64, names: &[&str]) -> CreateSnapshots {
    let (together, names) = (names.len() > 1, names.iter().map(|&name| name.into()).collect());
    CreateSnapshots { request, names, together, unix_seconds: 1, seen: Default::default() }
}

fn clone(request: u64, snapshot: &str, name: &str) -> CloneSnapshot {
    CloneSnapshot {
        request,
        snapshot: snapshot.into(),
        names: vec![name.into()],
        shared: false,
        tenant: None,
        seen: Default::default(),
        are_idle: Default::default(),
    }
}

/// Asks for a snapshot, and returns the call that would answer the order.
async fn order(controllers: &Controllers, head: &Ownership, call: &CreateSnapshots) -> CommitCut {
    let Ownership { session, volume, epoch } = *head;
    controllers.call(call).await.unwrap();
    let mut cursor = None;
    let CutOrder { id: cut, info, .. } = loop {
        let renewal = controllers.call(&Renew::empty(session, cursor)).await.unwrap();
        cursor = Some(renewal.cursor);
        let is_wanted = |order: &CutOrder| order.info.id == volume && order.together == call.together;
        let mut orders = renewal.notifications.into_iter().filter_map(|notifications| {
            if let Notification::Cut(it) = notifications { Some(it) } else { None }
        });
        if let Some(order) = orders.find(is_wanted) {
            break order;
        }
    };
    let (serial, garbage) = (call.request, Garbage::exactly(0));
    let holding = Holding::measure(info.keeping, [(FIRST, 4096)]);
    let commit = Commit {
        volume,
        epoch,
        serial,
        checkpoint: vec![],
        delete: vec![],
        garbage,
        holding,
        stored_bytes: 1,
    };
    CommitCut { commit, cut, at: ExtentNumber(2), snapshot_garbage: garbage }
}

async fn claim(controllers: &Controllers, head: &Ownership, name: &str) -> Ownership {
    let (session, volume) = (head.session, controllers.call(&Lookup::of(name)).await.unwrap().info.id);
    let claim = Claim { session, volume, held: None, writer: None, seen: None, claimant: Default::default() };
    let Ok(Claimed::Granted(grant)) = controllers.call(&claim).await else { panic!("not granted") };
    Ownership { session, volume, epoch: grant.epoch }
}

fuzz_target!(|steps: Vec<Step>| {
    let (world, store) = (World::new(0), MemoryStore::default());
    let (controller, _nodes) = (start_controller(&world, &store), start_nodes(&world));
    let head @ Ownership { session, volume, epoch } = Ownership::obtain(&world);
    let (controllers, garbage) = (Controllers::new(&world.host(), &[CONTROLLER.into()]), Garbage::exactly(0));
    let (snapshot, child, next_cut) = world.block_on(async {
        controllers.call(&Seal { volume, epoch, lengths: vec![(FIRST, 8)], garbage }).await.unwrap();
        let cut = order(&controllers, &head, &create(2, &["v@a"])).await;
        assert!(matches!(controllers.call(&cut).await, Ok(CutCommitted::Done(_))));
        controllers.call(&clone(3, "v@a", "c")).await.unwrap();
        let (snapshot, child) =
            (claim(&controllers, &head, "v@a").await, claim(&controllers, &head, "c").await);
        (snapshot, child, order(&controllers, &head, &create(4, &["v@b", "c@b"])).await)
    });

    let meet = |stage| model(&Meet { cut: next_cut.cut, volume, epoch, stage });
    let review = |&Ownership { volume, epoch, .. }| {
        model(&Review { volume, epoch, delete: vec![FIRST], garbage, holding: next_cut.commit.holding })
    };
    let (extent, live) = (ExtentId { volume, number: FIRST }, SlotBitmap::of(8, [1]));
    let models = [
        model(&Renew::empty(session, None)),
        model(&create(4, &["v@b", "c@b"])),
        model(&create(5, &["c@a"])),
        meet(CutStage::Ready),
        meet(CutStage::Fixed),
        model(&Meet { cut: next_cut.cut, volume: child.volume, epoch: child.epoch, stage: CutStage::Fixed }),
        model(&next_cut),
        model(&next_cut.commit),
        model(&head.open(ExtentNumber(2))),
        model(&child.open(ExtentNumber(2))),
        review(&head),
        review(&snapshot),
        model(&Squeeze { volume: snapshot.volume, epoch: snapshot.epoch, extent, live }),
        model(&clone(6, "v@b", "d")),
        model(&FlattenVolume { name: "c".into(), cancel: false, seen: Default::default() }),
        model(&FinishFlatten { volume: child.volume, epoch: child.epoch, refers_from: ExtentNumber(2) }),
        model(&RollBack { request: 7, targets: vec![RollbackTarget { volume, snapshot: snapshot.volume }] }),
        model(&DeleteSnapshots { snapshots: vec![snapshot.volume], force: true }),
        model(&DeleteVolumes { names: vec!["c".into()], force: true, seen: Default::default() }),
        model(&DeleteVolumes { names: vec!["v".into()], force: true, seen: Default::default() }),
        model(&Release { volume, epoch }),
        model(&FindSnapshots { names: vec!["v@a".into()] }),
        model(&ListSnapshotNames { volume: "v".into() }),
    ];
    perform(&world, CONTROLLER, &models, &steps);
    check_controller_and_successor(&world, &store, controller);
});
