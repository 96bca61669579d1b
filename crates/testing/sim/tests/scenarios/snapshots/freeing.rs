//! Getting space back from snapshots, by merging and flattening.

use std::rc::Rc;

use weir_commands::snapshots::FlattenVolume;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::{Cluster, Machine, Outcome, RetentionTrial, Shape, Snapshot, Volume};
use weir_wire::{ErrorCode, Warning};

use crate::{MILLISECOND, SECOND, replicated};

pub(super) const BLOCKS: u32 = 1024;

pub(super) fn shape() -> Shape {
    Shape { max_extent_slots: 256, encode_after: SECOND, ..Shape::roomy(8) }
}

fn merged(cluster: &Cluster) -> u64 {
    cluster.status().counters.cleaned_bytes
}

/// Returns the raw space in use, in blocks.
fn used_blocks(cluster: &Cluster) -> u64 {
    let pieces = cluster.extents().into_iter().map(|extent| extent.piece_bytes * extent.nodes.len() as u64);
    pieces.sum::<u64>() / BLOCK_BYTES as u64
}

/// Rewrites `count` of every four blocks, and takes a snapshot.
fn rewrite(cluster: &Cluster, volume: &Rc<Volume>, count: u32, name: &str) -> Rc<Snapshot> {
    let guest = cluster.attach(volume, 0);
    (0..volume.blocks).step_by(4).for_each(|first| guest.write(first..first + count));
    cluster.snapshot(volume, name)
}

/// Returns two snapshots, of which the second uses half of the first's blocks.
pub(super) fn half_shared(cluster: &Cluster, policy: Policy) -> (Rc<Volume>, [Rc<Snapshot>; 2]) {
    let volume = cluster.create_volume("disk", BLOCKS, policy, false);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    let snapshots = [cluster.snapshot(&volume, "old"), rewrite(cluster, &volume, 2, "new")];
    cluster.world.run_for(20 * SECOND);
    (volume, snapshots)
}

pub(super) fn striped() -> Policy {
    Policy::with_usual_stripe(3).unwrap()
}

#[test]
fn a_run_is_merged_again_and_again_under_its_readers_and_by_the_head_that_inherits_it() {
    for (policy, expansion) in [(striped(), 1.5), (Policy::new(2, None).unwrap(), 2.0)] {
        let cluster = Cluster::new(1, shape());
        let (volume, [old, new]) = half_shared(&cluster, policy);
        let is_compact = || (used_blocks(&cluster) as f64) < 1.25 * expansion * f64::from(BLOCKS);
        let (clone, before) = (cluster.clone_snapshot(&new, "clone"), merged(&cluster));
        let reader = cluster.attach(&clone, 1);
        cluster.delete_snapshot(&old);
        cluster.wait_until("a merge", || {
            reader.verify(0..BLOCKS);
            merged(&cluster) > before && is_compact()
        });
        cluster.verify_snapshot(&new, 1);
        cluster.delete_volume(&clone);

        let (newest, before) = (rewrite(&cluster, &volume, 3, "newest"), merged(&cluster));
        cluster.delete_snapshot(&new);
        cluster.wait_until("another merge", || merged(&cluster) > before && is_compact());
        cluster.verify_snapshot(&newest, 1);

        cluster.delete_snapshot(&newest);
        let (guest, before) = (cluster.attach(&volume, 0), merged(&cluster));
        (3..BLOCKS).step_by(8).for_each(|block| guest.write(block..block + 1));
        cluster.wait_until("the head's merge", || merged(&cluster) > before && is_compact());
        cluster.stop_gateway(0);
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_snapshot_s_garbage_is_freed_whenever_the_power_is_cut() {
    for (seed, delay_ms) in (0..).zip([0, 20, 50, 100, 150, 250, 400, 700]) {
        let cluster = Cluster::new(seed, shape());
        let (volume, [old, new]) = half_shared(&cluster, striped());
        cluster.delete_snapshot(&old);
        cluster.world.run_for(delay_ms * MILLISECOND);
        cluster.black_out();
        cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
        cluster.wait_until("the space to come back", || used_blocks(&cluster) < u64::from(BLOCKS) * 15 / 8);
        cluster.verify_snapshot(&new, 0);
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn deleting_a_snapshot_of_scattered_blocks_gives_a_full_cell_its_room_back() {
    let cluster = Cluster::new(3, Shape::of_mebibytes(&[8; 5]));
    let (_volume, [old, new]) = half_shared(&cluster, Policy::new(2, None).unwrap());
    let filler = cluster.create_volume("filler", 8192, Policy::new(2, None).unwrap(), false);
    let guest = cluster.attach(&filler, 1);
    let mut taken = guest.fill(8192);
    cluster.world.run_for(20 * SECOND);
    while guest.try_write(taken..taken + 16) == Outcome::Done {
        taken += 16;
    }
    cluster.delete_snapshot(&old);
    cluster.world.run_for(20 * SECOND);
    guest.write(taken..taken + BLOCKS / 3);
    cluster.check_headroom();
    cluster.verify_snapshot(&new, 0);
}

#[test]
fn a_clone_is_flattened_through_a_takeover_and_a_failover_while_it_is_written() {
    let cluster = Cluster::new(5, shape());
    let (volume, [old, new]) = half_shared(&cluster, striped());
    cluster.delete_snapshot(&old);
    cluster.world.run_for(20 * SECOND);
    let clone = cluster.clone_snapshot(&new, "clone");
    let (guest, shared_bytes) = (cluster.attach(&clone, 1), cluster.report_on(&clone).inherited_bytes);
    guest.write(0..8);
    cluster
        .ask(&FlattenVolume { name: clone.name.clone(), cancel: false, seen: Default::default() })
        .unwrap();
    while cluster.report_on(&clone).inherited_bytes > shared_bytes * 3 / 4 {
        guest.write_part(500, 1);
    }
    assert!(cluster.report_on(&clone).info.is_flattening);
    cluster.process(Machine::Gateway(1)).crash();
    cluster.restart(Machine::Controller(0));
    cluster.wait_until("the clone to be flat", || cluster.report_on(&clone).origin.is_none());

    cluster.delete_snapshot(&new);
    cluster.delete_volume(&volume);
    let creator = cluster.report_on(&clone).info.id;
    assert!(cluster.extents().iter().all(|extent| extent.id.volume == creator));
    cluster.read_back(&clone, 0);
}

#[test]
fn a_flatten_whose_room_is_lost_says_so_leaves_the_reserves_alone_and_goes_on_later() {
    let cluster = Cluster::new(6, Shape::of_mebibytes(&[9; 6]));
    let volume = replicated(&cluster, 2, BLOCKS);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    let hog = cluster.create_volume("hog", BLOCKS * 3 / 2, Policy::new(2, None).unwrap(), false);
    cluster.attach(&hog, 0).write(0..hog.blocks);
    let snapshot = cluster.snapshot(&volume, "gold");
    let clones = ["a", "b"].map(|name| cluster.clone_snapshot(&snapshot, name));
    cluster.world.run_for(20 * SECOND);
    let flatten = |clone: &Rc<Volume>| {
        cluster.ask(&FlattenVolume { name: clone.name.clone(), cancel: false, seen: Default::default() })
    };
    flatten(&clones[0]).unwrap();
    assert_eq!(flatten(&clones[1]).unwrap_err().code, ErrorCode::NoSpace);
    (0..cluster.shape.gateways).for_each(|gateway| cluster.process(Machine::Gateway(gateway)).crash());
    cluster.destroy(0);
    cluster.world.run_for(60 * SECOND);
    (0..cluster.shape.gateways).for_each(|gateway| cluster.restart(Machine::Gateway(gateway)));
    cluster.world.run_for(60 * SECOND);
    let is_waiting = |warning: &Warning| warning.message.contains("cannot be flattened");
    cluster.wait_until("a warning", || cluster.status().warnings.iter().any(is_waiting));
    assert_eq!(flatten(&volume).unwrap_err().code, ErrorCode::NoSpace);
    cluster.attach(&hog, 0).write(0..hog.blocks);
    cluster.check_headroom();

    cluster.delete_volume(&hog);
    cluster.wait_until("the clone to be flat", || cluster.report_on(&clones[0]).origin.is_none());
    cluster.read_back(&clones[0], 1);
}

#[test]
fn a_rotation_of_snapshots_takes_little_more_than_the_blocks_that_it_refers_to() {
    let trial = RetentionTrial {
        policy: Policy::new(3, None).unwrap(),
        blocks: 4096,
        max_extent_slots: 256,
        skew: 1.0,
        rounds: 25,
        kept_snapshots: 7,
        pause: 10 * SECOND,
    };
    let figures = trial.run(1);
    assert!(figures.worst_space < 1.3, "{figures:?}");
}

/// The clone, its sibling and the head that is rolled back have the same names for different blocks.
#[test]
fn versions_that_branch_from_merged_runs_each_keep_their_own_blocks_as_their_ancestors_go() {
    let cluster = Cluster::new(7, shape());
    let (volume, [old, new]) = half_shared(&cluster, striped());
    let [clone, sibling] = ["clone", "sibling"].map(|name| cluster.clone_snapshot(&new, name));
    let check_from_cold = |heads: &[&Rc<Volume>]| {
        cluster.wait_until("the flushes", || cluster.extents().iter().all(|it| it.id.number.is_cold()));
        cluster.check_rectangles();
        cluster.close_volumes();
        heads.iter().for_each(|head| cluster.read_back(head, 1));
    };
    cluster.attach(&volume, 0).write(0..BLOCKS / 2);
    cluster.roll_back_to(&new);
    for head in [&volume, &clone, &sibling] {
        let guest = cluster.attach(head, 0);
        guest.write(0..BLOCKS * 3 / 4);
        guest.write_part(BLOCKS - 1, 1);
    }
    cluster.delete_snapshot(&old);
    cluster.wait_until("a merge", || merged(&cluster) > 0);
    check_from_cold(&[&volume, &clone, &sibling]);
    cluster.verify_snapshot(&new, 0);

    cluster.flatten(&clone);
    cluster.delete_snapshot(&new);
    cluster.delete_volume(&volume);
    cluster.wait_until("the space to come back", || used_blocks(&cluster) < u64::from(BLOCKS) * 15 / 4);
    check_from_cold(&[&clone, &sibling]);
}

#[test]
fn the_logs_of_a_hidden_snapshot_and_of_a_deleted_volume_are_flushed() {
    let cluster = Cluster::new(1, Shape { encode_after: 20 * SECOND, ..shape() });
    let volume = cluster.create_volume("disk", BLOCKS, striped(), false);
    cluster.attach(&volume, 0).write(0..64);
    let template = cluster.snapshot(&volume, "template");
    let clones = ["one", "two"].map(|name| cluster.clone_snapshot(&template, name));
    cluster.delete_snapshot(&template);
    cluster.attach(&volume, 0).write(0..64);
    cluster.delete_volume(&volume);
    assert!(cluster.extents().iter().all(|it| !it.id.number.is_cold()));
    cluster.wait_until("the flushes", || cluster.extents().iter().all(|it| it.id.number.is_cold()));
    clones.iter().for_each(|clone| cluster.read_back(clone, 1));
}
