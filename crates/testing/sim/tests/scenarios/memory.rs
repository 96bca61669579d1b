//! A gateway's memory stays within the bounds of `docs/security.md`, whatever its clients do.

use std::num::NonZeroU64;
use std::rc::Rc;

use futures::future::{join_all, select};
use weir_core::size::MIB;
use weir_host::net::Stream;
use weir_host::{Inbox, Outbox};
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::admin::CapVolume;
use weir_wire::usage::Caps;

use crate::allocator::held_bytes;
use crate::{SECOND, plain_client, replicated};

const READ: u16 = 0;
const WRITE: u16 = 1;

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
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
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

// S3: the first byte of the next request keeps all of a write's buffer.
#[test]
#[should_panic(expected = "KiB for an idle connection")]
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

// S3: a reply of one byte keeps the whole buffer that came from the node, and counts as one byte.
#[test]
#[should_panic(expected = "KiB for replies that are not read")]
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

// S3: a zeroing counts as nothing in the budgets, and holds a mebibyte of slots.
#[test]
#[should_panic(expected = "KiB for the zeroings of one connection")]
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

// H12: a signal keeps the waker of each request that has waited for it, until the caps change.
#[test]
#[should_panic(expected = "KiB for requests that are over")]
fn requests_that_have_waited_for_a_cap_leave_nothing_behind() {
    let cluster = cluster();
    replicated(&cluster, 2, 256);
    let caps = Caps { ops_per_second: NonZeroU64::new(500), bytes_per_second: None };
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

// H12: only an owner hears of a deletion, so the route of a snapshot that was given back stays.
#[test]
#[should_panic(expected = "KiB for snapshots that are deleted")]
fn snapshots_that_were_served_and_deleted_leave_nothing_behind() {
    // The test itself remembers something of every snapshot, whether it is served or not.
    let [unserved, served] = [0, 500].map(|count| {
        let cluster = cluster();
        let volume = replicated(&cluster, 2, 8);
        kib_kept_by(|| {
            let snapshots = Vec::from_iter((0..500).map(|nth| cluster.snapshot(&volume, &format!("s{nth}"))));
            for snapshot in &snapshots[..count] {
                cluster.wait("a read", plain_client(&cluster, 0, &snapshot.name).read(0, 512)).unwrap();
            }
            cluster.world.run_for(60 * SECOND);
            snapshots.iter().for_each(|snapshot| cluster.delete_snapshot(snapshot));
            cluster.world.run_for(600 * SECOND);
        })
    });
    let kib = served - unserved;
    assert!(kib < 250, "the gateway keeps {kib} KiB for snapshots that are deleted");
}
