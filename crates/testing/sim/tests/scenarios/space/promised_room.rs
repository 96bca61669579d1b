//! No command and no work in the background takes room that has been promised to others.

use std::rc::Rc;

use weir_commands::admin::MaintainNode;
use weir_commands::names::UndeleteVolume;
use weir_commands::snapshots::FlattenVolume;
use weir_commands::volumes::{ChangePolicy, GrowVolume};
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::{Cluster, Guest, Shape, Volume};
use weir_wire::{AdminError, ErrorCode, WarningCode};

use super::reservations::{cell, fill, reserve};
use crate::{SECOND, copies};

const BLOCKS: u32 = 1536;

fn reserved(cluster: &Cluster, name: &str, policy: Policy) -> Rc<Volume> {
    let volume = cluster.create_volume(name, BLOCKS, policy, false);
    reserve(cluster, name, BLOCKS).unwrap();
    volume
}

fn fill_but_for(cluster: &Cluster, spare_blocks: u32) {
    let blocks = (cluster.status().free_bytes["3"] / BLOCK_BYTES as u64) as u32 - spare_blocks;
    cluster.attach(&cluster.create_volume("hog", blocks, copies(3), false), 0).write(0..blocks);
    cluster.world.run_for(20 * SECOND);
}

fn give_third_copy(cluster: &Cluster, name: &str) -> Result<(), AdminError> {
    cluster.ask(&ChangePolicy { name: name.into(), policy: copies(3), seen: Default::default() })
}

#[test]
fn a_drain_leaves_the_room_for_overwrites() {
    let cluster = cell(1, &[16, 16, 16, 16, 16, 16, 8]);
    fill_but_for(&cluster, 0);
    assert!(!cluster.drain(6));
}

#[test]
fn a_drain_leaves_reserved_room() {
    let cluster = cell(1, &[16; 6]);
    reserved(&cluster, "a", copies(3));
    fill_but_for(&cluster, 0);
    assert!(!cluster.drain(0));
    reserve(&cluster, "a", 0).unwrap();
    assert!(cluster.drain(0));
}

#[test]
fn a_drain_leaves_the_room_of_a_conversion() {
    let cluster = cell(1, &[16; 6]);
    cluster.attach(&cluster.create_volume("a", 4600, copies(2), false), 0).write(0..4600);
    cluster.world.run_for(20 * SECOND);
    give_third_copy(&cluster, "a").unwrap();
    assert!(!cluster.drain(0));
}

#[test]
fn a_drain_leaves_enough_nodes_that_are_not_in_maintenance() {
    let cluster = cell(1, &[16; 5]);
    let volume = cluster.create_volume("a", BLOCKS, copies(3), false);
    for name in ["n0", "n1"] {
        cluster.ask(&MaintainNode { name: name.into(), period: 600 * SECOND }).unwrap();
    }
    assert!(!cluster.drain(2));
    cluster.attach(&volume, 0).write(0..8);
}

#[test]
fn an_undeleted_volume_keeps_its_reservation_only_if_there_is_room() {
    let shape = Shape { max_extent_slots: 32, keep_deleted: 3600 * SECOND, ..Shape::of_mebibytes(&[16; 6]) };
    let cluster = Cluster::new(1, shape);
    let [old, other] = ["old", "other"].map(|name| reserved(&cluster, name, copies(3)));
    let volume = cluster.report_on(&old).info.id;
    for (request, is_full) in [(1001, false), (1002, true)] {
        cluster.delete_volume(&old);
        if is_full {
            fill(&cluster, "hog", copies(3));
        }
        cluster.ask(&UndeleteVolume { request, volume, name: "old".into() }).unwrap();
        assert_eq!(cluster.report_on(&old).info.reserved_bytes.get().is_none(), is_full);
    }
    cluster.attach(&other, 0).write(0..BLOCKS);
}

#[test]
fn a_third_copy_needs_room_for_the_reservation_too() {
    let cluster = cell(1, &[16; 6]);
    reserved(&cluster, "a", copies(2));
    fill_but_for(&cluster, BLOCKS / 8);
    assert_eq!(give_third_copy(&cluster, "a").unwrap_err().code, ErrorCode::NoSpace);
    reserve(&cluster, "a", BLOCKS / 2).unwrap();
    give_third_copy(&cluster, "a").unwrap();
}

#[test]
fn the_conversion_of_a_deleted_templates_stripes_leaves_reserved_room() {
    let shape = Shape { max_extent_slots: 64, encode_after: SECOND, ..Shape::of_mebibytes(&[12; 8]) };
    let cluster = Cluster::new(1, shape);
    let template = cluster.create_volume("template", BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    cluster.attach(&template, 0).write(0..BLOCKS);
    let snapshot = cluster.snapshot(&template, "gold");
    cluster.clone_snapshot(&snapshot, "clone");
    cluster.ask(&ChangePolicy { name: "clone".into(), policy: copies(3), seen: Default::default() }).unwrap();
    cluster.world.run_for(30 * SECOND);
    let volume = reserved(&cluster, "a", copies(3));
    fill(&cluster, "hog", copies(3));
    cluster.delete_snapshot(&snapshot);
    cluster.delete_volume(&template);
    cluster.world.run_for(60 * SECOND);
    cluster.attach(&volume, 0).write(0..BLOCKS);
}

#[test]
fn no_new_blocks_are_admitted_against_the_pieces_that_a_draining_node_has_yet_to_delete() {
    for delay in [0, 50, 100, 200, 400].map(|count| count * crate::MILLISECOND) {
        let sizes = Shape::of_mebibytes(&[16; 7]);
        let cluster = Cluster::new(1, Shape { max_extent_slots: 32, throttle: false, ..sizes });
        let volume = reserved(&cluster, "a", copies(3));
        fill_but_for(&cluster, 1800);
        assert!(cluster.drain(0));
        cluster.world.run_for(delay);
        fill(&cluster, "late", copies(3));
        cluster.attach(&volume, 0).write(0..BLOCKS);
    }
}

fn striping_cell(mebibytes: &[u64]) -> Cluster {
    Cluster::new(1, Shape { max_extent_slots: 64, encode_after: SECOND, ..Shape::of_mebibytes(mebibytes) })
}

fn striped() -> Policy {
    Policy::with_usual_stripe(3).unwrap()
}

#[test]
fn a_reservation_that_stripes_have_used_up_keeps_no_room_for_their_copies() {
    let cluster = striping_cell(&[12; 8]);
    cluster.attach(&cluster.create_volume("a", BLOCKS, striped(), false), 0).write(0..BLOCKS);
    cluster.world.run_for(30 * SECOND);
    let free_blocks = || (cluster.status().free_bytes["3"] / BLOCK_BYTES as u64) as u32;
    let before = free_blocks();
    reserve(&cluster, "a", BLOCKS).unwrap();
    assert!(before - free_blocks() < BLOCKS / 10, "{} of {before} are left", free_blocks());
}

#[test]
fn a_reserved_volume_that_has_trimmed_its_stripes_is_written_again_and_keeps_them_while_copies_would_not_fit()
{
    for is_other_first in [false, true] {
        let cluster = striping_cell(&[12; 8]);
        let mut guests = [("a", striped()), ("other", copies(3))]
            .map(|(name, policy)| cluster.attach(&reserved(&cluster, name, policy), 0));
        guests[0].write(0..BLOCKS);
        cluster.world.run_for(30 * SECOND);
        fill(&cluster, "hog", copies(3));
        guests[0].trim(0..BLOCKS);
        cluster.world.run_for(30 * SECOND);
        assert!(!cluster.status().warns(WarningCode::ReservationsUnmet));
        assert_eq!(give_third_copy(&cluster, "a").unwrap_err().code, ErrorCode::NoSpace);
        fill(&cluster, "late", copies(3));
        guests.rotate_left(is_other_first.into());
        guests.iter().for_each(|guest| guest.write(0..BLOCKS));
    }
}

/// Without its last node, this cell holds no more as stripes than as copies.
const BARELY_FIT_FOR_STRIPES: [u64; 8] = [20, 20, 20, 20, 6, 6, 6, 6];
const STRIPED_BLOCKS: u32 = 3072;

fn write_stripes(cluster: &Cluster) -> Guest<'_> {
    let guest = cluster.attach(&cluster.create_volume("thin", STRIPED_BLOCKS, striped(), false), 0);
    guest.write(0..STRIPED_BLOCKS);
    cluster.world.run_for(30 * SECOND);
    guest
}

#[test]
fn overwrites_of_stripes_that_a_drain_has_made_useless_have_their_room_and_leave_what_is_reserved() {
    let cluster = striping_cell(&BARELY_FIT_FOR_STRIPES);
    let thin = write_stripes(&cluster);
    let volume = reserved(&cluster, "a", copies(3));
    assert!(cluster.drain(7));
    cluster.wait_until_empty(7);
    fill(&cluster, "hog", copies(3));
    thin.write(0..STRIPED_BLOCKS);
    cluster.attach(&volume, 0).write(0..BLOCKS);
}

#[test]
fn overwrites_of_useless_stripes_take_no_room_that_was_offered() {
    let cluster = striping_cell(&BARELY_FIT_FOR_STRIPES);
    let thin = write_stripes(&cluster);
    assert!(cluster.drain(7));
    cluster.wait_until_empty(7);
    let offered_bytes = cluster.status().free_bytes["3"];
    (0..STRIPED_BLOCKS).step_by(16).for_each(|first| thin.write(first..first + 4));
    cluster.world.run_for(60 * SECOND);
    let left_bytes = cluster.status().free_bytes["3"];
    assert!(left_bytes >= offered_bytes / 10 * 9, "overwrites have taken offered room");
}

#[test]
fn a_drain_that_makes_stripes_useless_leaves_room_to_overwrite_them_as_copies() {
    let cluster = striping_cell(&BARELY_FIT_FOR_STRIPES);
    write_stripes(&cluster);
    let free_blocks = (cluster.status().free_bytes["3"] / BLOCK_BYTES as u64) as u32;
    cluster.create_volume("a", free_blocks, copies(3), false);
    reserve(&cluster, "a", free_blocks - STRIPED_BLOCKS / 3).unwrap();
    assert!(!cluster.drain(7));
    reserve(&cluster, "a", free_blocks - STRIPED_BLOCKS).unwrap();
    assert!(cluster.drain(7));
}

#[test]
fn a_flattening_that_was_accepted_ends_although_another_volume_fills_the_cell() {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 64, ..Shape::of_mebibytes(&[20; 6]) });
    let template = cluster.create_volume("template", BLOCKS, copies(3), false);
    cluster.attach(&template, 0).write(0..BLOCKS);
    let clone = cluster.clone_snapshot(&cluster.snapshot(&template, "gold"), "clone");
    let volume = reserved(&cluster, "a", copies(3));
    fill_but_for(&cluster, BLOCKS + 100);
    cluster.ask(&FlattenVolume { name: "clone".into(), cancel: false, seen: Default::default() }).unwrap();
    fill(&cluster, "late", copies(3));
    cluster.wait_until("the clone to be flat", || !cluster.report_on(&clone).info.is_flattening);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    cluster.read_back(&clone, 1);
    cluster.check_headroom();
}

#[test]
fn a_clone_that_is_being_flattened_gets_a_third_copy_only_if_that_has_room_too() {
    for (spare_blocks, refusal) in [(BLOCKS * 13 / 12, Some(ErrorCode::NoSpace)), (BLOCKS * 3 / 2, None)] {
        let cluster = Cluster::new(1, Shape { max_extent_slots: 64, ..Shape::of_mebibytes(&[16; 6]) });
        let template = cluster.create_volume("template", BLOCKS, copies(2), false);
        cluster.attach(&template, 0).write(0..BLOCKS);
        let clone = cluster.clone_snapshot(&cluster.snapshot(&template, "gold"), "clone");
        fill_but_for(&cluster, spare_blocks);
        cluster
            .ask(&FlattenVolume { name: "clone".into(), cancel: false, seen: Default::default() })
            .unwrap();
        assert_eq!(give_third_copy(&cluster, "clone").err().map(|it| it.code), refusal);
        cluster.wait_until("the clone to be flat", || !cluster.report_on(&clone).info.is_flattening);
        cluster.read_back(&clone, 1);
    }
}

#[test]
fn a_reservation_that_a_rollback_has_cut_does_not_grow_with_its_volume() {
    let cluster = cell(1, &[16; 6]);
    let size_bytes = u64::from(BLOCKS) * BLOCK_BYTES as u64;
    let grow =
        || cluster.ask(&GrowVolume { name: "a".into(), size_bytes, seen: Default::default() }).unwrap();
    let other = reserved(&cluster, "other", copies(3));
    let snapshot = cluster.snapshot(&cluster.create_volume("a", 8, copies(3), false), "small");
    grow();
    reserve(&cluster, "a", BLOCKS).unwrap();
    cluster.roll_back_to(&snapshot);
    fill(&cluster, "hog", copies(3));
    grow();
    cluster.world.run_for(SECOND);
    assert!(!cluster.status().warns(WarningCode::ReservationsUnmet));
    cluster.attach(&other, 0).write(0..BLOCKS);
}
