//! In a cluster with credentials, a node that serves false bytes with the right checksums deceives nobody.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_nbd::Client;
use weir_rpc as rpc;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape, noise};
use weir_wire::node::{Fenced, NodeCall};
use weir_world::Drive;

use crate::{SECOND, copies, plain_client};

pub const BLOCKS: u64 = 192;
pub const BLOCK: u64 = BLOCK_BYTES as u64;
const MARK: &[u8] = b"a block that is to be forged";
const END: &[u8] = b"the end of a block";
/// This is the polynomial of the checksum, so adding it anywhere leaves the checksum as it was.
const UNNOTICED_CHANGE: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

pub fn contents(block: u64) -> Vec<u8> {
    let mut bytes = [MARK, &block.to_le_bytes(), &noise(BLOCK_BYTES)].concat();
    bytes.truncate(BLOCK_BYTES - END.len());
    bytes.extend(END);
    bytes
}

fn cluster_with_data(shape: Shape, policy: Policy) -> Cluster {
    with_data(Cluster::new(1, Shape { checks_jobs: true, ..shape }), policy)
}

pub fn with_data(cluster: Cluster, policy: Policy) -> Cluster {
    cluster.create_volume("disk", BLOCKS as u32, policy, false);
    let client = plain_client(&cluster, 0, "disk");
    // This order makes a long read one of many runs.
    for block in (0..BLOCKS).map(|nth| nth * 5 % BLOCKS) {
        cluster.wait("a write", client.write(block * BLOCK, contents(block).into())).unwrap();
    }
    cluster
}

/// Has the false bytes on a node, each with their drive and offset.
pub struct Forgery {
    node: usize,
    places: Vec<(Drive, u64, Vec<u8>)>,
}

impl Forgery {
    /// Leaves alone what the node has stored since, which is true.
    pub fn undo(self, cluster: &Cluster) {
        while_stopped(cluster, self.node, || {
            for (drive, at, forged) in &self.places {
                if drive.read(*at, forged.len()) == *forged {
                    change(drive, *at);
                }
            }
        });
    }
}

fn while_stopped(cluster: &Cluster, node: usize, tamper: impl FnOnce()) {
    cluster.process(Node(node)).crash();
    tamper();
    cluster.ensure_running(Node(node));
    cluster.world.run_for(2 * SECOND);
}

/// Returns the new bytes. A second change brings back the old ones.
fn change(drive: &Drive, at: u64) -> Vec<u8> {
    let old = drive.read(at, UNNOTICED_CHANGE.len());
    let new = Vec::from_iter(old.iter().zip(UNNOTICED_CHANGE).map(|(a, b)| a ^ b));
    drive.overwrite(at, &new);
    new
}

/// Changes the bytes that lie `skip` after each `mark` on the node's disks, or changes them back.
pub fn forge_at(cluster: &Cluster, node: usize, mark: &[u8], skip: u64) -> Forgery {
    let mut places = Vec::new();
    while_stopped(cluster, node, || {
        for drive in cluster.drives_of(node, "") {
            for at in drive.find(mark) {
                places.push((drive.clone(), at + skip, change(&drive, at + skip)));
            }
        }
    });
    Forgery { node, places }
}

pub fn forge(cluster: &Cluster, node: usize) -> Forgery {
    forge_at(cluster, node, MARK, 100)
}

fn read(cluster: &Cluster, gateway: usize, first: u64, blocks: u64) -> Option<Bytes> {
    let client = plain_client(cluster, gateway, "disk");
    cluster.wait("a read", client.read(first * BLOCK, (blocks * BLOCK) as u32)).ok()
}

pub fn verify(cluster: &Cluster, gateway: usize) {
    for (first, blocks) in [(0, BLOCKS), (0, 1), (77, 1), (BLOCKS - 1, 1)] {
        let expected = Vec::from_iter((first..first + blocks).flat_map(contents));
        assert!(
            read(cluster, gateway, first, blocks).expect("it is read") == expected,
            "false bytes were read"
        );
    }
}

fn striped() -> Cluster {
    with_stripes(3, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(7) })
}

fn with_stripes(copies: u8, shape: Shape) -> Cluster {
    let policy = Policy::with_usual_stripe(copies).unwrap();
    let cluster = cluster_with_data(Shape { encode_after: SECOND, ..shape }, policy);
    cluster.wait_until("a stripe", || cluster.first_extent_nodes().len() == 3 + usize::from(copies));
    cluster.world.run_for(10 * SECOND);
    cluster
}

/// Changes the node's pieces of stripes, be they data or parity. All blocks end alike, and so does their parity.
pub fn forge_stripes(cluster: &Cluster, node: usize) {
    forge_at(cluster, node, END, 0);
}

fn warns_of_parity(cluster: &Cluster) -> bool {
    cluster.status().warnings.iter().any(|warning| warning.message.contains("parity"))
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
    (0..4).for_each(|node| _ = forge(&cluster, node));
    assert!(read(&cluster, 0, 0, 1).is_none(), "false bytes were read");
}

#[test]
fn a_repair_waits_while_its_sources_disagree_and_goes_on_once_the_liar_has_gone() {
    let cluster = cluster_with_data(Shape::roomy(6), copies(3));
    // A gateway would find the false copy.
    (0..2).for_each(|gateway| cluster.stop_gateway(gateway));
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
    cluster.ensure_running(Gateway(1));
    verify(&cluster, 1);
}

#[test]
fn a_scrub_has_the_false_piece_of_a_stripe_rebuilt_and_no_other() {
    for (copies, place) in [(2, 0), (2, 3), (2, 4), (3, 1), (3, 5)] {
        let cluster = with_stripes(copies, Shape::roomy(8));
        let nodes = cluster.first_extent_nodes();
        forge_stripes(&cluster, nodes[place]);
        cluster.scrub();
        assert!(cluster.status().scrub.damaged_pieces > 0);
        cluster.settle();
        verify(&cluster, 0);
        assert!(!warns_of_parity(&cluster));
        // All that is left is now needed.
        (1..usize::from(copies)).for_each(|nth| cluster.destroy(nodes[(place + nth) % 4]));
        verify(&cluster, 0);
    }
}

#[test]
fn a_scrub_has_a_false_copy_with_signatures_rebuilt() {
    let cluster = cluster_with_data(Shape::roomy(6), copies(2));
    cluster.close_volumes();
    let nodes = cluster.first_extent_nodes();
    forge(&cluster, nodes[0]);
    cluster.scrub();
    cluster.settle();
    // That copy is now needed.
    cluster.destroy(nodes[1]);
    assert!(read(&cluster, 0, 0, BLOCKS).is_some(), "the false copy outlives the scrub");
    verify(&cluster, 0);
}

#[test]
fn a_scrub_has_two_false_pieces_of_a_stripe_rebuilt_wherever_they_lie() {
    for places in [[0, 2], [0, 4], [2, 5]] {
        let cluster = with_stripes(3, Shape::roomy(9));
        let nodes = cluster.first_extent_nodes();
        places.iter().for_each(|&place| forge_stripes(&cluster, nodes[place]));
        cluster.scrub();
        cluster.world.run_for(60 * SECOND);
        assert!(!warns_of_parity(&cluster), "{places:?}");
        cluster.settle();
        // All that is left is now needed.
        [1, 3].into_iter().for_each(|place| cluster.destroy(nodes[place]));
        verify(&cluster, 0);
    }
}

#[test]
fn a_stripe_that_disagrees_is_kept_as_it_is_until_a_gateway_runs() {
    let cluster = with_stripes(2, Shape::roomy(8));
    let nodes = cluster.first_extent_nodes();
    (0..2).for_each(|gateway| cluster.stop_gateway(gateway));
    cluster.world.run_for(20 * SECOND);
    forge_stripes(&cluster, nodes[0]);
    cluster.scrub();
    cluster.restart(Controller(0));
    cluster.world.run_for(60 * SECOND);
    assert!(warns_of_parity(&cluster));

    cluster.ensure_running(Gateway(0));
    cluster.wait_until("the false piece to be found", || !warns_of_parity(&cluster));
    cluster.settle();
    cluster.destroy(nodes[1]);
    verify(&cluster, 0);
}

#[test]
fn wrong_parity_that_no_scrub_has_found_stops_neither_a_repair_nor_a_drain() {
    for copies in [2, 3] {
        let cluster = with_stripes(copies, Shape::roomy(9));
        let nodes = cluster.first_extent_nodes();
        forge_stripes(&cluster, nodes[4]);
        if copies == 2 {
            assert!(cluster.drain(nodes[0]));
            cluster.wait_until_empty(nodes[0]);
            // The node has false pieces of other stripes too.
            cluster.scrub();
        } else {
            cluster.destroy(nodes[0]);
        }
        cluster.settle();
        cluster.destroy(nodes[1]);
        verify(&cluster, 0);
    }
}

#[test]
fn a_move_does_not_put_a_false_copy_in_the_place_of_a_true_one_that_is_slow_or_away() {
    for is_away in [false, true] {
        let cluster = cluster_with_data(Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(5) }, copies(2));
        (0..2).for_each(|gateway| cluster.stop_gateway(gateway));
        cluster.world.run_for(20 * SECOND);
        let [honest, liar] = cluster.first_extent_nodes()[..] else { panic!("it has two copies") };
        forge(&cluster, liar);
        assert!(cluster.drain(honest));
        cluster.world.run_for(10 * SECOND);
        if is_away {
            cluster.process(Node(honest)).pause();
        } else {
            (0..5).for_each(|other| cluster.partition(Node(other), Node(honest)));
        }
        cluster.world.run_for(20 * SECOND);
        cluster.process(Node(honest)).resume();
        cluster.heal();
        verify(&cluster, 0);
        cluster.wait_until_empty(honest);
        verify(&cluster, 0);
    }
}

#[test]
fn a_move_after_a_failover_does_not_put_a_false_copy_in_the_place_of_a_true_one() {
    let cluster = cluster_with_data(Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(5) }, copies(2));
    (0..2).for_each(|gateway| cluster.stop_gateway(gateway));
    cluster.world.run_for(20 * SECOND);
    let [honest, liar] = cluster.first_extent_nodes()[..] else { panic!("it has two copies") };
    forge(&cluster, liar);
    assert!(cluster.drain(honest));
    cluster.world.run_for(10 * SECOND);
    cluster.process(Node(honest)).pause();
    cluster.restart(Controller(0));
    cluster.world.run_for(60 * SECOND);
    cluster.process(Node(honest)).resume();
    cluster.heal();
    verify(&cluster, 0);
    cluster.wait_until_empty(honest);
    verify(&cluster, 0);
}

/// Fills most of a large extent. Returns a node of the next, empty one that has no part in it, if there is any.
fn with_a_nearly_full_extent(seed: u64) -> Option<(Cluster, Client, String)> {
    let shape = Shape { checks_jobs: true, max_extent_slots: 8192, ..Shape::of_mebibytes(&[4096; 4]) };
    let cluster = Cluster::new(seed, Shape { flash_bytes: 256 << 20, throttle: false, ..shape });
    cluster.create_volume("disk", 1 << 20, copies(3), false);
    let client = plain_client(&cluster, 0, "disk");
    // Extents grow with the volume's traffic.
    for nth in 0..5 {
        cluster.wait("a write", client.write(nth << 24, vec![1; 15 << 20].into())).unwrap();
    }
    cluster.world.run_for(5 * SECOND);
    let [.., full, empty] = &cluster.extents()[..] else { return None };
    let name = empty.nodes.iter().find(|name| !full.nodes.contains(name))?.clone();
    Some((cluster, client, name))
}

#[test]
fn a_node_that_is_slow_to_take_a_long_tail_is_not_waited_for_at_each_part_of_it() {
    let (cluster, client, name) = (1..10).find_map(with_a_nearly_full_extent).unwrap();
    let slow = (0..4).find(|&node| Node(node).to_string() == name).unwrap();
    cluster.keep_from_node(0, slow);
    cluster.world.try_block_on(SECOND / 20, client.write(100 << 20, vec![2; 15 << 20].into()));
    [Gateway(0), Node(slow)].into_iter().for_each(|machine| cluster.process(machine).crash());
    cluster.world.heal();

    let (rogue, parts) = (cluster.world.start(&name), Rc::new(Cell::new(0)));
    let (host, counted) = (rogue.host(), parts.clone());
    let listener = host.listen(&cluster.address_of(slow)).unwrap();
    rogue.spawn(rpc::serve(host.clone(), listener, move |call, _| match call {
        NodeCall::Fence(_, to) => to.reply(Ok(Fenced {
            slots: 0,
            acknowledged_slots: 0,
            is_authoritative: true,
            intact: true,
            recalls_deletion: Default::default(),
            asked_for: Default::default(),
            is_sealed: Default::default(),
        })),
        NodeCall::CatchUp(_, to) => {
            counted.update(|count| count + 1);
            let taken = host.sleep(2 * SECOND);
            host.spawn(taken.map(|()| to.reply(Ok(()))));
        }
        NodeCall::Probe(_, to) => to.reply(Ok(())),
        _ => {}
    }));
    assert_eq!(read(&cluster, 1, 0, 1).unwrap(), vec![1; BLOCK_BYTES]);
    assert_eq!(parts.get(), 2);
}
