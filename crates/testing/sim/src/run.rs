//! One seed: a random cluster under random load, through rounds of random faults.
//!
//! Each seed leaves out a random part of what could go wrong, since some bugs show only while certain other
//! things do not happen ("swarm testing", Groce et al., 2012).

use std::rc::Rc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_core::slot::BLOCK_BYTES;
use weir_wire::types::Counters;
use weir_world::{Conditions, Latency};

use crate::commands::CommandLoad;
use crate::commands::random_flash_class;
use crate::guest::{Workload, WorkloadProfile};
use crate::nemesis::{Fault, Nemesis};
use crate::random_choices::{RandomChoices, random_policy};
use crate::snapshots::{SnapshotLoad, SnapshotTally};
use crate::{Cluster, Shape, Tally, Volume, crowded, lifelike};

/// No volume of a tight cluster is larger, to keep a seed cheap.
const MAX_VOLUME_BLOCKS: u32 = 3000;
/// Every crowded seed has these, since they are the faults that cut a cleaner's round short.
const INTERRUPTIONS: [Fault; 5] =
    [Fault::Crash, Fault::PowerLoss, Fault::TornLog, Fault::LeaseLapse, Fault::Blackout];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// A hash of everything that happened.
    pub digest: u64,
    pub simulated: Duration,
    pub volumes: Vec<Tally>,
    /// The counters since the last change of leader.
    pub counters: Counters,
    pub rebalanced_bytes: u64,
    pub snapshots: SnapshotTally,
    /// How often a fault came just after a cleaner had opened a long stripe.
    pub long_stripes_struck: u32,
    /// How many commands were confirmed through `weir-admin`.
    pub confirmations: u32,
}

pub fn replay_command(seed: u64) -> String {
    format!("WEIR_LOG=debug cargo run --release -p weir-sim -- seed {seed}")
}

/// Runs one seed, and panics if a promise is broken.
pub fn run(seed: u64) -> Report {
    run_seed(seed, false, Credentials::Never, None)
}

/// Runs the same cluster and the same kinds of fault, with operators who use snapshots and clones throughout.
pub fn run_with_snapshots(seed: u64) -> Report {
    run_seed(seed, true, Credentials::Never, None)
}

/// Deals no bad sectors and no returning disks, for a seed that was pinned without them.
pub fn run_with_snapshots_on_sound_disks(seed: u64) -> Report {
    run_seed(seed, true, Credentials::Never, Some(Twist::NoWornDisks))
}

/// Runs a cluster whose controllers check the work of jobs, as they do with credentials. Odd seeds use snapshots.
pub fn run_with_checked_jobs(seed: u64) -> Report {
    run_seed(seed, seed % 2 == 1, Credentials::Always, None)
}

/// Runs a cluster that gets credentials under load, so that the faults meet the signing of what it had written.
pub fn run_with_late_signatures(seed: u64) -> Report {
    run_seed(seed, seed % 2 == 1, Credentials::Late, None)
}

/// Runs a cluster whose volumes are all written by NVMe hosts with several paths.
pub fn run_with_nvme_hosts(seed: u64) -> Report {
    run_seed(seed, false, Credentials::Never, Some(Twist::NvmeHosts))
}

/// Runs a cluster with snapshots whose upgrade is finished under load, so that the faults meet the conversion of what it had
/// written. Odd seeds have credentials. Ten seeds begin at the oldest version, and the next ten at the last release's.
pub fn run_with_upgrade(seed: u64) -> Report {
    let credentials = if seed % 2 == 1 { Credentials::Always } else { Credentials::Never };
    run_seed(seed, true, credentials, Some(Twist::Upgrade))
}

/// Runs a cluster that encrypts, and replaces its root key while about half of the faults lose its store. Odd seeds have
/// snapshots, and every third finishes an upgrade under load.
pub fn run_with_keys(seed: u64) -> Report {
    run_seed(
        seed,
        seed % 2 == 1,
        Credentials::Always,
        Some(Twist::Keys { is_upgraded: seed.is_multiple_of(3) }),
    )
}

/// Runs a crowded cell with large extents, so that the faults meet cleaners that write long stripes. Odd seeds use
/// snapshots.
pub fn run_crowded(seed: u64) -> Report {
    run_seed(seed, seed % 2 == 1, Credentials::Never, Some(Twist::Crowded))
}

/// Runs a cluster in which a fifth of the faults are bad sectors, and as many are returning disks. Odd seeds use snapshots, and
/// every other pair of seeds has credentials.
pub fn run_with_bad_sectors(seed: u64) -> Report {
    let credentials = if seed % 4 >= 2 { Credentials::Always } else { Credentials::Never };
    run_seed(seed, seed % 2 == 1, credentials, Some(Twist::BadSectors))
}

/// Runs a cluster whose operators give commands of every kind, while about half of the faults strike its store.
pub fn run_with_commands(seed: u64) -> Report {
    run_seed(seed, false, Credentials::Never, Some(Twist::Commands))
}

/// Runs a cluster with long extents, large caches and volumes, and threads that fall behind, whose volumes are capped, grown
/// and given reservations under load. Every third seed has snapshots and every third NVMe hosts. Odd ones have credentials.
pub fn run_lifelike(seed: u64) -> Report {
    let credentials = if seed % 2 == 1 { Credentials::Always } else { Credentials::Never };
    run_seed(seed, seed % 3 == 1, credentials, Some(Twist::Lifelike))
}

/// Runs a cluster whose blocks shrink to a few bytes, so that one slot holds many, beside a cache that has room for few pages of
/// indexes. Its snapshots are also held, and taken by schedules. Odd seeds have credentials.
pub fn run_with_tiny_blocks(seed: u64) -> Report {
    let credentials = if seed % 2 == 1 { Credentials::Always } else { Credentials::Never };
    run_seed(seed, true, credentials, Some(Twist::TinyBlocks))
}

#[derive(Clone, Copy, PartialEq)]
enum Twist {
    TinyBlocks,
    Commands,
    Lifelike,
    BadSectors,
    NoWornDisks,
    NvmeHosts,
    Upgrade,
    Crowded,
    Keys { is_upgraded: bool },
}

#[derive(Clone, Copy, PartialEq)]
enum Credentials {
    Never,
    Always,
    Late,
}

fn run_seed(seed: u64, has_snapshots: bool, credentials: Credentials, twist: Option<Twist>) -> Report {
    let is_lifelike = twist == Some(Twist::Lifelike);
    let is_upgraded = matches!(twist, Some(Twist::Upgrade | Twist::Keys { is_upgraded: true }));
    let has_nvme_hosts = twist == Some(Twist::NvmeHosts) || (is_lifelike && seed % 3 == 2);
    let has_commands = twist == Some(Twist::Commands) || is_lifelike;
    let rng = &mut SmallRng::seed_from_u64(seed);
    let is_crowded = twist == Some(Twist::Crowded);
    let has_tiny_blocks = twist == Some(Twist::TinyBlocks);
    let tight = !is_crowded && !has_commands && !has_tiny_blocks && rng.random_bool(0.3);
    let mut shape = Shape { checks_jobs: credentials == Credentials::Always, ..Shape::random(rng, tight) };
    if is_crowded {
        shape = crowded::shape(shape, rng);
    }
    if has_snapshots {
        shape.keep_deleted = rng.one_of(Shape::TIMES_TO_KEEP_DELETED);
    }
    if is_lifelike {
        shape = lifelike::shape(shape, rng);
    }
    if has_tiny_blocks {
        shape.has_compressible_data = true;
        shape.map_cache_bytes = rng.one_of([4, 6, 6, 12, 24]) << 10;
        shape.read_cache_bytes = rng.one_of([0, 0, 64 << 10]);
        shape.max_extent_slots = rng.one_of([64, 1024]);
        shape.encode_after = Duration::from_millis(rng.one_of([300, 1000, 5000]));
    }
    if has_commands {
        shape.keep_deleted = Shape::TIMES_TO_KEEP_DELETED[1];
    }
    let fault_share = rng.one_of([0.15, 0.4, 1.0]);
    let mut faults: Vec<Fault> = Fault::ALL.into_iter().filter(|_| rng.random_bool(fault_share)).collect();
    if is_crowded {
        faults.extend(INTERRUPTIONS);
    }
    if twist == Some(Twist::BadSectors) {
        faults.extend(Fault::OF_WORN_DISKS.repeat(faults.len() / 3 + 1));
    } else if twist != Some(Twist::NoWornDisks) {
        let mut rng = SmallRng::seed_from_u64(!seed);
        faults.extend(Fault::OF_WORN_DISKS.into_iter().filter(|_| rng.random_bool(fault_share)));
    }
    if twist == Some(Twist::Commands) {
        faults.extend(vec![Fault::LostStore; faults.len() + 1]);
        faults.extend(vec![Fault::LostStoreAndNodes; faults.len() / 12]);
    }
    if matches!(twist, Some(Twist::Keys { .. })) {
        faults.extend(vec![Fault::LostStore; faults.len() + 1]);
    }
    let mut conditions = random_conditions(rng);
    if has_commands {
        conditions = lifelike::conditions(conditions, rng);
    }
    tracing::info!(?shape, ?faults, ?conditions);

    let start = match is_upgraded {
        true if seed % 20 >= 10 => Cluster::at_last_version,
        true => Cluster::with_old_data,
        false => Cluster::new,
    };
    let cluster = start(rng.random(), shape);
    cluster.world.adjust(|current| *current = conditions);
    if has_tiny_blocks {
        cluster.timeline.random_share.set(rng.one_of([0, 0, 4]));
    }
    // Nodes that are cordoned until the others are full are as good as added then, and the cell must rebalance.
    let spare_domains = cluster.shape.domains() - Shape::FEWEST_DOMAINS;
    let late_domains = if tight { rng.one_of([0, 1, 3]).min(spare_domains) } else { 0 };
    for node in 0..late_domains * cluster.shape.nodes_per_machine {
        assert!(cluster.drain(node), "an empty node can be drained");
    }
    let (busy, filler) = is_crowded.then(|| crowded::fill(&cluster, rng)).unzip();
    let volumes = match busy {
        Some(busy) => vec![busy],
        None if is_lifelike => create_growing_volumes(&cluster, rng, has_snapshots),
        None => create_volumes(&cluster, rng, tight, cluster.shape.domains() - late_domains),
    };
    let gateways = cluster.shape.gateways;
    for volume in &volumes {
        // This takes no number from the seed's sequence, so that recorded seeds keep their faults.
        let class = random_flash_class(&mut rng.clone());
        let operator = cluster.operator();
        // The cell may have too little flash, or too old a version.
        _ = cluster.wait("a class of flash", operator.client.set_flash_class(&(&volume.name).into(), class));
        let share = if tight || has_tiny_blocks || (is_lifelike && rng.random()) {
            rng.one_of([0.7, 1.0])
        } else {
            rng.one_of([0.0, 0.3])
        };
        let guest = cluster.attach(volume, rng.random_range(0..gateways));
        let filled = guest.fill((f64::from(volume.present_blocks()) * share) as u32);
        // However full the cluster is, overwrites are slowed and not refused.
        for _ in 0..rng.one_of([0, 20, 400]).min(filled) {
            let block = rng.random_range(0..filled);
            guest.write(block..block + 1);
        }
        cluster.check_headroom();
    }

    cluster.resume_all();

    let host = cluster.world.host();
    let start_load = |volume: &Rc<Volume>| {
        volume
            .needs_attachment
            .set(rng.random_bool(if volume.shared { 0.6 } else { 0.35 }) || has_nvme_hosts);
        let orchestrator = volume.needs_attachment.get().then(|| cluster.orchestrator_of(volume));
        let profile = WorkloadProfile::random(rng);
        Workload::start(
            &host,
            volume,
            gateways,
            match twist {
                _ if has_nvme_hosts => profile.over_nvme(),
                Some(Twist::Crowded) => profile.churning(),
                _ => profile,
            },
            orchestrator,
        )
    };
    let mut workloads: Vec<Workload> = volumes.iter().map(start_load).collect();
    if let Some(filler) = &filler {
        workloads.push(Workload::start(
            &host,
            filler,
            gateways,
            WorkloadProfile::random(rng).seeking(),
            None,
        ));
    }
    let snapshots = has_snapshots.then(|| SnapshotLoad::start(&cluster, &volumes, has_tiny_blocks, rng));
    let commands = has_commands.then(|| CommandLoad::start(&cluster, &volumes, rng));
    for _ in 0..3 {
        workloads.iter().for_each(Workload::burst);
        snapshots.iter().for_each(SnapshotLoad::burst);
        cluster.world.run_for(rng.duration_up_to(Duration::from_secs(3)));
        cluster.check_headroom();
    }
    let _operator = (credentials == Credentials::Late).then(|| {
        let operator = cluster.keep_ending_unsigned_logs(cluster.volumes());
        cluster.begin_checking_jobs();
        operator
    });
    // Otherwise the first faults meet a cell that is still at the last version.
    let is_finished_first = is_upgraded && rng.random_bool(0.6);
    if is_finished_first {
        cluster.finish_upgrade();
    }
    let _keeper_of_keys = (credentials != Credentials::Never).then(|| cluster.keep_replacing_root_keys(seed));
    let mut nemesis = Nemesis::new(&cluster, &volumes, &workloads, snapshots.as_ref(), faults);
    for _ in 0..rng.one_of([0, 0, 1, 2]) {
        nemesis.kill_a_link();
    }
    match rng.random_range(0..10) {
        0 | 1 => nemesis.lose_a_node(),
        2 => nemesis.retire_a_node(),
        _ => {}
    }
    for round in 0..if is_upgraded && !is_finished_first { 2 } else { rng.random_range(1..=2) } {
        if is_upgraded && !is_finished_first && round == 1 {
            cluster.finish_upgrade();
        }
        nemesis.inject_faults(rng.random_range(1..=if is_crowded { 8 } else { 24 }));
        if rng.random_bool(0.2) {
            nemesis.destroy_and_read_back();
        }
        nemesis.heal_and_settle();
    }
    if rng.random_bool(0.3) {
        // Status has said that redundancy is whole.
        nemesis.destroy_and_read_back();
        nemesis.heal_and_settle();
    }
    let long_stripes_struck = nemesis.long_stripes_struck;
    let confirmations = commands.map_or(0, |commands| commands.finish(&cluster));
    drop(workloads);
    for volume in volumes.iter().filter(|volume| volume.needs_attachment.take()) {
        cluster.wait("a detach", cluster.orchestrator_of(volume).detach_for_good());
    }

    tracing::info!("the load has stopped");
    if credentials == Credentials::Always && !is_upgraded {
        let clear_bytes = cluster.status().encryption.get().map(|report| report.clear_bytes);
        assert_eq!(clear_bytes, Some(0), "an extent has been written in the clear");
    }
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.0);
    if is_upgraded && !tight {
        cluster.wait_until_converted();
    }
    if let Some(filler) = filler {
        cluster.read_back(&filler, 0);
        cluster.delete_volume(&filler);
    }
    let tally = snapshots.as_ref().map(SnapshotLoad::tally).unwrap_or_default();
    let survivors = snapshots.map_or_else(|| volumes.clone(), |snapshots| snapshots.finish(&cluster, rng));
    finish(&cluster, &survivors, rng);
    let status = cluster.status();
    if !tight && rng.random() {
        cluster.check_writes_outlast_an_outage(volumes[0].policy, rng);
    }
    Report {
        volumes: volumes.iter().map(|volume| volume.tally()).collect(),
        counters: status.counters,
        rebalanced_bytes: status.rebalance.moved_bytes,
        snapshots: tally,
        long_stripes_struck,
        confirmations,
        simulated: cluster.world.elapsed(),
        digest: cluster.world.digest(),
    }
}

/// Everything must be readable, free space must be true, and all of it must come back.
pub(crate) fn finish(cluster: &Cluster, volumes: &[Rc<Volume>], rng: &mut SmallRng) {
    for volume in volumes {
        cluster.read_back(volume, rng.random_range(0..cluster.shape.gateways));
    }
    cluster.settle();
    for volume in volumes {
        cluster.check_free_space(volume, rng.random_range(0..cluster.shape.gateways));
    }
    if rng.random() {
        cluster.check_trims_free_space(volumes, rng.random_range(0..cluster.shape.gateways));
    }
    volumes.iter().for_each(|volume| cluster.delete_volume(volume));
    cluster.purge_deleted();
    cluster.check_nothing_is_left();
}

pub(crate) fn random_conditions(rng: &mut SmallRng) -> Conditions {
    let micros = Duration::from_micros;
    let network = Latency::between(micros(20), micros(rng.one_of([100, 2000])));
    let disk = Latency::between(micros(5), micros(rng.one_of([100, 5000])));
    Conditions {
        knows_time_of_day: false,
        network_latency: network.with_spikes(rng.one_of([0.0, 0.01]), Duration::from_millis(60)),
        disk_latency: disk.with_spikes(rng.one_of([0.0, 0.01]), Duration::from_millis(200)),
        socket_buffer_bytes: rng.one_of([16 << 10, 256 << 10, 4 << 20]),
        short_io_rate: rng.one_of([0.0, 0.1]),
        large_read_time: Duration::ZERO,
        overtake_rate: rng.one_of([0.0, 0.2]),
        buggify_rate: rng.one_of([0.0, 0.01, 0.1]),
        news_is_overlooked: true,
        falling_behind_rate: 0.0,
        // The lease's margin is a fifteenth of it, and two clocks can drift apart.
        max_drift_ppm: rng.one_of([200, 20_000]),
        sends_whole_segments: false,
        retransmissions_back_off: rng.random(),
        cores: rng.one_of([4, 8]),
        spare_files: usize::MAX,
        poll_cost: micros(rng.one_of([0, 500])),
    }
}

/// Their clients use what they gain, unless they have snapshots, whose checks need a size that stays.
fn create_growing_volumes(cluster: &Cluster, rng: &mut SmallRng, has_snapshots: bool) -> Vec<Rc<Volume>> {
    let (count, copies, operator) = (rng.random_range(1..=2), rng.one_of([2, 3]), cluster.operator());
    let create = |number| {
        let (blocks, shared) = (lifelike::volume_blocks(has_snapshots, rng), rng.random_bool(0.25));
        let policy = random_policy(copies, cluster.shape.domains(), rng);
        let volume = Volume::new(&cluster.timeline, &format!("v{number}"), blocks, policy, shared);
        volume.grown_to.set((!has_snapshots).then_some(blocks / 2));
        cluster.wait("a volume", operator.create(volume))
    };
    (0..count).map(create).collect()
}

/// A tight cluster's volumes add up to about what it can hold, or more.
fn create_volumes(cluster: &Cluster, rng: &mut SmallRng, tight: bool, domains: usize) -> Vec<Rc<Volume>> {
    let (count, usual_copies) = (rng.random_range(1..=3), rng.one_of([2, 3]));
    let create = |number| {
        let copies = if rng.random_bool(0.8) { usual_copies } else { rng.one_of([2, 3]) };
        let policy = random_policy(copies, domains, rng);
        let blocks = if tight {
            let free_blocks = cluster.status().free_bytes[&copies.to_string()] / BLOCK_BYTES as u64;
            ((free_blocks as f64 * rng.one_of([0.8, 1.5])) as u32 / count).clamp(16, MAX_VOLUME_BLOCKS)
        } else {
            rng.one_of([16, 200, 1200])
        };
        let shared = rng.random_bool(0.25);
        tracing::info!("v{number} has {blocks} blocks and {policy}, shared: {shared}");
        cluster.create_volume(&format!("v{number}"), blocks, policy, shared)
    };
    (0..count).map(create).collect()
}
