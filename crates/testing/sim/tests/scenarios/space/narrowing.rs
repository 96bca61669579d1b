//! Cells that are left with too few failure domains for their stripes.

use std::ops::Range;
use std::rc::Rc;

use weir_commands::volumes::ChangePolicy;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::WarningCode;
use weir_wire::types::NodeState;

use crate::{SECOND, longest_wait};

const PLENTY_OF_BLOCKS: u32 = 16_384;
/// Five or six nodes of 8 MiB hold so many blocks as stripes, but not as three copies.
const TOO_MANY_FOR_COPIES: u32 = 3400;

fn shape(nodes: usize, mebibytes: u64) -> Shape {
    Shape { encode_after: SECOND, max_extent_slots: 32, ..Shape::of_mebibytes(&vec![mebibytes; nodes]) }
}

fn policy(copies: u8, stripe: &str) -> Policy {
    Policy::new(copies, stripe.parse().ok()).unwrap()
}

/// Returns a cluster in which the first `blocks` of a volume have been encoded.
fn striped(shape: Shape, policy: Policy, blocks: u32) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", PLENTY_OF_BLOCKS, policy, false);
    let guest = cluster.attach(&volume, 0);
    for first in (0..blocks).step_by(512) {
        guest.write(first..blocks.min(first + 512));
        cluster.world.run_for(5 * SECOND);
    }
    drop(guest);
    cluster.world.run_for(15 * SECOND);
    assert!(with_pieces(&cluster, policy.stripe().unwrap().width()) > 0);
    (cluster, volume)
}

/// Counts the extents that have so many pieces.
fn with_pieces(cluster: &Cluster, pieces: usize) -> usize {
    cluster.extents().iter().filter(|extent| extent.nodes.len() == pieces).count()
}

/// Freezes nodes until they are lost.
fn lose(cluster: &Cluster, nodes: Range<usize>) {
    let lost = || cluster.status().nodes.iter().filter(|node| node.state == NodeState::Lost).count();
    let wanted = lost() + nodes.len();
    nodes.for_each(|node| cluster.process(Node(node)).pause());
    cluster.wait_until("the nodes to be lost", || lost() == wanted);
}

fn warns(cluster: &Cluster, code: WarningCode) -> bool {
    cluster.status().warnings.iter().any(|warning| warning.code == code)
}

fn is_accepted(cluster: &Cluster, volume: &Volume, policy: Policy) -> bool {
    cluster.ask(&ChangePolicy { name: volume.name.clone(), policy, seen: Default::default() }).is_ok()
}

#[test]
fn a_suspect_whose_loss_would_narrow_the_stripes_leaves_room_on_offer() {
    let (cluster, volume) = striped(shape(7, 8), policy(3, "4+2"), 512);
    cluster.process(Node(0)).pause();
    cluster
        .wait_until("a suspect", || cluster.status().nodes.iter().any(|it| it.state == NodeState::Suspect));
    let offered = (cluster.status().free_bytes["3"] / BLOCK_BYTES as u64) as u32;
    assert!(offered > 512, "a nearly empty cell offers {offered} blocks");
    lose(&cluster, 0..1);
    cluster.attach(&volume, 0).write(512..512 + offered);
}

#[test]
fn stripes_without_a_spare_domain_become_copies_within_the_first_bound_while_writes_go_on() {
    let cases = [(7, 1, 3, "4+2"), (8, 2, 3, "4+2"), (7, 2, 3, "4+2"), (6, 1, 2, "4+1"), (4, 1, 2, "2+1")];
    for ((nodes, losses, copies, stripe), checks_jobs) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (cluster, volume) =
            striped(Shape { checks_jobs, ..shape(nodes, 32) }, policy(copies, stripe), 4096);
        let guest = cluster.attach(&volume, 0);
        assert!(!warns(&cluster, WarningCode::LossCouldStopWrites));
        (0..losses).for_each(|node| cluster.destroy(node));
        assert!(longest_wait(&cluster, &guest, 0..256, 3 * SECOND) < 3 * SECOND);

        let status = cluster.status();
        assert_eq!(status.no_bound_reason, None);
        let due = cluster.world.elapsed() + status.redundancy_bound_seconds as u32 * SECOND;
        while cluster.status().degraded_bytes > 0 {
            assert!(cluster.world.elapsed() < due);
            assert_eq!(cluster.status().no_bound_reason, None);
            assert!(longest_wait(&cluster, &guest, 0..256, SECOND) < SECOND);
        }
        assert_eq!(with_pieces(&cluster, copies.into()), cluster.extents().len());
        guest.verify(0..4096);
    }
}

#[test]
fn seven_nodes_keep_their_data_through_four_losses_in_turn() {
    let (cluster, volume) = striped(shape(7, 32), policy(3, "4+2"), 1024);
    for node in 0..4 {
        cluster.destroy(node);
        cluster.settle();
    }
    cluster.attach(&volume, 0).verify(0..1024);
}

#[test]
fn stripes_become_copies_if_just_as_many_domains_are_left_as_there_are_copies() {
    let (cluster, volume) = striped(shape(5, 32), policy(3, "2+2"), 1024);
    lose(&cluster, 0..2);
    cluster.world.run_for(120 * SECOND);
    cluster.attach(&volume, 0).verify(0..1024);
    assert_eq!(with_pieces(&cluster, 4), 0, "the stripes stay without redundancy");
}

#[test]
fn room_that_is_offered_while_stripes_become_copies_is_accepted_and_leaves_them_theirs() {
    for (sizes, blocks) in [([8; 7], 1500), ([12, 12, 12, 7, 7, 7, 7], 1300)] {
        let shape = Shape { capacities: Shape::of_mebibytes(&sizes).capacities, ..shape(7, 8) };
        let (cluster, volume) = striped(shape, policy(3, "4+2"), blocks);
        let guest = cluster.attach(&volume, 0);
        lose(&cluster, 0..1);
        cluster.destroy(0);
        let offered = (cluster.status().free_bytes["3"] / BLOCK_BYTES as u64) as u32;
        assert!(offered > 0 && with_pieces(&cluster, 6) > 0);

        let mut end = blocks + offered;
        guest.write(blocks..end);
        while guest.try_write(end..end + 16) == Outcome::Done {
            end += 16;
        }
        cluster.settle();
        assert_eq!(with_pieces(&cluster, 6), 0);
        assert!(cluster.has_headroom_without(0));
        guest.write(0..512);
        guest.verify(0..end);
    }
}

#[test]
fn stripes_that_do_not_fit_as_copies_are_rebuilt_as_they_are_and_stop_writes_until_enough_is_trimmed() {
    let (cluster, volume) = striped(shape(7, 8), policy(3, "4+2"), TOO_MANY_FOR_COPIES);
    let stripes = with_pieces(&cluster, 6);
    cluster.destroy(0);
    cluster.settle();
    let guest = cluster.attach(&volume, 0);
    assert_eq!(guest.try_write(0..1), Outcome::NoSpace);
    assert_eq!((with_pieces(&cluster, 6), cluster.status().free_bytes["3"]), (stripes, 0));
    assert!(warns(&cluster, WarningCode::NoRoomToNarrow));

    guest.trim(2000..TOO_MANY_FOR_COPIES);
    cluster.wait_until("writes to be taken", || guest.try_write(0..1) == Outcome::Done);
    cluster.settle();
    assert_eq!(with_pieces(&cluster, 6), 0);
    guest.verify(0..TOO_MANY_FOR_COPIES);
}

#[test]
fn where_only_some_degraded_stripes_fit_as_copies_those_are_repaired_and_writes_resume_with_the_nodes() {
    let (cluster, volume) = striped(shape(7, 8), policy(3, "4+2"), TOO_MANY_FOR_COPIES);
    let stripes = with_pieces(&cluster, 6);
    lose(&cluster, 0..2);
    cluster.world.run_for(60 * SECOND);
    assert!((1..stripes * 3 / 4).contains(&with_pieces(&cluster, 6)));
    assert!(cluster.status().no_bound_reason.is_some());
    let guest = cluster.attach(&volume, 0);
    assert_eq!(guest.try_write(0..1), Outcome::NoSpace);
    guest.trim(1..2);

    cluster.heal();
    cluster.settle();
    guest.write(0..512);
    cluster.check_headroom();
    guest.verify(0..TOO_MANY_FOR_COPIES);
}

#[test]
fn a_narrower_stripe_is_accepted_where_copies_do_not_fit_and_lets_writes_go_on() {
    for (losses, stripe) in [(1, "3+2"), (2, "2+2")] {
        let blocks = TOO_MANY_FOR_COPIES - 200 - 600 * (losses as u32 - 1);
        let (cluster, volume) = striped(shape(7, 8), policy(3, "4+2"), blocks);
        lose(&cluster, 0..losses);
        (0..losses).for_each(|node| cluster.destroy(node));
        assert!(!is_accepted(&cluster, &volume, policy(3, "none")), "it could never end");
        assert!(is_accepted(&cluster, &volume, policy(3, stripe)));

        let guest = cluster.attach(&volume, 0);
        guest.write(0..16);
        cluster.settle();
        assert_eq!((with_pieces(&cluster, 6), cluster.status().converting_bytes), (0, 0));
        guest.verify(0..blocks);
    }
}

#[test]
fn a_policy_that_narrows_one_volume_is_accepted_and_ends_though_others_stay_too_wide() {
    let (cluster, _large) = striped(shape(7, 8), policy(3, "4+2"), TOO_MANY_FOR_COPIES);
    let small = cluster.create_volume("small", 256, policy(3, "4+2"), false);
    cluster.attach(&small, 1).write(0..256);
    cluster.world.run_for(20 * SECOND);
    cluster.destroy(0);
    cluster.settle();
    let stripes = with_pieces(&cluster, 6);

    assert!(is_accepted(&cluster, &small, policy(3, "none")));
    cluster.wait_until("the conversion", || cluster.status().converting_bytes == 0);
    assert!((1..stripes).contains(&with_pieces(&cluster, 6)));
    cluster.attach(&small, 1).verify(0..256);
}

#[test]
fn a_node_that_returns_ends_the_narrowing_and_nothing_is_encoded_again_while_it_comes_and_goes() {
    let (cluster, volume) = striped(shape(7, 32), policy(3, "4+2"), 8192);
    let (stripes, encoded) = (with_pieces(&cluster, 6), cluster.status().counters.extents_encoded);
    lose(&cluster, 0..1);
    cluster.wait_until("a stripe to become copies", || with_pieces(&cluster, 6) < stripes);
    cluster.heal();
    cluster.settle();
    assert!(with_pieces(&cluster, 6) > stripes / 2);
    for _ in 0..3 {
        lose(&cluster, 0..1);
        cluster.heal();
        cluster.settle();
    }
    assert_eq!(cluster.status().counters.extents_encoded, encoded);

    // One that is shorter than half a largest extent is not worth a stripe.
    cluster.wait_until("all to be encoded again", || {
        cluster.extents().iter().all(|it| it.nodes.len() == 6 || it.piece_bytes <= 16 * BLOCK_BYTES as u64)
    });
    cluster.check_headroom();
    cluster.attach(&volume, 0).verify(0..8192);
}

#[test]
fn a_new_controller_goes_on_turning_stripes_into_copies_and_no_space_leaks() {
    let (cluster, volume) = striped(Shape { controllers: 3, ..shape(7, 32) }, policy(3, "4+2"), 4096);
    let stripes = with_pieces(&cluster, 6);
    cluster.destroy(0);
    cluster.wait_until("a stripe to become copies", || with_pieces(&cluster, 6) < stripes);
    cluster.restart(cluster.active_controller());
    let guest = cluster.attach(&volume, 0);
    guest.write(0..64);
    cluster.settle();
    assert_eq!(with_pieces(&cluster, 6), 0);
    guest.verify(0..4096);

    cluster.delete_volume(&volume);
    cluster
        .wait_until("the room to come back", || cluster.status().nodes.iter().all(|it| it.used_bytes == 0));
}

#[test]
fn cleaned_stripes_of_a_snapshot_become_copies_and_read_the_same() {
    for checks_jobs in [false, true] {
        let shape = Shape { checks_jobs, max_extent_slots: 256, ..shape(7, 32) };
        let (cluster, volume) = striped(shape, policy(3, "4+2"), 1024);
        let (old, guest) = (cluster.snapshot(&volume, "old"), cluster.attach(&volume, 0));
        (0..1024).step_by(4).for_each(|first| guest.write(first..first + 2));
        let new = cluster.snapshot(&volume, "new");
        let clone = cluster.clone_snapshot(&new, "clone");
        cluster.delete_snapshot(&old);
        cluster.wait_until("the garbage to go", || cluster.status().counters.cleaned_bytes > 0);
        cluster.world.run_for(20 * SECOND);

        (0..2).for_each(|node| cluster.destroy(node));
        cluster.settle_and_scrub();
        assert_eq!(with_pieces(&cluster, 6), 0);
        cluster.attach(&clone, 1).verify(0..1024);
        guest.verify(0..1024);
    }
}

/// Such stripes would have to be narrowed after the loss, which the bound that status has stated does not allow for.
#[test]
fn no_stripe_is_made_that_the_loss_of_a_silent_node_would_leave_too_wide() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..shape(5, 64) });
    let volume = cluster.create_volume("disk", PLENTY_OF_BLOCKS, policy(3, "2+2"), false);
    let guest = cluster.attach(&volume, 0);
    cluster.process(Node(0)).lose_power();
    cluster.world.run_for(10 * SECOND);
    guest.write(0..512);
    cluster.world.run_for(5 * SECOND);
    // This gives the cleaner cold survivors, beside the whole extents that the encoder has.
    (0..128).for_each(|nth| guest.write(2 * nth..2 * nth + 1));
    cluster.world.run_for(30 * SECOND);
    assert_eq!(with_pieces(&cluster, 4), 0);

    cluster.heal();
    cluster.wait_until("stripes", || with_pieces(&cluster, 4) > 0);
}
