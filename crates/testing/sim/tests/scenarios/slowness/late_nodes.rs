//! A hot volume does not wait for one late node, and a cell that is slow everywhere blames none.

use std::ops::Range;
use std::time::Duration;

use futures::future::{join, join_all};
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_host::Task;
use weir_sim::{Cluster, LateFigures, LateTrial, Lateness, Machine, Shape};
use weir_wire::{Warning, WarningCode};
use weir_world::Latency;

use crate::{MILLISECOND, SECOND, longest_wait_in_streams, plain_client, replicated};

const LARGE_NODES: Range<usize> = 0..5;
const STUTTER: Lateness = pauses(45, 50);

const fn pauses(stopped_ms: u64, period_ms: u64) -> Lateness {
    Lateness::Pauses { stopped: Duration::from_millis(stopped_ms), period: Duration::from_millis(period_ms) }
}

fn warm() -> LateTrial {
    let trial = LateTrial::new(1, 1);
    trial.load(3 * SECOND);
    trial
}

fn on_all_nodes(trial: &LateTrial, lateness: Lateness) -> Vec<Task> {
    (0..trial.cluster.shape.nodes()).filter_map(|node| trial.make_late(node, lateness)).collect()
}

fn late_warnings(cluster: &Cluster) -> Vec<Warning> {
    cluster.status().warnings.into_iter().filter(|warning| warning.code == WarningCode::NodeLate).collect()
}

/// It takes about a second to find a node late. If it has the hottest blocks, reads fill the guest's window until then,
/// so that writes are sent late. Which node has them is a matter of chance.
fn assert_is_gone_around(lateness: Lateness) {
    let first_writes = Vec::from_iter(LARGE_NODES.map(|node| {
        let trial = warm();
        let _pauses = trial.make_late(node, lateness);
        let at_first = trial.load(2 * SECOND);
        assert!(at_first.sent_writes.slow_percent() < 1.0, "n{node}: {at_first:?}");
        let LateFigures { reads, writes, .. } = trial.load(2 * SECOND);
        assert!(reads.slow_percent() < 0.2 && writes.slow == 0, "n{node}: {reads:?} {writes:?}");
        at_first.writes
    }));
    assert!(first_writes[2].slow_percent() < 1.0, "{first_writes:?}");
}

#[test]
fn a_hot_volume_goes_around_a_node_that_is_short_of_processor_time() {
    assert_is_gone_around(STUTTER);
}

#[test]
fn a_hot_volume_goes_around_a_node_with_slow_disks() {
    assert_is_gone_around(Lateness::SlowDisks(20 * MILLISECOND));
}

#[test]
fn a_hot_volume_goes_around_a_node_with_a_slow_link() {
    assert_is_gone_around(Lateness::SlowLink { bytes_per_second: 2 << 20 });
}

#[test]
fn writes_do_not_wait_out_rare_pauses_of_every_node_and_none_is_found_late() {
    let mut trial = warm();
    (trial.requests_per_second, trial.read_share) = (1800, 0.0);
    let _pauses = on_all_nodes(&trial, pauses(30, 5000));
    let writes = trial.load(10 * SECOND).writes;
    assert!(writes.slow_percent() < 0.1, "{writes:?}");
    assert_eq!(late_warnings(&trial.cluster), []);
}

#[test]
fn a_cell_whose_nodes_all_keep_pausing_opens_few_extents_and_decodes_nothing() {
    let trial = warm();
    let _pauses = on_all_nodes(&trial, pauses(8, 40));
    let before = trial.cluster.status().counters;
    let writes = trial.load(5 * SECOND).writes.all;
    let counted = trial.cluster.status().counters.since(before);
    assert!(counted.extents_opened < u64::from(writes) / 400, "{counted:?}");
    assert_eq!((counted.decoded_reads, late_warnings(&trial.cluster)), (0, vec![]));
}

#[test]
fn three_middling_nodes_are_gone_around_but_not_three_of_the_largest() {
    let gone_around = [[6, 7, 8], [1, 2, 3]].map(|nodes| {
        let mut trial = LateTrial::with_long_tail(1, 1, 8);
        trial.requests_per_second = 1000;
        let _pauses = nodes.map(|node| trial.make_late(node, STUTTER));
        trial.load(10 * SECOND);
        late_warnings(&trial.cluster).len()
    });
    assert_eq!(gone_around, [3, 2]);
}

/// The extent that the log has left is never sealed, and its copies differ. The next owner must keep every write.
#[test]
fn a_busy_log_leaves_a_copy_without_the_controller_and_survives_a_takeover_then() {
    for seed in 0..6 {
        let cluster = Cluster::new(
            seed,
            Shape { throttle: false, max_extent_slots: 4096, ..Shape::of_mebibytes(&[512; 8]) },
        );
        let volume = replicated(&cluster, 2 + seed as u8 % 2, 64);
        let guest = cluster.attach(&volume, 0);
        let load = |time| longest_wait_in_streams(&cluster, [&guest; 4], 0..64, time, 4);
        load(2 * SECOND);
        cluster.process(Machine::Controller(0)).pause();
        let has_a_copy = |&node: &Machine| {
            cluster.process(node).pause();
            let began = cluster.world.elapsed();
            guest.write(0..1);
            let took = cluster.world.elapsed() - began;
            assert!(took < 6 * MILLISECOND, "seed {seed}: {took:?}");
            if took < 2 * MILLISECOND {
                cluster.ensure_running(node);
            }
            took >= 2 * MILLISECOND
        };
        let node = (0..8).map(Machine::Node).find(has_a_copy).unwrap();
        guest.write(0..2);

        cluster.process(Machine::Gateway(0)).crash();
        cluster.ensure_running(Machine::Controller(0));
        if seed < 3 {
            cluster.ensure_running(node);
        }
        cluster.read_back(&volume, 1);
    }
}

/// The quiet volume's gateway never calls the node by itself.
#[test]
fn a_node_that_one_gateway_finds_late_is_named_and_avoided_by_all_until_it_is_prompt_again() {
    let cluster = Cluster::new(1, Shape { throttle: false, ..Shape::of_mebibytes(&[512; 8]) });
    let [busy, quiet] = [0, 1].map(|gateway| {
        let volume = cluster.create_volume(&format!("v{gateway}"), 64, Policy::new(3, None).unwrap(), false);
        cluster.attach(&volume, gateway)
    });
    let load = |time| longest_wait_in_streams(&cluster, [&busy; 4], 0..64, time, 8);
    let said = || Vec::from_iter(late_warnings(&cluster).iter().map(Warning::to_string)).concat();
    let pauses = cluster.stutter(3, 45 * MILLISECOND, 50 * MILLISECOND);
    load(3 * SECOND);
    assert!(said().contains("n3") && said().contains("g0") && !said().contains("g1"), "{}", said());

    quiet.write(0..1);
    for _ in 0..16 {
        let began = cluster.world.elapsed();
        quiet.write(0..64);
        assert!(cluster.world.elapsed() - began < 10 * MILLISECOND);
        load(200 * MILLISECOND);
    }
    assert!(said().contains("g1"), "{}", said());

    drop(pauses);
    load(9 * SECOND);
    assert_eq!(said(), "");
}

/// Returns the longest write of so many `writers` of one volume, while each node in turn is cut off in silence.
fn longest_write_through_cuts(cluster: &Cluster, writers: u64) -> Duration {
    cluster.create_volume("hot", 16_384, Policy::new(3, None).unwrap(), false);
    let (client, host) = (plain_client(cluster, 0, "hot"), cluster.world.host());
    let through_cut = |node| {
        let end = host.now() + 600 * MILLISECOND;
        let write = async |block: u64| {
            let mut longest = Duration::ZERO;
            while host.now() < end {
                let began = host.now();
                client.write(block * BLOCK_BYTES as u64, vec![1; BLOCK_BYTES].into()).await.unwrap();
                if end - began < 250 * MILLISECOND {
                    longest = longest.max(host.now() - began);
                }
            }
            longest
        };
        let cut = async {
            host.sleep(400 * MILLISECOND).await;
            cluster.world.isolate(&Machine::Node(node).to_string());
        };
        let (waits, ()) = cluster.world.block_on(join(join_all((0..writers).map(write)), cut));
        cluster.world.heal();
        cluster.world.run_for(3 * SECOND);
        waits
    };
    (0..cluster.shape.nodes()).flat_map(through_cut).max().unwrap()
}

fn distant_nodes(max_extent_slots: u32) -> Cluster {
    let shape = Shape {
        throttle: false,
        flash_bytes: 256 << 20,
        max_extent_slots,
        ..Shape::of_mebibytes(&[2048; 8])
    };
    let cluster = Cluster::new(1, shape);
    let latency = Latency::between(2 * MILLISECOND, 2 * MILLISECOND);
    cluster.world.adjust(|conditions| conditions.network_latency = latency);
    cluster
}

#[test]
fn a_log_with_a_backlog_of_small_writes_leaves_a_silent_copy_before_its_node_has_failed_a_probe() {
    let waited = longest_write_through_cuts(&distant_nodes(4096), 128);
    assert!(waited < 60 * MILLISECOND, "{waited:?}");
}

#[test]
fn a_log_that_has_left_a_silent_node_moves_into_no_other_extent_there() {
    let waited = longest_write_through_cuts(&distant_nodes(64), 16);
    assert!(waited < 50 * MILLISECOND, "{waited:?}");
}

/// A giant must take a copy of every extent if no room is to be wasted, so the controller does not go round it for free.
#[test]
fn a_silent_node_is_soon_left_although_it_was_given_a_copy_while_it_lagged() {
    let cluster = Cluster::new(
        1,
        Shape { max_extent_slots: 256, ..Shape::of_mebibytes(&[[8192; 3].as_slice(), &[128; 12]].concat()) },
    );
    let [flood, quiet] = ["flood", "quiet"].map(|name| {
        cluster.create_volume(name, 4096, Policy::new(3, None).unwrap(), false);
        plain_client(&cluster, 0, name)
    });
    let write = || {
        let began = cluster.world.elapsed();
        cluster.wait("a write", quiet.write(0, vec![1; BLOCK_BYTES].into())).unwrap();
        cluster.world.elapsed() - began
    };
    let flooding = cluster.world.host().spawn_scoped(async move {
        loop {
            flood.write(0, vec![1; 4096 * BLOCK_BYTES].into()).await.unwrap();
        }
    });
    cluster.world.run_for(2 * SECOND);
    write();
    drop(flooding);
    cluster.world.run_for(SECOND);
    let through_cut = |giant| {
        cluster.world.isolate(giant);
        write()
    };
    let waited = through_cut("n0").max(through_cut("n1"));
    assert!((10 * MILLISECOND..300 * MILLISECOND).contains(&waited), "{waited:?}");
}

/// The three copies cannot avoid both nodes, and the controller takes over a second to miss the dead one, which has most room.
#[test]
fn a_log_that_needs_a_late_node_or_a_dead_one_takes_the_late_one() {
    for dead in 1..4 {
        let sizes = [0, 1, 2, 3].map(|node| if node == dead { 2048 } else { 512 });
        let cluster = Cluster::new(1, Shape { throttle: false, ..Shape::of_mebibytes(&sizes) });
        let guest = cluster.attach(&replicated(&cluster, 3, 64), 0);
        let load = |time| longest_wait_in_streams(&cluster, [&guest; 4], 0..64, time, 8);
        let _pauses = cluster.stutter(0, 20 * MILLISECOND, 25 * MILLISECOND);
        load(3 * SECOND);
        assert_eq!(late_warnings(&cluster).len(), 1);
        cluster.process(Machine::Node(dead)).crash();
        let waited = load(3 * SECOND);
        assert!(waited < 150 * MILLISECOND, "n{dead}: {waited:?}");
    }
}
