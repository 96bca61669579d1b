//! Every command against every state of its volume.

use weir_commands::holds::{ChangeHold, HoldAction, HoldOwner};
use weir_commands::mirrors::{DescribeForMirror, Founding, Letter, MirrorId, Part};
use weir_commands::moves::{MoveId, StartMove};
use weir_commands::names::RenameVolume;
use weir_commands::schedules::{Plan, SetSchedule};
use weir_commands::shipments::{BackupKey, SetBackupSchedule, ShipmentId, StartBackups, Target};
use weir_commands::snapshots::{RollBack, RollbackTarget};
use weir_commands::tenants::SetTenant;
use weir_commands::volumes::*;
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, VolumeId};
use weir_host::bucket::Address;
use weir_wire::AdminError;
use weir_wire::types::writers::{Attachment, AttachmentId};
use weir_wire::types::{Hydration, VolumeInfo};

use super::rig::{Rig, copies};
use super::snapshots::request;
use crate::ownership::{Action, State};
use crate::records::{Closed, Contents};

/// Each comes with words of its refusal.
const STATES: [(State, &str); 14] = [
    (State::Closed(ClosedFor::Restore), "not wholly restored"),
    (State::Closed(ClosedFor::Mirror), "not the primary"),
    (State::Closed(ClosedFor::Leaving), "moving to another cell"),
    (State::Closed(ClosedFor::Arriving), "moving here"),
    (State::Closed(ClosedFor::Template), "only keeps the template"),
    (State::ChangingTenant, "another tenant"),
    (State::Deleted, "being deleted"),
    (State::Vacated, "being deleted"),
    (State::Hydrating, "still hydrating"),
    (State::Flattening, "being flattened"),
    (State::InDoubt, "may have lost writes"),
    (State::Held, "is kept by"),
    (State::Mirrored, "has a mirror"),
    (State::HasBackupSchedule, "has a backup schedule"),
];

/// An `x` is a refusal, in the order of [`STATES`].
const TABLE: [(Action, &str); 25] = [
    (Action::Attach, "xxxxx.xx......"),
    (Action::ChangeAttachments, "......xx......"),
    (Action::GrantRight, "xxxxxxxx......"),
    (Action::Snapshot, "xxxxx.xxxx...."),
    (Action::Cut, "......xxxx...."),
    (Action::Clone, "...xx........."),
    (Action::RollBack, "xxxxxx.x......"),
    (Action::Grow, "xxxxxx.x......"),
    (Action::Flatten, "xxxxx..x......"),
    (Action::Alter, "..xx...x......"),
    (Action::Rename, "..xx...x....xx"),
    (Action::ForceRename, "..xx...x......"),
    (Action::SetTenant, "..xx.x.x....x."),
    (Action::Hold, "..xx...x......"),
    (Action::Release, "..xx.........."),
    (Action::Schedule, "..xx.........."),
    (Action::BackUp, "xxxxx.xxxx...."),
    (Action::Mirror, "xxxxxxxx....x."),
    (Action::Move, "xxxxxxxxxxx.x."),
    (Action::Lend, "......xx......"),
    (Action::Close, "......xx......"),
    (Action::Reset, ".....xxx......"),
    (Action::Fill, ".....xxx..x..."),
    (Action::Delete, "...........x.."),
    (Action::Expire, "..xx...x...x.."),
];

const PLAN: Option<Plan> = Some(Plan { every_seconds: 3600, keep: 1 });

fn hold(rig: &mut Rig, snapshot: VolumeId, action: HoldAction) -> Result<(), AdminError> {
    let call = ChangeHold { gate: Gate::early(), snapshots: vec![snapshot], name: "h".into(), action };
    rig.cell.change_hold(&call, HoldOwner::of(&weir_commands::scope::Scope::Everything))
}

fn give(rig: &mut Rig, tenant: &str) -> Result<(), AdminError> {
    rig.cell.set_tenant(&SetTenant { name: "v".into(), tenant: Some(tenant.into()), seen: Added::default() })
}

fn enter(rig: &mut Rig, state: State, [volume, snapshot]: [VolumeId; 2]) {
    let (gate, cell) = (Gate::early(), &mut rig.cell);
    let mut revise = |change: &dyn Fn(&mut VolumeInfo)| {
        cell.volumes.revise(&mut cell.cx, &mut cell.sessions, volume, change)
    };
    match state {
        State::Hydrating => {
            revise(&|it| it.hydration = Added::new(gate, Hydration { source_bytes: 1, is_given_up: false }))
        }
        State::Flattening => revise(&|it| it.is_flattening = true),
        State::Closed(purpose) => {
            let closed = Closed { purpose, contents: Contents::AsClosed };
            cell.volumes.set_closed(&mut cell.cx, volume, Added::new(gate, closed))
        }
        State::ChangingTenant => give(rig, "red").unwrap(),
        State::Deleted => {
            [volume, snapshot].into_iter().for_each(|it| cell.volumes.set_marked(&mut cell.cx, it, true))
        }
        State::Vacated => _ = cell.vacate(&[volume, snapshot]).unwrap(),
        State::InDoubt => {
            rig.flush();
            rig.restore(rig.store.records.clone());
            rig.fail_over()
        }
        State::Held => hold(rig, snapshot, HoldAction::Place).unwrap(),
        State::Mirrored => {
            let founding = Founding {
                store: cell.cx.metadata_version.store,
                volumes: vec![volume],
                tenants: vec![None],
            };
            let letter = Letter {
                gate,
                mirror: MirrorId(1),
                is_from_first: false,
                cell: CellId(0),
                part: Part::Standby,
                rpo_seconds: 60,
                founding: Some(founding),
                has: Vec::new(),
                ask: None,
                shipped_bytes: 0,
            };
            cell.answer_letter(&letter).map(drop).unwrap()
        }
        State::HasBackupSchedule => cell
            .set_backup_schedule(SetBackupSchedule {
                gate,
                volume,
                target: "t".into(),
                plan: PLAN,
                company: Default::default(),
                may_delete: Default::default(),
            })
            .unwrap(),
    }
}

/// Gives the command. What only the leader does is put to the table itself.
fn take(rig: &mut Rig, action: Action, [volume, snapshot]: [VolumeId; 2]) -> Result<(), AdminError> {
    let (gate, name, seen, cell) = (Gate::early(), String::from("v"), Added::default(), &mut rig.cell);
    let revision = cell.volumes[volume].record.writers.attachments.revision;
    let change = |change| ChangeAttachments { volume, revision, change };
    match action {
        Action::Attach | Action::GrantRight => {
            cell.cx.config.checks_jobs = action == Action::GrantRight;
            let new = Attachment::at(AttachmentId(7), "g".into(), String::new(), true);
            cell.change_attachments(&change(AttachmentChange::Attach(new, AttachMode::Exclusive)))
        }
        Action::ChangeAttachments => cell.change_attachments(&change(AttachmentChange::Detach)),
        Action::Snapshot => cell.create_snapshots(&request(9, &["v@new"])).map(drop),
        Action::Clone => rig.clone_of("v@s", &["c"]),
        Action::RollBack => cell
            .roll_back(&RollBack { request: 9, targets: vec![RollbackTarget { volume, snapshot }] }, false),
        Action::Grow => cell.grow_volume(GrowVolume { name, size_bytes: 1 << 42, seen }),
        Action::Flatten => cell.flatten_volume(&name),
        Action::Alter => cell.cap_volume(CapVolume { name, caps: Default::default(), seen }),
        Action::Rename | Action::ForceRename => {
            let force = Added::new(Gate::early(), action == Action::ForceRename);
            cell.rename_volume(&RenameVolume { request: 9, from: name, to: "w".into(), seen, force })
        }
        Action::SetTenant => give(rig, "blue"),
        Action::Hold => hold(rig, snapshot, HoldAction::Place),
        Action::Release => hold(rig, snapshot, HoldAction::Release),
        Action::Schedule => {
            cell.set_schedule(&SetSchedule { gate, volume, name, plan: PLAN, may_delete: Default::default() })
        }
        Action::BackUp => {
            let backups = vec![(ShipmentId(9), volume)];
            let call = StartBackups { gate: Gate::early(), attempt: 9, target: "t".into(), backups };
            cell.start_backups(&call, cell.cx.now, 1).map(drop)
        }
        Action::Mirror => cell
            .describe_for_mirror(&DescribeForMirror { gate, mirror: MirrorId(2), names: vec![name] })
            .map(drop),
        Action::Move => {
            cell.cx.config.has_directory = true;
            cell.start_move(StartMove { gate, id: MoveId(9), volume, to: CellId(5), is_for_drain: false })
                .map(drop)
        }
        Action::Delete => cell.delete_snapshots(&[snapshot]),
        Action::Cut | Action::Close | Action::Reset | Action::Fill => cell.check_allows(volume, action),
        Action::Lend | Action::Expire => cell.check_allows(snapshot, action),
    }
}

#[test]
fn each_command_is_refused_in_exactly_the_states_that_bar_it() {
    let mut wrong = Vec::new();
    for (action, expected) in TABLE {
        let row = String::from_iter(STATES.map(|(state, words)| {
            let mut rig = Rig::new(&[64; 4]);
            let (_, head) = rig.attach(copies(3));
            let ids = [head.volume, rig.snapshot(head, "v@s", &[])];
            let target = Target {
                name: "t".into(),
                address: Address::Folder("/t".into()),
                key: BackupKey([7; 32]),
                identity: Default::default(),
            };
            rig.cell.add_target(target).unwrap();
            enter(&mut rig, state, ids);
            match take(&mut rig, action, ids) {
                Ok(()) => '.',
                Err(why) if why.message.contains(words) => 'x',
                // A move that has passed the table finds no mover.
                Err(why) if action == Action::Move && why.message.contains("mover") => '.',
                Err(why) => {
                    println!("{action:?} in {state:?}: {why}");
                    '?'
                }
            }
        }));
        wrong.extend((row != expected).then_some((action, row)));
    }
    assert_eq!(wrong, []);
}
