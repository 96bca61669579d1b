//! Guests that ask for far more than the cell can carry hurt only themselves, even if they keep giving up and asking again.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::Rng;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_host::{Host, Task};
use weir_nbd::Client;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::types::latency::Histogram;

use crate::{MILLISECOND, SECOND, plain_client};

const STEADY_BLOCKS: u64 = 4;
const GREEDY_VOLUMES: usize = 6;
const GREEDY_BYTES: u64 = 96 * MIB;
/// For reads and for writes. Spindles would merge smaller reads of so little data, and carry more the more there were.
const REQUEST_BYTES: [u64; 2] = [256 << 10, 16 << 10];
const NEVER: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug)]
struct Greed {
    writes: bool,
    /// So many requests are outstanding for each volume.
    depth: usize,
    /// A client whose request takes this long connects again, and repeats all that has no answer.
    timeout: Duration,
}

#[derive(Default)]
struct Tally {
    steady: [RefCell<Histogram>; 2],
    carried: Cell<u32>,
    connections: Cell<u32>,
}

#[derive(Debug)]
struct Figures {
    /// For reads and for writes.
    steady_p99: [Duration; 2],
    carried_per_second: u32,
    connections: u32,
}

struct Trial {
    cluster: Cluster,
    tally: Rc<Tally>,
    _steady: Vec<Task>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let shape = Shape {
            spindles: 2,
            flash_bytes: 24 * MIB,
            max_extent_slots: 2048,
            gateways: 1,
            map_cache_bytes: 64 * MIB,
            encode_after: 5 * SECOND,
            rebuild_after: 5 * SECOND,
            ..Shape::of_mebibytes(&[768; 8])
        };
        let (cluster, tally) = (Cluster::new(seed, shape), Rc::new(Tally::default()));
        let filled = |name: String, bytes: u64| {
            cluster.create_volume(&name, (bytes / 4096) as u32, Policy::with_usual_stripe(3).unwrap(), false);
            let client = plain_client(&cluster, 0, &name);
            for offset in (0..bytes).step_by(MIB as usize) {
                let mut data = vec![0; bytes.min(MIB) as usize];
                cluster.world.host().rng().fill(&mut data[..]);
                cluster.wait("a write", client.write(offset, data.into())).unwrap();
            }
            client
        };
        (0..GREEDY_VOLUMES).for_each(|nth| drop(filled(format!("greedy{nth}"), GREEDY_BYTES)));
        let host = cluster.world.host();
        let steady = (0..8).map(|nth| Rc::new(filled(format!("steady{nth}"), STEADY_BLOCKS * 4096)));
        let _steady =
            steady.map(|it| host.spawn_scoped(use_steadily(host.clone(), it, tally.clone()))).collect();
        cluster.world.run_for(20 * SECOND);
        Self { cluster, tally, _steady }
    }

    fn start(&self, greed: Greed) -> Vec<Task> {
        let host = self.cluster.world.host();
        let load = |nth| host.spawn_scoped(use_greedily(host.clone(), nth, greed, self.tally.clone()));
        (0..GREEDY_VOLUMES).map(load).collect()
    }

    fn measure(&self, lead_seconds: u32, seconds: u32) -> Figures {
        let Tally { steady, carried, connections } = &*self.tally;
        self.cluster.world.run_for(lead_seconds * SECOND);
        _ = (steady.each_ref().map(RefCell::take), carried.take(), connections.take());
        self.cluster.world.run_for(seconds * SECOND);
        Figures {
            steady_p99: steady.each_ref().map(|it| it.borrow().quantile(0.99)),
            carried_per_second: carried.get() / seconds,
            connections: connections.get(),
        }
    }
}

async fn use_steadily(host: Host, client: Rc<Client>, tally: Rc<Tally>) {
    loop {
        host.sleep(host.rng().random_range(Duration::ZERO..20 * MILLISECOND)).await;
        let (offset, writes) = (host.random() % STEADY_BLOCKS * 4096, host.rng().random_bool(0.3));
        let (clock, client, tally) = (host.clone(), client.clone(), tally.clone());
        host.spawn(async move {
            let sent = clock.now();
            match writes {
                true => client.write(offset, vec![2; 4096].into()).await.unwrap(),
                false => drop(client.read(offset, 4096).await.unwrap()),
            }
            tally.steady[usize::from(writes)].borrow_mut().record(clock.now() - sent);
        });
    }
}

async fn use_greedily(host: Host, nth: usize, greed: Greed, tally: Rc<Tally>) {
    let bytes = REQUEST_BYTES[usize::from(greed.writes)];
    let anywhere = || host.random() % (GREEDY_BYTES / bytes) * bytes;
    let mut data = vec![0; bytes as usize];
    host.rng().fill(&mut data[..]);
    let data = Bytes::from(data);
    let mut outstanding = Vec::from_iter((0..greed.depth).map(|_| Cell::new((host.now(), anywhere()))));
    loop {
        let client =
            Client::connect(&host, &Gateway(0).nbd_address(), &format!("greedy{nth}")).await.unwrap();
        tally.connections.update(|count| count + 1);
        outstanding.sort_by_key(Cell::get);
        let keep_asking = async |request: &Cell<(_, u64)>| -> Result<(), ()> {
            loop {
                let answer = async {
                    match greed.writes {
                        true => client.write(request.get().1, data.clone()).await,
                        false => client.read(request.get().1, bytes as u32).await.map(drop),
                    }
                };
                host.timeout(greed.timeout, answer).await.map_err(drop)?.map_err(drop)?;
                tally.carried.update(|count| count + 1);
                request.set((host.now(), anywhere()));
            }
        };
        let mut streams = FuturesUnordered::from_iter(outstanding.iter().map(keep_asking));
        streams.next().await;
    }
}

/// A cell carries most with a long queue that nobody gives up on. The same cell is then given one so long that the greedy guests
/// give up every three seconds.
fn overload(writes: bool, deep: usize, hopeless: usize) {
    let [best, worst] = [(deep, NEVER), (hopeless, 3 * SECOND)].map(|(depth, timeout)| {
        let trial = Trial::new(1);
        let alone = trial.measure(0, 4);
        let load = trial.start(Greed { writes, depth, timeout });
        let during = trial.measure(4, 9);
        assert!(during.steady_p99.iter().all(|&p99| p99 < 10 * MILLISECOND), "{during:?}");
        drop(load);
        let after = trial.measure(6, 4);
        let is_back = |kind: usize| after.steady_p99[kind] < 2 * alone.steady_p99[kind];
        assert!(is_back(0) && is_back(1), "{alone:?} {after:?}");
        during
    });
    assert!(worst.connections >= GREEDY_VOLUMES as u32, "{worst:?}");
    assert!(10 * worst.carried_per_second >= 9 * best.carried_per_second, "{best:?} {worst:?}");
}

#[test]
fn an_overload_of_writes_keeps_its_throughput_and_spares_steady_guests() {
    overload(true, 256, 3072);
}

#[test]
fn an_overload_of_cold_reads_keeps_its_throughput_and_spares_steady_guests() {
    overload(false, 128, 4096);
}

fn repair_during_overload(writes: bool, depth: usize) {
    let trial = Trial::new(2);
    let (cluster, _load) = (&trial.cluster, trial.start(Greed { writes, depth, timeout: 3 * SECOND }));
    cluster.world.run_for(2 * SECOND);
    cluster.process(Node(0)).crash();
    cluster.world.run_for(2 * SECOND);
    let (stated, began) = (cluster.status(), cluster.world.elapsed());
    assert!(stated.degraded_bytes > 0 && stated.no_bound_reason.is_none(), "{stated:?}");
    while cluster.status().degraded_bytes > 0 {
        let (taken, bound) = ((cluster.world.elapsed() - began).as_secs(), stated.redundancy_bound_seconds);
        assert!(taken < bound, "the bound was {bound} s");
        cluster.world.run_for(SECOND);
    }
}

#[test]
fn repair_keeps_its_bound_in_an_overload_of_writes() {
    repair_during_overload(true, 3072);
}

#[test]
fn repair_keeps_its_bound_in_an_overload_of_cold_reads() {
    repair_during_overload(false, 1024);
}

#[test]
fn reads_that_wait_at_every_spindle_alike_are_not_decoded() {
    let trial = Trial::new(3);
    let before = trial.cluster.status().counters;
    let _load = trial.start(Greed { writes: false, depth: 1024, timeout: NEVER });
    trial.measure(0, 10);
    let counted = trial.cluster.status().counters.since(before);
    assert!(counted.decoded_reads < counted.client_reads / 200, "{counted:?}");
}
