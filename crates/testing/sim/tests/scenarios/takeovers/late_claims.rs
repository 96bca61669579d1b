//! A claim that the network held up is granted long after its gateway asked again, and the answer reaches nobody.

use std::rc::Rc;

use weir_core::compat::{Added, Software};
use weir_core::{Policy, SessionId};
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape, Volume};
use weir_wire::control::{Claim, Claimed, Join};
use weir_wire::types::LEASE;

use crate::{SECOND, cut_off, is_read_within, plain_client, replicated};

/// Returns a cluster, a volume and the session of g0.
fn with_a_known_session() -> (Cluster, Rc<Volume>, SessionId) {
    find_session_in(Cluster::new(1, Shape::roomy(5)))
}

/// Sessions are numbered in turn, so that of g0 is the one before that which the test opens.
fn find_session_in(cluster: Cluster) -> (Cluster, Rc<Volume>, SessionId) {
    cluster.world.run_for(2 * LEASE);
    cluster.stop_gateway(0);
    cluster.ensure_running(Gateway(0));
    cluster.world.run_for(SECOND);
    let next = cluster.ask(&Join {
        software: Software::default(),
        name: "stranger".into(),
        address: "stranger:1".into(),
        client_address: String::new(),
        seen: None,
        succession: Default::default(),
    });
    let volume = replicated(&cluster, 3, 8);
    (cluster, volume, SessionId(next.unwrap().0 - 1))
}

fn is_late_claim_granted(cluster: &Cluster, volume: &Volume, session: SessionId) -> bool {
    let claim = Claim {
        session,
        volume: cluster.report_on(volume).info.id,
        held: None,
        writer: None,
        seen: None,
        claimant: Default::default(),
    };
    matches!(cluster.ask(&claim), Ok(Claimed::Granted(_)))
}

fn deliver_late_claim(cluster: &Cluster, volume: &Volume, session: SessionId) {
    assert!(is_late_claim_granted(cluster, volume, session));
    assert_eq!(cluster.report_on(volume).owner.as_deref(), Some("g0"));
}

#[test]
fn a_volume_that_was_granted_to_its_owner_a_second_time_is_still_read_through_another_gateway() {
    let (cluster, volume, session) = with_a_known_session();
    let idle = cluster.attach(&volume, 0);
    idle.write(0..8);
    deliver_late_claim(&cluster, &volume, session);
    cluster.attach(&volume, 1).verify(0..8);
}

#[test]
fn a_volume_that_was_granted_to_a_gateway_that_had_handed_it_over_is_still_read() {
    let (cluster, volume, session) = with_a_known_session();
    cluster.attach(&volume, 0).write(0..8);
    cluster.attach(&volume, 1).write(0..4);
    cluster.stop_gateway(1);
    deliver_late_claim(&cluster, &volume, session);
    cluster.ensure_running(Gateway(1));
    cluster.attach(&volume, 1).verify(0..8);
}

#[test]
fn an_open_extent_is_repaired_though_its_owner_has_not_heard_of_its_epoch_and_nobody_uses_the_volume() {
    let (cluster, volume, session) = with_a_known_session();
    cluster.attach(&volume, 0).write(0..8);
    deliver_late_claim(&cluster, &volume, session);
    cluster.destroy(cluster.first_extent_nodes()[0]);
    cluster.settle();
}

#[test]
fn the_only_client_of_a_shared_volume_keeps_its_connection_though_its_gateway_s_claim_is_granted_twice() {
    for seed in 0..5 {
        let cluster = Cluster::new(seed, Shape::roomy(5));
        cluster.create_volume("disk", 8, Policy::new(3, None).unwrap(), true);
        cluster.world.run_for(2 * LEASE);
        let client = plain_client(&cluster, 0, "disk");
        let controller = cluster.process(cluster.active_controller());
        controller.pause();
        let write = client.write(0, vec![1; 4096].into());
        cluster.world.run_for(2 * SECOND);
        controller.resume();
        cluster.wait("the write", write).expect("the client was disconnected");
    }
}

#[test]
fn a_tenure_goes_on_across_a_failover_but_only_for_the_same_claimant() {
    let (cluster, volume, session) = with_a_known_session();
    let tenure_of = |claimant| {
        let claimant = Added::always(claimant);
        let volume = cluster.report_on(&volume).info.id;
        let claim = Claim { session, volume, held: None, writer: None, seen: None, claimant };
        let Ok(Claimed::Granted(grant)) = cluster.ask(&claim) else { panic!("it was not granted") };
        (*grant.tenure_began.get().unwrap(), grant.epoch)
    };
    let (began, first) = tenure_of(1);
    cluster.restart(cluster.active_controller());
    // After a few seconds the session's real gateway would be asked to take the volume, as another claimant.
    cluster.world.run_for(SECOND);
    assert_eq!((began, tenure_of(1).0), (first, first));
    let (began, epoch) = tenure_of(2);
    assert_eq!(began, epoch);
}

/// The first gateway only forwards under the grant that is lost. Its own epoch is a lower one in about half of the seeds.
#[test]
fn a_gateway_that_forwarded_under_a_lost_epoch_serves_a_volume_that_it_was_granted_unawares() {
    weir_sim::give_word_in_advance();
    for seed in 0..8 {
        let shape = Shape { rebuild_after: 3600 * SECOND, gateways: 3, ..Shape::roomy(7) };
        let (cluster, volume, session) = find_session_in(Cluster::new(seed, shape));
        cluster.world.run_for(20 * SECOND);
        cluster.restart(Controller(0));
        cluster.world.run_for(20 * SECOND);
        let (saved, disks) = (cluster.stores[0].image(), [4, 5].map(|node| (node, cluster.image_of(node))));
        (0..4).for_each(|node| cut_off(&cluster, Node(node)));
        let readers = [2, 0].map(|gateway| cluster.attach(&volume, gateway));
        readers.iter().for_each(|reader| reader.verify(0..1));

        cluster.world.reset_connections("c0");
        [Controller(0), Node(6)].into_iter().for_each(|machine| cluster.process(machine).lose_power());
        disks.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
        cluster.stores[0].replace(saved);
        cluster.heal_but_for(&[6]);
        cluster.wait_until("a grant", || is_late_claim_granted(&cluster, &volume, session));
        // With a client it would ask for the owner again after 15 s.
        drop(readers);
        assert!(is_read_within(&cluster, &volume, 1, 20 * SECOND), "seed {seed}");
    }
}

again_at_a_word! {
    a_gateway_that_forwarded_under_a_lost_epoch_serves_a_volume_that_it_was_granted_unawares,
}
