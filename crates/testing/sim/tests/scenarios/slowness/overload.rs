//! An overloaded cluster keeps its throughput, and still notices a node that freezes.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use weir_core::Policy;
use weir_core::size::MIB;
use weir_nbd::Client;
use weir_sim::{Cluster, Guest, Machine, Outcome, Shape, Volume};

use crate::{MILLISECOND, SECOND, plain_client};

const BLOCKS: u32 = 512;

/// Returns unthrottled nodes, and volumes that have gone cold and been encoded.
fn striped(seed: u64, nodes: usize, volumes: usize) -> (Cluster, Vec<Rc<Volume>>) {
    let shape = Shape { throttle: false, encode_after: SECOND, max_extent_slots: 256, ..Shape::roomy(nodes) };
    let cluster = Cluster::new(seed, shape);
    let policy = Policy::new(3, Some("4+2".parse().unwrap())).unwrap();
    let volumes: Vec<_> =
        (0..volumes).map(|nth| cluster.create_volume(&format!("v{nth}"), BLOCKS, policy, false)).collect();
    volumes.iter().for_each(|volume| cluster.attach(volume, 0).write(0..BLOCKS));
    cluster.world.run_for(10 * SECOND);
    assert!(cluster.extents().iter().any(|extent| extent.nodes.len() == 6));
    (cluster, volumes)
}

/// Counts the requests that are answered in ten seconds, with `depth` outstanding for each guest.
fn carried(cluster: &Cluster, guests: &[Guest], depth: u32) -> u32 {
    cluster.wait("the load to end", load(cluster, guests, depth)).0
}

/// Runs the load. Returns how many requests were answered, and the longest that one took.
async fn load(cluster: &Cluster, guests: &[Guest<'_>], depth: u32) -> (u32, Duration) {
    let (done, longest, host) = (Cell::new(0), Cell::new(Duration::ZERO), cluster.world.host());
    let end = host.now() + 10 * SECOND;
    let stream = async |guest: &Guest, stream: u32| {
        for nth in (0..).take_while(|_| host.now() < end) {
            let (block, sent) = ((nth * 37 * depth + stream) % BLOCKS, host.now());
            let outcome = match (nth + stream) % 10 {
                0 => guest.begin_write(block..block + 1).await,
                _ => guest.begin_read(block..block + 1).await,
            };
            assert_eq!(outcome, Outcome::Done);
            longest.update(|longest| longest.max(host.now() - sent));
            done.update(|done| done + u32::from(host.now() < end));
        }
    };
    let streams = guests.iter().flat_map(|guest| (0..depth).map(move |nth| stream(guest, nth)));
    join_all(streams).await;
    (done.get(), longest.get())
}

/// In all but the first seed, the volumes came to have small extents to merge at the same moment.
#[test]
fn a_gateway_whose_own_network_is_full_carries_as_much_with_a_long_queue_as_with_a_short_one() {
    for seed in [1, 19, 21, 27, 31] {
        let (cluster, volumes) = striped(seed, 40, 8);
        let guests: Vec<_> = volumes.iter().map(|volume| cluster.attach(volume, 0)).collect();
        cluster.world.narrow(&Machine::Gateway(0).to_string(), 4 << 20);
        let [short, long, after] = [1, 16, 1].map(|depth| carried(&cluster, &guests, depth));
        assert!(4 * long.min(after) > 3 * short, "seed {seed}: {short} requests, then {long}, then {after}");
    }
}

/// Here the longest queues are not the same everywhere, so some nodes do look worse than others. In all but the
/// first seed, the queues used to move from node to node as each was read around.
#[test]
fn nodes_whose_networks_are_full_carry_as_much_with_a_long_queue_as_with_a_short_one() {
    for seed in [1, 3, 9, 35] {
        let (cluster, volumes) = striped(seed, 12, 8);
        let guests: Vec<_> = volumes.iter().map(|volume| cluster.attach(volume, 0)).collect();
        (0..12).for_each(|node| cluster.world.narrow(&Machine::Node(node).to_string(), 2 << 20));
        let [short, long] = [2, 64].map(|depth| carried(&cluster, &guests, depth));
        assert!(4 * long > 3 * short, "seed {seed}: {short} requests, then {long}");
    }
}

/// The volumes used to give up on all that they had in flight and send it again, behind what they had given up on.
#[test]
fn a_gateway_with_a_slow_link_does_not_fill_it_with_repeated_appends() {
    write_over_a_slow_link(2, false, 120 * SECOND);
}

// P14: what is in flight when the link turns out to be slow is still abandoned once, and a part of it is carried in vain.
#[test]
#[should_panic(expected = "a write has no answer")]
fn a_gateway_with_a_slow_link_does_not_waste_its_first_appends() {
    write_over_a_slow_link(2, false, 20 * SECOND);
}

/// To carry them and then their repeats, the link would need 16 s.
#[test]
fn a_slow_link_does_not_carry_the_appends_that_were_abandoned_in_its_queue() {
    write_over_a_slow_link(1, true, 15 * SECOND);
}

fn write_over_a_slow_link(rounds: u32, sends_whole_segments: bool, limit: Duration) {
    for seed in 1..=2 {
        let shape = Shape {
            throttle: false,
            flash_bytes: 128 * MIB,
            max_extent_slots: 8192,
            gateway_threads: "4".parse().unwrap(),
            ..Shape::of_mebibytes(&[1024; 5])
        };
        let cluster = Cluster::new(seed, shape);
        let clients = Vec::from_iter((0..4).map(|number| {
            let name = format!("disk{number}");
            cluster.create_volume(&name, 4096, Policy::new(3, None).unwrap(), false);
            plain_client(&cluster, 0, &name)
        }));
        // The queue is then in the gateway, and probes get past it.
        cluster.world.adjust(|conditions| conditions.socket_buffer_bytes = 32 << 10);
        cluster.world.adjust(|conditions| conditions.sends_whole_segments = sends_whole_segments);
        cluster.world.narrow(&Machine::Gateway(0).to_string(), 24 << 20);
        let data = Bytes::from(vec![7; 4 << 20]);
        let writer = async |client: &Client, nth: u64| {
            for _ in 0..rounds {
                client.write(nth * 4 * MIB, data.clone()).await.unwrap();
            }
        };
        let writers = clients.iter().flat_map(|client| (0..4).map(move |nth| writer(client, nth)));
        // The link takes 8 s to carry three copies of each round.
        let done = cluster.world.try_block_on(limit, join_all(writers));
        assert!(done.is_some(), "seed {seed}: a write has no answer");
    }
}

/// Every node is slow here, so none is ejected for it. Each is probed only once in two seconds.
#[test]
fn a_node_that_freezes_during_an_overload_is_not_waited_for_until_its_next_probes() {
    for seed in 1..=6 {
        let (cluster, volumes) = striped(seed, 40, 8);
        let guests: Vec<_> = volumes.iter().map(|volume| cluster.attach(volume, 0)).collect();
        cluster.world.narrow(&Machine::Gateway(0).to_string(), 4 << 20);
        let freeze = async {
            cluster.world.host().sleep(6 * SECOND).await;
            cluster.process(Machine::Node(0)).pause();
        };
        let ((_, longest), ()) = cluster.wait("the load to end", join(load(&cluster, &guests, 16), freeze));
        assert!(longest < 2500 * MILLISECOND, "seed {seed}: a request took {longest:?}");
    }
}

/// There are more reads than may be hedged.
#[test]
fn a_frozen_node_is_gone_around_at_once_whichever_it_is() {
    let (cluster, volumes) = striped(1, 7, 1);
    let guest = cluster.attach(&volumes[0], 0);
    for node in (0..7).map(Machine::Node) {
        cluster.process(node).pause();
        let everywhere = join_all((0..BLOCKS).map(|block| guest.begin_read(block..block + 1)));
        assert!(cluster.world.try_block_on(200 * MILLISECOND, everywhere).is_some(), "waited for {node}");
        cluster.ensure_running(node);
        cluster.world.run_for(2 * SECOND);
    }
}
