//! One seed with several cells: operators race to create and delete the same few names, and guests keep writing,
//! while directories, controllers and their stores fail. In one of a seed's runs, the directory's store also goes back
//! in time, and the right one is brought back.
//!
//! What goes wrong inside a cell is left to [`run`](crate::run).

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_commands::seen::FindBearers;
use weir_commands::volumes::{CreateVolumes, DeleteVolumes};
use weir_core::Policy;
use weir_core::compat::{Added, Gate};
use weir_core::slot::BLOCK_BYTES;
use weir_host::Host;
use weir_wire::Controllers;
use weir_wire::control::{ListNames, Lookup};

use crate::guest::{Workload, WorkloadProfile};
use crate::random_choices::RandomChoices;
use crate::snapshots::SnapshotLoad;
use crate::{Cluster, Machine, Shape};

const OPERATORS: usize = 3;
const NAMES_PER_CALL: usize = 4;
/// There are few, so that each is created and deleted many times.
const CONTESTED_GROUPS: usize = 3;

/// For each group of names, whether its creation was confirmed. Contested groups are not listed.
type Creations = Rc<RefCell<BTreeMap<String, bool>>>;

/// Runs one seed, and panics if a promise is broken.
pub fn run_cells(seed: u64) {
    // Among other things, `buggify` makes a gateway leave a cell as soon as it may.
    [0.0, 0.2].into_iter().for_each(|buggify_rate| run_with_buggify_rate(seed, buggify_rate, Extra::None));
    run_with_buggify_rate(seed, 0.0, Extra::Rollbacks);
}

/// Runs one seed as [`run_cells`] does, with operators who also use snapshots and clones.
pub fn run_cells_with_snapshots(seed: u64) {
    run_with_buggify_rate(seed, if seed.is_multiple_of(2) { 0.0 } else { 0.2 }, Extra::Snapshots);
}

#[derive(Clone, Copy, PartialEq)]
enum Extra {
    None,
    Snapshots,
    /// The directory's store is exchanged for earlier ones.
    Rollbacks,
}

fn run_with_buggify_rate(seed: u64, buggify_rate: f64, extra: Extra) {
    let (has_snapshots, has_rollbacks) = (extra == Extra::Snapshots, extra == Extra::Rollbacks);
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (cells, controllers) = (rng.random_range(2..=3), rng.one_of([1, 3]));
    let keep_deleted = if has_snapshots { rng.one_of(Shape::TIMES_TO_KEEP_DELETED) } else { Duration::ZERO };
    let shape = Shape { cells, controllers, gateways: 3, keep_deleted, ..Shape::roomy(4 * cells) };
    let cluster = Cluster::new(rng.random(), shape);
    cluster.world.adjust(|conditions| conditions.buggify_rate = buggify_rate);
    let (host, orders) = (cluster.world.host(), Creations::default());
    let volumes: Vec<_> =
        (0..cells).map(|n| cluster.create_volume(&format!("v{n}"), 64, policy(), false)).collect();
    let workloads: Vec<_> =
        volumes.iter().map(|v| Workload::start(&host, v, 3, WorkloadProfile::random(rng), None)).collect();
    let operate =
        |_| host.spawn_scoped(operate(host.clone(), cluster.shape.front_addresses(), orders.clone()));
    let operators: Vec<_> = (0..OPERATORS).map(operate).collect();
    let snapshots = has_snapshots.then(|| SnapshotLoad::start(&cluster, &volumes, false, rng));

    let reuse =
        || host.spawn_scoped(reuse_names(host.clone(), cluster.shape.front_addresses(), orders.clone()));
    let reuser = has_rollbacks.then(reuse);
    let (store, mut earlier, mut right) = (&cluster.stores[cells], Vec::new(), None);

    for _ in 0..30 {
        if has_rollbacks {
            earlier.push(store.image());
        }
        if has_rollbacks && rng.random_bool(0.2) {
            cluster.shape.directories().for_each(|directory| cluster.process(directory).crash());
            let next = right.take().unwrap_or_else(|| {
                right = Some(store.image());
                if rng.random_bool(0.2) {
                    Default::default()
                } else {
                    earlier.swap_remove(rng.random_range(0..earlier.len()))
                }
            });
            store.replace(next);
            cluster.shape.directories().for_each(|directory| cluster.ensure_running(directory));
        }
        inject(&cluster, rng);
        workloads.iter().for_each(Workload::burst);
        snapshots.iter().for_each(SnapshotLoad::burst);
        cluster.world.run_for(rng.duration_up_to(Duration::from_secs(4)));
        if rng.random_bool(0.4) {
            cluster.heal();
        }
    }
    drop((operators, reuser, workloads));
    if let Some(right) = right {
        cluster.shape.directories().for_each(|directory| cluster.process(directory).crash());
        store.replace(right);
    }
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.0);
    cluster.heal();
    cluster.settle();
    let volumes = snapshots.map_or(volumes, |snapshots| snapshots.finish(&cluster, rng));
    check_names(&cluster, &orders.borrow(), has_rollbacks);
    volumes.iter().for_each(|volume| cluster.read_back(volume, rng.random_range(0..3)));
}

fn policy() -> Policy {
    Policy::new(3, None).expect("a usual policy")
}

/// Each call is for a whole group of names, whose size is drawn afresh so that a mixture of two calls shows.
async fn operate(host: Host, directory: Vec<String>, orders: Creations) {
    let (directory, rng) = (Controllers::new(&host, &directory), &mut host.rng());
    loop {
        let (request, is_contested) = (rng.random(), rng.random_bool(0.9));
        let group = if is_contested { rng.random_range(0..CONTESTED_GROUPS as u64) } else { request };
        let names: Vec<_> = (0..NAMES_PER_CALL).map(|index| format!("g{group}-{index}")).collect();
        if is_contested && rng.random() {
            let _ = directory
                .call(&DeleteVolumes { names, force: request % 2 == 0, seen: Default::default() })
                .await;
        } else {
            let size_bytes = rng.random_range(1..=1000) * BLOCK_BYTES as u64;
            let create = CreateVolumes {
                request,
                names,
                size_bytes,
                policy: policy(),
                shared: false,
                tenant: None,
                cell: None,
                stays_uncompressed: Default::default(),
                flash: Default::default(),
                filled_by: Default::default(),
            };
            let is_confirmed = directory.call(&create).await.is_ok();
            orders.borrow_mut().extend((!is_contested).then(|| (format!("g{group}"), is_confirmed)));
        }
        host.sleep(rng.duration_up_to(Duration::from_millis(400))).await;
    }
}

/// Creates each group of names, deletes it and creates it again. The second one must stay, whichever store remembers the deletion.
async fn reuse_names(host: Host, directory: Vec<String>, orders: Creations) {
    let directory = Controllers::new(&host, &directory);
    for group in (0u64..).map(|nth| format!("reused{nth}")) {
        let names: Vec<_> = (0..NAMES_PER_CALL).map(|index| format!("{group}-{index}")).collect();
        let create = || CreateVolumes {
            request: host.random(),
            names: names.clone(),
            size_bytes: BLOCK_BYTES as u64,
            policy: policy(),
            shared: false,
            tenant: None,
            cell: None,
            stays_uncompressed: Default::default(),
            flash: Default::default(),
            filled_by: Default::default(),
        };
        let _ = directory.call(&create()).await;
        // With this, no late repeat of the call can take the second volumes.
        let gate = Gate::ALWAYS;
        if let Ok(bearers) = directory.call(&FindBearers { gate, names: names.clone() }).await {
            let seen = Added::new(gate, bearers);
            let _ = directory.call(&DeleteVolumes { names: names.clone(), force: true, seen }).await;
            let is_confirmed = directory.call(&create()).await.is_ok();
            orders.borrow_mut().insert(group, is_confirmed);
        }
        host.sleep(Duration::from_millis(200)).await;
    }
}

fn inject(cluster: &Cluster, rng: &mut SmallRng) {
    let mut machines = cluster.shape.machines();
    machines.retain(|machine| !matches!(machine, Machine::Node(_)));
    let directories: Vec<_> = cluster.shape.directories().collect();
    let [directory, other] = [&directories, &machines].map(|from| *from.choose(rng).expect("there are some"));
    let (victim, store) =
        (rng.one_of([directory, other]), cluster.stores.choose(rng).expect("there are some"));
    match rng.random_range(0..7) {
        0 => cluster.restart(victim),
        1 => cluster.process(victim).lose_power(),
        2 => cluster.process(victim).pause(),
        3 | 4 if directory != other => cluster.partition(directory, other),
        5 => store.set_faults(|faults| faults.unknown_percent = 20),
        _ => store.set_faults(|faults| faults.down = true),
    }
}

/// A store that has gone back has forgotten the other half of some calls, but of none that was confirmed.
fn check_names(cluster: &Cluster, orders: &BTreeMap<String, bool>, has_gone_back: bool) {
    cluster.wait_until("the cells to hold the directory's names, each once", || {
        let mut held: Vec<_> = cluster.volumes().into_iter().map(|volume| volume.info.name).collect();
        held.sort();
        held.is_sorted_by(|one, next| one < next) && held == cluster.ask_front(&ListNames)
    });
    for volume in cluster.volumes() {
        let (cell, lookup) = (volume.info.id.cell.0.into(), Lookup::of(&volume.info.name));
        cluster
            .wait_until("no volume to be marked for deletion", || cluster.ask_cell(cell, &lookup).is_some());
    }
    let mut groups = BTreeMap::<String, Vec<u64>>::new();
    for info in cluster.volumes().into_iter().map(|volume| volume.info) {
        if let Some((group, _)) = info.name.split_once('-') {
            groups.entry(group.into()).or_default().push(info.size_bytes);
        }
    }
    for (group, sizes) in
        groups.iter().filter(|&(group, _)| !has_gone_back || orders.get(group) == Some(&true))
    {
        let is_whole = sizes.len() == NAMES_PER_CALL && BTreeSet::from_iter(sizes).len() == 1;
        assert!(is_whole, "{group} is not the work of one whole call: it has the sizes {sizes:?}");
    }
    for (group, &is_confirmed) in orders {
        assert!(!is_confirmed || groups.contains_key(group), "{group} was created, and is gone");
    }
}
