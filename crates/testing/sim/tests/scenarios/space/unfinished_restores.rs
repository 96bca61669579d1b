//! Until a restore of the metadata is finished, the pieces from before it are kept, and rewriting them frees nothing.

use weir_core::Policy;
use weir_sim::unequal::MixedDisk;
use weir_sim::{Cluster, Shape};

use crate::SECOND;
use crate::metadata::restores::{accept_loss, restore_after};

fn shape() -> Shape {
    Shape { throttle: false, encode_after: SECOND, max_extent_slots: 256, ..Shape::of_mebibytes(&[48; 8]) }
}

fn restored_disk(cluster: &Cluster) -> MixedDisk<'_> {
    let mut disk = MixedDisk::create(cluster, "disk", 1 << 16, Policy::with_usual_stripe(3).unwrap());
    assert_eq!(disk.fill(12_000), 12_000);
    cluster.world.run_for(30 * SECOND);
    cluster.close_volumes();
    restore_after(cluster, SECOND, true);
    cluster.world.run_for(15 * SECOND);
    if cluster.status().warnings.iter().any(|it| it.message.contains("accept-loss")) {
        accept_loss(cluster);
    }
    disk
}

fn check_keeps_its_offer(cluster: &Cluster, change: impl FnOnce()) {
    let offered_bytes = cluster.status().free_bytes["3"];
    change();
    cluster.world.run_for(120 * SECOND);
    assert!(cluster.status().free_bytes["3"] > offered_bytes / 10 * 9, "rewrites have taken offered room");
}

#[test]
fn old_data_is_not_converted_into_the_room_that_is_on_offer() {
    let cluster = Cluster::before_upgrade(1, shape());
    restored_disk(&cluster);
    check_keeps_its_offer(&cluster, || cluster.finish_upgrade());
}

#[test]
fn merges_take_no_room_that_is_on_offer() {
    let cluster = Cluster::new(1, shape());
    let mut disk = restored_disk(&cluster);
    disk.connect_again();
    check_keeps_its_offer(&cluster, || disk.trim(&Vec::from_iter((0..12_000).filter(|it| it % 48 < 16))));
}
