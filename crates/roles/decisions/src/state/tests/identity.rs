use std::mem::take;

use weir_core::{DiskId, MetadataVersion, StoreId, TermNonce};
use weir_wire::control::Refusal;

use super::rig::*;

/// Returns a cell whose first node holds pieces.
fn filled() -> Rig {
    let mut rig = Rig::new(&[64; 4]);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 20);
    assert!(!rig.nodes[0].pieces.is_empty());
    rig
}

#[test]
fn old_disks_are_refused_under_another_name_after_their_node_has_got_blank_ones() {
    let mut rig = filled();
    let mut old = rig.nodes[0].beat.clone();
    rig.wipe(0);
    rig.run(0.2);
    rig.fail_over();
    (old.profile.name, old.profile.address) = ("spare".into(), "far".into());
    assert!(matches!(rig.cell.heartbeat(old), Err(Refusal::Invalid(_))));
    assert!(rig.warns("its disks are those of n0"));
}

#[test]
fn a_piece_that_a_layout_has_on_another_node_is_kept_until_it_has_been_rebuilt() {
    let mut rig = filled();
    rig.hold_builds = true;
    let pieces = take(&mut rig.nodes[0].pieces);
    rig.wipe(0);
    rig.add_node(64);
    (rig.nodes[4].beat.disk, rig.nodes[4].pieces) = (DiskId(99), pieces.clone());
    rig.run(30.0);
    assert!(rig.nodes[4].pieces.keys().eq(pieces.keys()));
    assert!(rig.warns("that the records have on other nodes"));

    rig.hold_builds = false;
    rig.run(30.0);
    assert!(pieces.keys().all(|piece| !rig.nodes[4].pieces.contains_key(piece)));
    rig.assert_at_rest();
}

#[test]
fn a_job_names_its_nodes() {
    let mut rig = filled();
    rig.hold_builds = true;
    rig.kill(0);
    rig.run(10.0);
    let (_, _, build) = &rig.builds[0];
    let target = &build.targets[0];
    assert_eq!(target.node.get(), Some(&format!("n{}", target.address)));
    assert!(build.source.nodes.get().is_some());
}

/// Has the node say once that it has seen a revision which the store has never had.
fn object(rig: &mut Rig, node: usize) {
    let mut beat = rig.nodes[node].beat.clone();
    beat.seen =
        Some(MetadataVersion { revision: 1 << 40, term_nonce: TermNonce(99), ..rig.store.metadata_version });
    assert_eq!(rig.cell.heartbeat(beat).unwrap_err(), Refusal::StaleStore);
    rig.flush();
}

#[test]
fn a_node_whose_word_has_been_dismissed_cannot_stop_the_cell_again() {
    let mut rig = filled();
    rig.kill(0);
    object(&mut rig, 0);
    assert!(rig.cell.check_store().is_err() && !rig.cell.dismiss_objection("n1").unwrap());
    assert!(rig.cell.dismiss_objection("n0").unwrap());
    assert!(!rig.cell.is_validated(), "the other nodes must be heard again");
    rig.run(1.0);
    rig.fail_over();
    object(&mut rig, 0);
    rig.run(5.0);
    assert!(rig.cell.is_validated() && rig.warns("n0 is turned away"));
}

#[test]
fn dismissing_one_objector_leaves_the_word_of_another_that_has_died_since() {
    let mut rig = filled();
    for node in [0, 1] {
        rig.kill(node);
        object(&mut rig, node);
    }
    rig.fail_over();
    assert!(rig.cell.dismiss_objection("n0").unwrap());
    assert!(rig.warns("older than one that n1 has seen"));
}

#[test]
fn a_stray_node_of_another_cell_is_turned_away_and_stops_nothing() {
    let mut rig = filled();
    rig.add_node(64);
    rig.nodes[4].beat.seen = Some(MetadataVersion { store: StoreId(2), ..rig.store.metadata_version });
    rig.fail_over();
    rig.hear(4);
    rig.run(1.0);
    assert!(rig.cell.is_validated() && rig.warns("n4 is turned away: it knows another metadata store"));
    rig.create("w", copies(2)).unwrap();
}
