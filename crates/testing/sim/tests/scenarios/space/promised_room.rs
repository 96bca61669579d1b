//! No command and no work in the background takes room that has been promised to others.

use std::rc::Rc;

use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::{Cluster, Shape, Volume};
use weir_wire::admin::{ChangePolicy, GrowVolume, MaintainNode};
use weir_wire::names::UndeleteVolume;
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
    let cluster = cell(1, &[16, 16, 16, 16, 16, 16, 4]);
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
    cluster.attach(&cluster.create_volume("a", 5400, copies(2), false), 0).write(0..5400);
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

#[test]
fn a_reserved_volume_that_gives_up_its_stripes_has_room_to_be_written_as_copies() {
    let shape = Shape { max_extent_slots: 64, encode_after: SECOND, ..Shape::of_mebibytes(&[12; 8]) };
    let cluster = Cluster::new(1, shape);
    let striped = cluster.attach(&reserved(&cluster, "a", Policy::with_usual_stripe(3).unwrap()), 0);
    let other = reserved(&cluster, "other", copies(3));
    striped.write(0..BLOCKS);
    cluster.world.run_for(30 * SECOND);
    fill(&cluster, "hog", copies(3));
    striped.trim(0..BLOCKS);
    cluster.world.run_for(30 * SECOND);
    assert!(!cluster.status().warns(WarningCode::ReservationsUnmet));
    give_third_copy(&cluster, "a").unwrap();
    striped.write(0..BLOCKS);
    cluster.attach(&other, 0).write(0..BLOCKS);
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
