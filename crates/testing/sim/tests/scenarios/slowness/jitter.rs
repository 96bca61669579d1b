//! A cell whose machines all keep pausing, or whose links are all narrow, does not make that worse by its own remedies.

use std::rc::Rc;

use futures::future::join_all;
use rand::Rng;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_host::Task;
use weir_nbd::Client;
use weir_sim::Machine::{Controller, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::WarningCode;
use weir_wire::types::NodeState;
use weir_world::Latency;

use crate::{MILLISECOND, SECOND, plain_client};

const VOLUME_BYTES: u64 = 4 * MIB;
const READ_BYTES: u64 = 16 << 10;

/// Returns a client of each of its volumes, which are in stripes.
fn cell(nodes: usize, spindles: u32, max_extent_slots: u32, volumes: usize) -> (Cluster, Vec<Rc<Client>>) {
    let shape = Shape {
        spindles,
        max_extent_slots,
        flash_bytes: 8 * MIB,
        map_cache_bytes: 16 * MIB,
        encode_after: 10 * SECOND,
        ..Shape::of_mebibytes(&vec![256; nodes])
    };
    let cluster = Cluster::new(1, shape);
    let filled = |nth: usize| {
        let (name, policy) = (format!("v{nth}"), Policy::with_usual_stripe(3).unwrap());
        cluster.create_volume(&name, (VOLUME_BYTES / 4096) as u32, policy, false);
        let client = plain_client(&cluster, nth % 2, &name);
        for offset in (0..VOLUME_BYTES).step_by(MIB as usize) {
            let mut data = vec![0; MIB as usize];
            cluster.world.host().rng().fill(&mut data[..]);
            cluster.wait("a write", client.write(offset, data.into())).unwrap();
        }
        Rc::new(client)
    };
    let clients = (0..volumes).map(filled).collect();
    cluster.world.run_for(20 * SECOND);
    (cluster, clients)
}

/// Keeps `depth` reads of each client under way.
fn read(cluster: &Cluster, clients: &[Rc<Client>], depth: usize) -> Vec<Task> {
    let stream = |client: &Rc<Client>| {
        let (client, host) = (client.clone(), cluster.world.host());
        cluster.world.host().spawn_scoped(async move {
            loop {
                let offset = host.random() % (VOLUME_BYTES / READ_BYTES) * READ_BYTES;
                client.read(offset, READ_BYTES as u32).await.unwrap();
            }
        })
    };
    clients.iter().flat_map(|it| std::iter::repeat_n(it, depth)).map(stream).collect()
}

/// Has each client send fifty reads a second, whether or not the last have been answered.
fn read_regardless(cluster: &Cluster, clients: &[Rc<Client>]) -> Vec<Task> {
    let stream = |client: &Rc<Client>| {
        let (client, host) = (client.clone(), cluster.world.host());
        cluster.world.host().spawn_scoped(async move {
            loop {
                host.sleep(host.rng().random_range(0..40) * MILLISECOND).await;
                let (client, offset) =
                    (client.clone(), host.random() % (VOLUME_BYTES / READ_BYTES) * READ_BYTES);
                host.spawn(async move { drop(client.read(offset, READ_BYTES as u32).await.unwrap()) });
            }
        })
    };
    clients.iter().map(stream).collect()
}

/// An echo takes 6 ms, and one in a hundred up to 150. Some machines lose ten times as much of their time as others.
#[test]
fn a_jittery_cell_decodes_hardly_any_read_and_blames_no_node() {
    let (cluster, clients) = cell(24, 4, 256, 8);
    let latency = Latency::between(MILLISECOND, 5 * MILLISECOND).with_spikes(0.005, 150 * MILLISECOND);
    cluster.world.adjust(|conditions| conditions.network_latency = latency);
    let pauses = |node| {
        let period = cluster.world.host().rng().random_range(1..=10) * 100 * MILLISECOND;
        [(20, period), (150, 10 * period)].map(|(ms, period)| cluster.stutter(node, ms * MILLISECOND, period))
    };
    let _pauses = Vec::from_iter((0..24).flat_map(pauses));
    let (before, _load) = (cluster.status().counters, read(&cluster, &clients, 4));
    cluster.world.run_for(10 * SECOND);
    let status = cluster.status();
    let counted = status.counters.since(before);
    println!("{} of {} reads were decoded", counted.decoded_reads, counted.client_reads);
    assert!(counted.decoded_reads < counted.client_reads / 100, "{counted:?}");
    assert!(status.warnings.iter().all(|it| it.code != WarningCode::NodeLate), "{:?}", status.warnings);
}

/// Pauses of each length are a fifth as frequent as those that are a third as long, so an echo takes 10 ms, and one in a hundred
/// over 150. The machines lose from a twentieth of their time to a third.
fn withhold_time_unevenly(cluster: &Cluster) -> Vec<Task> {
    cluster.world.adjust(|it| it.network_latency = Latency::between(MILLISECOND, 5 * MILLISECOND));
    let pauses = |node: usize| {
        let period = (60 + 50 * (node as u32 % 8)) * MILLISECOND;
        (0..5).map(move |nth| cluster.stutter(node, 8 * 3u32.pow(nth) * MILLISECOND, 5u32.pow(nth) * period))
    };
    Vec::from_iter((0..cluster.shape.nodes()).flat_map(pauses))
}

#[test]
fn long_pauses_on_all_machines_cost_few_decodes_and_a_node_that_freezes_among_them_is_gone_around() {
    let (cluster, clients) = cell(24, 4, 256, 8);
    let mut pauses = withhold_time_unevenly(&cluster);
    let (before, _load) = (cluster.status().counters, read_regardless(&cluster, &clients));
    cluster.world.run_for(60 * SECOND);
    let counted = cluster.status().counters.since(before);
    println!("{} of {} reads were decoded", counted.decoded_reads, counted.client_reads);
    assert!(counted.decoded_reads < counted.client_reads / 200, "{counted:?}");

    pauses.drain(..5);
    cluster.world.run_for(MILLISECOND);
    cluster.process(Node(0)).pause();
    assert!(cluster.world.try_block_on(2 * SECOND, read_back(&clients)).is_some());
}

async fn read_back(clients: &[Rc<Client>]) {
    let offsets = || (0..VOLUME_BYTES).step_by(MIB as usize);
    let reads = clients.iter().flat_map(|client| offsets().map(|offset| client.read(offset, MIB as u32)));
    assert!(join_all(reads).await.iter().all(Result::is_ok));
}

/// The queues are in the nodes' connections, and probes get past them.
#[test]
fn reading_everything_back_over_narrow_links_reads_nothing_twice() {
    let (cluster, clients) = cell(12, 4, 1024, 16);
    cluster.world.adjust(|it| (it.socket_buffer_bytes, it.sends_whole_segments) = (16 << 10, true));
    let reads_at_nodes = || {
        cluster.world.run_for(5 * SECOND);
        let counters = cluster.status().counters;
        counters.flash_hits + counters.flash_misses
    };
    let cost_at = |bytes_per_second| {
        (0..12).for_each(|node| cluster.world.narrow(&Node(node).to_string(), bytes_per_second));
        let before = reads_at_nodes();
        clients
            .chunks(if bytes_per_second > 2 << 20 { 1 } else { 16 })
            .for_each(|some| cluster.wait("the reads", read_back(some)));
        reads_at_nodes() - before
    };
    let [_, needed, narrow] = [1 << 30, 1 << 30, 2 << 20].map(cost_at);
    println!("{narrow} reads at nodes, where {needed} are needed");
    assert!(narrow <= needed + needed / 10, "{narrow} reads at nodes, where {needed} are needed");
}

/// The links would need 7 s for the repair alone. Its reads used to fill them until heartbeats were late, and it took over 90.
#[test]
fn a_repair_through_narrow_links_that_guests_keep_full_does_not_keep_silencing_its_nodes() {
    let (cluster, clients) = cell(8, 2, 64, 8);
    cluster.world.adjust(|conditions| conditions.sends_whole_segments = true);
    (0..8).for_each(|node| cluster.world.narrow(&Node(node).to_string(), 1 << 20));
    let _load = read(&cluster, &clients, 8);
    cluster.world.run_for(3 * SECOND);
    cluster.process(Node(0)).crash();
    cluster.world.run_for(3 * SECOND);
    let look = |_| {
        cluster.world.run_for(SECOND);
        let status = cluster.status();
        let up = status.nodes.iter().filter(|node| node.state == NodeState::Up).count();
        (status.degraded_bytes > 0).then_some(up)
    };
    let up = Vec::from_iter((0..100).map_while(look));
    println!("{} s, with these nodes up: {up:?}", up.len());
    assert!(up.len() < 45 && up.iter().skip(20).all(|&up| up == 7), "{up:?}");
}

#[test]
fn a_leader_that_restarts_during_a_repair_gives_it_no_more_time() {
    let (cluster, clients) = cell(7, 1, 8, 24);
    let _load = read(&cluster, &clients[..2], 1);
    cluster.process(Node(0)).crash();
    cluster.world.run_for(6 * SECOND);
    let due = || cluster.world.elapsed().as_secs() + cluster.status().redundancy_bound_seconds;
    let before = due();
    cluster.restart(Controller(0));
    cluster.world.run_for(5 * SECOND);
    assert!(cluster.status().degraded_bytes > 0 && due() <= before + 5, "due at {before}, then at {}", due());
}
