//! One request for a large range must not hold up its volume or its gateway. Times are virtual.

use std::cell::Cell;
use std::num::{NonZero, NonZeroU64};
use std::rc::Rc;

use futures::FutureExt;
use futures::future::join_all;
use weir_commands::admin::EvictClients;
use weir_commands::volumes::{CapVolume, GrowVolume};
use weir_core::compat::{Added, ClusterVersion};
use weir_core::size::MIB;
use weir_host::Host;
use weir_nbd::Client;
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Shape};
use weir_wire::types::usage::Caps;
use weir_wire::types::writers::Whom;

use crate::allocator::reallocations;
use crate::gateways::neighbours::open_filled;
use crate::{SECOND, plain_client, replicated};

const REQUEST_BYTES: u64 = 256 << 10;
const FLOODED_BYTES: u64 = 4 * MIB;
const ZEROED_BYTES: u64 = 64 * MIB;

async fn read_quietly(host: Host, client: Rc<Client>) {
    loop {
        client.read(0, 4096).await.unwrap();
        host.sleep(SECOND / 100).await;
    }
}

/// Keeps 64 reads in flight until `is_over`.
async fn flood(host: Host, client: Rc<Client>, is_over: Rc<Cell<bool>>) {
    let lane = async |_| {
        while !is_over.get() {
            let offset = host.random() % (FLOODED_BYTES / REQUEST_BYTES) * REQUEST_BYTES;
            client.read(offset, REQUEST_BYTES as u32).await.unwrap();
        }
    };
    join_all((0..64).map(lane)).await;
}

#[test]
fn a_volume_answers_reads_once_its_zeroing_is_done_and_the_gateway_is_idle() {
    let shape = Shape {
        throttle: false,
        flash_bytes: 32 * MIB,
        max_extent_slots: 2048,
        gateways: 1,
        map_cache_bytes: 64 * MIB,
        ..Shape::of_mebibytes(&[512; 6])
    };
    let cluster = Cluster::new(1, shape);
    let (host, is_over) = (cluster.world.host(), Rc::new(Cell::new(false)));
    cluster.world.adjust(|conditions| conditions.socket_buffer_bytes = 4 << 20);
    cluster.world.narrow(&Gateway(0).to_string(), 300_000_000);
    let quiet = Vec::from_iter((0..8).map(|nth| open_filled(&cluster, format!("quiet{nth}"), MIB)));
    let busy = Vec::from_iter((0..8).map(|nth| open_filled(&cluster, format!("busy{nth}"), FLOODED_BYTES)));
    cluster
        .ask(&GrowVolume {
            name: "busy0".into(),
            seen: Default::default(),
            size_bytes: FLOODED_BYTES + ZEROED_BYTES,
        })
        .unwrap();
    let grown = plain_client(&cluster, 0, "busy0");
    quiet.into_iter().for_each(|client| host.spawn(read_quietly(host.clone(), client)));
    busy.into_iter().for_each(|client| host.spawn(flood(host.clone(), client, is_over.clone())));
    cluster.world.run_for(5 * SECOND);

    let zeroing = grown.zero(FLOODED_BYTES, ZEROED_BYTES as u32, true);
    cluster.world.run_for(SECOND);
    is_over.set(true);
    cluster.wait("the zeroing", zeroing).unwrap();
    let read = cluster.world.try_block_on(SECOND, grown.read(0, 4096));
    assert!(read.is_some(), "a read after the zeroing has no answer in a second");
}

#[test]
fn a_cap_holds_back_requests_for_block_status() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    cluster.attach(&replicated(&cluster, 2, 1024), 0).write(0..1024);
    let caps = Caps::new(NonZeroU64::new(10), None);
    cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
    let client = plain_client(&cluster, 0, "disk");
    let requests = Vec::from_iter((0..100).map(|_| client.status(0, 4 << 20)));
    cluster.world.run_for(SECOND);
    let answered = requests.into_iter().filter_map(|request| request.now_or_never()?.ok()).count();
    assert!(answered <= 30, "a cap of 10 lets through {answered} requests for block status in a second");
}

#[test]
fn a_cap_and_its_end_hold_for_the_snapshots_that_were_taken_before() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    cluster.snapshot(&volume, "before");
    let client = plain_client(&cluster, 0, "disk@before");
    cluster.wait("a read", client.read(0, 4096)).unwrap();
    for (ops, answers) in [(10, 1..=30), (0, 100..=100)] {
        let caps = Caps::new(NonZeroU64::new(ops), None);
        cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
        cluster.world.run_for(20 * SECOND);
        let reads = Vec::from_iter((0..100).map(|_| client.read(0, 4096)));
        cluster.world.run_for(SECOND);
        let answered = reads.into_iter().filter_map(|read| read.now_or_never()?.ok()).count();
        assert!(answers.contains(&answered), "a cap of {ops} lets through {answered} reads in a second");
    }
}

#[test]
fn a_cap_holds_back_the_shortest_requests_for_block_status_through_another_gateway() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    cluster.attach(&replicated(&cluster, 2, 8), 0).write(0..1);
    let owners = plain_client(&cluster, 0, "disk");
    let caps = Caps::new(NonZeroU64::new(10), None);
    cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
    let client = plain_client(&cluster, 1, "disk");
    let requests = Vec::from_iter((0..100).map(|nth| client.status(4095 + nth % 2, 1)));
    let began = cluster.world.elapsed();
    for (nth, spans) in cluster.wait("block status", join_all(requests)).into_iter().enumerate() {
        let spans = Vec::from_iter(spans.unwrap().iter().map(|span| (span.bytes, span.allocated)));
        assert_eq!(spans, [(1, nth % 2 == 0)]);
    }
    assert!(cluster.world.elapsed() - began > 9 * SECOND && !owners.is_closed());
}

#[test]
fn a_cap_holds_for_a_client_that_takes_the_gateways_in_turn() {
    for bytes in [4 * MIB, MIB / 8] {
        let cluster =
            Cluster::new(1, Shape { gateways: 4, throttle: false, ..Shape::of_mebibytes(&[256; 4]) });
        replicated(&cluster, 2, 1024);
        let caps = Caps::new(None, NonZeroU64::new(2 * MIB));
        cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
        let began = cluster.world.elapsed();
        for gateway in (0..4).cycle().take(12) {
            let client = plain_client(&cluster, gateway, "disk");
            cluster.wait("a write", client.write(0, vec![1; bytes as usize].into())).unwrap();
        }
        let rate = (12 * bytes) as f64 / (cluster.world.elapsed() - began).as_secs_f64() / MIB as f64;
        assert!(rate < 2.2, "{rate} MiB a second were written under a cap of 2");
    }
}

#[test]
fn requests_that_are_given_up_behind_a_cap_end_at_once_and_cost_nothing() {
    let cluster = Cluster::new(1, Shape { throttle: false, ..Shape::of_mebibytes(&[256; 4]) });
    let volume = replicated(&cluster, 2, 32 * 256);
    let caps = Caps::new(None, NonZeroU64::new(MIB));
    cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
    let (reader, writer) = (plain_client(&cluster, 0, "disk"), plain_client(&cluster, 0, "disk"));
    cluster.wait("a write", writer.write(0, vec![1; 4096].into())).unwrap();
    drop(reader.read(0, 32 << 20));
    cluster.world.run_for(SECOND);
    drop(writer.write(0, vec![2; 4096].into()));
    cluster.world.run_for(SECOND);

    drop(writer);
    cluster.world.run_for(2 * SECOND);
    let eviction = EvictClients {
        volumes: vec![cluster.report_on(&volume).info.id],
        whom: Whom::Connections(Vec::new()),
    };
    assert_eq!(cluster.ask(&eviction).clients.len(), 1, "the write still waits");
    drop(reader);
    assert!(cluster.world.try_block_on(2 * SECOND, plain_client(&cluster, 0, "disk").read(0, 512)).is_some());
}

#[test]
fn one_request_for_block_status_looks_at_a_few_hundred_leaves_and_the_next_goes_on_from_there() {
    const LEAVES: u64 = 600;
    let cluster = Cluster::new(1, Shape::of_mebibytes(&[256; 4]));
    replicated(&cluster, 2, 8);
    cluster
        .ask(&GrowVolume { name: "disk".into(), size_bytes: 4095 * MIB, seen: Default::default() })
        .unwrap();
    let client = plain_client(&cluster, 0, "disk");
    // A whole block, or a part of one, lies in each leaf.
    let written = Vec::from_iter((0..LEAVES).map(|leaf| leaf * MIB + leaf % 256 * 4096));
    for (nth, &offset) in written.iter().enumerate() {
        cluster.wait("a write", client.write(offset, vec![1; 4096 >> (nth % 2)].into())).unwrap();
    }
    let (mut at, mut allocated) = (0, Vec::new());
    while at < 4095 * MIB {
        let found_before = allocated.len();
        for span in cluster.wait("block status", client.status(at, (4095 * MIB - at) as u32)).unwrap() {
            let end = at + u64::from(span.bytes);
            allocated.extend((at..end).step_by(4096).take_while(|_| span.allocated));
            at = end;
        }
        let leaves = allocated.len() - found_before;
        assert!(leaves <= 300, "one request has looked at {leaves} leaves");
    }
    assert_eq!(allocated, written);
}

#[test]
fn a_zeroing_keeps_to_a_cap_while_it_runs_and_leaves_no_debt() {
    let cluster = Cluster::new(1, Shape { throttle: false, ..Shape::of_mebibytes(&[256; 4]) });
    replicated(&cluster, 2, 32 * 256);
    let caps = Caps::new(None, NonZeroU64::new(2 * MIB));
    cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
    let (client, began) = (plain_client(&cluster, 0, "disk"), cluster.world.elapsed());
    cluster.wait("the zeroing", client.zero(0, 32 << 20, true)).unwrap();
    let took = cluster.world.elapsed() - began;
    assert!(took > 15 * SECOND, "32 MiB were zeroed in {took:?} under a cap of 2 MiB a second");
    assert!(cluster.world.try_block_on(SECOND, client.read(0, 4096)).is_some());
}

const TRIMS: u64 = 256;
const TRIM_BYTES: u64 = 256 * MIB;

/// Returns a client of a volume that has some data in each 256 MiB, and the offsets of those.
fn volume_to_trim(seed: u64) -> (Cluster, Client, impl Iterator<Item = u64>) {
    let cluster = Cluster::new(seed, Shape { max_extent_slots: 4096, ..Shape::of_mebibytes(&[1024; 4]) });
    let volume = replicated(&cluster, 2, 8);
    let size_bytes = TRIMS * TRIM_BYTES;
    cluster.ask(&GrowVolume { name: "disk".into(), size_bytes, seen: Default::default() }).unwrap();
    let (client, offsets) = (plain_client(&cluster, 0, "disk"), (0..TRIMS).map(|nth| nth * TRIM_BYTES));
    for offset in offsets.clone() {
        cluster.wait("a write", client.write(offset, vec![1; 256 << 10].into())).unwrap();
    }
    // The trims then leave no garbage, which would bring on a checkpoint.
    cluster.snapshot(&volume, "before");
    (cluster, client, offsets)
}

/// The trims leave no garbage, and only they bring the log to the length at which a checkpoint is due.
#[test]
fn trimmed_blocks_count_towards_a_checkpoint() {
    let shape = Shape {
        throttle: false,
        max_extent_slots: 4096,
        map_cache_bytes: 64 * MIB,
        ..Shape::of_mebibytes(&[256; 4])
    };
    let cluster = Cluster::new(1, shape);
    let volume = replicated(&cluster, 2, 8);
    cluster
        .ask(&GrowVolume { name: "disk".into(), size_bytes: 256 * MIB, seen: Default::default() })
        .unwrap();
    let client = plain_client(&cluster, 0, "disk");
    let write = |nth| cluster.wait("a write", client.write(nth * MIB, vec![1; MIB as usize].into())).unwrap();
    (0..96).for_each(write);
    cluster.snapshot(&volume, "before");
    (96..96 + 63).for_each(write);
    let shared_bytes = || cluster.report_on(&volume).inherited_bytes;
    assert!(shared_bytes() >= 96 * MIB);

    cluster.wait("a trim", client.trim(0, 96 << 20)).unwrap();
    cluster.world.run_for(SECOND);
    assert!(shared_bytes() < MIB, "no checkpoint has the trim");
}

/// From now on, notes the most work that the gateway does without yielding. No time passes for work, so it is counted
/// in reallocations: a trim makes four as it lists the blocks that it finds.
fn watch_longest_step(cluster: &Cluster, gateway: &'static str) -> Rc<Cell<u64>> {
    let (longest, before) = (Rc::new(Cell::new(0)), Cell::new(reallocations()));
    let noted = longest.clone();
    cluster.world.after_each_poll(move |process| {
        let step = reallocations() - before.replace(reallocations());
        if process.starts_with(gateway) {
            noted.update(|longest| step.max(longest));
        }
    });
    longest
}

/// Sends trims of 256 MiB, and kills the gateway. Returns the most work that the next owner does without yielding.
fn longest_step_of_a_takeover(seed: u64) -> u64 {
    let (cluster, client, offsets) = volume_to_trim(seed);
    offsets.for_each(|offset| cluster.wait("a trim", client.trim(offset, TRIM_BYTES as u32)).unwrap());
    cluster.process(Gateway(0)).crash();
    let longest = watch_longest_step(&cluster, "g1");
    cluster.wait("a read", plain_client(&cluster, 1, "disk").read(0, 4096)).unwrap();
    longest.get()
}

#[test]
fn trims_that_are_sent_together_do_not_enter_the_map_in_one_step() {
    let (cluster, client, offsets) = volume_to_trim(1);
    let longest = watch_longest_step(&cluster, "g0");
    let trims = join_all(offsets.map(|offset| client.trim(offset, TRIM_BYTES as u32)));
    assert!(cluster.wait("the trims", trims).iter().all(Result::is_ok));
    let trims = longest.get() / 4;
    assert!(trims < 32, "about {trims} trims enter the map in one step");
}

#[test]
fn a_takeover_does_not_replay_many_gibibytes_of_trims_in_one_step() {
    // In some seeds a checkpoint shortens the tail. Other steps count up to 200.
    for seed in 0..12 {
        let trims = longest_step_of_a_takeover(seed) / 4;
        assert!(trims < 128, "about {trims} trims are replayed in one step");
    }
}

#[test]
fn a_change_of_a_cap_does_not_refill_its_burst() {
    let cluster = Cluster::new(1, Shape { throttle: false, ..Shape::roomy(4) });
    replicated(&cluster, 2, 8);
    let client = plain_client(&cluster, 0, "disk");
    let answered_under = |ops| {
        let caps = Caps {
            burst_seconds: Added::if_switched_on(ClusterVersion::OF_THIS_RELEASE, NonZero::new(10).unwrap()),
            ..Caps::new(NonZero::new(ops), None)
        };
        cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
        let (began, mut answered) = (cluster.world.elapsed(), 0);
        while cluster.world.elapsed() < began + 2 * SECOND {
            cluster.wait("a read", client.read(0, 4096)).unwrap();
            answered += 1;
        }
        answered
    };
    answered_under(50);
    cluster.world.run_for(10 * SECOND);
    assert!(answered_under(50) > 500, "the burst is there after a rest");
    let answered = answered_under(40);
    assert!((70..=110).contains(&answered), "a cap of 40 lets through {answered} reads in 2 s");
}

#[test]
fn a_long_trim_of_holes_lets_other_tasks_run_after_each_gibibyte() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    replicated(&cluster, 2, 8);
    cluster.ask(&GrowVolume { name: "disk".into(), size_bytes: 4 << 30, seen: Default::default() }).unwrap();
    let (client, polls) = (plain_client(&cluster, 0, "disk"), Rc::new(Cell::new(0)));
    let (counted, gateway) = (polls.clone(), Gateway(0).to_string());
    cluster.world.after_each_poll(move |process| counted.update(|it| it + u32::from(process == gateway)));
    let fewest_polls = |bytes| {
        let trim = |_| {
            polls.set(0);
            cluster.wait("a trim", client.trim(0, bytes)).unwrap();
            polls.get()
        };
        (0..20).map(trim).min().unwrap()
    };
    let (short, long) = (fewest_polls(1 << 30), fewest_polls(3 << 30));
    assert!(long >= short + 2, "3 GiB take {long} steps, and 1 GiB takes {short}");
}
