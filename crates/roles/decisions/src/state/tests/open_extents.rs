//! The controller ends open extents itself when their volumes have no owner.

use weir_core::NodeId;
use weir_wire::control::Purpose;
use weir_wire::node::{Fenced, JobError};

use super::rig::*;
use crate::extents::{is_open, slots};
use crate::membership::PieceFault;

fn authoritative(slots: u32, acknowledged_slots: u32) -> Option<Fenced> {
    Some(Fenced {
        slots,
        acknowledged_slots,
        is_authoritative: true,
        intact: true,
        recalls_deletion: Default::default(),
        asked_for: Default::default(),
        is_sealed: Default::default(),
    })
}

/// Opens an extent, and has its gateway die. Returns the extent's nodes.
fn leave_open(rig: &mut Rig, owned: Owned) -> Vec<usize> {
    let (extent, _) = rig.open(owned, Purpose::Writes).unwrap();
    rig.gateways.clear();
    extent.layout.nodes().map(|node| node.0 as usize).collect()
}

/// The volume's record goes at once, and its extents a slice at a time.
#[test]
fn a_large_volume_is_deleted_while_its_open_extent_is_being_ended() {
    for ticks in 0..=10 {
        let is_building = ticks == 10;
        let mut rig = Rig::new(&[32 << 10; 4]);
        let (_, owned) = rig.attach(copies(2));
        let written = rig.write(owned, 15_000);
        let homes = leave_open(&mut rig, owned);
        let piece = *rig.cell.extents.values().last().unwrap().layout.pieces().first().unwrap();
        rig.nodes[homes[0]].pieces.get_mut(&piece.id).unwrap().damaged = true;
        rig.restart(homes[0]);
        if is_building {
            rig.nodes[homes[0]].fenced =
                authoritative(0, 0).map(|it| Fenced { is_authoritative: false, ..it });
            rig.nodes[homes[1]].fenced = authoritative(8, 4);
        }
        rig.hold_builds = true;
        rig.run(30.0);
        assert_eq!((rig.cell.extents.len(), rig.builds.len()), (written.len() + 1, is_building.into()));
        rig.run(f64::from(ticks) / 10.0);
        rig.delete_named("v");
        rig.hold_builds = false;
        rig.flush();
        rig.run(10.0);
        assert!(rig.cell.extents.is_empty());
    }
}

/// A node can make its own copy count as degraded whenever it likes. Nor may it have the others replaced by claiming more.
#[test]
fn one_node_s_word_does_not_cut_off_what_others_know_to_be_acknowledged() {
    for claimed_slots in [0, 3, 12] {
        let mut rig = Rig::new(&[64; 5]);
        let (_, owned) = rig.attach(copies(3));
        let homes = leave_open(&mut rig, owned);
        rig.restart(homes[0]);
        rig.nodes[homes[0]].fenced = authoritative(claimed_slots, claimed_slots);
        homes[1..].iter().for_each(|&node| rig.nodes[node].fenced = authoritative(8, 4));
        rig.run(60.0);
        let left = Vec::from_iter(rig.cell.extents.values().map(is_open));
        assert_eq!(left, [true], "the log was ended at {claimed_slots}");
    }
}

/// One copy has 12 slots, one has 8, and the third is lost. The first jobs say that nobody supplies the tenth.
fn end_after_a_job_has_missed_a_slot(is_damaged: bool) -> u32 {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(3));
    let homes = leave_open(&mut rig, owned);
    rig.nodes[homes[0]].fenced = authoritative(12, 4);
    rig.nodes[homes[1]].fenced = authoritative(8, 4);
    rig.kill(homes[2]);
    if is_damaged {
        let piece = rig.cell.extents.values().next().unwrap().layout.pieces()[0];
        rig.cell.mark_faulty(NodeId(homes[0] as _), piece.id, PieceFault::Damaged);
    }
    rig.hold_builds = true;
    for _ in 0..40 {
        rig.run(1.0);
        if let Some((_, job, _)) = rig.builds.pop_if(|(.., build)| build.source.slots > 9) {
            rig.cell.job_ended(job, Some(Err(JobError::Unreadable { at: 9 })));
        }
    }
    let has_gone_on = !rig.builds.is_empty();
    rig.hold_builds = false;
    rig.run(10.0);
    let extent = rig.cell.extents.values().next().unwrap();
    assert!(!is_open(extent) && has_gone_on == is_damaged);
    slots(extent)
}

#[test]
fn a_signed_log_is_ended_before_a_rotten_slot_that_was_never_acknowledged() {
    assert_eq!(end_after_a_job_has_missed_a_slot(true), 9);
}

#[test]
fn a_worker_s_word_does_not_cut_off_the_last_append_of_a_signed_log() {
    assert_eq!(end_after_a_job_has_missed_a_slot(false), 12);
}
