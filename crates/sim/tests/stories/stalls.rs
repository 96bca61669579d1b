//! The loss of a node is gone around so quickly that no volume stalls for 100 ms.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all};
use weir_core::Policy;
use weir_sim::{Cluster, Guest, Machine, Outcome, Shape};
use weir_world::Process;

use crate::{MILLISECOND, SECOND};

const BLOCKS: u32 = 512;
const VOLUMES: u32 = 16;

/// The longest that a request takes from the fault until the node has been rebuilt. The volumes range from busy to
/// nearly idle, and hold both stripes and new copies.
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
