//! A restored store finds the stripes that have replaced the pieces in its backup, such as those with a checkpoint.

use std::ops::Range;
use std::time::Duration;

use weir_core::Policy;
use weir_core::compat::Gate;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Shape};
use weir_wire::Warning;
use weir_wire::admin::{DrainNode, FinishRestore};
use weir_wire::disk::{DiskAction, stuck_drain, stuck_node_drain};
use weir_wire::loss::AcceptLoss;

use super::finished_restores::word;
use super::restores::*;
use crate::SECOND;

/// The old blocks stay where they were. These blocks and the checkpoint are in another extent, which has copies.
fn checkpointed_with(seed: u64, blocks: Range<u64>) -> Cluster {
    let cluster = settled_volume(seed);
    write(&cluster, blocks, NEW);
    restart_gateway(&cluster);
    cluster
}

/// Returns the nodes of the stripe that the checkpoint was put in after the backup. Every process is left down.
fn restore_after_encoding(cluster: &Cluster) -> Vec<usize> {
    let backup = back_up(cluster);
    assert_eq!(cluster.extents()[1].nodes.len(), 3);
    cluster.world.run_for(5 * ENCODE_AFTER);
    let nodes = Vec::from_iter(cluster.extents()[1].nodes.iter().map(|name| name[1..].parse().unwrap()));
    assert_eq!(nodes.len(), 6);
    restore(cluster, backup);
    nodes
}

#[track_caller]
fn assert_all_is_read(cluster: &Cluster) {
    let expected = |block| match block {
        ..48 => Some(OLD),
        48..104 => Some(NEW),
        _ => Some(0),
    };
    (0..112).for_each(|block| assert_eq!(read(cluster, block), expected(block), "block {block}"));
}

fn last_word(cluster: &Cluster) -> FinishRestore {
    FinishRestore { no_more_nodes: true, ..word(cluster) }
}

fn try_to_accept_loss(cluster: &Cluster) {
    let gate = Gate::ALWAYS;
    let _refused = cluster.ask(&AcceptLoss { gate, request: 1, volume: cluster.volumes()[0].info.id });
    cluster.world.run_for(30 * SECOND);
}

#[test]
fn a_volume_whose_checkpoint_has_been_encoded_since_the_backup_is_back_unaided() {
    for seed in 0..4 {
        let cluster = checkpointed_with(seed, 48..104);
        restore_after(&cluster, 5 * ENCODE_AFTER, seed % 2 == 0);
        assert_all_is_read(&cluster);
        let status = cluster.status();
        assert_eq!((status.degraded_bytes, status.warnings), (0, vec![]));
    }
}

#[test]
fn a_volume_whose_sealed_log_has_been_encoded_since_the_backup_is_back_unaided() {
    let cluster = settled_volume(1);
    write(&cluster, 32..160, NEW);
    cluster.world.run_for(ENCODE_AFTER * 3 / 4);
    restore_after(&cluster, 5 * ENCODE_AFTER, true);
    assert_eq!([0, 32, 159].map(|block| read(&cluster, block)), [Some(OLD), Some(NEW), Some(NEW)]);
}

#[test]
fn a_stripe_that_is_found_without_two_of_its_pieces_is_repaired() {
    for seed in 0..4 {
        let cluster = checkpointed_with(seed, 48..104);
        let nodes = restore_after_encoding(&cluster);
        nodes[seed as usize..][..2].iter().for_each(|&node| cluster.destroy(node));
        run_all_for(&cluster, 120 * SECOND);
        assert_all_is_read(&cluster);
        assert_eq!(cluster.status().degraded_bytes, 0);
    }
}

#[test]
fn finishing_the_restore_does_not_delete_a_stripe_of_which_too_little_has_been_found_so_far() {
    let cluster = checkpointed_with(1, 48..104);
    let nodes = restore_after_encoding(&cluster);
    // A spindle that is late does not hold up the validation of the store.
    let late = Vec::from_iter(nodes[..3].iter().flat_map(|&node| cluster.drives_of(node, "slow/")));
    cluster.heal();
    nodes[..3].iter().for_each(|&node| cluster.process(Node(node)).crash());
    late.iter().for_each(|drive| drive.unplug());
    nodes[..3].iter().for_each(|&node| cluster.ensure_running(Node(node)));
    cluster.world.run_for(20 * SECOND);
    assert_eq!(cluster.extents()[1].nodes.len(), 3);
    cluster.ask(&last_word(&cluster)).unwrap();
    cluster.world.run_for(60 * SECOND);
    cluster.black_out();
    nodes.iter().for_each(|&node| cluster.heal_disks(node));
    run_all_for(&cluster, 60 * SECOND);
    assert_all_is_read(&cluster);
}

const ADDED: [usize; 6] = [6, 7, 8, 9, 10, 11];

/// The first extent has 56 old blocks and their leaf. After `last_steps` and the backup, it is encoded on to nodes
/// that have been added. Those are still down, so too little of its stripe is found.
fn restored_without_added_nodes(last_steps: impl FnOnce(&Cluster)) -> Cluster {
    let shape = Shape { encode_after: 3 * ENCODE_AFTER, ..Shape::roomy(12) };
    let cluster = Cluster::without_nodes(1, shape, &ADDED);
    cluster.create_volume("disk", 1024, Policy::new(3, Some("4+2".parse().unwrap())).unwrap(), false);
    // Otherwise the blocks would wait in the summary for their leaf.
    read(&cluster, 0);
    write(&cluster, 0..56, OLD);
    restart_gateway(&cluster);
    cluster.world.run_for(ENCODE_AFTER);
    last_steps(&cluster);
    let backup = back_up(&cluster);
    cluster.heal();
    cluster.wait_until("the extent to be encoded", || cluster.extents()[0].nodes.len() == 6);
    cluster.world.run_for(3 * SECOND);
    let is_added = |name: &&String| ADDED.contains(&name[1..].parse().unwrap());
    assert!((3..6).contains(&cluster.extents()[0].nodes.iter().filter(is_added).count()));
    restore(&cluster, backup);
    cluster.heal_but_for(&ADDED);
    cluster.world.run_for(10 * SECOND);
    cluster
}

#[test]
fn finishing_the_restore_does_not_delete_a_stripe_whose_other_pieces_are_on_nodes_added_after_the_backup() {
    let cluster = restored_without_added_nodes(|_| {});
    cluster.ask(&word(&cluster)).unwrap();
    cluster.world.run_for(120 * SECOND);
    assert!(warns(&cluster, &["cannot be used yet", "nodes that were added after the backup"]));
    run_all_for(&cluster, 60 * SECOND);
    assert_eq!([0, 55].map(|block| read(&cluster, block)), [Some(OLD); 2]);
}

#[test]
fn a_trim_that_was_replayed_without_its_leaf_holds_when_the_leaf_returns() {
    for restarts_gateway in [false, true] {
        let cluster = restored_without_added_nodes(|cluster| {
            read(cluster, 512);
            write(cluster, 512..560, OLD);
            restart_gateway(cluster);
            cluster.wait("a trim", connect(cluster).trim(4096, 8 * 4096)).unwrap();
            write(cluster, 2..3, NEW);
        });
        assert_eq!(read(&cluster, 512), None);
        accept_loss(&cluster);
        cluster.wait_until("the volume to go on", || read(&cluster, 512).is_some());
        write(&cluster, 3..4, NEW);
        if restarts_gateway {
            restart_gateway(&cluster);
        }
        run_all_for(&cluster, 60 * SECOND);
        for _ in 0..2 {
            let expected = [OLD, 0, NEW, NEW, 0, OLD].map(Some);
            assert_eq!([0, 1, 2, 3, 8, 9].map(|block| read(&cluster, block)), expected);
            restart_gateway(&cluster);
        }
    }
}

/// Each of the two may be listed for the other's piece.
#[test]
fn a_stripe_that_is_found_while_two_of_its_nodes_are_away_reads_right_once_they_are_back() {
    for seed in 0..8 {
        let cluster = checkpointed_with(seed, 48..104);
        let nodes = restore_after_encoding(&cluster);
        let away = &nodes[seed as usize % 3..][..2];
        run_all_for(&cluster, Duration::ZERO);
        away.iter().for_each(|&node| cluster.process(Node(node)).crash());
        cluster.wait_until("the stripe to be taken", || cluster.extents()[1].nodes.len() == 6);
        for time in [SECOND, 60 * SECOND] {
            run_all_for(&cluster, time);
            assert_all_is_read(&cluster);
        }
        assert_eq!(cluster.status().degraded_bytes, 0);
    }
}

fn used_bytes(cluster: &Cluster, node: usize) -> u64 {
    cluster.status().nodes.iter().find(|it| it.name == Node(node).to_string()).unwrap().used_bytes
}

fn drain_fullest_spindle(cluster: &Cluster, node: usize) -> String {
    let spindles = cluster.disks_of(node).into_iter().filter(|disk| disk.path.starts_with("slow/"));
    let path = spindles.max_by_key(|disk| disk.used_bytes).unwrap().path;
    cluster.command_disk(node, &path, DiskAction::Drain).unwrap();
    path
}

fn warns(cluster: &Cluster, words: &[&str]) -> bool {
    cluster.status().warnings.iter().any(|warning| words.iter().all(|&word| warning.message.contains(word)))
}

/// Returns a node with a piece of a stripe of which only three are left.
fn restored_with_too_little_of_a_stripe() -> (Cluster, usize) {
    let cluster = checkpointed_with(1, 48..104);
    let backup = back_up(&cluster);
    cluster.world.run_for(5 * ENCODE_AFTER);
    let names = cluster.extents()[1].nodes.clone();
    for name in &names[..3] {
        cluster.ask(&DrainNode { name: name.clone() }).unwrap();
        cluster.wait_until("the drain to end", || used_bytes(&cluster, name[1..].parse().unwrap()) == 0);
        cluster.ask(&weir_wire::admin::ResumeNode { name: name.clone() }).unwrap();
    }
    restore(&cluster, backup);
    run_all_for(&cluster, 30 * SECOND);
    let is_named = |name: &&String| cluster.extents()[1].nodes.contains(name);
    let node = names[3..].iter().find(|name| !is_named(name)).unwrap()[1..].parse().unwrap();
    (cluster, node)
}

#[test]
fn a_node_with_a_piece_of_a_stripe_that_cannot_be_used_says_so_and_is_drained_once_the_restore_is_finished() {
    let (cluster, node) = restored_with_too_little_of_a_stripe();
    cluster.ask(&DrainNode { name: Node(node).to_string() }).unwrap();
    cluster.world.run_for(65 * SECOND);
    assert!(used_bytes(&cluster, node) > 0);
    assert!(warns(&cluster, &[&stuck_node_drain(&Node(node).to_string()), "finish-restore"]));

    cluster.ask(&word(&cluster)).unwrap();
    cluster.world.run_for(120 * SECOND);
    assert!(used_bytes(&cluster, node) > 0);
    assert!(warns(&cluster, &[&stuck_node_drain(&Node(node).to_string()), "--no-more-nodes"]));

    cluster.ask(&last_word(&cluster)).unwrap();
    cluster.wait_until("the drain to end", || {
        assert!(!warns(&cluster, &[&stuck_node_drain(&Node(node).to_string())]));
        used_bytes(&cluster, node) == 0
    });
}

#[test]
fn a_disk_with_a_piece_of_a_stripe_that_cannot_be_used_is_drained_once_the_restore_is_finished() {
    let (cluster, node) = restored_with_too_little_of_a_stripe();
    cluster.ask(&DrainNode { name: Node(node).to_string() }).unwrap();
    cluster.ask(&word(&cluster)).unwrap();
    cluster.world.run_for(5 * SECOND);
    let path = drain_fullest_spindle(&cluster, node);
    cluster.world.run_for(60 * SECOND);
    assert!(warns(&cluster, &[&stuck_drain(&Node(node).to_string()), "--no-more-nodes"]));

    cluster.ask(&last_word(&cluster)).unwrap();
    cluster.world.run_for(60 * SECOND);
    assert_eq!(cluster.command_disk(node, &path, DiskAction::Remove), Ok(()));
}

#[test]
fn the_drain_of_a_node_that_is_listed_for_an_extent_that_has_gone_says_so() {
    let cluster = restored_after_cleaning(64..120);
    cluster.ask(&word(&cluster)).unwrap();
    let name = cluster.extents()[1].nodes[0].clone();
    cluster.ask(&DrainNode { name: name.clone() }).unwrap();
    cluster.world.run_for(120 * SECOND);
    assert!(warns(&cluster, &[&stuck_node_drain(&name), "cannot be rebuilt"]));
}

#[test]
fn the_drain_of_a_node_with_an_open_extent_that_waits_for_a_loss_to_be_accepted_says_so() {
    let cluster = settled_volume(1);
    write(&cluster, 48..104, NEW);
    restore_after_doing(&cluster, true, || clean_away(&cluster, 48..104));
    assert_eq!(read(&cluster, 48), None);
    let name = cluster.extents()[1].nodes[0].clone();
    cluster.ask(&DrainNode { name: name.clone() }).unwrap();
    cluster
        .wait_until("status to say why", || warns(&cluster, &[&stuck_node_drain(&name), "accept any loss"]));
    accept_loss(&cluster);
    cluster.wait_until("the drain to end", || used_bytes(&cluster, name[1..].parse().unwrap()) == 0);
}

#[test]
fn drains_say_that_a_stripe_waits_for_a_loss_to_be_accepted_and_end_after_that() {
    let cluster = settled_volume(1);
    write(&cluster, 48..104, NEW);
    let backup = back_up(&cluster);
    cluster.world.run_for(5 * ENCODE_AFTER);
    let names = cluster.extents()[1].nodes.clone();
    restore(&cluster, backup);
    run_all_for(&cluster, 10 * SECOND);
    cluster.ask(&last_word(&cluster)).unwrap();
    let extents = cluster.extents();
    let name = names.iter().find(|name| extents[1..].iter().all(|it| !it.nodes.contains(name))).unwrap();
    let node = name[1..].parse().unwrap();
    cluster.world.run_for(30 * SECOND);
    cluster.ask(&DrainNode { name: name.clone() }).unwrap();
    cluster.world.run_for(60 * SECOND);
    drain_fullest_spindle(&cluster, node);
    for start in [stuck_drain(name), stuck_node_drain(name)] {
        cluster.wait_until("status to say why", || warns(&cluster, &[&start, "Accept any loss"]));
    }

    assert_eq!(read(&cluster, 48), None);
    accept_loss(&cluster);
    cluster.wait_until("the drain to end", || {
        assert!(!warns(&cluster, &[&stuck_node_drain(name)]));
        used_bytes(&cluster, node) == 0
    });
    cluster.world.run_for(5 * SECOND);
    assert_eq!(read(&cluster, 48), Some(NEW));
}

/// Both histories have an extent of the same number and length, and the first one's stripe is still there.
#[test]
fn the_stripe_of_another_restore_of_the_same_backup_is_not_taken() {
    let cluster = settled_volume(1);
    let first = back_up(&cluster);
    for byte in [0xd4, NEW] {
        restore(&cluster, first.clone());
        run_all_for(&cluster, SECOND);
        write(&cluster, 48..104, byte);
        restart_gateway(&cluster);
        restore_after_encoding(&cluster);
        run_all_for(&cluster, SECOND);
        assert_eq!(read(&cluster, 48), Some(byte));
    }
}

#[test]
fn nothing_of_a_stripe_that_was_found_stays_once_its_volume_has_gone() {
    let cluster = checkpointed_with(1, 48..104);
    restore_after(&cluster, 5 * ENCODE_AFTER, true);
    assert_all_is_read(&cluster);
    cluster.ask(&word(&cluster)).unwrap();
    let call =
        weir_wire::admin::DeleteVolumes { names: vec!["disk".into()], force: true, seen: Default::default() };
    cluster.ask(&call).unwrap();
    cluster.world.run_for(600 * SECOND);
    super::finished_restores::assert_nothing_is_in_use(&cluster);
}

fn restored_after_cleaning(blocks: Range<u64>) -> Cluster {
    let cluster = checkpointed_with(1, blocks.clone());
    restore_after_doing(&cluster, true, || clean_away(&cluster, blocks));
    cluster
}

#[test]
fn a_volume_whose_checkpoint_has_been_cleaned_since_the_backup_gives_errors_and_says_so() {
    let cluster = restored_after_cleaning(64..120);
    assert_eq!(read(&cluster, 0), None);
    let says_so = |warning: &Warning| warning.message.contains("checkpoint is on no node");
    cluster.wait_until("status to say so", || cluster.status().warnings.iter().any(says_so));
}

/// The pieces that are left of the backup are the same as in the next test.
#[test]
fn a_block_that_was_overwritten_beside_a_checkpoint_that_is_gone_never_reads_as_older_bytes() {
    let cluster = restored_after_cleaning(48..104);
    assert_eq!(read(&cluster, 48), None);
    try_to_accept_loss(&cluster);
    assert_ne!(read(&cluster, 48), Some(OLD));
}

// M12: what is left of it. The extents that are left do not show which of their blocks were replaced in a cleaned one.
#[test]
#[should_panic(expected = "the pieces that are left cannot be read")]
fn the_older_blocks_of_a_volume_whose_checkpoint_is_gone_are_read_once_the_loss_is_accepted() {
    let cluster = restored_after_cleaning(64..120);
    assert_eq!(read(&cluster, 0), None);
    try_to_accept_loss(&cluster);
    assert_eq!(read(&cluster, 0), Some(OLD), "the pieces that are left cannot be read");
}
