//! What still waits for a controller, although it need not. Times are virtual.

use weir_commands::admin::{ListUnready, Unready};
use weir_commands::volumes::AttachMode;
use weir_core::compat::Gate;
use weir_sim::{Cluster, Guest};

use super::credit::{BLOCKS, kill_controllers, rewrites, shape};
use crate::{SECOND, replicated};

/// Neither has written, so neither can be claimed for. The guest comes last.
fn reader_and_guest(cluster: &Cluster) -> [Guest<'_>; 2] {
    let volume = replicated(cluster, 3, BLOCKS);
    let clients = [1, 0].map(|gateway| cluster.attach(&volume, gateway));
    clients.iter().for_each(|client| client.verify(0..1));
    cluster.world.run_for(20 * SECOND);
    clients
}

// K56
#[test]
#[should_panic(expected = "the write has waited")]
fn a_guest_s_first_write_goes_on_beside_another_connection() {
    let cluster = Cluster::new(1, shape(5));
    let [_reader, guest] = reader_and_guest(&cluster);
    kill_controllers(&cluster);
    assert!(rewrites(&cluster, &guest), "the write has waited");
}

#[test]
fn status_names_a_volume_whose_first_write_would_wait() {
    let cluster = Cluster::new(1, shape(5));
    let [_reader, guest] = reader_and_guest(&cluster);
    let unready = cluster.ask(&ListUnready { gate: Gate::early() });
    kill_controllers(&cluster);
    assert!(rewrites(&cluster, &guest) || unready != Unready::default(), "status has named nothing");
}

// K123
#[test]
#[should_panic(expected = "an NBD handshake was refused")]
fn an_attachment_s_client_connects_again_to_read() {
    let cluster = Cluster::new(1, shape(5));
    let volume = replicated(&cluster, 3, BLOCKS);
    let uri = cluster
        .wait("an attachment", cluster.orchestrator_of(&volume).attach(0, AttachMode::Exclusive))
        .unwrap();
    let guest = cluster.connect(&volume, &uri).unwrap();
    guest.write(0..1);
    cluster.world.run_for(10 * SECOND);
    kill_controllers(&cluster);
    drop(guest);
    cluster.connect(&volume, &uri).expect("an NBD handshake was refused").verify(0..1);
}
