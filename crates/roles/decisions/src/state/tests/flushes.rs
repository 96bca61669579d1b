//! When owners are told to flush, and what a full cell does about data that compresses worse.

use std::mem::take;
use std::ops::Range;

use weir_commands::upgrade::SwitchOn;
use weir_commands::volumes::ReserveSpace;
use weir_core::compat::{Added, Gate};
use weir_core::size::{GIB, MIB};
use weir_core::{ExtentNumber, Scheme, SessionId};
use weir_wire::WarningCode;
use weir_wire::control::*;

use super::rig::{Owned, Rig, copies, striped};
use crate::extents::slots;

impl Rig {
    /// Returns the last order within so many seconds: the young extents that are due, and the end of the old ones.
    fn flush_order(
        &mut self,
        session: SessionId,
        seconds: f64,
    ) -> Option<(Range<ExtentNumber>, ExtentNumber)> {
        self.run(seconds);
        take(&mut self.gateways.get_mut(&session).unwrap().1).into_iter().rev().find_map(|it| match it {
            Notification::Flush { from, below, old_below, .. } => Some((from..below, old_below)),
            _ => None,
        })
    }

    fn offers(&mut self, session: SessionId, seconds: f64) -> usize {
        self.run(seconds);
        take(&mut self.gateways.get_mut(&session).unwrap().1)
            .iter()
            .filter(|it| matches!(it, Notification::Adopt(_)))
            .count()
    }
}

fn after(number: ExtentNumber) -> ExtentNumber {
    ExtentNumber(number.0 + 1)
}

#[test]
fn a_log_is_due_once_it_has_rested_under_any_controllers_and_no_node_encodes_it() {
    for policy in [striped(3), copies(2)] {
        let mut rig = Rig::new(&[64; 8]);
        let (session, head) = rig.attach(policy);
        let log = rig.write_and_commit(head, 2);
        assert_eq!(rig.flush_order(session, 6.0), None);
        rig.write(head, 1);
        rig.fail_over();
        assert_eq!(rig.flush_order(session, 3.9), None);
        assert_eq!(rig.flush_order(session, 3.0).unwrap().0, log[0].number..after(log[1].number));
        rig.run(30.0);
        assert!(rig.cell.extents.values().all(|it| matches!(it.layout.scheme(), Scheme::Copies(_))));

        rig.write_and_commit(head, 0);
        rig.merge(head, &Vec::from_iter(rig.cell.extents.values().cloned()));
        rig.flush_order(session, 1.0);
        assert_eq!(rig.flush_order(session, 30.0), None);
    }
}

#[test]
fn a_resting_log_without_an_owner_is_offered_and_ever_more_seldom_if_that_does_not_help() {
    let mut rig = Rig::new(&[64; 8]);
    let (session, Owned { volume, epoch }) = rig.attach(striped(3));
    rig.write_and_commit(Owned { volume, epoch }, 1);
    rig.cell.release(Release { volume, epoch });
    assert_eq!(rig.offers(session, 9.0), 0);
    assert!(rig.offers(session, 20.0) > 3 && rig.offers(session, 200.0) < 8);
    rig.take_over(session, volume, None);
    assert!(rig.flush_order(session, 0.5).is_some());
}

#[test]
fn filling_journals_have_the_longest_log_flushed_unless_they_are_few_or_it_would_come_too_late() {
    let mut rig = Rig::new(&[256; 8]);
    let (session, long) = rig.attach(striped(3));
    let (other, volume) = (rig.join("g1"), rig.create("short", striped(3)).unwrap());
    let short = rig.take_over(other, volume, None);
    rig.write(long, 4);
    rig.write(short, 1);
    let version = rig.cell.cluster_version();
    for (filling, room_bytes, is_due) in
        [(2, 4 * MIB, false), (8, 0, false), (8, GIB, false), (3, 4 * MIB, true)]
    {
        for (nth, node) in rig.nodes.iter_mut().enumerate() {
            node.beat.load.journal_fill =
                Added::if_switched_on(version, if nth < filling { 0.5 } else { 0.0 });
            node.beat.load.journal_room_bytes = Added::if_switched_on(version, room_bytes);
        }
        assert_eq!(rig.flush_order(session, 1.0).is_some(), is_due);
    }
    assert_eq!(rig.flush_order(other, 1.0), None);
}

#[test]
fn the_stripes_of_version_10_are_due_only_after_the_switch_and_after_repairs_but_new_log_does_not_wait() {
    let mut rig = Rig::before_upgrade(&[64; 8]);
    let (session, head) = rig.attach(striped(3));
    let old = rig.write_and_commit(head, 2)[1].number;
    assert_eq!(rig.flush_order(session, 20.0), None);
    rig.hold_builds = true;
    rig.cell.drain_node(&format!("n{}", rig.extent(head, old).layout.pieces()[0].node.0)).unwrap();
    rig.run(1.0);
    rig.cell.switch_on(SwitchOn { version: weir_core::compat::VERSION, cell: None }).unwrap();
    let new = rig.write_and_commit(head, 1)[0].number;
    assert_eq!(rig.flush_order(session, 13.0), Some((new..after(new), ExtentNumber(0))));
    rig.hold_builds = false;
    assert_eq!(rig.flush_order(session, 5.0), Some((new..after(new), after(old))));
}

#[test]
fn new_blocks_wait_for_the_flushes_that_will_make_room_so_a_cell_fills_as_stripes() {
    let mut rig = Rig::new(&[128; 8]);
    rig.cell.cx.config.encode_after *= 1000;
    let (session, head) = rig.attach(striped(3));
    let as_copies = rig.fill(head);
    let mut written = as_copies;
    loop {
        let call = rig.open_call(head, Purpose::Growth);
        match rig.cell.open(call).unwrap() {
            Opened::Full { .. } => break,
            Opened::Extent { extent, .. } => rig.seal(head, extent.number, 0).unwrap(),
            _ => {}
        }
        if let Some((due, _)) = rig.flush_order(session, 0.5) {
            rig.write_and_commit(head, 0);
            for extent in
                Vec::from_iter(rig.cell.extents.values().filter(|it| due.contains(&it.number)).cloned())
            {
                rig.merge_into(head, std::slice::from_ref(&extent), slots(&extent).max(30), 0);
            }
        }
        written += rig.fill(head);
    }
    assert!(written > as_copies * 18 / 10, "{written} of {as_copies}");
    assert_eq!(rig.cell.space.deficit_bytes(), 0);
}

#[test]
fn a_full_cell_finds_swollen_only_the_volume_that_compresses_worse_and_has_no_reservation() {
    for is_reserved in [false, true] {
        let mut rig = Rig::new(&[1024; 5]);
        let (session, other) = rig.attach(copies(2));
        let volume = rig.create("image", copies(2)).unwrap();
        let image = rig.take_over(session, volume, None);
        let log = rig.write_and_commit(image, 240);
        let cold = Vec::from_iter(log.chunks(4).map(|log| rig.merge_into(image, log, 256, 1024)));
        if is_reserved {
            let call = ReserveSpace {
                gate: Gate::ALWAYS,
                name: "image".into(),
                bytes: GIB / 4,
                seen: Default::default(),
            };
            rig.cell.reserve_space(call).unwrap();
        }
        while rig.fill(other) > 0 {
            rig.run(1.0);
        }
        // Each turn overwrites one cold extent with four that do not compress.
        let has_room = |rig: &mut Rig, owned| {
            let call = Open { waiting_slots: 256, ..rig.open_call(owned, Purpose::Writes) };
            rig.open_as(call).map(|it| it.0)
        };
        let mut is_refused = false;
        'overwriting: for old in cold {
            for _ in 0..4 {
                let Some(log) = has_room(&mut rig, image) else {
                    is_refused = true;
                    break 'overwriting;
                };
                rig.seal(image, log.number, 256).unwrap();
                rig.write_and_commit(image, 0);
                rig.merge_into(image, &[log], 256, 256);
            }
            rig.merge_into(image, &[old], 0, 0);
            rig.run(0.2);
        }
        assert_eq!(is_refused, !is_reserved);
        rig.run(4.0);
        let call = rig.open_call(image, Purpose::Writes);
        let Ok(Opened::Extent { is_swollen, .. }) = rig.cell.open(call) else { panic!("no extent") };
        assert_eq!(is_swollen.get().is_some(), is_refused);
        assert_eq!(rig.cell.status().warns(WarningCode::CompressesWorse), is_refused);
        assert!(has_room(&mut rig, other).is_some() && rig.cell.space.deficit_bytes() == 0);
    }
}

#[test]
fn the_logs_of_more_volumes_than_one_round_takes_are_all_due_in_time() {
    let mut rig = Rig::new(&[64; 8]);
    let (session, first) = rig.attach(copies(2));
    let mut heads = vec![first];
    for nth in 1..9000 {
        let volume = rig.create(&format!("v{nth}"), copies(2)).unwrap();
        if [4095, 4096, 8191, 8192, 8999].contains(&nth) {
            heads.push(rig.take_over(session, volume, None));
        }
    }
    heads.iter().for_each(|&head| drop(rig.write_and_commit(head, 1)));
    assert_eq!(rig.flush_order(session, 6.0), None);
    rig.run(7.0);
    let told = &rig.gateways[&session].1;
    for head in heads {
        assert!(
            told.iter().any(|it| matches!(it, Notification::Flush { volume, .. } if *volume == head.volume))
        );
    }
}
