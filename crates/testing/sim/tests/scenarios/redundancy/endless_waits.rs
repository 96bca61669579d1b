//! With no more failures than the policy survives, every request is answered or refused in the end, and redundancy
//! returns, with no operator. One wait is right: that for the second of two copies after a blackout. Times are virtual.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use weir_commands::admin::MaintainNode;
use weir_commands::recovery::AcceptLoss;
use weir_core::compat::Gate;
use weir_sim::Machine::{self, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::WarningCode;
use weir_wire::types::disk::DiskAction;
use weir_world::Latency;

use crate::{MILLISECOND, SECOND, copies, plain_client, replicated};

/// This is ten times the longest wait before a refusal, and 120 times the `rebuild_after` of these clusters.
const FOR_EVER: Duration = Duration::from_secs(600);

#[track_caller]
fn answer<T>(cluster: &Cluster, what: &str, request: impl Future<Output = T>) -> T {
    cluster.world.try_block_on(FOR_EVER, request).unwrap_or_else(|| {
        let status = cluster.status();
        let (free, warnings) = (status.free_bytes, status.warnings);
        panic!("{what} had no answer after {FOR_EVER:?}. Status offers {free:?}, and says {warnings:#?}")
    })
}

fn kill(cluster: &Cluster, machines: &[Machine]) {
    machines.iter().for_each(|&machine| cluster.process(machine).lose_power());
}

fn fail_flash(cluster: &Cluster, node: usize) {
    cluster.drives_of(node, "flash").iter().for_each(|drive| drive.fail());
}

#[test]
fn a_volume_with_three_copies_on_four_nodes_is_read_after_two_of_their_machines_have_died() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 8);
    cluster.attach(&volume, 0).write(0..8);
    let homes = cluster.first_extent_nodes();
    // The gateway runs on the machine of one of the nodes.
    kill(&cluster, &[Gateway(0), Node(homes[0]), Node(homes[1])]);
    assert_eq!(answer(&cluster, "a read", cluster.attach(&volume, 1).begin_read(0..8)), Outcome::Done);
}

/// A node in maintenance is not lost, so the controller gives up on the new owner's extent long before the wait ends.
#[test]
fn a_volume_is_read_after_its_gateway_has_died_while_a_node_that_it_needs_is_in_maintenance() {
    for is_writing in [false, true] {
        let cluster = Cluster::new(1, Shape { rebuild_after: 120 * SECOND, ..Shape::roomy(4) });
        let volume = replicated(&cluster, 3, 8);
        cluster.attach(&volume, 0).write(0..8);
        let homes = cluster.first_extent_nodes();
        cluster.ask(&MaintainNode { name: Node(homes[0]).to_string(), period: 86_400 * SECOND }).unwrap();
        kill(&cluster, &[Gateway(0), Node(homes[0]), Node(homes[1])]);
        cluster.world.run_for(3 * SECOND);
        cluster.forget(homes[1]);
        let guest = cluster.attach(&volume, 1);
        let write = is_writing.then(|| guest.begin_write(0..1));
        assert_eq!(answer(&cluster, "a read", guest.begin_read(0..8)), Outcome::Done);
        assert!(write.is_none_or(|write| answer(&cluster, "a write", write) == Outcome::NoSpace));
    }
}

/// The end of the log has been served with one copy, and gets the others back when their nodes return.
#[test]
fn a_log_that_was_ended_without_room_for_its_copies_loses_nothing_when_the_nodes_return() {
    for seed in 0..12 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = replicated(&cluster, 3, 32);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        guest.leave_write(4..12);
        cluster.world.run_for(seed as u32 * MILLISECOND / 8);
        let homes = cluster.first_extent_nodes();
        kill(&cluster, &[Gateway(0), Node(homes[0]), Node(homes[1])]);
        assert_eq!(answer(&cluster, "a read", cluster.attach(&volume, 1).begin_read(0..16)), Outcome::Done);
        cluster.heal();
        cluster.settle_and_scrub();
        cluster.attach(&volume, 1).write(16..20);
        cluster.destroy(homes[2]);
        cluster.read_back(&volume, 0);
    }
}

/// The volume used to be closed and recovered afresh, which cost a writer its connection, and its reads with it.
#[test]
fn a_client_keeps_its_connection_when_the_nodes_that_its_requests_have_waited_for_return() {
    for seed in 0..16 {
        let cluster = Cluster::new(seed, Shape { rebuild_after: FOR_EVER, ..Shape::roomy(4) });
        let volume = replicated(&cluster, 3, 16);
        cluster.attach(&volume, 0).write(0..8);
        let homes = cluster.first_extent_nodes();
        kill(&cluster, &[Gateway(0), Node(homes[0]), Node(homes[1])]);
        let guest = cluster.attach(&volume, 1);
        let mut both = Box::pin(join(guest.begin_write(8..16), guest.begin_read(0..8)));
        assert_eq!(cluster.world.try_block_on((200 + seed as u32) * SECOND / 10, &mut both), None);
        if seed % 2 == 1 {
            homes[..2].iter().for_each(|&node| cluster.destroy(node));
        }
        // The short copies may then be complete before a new extent has been opened and written.
        let slow = Latency::between(seed as u32 * 2 * MILLISECOND, 40 * MILLISECOND);
        cluster.world.adjust(|conditions| conditions.network_latency = slow);
        homes[..2].iter().for_each(|&node| cluster.ensure_running(Node(node)));
        let (write, read) = answer(&cluster, "a request", both);
        assert!(write != Outcome::Disconnected && read == Outcome::Done, "seed {seed}: {write:?}, {read:?}");
    }
}

/// Returns the volume, the node that stays away, and the one with the other copy of its last writes.
fn black_out_for_good(cluster: &Cluster) -> (Rc<Volume>, usize, usize) {
    let volume = replicated(cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    let homes = cluster.first_extent_nodes();
    cluster.black_out();
    cluster.heal();
    cluster.process(Node(homes[0])).lose_power();
    (volume, homes[0], homes[1])
}

fn says(cluster: &Cluster, words: &str) -> bool {
    cluster.status().warnings.iter().any(|warning| warning.message.contains(words))
}

/// The survivor has restarted, and so might have gone back unnoticed. Only the operator can give up the other copy.
#[test]
fn a_volume_with_two_copies_is_read_and_repaired_after_a_blackout_that_one_node_does_not_survive() {
    weir_sim::give_word_in_advance();
    let cluster = Cluster::new(1, Shape::roomy(7));
    let (volume, dead, survivor) = black_out_for_good(&cluster);
    let guest = cluster.attach(&volume, 1);
    let mut read = Box::pin(guest.begin_read(0..8));
    assert_eq!(cluster.world.try_block_on(FOR_EVER, &mut read), None, "the end of the log was guessed");
    assert!(
        says(&cluster, &format!("without n{dead}")) && says(&cluster, &format!("`weir node forget n{dead}`"))
    );
    let homes = cluster.first_extent_nodes();
    assert_eq!((homes.len(), &homes[..2]), (3, &[dead, survivor][..]), "the survivor's piece has no copy");

    cluster.forget(dead);
    assert_eq!(answer(&cluster, "a read", read), Outcome::Done);
    cluster.world.run_for(10 * SECOND);
    assert_eq!(cluster.status().degraded_bytes, 0);
    assert!(cluster.extents().iter().all(|extent| extent.nodes.len() == 2));
    cluster.destroy(survivor);
    guest.verify(0..8);
}

/// Nothing can vouch for the spare, so that takes the operator's word too.
#[test]
fn the_last_writes_outlive_both_their_nodes_if_the_second_dies_while_the_first_is_awaited() {
    weir_sim::give_word_in_advance();
    for has_gateways in [true, false] {
        let cluster = Cluster::new(1, Shape::roomy(7));
        let (volume, dead, survivor) = black_out_for_good(&cluster);
        if !has_gateways {
            kill(&cluster, &[Gateway(0), Gateway(1)]);
        }
        cluster.world.run_for(60 * SECOND);
        assert!(says(&cluster, &format!("without n{dead}")));
        // A gateway that goes on running still has the survivor's own word.
        kill(&cluster, &[Gateway(0), Gateway(1)]);
        cluster.destroy(survivor);
        cluster.forget(dead);
        cluster.forget(survivor);
        cluster.ensure_running(Gateway(1));
        cluster.wait_until("status to advise", || says(&cluster, "`weir volume accept-loss disk`"));
        let gate = Gate::ALWAYS;
        cluster.ask(&AcceptLoss { gate, request: 1, volume: cluster.volumes()[0].info.id }).unwrap();
        cluster.attach(&volume, 1).verify(0..8);
    }
}

#[test]
fn the_awaited_node_is_believed_when_it_returns_after_a_survivor_that_had_gone_back_was_copied() {
    weir_sim::give_word_in_advance();
    for has_gateways in [true, false] {
        let cluster = Cluster::new(1, Shape::roomy(7));
        let volume = replicated(&cluster, 2, 64);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        let homes = cluster.first_extent_nodes();
        let image = cluster.image_of(homes[1]);
        guest.write(4..12);
        cluster.black_out();
        cluster.roll_back(homes[1], &image);
        let is_started = |&it: &Machine| it != Node(homes[0]) && (has_gateways || !matches!(it, Gateway(_)));
        cluster.shape.machines().into_iter().filter(is_started).for_each(|it| cluster.ensure_running(it));
        cluster.world.run_for(60 * SECOND);
        assert_eq!(cluster.first_extent_nodes().len(), 3);

        cluster.ensure_running(Node(homes[0]));
        cluster.world.run_for(60 * SECOND);
        assert_eq!(cluster.status().degraded_bytes, 0);
        assert!(cluster.extents().iter().all(|extent| extent.nodes.len() == 2));
        cluster.destroy(homes[0]);
        cluster.heal();
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn the_last_writes_of_a_dead_gateway_are_repaired_though_no_other_gateway_runs() {
    let cluster = Cluster::new(1, Shape { gateways: 1, ..Shape::roomy(7) });
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    let dead = cluster.first_extent_nodes()[0];
    kill(&cluster, &[Gateway(0), Node(dead)]);
    cluster.world.run_for(FOR_EVER);
    let status = cluster.status();
    assert_eq!(status.degraded_bytes, 0, "the last writes are not repaired: {:?}", status.no_bound_reason);
}

/// The copies may differ in length, and a node may be away too. Afterwards any one of the copies is enough.
#[test]
fn the_last_writes_before_a_blackout_are_repaired_though_no_gateway_returns() {
    weir_sim::give_word_in_advance();
    for seed in 0..24 {
        let (cluster, copies) = (Cluster::new(seed, Shape::roomy(7)), 2 + seed as u8 % 2);
        let volume = replicated(&cluster, copies, 64);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        let away = cluster.first_extent_nodes()[0];
        guest.leave_write(4..20);
        cluster.world.run_for(seed as u32 * MILLISECOND / 16);
        cluster.black_out();
        let is_started = |&it: &Machine| !matches!(it, Gateway(_)) && (it != Node(away) || seed % 4 != 1);
        cluster.shape.machines().into_iter().filter(is_started).for_each(|it| cluster.ensure_running(it));
        cluster.world.run_for(60 * SECOND);
        assert_eq!(cluster.status().degraded_bytes, 0, "seed {seed}");

        cluster.first_extent_nodes().into_iter().skip(1).for_each(|node| cluster.destroy(node));
        cluster.ensure_running(Gateway(1));
        cluster.attach(&volume, 1).verify(0..64);
    }
}

/// The drain would be refused if the volume existed already.
#[test]
fn a_volume_that_was_created_after_a_flash_was_drained_is_read_after_two_machines_have_died() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    cluster.command_disk(4, "flash/journal", DiskAction::Drain).unwrap();
    cluster.world.run_for(5 * SECOND);
    let volume = replicated(&cluster, 3, 8);
    cluster.attach(&volume, 0).write(0..8);
    let homes = cluster.first_extent_nodes();
    kill(&cluster, &[Gateway(0), Node(homes[0]), Node(homes[1])]);
    assert_eq!(answer(&cluster, "a read", cluster.attach(&volume, 1).begin_read(0..8)), Outcome::Done);
}

#[test]
fn a_write_is_answered_when_two_of_four_nodes_have_lost_their_flash() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 16);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    cluster.world.run_for(30 * SECOND);
    (0..2).for_each(|node| fail_flash(&cluster, node));
    cluster.world.run_for(30 * SECOND);
    assert_eq!(answer(&cluster, "a write", guest.begin_write(8..16)), Outcome::NoSpace);
    let status = cluster.status();
    assert_eq!(status.free_bytes["3"], 0);
    assert!(
        status.warnings.iter().any(|warning| warning.message.contains("are refused")),
        "{:?}",
        status.warnings
    );

    cluster.heal();
    cluster.wait_until("writes to be taken", || guest.try_write(8..16) == Outcome::Done);
}

#[test]
fn a_write_that_was_in_flight_when_two_of_four_nodes_died_is_refused_and_never_appears() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 16);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..1);
    let homes = cluster.first_extent_nodes();
    kill(&cluster, &[Node(homes[0]), Node(homes[1])]);
    assert_eq!(answer(&cluster, "a write", guest.begin_write(0..1)), Outcome::NoSpace);
    guest.verify(0..1);

    kill(&cluster, &[Gateway(0)]);
    cluster.heal();
    cluster.attach(&volume, 1).verify(0..1);
}

/// A new leader can save nothing without these nodes.
#[test]
fn a_write_is_answered_when_two_of_four_nodes_have_died_and_the_controller_has_restarted() {
    for seed in 1..9 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = replicated(&cluster, 3, 16);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..1);
        let homes = cluster.first_extent_nodes();
        let controller = cluster.active_controller();
        kill(&cluster, &[Node(homes[0]), Node(homes[1])]);
        cluster.restart(controller);
        assert_eq!(answer(&cluster, "a write", guest.begin_write(0..1)), Outcome::NoSpace);
        guest.verify(0..1);
        let newer = cluster.attach(&volume, seed as usize % 2);
        assert_eq!(answer(&cluster, "a new writer", newer.begin_write(1..2)), Outcome::NoSpace);

        // The refused writes never appear, whoever ends the log.
        match seed / 2 % 2 {
            0 => kill(&cluster, &[Gateway(0)]),
            _ => cluster.black_out(),
        }
        cluster.heal();
        let guest = cluster.attach(&volume, 1);
        guest.verify(0..2);
        cluster.wait_until("writes to be taken", || guest.try_write(0..2) == Outcome::Done);
    }
}

/// Repair expects these nodes back for six times `rebuild_after`, and a refusal would pause the VMs.
#[test]
fn nothing_is_refused_while_the_nodes_of_a_mass_failure_are_expected_back() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 20 * SECOND, ..Shape::roomy(5) });
    let [written, trimmed] = ["written", "trimmed"].map(|name| {
        let volume = cluster.create_volume(name, 1024, copies(3), false);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..1024);
        guest
    });
    kill(&cluster, &[Node(0), Node(1), Node(2)]);
    let requests = join(written.begin_write(0..1), trimmed.begin_trim(0..1));
    cluster.world.run_for(90 * SECOND);
    cluster.heal();
    assert_eq!(answer(&cluster, "a write or a trim", requests), (Outcome::Done, Outcome::Done));
}

#[test]
fn a_write_waits_for_the_last_nodes_of_a_mass_failure_but_not_for_ever() {
    for (lag, outcome) in
        [(2 * SECOND, Outcome::Done), (40 * SECOND, Outcome::Done), (90 * SECOND, Outcome::NoSpace)]
    {
        let cluster = Cluster::new(1, Shape { rebuild_after: 20 * SECOND, ..Shape::roomy(5) });
        let guest = cluster.attach(&replicated(&cluster, 3, 8), 0);
        guest.write(0..8);
        let homes = cluster.first_extent_nodes();
        kill(&cluster, &[0, 1, 2].map(|nth| Node(homes[nth])));
        cluster.world.run_for(90 * SECOND);
        cluster.ensure_running(Node(homes[0]));
        let until = cluster.world.host().now() + lag;
        let mut last = Outcome::Done;
        let mut write = Box::pin(guest.begin_write(0..8));
        while cluster.world.host().now() < until {
            cluster.world.run_for(200 * MILLISECOND);
            if let Some(answered) = cluster.world.try_block_on(200 * MILLISECOND, &mut write) {
                (last, write) = (answered, Box::pin(guest.begin_write(0..8)));
            }
        }
        assert_eq!(
            cluster.status().warns(WarningCode::AllWritesRefused),
            outcome == Outcome::NoSpace,
            "{lag:?}"
        );
        cluster.heal();
        for answered in [last, answer(&cluster, "a write", write)] {
            assert!(answered == Outcome::Done || answered == outcome, "{lag:?}");
        }
    }
}

#[test]
fn a_trim_is_answered_after_two_of_four_nodes_are_lost() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 64);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..64);
    (0..2).for_each(|node| cluster.destroy(node));
    cluster.world.run_for(30 * SECOND);
    assert_eq!(guest.try_write(8..16), Outcome::NoSpace);
    // Any answer will do, an error too.
    let _ = answer(&cluster, "a trim", plain_client(&cluster, 0, "disk").trim(0, 4096));
}

#[test]
fn a_write_waits_for_the_last_nodes_of_a_mass_failure_after_a_failover_too() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 20 * SECOND, ..Shape::roomy(5) });
    let guest = cluster.attach(&replicated(&cluster, 3, 8), 0);
    guest.write(0..8);
    let homes = cluster.first_extent_nodes();
    kill(&cluster, &[0, 1, 2].map(|nth| Node(homes[nth])));
    cluster.world.run_for(90 * SECOND);
    cluster.ensure_running(Node(homes[0]));
    cluster.world.run_for(5 * SECOND);
    cluster.restart(weir_sim::Machine::Controller(0));
    cluster.world.run_for(35 * SECOND);
    assert!(!cluster.status().warns(WarningCode::AllWritesRefused), "writes are refused");
    cluster.world.run_for(60 * SECOND);
    assert!(cluster.status().warns(WarningCode::AllWritesRefused), "writes wait for ever");
}

again_at_a_word! {
    the_last_writes_before_a_blackout_are_repaired_though_no_gateway_returns,
}
