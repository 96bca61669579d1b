//! Whole controllers on a shared store, in the simulated world.

use std::time::Duration;

use weir_commands::admin::GetStatus;
use weir_controller::{Config, FailureDomain};
use weir_core::SessionId;
use weir_core::compat::Software;
use weir_metastore::MemoryStore;
use weir_rpc::Link;
use weir_wire::Controllers;
use weir_wire::control::{Join, Renew};
use weir_wire::types::{Counters, NotActive};
use weir_world::{Process, World};

const NAMES: [&str; 2] = ["c0", "c1"];

fn address(name: &str) -> String {
    format!("{name}:7000")
}

fn start(world: &World, store: &MemoryStore, name: &str) -> Process {
    start_with(world, store, Config::new(name, &address(name)))
}

fn start_with(world: &World, store: &MemoryStore, config: Config) -> Process {
    let name = &config.name;
    let process = world.start(name);
    let store = store.connect(&process.host(), name);
    let running = weir_controller::run(process.host(), config, store);
    process.spawn(async move {
        let Err(error) = running.await;
        panic!("{error}");
    });
    process
}

fn join() -> Join {
    Join {
        software: Software::default(),
        name: "g0".into(),
        address: address("g0"),
        client_address: String::new(),
        seen: None,
        succession: Default::default(),
    }
}

fn renew(session: SessionId) -> Renew {
    let counters = Counters::default();
    Renew {
        flash: Default::default(),
        has_codes: Default::default(),
        session,
        seen: None,
        cursor: None,
        counters,
        latencies: Box::default(),
        garbage: vec![],
        dying: vec![],
        waits: vec![],
        activity: vec![],
        tallies: Default::default(),
        shut_outs: vec![],
        in_use: Default::default(),
        unreached_nodes: Default::default(),
        late_nodes: Default::default(),
        hot_extents: Default::default(),
        takes_short_lease: Default::default(),
        dead_runs: Default::default(),
        relies_on: Default::default(),
        portal: Default::default(),
        credit: Default::default(),
    }
}

#[test]
fn a_session_outlives_a_frozen_controller_which_renews_no_lease_when_it_wakes() {
    let (world, store) = (World::new(1), MemoryStore::default());
    let processes = NAMES.map(|name| start(&world, &store, name));
    let controllers = Controllers::new(&world.host(), &NAMES.map(address));
    let session = world.block_on(controllers.call(&join())).unwrap();
    let first = world.block_on(controllers.call(&GetStatus)).active_controller;
    let frozen = processes.iter().find(|process| process.name() == first).unwrap();
    let link = Link::new(&world.host(), &address(&first));
    let before = world.block_on(link.call(&renew(session))).unwrap().unwrap().unwrap();

    frozen.pause();
    let after = world.block_on(controllers.call(&renew(session))).unwrap();
    assert_ne!(after.cursor.term, before.cursor.term);
    assert!(after.metadata_version.revision > before.metadata_version.revision);
    let late = link.call(&renew(session));
    world.run_for(Duration::from_millis(100));
    frozen.resume();
    assert_eq!(world.block_on(late).unwrap().unwrap_err(), NotActive);
}

#[test]
fn no_lease_is_renewed_while_the_store_is_out_of_reach() {
    let (world, store) = (World::new(2), MemoryStore::default());
    let _process = start(&world, &store, NAMES[0]);
    let controllers = Controllers::new(&world.host(), &[address(NAMES[0])]);
    let session = world.block_on(controllers.call(&join())).unwrap();

    store.set_faults(|faults| faults.down = true);
    assert!(world.try_block_on(Duration::from_secs(30), controllers.call(&renew(session))).is_none());
    store.set_faults(|faults| faults.down = false);
    assert!(world.block_on(controllers.call(&renew(session))).is_ok());
}

#[test]
fn a_standby_with_a_wider_failure_domain_takes_over_once_to_record_it() {
    let (world, store) = (World::new(3), MemoryStore::default());
    let controllers = Controllers::new(&world.host(), &NAMES.map(address));
    let active_after_a_while = || {
        world.run_for(Duration::from_secs(10));
        world.block_on(controllers.call(&GetStatus)).active_controller
    };
    let _forgetful = start(&world, &store, "c0");
    assert_eq!(active_after_a_while(), "c0");
    let by_rack =
        || Config { failure_domain: Some(FailureDomain::Rack), ..Config::new("c1", &address("c1")) };
    let right = start_with(&world, &store, by_rack());
    assert_eq!(active_after_a_while(), "c1");

    right.crash();
    assert_eq!(active_after_a_while(), "c0");
    let _right = start_with(&world, &store, by_rack());
    assert_eq!(active_after_a_while(), "c0");
}
