use weir_commands::admin::CommandDisk;
use weir_commands::recovery::RejoinNode;
use weir_core::compat::{Added, Gate};
use weir_core::size::MIB;
use weir_core::{NodeId, PieceId};
use weir_host::Instant;
use weir_wire::ErrorCode;
use weir_wire::control::Purpose;
use weir_wire::control::rejoin::WhichDisks;
use weir_wire::types::NodeState;
use weir_wire::types::disk::{DiskAction, DiskCommand, DiskReport, DiskState, ErrorCounts, READ_ONLY, Tier};

use super::rig::*;
use crate::records::KnownMounts;

fn spindle(state: DiskState, mib: u64) -> DiskReport {
    DiskReport {
        path: "sda".into(),
        identity: 1,
        tier: Tier::Slow,
        state,
        size_bytes: mib * MIB,
        used_bytes: 0,
        opening: 1,
        errors: ErrorCounts::default(),
        read_bytes: 0,
        written_bytes: 0,
        busy_share: 0.0,
        latency_seconds: Default::default(),
    }
}

/// Takes a disk out of the first node's capacity, and returns every second of the node's pieces.
fn take_out(rig: &mut Rig, disk: DiskReport) -> Vec<PieceId> {
    let node = &mut rig.nodes[0];
    node.beat.profile.capacity_bytes -= disk.size_bytes;
    node.beat.profile.usable_bytes -= disk.size_bytes;
    node.beat.disks.each = vec![disk];
    node.pieces.keys().copied().step_by(2).collect()
}

impl Rig {
    /// Does what the operator would who has wiped the node.
    pub(super) fn let_rejoin_if_wiped(&mut self, node: usize) {
        let (beat, nodes, now) = (&self.nodes[node].beat, &mut self.cell.nodes, self.cell.cx.now);
        let name = beat.profile.name.clone();
        let is_wiped = nodes.named(&name).is_ok_and(|id| nodes[id].record.disk != beat.disk);
        if self.nodes[node].is_alive && is_wiped {
            let (gate, address) = (Gate::ALWAYS, beat.profile.address.clone());
            nodes.which_disks(now, &WhichDisks { gate, name: name.clone(), address, found: beat.disk });
            let call = RejoinNode { gate, name, overwrite: false, even_with_last_copies: true };
            let _perhaps_refused = self.cell.rejoin_node(&call, Instant::default());
        }
    }
}

#[test]
fn the_pieces_of_a_failed_disk_are_rebuilt_at_once_and_its_node_stays_up() {
    // With three nodes, the only place for a third copy is the node that lost it.
    for nodes in [3, 6] {
        let mut rig = Rig::new(&vec![256; nodes]);
        let (_, owned) = rig.attach(copies(2 + u8::from(nodes > 3)));
        rig.write(owned, 30);
        let free_before = rig.cell.status().free_bytes["2"];
        let lost = take_out(&mut rig, spindle(DiskState::Failed("worn out".into()), 128));
        rig.nodes[0].pieces.retain(|piece, _| !lost.contains(piece));
        rig.nodes[0].beat.damaged = lost.clone();
        rig.hear(0);
        assert_eq!(rig.cell.status().nodes[0].state, NodeState::Up);

        rig.run(2.0);
        let status = rig.cell.status();
        assert_eq!((status.degraded_bytes, status.counters.pieces_rebuilt), (0, lost.len() as u64));
        assert!(status.free_bytes["2"] < free_before);
        assert!(rig.warns("Disk sda of n0 has failed: worn out"));
    }
}

#[test]
fn status_advises_no_command_that_a_read_only_spindle_would_refuse() {
    let mut rig = Rig::new(&[256; 5]);
    for used_bytes in [MIB, 0] {
        let state = DiskState::Failed(format!("{READ_ONLY}: worn out"));
        rig.nodes[0].beat.disks.each = vec![DiskReport { used_bytes, ..spindle(state, 128) }];
        rig.hear(0);
        assert!(rig.warns("Disk sda of n0 has failed"));
        assert_eq!(rig.warns("Once it is empty"), used_bytes > 0);
    }
}

#[test]
fn a_draining_disk_is_emptied_with_no_dip_in_redundancy() {
    let mut rig = Rig::new(&[256; 5]);
    let (_, owned) = rig.attach(copies(3));
    rig.write(owned, 30);
    let leaving = take_out(&mut rig, spindle(DiskState::Draining, 128));
    rig.nodes[0].beat.disks.evacuating = leaving.clone();
    for _ in 0..100 {
        rig.run(0.1);
        assert_eq!(rig.cell.status().degraded_bytes, 0);
    }
    assert!(leaving.iter().all(|piece| !rig.cell.nodes[NodeId(0)].pieces.contains_key(piece)));
}

#[test]
fn a_disk_that_a_full_cell_needs_cannot_be_drained() {
    let mut rig = Rig::new(&[64; 5]);
    rig.nodes[0].beat.disks.each = vec![spindle(DiskState::Active, 48)];
    rig.hear(0);
    let drain = CommandDisk {
        node: "n0".into(),
        command: DiskCommand { path: "sda".into(), action: DiskAction::Drain },
        even_with_last_copies: Added::default(),
    };
    let (_, owned) = rig.attach(copies(3));
    assert_eq!(rig.cell.admit_disk_command(&drain), Ok(NodeId(0)));
    rig.cell.forget_ordered_drain(NodeId(0), "sda");
    rig.fill(owned);
    assert!(rig.cell.admit_disk_command(&drain).unwrap_err().message.contains("cannot be drained"));
}

fn admits_drain(rig: &mut Rig, node: usize) -> bool {
    let command = DiskCommand { path: "sda".into(), action: DiskAction::Drain };
    rig.cell
        .admit_disk_command(&CommandDisk {
            node: format!("n{node}"),
            command,
            even_with_last_copies: Added::default(),
        })
        .is_ok()
}

#[test]
fn drains_that_are_given_together_are_checked_together() {
    let mut rig = Rig::new(&[64; 6]);
    rig.nodes.iter_mut().for_each(|node| node.beat.disks.each = vec![spindle(DiskState::Active, 48)]);
    rig.hear_nodes();
    let (_, owned) = rig.attach(copies(2));
    // This is more than the nodes could hold without those disks.
    rig.write(owned, 70);
    assert!(admits_drain(&mut rig, 0));
    assert!(!(1..6).all(|node| admits_drain(&mut rig, node)), "all drains are accepted");
}

#[test]
fn a_disk_that_a_full_cell_needs_cannot_be_drained_just_after_a_failover() {
    let mut rig = Rig::new(&[64; 5]);
    rig.nodes[0].beat.disks.each = vec![spindle(DiskState::Active, 48)];
    let (_, owned) = rig.attach(copies(3));
    rig.fill(owned);
    rig.hear(0);
    assert!(!admits_drain(&mut rig, 0));
    rig.fail_over();
    assert!(!admits_drain(&mut rig, 0), "the drain is accepted unchecked");
}

#[test]
fn a_nodes_only_flash_is_drained_only_if_two_more_losses_would_leave_room_for_three_copies() {
    for (nodes, flash_devices, is_allowed) in [(5, 1, false), (6, 1, true), (5, 2, true)] {
        let mut rig = Rig::new(&vec![256; nodes]);
        let flash = |nth| DiskReport {
            path: format!("nvme{nth}"),
            tier: Tier::Flash,
            ..spindle(DiskState::Active, 8)
        };
        rig.nodes[0].beat.disks.each = (0..flash_devices).map(flash).collect();
        rig.hear(0);
        rig.attach(copies(3));
        let command = DiskCommand { path: "nvme0".into(), action: DiskAction::Drain };
        let verdict = rig.cell.admit_disk_command(&CommandDisk {
            node: "n0".into(),
            command,
            even_with_last_copies: Added::default(),
        });
        assert_eq!(verdict.is_ok(), is_allowed, "{nodes} nodes, {flash_devices} devices: {verdict:?}");
    }
}

#[test]
fn a_node_without_flash_is_given_no_extents() {
    let mut rig = Rig::new(&[256; 5]);
    let (_, owned) = rig.attach(copies(3));
    rig.nodes[0].beat.disks.refuses_new_data = true;
    rig.hear(0);
    rig.write(owned, 30);
    assert!(rig.nodes[0].pieces.is_empty());
    assert_eq!(rig.cell.status().nodes[0].state, NodeState::Up);
}

#[test]
fn errors_are_remembered_through_restarts_and_failovers_until_the_disk_is_replaced() {
    let mut rig = Rig::new(&[64; 4]);
    let errors_after = |rig: &mut Rig, identity, opening, checksum| {
        let errors = ErrorCounts { checksum, ..ErrorCounts::default() };
        rig.nodes[0].beat.disks.each =
            vec![DiskReport { identity, opening, errors, ..spindle(DiskState::Active, 64) }];
        rig.run(11.0);
        rig.cell.status().nodes[0].disks[0].errors.checksum
    };
    assert_eq!(errors_after(&mut rig, 1, 1, 46), 46);
    rig.restart(0);
    assert_eq!(errors_after(&mut rig, 1, 2, 3), 49);
    rig.fail_over();
    assert_eq!(errors_after(&mut rig, 1, 2, 4), 50);
    assert!(rig.warns("has had errors (50 checksum)"));
    assert_eq!(errors_after(&mut rig, 2, 3, 0), 0);
}

/// A late mount would hide whatever the node wrote to the file beneath it.
#[test]
fn a_node_that_starts_on_a_former_file_is_turned_away_although_no_list_of_its_disks_is_on_record() {
    for (path, is_turned_away) in [("/srv/slow/spindle-0", true), ("/dev/sda", false)] {
        let mut rig = Rig::new(&[256; 3]);
        rig.nodes[0].beat.disks.each =
            vec![DiskReport { path: path.into(), ..spindle(DiskState::Active, 256) }];
        rig.run(1.0);
        let (mut record, disk) = (rig.cell.nodes[NodeId(0)].record.clone(), &rig.nodes[0].beat.disks.each[0]);
        // Release 0.3 noted files in this way until version 10 was switched on, but no devices.
        let identities = is_turned_away.then(|| (path.into(), disk.identity)).into_iter().collect();
        let (disks, incarnation) = (record.disk, record.incarnation);
        record.mounts =
            Added::always(KnownMounts { disks, by_path: Default::default(), identities, incarnation });
        rig.store.records.insert(b"n/0".into(), weir_core::compat::encode(&record));
        rig.fail_over();
        rig.run(1.0);
        rig.nodes[0].beat.disks.each[0].identity += 1;
        rig.restart(0);
        assert_eq!(rig.cell.heartbeat(rig.nodes[0].beat.clone()).is_err(), is_turned_away, "{path}");
    }
}

/// One copy of an open extent is on a disk that is gone, and the node with the other restarts twice.
fn rejoin_beside_an_open_copy(
    is_spindle_late: bool,
    fails_over: bool,
    keeps_tail: bool,
) -> Result<(), ErrorCode> {
    let mut rig = Rig::new(&[256; 3]);
    let (_, owned) = rig.attach(copies(2));
    let (extent, _) = rig.open(owned, Purpose::Writes).unwrap();
    let homes = Vec::from_iter(extent.layout.nodes().map(|node| node.0 as usize));
    rig.nodes[homes[0]].beat.disks.each = vec![spindle(DiskState::Missing, 128)];
    rig.restart(homes[0]);
    let other = &mut rig.nodes[homes[1]];
    other.intact_incarnations.extend(keeps_tail.then_some(other.beat.incarnation));
    for is_damaged in [is_spindle_late, false] {
        rig.nodes[homes[1]].pieces.values_mut().for_each(|holding| holding.damaged = is_damaged);
        rig.restart(homes[1]);
        rig.run(1.0);
    }
    if fails_over {
        rig.fail_over();
        rig.run(1.0);
    }
    let name = rig.nodes[homes[0]].beat.profile.name.clone();
    let call = RejoinNode { gate: Gate::ALWAYS, name, overwrite: false, even_with_last_copies: false };
    rig.cell.rejoin_node(&call, Instant::default()).map(drop).map_err(|error| error.code)
}

#[test]
fn a_disk_can_be_given_up_beside_an_open_copy_whose_spindle_was_timely_or_was_late_in_an_earlier_term() {
    assert_eq!(rejoin_beside_an_open_copy(false, false, true), Ok(()));
    assert_eq!(rejoin_beside_an_open_copy(true, true, true), Ok(()));
}

#[test]
fn a_disk_can_be_given_up_beside_an_open_copy_whose_spindle_was_late() {
    assert_eq!(rejoin_beside_an_open_copy(true, false, true), Ok(()));
}

#[test]
fn an_open_copy_that_is_back_does_not_count_if_its_node_may_have_lost_writes_meanwhile() {
    assert_eq!(rejoin_beside_an_open_copy(true, false, false), Err(ErrorCode::LastCopy));
}

#[test]
fn a_piece_that_has_missed_its_seal_counts_again_once_its_disk_is_back() {
    let mut rig = Rig::new(&[256; 4]);
    let (_, owned) = rig.attach(copies(3));
    let home = rig.write(owned, 1)[0].layout.pieces()[0].node.0 as usize;
    let whole = rig.nodes[home].pieces.clone();
    rig.hold_builds = true;
    let report = |rig: &mut Rig, state| {
        let disks = &mut rig.nodes[home].beat.disks;
        (disks.each, disks.inventory_version) = (vec![spindle(state, 256)], disks.inventory_version + 1);
        rig.run(2.0);
        rig.cell.nodes[NodeId(home as _)].faults.len()
    };
    rig.nodes[home].pieces.values_mut().for_each(|held| (held.slots, held.damaged) = (0, true));
    assert_eq!(report(&mut rig, DiskState::Missing), 1);
    rig.nodes[home].pieces = whole;
    assert_eq!(report(&mut rig, DiskState::Active), 0);
}

/// Such a node refuses every piece, and a job that is to write two pieces writes both or neither.
#[test]
fn a_node_that_misses_its_journal_gets_no_piece_rebuilt_in_place_until_that_is_back() {
    assert_waits_for_journal(DiskState::Missing);
    assert_waits_for_journal(DiskState::Failed("unreadable".into()));
}

fn assert_waits_for_journal(state: DiskState) {
    let mut rig = Rig::new(&[256; 4]);
    let (_, owned) = rig.attach(copies(3));
    let extent = rig.write(owned, 1).remove(0);
    let homes = Vec::from_iter(extent.layout.nodes().map(|node| node.0 as usize));
    rig.kill((0..4).find(|node| !homes.contains(node)).unwrap());
    rig.run(5.0);
    rig.nodes[homes[0]].beat.disks.each = vec![DiskReport { tier: Tier::Flash, ..spindle(state, 1) }];
    rig.nodes[homes[0]].beat.disks.refuses_new_data = true;
    rig.nodes[homes[0]].beat.disks.lacks_journal = Added::always(true);
    rig.hear(homes[0]);
    for &home in &homes[..2] {
        rig.nodes[home].beat.damaged = rig.nodes[home].pieces.keys().copied().collect();
        rig.hear(home);
    }
    rig.run(5.0);
    assert_eq!(rig.cell.status().counters.pieces_rebuilt, 1);

    rig.nodes[homes[0]].beat.disks = Default::default();
    rig.run(10.0);
    let status = rig.cell.status();
    assert_eq!((status.counters.pieces_rebuilt, status.degraded_bytes), (2, 0));
}

/// Returns the nodes that are said to be slow, after their one spindle each has taken so long for so long.
fn slow_nodes_after(rig: &mut Rig, latencies: [f32; 4], seconds: f64) -> Vec<String> {
    for (node, latency) in rig.nodes.iter_mut().zip(latencies) {
        let latency_seconds = Added::always(latency);
        node.beat.disks.each = vec![DiskReport { latency_seconds, ..spindle(DiskState::Active, 256) }];
    }
    rig.run(seconds);
    let slow =
        rig.cell.status().warnings.into_iter().filter(|it| it.code == weir_wire::WarningCode::DiskSlow);
    slow.map(|it| it.names(weir_wire::Subject::Node).collect()).collect()
}

#[test]
fn a_disk_is_named_while_it_stays_far_slower_than_its_like() {
    let (rig, nobody) = (&mut Rig::new(&[256; 4]), [""; 0]);
    assert_eq!(slow_nodes_after(rig, [0.2, 0.001, 0.001, 0.001], 60.0), nobody, "it is the only busy one");
    assert_eq!(slow_nodes_after(rig, [0.4, 0.3, 0.3, 0.2], 60.0), nobody, "all are busy");
    assert_eq!(slow_nodes_after(rig, [0.01, 0.01, 0.4, 0.01], 20.0), nobody, "it may pass");
    assert_eq!(slow_nodes_after(rig, [0.01, 0.01, 0.4, 0.01], 20.0), ["n2"]);
    assert_eq!(slow_nodes_after(rig, [0.01; 4], 5.0), nobody);
    assert_eq!(slow_nodes_after(rig, [3.0; 4], 40.0).len(), 4);
}
