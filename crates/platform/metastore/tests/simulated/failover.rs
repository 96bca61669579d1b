//! Tests of who leads. Times are virtual, so these test the rules and not the machine.

use std::time::Duration;

use weir_metastore::Deposed;

use crate::cell::{Cell, SECOND, records};

#[test]
fn an_idle_leader_is_left_alone_and_adds_nothing_to_the_log() {
    let cell = Cell::new(1, 3);
    let metadata_version = cell.leadership().metadata_version();
    cell.world.run_for(120 * SECOND);
    assert_eq!(
        (cell.leader_and_term(), cell.leadership().metadata_version()),
        (Some((0, 1)), metadata_version)
    );
}

#[test]
fn standbys_that_always_find_themselves_fitter_than_a_busy_leader_leave_it_time_to_catch_up() {
    let cell = Cell::new(1, 3);
    cell.controllers.iter().for_each(|it| *it.state.finds_itself_fitter.borrow_mut() = true);
    cell.world.run_for(25 * SECOND);
    assert_eq!(cell.leader_and_term().map(|(_, term)| term), Some(3));
    cell.world.run_for(10 * SECOND);
    assert!(cell.leader_and_term().is_some_and(|(_, term)| term > 3));
}

#[test]
fn a_leader_that_answers_late_now_and_then_is_not_replaced_for_hearing_fewer_nodes() {
    let cell = Cell::new(1, 3);
    for _ in 0..10 {
        cell.controllers[0].process.pause();
        cell.world.run_for(SECOND * 6 / 10);
        cell.controllers[0].process.resume();
        cell.controllers.iter().for_each(|it| *it.state.finds_itself_fitter.borrow_mut() = true);
        cell.world.run_for(3 * SECOND);
    }
    assert_eq!(cell.leader_and_term(), Some((0, 1)));
    cell.world.run_for(6 * SECOND);
    assert!(cell.leader_and_term().is_some_and(|(leader, term)| (leader, term) != (0, 1)));
}

#[test]
fn a_warm_standby_succeeds_a_crashed_leader_at_once() {
    let cell = Cell::new(2, 3);
    cell.commit("key", "value");
    cell.controllers[0].process.crash();
    cell.world.run_for(Duration::from_millis(350));

    let (successor, term) = cell.leader_and_term().unwrap();
    let state = &cell.controllers[successor].state;
    assert_eq!((term, state.resets.take(), state.records.take()), (2, 1, records([("key", "value")])));
    cell.world.run_for(30 * SECOND);
    assert_eq!(cell.leader_and_term(), Some((successor, 2)));
}

#[test]
fn a_restarted_leader_does_not_wait_for_itself() {
    let mut cell = Cell::new(3, 1);
    cell.restart(0);
    cell.world.run_for(Duration::from_millis(50));
    assert_eq!(cell.leader_and_term(), Some((0, 2)));
}

#[test]
fn a_frozen_leader_is_replaced_and_wakes_powerless() {
    let cell = Cell::new(4, 3);
    let old = cell.leadership();
    cell.controllers[0].process.pause();
    cell.world.run_for(Duration::from_millis(1600));
    assert_eq!(cell.leadership().term().0, 2);

    old.write(b"late", Some(b"write"));
    let (durable, confirmed) = (old.durable(), old.confirm());
    cell.controllers[0].process.resume();
    assert_eq!((cell.world.block_on(durable), cell.world.block_on(confirmed)), (Err(Deposed), Err(Deposed)));
    cell.world.run_for(30 * SECOND);
    assert_eq!((cell.leadership().term().0, cell.stored()), (2, records([])));
}

#[test]
fn a_successor_takes_for_the_leaderless_interval_no_time_in_which_anything_was_confirmed() {
    for seed in 0..50 {
        let cell = Cell::new(seed, 3);
        cell.run_in_demand(SECOND);
        cell.world.run_for(Duration::from_millis(7 * seed));
        let asked = cell.world.elapsed();
        cell.world.block_on(cell.leadership().confirm()).unwrap();
        cell.controllers[0].process.pause();
        while cell.leadership().term().0 == 1 {
            cell.world.run_for(Duration::from_millis(1));
        }
        let leaderless_interval = cell.leadership().leaderless_interval();
        assert!(
            SECOND / 2 < leaderless_interval && leaderless_interval <= cell.world.elapsed() - asked,
            "{leaderless_interval:?}"
        );
    }
}

#[test]
fn where_leading_makes_any_controller_slow_each_has_one_turn_and_no_more() {
    let cell = Cell::new(12, 3);
    for _ in 0..400 {
        let leader = &cell.controllers[cell.leader_and_term().unwrap().0].process;
        leader.pause();
        cell.world.run_for(Duration::from_millis(600));
        leader.resume();
        cell.world.run_for(Duration::from_millis(10));
    }
    assert_eq!(cell.leadership().term().0, 3);
}

#[test]
fn a_slow_store_or_a_slow_network_is_not_held_against_the_leader() {
    let cell = Cell::new(13, 3);
    cell.store.set_faults(|faults| faults.latency = Duration::from_millis(350));
    cell.run_in_demand(60 * SECOND);
    cell.store.set_faults(|faults| *faults = Default::default());
    let slow = weir_world::Latency::between(Duration::from_millis(250), Duration::from_millis(300));
    cell.world.adjust(|conditions| conditions.network_latency = slow);
    cell.run_in_demand(60 * SECOND);
    assert_eq!(cell.leader_and_term(), Some((0, 1)));
}

#[test]
fn a_standby_does_not_blame_the_leader_for_its_own_pause() {
    let cell = Cell::new(5, 2);
    cell.controllers[1].process.pause();
    cell.world.run_for(60 * SECOND);
    cell.controllers[1].process.resume();
    cell.world.run_for(10 * SECOND);
    assert_eq!(cell.leader_and_term(), Some((0, 1)));
}

#[test]
fn a_leader_is_given_time_to_load() {
    let cell = Cell::new(6, 3);
    cell.controllers.iter().for_each(|controller| *controller.state.loading.borrow_mut() = 4 * SECOND);
    cell.controllers[0].process.crash();
    cell.world.run_for(20 * SECOND);
    assert_eq!(cell.leadership().term().0, 2);
}

#[test]
fn controllers_that_cannot_hear_each_other_leave_a_useful_leader_alone() {
    let cell = Cell::new(7, 3);
    cell.world.partition("c0", "c1");
    cell.world.partition("c0", "c2");
    cell.run_in_demand(120 * SECOND);
    assert_eq!(cell.leader_and_term(), Some((0, 1)));
}

#[test]
fn a_leader_that_reaches_only_the_store_is_replaced_once() {
    let cell = Cell::new(8, 3);
    cell.world.isolate("c0");
    cell.world.run_for(2 * SECOND);
    cell.run_in_demand(120 * SECOND);
    assert!(matches!(cell.leader_and_term(), Some((1 | 2, 2))));
}

#[test]
fn a_leader_that_nobody_reaches_is_not_kept_by_its_own_writes() {
    let cell = Cell::new(8, 3);
    let old = cell.leadership();
    cell.world.isolate("c0");
    for _ in 0..20 {
        old.write(b"key", Some(b"value"));
        cell.world.run_for(SECOND / 10);
    }
    assert!(matches!(cell.leader_and_term(), Some((1 | 2, 2))));
}

#[test]
fn a_leader_that_reaches_only_its_peers_falls_silent_and_gives_way() {
    let cell = Cell::new(9, 3);
    let old = cell.leadership();
    cell.store.set_faults(|faults| faults.cut_off.extend(["c0".into()]));
    cell.world.run_for(2 * SECOND);
    let durable = old.durable();
    cell.world.run_for(SECOND);
    assert!(matches!(cell.leader_and_term(), Some((1 | 2, 2))));
    assert_eq!(cell.world.block_on(durable), Err(Deposed));
}

#[test]
fn an_outage_of_the_store_delays_commits_and_deposes_nobody() {
    let cell = Cell::new(10, 3);
    let leader = cell.leadership();
    cell.store.set_faults(|faults| faults.down = true);
    leader.write(b"key", Some(b"value"));
    assert_eq!(cell.world.try_block_on(12 * SECOND, leader.durable()), None);
    assert_eq!(cell.world.try_block_on(SECOND, leader.confirm()), None);

    cell.store.set_faults(|faults| faults.down = false);
    assert_eq!(cell.world.block_on(leader.durable()), Ok(()));
    cell.world.run_for(10 * SECOND);
    assert_eq!(cell.leader_and_term(), Some((0, 1)));
}

#[test]
fn a_confirmation_that_was_under_way_does_not_answer_a_later_caller() {
    let cell = Cell::new(11, 1);
    let leader = cell.leadership();
    cell.store.set_faults(|faults| faults.latency = SECOND / 10);
    let (before, early) = (cell.store.image(), leader.confirm());
    while cell.store.image() == before {
        cell.world.run_for(Duration::from_millis(1));
    }
    cell.store.replace(Default::default());
    let late = leader.confirm();
    assert_eq!((cell.world.block_on(early), cell.world.block_on(late)), (Ok(()), Err(Deposed)));
}
