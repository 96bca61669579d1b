use std::time::Duration;

use weir_commands::volumes::CreateVolumes;
use weir_core::compat::Added;
use weir_wire::WarningCode;
use weir_wire::control::{Purpose, Renew};
use weir_wire::types::usage::{Answered, Tallies, Tally};

use super::rig::*;

#[test]
fn a_batch_of_tallies_counts_once_however_often_and_late_it_arrives() {
    let mut rig = Rig::new(&[64; 4]);
    let (session, owned) = rig.attach(copies(2));
    for (serial, requests) in [(1, 1), (1, 1), (2, 10), (1, 1), (2, 10), (3, 100)] {
        let tally = Tally { reads: Answered { requests, ..Answered::default() }, ..Tally::default() };
        let tallies = Added::always(Tallies { serial, each: vec![(owned.volume, tally)] });
        rig.cell.renew(Renew { tallies, ..rig.renewal_call(session) }).unwrap();
    }
    assert_eq!(rig.cell.usage_report().volumes[0].used.tally.reads.requests, 111);
}

#[test]
fn a_cell_warns_from_when_one_loss_would_leave_no_room_for_new_blocks() {
    let written_after = |extents: Option<usize>| {
        let mut rig = Rig::new(&[256; 8]);
        let ((_, owned), mut written) = (rig.attach(copies(3)), 0);
        while extents
            .map_or_else(|| !rig.cell.status().warns(WarningCode::LossCouldStopWrites), |it| written < it)
        {
            rig.write(owned, 1);
            written += 1;
        }
        rig.kill(0);
        rig.run(60.0);
        (written, rig.open(owned, Purpose::Growth).is_some())
    };
    let (when_warned, _) = written_after(None);
    assert!(written_after(Some(when_warned - 1)).1, "a loss has stopped writes that had no warning");
    assert!(!written_after(Some(when_warned + when_warned / 20)).1, "the warning comes far too early");
}

#[test]
fn a_cell_that_grows_day_by_day_is_warned_of_weeks_ahead_through_failovers() {
    let mut rig = Rig::new(&[1024; 8]);
    let (_, owned) = rig.attach(copies(3));
    let free_at_first = rig.cell.status().free_bytes["3"];
    let mut hours = 0;
    while !rig.cell.status().warns(WarningCode::FillingUp) {
        hours += 1;
        rig.write(owned, 1);
        // The gateway's session outlasts this, since it is the controller that has paused.
        rig.cell.advance(rig.cell.cx.now + Duration::from_secs(3600), rig.cell.cx.metadata_version);
        rig.run(0.5);
        if hours % 50 == 0 {
            rig.fail_over_without_grace_period();
            rig.run(2.0);
        }
    }
    let free = rig.cell.status().free_bytes["3"];
    let days_left = free / ((free_at_first - free) / hours) / 24;
    assert!((39..=43).contains(&days_left), "{days_left} days are left after {hours} hours");
}

#[test]
fn a_tenant_s_empty_volumes_may_add_up_to_more_than_any_number() {
    let mut rig = Rig::new(&[64; 4]);
    for request in 0..4 {
        let call = CreateVolumes {
            request,
            names: (0..1 << 16).map(|nth| format!("v{request}-{nth}")).collect(),
            size_bytes: 64 << 40,
            policy: copies(3),
            shared: false,
            tenant: Some("red".into()),
            cell: None,
            stays_uncompressed: Default::default(),
            flash: Default::default(),
            filled_by: Default::default(),
        };
        rig.cell.create_volumes(call).unwrap();
    }
    assert_eq!(rig.cell.usage_report().tenants["red"].size_bytes, u64::MAX);
}
