//! Records of shipments, moves and holds that do not agree with the others.

use std::time::Duration;

use weir_commands::holds::{BACKUP_HOLD, MIRROR_HOLD};
use weir_commands::moves::{Attempt, MoveId, Stage, Step, TakeStep};
use weir_commands::shipments::ShipmentId;
use weir_core::compat::{self, Gate};
use weir_core::{CellId, VolumeId};

use super::rig::{Rig, copies};
use crate::records::{Job, Key, MoveRecord, ShipmentRecord};

/// The volume takes clients, and has a snapshot.
fn rig() -> (Rig, VolumeId, VolumeId) {
    let mut rig = Rig::new(&[64; 4]);
    let (_, head) = rig.attach(copies(3));
    let name = format!("{}@kept", rig.cell.volumes[head.volume].record.info.name);
    let snapshot = rig.snapshot(head, &name, &[]);
    (rig, head.volume, snapshot)
}

impl Rig {
    fn plant(&mut self, key: Key, record: &impl serde::Serialize) {
        self.store.records.insert(key.to_string().into(), compat::encode(record));
    }

    fn fail_over_and_follow(&mut self) {
        self.fail_over();
        for _ in 0..20 {
            self.run(0.1);
            self.cell.follow_shipments(1);
        }
        self.flush();
    }
}

#[test]
fn a_move_whose_record_is_damaged_fails_and_deletes_no_volume() {
    for stage in [Stage::Copying, Stage::Whole(Attempt(1)), Stage::Closing, Stage::Offered] {
        let ((mut rig, volume, snapshot), gate, id) = (rig(), Gate::early(), MoveId(1));
        let (other_cell, made, (manifest, shipment, failure)) =
            (CellId(1), vec![snapshot], Default::default());
        rig.plant(
            Key::Move(id),
            &MoveRecord { gate, stage, other_cell, volume, manifest, made, shipment, failure },
        );
        rig.fail_over_and_follow();
        rig.cell.cx.config.has_directory = true;
        for it in rig.cell.list_moves().under_way {
            assert!(it.trouble.is_some_and(|why| why.message.contains("damaged")), "{stage:?}");
            let (step, manifest) = (Step::Discard, Vec::new());
            rig.cell.take_step(TakeStep { gate, id, step, from: it.stage, manifest, reason: None }).unwrap();
        }
        rig.flush();
        assert!(rig.cell.list_moves().under_way.is_empty());
        assert!([volume, snapshot].iter().all(|&it| rig.cell.volumes[it].record.is_listed));
    }
}

#[test]
fn a_shipment_without_its_target_fails_and_a_hold_without_its_job_is_released() {
    let ((mut rig, _, snapshot), gate, id) = (rig(), Gate::early(), ShipmentId(1));
    let mut record = rig.cell.volumes[snapshot].record.clone();
    let holds = [BACKUP_HOLD, MIRROR_HOLD, "(move here)", "(move 0000000000000001)"];
    let holds = holds.map(|it| (it.into(), weir_commands::holds::HoldOwner::Shipment(gate)));
    record.holds = compat::Added::new(gate, weir_commands::holds::Holds(holds.into()));
    rig.plant(Key::Volume(snapshot), &record);
    // These are the fields of a record of version 11.
    let job = Job::Delete { name: "v@old".into(), place: None };
    let fields = (gate, "gone", job, Duration::ZERO, 0u64, None::<()>);
    rig.plant(Key::Shipment(id), &compat::decode::<ShipmentRecord>(&compat::encode(&fields)).unwrap());
    rig.fail_over_and_follow();
    assert_eq!(rig.cell.backups_report().shipments, 0);
    assert_eq!(rig.cell.volumes.check_unheld(&[snapshot]), Ok(()));
}
