//! A command is carried out just as the leader loses its way to the recorders. Nobody may learn of its effect.

use weir_commands::admin::{DescribeVolume, GetSavedStatus, ListVolumes};
use weir_commands::snapshots::{CloneSnapshot, CreateSnapshots, Creation, RollBack, RollbackTarget};
use weir_commands::status::Status;
use weir_commands::volumes::{CreateVolumes, DeleteVolumes};
use weir_core::compat::Gate;
use weir_metastore::store::Image;
use weir_rpc::Call;
use weir_sim::Machine::{Controller, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::control::Lookup;
use weir_wire::types::Answer;

use crate::{SECOND, copies, cut_off, plain_client, replicated};

fn cell() -> Cluster {
    Cluster::new(0, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(4) })
}

fn give_unsaved<C: Call<Reply = Answer<T>>, T>(cluster: &Cluster, command: &C) {
    (0..4).for_each(|node| cut_off(cluster, Node(node)));
    assert!(cluster.try_ask(command).is_none(), "it was confirmed");
}

/// Waits for longer than a leader takes to begin running ahead.
fn answer_to<C: Call<Reply = Answer<T>>, T>(cluster: &Cluster, call: &C) -> Option<T> {
    cluster.ask_within(5 * SECOND, call)
}

fn creation(name: &str, request: u64) -> CreateVolumes {
    let (names, policy) = (vec![name.into()], copies(3));
    CreateVolumes {
        request,
        names,
        size_bytes: 1 << 20,
        policy,
        shared: false,
        tenant: None,
        cell: None,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    }
}

#[test]
fn no_gateway_learns_an_identifier_that_is_not_saved() {
    for name in ["created", "cloned", "disk@second", "disk"] {
        let cluster = cell();
        let volume = replicated(&cluster, 2, 8);
        cluster.attach(&volume, 0).write(0..8);
        cluster.close_volumes();
        let snapshot = cluster.report_on_snapshot(&cluster.snapshot(&volume, "first")).info.id;
        let volume = cluster.report_on(&volume).info.id;
        cluster.world.run_for(60 * SECOND);
        let (request, names, seen) = (1, vec![name.into()], Default::default());
        match name {
            "created" => give_unsaved(&cluster, &creation(name, request)),
            "cloned" => {
                let snapshot = "disk@first".into();
                give_unsaved(
                    &cluster,
                    &CloneSnapshot {
                        request,
                        snapshot,
                        names,
                        shared: false,
                        tenant: None,
                        seen,
                        are_idle: Default::default(),
                    },
                )
            }
            "disk" => give_unsaved(
                &cluster,
                &RollBack { request, targets: vec![RollbackTarget { volume, snapshot }] },
            ),
            _ => {
                let take = CreateSnapshots { request, names, together: false, unix_seconds: 0, seen };
                // Only the call after the cut lists it.
                assert_eq!(cluster.ask(&take), Ok(Creation::Pending));
                cluster.world.run_for(SECOND);
                give_unsaved(&cluster, &take)
            }
        }
        let found = answer_to(&cluster, &Lookup::of(name)).flatten();
        assert_eq!(found.map(|it| it.info.id), None, "{name} was shown");
        assert!(
            answer_to(&cluster, &Lookup::of("disk@first")).flatten().is_some(),
            "what was saved is hidden"
        );

        cluster.heal();
        let id = cluster.ask(&Lookup::of(name)).expect("the command was carried out").info.id;
        assert!(id > snapshot, "{name} is not new");
    }
}

#[test]
fn a_recovery_gives_out_no_identifier_that_the_lost_store_may_have_used() {
    let cluster = cell();
    let saved = cluster.report_on(&replicated(&cluster, 2, 8)).info.id;
    cluster.world.run_for(30 * SECOND);
    give_unsaved(&cluster, &creation("lost", 1));
    (0..4).map(Node).chain([Controller(0)]).for_each(|machine| cluster.process(machine).lose_power());
    cluster.stores[0].replace(Image::default());
    cluster.heal();
    let next = cluster.report_on(&cluster.create_volume("next", 8, copies(2), false)).info.id;
    assert!(next.serial > saved.serial + 1);
}

#[test]
fn no_refusal_or_list_shows_a_creation_that_is_not_saved() {
    let cluster = cell();
    replicated(&cluster, 2, 8);
    cluster.world.run_for(30 * SECOND);
    give_unsaved(&cluster, &creation("new", 1));
    assert_eq!(answer_to(&cluster, &creation("new", 2)), None);
    assert!(answer_to(&cluster, &ListVolumes).is_none());
    cluster.heal();
    assert!(cluster.ask(&creation("new", 2)).is_err());
}

#[test]
fn no_query_shows_a_deletion_that_is_not_saved() {
    let cluster = cell();
    replicated(&cluster, 2, 8);
    cluster.world.run_for(30 * SECOND);
    give_unsaved(
        &cluster,
        &DeleteVolumes { names: vec!["disk".into()], force: true, seen: Default::default() },
    );
    let describe = DescribeVolume { name: "disk".into() };
    assert!(answer_to(&cluster, &describe).is_none());
    cluster.heal();
    assert!(cluster.ask(&describe).is_none());
}

#[test]
fn a_store_that_has_gone_back_does_not_say_that_a_node_is_empty() {
    let cluster = cell();
    let volume = replicated(&cluster, 2, 64);
    let empty = cluster.stores[0].image();
    cluster.attach(&volume, 0).write(0..64);
    let node = Node(cluster.first_extent_nodes()[0]).to_string();
    let used_bytes = |status: Status| status.nodes.iter().find(|it| it.name == node).unwrap().used_bytes;
    cluster.process(Controller(0)).lose_power();
    cluster.stores[0].replace(empty);
    (0..4).for_each(|node| cut_off(&cluster, Node(node)));
    cluster.ensure_running(Controller(0));
    assert_eq!(used_bytes(cluster.status()), 0);

    let call = GetSavedStatus { gate: Gate::early() };
    assert!(answer_to(&cluster, &call).is_none());
    cluster.heal();
    assert_ne!(used_bytes(cluster.ask(&call).status), 0);
}

/// The second term cannot tell that the identifier is new. The store goes back only to what was saved, so nothing recovers it.
#[test]
fn a_client_of_a_lost_volume_never_reaches_the_next_one() {
    let cluster = cell();
    replicated(&cluster, 2, 8);
    cluster.world.run_for(30 * SECOND);
    let (saved, disks) = (cluster.stores[0].image(), [2, 3].map(|node| (node, cluster.image_of(node))));
    (0..2).for_each(|node| cut_off(&cluster, Node(node)));
    assert!(cluster.try_ask(&creation("lost", 1)).is_none());
    cluster.restart(Controller(0));
    cluster.world.run_for(20 * SECOND);
    let client = plain_client(&cluster, 0, "lost");

    cluster.world.reset_connections("c0");
    cluster.process(Controller(0)).lose_power();
    disks.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
    cluster.stores[0].replace(saved);
    cluster.heal();
    let next = cluster.create_volume("next", 256, copies(3), false);
    cluster.attach(&next, 1).write(0..8);
    assert!(cluster.world.try_block_on(60 * SECOND, client.read(0, 4096)).is_none_or(|read| read.is_err()));
}
