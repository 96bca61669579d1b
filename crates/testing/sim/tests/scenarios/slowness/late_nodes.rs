//! A hot volume does not wait for one late node, and a cell that is slow everywhere blames none.

use std::time::Duration;

use weir_core::Policy;
use weir_host::Task;
use weir_sim::{Cluster, LateFigures, LateTrial, Lateness, Machine, Shape};
use weir_wire::{Warning, WarningCode};

use crate::{MILLISECOND, SECOND, longest_wait_in_streams, replicated};

const LARGE_NODE: usize = 2;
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

fn assert_is_gone_around(lateness: Lateness) {
    let trial = warm();
    let _pauses = trial.make_late(LARGE_NODE, lateness);
    let at_first = trial.load(2 * SECOND);
    assert!(at_first.writes.slow_percent() < 1.0, "{at_first:?}");
    let LateFigures { reads, writes } = trial.load(2 * SECOND);
    assert!(reads.slow_percent() < 0.2 && writes.slow == 0, "{reads:?} {writes:?}");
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
