//! In a cluster with credentials, a node that serves false bytes with the right checksums deceives nobody.

use bytes::Bytes;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::upgrade::SwitchOn;

use crate::{SECOND, copies, plain_client, set_back_to_version_8};

const BLOCKS: u64 = 192;
const BLOCK: u64 = BLOCK_BYTES as u64;
const MARK: &[u8] = b"a block that is to be forged";
/// This is the polynomial of the checksum, so adding it anywhere leaves the checksum as it was.
const UNNOTICED_CHANGE: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

fn contents(block: u64) -> Vec<u8> {
    let mut bytes = [MARK, &block.to_le_bytes()].concat();
    bytes.resize(BLOCK_BYTES, 7);
    bytes
}

fn cluster_with_data(shape: Shape, policy: Policy) -> Cluster {
    with_data(Cluster::new(1, Shape { checks_jobs: true, ..shape }), policy)
}

fn with_data(cluster: Cluster, policy: Policy) -> Cluster {
    cluster.create_volume("disk", BLOCKS as u32, policy, false);
    let client = plain_client(&cluster, 0, "disk");
    // This order makes a long read one of many runs.
    for block in (0..BLOCKS).map(|nth| nth * 5 % BLOCKS) {
        cluster.wait("a write", client.write(block * BLOCK, contents(block).into())).unwrap();
    }
    cluster
}

/// Changes the bytes that lie `skip` after each `mark` on the node's disks, or changes them back.
pub fn forge_at(cluster: &Cluster, node: usize, mark: &[u8], skip: u64) {
    cluster.process(Node(node)).crash();
    for drive in cluster.drives_of(node, "") {
        for at in drive.find(mark) {
            let old = drive.read(at + skip, UNNOTICED_CHANGE.len());
            drive.overwrite(at + skip, &Vec::from_iter(old.iter().zip(UNNOTICED_CHANGE).map(|(a, b)| a ^ b)));
        }
    }
    cluster.ensure_running(Node(node));
    cluster.world.run_for(2 * SECOND);
}

fn forge(cluster: &Cluster, node: usize) {
    forge_at(cluster, node, MARK, 100);
}

fn read(cluster: &Cluster, gateway: usize, first: u64, blocks: u64) -> Option<Bytes> {
    let client = plain_client(cluster, gateway, "disk");
    cluster.wait("a read", client.read(first * BLOCK, (blocks * BLOCK) as u32)).ok()
}

fn verify(cluster: &Cluster, gateway: usize) {
    for (first, blocks) in [(0, BLOCKS), (0, 1), (77, 1), (BLOCKS - 1, 1)] {
        let expected = Vec::from_iter((first..first + blocks).flat_map(contents));
        assert!(
            read(cluster, gateway, first, blocks).expect("it is read") == expected,
            "false bytes were read"
        );
    }
}

fn written_at_version_8() -> Cluster {
    let cluster = Cluster::new(1, Shape { checks_jobs: true, ..Shape::roomy(4) });
    cluster.status();
    cluster.process(Controller(0)).crash();
    set_back_to_version_8(&cluster, 0);
    cluster.ensure_running(Controller(0));
    let cluster = with_data(cluster, copies(2));
    cluster.ask(&SwitchOn { version: 9, cell: None }).unwrap();
    cluster
}

fn striped() -> Cluster {
    let shape = Shape { encode_after: SECOND, rebuild_after: 3600 * SECOND, ..Shape::roomy(7) };
    let cluster = cluster_with_data(shape, Policy::with_usual_stripe(3).unwrap());
    cluster.wait_until("a stripe", || cluster.first_extent_nodes().len() == 6);
    cluster.world.run_for(10 * SECOND);
    cluster
}

#[test]
fn a_false_copy_is_read_around() {
    let cluster = cluster_with_data(Shape::roomy(4), copies(2));
    for liar in 0..4 {
        forge(&cluster, liar);
        verify(&cluster, 0);
        forge(&cluster, liar);
    }
}

// S2: what is left of it.
#[test]
#[should_panic(expected = "false bytes were read")]
fn a_false_copy_from_before_version_9_is_read_around() {
    let cluster = written_at_version_8();
    for liar in 0..4 {
        forge(&cluster, liar);
        verify(&cluster, 0);
        forge(&cluster, liar);
    }
}

#[test]
fn a_volume_with_both_plain_and_signed_slots_is_read_and_taken_over() {
    let cluster = written_at_version_8();
    let client = plain_client(&cluster, 0, "disk");
    for block in (0..BLOCKS).step_by(2) {
        cluster.wait("a write", client.write(block * BLOCK, contents(block).into())).unwrap();
    }
    verify(&cluster, 0);
    cluster.process(Gateway(0)).crash();
    verify(&cluster, 1);
}

#[test]
fn a_false_piece_of_a_stripe_is_read_around_while_another_is_away() {
    let cluster = striped();
    let nodes = cluster.first_extent_nodes();
    cluster.process(Node(nodes[0])).crash();
    for &liar in &nodes[1..4] {
        forge(&cluster, liar);
        verify(&cluster, 0);
        forge(&cluster, liar);
    }
}

#[test]
fn a_false_tag_does_not_mislead_the_replay_of_a_log() {
    for liar in 0..4 {
        let cluster = cluster_with_data(Shape::roomy(4), copies(3));
        cluster.process(Gateway(0)).crash();
        forge_at(&cluster, liar, MARK, BLOCK + 1);
        verify(&cluster, 1);
    }
}

#[test]
fn a_block_whose_every_copy_is_false_gives_an_error() {
    let cluster = cluster_with_data(Shape::roomy(4), copies(2));
    (0..4).for_each(|node| forge(&cluster, node));
    assert!(read(&cluster, 0, 0, 1).is_none(), "false bytes were read");
}

#[test]
fn a_repair_waits_while_its_sources_disagree_and_goes_on_once_the_liar_has_gone() {
    let cluster = cluster_with_data(Shape::roomy(6), copies(3));
    cluster.stop_gateway(0);
    let nodes = cluster.first_extent_nodes();
    forge(&cluster, nodes[1]);
    cluster.destroy(nodes[0]);
    cluster.wait_until("status to say why repair waits", || {
        cluster.status().no_bound_reason.is_some_and(|why| why.contains("do not agree"))
    });
    cluster.destroy(nodes[1]);
    cluster.settle();
    // What has been built must now be right by itself.
    cluster.destroy(nodes[2]);
    verify(&cluster, 1);
}
