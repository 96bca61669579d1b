//! Seeds that damage a volume beyond its policy. That may cost only the blocks that are really gone.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use weir_core::{Policy, Stripe};

use crate::check::damage::{Cost, Damage};
use crate::random_choices::RandomChoices;
use crate::{Cluster, Ledger, Machine, Shape};

const BLOCKS: u64 = 320;
const SECOND: Duration = Duration::from_secs(1);

/// Runs one seed, and panics if a promise is broken. Returns how many blocks were lost for a time.
pub fn run_beyond_tolerance(seed: u64) -> usize {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let copies = rng.one_of([2, 3]);
    let stripe = Stripe::new(rng.one_of([2, 4]), copies - 1).ok().filter(|_| rng.random());
    let policy = Policy::new(copies, stripe).expect("the stripe is as strong as the copies");
    let shape = Shape {
        checks_jobs: rng.random(),
        encode_after: SECOND * rng.one_of([2, 40]),
        map_cache_bytes: rng.one_of([1, 1 << 20]),
        ..Shape::roomy(rng.random_range(9..12))
    };
    tracing::info!(?shape, %policy);
    let cluster = Cluster::new(rng.random(), shape);
    let volume = cluster.create_volume("disk", BLOCKS as u32, policy, false);
    let mut disk = Ledger::new(&cluster, "disk", BLOCKS);
    let mut damage = Damage::new(&cluster);
    // Each checkpoint leaves pages in another extent.
    for first in (0..BLOCKS).step_by(32) {
        disk.write(first..first + 32);
        if rng.random() {
            cluster.close_volumes();
            damage.note_pages(&disk);
        }
    }
    let snapshot = rng.random::<bool>().then(|| disk.copied_as(&cluster.snapshot(&volume, "old").name));
    snapshot.iter().for_each(|snapshot| damage.note_pages(snapshot));
    change_some(&mut disk, rng);
    cluster.close_volumes();
    damage.note_pages(&disk);
    cluster.world.run_for(20 * SECOND);

    damage.read_all_pieces();
    let name_of = |name: &String| Machine::number_in(name);
    let extent = cluster.extents().into_iter().choose(rng).expect("something has been written");
    let dead = extent.nodes.iter().map(name_of).choose_multiple(rng, usize::from(copies) - 1);
    let is_exposed = |&block: &u64| {
        let holders = damage.holders(&disk, block);
        stripe.is_some() && holders.len() == 1 || dead.iter().all(|node| holders.contains(node))
    };
    let rotten = (0..100).map(|_| rng.random_range(0..BLOCKS)).find(is_exposed);
    let rotten_pages = rng.one_of([None, Some(0), Some(1)]).filter(|_| stripe.is_none());
    dead.iter().for_each(|&node| damage.kill(node));
    match (rotten, rotten_pages) {
        (Some(block), Some(nth)) => damage.rot_pages_after(&disk, block, nth),
        (Some(block), None) => damage.rot_block(&disk, block),
        (None, _) => {}
    }
    let (live, gone) = (damage.live_nodes(), damage.cost_to(&disk, stripe));
    let gone_from_snapshot = snapshot.as_ref().map(|snapshot| damage.cost_to(snapshot, stripe));

    settle_despite_restarts(&cluster, &live, rng);
    let lost_of = |version: &Ledger, Cost { unmapped, without_slots }: &Cost| {
        let (lost, most) = (version.lost(), stripe.map_or(1, |stripe| stripe.parity() + 1));
        let mapped = Vec::from_iter(lost.iter().filter(|block| !unmapped.contains(block)));
        assert!(
            mapped.iter().all(|block| without_slots.contains(block)),
            "{mapped:?} give errors, and only {without_slots:?} may"
        );
        assert!(mapped.len() <= most, "{mapped:?} are lost for {rotten:?}");
        lost
    };
    let lost = lost_of(&disk, &gone);
    snapshot.iter().zip(gone_from_snapshot).for_each(|(snapshot, gone)| _ = lost_of(snapshot, &gone));
    change_some(&mut disk, rng);
    cluster.world.run_for(SECOND * rng.one_of([1, 60]));
    assert!(disk.lost().iter().all(|block| lost.contains(block)), "more has been lost since");

    cluster.heal();
    settle_despite_restarts(&cluster, &live, rng);
    for ledger in snapshot.iter().chain([&disk]) {
        cluster.wait_until("the lost blocks to come back", || ledger.unreadable().is_empty());
        ledger.lost();
    }
    lost.len()
}

fn change_some(disk: &mut Ledger, rng: &mut SmallRng) {
    for _ in 0..rng.one_of([0, 3, 30]) {
        let first = rng.random_range(0..BLOCKS);
        let blocks = first..BLOCKS.min(first + rng.one_of([1, 16]));
        if rng.random_bool(0.8) { disk.write(blocks) } else { disk.trim(blocks) }
    }
}

fn settle_despite_restarts(cluster: &Cluster, nodes: &[usize], rng: &mut SmallRng) {
    cluster.world.run_for(cluster.shape.rebuild_after * rng.one_of([0, 1]));
    for _ in 0..rng.random_range(0..4) {
        cluster.world.run_for(rng.duration_up_to(5 * SECOND));
        let node = Machine::Node(nodes[rng.random_range(0..nodes.len())]);
        cluster.restart(rng.one_of([node, Machine::Controller(0), Machine::Gateway(0), Machine::Gateway(1)]));
    }
    cluster.world.run_for(3 * SECOND);
    cluster.wait_until("all else to be repaired", || cluster.status().degraded_bytes == 0);
}
