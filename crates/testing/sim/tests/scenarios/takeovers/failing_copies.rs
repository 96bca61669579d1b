//! After a blackout, a takeover goes on although the copy that it has chosen cannot be read.

use weir_commands::admin::StartScrub;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Ledger, Shape};
use weir_world::{Drive, Rot};

use crate::{MILLISECOND, SECOND, copies};

const BLOCKS: u64 = 8;
const UNACKNOWLEDGED: [u8; 4096] = [0xb2; 4096];

fn with_and_without_checks(test: impl Fn(&Cluster)) {
    for checks_jobs in [false, true] {
        test(&Cluster::new(1, Shape { checks_jobs, rebuild_after: 10 * SECOND, ..Shape::roomy(9) }));
    }
}

/// The last write has reached only the first of the nodes that are returned. All but the gateways then run again.
fn black_out_during_a_write(cluster: &Cluster, count: u8) -> (Ledger<'_>, Vec<usize>) {
    cluster.create_volume("disk", BLOCKS as u32 + 1, copies(count), false);
    let mut disk = Ledger::new(cluster, "disk", BLOCKS);
    disk.write(0..BLOCKS);
    let client = disk.connect();
    cluster.wait("a write", client.write(BLOCKS * 4096, vec![1; 4096].into())).unwrap();
    let nodes = cluster.first_extent_nodes();
    nodes[1..].iter().for_each(|&node| cluster.keep_from_node(0, node));
    let write = client.write(BLOCKS * 4096, UNACKNOWLEDGED.to_vec().into());
    assert!(cluster.world.try_block_on(20 * MILLISECOND, write).is_none());
    cluster.black_out();
    cluster.world.run_for(SECOND);
    cluster.world.heal();
    cluster.world.restore_severed();
    let servers = cluster.shape.machines().into_iter().filter(|machine| !matches!(machine, Gateway(_)));
    servers.for_each(|machine| cluster.ensure_running(machine));
    // Much later, the controller would have ended the log itself.
    cluster.world.run_for(6 * SECOND);
    let is_destaged =
        || cluster.drives_of(nodes[0], "slow").iter().any(|it| !it.find(&UNACKNOWLEDGED).is_empty());
    cluster.wait_until("the write to reach a spindle", is_destaged);
    cluster.world.run_for(SECOND);
    (disk, nodes)
}

fn spoil_last_write(cluster: &Cluster, node: usize) {
    spoil_last_write_on(&cluster.drives_of(node, ""));
}

fn spoil_last_write_on(drives: &[Drive]) {
    let places = drives.iter().flat_map(|it| it.find(&UNACKNOWLEDGED).into_iter().map(move |at| (it, at)));
    assert_ne!(places.inspect(|(drive, at)| drive.rot(at + 2048, Rot::DeadSector)).count(), 0);
}

fn start_gateway(cluster: &Cluster) {
    cluster.ensure_running(Gateway(0));
    cluster.world.run_for(10 * MILLISECOND);
}

#[test]
fn a_bad_sector_in_a_write_that_only_one_copy_has_stops_nothing_even_if_another_node_is_dead() {
    weir_sim::give_word_in_advance();
    for dead in [0, 1] {
        with_and_without_checks(|cluster| {
            let (disk, nodes) = black_out_during_a_write(cluster, 3);
            spoil_last_write(cluster, nodes[0]);
            nodes[1..][..dead].iter().for_each(|&node| cluster.process(Node(node)).crash());
            start_gateway(cluster);
            assert!(disk.unreadable().is_empty());
        });
    }
}

#[test]
fn a_copy_whose_node_knows_of_a_bad_sector_still_says_where_the_log_ends() {
    weir_sim::give_word_in_advance();
    for restarts in [false, true] {
        with_and_without_checks(|cluster| {
            let (disk, nodes) = black_out_during_a_write(cluster, 3);
            spoil_last_write_on(&cluster.drives_of(nodes[0], if restarts { "slow" } else { "" }));
            cluster.process(Node(nodes[1])).crash();
            cluster.ask(&StartScrub);
            cluster.world.run_for(2 * SECOND);
            if restarts {
                cluster.restart(Node(nodes[0]));
            }
            start_gateway(cluster);
            assert!(disk.unreadable().is_empty());
        });
    }
}

#[test]
fn a_log_is_replayed_although_each_copy_has_a_bad_sector_in_another_block() {
    with_and_without_checks(|cluster| {
        let (disk, nodes) = black_out_during_a_write(cluster, 2);
        nodes.iter().zip([2, 5]).for_each(|(&node, block)| disk.rot_as(Rot::DeadSector, node, block));
        start_gateway(cluster);
        assert!(disk.unreadable().is_empty());
    });
}

#[test]
fn the_end_is_decided_again_if_its_only_holder_fails_after_the_fence() {
    weir_sim::give_word_in_advance();
    for is_whole_node in [true, false] {
        with_and_without_checks(|cluster| {
            let (disk, nodes) = black_out_during_a_write(cluster, 3);
            // A fence needs no disk, and a read does.
            cluster.drives_of(nodes[0], "slow").iter().for_each(Drive::hang);
            start_gateway(cluster);
            let client = disk.connect();
            let mut read = Box::pin(client.read(0, 4096));
            assert_eq!(cluster.world.try_block_on(3 * SECOND, &mut read).map(|it| it.map(drop)), None);
            match is_whole_node {
                true => cluster.process(Node(nodes[0])).crash(),
                false => cluster.drives_of(nodes[0], "").iter().for_each(Drive::fail),
            }
            assert_eq!(cluster.wait("the read", read).unwrap(), disk.contents(0));
            assert!(disk.unreadable().is_empty());
        });
    }
}

#[test]
fn a_log_with_no_owner_is_repaired_although_a_write_that_only_one_copy_has_is_on_a_bad_sector() {
    with_and_without_checks(|cluster| {
        let (disk, nodes) = black_out_during_a_write(cluster, 3);
        spoil_last_write(cluster, nodes[0]);
        cluster.world.run_for(30 * SECOND);
        cluster.wait_until("a repair", || cluster.status().degraded_bytes == 0);
        start_gateway(cluster);
        assert!(disk.unreadable().is_empty());
    });
}

again_at_a_word! {
    the_end_is_decided_again_if_its_only_holder_fails_after_the_fence,
    a_copy_whose_node_knows_of_a_bad_sector_still_says_where_the_log_ends,
    a_bad_sector_in_a_write_that_only_one_copy_has_stops_nothing_even_if_another_node_is_dead,
}
