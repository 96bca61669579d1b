//! Thousands of readers of one snapshot cost the cell no more than as many readers of different ones.

use futures::future::join_all;
use weir_nbd::Client;
use weir_sim::Machine::{Controller, Gateway};
use weir_sim::{Cluster, Shape};

use super::goodbyes::write;
use crate::metadata::restores::back_up;
use crate::{SECOND, copies, plain_client};

const READERS_PER_GATEWAY: usize = 1000;

fn shape() -> Shape {
    Shape { gateways: 2, ..Shape::roomy(4) }
}

/// The names are long, and so are the records of the readers.
fn crowd(cluster: &Cluster) -> Vec<Client> {
    let (volume, snapshot) = ("v".repeat(128), "s".repeat(120));
    cluster.snapshot(&cluster.create_volume(&volume, 64, copies(3), false), &snapshot);
    let (host, export) = (cluster.world.host(), format!("{volume}@{snapshot}"));
    let addresses = [0, 1].map(|it| Gateway(it).nbd_address());
    let mut readers = Vec::new();
    for address in addresses.iter().flat_map(|it| [it; 10]) {
        let some = (0..READERS_PER_GATEWAY / 10).map(|_| Client::connect(&host, address, &export));
        readers.extend(cluster.wait("handshakes", join_all(some)).into_iter().map(Result::unwrap));
    }
    readers
}

#[test]
fn the_leader_outlasts_thousands_of_readers_that_leave_together() {
    for start in [Cluster::new, Cluster::at_last_version] {
        let cluster = start(1, shape());
        cluster.create_volume("disk", 64, copies(3), false);
        let (readers, term) = (crowd(&cluster), cluster.status().term);
        readers.iter().for_each(Client::close);
        cluster.world.run_for(10 * SECOND);
        write(&cluster, &plain_client(&cluster, 0, "disk"));
        assert_eq!(cluster.status().term, term);
    }
}

#[test]
fn a_use_has_a_record_of_its_own_from_the_finish_on_and_outlasts_a_failover() {
    let cluster = Cluster::at_last_version(1, shape());
    let readers = crowd(&cluster);
    let records =
        |prefix: &[u8]| back_up(&cluster).records.keys().filter(|it| it.starts_with(prefix)).count();
    assert_eq!([records(b"uses/"), records(b"use/")], [1, 0]);
    cluster.finish_upgrade();
    cluster.restart(Controller(0));
    cluster.world.run_for(10 * SECOND);
    assert_eq!([records(b"uses/"), records(b"use/")], [0, readers.len()]);
    drop(readers);
    cluster.world.run_for(10 * SECOND);
    assert_eq!(records(b"use"), 0);
}
