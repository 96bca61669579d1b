//! Taking snapshots of volumes that are in use. Times are virtual: they test the rules, not the machine.
//!
//! A snapshot's reads are checked against one instant of its volume's history, between the request and the answer.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_gateway::Threads;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape, Snapshot, Volume};

use crate::{MILLISECOND, SECOND, longest_wait_in_streams, replicated};

const BLOCKS: u32 = 256;
const BLOCKS_PER_LEAF: u32 = 256;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(2);

fn fast(seed: u64, max_extent_slots: u32) -> Cluster {
    Cluster::new(seed, Shape { max_extent_slots, throttle: false, ..Shape::of_mebibytes(&[128; 6]) })
}

fn create(cluster: &Cluster, name: &str, shared: bool) -> Rc<Volume> {
    cluster.create_volume(name, BLOCKS, Policy::new(3, None).unwrap(), shared)
}

/// Snapshots that are taken in the background, one after another.
struct Series {
    taken: Rc<RefCell<Vec<Vec<Rc<Snapshot>>>>>,
    count: usize,
}

impl Series {
    fn begin(cluster: &Cluster, volumes: &[Rc<Volume>], count: usize, pause: Duration) -> Self {
        let (host, taken) = (cluster.world.host(), Rc::<RefCell<Vec<_>>>::default());
        let requests: Vec<_> =
            (0..count).map(|nth| cluster.begin_snapshot(volumes, &format!("s{nth}"))).collect();
        let list = taken.clone();
        cluster.world.host().spawn(async move {
            for request in requests {
                host.sleep(pause).await;
                let snapshots = request.await.expect("a snapshot was refused");
                list.borrow_mut().push(snapshots);
            }
        });
        Self { taken, count }
    }

    fn is_done(&self) -> bool {
        self.taken.borrow().len() == self.count
    }

    fn verify(self, cluster: &Cluster, gateway: usize) -> Vec<Rc<Snapshot>> {
        cluster.wait_until("the snapshots", || self.is_done());
        let snapshots = self.taken.take().concat();
        snapshots.iter().for_each(|snapshot| cluster.verify_snapshot(snapshot, gateway));
        snapshots
    }
}

#[test]
fn snapshots_of_a_busy_volume_are_each_one_instant_and_keep_no_request_waiting() {
    for (seed, max_extent_slots, shared) in [(1, 16, false), (2, 64, true), (3, 1024, false), (4, 1024, true)]
    {
        let cluster = fast(seed, max_extent_slots);
        let volume = create(&cluster, "disk", shared);
        let guests = match shared {
            true => vec![cluster.share(&volume, 0), cluster.share(&volume, 1)],
            false => vec![cluster.attach(&volume, 0)],
        };
        guests[0].write(0..BLOCKS);
        let series = Series::begin(&cluster, &[volume], 10, 50 * MILLISECOND);
        let waited = longest_wait_in_streams(&cluster, guests.iter().cycle().take(8), 0..BLOCKS, SECOND, 8);
        assert!(waited < 50 * MILLISECOND && series.is_done(), "seed {seed}: {waited:?}");
        series.verify(&cluster, 1);
    }
}

#[test]
fn a_slow_controller_delays_a_snapshot_but_not_the_writes_around_it() {
    let cluster = fast(1, 1024);
    let volume = replicated(&cluster, 3, 4096);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    cluster.stores[0].set_faults(|faults| faults.delay = 100 * MILLISECOND);
    longest_wait_in_streams(&cluster, [&guest; 4], 0..BLOCKS, 3 * SECOND, 40);
    let series = Series::begin(&cluster, &[volume], 3, SECOND);
    let waited = longest_wait_in_streams(&cluster, [&guest; 4], 0..BLOCKS, 8 * SECOND, 40);
    assert!(waited < 50 * MILLISECOND && series.is_done(), "{waited:?}");
    series.verify(&cluster, 0);
}

#[test]
fn a_cut_at_any_step_of_cleaning_leaves_the_volume_whole_when_the_snapshot_is_gone() {
    for step in 0..16 {
        let cluster = Cluster::new(step.into(), Shape { max_extent_slots: 32, ..Shape::roomy(4) });
        cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
        let volume = replicated(&cluster, 2, BLOCKS);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..BLOCKS);
        (0..BLOCKS).step_by(4).for_each(|block| guest.trim(block + 1..block + 4));
        cluster.world.run_for(step * step * 2 * MILLISECOND);
        let snapshot = cluster.snapshot(&volume, "s");
        cluster.world.run_for(10 * SECOND);
        guest.verify(0..BLOCKS);
        cluster.verify_snapshot(&snapshot, 1);
        cluster.delete_snapshot(&snapshot);
        cluster.world.run_for(5 * SECOND);
        cluster.restart(Gateway(0));
        cluster.read_back(&volume, 1);
    }
}

/// Has `fault` happen at each of many moments while a snapshot of a busy volume is taken.
fn at_any_step_of_a_cut(fault: impl Fn(&Cluster)) {
    for step in 0..16 {
        let cluster = fast(step.into(), 64);
        let volume = create(&cluster, "disk", false);
        cluster.attach(&volume, 0).write(0..BLOCKS);
        let client = cluster.multipath_client(&volume, &[0, 1], CLIENT_TIMEOUT);
        cluster.world.run_for(200 * MILLISECOND);
        let series = Series::begin(&cluster, std::slice::from_ref(&volume), 1, Duration::ZERO);
        cluster.world.run_for(step * MILLISECOND / 2);
        fault(&cluster);
        let snapshot = series.verify(&cluster, 1).remove(0);
        drop(client);
        cluster.read_back(&cluster.clone_snapshot(&snapshot, "clone"), 1);
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_gateway_that_dies_at_any_step_of_a_cut_leaves_it_to_the_next_owner() {
    at_any_step_of_a_cut(|cluster| cluster.process(Gateway(0)).crash());
}

#[test]
fn a_node_that_freezes_at_any_step_of_a_cut_only_delays_it() {
    at_any_step_of_a_cut(|cluster| [0, 1].into_iter().for_each(|node| cluster.process(Node(node)).pause()));
}

#[test]
fn a_snapshot_right_after_a_takeover_has_the_tail_that_lacked_a_copy() {
    at_any_step_of_a_cut(|cluster| {
        [Gateway(0), Node(0)].into_iter().for_each(|machine| cluster.process(machine).lose_power());
    });
}

#[test]
fn a_controller_that_restarts_at_any_step_of_a_cut_makes_one_snapshot() {
    at_any_step_of_a_cut(|cluster| cluster.restart(Controller(0)));
}

#[test]
fn deferred_blocks_and_fragments_are_in_the_snapshot_and_in_its_clones() {
    const LEAVES: u32 = 12;
    let cluster = Cluster::new(1, Shape { map_cache_bytes: 4096, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 3, LEAVES * BLOCKS_PER_LEAF);
    let firsts = || (0..LEAVES).map(|leaf| leaf * BLOCKS_PER_LEAF);
    let guest = cluster.attach(&volume, 0);
    firsts().for_each(|first| guest.write(first..first + 2));
    cluster.stop_gateway(0);
    cluster.world.run_for(5 * SECOND);

    let guest = cluster.attach(&volume, 1);
    firsts().for_each(|first| drop(guest.begin_write(first..first + 1)));
    guest.write_part(1, 1);
    let snapshot = cluster.snapshot(&volume, "s");
    firsts().for_each(|first| guest.write(first..first + 2));
    let clone = cluster.clone_snapshot(&snapshot, "clone");
    cluster.delete_snapshot(&snapshot);
    cluster.delete_volume(&volume);
    cluster.world.run_for(30 * SECOND);
    cluster.read_back(&clone, 1);
}

#[test]
fn volumes_that_keep_moving_between_threads_are_cut_alone_and_together() {
    for (seed, count) in [(1, 1), (2, 3)] {
        let gateway_threads = Threads::between(1, 3).unwrap();
        let cluster = Cluster::new(seed, Shape { gateway_threads, throttle: false, ..Shape::roomy(5) });
        let volumes: Vec<_> = (0..count).map(|nth| create(&cluster, &format!("v{nth}"), false)).collect();
        let guests: Vec<_> = volumes.iter().map(|volume| cluster.attach(volume, 0)).collect();
        cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
        let series = Series::begin(&cluster, &volumes, 10, 400 * MILLISECOND);
        longest_wait_in_streams(&cluster, &guests, 0..BLOCKS, 6 * SECOND, 40);
        series.verify(&cluster, 1);
    }
}

#[test]
fn volumes_on_two_gateways_are_cut_at_one_instant_though_one_hears_the_controller_late() {
    for seed in 0..4 {
        let cluster = fast(seed, 256);
        let volumes = ["system", "data"].map(|name| create(&cluster, name, false));
        let guests = [0, 1].map(|gateway| cluster.attach(&volumes[gateway], gateway));
        cluster.world.narrow(&Gateway(1).to_string(), 8 << 20);
        let series = Series::begin(&cluster, &volumes, 8, 50 * MILLISECOND);
        longest_wait_in_streams(&cluster, guests.iter().cycle().take(4), 0..BLOCKS, SECOND, 3);
        series.verify(&cluster, 0);
    }
}

#[test]
fn a_volume_is_not_held_for_long_by_another_whose_gateway_freezes_while_they_are_cut() {
    for step in 0..12 {
        let cluster = fast(step.into(), 256);
        let volumes = ["system", "data"].map(|name| create(&cluster, name, false));
        let guests = [0, 1].map(|gateway| cluster.attach(&volumes[gateway], gateway));
        guests.iter().for_each(|guest| guest.write(0..16));
        let (series, frozen) = (Series::begin(&cluster, &volumes, 1, Duration::ZERO), Gateway(1));
        cluster.world.run_for(step * MILLISECOND / 3);
        cluster.process(frozen).pause();
        let waited = longest_wait_in_streams(&cluster, [&guests[0]], 0..BLOCKS, 3 * SECOND, 10);
        assert!(waited < 50 * MILLISECOND, "step {step}: {waited:?}");
        cluster.process(frozen).resume();
        series.verify(&cluster, 0);
    }
}

#[test]
fn snapshots_of_a_volume_that_has_not_changed_open_no_extent() {
    let cluster = fast(1, 64);
    let volume = create(&cluster, "disk", false);
    let empty = cluster.snapshot(&volume, "empty");
    cluster.attach(&volume, 0).write(0..BLOCKS);
    cluster.snapshot(&volume, "first");
    cluster.stop_gateway(0);
    cluster.world.run_for(20 * SECOND);

    let before = cluster.status().counters.extents_opened;
    Series::begin(&cluster, &[volume], 5, MILLISECOND).verify(&cluster, 1);
    assert_eq!(cluster.status().counters.extents_opened, before);
    cluster.verify_snapshot(&empty, 1);
}

#[test]
fn a_running_volume_leaves_shared_extents_alone_and_takes_them_over_when_the_snapshot_is_deleted() {
    let cluster = fast(1, 64);
    let volume = create(&cluster, "disk", false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    let snapshot = cluster.snapshot(&volume, "s");
    (0..BLOCKS).step_by(2).for_each(|block| guest.trim(block..block + 1));
    cluster.world.run_for(30 * SECOND);
    cluster.verify_snapshot(&snapshot, 1);

    cluster.delete_snapshot(&snapshot);
    let live_bytes = 3 * u64::from(BLOCKS / 2) * BLOCK_BYTES as u64;
    let used_bytes = || cluster.status().nodes.iter().map(|node| node.used_bytes).sum::<u64>();
    cluster.wait_until("the trimmed half to come back", || used_bytes() < live_bytes * 3 / 2);
    guest.verify(0..BLOCKS);
}

#[test]
fn on_a_full_cell_only_the_first_overwrite_of_a_shared_block_is_refused() {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 32, ..Shape::of_mebibytes(&[8, 4, 4, 4, 4]) });
    let volume = replicated(&cluster, 3, 4096);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    let snapshot = cluster.snapshot(&volume, "s");
    guest.write(0..16);
    let is_taken = |block| guest.try_write(block..block + 1) == Outcome::Done;
    let mut new_blocks = BLOCKS..4096;
    for _ in 0..3 {
        assert!(!new_blocks.all(is_taken));
        cluster.world.run_for(10 * SECOND);
    }
    assert!(!new_blocks.all(is_taken));

    assert!(!is_taken(100));
    guest.write(0..16);
    guest.trim(200..201);
    cluster.delete_snapshot(&snapshot);
    guest.write(100..101);
    guest.verify(0..BLOCKS);
}

#[test]
fn a_clone_and_a_snapshot_on_other_threads_follow_the_repair_of_what_they_share() {
    let gateway_threads = Threads::between(3, 3).unwrap();
    let cluster = Cluster::new(1, Shape { gateway_threads, ..Shape::roomy(6) });
    let volume = replicated(&cluster, 2, BLOCKS);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    let snapshot = cluster.snapshot(&volume, "s");
    let clones = ["a", "b"].map(|name| cluster.clone_snapshot(&snapshot, name));
    let guests = clones.each_ref().map(|clone| cluster.attach(clone, 1));
    guests.iter().for_each(|guest| guest.verify(0..BLOCKS));
    for node in 0..2 {
        cluster.destroy(node);
        cluster.world.run_for(10 * SECOND);
        cluster.wait_until("the repair", || cluster.status().degraded_bytes == 0);
    }
    // Without the controller, a read succeeds only by a layout that the gateway has been told of.
    cluster.process(Controller(0)).pause();
    let began = cluster.world.elapsed();
    guests.iter().for_each(|guest| guest.verify(0..BLOCKS));
    assert!(cluster.world.elapsed() - began < 3 * SECOND);
}
