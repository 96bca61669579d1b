//! A client that breaks the protocol harms only itself. The numbers are the specification's.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use rustix::net::sockopt::set_socket_recv_buffer_size;

use crate::support::{Cluster, spec};

const READ: u16 = 0;
const WRITE: u16 = 1;
const DISCONNECT: u16 = 2;
const EINVAL: u32 = 22;
const ENOSPC: u32 = 28;
const SIZE: u64 = 64 << 20;

fn cluster() -> Cluster {
    let cluster = Cluster::start(&spec("", &[128; 4]));
    cluster.run(&format!("volume create disk --size {SIZE}"));
    cluster
}

fn request(command: u16, offset: u64, length: u32, data: &[u8]) -> Vec<u8> {
    let (command, offset, length) = (command.to_be_bytes(), offset.to_be_bytes(), length.to_be_bytes());
    [b"\x25\x60\x95\x13\0\0", &command[..], b"a cookie", &offset, &length, data].concat()
}

/// The oldest kind of client: it takes no structured replies.
struct Raw(TcpStream);

impl Raw {
    fn greeted(cluster: &Cluster) -> Self {
        let mut raw = Self(TcpStream::connect(cluster.process("g0")["nbd"].as_str().unwrap()).unwrap());
        raw.0.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        assert!(raw.take::<18>().starts_with(b"NBDMAGICIHAVEOPT"));
        raw
    }

    fn attached(cluster: &Cluster) -> Self {
        let mut raw = Self::greeted(cluster);
        raw.send(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x04disk");
        assert!(raw.take::<10>().starts_with(&SIZE.to_be_bytes()));
        raw
    }

    fn send(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).unwrap();
    }

    fn take<const BYTES: usize>(&mut self) -> [u8; BYTES] {
        let mut bytes = [0; BYTES];
        self.0.read_exact(&mut bytes).unwrap();
        bytes
    }

    fn request(&mut self, command: u16, offset: u64, length: u32, data: &[u8]) {
        self.send(&request(command, offset, length, data));
    }

    fn errno(&mut self) -> u32 {
        let (magic, errno, cookie) = (self.take(), self.take(), self.take());
        assert_eq!((&magic, &cookie), (b"\x67\x44\x66\x98", b"a cookie"));
        u32::from_be_bytes(errno)
    }

    #[track_caller]
    fn expect_to_read<const BYTES: usize>(&mut self, offset: u64, expected: &[u8; BYTES]) {
        self.request(READ, offset, BYTES as u32, b"");
        assert_eq!(self.errno(), 0);
        assert_eq!(&self.take(), expected);
    }

    #[track_caller]
    fn expect_hang_up(mut self) {
        let ended = self.0.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert!(matches!(ended, Ok(_) | Err(ErrorKind::ConnectionReset)), "{ended:?}");
    }
}

#[test]
fn invalid_requests_get_errors_and_change_nothing() {
    let cluster = cluster();
    let mut raw = Raw::attached(&cluster);
    for (command, offset, length, data, errno) in [
        (READ, SIZE, 1, &b""[..], EINVAL),
        (READ, u64::MAX, 4096, b"", EINVAL),
        (READ, 0, u32::MAX, b"", EINVAL),
        (WRITE, SIZE - 2, 4, b"over", ENOSPC),
        (WRITE, 0, 0, b"", EINVAL),
        (99, 0, 1, b"", EINVAL),
    ] {
        raw.request(command, offset, length, data);
        assert_eq!(raw.errno(), errno, "command {command}, of {length} bytes at {offset}");
    }
    raw.expect_to_read(SIZE - 2, b"\0\0");
}

#[test]
fn nonsense_ends_its_own_connection_and_no_other() {
    let cluster = cluster();
    let mut bystander = Raw::attached(&cluster);
    bystander.request(WRITE, 0, 4, b"kept");
    assert_eq!(bystander.errno(), 0);

    for handshake in [
        &b"GET / HTTP/1.1\r\n\r\n"[..],
        b"\0\0\0\x03IHAVEOPT\0\0\0\x07\xff\xff\xff\xff",
        b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x05other",
    ] {
        let mut raw = Raw::greeted(&cluster);
        raw.send(handshake);
        raw.expect_hang_up();
    }
    let mut garbage = Raw::attached(&cluster);
    garbage.send(&[0xaa; 100]);
    garbage.expect_hang_up();
    let mut boundless = Raw::attached(&cluster);
    boundless.request(WRITE, 0, u32::MAX, b"");
    boundless.expect_hang_up();
    let mut cut_short = Raw::attached(&cluster);
    cut_short.request(WRITE, 0, 8192, &[0xbb; 5000]);
    cut_short.0.shutdown(std::net::Shutdown::Write).unwrap();
    cut_short.expect_hang_up();

    bystander.expect_to_read(0, b"kept");
}

#[test]
fn a_client_that_never_reads_its_replies_holds_up_no_other() {
    let cluster = cluster();
    let mut stalled_reader = Raw::attached(&cluster);
    (0..1000).for_each(|_| stalled_reader.request(READ, 0, 32 << 20, b""));

    let mut bystander = Raw::attached(&cluster);
    bystander.request(WRITE, 0, 4, b"kept");
    assert_eq!(bystander.errno(), 0);
    bystander.expect_to_read(0, b"kept");
}

/// A client whose write of "late" has reached the gateway, as far as `sent`, and waits there behind eight reads.
fn with_a_stuck_write(cluster: &Cluster, first_read_bytes: u32, sent: &[u8]) -> Raw {
    let mut stalled_reader = Raw::attached(cluster);
    // Otherwise the kernel might grow the buffer until it took whole replies.
    set_socket_recv_buffer_size(&stalled_reader.0, 256 << 10).unwrap();
    let reads = [request(READ, 0, first_read_bytes, b""), request(READ, 0, 32 << 20, b"").repeat(7)].concat();
    // This goes in one segment, so that the first reply shows that all of it has arrived.
    stalled_reader.send(&[reads, request(WRITE, 0, 4, sent)].concat());
    assert_eq!(stalled_reader.errno(), 0);
    stalled_reader
}

#[test]
fn a_write_stuck_behind_unread_replies_neither_holds_up_nor_undoes_a_later_one() {
    let cluster = cluster();
    let stalled_reader = with_a_stuck_write(&cluster, 32 << 20, b"late");

    let mut newer = Raw::attached(&cluster);
    newer.request(WRITE, 0, 4, b"kept");
    assert_eq!(newer.errno(), 0);

    stalled_reader.expect_hang_up();
    newer.expect_to_read(0, b"kept");
}

#[test]
fn a_large_read_that_is_taken_in_does_not_pass_for_the_backlog_behind_it() {
    let cluster = cluster();
    // Reads that wait for the volume to be attached may be answered in any order.
    Raw::attached(&cluster).expect_to_read(0, b"\0");
    let mut stalled_reader = with_a_stuck_write(&cluster, 12 << 20, b"late");

    let mut newer = Raw::attached(&cluster);
    newer.request(WRITE, 0, 4, b"kept");
    // That makes room for one more read, and no more.
    stalled_reader.0.read_exact(&mut vec![0; 12 << 20]).unwrap();
    assert_eq!(newer.errno(), 0);

    stalled_reader.expect_hang_up();
    newer.expect_to_read(0, b"kept");
}

#[test]
fn a_stuck_write_stays_overtaken_while_the_rest_of_it_is_on_its_way() {
    let cluster = cluster();
    let mut stalled_reader = with_a_stuck_write(&cluster, 32 << 20, b"la");

    let mut newer = Raw::attached(&cluster);
    newer.request(WRITE, 0, 4, b"kept");
    assert_eq!(newer.errno(), 0);

    // This reads all eight replies, less the header that has been read.
    stalled_reader.0.read_exact(&mut vec![0; 8 * (32 << 20) + 7 * 16]).unwrap();
    stalled_reader.send(b"te");
    stalled_reader.expect_hang_up();
    newer.expect_to_read(0, b"kept");
}

#[test]
fn a_write_sent_just_before_a_polite_disconnect_is_done_and_answered() {
    let cluster = cluster();
    let mut leaving = Raw::attached(&cluster);
    leaving.request(WRITE, 0, 4, b"last");
    leaving.request(DISCONNECT, 0, 0, b"");
    assert_eq!(leaving.errno(), 0);
    leaving.expect_hang_up();
    Raw::attached(&cluster).expect_to_read(0, b"last");
}

#[test]
fn all_writes_before_a_goodbye_are_carried_out_however_many_there_are() {
    const WRITES: u64 = 300;
    let cluster = cluster();
    (0..4).for_each(|node| drop(cluster.run(&format!("node throttle n{node} --add-latency 150ms"))));
    let mut raw = Raw::attached(&cluster);
    let writes = (0..WRITES).flat_map(|nth| request(WRITE, nth * 4096, 512, &[b'y'; 512]));
    raw.send(&Vec::from_iter(writes.chain(request(DISCONNECT, 0, 0, b""))));
    raw.0.shutdown(Shutdown::Write).unwrap();
    (0..WRITES).for_each(|_| assert_eq!(raw.errno(), 0));
    raw.expect_hang_up();

    (0..4).for_each(|node| drop(cluster.run(&format!("node throttle n{node} --add-latency 0ms"))));
    let mut raw = Raw::attached(&cluster);
    (0..WRITES).for_each(|nth| raw.expect_to_read(nth * 4096, &[b'y'; 512]));
}
