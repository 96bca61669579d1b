//! One seed of a nearly full cell with no fault, whose operator keeps asking for room or taking capacity away. Commands may
//! be refused. One that is accepted must take nothing that was promised, and the job that it begins must end.

use std::rc::Rc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_admin::volumes::Undelete;
use weir_admin::{Client, Named};
use weir_commands::admin::DrainNode;
use weir_core::size::MIB;
use weir_core::{Policy, VolumeId};
use weir_wire::ErrorClass;
use weir_wire::types::codes::Code;

use crate::commands::{Operator, change_policy};
use crate::guest::registers::bytes_of_blocks;
use crate::random_choices::{RandomChoices, random_policy};
use crate::{Cluster, Machine, Outcome, Shape, Snapshot, Volume};

#[derive(Clone, Copy, Debug)]
enum Command {
    Reserve,
    Grow,
    ChangePolicy,
    DeleteOrUndelete,
    Drain,
    Snapshot,
    RollBack,
    Flatten,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RoomTally {
    pub accepted: u32,
    pub refused: u32,
    /// How often a volume was written whole on the strength of its reservation.
    pub reservations_used: u32,
}

struct Tenant {
    volume: Rc<Volume>,
    /// It has written all blocks below this since its last snapshot or rollback.
    own_blocks: u32,
    reserved_blocks: u32,
    deleted_as: Option<VolumeId>,
    snapshot: Option<Rc<Snapshot>>,
}

struct Scene<'a> {
    cluster: &'a Cluster,
    operator: Operator,
    rng: SmallRng,
    /// This takes all the room that the others leave. It has the blocks below `hogged`.
    hog: Rc<Volume>,
    hogged: u32,
    draining: Option<usize>,
    tally: RoomTally,
}

/// Runs one seed, and panics if a promise is broken.
pub fn run_with_promised_room(seed: u64) -> RoomTally {
    use Command::*;
    let mut rng = SmallRng::seed_from_u64(seed);
    // The extents of the smallest real cells have 256 slots.
    let scale = if rng.random_bool(0.1) { 8 } else { 1 };
    let slots = if scale == 1 && seed % 32 >= 20 { 16 } else { 32 };
    let capacities =
        (0..rng.random_range(5..9)).map(|_| rng.one_of([4, 8, 8, 8, 16]) * scale * MIB).collect();
    let shape = Shape {
        capacities,
        nodes_per_machine: 1,
        keep_deleted: Shape::TIMES_TO_KEEP_DELETED[1],
        map_cache_bytes: MIB,
        max_extent_slots: slots * scale as u32,
        ..Shape::random(&mut rng, true)
    };
    let mut commands = vec![Grow, ChangePolicy, DeleteOrUndelete, Drain, Snapshot, RollBack];
    commands.retain(|_| rng.random_bool(0.6));
    commands.push(Reserve);
    if seed % 64 >= 32 {
        commands.extend([Snapshot, Flatten, Flatten]);
    }
    let cluster = &Cluster::new(rng.random(), shape);
    tracing::info!(?cluster.shape, ?commands);
    let (operator, copies) = (cluster.operator(), rng.one_of([2, 3]));
    let room = (cluster.status().free_bytes[&copies.to_string()] / bytes_of_blocks(1)) as u32;
    let create = |name: &str, blocks, first_blocks, policy| {
        let volume = Volume::new(&cluster.timeline, name, blocks, policy, false);
        volume.grown_to.set(Some(first_blocks));
        cluster.wait("a volume", operator.create(volume))
    };
    let hog =
        create("hog", 2 * room, 2 * room, Policy::new(copies, None).expect("so many copies are allowed"));
    let mut scene = Scene {
        cluster,
        operator: operator.clone(),
        rng,
        hog,
        hogged: 0,
        draining: None,
        tally: RoomTally::default(),
    };
    let mut tenants = Vec::new();
    for number in 0..3 {
        let (blocks, policy) = (room / scene.rng.one_of([5, 8, 16]), scene.any_policy());
        let volume = create(&format!("v{number}"), blocks, blocks / scene.rng.one_of([1, 2]), policy);
        let own_blocks =
            cluster.attach(&volume, 0).fill(volume.present_blocks() / scene.rng.one_of([1, 2, 20]));
        let mut tenant = Tenant { volume, own_blocks, reserved_blocks: 0, deleted_as: None, snapshot: None };
        if scene.rng.random_bool(0.7) {
            scene.give(Reserve, &mut tenant);
        }
        tenants.push(tenant);
    }
    for _ in 0..2 {
        for _ in 0..scene.rng.random_range(2..8) {
            if scene.rng.random() {
                let spare = scene.rng.one_of([0, room / 20, room / 4]);
                scene.fill_but_for(spare);
            }
            let command = *commands.choose(&mut scene.rng).expect("one is always among them");
            let tenant = scene.rng.random_range(0..tenants.len());
            scene.give(command, &mut tenants[tenant]);
            cluster.world.run_for(scene.rng.duration_up_to(Duration::from_secs(20)));
        }
        scene.fill_but_for(0);
        for tenant in tenants.iter_mut().filter(|it| it.deleted_as.is_none()) {
            scene.check_writes(tenant);
        }
        scene.check_jobs_end();
        cluster.check_headroom();
    }
    let live = tenants.iter().filter(|it| it.deleted_as.is_none());
    live.for_each(|tenant| cluster.read_back(&tenant.volume, 0));
    scene.tally
}

impl Scene<'_> {
    fn any_policy(&mut self) -> Policy {
        let domains = if self.rng.random() { 0 } else { self.cluster.shape.domains() - 1 };
        random_policy(self.rng.one_of([2, 3]), domains, &mut self.rng)
    }

    fn fill_but_for(&mut self, spare_blocks: u32) {
        let guest = self.cluster.attach(&self.hog, 0);
        while guest.try_write(self.hogged..self.hogged + 8) == Outcome::Done {
            self.hogged += 8;
        }
        let kept = self.hogged.saturating_sub(spare_blocks);
        tracing::info!("the cell is full with {} blocks of the hog, which keeps {kept}", self.hogged);
        if kept < self.hogged {
            guest.trim(kept..std::mem::replace(&mut self.hogged, kept));
            self.cluster.world.run_for(Duration::from_secs(self.rng.one_of([0, 20])));
        }
    }

    /// Returns None if it is refused for want of room. Nothing else may refuse it.
    fn order<T>(&mut self, command: impl AsyncFnOnce(&Client) -> weir_admin::Result<T>) -> Option<T> {
        let outcome = self.cluster.wait("a command", command(&self.operator.client));
        tracing::info!(refusal = ?outcome.as_ref().err(), "the command has ended");
        match &outcome {
            Ok(_) => self.tally.accepted += 1,
            Err(why) if why.code.class() == ErrorClass::NoRoom => self.tally.refused += 1,
            Err(why) => panic!("a sound command was refused: {why:?}"),
        }
        outcome.ok()
    }

    fn give(&mut self, command: Command, tenant: &mut Tenant) -> Option<()> {
        let (cluster, volume) = (self.cluster, &tenant.volume);
        let (named, blocks) = (&Named::from(&volume.name), volume.present_blocks());
        tracing::info!(volume.name, "the next command is {command:?}");
        match command {
            Command::Drain => {
                cluster.resume_all();
                let node = self.rng.random_range(0..cluster.shape.nodes());
                let drain = DrainNode { name: Machine::Node(node).to_string() };
                self.draining = self.order(async |it| it.order(&drain).await).and(Some(node));
            }
            _ if tenant.deleted_as.is_some() => {
                let id = tenant.deleted_as.map(|id| id.to_string());
                let undelete = Undelete { name: volume.name.clone(), id, new_name: None };
                let back = self.order(async |it| it.undelete_volume(&it.new_request(), undelete).await)?;
                tracing::info!(?back);
                tenant.deleted_as = None;
                tenant.reserved_blocks *= u32::from(!back.has_lost_reservation);
            }
            Command::Reserve => {
                self.order(async |it| it.reserve_space(named, bytes_of_blocks(blocks)).await)?;
                tenant.reserved_blocks = blocks;
            }
            // The checks of a snapshot need a size that stays.
            Command::Grow | Command::Snapshot if blocks < volume.blocks => {
                self.order(async |it| it.grow_volume(named, bytes_of_blocks(volume.blocks)).await)?;
                volume.grown_to.set(Some(volume.blocks));
                self.give(Command::Reserve, tenant)?;
            }
            Command::Grow => {}
            Command::ChangePolicy => {
                let policy = self.any_policy();
                tracing::info!(%policy);
                self.order(async |it| change_policy(it, named, policy).await)?;
            }
            Command::DeleteOrUndelete => {
                tenant.snapshot.take().inspect(|snapshot| cluster.delete_snapshot(snapshot));
                tenant.deleted_as = Some(cluster.report_on(volume).info.id);
                let deleted = self.order(async |it| it.ensure_deleted(named, false, true, false).await);
                deleted.expect("a deletion needs no room");
            }
            Command::Snapshot => {
                cluster.wait_until("the flattening to end", || !cluster.report_on(volume).info.is_flattening);
                tenant.snapshot.take().inspect(|snapshot| cluster.delete_snapshot(snapshot));
                let taking =
                    cluster.begin_snapshot(std::slice::from_ref(volume), &self.operator.new_name("s"));
                tenant.snapshot = self.order(async |_| taking.await)?.pop();
                tenant.own_blocks = 0;
            }
            Command::RollBack => {
                cluster.roll_back_to(tenant.snapshot.as_ref()?);
                tenant.own_blocks = 0;
            }
            Command::Flatten => _ = self.order(async |it| it.flatten_volume(named, None).await)?,
        }
        Some(())
    }

    /// A volume whose whole size is reserved takes any write, and every volume takes overwrites of its own blocks.
    fn check_writes(&mut self, tenant: &mut Tenant) {
        let (cluster, volume) = (self.cluster, &tenant.volume);
        let guest = cluster.attach(volume, self.rng.random_range(0..cluster.shape.gateways));
        let write = |blocks: std::ops::Range<u32>, promise: &str| {
            let outcome = guest.try_write(blocks.clone());
            let what = format!("blocks {blocks:?} of {} at {:?}", volume.name, cluster.world.elapsed());
            assert!(
                outcome == Outcome::Done,
                "promised room is gone: {outcome:?} for {promise} {what}\n{}",
                cluster.describe()
            );
        };
        for _ in 0..tenant.own_blocks.min(60) {
            let block = self.rng.random_range(0..tenant.own_blocks);
            write(block..block + 1, "an overwrite of");
        }
        if tenant.reserved_blocks == volume.present_blocks() && self.rng.random_bool(0.7) {
            write(tenant.own_blocks..tenant.reserved_blocks, "the reserved");
            tenant.own_blocks = tenant.reserved_blocks;
            self.tally.reservations_used += 1;
        }
    }

    fn check_jobs_end(&self) {
        let cluster = self.cluster;
        self.draining.inspect(|&node| cluster.wait_until_empty(node));
        cluster.wait_until("the conversions and flattenings to end", || {
            cluster.volumes().iter().all(|it| it.converting_bytes == 0 && !it.info.is_flattening)
        });
    }
}
