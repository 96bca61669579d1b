//! A broken invariant harms only the volume in which it is found.

use weir_core::slot::BLOCK_BYTES;
use weir_core::{Epoch, ExtentNumber, Policy};
use weir_engine::Location;
use weir_engine::map::Root;
use weir_nbd::Client;
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Shape};
use weir_wire::control::{Commit, Garbage};

use crate::SECOND;

/// Returns a summary that has blocks 0 and 1 in the first two slots of extent 1, but counts one of them in extent 9.
fn undercounting_summary() -> Vec<u8> {
    let (no_directory, stored_blocks) = ([0], [0]);
    let usage = [2, 1, 0x80, 0x20, 9, 0x80, 0x20];
    let deferred = [2, 0, 0x80, 0x80, 0x40, 1, 0x81, 0x80, 0x40];
    [&[weir_core::compat::FIRST_VERSION][..], &no_directory, &usage, &stored_blocks, &deferred].concat()
}

#[test]
fn a_map_that_counts_too_little_closes_its_own_volume_and_deletes_nothing() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let [broken, sound] = ["broken", "sound"]
        .map(|name| cluster.create_volume(name, 256, Policy::new(2, None).unwrap(), false));
    let connect = |gateway| {
        let (host, address) = (cluster.world.host(), Gateway(gateway).nbd_address());
        cluster.wait("a handshake", Client::connect(&host, &address, &broken.name)).unwrap()
    };

    // The third block of the log is passed off as the summary of a checkpoint.
    let mut data = [vec![7; 2 * BLOCK_BYTES], undercounting_summary()].concat();
    data.resize(3 * BLOCK_BYTES, 0);
    let first = connect(0);
    cluster.wait("a write", first.write(0, data.into())).unwrap();
    cluster.process(Gateway(0)).crash();
    let at = |extent, slot| Location::new(ExtentNumber(extent), slot);
    let checkpoint = Root { replay_from: at(2, 0), summary: vec![at(1, 2)], ..Root::default() }.encode();
    let (volume, garbage) = (cluster.report_on(&broken).info.id, Garbage::exactly(0));
    let commit = Commit {
        volume,
        epoch: Epoch(1),
        serial: 99,
        checkpoint,
        delete: vec![],
        garbage,
        stored_bytes: 0,
        holding: Default::default(),
    };
    cluster.ask(&commit).unwrap();

    let neighbour = cluster.attach(&sound, 1);
    neighbour.write(0..16);
    cluster.world.expect_bugs();
    // Now the count of extent 1 is zero, though block 1 is still there.
    let second = connect(1);
    cluster.wait("a write", second.write(0, vec![8; BLOCK_BYTES].into())).unwrap();
    // An earlier flush would move both blocks, and so mend the count.
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
    cluster.world.run_for(30 * SECOND);

    assert!(cluster.world.reported_bugs()[0].starts_with("volume broken:"));
    assert!(cluster.extents().iter().any(|extent| extent.id.volume == volume && extent.id.number.0 == 1));
    assert!(cluster.status().counters.broken_invariants > 0);
    neighbour.write(16..32);
    neighbour.verify(0..32);
}
