//! A gateway's memory stays within the bounds of `docs/guide/security.md`, whatever its clients do.

use std::num::NonZeroU64;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::{join_all, select, try_join_all};
use weir_commands::volumes::{CapVolume, GrowVolume};
use weir_core::Policy;
use weir_core::size::MIB;
use weir_gateway::Threads;
use weir_host::net::Stream;
use weir_host::{Inbox, Outbox, Task};
use weir_nbd::Client;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::types::usage::Caps;

use super::neighbours::open_filled;
use crate::allocator::{held_bytes, held_in_large_blocks};
use crate::{SECOND, copies, plain_client, replicated};

const READ: u16 = 0;
const WRITE: u16 = 1;
const DISCONNECT: u16 = 2;
const TRIM: u16 = 4;

fn cluster() -> Cluster {
    Cluster::new(1, Shape { gateways: 1, throttle: false, ..Shape::roomy(4) })
}

/// Returns how much more the whole world holds after `work`.
fn kib_kept_by(work: impl FnOnce()) -> isize {
    let before = held_bytes();
    work();
    (held_bytes() - before) >> 10
}

/// Opens `disk` as a client that sends whatever it likes, and reads no reply.
fn connect_rudely(cluster: &Cluster) -> Rc<dyn Stream> {
    connect_rudely_to(cluster, 0)
}

fn connect_rudely_to(cluster: &Cluster, gateway: usize) -> Rc<dyn Stream> {
    let (host, address) = (cluster.world.host(), Gateway(gateway).nbd_address());
    let stream = cluster.wait("a connection", host.connect(&address)).unwrap();
    send(cluster, &*stream, b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x04disk".into());
    cluster.wait("a handshake", Inbox::new(stream.clone()).take(18 + 10)).unwrap();
    stream
}

/// It gives up if the gateway stops reading.
fn send(cluster: &Cluster, stream: &dyn Stream, bytes: Vec<u8>) {
    let outbox = Outbox::default();
    outbox.push(bytes.into());
    cluster
        .world
        .try_block_on(10 * SECOND, select(Box::pin(outbox.pump(stream)), Box::pin(outbox.flushed())));
}

fn header(command: u16, offset: u64, bytes: u32) -> Vec<u8> {
    let (command, offset, bytes) = (command.to_be_bytes(), offset.to_be_bytes(), bytes.to_be_bytes());
    [b"\x25\x60\x95\x13\0\0", &command[..], b"a cookie", &offset, &bytes].concat()
}

#[test]
fn an_idle_connection_does_not_keep_the_buffer_of_its_last_write() {
    const BYTES: usize = 32 << 20;
    let cluster = cluster();
    cluster.world.adjust(|conditions| conditions.short_io_rate = 0.0);
    replicated(&cluster, 2, 256);
    let stream = connect_rudely(&cluster);
    let kib = kib_kept_by(|| {
        // The write is refused, since it is larger than the volume.
        send(&cluster, &*stream, [header(WRITE, 0, BYTES as u32), vec![1; BYTES - 100]].concat());
        cluster.world.run_for(SECOND);
        send(&cluster, &*stream, [vec![1; 100], vec![0x25]].concat());
        cluster.world.run_for(60 * SECOND);
    });
    assert!(kib < 4096, "the gateway keeps {kib} KiB for an idle connection");
}

#[test]
fn an_idle_connection_does_not_keep_the_buffers_of_its_last_replies() {
    let cluster = cluster();
    let (host, outbox) = (cluster.world.host(), Outbox::default());
    let listener = host.listen("127.0.0.1:7").unwrap();
    let near = cluster.wait("a connection", host.connect("127.0.0.1:7")).unwrap();
    let far = cluster.wait("its other end", listener.accept()).unwrap();
    let kib = kib_kept_by(|| {
        (0..20_000).for_each(|_| outbox.push(Bytes::from_static(&[1])));
        (0..1000).for_each(|_| outbox.put(|out| out.extend_from_slice(&[1; 1000])));
        let read = Box::pin(async { Inbox::new(far.clone()).take(1_020_000).await.unwrap() });
        cluster.wait("the replies", select(Box::pin(outbox.pump(&*near)), read));
    });
    assert!(kib < 512, "an empty outbox keeps {kib} KiB");
}

/// Begins a write of 32 MiB. It sends `data` as fast as the gateway reads, and no more.
fn begin_write(cluster: &Cluster, stream: Rc<dyn Stream>, data: &Bytes) -> Task {
    let outbox = Outbox::default();
    outbox.push(header(WRITE, 0, 32 << 20).into());
    outbox.push(data.clone());
    cluster.world.host().spawn_scoped(async move { drop(outbox.pump(&*stream).await) })
}

#[test]
fn a_refused_write_does_not_keep_its_data_while_it_waits_to_be_answered() {
    const BYTES: usize = 16 << 20;
    let cluster = cluster();
    cluster.world.adjust(|conditions| conditions.short_io_rate = 0.0);
    replicated(&cluster, 2, 256);
    let owner = plain_client(&cluster, 0, "disk");
    cluster.wait("a write", owner.write(0, vec![1; 4096].into())).unwrap();
    let stream = connect_rudely(&cluster);
    (0..4).for_each(|node| cluster.process(Node(node)).pause());
    // The small writes use up what the connection is assured of, and the large ones its volume's share.
    let small = [header(WRITE, 0, 4096), vec![1; 4096]].concat();
    send(&cluster, &*stream, [small.repeat(5), header(WRITE, 0, BYTES as u32)].concat());
    cluster.world.run_for(SECOND / 10);
    let _others = [(); 4].map(|()| begin_write(&cluster, connect_rudely(&cluster), &Bytes::new()));
    cluster.world.run_for(SECOND / 10);
    let before = held_in_large_blocks();
    send(&cluster, &*stream, vec![1; BYTES]);
    cluster.world.run_for(SECOND / 10);
    let mib = (held_in_large_blocks() - before) >> 20;
    assert!(mib < 8, "the gateway keeps {mib} MiB for a write that it has refused");
}

#[test]
fn half_read_writes_keep_their_room_while_their_volume_tries_to_change_threads() {
    let gateway_threads = Threads::between(1, 3).unwrap();
    let cluster = Cluster::new(1, Shape { gateways: 1, gateway_threads, throttle: false, ..Shape::roomy(4) });
    replicated(&cluster, 2, 256);
    let data = Bytes::from(vec![1; 31 << 20]);
    let before = held_in_large_blocks();
    // The oldest connections are the first to ask for room after a move, so the newest get it before.
    let streams = [(); 8].map(|()| connect_rudely(&cluster));
    let _writes = Vec::from_iter(streams.into_iter().rev().map(|stream| {
        cluster.world.run_for(SECOND / 10);
        begin_write(&cluster, stream, &data)
    }));
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
    cluster.world.run_for(12 * SECOND);
    let mib = (held_in_large_blocks() - before) >> 20;
    assert!(mib < 170, "the gateway keeps {mib} MiB for a share of 128");
}

#[test]
fn small_replies_that_are_not_read_take_little_memory() {
    let cluster = cluster();
    cluster.attach(&replicated(&cluster, 2, 256), 0).write(0..256);
    cluster.world.run_for(60 * SECOND);
    let stream = connect_rudely(&cluster);
    let kib = kib_kept_by(|| {
        // This reply fills the socket, so that the others stay in the gateway.
        send(&cluster, &*stream, header(READ, 0, 256 << 10));
        cluster.world.run_for(SECOND);
        send(
            &cluster,
            &*stream,
            (0..12_000).flat_map(|nth| header(READ, nth * 97 % 256 * 4096, 1)).collect(),
        );
        cluster.world.run_for(60 * SECOND);
    });
    assert!(kib < 16 * 1024, "the gateway keeps {kib} KiB for replies that are not read");
}

#[test]
fn reads_that_wait_for_room_are_not_all_carried_out_when_their_clients_hang_up() {
    const BYTES: u32 = 4 << 20;
    let cluster = cluster();
    replicated(&cluster, 2, BYTES / 4096);
    let owner = plain_client(&cluster, 0, "disk");
    cluster.wait("a write", owner.write(0, vec![1; BYTES as usize].into())).unwrap();
    let begin_reads = |count| {
        let stream = connect_rudely(&cluster);
        send(&cluster, &*stream, header(READ, 0, BYTES).repeat(count));
        stream
    };
    let _holders = [(); 3].map(|()| begin_reads(20));
    cluster.world.run_for(SECOND);
    let waiters = [(); 50].map(|()| begin_reads(1));
    cluster.world.run_for(SECOND);

    let before = held_bytes();
    // The nodes answer all the reads together, however far apart the hang-ups are noticed.
    (0..4).for_each(|node| cluster.process(Node(node)).pause());
    waiters.iter().for_each(|stream| stream.close());
    cluster.world.run_for(SECOND / 2);
    (0..4).for_each(|node| cluster.process(Node(node)).resume());
    let samples = (0..20_000).map(|_| {
        cluster.world.run_for(SECOND / 20_000);
        held_bytes()
    });
    let mib = (samples.max().unwrap() - before) >> 20;
    assert!(mib < 32, "{mib} MiB more are held for clients that have gone");
}

#[test]
fn zeroings_keep_to_the_budget_of_their_connection() {
    let cluster = Cluster::new(1, Shape { gateways: 1, ..Shape::of_mebibytes(&[256; 4]) });
    replicated(&cluster, 2, 128 * 256);
    let client = plain_client(&cluster, 0, "disk");
    cluster.wait("a write", client.write(0, vec![1; 4096].into())).unwrap();
    (0..4).for_each(|node| cluster.process(Node(node)).pause());
    let kib = kib_kept_by(|| {
        (0..128).for_each(|nth| drop(client.zero(nth * MIB, MIB as u32, true)));
        cluster.world.run_for(SECOND);
    });
    // The budget is 64 MiB.
    assert!(kib < 96 * 1024, "the gateway keeps {kib} KiB for the zeroings of one connection");
}

#[test]
fn replies_that_are_not_read_do_not_keep_what_was_read_ahead_with_them() {
    const STRIDE: u64 = 256 << 10;
    let cluster = Cluster::new(
        1,
        Shape { gateways: 1, throttle: false, max_extent_slots: 2048, ..Shape::of_mebibytes(&[256; 4]) },
    );
    let client = open_filled(&cluster, "disk".into(), 64 * STRIDE);
    cluster.world.run_for(60 * SECOND);
    let stream = connect_rudely(&cluster);
    send(&cluster, &*stream, header(READ, 0, 256 << 10));
    let read_all = |is_rude: bool| {
        for offset in (0..64).map(|nth| nth * STRIDE) {
            let taken = if is_rude { 4096 } else { 0 };
            if is_rude {
                send(&cluster, &*stream, header(READ, offset, taken));
            }
            cluster.world.run_for(SECOND / 100);
            cluster.wait("a read", client.read(offset + u64::from(taken), STRIDE as u32 - taken)).unwrap();
        }
        cluster.world.run_for(60 * SECOND);
    };
    read_all(false);
    let kib = kib_kept_by(|| read_all(true));
    assert!(kib < 2048, "the gateway keeps {kib} KiB for 64 replies of a block each");
}

/// Returns a cluster whose shared volume is owned by the first gateway, and takes one request a second.
fn with_slow_volume(gateways: usize) -> (Cluster, Client) {
    let cluster = Cluster::new(1, Shape { gateways, throttle: false, ..Shape::of_mebibytes(&[256; 4]) });
    cluster.world.adjust(|conditions| conditions.short_io_rate = 0.0);
    cluster.create_volume("disk", 8, copies(2), true);
    cluster
        .ask(&GrowVolume { name: "disk".into(), size_bytes: 1024 * MIB, seen: Default::default() })
        .unwrap();
    let client = plain_client(&cluster, 0, "disk");
    cluster.wait("a write", client.write(0, vec![1; 4096].into())).unwrap();
    let caps = Caps::new(NonZeroU64::new(1), None);
    cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
    cluster.world.run_for(5 * SECOND);
    (cluster, client)
}

fn trims(first_block: u64, count: u64) -> Vec<u8> {
    (first_block..first_block + count).flat_map(|block| header(TRIM, block * 4096, 4096)).collect()
}

#[test]
fn a_small_write_that_waits_does_not_keep_the_buffer_that_it_came_in() {
    let (cluster, _owner) = with_slow_volume(1);
    let stream = connect_rudely(&cluster);
    let pair = |nth: u64| {
        let refused = [header(WRITE, 1 << 40, 20_000), vec![1; 20_000]].concat();
        [header(WRITE, nth * 4096, 1), vec![1], refused.clone(), refused].concat()
    };
    let kib = kib_kept_by(|| {
        send(&cluster, &*stream, (1..120).flat_map(pair).collect());
        cluster.world.run_for(SECOND);
    });
    // The budget of a capped connection is 2 MiB.
    assert!(kib < 2048, "the gateway keeps {kib} KiB for writes of one byte");
}

#[test]
fn what_is_read_in_search_of_goodbyes_is_bounded() {
    const CONNECTIONS: u64 = 64;
    let (cluster, _owner) = with_slow_volume(1);
    cluster.world.adjust(|conditions| conditions.socket_buffer_bytes = 4 << 20);
    let write = |block: u64| [header(WRITE, block * 4096, 4096), vec![1; 4096]].concat();
    let streams = Vec::from_iter((0..CONNECTIONS).map(|nth| {
        let stream = connect_rudely(&cluster);
        send(&cluster, &*stream, trims(1 + nth * 200, 130));
        (0..3).for_each(|_| send(&cluster, &*stream, write(1 + nth * 200).repeat(250)));
        send(&cluster, &*stream, header(DISCONNECT, 0, 0));
        stream
    }));
    cluster.world.run_for(SECOND);
    // What a simulated socket holds is in the same process, so only the largest allocations are the gateway's.
    let before = held_in_large_blocks();
    streams.iter().for_each(|stream| stream.close());
    cluster.world.run_for(SECOND / 2);
    let mib = (held_in_large_blocks() - before) >> 20;
    assert!(mib < 48, "the gateway has read {mib} MiB from closed sockets");
}

#[test]
fn an_owner_holds_no_more_for_a_volume_however_many_gateways_forward_to_it() {
    const BYTES: usize = 32 << 20;
    let (cluster, _owner) = with_slow_volume(5);
    cluster.world.adjust(|conditions| conditions.socket_buffer_bytes = 4 << 20);
    let streams = Vec::from_iter((0..16).map(|nth| connect_rudely_to(&cluster, 1 + nth % 4)));
    let ahead = connect_rudely(&cluster);
    send(&cluster, &*ahead, trims(1, 100));
    let before = held_in_large_blocks();
    for (nth, stream) in (1..).zip(&streams) {
        send(&cluster, &**stream, [header(WRITE, nth * 32 * MIB, BYTES as u32), vec![1; BYTES]].concat());
    }
    // The forwarders hold 128 MiB each. What they send again is in the owner's memory only for a moment.
    let held = (0..20).map(|_| {
        cluster.world.run_for(SECOND / 50);
        held_in_large_blocks()
    });
    let mib = ((held.min().unwrap() - before) >> 20) - 4 * 128;
    assert!(mib < 450, "the owner holds {mib} MiB for other gateways");
}

#[test]
fn an_owner_holds_no_more_for_a_volume_however_many_gateways_leave_its_replies_unread() {
    let cluster = Cluster::new(1, Shape { gateways: 5, throttle: false, ..Shape::roomy(4) });
    cluster.create_volume("disk", 32 * 256, copies(2), true);
    let owner = plain_client(&cluster, 0, "disk");
    cluster.wait("a write", owner.write(0, vec![1; 4096].into())).unwrap();
    let before = held_in_large_blocks();
    let mut kept = Vec::new();
    for gateway in 1..5 {
        let clients = [(); 4].map(|()| plain_client(&cluster, gateway, "disk"));
        cluster.wait("a read", clients[0].read(0, 4096)).unwrap();
        cluster.process(Gateway(0)).pause();
        let reads = Vec::from_iter(clients.iter().map(|client| client.read(0, 32 << 20)));
        cluster.world.run_for(SECOND / 50);
        cluster.process(Gateway(gateway)).pause();
        cluster.process(Gateway(0)).resume();
        cluster.world.run_for(SECOND / 5);
        kept.push((clients, reads));
    }
    // The bound is 256 MiB, and one request more.
    let mib = (held_in_large_blocks() - before) >> 20;
    assert!(mib < 320, "the owner holds {mib} MiB for replies to other gateways");
}

#[test]
fn gateways_that_leave_their_replies_unread_do_not_shut_out_another() {
    let cluster = Cluster::new(1, Shape { gateways: 4, throttle: false, ..Shape::roomy(4) });
    cluster.create_volume("disk", 32 * 256, copies(2), true);
    let owner = plain_client(&cluster, 0, "disk");
    cluster.wait("a write", owner.write(0, vec![1; 4096].into())).unwrap();
    let frozen = [1, 2].map(|gateway| [(); 4].map(|()| plain_client(&cluster, gateway, "disk")));
    cluster.process(Gateway(0)).pause();
    let reads = Vec::from_iter(frozen.iter().flatten().map(|client| client.read(0, 32 << 20)));
    cluster.world.run_for(SECOND / 50);
    [1, 2].into_iter().for_each(|gateway| cluster.process(Gateway(gateway)).pause());
    cluster.process(Gateway(0)).resume();
    cluster.world.run_for(SECOND / 5);

    let healthy = plain_client(&cluster, 3, "disk");
    assert!(
        cluster.world.try_block_on(5 * SECOND, healthy.read(0, 1 << 20)).is_some_and(|read| read.is_ok())
    );
    [1, 2].into_iter().for_each(|gateway| cluster.process(Gateway(gateway)).resume());
    assert!(cluster.wait("the reads", join_all(reads)).iter().all(Result::is_ok));
}

/// Each pins its leaves, and those that the log acknowledges together are applied in one step.
#[test]
fn only_a_few_long_trims_of_a_volume_are_under_way_at_once() {
    let cluster = cluster();
    replicated(&cluster, 2, 8);
    let size_bytes = 128 * 256 * MIB;
    cluster.ask(&GrowVolume { name: "disk".into(), size_bytes, seen: Default::default() }).unwrap();
    let client = plain_client(&cluster, 0, "disk");
    cluster.wait("a write", client.write(0, vec![1; 4096].into())).unwrap();
    (0..4).for_each(|node| cluster.process(Node(node)).pause());
    let mut trims = Vec::new();
    let kib = kib_kept_by(|| {
        trims.extend((0..128).map(|nth| client.trim(nth * 256 * MIB, 256 << 20)));
        cluster.world.run_for(SECOND / 10);
    });
    assert!(kib < 1024, "the gateway keeps {kib} KiB for the trims of one volume");
    (0..4).for_each(|node| cluster.process(Node(node)).resume());
    assert!(cluster.wait("the trims", join_all(trims)).iter().all(Result::is_ok));
}

#[test]
fn requests_that_have_waited_for_a_cap_leave_nothing_behind() {
    let cluster = cluster();
    replicated(&cluster, 2, 256);
    let caps = Caps::new(NonZeroU64::new(500), None);
    cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
    let client = plain_client(&cluster, 0, "disk");
    let read = || {
        for _ in 0..2000 {
            let reads = cluster.wait("reads", join_all((0..16).map(|_| client.read(0, 512))));
            assert!(reads.iter().all(Result::is_ok));
        }
    };
    read();
    let kib = kib_kept_by(read);
    assert!(kib < 256, "the gateway keeps {kib} KiB for requests that are over");
}

#[test]
fn snapshots_that_were_served_and_deleted_leave_nothing_behind() {
    // The metadata store and the simulator grow too, so what the gateways hold is measured by killing them.
    let [unserved, served] = [0, 500].map(|count| {
        // A snapshot gets an owner while it is being deleted, and that gateway does hear of its end.
        let cluster = Cluster::new(1, Shape { gateways: 2, throttle: false, ..Shape::roomy(4) });
        let volume = replicated(&cluster, 2, 8);
        let snapshots = Vec::from_iter((0..500).map(|nth| cluster.snapshot(&volume, &format!("s{nth}"))));
        for snapshot in &snapshots[..count] {
            for gateway in 0..2 {
                cluster.wait("a read", plain_client(&cluster, gateway, &snapshot.name).read(0, 512)).unwrap();
            }
        }
        cluster.world.run_for(60 * SECOND);
        snapshots.iter().for_each(|snapshot| cluster.delete_snapshot(snapshot));
        cluster.world.run_for(600 * SECOND);
        -kib_kept_by(|| (0..2).for_each(|gateway| cluster.process(Gateway(gateway)).crash()))
    });
    let kib = served - unserved;
    assert!(kib < 250, "the gateways keep {kib} KiB for snapshots that are deleted");
}

#[test]
fn forwarded_writes_that_are_more_than_a_link_may_queue_take_turns() {
    const LARGEST: usize = 32 << 20;
    let cluster = Cluster::new(
        1,
        Shape {
            throttle: false,
            flash_bytes: 64 * MIB,
            max_extent_slots: 2048,
            ..Shape::of_mebibytes(&[512; 4])
        },
    );
    let clients = Vec::from_iter((0..8).map(|number| {
        let name = format!("disk{number}");
        cluster.create_volume(&name, 8192, Policy::new(2, None).unwrap(), true);
        let at_owner = plain_client(&cluster, 0, &name);
        cluster.wait("a read", at_owner.read(0, 4096)).unwrap();
        (at_owner, plain_client(&cluster, 1, &name))
    }));
    cluster.world.narrow("g1", 64 << 20);
    let data = Bytes::from(vec![7; LARGEST]);
    let writers = clients.iter().map(async |(_, client)| {
        for _ in 0..2 {
            client.write(0, data.clone()).await.unwrap();
        }
    });
    // The link takes 8 s to carry them.
    assert!(cluster.world.try_block_on(20 * SECOND, join_all(writers)).is_some(), "a write has no answer");
}

#[test]
fn appends_of_many_volumes_to_one_node_that_are_more_than_a_link_may_queue_take_turns() {
    let shape = Shape {
        throttle: false,
        flash_bytes: 256 * MIB,
        max_extent_slots: 8192,
        gateway_threads: "1".parse().unwrap(),
        ..Shape::of_mebibytes(&[1024; 4])
    };
    let cluster = Cluster::new(1, shape);
    let clients = Vec::from_iter((0..16).map(|number| {
        let name = format!("disk{number}");
        cluster.create_volume(&name, 16384, Policy::new(3, None).unwrap(), false);
        let client = plain_client(&cluster, 0, &name);
        cluster.wait("a write", client.write(0, vec![1; 4096].into())).unwrap();
        client
    }));
    cluster.world.narrow("g0", 128 << 20);
    let data = Bytes::from(vec![7; 16 << 20]);
    let writes = try_join_all(clients.iter().map(|client| client.write(0, data.clone())));
    // The link takes 6 s to carry three copies of them.
    cluster.world.try_block_on(20 * SECOND, writes).expect("a write has no answer").unwrap();
}
