//! Where the extents of a busy log go.

use weir_core::NodeId;
use weir_core::compat::Added;
use weir_core::slot::piece_bytes;
use weir_wire::control::{Open, Opened, Purpose, Renew};

use super::rig::{Rig, SLOTS, copies};

/// The nodes from 8 on are small.
fn pieces_on_small_nodes(apart_from: Vec<NodeId>, lagging: Vec<NodeId>) -> usize {
    let small_mib = (300 * piece_bytes(SLOTS)) >> 20;
    let mut rig = Rig::new(&[[4 * small_mib; 8], [small_mib; 8]].concat());
    let (_, owned) = rig.attach(copies(3));
    let open = |_| {
        let apart_from = Added::always(apart_from.clone());
        let call = Open { apart_from, lagging: lagging.clone(), ..rig.open_call(owned, Purpose::Writes) };
        let Opened::Extent { extent, .. } = rig.cell.open(call).unwrap() else { panic!("no room") };
        rig.flush();
        let pieces = extent.layout.pieces().iter().filter(|piece| piece.node.0 >= 8).count();
        rig.seal(owned, extent.number, 0).unwrap();
        pieces
    };
    (0..100).map(open).sum::<usize>()
}

#[test]
fn a_busy_log_avoids_nodes_whose_journals_it_would_fill() {
    let [quiet, busy] = [vec![], vec![NodeId(0)]].map(|last| pieces_on_small_nodes(last, vec![]));
    assert!(3 * busy < quiet, "{busy} pieces of a busy log, and {quiet} of a quiet one");
}

#[test]
fn large_nodes_that_lag_do_not_drive_a_busy_log_onto_those_whose_journals_it_would_fill() {
    let quiet = pieces_on_small_nodes(vec![], vec![]);
    let busy = pieces_on_small_nodes((0..3).map(NodeId).collect(), (3..7).map(NodeId).collect());
    assert!(3 * busy < quiet, "{busy} pieces of a busy log, and {quiet} of a quiet one");
}

/// Returns how many of a log's 120 pieces go to the first of eight nodes, when other gateways report so many as late.
fn pieces_on_a_reported_node(reported: u32) -> usize {
    let mut rig = Rig::new(&[4096; 8]);
    let (_, owned) = rig.attach(copies(3));
    for node in 0..reported {
        let session = rig.join(&format!("other{node}"));
        let late_nodes = Added::always(vec![NodeId(node)]);
        rig.cell.renew(Renew { late_nodes, ..rig.renewal_call(session) }).unwrap();
    }
    rig.run(1.0);
    rig.write(owned, 40).iter().flat_map(|it| it.layout.nodes()).filter(|node| node.0 == 0).count()
}

#[test]
fn nodes_that_other_gateways_find_late_are_avoided_only_while_they_are_few() {
    let [of_one, of_half] = [1, 4].map(pieces_on_a_reported_node);
    assert!(of_one == 0 && of_half > 7, "{of_one} and {of_half} pieces");
}
