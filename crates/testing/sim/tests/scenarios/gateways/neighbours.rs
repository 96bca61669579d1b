//! Volumes that flood the cluster, beside quiet ones, with no caps set. Simulated time is exact, so latency is asserted.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rand::Rng;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_host::{Host, Task};
use weir_nbd::Client;
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Shape};
use weir_wire::types::latency::Histogram;

use crate::{MILLISECOND, SECOND};

const QUIET_VOLUMES: usize = 8;
const QUIET_BLOCKS: u64 = 128;
const FLOOD_BYTES: u64 = 96 * MIB;
const MEASURED_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
struct Flood {
    request_bytes: u64,
    depth: usize,
    is_sequential: bool,
    /// The least throughput of reads and of writes. Fairness that starved the floods would not reach these.
    least_mb_per_second: [f64; 2],
}

#[derive(Default)]
struct Figures {
    quiet_reads: RefCell<Histogram>,
    quiet_writes: RefCell<Histogram>,
    flood_read_bytes: Cell<u64>,
    flood_written_bytes: Cell<u64>,
}

pub fn open_filled(cluster: &Cluster, name: String, bytes: u64) -> Rc<Client> {
    cluster.create_volume(&name, (bytes / 4096) as u32, Policy::new(3, None).unwrap(), false);
    let client = cluster
        .wait("a handshake", Client::connect(&cluster.world.host(), &Gateway(0).nbd_address(), &name))
        .unwrap();
    let data = Bytes::from(vec![1; bytes.min(MIB) as usize]);
    for offset in (0..bytes).step_by(data.len()) {
        cluster.wait("a write", client.write(offset, data.clone())).unwrap();
    }
    Rc::new(client)
}

async fn use_quietly(host: Host, client: Rc<Client>, figures: Rc<Figures>) {
    let mut rng = host.rng();
    loop {
        host.sleep(rng.random_range(Duration::ZERO..16 * MILLISECOND)).await;
        let (offset, reads) = (rng.random_range(0..QUIET_BLOCKS) * 4096, rng.random_bool(0.7));
        let (timer, client, figures) = (host.clone(), client.clone(), figures.clone());
        host.spawn(async move {
            let sent = timer.now();
            match reads {
                true => drop(client.read(offset, 4096).await.unwrap()),
                false => client.write(offset, vec![2; 4096].into()).await.unwrap(),
            }
            let histogram = if reads { &figures.quiet_reads } else { &figures.quiet_writes };
            histogram.borrow_mut().record(timer.now() - sent);
        });
    }
}

async fn use_greedily(host: Host, client: Rc<Client>, flood: Flood, writes: bool, figures: Rc<Figures>) {
    let (data, sent) = (Bytes::from(vec![3; flood.request_bytes as usize]), Cell::new(0));
    let keep_asking = async |_| loop {
        let nth = if flood.is_sequential { sent.replace(sent.get() + 1) } else { host.random() };
        let offset = nth % (FLOOD_BYTES / flood.request_bytes) * flood.request_bytes;
        match writes {
            true => client.write(offset, data.clone()).await.unwrap(),
            false => drop(client.read(offset, flood.request_bytes as u32).await.unwrap()),
        }
        let moved = if writes { &figures.flood_written_bytes } else { &figures.flood_read_bytes };
        moved.update(|bytes| bytes + flood.request_bytes);
    };
    join_all((0..flood.depth).map(keep_asking)).await;
}

/// Two volumes flood with writes, and two with reads. The quiet ones must be quick at every seed, and the floods at the median one.
fn beside_floods(spindles: u32, seeds: &[u64], flood: Flood) {
    let shape = Shape {
        spindles,
        flash_bytes: 64 * MIB,
        max_extent_slots: 2048,
        gateways: 1,
        map_cache_bytes: 64 * MIB,
        ..Shape::of_mebibytes(&[1024; 6])
    };
    let run = |&seed: &u64| share(&Cluster::new(seed, shape.clone()), flood, SECOND / 2);
    assert_not_starved(flood, &Vec::from_iter(seeds.iter().map(run)));
}

fn assert_not_starved(flood: Flood, runs: &[[f64; 2]]) {
    for (kind, least) in flood.least_mb_per_second.into_iter().enumerate() {
        let enough = runs.iter().filter(|rates| rates[kind] > least).count();
        assert!(2 * enough > runs.len(), "{flood:?} moved {runs:.0?} MB/s");
    }
}

/// Returns the MB/s that the floods read and write. They run for `lead_time` before anything is measured.
fn share(cluster: &Cluster, flood: Flood, lead_time: Duration) -> [f64; 2] {
    let (host, figures) = (cluster.world.host(), Rc::new(Figures::default()));
    let quiet: Vec<_> = (0..QUIET_VOLUMES)
        .map(|nth| open_filled(cluster, format!("quiet{nth}"), QUIET_BLOCKS * 4096))
        .collect();
    let greedy: Vec<_> =
        (0..4).map(|nth| open_filled(cluster, format!("greedy{nth}"), FLOOD_BYTES)).collect();
    let mut load: Vec<Task> = quiet
        .iter()
        .map(|client| host.spawn_scoped(use_quietly(host.clone(), client.clone(), figures.clone())))
        .collect();
    cluster.world.run_for(20 * SECOND);
    for (nth, client) in greedy.iter().enumerate() {
        load.push(host.spawn_scoped(use_greedily(
            host.clone(),
            client.clone(),
            flood,
            nth % 2 == 0,
            figures.clone(),
        )));
    }
    cluster.world.run_for(lead_time);
    let Figures { quiet_reads, quiet_writes, flood_read_bytes, flood_written_bytes } = &*figures;
    _ = (quiet_reads.take(), quiet_writes.take(), flood_read_bytes.take(), flood_written_bytes.take());
    cluster.world.run_for(MEASURED_FOR);

    let p99_ms = |histogram: &RefCell<Histogram>| histogram.borrow().quantile(0.99).as_secs_f64() * 1e3;
    let mb_per_second = |bytes: &Cell<u64>| bytes.get() as f64 / MEASURED_FOR.as_secs_f64() / 1e6;
    let quiet_ms = [quiet_reads, quiet_writes].map(p99_ms);
    let flood_rates = [flood_read_bytes, flood_written_bytes].map(mb_per_second);
    let seen = format!(
        "beside {flood:?}, read and write p99 were {quiet_ms:.1?} ms, and the floods moved {flood_rates:.0?} MB/s"
    );
    println!("{seen}");
    assert!(quiet_ms.iter().all(|&ms| ms < 10.0), "{seen}");
    flood_rates
}

#[test]
fn quiet_volumes_stay_quick_beside_large_sequential_floods_that_keep_the_journals_full() {
    beside_floods(
        8,
        &[1],
        Flood { request_bytes: MIB, depth: 32, is_sequential: true, least_mb_per_second: [200.0, 50.0] },
    );
}

const RANDOM_FLOOD: Flood =
    Flood { request_bytes: 64 << 10, depth: 128, is_sequential: false, least_mb_per_second: [40.0, 25.0] };

#[test]
#[should_panic(expected = "} moved [")]
fn a_random_flood_is_never_slow_while_the_cache_warms() {
    beside_floods(2, &[82], RANDOM_FLOOD);
}

#[test]
fn quiet_volumes_stay_quick_beside_random_floods() {
    // The reads begin with a cold cache, and how soon it warms differs much from seed to seed.
    beside_floods(2, &[1, 2, 3], RANDOM_FLOOD);
    beside_floods(
        2,
        &[1],
        Flood { request_bytes: 4096, depth: 128, is_sequential: false, least_mb_per_second: [2.0, 20.0] },
    );
}

/// Quiet logs leave nodes whose journals the floods have filled, and an opening takes longer than a write may.
#[test]
fn a_quiet_volume_does_not_wait_for_a_slow_store_when_a_flood_drives_it_off_its_nodes() {
    let shape = Shape { flash_bytes: 16 * MIB, max_extent_slots: 1024, ..Shape::of_mebibytes(&[1024; 12]) };
    let cluster = Cluster::new(1, shape);
    let host = cluster.world.host();
    let [quiet, greedy] = ["quiet", "greedy"].map(|name| open_filled(&cluster, name.into(), FLOOD_BYTES));
    let store_delay = 200 * MILLISECOND;
    cluster.stores[0].set_faults(|faults| faults.delay = store_delay);
    let flood = Flood { request_bytes: MIB, depth: 4, is_sequential: true, least_mb_per_second: [0.0; 2] };
    let _flood = host.spawn_scoped(use_greedily(host.clone(), greedy, flood, true, Rc::default()));
    let write = |_| {
        cluster.world.run_for(12 * MILLISECOND);
        let began = host.now();
        cluster.wait("a write", quiet.write(0, vec![2; 4096].into())).unwrap();
        host.now() - began
    };
    let slow = Vec::from_iter((0..1000).map(write).skip(100).filter(|&took| took > store_delay / 2));
    assert!(slow.is_empty(), "{slow:?}");
}

/// The disks are far quicker than the link, which carries 5 Gbit/s in both directions together.
#[test]
fn quiet_volumes_stay_quick_beside_floods_that_fill_the_gateways_network() {
    let shape = Shape {
        throttle: false,
        flash_bytes: 256 * MIB,
        max_extent_slots: 2048,
        gateways: 1,
        map_cache_bytes: 64 * MIB,
        ..Shape::of_mebibytes(&[1024; 6])
    };
    let cluster = Cluster::new(1, shape);
    // Linux lets a busy connection have this much under way.
    cluster.world.adjust(|conditions| conditions.socket_buffer_bytes = 4 << 20);
    cluster.world.narrow(&Gateway(0).to_string(), 625_000_000);
    let flood = Flood {
        request_bytes: 256 << 10,
        depth: 64,
        is_sequential: true,
        least_mb_per_second: [150.0, 50.0],
    };
    assert_not_starved(flood, &[share(&cluster, flood, 3 * SECOND)]);
}
