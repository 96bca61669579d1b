//! A gateway's volumes are spread over threads, and move between them while their clients stay connected.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use weir_commands::admin::ThrottleNode;
use weir_commands::names::UndeleteVolume;
use weir_core::Policy;
use weir_gateway::Threads;
use weir_sim::{Cluster, Guest, Machine, Outcome, Shape, Volume};

use crate::{MILLISECOND, SECOND, longest_wait_in_streams};

const BLOCKS: u32 = 64;

fn cluster_with(threads: Threads) -> Cluster {
    Cluster::new(1, Shape { gateway_threads: threads, throttle: false, ..Shape::roomy(5) })
}

fn volumes(cluster: &Cluster, count: usize, shared: bool) -> Vec<Rc<Volume>> {
    let create =
        |nth| cluster.create_volume(&format!("v{nth}"), BLOCKS, Policy::new(3, None).unwrap(), shared);
    (0..count).map(create).collect()
}

/// The gateway's main thread is not counted.
fn shards(cluster: &Cluster) -> usize {
    cluster.process(Machine::Gateway(0)).threads() - 1
}

/// Has each guest make about 100 requests a second. Returns the longest that one took. A broken connection fails it.
fn load(cluster: &Cluster, guests: &[Guest<'_>], time: Duration) -> Duration {
    longest_wait_in_streams(cluster, guests.iter().chain(guests), 0..BLOCKS, time, 40)
}

#[test]
fn threads_come_and_go_with_the_load_and_no_client_is_disconnected_or_kept_waiting() {
    let cluster = cluster_with(Threads::default());
    let guests: Vec<_> = volumes(&cluster, 6, false).iter().map(|volume| cluster.attach(volume, 0)).collect();
    load(&cluster, &guests, SECOND);
    assert_eq!(shards(&cluster), 1);

    cluster.world.adjust(|conditions| conditions.poll_cost = MILLISECOND);
    assert!(load(&cluster, &guests, 5 * SECOND) < 100 * MILLISECOND);
    assert_eq!(shards(&cluster), 4, "half of the machine's cores");

    cluster.world.adjust(|conditions| conditions.poll_cost = Duration::ZERO);
    assert!(load(&cluster, &guests[..2], 25 * SECOND) < 100 * MILLISECOND);
    assert_eq!(shards(&cluster), 1);
    guests.iter().for_each(|guest| guest.verify(0..BLOCKS));
}

#[test]
fn volumes_stay_on_their_thread_while_another_could_not_connect_to_the_nodes() {
    let cluster = cluster_with(Threads::default());
    let guests: Vec<_> = volumes(&cluster, 6, false).iter().map(|volume| cluster.attach(volume, 0)).collect();
    cluster.world.adjust(|conditions| (conditions.poll_cost, conditions.spare_files) = (MILLISECOND, 5));
    load(&cluster, &guests, 5 * SECOND);
    assert_eq!(shards(&cluster), 1);

    cluster.world.adjust(|conditions| conditions.spare_files = 1000);
    load(&cluster, &guests, 15 * SECOND);
    assert!(shards(&cluster) > 1);
}

#[test]
fn a_shared_volume_that_keeps_moving_serves_its_own_clients_and_another_gateways() {
    let cluster = cluster_with(Threads::between(1, 3).unwrap());
    let volume = &volumes(&cluster, 1, true)[0];
    let guests = [0, 0, 1].map(|gateway| cluster.share(volume, gateway));
    guests[0].write(0..BLOCKS);
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
    load(&cluster, &guests, 20 * SECOND);
    guests[2].verify(0..BLOCKS);
}

#[test]
fn moves_between_threads_cost_the_plain_uri_no_connection_and_forget_no_write() {
    let cluster = cluster_with(Threads::between(1, 3).unwrap());
    let volume = &volumes(&cluster, 1, true)[0];
    let [near, far, idle] = [0, 1, 1].map(|gateway| cluster.attach(volume, gateway));
    near.write(0..1);
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
    for _ in 0..100 {
        near.write(1..2);
        far.write(2..3);
        cluster.world.run_for(200 * MILLISECOND);
    }
    idle.write(3..4);
    assert_eq!(idle.try_write(0..1), Outcome::Disconnected);
}

#[test]
fn status_counts_one_gateway_and_every_write_whichever_thread_took_it() {
    let cluster = cluster_with(Threads::between(1, 3).unwrap());
    let guests: Vec<_> = volumes(&cluster, 3, false).iter().map(|volume| cluster.attach(volume, 0)).collect();
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
    for _ in 0..40 {
        guests.iter().for_each(|guest| guest.write(0..1));
        cluster.world.run_for(300 * MILLISECOND);
    }
    cluster.world.run_for(2 * SECOND);
    let status = cluster.status();
    assert_eq!((status.counters.client_writes, status.gateways.len()), (120, cluster.shape.gateways));
}

#[test]
fn a_gateway_that_is_stopped_hands_back_the_volumes_of_every_thread() {
    let cluster = cluster_with(Threads::between(3, 3).unwrap());
    let volumes = volumes(&cluster, 3, false);
    volumes.iter().for_each(|volume| cluster.attach(volume, 0).write(0..BLOCKS));
    cluster.stop_gateway(0);
    let began = cluster.world.elapsed();
    volumes.iter().for_each(|volume| cluster.attach(volume, 1).write(0..1));
    assert!(cluster.world.elapsed() - began < SECOND, "a lease was waited out");
}

#[test]
fn a_gateway_with_a_thread_that_hangs_loses_its_volumes_to_another() {
    let cluster = cluster_with(Threads::between(2, 2).unwrap());
    let volumes = volumes(&cluster, 2, false);
    let guests: Vec<_> = volumes.iter().map(|volume| cluster.attach(volume, 0)).collect();
    guests.iter().for_each(|guest| guest.write(0..BLOCKS));
    cluster.process(Machine::Gateway(0)).stall_a_thread(30 * SECOND);
    let began = cluster.world.elapsed();
    volumes.iter().for_each(|volume| cluster.attach(volume, 1).write(0..BLOCKS));
    assert!(cluster.world.elapsed() - began < 10 * SECOND);
    // The first gateway must not answer these from what it knew.
    cluster.world.block_on(join_all(guests.iter().map(|guest| guest.begin_read(0..4))));
}

#[test]
fn the_client_of_an_undeleted_volume_stays_connected_when_the_volume_changes_threads() {
    let shape = Shape {
        keep_deleted: 3600 * SECOND,
        gateways: 1,
        gateway_threads: Threads::between(2, 2).unwrap(),
        ..Shape::roomy(4)
    };
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", 64, Policy::new(2, None).unwrap(), false);
    cluster.attach(&volume, 0).write(0..64);
    let id = cluster.report_on(&volume).info.id;
    cluster.delete_volume(&volume);
    // The gateway adopts the deleted volume meanwhile, to seal its log.
    cluster.world.run_for(20 * SECOND);
    let request = cluster.world.host().random();
    cluster.ask_front(&UndeleteVolume { request, volume: id, name: volume.name.clone() }).unwrap();

    let guest = cluster.attach(&volume, 0);
    guest.write(0..1);
    // This makes the gateway move the volume from thread to thread.
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
    for turn in 0..50 {
        cluster.world.run_for(SECOND / 4);
        assert_eq!(guest.try_write(0..1), Outcome::Done, "write {turn}");
    }
}

/// A scrub has a gateway compare the copies of unsigned data, one extent at a time.
#[test]
fn a_thread_is_not_stopped_while_a_scrub_waits_for_it() {
    let shape = Shape { gateways: 2, gateway_threads: Threads::default(), ..Shape::roomy(5) };
    let cluster = Cluster::with_old_data(1, shape);
    cluster.attach(&crate::replicated(&cluster, 3, 4096), 1).write(0..4096);
    cluster.stop_gateway(1);
    cluster.begin_checking_jobs();
    let volumes = volumes(&cluster, 6, false);
    let guests: Vec<_> = volumes.iter().map(|volume| cluster.attach(volume, 0)).collect();
    // The new term grants nothing at first, and guests that wait are no load.
    guests[0].write(0..1);
    cluster.world.adjust(|conditions| conditions.poll_cost = MILLISECOND);
    load(&cluster, &guests, 5 * SECOND);
    cluster.world.adjust(|conditions| conditions.poll_cost = Duration::ZERO);
    // A thread without volumes gets the scrub's errands, and has nothing else to finish before it stops.
    drop(guests);
    volumes.iter().for_each(|volume| cluster.delete_volume(volume));
    for name in (0..5).map(|node| Machine::Node(node).to_string()) {
        cluster.ask(&ThrottleNode { name, added_latency: 300 * MILLISECOND }).unwrap();
    }
    assert!(shards(&cluster) > 1);
    let began = cluster.world.elapsed();
    cluster.scrub();
    // Threads are stopped once they have been needless for 20 s.
    assert!(cluster.world.elapsed() - began > 30 * SECOND, "the scrub is too short to show anything");
    cluster.wait_until("the threads to be stopped", || shards(&cluster) == 1);
}
