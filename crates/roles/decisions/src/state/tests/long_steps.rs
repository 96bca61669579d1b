//! A leader that is silent for over a second is deposed, so no step may grow with the cell, and repair must not
//! depend on one leader lasting.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use weir_commands::admin::MaintainNode;
use weir_commands::schedules::{Plan, SetSchedule};
use weir_commands::snapshots::{Creation, RollBack, RollbackTarget};
use weir_commands::volumes::ChangePolicy;
use weir_core::compat::Gate;
use weir_core::{NodeId, slot};
use weir_wire::control::{Claimed, Purpose, Refusal, Release};
use weir_wire::types::NodeState;
use weir_wire::{AdminError, ErrorCode};

use super::rig::*;
use super::snapshots::request;
use crate::space::BeforeDrain;
use crate::state::BeforePolicy;
use crate::versions::MAX_SNAPSHOTS;

#[test]
fn deleted_volumes_are_purged_a_few_thousand_extents_at_a_time() {
    let mut rig = Rig::new(&[32 << 10; 4]);
    rig.cell.cx.config.keep_deleted = Duration::from_secs(1);
    let (gateway, names) = (rig.join("g0"), Vec::from_iter((0..20).map(|nth| format!("v{nth}"))));
    for name in &names {
        let volume = rig.create(name, copies(2)).unwrap();
        let owned = rig.take_over(gateway, volume, None);
        rig.write(owned, 1000);
    }
    rig.cell.delete_volumes(&names).unwrap();
    for _ in 0..600 {
        let before = rig.cell.extents.len();
        rig.run(0.1);
        let purged = before - rig.cell.extents.len();
        assert!(purged <= 10_000, "{purged} extents are purged in one step");
    }
    assert!(rig.cell.extents.is_empty());
}

#[test]
fn one_large_volume_or_snapshot_is_deleted_in_slices_that_a_failover_does_not_end() {
    for name in ["v", "v@last"] {
        let mut rig = Rig::new(&[32 << 10; 4]);
        let (_, owned) = rig.attach(copies(2));
        let shared = rig.write(owned, 3);
        let first = rig.snapshot(owned, "v@first", &shared);
        rig.clone_of("v@first", &["clone"]).unwrap();
        rig.write(owned, 15_000);
        if name == "v" {
            rig.delete_named("v@first");
        } else {
            rig.snapshot(owned, name, &[]);
            let targets = vec![RollbackTarget { volume: owned.volume, snapshot: first }];
            rig.cell.roll_back(&RollBack { request: 1 << 40, targets }, false).unwrap();
        }
        let mut before = rig.cell.extents.len();
        rig.delete_named(name);
        assert!(rig.cell.volumes.named(name).is_none() && rig.cell.trash.is_empty());
        for tick in 0..100 {
            let purged = std::mem::replace(&mut before, rig.cell.extents.len()) - rig.cell.extents.len();
            assert!(purged <= 10_000, "{purged} extents are purged in one step");
            rig.run(0.1);
            if tick == 0 {
                rig.fail_over();
            }
        }
        assert_eq!(rig.cell.extents.len(), shared.len());
        assert!(rig.cell.volumes.iter().all(|(_, volume)| !volume.record.is_remains()));
        rig.assert_at_rest();
    }
}

#[test]
fn a_large_volume_is_deleted_while_the_controller_is_sealing_its_log() {
    let mut rig = Rig::new(&[96 << 10; 4]);
    let (gateway, owned) = rig.attach(copies(2));
    rig.write(owned, 60_000);
    let (open, _) = rig.open(owned, Purpose::Writes).unwrap();
    rig.gateways.remove(&gateway);
    rig.kill(open.layout.pieces()[0].node.0 as usize);
    rig.run(30.0);
    rig.delete_named("v");
    rig.run(5.0);
    assert!(rig.cell.extents.is_empty());
}

/// Runs until the number of pending repairs is `expected`, and checks that no tick changes it by much.
fn settle_in_slices(rig: &mut Rig, mut before: usize, expected: usize) {
    for _ in 0..100 {
        let pending = rig.cell.repairs.pending_count();
        let visited = std::mem::replace(&mut before, pending).abs_diff(pending);
        assert!(visited <= 35_000, "{visited} extents are visited in one step");
        rig.run(0.1);
    }
    assert_eq!(before, expected);
}

#[test]
fn the_pieces_of_nodes_that_go_or_come_together_are_visited_in_slices() {
    let mut rig = Rig::new(&[96 << 10; 6]);
    rig.hold_builds = true;
    let (_, owned) = rig.attach(copies(3));
    let extents = rig.write(owned, 70_000);
    let hit = extents.iter().filter(|extent| extent.layout.nodes().any(|node| node.0 < 2)).count();
    (0..2).for_each(|node| rig.kill(node));
    while rig.cell.repairs.pending_count() == 0 {
        rig.run(0.1);
    }
    let degraded = (rig.cell.status().degraded_bytes / slot::bytes_of(SLOTS)) as usize;
    assert!(degraded.abs_diff(hit) < hit / 20, "status counts {degraded} of {hit} extents");
    settle_in_slices(&mut rig, 0, hit);
    assert_eq!(rig.cell.status().nodes[0].state, NodeState::Lost);
    let exact = hit as u64 * slot::bytes_of(SLOTS);
    assert_eq!(rig.cell.status().degraded_bytes, exact, "the estimate ends with the visit");

    rig.fail_over();
    settle_in_slices(&mut rig, 0, hit);
    assert_eq!(rig.cell.status().degraded_bytes, exact);
    (0..2).for_each(|node| rig.restart(node));
    settle_in_slices(&mut rig, hit, 0);
    rig.hold_builds = false;
    rig.run(20.0);
    rig.assert_at_rest();
}

#[test]
fn status_is_exact_at_once_in_a_cell_that_is_small_enough_to_be_scanned() {
    let mut rig = Rig::new(&[96 << 10; 6]);
    rig.hold_builds = true;
    let (_, owned) = rig.attach(copies(3));
    let extents = rig.write(owned, 16_000);
    let hit = extents.iter().filter(|extent| extent.layout.nodes().any(|node| node.0 < 2)).count();
    (0..2).for_each(|node| rig.kill(node));
    while rig.cell.repairs.pending_count() == 0 {
        rig.run(0.1);
    }
    assert!(rig.cell.repairs.has_rechecks_left(), "the visit must still be under way");
    assert_eq!(rig.cell.status().degraded_bytes, hit as u64 * slot::bytes_of(SLOTS));
}

#[test]
fn bad_pieces_that_are_found_one_by_one_do_not_have_all_of_a_large_node_visited_again_and_again() {
    let mut rig = Rig::new(&[96 << 10; 4]);
    let (_, owned) = rig.attach(copies(3));
    rig.write(owned, 60_000);
    rig.run(1.0);
    // This has all of its pieces visited, which takes a few ticks.
    rig.restart(0);
    for piece in Vec::from_iter(rig.nodes[0].pieces.keys().copied().take(100)) {
        rig.nodes[0].beat.damaged = vec![piece];
        rig.run(0.1);
    }
    assert!(!rig.cell.repairs.has_rechecks_left(), "all of its pieces are still being visited");
    assert!(rig.cell.status().counters.pieces_rebuilt >= 99);
}

#[test]
fn the_drain_of_a_large_node_is_planned_in_slices() {
    let mut rig = Rig::new(&[96 << 10; 6]);
    rig.hold_builds = true;
    let (_, owned) = rig.attach(copies(3));
    rig.write(owned, 70_000);
    rig.cell.drain_node("n0").unwrap();
    let mut before = 0;
    for _ in 0..50 {
        let planned = (1..6).map(|node| rig.cell.repairs.planned_for(NodeId(node)).count()).sum::<usize>();
        let in_one_step = planned - std::mem::replace(&mut before, planned);
        assert!(in_one_step <= 10_000, "{in_one_step} extents are planned in one step");
        rig.run(0.1);
    }
    assert_eq!(before, rig.nodes[0].pieces.len());
}

#[test]
fn the_dry_run_before_a_large_drain_is_made_between_steps_and_holds_only_for_the_same_members() {
    let mut rig = Rig::new(&[16 << 10; 5]);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 27_000);
    let BeforeDrain::Try(trial) = rig.cell.prepare_drain("n0") else { panic!("it would be tried at once") };
    assert!(matches!(rig.cell.prepare_drain("n1"), BeforeDrain::AwaitTrial));
    rig.run(1.0);
    rig.cell.note_drain_outcome(trial.run());
    assert!(matches!(rig.cell.prepare_drain("n0"), BeforeDrain::Nothing));
    assert_eq!(rig.cell.drain_node("n0").unwrap_err().code, ErrorCode::NoSpace);

    rig.add_node(1 << 10);
    rig.run(2.0);
    let BeforeDrain::Try(trial) = rig.cell.prepare_drain("n0") else { panic!("the old outcome still holds") };
    rig.cell.note_drain_outcome(trial.run());
    rig.run(20.0);
    assert!(matches!(rig.cell.prepare_drain("n0"), BeforeDrain::Try(_)));
}

#[test]
fn a_large_volume_is_given_a_new_policy_in_slices() {
    let mut rig = Rig::new(&[96 << 10; 6]);
    rig.hold_builds = true;
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 30_000);
    rig.open(owned, Purpose::Writes).unwrap();
    let call = ChangePolicy { name: "v".into(), policy: copies(3), seen: Default::default() };
    rig.cell.change_policy(call).unwrap();
    let queued = rig.cell.rewrites.conversions().data_bytes() / slot::bytes_of(SLOTS);
    assert!(queued <= 10_000, "{queued} extents are given a new policy in one step");
    assert!(!rig.cell.is_policy_in_force(owned.volume), "its newest extent is still open");

    let (reserved, mut before) = (rig.cell.rewrites.reserved_bytes(), queued);
    for _ in 0..5 {
        rig.run(0.1);
        let queued = rig.cell.rewrites.conversions().data_bytes() / slot::bytes_of(SLOTS);
        assert!(queued - std::mem::replace(&mut before, queued) <= 10_000);
        assert_eq!(rig.cell.rewrites.reserved_bytes(), reserved, "all the room is kept from the start");
    }
    assert_eq!(before, 30_001);
}

#[test]
fn a_large_volumes_new_policy_is_checked_in_slices_with_the_same_outcome_while_its_extents_move() {
    let (mut outcomes, tight) =
        (Vec::new(), [12 << 10, 12 << 10, 12 << 10, 12 << 10, 12 << 10, 96 << 10, 96 << 10]);
    for node_mib in [[96 << 10; 7], tight] {
        let [at_once, in_slices] = [false, true].map(|is_sliced| {
            let mut rig = Rig::new(&node_mib);
            let (_, owned) = rig.attach(copies(2));
            rig.write(owned, 30_000);
            let call = ChangePolicy { name: "v".into(), policy: copies(3), seen: Default::default() };
            if is_sliced {
                assert_eq!(rig.cell.prepare_policy_change(&call), BeforePolicy::Check);
                assert!((0..3).all(|_| rig.cell.go_on_checking_policy().is_none()));
                assert_eq!(rig.cell.prepare_policy_change(&call), BeforePolicy::AwaitCheck);
            }
            rig.cell.drain_node("n0").unwrap();
            rig.run(1.0);
            rig.cell.resume_node("n0").unwrap();
            if is_sliced {
                let trial = rig.cell.go_on_checking_policy().unwrap();
                rig.cell.note_policy_trial(trial());
                assert_eq!(rig.cell.prepare_policy_change(&call), BeforePolicy::Nothing);
            }
            assert!(rig.cell.extents.values().any(|extent| extent.version > 0));
            rig.cell.change_policy(call).map(|()| rig.cell.rewrites.reserved_bytes()).map_err(|why| why.code)
        });
        assert_eq!(at_once, in_slices);
        outcomes.push(at_once.err());
    }
    assert_eq!(outcomes, [None, Some(ErrorCode::NoSpace)]);
}

#[test]
fn nothing_is_built_under_a_policy_that_has_been_changed_back_while_its_extents_were_being_sorted() {
    let mut rig = Rig::new(&[96 << 10; 6]);
    rig.hold_builds = true;
    let (_, owned) = rig.attach(copies(2));
    let extents = rig.write(owned, 30_000);
    for (count, seconds) in [(3, 2.0), (2, 0.0), (3, 0.1), (2, 0.1)] {
        let call = ChangePolicy { name: "v".into(), policy: copies(count), seen: Default::default() };
        rig.cell.change_policy(call).unwrap();
        rig.run(seconds);
        assert!(rig.cell.status().converting_bytes > 0);
        assert!(count == 3 || rig.cell.jobs.busy_extents().is_empty());
    }
    rig.hold_builds = false;
    rig.run(5.0);
    assert_eq!((rig.cell.status().converting_bytes, rig.cell.rewrites.reserved_bytes()), (0, 0));
    assert!(rig.cell.extents.values().map(|it| &it.layout).eq(extents.iter().map(|it| &it.layout)));
    rig.assert_at_rest();
}

#[test]
fn the_check_before_a_node_is_spared_visits_only_extents_with_another_bad_piece() {
    let mut rig = Rig::new(&[96 << 10; 4]);
    rig.hold_builds = true;
    let (_, owned) = rig.attach(copies(2));
    let extents = rig.write(owned, 30_000);
    rig.run(1.0);
    let [good, bad] = [0, 1].map(|nth| extents[0].layout.pieces()[nth]);
    rig.nodes[bad.node.0 as usize].beat.damaged = vec![bad.id];
    rig.run(1.0);
    assert_eq!(rig.cell.nodes.extents_at_risk(good.node, |node| !node.is_up()).len(), 1);

    let name = rig.cell.nodes[good.node].name().to_owned();
    let call = MaintainNode { name: name.clone(), period: Duration::from_secs(60) };
    assert!(rig.cell.maintain_node(call).unwrap_err().message.contains(": 1 extents could not be read"));
    rig.kill(good.node.0 as usize);
    rig.run(2.0);
    assert!(rig.cell.forget_node(&name, false).unwrap_err().message.contains("in 1 extents"));
}

#[test]
fn a_large_volume_is_granted_in_slices() {
    let mut rig = Rig::new(&[96 << 10; 4]);
    let (gateway, owned @ Owned { volume, epoch }) = rig.attach(copies(2));
    rig.write(owned, 30_000);
    rig.cell.release(Release { volume, epoch });
    let Claimed::Granted(first) = rig.claim(gateway, volume, None) else { panic!("it is not granted") };
    assert!(first.extents.len() <= 10_000, "{} extents are granted in one step", first.extents.len());
    let complete = |rig: &Rig| {
        let mut grant = first.clone();
        let fetch =
            async |call| rig.cell.continue_grant(call).inspect(|it| assert!(it.extents.len() <= 10_000));
        grant.complete(fetch).now_or_never().unwrap().map(|()| grant.extents)
    };
    assert!(complete(&rig).unwrap().iter().eq(rig.cell.extents.values()));

    rig.cell.release(Release { volume, epoch: first.epoch });
    assert_eq!(complete(&rig), Err(Refusal::NotOwner));
}

#[test]
fn a_term_takes_up_the_extents_of_a_large_cell_in_slices() {
    let mut rig = Rig::new(&[96 << 10; 4]);
    rig.hold_builds = true;
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 30_000);
    rig.cell
        .change_policy(ChangePolicy { name: "v".into(), policy: copies(3), seen: Default::default() })
        .unwrap();
    rig.flush();
    let (config, now) = (rig.cell.cx.config.clone(), rig.cell.cx.now);
    let mut beginning = super::rig::begin_term(config, &rig.store, weir_core::Term(9), now);
    let queued = |state: &crate::state::ControllerState| {
        state.rewrites.conversions().data_bytes() / slot::bytes_of(SLOTS)
    };
    let mut counts = vec![0, queued(&beginning.state)];
    while beginning.take_step() {
        counts.push(queued(&beginning.state));
    }
    let state = beginning.finish();
    counts.push(queued(&state));
    assert!(
        counts.windows(2).all(|it| it[1] - it[0] <= 10_000),
        "{counts:?} extents are visited as the term begins"
    );
    assert_eq!(queued(&state), 30_000);
    assert_eq!(state.volumes[owned.volume].kept, rig.cell.volumes[owned.volume].kept);
}

#[test]
fn status_looks_at_a_sample_of_a_large_cell_and_misses_no_node_for_having_few_pieces() {
    let mut rig = Rig::new(&[96 << 10, 96 << 10, 96 << 10, 96 << 10, 96 << 10, 16]);
    rig.hold_builds = true;
    let (_, owned) = rig.attach(copies(2));
    let degraded = |rig: &mut Rig| (rig.cell.status().degraded_bytes / slot::bytes_of(SLOTS)) as usize;
    rig.write(owned, 40_000);
    let few = rig.nodes[5].pieces.len();
    assert!((1..=16).contains(&few));

    rig.cell.cx.config.after_blackout = weir_core::AfterBlackout::GoOn;
    // A new leader has checked no node, so every extent is in doubt.
    (0..6).for_each(|node| rig.kill(node));
    rig.fail_over();
    let sampled = rig.cell.repairs.size_of_status_sample(&rig.cell.nodes, &rig.cell.extents);
    assert!(sampled <= 600, "status looks at {sampled} extents");
    assert!(degraded(&mut rig).abs_diff(40_000) < 2000);

    (0..5).for_each(|node| rig.restart(node));
    for _ in 0..50 {
        rig.run(0.1);
        assert!(degraded(&mut rig) >= few, "the pieces of the node that is away are missed");
    }
    assert_eq!(degraded(&mut rig), few);
}

#[test]
fn the_inventory_of_a_large_node_that_has_lost_everything_is_sifted_in_slices() {
    let mut rig = Rig::new(&[96 << 10; 4]);
    let (_, owned) = rig.attach(copies(3));
    let extents = rig.write(owned, 50_000);
    let mut comparison = rig.cell.nodes.begin_comparison(NodeId(0), &[]);
    while rig.cell.nodes.sift(&rig.cell.extents, NodeId(0), &mut comparison) {}
    let left = comparison.extents_left_to_look_up();
    assert!(left <= 20_000, "{left} extents are looked up in one step");

    rig.delete(owned, extents[49_000..].iter().map(|extent| extent.number).collect());
    let nodes = &rig.cell.nodes;
    let findings = nodes.compare_pieces(&rig.cell.extents, NodeId(0), comparison, &Default::default());
    assert_eq!(findings.len(), nodes[NodeId(0)].pieces.len());
}

#[test]
fn a_large_inventory_is_sifted_in_slices_and_what_differs_is_still_found() {
    let mut rig = Rig::new(&[96 << 10; 4]);
    let (_, owned) = rig.attach(copies(3));
    let extents = rig.write(owned, 50_000);
    let mut comparison = rig.cell.nodes.begin_comparison(NodeId(0), &rig.piece_list(0).pieces);
    assert!(rig.cell.nodes.sift(&rig.cell.extents, NodeId(0), &mut comparison));
    // Extents may go between two slices.
    rig.delete(owned, extents[..100].iter().map(|extent| extent.number).collect());
    let findings =
        rig.cell.nodes.compare_pieces(&rig.cell.extents, NodeId(0), comparison, &Default::default());
    assert!(findings.is_empty());

    rig.run(1.0);
    let held = rig.nodes[0].pieces.len();
    rig.nodes[0].pieces.retain(|piece, _| piece.0 % 1000 != 0);
    let lost = held - rig.nodes[0].pieces.len();
    rig.restart(0);
    rig.run(20.0);
    assert_eq!(rig.cell.status().counters.pieces_rebuilt, lost as u64);
    rig.assert_at_rest();
}

fn ask_for_snapshots(rig: &mut Rig, volume: &str, count: usize) -> Result<Creation, AdminError> {
    let names = Vec::from_iter((0..count).map(|nth| format!("{volume}@{nth}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    rig.cell.create_snapshots(&request(weir_core::checksum(volume.as_bytes()).into(), &names))
}

#[test]
fn a_cell_takes_only_so_many_snapshots_and_deletes_them_in_slices() {
    let mut rig = Rig::new(&[64; 4]);
    let (gateway, owned) = rig.attach(copies(2));
    rig.create("w", copies(2)).unwrap();
    ask_for_snapshots(&mut rig, "v", MAX_SNAPSHOTS).unwrap();
    assert!(ask_for_snapshots(&mut rig, "w", 1).is_err(), "those that are being taken count");
    let order = rig.orders(gateway).remove(0);
    rig.cut(owned, order.id, &[]);
    assert_eq!(ask_for_snapshots(&mut rig, "v", MAX_SNAPSHOTS), Ok(Creation::Done));
    assert_eq!(ask_for_snapshots(&mut rig, "w", 1).unwrap_err().code, ErrorCode::LimitReached);
    assert!(rig.warns("takes no more than 100000"));

    let count = |rig: &Rig| rig.cell.volumes.iter().count();
    let mut before = count(&rig);
    rig.cell.delete_snapshots(&rig.cell.volumes.snapshots_by_age("v")[..12_000]).unwrap();
    assert_eq!(rig.cell.volumes.snapshot_count(), MAX_SNAPSHOTS - 12_000);
    for _ in 0..15 {
        let deleted = std::mem::replace(&mut before, count(&rig)) - count(&rig);
        assert!(deleted <= 5000, "{deleted} snapshots are deleted in one step");
        rig.run(0.1);
    }
    assert_eq!(count(&rig), MAX_SNAPSHOTS - 12_000 + 2);
    assert_eq!(ask_for_snapshots(&mut rig, "w", 1), Ok(Creation::Pending));
}

#[test]
fn three_thousand_schedules_that_are_due_at_once_are_followed_a_few_at_a_time() {
    let mut rig = Rig::new(&[32 << 10; 4]);
    let (gateway, plan) = (rig.join("g0"), Some(Plan { every_seconds: 3600, keep: 1 }));
    let mut owned = BTreeMap::new();
    for nth in 0..3000 {
        let volume = rig.create(&format!("v{nth}"), copies(2)).unwrap();
        owned.insert(volume, rig.take_over(gateway, volume, None));
        rig.cell
            .set_schedule(&SetSchedule {
                gate: Gate::early(),
                volume,
                name: "auto".into(),
                plan,
                may_delete: Default::default(),
            })
            .unwrap();
    }
    for _ in 0..200 {
        let before = rig.cell.volumes.snapshot_count();
        rig.cell.follow_schedules(7);
        let orders = rig.orders(gateway);
        assert!(orders.len() <= 32 && rig.cell.volumes.snapshot_count() - before <= 32);
        orders.into_iter().for_each(|order| rig.cut(owned[&order.info.id], order.id, &[]));
    }
    assert!((0..3000).all(|nth| rig.cell.volumes.snapshots_of(&format!("v{nth}")).count() == 1));
}

#[test]
fn three_thousand_backups_that_are_due_at_once_are_made_a_few_at_a_time() {
    use weir_commands::shipments::{BackupKey, ClaimShipments, Report, SetBackupSchedule, Target};

    let (mut rig, gate) = (Rig::new(&[32 << 10; 4]), Gate::early());
    let (gateway, plan) = (rig.join("g0"), Some(Plan { every_seconds: 3600, keep: 1 }));
    let address = weir_host::bucket::Address::Folder("/vault".into());
    rig.cell
        .add_target(Target {
            name: "vault".into(),
            address,
            key: BackupKey([0; 32]),
            identity: Default::default(),
        })
        .unwrap();
    let mut owned = BTreeMap::new();
    for nth in 0..3000 {
        let volume = rig.create(&format!("v{nth}"), copies(2)).unwrap();
        owned.insert(volume, rig.take_over(gateway, volume, None));
        rig.cell
            .set_backup_schedule(SetBackupSchedule {
                gate,
                volume,
                target: "vault".into(),
                plan,
                company: Default::default(),
                may_delete: Default::default(),
            })
            .unwrap();
    }
    rig.cell.take_effects();
    let mut claim = ClaimShipments {
        gate,
        name: "m0".into(),
        gateway: "g0".into(),
        reports: Vec::new(),
        findings: Vec::new(),
    };
    for _ in 0..800 {
        rig.cell.follow_shipments(7);
        let assignments = rig.cell.claim_shipments(&claim).unwrap().assignments;
        assert!(rig.cell.take_effects().changes.len() <= 400);
        let done = |lease| Report {
            contents: Default::default(),
            lease,
            done_bytes: 0,
            saved_bytes: 0,
            read_bytes: 0,
            fault: None,
            end: Some(Ok(())),
        };
        claim.reports = assignments.iter().map(|it| done(it.lease)).collect();
        let orders = rig.orders(gateway);
        assert!(orders.len() <= 32);
        orders.into_iter().for_each(|order| rig.cut(owned[&order.info.id], order.id, &[]));
    }
    let report = rig.cell.backups_report();
    assert_eq!((report.schedules, report.shipments, rig.cell.volumes.snapshot_count()), (3000, 0, 3000));
}

#[test]
fn schedules_that_get_nowhere_leave_room_for_other_shipments() {
    use weir_commands::shipments::{
        Backup, BackupKey, Order, Place, SetBackupSchedule, ShipmentId, StartShipment, Target,
    };

    let (mut rig, gate) = (Rig::new(&[32 << 10; 4]), Gate::early());
    let (gateway, plan) = (rig.join("g0"), Some(Plan { every_seconds: 3600, keep: 1 }));
    for name in ["silent", "sound"] {
        let (address, key) = (weir_host::bucket::Address::Folder(format!("/{name}")), BackupKey([0; 32]));
        rig.cell
            .add_target(Target { name: name.into(), address, key, identity: Default::default() })
            .unwrap();
    }
    for nth in 0..6144 {
        let identity = weir_commands::identities::SnapshotIdentity([0; 16]);
        let backup = Backup {
            name: "old@one".into(),
            place: Place { family: identity, identity },
            unix_seconds: 0,
            size_bytes: 1 << 20,
            policy: copies(2),
            shared: false,
            tenant: None,
            settings: Default::default(),
        };
        let target = "silent".into();
        rig.cell
            .start_shipment(StartShipment { gate, id: ShipmentId(nth), target, order: Order::Verify(backup) })
            .unwrap();
    }
    let volume = rig.create("v", copies(2)).unwrap();
    let owner = rig.take_over(gateway, volume, None);
    for target in ["silent", "sound"].map(String::from) {
        let (company, may_delete) = Default::default();
        rig.cell
            .set_backup_schedule(SetBackupSchedule { gate, volume, target, plan, company, may_delete })
            .unwrap();
    }
    for _ in 0..10 {
        rig.cell.follow_shipments(7);
        rig.orders(gateway).into_iter().for_each(|order| rig.cut(owner, order.id, &[]));
    }
    let names = Vec::from_iter(
        rig.cell.volumes.snapshots_of("v").map(|it| rig.cell.volumes[it].record.info.name.clone()),
    );
    assert!(matches!(&names[..], [only] if only.starts_with("v@to-sound")), "{names:?}");
}

#[test]
fn a_dead_node_is_lost_although_the_leader_keeps_changing() {
    let mut rig = Rig::new(&[64; 5]);
    rig.cell.cx.config.rebuild_after = Duration::from_secs(60);
    rig.kill(0);
    for _ in 0..10 {
        rig.fail_over();
        rig.run(45.0);
    }
    assert_eq!(rig.cell.status().nodes[0].state, NodeState::Lost, "the state of the dead node");
}
