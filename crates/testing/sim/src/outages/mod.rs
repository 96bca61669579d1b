//! One seed in which a cell of unequal nodes loses its controllers again and again, at any moment of an ordinary life.
//! Every request of a connected client must be answered meanwhile, unless one of the [`limits`] covers it.

mod clients;
mod limits;

use std::rc::Rc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_admin::Named;
use weir_commands::admin::ExtentReport;
use weir_core::size::MIB;
use weir_gateway::Threads;
use weir_host::{Instant, Task};
use weir_wire::ErrorCode;

use self::clients::{Connected, Request};
use self::limits::{Limit, Limits};
use crate::commands::{Operator, change_policy};
use crate::guest::registers::bytes_of_blocks;
use crate::random_choices::{RandomChoices, random_policy};
use crate::run::random_conditions;
use crate::{Cluster, Machine, Shape, Volume, lifelike};

const SECOND: Duration = Duration::from_secs(1);
/// A write may wait for 2 s as the outage begins, and the conditions hold up single messages and syncs.
const ANSWERED_WITHIN: Duration = Duration::from_secs(6);
const MOST_VOLUMES: usize = 10;

#[derive(Clone, Copy, Debug)]
enum Event {
    NewGuest,
    Rewrite,
    Migration,
    ReaderComes,
    ReaderLooks,
    ClientGoes,
    Snapshot,
    Growth,
    NewPolicy,
    Drain,
    Failover,
    GatewayRestart,
    NodeRestart,
}

/// Counts each client's reads, and each one's writes, once for each outage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutageTally {
    pub went_on: u32,
    pub waited_within_limits: u32,
}

struct Life<'a> {
    cluster: &'a Cluster,
    operator: Operator,
    rng: SmallRng,
    /// Each volume has one of these numbers of copies.
    copies: [u8; 2],
    /// Whether gateways move volumes between their threads, and a wait may be put down to that.
    excuses_moves: bool,
    volumes: Vec<Rc<Volume>>,
    clients: Vec<Connected>,
    limits: Limits,
    commands: Vec<Task>,
    tally: OutageTally,
}

/// Runs one seed, and panics if a promise is broken.
pub fn run_with_outages(seed: u64) -> OutageTally {
    run_seed(seed, Moves::Excused)
}

/// A move between threads cannot be seen from outside its gateway, so other waits can pass for one. Here no gateway moves a
/// volume, and so no wait has that excuse.
pub fn run_with_outages_and_no_moves(seed: u64) -> OutageTally {
    run_seed(seed, Moves::Prevented)
}

/// This keeps the moves and excuses none, so it also fails if one really begins just before an outage.
pub fn run_with_outages_excusing_no_move(seed: u64) -> OutageTally {
    run_seed(seed, Moves::Unexcused)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Moves {
    Excused,
    Unexcused,
    Prevented,
}

fn run_seed(seed: u64, moves: Moves) -> OutageTally {
    use Event::*;
    let mut rng = SmallRng::seed_from_u64(seed);
    let (mut shape, conditions) =
        (shape(&mut rng), lifelike::conditions(random_conditions(&mut rng), &mut rng));
    let one_thread = Threads::between(1, 1).expect("this is valid");
    let prompts_moves = conditions.buggify_rate > 0.0 || !conditions.poll_cost.is_zero();
    if prompts_moves && moves == Moves::Prevented {
        shape.gateway_threads = one_thread.clone();
    }
    let has_moves = prompts_moves && shape.gateway_threads != one_thread;
    let excuses_moves = has_moves && moves == Moves::Excused;
    let mut events = vec![
        Rewrite,
        Migration,
        ReaderComes,
        ReaderLooks,
        ClientGoes,
        Snapshot,
        Growth,
        NewPolicy,
        Drain,
        Failover,
        GatewayRestart,
        NodeRestart,
    ];
    let share = rng.one_of([0.25, 0.5, 1.0]);
    events.retain(|_| rng.random_bool(share));
    events.push(NewGuest);
    let cluster = &Cluster::new(rng.random(), shape);
    tracing::info!(?cluster.shape, ?conditions, ?events);
    // A real gateway notices a gap in its news, and mends it while it has a controller.
    cluster
        .world
        .adjust(|current| *current = weir_world::Conditions { news_is_overlooked: false, ..conditions });
    let (volumes, clients, commands, tally) = Default::default();
    let (operator, limits) = (cluster.operator(), Limits::new(cluster.world.host(), has_moves));
    let copies = rng.one_of([[2, 2], [2, 3], [3, 3], [3, 3]]);
    let mut life =
        Life { cluster, operator, rng, copies, excuses_moves, volumes, clients, limits, commands, tally };
    // All nodes have just started, as after a blackout.
    cluster.world.run_for(10 * SECOND);
    let between_guests = life.rng.one_of([0, 5, 5]) * SECOND;
    for _ in 0..cluster.shape.gateways {
        life.start_a_guest();
        cluster.world.run_for(between_guests);
    }
    for _ in 0..3 {
        for _ in 0..life.rng.one_of([0, 1, 3, 7]) {
            let event = *events.choose(&mut life.rng).expect("guests always come");
            life.live_through(event);
        }
        if life.rng.random() {
            cluster.world.run_for(life.rng.random_range(0..40) * SECOND);
        }
        life.lose_the_controllers();
    }
    life.clients.clear();
    cluster.black_out();
    cluster.heal();
    life.volumes.iter().for_each(|volume| cluster.read_back(volume, 0));
    life.tally
}

/// Even while one node drains, a failure domain is left to spare, and credit outlasts what is written here.
fn shape(rng: &mut SmallRng) -> Shape {
    let (nodes, large_nodes) = (rng.random_range(6..13), rng.one_of([0, 1, 2, 3, 3, 3]));
    let capacities =
        (0..nodes).map(|node| if node < large_nodes { 1200 } else { rng.one_of([100, 200]) } * MIB).collect();
    Shape {
        capacities,
        nodes_per_machine: 1,
        gateways: rng.random_range(1..=8),
        encode_after: rng.one_of([1, 1, 4, 3600]) * SECOND,
        read_cache_bytes: rng.one_of([0, 16 * MIB]),
        map_cache_bytes: rng.one_of([64 << 10, MIB]),
        gateway_threads: rng.one_of(["1", "1", "2", "1-3"]).parse().expect("these are valid"),
        rebuild_after: 600 * SECOND,
        ..Shape::random(rng, false)
    }
}

impl Life<'_> {
    fn live_through(&mut self, event: Event) {
        let Cluster { shape, world, .. } = self.cluster;
        let (gateway, node) =
            (self.rng.random_range(0..shape.gateways), self.rng.random_range(0..shape.nodes()));
        let volume = self.volumes.choose(&mut self.rng).cloned();
        tracing::info!(
            volume = volume.as_ref().map(|it| &it.name),
            gateway,
            node,
            "the next event is {event:?}"
        );
        match (event, volume) {
            (Event::NewGuest, _) | (_, None) => self.start_a_guest(),
            (Event::Rewrite, Some(volume)) => self.rewrite(&volume),
            (Event::Migration, Some(volume)) => {
                self.drop_clients(|it| it.writes(&volume));
                self.connect(&volume, gateway, true);
            }
            (Event::ReaderComes, Some(volume)) => self.connect(&volume, gateway, false),
            (Event::ReaderLooks, Some(volume)) => {
                self.cluster.attach(&volume, gateway).verify(0..1);
                self.limits.note_new_owner(&volume);
            }
            (Event::ClientGoes, Some(volume)) => {
                let is_the_writer: bool = self.rng.random();
                self.drop_clients(|it| it.uses(&volume) && it.writes(&volume) == is_the_writer);
            }
            (Event::Snapshot, Some(volume)) => {
                let name = self.operator.new_name("s");
                self.begin("take a snapshot", &volume, async move |it, named| {
                    it.ensure_snapshot(named, &name, 0).await.map(drop)
                });
            }
            (Event::Growth, Some(volume)) => {
                let size_bytes = 2 * bytes_of_blocks(volume.blocks);
                self.begin("grow", &volume, async move |it, named| {
                    it.grow_volume(named, size_bytes).await.map(drop)
                });
            }
            (Event::NewPolicy, Some(volume)) => {
                let policy = self.any_policy();
                self.limits.note_new_policy(&volume);
                self.begin("convert", &volume, async move |it, named| {
                    match change_policy(it, named, policy).await {
                        Err(why) if why.code == ErrorCode::Overtaken => Ok(()),
                        outcome => outcome,
                    }
                });
            }
            (Event::Drain, _) => {
                self.cluster.resume_all();
                self.cluster.drain(node);
                self.limits.note(Limit::CreditIsBeingReplaced);
            }
            (Event::Failover, Some(volume)) => {
                let leader = self.cluster.active_controller();
                if self.rng.random() {
                    self.rewrite(&volume);
                    self.run_until_an_extent_has_moved();
                    // The news of the next moves is then still on its way when the leader dies.
                    (0..shape.gateways).for_each(|it| self.cluster.partition(leader, Machine::Gateway(it)));
                    world.run_for(SECOND / 4);
                    world.reset_connections(&leader.to_string());
                }
                self.cluster.process(leader).lose_power();
                world.heal();
                self.cluster.ensure_running(leader);
                self.limits.note_new_term();
            }
            (Event::GatewayRestart, _) => {
                self.drop_clients(|it| it.gateway() == gateway);
                self.cluster.stop_gateway(gateway);
                self.cluster.ensure_running(Machine::Gateway(gateway));
                self.volumes.iter().for_each(|volume| self.limits.note_new_owner(volume));
            }
            (Event::NodeRestart, _) => {
                self.cluster.restart(Machine::Node(node));
                self.cluster.settle();
            }
        }
        let most = self.rng.one_of([1, 20, 20]) * SECOND;
        world.run_for(self.rng.duration_up_to(most));
    }

    fn run_until_an_extent_has_moved(&self) {
        let (before, end) = (self.cluster.extents(), self.cluster.world.elapsed() + 7 * SECOND);
        let has_moved = |now: &ExtentReport| {
            before.binary_search_by_key(&now.id, |it| it.id).is_ok_and(|at| before[at].nodes != now.nodes)
        };
        while self.cluster.world.elapsed() < end && !self.cluster.extents().iter().any(has_moved) {
            self.cluster.world.run_for(SECOND / 200);
        }
    }

    fn any_policy(&mut self) -> weir_core::Policy {
        random_policy(self.rng.one_of(self.copies), self.cluster.shape.domains() - 1, &mut self.rng)
    }

    fn start_a_guest(&mut self) {
        if self.volumes.len() < MOST_VOLUMES {
            let (name, blocks) = (self.operator.new_name("v"), self.rng.one_of([64, 256, 1536]));
            let volume = Volume::new(&self.cluster.timeline, &name, blocks, self.any_policy(), false);
            let volume = self.cluster.wait("a volume", self.operator.create(volume));
            self.connect(&volume, self.volumes.len() % self.cluster.shape.gateways, true);
            self.rewrite(&volume);
            self.limits.note_new_owner(&volume);
            self.volumes.push(volume);
        }
    }

    fn rewrite(&self, volume: &Volume) {
        for writer in self.clients.iter().filter(|it| it.writes(volume)) {
            self.cluster.wait("a volume to be rewritten", writer.rewrite());
        }
    }

    fn connect(&mut self, volume: &Rc<Volume>, gateway: usize, writes: bool) {
        self.clients.push(Connected::new(self.cluster, volume, gateway, writes, &mut self.rng));
        self.limits.note_connection(volume);
        if writes {
            self.limits.note(Limit::FirstCreditIsDue(gateway));
        }
    }

    fn drop_clients(&mut self, goes: impl Fn(&Connected) -> bool) {
        for client in self.clients.extract_if(.., |it| goes(it)) {
            self.limits.note_new_owner(client.volume());
        }
    }

    /// The command goes on beside whatever follows.
    fn begin(
        &mut self,
        what: &'static str,
        volume: &Volume,
        command: impl AsyncFn(&weir_admin::Client, &Named) -> weir_admin::Result<()> + 'static,
    ) {
        let (operator, named) = (self.operator.clone(), Named::from(&volume.name));
        let work = async move { operator.insist(what, async |it| command(it, &named).await).await };
        self.commands.push(self.operator.host.spawn_scoped(work));
    }

    /// A move shows only in that the volume has answered no such request of anybody since the outage `began`.
    fn was_moving(&self, volume: &Volume, kind: Request, began: Instant) -> bool {
        let mut clients = self.clients.iter().filter(|it| it.uses(volume));
        self.excuses_moves && clients.all(|it| it.last_answered(kind) < Some(began + SECOND / 2))
    }

    fn lose_the_controllers(&mut self) {
        let cluster @ Cluster { shape, world, .. } = self.cluster;
        let (began, kind) = (world.host().now(), self.rng.random_range(0..4));
        tracing::info!(kind, "taking the control plane away");
        for controller in shape.controllers_of(0) {
            match kind {
                0 => cluster.stores[0].set_faults(|faults| faults.down = true),
                1 => cluster.process(controller).lose_power(),
                2 => cluster.process(controller).crash(),
                _ => cluster.process(controller).pause(),
            }
        }
        let requests = self.clients.iter().flat_map(|it| it.kinds_of_request().map(move |kind| (it, kind)));
        let mut watched: Vec<(&Connected, Request, _)> =
            requests.map(|(client, kind)| (client, kind, self.limits.covering(client, kind))).collect();
        let node_fails_at = self.rng.random_range(0..60);
        for second in 0..self.rng.one_of([10, 25]) {
            if second == node_fails_at {
                cluster.process(Machine::Node(self.rng.random_range(0..shape.nodes()))).lose_power();
            }
            self.clients.iter().for_each(Connected::wake);
            world.run_for(SECOND);
            let is_overdue = |sent: Instant| world.host().now() - sent.max(began) > ANSWERED_WITHIN;
            for (client, kind, limit) in
                watched.extract_if(.., |(it, kind, _)| it.waiting_since(*kind).is_some_and(is_overdue))
            {
                let (name, gateway, sent) =
                    (&client.volume().name, client.gateway(), client.waiting_since(kind));
                let what = format!("a {kind:?} of {name} at g{gateway} from {sent:?}");
                let limit = limit.or_else(|| {
                    self.was_moving(client.volume(), kind, began).then_some(Limit::VolumeIsMoving)
                });
                assert!(limit.is_some(), "{what} waits for the controllers, which were lost at {began:?}");
                tracing::info!("{what} waits: {limit:?}");
                self.tally.waited_within_limits += 1;
            }
        }
        self.tally.went_on += watched.len() as u32;
        tracing::info!("the control plane is back");
        cluster.heal();
        self.limits.prolong(world.host().now() - began);
        self.limits.note_new_term();
        if node_fails_at < 25 {
            cluster.settle();
            self.limits.note(Limit::CreditIsBeingReplaced);
        }
    }
}
