//! Recoveries that take long, and owners that are asked for their volume meanwhile.

use std::rc::Rc;

use futures::FutureExt;
use futures::future::join_all;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Guest, Outcome, Shape, Volume};
use weir_world::Latency;

use crate::{MILLISECOND, SECOND, replicated};

/// Returns a volume whose owner has died. With no checkpoint, and a slow network, the replay takes many seconds.
fn with_a_long_recovery() -> (Cluster, Rc<Volume>) {
    // A journal that filled would have the log flushed, and that takes a checkpoint.
    let shape = Shape { gateways: 4, max_extent_slots: 4, flash_bytes: 512 << 20, ..Shape::roomy(6) };
    let cluster = Cluster::new(1, shape);
    let volume = replicated(&cluster, 2, 12_000);
    cluster.attach(&volume, 3).write(0..12_000);
    cluster.process(Gateway(3)).crash();
    let slow = Latency::between(20 * MILLISECOND, 21 * MILLISECOND);
    cluster.world.adjust(|conditions| conditions.network_latency = slow);
    (cluster, volume)
}

/// Has g0 begin the recovery, and returns a second into it.
fn begin_recovery<'a>(cluster: &'a Cluster, volume: &Rc<Volume>) -> Guest<'a> {
    let client = cluster.attach(volume, 0);
    let write = client.begin_write(8..9);
    cluster.world.run_for(MILLISECOND);
    cluster.wait_until("g0 to be the owner", || cluster.report_on(volume).owner.as_deref() == Some("g0"));
    cluster.world.run_for(SECOND);
    assert_eq!(write.now_or_never(), None, "the recovery is too short to show anything");
    client
}

#[test]
fn a_client_that_keeps_changing_gateways_is_served_however_long_the_recovery_takes() {
    let (cluster, volume) = with_a_long_recovery();
    let restless = cluster.multipath_client(&volume, &[0, 1], SECOND);
    cluster.world.run_for(11 * SECOND);
    assert!(restless.stalled_for() > 10 * SECOND, "the recovery is too short to show anything");
    cluster.wait_until("a write to be acknowledged", || restless.stalled_for() < SECOND);
}

#[test]
fn a_reader_is_served_though_every_owner_is_asked_to_leave_before_it_is_ready() {
    let (cluster, volume) = with_a_long_recovery();
    let _restless = cluster.multipath_client(&volume, &[0, 1], 150 * MILLISECOND);
    cluster.wait_until("a new owner", || cluster.report_on(&volume).owner.is_some_and(|owner| owner != "g3"));
    cluster.attach(&volume, 2).verify(0..64);
}

#[test]
fn an_owner_whose_recovery_is_stuck_gives_way_to_one_that_reaches_the_nodes() {
    let (cluster, volume) = with_a_long_recovery();
    let _client = begin_recovery(&cluster, &volume);
    (0..6).for_each(|node| cluster.partition(Gateway(0), Node(node)));
    cluster
        .world
        .adjust(|conditions| conditions.network_latency = Latency::between(MILLISECOND, MILLISECOND));

    let successor = cluster.attach(&volume, 1);
    assert_eq!(cluster.world.try_block_on(10 * SECOND, successor.begin_write(0..8)), Some(Outcome::Done));
}

#[test]
fn an_owner_that_dies_while_it_is_waited_for_is_replaced_when_its_lease_ends() {
    let (cluster, volume) = with_a_long_recovery();
    let _client = begin_recovery(&cluster, &volume);
    let successor = cluster.attach(&volume, 1);
    let mut write = Box::pin(successor.begin_write(0..8));
    assert_eq!(cluster.world.try_block_on(SECOND, &mut write), None);

    cluster.process(Gateway(0)).lose_power();
    cluster
        .world
        .adjust(|conditions| conditions.network_latency = Latency::between(MILLISECOND, MILLISECOND));
    assert_eq!(cluster.world.try_block_on(10 * SECOND, write), Some(Outcome::Done));
}

#[test]
fn a_recovery_does_not_queue_behind_volumes_that_are_catching_up() {
    // Reads that lie close share a seek, so a long queue takes this much data.
    const BLOCKS: u32 = 1 << 17;
    let cluster = Cluster::new(1, Shape { max_extent_slots: 1024, ..Shape::of_mebibytes(&[1024; 3]) });
    let volume = replicated(&cluster, 2, 64);
    let busy = cluster.create_volume("busy", BLOCKS, volume.policy, false);
    cluster.attach(&volume, 0).write(0..64);
    cluster.world.run_for(15 * SECOND);
    cluster.stop_gateway(0);
    cluster.attach(&busy, 1).write(0..BLOCKS);
    cluster.world.run_for(30 * SECOND);

    let readers: Vec<Guest> = (0..32).map(|_| cluster.attach(&busy, 1)).collect();
    let scattered = (0..16_384).map(|nth| nth * 40_507 % BLOCKS).zip(readers.iter().cycle());
    let mut backlog = join_all(scattered.map(|(block, reader)| reader.begin_read(block..block + 1)));
    cluster.world.run_for(100 * MILLISECOND);

    let guest = cluster.attach(&volume, 1);
    assert_eq!(cluster.world.try_block_on(2 * SECOND, guest.begin_write(0..1)), Some(Outcome::Done));
    assert_eq!(
        cluster.world.try_block_on(2 * SECOND, &mut backlog),
        None,
        "the backlog is too short to show anything"
    );
}

/// Its checkpoint can never be written. Meanwhile its cleaner keeps trying, and reads the same page each time.
#[test]
fn an_owner_that_keeps_reading_back_evicted_pages_does_not_take_that_for_progress() {
    let cluster = Cluster::new(1, Shape { map_cache_bytes: 4096, max_extent_slots: 16, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 3, 1200);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..1200);
    (0..100).for_each(|nth| guest.write(nth * 2..nth * 2 + 1));
    cluster.stop_gateway(0);
    cluster.attach(&volume, 1).write(1100..1101);
    cluster.black_out();
    cluster.heal();
    (0..2).for_each(|node| cluster.destroy(node));
    (0..2).for_each(|node| cluster.forget(node));
    let slow = Latency::between(20 * MILLISECOND, 21 * MILLISECOND);
    cluster.world.adjust(|conditions| conditions.network_latency = slow);

    let first = cluster.attach(&volume, 0);
    first.leave_write(0..1);
    cluster.wait_until("g0 to be the owner", || cluster.report_on(&volume).owner.as_deref() == Some("g0"));
    let second = cluster.attach(&volume, 1);
    assert_eq!(cluster.world.try_block_on(10 * SECOND, second.begin_write(0..1)), Some(Outcome::NoSpace));
}
