//! One seed of a full cell, with snapshots, clones and perhaps a node in maintenance. No client gives up, so every
//! request must end, and a volume that shares nothing must be refused nothing but new blocks.

use std::rc::Rc;
use std::slice;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_commands::admin::MaintainNode;
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{Policy, Stripe};

use crate::random_choices::RandomChoices;
use crate::run::finish;
use crate::snapshots::Snapshot;
use crate::{Cluster, Guest, Machine, Outcome, Shape, Volume};

/// A refusal may take a minute, and a request may be queued behind one other.
const ENDS_WITHIN: Duration = Duration::from_secs(200);
const BLOCKS_PER_FILL: u32 = 4;

struct Tenant<'a> {
    cluster: &'a Cluster,
    volume: Rc<Volume>,
    guest: Guest<'a>,
    /// It has written all blocks below this. Only those with odd numbers are ever trimmed whole.
    blocks: u32,
    rng: SmallRng,
}

/// Runs one seed, and panics if a promise is broken.
pub fn run_full(seed: u64) {
    let random_share = SmallRng::seed_from_u64(!seed).one_of([256, 192, 128]);
    run(seed, 0, Some(random_share));
}

/// Runs the cell and the volumes of one seed with noise alone, and without pausing for offers. Events take another course for
/// each `timing`.
pub fn run_full_with_other_timing(seed: u64, timing: u64) {
    run(seed, timing, None);
}

/// Of 256 parts of blocks, all but the `random_share` compress to next to nothing, each time that they are written.
fn run(seed: u64, timing: u64, random_share: Option<u16>) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut shape = Shape { rebuild_after: Duration::from_secs(600), ..Shape::random(rng, true) };
    shape.capacities.iter_mut().for_each(|bytes| *bytes = (2 * *bytes).min(16 * MIB));
    tracing::info!(?shape);
    let cluster = Cluster::new(rng.random::<u64>() ^ timing, shape);
    cluster.timeline.random_share.set(random_share.unwrap_or(256));
    cluster.timeline.keeps_sizes.set(true);
    let copies = rng.one_of([2, 3]);
    let stripe = Stripe::new(2, copies - 1).ok();
    let stripe = stripe.filter(|stripe| stripe.width() < cluster.shape.domains() && rng.random_bool(0.3));
    let policy = Policy::new(copies, stripe).expect("the stripe is as strong as the copies");
    let blocks = (cluster.status().free_bytes[&copies.to_string()] / BLOCK_BYTES as u64) as u32;
    let create = |number| cluster.create_volume(&format!("v{number}"), 2 * blocks, policy, false);
    let volumes = Vec::from_iter((0..rng.random_range(2..=3)).map(create));
    let mut tenants = Vec::from_iter(volumes.into_iter().map(|volume| Tenant::new(&cluster, volume, 0, rng)));
    let first_blocks = blocks / 2 / tenants.len() as u32;
    cluster.world.block_on(join_all(tenants.iter_mut().map(|tenant| tenant.fill(first_blocks))));

    // The first volume gets no snapshot.
    let (mut snapshots, away_from) = (Vec::<Rc<Snapshot>>::new(), rng.random_range(0..8));
    for round in 0..4 {
        if round == away_from {
            let node = Machine::Node(rng.random_range(0..cluster.shape.nodes()));
            let maintain = MaintainNode { name: node.to_string(), period: Duration::from_secs(86_400) };
            cluster.try_ask(&maintain).inspect(|_| cluster.process(node).lose_power());
        }
        let tenant = &tenants[rng.random_range(1..tenants.len())];
        let (volume, written) = (tenant.volume.clone(), tenant.blocks);
        let snapshot = cluster.begin_snapshot(slice::from_ref(&volume), &format!("s{round}"));
        let (host, delay) = (cluster.world.host(), rng.duration_up_to(Duration::from_millis(300)));
        let snapshot = async {
            host.sleep(delay).await;
            snapshot.await
        };
        let load = join_all(tenants.iter_mut().map(|tenant| tenant.work(round > 0)));
        let (taken, _) = cluster.world.block_on(futures::future::join(snapshot, load));
        for snapshot in taken.into_iter().flatten() {
            if round == 0 && rng.random() {
                let clone = cluster.try_clone_snapshot(&snapshot, "clone");
                tenants.extend(clone.ok().map(|clone| Tenant::new(&cluster, clone, written, rng)));
            }
            snapshots.push(snapshot);
        }
        if !snapshots.is_empty() && rng.random_bool(0.3) {
            cluster.delete_snapshot(&snapshots.remove(0));
        }
        cluster.world.run_for(rng.duration_up_to(Duration::from_secs(15)));
        cluster.check_headroom();
        if random_share.is_some() && round > 0 {
            tenants[0].take_what_is_offered(copies);
        }
    }

    let volumes = Vec::from_iter(tenants.into_iter().map(|tenant| tenant.volume));
    cluster.heal();
    cluster.resume_all();
    for snapshot in snapshots {
        cluster.verify_snapshot(&snapshot, 0);
        cluster.delete_snapshot(&snapshot);
    }
    finish(&cluster, &volumes, rng);
}

impl<'a> Tenant<'a> {
    fn new(cluster: &'a Cluster, volume: Rc<Volume>, blocks: u32, rng: &mut SmallRng) -> Self {
        let guest = cluster.attach(&volume, rng.random_range(0..cluster.shape.gateways));
        Self { cluster, volume, guest, blocks, rng: SmallRng::from_rng(rng) }
    }

    async fn answer(&self, request: impl Future<Output = Outcome>) -> Outcome {
        let (host, name) = (self.cluster.world.host(), &self.volume.name);
        let answer = host.timeout(ENDS_WITHIN, request).await;
        answer.unwrap_or_else(|_| panic!("a request of {name} had no answer after {ENDS_WITHIN:?}"))
    }

    /// Writes new blocks until it has so many, or is refused.
    async fn fill(&mut self, blocks: u32) {
        while self.blocks + BLOCKS_PER_FILL <= blocks {
            let write = self.guest.begin_write(self.blocks..self.blocks + BLOCKS_PER_FILL);
            if self.answer(write).await != Outcome::Done {
                return;
            }
            self.blocks += BLOCKS_PER_FILL;
        }
    }

    fn take_what_is_offered(&mut self, copies: u8) {
        let offered = (self.cluster.status().free_bytes[&copies.to_string()] / BLOCK_BYTES as u64) as u32;
        let wanted = (self.blocks + offered).min(self.volume.blocks);
        self.cluster.world.block_on(self.fill(wanted));
        assert!(
            self.blocks + BLOCKS_PER_FILL > wanted,
            "{} of {offered} offered blocks were refused",
            wanted - self.blocks
        );
    }

    async fn work(&mut self, fills_the_cell: bool) {
        if fills_the_cell {
            self.fill(self.volume.blocks).await;
        }
        let (half, trim_share) = (self.blocks / 2, self.rng.one_of([0.0, 0.2, 0.8]));
        for _ in 0..self.rng.one_of([10, 100]) {
            let (block, is_whole) = (2 * self.rng.random_range(0..half), self.rng.random_bool(0.7));
            let outcome = match (self.rng.random_bool(trim_share), is_whole) {
                (false, true) => self.answer(self.guest.begin_write(block..block + 1)).await,
                (false, false) => self.answer(self.guest.begin_write_part(block, 1)).await,
                (true, true) => self.answer(self.guest.begin_trim(block + 1..block + 2)).await,
                (true, false) => self.answer(self.guest.begin_trim_part(block, 1)).await,
            };
            let may_be_refused = outcome == Outcome::NoSpace && self.volume.may_share_blocks();
            assert!(
                outcome == Outcome::Done || may_be_refused,
                "{} for a block that {} has, at {:?}: {outcome:?}",
                if outcome == Outcome::NoSpace { "no space left" } else { "no success" },
                self.volume.name,
                self.cluster.world.elapsed()
            );
            assert!(
                outcome == Outcome::Done || fills_the_cell,
                "a cell that is half empty refused a request"
            );
        }
    }
}
