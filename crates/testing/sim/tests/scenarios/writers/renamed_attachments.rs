//! An attachment's URI goes on leading to its volume after a rename, also while the metadata store is slow.

use std::time::Duration;

use weir_commands::names::RenameVolume;
use weir_commands::volumes::AttachMode;
use weir_core::Policy;
use weir_nbd::Client;
use weir_sim::Machine::{Controller, Directory, Gateway};
use weir_sim::{Cluster, Shape};

use crate::SECOND;
use crate::cells::directory_stores::create;

fn reconnect(controllers: usize, commit_time: Duration, is_name_taken_again: bool) -> Result<(), String> {
    let cluster = Cluster::new(1, Shape { controllers, ..Shape::roomy(4) });
    let policy = Policy::new(3, None).unwrap();
    let volume = cluster.create_volume("disk", 64, policy, false);
    let attaching = cluster.orchestrator_of(&volume);
    let uri = cluster.wait("an attachment", attaching.attach(0, AttachMode::Exclusive)).unwrap();
    cluster.connect(&volume, &uri).unwrap().write(0..8);
    cluster
        .ask(&RenameVolume {
            request: 1,
            from: "disk".into(),
            to: "renamed".into(),
            seen: Default::default(),
            force: Default::default(),
        })
        .unwrap();
    if is_name_taken_again {
        cluster.create_volume("disk", 64, policy, false);
    }

    cluster.stores[0].set_faults(|faults| faults.delay = commit_time);
    cluster.world.run_for(Duration::from_secs(10));
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
    let client = cluster.wait("a handshake", Client::connect(&host, &address, &uri.export));
    client.map(drop).map_err(|error| error.to_string())
}

#[test]
fn the_uri_of_a_renamed_volume_is_accepted_however_long_a_commit_takes() {
    let mut refusals = Vec::new();
    for millis in [0, 300, 600, 1000] {
        for (controllers, is_name_taken_again) in [(1, false), (3, false), (3, true)] {
            if let Err(why) = reconnect(controllers, Duration::from_millis(millis), is_name_taken_again) {
                refusals.push(format!("{millis} ms for each commit, {controllers} controllers: {why}"));
            }
        }
    }
    assert!(refusals.is_empty(), "{refusals:#?}");
}

#[test]
fn the_uri_of_a_renamed_volume_needs_neither_the_directory_nor_the_cell_that_has_its_old_name() {
    for is_name_taken_again in [false, true] {
        let cluster = Cluster::new(1, Shape { cells: 3, gateways: 1, ..Shape::roomy(12) });
        let volume = cluster.create_volume("disk", 64, Policy::new(3, None).unwrap(), false);
        let attaching = cluster.orchestrator_of(&volume);
        let uri = cluster.wait("an attachment", attaching.attach(0, AttachMode::Exclusive)).unwrap();
        let other_cell = (cluster.report_on(&volume).info.id.cell.0 + 1) % 3;
        let (from, to) = ("disk".into(), "renamed".into());
        cluster
            .ask_front(&RenameVolume {
                request: 1,
                from,
                to,
                seen: Default::default(),
                force: Default::default(),
            })
            .unwrap();
        let down = match is_name_taken_again {
            true => {
                assert!(create(&cluster, "disk", other_cell));
                Controller(other_cell.into())
            }
            false => Directory(0),
        };
        cluster.process(down).crash();

        let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
        let client = cluster.world.try_block_on(10 * SECOND, Client::connect(&host, &address, &uri.export));
        assert!(client.is_some_and(|client| client.is_ok()), "the client waits for {down}");
    }
}
