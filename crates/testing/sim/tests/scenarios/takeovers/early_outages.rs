//! The controllers are lost just after something that calls for new credit, a new roll or a new claim. Times are virtual.

use weir_core::Policy;
use weir_gateway::Threads;
use weir_metastore::store::Image;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Shape, Volume};
use weir_wire::admin::ChangePolicy;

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

/// C1
#[test]
#[should_panic(expected = "has stopped the guest")]
fn a_guest_goes_on_if_the_controllers_are_lost_while_its_credit_is_being_replaced() {
    assert_goes_on(|cluster, volume| cluster.tell(call_for_new_policy(volume)), 0..100);
}
