//! The squeezed extents of version 10 are read, repaired and scrubbed until they have been converted.

use weir_commands::snapshots::ListSnapshots;
use weir_core::compat::Gate;
use weir_core::{Policy, SlotBitmap};
use weir_sim::{Cluster, Machine, Shape, Snapshot};
use weir_wire::control::versions::{Squeeze, Squeezed};
use weir_wire::types::ExtentState;

use super::freeing::{BLOCKS, half_shared, shape, striped};
use crate::redundancy::false_slots::forge_at;
use crate::{MILLISECOND, SECOND, plain_client};

/// Does what a snapshot's owner did in release 0.3.1, or without a `twin` in 0.2.0. The log's first slots are so many
/// `blocks` in order, and all that follows them is kept.
pub fn squeeze_blocks(
    cluster: &Cluster,
    snapshot: &str,
    has_twin: bool,
    blocks: u32,
    is_live: fn(u32) -> bool,
) {
    let listed = cluster.ask(&ListSnapshots { volumes: Vec::new() }).unwrap();
    let volume = listed.iter().find(|it| it.info.name == snapshot).expect("it exists").info.id;
    let (before, mut first_block) = (cluster.status().counters.extents_squeezed, 0);
    for (extent, record) in cluster.stored_extents() {
        let ExtentState::Sealed { slots } = record.state else { continue };
        let live = (0..slots).filter(|slot| first_block + slot >= blocks || is_live(first_block + slot));
        let live = SlotBitmap::of(slots, live);
        let live = if has_twin { live.with_twin(Gate::ALWAYS) } else { live };
        if first_block < blocks {
            cluster.wait_until("a squeeze", || {
                cluster.wait("a read", plain_client(cluster, 1, snapshot).status(0, 4096)).unwrap();
                let call = Squeeze { volume, epoch: cluster.epoch_of(volume), extent, live: live.clone() };
                matches!(cluster.ask(&call), Ok(Squeezed::Settled(_)))
            });
        }
        first_block += slots;
    }
    assert!(cluster.status().counters.extents_squeezed > before);
}

/// Deletes the older of the [`half_shared`] snapshots, and squeezes what the other inherits.
fn squeeze(cluster: &Cluster, old: &Snapshot, new: &Snapshot, has_twin: bool) {
    cluster.delete_snapshot(old);
    squeeze_blocks(cluster, &new.name, has_twin, BLOCKS, |block| block % 4 >= 2);
    cluster.world.run_for(20 * SECOND);
}

#[test]
fn a_false_bitmap_is_read_around() {
    for policy in [Policy::new(2, None).unwrap(), striped()] {
        let cluster = Cluster::before_upgrade(1, Shape { checks_jobs: true, ..shape() });
        let (_volume, [old, new]) = half_shared(&cluster, policy);
        let clone = cluster.clone_snapshot(&new, "clone");
        squeeze(&cluster, &old, &new, true);
        let start_of_tag = [&[0; 64][..], &[15, 0, 0, 0]].concat();
        for liar in 0..cluster.shape.nodes() {
            forge_at(&cluster, liar, &start_of_tag, 68);
            (0..2).for_each(|gateway| cluster.restart(Machine::Gateway(gateway)));
            cluster.attach(&clone, 1).verify(0..BLOCKS);
            forge_at(&cluster, liar, &start_of_tag, 68);
        }
    }
}

#[test]
fn a_scrub_has_the_piece_with_a_false_bitmap_rebuilt() {
    let cluster = Cluster::before_upgrade(1, Shape { checks_jobs: true, ..shape() });
    let (_volume, [old, new]) = half_shared(&cluster, striped());
    let clone = cluster.clone_snapshot(&new, "clone");
    squeeze(&cluster, &old, &new, true);
    let (start_of_tag, mut found) = ([&[0; 64][..], &[15, 0, 0, 0]].concat(), 0);
    for liar in 0..cluster.shape.nodes() {
        forge_at(&cluster, liar, &start_of_tag, 68);
        cluster.scrub();
        found += cluster.status().scrub.damaged_pieces;
        cluster.settle();
        assert!(!cluster.status().warnings.iter().any(|warning| warning.message.contains("parity")));
    }
    assert!(found > 0);
    cluster.attach(&clone, 1).verify(0..BLOCKS);
}

#[test]
fn a_squeezed_stripe_is_read_from_cold_without_two_nodes_and_is_repaired_and_scrubbed() {
    let cluster = Cluster::before_upgrade(2, shape());
    let (volume, [old, new]) = half_shared(&cluster, striped());
    squeeze(&cluster, &old, &new, true);
    // The first piece has the bitmap.
    let homes = cluster.first_extent_nodes();
    homes[..2].iter().for_each(|&node| cluster.process(Machine::Node(node)).crash());
    (0..2).for_each(|gateway| cluster.restart(Machine::Gateway(gateway)));
    cluster.verify_snapshot(&new, 1);
    for &node in &homes[..2] {
        cluster.destroy(node);
        cluster.ensure_running(Machine::Node(node));
    }
    cluster.settle_and_scrub();
    homes[2..4].iter().for_each(|&node| cluster.process(Machine::Node(node)).crash());
    cluster.read_back(&volume, 0);
}

#[test]
fn all_that_version_10_has_stored_is_converted_whenever_the_power_is_cut() {
    for (seed, delay_ms) in (0..).zip([0, 300, 600, 900, 1200, 1600, 2200, 3000]) {
        let cluster = Cluster::with_old_data(seed, Shape { checks_jobs: seed % 2 == 1, ..shape() });
        let (volume, [old, new]) = half_shared(&cluster, striped());
        let clone = cluster.clone_snapshot(&new, "clone");
        squeeze(&cluster, &old, &new, false);
        for every in [1, 2] {
            let guest = cluster.attach(&volume, 0);
            (0..BLOCKS).step_by(every).for_each(|block| guest.write(block..block + 1));
        }
        cluster.wait_until("a sweep", || cluster.status().counters.cleaned_bytes > 0);

        cluster.finish_upgrade();
        cluster.world.run_for(delay_ms * MILLISECOND);
        cluster.black_out();
        cluster.heal();
        cluster.wait_until_converted();
        cluster.settle_and_scrub();
        cluster.verify_snapshot(&new, 0);
        [volume, clone].iter().for_each(|it| cluster.read_back(it, 1));
    }
}
