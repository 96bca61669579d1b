//! Nodes fail at the very moment when status first says that the cell is whole. The recorders must be whole too by then.

use weir_commands::admin::{MaintainNode, ResumeNode};
use weir_commands::volumes::GrowVolume;
use weir_core::AfterBlackout;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Guest, Outcome, Shape};
use weir_wire::WarningCode;
use weir_wire::types::NodeState;

use crate::{MILLISECOND, SECOND, is_read_within, replicated};

const BLOCKS: u32 = 256;

fn cell_of(nodes: usize, seed: u64) -> Cluster {
    Cluster::new(seed, Shape { rebuild_after: 2 * SECOND, ..Shape::roomy(nodes) })
}

/// Returns as soon as these nodes are lost, the others are up, and nothing is degraded.
fn await_first_whole_status(cluster: &Cluster, lost: &[usize]) {
    let deadline = cluster.world.elapsed() + 120 * SECOND;
    loop {
        let status = cluster.status();
        let is_lost = |name: &str| lost.iter().any(|&node| Node(node).to_string() == name);
        let expected = |name| if is_lost(name) { NodeState::Lost } else { NodeState::Up };
        if status.degraded_bytes == 0 && status.nodes.iter().all(|node| node.state == expected(&node.name)) {
            return;
        }
        assert!(cluster.world.elapsed() < deadline, "the cell never became whole: {:?}", status.warnings);
        cluster.world.run_for(MILLISECOND);
    }
}

fn kill(cluster: &Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&node| cluster.process(Node(node)).crash());
}

/// This takes several new extents, each of which must be saved.
fn takes_writes(cluster: &Cluster, guest: &Guest<'_>) -> bool {
    cluster.world.try_block_on(30 * SECOND, guest.begin_write(0..BLOCKS)) == Some(Outcome::Done)
}

/// This is for a cell that has too few nodes left to take writes.
fn saves_changes(cluster: &Cluster) -> bool {
    let grow = GrowVolume { name: "disk".into(), size_bytes: 2 << 20, seen: Default::default() };
    cluster.try_ask(&grow).is_some_and(|answer| answer.is_ok())
}

fn failing_seeds(passes: impl Fn(u64) -> bool) -> Vec<u64> {
    (0..40).filter(|&seed| !passes(seed)).collect()
}

#[test]
fn once_two_lost_nodes_are_shown_as_up_again_two_others_may_fail() {
    let failing = failing_seeds(|seed| {
        let cluster = cell_of(6, seed);
        let guest = cluster.attach(&replicated(&cluster, 3, BLOCKS), 0);
        guest.write(0..BLOCKS);
        kill(&cluster, &[0, 1]);
        await_first_whole_status(&cluster, &[0, 1]);
        cluster.world.run_for(seed as u32 * 300 * MILLISECOND);

        cluster.heal();
        await_first_whole_status(&cluster, &[]);
        kill(&cluster, &[2, 3]);
        takes_writes(&cluster, &guest)
    });
    assert!(failing.is_empty(), "{failing:?}");
}

/// Two lost nodes of six return with a restart of all, after which the leases of the four former recorders take seconds to end.
fn takes_writes_after_two_deaths_in_that_time(seed: u64, then: impl Fn(&Cluster)) -> bool {
    let cluster = cell_of(6, seed);
    let guest = cluster.attach(&replicated(&cluster, 3, BLOCKS), 0);
    guest.write(0..BLOCKS);
    kill(&cluster, &[0, 1]);
    await_first_whole_status(&cluster, &[0, 1]);
    (0..6).for_each(|node| cluster.restart(Node(node)));
    cluster.world.run_for(SECOND + seed as u32 * 100 * MILLISECOND);
    kill(&cluster, &[2, 3]);
    then(&cluster);
    takes_writes(&cluster, &guest)
}

#[test]
fn a_change_of_recorders_is_finished_although_the_former_ones_can_no_longer_save() {
    let failing = failing_seeds(|seed| takes_writes_after_two_deaths_in_that_time(seed, |_| ()));
    assert!(failing.is_empty(), "{failing:?}");
}

/// Few recorders
#[test]
#[should_panic(expected = "writes have stopped")]
fn a_new_leader_finishes_a_change_of_recorders_although_the_former_ones_can_no_longer_save() {
    let fail_over = |cluster: &Cluster| cluster.restart(cluster.active_controller());
    assert!(takes_writes_after_two_deaths_in_that_time(1, fail_over), "writes have stopped");
}

/// A node that has failed to take a copy is otherwise passed over for some seconds.
#[test]
fn nodes_whose_disks_had_refused_the_metadata_record_again_before_they_are_shown_as_up() {
    let failing = failing_seeds(|seed| {
        let cluster = cell_of(5, seed);
        let guest = cluster.attach(&replicated(&cluster, 3, BLOCKS), 0);
        guest.write(0..BLOCKS);
        let refuse_writes_to =
            |end| cluster.drives_of(0, "").iter().for_each(|it| it.refuse_writes_to(0..end));
        refuse_writes_to(u64::MAX);
        guest.write(0..BLOCKS);
        await_first_whole_status(&cluster, &[0]);

        refuse_writes_to(0);
        cluster.restart(Node(0));
        await_first_whole_status(&cluster, &[]);
        kill(&cluster, &[2, 3]);
        saves_changes(&cluster)
    });
    assert!(failing.is_empty(), "{failing:?}");
}

#[test]
fn once_two_lost_nodes_are_shown_as_repaired_another_may_fail() {
    let failing = failing_seeds(|seed| {
        let cluster = cell_of(9, seed);
        let guest = cluster.attach(&replicated(&cluster, 3, BLOCKS), 0);
        guest.write(0..8);
        kill(&cluster, &[0, 1]);
        await_first_whole_status(&cluster, &[0, 1]);
        kill(&cluster, &[2]);
        takes_writes(&cluster, &guest)
    });
    assert!(failing.is_empty(), "{failing:?}");
}

#[test]
fn once_a_resumed_node_is_shown_as_up_two_others_may_fail() {
    let failing = failing_seeds(|seed| {
        let cluster = cell_of(5, seed);
        let guest = cluster.attach(&replicated(&cluster, 3, BLOCKS), 0);
        guest.write(0..BLOCKS);
        let name = || Node(0).to_string();
        cluster.ask(&MaintainNode { name: name(), period: 3600 * SECOND }).unwrap();
        cluster.world.run_for(seed as u32 * 300 * MILLISECOND);
        cluster.ask(&ResumeNode { name: name() }).unwrap();
        await_first_whole_status(&cluster, &[]);
        kill(&cluster, &[2, 3]);
        saves_changes(&cluster)
    });
    assert!(failing.is_empty(), "{failing:?}");
}

#[test]
fn an_empty_node_that_gets_data_before_it_records_is_suspect_but_degrades_nothing() {
    let has_held_data_as_suspect = |&seed: &u64| {
        let cluster = cell_of(5, seed);
        let guest = cluster.attach(&replicated(&cluster, 3, BLOCKS), 0);
        assert!(cluster.drain(0));
        cluster.wait_until_empty(0);
        // It ceases to record, and the next change of recorders takes seconds.
        cluster.world.run_for(10 * SECOND);
        (1..5).for_each(|node| cluster.restart(Node(node)));
        cluster.world.run_for(SECOND);
        await_first_whole_status(&cluster, &[]);
        cluster.world.run_for(seed as u32 * 300 * MILLISECOND);
        drop(guest.begin_write(0..BLOCKS));
        cluster.ask(&ResumeNode { name: Node(0).to_string() }).unwrap();
        let is_suspect_with_data = |_: &u32| {
            let status = cluster.status();
            assert_eq!(status.degraded_bytes, 0, "seed {seed}");
            guest.write(0..BLOCKS);
            status.nodes.iter().any(|node| node.state == NodeState::Suspect && node.used_bytes > 0)
        };
        (0..4).filter(is_suspect_with_data).count() > 0
    };
    assert!((0..20).filter(has_held_data_as_suspect).count() > 0);
}

/// Status may show a lost node as suspect, but does not count its room.
fn is_written_off(cluster: &Cluster, node: usize) -> bool {
    let mut reports = cluster.status().nodes.into_iter();
    let report = reports.find(|it| it.name == Node(node).to_string()).unwrap();
    report.space.values().all(|space| space.reserve_bytes == 0)
}

#[test]
fn a_node_is_not_declared_lost_for_the_time_that_it_has_waited_for_the_store_to_be_validated() {
    let cluster = cell_of(5, 1);
    cluster.attach(&replicated(&cluster, 3, BLOCKS), 0).write(0..BLOCKS);
    cluster.black_out();
    cluster.shape.controllers_of(0).chain([Node(0)]).for_each(|it| cluster.ensure_running(it));
    cluster.world.run_for(5 * SECOND);

    // Its inventory takes a moment.
    cluster.heal();
    cluster.process(Node(0)).pause();
    cluster.world.run_for(700 * MILLISECOND);
    assert!(!cluster.status().warns(WarningCode::StoreUnvalidated));
    assert!(!is_written_off(&cluster, 0));
}

/// Of three recorders, a blank one and one that has restarted would be too many.
#[test]
fn a_store_that_goes_back_just_after_the_recorders_began_to_shrink_to_three_is_recovered() {
    for seed in 0..4 {
        let cluster = cell_of(5, seed);
        let (volume, old) = (replicated(&cluster, 3, BLOCKS), cluster.stores[0].image());
        cluster.attach(&volume, 0).write(0..BLOCKS);
        // A change of recorders takes seconds if they have only just started.
        (2..5).for_each(|node| cluster.restart(Node(node)));
        kill(&cluster, &[0, 1]);
        cluster.wait_until("both to be lost", || is_written_off(&cluster, 0) && is_written_off(&cluster, 1));
        cluster.world.run_for(200 * MILLISECOND);
        cluster.heal();
        cluster.world.run_for(2 * SECOND);

        cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).lose_power());
        cluster.stores[0].replace(old);
        cluster.destroy(2);
        cluster.restart(Node(3));
        cluster.heal();
        if cluster.shape.after_blackout == AfterBlackout::Wait {
            cluster.world.run_for(10 * SECOND);
            assert_eq!(cluster.advised_word(), Some(vec![Node(2).to_string()]), "seed {seed}");
            cluster.go_on();
        }
        assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND), "seed {seed}");
    }
}

#[test]
fn nodes_whose_maintenance_has_been_accepted_can_all_be_stopped_at_once() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    cluster.attach(&crate::replicated(&cluster, 2, 8), 0).verify(0..1);
    cluster.world.run_for(10 * SECOND);
    // Recorders that have just restarted cannot be replaced for some seconds.
    (0..5).for_each(|node| cluster.restart(Node(node)));
    cluster.world.run_for(3 * SECOND);
    let is_accepted = |&node: &usize| {
        cluster.ask(&MaintainNode { name: Node(node).to_string(), period: 3600 * SECOND }).is_ok()
    };
    let spared = Vec::from_iter((0..3).filter(is_accepted));
    assert!(spared.len() >= 2, "{spared:?}");
    kill(&cluster, &spared);
    assert!(saves_changes(&cluster));
}

again_with_the_word_in_advance! {
    a_store_that_goes_back_just_after_the_recorders_began_to_shrink_to_three_is_recovered,
}
