use std::time::Duration;

use weir_commands::admin::MaintainNode;
use weir_core::{DiskId, ExtentId, Incarnation, NodeId, PieceId, StoreId};
use weir_wire::ErrorCode;
use weir_wire::control::{Claimed, Purpose, Refusal};
use weir_wire::node::Holding;
use weir_wire::types::NodeState;
use weir_wire::types::NodeState::{Lost, Suspect, Up};

use super::rig::*;
use crate::FailureDomain;
use crate::context::NodeCommand;
use crate::records::Records;

fn state(rig: &mut Rig, node: usize) -> NodeState {
    rig.cell.status().nodes[node].state
}

#[test]
fn a_silent_node_is_suspect_then_lost_and_up_again_once_it_is_back() {
    let mut rig = Rig::new(&[64; 4]);
    rig.kill(0);
    for (seconds, expected) in [(1.0, Up), (1.0, Suspect), (2.5, Suspect), (1.0, Lost)] {
        rig.run(seconds);
        assert_eq!(state(&mut rig, 0), expected);
    }
    rig.restart(0);
    rig.run(0.2);
    assert_eq!(state(&mut rig, 0), Up);
}

#[test]
fn a_node_that_nobody_can_call_is_lost_although_its_heartbeats_arrive() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(3));
    rig.write(owned, 10);
    for _ in 0..3000 {
        rig.nodes[0].is_alive = true;
        rig.hear(0);
        rig.kill(0);
        rig.run(0.1);
    }
    assert_eq!(rig.cell.status().nodes[0].state, Lost, "the state of the node that cannot be called");
    assert!(rig.warns("n0 sends heartbeats, but cannot be called"));
    rig.nodes[0].is_alive = true;
    rig.run(1.0);
    assert_eq!(state(&mut rig, 0), Up);
    rig.assert_at_rest();
}

#[test]
fn a_node_that_cannot_be_called_is_not_forgotten_with_a_last_copy_and_vouches_for_no_other() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(2));
    let extent = rig.write(owned, 1).remove(0);
    let [dead, cut_off] = [0, 1].map(|nth| extent.layout.pieces()[nth].node.0 as usize);
    rig.kill(dead);
    for _ in 0..300 {
        rig.nodes[cut_off].is_alive = true;
        rig.hear(cut_off);
        rig.kill(cut_off);
        rig.run(0.1);
    }
    assert_eq!(state(&mut rig, cut_off), Lost);
    for node in [cut_off, dead] {
        let outcome = rig.cell.forget_node(&format!("n{node}"), false);
        assert!(outcome.is_err_and(|why| why.code == ErrorCode::LastCopy), "n{node} is forgotten");
    }
}

#[test]
fn a_controller_that_can_call_nobody_blames_no_node() {
    let mut rig = Rig::new(&[64; 5]);
    for _ in 0..600 {
        rig.nodes.iter_mut().for_each(|node| node.is_alive = true);
        rig.hear_nodes();
        (0..5).for_each(|node| rig.kill(node));
        rig.run(0.1);
    }
    assert!(rig.cell.status().nodes.iter().all(|node| node.state == Up));
    assert!(rig.warns("cannot be called"));
}

#[test]
fn the_node_with_the_last_copy_is_refused_maintenance_just_after_a_failover() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(2));
    let extent = rig.write(owned, 1).remove(0);
    let [dead, last] = [0, 1].map(|nth| extent.layout.pieces()[nth].node.0 as usize);
    let call = MaintainNode { name: format!("n{last}"), period: Duration::from_secs(600) };
    rig.kill(dead);
    rig.run(4.0);
    assert!(rig.cell.maintain_node(call.clone()).is_err());
    rig.fail_over();
    rig.run(0.2);
    assert!(rig.cell.maintain_node(call).is_err(), "the last copy may be stopped");
}

#[test]
fn maintenance_is_not_renewed_for_a_node_that_has_come_to_have_the_last_copy() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(2));
    let extent = rig.write(owned, 1).remove(0);
    let [dead, last] = [0, 1].map(|nth| extent.layout.pieces()[nth].node.0 as usize);
    let call = MaintainNode { name: format!("n{last}"), period: Duration::from_secs(600) };
    rig.cell.maintain_node(call.clone()).unwrap();
    rig.cell.maintain_node(call.clone()).unwrap();
    rig.kill(dead);
    rig.run(2.0);
    assert!(rig.cell.maintain_node(call).is_err(), "the last copy may be stopped");
}

#[test]
fn a_drain_puts_no_last_copies_on_nodes_that_have_been_told_that_they_may_stop() {
    let mut rig = Rig::new(&[64, 64, 64, 64, 64, 512, 512, 512]);
    let (_, owned) = rig.attach(copies(2));
    let large = ["n5", "n6", "n7"];
    for name in large {
        rig.cell.maintain_node(MaintainNode { name: name.into(), period: Duration::from_secs(600) }).unwrap();
        // The recorders must follow before the next can be spared.
        rig.run(8.0);
    }
    rig.write(owned, 130);
    ["n0", "n1"].into_iter().for_each(|name| rig.cell.drain_node(name).unwrap());
    rig.run(30.0);
    let at_risk = rig.cell.extents.values().filter(|extent| extent.layout.nodes().all(|node| node.0 >= 5));
    assert_eq!(at_risk.count(), 0, "extents that are only on nodes in maintenance");

    large.into_iter().for_each(|name| rig.cell.resume_node(name).unwrap());
    rig.run(30.0);
    assert!(rig.nodes[..2].iter().all(|node| node.pieces.is_empty()));
    rig.assert_at_rest();
}

#[test]
fn downtime_adds_up_if_a_node_flaps() {
    let mut rig = Rig::new(&[64; 4]);
    for expected in [Suspect, Lost] {
        rig.kill(0);
        rig.run(3.0);
        assert_eq!(state(&mut rig, 0), expected);
        rig.restart(0);
        rig.run(0.5);
    }
}

#[test]
fn nobody_is_blamed_for_the_controllers_own_pause() {
    let mut rig = Rig::new(&[64; 4]);
    let (session, owned) = rig.attach(copies(2));
    let other = rig.join("g1");
    rig.cell.advance(rig.cell.cx.now + Duration::from_secs(60), rig.store.metadata_version);
    rig.cell.tick();
    assert!(rig.cell.status().nodes.iter().all(|node| node.state == Up));
    assert!(matches!(rig.claim(other, owned.volume, None), Claimed::Elsewhere { .. }));
    assert_eq!(rig.renew(session), Ok(()));
}

#[test]
fn nobody_is_blamed_for_the_controllers_backlog_and_a_dead_node_is_missed_after_it() {
    let mut rig = Rig::new(&[64; 4]);
    rig.kill(0);
    for _ in 0..10 {
        rig.cell.advance(rig.cell.cx.now + Duration::from_millis(300), rig.store.metadata_version);
    }
    rig.cell.tick();
    assert!(rig.cell.status().nodes.iter().all(|node| node.state == Up));
    rig.run(2.0);
    assert_eq!([state(&mut rig, 0), state(&mut rig, 1)], [Suspect, Up]);
}

#[test]
fn a_node_may_not_say_what_it_lacks_before_its_inventory_is_compared() {
    let mut rig = Rig::new(&[64; 4]);
    rig.restart(0);
    assert!(!rig.cell.heartbeat(rig.nodes[0].beat.clone()).unwrap().reconciled);
    rig.flush();
    assert!(rig.cell.heartbeat(rig.nodes[0].beat.clone()).unwrap().reconciled);
}

#[test]
fn an_inventory_does_not_judge_pieces_sealed_after_it_was_asked_for() {
    let mut rig = Rig::new(&[64; 3]);
    let (_, owned) = rig.attach(copies(2));
    rig.fail_over();
    rig.hear_nodes();
    let inventory_of_first = |command| match command {
        (NodeId(0), NodeCommand::Inventory { serial }) => Some(serial),
        _ => None,
    };
    let serial = rig.cell.cx.take_commands().into_iter().find_map(inventory_of_first).expect("an inventory");
    let piece_list = rig.piece_list(0);
    rig.write(owned, 10);
    rig.cell.inventory_taken(NodeId(0), serial, Some(piece_list));
    assert_eq!(rig.cell.repairs.pending_count(), 0);
}

#[test]
fn a_controller_that_is_too_busy_to_tick_asks_for_no_more_inventories() {
    let mut rig = Rig::new(&[64; 3]);
    let (_, owned) = rig.attach(copies(2));
    let extent = ExtentId { volume: owned.volume, number: rig.write(owned, 1)[0].number };
    rig.fail_over();
    for id in rig.cell.nodes.ids() {
        rig.cell.nodes.pretend_to_hold(id, (0..120_000).map(|piece| (PieceId(piece), extent)));
    }
    let asked = |rig: &Rig| {
        rig.cell
            .cx
            .effects()
            .commands
            .iter()
            .filter(|(_, command)| matches!(command, NodeCommand::Inventory { .. }))
            .count()
    };
    for _ in 0..10 {
        rig.cell.advance(rig.cell.cx.now + Duration::from_millis(300), rig.store.metadata_version);
        rig.hear_nodes();
        rig.cell.dispatch();
    }
    assert_eq!(asked(&rig), 1);
    (0..3).for_each(|_| rig.cell.tick());
    assert_eq!(asked(&rig), 3);
}

#[test]
fn a_node_that_returns_empty_or_old_is_made_whole_and_keeps_no_orphans() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(3));
    let early = rig.write(owned, 10);
    let old_disk = rig.nodes[1].pieces.clone();
    rig.write(owned, 10);
    rig.delete(owned, early.iter().map(|extent| extent.number).collect());
    rig.run(1.0);
    rig.wipe(0);
    rig.restart(1);
    rig.nodes[1].pieces = old_disk;
    rig.run(1.0);
    rig.assert_at_rest();
}

#[test]
fn an_unreferenced_piece_is_deleted_only_if_this_store_issued_it() {
    let mut rig = Rig::new(&[64; 3]);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 1);
    // Those just above the next could be a lost repair's, and are garbage once every node has accepted the term.
    let piece = PieceId(rig.cell.space.next_piece_id().0 + 3 * crate::records::UNSAVED_PIECES);
    rig.nodes[0].pieces.insert(piece, Holding { piece, slots: 8, reserved_slots: 8, damaged: false });
    rig.fail_over();
    rig.run(1.0);
    rig.write(owned, 5);
    rig.run(30.0);
    assert!(rig.nodes[0].pieces.contains_key(&piece));
    assert!(rig.warns("has no record of"));
}

#[test]
fn a_rolled_back_store_deletes_nothing_even_on_nodes_that_do_not_notice() {
    let mut rig = Rig::new(&[64; 4]);
    let (session, owned) = rig.attach(copies(2));
    let (cleaned, _) = rig.open(owned, Purpose::Cleaning { cold: false }).unwrap();
    let backup = rig.store.clone();
    rig.seal(owned, cleaned.number, SLOTS).unwrap();
    rig.write(owned, 10);
    rig.run(1.0);
    let pieces = rig.pieces_on_disks();

    // The only node that knows of the rollback is the last to call, after a grant has already dropped the cleaner's
    // extent.
    rig.store = backup;
    rig.fail_over_without_grace_period();
    rig.nodes[..3].iter_mut().for_each(|node| node.beat.seen = None);
    rig.kill(3);
    rig.run(0.5);
    rig.take_over(session, owned.volume, None);
    rig.run(0.5);
    rig.restart(3);
    assert_eq!(rig.cell.heartbeat(rig.nodes[3].beat.clone()).unwrap_err(), Refusal::StaleStore);
    rig.run(1.0);

    rig.kill(3);
    rig.fail_over_without_grace_period();
    rig.run(60.0);
    assert_eq!(rig.pieces_on_disks(), pieces);
    assert!(matches!(rig.claim(session, owned.volume, None), Claimed::Wait));
    assert!(rig.warns("older than one that n3 has seen"));
}

#[test]
fn an_empty_store_is_refused_and_grants_nothing() {
    let mut rig = Rig::new(&[64; 4]);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 10);
    rig.run(1.0);
    rig.store.records.clear();
    rig.store.metadata_version.store = StoreId(2);
    rig.fail_over();
    rig.run(30.0);
    assert_eq!(rig.pieces_on_disks(), 20);
    assert_eq!(rig.create("w", copies(2)).unwrap_err().code, ErrorCode::StoreRefused);
}

#[test]
fn two_restores_of_one_backup_give_new_volumes_different_anchors() {
    let mut rig = Rig::new(&[64; 4]);
    rig.create("v", copies(2)).unwrap();
    let (metadata_version, term) = (rig.cell.cx.metadata_version, rig.cell.cx.term);
    let records = rig.store.records.clone();
    let [first, second] = [0x1234_5678, 0x9abc_def0].map(|random| {
        let mut backup = weir_metastore::Backup { metadata_version, term, records: records.clone() };
        crate::records::restore(&mut backup, random).unwrap();
        rig.store.records = backup.records;
        rig.fail_over();
        rig.run(30.0);
        rig.create("w", copies(2)).unwrap()
    });
    assert!(first.serial.abs_diff(second.serial) > 1000, "{first} and {second}");
}

#[test]
fn no_two_of_very_many_restores_of_one_backup_number_their_volumes_alike() {
    let mut rig = Rig::new(&[64; 4]);
    rig.create("v", copies(2)).unwrap();
    let (metadata_version, term) = (rig.cell.cx.metadata_version, rig.cell.cx.term);
    let mut firsts = Vec::from_iter((0..2000).map(|_| {
        let mut backup =
            weir_metastore::Backup { metadata_version, term, records: rig.store.records.clone() };
        crate::records::restore(&mut backup, rand::Rng::random(&mut rig.cell.cx.rng)).unwrap();
        let cell = &backup.records[crate::records::Key::Cell.to_string().as_bytes()];
        weir_core::compat::decode::<crate::records::CellRecord>(cell).unwrap().next_volume
    }));
    firsts.sort_unstable();
    assert!(
        firsts.windows(2).all(|pair| pair[1] - pair[0] > 1000),
        "a thousand new volumes each would overlap"
    );
}

#[test]
fn a_restore_reuses_no_identifier_and_leaves_later_pieces_alone() {
    let mut rig = Rig::new(&[64; 4]);
    let (session, owned) = rig.attach(copies(2));
    rig.write(owned, 3);
    let backup = rig.store.records.clone();
    let owned = rig.take_over(session, owned.volume, None);
    let last = rig.write(owned, 3).pop().unwrap();
    let later_volume = rig.create("w", copies(2)).unwrap();

    rig.restore(backup);
    rig.fail_over();
    rig.run(30.0);
    rig.accept_loss(owned.volume);
    assert_eq!(rig.pieces_on_disks(), 12);
    assert_eq!(rig.renew(session), Err(Refusal::SessionEnded));
    let successor = rig.join("g1");
    let Claimed::Granted(attachment) = rig.claim(successor, owned.volume, None) else {
        panic!("not granted")
    };
    assert!(successor > session && attachment.epoch > owned.epoch && attachment.next_extent > last.number);
    assert!(rig.cell.space.next_piece_id() > last.layout.pieces()[1].id);
    assert!(rig.create("w", copies(2)).unwrap() > later_volume);
}

#[test]
fn two_processes_under_one_name_do_not_flap() {
    let mut rig = Rig::new(&[64; 4]);
    let mut twin = rig.nodes[0].beat.clone();
    rig.restart(0);
    rig.run(0.2);
    assert!(matches!(rig.cell.heartbeat(twin.clone()), Err(Refusal::Invalid(_))));
    (twin.disk, twin.incarnation, twin.profile.address) = (DiskId(99), Incarnation(99), "far".into());
    assert!(matches!(rig.cell.heartbeat(twin), Err(Refusal::Invalid(_))));
    assert_eq!(state(&mut rig, 0), Up);
    assert!(rig.warns("running under the same name"));
}

#[test]
fn pieces_never_share_a_rack_before_or_after_a_repair() {
    let mut rig = Rig::new(&[]);
    rig.cell.cx.failure_domain = FailureDomain::Rack;
    for node in 0..8 {
        rig.add_node(64);
        rig.nodes[node].beat.profile.labels.rack = Some(format!("r{}", node / 2));
    }
    rig.run(0.2);
    let (_, owned) = rig.attach(copies(3));
    rig.write(owned, 40);
    rig.kill(0);
    rig.kill(2);
    rig.run(7.0);
    rig.assert_at_rest();
    for extent in rig.cell.extents.values() {
        let racks: std::collections::BTreeSet<_> = extent.layout.nodes().map(|node| node.0 / 2).collect();
        assert_eq!(racks.len(), 3);
    }
}

#[test]
fn counters_do_not_fall_when_a_node_restarts() {
    let mut rig = Rig::new(&[64; 3]);
    rig.nodes[0].beat.counters.slow_written_bytes = 100;
    rig.run(0.2);
    rig.restart(0);
    rig.nodes[0].beat.counters.slow_written_bytes = 5;
    rig.run(0.2);
    assert_eq!(rig.cell.status().counters.slow_written_bytes, 105);
}

#[test]
fn records_of_version_eight_are_read_and_others_are_refused() {
    let mut records = Records::default();
    records.apply(b"cell", Some(&[8, 2, 8, 7, 3, 0, 0])).unwrap();
    records.apply(b"s/3", Some(b"\x08\x011\x08\x02g0\x03a:1\x03a:2\x00")).unwrap();
    records.apply(b"x/2.6.9", Some(&[8, 9, 0, 1, 40, 1, 0, 2, 2, 5, 0, 6, 1, 0])).unwrap();
    assert_eq!(records.cell.as_ref().map(|cell| (cell.id.0, cell.next_volume)), Some((2, 7)));
    let (id, extent) = records.extents.first_key_value().unwrap();
    assert_eq!((id.to_string().as_str(), extent.layout.pieces()[1].id), ("2.6.9", PieceId(6)));
    assert!(records.check().is_err());
    for (key, value) in
        [("cell", &[7u8, 2, 8, 7, 3, 0, 0][..]), ("cell", &[]), ("n/0", &[8, 255]), ("what", &[1])]
    {
        assert!(records.apply(key.as_bytes(), Some(value)).is_err());
    }
}
