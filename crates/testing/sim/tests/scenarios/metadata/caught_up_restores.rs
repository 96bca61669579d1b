//! A restored backup is brought up to date from the nodes, so nothing is lost and nothing need be accepted.

use std::time::Duration;

use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Shape};

use super::restores::*;
use crate::SECOND;

fn catch_up_after(cluster: &Cluster, restarts_nodes: bool, meanwhile: impl FnOnce()) {
    let backup = back_up(cluster);
    meanwhile();
    if restarts_nodes {
        cluster.black_out();
    }
    put_back(cluster, backup, |_| {});
    run_all_for(cluster, SECOND);
}

/// Every process is left down.
pub fn restore_fresh_backup(cluster: &Cluster) {
    let backup = back_up(cluster);
    cluster.black_out();
    put_back(cluster, backup, |_| {});
}

#[test]
fn a_volume_whose_checkpoint_has_been_cleaned_or_encoded_since_the_backup_is_whole() {
    for is_cleaned in [true, false] {
        let cluster = settled_volume(1);
        write(&cluster, 64..120, NEW);
        restart_gateway(&cluster);
        catch_up_after(&cluster, true, || match is_cleaned {
            true => clean_away(&cluster, 64..120),
            false => cluster.world.run_for(5 * ENCODE_AFTER),
        });
        assert_eq!(
            [0, 64].map(|block| read(&cluster, block)),
            [OLD, if is_cleaned { 0xc3 } else { NEW }].map(Some)
        );
    }
}

#[test]
fn a_volume_that_was_being_written_goes_on_without_a_node_that_stays_away() {
    weir_sim::give_word_in_advance();
    let cluster = busy_volume(1);
    let away = cluster.extents()[1].nodes[0][1..].parse().unwrap();
    restore_fresh_backup(&cluster);
    cluster.heal_but_for(&[away]);
    cluster.world.run_for(60 * SECOND);
    assert_eq!(read(&cluster, 47), Some(NEW));
}

/// The gateway gives the empty extent up, and its nodes are told to delete pieces that they never had.
#[test]
fn a_restore_needs_no_acceptance_if_a_node_of_an_empty_extent_has_been_slow_and_the_nodes_have_restarted() {
    restore_after_a_node_was_slow(true);
}

#[test]
fn a_restore_needs_no_acceptance_if_a_node_of_an_empty_extent_has_been_slow_and_the_nodes_have_kept_running()
{
    restore_after_a_node_was_slow(false);
}

fn restore_after_a_node_was_slow(restarts_nodes: bool) {
    let cluster = settled_volume(1);
    (0..48).for_each(|block| write(&cluster, block..block + 1, NEW));
    let slow = Node(cluster.extents().pop().unwrap().nodes[0][1..].parse().unwrap());
    catch_up_after(&cluster, restarts_nodes, || {
        cluster.process(slow).pause();
        cluster.world.run_for(3 * SECOND);
        cluster.process(slow).resume();
        cluster.world.run_for(SECOND);
    });
    assert_eq!(read(&cluster, 0), Some(NEW), "nothing has been written since the backup");
}

#[test]
fn a_restore_needs_no_acceptance_if_pieces_of_another_volume_have_been_deleted_since() {
    let cluster = busy_volume(1);
    catch_up_after(&cluster, true, || {
        let other = cluster.create_volume("other", 256, Policy::new(3, None).unwrap(), false);
        let guest = cluster.attach(&other, 1);
        (0..40).for_each(|_| _ = cluster.wait("a write", guest.begin_write(0..48)));
        cluster.world.run_for(6 * SECOND);
    });
    assert_eq!(read(&cluster, 0), Some(NEW), "nothing of this volume has gone");
}

#[test]
fn an_extent_that_has_only_been_sealed_since_the_backup_needs_no_acceptance() {
    for restarts_nodes in [false, true] {
        let cluster = settled_volume(1);
        write(&cluster, 0..4, NEW);
        catch_up_after(&cluster, restarts_nodes, || restart_gateway(&cluster));
        assert_eq!(read(&cluster, 3), Some(NEW));
    }
}

#[test]
fn two_restores_in_a_row_that_have_lost_nothing_need_no_acceptance() {
    let cluster = busy_volume(1);
    (0..2).for_each(|_| restore_fresh_backup(&cluster));
    run_all_for(&cluster, SECOND);
    assert_eq!(read(&cluster, 0), Some(NEW), "nothing has changed since the backup");
}

/// Each `burst` of blocks begins a new extent.
fn is_whole_after_a_restore(burst: u64, blocks: u64, idle_before_backup: Duration) -> bool {
    let cluster = Cluster::new(1, Shape::roomy(5));
    cluster.create_volume("disk", 256, Policy::new(3, None).unwrap(), false);
    for block in 0..blocks {
        if block > 0 && block % burst == 0 {
            restart_gateway(&cluster);
        }
        write(&cluster, block..block + 1, NEW);
    }
    cluster.world.run_for(idle_before_backup);
    catch_up_after(&cluster, true, || cluster.world.run_for(60 * SECOND));
    (0..blocks).all(|block| read(&cluster, block).inspect(|&byte| assert_eq!(byte, NEW)).is_some())
}

#[test]
fn a_volume_that_was_last_written_just_before_the_backup_is_read_after_the_restore() {
    assert!(is_whole_after_a_restore(256, 256, 120 * SECOND));
    assert!(is_whole_after_a_restore(256, 256, Duration::ZERO), "no client has changed it since the backup");
}

#[test]
fn a_volume_of_small_extents_that_was_last_written_just_before_the_backup_is_read_after_the_restore() {
    assert!(is_whole_after_a_restore(2, 8, 120 * SECOND));
    assert!(is_whole_after_a_restore(2, 8, Duration::ZERO), "no client has changed it since the backup");
}

/// The longer write makes the log open an extent in advance, which nodes that have stayed up know to be empty.
#[test]
fn a_restore_needs_no_acceptance_while_the_open_extents_are_where_they_were() {
    for (blocks, restarts_nodes) in [(8, true), (8, false), (48, false)] {
        let cluster = settled_volume(1);
        (0..blocks).for_each(|block| write(&cluster, block..block + 1, NEW));
        catch_up_after(&cluster, restarts_nodes, || {});
        assert_eq!(read(&cluster, 0), Some(NEW));
    }
}

#[test]
fn a_restore_needs_no_acceptance_if_the_nodes_have_restarted_and_an_open_extent_is_empty() {
    let cluster = settled_volume(1);
    (0..48).for_each(|block| write(&cluster, block..block + 1, NEW));
    catch_up_after(&cluster, true, || {});
    assert_eq!(read(&cluster, 0), Some(NEW), "nothing has changed since the backup");
}

/// The controller has made a spare by then, and only a gateway that comes later knows of it.
#[test]
fn a_restore_needs_no_acceptance_if_a_node_of_the_open_extents_is_late() {
    for seed in 0..4 {
        let cluster = settled_volume(seed);
        write(&cluster, 0..4, NEW);
        let late = Node(cluster.extents()[1].nodes[0][1..].parse().unwrap());
        restore_fresh_backup(&cluster);
        let others =
            cluster.shape.machines().into_iter().filter(|&it| it != late && !matches!(it, Gateway(_)));
        others.for_each(|machine| cluster.ensure_running(machine));
        cluster.world.run_for(120 * SECOND);
        cluster.ensure_running(late);
        cluster.world.run_for(SECOND);
        run_all_for(&cluster, 10 * SECOND);
        assert_eq!(read(&cluster, 3), Some(NEW), "seed {seed}");
    }
}

#[test]
fn a_restore_needs_no_acceptance_if_the_nodes_of_the_open_extents_answer_in_turns() {
    weir_sim::give_word_in_advance();
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(8) });
    cluster.create_volume("disk", 256, Policy::new(2, None).unwrap(), false);
    write(&cluster, 0..4, NEW);
    let [first, second] = [0, 1].map(|nth| Node(cluster.first_extent_nodes()[nth]));
    restore_fresh_backup(&cluster);
    cluster.heal();
    cluster.process(second).crash();
    let client = connect(&cluster);
    let reading = client.read(0, BLOCK_BYTES as u32);
    cluster.world.run_for(20 * SECOND);
    cluster.process(first).crash();
    cluster.ensure_running(second);
    cluster.world.run_for(20 * SECOND);
    cluster.ensure_running(first);
    assert_eq!(cluster.wait("a read", reading).map(|block| block[0]).ok(), Some(NEW));
}

#[test]
fn a_restore_needs_no_acceptance_if_everything_restarts_again_just_after_it() {
    for seed in 0..4 {
        let cluster = busy_volume(seed);
        restore_fresh_backup(&cluster);
        run_all_for(&cluster, SECOND * (1 + seed as u32));
        cluster.black_out();
        run_all_for(&cluster, SECOND);
        assert_eq!(read(&cluster, 0), Some(NEW), "seed {seed}");
    }
}

#[test]
fn the_controller_needs_no_acceptance_to_end_open_extents_itself_after_a_restore() {
    let cluster = busy_volume(1);
    let extents = cluster.extents().len();
    restore_fresh_backup(&cluster);
    cluster.heal();
    (0..cluster.shape.gateways).for_each(|gateway| cluster.process(Gateway(gateway)).crash());
    cluster.wait_until("the empty extent to go", || cluster.extents().len() < extents);
    run_all_for(&cluster, SECOND);
    assert_eq!(read(&cluster, 0), Some(NEW));
}

again_at_a_word! {
    a_restore_needs_no_acceptance_if_the_nodes_of_the_open_extents_answer_in_turns,
    a_volume_that_was_being_written_goes_on_without_a_node_that_stays_away,
}
