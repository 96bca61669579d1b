//! Connected guests go on writing without controllers, whatever came before. Times are virtual.

use weir_commands::admin::{ForgetNode, ListUnready, Unready};
use weir_commands::volumes::AttachMode;
use weir_core::compat::Gate;
use weir_sim::{Cluster, Machine, Outcome, Shape};
use weir_wire::ErrorCode;

use super::credit::{BLOCKS, credit_bytes, kill_controllers, rewrites, shape, writer};
use crate::{MILLISECOND, SECOND, copies};

#[test]
fn credit_is_used_although_another_volume_has_no_failure_domain_to_spare() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 3 * SECOND, ..shape(4) });
    cluster.create_volume("unused", BLOCKS, copies(3), false);
    let guest = writer(&cluster, &crate::replicated(&cluster, 2, BLOCKS));
    cluster.process(weir_sim::Machine::Node(3)).lose_power();
    cluster.world.run_for(30 * SECOND);
    assert!(credit_bytes(&cluster) > 0);
    kill_controllers(&cluster);
    assert!((0..4).all(|_| rewrites(&cluster, &guest)));
}

/// The store knows no extent of most pairs of nodes, and after a blackout it cannot read the notes without them.
#[test]
fn no_two_nodes_are_forgotten_that_have_the_only_copies_of_writes_on_credit() {
    for away in (0..7).flat_map(|one| (0..one).map(move |other| [other, one])) {
        let cluster = Cluster::new(1, shape(7));
        let volume = crate::replicated(&cluster, 2, BLOCKS);
        let guest = writer(&cluster, &volume);
        kill_controllers(&cluster);
        assert!((0..4).all(|_| rewrites(&cluster, &guest)));
        cluster.black_out();
        drop(guest);
        cluster.heal_but_for(&away);
        cluster.world.run_for(5 * SECOND);
        let is_forgotten = |&node: &usize| {
            let name = Machine::Node(node).to_string();
            let answer = cluster.ask(&ForgetNode { name, even_with_last_copies: Default::default() });
            !answer.is_err_and(|why| why.code == ErrorCode::LastCopy)
        };
        let forgotten = Vec::from_iter(away.into_iter().filter(is_forgotten));
        cluster.heal_but_for(&forgotten);
        assert!(crate::is_read_within(&cluster, &volume, 1, 60 * SECOND), "{forgotten:?} were forgotten");
        cluster.attach(&volume, 1).verify(0..BLOCKS);
    }
}

#[test]
fn scattered_writes_go_on_at_whatever_moment_of_a_snapshot_the_controllers_are_lost() {
    for delay in (0..24).map(|step| step * MILLISECOND / 2) {
        let cluster = Cluster::new(1, Shape { map_cache_bytes: 64 << 10, ..shape(7) });
        let volume = crate::replicated(&cluster, 3, 400 * BLOCKS);
        let guest = writer(&cluster, &volume);
        guest.write(0..BLOCKS);
        let mut taking = Box::pin(cluster.begin_snapshot(std::slice::from_ref(&volume), "s"));
        let taken = cluster.world.try_block_on(delay, &mut taking);
        kill_controllers(&cluster);
        let scattered = || (0..volume.blocks).step_by(BLOCKS as usize).map(|block| block..block + 1);
        assert!(rewrites(&cluster, &guest), "after {delay:?}");
        for blocks in scattered() {
            let outcome = cluster.world.try_block_on(2 * SECOND, guest.begin_write(blocks));
            assert_eq!(outcome, Some(Outcome::Done), "after {delay:?}");
            cluster.world.run_for(20 * MILLISECOND);
        }
        cluster.heal();
        let taken = taken.unwrap_or_else(|| cluster.wait("the snapshot", taking));
        assert!(rewrites(&cluster, &guest), "after {delay:?}");
        cluster.process(weir_sim::Machine::Gateway(0)).lose_power();
        let reader = cluster.attach(&volume, 1);
        scattered().chain(Some(0..BLOCKS)).for_each(|blocks| reader.verify(blocks));
        if let Ok(taken) = taken {
            cluster.attach(&cluster.clone_snapshot(&taken[0], "clone"), 1).verify(0..2 * BLOCKS);
        }
    }
}

#[test]
fn every_gateway_gets_credit_if_their_guests_start_one_after_another_on_unequal_nodes() {
    for gateways in 3..9 {
        let sizes = Shape::of_mebibytes(&[100, 100, 100, 100, 200, 200, 200, 200, 1200, 1200, 1200]);
        let cluster = Cluster::new(1, Shape { capacities: sizes.capacities, gateways, ..shape(11) });
        let start = |gateway| {
            let volume = cluster.create_volume(&format!("v{gateway}"), BLOCKS, copies(3), false);
            let guest = cluster.attach(&volume, gateway);
            guest.write(0..1);
            cluster.world.run_for(5 * SECOND);
            guest
        };
        let guests = Vec::from_iter((0..gateways).map(start));
        kill_controllers(&cluster);
        assert!(guests.iter().all(|guest| rewrites(&cluster, guest)), "{gateways} gateways");
    }
}

#[test]
fn writes_on_credit_take_no_more_of_the_free_space_on_unequal_nodes_than_their_size() {
    let sizes = Shape::of_mebibytes(&[24, 24, 24, 24, 48, 48, 48, 48, 288, 288, 288]);
    let cluster = Cluster::new(1, Shape { controllers: 3, ..sizes });
    let volume = crate::replicated(&cluster, 3, 100_000);
    let guest = writer(&cluster, &volume);
    let free_blocks = || (cluster.status().free_bytes["3"] >> 12) as u32;
    let (before, written) = (free_blocks(), (credit_bytes(&cluster) >> 12) as u32 / 4 * 3);
    kill_controllers(&cluster);
    guest.write(BLOCKS..BLOCKS + written);
    cluster.heal();
    cluster.wait_until("the notes", || free_blocks() + written / 2 < before);
    guest.write(0..1);
    let taken = before - free_blocks();
    assert!(taken < written / 10 * 11, "{written} blocks have taken {taken} of {before}");
}

#[test]
fn a_store_that_takes_seconds_for_each_request_holds_writes_up_no_longer_than_a_dead_one() {
    let wait_with = |milliseconds| {
        let cluster = Cluster::new(1, shape(7));
        let guest = writer(&cluster, &crate::replicated(&cluster, 3, BLOCKS));
        cluster.stores[0].set_faults(|faults| faults.delay = milliseconds * MILLISECOND);
        let wait = |_| {
            cluster.world.run_for(100 * MILLISECOND);
            let began = cluster.world.elapsed();
            guest.write(0..8);
            cluster.world.elapsed() - began
        };
        (0..400).map(wait).max().unwrap()
    };
    let waits = [1800u32, 2700, 3200, 3500, 4000].map(wait_with);
    assert!(waits.iter().all(|&wait| wait < 2 * SECOND), "writes have waited for {waits:?}");
}

#[test]
fn the_leader_names_the_gateways_without_credit_and_the_volumes_that_are_migrating() {
    for (nodes, without_credit) in [(4, &["g0"][..]), (6, &[])] {
        let cluster = Cluster::new(1, shape(nodes));
        let volume = crate::replicated(&cluster, 3, BLOCKS);
        let _guest = writer(&cluster, &volume);
        let unready = || cluster.ask(&ListUnready { gate: Gate::early() });
        assert_eq!(unready(), Unready::default());
        cluster.wait("a target", cluster.orchestrator_of(&volume).attach(1, AttachMode::Migrate)).unwrap();
        cluster.process(Machine::Node(0)).lose_power();
        cluster.world.run_for(5 * SECOND);
        crate::give_up(&cluster, 0);
        cluster.world.run_for(30 * SECOND);
        assert_eq!(unready().gateways_without_credit, without_credit);
        assert_eq!(unready().migrating_volumes, [&*volume.name]);
    }
}

#[test]
fn some_credit_for_three_copies_outlasts_any_two_nodes_of_a_small_cell() {
    for nodes in 5..=7 {
        for pair in (0..nodes).flat_map(|one| (0..one).map(move |other| [one, other])) {
            let cluster = Cluster::new(1, shape(nodes));
            let guest = writer(&cluster, &crate::replicated(&cluster, 3, BLOCKS));
            kill_controllers(&cluster);
            pair.into_iter().for_each(|node| cluster.process(Machine::Node(node)).lose_power());
            cluster.world.run_for(5 * SECOND);
            let write = |first| cluster.world.try_block_on(10 * SECOND, guest.begin_write(first..first + 8));
            let goes_on = (0..BLOCKS).step_by(8).all(|first| write(first) == Some(Outcome::Done));
            assert!(goes_on, "{pair:?} of {nodes} nodes");
        }
    }
}

#[test]
fn a_gateway_with_one_volume_gets_credit_beside_one_with_many() {
    let cluster = Cluster::new(1, shape(5));
    let open = |number, gateway| {
        let guest =
            cluster.attach(&cluster.create_volume(&format!("v{number}"), BLOCKS, copies(3), false), gateway);
        guest.write(0..1);
        guest
    };
    let (_many, lone) = (Vec::from_iter((0..30).map(|number| open(number, 0))), open(30, 1));
    cluster.world.run_for(20 * SECOND);
    kill_controllers(&cluster);
    assert!(rewrites(&cluster, &lone));
}
