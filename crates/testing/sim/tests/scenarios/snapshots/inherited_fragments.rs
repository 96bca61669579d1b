//! Partial blocks in volumes that share blocks with a snapshot, in a full cell.

use futures::future::join_all;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::{Cluster, Outcome, Shape};

use crate::{SECOND, copies, replicated};

#[test]
fn clones_that_are_only_read_copy_no_blocks_in_a_full_cell() {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 64, ..Shape::of_mebibytes(&[24; 5]) });
    let template = replicated(&cluster, 3, 4096);
    let guest = cluster.attach(&template, 0);
    guest.write(0..64);
    cluster.wait("the writes", join_all((0..64).map(|block| guest.begin_write_part(block, 1))));
    let snapshot = cluster.snapshot(&template, "gold");
    let clones = Vec::from_iter((0..8).map(|nth| cluster.clone_snapshot(&snapshot, &format!("c{nth}"))));
    cluster.world.run_for(20 * SECOND);
    let hog = cluster.attach(&cluster.create_volume("hog", 32_768, copies(3), false), 0);
    hog.fill(32_768);
    cluster.world.run_for(20 * SECOND);

    let used_bytes = || cluster.extents().iter().map(|extent| extent.piece_bytes).sum::<u64>();
    let before = used_bytes();
    let readers = Vec::from_iter(clones.iter().map(|clone| cluster.attach(clone, 1)));
    readers.iter().for_each(|reader| reader.verify(0..64));
    cluster.world.run_for(30 * SECOND);
    assert!(used_bytes() < before + 64 * BLOCK_BYTES as u64, "{before} bytes have become {}", used_bytes());
    hog.write(0..512);
}

#[test]
fn a_sector_that_was_written_since_the_snapshot_is_rewritten_in_a_full_cell_through_any_gateway() {
    for seed in 1..=4 {
        let cluster = Cluster::new(seed, Shape { max_extent_slots: 64, ..Shape::of_mebibytes(&[12; 5]) });
        let volume = replicated(&cluster, 3, 4096);
        let hog = cluster.attach(&cluster.create_volume("hog", 32_768, copies(3), false), 0);
        let mut guest = cluster.attach(&volume, 0);
        guest.write(0..64);
        cluster.snapshot(&volume, "night");
        for at in (0..).step_by(8) {
            assert_eq!(cluster.wait("the sector", guest.begin_write_part(7, 1)), Outcome::Done);
            if hog.try_write(at..at + 8) != Outcome::Done {
                break;
            }
        }
        for gateway in [1, 0, 1] {
            for _ in 0..200 {
                assert_eq!(cluster.wait("the sector", guest.begin_write_part(7, 1)), Outcome::Done);
            }
            drop(guest);
            guest = cluster.attach(&volume, gateway);
        }
        guest.verify(0..64);
    }
}
