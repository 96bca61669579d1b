//! All power fails, and the metadata store comes back without its last moments. Every node is back at once, with all
//! that it had. The store may be refused or recovered, but nothing that was confirmed may be silently undone.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_commands::admin::{EvictClients, ForgetNode};
use weir_commands::snapshots::ListSnapshots;
use weir_commands::volumes::{AttachMode, GrowVolume};
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_metastore::store::Image;
use weir_nbd::Client;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape, Volume};
use weir_wire::refusal;
use weir_wire::types::writers::Whom;

use crate::SECOND;

const SEEDS: u64 = 12;

fn block() -> Bytes {
    vec![7; BLOCK_BYTES].into()
}

fn connect(cluster: &Cluster, gateway: usize, export: &str) -> Option<Client> {
    let (host, address) = (cluster.world.host(), Gateway(gateway).nbd_address());
    cluster.wait("a handshake", Client::connect(&host, &address, export)).ok()
}

/// Returns whether the old store has been accepted.
fn black_out_and_roll_back(cluster: &Cluster, old: Image) -> bool {
    cluster.black_out();
    cluster.stores[0].replace(old);
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    !cluster.status().warnings.iter().any(|warning| warning.message.contains("store is older"))
}

/// Nodes save what they have heard every 3 s, so each seed waits a quarter of a second longer than the last.
#[track_caller]
fn check(what: &str, happens: impl Fn(&Cluster, &Rc<Volume>, Duration) -> bool) {
    let happens = |&seed: &u64| {
        let cluster = Cluster::new(seed, Shape::roomy(7));
        let volume = cluster.create_volume("disk", 8, Policy::new(3, None).unwrap(), false);
        happens(&cluster, &volume, seed as u32 * SECOND / 4)
    };
    let seeds: Vec<_> = (0..SEEDS).filter(happens).collect();
    assert!(seeds.is_empty(), "the store was accepted and {what}, in seeds {seeds:?} of {SEEDS}");
}

#[test]
fn a_write_beyond_the_size_that_a_volume_had_a_moment_ago_is_not_lost() {
    check("an acknowledged write was lost", |cluster, _, wait| {
        let old_size = 8 * BLOCK_BYTES as u64;
        cluster.wait("a write", connect(cluster, 0, "disk").unwrap().write(0, block())).unwrap();
        cluster.world.run_for(SECOND + wait);
        let old = cluster.stores[0].image();
        cluster
            .ask(&GrowVolume { name: "disk".into(), size_bytes: 2 * old_size, seen: Default::default() })
            .unwrap();
        cluster.wait("a write", connect(cluster, 0, "disk").unwrap().write(old_size, block())).unwrap();
        black_out_and_roll_back(cluster, old) && connect(cluster, 1, "disk").unwrap().size_bytes() == old_size
    });
}

#[test]
fn a_snapshot_that_was_confirmed_a_second_before_the_blackout_does_not_vanish() {
    check("a snapshot was gone", |cluster, volume, wait| {
        cluster.attach(volume, 0).write(0..8);
        cluster.snapshot(volume, "first");
        cluster.world.run_for(30 * SECOND + wait);
        let old = cluster.stores[0].image();
        cluster.snapshot(volume, "second");
        cluster.world.run_for(SECOND);
        black_out_and_roll_back(cluster, old)
            && cluster.ask(&ListSnapshots { volumes: vec!["disk".into()] }).unwrap().len() == 1
    });
}

#[test]
fn an_attachment_that_was_ended_a_second_before_the_blackout_never_writes_again() {
    check("an attachment that had ended wrote again", |cluster, volume, wait| {
        let attach = |gateway, mode| {
            cluster.wait("an attachment", cluster.orchestrator_of(volume).attach(gateway, mode)).unwrap()
        };
        let ended = attach(0, AttachMode::Exclusive);
        cluster.world.run_for(30 * SECOND + wait);
        let old = cluster.stores[0].image();
        attach(1, AttachMode::Force);
        cluster.world.run_for(SECOND);
        black_out_and_roll_back(cluster, old)
            && connect(cluster, 0, &ended.export)
                .is_some_and(|client| cluster.wait("a write", client.write(0, block())).is_ok())
    });
}

/// The gateway has an extent open already, so the write itself tells no node of the change.
#[test]
fn an_attachment_that_a_migration_s_first_write_has_ended_never_writes_again() {
    check("the source of a migration wrote again", |cluster, volume, wait| {
        let orchestrator = cluster.orchestrator_of(volume);
        let attach = |mode| {
            cluster
                .wait("an attachment", orchestrator.attach_with(0, mode, mode == AttachMode::Migrate))
                .unwrap()
        };
        let (source, target) = (attach(AttachMode::Exclusive), attach(AttachMode::Migrate));
        let [old_client, new_client] = [&source, &target].map(|it| connect(cluster, 0, &it.export).unwrap());
        cluster.world.run_for(10 * SECOND + wait);
        cluster.wait("a write", old_client.write(0, block())).unwrap();
        let old = cluster.stores[0].image();
        cluster.wait("a write", new_client.write(0, block())).unwrap();
        black_out_and_roll_back(cluster, old)
            && connect(cluster, 0, &source.export)
                .is_some_and(|client| cluster.wait("a write", client.write(0, block())).is_ok())
    });
}

/// The newer writer finds an extent open, so only its claim tells of it. The older connection's gateway sleeps through it all.
#[test]
fn a_write_that_was_abandoned_does_not_land_on_that_of_a_writer_whose_claim_the_store_has_lost() {
    check("an abandoned write landed", |cluster, _, wait| {
        cluster.world.run_for(10 * SECOND + wait);
        cluster.wait("a write", connect(cluster, 0, "disk").unwrap().write(4096, block())).unwrap();
        let abandoned = connect(cluster, 1, "disk").unwrap();
        cluster.process(Gateway(1)).pause();
        let mut late = Box::pin(abandoned.write(0, vec![1; BLOCK_BYTES].into()));
        assert!(cluster.world.try_block_on(SECOND / 1000, &mut late).is_none());
        let writer = connect(cluster, 0, "disk").unwrap();
        let old = cluster.stores[0].image();
        cluster.wait("a write", writer.write(0, block())).unwrap();

        let others = cluster.shape.machines().into_iter().filter(|&machine| machine != Gateway(1));
        others.for_each(|machine| cluster.process(machine).lose_power());
        cluster.stores[0].replace(old);
        cluster.heal();
        matches!(cluster.world.try_block_on(30 * SECOND, late), Some(Ok(_)))
    });
}

#[test]
fn a_client_that_was_evicted_while_its_gateway_slept_never_writes_again() {
    check("an evicted client wrote again", |cluster, volume, wait| {
        let client = connect(cluster, 0, "disk").unwrap();
        cluster.wait("a write", client.write(0, block())).unwrap();
        cluster.world.run_for(30 * SECOND);
        cluster.process(Gateway(0)).pause();
        cluster.world.run_for(8 * SECOND + wait);
        let old = cluster.stores[0].image();
        let volumes = vec![cluster.report_on(volume).info.id];
        let left = cluster.ask(&EvictClients { volumes, whom: Whom::Connections(Vec::new()) });
        assert!(left.silent_gateways.is_empty());
        let others = cluster.shape.machines().into_iter().filter(|&machine| machine != Gateway(0));
        others.for_each(|machine| cluster.process(machine).lose_power());
        cluster.stores[0].replace(old);
        cluster.heal();
        matches!(cluster.world.try_block_on(30 * SECOND, client.write(0, block())), Some(Ok(_)))
    });
}

#[test]
fn a_new_volume_does_not_vanish_though_the_power_fails_as_it_is_confirmed() {
    check("a volume was gone", |cluster, _, wait| {
        cluster.world.run_for(10 * SECOND + wait);
        let old = cluster.stores[0].image();
        cluster.create_volume("new", 8, Policy::new(3, None).unwrap(), false);
        black_out_and_roll_back(cluster, old) && connect(cluster, 0, "new").is_none()
    });
}

#[test]
fn a_volume_created_through_the_directory_does_not_vanish_though_the_power_fails_as_it_is_confirmed() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape { cells: 2, ..Shape::roomy(10) });
        cluster.world.run_for(10 * SECOND + seed as u32 * SECOND / 2);
        let old = [0, 1].map(|cell| cluster.stores[cell].image());
        cluster.create_volume("new", 8, Policy::new(3, None).unwrap(), false);
        cluster.black_out();
        old.into_iter().enumerate().for_each(|(cell, old)| cluster.stores[cell].replace(old));
        cluster.heal();
        cluster.world.run_for(30 * SECOND);
        assert_eq!(cluster.volumes().len(), 1);
    }
}

#[test]
fn a_change_that_no_node_has_saved_is_neither_confirmed_nor_shown_to_clients() {
    let cluster = Cluster::new(1, Shape::roomy(7));
    let volume = cluster.create_volume("disk", 8, Policy::new(3, None).unwrap(), false);
    cluster.attach(&volume, 0).write(0..8);
    // To forget a node that has a copy would be refused for that reason.
    let holders = cluster.first_extent_nodes();
    let empty = Node((0..7).rfind(|node| !holders.contains(node)).unwrap());
    (0..7).for_each(|node| cluster.partition(Controller(0), Node(node)));
    let size_bytes = 16 * BLOCK_BYTES as u64;
    let grow = GrowVolume { name: "disk".into(), size_bytes, seen: Default::default() };
    for _ in 0..300 {
        assert_eq!(cluster.try_ask(&grow), None);
    }
    assert!(cluster.status().warnings[0].message.contains("no command is confirmed"));
    assert_eq!(connect(&cluster, 0, "disk").unwrap().size_bytes(), size_bytes / 2);
    assert_eq!(
        cluster.ask(&ForgetNode { name: empty.to_string(), even_with_last_copies: Default::default() }),
        Err(refusal!(Unconfirmed, "{}", weir_wire::types::codes::UNSAVED))
    );

    cluster.heal();
    cluster.ask(&grow).unwrap();
    assert_eq!(connect(&cluster, 0, "disk").unwrap().size_bytes(), size_bytes);
}
