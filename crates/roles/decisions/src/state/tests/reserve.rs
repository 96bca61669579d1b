use std::time::Duration;

use weir_commands::admin::MaintainNode;
use weir_core::compat::Added;
use weir_core::{ExtentNumber, Policy, slot};
use weir_wire::control::{Garbage, Grade, Notification, Open, Opened, Purpose, WriteAdmission};

use super::rig::*;
use crate::extents::slots;

const CLEANING: Purpose = Purpose::Cleaning { cold: false };

fn another_volume(rig: &mut Rig, name: &str, policy: Policy) -> Owned {
    let (session, volume) = (rig.join(name), rig.create(name, policy).unwrap());
    rig.take_over(session, volume, None)
}

/// Writes and seals extents for as long as they are given.
fn take_all(rig: &mut Rig, owned: Owned, purpose: Purpose) -> Vec<ExtentNumber> {
    let take = || {
        let (extent, _) = rig.open(owned, purpose)?;
        rig.seal(owned, extent.number, slots(&extent)).unwrap();
        Some(extent.number)
    };
    std::iter::from_fn(take).collect()
}

/// Two volumes, whose overwrites wait for the cleaners.
fn overwritten() -> (Rig, [Owned; 2]) {
    let mut rig = Rig::new(&[256; 4]);
    let volumes = ["first", "second"].map(|name| another_volume(&mut rig, name, copies(2)));
    rig.fill(volumes[0]);
    rig.cell.set_garbage(volumes[0].volume, Garbage::exactly(u64::MAX));
    take_all(&mut rig, volumes[0], Purpose::Writes);
    (rig, volumes)
}

#[test]
fn a_log_gets_its_turn_although_another_always_asks_first_when_room_comes_back() {
    let mut rig = Rig::new(&[256; 4]);
    let [quick, slow] = ["quick", "slow"].map(|name| another_volume(&mut rig, name, copies(2)));
    rig.fill(quick);
    rig.cell.set_garbage(quick.volume, Garbage::exactly(u64::MAX));
    let mut written = take_all(&mut rig, quick, Purpose::Writes);
    for tenth in 1..900 {
        rig.run(0.1);
        if tenth % 30 == 0 {
            rig.delete(quick, vec![written.remove(0)]);
        }
        written.extend(take_all(&mut rig, quick, Purpose::Writes));
        let call = rig.open_call(slow, Purpose::Writes);
        match rig.cell.open(call).unwrap() {
            Opened::Extent { .. } => return,
            answer => assert!(matches!(answer, Opened::Wait { .. }), "{answer:?}"),
        }
    }
    panic!("it has been neither served nor refused");
}

#[test]
fn without_a_fault_gc_never_enters_the_headroom_however_long_it_waits() {
    let (mut rig, volumes) = overwritten();
    for _ in 0..3 {
        for (owned, purpose) in volumes.into_iter().flat_map(|v| [(v, CLEANING), (v, Purpose::Gc)]) {
            take_all(&mut rig, owned, purpose);
            assert_eq!(rig.cell.space.map().deficit_bytes(), 0);
        }
        rig.run(5.0);
    }
}

#[test]
fn the_last_reserve_is_granted_to_one_volume_until_its_checkpoint_for_which_cleaning_leaves_room() {
    let (mut rig, [first, second]) = overwritten();
    let cleaned = take_all(&mut rig, first, CLEANING);
    assert!([CLEANING, Purpose::Gc].into_iter().all(|purpose| rig.open(second, purpose).is_none()));
    assert_eq!(rig.open(first, Purpose::Gc).unwrap().1, Grade::Gc);

    rig.delete(first, cleaned[cleaned.len() - 1..].into());
    assert!(rig.open(second, Purpose::Gc).is_some());
    assert!(rig.open(first, Purpose::Gc).is_none());
}

#[test]
fn cleaning_leaves_all_the_room_that_its_gateway_has_asked_for_the_checkpoint() {
    let (mut rig, [first, _]) = overwritten();
    let asked_slots = slot::slots_in(rig.cell.space.level(2).gc_bytes, SLOTS) as u32 * 2 / 5;
    let checkpoint_slots = Added::always(asked_slots);
    loop {
        let call = Open { checkpoint_slots, ..rig.open_call(first, CLEANING) };
        let Opened::Extent { .. } = rig.cell.open(call).unwrap() else { break };
        rig.flush();
    }
    let for_the_checkpoint = std::iter::from_fn(|| rig.open(first, Purpose::Gc));
    assert!(for_the_checkpoint.map(|(extent, _)| slots(&extent) + 1).sum::<u32>() >= asked_slots);
}

#[test]
fn a_volume_that_never_commits_does_not_keep_the_last_reserve() {
    let (mut rig, [first, second]) = overwritten();
    take_all(&mut rig, first, CLEANING);
    rig.run(2.0);
    assert!(rig.open(second, Purpose::Gc).is_some());
}

#[test]
fn while_writes_wait_for_garbage_its_owner_is_reminded_that_it_has_the_volume() {
    let (mut rig, [with_garbage, _]) = overwritten();
    rig.run(1.0);
    let notifications = rig.gateways.values().flat_map(|(_, notifications)| notifications);
    let adopted = notifications.filter_map(|notifications| {
        if let Notification::Adopt(info) = notifications { Some(info.id) } else { None }
    });
    assert_eq!(adopted.collect::<Vec<_>>(), [with_garbage.volume]);
}

#[test]
fn a_flood_of_trims_leaves_room_to_clean_an_extent_and_to_commit() {
    let (mut rig, [first, _]) = overwritten();
    assert!(!take_all(&mut rig, first, Purpose::Trims).is_empty());
    let (output, _) = rig.open(first, CLEANING).unwrap();
    assert_eq!(slots(&output), SLOTS);
    assert!(rig.open(first, Purpose::Gc).is_some());
}

#[test]
fn new_blocks_are_not_admitted_against_deletions_on_a_node_that_has_stopped_for_maintenance() {
    let mut rig = Rig::new(&[512, 512, 128, 128]);
    let owned = another_volume(&mut rig, "disk", copies(2));
    let early = rig.write(owned, 100);
    rig.fill(owned);
    rig.cell.maintain_node(MaintainNode { name: "n0".into(), period: Duration::from_secs(600) }).unwrap();
    rig.kill(0);
    let on_it = early.iter().filter(|extent| extent.layout.nodes().any(|node| node.0 == 0));
    rig.delete(owned, on_it.map(|extent| extent.number).take(40).collect());
    rig.run(0.2);
    rig.fill(owned);

    rig.restart(0);
    rig.run(3.0);
    let level = rig.cell.space.level(2);
    assert!(level.free_bytes >= level.gc_bytes.midpoint(level.growth_bytes), "{level:?}");
}

/// Otherwise every placement seems to leave as little as any other, and those that waste the small nodes' room are taken too.
fn check_deletions_on_a_stopped_node_raise_the_level(before_it_stops: impl Fn(&mut Rig)) {
    let mut rig = Rig::new(&[128; 4]);
    let owned = another_volume(&mut rig, "disk", copies(2));
    let early = rig.write(owned, 40);
    rig.fill(owned);
    before_it_stops(&mut rig);
    rig.kill(0);
    rig.delete(owned, early.iter().map(|extent| extent.number).collect());
    rig.run(0.3);
    let at_once = rig.cell.space.level(2).free_bytes;
    rig.run(5.0);
    assert_eq!(at_once, rig.cell.space.level(2).free_bytes);
}

#[test]
fn deletions_on_a_node_that_has_stopped_for_maintenance_raise_the_level_before_it_is_suspect() {
    check_deletions_on_a_stopped_node_raise_the_level(|rig| {
        rig.cell.maintain_node(MaintainNode { name: "n0".into(), period: Duration::from_secs(600) }).unwrap();
    });
}

#[test]
fn deletions_on_a_node_that_has_crashed_raise_the_level_before_it_is_suspect() {
    check_deletions_on_a_stopped_node_raise_the_level(|rig| rig.cell.cx.config.rebuild_after *= 100);
}

#[test]
fn a_flattening_gets_its_room_and_little_more_while_new_blocks_are_refused() {
    let mut rig = Rig::new(&[256; 4]);
    let (session, template) = rig.attach(copies(2));
    let shared = rig.write(template, 60);
    rig.snapshot(template, "v@gold", &shared);
    rig.clone_of("v@gold", &["clone"]).unwrap();
    rig.cell.flatten_volume("clone").unwrap();
    rig.fill(template);
    rig.write(template, 2);
    rig.run(1.0);
    assert_eq!(rig.cell.space.level(2).write_admission, WriteAdmission::Overwrites);
    assert!(rig.open(template, Purpose::CopyingOut).is_none());
    let clone = rig.take_over(session, rig.cell.volumes.find("clone").unwrap(), None);
    let outputs = take_all(&mut rig, clone, Purpose::CopyingOut);
    let taken: u32 = outputs.into_iter().map(|number| slots(rig.extent(clone, number))).sum();
    assert!((60 * SLOTS..70 * SLOTS).contains(&taken), "it took {taken} slots");
}

#[test]
fn new_blocks_wait_for_rebalancing_that_will_make_their_room() {
    let mut rig = Rig::new(&[256; 4]);
    let owned = another_volume(&mut rig, "disk", copies(3));
    rig.fill(owned);
    rig.hold_builds = true;
    rig.add_node(256);
    rig.add_node(256);
    rig.run(5.0);
    rig.fill(owned);
    rig.run(0.5);
    assert!(rig.cell.status().rebalance.gain_bytes > 0);
    let ask = |rig: &mut Rig| {
        let open = rig.open_call(owned, Purpose::Growth);
        rig.cell.open(open).unwrap()
    };
    assert!(matches!(ask(&mut rig), Opened::Wait { .. }));
    rig.run(10.0);
    assert!(matches!(ask(&mut rig), Opened::Wait { .. }));
    rig.hold_builds = false;
    rig.run(10.0);
    assert!(matches!(ask(&mut rig), Opened::Extent { grade: Grade::NewBlocks, .. }));
}

#[test]
fn once_a_fault_has_left_no_reserve_a_checkpoint_may_enter_the_headroom() {
    let (mut rig, [first, _]) = overwritten();
    take_all(&mut rig, first, Purpose::Gc);
    rig.kill(0);
    rig.restart(0);
    rig.run(3.0);
    assert!(rig.open(first, Purpose::Gc).is_some());
}

/// Writes and then trims have taken all that they are given, and there is no garbage. Encoding would make room, but a
/// stripe needs six nodes, and all but four are full of another volume's copies. Also returns that volume's extents.
fn with_no_place_for_a_stripe() -> (Rig, Owned, (Owned, Vec<ExtentNumber>)) {
    let mut rig = Rig::with_keys_before_upgrade(&[128; 7]);
    let squatter = another_volume(&mut rig, "squatter", copies(2));
    let (gone, kept) = take_all(&mut rig, squatter, Purpose::Writes)
        .into_iter()
        .partition(|&number| rig.extent(squatter, number).layout.nodes().all(|node| node.0 < 4));
    rig.delete(squatter, gone);
    let owned = another_volume(&mut rig, "striped", striped(3));
    while !take_all(&mut rig, owned, Purpose::Writes).is_empty() {
        rig.run(2.0);
    }
    take_all(&mut rig, owned, Purpose::Trims);
    let level = rig.cell.space.level(3);
    assert!(level.free_bytes + rig.cell.backlog().encoding_gain_bytes / 3 > level.gc_bytes);
    assert_eq!(level.write_admission, WriteAdmission::Overwrites);
    (rig, owned, (squatter, kept))
}

#[test]
fn pieces_are_moved_to_make_a_place_for_stripes_before_any_overwrite_is_refused() {
    let (mut rig, owned, _) = with_no_place_for_a_stripe();
    for _ in 0..70 {
        rig.run(1.0);
        assert_ne!(rig.cell.space.level(3).write_admission, WriteAdmission::Nothing);
    }
    assert!(rig.open(owned, Purpose::Writes).is_some());
}

#[test]
fn overwrites_are_refused_once_stripes_that_have_no_place_have_been_waited_for() {
    let (mut rig, owned, (squatter, its_extents)) = with_no_place_for_a_stripe();
    // No move makes a place either.
    rig.hold_builds = true;
    rig.run(30.0);
    assert!(rig.open(owned, Purpose::Writes).is_none() && !rig.warns("All writes"));
    rig.run(40.0);
    assert_eq!(rig.cell.space.level(3).write_admission, WriteAdmission::Nothing);

    rig.delete(squatter, its_extents);
    assert!(rig.open(owned, Purpose::Writes).is_some());
}

#[test]
fn overwrites_go_on_waiting_for_stripes_while_a_node_is_only_suspect() {
    let (mut rig, ..) = with_no_place_for_a_stripe();
    rig.cell.cx.config.rebuild_after *= 100;
    rig.kill(6);
    rig.run(100.0);
    assert_eq!(rig.cell.space.map().deficit_bytes(), 0, "moves off the silent node took the headroom");
    assert_eq!(rig.cell.space.level(3).write_admission, WriteAdmission::Overwrites);
}

#[test]
fn the_wait_for_a_place_begins_again_if_nodes_come_and_go_while_nobody_asks() {
    let mut rig = Rig::new(&[256; 4]);
    let owned = another_volume(&mut rig, "disk", copies(3));
    let is_refused_after = |rig: &mut Rig, seconds| {
        rig.run(seconds);
        let call = rig.open_call(owned, Purpose::Trims);
        matches!(rig.cell.open(call).unwrap(), Opened::Nowhere { .. })
    };
    [0, 1].into_iter().for_each(|node| rig.kill(node));
    assert!(!is_refused_after(&mut rig, 8.0));
    rig.restart(1);
    rig.run(1.0);
    rig.kill(2);
    assert_eq!([8.0, 2.0, 9.0].map(|seconds| is_refused_after(&mut rig, seconds)), [false, false, true]);
}

#[test]
fn shared_trims_have_room_though_new_blocks_have_gone_down_to_the_floor_for_overwrites() {
    let mut rig = Rig::new(&[256; 4]);
    let owned = another_volume(&mut rig, "disk", copies(2));
    rig.fill(owned);
    let level = *rig.cell.space.level(2);
    while rig.cell.space.level(2).free_bytes > level.gc_bytes.midpoint(level.growth_bytes) {
        let (extent, _) = rig.open(owned, Purpose::Writes).unwrap();
        rig.seal(owned, extent.number, slots(&extent)).unwrap();
    }
    rig.run(1.0);
    assert_eq!(rig.cell.space.summary().refuses_shared_trims.get(), Some(&false));
}

#[test]
fn trims_use_the_last_reserve_rather_than_wait_for_stripes_that_have_no_place() {
    let (rig, ..) = with_no_place_for_a_stripe();
    let level = rig.cell.space.level(3);
    assert!(level.free_bytes < level.last_bytes());
}

#[test]
fn cleaners_go_round_a_lagging_node_only_while_room_is_ample() {
    let is_used = |is_full| {
        let mut rig = Rig::new(&[256; 8]);
        let (_, owned) = rig.attach(copies(2));
        let lagging = rig.write(owned, 1)[0].layout.pieces()[0].node;
        if is_full {
            rig.fill(owned);
        }
        let uses_it = |_: &u32| {
            let call = Open { lagging: vec![lagging], ..rig.open_call(owned, CLEANING) };
            let Opened::Extent { extent, .. } = rig.cell.open(call).unwrap() else { panic!("no room") };
            extent.layout.nodes().any(|node| node == lagging)
        };
        (0..16).filter(uses_it).count() > 0
    };
    assert_eq!([false, true].map(is_used), [false, true]);
}
