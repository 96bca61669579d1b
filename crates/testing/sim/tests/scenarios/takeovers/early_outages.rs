//! The controllers are lost just after something that calls for new credit, a new roll or a new claim. Times are virtual.

use weir_commands::admin::DrainNode;
use weir_commands::volumes::ChangePolicy;
use weir_core::Policy;
use weir_gateway::Threads;
use weir_metastore::store::Image;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Guest, Shape, Volume};

use super::credit::{BLOCKS, credit_bytes, kill_controllers, rewrites, shape, writer};
use crate::{MILLISECOND, replicated};

type Event = fn(&Cluster, &Volume);

fn drain(cluster: &Cluster, _: &Volume) {
    assert!(cluster.drain(0));
}

fn call_for_new_policy(volume: &Volume) -> ChangePolicy {
    ChangePolicy {
        name: volume.name.clone(),
        policy: Policy::new(3, None).unwrap(),
        seen: Default::default(),
    }
}

fn new_policy(cluster: &Cluster, volume: &Volume) {
    cluster.ask(&call_for_new_policy(volume)).unwrap();
}

fn lost_store(cluster: &Cluster, _: &Volume) {
    cluster.stores[0].replace(Image::default());
}

fn blackout_of_all_but_gateways(cluster: &Cluster, _: &Volume) {
    kill_controllers(cluster);
    (0..cluster.shape.nodes()).for_each(|node| cluster.process(Node(node)).lose_power());
    cluster.heal();
}

fn move_between_threads(cluster: &Cluster, _: &Volume) {
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
    while cluster.process(Gateway(0)).threads() < 3 {
        cluster.world.run_for(MILLISECOND);
    }
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.0);
}

/// Returns what `meanwhile` does, and whether the guest goes on if the controllers are lost after that.
fn outage_after<T>(event: Event, meanwhile: impl FnOnce(&Cluster) -> T) -> (T, bool) {
    let cluster = Cluster::new(1, Shape { gateway_threads: Threads::between(1, 2).unwrap(), ..shape(8) });
    let volume = replicated(&cluster, 2, BLOCKS);
    let guest = writer(&cluster, &volume);
    event(&cluster, &volume);
    let seen = meanwhile(&cluster);
    kill_controllers(&cluster);
    (seen, rewrites(&cluster, &guest))
}

#[track_caller]
fn assert_goes_on(event: Event, milliseconds: impl IntoIterator<Item = u32>) {
    for delay in milliseconds.into_iter().map(|count| count * MILLISECOND) {
        let ((), goes_on) = outage_after(event, |cluster| cluster.world.run_for(delay));
        assert!(goes_on, "an outage after {delay:?} has stopped the guest");
    }
}

#[test]
fn a_guest_goes_on_just_after_a_drain_has_begun() {
    assert_goes_on(drain, (50..600).step_by(100));
}

#[test]
fn a_guest_goes_on_just_after_its_volume_has_been_given_a_third_copy() {
    assert_goes_on(new_policy, (50..600).step_by(100));
}

#[test]
fn a_guest_goes_on_that_has_not_written_since_its_volume_moved_to_another_thread() {
    assert_goes_on(move_between_threads, [200, 5000]);
}

#[test]
fn status_shows_credit_again_only_once_a_guest_would_go_on() {
    for event in [drain, new_policy, lost_store, blackout_of_all_but_gateways] {
        let await_credit = |cluster: &Cluster| {
            (0..2000).any(|_| {
                cluster.world.run_for(5 * MILLISECOND);
                credit_bytes(cluster) > 0
            })
        };
        assert_eq!(outage_after(event, await_credit), (true, true));
    }
}

#[test]
fn a_guest_goes_on_if_the_controllers_are_lost_while_its_credit_is_being_replaced() {
    assert_goes_on(|cluster, volume| cluster.tell(call_for_new_policy(volume)), 0..100);
}

/// Has the controllers lost at each of these moments after the `event`. The store is slow enough for them to fall between all
/// the steps of a revision. The gateway dies too, so that only the notebooks tell of what it has written.
#[track_caller]
fn assert_nothing_is_lost(nodes: usize, event: Event, milliseconds: impl Iterator<Item = u32>) {
    for delay in milliseconds.map(|count| count * MILLISECOND) {
        let cluster = Cluster::new(1, Shape { checks_jobs: true, ..shape(nodes) });
        let volume = replicated(&cluster, 2, BLOCKS);
        let guest = writer(&cluster, &volume);
        cluster.stores[0].set_faults(|faults| faults.delay = 40 * MILLISECOND);
        event(&cluster, &volume);
        cluster.world.run_for(delay);
        kill_controllers(&cluster);
        assert!(rewrites(&cluster, &guest), "an outage after {delay:?} has stopped the guest");
        cluster.process(Gateway(0)).lose_power();
        cluster.heal();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn nothing_stops_or_is_lost_while_a_credit_gets_a_third_copy() {
    assert_nothing_is_lost(
        8,
        |cluster, volume| cluster.tell(call_for_new_policy(volume)),
        (0..600).step_by(30),
    );
}

#[test]
fn nothing_stops_or_is_lost_while_a_credit_gives_a_third_copy_up() {
    let widen_and_narrow: Event = |cluster, volume| {
        new_policy(cluster, volume);
        cluster.world.run_for(5000 * MILLISECOND);
        cluster.tell(ChangePolicy { policy: crate::copies(2), ..call_for_new_policy(volume) });
        cluster.restart(Node(1));
    };
    assert_nothing_is_lost(7, widen_and_narrow, (0..1200).step_by(40));
}

#[test]
fn nothing_stops_or_is_lost_while_a_credit_makes_room_for_another_gateway() {
    let start_a_guest: Event = |cluster, _| {
        cluster.attach(&cluster.create_volume("other", BLOCKS, crate::copies(2), false), 1).verify(0..1)
    };
    assert_nothing_is_lost(8, start_a_guest, (0..900).step_by(30));
}

#[test]
fn nothing_stops_or_is_lost_after_a_holder_of_the_notes_has_restarted() {
    assert_nothing_is_lost(6, |cluster, _| cluster.restart(Node(0)), (0..1200).step_by(40));
}

#[test]
fn nothing_stops_or_is_lost_while_a_credit_gets_a_holder_back() {
    let be_away: Event = |cluster, _| {
        cluster.process(Node(0)).lose_power();
        cluster.world.run_for(15_000 * MILLISECOND);
        cluster.ensure_running(Node(0));
    };
    assert_nothing_is_lost(6, be_away, (0..1200).step_by(40));
}

#[test]
fn a_third_copy_is_not_confirmed_while_a_revision_for_two_is_pending() {
    // The credit of a gateway that is paused for longer is ended instead.
    for delay in [800, 1000].map(|count| count * MILLISECOND) {
        let cluster = Cluster::new(1, shape(7));
        let volume = replicated(&cluster, 2, BLOCKS);
        let _guest = writer(&cluster, &volume);
        new_policy(&cluster, &volume);
        cluster.world.run_for(5000 * MILLISECOND);
        cluster.process(Gateway(0)).pause();
        cluster.tell(ChangePolicy { policy: crate::copies(2), ..call_for_new_policy(&volume) });
        cluster.restart(Node(1));
        cluster.world.run_for(delay);
        let answer = cluster.ask_within(300 * MILLISECOND, &call_for_new_policy(&volume));
        assert!(answer.is_none_or(|it| it.is_err()), "it is confirmed after {delay:?}");
        cluster.process(Gateway(0)).resume();
        new_policy(&cluster, &volume);
    }
}

#[test]
fn a_guest_goes_on_if_the_controllers_are_lost_again_while_its_used_credit_is_being_replaced() {
    let use_credit = |cluster: &Cluster, guest: &Guest| {
        kill_controllers(cluster);
        assert!(rewrites(cluster, guest));
        cluster.heal();
        cluster.stores[0].set_faults(|faults| faults.delay = 100 * MILLISECOND);
    };
    for delay in (0..9000).step_by(100).map(|count| count * MILLISECOND) {
        let cluster = Cluster::new(1, shape(5));
        let guest = writer(&cluster, &replicated(&cluster, 2, BLOCKS));
        use_credit(&cluster, &guest);
        cluster.world.run_for(delay);
        kill_controllers(&cluster);
        assert!(rewrites(&cluster, &guest), "an outage after {delay:?} has stopped the guest");
    }
}

/// The gateway dies in the second outage, so the next leader has only the notebooks of the used credit and of its sequel.
#[test]
fn nothing_stops_or_is_lost_while_a_used_credit_gets_its_sequel() {
    for delay in (1800..4200).step_by(60).map(|count| count * MILLISECOND) {
        let cluster = Cluster::new(2, Shape { checks_jobs: true, ..shape(6) });
        let volume = replicated(&cluster, 2, BLOCKS);
        let guest = writer(&cluster, &volume);
        for pause in [delay, Default::default()] {
            kill_controllers(&cluster);
            assert!(rewrites(&cluster, &guest), "an outage after {delay:?} has stopped the guest");
            if pause.is_zero() {
                cluster.process(Gateway(0)).lose_power();
            }
            cluster.heal();
            cluster.stores[0].set_faults(|faults| faults.delay = 40 * MILLISECOND);
            cluster.world.run_for(pause);
        }
        cluster.read_back(&volume, 1);
    }
}

/// The store is slow enough for the outage to fall between all the steps that follow the `event`.
#[track_caller]
fn assert_reads_go_on(event: Event) {
    for delay in (0..900).step_by(15).map(|count| count * MILLISECOND) {
        let cluster = Cluster::new(1, Shape { gateway_threads: Threads::between(1, 2).unwrap(), ..shape(8) });
        let volume = replicated(&cluster, 2, BLOCKS);
        let guest = writer(&cluster, &volume);
        cluster.stores[0].set_faults(|faults| faults.delay = 40 * MILLISECOND);
        event(&cluster, &volume);
        cluster.world.run_for(delay);
        kill_controllers(&cluster);
        cluster.world.run_for(10_000 * MILLISECOND);
        let read = cluster.world.try_block_on(5000 * MILLISECOND, guest.begin_read(0..8));
        assert!(read.is_some(), "an outage after {delay:?} has stopped the guest");
    }
}

#[test]
#[should_panic(expected = "has stopped the guest")]
fn reads_go_on_if_the_controllers_are_lost_in_the_middle_of_a_move_between_threads() {
    assert_reads_go_on(move_between_threads);
}

#[test]
fn reads_go_on_if_the_controllers_are_lost_in_the_middle_of_a_change_of_recorders() {
    assert_reads_go_on(|cluster, _| cluster.tell(DrainNode { name: Node(0).to_string() }));
}

#[test]
fn a_guest_goes_on_if_the_controllers_are_lost_seconds_after_a_blackout() {
    assert_goes_on(blackout_of_all_but_gateways, [5000]);
}

#[test]
fn reads_go_on_if_the_store_is_lost_just_after_a_failover() {
    for delay in (0..40).map(|count| count * MILLISECOND) {
        let cluster = Cluster::new(1, shape(8));
        let guest = writer(&cluster, &replicated(&cluster, 2, BLOCKS));
        cluster.partition(Controller(0), Gateway(0));
        cluster.world.run_for(250 * MILLISECOND);
        kill_controllers(&cluster);
        cluster.heal();
        cluster.world.run_for(delay);
        cluster.stores[0].set_faults(|faults| faults.down = true);
        cluster.world.run_for(10_000 * MILLISECOND);
        let read = cluster.world.try_block_on(5000 * MILLISECOND, guest.begin_read(0..8));
        assert!(read.is_some(), "an outage after {delay:?} has stopped the guest");
    }
}

/// Meanwhile it has lived on the recorders, so the leader takes its lease for long over.
#[test]
fn reads_go_on_in_a_second_outage_although_their_gateway_was_slow_to_find_the_leader() {
    for (is_paused, delay) in [false, true].into_iter().flat_map(|it| [(it, 1500), (it, 3000)]) {
        let cluster = Cluster::new(1, Shape { controllers: 1, ..shape(8) });
        let guest = writer(&cluster, &replicated(&cluster, 2, BLOCKS));
        if is_paused {
            cluster.process(Controller(0)).pause()
        } else {
            kill_controllers(&cluster)
        }
        cluster.world.run_for(20_000 * MILLISECOND);
        cluster.process(Gateway(0)).pause();
        cluster.ensure_running(Controller(0));
        cluster.world.run_for(delay * MILLISECOND);
        kill_controllers(&cluster);
        cluster.process(Gateway(0)).resume();
        cluster.world.run_for(10_000 * MILLISECOND);
        let read = cluster.world.try_block_on(5000 * MILLISECOND, guest.begin_read(0..8));
        assert!(read.is_some(), "an outage after {delay} ms has stopped the guest, paused: {is_paused}");
    }
}
