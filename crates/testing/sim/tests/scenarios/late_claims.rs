//! A claim that the network held up is granted long after its gateway asked again, and the answer reaches nobody.

use std::rc::Rc;

use weir_core::SessionId;
use weir_core::compat::Software;
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Shape, Volume};
use weir_wire::control::{Claim, Claimed, Join, LEASE};

use crate::{SECOND, replicated};

/// Returns a cluster, a volume and the session of g0. Sessions are numbered in turn, so it is the one before that which
/// the test opens.
fn with_a_known_session() -> (Cluster, Rc<Volume>, SessionId) {
    let cluster = Cluster::new(1, Shape::roomy(5));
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

fn deliver_late_claim(cluster: &Cluster, volume: &Volume, session: SessionId) {
    let claim =
        Claim { session, volume: cluster.report_on(volume).info.id, held: None, writer: None, seen: None };
    assert!(matches!(cluster.ask(&claim), Ok(Claimed::Granted(_))));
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
