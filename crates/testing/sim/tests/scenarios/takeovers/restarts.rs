//! A gateway is started again on the same machine, and an operator evicts clients. Times are virtual.

use std::time::Duration;

use weir_commands::admin::{EvictClients, ListClients};
use weir_core::Policy;
use weir_sim::Machine::{Controller, Gateway};
use weir_sim::{Cluster, Outcome, Shape};
use weir_wire::control::{Join, RunId, Succession};
use weir_wire::types::writers::Whom;
use weir_wire::types::{LEASE, SHORT_LEASE};

use crate::{MILLISECOND, SECOND, replicated};

const BLOCKS: u32 = 256;

/// Returns how long it is from a `fault` of a busy gateway until each of its volumes has taken a write there again.
fn longest_stall(seed: u64, shape: Shape, fault: impl Fn(&Cluster)) -> Duration {
    let cluster = Cluster::new(seed, Shape { throttle: false, ..shape });
    let create =
        |nth| cluster.create_volume(&format!("v{nth}"), BLOCKS, Policy::new(3, None).unwrap(), nth == 0);
    let volumes: Vec<_> = (0..4).map(create).collect();
    let clients: Vec<_> =
        volumes.iter().map(|volume| cluster.multipath_client(volume, &[0], 10 * SECOND)).collect();
    cluster.world.run_for(8 * SECOND + 53 * MILLISECOND * seed as u32);
    let began = cluster.world.elapsed();
    fault(&cluster);
    drop(clients);
    volumes.iter().for_each(|volume| cluster.attach(volume, 0).write(0..1));
    let stall = cluster.world.elapsed() - began;
    volumes.iter().for_each(|volume| cluster.read_back(volume, 1));
    stall
}

#[test]
fn a_gateway_that_is_killed_and_started_again_does_not_wait_for_its_old_lease_in_any_cell() {
    for seed in 0..8 {
        let cells = 1 + seed as usize % 2;
        let shape = Shape { cells, ..Shape::roomy(5 * cells) };
        let stall = longest_stall(seed, shape, |cluster| cluster.restart(Gateway(0)));
        assert!(stall < 3 * SECOND / 2, "seed {seed}: {stall:?}");
    }
}

#[test]
fn a_gateway_that_is_stopped_and_started_again_pauses_its_clients_for_under_a_second() {
    for seed in 0..4 {
        let stall = longest_stall(seed, Shape::roomy(5), |cluster| {
            cluster.stop_gateway(0);
            cluster.ensure_running(Gateway(0));
        });
        assert!(stall < SECOND, "seed {seed}: {stall:?}");
    }
}

#[test]
fn a_gateway_that_cannot_prove_its_predecessor_dead_waits_for_the_lease() {
    let stall = longest_stall(1, Shape::roomy(5), |cluster| {
        cluster.process(Gateway(0)).lose_power();
        cluster.ensure_running(Gateway(0));
    });
    assert!(stall > SHORT_LEASE, "{stall:?}");
}

fn report_first_run_dead(cluster: &Cluster, name: &str) {
    let succession = Succession { run: Some(RunId(99)), dead_runs: vec![RunId(0)] };
    let (address, client_address) = Default::default();
    cluster
        .ask(&Join {
            name: name.into(),
            address,
            client_address,
            seen: None,
            succession,
            software: Default::default(),
        })
        .unwrap();
}

#[test]
fn a_gateway_whose_clone_reports_it_dead_keeps_its_lease_for_as_long_as_it_renews() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let guest = cluster.attach(&replicated(&cluster, 3, BLOCKS), 0);
    guest.write(0..BLOCKS);
    report_first_run_dead(&cluster, "g0");
    cluster.world.run_for(3 * SECOND);
    cluster.process(Gateway(0)).pause();
    cluster.world.run_for(3 * SECOND);
    cluster.process(Gateway(0)).resume();
    cluster.world.run_for(SECOND);
    guest.write(0..1);
}

#[test]
fn no_gateway_can_report_the_death_of_another() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    cluster.partition(Gateway(0), Controller(0));
    report_first_run_dead(&cluster, "stranger");
    let began = cluster.world.elapsed();
    cluster.attach(&volume, 1).write(0..1);
    assert!(cluster.world.elapsed() - began > LEASE - SECOND);
}

#[test]
fn an_evicted_client_is_disconnected_and_the_others_of_its_volume_are_not() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), true);
    let [stays, goes] = [0, 1].map(|gateway| cluster.share(&volume, gateway));
    [&stays, &goes].into_iter().for_each(|guest| guest.write(0..16));
    let volumes = vec![cluster.report_on(&volume).info.id];
    let listed = cluster.ask(&ListClients { volumes: volumes.clone() }).clients;
    let fencing_tokens =
        listed.iter().filter(|(gateway, _)| gateway == "g1").filter_map(|(_, client)| client.fencing_token);
    let evict = EvictClients { volumes, whom: Whom::Connections(fencing_tokens.collect()) };

    cluster.process(Gateway(1)).pause();
    assert_eq!(cluster.ask(&evict).silent_gateways, ["g1"]);
    cluster.process(Gateway(1)).resume();
    cluster.world.run_for(SECOND);
    let left = cluster.ask(&evict);
    assert_eq!((left.clients.len(), &*left.clients[0].0, left.silent_gateways.len()), (1, "g0", 0));
    assert_ne!(goes.try_write(0..1), Outcome::Done);
    stays.write(0..16);
    cluster.read_back(&volume, 1);
}
