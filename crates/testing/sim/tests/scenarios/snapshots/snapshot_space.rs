//! What status and the list of snapshots say about space is held against what then happens.

use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::{Cluster, Outcome, Shape};
use weir_wire::ErrorCode;

use crate::{SECOND, replicated};

const BLOCK: u64 = BLOCK_BYTES as u64;

/// Returns what is in use, less the garbage, which is freed as soon as its room is wanted.
fn raw_bytes(cluster: &Cluster) -> u64 {
    cluster.world.run_for(60 * SECOND);
    let used_bytes: u64 = cluster.extents().iter().map(|it| it.piece_bytes * it.nodes.len() as u64).sum();
    let garbage_bytes = cluster.status().space["3"].garbage_bytes;
    assert!(5 * garbage_bytes <= used_bytes, "{garbage_bytes} of {used_bytes} bytes are garbage");
    used_bytes - garbage_bytes
}

fn small() -> Shape {
    Shape { max_extent_slots: 32, ..Shape::of_mebibytes(&[22, 11, 11, 11, 11]) }
}

#[test]
fn deleting_each_snapshot_in_turn_frees_what_the_list_said() {
    const BLOCKS: u32 = 1024;
    let cluster = Cluster::new(1, Shape { encode_after: 10 * SECOND, ..Shape::roomy(5) });
    let volume = replicated(&cluster, 3, BLOCKS);
    let guest = cluster.attach(&volume, 0);
    let overwrite = |step| (0..BLOCKS).step_by(step).for_each(|block| guest.write(block..block + 1));
    guest.write(0..BLOCKS);
    let first = cluster.snapshot(&volume, "first");
    overwrite(2);
    let second = cluster.snapshot(&volume, "second");
    overwrite(4);
    let last = cluster.snapshot(&volume, "last");

    for (snapshot, only_its_own) in [(&second, BLOCKS / 4), (&first, BLOCKS / 2)] {
        let (before, report) = (raw_bytes(&cluster), cluster.report_on_snapshot(snapshot));
        let beyond_blocks = report.frees_bytes.checked_sub(u64::from(only_its_own) * BLOCK);
        assert!(
            beyond_blocks.is_some_and(|pages| pages < 4 * BLOCK) && !report.is_being_measured,
            "{report:?}"
        );
        cluster.delete_snapshot(snapshot);
        let share = (before - raw_bytes(&cluster)) as f64 / report.frees_raw_bytes as f64;
        assert!((0.9..1.1).contains(&share), "deleting {} freed {share} of what was said", report.info.name);
    }
    assert!(cluster.report_on_snapshot(&last).frees_bytes < 4 * BLOCK);
    cluster.verify_snapshot(&last, 1);
}

/// Fills a cell through twenty clones in turn, and returns how many slots each has taken.
fn slots_taken_by_each_clone(seed: u64) -> u64 {
    const LEAVES: u32 = 8;
    const BLOCKS: u32 = LEAVES * 256;
    let cluster = Cluster::new(seed, Shape { max_extent_slots: 32, ..Shape::of_mebibytes(&[16; 5]) });
    let template = cluster.create_volume("template", BLOCKS, Policy::new(3, None).unwrap(), false);
    let guest = cluster.attach(&template, 0);
    (0..BLOCKS).map(|turn| turn * 997 % BLOCKS).for_each(|block| guest.write(block..block + 1));
    let snapshot = cluster.snapshot(&template, "base");
    let clones = Vec::from_iter((0..20).map(|clone| cluster.clone_snapshot(&snapshot, &format!("c{clone}"))));
    let guests = Vec::from_iter(clones.iter().map(|clone| cluster.attach(clone, 0)));
    cluster.world.run_for(60 * SECOND);

    let offered = cluster.status().free_bytes["3"];
    let blocks = (0..256).flat_map(|place| (0..LEAVES).map(move |leaf| leaf * 256 + place));
    let writes = blocks.flat_map(|block| guests.iter().map(move |guest| guest.try_write(block..block + 1)));
    let taken = writes.take_while(|outcome| *outcome == Outcome::Done).count() as u64 * BLOCK;
    let slot_in_each = BLOCK * clones.len() as u64;
    let most = (offered + UNUSED_SLOTS * slot_in_each) * 5 / 4;
    assert!((offered..most).contains(&taken), "seed {seed} took {taken} of {offered}");
    cluster.check_headroom();
    taken / slot_in_each
}

/// The offer leaves room for garbage in each clone, and these have overwritten nothing.
const UNUSED_SLOTS: u64 = 15;

#[test]
fn clones_take_all_the_space_that_was_offered_though_each_write_copies_a_leaf() {
    let taken = Vec::from_iter((1..=8).map(slots_taken_by_each_clone));
    assert!(taken.iter().all(|&slots| slots >= 50), "{taken:?}");
}

#[test]
fn on_a_full_cell_a_shared_block_cannot_be_overwritten_until_its_snapshot_is_deleted() {
    const BLOCKS: u32 = 1536;
    let cluster = Cluster::new(1, small());
    let volume = replicated(&cluster, 3, BLOCKS);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    let snapshot = cluster.snapshot(&volume, "old");
    let overwritten = guest.fill(BLOCKS);
    assert!(overwritten < BLOCKS);
    guest.write(0..overwritten);
    let refusal =
        cluster.wait("a refusal", cluster.begin_snapshot(std::slice::from_ref(&volume), "new")).err();
    assert!(refusal.is_some_and(|why| why.code == ErrorCode::NoSpace));
    cluster.verify_snapshot(&snapshot, 1);

    cluster.delete_snapshot(&snapshot);
    guest.write(0..BLOCKS);
    cluster.check_headroom();
}
