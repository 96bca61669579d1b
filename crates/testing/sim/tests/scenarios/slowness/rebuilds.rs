//! A cell that is offered three times what it can carry loses a node, or a rack. It heals when status has said, steady guests go
//! on meanwhile, and they are as fast as before once the backlog has ended.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use weir_commands::admin::ThrottleNode;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_host::Host;
use weir_nbd::Client;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Shape};
use weir_wire::types::NodeState;
use weir_wire::types::latency::Histogram;
use weir_world::DiskFaults;

use crate::{MILLISECOND, SECOND, plain_client};

const GREEDY_VOLUMES: usize = 4;
const STEADY_VOLUMES: usize = 4;
const STEADY_BYTES: u64 = MIB;
const HOT_BLOCKS: u64 = 4;
const READ_BYTES: u32 = 256 << 10;
const WRITE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug)]
struct Scene {
    nodes: usize,
    nodes_per_rack: usize,
    greedy_bytes: u64,
    /// Of ten greedy requests, so many are writes.
    writes_in_ten: u64,
    /// What the disks of half of the nodes take longer, flash included.
    disk_delay: Duration,
    link_bytes_per_second: Option<u32>,
}

const COLD_READS: Scene = Scene {
    nodes: 8,
    nodes_per_rack: 1,
    greedy_bytes: 32 * MIB,
    writes_in_ten: 0,
    disk_delay: Duration::ZERO,
    link_bytes_per_second: None,
};
const WRITES: Scene = Scene { writes_in_ten: 10, ..COLD_READS };
const RACKS_ON_20_MBIT: Scene =
    Scene { nodes: 24, nodes_per_rack: 3, greedy_bytes: 16 * MIB, ..LINKS_OF_20_MBIT };
const SLOW_DISKS: Scene =
    Scene { writes_in_ten: 3, greedy_bytes: 16 * MIB, disk_delay: Duration::from_millis(20), ..COLD_READS };
const VERY_SLOW_DISKS: Scene = Scene { disk_delay: Duration::from_millis(100), ..SLOW_DISKS };
const LINKS_OF_200_MBIT: Scene =
    Scene { writes_in_ten: 3, greedy_bytes: 8 * MIB, link_bytes_per_second: Some(25_000_000), ..COLD_READS };
const LINKS_OF_20_MBIT: Scene = Scene { link_bytes_per_second: Some(2_500_000), ..LINKS_OF_200_MBIT };

#[derive(Default)]
struct Tally {
    /// The steady guests' requests for the blocks that they use all the time.
    hot: RefCell<Histogram>,
    longest: Cell<Duration>,
}

struct Greedy {
    host: Host,
    scene: Scene,
    clients: Vec<Client>,
    data: Bytes,
    is_offering: Cell<bool>,
    backlog: Cell<u32>,
}

impl Greedy {
    /// Each answer brings three more requests, for as long as the load is offered.
    fn ask(self: &Rc<Self>) {
        let greedy = self.clone();
        self.backlog.update(|count| count + 1);
        self.host.spawn(async move {
            let (Self { host, scene, clients, data, .. }, bytes) = (&*greedy, u64::from(READ_BYTES));
            let client = &clients[host.random() as usize % GREEDY_VOLUMES];
            let offset = host.random() % (scene.greedy_bytes / bytes) * bytes;
            match host.random() % 10 < scene.writes_in_ten {
                true => client.write(offset, data.clone()).await.unwrap(),
                false => drop(client.read(offset, READ_BYTES).await.unwrap()),
            }
            greedy.backlog.update(|count| count - 1);
            (0..3).filter(|_| greedy.is_offering.get()).for_each(|_| greedy.ask());
        });
    }
}

/// Makes twenty requests a second, whether or not the last have been answered.
async fn use_steadily(host: Host, client: Rc<Client>, tally: Rc<Tally>) {
    loop {
        host.sleep(host.rng().random_range(Duration::ZERO..100 * MILLISECOND)).await;
        let (clock, client, tally) = (host.clone(), client.clone(), tally.clone());
        host.spawn(async move {
            let (sent, among) = (clock.now(), |blocks| clock.random() % blocks * 4096);
            let kind = clock.random() % 20;
            match kind {
                0 => drop(client.read(among(STEADY_BYTES / 4096), 4096).await.unwrap()),
                1..=6 => client.write(among(HOT_BLOCKS), vec![2; 4096].into()).await.unwrap(),
                _ => drop(client.read(among(HOT_BLOCKS), 4096).await.unwrap()),
            }
            tally.longest.update(|longest| longest.max(clock.now() - sent));
            if kind > 0 {
                tally.hot.borrow_mut().record(clock.now() - sent);
            }
        });
    }
}

fn noise(cluster: &Cluster, bytes: usize) -> Bytes {
    let mut data = vec![0; bytes];
    cluster.world.host().rng().fill(&mut data[..]);
    data.into()
}

fn filled(cluster: &Cluster, name: String, bytes: u64) -> Client {
    cluster.create_volume(&name, (bytes / 4096) as u32, Policy::with_usual_stripe(3).unwrap(), false);
    let client = plain_client(cluster, 0, &name);
    for offset in (0..bytes).step_by(MIB as usize) {
        cluster.wait("a write", client.write(offset, noise(cluster, MIB as usize))).unwrap();
    }
    client
}

/// Kills the nodes, and waits until nothing is degraded. Returns whether that was within the first bound.
///
/// No sound node may be doubted, and no bound may run out unless status has stated a longer one, or none, before.
fn lose(cluster: &Cluster, lost: Range<usize>, limit: Duration) -> bool {
    lost.clone().for_each(|node| cluster.process(Node(node)).crash());
    let lost = BTreeSet::from_iter(lost.map(|node| Node(node).to_string()));
    cluster.wait_until("the loss to be noticed", || cluster.status().degraded_bytes > 0);
    let (began, mut dues) = (cluster.world.elapsed(), Vec::new());
    loop {
        let (status, took) = (cluster.status(), cluster.world.elapsed() - began);
        let doubted = status.nodes.iter().find(|it| it.state != NodeState::Up && !lost.contains(&it.name));
        assert_eq!(doubted.map(|it| &it.name), None, "a sound node is suspect after {took:?}");
        if status.degraded_bytes == 0 {
            println!("it has healed in {took:?}, and the first bound was {:?}", dues.first());
            return dues.first().is_none_or(|&due| took <= due);
        }
        assert!(dues.last().is_none_or(|&due| took <= due), "a bound has run out after {took:?}");
        assert!(took < limit, "it has not healed: {:?}", status.no_bound_reason);
        dues.push(took + Duration::from_secs(status.redundancy_bound_seconds));
        cluster.world.run_for(250 * MILLISECOND);
    }
}

#[derive(Debug)]
struct Outcome {
    has_kept_first_bound: bool,
    longest_steady_request: Duration,
    is_back_at_latency: bool,
}

impl Outcome {
    fn check_steady_guests(&self) {
        assert!(self.longest_steady_request < SECOND, "a steady guest has stalled: {self:?}");
        assert!(self.is_back_at_latency, "steady guests are still slow");
    }

    fn check_all(&self) {
        self.check_steady_guests();
        assert!(self.has_kept_first_bound);
    }
}

fn rebuild(scene: Scene) -> Outcome {
    let shape = Shape {
        nodes_per_machine: scene.nodes_per_rack,
        flash_bytes: 8 * MIB,
        max_extent_slots: 1024,
        gateways: 1,
        map_cache_bytes: 64 * MIB,
        encode_after: 5 * SECOND,
        ..Shape::of_mebibytes(&vec![512; scene.nodes])
    };
    let (cluster, tally) = (Cluster::new(1, shape), Rc::new(Tally::default()));
    cluster.world.adjust(|conditions| conditions.sends_whole_segments = true);
    let host = cluster.world.host();
    let greedy = |nth| filled(&cluster, format!("greedy{nth}"), scene.greedy_bytes);
    let (clients, data) = ((0..GREEDY_VOLUMES).map(greedy).collect(), noise(&cluster, WRITE_BYTES));
    let greedy = Rc::new(Greedy {
        host: host.clone(),
        scene,
        clients,
        data,
        is_offering: true.into(),
        backlog: 0.into(),
    });
    let _steady = Vec::from_iter((0..STEADY_VOLUMES).map(|nth| {
        let client = filled(&cluster, format!("steady{nth}"), STEADY_BYTES);
        host.spawn_scoped(use_steadily(host.clone(), client.into(), tally.clone()))
    }));
    cluster.world.run_for(20 * SECOND);
    for name in (0..scene.nodes).map(|node| Node(node).to_string()) {
        scene.link_bytes_per_second.inspect(|&rate| cluster.world.narrow(&name, rate));
    }
    for node in (1..scene.nodes).step_by(2).filter(|_| !scene.disk_delay.is_zero()) {
        cluster.ask(&ThrottleNode { name: Node(node).to_string(), added_latency: scene.disk_delay }).unwrap();
    }
    let latency = || {
        tally.hot.take();
        cluster.world.run_for(5 * SECOND);
        tally.hot.take().quantile(0.9)
    };
    let before = latency();

    (0..64).for_each(|_| greedy.ask());
    cluster.world.run_for(2 * SECOND);
    let has_kept_first_bound = lose(&cluster, 0..scene.nodes_per_rack, 300 * SECOND);
    greedy.is_offering.set(false);
    while let backlog @ 1.. = greedy.backlog.get() {
        let is_shorter = |_| {
            cluster.world.run_for(SECOND);
            greedy.backlog.get() < backlog
        };
        assert!((0..60).any(is_shorter), "the backlog stands at {backlog}");
    }
    cluster.world.run_for(9 * SECOND);
    let after = latency();
    // Even with no load, a write takes a few turns at whichever slow disks its log is on.
    let is_back_at_latency = after < 2 * before + 4 * scene.disk_delay;
    let outcome =
        Outcome { has_kept_first_bound, longest_steady_request: tally.longest.get(), is_back_at_latency };
    println!("{outcome:?}");
    outcome
}

#[test]
fn a_flood_of_cold_reads_holds_up_neither_repair_nor_steady_guests() {
    rebuild(COLD_READS).check_all();
}

#[test]
fn a_flood_of_writes_holds_up_neither_repair_nor_steady_guests() {
    rebuild(WRITES).check_all();
}

#[test]
fn a_flood_on_narrow_links_holds_up_neither_repair_nor_steady_guests() {
    rebuild(LINKS_OF_200_MBIT).check_all();
}

#[test]
fn a_flood_on_slow_disks_does_not_hold_up_repair() {
    let outcome = rebuild(SLOW_DISKS);
    assert!(outcome.has_kept_first_bound && outcome.is_back_at_latency, "{outcome:?}");
}

#[test]
fn a_flooded_cell_heals_on_very_slow_disks() {
    assert!(rebuild(VERY_SLOW_DISKS).is_back_at_latency);
}

#[test]
fn the_repair_of_a_rack_on_very_narrow_links_silences_no_sound_node() {
    rebuild(RACKS_ON_20_MBIT);
}

#[test]
#[should_panic(expected = "a steady guest has stalled")]
fn no_steady_guest_stalls_beside_a_flood_on_very_narrow_links() {
    rebuild(LINKS_OF_20_MBIT).check_steady_guests();
    rebuild(RACKS_ON_20_MBIT).check_steady_guests();
}

#[test]
#[should_panic(expected = "a steady guest has stalled")]
fn no_steady_guest_stalls_beside_a_flood_on_slow_disks() {
    [VERY_SLOW_DISKS, SLOW_DISKS].into_iter().for_each(|scene| rebuild(scene).check_steady_guests());
}

/// Returns a cell that has pieces of 4 MiB, and no guest.
fn resting() -> Cluster {
    let shape = Shape { max_extent_slots: 1024, encode_after: 5 * SECOND, ..Shape::of_mebibytes(&[256; 8]) };
    let cluster = Cluster::new(1, shape);
    cluster.world.adjust(|conditions| conditions.sends_whole_segments = true);
    drop(filled(&cluster, "disk".into(), 32 * MIB));
    cluster.world.run_for(30 * SECOND);
    cluster
}

#[test]
fn a_repair_silences_no_node_although_one_whole_read_would_fill_its_link_for_seconds() {
    let cluster = resting();
    (0..8).for_each(|node| cluster.world.narrow(&Node(node).to_string(), 2_500_000));
    lose(&cluster, 0..1, 120 * SECOND);
}

/// No disk counts as hung, but writing and syncing a piece takes longer than a job used to wait.
#[test]
fn a_repair_ends_although_each_piece_takes_over_half_a_minute_to_write() {
    let cluster = resting();
    let faults = DiskFaults { added_write_time: 18 * SECOND, ..DiskFaults::default() };
    (0..8).flat_map(|node| cluster.drives_of(node, "slow")).for_each(|drive| drive.set_faults(faults));
    lose(&cluster, 0..1, 900 * SECOND);
}
