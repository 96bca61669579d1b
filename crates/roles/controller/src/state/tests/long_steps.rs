//! A leader that is silent for over a second is deposed, so no step may grow with the cell, and repair must not
//! depend on one leader lasting.

use std::time::Duration;

use weir_wire::status::NodeState;

use super::rig::*;

// H1: all extents of all volumes whose time has run out are deleted in one step.
#[test]
#[should_panic(expected = "extents are purged in one step")]
fn deleted_volumes_are_purged_a_few_thousand_extents_at_a_time() {
    let mut rig = Rig::new(&[32 << 10; 4]);
    rig.cell.cx.config.keep_deleted = Duration::from_secs(1);
    let (gateway, names) = (rig.join("g0"), Vec::from_iter((0..20).map(|nth| format!("v{nth}"))));
    for name in &names {
        let volume = rig.create(name, copies(2)).unwrap();
        let owned = rig.take_over(gateway, volume, None);
        rig.write(owned, 1000);
    }
    rig.cell.delete_volumes(&names).unwrap();
    for _ in 0..600 {
        let before = rig.cell.extents.len();
        rig.run(0.1);
        let purged = before - rig.cell.extents.len();
        assert!(purged <= 10_000, "{purged} extents are purged in one step");
    }
    assert!(rig.cell.extents.is_empty());
}

// H1: a node's downtime is not recorded, so each failover starts `rebuild_after` again.
#[test]
#[should_panic(expected = "the state of the dead node")]
fn a_dead_node_is_lost_although_the_leader_keeps_changing() {
    let mut rig = Rig::new(&[64; 5]);
    rig.cell.cx.config.rebuild_after = Duration::from_secs(60);
    rig.kill(0);
    for _ in 0..10 {
        rig.fail_over();
        rig.run(45.0);
    }
    assert_eq!(rig.cell.status().nodes[0].state, NodeState::Lost, "the state of the dead node");
}
