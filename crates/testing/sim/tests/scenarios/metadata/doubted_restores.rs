//! A backup that the nodes cannot bring up to date: each volume gives errors until its loss is accepted.

use std::ops::Range;

use weir_commands::admin::DrainNode;
use weir_commands::volumes::GrowVolume;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::{Cluster, Shape};
use weir_wire::{Warning, WarningCode};

use super::finished_restores::word;
use super::restores::*;
use crate::SECOND;

fn warns(cluster: &Cluster, code: WarningCode) -> bool {
    cluster.status().warnings.iter().any(|warning| warning.code == code)
}

fn written_before_upgrade() -> Cluster {
    let cluster = Cluster::before_upgrade(1, Shape::roomy(8));
    cluster.create_volume("disk", 256, Policy::new(3, None).unwrap(), false);
    write(&cluster, 0..56, OLD);
    restart_gateway(&cluster);
    cluster.world.run_for(30 * SECOND);
    cluster
}

/// Every piece that the backup names is still there, so only the nodes' versions show that it is old.
#[test]
fn a_write_to_an_extent_that_the_backup_does_not_know_reads_as_older_bytes_only_once_its_loss_is_accepted() {
    for (restarts_nodes, is_upgraded) in [(false, true), (true, true), (false, false), (true, false)] {
        let cluster = if is_upgraded { settled_volume(1) } else { written_before_upgrade() };
        restore_after_doing(&cluster, restarts_nodes, || write(&cluster, 0..1, NEW));
        for _ in 0..2 {
            assert_eq!(read(&cluster, 0), None);
            let written = connect(&cluster).write(0, vec![NEW; BLOCK_BYTES].into());
            assert!(cluster.wait("a write", written).is_err());
            cluster.black_out();
            run_all_for(&cluster, SECOND);
        }
        accept_loss(&cluster);
        assert_eq!(read(&cluster, 0), Some(OLD));
    }
}

#[test]
fn writes_beyond_the_size_in_the_backup_are_lost_with_the_rest_and_show_in_no_space_that_is_gained() {
    for (block, bytes) in [(300, BLOCK_BYTES), (300, 512), (200_000, BLOCK_BYTES)] {
        let cluster = Cluster::new(1, Shape::roomy(5));
        let size_bytes = (BLOCK_BYTES as u64) << 20;
        let growth = GrowVolume { name: "disk".into(), size_bytes, seen: Default::default() };
        let volume = cluster.create_volume("disk", 256, Policy::new(3, None).unwrap(), false);
        write(&cluster, 0..1, OLD);
        restore_after_doing(&cluster, false, || {
            cluster.ask(&growth).unwrap();
            let client = connect(&cluster);
            let written = client.write(block * BLOCK_BYTES as u64, vec![NEW; bytes].into());
            cluster.wait("a write", written).unwrap();
            cluster.world.run_for(crate::SECOND);
        });
        accept_loss(&cluster);
        assert_eq!(read(&cluster, 0), Some(OLD));
        cluster.snapshot(&volume, "a");
        restart_gateway(&cluster);
        cluster.ask(&growth).unwrap();
        assert_eq!(read(&cluster, block), Some(0));
    }
}

/// The old blocks stay where they were. These blocks and the checkpoint are in another extent, which goes.
fn restored_after_cleaning(blocks: Range<u64>) -> Cluster {
    let cluster = settled_volume(1);
    write(&cluster, blocks.clone(), NEW);
    restart_gateway(&cluster);
    restore_after_doing(&cluster, true, || clean_away(&cluster, blocks));
    cluster
}

/// The same pieces are left whether or not block 48 was overwritten, so nothing can say whether they are current.
#[test]
fn a_volume_whose_checkpoint_is_gone_gives_errors_even_after_its_loss_is_accepted_and_says_why() {
    for blocks in [64..120, 48..104] {
        let cluster = restored_after_cleaning(blocks);
        assert_eq!(read(&cluster, 48), None);
        accept_loss(&cluster);
        assert_eq!(read(&cluster, 48), None);
        let says_so = |warning: &Warning| warning.message.contains("checkpoint is on no node");
        cluster.wait_until("status to say so", || cluster.status().warnings.iter().any(says_so));
    }
}

#[test]
fn the_drain_of_a_node_that_is_listed_for_an_extent_that_has_gone_says_so() {
    let cluster = restored_after_cleaning(64..120);
    cluster.ask(&word(&cluster)).unwrap();
    cluster.ask(&DrainNode { name: cluster.extents()[1].nodes[0].clone() }).unwrap();
    cluster.world.run_for(120 * SECOND);
    assert!(warns(&cluster, WarningCode::NodeDrainStuck));
}

#[test]
fn the_drain_of_a_node_with_an_open_extent_that_waits_for_a_loss_to_be_accepted_says_so() {
    let cluster = settled_volume(1);
    write(&cluster, 48..104, NEW);
    restore_after_doing(&cluster, true, || clean_away(&cluster, 48..104));
    assert_eq!(read(&cluster, 48), None);
    let name = cluster.extents()[1].nodes[0].clone();
    cluster.ask(&DrainNode { name: name.clone() }).unwrap();
    cluster.wait_until("status to say why", || warns(&cluster, WarningCode::NodeDrainStuck));
    accept_loss(&cluster);
    let is_empty = || cluster.status().nodes.iter().any(|it| it.name == name && it.used_bytes == 0);
    cluster.wait_until("the drain to end", is_empty);
}

#[test]
fn a_clone_of_a_doubted_snapshot_and_a_rollback_to_one_are_in_doubt_too() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = cluster.create_volume("disk", 8, Policy::new(3, None).unwrap(), false);
    cluster.attach(&volume, 0).write(0..8);
    let snapshot = cluster.snapshot(&volume, "base");
    cluster.verify_snapshot(&snapshot, 0);
    restore_after(&cluster, SECOND, true);
    cluster.world.run_for(15 * SECOND);
    cluster.roll_back_to(&snapshot);
    assert_eq!(read(&cluster, 0), None);
    cluster.clone_snapshot(&snapshot, "clone");
    accept_loss(&cluster);
    assert!(read(&cluster, 0).is_some());
    let names_clone = |warning: &Warning| warning.message.contains("`weir volume accept-loss clone`");
    assert!(cluster.status().warnings.iter().any(names_clone));
}
