//! A client that takes all that it can leaves enough for the others. The numbers are the protocols'.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use weir_core::Role;
use weir_core::size::MIB;
use weir_host::net::Stream;
use weir_host::{Host, Inbox, Outbox, Task};
use weir_nbd::Client;
use weir_rpc::Link;
use weir_wire::node::Probe;

use super::revocation::{hand_list_to, revoke};
use super::{holding, on_host, secured};
use crate::nvme::GREETING;
use crate::support::{Cluster, eventually, pattern, spec, succeed};

const READ: u16 = 0;
const WRITE: u16 = 1;
const WRITE_ZEROES: u16 = 6;
const NO_HOLE: u8 = 2;
const LARGEST: u32 = 32 << 20;

fn allow_many_files() {
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
}

/// Sends as much of `parts` as the peer will take, and keeps the connection open.
fn send(host: &Host, stream: &Rc<dyn Stream>, parts: &[Bytes]) -> Task {
    let (outbox, stream) = (Outbox::default(), stream.clone());
    parts.iter().for_each(|part| outbox.push(part.clone()));
    host.spawn_scoped(async move { drop(outbox.pump(&*stream).await) })
}

/// Returns a connection to volume `red`, ready for requests.
async fn attach(host: &Host, address: &str) -> Rc<dyn Stream> {
    let plain = host.connect(address).await.unwrap();
    let _asking = send(host, &plain, &[Bytes::from_static(b"\0\0\0\x03IHAVEOPT\0\0\0\x05\0\0\0\0")]);
    Inbox::new(plain.clone()).take(18 + 20).await.unwrap();
    let stream = host.tls().unwrap().call(plain, Role::Gateway).await.unwrap();
    let _choosing = send(host, &stream, &[Bytes::from_static(b"IHAVEOPT\0\0\0\x01\0\0\0\x03red")]);
    Inbox::new(stream.clone()).take(10).await.unwrap();
    stream
}

fn largest_request(command: u16) -> Bytes {
    [b"\x25\x60\x95\x13\0\0", &command.to_be_bytes()[..], b"a cookie", &[0; 8], &LARGEST.to_be_bytes()]
        .concat()
        .into()
}

/// Connects, and writes and reads the largest request that there is.
async fn use_volume(host: &Host, cluster: &Cluster, volume: &str) {
    let client = Client::connect(host, &cluster.at("g0", "nbd"), volume).await.unwrap();
    let data = Bytes::from(pattern(volume, 0..LARGEST.into()));
    client.write(0, data.clone()).await.unwrap();
    assert!(client.read(0, LARGEST).await.unwrap() == data);
}

fn peak_mib(cluster: &Cluster, name: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.process(name)["pid"])).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() * 1024 / MIB
}

#[test]
fn thousands_of_unfinished_handshakes_keep_nobody_out() {
    allow_many_files();
    let cluster = secured("");
    for (process, kind) in [("g0", "nbd"), ("c0", "address")] {
        on_host(async |host| {
            let (address, mut silent) = (cluster.at(process, kind), Vec::new());
            for _ in 0..4500 {
                silent.push(host.connect(&address).await.unwrap());
            }
            use_volume(&holding(host, &cluster.issue("operator", process)), &cluster, "blue").await;
            cluster.run("status");
            assert!(Inbox::new(silent[0].clone()).fill(19).await.is_err(), "the oldest has made way");
        });
    }
}

#[test]
fn a_tenant_that_hoards_memory_and_connections_starves_nobody_and_is_dropped() {
    allow_many_files();
    let cluster = secured("");
    let address = cluster.at("g0", "nbd");
    on_host(async |host| {
        let [red, blue] = ["red", "blue"].map(|name| holding(host, &cluster.issue("tenant", name)));
        use_volume(&red, &cluster, "red").await;
        let mut streams = Vec::new();
        for _ in 0..1000 {
            streams.push(attach(&red, &address).await);
        }
        let mut clients = Vec::new();
        let refusal = loop {
            match Client::connect(&red, &address, "red").await {
                Ok(client) => clients.push(client),
                Err(refusal) => break refusal.to_string(),
            }
        };
        assert!(refusal.contains("1024 connections"), "{refusal}");

        // Taken in, these would pin 3 GiB, and the replies to those 6 GiB.
        let nearly_a_write = [largest_request(WRITE), vec![1; LARGEST as usize - 1].into()];
        let unread = [largest_request(READ), largest_request(READ)];
        let attacks = [&nearly_a_write, &unread].into_iter().cycle();
        let _hoard: Vec<_> =
            streams.iter().zip(attacks).take(200).map(|(to, parts)| send(host, to, parts)).collect();
        while !streams.iter().any(|stream| stream.peer_has_closed()) {
            use_volume(&blue, &cluster, "blue").await;
            host.sleep(Duration::from_secs(2)).await;
        }
        assert!(peak_mib(&cluster, "g0") < 1024, "{} MiB", peak_mib(&cluster, "g0"));
    });
}

#[test]
fn a_member_that_sends_half_frames_pins_little_and_starves_nobody() {
    let cluster = secured("");
    let address = cluster.at("n0", "address");
    on_host(async |host| {
        let rogue = holding(host, &cluster.issue("gateway", "rogue"));
        let (version, bytes) = (weir_rpc::frame::VERSION, (64u32 << 20).to_le_bytes());
        let header = [&[0, 0, 0, 0, version, 1, 0, 0][..], &[0; 8], &bytes, &[0; 4]].concat();
        // Taken in, these would pin 6 GiB.
        let nearly_a_frame = [header.into(), vec![1; 63 << 20].into()];
        let mut hoard = Vec::new();
        for _ in 0..96 {
            let stream = rogue.tls().unwrap().call(host.connect(&address).await.unwrap(), Role::Node).await;
            hoard.push(send(host, &stream.unwrap(), &nearly_a_frame));
        }
        while peak_mib(&cluster, "n0") < 4 * 63 {
            host.sleep(Duration::from_millis(50)).await;
        }
        let refusal = Link::new(&rogue, &address).call(&Probe::Read).await.unwrap_err();
        assert!(refusal.to_string().contains("96 connections"), "{refusal}");

        let honest = Link::new(&holding(host, &cluster.issue("gateway", "honest")), &address);
        honest.call(&Probe::Append).await.unwrap().unwrap();
        use_volume(&holding(host, &cluster.issue("tenant", "blue")), &cluster, "blue").await;
        assert!(peak_mib(&cluster, "n0") < 512, "{} MiB", peak_mib(&cluster, "n0"));
    });
}

fn capsule(command: [u8; 64], data: &[u8]) -> Vec<u8> {
    [&[4, 0, 72, 72][..], &(72 + data.len() as u32).to_le_bytes(), &command, data].concat()
}

/// Returns the queue and its controller, unless it is refused.
fn add_queue(
    target: &serde_json::Value,
    host: &str,
    queue: u8,
    controller: [u8; 2],
) -> Option<(TcpStream, [u8; 2])> {
    let (mut connect, mut data, mut answer) = ([0; 64], [0; 1024], [0; 128 + 24]);
    for (at, byte) in [(0, 0x7f), (1, 0x40), (4, 1), (33, 4), (39, 1), (42, queue), (44, 31)] {
        connect[at] = byte;
    }
    for (at, field) in
        [(16, &controller[..]), (256, target["nqn"].as_str()?.as_bytes()), (512, host.as_bytes())]
    {
        data[at..][..field.len()].copy_from_slice(field);
    }
    let mut stream = TcpStream::connect(target["portals"][0].as_str()?).unwrap();
    stream.write_all(&[&GREETING[..], &[0; 120], &capsule(connect, &data)].concat()).unwrap();
    stream.read_exact(&mut answer).unwrap();
    answer.ends_with(&[0, 0]).then_some((stream, [answer[136], answer[137]]))
}

#[test]
fn hosts_whose_attachment_has_ended_pin_little_with_half_writes() {
    const ANY: [u8; 2] = [0xff; 2];
    let cluster = Cluster::start(&spec("nvme = true", &[256; 4]));
    cluster.run("volume create disk --size 16MiB --shared");
    let attach =
        |nth| (cluster.json("volume attach disk --gateway g0")["nvme"].take(), format!("nqn.host{nth}"));
    let hosts = Vec::from_iter((0..16).map(attach));
    let _paths = Vec::from_iter(hosts.iter().map(|(target, host)| add_queue(target, host, 0, ANY).unwrap()));
    cluster.run("volume detach disk");
    let (before, write, mut hoard) =
        (peak_mib(&cluster, "g0"), capsule([1; 64], &vec![1; 8 << 20]), Vec::new());
    // Taken in, these would pin 512 MiB.
    for (target, host) in &hosts {
        let mut admin = None;
        eventually("it is shown an empty subsystem", || {
            admin = add_queue(target, host, 0, ANY);
            admin.is_some()
        });
        let (_admin, controller) = admin.unwrap();
        for (mut stream, _) in (1..=4).map(|queue| add_queue(target, host, queue, controller).unwrap()) {
            let _unless_its_time_is_up = stream.write_all(&write[..write.len() - 1]);
            hoard.push(stream);
        }
    }
    // The kernel keeps the peak only roughly, so it can fall a little.
    let grown = peak_mib(&cluster, "g0").saturating_sub(before);
    assert!(grown < 128, "{grown} MiB");
}

#[test]
fn a_tenant_that_has_said_goodbye_behind_long_zeroings_is_disconnected_when_it_is_revoked() {
    let mut zeroing = largest_request(WRITE_ZEROES).to_vec();
    zeroing[5] = NO_HOLE;
    let goodbye = [b"\x25\x60\x95\x13\0\0\0\x02", &[0; 20][..]].concat();
    // The gateway reads the goodbye of the first, and waits for room before that of the second. Each has a cluster of its
    // own, since one writer would end the other's connection.
    for zeroings in [1, 200] {
        let cluster = secured("");
        // Each zeroing then takes most of an hour.
        cluster.run("volume cap red --bandwidth 10KB");
        let clients = || cluster.json("volume clients red")["clients"].as_array().unwrap().clone();
        on_host(async |host| {
            let red = holding(host, &cluster.issue("tenant", "red"));
            let (stream, outbox) = (attach(&red, &cluster.at("g0", "nbd")).await, Outbox::default());
            outbox.push([zeroing.repeat(zeroings), goodbye.clone()].concat().into());
            select(pin!(outbox.pump(&*stream)), pin!(outbox.flushed())).await;
            eventually("it is the writer", || clients().iter().any(|client| client["is_writer"] == true));

            succeed(&mut revoke(&cluster, "tenant red --yes"));
            hand_list_to(&cluster, "g0");
            eventually("it is disconnected", || clients().is_empty());
        });
    }
}
