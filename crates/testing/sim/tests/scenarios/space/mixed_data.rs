//! Room is counted as it lies on disk, however unequally blocks compress.

use std::time::Duration;

use rand::seq::SliceRandom;
use weir_commands::snapshots::{DeleteSnapshots, FindSnapshots};
use weir_core::Policy;
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::unequal::{Content, MixedDisk};
use weir_sim::{Cluster, Shape};
use weir_wire::WarningCode;

use super::reservations::reserve;
use crate::{SECOND, copies};

const PLENTY_OF_BLOCKS: u64 = 1 << 24;
const REST: Duration = Duration::from_secs(15);

fn shape(mebibytes: &[u64], map_cache_bytes: u64) -> Shape {
    let shape = Shape { throttle: false, encode_after: 2 * SECOND, ..Shape::of_mebibytes(mebibytes) };
    Shape { max_extent_slots: 128, map_cache_bytes, ..shape }
}

/// An owner with a small cache has no index in memory as blocks die, and a cell that is being upgraded hears less from it.
fn cells(mebibytes: &[u64]) -> impl Iterator<Item = Cluster> {
    let cases =
        [(Cluster::new as fn(_, _) -> _, 16 * MIB), (Cluster::new, 4096), (Cluster::at_last_version, 4096)];
    cases.into_iter().map(move |(start, cache_bytes)| start(1, shape(mebibytes, cache_bytes)))
}

fn striped() -> Policy {
    Policy::with_usual_stripe(3).unwrap()
}

/// Each of the `files` has 16 blocks of noise, and is followed by so many times as many of zeros.
fn image(cluster: &Cluster, policy: Policy, files: u64, times: u64) -> MixedDisk<'_> {
    let mut disk = MixedDisk::create(cluster, "image", PLENTY_OF_BLOCKS, policy);
    for nth in 0..files * (1 + times) {
        let content = if nth % (1 + times) == 0 { Content::Noise } else { Content::Zeros };
        cluster.wait_until("room", || disk.write(16 * nth, 16, content));
    }
    cluster.world.run_for(REST);
    disk
}

fn fill(cluster: &Cluster, policy: Policy) -> MixedDisk<'_> {
    let mut filler = MixedDisk::create(cluster, "filler", PLENTY_OF_BLOCKS, policy);
    while filler.fill(PLENTY_OF_BLOCKS / 2) > 0 {
        cluster.world.run_for(REST);
    }
    filler
}

#[test]
fn a_full_cell_takes_overwrites_of_noise_among_zeros() {
    for cluster in cells(&[20; 4]).skip(1) {
        let (image, filler) = (image(&cluster, copies(2), 140, 79), fill(&cluster, copies(2)));
        image.overwrite(&image.blocks_with(|it| it == Content::Noise), 16);
        filler.overwrite(&filler.blocks_with(|_| true)[..500], 16);
        assert!(!cluster.status().warns(WarningCode::CompressesWorse));
    }
}

#[test]
fn trimmed_zeros_give_no_reserved_room_away() {
    const RESERVED_BLOCKS: u32 = 2560;
    for cluster in cells(&[24; 7]) {
        let mut reserved = MixedDisk::create(&cluster, "reserved", RESERVED_BLOCKS.into(), copies(3));
        reserve(&cluster, "reserved", RESERVED_BLOCKS).unwrap();
        let (mut image, mut filler) = (image(&cluster, striped(), 600, 1), fill(&cluster, striped()));
        image.trim(&image.blocks_with(|it| it == Content::Zeros));
        for _ in 0..200 {
            filler.fill(PLENTY_OF_BLOCKS / 2);
            cluster.world.run_for(SECOND / 20);
        }
        assert_eq!(reserved.fill(RESERVED_BLOCKS.into()), u64::from(RESERVED_BLOCKS));
    }
}

#[test]
fn trims_of_noise_among_zeros_give_their_room_back() {
    for cluster in cells(&[32; 7]) {
        let mut image = image(&cluster, striped(), 150, 19);
        image.trim(&image.blocks_with(|it| it == Content::Noise));
        cluster.check_takes_only_what_it_needs(&image, striped());
    }
}

#[test]
fn a_new_owner_finds_the_garbage_that_the_last_has_left_among_zeros() {
    let cluster = Cluster::new(1, shape(&[32; 7], 4096));
    let mut image = image(&cluster, striped(), 150, 19);
    image.trim(&image.blocks_with(|it| it == Content::Noise));
    cluster.close_volumes();
    cluster.check_takes_only_what_it_needs(&image, striped());
}

#[test]
fn a_full_cell_takes_scattered_overwrites_of_zeros() {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 64, ..shape(&[12; 4], 16 * MIB) });
    let (image, filler) = (image(&cluster, copies(2), 1, 12_000), fill(&cluster, copies(2)));
    let mut blocks = image.blocks_with(|_| true);
    blocks.shuffle(&mut cluster.world.host().rng());
    image.overwrite(&blocks, 64);
    filler.overwrite(&filler.blocks_with(|_| true), 16);
}

/// Only some timings have the figures dip just as the last room is asked for.
#[test]
fn an_offer_is_kept_just_after_overwrites_of_compressed_data() {
    for (timing, overwrites) in (1..=20).flat_map(|timing| [(timing, 300), (timing, 1200)]) {
        let cluster = Cluster::new(timing, shape(&[12; 5], 16 * MIB));
        let mut image = MixedDisk::create(&cluster, "image", PLENTY_OF_BLOCKS, copies(2));
        (0..600).for_each(|nth| cluster.wait_until("room", || image.write(2 * nth, 2, Content::Text)));
        cluster.world.run_for(REST);
        let mut filler = MixedDisk::create(&cluster, "filler", PLENTY_OF_BLOCKS, copies(2));
        let offered = cluster.status().free_bytes["2"] / BLOCK_BYTES as u64;
        let mut blocks = image.blocks_with(|_| true);
        blocks.shuffle(&mut cluster.world.host().rng());
        image.overwrite(&blocks[..overwrites], 8);
        assert_eq!(filler.fill(offered), offered, "offered blocks were refused in timing {timing}");
    }
}

#[test]
fn the_summaries_of_deleted_snapshots_give_their_room_back() {
    const ROUNDS: u64 = 12;
    const PARTS: u64 = 192;
    let cluster = Cluster::new(1, Shape { max_extent_slots: 4096, ..shape(&[256; 7], MIB) });
    let mut disk = MixedDisk::create(&cluster, "disk", 8192, striped());
    disk.fill(ROUNDS * PARTS);
    for round in 0..ROUNDS {
        disk.fill(64);
        disk.overwrite_parts(&Vec::from_iter(round * PARTS..(round + 1) * PARTS), 7);
        disk.keep_a_snapshot_for(5 * SECOND);
    }
    cluster.check_takes_only_what_it_needs(&disk, striped());
}

#[test]
fn the_stale_summaries_of_a_very_sparse_volume_give_their_room_back() {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 4096, ..shape(&[512; 4], 256 * MIB) });
    let mut thin = MixedDisk::create(&cluster, "thin", 1 << 34, copies(2));
    assert!((0..40_000).all(|place| thin.write(place << 16, 1, Content::Zeros)));
    // Each rest ends in a flush that copies the summary.
    for place in 0..20 {
        assert!(thin.write((40_000 + place) << 16, 64, Content::Noise));
        cluster.world.run_for(5 * SECOND);
    }
    cluster.check_takes_only_what_it_needs(&thin, copies(2));
}

/// The heir is the volume itself or a later snapshot, which may be taken before the first has been flushed.
#[test]
fn deleting_a_snapshot_makes_as_much_room_as_the_list_said_however_its_blocks_compress() {
    let cases = [
        (Content::Noise, false, REST),
        (Content::Zeros, false, REST),
        (Content::Noise, true, REST),
        (Content::Noise, true, Duration::ZERO),
    ];
    for (gone, has_later_snapshot, rest) in cases {
        let cluster = Cluster::new(1, shape(&[32; 4], 4096));
        let mut image = MixedDisk::create(&cluster, "image", PLENTY_OF_BLOCKS, copies(2));
        for nth in 0..400 {
            assert!(image.write(16 * nth, 16, if nth % 4 == 0 { Content::Noise } else { Content::Zeros }));
        }
        cluster.world.run_for(rest);
        let find = FindSnapshots { names: vec![image.take_snapshot("first")] };
        image.trim(&image.blocks_with(|it| it == gone));
        if has_later_snapshot {
            image.take_snapshot("later");
        }
        cluster.world.run_for(REST);
        let mut filler = fill(&cluster, copies(2));
        let report = cluster.ask(&find).unwrap().remove(0);
        assert!(!report.is_being_measured);

        cluster.ask(&DeleteSnapshots { snapshots: vec![report.info.id], force: false }).unwrap();
        let before = filler.report().raw_bytes;
        cluster.world.run_for(REST);
        while filler.fill(PLENTY_OF_BLOCKS / 2) > 0 {
            cluster.world.run_for(REST);
        }
        // A fill ends within two extents of the brim.
        let (freed, said) = (filler.report().raw_bytes.saturating_sub(before), report.frees_raw_bytes);
        assert!(
            freed.abs_diff(said) < said / 10 + 2 * MIB,
            "{gone:?} has freed {freed} bytes, and not {said}"
        );
    }
}
