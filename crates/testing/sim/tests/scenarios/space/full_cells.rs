//! On a full cell, overwrites and trims go on, and no request waits for ever. Times are virtual.

use std::rc::Rc;
use std::time::Duration;
use std::{slice, thread};

use futures::future::{join_all, select};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use weir_commands::admin::{MaintainNode, ResumeNode};
use weir_commands::names::UndeleteVolume;
use weir_commands::snapshots::CloneSnapshot;
use weir_commands::volumes::GrowVolume;
use weir_core::Policy;
use weir_nbd::{Client, ClientError, Errno};
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Guest, Outcome, Shape, Snapshot, Volume};
use weir_wire::WarningCode;
use weir_wire::types::NodeState;

use crate::{SECOND, copies, plain_client};

/// This is five times the longest wait that the promises allow before a refusal.
const FOR_EVER: Duration = Duration::from_secs(300);
const PLENTY_OF_BLOCKS: u32 = 32_768;
/// The others cannot hold what this cell takes, although it keeps much room for reserves and indexes.
const TWO_LARGE_NODES: [u64; 6] = [32, 32, 16, 16, 16, 16];

/// Fills the cell through all volumes at once. Returns a guest of each, and how many blocks it has written.
fn fill(cluster: &Cluster, volumes: usize, count: u8) -> Vec<(Guest<'_>, u32)> {
    let policy = copies(count);
    let create =
        |nth| cluster.create_volume(&format!("v{nth}"), PLENTY_OF_BLOCKS / volumes as u32, policy, false);
    let guests: Vec<_> = (0..volumes).map(|nth| cluster.attach(&create(nth), nth % 2)).collect();
    let fill = async |guest| {
        let mut blocks = 0;
        while Guest::begin_write(&guest, blocks..blocks + 4).await == Outcome::Done {
            blocks += 4;
        }
        (guest, blocks)
    };
    cluster.world.block_on(join_all(guests.into_iter().map(fill)))
}

/// Each guest overwrites random blocks, one at a time. Returns whether one was refused or got no answer.
fn an_overwrite_fails(cluster: &Cluster, guests: &[(Guest<'_>, u32)], overwrites: u32) -> bool {
    let host = cluster.world.host();
    let fails = async |(guest, blocks): &(Guest<'_>, u32)| {
        let mut rng = host.rng();
        for _ in 0..overwrites {
            let block = rng.random_range(0..*blocks);
            match host.timeout(FOR_EVER, guest.begin_write(block..block + 1)).await {
                Ok(Outcome::Done) => {}
                _ => return true,
            }
        }
        false
    };
    cluster.world.block_on(join_all(guests.iter().map(fails))).contains(&true)
}

fn shape(mebibytes: &[u64], max_extent_slots: u32) -> Shape {
    Shape { throttle: false, max_extent_slots, ..Shape::of_mebibytes(mebibytes) }
}

/// There are enough seeds that one showed the bug, however the timing shifted.
#[track_caller]
fn check_that_none_fails(seeds: u64, fails: impl Fn(&u64) -> bool + Sync) {
    const THREADS: usize = 4;
    let first_failure = |first| (first as u64..seeds).step_by(THREADS).find(&fails);
    let failed = thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || first_failure(first))));
        threads.into_iter().filter_map(|thread| thread.join().unwrap()).min()
    });
    assert_eq!(failed, None, "the seed in which an overwrite was refused or had no answer");
}

/// The extents have the size that a real cell of these nodes would give them.
#[test]
fn an_overwrite_on_a_full_cell_is_answered_while_one_node_is_away_for_maintenance() {
    check_that_none_fails(16, |&seed| {
        let cluster = Cluster::new(seed, shape(&[32, 16, 32, 48, 32], 256));
        let guests = fill(&cluster, 2, 2);
        cluster.world.run_for(15 * SECOND);
        cluster.ask(&MaintainNode { name: Node(4).to_string(), period: 86_400 * SECOND }).unwrap();
        cluster.process(Node(4)).lose_power();
        an_overwrite_fails(&cluster, &guests, 5000)
    });
}

/// Nothing fails here. The GC reserve is four extents.
#[test]
fn cleaning_on_a_full_cell_does_not_use_up_its_reserve_for_good() {
    check_that_none_fails(48, |&seed| {
        let cluster = Cluster::new(seed, shape(&[4, 24, 12, 24, 4, 6], 32));
        an_overwrite_fails(&cluster, &fill(&cluster, 4, 2), 150)
    });
}

/// Nothing fails here either, and the extents have the size that a real cell of these nodes would give them.
#[test]
fn cleaning_on_a_small_full_cell_does_not_use_up_its_reserve_for_good() {
    check_that_none_fails(120, |&seed| {
        let cluster = Cluster::new(seed, shape(&[12, 8, 8, 12], 256));
        an_overwrite_fails(&cluster, &fill(&cluster, 1, 3), 3000)
    });
}

/// Fills a cell of the last version with stripes, and returns a guest of each volume with how many blocks it has.
fn fill_with_stripes(cluster: &Cluster) -> Vec<(Guest<'_>, u32)> {
    let policy = Policy::with_usual_stripe(3).unwrap();
    let create = |nth| cluster.create_volume(&format!("v{nth}"), PLENTY_OF_BLOCKS, policy, false);
    let mut guests = Vec::from_iter((0..2).map(|nth| (cluster.attach(&create(nth), nth), 0)));
    for _ in 0..3 {
        cluster.world.block_on(join_all(guests.iter_mut().map(async |(guest, blocks)| {
            while guest.begin_write(*blocks..*blocks + 16).await == Outcome::Done {
                *blocks += 16;
            }
        })));
        cluster.world.run_for(15 * SECOND);
    }
    guests
}

/// Until the upgrade is finished there can be no runs, and the first flushes then find the cell as full as ever.
#[test]
fn a_full_cell_takes_overwrites_before_its_upgrade_is_finished_and_afterwards() {
    check_that_none_fails(8, |&seed| {
        let shape = Shape { encode_after: 5 * SECOND, ..shape(&[8; 8], 256) };
        let cluster = Cluster::before_upgrade(seed, shape);
        let guests = if seed % 2 == 0 { fill_with_stripes(&cluster) } else { fill(&cluster, 2, 3) };
        let status = cluster.status();
        let stored_bytes = guests.iter().map(|(_, blocks)| u64::from(*blocks) * 4096).sum::<u64>();
        assert!(status.free_bytes["3"] < stored_bytes / 20, "the cell is not full");
        assert!(!an_overwrite_fails(&cluster, &guests, 3000), "seed {seed} fails before the upgrade");
        assert!(cluster.status().counters.cleaned_bytes > 0);
        cluster.finish_upgrade();
        let fails = an_overwrite_fails(&cluster, &guests, 1500);
        guests.iter().for_each(|(guest, blocks)| guest.verify(0..*blocks));
        fails
    });
}

/// The extents are so large that a round opens its output before it has read all its victims.
#[test]
fn cleaning_does_not_open_extents_for_ever_for_a_victim_in_which_only_pages_are_live() {
    check_that_none_fails(8, |&seed| {
        let cluster = Cluster::new(seed, shape(&[96; 4], 4096));
        let guests = fill(&cluster, 1, 3);
        cluster.world.run_for(15 * SECOND);
        let has_failed = an_overwrite_fails(&cluster, &guests, 7500);
        cluster.world.run_for(15 * SECOND);
        let before = cluster.status().counters.extents_opened;
        cluster.world.run_for(5 * SECOND);
        let opened = cluster.status().counters.extents_opened - before;
        assert!(opened < 100, "seed {seed}: an idle volume has opened {opened} extents");
        has_failed
    });
}

fn first_failure_of_trims_after_two_losses() -> Option<Option<Result<(), ClientError>>> {
    let cluster = Cluster::new(1, shape(&TWO_LARGE_NODES, 32));
    let (_, blocks) = fill(&cluster, 1, 3).remove(0);
    (0..2).for_each(|node| cluster.destroy(node));
    cluster.world.run_for(60 * SECOND);
    assert!(cluster.status().degraded_bytes > 0);

    let client = plain_client(&cluster, 0, "v0");
    let mut answers =
        (0..u64::from(blocks)).step_by(2).map(|block| outcome_of(&cluster, client.trim(block * 4096, 4096)));
    answers.find(|answer| *answer != Some(Ok(())))
}

#[test]
fn trims_are_answered_when_the_repair_of_two_nodes_has_taken_all_the_room() {
    let first_failure = first_failure_of_trims_after_two_losses();
    assert!(
        matches!(first_failure, None | Some(Some(Err(ClientError::Failed { errno: Errno::NoSpace, .. })))),
        "a trim had no answer: {first_failure:?}"
    );
}

#[test]
fn trims_go_on_when_the_repair_of_two_nodes_has_taken_all_the_room() {
    assert_eq!(first_failure_of_trims_after_two_losses(), None, "a trim was refused");
}

/// Every other block is trimmed, so that only cleaning can free anything.
#[test]
fn trims_make_the_room_that_the_repair_of_two_nodes_lacks() {
    let shapes: [&[u64]; 3] = [&TWO_LARGE_NODES, &[40; 5], &[72, 36, 18, 18, 18, 12, 12]];
    for (seed, sizes) in (0..).zip(shapes) {
        let cluster = Cluster::new(seed, shape(sizes, 32));
        let guests = fill(&cluster, 3, 3);
        (0..2).for_each(|node| cluster.destroy(node));
        cluster.world.run_for(60 * SECOND);
        assert!(cluster.status().degraded_bytes > 0);

        check_takes_every_other_trim(&cluster, &guests);
        cluster.world.run_for(60 * SECOND);
        assert_eq!(cluster.status().degraded_bytes, 0, "on {sizes:?}");
        guests.iter().for_each(|(guest, blocks)| guest.verify(0..*blocks));
    }
}

/// Each guest trims every other block.
fn check_takes_every_other_trim(cluster: &Cluster, guests: &[(Guest<'_>, u32)]) {
    let trim = async |(guest, blocks): &(Guest<'_>, u32)| {
        for block in (0..*blocks).step_by(2) {
            let outcome = guest.begin_trim(block..block + 1).await;
            assert_eq!(outcome, Outcome::Done, "the trim of block {block}");
        }
    };
    cluster.world.block_on(join_all(guests.iter().map(trim)));
}

/// The second node is only suspect when the pieces of the first are given their places.
#[test]
fn trims_go_on_when_two_nodes_are_lost_a_moment_apart() {
    for (seed, gap_ms) in (0..).zip([200, 1000, 2000, 3000, 4500, 7000]) {
        let cluster = Cluster::new(seed, shape(&[48, 48, 24, 24, 24, 24], 32));
        let guests = fill(&cluster, 3, 3);
        cluster.world.run_for(15 * SECOND);
        cluster.destroy(0);
        cluster.world.run_for(Duration::from_millis(gap_ms));
        cluster.destroy(1);
        cluster.world.run_for(60 * SECOND);
        check_takes_every_other_trim(&cluster, &guests);
    }
}

#[test]
fn trims_go_on_when_a_node_is_lost_while_another_is_away_for_maintenance() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, shape(&TWO_LARGE_NODES, 32));
        let guests = fill(&cluster, 3, 3);
        cluster.world.run_for(15 * SECOND);
        cluster.ask(&MaintainNode { name: Node(1).to_string(), period: 86_400 * SECOND }).unwrap();
        cluster.process(Node(1)).crash();
        cluster.destroy(0);
        cluster.world.run_for(60 * SECOND);
        if seed % 2 == 0 {
            cluster.ensure_running(Node(1));
            cluster.world.run_for(10 * SECOND);
            cluster.ask(&ResumeNode { name: Node(1).to_string() }).unwrap();
            cluster.world.run_for(20 * SECOND);
            assert_eq!(cluster.status().degraded_bytes, 0);
        }
        check_takes_every_other_trim(&cluster, &guests);
    }
}

#[test]
fn trims_go_on_when_a_node_is_lost_while_another_is_back_from_maintenance_and_not_yet_resumed() {
    check_trims_before_resuming(&shape(&[16, 16, 8, 8, 8, 8], 32));
}

#[test]
fn a_larger_full_cell_is_repaired_and_takes_trims_before_its_node_is_resumed() {
    check_trims_before_resuming(&shape(&TWO_LARGE_NODES, 32));
}

#[test]
fn a_full_cell_of_runs_is_repaired_and_takes_trims_before_its_node_is_resumed() {
    check_trims_before_resuming(&Shape { encode_after: 5 * SECOND, ..shape(&TWO_LARGE_NODES, 32) });
}

fn check_trims_before_resuming(shape: &Shape) {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, shape.clone());
        let guests = fill(&cluster, 3, 3);
        cluster.world.run_for(15 * SECOND);
        cluster.ask(&MaintainNode { name: Node(1).to_string(), period: 86_400 * SECOND }).unwrap();
        cluster.process(Node(1)).crash();
        cluster.destroy(0);
        cluster.world.run_for(60 * SECOND);
        cluster.ensure_running(Node(1));
        cluster.world.run_for(30 * SECOND);
        assert_eq!(cluster.status().degraded_bytes, 0, "repair has not ended");
        check_takes_every_other_trim(&cluster, &guests);
    }
}

/// Cleaning gives room back on the node in maintenance, so it must put some of its output there too.
#[test]
fn trims_after_a_loss_during_maintenance_do_not_stop_once_they_have_made_the_cleaner_work() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, shape(&[48, 48, 24, 24, 24, 24], 32));
        let guests = fill(&cluster, 1, 2);
        cluster.world.run_for(15 * SECOND);
        cluster.ask(&MaintainNode { name: Node(1).to_string(), period: 86_400 * SECOND }).unwrap();
        cluster.process(Node(1)).crash();
        cluster.destroy(0);
        cluster.world.run_for(8 * SECOND);
        cluster.ensure_running(Node(1));
        cluster.world.run_for(30 * SECOND);
        let (guest, blocks) = &guests[0];
        for first in [0, 2, 4] {
            for block in (first..*blocks).step_by(6) {
                let outcome = cluster.world.block_on(guest.begin_trim(block..block + 1));
                assert_eq!(outcome, Outcome::Done, "the trim of block {block}");
            }
            cluster.world.run_for(10 * SECOND);
        }
    }
}

/// Fills a cell with blocks at random multiples of `stride_bytes`, and then overwrites them.
fn check_takes_overwrites_of_blocks_at(stride_bytes: u64, start: fn(u64, Shape) -> Cluster) {
    const PLACES: u64 = 131_072;
    const AT_ONCE: usize = 32;
    let cluster = start(1, shape(&[96; 6], 256));
    cluster.create_volume("thin", 1, Policy::with_usual_stripe(2).unwrap(), false);
    let grow =
        GrowVolume { name: "thin".into(), size_bytes: PLACES * stride_bytes, seen: Default::default() };
    cluster.ask(&grow).unwrap();
    let (client, mut rng) = (plain_client(&cluster, 0, "thin"), cluster.world.host().rng());
    let are_taken = |places: &[u64], within| {
        let writes = places.iter().map(|place| client.write(place * stride_bytes, weir_sim::noise(4096)));
        let answers = cluster.world.try_block_on(within, join_all(writes));
        answers.is_some_and(|answers| answers.iter().all(Result::is_ok))
    };
    let mut places = Vec::from_iter(0..PLACES);
    places.shuffle(&mut rng);
    let written =
        places.chunks(AT_ONCE).take_while(|places| are_taken(places, 75 * SECOND)).count() * AT_ONCE;
    assert!((places.len() / 4..places.len()).contains(&written), "the cell took {written} blocks");
    for _ in 0..60 {
        let chosen = Vec::from_iter(places[..written].choose_multiple(&mut rng, AT_ONCE).copied());
        assert!(are_taken(&chosen, 15 * SECOND), "an overwrite was refused or had no answer");
    }
}

#[test]
fn a_full_cell_takes_overwrites_of_a_volume_that_was_written_at_random() {
    check_takes_overwrites_of_blocks_at(4096, Cluster::new);
}

#[test]
fn a_full_cell_takes_overwrites_of_a_volume_that_has_one_block_in_each_leaf() {
    check_takes_overwrites_of_blocks_at(16 << 20, Cluster::new);
}

#[test]
fn a_full_cell_takes_overwrites_of_such_a_volume_before_the_finish_of_an_upgrade() {
    check_takes_overwrites_of_blocks_at(16 << 20, Cluster::before_upgrade);
}

fn assert_trims_are_refused_only_during(fault: impl Fn(&Cluster)) {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let disk = cluster.create_volume("disk", 64, copies(3), false);
    cluster.attach(&disk, 0).write(0..64);
    fault(&cluster);
    cluster.world.run_for(120 * SECOND);
    let trim = || {
        let client = plain_client(&cluster, 0, "disk");
        cluster.wait("a trim", client.trim(0, 64 * 4096))
    };
    assert!(matches!(trim(), Err(ClientError::Failed { errno: Errno::NoSpace, .. })));
    let warnings = cluster.status().warnings;
    assert!(warnings.iter().any(|warning| warning.code == WarningCode::AllWritesRefused), "{warnings:?}");

    (0..4).flat_map(|node| cluster.drives_of(node, "")).for_each(|it| it.refuse_writes_to(0..0));
    cluster.heal();
    cluster.settle();
    cluster.read_back(&disk, 0);
    assert_eq!(trim(), Ok(()));
}

/// The record of a trim needs all its copies, like any write.
#[test]
fn a_trim_is_refused_while_there_are_fewer_failure_domains_than_copies() {
    assert_trims_are_refused_only_during(|cluster| {
        (0..2).for_each(|node| cluster.process(Node(node)).crash())
    });
}

#[test]
fn a_trim_is_refused_while_no_disk_takes_writes() {
    assert_trims_are_refused_only_during(|cluster| {
        (0..4).flat_map(|node| cluster.drives_of(node, "")).for_each(|it| it.refuse_writes_to(0..u64::MAX))
    });
}

#[test]
fn a_trim_that_has_nodes_for_its_copies_is_refused_while_too_few_can_record_its_extent() {
    let cluster = Cluster::new(1, Shape::roomy(10));
    cluster.create_volume("other", 64, copies(3), false);
    let disk = cluster.create_volume("disk", 64, copies(2), false);
    cluster.attach(&disk, 0).write(0..64);
    let client = plain_client(&cluster, 0, "disk");
    let trim = |block: u64| cluster.wait("a trim", client.trim(block * 4096, 4096));
    trim(0).unwrap();
    let drives = Vec::from_iter((0..8).flat_map(|node| cluster.drives_of(node, "")));
    drives.iter().for_each(|it| it.refuse_writes_to(0..u64::MAX));
    cluster.world.run_for(120 * SECOND);
    assert!(matches!(trim(1), Err(ClientError::Failed { errno: Errno::NoSpace, .. })));
    assert!(cluster.status().warns(WarningCode::ChangesUnsaved));

    drives.iter().for_each(|it| it.refuse_writes_to(0..0));
    cluster.heal();
    cluster.settle();
    assert_eq!(trim(1), Ok(()));
}

/// No more stripes are written, and copies of what is left in one take more room until half of it is dead.
#[test]
fn trims_of_stripes_do_not_fill_a_cell_that_has_no_domain_to_spare_for_them() {
    let cluster = Cluster::new(1, Shape { encode_after: SECOND, ..shape(&[8; 7], 64) });
    let disk = cluster.create_volume("disk", PLENTY_OF_BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    let guest = cluster.attach(&disk, 0);
    let blocks = guest.fill(PLENTY_OF_BLOCKS) / 4 * 4;
    cluster.world.run_for(20 * SECOND);
    cluster.destroy(0);
    cluster.world.run_for(60 * SECOND);
    let used_bytes = || {
        let nodes = cluster.status().nodes.into_iter();
        nodes.filter(|node| node.state == NodeState::Up).map(|node| node.used_bytes).sum::<u64>()
    };
    let full_bytes = used_bytes();

    for quarter in 0..3 {
        for block in (quarter..blocks).step_by(4) {
            assert_eq!(outcome_of(&cluster, guest.begin_trim(block..block + 1)), Some(Outcome::Done));
        }
        cluster.world.run_for(30 * SECOND);
        assert!(used_bytes() < full_bytes + full_bytes / 50, "trims took room");
    }
    assert!(used_bytes() < full_bytes / 4 * 3, "trims gave no room back");
    guest.verify(0..blocks);
}

/// On these nodes 4+2 holds more than 3 copies do, but 4+1 holds no more than 2 copies.
#[test]
fn a_policy_whose_stripes_are_useless_does_not_stop_the_cleaning_of_another_s() {
    let cluster = Cluster::new(1, Shape { encode_after: SECOND, ..shape(&[53, 53, 8, 8, 8, 8, 8, 8], 64) });
    let create = |name, copies| {
        cluster.create_volume(name, PLENTY_OF_BLOCKS, Policy::with_usual_stripe(copies).unwrap(), false)
    };
    let guest = cluster.attach(&create("disk", 3), 0);
    create("empty", 2);
    let blocks = guest.fill(PLENTY_OF_BLOCKS);
    cluster.world.run_for(20 * SECOND);
    assert!(!an_overwrite_fails(&cluster, &[(guest, blocks)], blocks / 3));
}

#[test]
fn no_bound_is_stated_that_two_losses_leave_a_full_cell_no_room_to_keep() {
    let cluster = Cluster::new(1, shape(&TWO_LARGE_NODES, 32));
    fill(&cluster, 1, 3);
    cluster.world.run_for(15 * SECOND);
    (0..2).for_each(|node| cluster.process(Node(node)).lose_power());
    cluster.wait_until("both to be missed", || {
        cluster.status().nodes.iter().filter(|node| node.state != NodeState::Up).count() == 2
    });
    let status = cluster.status();
    if status.no_bound_reason.is_none() {
        cluster.world.run_for(Duration::from_secs(status.redundancy_bound_seconds));
        assert_eq!(cluster.status().degraded_bytes, 0, "the bound was not kept");
    }
}

fn create(cluster: &Cluster, name: &str, blocks: u32) -> Rc<Volume> {
    cluster.create_volume(name, blocks, copies(3), false)
}

/// Returns None if the request is never answered.
fn outcome_of<T>(cluster: &Cluster, request: impl Future<Output = T>) -> Option<T> {
    cluster.world.try_block_on(FOR_EVER, request)
}

#[test]
fn a_cell_that_fills_while_a_node_is_in_maintenance_refuses_new_blocks_and_takes_overwrites() {
    const BLOCKS: u32 = 4096;
    let shape = Shape { throttle: false, rebuild_after: 600 * SECOND, ..Shape::of_mebibytes(&[32; 6]) };
    let cluster = Cluster::new(1, shape);
    let disk = create(&cluster, "disk", BLOCKS);
    let guest = cluster.attach(&disk, 0);
    guest.write(0..BLOCKS);
    let monday = cluster.snapshot(&disk, "monday");
    (0..BLOCKS).step_by(4).for_each(|first| guest.write(first..first + 3));
    cluster.snapshot(&disk, "tuesday");
    let neighbour = cluster.attach(&create(&cluster, "neighbour", 16), 0);
    neighbour.write(0..16);
    cluster.world.run_for(20 * SECOND);

    cluster.ask(&MaintainNode { name: "n0".into(), period: 3600 * SECOND }).unwrap();
    cluster.process(Node(0)).crash();
    cluster.world.run_for(5 * SECOND);
    cluster.delete_snapshot(&monday);
    cluster.world.run_for(20 * SECOND);

    let filler = cluster.attach(&create(&cluster, "filler", PLENTY_OF_BLOCKS), 1);
    let mut writes = (0..PLENTY_OF_BLOCKS)
        .step_by(16)
        .map(|first| outcome_of(&cluster, filler.begin_write(first..first + 16)));
    let new_block = writes.find(|&outcome| outcome != Some(Outcome::Done)).unwrap();
    let overwrite = outcome_of(&cluster, neighbour.begin_write(0..1));
    assert_eq!(
        (new_block, overwrite),
        (Some(Outcome::NoSpace), Some(Outcome::Done)),
        "a new block, and another volume's overwrite\n{:?}",
        cluster.status().warnings
    );
}

/// Writes another volume until new blocks are refused, and returns its guest.
fn fill_with_another_volume(cluster: &Cluster) -> Guest<'_> {
    let guest = cluster.attach(&create(cluster, "filler", PLENTY_OF_BLOCKS), 1);
    let mut taken = guest.fill(PLENTY_OF_BLOCKS);
    for _ in 0..3 {
        cluster.world.run_for(20 * SECOND);
        while guest.try_write(taken..taken + 4) == Outcome::Done {
            taken += 4;
        }
    }
    guest.write(0..16);
    guest
}

#[test]
fn trims_of_parts_of_shared_blocks_do_not_stop_a_full_cell_for_good() {
    const BLOCKS: u32 = 2048;
    let cluster = Cluster::new(1, shape(&[32; 5], 32));
    let disk = create(&cluster, "disk", BLOCKS);
    cluster.attach(&disk, 0).write(0..BLOCKS);
    let snapshot = cluster.snapshot(&disk, "nightly");
    let neighbour = fill_with_another_volume(&cluster);

    // The client checks nothing, since a server may answer these requests with an error or make them wait.
    let client = plain_client(&cluster, 0, "disk");
    for block in (0..u64::from(BLOCKS)).step_by(2) {
        let answer = cluster.world.try_block_on(120 * SECOND, client.trim(block * 4096, 512));
        if answer != Some(Ok(())) {
            break;
        }
    }
    drop(client);
    cluster.world.run_for(60 * SECOND);
    let overwrite = outcome_of(&cluster, neighbour.begin_write(0..1));

    cluster.delete_snapshot(&snapshot);
    cluster.world.run_for(120 * SECOND);
    let later_overwrite = outcome_of(&cluster, neighbour.begin_write(1..2));
    let trim = outcome_of(&cluster, neighbour.begin_trim(16..1024));
    assert_eq!(
        [overwrite, later_overwrite, trim],
        [Some(Outcome::Done); 3],
        "another volume's overwrite, and its overwrite and its trim once the snapshot has been deleted\n{:?}",
        cluster.status().warnings
    );
}

/// Such a trim is a first overwrite, which takes a new block.
#[test]
fn a_full_cell_refuses_a_trim_of_a_part_of_a_block_until_no_snapshot_holds_that() {
    const BLOCKS: u32 = 2048;
    let cluster = Cluster::new(1, shape(&[32; 5], 32));
    let disk = create(&cluster, "disk", BLOCKS);
    cluster.attach(&disk, 0).write(0..BLOCKS);
    let snapshot = cluster.snapshot(&disk, "nightly");
    fill_with_another_volume(&cluster);

    let client = plain_client(&cluster, 0, "disk");
    let trim =
        |block: u32| cluster.world.try_block_on(200 * SECOND, client.trim(u64::from(block) * 4096, 512));
    let (block, answer) =
        (0..BLOCKS).map(|block| (block, trim(block))).find(|(_, it)| *it != Some(Ok(()))).unwrap();
    assert!(matches!(answer, Some(Err(ClientError::Failed { errno: Errno::NoSpace, .. }))), "{answer:?}");
    let warnings = cluster.status().warnings;
    assert!(warnings.iter().any(|warning| warning.message.contains("refused")), "{warnings:?}");
    cluster.verify_snapshot(&snapshot, 0);

    cluster.delete_snapshot(&snapshot);
    cluster.world.run_for(120 * SECOND);
    assert_eq!(trim(block), Some(Ok(())));
}

const TEMPLATE_BLOCKS: u32 = 2048;

/// Returns a snapshot whose leaves are as large as they can be.
fn scattered_snapshot(cluster: &Cluster) -> Rc<Snapshot> {
    let template = create(cluster, "template", TEMPLATE_BLOCKS);
    let guest = cluster.attach(&template, 0);
    (0..TEMPLATE_BLOCKS)
        .map(|turn| turn * 997 % TEMPLATE_BLOCKS)
        .for_each(|block| guest.write(block..block + 1));
    cluster.snapshot(&template, "base")
}

/// Trims every `step`th block in each of the volumes in turn.
fn check_takes_trims(cluster: &Cluster, volumes: &[String], step: usize) {
    for volume in volumes {
        let client = plain_client(cluster, 0, volume);
        for block in (0..u64::from(TEMPLATE_BLOCKS)).step_by(step) {
            let answer = outcome_of(cluster, client.trim(block * 4096, 4096));
            assert_eq!(answer, Some(Ok(())), "a trim was refused in {volume}");
        }
    }
}

fn clone_many(cluster: &Cluster, snapshot: &Rc<Snapshot>, most: usize) -> Vec<String> {
    let clones = (0..most).map_while(|nth| cluster.try_clone_snapshot(snapshot, &format!("c{nth}")).ok());
    clones.map(|clone| clone.name.clone()).collect()
}

#[test]
fn a_full_cell_takes_every_trim_of_whole_blocks_that_a_snapshot_holds() {
    let cluster = Cluster::new(1, shape(&[32; 5], 32));
    let clones = clone_many(&cluster, &scattered_snapshot(&cluster), 100);
    assert_eq!(clones.len(), 100);
    let neighbour = fill_with_another_volume(&cluster);
    check_takes_trims(&cluster, &clones, 97);
    check_takes_trims(&cluster, &["template".into()], 1);
    neighbour.write(0..16);
    cluster.check_headroom();
}

/// Trims blocks in all the volumes at once. Returns the number of those in which one was refused.
fn trim_all_at_once(cluster: &Cluster, volumes: &[String]) -> usize {
    let clients = Vec::from_iter(volumes.iter().map(|volume| plain_client(cluster, 0, volume)));
    let is_refused = async |client: &Client| {
        let blocks = (0..u64::from(TEMPLATE_BLOCKS)).step_by(97);
        let answers = join_all(blocks.map(|block| client.trim(block * 4096, 4096))).await;
        answers.iter().any(Result::is_err)
    };
    let answers = outcome_of(cluster, join_all(clients.iter().map(is_refused)));
    answers.expect("a trim had no answer").into_iter().filter(|&is_refused| is_refused).count()
}

#[test]
fn a_full_cell_takes_trims_of_a_snapshot_s_blocks_in_all_clones_at_once() {
    let cluster = Cluster::new(1, shape(&[32; 5], 32));
    let clones = clone_many(&cluster, &scattered_snapshot(&cluster), 100);
    let neighbour = fill_with_another_volume(&cluster);
    assert_eq!(trim_all_at_once(&cluster, &clones), 0);
    check_takes_trims(&cluster, &clones, 89);
    neighbour.write(0..16);
}

#[test]
fn a_full_cell_takes_trims_of_a_snapshot_s_blocks_in_clones_that_were_kept_as_deleted_while_it_filled() {
    let cluster = Cluster::new(1, Shape { keep_deleted: 86_400 * SECOND, ..shape(&[32; 5], 32) });
    let snapshot = scattered_snapshot(&cluster);
    let clones = Vec::from_iter((0..100).map(|nth| cluster.clone_snapshot(&snapshot, &format!("c{nth}"))));
    let ids = Vec::from_iter(clones.iter().map(|clone| cluster.report_on(clone).info.id));
    clones.iter().for_each(|clone| cluster.delete_volume(clone));
    let neighbour = fill_with_another_volume(&cluster);

    let names = Vec::from_iter(clones.iter().map(|clone| clone.name.clone()));
    for (volume, name) in ids.into_iter().zip(names.clone()) {
        cluster.ask_front(&UndeleteVolume { request: cluster.world.host().random(), volume, name }).unwrap();
    }
    check_takes_trims(&cluster, &names, 97);
    neighbour.write(0..16);
}

#[test]
fn a_full_cell_takes_trims_of_the_blocks_that_a_rollback_has_shared_anew() {
    let cluster = Cluster::new(1, shape(&[32; 5], 32));
    let base = scattered_snapshot(&cluster);
    let emptied = |name: &String| {
        let snapshot = cluster.snapshot(&cluster.clone_snapshot(&base, name), "before");
        let client = plain_client(&cluster, 0, name);
        cluster.wait("a trim", client.trim(0, TEMPLATE_BLOCKS * 4096)).unwrap();
        // This takes a checkpoint, from which the controller learns that the clone shares nothing.
        cluster.snapshot(&snapshot.volume, "after");
        snapshot
    };
    let clones = Vec::from_iter((0..100).map(|nth| format!("c{nth}")));
    let snapshots = Vec::from_iter(clones.iter().map(emptied));
    let neighbour = fill_with_another_volume(&cluster);
    snapshots.iter().for_each(|snapshot| cluster.roll_back_to(snapshot));

    assert_eq!(trim_all_at_once(&cluster, &clones), 0);
    check_takes_trims(&cluster, &clones, 89);
    assert!(!an_overwrite_fails(&cluster, &[(neighbour, 1000)], 1000));
    cluster.check_headroom();
}

#[test]
fn trims_of_shared_blocks_whose_room_has_been_lost_leave_a_full_cell_its_overwrites() {
    // With runs the trims take less, so it takes a greater loss to leave them short.
    for (start, least) in [(Cluster::before_upgrade as fn(_, _) -> _, 36), (Cluster::new, 42)] {
        for is_at_once in [false, true] {
            let is_short = |mebibytes| refused_trims_after_a_loss(start, mebibytes, is_at_once) > 0;
            assert!((least..least + 4).any(is_short), "the cell was not short of room");
        }
    }
}

fn refused_trims_after_a_loss(start: fn(u64, Shape) -> Cluster, mebibytes: u64, is_at_once: bool) -> usize {
    let cluster = start(1, shape(&[mebibytes; 6], 32));
    let clones = clone_many(&cluster, &scattered_snapshot(&cluster), 100);
    let neighbour = fill_with_another_volume(&cluster);
    cluster.destroy(0);
    cluster.world.run_for(60 * SECOND);

    let groups = clones.chunks(if is_at_once { clones.len() } else { 1 });
    let refused = groups.map(|group| trim_all_at_once(&cluster, group)).sum();
    cluster.world.run_for(60 * SECOND);
    assert!(!an_overwrite_fails(&cluster, &[(neighbour, 1000)], 1000));
    cluster.check_headroom();
    refused
}

#[test]
fn no_drain_is_accepted_that_would_take_the_room_for_those_trims() {
    const STEP: u32 = 128;
    let cluster = Cluster::new(1, shape(&[32; 6], 32));
    let clones = clone_many(&cluster, &scattered_snapshot(&cluster), 100);
    let filler = cluster.attach(&create(&cluster, "filler", PLENTY_OF_BLOCKS), 1);
    let mut blocks = filler.fill(PLENTY_OF_BLOCKS);
    while !cluster.drain(5) {
        cluster.wait("a trim", filler.begin_trim(blocks - STEP..blocks));
        blocks -= STEP;
        cluster.world.run_for(10 * SECOND);
    }
    cluster.wait_until_empty(5);
    check_takes_trims(&cluster, &clones, 97);
}

#[test]
fn no_more_snapshots_are_taken_than_can_be_trimmed() {
    // How much spare room a full cell has depends on its indexes.
    assert!([800, 700, 600].into_iter().any(refuses_snapshots_after_trimming), "none was refused");
}

/// Returns false if a trim of so many blocks has left room for the snapshots of all volumes.
fn refuses_snapshots_after_trimming(blocks: u32) -> bool {
    let cluster = Cluster::new(1, shape(&[32; 5], 32));
    let volumes = Vec::from_iter((0..64).map(|nth| create(&cluster, &format!("v{nth}"), 32)));
    volumes.iter().for_each(|volume| cluster.attach(volume, 0).write(0..32));
    let neighbour = fill_with_another_volume(&cluster);
    cluster.wait("a trim", neighbour.begin_trim(16..16 + blocks));
    cluster.world.run_for(30 * SECOND);

    let Err(refusal) = cluster.wait("a snapshot", cluster.begin_snapshot(&volumes, "all")) else {
        volumes.iter().for_each(|volume| cluster.attach(volume, 0).trim(0..1));
        return false;
    };
    assert!(refusal.message.contains("room for the block maps"), "{refusal:?}");
    cluster.world.run_for(30 * SECOND);
    cluster.snapshot_together(&volumes[..2], "few");
    true
}

/// One command is granted the most, since the cell cannot find itself full halfway through it.
#[test]
fn no_more_clones_are_made_at_once_than_can_be_trimmed() {
    let cluster = Cluster::new(1, shape(&[12; 5], 32));
    scattered_snapshot(&cluster);
    let try_clones = |count: u64| {
        let names = Vec::from_iter((0..count).map(|nth| format!("c{nth}")));
        let (snapshot, seen) = ("template@base".into(), Default::default());
        let call = CloneSnapshot {
            request: count,
            snapshot,
            names,
            shared: false,
            tenant: None,
            seen,
            are_idle: Default::default(),
        };
        cluster.ask(&call).ok().map(|_| call.names)
    };
    let clones = (1..=300).rev().find_map(try_clones).unwrap();
    assert!((20..300).contains(&clones.len()), "{} clones were made", clones.len());
    check_takes_trims(&cluster, &clones, 97);
    cluster.check_headroom();
}

#[test]
fn clones_are_made_one_by_one_until_the_cell_is_full_and_all_can_be_trimmed() {
    let cluster = Cluster::new(1, shape(&[12; 5], 32));
    let clones = clone_many(&cluster, &scattered_snapshot(&cluster), 300);
    assert!((1..300).contains(&clones.len()), "{} clones were made", clones.len());
    assert_eq!(cluster.status().free_bytes["3"], 0, "a clone was refused too soon");
    check_takes_trims(&cluster, &clones, 97);
    cluster.check_headroom();
}

#[test]
fn a_full_cell_takes_trims_of_shared_blocks_after_a_loss() {
    let cluster = Cluster::new(1, shape(&[32; 5], 32));
    let clones = clone_many(&cluster, &scattered_snapshot(&cluster), 10);
    fill_with_another_volume(&cluster);
    cluster.destroy(0);
    cluster.world.run_for(60 * SECOND);
    check_takes_trims(&cluster, &clones, 7);
}

/// The loss leaves the headroom whole, and beside it only what overwrites need. A trim of a shared block frees nothing.
#[test]
fn trims_of_shared_blocks_give_way_to_overwrites_and_other_trims_when_a_loss_has_taken_their_room() {
    // How much spare room a full cell has depends on its indexes, so this takes the least loss that leaves none.
    assert!((24..32).any(|halves| shared_trims_give_way_after_losing(halves << 19)), "no trim was refused");
}

/// Returns false if the loss has left room for all of them.
fn shared_trims_give_way_after_losing(lost_bytes: u64) -> bool {
    let mut shape = shape(&[32; 6], 32);
    shape.capacities[0] = lost_bytes;
    let cluster = Cluster::new(1, shape);
    let clones = clone_many(&cluster, &scattered_snapshot(&cluster), 3);
    let neighbour = fill_with_another_volume(&cluster);
    cluster.destroy(0);
    cluster.world.run_for(60 * SECOND);
    let refusal_in = |clone: &String| {
        let client = plain_client(&cluster, 0, clone);
        let trim = |block: u32| outcome_of(&cluster, client.trim(u64::from(block) * 4096, 4096));
        (0..TEMPLATE_BLOCKS).map(trim).find(|answer| *answer != Some(Ok(())))
    };
    let Some(refusal) = clones.iter().find_map(refusal_in) else { return false };
    assert!(matches!(refusal, Some(Err(ClientError::Failed { errno: Errno::NoSpace, .. }))), "{refusal:?}");

    neighbour.write(0..16);
    neighbour.trim(16..4000);
    neighbour.verify(0..4100);
    cluster.check_headroom();
    cluster.world.run_for(60 * SECOND);
    check_takes_trims(&cluster, &clones, 7);
    true
}

#[test]
fn trims_of_whole_blocks_in_many_clones_leave_a_full_cell_its_overwrites() {
    const BLOCKS: u32 = 2048;
    let cluster = Cluster::new(1, shape(&[32; 5], 32));
    let template = create(&cluster, "template", BLOCKS);
    let guest = cluster.attach(&template, 0);
    (0..BLOCKS).map(|turn| turn * 997 % BLOCKS).for_each(|block| guest.write(block..block + 1));
    let snapshot = cluster.snapshot(&template, "base");
    let clones = Vec::from_iter((0..100).map(|nth| cluster.clone_snapshot(&snapshot, &format!("c{nth}"))));
    let neighbour = fill_with_another_volume(&cluster);

    for clone in &clones {
        let guest = cluster.attach(clone, 0);
        let is_done = |first| {
            cluster.world.try_block_on(5 * SECOND, guest.begin_trim(first..first + 1)) == Some(Outcome::Done)
        };
        (0..BLOCKS).step_by(256).all(is_done);
    }
    cluster.world.run_for(60 * SECOND);
    assert_eq!(
        outcome_of(&cluster, neighbour.begin_write(0..1)),
        Some(Outcome::Done),
        "another volume's overwrite"
    );
}

/// Writes are refused here for want of headroom, and not of room.
#[test]
fn trims_of_shared_blocks_go_on_in_a_nearly_empty_cell_that_has_lost_its_spare_node() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let disk = create(&cluster, "disk", 64);
    let guest = cluster.attach(&disk, 0);
    guest.write(0..64);
    let snapshot = cluster.snapshot(&disk, "nightly");
    cluster.destroy(0);
    cluster.world.run_for(60 * SECOND);
    assert_eq!(outcome_of(&cluster, guest.begin_trim(0..8)), Some(Outcome::Done));
    guest.verify(0..64);
    cluster.verify_snapshot(&snapshot, 0);
}

#[test]
fn trims_of_single_sectors_under_a_snapshot_leave_a_full_cell_working_for_other_volumes() {
    const SHARED_BLOCKS: u32 = 4000;
    let cluster = Cluster::new(1, Shape::of_mebibytes(&[16; 5]));
    let [trimmed, other] =
        ["trimmed", "other"].map(|name| cluster.create_volume(name, 16384, copies(2), false));
    cluster.attach(&trimmed, 0).write(0..SHARED_BLOCKS);
    cluster.snapshot(&trimmed, "backup");
    let neighbour = cluster.attach(&other, 1);
    let filled = neighbour.fill(16384);
    // The cell is full. It still takes overwrites, and has its headroom.
    neighbour.write(0..16);
    cluster.check_headroom();

    let client = plain_client(&cluster, 0, &trimmed.name);
    let is_never_answered = |&block: &u32| match cluster
        .world
        .try_block_on(200 * SECOND, client.trim(u64::from(block) * 4096, 512))
    {
        Some(Ok(()) | Err(ClientError::Failed { errno: Errno::NoSpace, .. })) => false,
        Some(Err(error)) => panic!("{error}"),
        None => true,
    };
    let stuck_at = (0..SHARED_BLOCKS).take(1000).find(is_never_answered);

    let overwrite = cluster.world.try_block_on(200 * SECOND, neighbour.begin_write(0..1));
    let trim = cluster.world.try_block_on(600 * SECOND, neighbour.begin_trim(0..filled));
    assert_eq!(
        (stuck_at, overwrite, trim),
        (None, Some(Outcome::Done), Some(Outcome::Done)),
        "the first sector's trim that hung, and the answers to another volume's overwrite and trim"
    );
    cluster.check_headroom();
}

/// Returns how many of twenty overwrites of a neighbour are taken, a minute after everything has come to rest.
fn overwrites_taken(seed: u64, asks_for_a_snapshot: bool) -> usize {
    const BLOCKS: u32 = 7000;
    let cluster = Cluster::new(seed, Shape::of_mebibytes(&[32; 5]));
    let disk = create(&cluster, "disk", BLOCKS);
    let guest = cluster.attach(&disk, 0);
    guest.write(0..BLOCKS);
    let neighbour = cluster.attach(&create(&cluster, "neighbour", PLENTY_OF_BLOCKS), 1);
    let taken = neighbour.fill(PLENTY_OF_BLOCKS);
    cluster.world.run_for(20 * SECOND);
    neighbour.write(0..16);

    // A sixth of each extent becomes garbage, and the neighbour's new blocks are admitted against it.
    cluster.wait("trims", join_all((0..BLOCKS).step_by(6).map(|block| guest.begin_trim(block..block + 1))));
    let firsts = (taken..taken + 1000).step_by(16);
    let writes = Vec::from_iter(firsts.map(|first| neighbour.begin_write(first..first + 16)));
    cluster.world.run_for(SECOND * (1 + seed as u32) / 4);
    if asks_for_a_snapshot {
        let _taken_or_refused =
            cluster.wait("a snapshot", cluster.begin_snapshot(slice::from_ref(&disk), "s"));
    }
    cluster.wait("the writes", join_all(writes));
    cluster.world.run_for(60 * SECOND);
    (0..20).filter(|nth| neighbour.try_write(16 * nth..16 * nth + 16) == Outcome::Done).count()
}

#[test]
fn a_full_cell_takes_overwrites_after_it_has_admitted_new_blocks_against_thin_garbage() {
    assert_eq!([0, 1, 2, 3, 4, 5].map(|seed| overwrites_taken(seed, false)), [20; 6]);
}

#[test]
fn a_full_cell_takes_overwrites_if_the_volume_whose_thin_garbage_it_counted_on_is_asked_for_a_snapshot() {
    for seed in 0..24 {
        assert_eq!(overwrites_taken(seed, true), 20, "overwrites that were taken in seed {seed}");
    }
}

/// The snapshot is accepted, and then waits for the other volume's gateway while the first volume makes garbage.
#[test]
fn a_full_cell_takes_overwrites_if_thin_garbage_is_made_between_the_order_for_a_snapshot_and_its_cut() {
    const BLOCKS: u32 = 7000;
    check_that_none_fails(12, |&seed| {
        let cluster = Cluster::new(seed, shape(&[32; 5], 64));
        let volumes = [create(&cluster, "disk", BLOCKS), create(&cluster, "partner", 16)];
        let (guest, partner) = (cluster.attach(&volumes[0], 0), cluster.attach(&volumes[1], 1));
        guest.write(0..BLOCKS);
        partner.write(0..16);
        let neighbour = cluster.attach(&create(&cluster, "neighbour", PLENTY_OF_BLOCKS), 0);
        let taken = neighbour.fill(PLENTY_OF_BLOCKS);
        cluster.wait("a trim", neighbour.begin_trim(taken - 200..taken));
        cluster.world.run_for(30 * SECOND);

        cluster.process(Gateway(1)).pause();
        let host = cluster.world.host();
        let overwrite = async |_| {
            let mut rng = host.rng();
            loop {
                let block = rng.random_range(0..BLOCKS);
                guest.begin_write(block..block + 1).await;
            }
        };
        let snapshot = Box::pin(cluster.begin_snapshot(&volumes, "s"));
        drop(cluster.world.block_on(select(snapshot, join_all((0..32).map(overwrite)))));
        cluster.heal();
        cluster.world.run_for(60 * SECOND);
        guest.verify(0..BLOCKS);
        an_overwrite_fails(&cluster, &[(neighbour, taken - 200)], 300)
    });
}
