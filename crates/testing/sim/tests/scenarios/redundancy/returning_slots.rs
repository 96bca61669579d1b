//! A lost slot of a signed extent has come back only once a gateway has verified it.

use weir_commands::recovery::SignReturned;
use weir_core::Policy;
use weir_core::compat::Gate;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Ledger, Shape};
use weir_wire::ErrorCode;

use super::false_slots::{BLOCK, forge_at};
use super::lost_slots::{NONE, cell, settled, shape, spare_bytes, until_whole, warns_of_loss};
use crate::{SECOND, copies};

const FIRST_BLOCK: &[u8] = b"version 1 of block 0:";

/// Block 0 is on the first node, which is dead, and rotten or dead wherever else it could come from. Returns the extent's former nodes.
fn with_a_lost_block(cluster: &Cluster, policy: Policy) -> (Ledger<'_>, Vec<usize>) {
    let disk = settled(cluster, policy);
    let nodes = cluster.first_extent_nodes();
    let dead = usize::from(policy.copies()) - 1;
    disk.rot(nodes[dead], 0);
    nodes[..dead].iter().for_each(|&node| cluster.process(Node(node)).crash());
    until_whole(cluster);
    assert!(!disk.lost().is_empty());
    (disk, nodes)
}

fn advises_signing(cluster: &Cluster) -> bool {
    cluster.status().warnings.iter().any(|it| it.message.contains("`weir volume sign-returned disk`"))
}

fn sign_returned(cluster: &Cluster) -> Result<(), ErrorCode> {
    let call = SignReturned { gate: Gate::early(), volume: cluster.volumes()[0].info.id };
    cluster.ask(&call).map_err(|refusal| refusal.code)
}

/// So does every old slot of an extent that release 0.3.0 has signed while some were lost.
#[test]
fn a_slot_that_returns_without_its_signature_stays_lost_until_an_operator_has_it_signed() {
    let cluster = cell(true);
    let (disk, nodes) = with_a_lost_block(&cluster, copies(2));
    assert_eq!(sign_returned(&cluster), Err(ErrorCode::NoLossToAccept));
    forge_at(&cluster, nodes[0], FIRST_BLOCK, BLOCK + 8);
    for _ in 0..2 {
        cluster.world.run_for(100 * SECOND);
        assert_eq!(disk.lost(), [0]);
        assert!(advises_signing(&cluster));
        cluster.restart(Controller(0));
    }
    cluster.wait_until("the advice", || advises_signing(&cluster));
    sign_returned(&cluster).unwrap();
    cluster.wait_until("the block to return", || disk.unreadable().is_empty());
    cluster.wait_until("the former pieces to go", || spare_bytes(&cluster) == 0);
    assert_eq!(disk.lost(), NONE);
}

#[test]
fn a_false_slot_that_returns_first_does_not_cost_the_true_one() {
    let cluster = cell(true);
    let (disk, nodes) = with_a_lost_block(&cluster, copies(3));
    forge_at(&cluster, nodes[0], FIRST_BLOCK, 100);
    cluster.world.run_for(100 * SECOND);
    assert_eq!(disk.unreadable(), [0]);
    cluster.process(Node(nodes[0])).crash();
    cluster.world.run_for(10 * SECOND);
    cluster.ensure_running(Node(nodes[1]));
    cluster.wait_until("the block to return", || disk.unreadable().is_empty());
}

#[test]
fn old_pieces_are_kept_while_no_gateway_can_verify_what_has_returned() {
    let cluster = cell(true);
    let (disk, nodes) = with_a_lost_block(&cluster, copies(2));
    let gateways = || (0..cluster.shape.gateways).map(Gateway);
    gateways().for_each(|it| cluster.process(it).crash());
    cluster.ensure_running(Node(nodes[0]));
    cluster.world.run_for(100 * SECOND);
    assert_ne!(spare_bytes(&cluster), 0);
    assert!(cluster.status().warnings.iter().any(|it| it.message.contains("has yet verified")));
    gateways().for_each(|it| cluster.ensure_running(it));
    cluster.wait_until("the former pieces to go", || spare_bytes(&cluster) == 0);
    assert_eq!(disk.lost(), NONE);
}

/// Releases 0.3.0 and 0.3.1 leave this when such a slot returns: it is in every piece, and no loss is on record.
fn with_an_unsigned_slot(cluster: &Cluster) -> Ledger<'_> {
    let disk = settled(cluster, copies(2));
    cluster
        .first_extent_nodes()
        .into_iter()
        .for_each(|node| _ = forge_at(cluster, node, FIRST_BLOCK, BLOCK + 8));
    cluster.world.run_for(10 * SECOND);
    cluster.finish_upgrade();
    disk
}

#[test]
fn status_names_a_block_that_an_earlier_release_has_left_unsigned_although_no_guest_reads_it() {
    for is_signed in [true, false] {
        let cluster = Cluster::with_old_data(1, Shape { has_root_key: true, ..shape(true) });
        let mut disk = with_an_unsigned_slot(&cluster);
        for _ in 0..2 {
            cluster.restart(Controller(0));
            cluster.wait_until("the advice", || advises_signing(&cluster));
            assert_eq!(disk.named_by_status(), [0]);
        }
        assert_eq!(disk.lost(), [0]);
        match is_signed {
            true => sign_returned(&cluster).unwrap(),
            false => disk.write(0..1),
        }
        cluster.wait_until_converted();
        cluster.wait_until("the warning to end", || !warns_of_loss(&cluster));
        assert_eq!(disk.lost(), NONE);
    }
}
