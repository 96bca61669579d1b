//! Flushes and merges, and what befalls them halfway.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use weir_core::slot::BLOCK_BYTES;
use weir_core::{ExtentId, Policy};
use weir_host::Signal;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Guest, Shape, Snapshot, Volume};

use crate::{MILLISECOND, SECOND, copies};

const BLOCKS: u32 = 768;
const NODES: usize = 8;
/// A flush or a merge is interrupted at so many of its gateway's steps, which are evenly spread.
const INTERRUPTIONS: u32 = 24;

fn striped() -> Policy {
    Policy::with_usual_stripe(3).unwrap()
}

fn cluster_that_flushes(seed: u64, has_compressible_data: bool) -> Cluster {
    Cluster::new(seed, Shape { encode_after: SECOND, has_compressible_data, ..Shape::roomy(NODES) })
}

fn extents_of(cluster: &Cluster, is_cold: bool) -> BTreeSet<ExtentId> {
    cluster.extents().into_iter().map(|it| it.id).filter(|id| id.number.is_cold() == is_cold).collect()
}

fn wait_until_flushed(cluster: &Cluster) {
    cluster.wait_until("the log to be flushed", || extents_of(cluster, false).is_empty());
}

/// Returns the raw bytes that are stored for each byte of so many blocks.
fn expansion(cluster: &Cluster, blocks: u32) -> f64 {
    let pieces = cluster.extents().into_iter().map(|extent| extent.piece_bytes * extent.nodes.len() as u64);
    pieces.sum::<u64>() as f64 / f64::from(blocks) / BLOCK_BYTES as f64
}

/// Writes one of each three stretches of four blocks.
fn write_a_third(guest: &Guest<'_>, nth: u32) {
    (4 * nth..BLOCKS).step_by(12).for_each(|first| guest.write(first..first + 4));
}

#[test]
fn a_log_that_has_rested_is_flushed_whole_and_its_next_owner_needs_none_of_it() {
    for policy in [striped(), copies(2)] {
        let cluster = cluster_that_flushes(1, false);
        let volume = cluster.create_volume("disk", BLOCKS, policy, false);
        let guest = cluster.attach(&volume, 0);
        (0..3).for_each(|nth| write_a_third(&guest, nth));
        guest.trim(5..9);
        guest.write_part(20, 1);
        wait_until_flushed(&cluster);
        guest.verify(0..BLOCKS);
        cluster.process(Gateway(0)).crash();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn what_compresses_takes_less_room_and_what_does_not_takes_little_more_than_its_stripe() {
    let expansion_of = |has_compressible_data| {
        let shape = Shape {
            encode_after: SECOND,
            max_extent_slots: 1024,
            has_compressible_data,
            ..Shape::roomy(NODES)
        };
        let cluster = Cluster::new(1, shape);
        let volume = cluster.create_volume("disk", BLOCKS, striped(), false);
        cluster.attach(&volume, 0).write(0..BLOCKS);
        wait_until_flushed(&cluster);
        cluster.read_back(&volume, 1);
        expansion(&cluster, BLOCKS)
    };
    let [random, half_random] = [false, true].map(expansion_of);
    assert!((1.5..1.6).contains(&random) && half_random < 0.6 * random, "{random} and {half_random}");
}

#[test]
fn overwritten_runs_are_merged_until_their_garbage_is_within_the_allowance() {
    let cluster =
        Cluster::new(1, Shape { encode_after: SECOND, max_extent_slots: 256, ..Shape::roomy(NODES) });
    let volume = cluster.create_volume("disk", BLOCKS, striped(), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    for round in 0..8 {
        wait_until_flushed(&cluster);
        write_a_third(&guest, round % 2);
    }
    cluster.wait_until("the garbage to go", || expansion(&cluster, BLOCKS) < 1.5 * 1.25);
    assert!(cluster.status().counters.cleaned_bytes > 0);
    cluster.read_back(&volume, 1);
}

#[test]
fn a_snapshot_and_its_clone_read_their_own_blocks_through_everybodys_flushes_and_merges() {
    let cluster = cluster_that_flushes(1, true);
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.2);
    let volume = cluster.create_volume("disk", BLOCKS, striped(), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    let old = cluster.snapshot(&volume, "old");
    write_a_third(&guest, 0);
    let new = cluster.snapshot(&volume, "new");
    let clone = cluster.clone_snapshot(&new, "clone");
    let cloned = cluster.attach(&clone, 1);
    let rewrite_and_verify = |nth| {
        [&guest, &cloned].into_iter().for_each(|guest| write_a_third(guest, nth));
        wait_until_flushed(&cluster);
        cluster.world.run_for(5 * SECOND);
        [&guest, &cloned].into_iter().for_each(|guest| guest.verify(0..BLOCKS));
    };
    rewrite_and_verify(1);
    cluster.verify_snapshot(&old, 1);
    cluster.delete_snapshot(&old);
    rewrite_and_verify(0);
    cluster.verify_snapshot(&new, 0);
    cluster.delete_snapshot(&new);
    cluster.delete_volume(&volume);
    write_a_third(&cloned, 2);
    cluster.world.run_for(60 * SECOND);
    cluster.read_back(&clone, 0);
}

#[derive(Clone, Copy, PartialEq)]
enum Work {
    Flush,
    Merge,
}

/// The snapshot that a scene has.
#[derive(Clone, Copy, PartialEq)]
enum Past {
    None,
    /// It is older than the sources, and the volume is its heir.
    Older,
    /// The sources are its own, so the work is too.
    AtWork,
}

/// A flush or a merge of several outputs, which has just become due.
struct Scene {
    cluster: Cluster,
    volume: Rc<Volume>,
    snapshot: Option<Rc<Snapshot>>,
    /// The extents that only an older snapshot needs.
    older: BTreeSet<ExtentId>,
    sources: BTreeSet<ExtentId>,
    /// How often its gateway has been polled since.
    steps: Rc<(Cell<u32>, Signal)>,
}

impl Scene {
    const LIVE_BLOCKS: u32 = BLOCKS / 3;

    fn new(work: Work, past: Past) -> Self {
        let encode_after = if work == Work::Merge { SECOND } else { 3600 * SECOND };
        let cluster = Cluster::new(1, Shape { encode_after, max_extent_slots: 48, ..Shape::roomy(NODES) });
        let volume = cluster.create_volume("disk", BLOCKS, striped(), false);
        let guest = cluster.attach(&volume, 0);
        let mut snapshot = (past == Past::Older).then(|| {
            guest.write(0..Self::LIVE_BLOCKS / 4);
            if work == Work::Merge {
                wait_until_flushed(&cluster);
            }
            cluster.snapshot(&volume, "older")
        });
        let older = extents_of(&cluster, work == Work::Merge);
        match work {
            Work::Flush => (0..BLOCKS / 4)
                .map(|nth| nth * 67 % (BLOCKS / 4) * 4)
                .for_each(|first| guest.write(first..first + 4)),
            Work::Merge => (0..3).for_each(|nth| {
                write_a_third(&guest, nth);
                wait_until_flushed(&cluster);
            }),
        }
        let sources = &extents_of(&cluster, work == Work::Merge) - &older;
        let whole = (past == Past::AtWork).then(|| cluster.snapshot(&volume, "whole"));
        guest.trim(Self::LIVE_BLOCKS..BLOCKS);
        if let Some(whole) = whole {
            snapshot = Some(cluster.snapshot(&volume, "trimmed"));
            cluster.delete_snapshot(&whole);
        }
        drop(guest);
        let steps = Rc::<(Cell<u32>, Signal)>::default();
        let counted = steps.clone();
        cluster.world.after_each_poll(move |process| {
            // Any gateway may adopt a snapshot.
            let worker = if past == Past::AtWork { "g" } else { "g0" };
            counted.0.update(|steps| steps + u32::from(process.starts_with(worker)));
            counted.1.raise();
        });
        Self { cluster, volume, snapshot, older, sources, steps }
    }

    fn sources_left(&self) -> usize {
        self.cluster.extents().iter().filter(|it| self.sources.contains(&it.id)).count()
    }

    fn steps_to_the_end(&self) -> u32 {
        while 3 * self.sources_left() > self.sources.len() {
            self.cluster.world.run_for(10 * MILLISECOND);
            assert!(self.cluster.world.elapsed() < 100 * SECOND, "the garbage stays");
        }
        self.steps.0.get()
    }
}

fn interrupt_at_each_step(fault: impl Fn(&Cluster, &Rc<Volume>, usize)) {
    interrupt_each_scene(Past::None, |scene, nth| fault(&scene.cluster, &scene.volume, nth));
}

/// Whatever the `fault` does, no block is lost, no trimmed one returns, and the garbage goes in the end.
fn interrupt_each_scene(past: Past, fault: impl Fn(&Scene, usize)) {
    for work in [Work::Flush, Work::Merge] {
        let (steps, mut met_outputs) = (Scene::new(work, past).steps_to_the_end(), 0);
        for nth in 0..=INTERRUPTIONS {
            let scene = Scene::new(work, past);
            let (cluster, (taken, changed)) = (&scene.cluster, &*scene.steps);
            cluster.world.block_on(changed.until(|| taken.get() >= steps * nth / INTERRUPTIONS));
            let before = cluster.world.elapsed();
            fault(&scene, nth as usize);
            met_outputs += u32::from(!extents_of(cluster, true).is_subset(&(&scene.sources | &scene.older)));
            cluster.read_back(&scene.volume, 1);
            cluster.heal();
            cluster.wait_until("the garbage to go", || expansion(cluster, Scene::LIVE_BLOCKS) < 3.5);
            assert!(cluster.world.elapsed() - before < 120 * SECOND);
            cluster.settle();
            cluster.restart(Gateway(1));
            cluster.read_back(&scene.volume, 0);
        }
        assert!(met_outputs > 2, "the faults came too soon to show anything");
    }
}

#[test]
fn a_gateway_may_die_at_any_step_of_a_flush_or_a_merge() {
    interrupt_at_each_step(|cluster, _, _| cluster.process(Gateway(0)).crash());
}

#[test]
fn a_gateway_may_pause_at_any_step_of_a_flush_or_a_merge_and_go_on_after_a_takeover() {
    interrupt_at_each_step(|cluster, volume, _| {
        cluster.process(Gateway(0)).pause();
        cluster.attach(volume, 1).write(0..Scene::LIVE_BLOCKS / 8);
        cluster.process(Gateway(0)).resume();
    });
}

#[test]
fn the_controller_may_die_at_any_step_of_a_flush_or_a_merge() {
    interrupt_at_each_step(|cluster, _, _| cluster.restart(Controller(0)));
}

#[test]
fn a_node_may_lose_power_at_any_step_of_a_flush_or_a_merge() {
    interrupt_at_each_step(|cluster, _, nth| {
        cluster.process(Node(nth % NODES)).lose_power();
        cluster.world.run_for(100 * MILLISECOND);
        cluster.ensure_running(Node(nth % NODES));
    });
}

#[test]
fn two_nodes_may_be_destroyed_at_any_step_of_a_flush_or_a_merge() {
    interrupt_at_each_step(|cluster, _, nth| {
        [nth, nth + 3].into_iter().for_each(|node| cluster.destroy(node % NODES))
    });
}

#[test]
fn all_machines_may_lose_power_at_any_step_of_a_flush_or_a_merge() {
    interrupt_at_each_step(|cluster, _, _| {
        cluster.black_out();
        cluster.heal();
    });
}

#[test]
fn a_guest_may_write_and_trim_at_any_step_of_a_flush_or_a_merge() {
    interrupt_at_each_step(|cluster, volume, _| {
        let guest = cluster.attach(volume, 0);
        for first in (0..Scene::LIVE_BLOCKS).step_by(50) {
            guest.write(first..first + 3);
            guest.trim(first + 4..first + 6);
        }
    });
}

#[test]
fn a_snapshot_may_be_taken_at_any_step_of_a_flush_or_a_merge() {
    interrupt_at_each_step(|cluster, volume, _| {
        let snapshot = cluster.snapshot(volume, "cut");
        cluster.attach(volume, 0).write(0..Scene::LIVE_BLOCKS / 8);
        cluster.world.run_for(5 * SECOND);
        cluster.verify_snapshot(&snapshot, 1);
    });
}

/// In turn nothing else happens, the guest writes and trims first, and the gateway dies afterwards.
fn delete_the_snapshot(Scene { cluster, volume, snapshot, .. }: &Scene, nth: usize) {
    if nth % 3 == 1 {
        let guest = cluster.attach(volume, 0);
        guest.write(0..3);
        guest.trim(4..6);
    }
    cluster.delete_snapshot(snapshot.as_ref().unwrap());
    if nth % 3 == 2 {
        cluster.process(Gateway(0)).crash();
    }
}

#[test]
fn a_snapshot_may_be_deleted_at_any_step_of_its_heir_s_flush_or_merge() {
    interrupt_each_scene(Past::Older, delete_the_snapshot);
}

#[test]
fn a_snapshot_may_be_deleted_at_any_step_of_its_own_flush_or_merge() {
    interrupt_each_scene(Past::AtWork, delete_the_snapshot);
}

#[test]
fn a_snapshot_may_be_cloned_and_hidden_at_any_step_of_its_own_flush_or_merge() {
    interrupt_each_scene(Past::AtWork, |scene @ Scene { cluster, snapshot, .. }, nth| {
        let clone = cluster.clone_snapshot(snapshot.as_ref().unwrap(), "clone");
        cluster.attach(&clone, 1).write(0..8);
        delete_the_snapshot(scene, nth);
        cluster.world.run_for(5 * SECOND);
        cluster.read_back(&clone, 1);
        cluster.delete_volume(&clone);
    });
}

#[test]
fn flushes_and_merges_that_take_several_passes_over_their_sources_lose_nothing() {
    const BLOCKS: u32 = 2048;
    for seed in 0..3 {
        let cluster = cluster_that_flushes(seed, seed > 0);
        // Their limits are then those of one pass.
        cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
        let volume = cluster.create_volume("disk", BLOCKS, striped(), false);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..BLOCKS);
        for stride in [24, 40] {
            (0..BLOCKS - 8).step_by(stride).for_each(|first| guest.write(first..first + 8));
            wait_until_flushed(&cluster);
        }
        cluster.world.run_for(10 * SECOND);
        cluster.process(Gateway(0)).crash();
        cluster.read_back(&volume, 1);
    }
}
