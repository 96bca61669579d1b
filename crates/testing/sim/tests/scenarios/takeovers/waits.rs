//! What a client waits for besides its dead gateway's lease. Times are virtual: they test the rules, not the machine.

use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use weir_core::Policy;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, MultipathClient, Shape, Volume};
use weir_wire::types::LEASE;

use crate::{MILLISECOND, SECOND, replicated};

const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);

fn volumes(cluster: &Cluster, count: usize, blocks: u32, policy: Policy) -> Vec<Rc<Volume>> {
    let create = |nth| cluster.create_volume(&format!("v{nth}"), blocks, policy, false);
    let volumes: Vec<_> = (0..count).map(create).collect();
    volumes.iter().for_each(|volume| cluster.attach(volume, 0).write(0..blocks));
    volumes
}

/// Cuts the power of the first gateway and of the node on the same machine, and returns the time.
fn lose_the_first_gateway(cluster: &Cluster) -> Duration {
    [Gateway(0), Node(0)].into_iter().for_each(|machine| cluster.process(machine).lose_power());
    cluster.world.elapsed()
}

/// The tails alone would fill the successor's network for 8 s.
#[test]
fn long_tails_do_not_cross_the_network_even_if_they_must_be_decoded() {
    for stripe in [None, Some("4+2".parse().unwrap())] {
        let shape = Shape { encode_after: SECOND, rebuild_after: 60 * SECOND, ..Shape::roomy(7) };
        let cluster = Cluster::new(1, Shape { max_extent_slots: 256, ..shape });
        let volumes = volumes(&cluster, 4, 1024, Policy::new(3, stripe).unwrap());
        cluster.world.run_for(5 * SECOND);
        assert_eq!(cluster.extents().iter().any(|extent| extent.nodes.len() == 6), stripe.is_some());
        cluster.world.narrow(&Gateway(1).to_string(), 2 << 20);
        let died = lose_the_first_gateway(&cluster);
        volumes.iter().for_each(|volume| cluster.attach(volume, 1).write(0..1));
        let stall = cluster.world.elapsed() - died;
        assert!(stall < LEASE + 2 * SECOND, "{stall:?}, with {stripe:?}");
        volumes.iter().for_each(|volume| cluster.read_back(volume, 1));
    }
}

/// A client that gave up on the successor too would try the dead gateway again, and lose another 5 s.
#[test]
fn volumes_that_are_catching_up_do_not_hold_up_the_recovery_of_the_rest() {
    for seed in 0..6 {
        let cluster = Cluster::new(seed, Shape { throttle: false, ..Shape::roomy(8) });
        let volumes = volumes(&cluster, 16, 256, Policy::new(3, None).unwrap());
        let multipath_client = |volume| cluster.multipath_client(volume, &[0, 1], CLIENT_TIMEOUT);
        let clients: Vec<_> = volumes.iter().map(multipath_client).collect();
        cluster.world.run_for(2 * SECOND);
        cluster.world.narrow(&Gateway(1).to_string(), 12 << 20);
        let (died, mut stall) = (lose_the_first_gateway(&cluster), Duration::ZERO);
        while cluster.world.elapsed() - died < 17 * SECOND {
            cluster.world.run_for(10 * MILLISECOND);
            stall = clients.iter().map(MultipathClient::stalled_for).fold(stall, Duration::max);
        }
        assert!(stall < 2 * CLIENT_TIMEOUT, "seed {seed}: {stall:?}");
        assert!(stall < 9 * SECOND, "seed {seed}: a first write has waited behind the others for {stall:?}");
    }
}

#[test]
fn the_calls_that_a_gateway_left_with_a_paused_controller_do_not_start_its_lease_again() {
    let cluster = Cluster::new(1, Shape::roomy(6));
    let volume = replicated(&cluster, 3, 256);
    cluster.attach(&volume, 0).write(0..256);
    cluster.process(Controller(0)).pause();
    cluster.world.run_for(3 * SECOND);
    cluster.process(Gateway(0)).crash();
    cluster.world.run_for(5 * SECOND);
    cluster.ensure_running(Controller(0));
    let resumed = cluster.world.elapsed();
    cluster.attach(&volume, 1).write(0..1);
    let waited = cluster.world.elapsed() - resumed;
    assert!(waited < 2 * SECOND, "{waited:?}");
}

/// A busy log has an empty extent ready. Its seal does not wait for the rest of the takeover.
#[test]
fn a_takeover_that_lacks_room_says_so_and_does_not_advise_giving_up_a_node_for_an_empty_extent() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(4) });
        let volume = replicated(&cluster, 3, 256);
        let _client = cluster.multipath_client(&volume, &[0, 1], CLIENT_TIMEOUT);
        cluster.world.run_for(2 * SECOND + 300 * seed as u32 * MILLISECOND);
        // An extent that has just been filled is sealed, and leaves no tail that would need room.
        cluster.wait_until("a write in an open extent", || !volume.tally().acknowledged.is_multiple_of(64));
        lose_the_first_gateway(&cluster);
        cluster.process(Node(1)).lose_power();
        cluster.world.run_for(2 * LEASE);
        let warnings = cluster.status().warnings.iter().map(ToString::to_string).collect::<String>();
        let is_right = warnings.contains("has nowhere to put") && !warnings.contains("cannot tell where");
        assert!(is_right, "seed {seed}: {warnings}");
    }
}

/// Nodes keep pausing, so some takeovers must begin again, by when their impatient clients have gone elsewhere.
#[test]
fn a_volume_whose_takeover_was_left_unfinished_is_read_through_any_gateway() {
    for seed in 0..100 {
        let cluster = Cluster::new(seed, Shape { throttle: false, gateways: 3, ..Shape::roomy(6) });
        let (mut rng, policy) = (cluster.world.host().rng(), Policy::new(2, None).unwrap());
        let volumes: Vec<_> =
            (0..6).map(|nth| cluster.create_volume(&format!("v{nth}"), 8, policy, nth == 0)).collect();
        let paths = [&[0, 1, 1, 1][..], &[0, 1, 2], &[0, 1]].into_iter().cycle();
        let multipath_client = |(volume, paths)| {
            cluster.multipath_client(volume, paths, rng.random_range(150..1500) * MILLISECOND)
        };
        let clients: Vec<_> = volumes.iter().zip(paths).map(multipath_client).collect();
        cluster.world.run_for(SECOND);
        cluster.world.narrow(&Gateway(1).to_string(), rng.random_range(1..6) << 20);
        if seed % 2 == 0 {
            cluster.process(Gateway(0)).lose_power();
            cluster.world.run_for(LEASE);
        } else {
            cluster.stop_gateway(0);
        }
        for _ in 0..8 {
            let node = Node(rng.random_range(0..6));
            cluster.process(node).pause();
            cluster.world.run_for(rng.random_range(0..900) * MILLISECOND);
            cluster.ensure_running(node);
        }
        drop(clients);
        cluster.heal();
        cluster.world.run_for(5 * SECOND);
        volumes.iter().for_each(|volume| cluster.read_back(volume, 2));
    }
}
