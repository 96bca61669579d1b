//! What waits for a node that stays away after a blackout, what does not, and what an operator's word covers.

use std::rc::Rc;

use weir_commands::admin::{ForgetNode, MaintainNode};
use weir_commands::recovery::{GoOn, Recovery};
use weir_core::compat::{Added, Gate};
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape, Volume};
use weir_wire::{ErrorCode, WarningCode};

use crate::metadata::recovery::{erase_in_a_blackout, patient, recorders};
use crate::{MILLISECOND, SECOND, copies, is_read_within, plain_client, replicated};

fn names(nodes: &[usize]) -> Option<Vec<String>> {
    Some(nodes.iter().map(|&node| Node(node).to_string()).collect())
}

fn holders_of(cluster: &Cluster, volume: &Volume) -> Vec<String> {
    let id = cluster.report_on(volume).info.id;
    cluster.extents().into_iter().filter(|it| it.id.volume == id).flat_map(|it| it.nodes).collect()
}

/// Returns a node that is no recorder, a volume whose open log it holds, and another whose log it does not.
fn black_out_with_a_plain_node(count: u8) -> (Cluster, usize, Rc<Volume>, Rc<Volume>) {
    black_out_with_a_plain_node_in(count, Shape::roomy(12))
}

fn black_out_with_a_plain_node_in(count: u8, shape: Shape) -> (Cluster, usize, Rc<Volume>, Rc<Volume>) {
    let cluster = Cluster::new(1, shape);
    let volumes =
        Vec::from_iter((0..8).map(|nth| cluster.create_volume(&format!("v{nth}"), 8, copies(count), false)));
    let guests = Vec::from_iter(volumes.iter().map(|volume| cluster.attach(volume, 0)));
    guests.iter().for_each(|guest| guest.write(0..8));
    cluster.world.run_for(2 * SECOND);
    let recorders = recorders(&cluster);
    let with_volumes = |node: usize| {
        let find = |holds| {
            volumes.iter().find(|it| holders_of(&cluster, it).contains(&Node(node).to_string()) == holds)
        };
        Some((node, find(true)?.clone(), find(false)?.clone()))
    };
    let (node, held, other) =
        (0..12).filter(|node| !recorders.contains(node)).find_map(with_volumes).unwrap();
    cluster.black_out();
    drop(guests);
    cluster.heal_but_for(&[node]);
    (cluster, node, held, other)
}

#[test]
fn only_the_volumes_whose_logs_an_absent_node_holds_wait_and_their_logs_are_copied_meanwhile() {
    for count in [2, 3] {
        let (cluster, node, held, other) = black_out_with_a_plain_node(count);
        assert!(is_read_within(&cluster, &other, 1, 15 * SECOND));
        assert!(!is_read_within(&cluster, &held, 1, 120 * SECOND), "it has gone on without that node");
        assert_eq!(cluster.advised_word(), names(&[node]));
        assert!(holders_of(&cluster, &held).len() > count.into(), "no spare has been made");

        cluster.go_on();
        cluster.restart(Controller(0));
        cluster.attach(&held, 1).verify(0..8);
        cluster.settle();
        assert!(cluster.status().warning(WarningCode::AwaitsGoOn).is_none());
        cluster.heal();
        cluster.settle_and_scrub();
        cluster.read_back(&held, 0);
    }
}

#[test]
fn redundancy_returns_at_the_word_although_no_gateway_runs() {
    let (cluster, node, held, _) = black_out_with_a_plain_node(3);
    (0..2).for_each(|gateway| cluster.process(Gateway(gateway)).lose_power());
    cluster.world.run_for(60 * SECOND);
    assert_eq!(cluster.advised_word(), names(&[node]));
    cluster.go_on();
    cluster.wait_until("the repair", || cluster.status().degraded_bytes == 0);
    cluster.heal_but_for(&[node]);
    cluster.read_back(&held, 0);
}

#[test]
fn one_word_covers_the_store_the_credit_and_the_log_and_no_later_blackout() {
    for count in [2, 3] {
        let cluster = Cluster::new(1, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(5) });
        let volume = replicated(&cluster, count, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(3 * SECOND);
        let away = cluster.first_extent_nodes()[0];
        for _ in 0..2 {
            cluster.black_out();
            cluster.heal_but_for(&[away]);
            assert!(!is_read_within(&cluster, &volume, 1, 60 * SECOND), "it has gone on without that node");
            assert_eq!(cluster.advised_word(), names(&[away]));
            cluster.go_on();
            assert!(is_read_within(&cluster, &volume, 1, 15 * SECOND), "{:?}", cluster.status().warnings);
            cluster.heal();
            cluster.settle();
        }
    }
}

#[test]
fn a_word_ends_at_the_next_blackout_although_its_node_has_stayed_away() {
    let (cluster, node, held, _) = black_out_with_a_plain_node_in(2, patient(12));
    cluster.world.run_for(5 * SECOND);
    assert_eq!(cluster.ask(&GoOn { gate: Gate::early(), without: names(&[node]).unwrap() }), Recovery::Whole);
    cluster.world.run_for(SECOND);
    cluster.black_out();
    cluster.heal_but_for(&[node]);
    assert!(!is_read_within(&cluster, &held, 1, 60 * SECOND), "it has gone on at an earlier word");
    cluster.go_on();
    assert!(is_read_within(&cluster, &held, 1, 15 * SECOND));
}

#[test]
fn a_word_ends_at_a_restart_of_which_the_gateway_has_yet_to_hear() {
    let cluster = Cluster::new(1, patient(7));
    let volume = replicated(&cluster, 2, 8);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    cluster.world.run_for(3 * SECOND);
    let holders = cluster.first_extent_nodes();
    let (away, back) = (holders[0], holders[1]);
    cluster.black_out();
    drop(guest);
    cluster.heal_but_for(&[away, back]);
    cluster.world.run_for(10 * SECOND);
    let word = GoOn { gate: Gate::early(), without: names(&[away, back]).unwrap() };
    for _ in 0..2 {
        cluster.wait_until("the word to be taken", || cluster.ask(&word) == Recovery::Whole);
        assert!(!is_read_within(&cluster, &volume, 1, 10 * SECOND), "it has gone on with no copy");
    }

    (0..2).for_each(|gateway| cluster.partition(Gateway(gateway), Controller(0)));
    cluster.ensure_running(Node(back));
    cluster.world.run_for(2 * SECOND);
    cluster.heal_but_for(&[away]);
    assert!(!is_read_within(&cluster, &volume, 1, 60 * SECOND), "it has gone on at a word that had ended");
    cluster.go_on();
    assert!(is_read_within(&cluster, &volume, 1, 15 * SECOND));
}

#[test]
fn no_word_is_advised_for_a_node_that_has_returned() {
    let (cluster, node, held, _) = black_out_with_a_plain_node_in(2, patient(12));
    assert!(!is_read_within(&cluster, &held, 1, 15 * SECOND));
    assert_eq!(cluster.advised_word(), names(&[node]));
    cluster.heal();
    cluster.world.run_for(SECOND / 2);
    assert_eq!(cluster.advised_word(), None);
}

#[test]
fn a_word_for_a_missing_disk_covers_no_log_that_its_node_goes_on_writing() {
    let (cluster, node, _, _) = black_out_with_a_plain_node_in(2, Shape { spindles: 4, ..patient(12) });
    cluster.drives_of(node, "slow")[0].unplug();
    cluster.heal();
    cluster.world.run_for(10 * SECOND);
    let volumes =
        Vec::from_iter((0..24).map(|nth| cluster.create_volume(&format!("w{nth}"), 8, copies(2), false)));
    let guests = Vec::from_iter(volumes.iter().map(|volume| cluster.attach(volume, 0)));
    guests.iter().for_each(|guest| guest.write(0..1));
    let held = volumes.iter().find(|it| holders_of(&cluster, it).contains(&Node(node).to_string())).unwrap();
    assert_eq!(cluster.ask(&GoOn { gate: Gate::early(), without: names(&[node]).unwrap() }), Recovery::Whole);
    guests.iter().for_each(|guest| guest.write(0..1));
    cluster.black_out();
    drop(guests);
    cluster.heal_but_for(&[node]);
    assert!(!is_read_within(&cluster, held, 1, 60 * SECOND), "it has gone on at an earlier word");
}

#[test]
fn a_node_that_is_let_rejoin_blank_has_been_heard() {
    for nodes in 4..=8 {
        let cluster = Cluster::new(1, Shape::roomy(nodes));
        let volume = replicated(&cluster, 2, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        let home = cluster.first_extent_nodes()[0];
        cluster.black_out();
        cluster.destroy(home);
        cluster.heal();
        assert!(is_read_within(&cluster, &volume, 1, 20 * SECOND), "{nodes} nodes");
    }
}

#[test]
fn a_node_that_has_not_found_its_disks_has_not_been_heard_and_one_word_ends_the_wait() {
    for (is_blank, is_erased) in [(true, false), (true, true), (false, false), (false, true)] {
        let cluster = Cluster::new(1, Shape::roomy(7));
        let volume = replicated(&cluster, 3, 8);
        cluster.attach(&volume, 0).write(0..8);
        cluster.close_volumes();
        cluster.black_out();
        for drive in ["slow", "flash"].into_iter().flat_map(|tier| cluster.drives_of(0, tier)) {
            if is_blank { drive.wipe() } else { drive.unplug() }
        }
        if is_erased {
            cluster.stores[0].replace(Default::default());
        }
        cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
        assert!(!is_read_within(&cluster, &volume, 1, 30 * SECOND), "blank: {is_blank}, erased: {is_erased}");
        assert_eq!(cluster.advised_word(), names(&[0]));
        cluster.go_on();
        assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND), "blank: {is_blank}, erased: {is_erased}");
    }
}

#[test]
fn one_word_serves_every_write_of_a_small_cell_that_has_lost_its_store_with_as_many_nodes_as_it_survives() {
    for (nodes, count) in [(3, 2), (4, 3), (5, 3)] {
        let cluster = Cluster::new(1, Shape::roomy(nodes));
        let volume = replicated(&cluster, count, 8);
        cluster.attach(&volume, 0).write(0..8);
        let gone = Vec::from_iter(0..usize::from(count) - 1);
        erase_in_a_blackout(&cluster, &gone);
        assert!(!is_read_within(&cluster, &volume, 1, 30 * SECOND), "it has gone on without a word");
        assert_eq!(cluster.advised_word(), names(&gone), "{:?}", cluster.status().warnings);
        cluster.go_on();
        assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND), "{:?}", cluster.status().warnings);
        assert!(cluster.status().warning(WarningCode::LossAwaitsAcceptance).is_none());
    }
}

/// Returns whether a volume with 3 copies is served after the controller has been away, beside an unused one with 2.
fn is_served_after_an_outage(cluster: &Cluster, take_nodes_away: impl FnOnce()) -> bool {
    let volume = replicated(cluster, 3, 8);
    cluster.create_volume("unused", 8, copies(2), false);
    cluster.attach(&volume, 0).write(0..8);
    cluster.close_volumes();
    take_nodes_away();
    cluster.process(Controller(0)).lose_power();
    cluster.world.run_for(8 * SECOND);
    cluster.ensure_running(Controller(0));
    is_read_within(cluster, &volume, 1, 30 * SECOND)
}

#[test]
fn a_controller_that_hears_every_recorder_waits_for_no_node_in_maintenance() {
    let cluster = Cluster::new(1, patient(9));
    let maintain = |node: usize| {
        cluster.ask(&MaintainNode { name: Node(node).to_string(), period: 3600 * SECOND }).unwrap();
        cluster.world.run_for(3 * SECOND);
        cluster.process(Node(node)).lose_power();
        cluster.world.run_for(6 * SECOND);
    };
    assert!(is_served_after_an_outage(&cluster, || (0..2).for_each(maintain)));
}

/// The two could have saved and acknowledged writes to the other volume alone, had an operator forgotten the five.
#[test]
#[should_panic(expected = "it waits for a word")]
fn three_copies_are_served_unaided_beside_two_if_two_recorders_die_with_the_controller() {
    let cluster = Cluster::new(1, patient(7));
    let kill = || (0..2).for_each(|node| cluster.process(Node(node)).lose_power());
    assert!(is_served_after_an_outage(&cluster, kill), "it waits for a word");
}

/// No room is then left for three copies.
fn kill_two_of_four_and_the_owner(cluster: &Cluster) {
    for &node in &cluster.first_extent_nodes()[..2] {
        cluster.process(Node(node)).lose_power();
    }
    cluster.restart(Gateway(0));
}

/// The copy that is left cannot tell this write from one that has reached no other.
#[test]
#[should_panic(expected = "the read waits")]
fn a_volume_is_read_after_a_takeover_although_its_last_writes_have_nowhere_to_be_copied() {
    let cluster = Cluster::new(1, patient(4));
    let volume = replicated(&cluster, 3, 8);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    kill_two_of_four_and_the_owner(&cluster);
    assert!(is_read_within(&cluster, &volume, 1, 60 * SECOND), "the read waits");
}

#[test]
fn a_volume_that_had_come_to_rest_is_read_whole_after_a_takeover_beside_two_dead_nodes() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, patient(4));
        let volume = replicated(&cluster, 3, 256);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(SECOND / 4);
        kill_two_of_four_and_the_owner(&cluster);
        assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "the other blocks wait")]
fn only_the_blocks_of_the_last_write_wait_after_a_takeover_that_has_nowhere_to_copy_them() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, patient(4));
        let volume = replicated(&cluster, 3, 256);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..16);
        guest.write(8..12);
        kill_two_of_four_and_the_owner(&cluster);
        assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND), "the other blocks wait, seed {seed}");
        let reader = cluster.attach(&volume, 1);
        reader.verify(12..24);
        let mut last = Box::pin(reader.begin_read(7..9));
        assert_eq!(cluster.world.try_block_on(10 * SECOND, &mut last), None, "seed {seed}");
        cluster.heal();
        assert_eq!(cluster.wait("the read", last), weir_sim::Outcome::Done);
    }
}

/// Only the two nodes that are away have the write, so the copy at hand does not show that its block is in doubt.
#[test]
fn an_unanswered_write_does_not_appear_after_the_next_owner_has_shown_its_block() {
    const BYTES: u32 = 4096;
    const PLACE: u64 = 100 * BYTES as u64;
    for seed in 0..4 {
        let cluster = Cluster::new(seed, patient(4));
        replicated(&cluster, 3, 256);
        let writer = plain_client(&cluster, 0, "disk");
        let write = |offset, byte| writer.write(offset, vec![byte; BYTES as usize].into());
        cluster.wait("a write", write(PLACE, 1)).unwrap();
        cluster.wait("a write", write(0, 2)).unwrap();
        let nodes = cluster.first_extent_nodes();
        let (short, long) = (nodes[0], &nodes[1..]);
        cluster.keep_from_node(0, short);
        assert!(cluster.world.try_block_on(20 * MILLISECOND, write(PLACE, 3)).is_none());
        cluster.process(Gateway(0)).lose_power();
        cluster.world.heal();
        cluster.world.restore_severed();
        long.iter().for_each(|&node| cluster.process(Node(node)).pause());

        let look = |gateway| {
            let reader = plain_client(&cluster, gateway, "disk");
            cluster.world.try_block_on(30 * SECOND, reader.read(PLACE, BYTES)).map(|read| read.unwrap()[0])
        };
        let first = look(1);
        cluster.process(Gateway(1)).lose_power();
        cluster.process(Node(short)).crash();
        long.iter().for_each(|&node| cluster.process(Node(node)).resume());
        cluster.ensure_running(Gateway(0));
        let second = look(0).expect("two copies are back");
        assert_eq!(first.unwrap_or(second), second, "the block has changed, seed {seed}");
    }
}

/// The command ends with the first answer that the cell is whole.
#[test]
fn one_word_is_enough_after_a_lost_store_although_a_node_has_started_without_its_disks() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, patient(5));
        let volume = replicated(&cluster, 2, 256);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        let late = cluster.first_extent_nodes()[0];
        cluster.black_out();
        ["slow", "flash"]
            .into_iter()
            .flat_map(|tier| cluster.drives_of(late, tier))
            .for_each(|it| it.unplug());
        cluster.stores[0].replace(Default::default());
        cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
        cluster.world.run_for(10 * SECOND);
        let word = GoOn { gate: Gate::early(), without: vec![Node(late).to_string()] };
        cluster.wait_until("the word to be taken", || cluster.ask(&word) == Recovery::Whole);
        assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND), "seed {seed}");
    }
}

#[test]
fn status_says_whom_to_forget_first_if_its_word_would_leave_out_a_quorum() {
    let cluster = Cluster::new(1, patient(3));
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    cluster.close_volumes();
    cluster.black_out();
    cluster.heal_but_for(&[1, 2]);
    cluster.world.run_for(10 * SECOND);
    let advice =
        || cluster.status().warning(WarningCode::AwaitsGoOn).map(|it| it.message.clone()).unwrap_or_default();
    assert!(advice().contains("stop n1, n2 for good and run `weir node forget`"), "{}", advice());
    for name in names(&[1, 2]).into_iter().flatten() {
        let forget = ForgetNode { name, even_with_last_copies: Added::always(true) };
        assert!(cluster.ask(&forget).err().is_none_or(|why| why.code == ErrorCode::Unconfirmed));
    }
    assert!(!advice().contains("weir node forget"), "{}", advice());
    let word = GoOn { gate: Gate::early(), without: names(&[1, 2]).unwrap_or_default() };
    cluster.wait_until("the word to be taken", || cluster.ask(&word) == Recovery::Whole);
}

#[test]
fn two_dead_nodes_need_no_word_although_the_controller_and_the_gateway_fail_with_them() {
    for nodes in 5..=8 {
        let cluster = Cluster::new(1, Shape::roomy(nodes));
        let volume = replicated(&cluster, 3, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(3 * SECOND);
        let dead = &cluster.first_extent_nodes()[..2];
        for machine in [Controller(0), Gateway(0), Node(dead[0]), Node(dead[1])] {
            cluster.process(machine).lose_power();
        }
        cluster.heal_but_for(dead);
        assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND), "{nodes} nodes");
    }
}
