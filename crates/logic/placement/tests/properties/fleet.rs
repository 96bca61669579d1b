//! The promise for the fleet that Weir is designed for, from a real placement and a real plan of repair.

use std::time::Duration;

use weir_core::size::usual_spindles;
use weir_core::slot::{self, MAX_EXTENT_SLOTS};
use weir_core::{NodeId, Urgency};
use weir_placement::{LostPiece, NodeSpec, Rebuild, RepairModel, Survivor};

use crate::model::{Cluster, scheme, spec};

const TB: u64 = 1_000_000_000_000;
const FLEET: [(usize, u64); 7] = [(21, 48), (4, 32), (7, 24), (6, 16), (8, 12), (8, 8), (10, 4)];
/// Extents are of true size, and each stands for this many. That leaves the load less even than it would be.
const SCALE: u64 = 16;

/// Fills the fleet until a largest node holds `lost_bytes`, and loses that node.
fn promise(stored_as: &str, lost_bytes: u64) -> Duration {
    let sizes: Vec<u64> = FLEET.into_iter().flat_map(|(count, tb)| vec![tb * TB; count]).collect();
    let scheme = scheme(stored_as);
    let bytes = slot::bytes_of(scheme.piece_slots(MAX_EXTENT_SLOTS));
    let scaled: Vec<u64> = sizes.iter().map(|size| size / SCALE).collect();
    let mut cluster = Cluster::of_sizes(&scaled, bytes, 1);
    let nodes = || (0..).map(NodeId).zip(&sizes);
    for (node, &size) in nodes() {
        let spindles = usual_spindles(size);
        cluster.space_map.set_node(node, NodeSpec { spindles, ..spec(size / SCALE, node.0 as usize) });
    }
    while cluster.space_map.used_bytes(NodeId(0)) < lost_bytes / SCALE {
        cluster.write(scheme, bytes).unwrap();
    }

    let (_, damage) = cluster.lose(|node| node == NodeId(0));
    let survivor = |(node, &size)| (node, Survivor { spindles: usual_spindles(size), free_bytes: 0 });
    let mut rebuild = Rebuild::new(RepairModel::default(), nodes().skip(1).map(survivor));
    let urgency = Urgency::of((scheme.width() - scheme.data_pieces()) as isize - 1);
    for (extent, targets) in damage.iter().zip(cluster.space_map.plan_repair(&damage).targets) {
        let piece = LostPiece { scheme, bytes, urgency, sources: &extent.siblings, target: Some(targets[0]) };
        rebuild.add(piece, SCALE as f64);
    }
    rebuild.promise()
}

#[test]
fn a_48_tb_node_that_is_70_percent_full_is_promised_within_six_hours_under_every_policy() {
    for stored_as in ["2", "3", "4+1", "4+2"] {
        let hours = promise(stored_as, 335 * TB / 10).as_secs_f64() / 3600.0;
        println!("{stored_as}: {hours:.2} hours");
        assert!(
            hours < 5.8,
            "{stored_as}: {hours:.2} hours, before the wait for the node to be declared lost"
        );
    }
}
