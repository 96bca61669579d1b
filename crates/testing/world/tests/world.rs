//! Tests that the simulated network, processes and drives behave as real ones do.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use weir_host::device::Durability;
use weir_host::net::Stream;
use weir_host::{Inbox, Outbox};
use weir_world::{Clock, DiskFaults, Process, World};

const SECOND: Duration = Duration::from_secs(1);

fn connect(world: &World, client: &Process, server: &Process) -> (Rc<dyn Stream>, Rc<dyn Stream>) {
    let listener = server.host().listen("server:1").unwrap();
    let (near, far) = world.block_on(join(client.host().connect("server:1"), listener.accept()));
    (near.unwrap(), far.unwrap())
}

fn send(process: &Process, stream: &Rc<dyn Stream>, data: impl Into<Bytes>) -> Rc<Outbox> {
    let (outbox, stream) = (Rc::new(Outbox::default()), stream.clone());
    outbox.push(data.into());
    let pumped = outbox.clone();
    process.spawn(async move { drop(pumped.pump(&*stream).await) });
    outbox
}

fn transfer(seed: u64) -> u64 {
    let world = World::new(seed);
    let (client, server) = (world.start("client"), world.start("server"));
    let (near, far) = connect(&world, &client, &server);
    let data: Vec<u8> = (0..3_000_000_u32).map(|i| (i % 251) as u8).collect();
    send(&client, &near, data.clone());
    assert!(world.block_on(Inbox::new(far).take(data.len())).unwrap() == data);
    world.digest()
}

#[test]
fn bytes_arrive_in_order_and_a_seed_decides_the_whole_run() {
    assert_eq!(transfer(1), transfer(1));
    assert_ne!(transfer(1), transfer(2));
}

#[test]
fn a_one_way_partition_delays_one_direction_and_loses_nothing() {
    let world = World::new(1);
    let (client, server) = (world.start("client"), world.start("server"));
    let (near, far) = connect(&world, &client, &server);
    world.partition_one_way("client", "server");
    send(&client, &near, "up");
    send(&server, &far, "down");
    let (mut near, mut far) = (Inbox::new(near), Inbox::new(far));
    assert_eq!(world.block_on(near.take(4)).unwrap(), "down");
    assert!(world.try_block_on(60 * SECOND, far.fill(1)).is_none());
    world.heal();
    assert_eq!(world.block_on(far.take(2)).unwrap(), "up");
}

#[test]
fn a_close_is_seen_before_what_preceded_it_has_been_read() {
    let world = World::new(1);
    let (client, server) = (world.start("client"), world.start("server"));
    let (near, far) = connect(&world, &client, &server);
    world.block_on(send(&client, &near, "last").drained_to(0));
    near.close();
    world.run_for(SECOND);
    assert!(far.peer_has_closed());
    let mut far = Inbox::new(far);
    assert_eq!(world.block_on(far.take(4)).unwrap(), "last");
    assert!(world.block_on(far.fill(1)).is_err());
}

#[test]
fn a_writer_waits_for_a_paused_reader_and_hears_of_its_crash() {
    let world = World::new(1);
    let (client, server) = (world.start("client"), world.start("server"));
    let (near, _far) = connect(&world, &client, &server);
    server.pause();
    let outbox = send(&client, &near, vec![0; 1 << 20]);
    world.run_for(SECOND);
    assert!(outbox.queued_bytes() > 0);
    server.crash();
    world.run_for(SECOND);
    assert!(outbox.is_closed());
}

#[test]
fn a_power_loss_is_silent_until_the_machine_is_back() {
    let world = World::new(1);
    let (client, server) = (world.start("client"), world.start("server"));
    let (near, _far) = connect(&world, &client, &server);
    server.lose_power();
    send(&client, &near, "anyone?");
    assert!(world.try_block_on(60 * SECOND, client.host().connect("server:1")).is_none());
    assert!(!near.peer_has_closed());
    world.start("server");
    world.run_for(SECOND);
    assert!(near.peer_has_closed());
}

#[test]
fn a_paused_process_misses_its_alarm_and_a_fast_clock_rings_early() {
    let world = World::new(1);
    let fast = world.start_with_clock("fast", Clock { offset: 9 * SECOND, drift_ppm: 250_000 });
    let (host, rang) = (fast.host(), Rc::new(Cell::new(false)));
    world.block_on(host.sleep(5 * SECOND));
    assert_eq!(world.elapsed(), 4 * SECOND);

    let (alarm, ring) = (host.sleep(SECOND), rang.clone());
    fast.spawn(async move {
        alarm.await;
        ring.set(true);
    });
    fast.pause();
    world.run_for(2 * SECOND);
    assert!(!rang.get());
    fast.resume();
    world.run_for(Duration::ZERO);
    assert!(rang.get());
}

#[test]
fn a_power_loss_keeps_what_was_durable_and_loses_keeps_tears_or_garbles_the_rest() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let world = World::new(seed);
        let (drives, node) = (world.drives(), world.start("node"));
        let device = world.block_on(node.attach(&drives).open("sda", Some(1 << 20))).unwrap();
        let write = |offset, bytes: Vec<u8>, when| {
            world.block_on(device.write(offset, vec![bytes.into()], when)).unwrap()
        };
        write(0, vec![1; 3 * 4096], Durability::AtNextSync);
        world.block_on(device.sync()).unwrap();
        write(8192, vec![2; 4096], Durability::AtNextSync);
        write(4096, vec![3; 4096], Durability::OnCompletion);
        node.lose_power();

        let data = drives.get("sda").unwrap().read(0, 3 * 4096);
        assert!(data[..4096] == [1; 4096] && data[4096..8192] == [3; 4096]);
        let sectors = || data[8192..].chunks(512);
        let [old, new] = [1, 2].map(|byte| sectors().filter(|sector| *sector == [byte; 512]).count());
        outcomes.insert((old > 0, new > 0, old + new < sectors().count()));
    }
    let (lost, kept, torn) = ((true, false, false), (false, true, false), (true, true, false));
    assert!([lost, kept, torn].iter().all(|outcome| outcomes.contains(outcome)));
    assert!(outcomes.iter().any(|&(.., is_garbled)| is_garbled));
}

#[test]
fn a_full_drive_takes_writes_again_after_a_discard_and_an_image_brings_back_the_past() {
    let world = World::new(1);
    let (drives, node) = (world.drives(), world.start("node"));
    let drive = drives.insert("sda", 1 << 41);
    drive.set_faults(DiskFaults { capacity_bytes: Some(8192), ..DiskFaults::default() });
    let device = world.block_on(node.attach(&drives).open("sda", None)).unwrap();
    let write = |offset, bytes: Vec<u8>| {
        world.block_on(device.write(offset, vec![bytes.into()], Durability::AtNextSync))
    };
    let more = || [&b"more"[..], &[0; 4092]].concat();
    write(1 << 40, vec![1; 8192]).unwrap();
    let image = drive.image();
    assert_eq!(write(0, more()).unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    world.block_on(device.discard(1 << 40, 4096)).unwrap();
    write(0, more()).unwrap();
    assert_eq!(drive.read((1 << 40) + 4095, 2), [0, 1]);
    assert_eq!(drive.find(b"more"), [0]);
    drive.restore(&image);
    assert!(drive.find(b"more").is_empty());
}

#[test]
fn a_thread_pauses_with_its_process_and_ends_with_its_last_handle() {
    let world = World::new(1);
    let (client, server) = (world.start("client"), world.start("server"));
    let (near, far) = connect(&world, &client, &server);
    let thread = server.host().start_thread("other", |_| Rc::new(())).unwrap();
    let far = far.detach().unwrap();
    let mut heard = Box::pin(thread.call(async |_| Inbox::new(far.attach().unwrap()).take(2).await.unwrap()));
    send(&client, &near, "up");
    server.pause();
    assert!(world.try_block_on(SECOND, &mut heard).is_none());
    server.resume();
    assert_eq!(world.block_on(heard).unwrap(), "up");

    let endless = thread.call(|_| std::future::pending::<()>());
    assert_eq!(server.threads(), 2);
    drop(thread);
    assert!(world.block_on(endless).is_err());
    assert_eq!(server.threads(), 1);
}
