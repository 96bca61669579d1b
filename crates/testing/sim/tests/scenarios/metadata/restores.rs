//! The cell goes on from a backup alone, because the nodes' copies of the metadata have been given up.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_commands::recovery::AcceptLoss;
use weir_core::Policy;
use weir_core::compat::Gate;
use weir_core::slot::BLOCK_BYTES;
use weir_metastore::{Backup, Overwrite};
use weir_nbd::Client;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::Warning;

use crate::SECOND;

pub const OLD: u8 = 0xa1;
pub const NEW: u8 = 0xb2;
pub const ENCODE_AFTER: Duration = Duration::from_secs(20);

pub fn connect(cluster: &Cluster) -> Client {
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
    cluster.wait("a handshake", Client::connect(&host, &address, "disk")).unwrap()
}

/// Writes blocks that begin with `byte` and do not compress.
pub fn write(cluster: &Cluster, blocks: Range<u64>, byte: u8) {
    let (client, mut data) =
        (connect(cluster), weir_sim::noise(blocks.clone().count() * BLOCK_BYTES).to_vec());
    data.chunks_mut(BLOCK_BYTES).for_each(|block| block[0] = byte);
    cluster.wait("a write", client.write(blocks.start * BLOCK_BYTES as u64, Bytes::from(data))).unwrap();
}

/// Returns the block's first byte, or None for an error. The read must not wait for ever.
pub fn read(cluster: &Cluster, block: u64) -> Option<u8> {
    let client = connect(cluster);
    Some(cluster.wait("a read", client.read(block * BLOCK_BYTES as u64, BLOCK_BYTES as u32)).ok()?[0])
}

/// The first 56 blocks are old. They are in one cold extent, which nothing moves any more.
pub fn settled_volume(seed: u64) -> Cluster {
    let cluster = Cluster::new(seed, Shape { encode_after: ENCODE_AFTER, ..Shape::roomy(8) });
    cluster.create_volume("disk", 256, Policy::new(3, Some("4+2".parse().unwrap())).unwrap(), false);
    write(&cluster, 0..56, OLD);
    restart_gateway(&cluster);
    cluster.world.run_for(10 * ENCODE_AFTER);
    cluster
}

/// Takes a backup, lets the cell go on for a while, and restores it.
pub fn restore_after(cluster: &Cluster, time: Duration, restarts_nodes: bool) {
    restore_after_doing(cluster, restarts_nodes, || cluster.world.run_for(time));
}

pub fn restore_after_doing(cluster: &Cluster, restarts_nodes: bool, meanwhile: impl FnOnce()) {
    let backup = cluster.stores[0].image();
    meanwhile();
    if restarts_nodes {
        cluster.black_out();
    }
    let gateways = (0..cluster.shape.gateways).map(Gateway);
    gateways.chain((0..cluster.shape.controllers).map(Controller)).for_each(|it| cluster.process(it).crash());
    cluster.stores[0].replace(backup);
    cluster.restore_store_from_itself();
    cluster.heal();
    cluster.world.run_for(SECOND);
}

/// Overwrites these blocks, and waits until all the extents that are newer than the first have been deleted.
pub fn clean_away(cluster: &Cluster, blocks: Range<u64>) {
    let first = cluster.first_extent().id;
    let doomed =
        Vec::from_iter(cluster.extents().into_iter().map(|extent| extent.id).filter(|&id| id != first));
    cluster.wait_until("the extents to be cleaned", || {
        write(cluster, blocks.clone(), 0xc3);
        restart_gateway(cluster);
        cluster.extents().iter().all(|extent| !doomed.contains(&extent.id))
    });
    cluster.world.run_for(3 * SECOND);
}

/// That seals the log, and takes a checkpoint.
pub fn restart_gateway(cluster: &Cluster) {
    cluster.stop_gateway(0);
    cluster.world.run_for(3 * SECOND);
    cluster.ensure_running(Gateway(0));
}

pub fn accept_loss(cluster: &Cluster) {
    let advises = |warning: &Warning| warning.message.contains("`weir volume accept-loss disk`");
    cluster.wait_until("status to advise", || cluster.status().warnings.iter().any(advises));
    let volume = cluster.volumes().into_iter().find(|it| it.info.name == "disk").unwrap().info.id;
    cluster.ask(&AcceptLoss { gate: Gate::ALWAYS, request: 1, volume }).unwrap();
    // The owner learns of it when it next asks.
    cluster.world.run_for(SECOND);
}

#[test]
fn writes_whose_open_extent_has_been_encoded_since_the_backup_do_not_read_as_older_bytes() {
    for seed in 0..4 {
        let cluster = settled_volume(seed);
        write(&cluster, 48..104, NEW);
        restore_after(&cluster, 5 * ENCODE_AFTER, seed % 2 == 0);
        assert_eq!(read(&cluster, 48), None, "seed {seed}");
    }
}

#[test]
fn writes_whose_open_extent_has_been_cleaned_since_the_backup_do_not_read_as_older_bytes_until_their_loss_is_accepted()
 {
    for seed in 0..4 {
        let cluster = settled_volume(seed);
        write(&cluster, 48..104, NEW);
        restore_after_doing(&cluster, seed % 2 == 0, || clean_away(&cluster, 48..104));
        assert_eq!(read(&cluster, 48), None, "seed {seed}");
        accept_loss(&cluster);
        assert_eq!(read(&cluster, 48), Some(OLD), "seed {seed}");
    }
}

#[test]
fn a_volume_whose_sealed_log_has_been_cleaned_since_the_backup_gives_errors_until_that_is_accepted() {
    for seed in 0..4 {
        let cluster = settled_volume(seed);
        write(&cluster, 48..176, NEW);
        // The log is sealed by then.
        cluster.world.run_for(ENCODE_AFTER * 3 / 4);
        restore_after_doing(&cluster, true, || clean_away(&cluster, 48..176));
        assert_eq!(read(&cluster, 0), None, "seed {seed}");
        accept_loss(&cluster);
        assert_eq!(read(&cluster, 0), Some(OLD), "seed {seed}");

        write(&cluster, 1..2, NEW);
        cluster.black_out();
        cluster.heal();
        cluster.world.run_for(SECOND);
        assert_eq!([0, 1].map(|block| read(&cluster, block)), [Some(OLD), Some(NEW)], "seed {seed}");
    }
}

/// Its log has one extent with the new blocks, and has opened the next in advance.
pub fn busy_volume(seed: u64) -> Cluster {
    let cluster = settled_volume(seed);
    (0..48).for_each(|block| write(&cluster, block..block + 1, NEW));
    cluster
}

pub fn back_up(cluster: &Cluster) -> Backup {
    let host = cluster.world.host();
    let backup = weir_metastore::backup(&host, cluster.stores[0].connect(&host, "test"));
    cluster.wait("a backup", backup).unwrap().unwrap()
}

/// Every process is left down.
pub fn restore(cluster: &Cluster, backup: Backup) {
    cluster.black_out();
    restore_under_running_nodes(cluster, backup);
}

/// The gateways and controllers are left down.
pub fn restore_under_running_nodes(cluster: &Cluster, backup: Backup) {
    put_back(cluster, backup, |records| weir_controller::supersede_copies(records, &[]).unwrap());
}

pub fn put_back(cluster: &Cluster, mut backup: Backup, edit: fn(&mut weir_metastore::Records)) {
    let gateways = (0..cluster.shape.gateways).map(Gateway);
    gateways.chain((0..cluster.shape.controllers).map(Controller)).for_each(|it| cluster.process(it).crash());
    let host = cluster.world.host();
    let store = cluster.stores[0].connect(&host, "test");
    weir_controller::restore(&mut backup, 0).unwrap();
    edit(&mut backup.records);
    let restored = weir_metastore::restore(&host, store, backup, Overwrite::Anything, Duration::ZERO);
    cluster.wait("a restore", restored).unwrap();
}

pub fn run_all_for(cluster: &Cluster, time: Duration) {
    cluster.heal();
    cluster.world.run_for(time);
}

#[test]
fn a_second_restore_of_the_same_backup_is_not_vouched_for_by_the_first() {
    let cluster = settled_volume(1);
    write(&cluster, 48..104, NEW);
    let backup = back_up(&cluster);
    restore(&cluster, backup.clone());
    run_all_for(&cluster, SECOND);
    accept_loss(&cluster);
    assert_eq!(read(&cluster, 48), Some(NEW));
    cluster.world.run_for(10 * ENCODE_AFTER);
    restore(&cluster, backup);
    run_all_for(&cluster, SECOND);
    assert_eq!(read(&cluster, 48), None);
}

/// Returns a backup in which blocks 48 to 103 are in an open extent, which has been encoded since.
fn stale_backup(cluster: &Cluster) -> Backup {
    write(cluster, 48..104, NEW);
    let backup = back_up(cluster);
    cluster.world.run_for(5 * ENCODE_AFTER);
    backup
}

#[test]
fn a_fresh_backup_of_a_restored_store_does_not_make_its_lost_extents_look_empty() {
    let cluster = settled_volume(1);
    restore(&cluster, stale_backup(&cluster));
    run_all_for(&cluster, 10 * SECOND);
    restore(&cluster, back_up(&cluster));
    run_all_for(&cluster, 5 * ENCODE_AFTER);
    assert_eq!(read(&cluster, 48), None);
}

/// That node has never had the extent, and has deleted nothing since the backup.
#[test]
fn a_node_whose_disks_go_back_too_does_not_make_a_lost_extent_look_empty() {
    for node in 0..8 {
        let cluster = settled_volume(1);
        let image = cluster.image_of(node);
        let backup = stale_backup(&cluster);
        restore(&cluster, backup);
        cluster.roll_back(node, &image);
        run_all_for(&cluster, SECOND);
        assert_eq!(read(&cluster, 48), None, "node {node}");
    }
}

#[test]
fn a_node_that_was_away_while_an_extent_was_written_and_encoded_does_not_make_it_look_empty_after_a_restore()
{
    for (node, written_first) in (0..8).flat_map(|node| [(node, 48), (node, 56)]) {
        let cluster = settled_volume(1);
        (48..written_first).for_each(|block| write(&cluster, block..block + 1, NEW));
        cluster.process(Node(node)).crash();
        write(&cluster, written_first..104, NEW);
        let backup = back_up(&cluster);
        cluster.world.run_for(5 * ENCODE_AFTER);
        restore(&cluster, backup);
        run_all_for(&cluster, SECOND);
        assert_ne!(read(&cluster, 48), Some(OLD), "node {node}");
    }
}

/// A takeover after the backup writes block 3 again elsewhere, since a copy is away, and seals the extent without it.
fn restore_after_a_takeover(cluster: &Cluster, is_copy_back_first: bool, restarts_nodes: bool) {
    (0..4).for_each(|block| write(cluster, block..block + 1, NEW));
    restore_after_doing(cluster, restarts_nodes, || {
        let away = cluster.extents()[1].nodes[0][1..].parse().unwrap();
        [Node(away), Gateway(0)].into_iter().for_each(|it| cluster.process(it).crash());
        cluster.ensure_running(Gateway(0));
        cluster.world.run_for(SECOND);
        assert_eq!(read(cluster, 3), Some(NEW));
        if is_copy_back_first {
            cluster.heal();
        }
        cluster.world.run_for(3 * SECOND);
    });
}

#[test]
fn a_write_that_a_takeover_has_moved_since_the_backup_does_not_read_as_older_bytes() {
    for seed in 0..8 {
        let cluster = settled_volume(seed);
        restore_after_a_takeover(&cluster, seed & 1 == 0, seed & 2 == 0);
        match read(&cluster, 3) {
            None => accept_loss(&cluster),
            byte => assert_eq!(byte, Some(NEW), "seed {seed}"),
        }
        assert_eq!(read(&cluster, 2), Some(NEW), "seed {seed}");
    }
}

/// Returns the warnings after two restores of a cell that was stopped just after a volume had been deleted.
fn warnings_about_a_deleted_volume() -> String {
    let cluster = Cluster::new(1, Shape { keep_deleted: 3600 * SECOND, ..Shape::roomy(5) });
    let volume = cluster.create_volume("disk", 256, Policy::new(3, None).unwrap(), false);
    (0..48).for_each(|block| write(&cluster, block..block + 1, NEW));
    cluster.delete_volume(&volume);
    cluster.world.run_for(SECOND / 2);
    (0..cluster.shape.gateways).for_each(|gateway| cluster.stop_gateway(gateway));
    (0..2).for_each(|_| restore(&cluster, back_up(&cluster)));
    run_all_for(&cluster, 60 * SECOND);
    cluster.status().warnings.iter().map(ToString::to_string).collect::<String>()
}

#[test]
fn restores_need_no_acceptance_for_a_volume_that_was_deleted_just_before_an_orderly_stop() {
    assert!(
        !warnings_about_a_deleted_volume().contains("accept-loss"),
        "nothing has changed since the backup"
    );
}

#[test]
fn status_does_not_advise_to_accept_the_loss_of_a_volume_that_is_still_deleted() {
    let warnings = warnings_about_a_deleted_volume();
    assert!(!warnings.contains("accept-loss") || warnings.contains("undelete it"), "{warnings}");
}

/// Each write has a higher byte than the last.
#[test]
fn whatever_happens_after_the_backup_no_block_reads_as_older_bytes() {
    weir_sim::give_word_in_advance();
    let seeds = std::env::var("WEIR_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let (cluster, mut rng) = (settled_volume(seed), SmallRng::seed_from_u64(seed));
        let (mut written, mut byte) = ([0; 256], OLD);
        written[..56].fill(OLD);
        let mut go_on = |most_steps: u32| {
            for _ in 0..rng.random_range(1..most_steps) {
                match rng.random_range(0..10) {
                    0 => restart_gateway(&cluster),
                    1 => cluster.world.run_for(ENCODE_AFTER * rng.random_range(1..4)),
                    2 => cluster.black_out(),
                    3 => {
                        let away = cluster.extents().pop().unwrap().nodes[0][1..].parse().unwrap();
                        [Node(away), Gateway(0)].into_iter().for_each(|it| cluster.process(it).crash());
                        cluster.ensure_running(Gateway(0));
                        cluster.world.run_for(SECOND);
                        read(&cluster, 0).unwrap();
                    }
                    _ => {
                        let first = rng.random_range(0..192);
                        let end = first + if rng.random() { 1 } else { rng.random_range(1..64) };
                        byte += 1;
                        write(&cluster, first as u64..end as u64, byte);
                        written[first..end].fill(byte);
                    }
                }
                run_all_for(&cluster, SECOND);
            }
            written
        };
        let known = go_on(16);
        restore_after_doing(&cluster, seed % 2 == 0, || _ = go_on(8));
        for (block, known) in (0..).zip(known) {
            assert!(read(&cluster, block).is_none_or(|byte| byte >= known), "seed {seed}, block {block}");
        }
    }
}

again_at_a_word! {
    whatever_happens_after_the_backup_no_block_reads_as_older_bytes,
}
