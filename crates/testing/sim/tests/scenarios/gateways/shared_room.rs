//! Clients that take much of a gateway's room or connections, and what that leaves for the others.

use std::cell::RefCell;
use std::num::NonZeroU64;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join, join_all, select_all};
use weir_commands::tenants::SetTenant;
use weir_commands::volumes::{AttachMode, CapVolume};
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;
use weir_host::net::Stream;
use weir_nbd::Client;
use weir_nvme::Status;
use weir_nvme::host::{Controller, HostError, Options};
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Lag, Shape, Volume};
use weir_wire::types::usage::Caps;

use super::neighbours::open_filled;
use crate::allocator::held_bytes;
use crate::writers::nvme::{attach, patient, unchecked};
use crate::{MILLISECOND, SECOND, copies, plain_client};

const KIB: usize = 1024;
const DISK_BYTES: u32 = 32 << 20;
const DISK_BLOCKS: u32 = DISK_BYTES / BLOCK_BYTES as u32;

fn cluster() -> Cluster {
    let shape = Shape { gateways: 1, throttle: false, rebuild_after: 600 * SECOND, ..Shape::roomy(7) };
    let cluster = Cluster::new(1, shape);
    cluster.world.adjust(|conditions| conditions.short_io_rate = 0.0);
    cluster
}

fn volumes_of_one_tenant(cluster: &Cluster, count: usize) -> Vec<Rc<Volume>> {
    let create = |nth| {
        let volume = cluster.create_volume(&format!("v{nth}"), DISK_BLOCKS, copies(3), false);
        let (name, tenant) = (volume.name.clone(), Some("acme".into()));
        cluster.ask(&SetTenant { name, tenant, seen: Default::default() }).unwrap();
        volume
    };
    (0..count).map(create).collect()
}

fn subsystem_of(cluster: &Cluster, volume: &Rc<Volume>) -> String {
    attach(cluster, volume, &[0], AttachMode::Exclusive)[0].nqn()
}

fn cap(cluster: &Cluster, volume: &Volume, bytes_per_second: u64) {
    let caps = Caps::new(None, NonZeroU64::new(bytes_per_second));
    cluster.ask(&CapVolume { name: volume.name.clone(), caps, seen: Default::default() }).unwrap();
}

fn open_neighbour(cluster: &Cluster) -> Rc<Client> {
    let neighbour = open_filled(cluster, "neighbour".into(), MIB);
    assert!(reads_within(cluster, &neighbour, 128 * KIB, SECOND));
    neighbour
}

fn reads_within(cluster: &Cluster, client: &Client, bytes: usize, limit: Duration) -> bool {
    let answer = cluster.world.try_block_on(limit, client.read(0, bytes as u32));
    answer.map(|data| assert!(data.unwrap() == vec![1; bytes])).is_some()
}

fn writes_within(cluster: &Cluster, client: &Client, bytes: usize, limit: Duration) -> bool {
    cluster.world.try_block_on(limit, client.write(0, vec![1; bytes].into())).map(Result::unwrap).is_some()
}

/// The reads are more than their spare room holds at once.
#[test]
fn reads_go_on_while_writes_that_wait_have_filled_the_gateway() {
    let cluster = cluster();
    let neighbour = open_neighbour(&cluster);
    let volumes = volumes_of_one_tenant(&cluster, 20);
    volumes.iter().for_each(|volume| cap(&cluster, volume, 64 << 10));
    let writers = Vec::from_iter(volumes.iter().map(|volume| plain_client(&cluster, 0, &volume.name)));
    let data = Bytes::from(vec![7; DISK_BYTES as usize]);
    cluster.wait("using up the caps", join_all(writers.iter().map(|it| it.write(0, data.slice(..1 << 20)))));
    let _waiting = Vec::from_iter(writers.iter().map(|client| client.write(0, data.clone())));
    cluster.world.run_for(5 * SECOND);

    let reads = join_all((0..200).map(|_| neighbour.read(0, 128 << 10)));
    let answers = cluster.world.try_block_on(SECOND, reads).expect("the reads wait behind writes");
    assert!(answers.into_iter().all(|data| data.unwrap() == vec![1; 128 * KIB]));
    let large = cluster.create_volume("large", DISK_BLOCKS, copies(3), false);
    let large = plain_client(&cluster, 0, &large.name);
    assert!(!writes_within(&cluster, &large, data.len(), 5 * SECOND), "the gateway is not full");
}

/// The read is of blocks that were never written, so it needs no node.
#[test]
fn a_read_that_waits_behind_another_queue_takes_spare_room_once_the_gateway_is_full() {
    let cluster = cluster();
    let volumes = volumes_of_one_tenant(&cluster, 9);
    let path =
        unchecked(&cluster, 0, &subsystem_of(&cluster, &volumes[0]), Options { queues: 2, ..patient() })
            .unwrap();
    let others = Vec::from_iter(volumes[1..].iter().map(|volume| plain_client(&cluster, 0, &volume.name)));
    let data = Bytes::from(vec![7; DISK_BYTES as usize]);
    cluster.wait("a write", path.write(0, data.slice(..4 * KIB))).unwrap();
    cluster.wait("writes", join_all(others.iter().map(|it| it.write(0, data.slice(..4 * KIB)))));
    (0..7).for_each(|node| cluster.process(Node(node)).pause());
    let send = |mib: usize| {
        let write = path.write(0, data.slice(..mib << 20));
        cluster.world.run_for(50 * MILLISECOND);
        write
    };
    let _more_than_its_share = [4, 8, 8, 8, 8, 8, 8, 8, 8].map(send);
    let mut read = path.read(16 * MIB, 1 << 20).boxed_local();
    assert!(cluster.world.try_block_on(100 * MILLISECOND, &mut read).is_none(), "the read is not in line");

    let _filling = Vec::from_iter(others.iter().map(|client| client.write(0, data.clone())));
    cluster.world.try_block_on(2 * SECOND, read).expect("the read has not been woken").unwrap();
}

/// Each queue begins with a write whose data is asked for. That data comes last, so the gateway must read all the others.
#[test]
fn small_nvme_writes_in_front_of_data_that_has_been_asked_for_take_bounded_memory() {
    for has_multipath in [true, false] {
        let cluster = cluster();
        let volume = &volumes_of_one_tenant(&cluster, 1)[0];
        let options = Options { queues: 4, max_capsule_bytes: 64 * KIB, has_multipath, ..patient() };
        let path = unchecked(&cluster, 0, &subsystem_of(&cluster, volume), options).unwrap();
        let data = Bytes::from(vec![7; 128 * KIB]);
        cluster.wait("a write", path.write(0, data.clone())).unwrap();
        cap(&cluster, volume, 64 << 10);
        cluster.world.run_for(5 * SECOND);

        let before = held_bytes();
        let write = |nth| path.write(0, data.slice(..if nth < 4 { 128 * KIB } else { 64 * KIB }));
        let writes = Vec::from_iter((0..1000).map(write));
        let measure = |_| {
            cluster.world.run_for(10 * MILLISECOND);
            (held_bytes() - before) >> 20
        };
        let mib = (0..300).map(measure).max().unwrap();
        assert!(mib < 48, "the gateway keeps {mib} MiB for commands that have no room");

        // Without multipath, a command that was sent back a few times would fail in the guest.
        assert_eq!(path.is_closed(), !has_multipath);
        cap(&cluster, volume, 0);
        for outcome in cluster.wait("the writes", join_all(writes)) {
            match outcome {
                Ok(()) => {}
                Err(HostError::Failed(Status::PATH_ERROR)) if has_multipath => {}
                Err(HostError::Disconnected(_)) if !has_multipath => {}
                Err(error) => panic!("{error}"),
            }
        }
    }
}

#[test]
fn large_reads_that_wait_for_their_caps_do_not_hold_up_a_neighbour() {
    let cluster = cluster();
    let neighbour = open_neighbour(&cluster);
    let volumes = volumes_of_one_tenant(&cluster, 20);
    volumes.iter().for_each(|volume| cap(&cluster, volume, 64 << 10));
    let open_all = || Vec::from_iter(volumes.iter().map(|volume| plain_client(&cluster, 0, &volume.name)));
    let (first, second) = (open_all(), open_all());
    let _using_up_the_caps = Vec::from_iter(first.iter().map(|client| client.read(0, 1 << 20)));
    cluster.world.run_for(SECOND);
    let _waiting = Vec::from_iter(second.iter().map(|client| client.read(0, DISK_BYTES)));
    cluster.world.run_for(SECOND);
    assert!(reads_within(&cluster, &neighbour, 64 * KIB, SECOND));
    assert!(
        reads_within(&cluster, &neighbour, 128 * KIB, 5 * SECOND)
            && writes_within(&cluster, &neighbour, 128 * KIB, 5 * SECOND),
        "the neighbour waits for another tenant's caps"
    );
}

#[test]
fn guests_that_wait_for_dead_nodes_do_not_stop_one_whose_data_is_at_hand() {
    let cluster = cluster();
    let image = cluster.create_volume("image", DISK_BLOCKS, copies(2), false);
    cluster.attach(&image, 0).write(0..8);
    let (snapshot, holders) = (cluster.snapshot(&image, "base"), cluster.first_extent_nodes());
    let open_clone =
        |nth| plain_client(&cluster, 0, &cluster.clone_snapshot(&snapshot, &format!("vm{nth}")).name);
    let guests = Vec::from_iter((0..20).map(open_clone));
    let neighbour = open_neighbour(&cluster);
    cluster.world.run_for(10 * SECOND);
    holders.iter().for_each(|&node| cluster.process(Node(node)).crash());
    cluster.world.run_for(10 * SECOND);
    assert!(reads_within(&cluster, &neighbour, 128 * KIB, SECOND));

    let mut reads = select_all(guests.iter().map(|guest| guest.read(0, DISK_BYTES).boxed_local()));
    assert!(cluster.world.try_block_on(5 * SECOND, &mut reads).is_none(), "the guests do not wait");
    assert!(reads_within(&cluster, &neighbour, 64 * KIB, SECOND));
    assert!(
        reads_within(&cluster, &neighbour, 128 * KIB, 30 * SECOND)
            && writes_within(&cluster, &neighbour, 128 * KIB, 30 * SECOND),
        "the neighbour waits for nodes that it does not need"
    );
}

/// They have asked for more than twice what the gateway holds.
#[test]
fn two_hundred_guests_that_wait_for_their_caps_leave_room_for_another() {
    let cluster = cluster();
    let neighbour = open_neighbour(&cluster);
    let volumes = volumes_of_one_tenant(&cluster, 200);
    volumes.iter().for_each(|volume| cap(&cluster, volume, 4 << 10));
    let guests =
        Vec::from_iter(volumes.iter().flat_map(|it| [(); 4].map(|()| plain_client(&cluster, 0, &it.name))));
    let _waiting = Vec::from_iter(guests.iter().flat_map(|guest| [(); 3].map(|()| guest.read(0, 1 << 20))));
    cluster.world.run_for(2 * SECOND);
    assert!(writes_within(&cluster, &neighbour, MIB as usize, SECOND));
}

/// Connects a host, and holds up what it sends on its I/O queue.
fn lagging_host(cluster: &Cluster, volume: &Rc<Volume>) -> (Controller, Rc<Lag>) {
    let (host, lags, nqn) = (cluster.world.host(), RefCell::new(Vec::new()), subsystem_of(cluster, volume));
    let dial = async || {
        let lag = Lag::before(&host, host.connect(&Gateway(0).nvme_address()).await?);
        lags.borrow_mut().push(lag.clone());
        Ok(lag as Rc<dyn Stream>)
    };
    let options = Options { max_capsule_bytes: 0, has_multipath: false, ..patient() };
    let path = cluster.wait("a controller", Controller::connect_over(&host, dial, &nqn, options)).unwrap();
    let lag = lags.take().pop().unwrap();
    lag.hold();
    (path, lag)
}

/// The data of a small write comes every 4 s, and that of the large one behind them not at all.
#[test]
fn a_tenant_s_slow_nvme_writes_do_not_stop_a_neighbour() {
    const SMALL_WRITES: usize = 6;
    let cluster = cluster();
    let neighbour = open_neighbour(&cluster);
    let hosts =
        Vec::from_iter(volumes_of_one_tenant(&cluster, 64).iter().map(|it| lagging_host(&cluster, it)));
    let (data, mut writes) = (Bytes::from(vec![7; 8 << 20]), Vec::new());
    for bytes in [4 * KIB; SMALL_WRITES].into_iter().chain([data.len()]) {
        writes.extend(hosts.iter().map(|(path, _)| path.write(0, data.slice(..bytes))));
        cluster.world.run_for(MILLISECOND);
    }
    let let_one_go = || hosts.iter().for_each(|(_, lag)| lag.let_one_go());
    for _command in 0..=SMALL_WRITES {
        let_one_go();
        cluster.world.run_for(100 * MILLISECOND);
    }
    assert!(reads_within(&cluster, &neighbour, 64 * KIB, SECOND));
    let mut requests =
        join(neighbour.read(0, 128 << 10), neighbour.write(0, vec![1; 128 * KIB].into())).boxed_local();
    let is_served = (0..SMALL_WRITES).any(|_| {
        let_one_go();
        cluster.world.try_block_on(4 * SECOND, &mut requests).is_some()
    });
    assert!(is_served, "half-sent writes have kept their room for over 15 s");
    for _ in 1..SMALL_WRITES {
        let_one_go();
        cluster.world.run_for(4 * SECOND);
    }
    assert!(hosts.iter().any(|(path, _)| path.is_closed()), "a trickle keeps the room of every write");
}

#[test]
fn a_tenant_s_nvme_controllers_count_against_its_bound_on_connections() {
    let cluster = cluster();
    let mut paths = Vec::new();
    for volume in volumes_of_one_tenant(&cluster, 32) {
        let nqn = subsystem_of(&cluster, &volume);
        paths.extend((0..33).filter_map(|_| unchecked(&cluster, 0, &nqn, patient()).ok()));
    }
    let count = paths.iter().filter(|path| !path.is_closed()).count();
    assert!(count <= 1024, "one tenant has {count} connections");
}
