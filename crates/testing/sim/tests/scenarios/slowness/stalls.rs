//! The loss of a node is gone around so quickly that no volume stalls for 100 ms.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all};
use weir_core::Policy;
use weir_sim::{Cluster, Guest, Machine, Outcome, Shape};
use weir_wire::types::NodeState;
use weir_world::Process;

use crate::{MILLISECOND, SECOND, longest_wait_in_streams, replicated};

const BLOCKS: u32 = 512;
const VOLUMES: u32 = 16;

/// Returns the longest that a request takes from the fault until the node has been rebuilt. The volumes range from busy
/// to nearly idle, and hold both stripes and new copies.
fn longest_request(seed: u64, copies: u8, fault: fn(&Process)) -> Duration {
    let shape = Shape { throttle: false, encode_after: SECOND, max_extent_slots: 256, ..Shape::roomy(12) };
    let (cluster, policy) = (Cluster::new(seed, shape), Policy::with_usual_stripe(copies).unwrap());
    let attach =
        |nth| cluster.attach(&cluster.create_volume(&format!("v{nth}"), BLOCKS, policy, false), nth % 2);
    let guests: Vec<Guest> = (0..VOLUMES as usize).map(attach).collect();
    guests.iter().for_each(|guest| guest.write(0..BLOCKS));
    cluster.world.run_for(5 * SECOND);

    let (host, longest) = (cluster.world.host(), Cell::new(Duration::ZERO));
    let end = host.now() + 12 * SECOND;
    let load = async |(nth, guest): (u32, &Guest)| {
        while host.now() < end {
            let (block, sent) = (host.random() as u32 % BLOCKS, host.now());
            let outcome = match host.random() % 10 {
                0..3 => guest.begin_write(block..block + 1).await,
                _ => guest.begin_read(block..block + 1).await,
            };
            assert_eq!(outcome, Outcome::Done);
            longest.update(|longest| longest.max(host.now() - sent));
            host.sleep((4 + nth * nth) * MILLISECOND).await;
        }
    };
    let failure = async {
        host.sleep(4 * SECOND).await;
        longest.take();
        fault(&cluster.process(Machine::Node(0)));
    };
    cluster.wait("the load to end", join(join_all((0..).zip(&guests).map(load)), failure));
    longest.get()
}

#[test]
fn a_killed_node_stalls_no_volume_for_100_ms() {
    let longest =
        [(1, 2), (2, 3), (3, 2), (4, 3)].map(|(seed, copies)| longest_request(seed, copies, Process::crash));
    assert!(longest.iter().all(|&took| took < 100 * MILLISECOND), "{longest:?}");
}

#[test]
fn a_frozen_node_stalls_no_volume_for_100_ms() {
    let longest =
        [(1, 2), (2, 3), (3, 2), (4, 3)].map(|(seed, copies)| longest_request(seed, copies, Process::pause));
    assert!(longest.iter().all(|&took| took < 100 * MILLISECOND), "{longest:?}");
}

/// Returns a busy volume's longest wait around `fault`, which is given a node that the volume's log is on.
fn longest_wait_around(cluster: &Cluster, fault: impl AsyncFnOnce(Process) + 'static) -> Duration {
    let volume = replicated(cluster, 3, 4096);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..1);
    let (host, node) =
        (cluster.world.host(), cluster.process(Machine::Node(cluster.first_extent_nodes()[0])));
    cluster.world.host().spawn(async move {
        host.sleep(20 * MILLISECOND).await;
        fault(node).await;
    });
    longest_wait_in_streams(cluster, [&guest; 4], 0..8, 120 * MILLISECOND, 20)
}

/// Waiting for the node and then for the store would take over 100 ms.
#[test]
fn a_log_opens_its_next_extent_while_it_still_waits_for_a_frozen_node() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape { throttle: false, ..Shape::roomy(8) });
        cluster.stores[0].set_faults(|faults| faults.delay = 25 * MILLISECOND);
        let longest = longest_wait_around(&cluster, async |node| node.pause());
        assert!(longest < 90 * MILLISECOND, "seed {seed}: {longest:?}");
    }
}

#[test]
fn a_node_that_pauses_for_50_ms_loses_no_log() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape { throttle: false, ..Shape::roomy(8) });
        let host = cluster.world.host();
        let longest = longest_wait_around(&cluster, async move |node| {
            node.pause();
            host.sleep(50 * MILLISECOND).await;
            node.resume();
        });
        assert!(longest > 25 * MILLISECOND, "seed {seed}: no request met the pause");
        cluster.world.run_for(SECOND);
        // An extent that the log had left would have been cut to its length.
        let sizes: BTreeMap<_, _> = cluster.extents().iter().map(|it| (it.id, it.piece_bytes)).collect();
        assert!(sizes.values().all(|&bytes| bytes >= 64 * 4096), "seed {seed}: {sizes:?}");
    }
}

/// Its answers come in small parts, so it is never silent. There are more reads than may be hedged.
#[test]
fn a_node_whose_link_only_trickles_is_gone_around_while_all_others_are_prompt() {
    let shape = Shape { throttle: false, encode_after: SECOND, max_extent_slots: 256, ..Shape::roomy(7) };
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    cluster.world.run_for(10 * SECOND);
    for node in 0..7 {
        cluster.world.narrow(&Machine::Node(node).to_string(), 512 << 10);
        let everywhere = join_all((0..BLOCKS).map(|block| guest.begin_read(block..block + 1)));
        assert!(cluster.world.try_block_on(250 * MILLISECOND, everywhere).is_some(), "waited for n{node}");
        cluster.world.narrow(&Machine::Node(node).to_string(), 1 << 30);
        cluster.world.run_for(12 * SECOND);
    }
}

/// The first has had all the hedges that so few reads earn, and is still remembered when the second begins.
#[test]
fn a_quiet_guest_does_not_keep_waiting_for_one_trickling_node_after_another() {
    let shape = Shape { throttle: false, encode_after: SECOND, max_extent_slots: 256, ..Shape::roomy(8) };
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", 4 * BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    let (guest, host) = (cluster.attach(&volume, 0), cluster.world.host());
    guest.write(0..4 * BLOCKS);
    cluster.world.run_for(10 * SECOND);
    let longest = [0, 1, 2, 3, 4, 5, 6, 7].map(|node| {
        let (name, end) = (Machine::Node(node).to_string(), host.now() + 3 * SECOND);
        cluster.world.narrow(&name, 128 << 10);
        let read = async |nth: u32| {
            host.sleep(nth * 10 * MILLISECOND).await;
            let (first, sent) = (host.random() as u32 % BLOCKS * 4, host.now());
            assert_eq!(guest.begin_read(first..first + 4).await, Outcome::Done);
            host.now() - sent
        };
        let longest = cluster.wait("the reads", join_all((0..300).map(read))).into_iter().max().unwrap();
        cluster.world.narrow(&name, 1 << 30);
        cluster.world.block_on(host.sleep_until(end + 6 * SECOND));
        longest
    });
    assert!(longest.iter().all(|&took| took < 150 * MILLISECOND), "{longest:?}");
}

#[test]
fn a_node_that_has_restarted_is_read_from_as_soon_as_the_controller_lists_it_as_up() {
    let shape = Shape { throttle: false, encode_after: SECOND, max_extent_slots: 256, ..Shape::roomy(7) };
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    cluster.world.run_for(10 * SECOND);
    let read_all = || (0..BLOCKS).step_by(16).for_each(|block| guest.verify(block..block + 1));
    let decodes = || {
        cluster.world.run_for(2 * SECOND);
        cluster.status().counters.decoded_reads
    };
    let node = Machine::Node(cluster.first_extent_nodes()[0]);
    cluster.process(node).crash();
    read_all();
    let before = decodes();
    assert!(before > 0);

    cluster.ensure_running(node);
    while cluster.status().nodes.iter().any(|node| node.state != NodeState::Up) {
        cluster.world.run_for(5 * MILLISECOND);
    }
    cluster.world.run_for(50 * MILLISECOND);
    guest.verify(0..BLOCKS);
    assert_eq!(decodes(), before);
}

#[test]
fn a_volume_that_comes_to_another_gateway_reads_the_leaves_of_its_map_together() {
    const LEAVES: u32 = 32;
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 256 * LEAVES);
    let guest = cluster.attach(&volume, 0);
    (0..LEAVES).for_each(|leaf| guest.write(256 * leaf..256 * leaf + 1));
    cluster.stop_gateway(0);
    let node_reads = || {
        cluster.world.run_for(2 * SECOND);
        let counters = cluster.status().counters;
        counters.flash_hits + counters.flash_misses
    };
    let (before, guest) = (node_reads(), cluster.attach(&volume, 1));
    // These are holes, so only the map is read.
    (0..LEAVES).for_each(|leaf| guest.verify(256 * leaf + 1..256 * leaf + 2));
    let reads = node_reads() - before;
    assert!((1..8).contains(&reads), "{reads} reads");
}
