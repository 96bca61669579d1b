//! The main job in simulated time: skewed reads and writes on eight nodes with one spindle each, while one is rebuilt.
//!
//! It prints each second's slow reads beside what else the cluster did then. No processor or real disk is ever short
//! here, so whatever is slow is Weir's own doing. It takes five minutes and 14 GiB.
//!
//!     cargo run --release -p weir-sim --example main_job -- COPIES [SEED]

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;
use weir_nbd::Client;
use weir_sim::{Cluster, Machine, Shape};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SECOND: Duration = Duration::from_secs(1);
const VOLUMES: usize = 40;
const VOLUME_BLOCKS: u64 = 16_384;
const REQUESTS_PER_SECOND: u32 = 6000;
const SECONDS: usize = 140;
const NODE_LOST_AT: usize = 100;
/// Popularity is by groups of this many blocks.
const GROUP_BLOCKS: u64 = 8;
const GROUPS: u64 = VOLUME_BLOCKS / GROUP_BLOCKS;

/// The requests that were sent in one second.
#[derive(Clone, Copy, Default)]
struct Second {
    reads: u32,
    slow_reads: u32,
    slow_writes: u32,
    longest: Duration,
}

/// Every block holds its own address, so that each read can be checked.
fn contents(volume: usize, block: u64) -> Vec<u8> {
    ((volume as u64) << 32 | block).to_le_bytes().repeat(BLOCK_BYTES / 8)
}

fn zipf(count: u64, exponent: f64, most: f64) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=count).map(|rank| (rank as f64).powf(-exponent).min(most)))
        .expect("sound weights")
}

fn filled_volumes(cluster: &Cluster, policy: Policy) -> Vec<Rc<Client>> {
    let connect = |nth: usize| {
        let name = format!("v{nth}");
        cluster.create_volume(&name, 1, policy, false);
        cluster
            .ask(&weir_commands::volumes::GrowVolume {
                name: name.clone(),
                size_bytes: 64 * MIB,
                seen: Default::default(),
            })
            .expect("room");
        let (host, address) = (cluster.world.host(), Machine::Gateway(0).nbd_address());
        Rc::new(cluster.wait("a handshake", Client::connect(&host, &address, &name)).expect("a volume"))
    };
    let clients: Vec<_> = (0..VOLUMES).map(connect).collect();
    let fill = async |(volume, client): (usize, &Rc<Client>)| {
        for first in (0..VOLUME_BLOCKS).step_by(256) {
            let data: Vec<u8> = (first..first + 256).flat_map(|block| contents(volume, block)).collect();
            client.write(first * BLOCK_BYTES as u64, data.into()).await.expect("room");
        }
    };
    cluster.world.block_on(join_all(clients.iter().enumerate().map(fill)));
    cluster.world.run_for(45 * SECOND);
    clients
}

/// Sends requests at an even rate, whether or not they are answered.
fn start_load(cluster: &Cluster, clients: Vec<Rc<Client>>, seconds: Rc<RefCell<Vec<Second>>>) {
    let host = cluster.world.host();
    let (mut rng, start) = (host.rng(), host.now());
    let volumes = zipf(VOLUMES as u64, 1.3, 0.1);
    let (read_set, write_set) = (zipf(GROUPS / 5, 1.4, 1.0), zipf(GROUPS * 15 / 100, 1.0, 1.0));
    cluster.world.host().spawn(async move {
        for nth in 0..REQUESTS_PER_SECOND * SECONDS as u32 {
            host.sleep_until(start + SECOND * nth / REQUESTS_PER_SECOND).await;
            let (volume, is_read) = (volumes.sample(&mut rng) * 17 % VOLUMES, rng.random_bool(0.7));
            let rank = match is_read || rng.random_bool(0.2) {
                true => read_set.sample(&mut rng) as u64,
                false => GROUPS / 2 + write_set.sample(&mut rng) as u64,
            };
            let block =
                (rank * 769 + volume as u64 * 51) % GROUPS * GROUP_BLOCKS + rng.random_range(0..GROUP_BLOCKS);
            let (client, seconds, clock) = (clients[volume].clone(), seconds.clone(), host.clone());
            host.spawn(async move {
                let (sent, offset, data) = (clock.now(), block * BLOCK_BYTES as u64, contents(volume, block));
                if is_read {
                    assert!(client.read(offset, BLOCK_BYTES as u32).await.expect("an answer") == data);
                } else {
                    client.write(offset, Bytes::from(data)).await.expect("room");
                }
                let (took, second) = (clock.now() - sent, (nth / REQUESTS_PER_SECOND) as usize);
                let second = &mut seconds.borrow_mut()[second];
                second.reads += u32::from(is_read);
                second.slow_reads += u32::from(is_read && took > SECOND / 100);
                second.slow_writes += u32::from(!is_read && took > SECOND / 50);
                second.longest = second.longest.max(took);
            });
        }
    });
}

fn main() {
    let mut arguments = std::env::args().skip(1).map(|word| word.parse::<u8>().expect("a number"));
    let policy = Policy::with_usual_stripe(arguments.next().unwrap_or(3)).expect("2 or 3 copies");
    let shape = Shape {
        flash_bytes: 51 * MIB,
        gateways: 1,
        map_cache_bytes: 64 * MIB,
        max_extent_slots: 1024,
        encode_after: 10 * SECOND,
        ..Shape::of_mebibytes(&[1024; 8])
    };
    let cluster = Cluster::new(arguments.next().unwrap_or(1).into(), shape);
    let seconds = Rc::new(RefCell::new(vec![Second::default(); SECONDS]));
    start_load(&cluster, filled_volumes(&cluster, policy), seconds.clone());

    let (start, mut statuses) = (cluster.world.elapsed(), vec![cluster.status()]);
    for second in 1..=SECONDS + 1 {
        cluster.world.run_for(start + SECOND * second as u32 - cluster.world.elapsed());
        statuses.push(cluster.status());
        if second == NODE_LOST_AT {
            cluster.process(Machine::Node(0)).crash();
        }
    }
    println!(
        "second slow% slow-writes longest-ms misses cleaned-MB written-MB encoded rebuilt decoded bound estimate"
    );
    for (nth, (second, pair)) in seconds.borrow().iter().zip(statuses.windows(2)).enumerate() {
        let counted = pair[1].counters.since(pair[0].counters);
        println!(
            "{nth:6} {:5.2} {:11} {:10} {:6} {:10} {:10} {:7} {:7} {:7} {:5} {:8}",
            100.0 * f64::from(second.slow_reads) / f64::from(second.reads),
            second.slow_writes,
            second.longest.as_millis(),
            counted.flash_misses,
            counted.cleaned_bytes / 1_000_000,
            counted.slow_written_bytes / 1_000_000,
            counted.extents_encoded,
            counted.pieces_rebuilt,
            counted.decoded_reads,
            pair[1].redundancy_bound_seconds,
            pair[1].redundancy_estimate_seconds.unwrap_or_default(),
        );
    }
}
