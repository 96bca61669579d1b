//! The nemesis injects random faults, which overlap freely but never destroy more than the policy promises to survive.
//!
//! A failure domain that may have lost data counts as harmed until the cluster has been healed, scrubbed and seen to
//! have its full redundancy. Only `tolerance` domains are ever harmed at once.

mod absences;
mod cleaners;
mod disks;
mod fault;
mod inject;
mod outages;
mod returning_disks;
mod stores;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_commands::admin::{ListExtents, ThrottleNode};
use weir_core::AfterBlackout;
use weir_host::Task;
use weir_metastore::store::Image;
use weir_wire::types::disk::DiskAction;
use weir_world::DrivesImage;

pub use self::fault::Fault;
use crate::check::placement::Placement;
use crate::guest::Workload;
use crate::random_choices::RandomChoices;
use crate::snapshots::SnapshotLoad;
use crate::{Cluster, DeadLink, Machine, Snapshot, Volume};

const MAX_DEAD_LINKS: usize = 3;
/// With recorders in fewer failure domains, a cell waits for its operator after a blackout that destroys two.
const DOMAINS_TO_LOSE_TWO_UNAIDED: usize = 6;

enum Heal {
    EnsureRunning(Machine),
    RestoreName(usize),
    End(Task),
    Resume(usize),
    Network,
    Store,
    Disks(usize),
    /// The disks appear, and a node that has refused to start without them is started again.
    LateDisks(usize),
    ReplaceDisk(usize, String),
    ResumeDisk(usize, String),
}

pub struct Nemesis<'a> {
    cluster: &'a Cluster,
    volumes: &'a [Rc<Volume>],
    workloads: &'a [Workload],
    snapshots: Option<&'a SnapshotLoad>,
    rng: SmallRng,
    faults: Vec<Fault>,
    tolerance: usize,
    /// The nodes that may have lost data.
    harmed: BTreeSet<usize>,
    /// Those of them that a blackout has destroyed. Only for these does the operator give the word that status asks for.
    destroyed_in_blackout: Vec<String>,
    /// The one harmed failure domain whose disks may have been rolled back while other faults go on.
    rolled_back: Option<usize>,
    slowed: BTreeSet<usize>,
    /// The nodes for which the order to slow down got no answer, so that it may still be on its way.
    may_slow_later: BTreeSet<usize>,
    old_images: BTreeMap<usize, DrivesImage>,
    /// The metadata store as it was before each fault so far.
    old_stores: Vec<Image>,
    /// How the store has lost something, until it is known to have been recovered.
    store_loss: Option<stores::Loss>,
    absences: Option<absences::Absences>,
    /// Whether the cell is small, or faults may have left it fewer recorders. Only then does its operator dismiss any.
    may_lack_recorders: Rc<Cell<bool>>,
    _operator: Task,
    dead_links: Vec<DeadLink>,
    /// What will undo the faults, each with the time at which it is due.
    heals: Vec<(Duration, Heal)>,
    /// How often a fault has come just after a cleaner had opened a long stripe.
    pub long_stripes_struck: u32,
}

impl<'a> Nemesis<'a> {
    pub fn new(
        cluster: &'a Cluster,
        volumes: &'a [Rc<Volume>],
        workloads: &'a [Workload],
        snapshots: Option<&'a SnapshotLoad>,
        faults: Vec<Fault>,
    ) -> Self {
        let tolerance =
            volumes.iter().map(|volume| usize::from(volume.policy.copies()) - 1).min().unwrap_or(0);
        let rng = cluster.world.host().rng();
        cluster.timeline.has_faults.set(!faults.is_empty());
        let (harmed, slowed, may_slow_later, old_images, heals) = Default::default();
        let may_lack_recorders = Rc::new(Cell::new(cluster.shape.domains() < DOMAINS_TO_LOSE_TWO_UNAIDED));
        Self {
            cluster,
            volumes,
            workloads,
            snapshots,
            rng,
            faults,
            tolerance,
            harmed,
            destroyed_in_blackout: Vec::new(),
            rolled_back: None,
            slowed,
            may_slow_later,
            old_images,
            old_stores: Vec::new(),
            store_loss: None,
            absences: None,
            _operator: cluster.keep_to_the_manual(may_lack_recorders.clone()),
            may_lack_recorders,
            dead_links: Vec::new(),
            heals,
            long_stripes_struck: 0,
        }
    }

    pub fn inject_faults(&mut self, count: u32) {
        for _ in 0..count {
            let node = self.any_node();
            self.old_images.insert(node, self.cluster.image_of(node));
            self.remember_the_store();
            self.check_placement_if_answered();
            self.cluster.check_rectangles();
            let victim = self.any_machine();
            self.start_requests();
            if let Some(&fault) = self.faults.choose(&mut self.rng) {
                self.inject(fault, victim);
            }
            let pause = self.rng.duration_up_to(Duration::from_secs(10));
            self.advance(pause);
        }
    }

    /// Ends all faults but dead links, and waits until the cluster could survive as much again.
    pub fn heal_and_settle(&mut self) {
        tracing::info!("the faults are over");
        self.heals.clear();
        let harmed = std::mem::take(&mut self.harmed);
        if self.store_loss.is_some() {
            // No store may be there to let them rejoin, and until then they have not been heard.
            self.destroyed_in_blackout.extend(harmed.iter().map(|&node| Machine::Node(node).to_string()));
        }
        (self.rolled_back, self.store_loss) = (None, None);
        for &node in &harmed {
            // Damage to what a node reads only at its start must show now, so the node is restarted.
            self.cluster.process(Machine::Node(node)).lose_power();
            self.cluster.drives_of(node, "").iter().for_each(returning_disks::erase_if_a_strangers);
        }
        self.cluster.heal();
        let gone = std::mem::take(&mut self.destroyed_in_blackout);
        let may_be_asked = !gone.is_empty() && self.cluster.shape.after_blackout == AfterBlackout::Wait;
        let _operator = may_be_asked.then(|| self.cluster.keep_going_on_without(gone, false));
        // A sector that stayed bad would harm later data too, as one more fault than is tolerated then.
        harmed
            .iter()
            .flat_map(|&node| self.cluster.drives_of(node, ""))
            .for_each(|it| it.remap_bad_sectors());
        self.cluster.resume_all();
        std::mem::take(&mut self.slowed)
            .into_iter()
            .for_each(|node| self.cluster.restart(Machine::Node(node)));
        for node in std::mem::take(&mut self.may_slow_later) {
            // This follows the order over the same connections. No clock of the checks waits for it.
            self.cluster
                .tell(ThrottleNode { name: Machine::Node(node).to_string(), added_latency: Duration::ZERO });
        }
        self.with_volumes_and_snapshots(|Self { cluster, .. }, volumes, _| {
            cluster.expecting_answers(volumes, || {
                cluster.adopt_blank_disks();
                cluster.settle_and_scrub()
            })
        });
        self.cluster.timeline.fewest_domains.set(None);
        self.may_lack_recorders.set(self.cluster.shape.domains() < DOMAINS_TO_LOSE_TWO_UNAIDED);
        self.judge_io_errors(&harmed);
    }

    /// Tells the guests how few failure domains a cell may have once the harmed ones are gone.
    fn allow_for_losses(&self) {
        let shape = &self.cluster.shape;
        let lost = BTreeSet::from_iter(self.harmed.iter().map(|&node| shape.domain_of(node))).len();
        self.cluster.timeline.fewest_domains.set(Some((shape.domains() / shape.cells).saturating_sub(lost)));
    }

    /// Destroys as many nodes as may be, while all power is off. Everything must be readable without them.
    pub fn destroy_and_read_back(&mut self) {
        self.keep_losses_apart(Fault::Blackout);
        self.black_out();
        self.destroyed_in_blackout.clear();
        self.allow_for_losses();
        self.heals.clear();
        self.cluster.heal();
        // A store that was lost before the blackout takes no command until it has had the word.
        let operator = (self.cluster.shape.after_blackout == AfterBlackout::Wait).then(|| {
            let gone = self.harmed.iter().map(|&node| Machine::Node(node).to_string());
            self.cluster.keep_going_on_without(gone.collect(), self.may_lack_recorders.get())
        });
        self.cluster.resume_all();
        self.harmed.iter().for_each(|&node| self.cluster.destroy(node));
        if let Some(_operator) = operator {
            // That word reaches no log until the upgrade is finished.
            if self.cluster.awaits_upgrade.get() {
                self.cluster.forget_all(self.harmed.iter().copied());
                return self.read_everything_back();
            }
            self.read_everything_back();
        }
        self.cluster.forget_all(self.harmed.iter().copied());
        self.read_everything_back();
    }

    fn read_everything_back(&mut self) {
        self.with_volumes_and_snapshots(|Self { cluster, rng, .. }, volumes, snapshots| {
            let mut any_gateway = || rng.random_range(0..cluster.shape.gateways);
            volumes.iter().for_each(|volume| cluster.read_back(volume, any_gateway()));
            snapshots.iter().for_each(|snapshot| cluster.verify_snapshot(snapshot, any_gateway()));
        });
    }

    /// Loses one node of a healthy cluster under load, and keeps it away until it has been rebuilt.
    pub fn lose_a_node(&mut self) {
        let node = self.any_node();
        self.start_requests();
        tracing::info!("losing n{node} until it has been rebuilt");
        self.cluster.process(Machine::Node(node)).lose_power();
        self.cluster.settle();
        if self.rng.random() {
            self.cluster.destroy(node);
        }
        self.heal_and_settle();
    }

    /// Drains one node of a healthy cluster under load. Destroying it afterwards is no harm.
    pub fn retire_a_node(&mut self) {
        let node = self.any_node();
        self.start_requests();
        if self.cluster.drain(node) {
            // It may still be a recorder when it is empty.
            self.may_lack_recorders.set(true);
            self.cluster.wait_until_empty(node);
            self.cluster.destroy(node);
            self.destroy_and_read_back();
            self.heal_and_settle();
        }
    }

    /// Adds a dead link, and restores the others first if it would be one too many. Any two machines then still have a
    /// third that both can reach, and a controller reaches the store.
    pub fn kill_a_link(&mut self) {
        let link = DeadLink::random(self.cluster, &mut self.rng);
        let clashes =
            |&other: &DeadLink| link.meets(other) || (link.is_of_controller() && other.is_of_controller());
        if self.dead_links.len() == MAX_DEAD_LINKS || self.dead_links.iter().any(clashes) {
            self.dead_links.clear();
            self.cluster.restore_links();
        }
        self.dead_links.push(link);
        self.cluster.kill_link(link);
    }

    fn move_clients(&self) {
        self.workloads.iter().for_each(Workload::migrate);
        self.snapshots.inspect(|snapshots| snapshots.each_workload(Workload::migrate));
    }

    fn burst(&self) {
        self.workloads.iter().for_each(Workload::burst);
        self.snapshots.inspect(|snapshots| snapshots.burst());
        self.cluster.timeline.ask_for_commands();
    }

    /// Runs `check` on the volumes and their clones, and on the snapshots. None of them is deleted meanwhile.
    fn with_volumes_and_snapshots(&mut self, check: impl FnOnce(&mut Self, &[Rc<Volume>], &[&Snapshot])) {
        let held = self.snapshots.map(SnapshotLoad::hold);
        let volumes = self.volumes.iter().cloned().chain(held.iter().flat_map(|held| held.clones()));
        let snapshots = held.iter().flat_map(|held| held.snapshots());
        check(self, &Vec::from_iter(volumes), &Vec::from_iter(snapshots));
    }

    /// Gets requests under way.
    fn start_requests(&mut self) {
        if self.cluster.shape.is_crowded {
            self.load_until_a_long_stripe_is_opened();
        }
        self.burst();
        let head_start = self.rng.duration_up_to(Duration::from_millis(100));
        self.advance(head_start);
    }

    fn one_or_more_nodes(&mut self) -> Vec<usize> {
        let nodes = self.cluster.shape.nodes();
        let count = if self.rng.random() { 1 } else { self.rng.random_range(1..=nodes) };
        (0..nodes).choose_multiple(&mut self.rng, count)
    }

    fn cut_power_at_an_acknowledgement(&mut self) {
        self.run_until_an_acknowledgement();
        self.cluster.black_out();
    }

    fn run_until_an_acknowledgement(&mut self) {
        let acknowledged = || self.volumes.iter().map(|volume| volume.tally().acknowledged).sum::<u64>();
        // The first write of a burst is logged alone, and later ones with those that amend them.
        let before = acknowledged() + self.rng.one_of([0, 1, 3, 8]);
        let next_acknowledgement = poll_fn(|cx| {
            self.volumes.iter().for_each(|volume| volume.acknowledged.register(cx));
            if acknowledged() > before { Poll::Ready(()) } else { Poll::Pending }
        });
        self.burst();
        self.cluster.world.try_block_on(Duration::from_secs(2), next_acknowledgement);
    }

    fn black_out(&mut self) {
        self.cut_power_at_an_acknowledgement();
        for _ in 0..self.tolerance {
            let node = self.expendable_node();
            tracing::info!("destroying n{node}");
            self.cluster.destroy(node);
            self.destroyed_in_blackout.push(Machine::Node(node).to_string());
        }
        for machine in self.cluster.shape.machines() {
            self.schedule_heal(Heal::EnsureRunning(machine));
        }
    }

    fn schedule_heal(&mut self, heal: Heal) {
        let lasts = if self.rng.random() {
            self.rng.duration_up_to(Duration::from_secs(20))
        } else {
            Duration::from_millis(self.rng.random_range(0..12_000))
        };
        self.heals.push((self.cluster.world.elapsed() + lasts, heal));
        self.heals.sort_by_key(|&(due, _)| std::cmp::Reverse(due));
    }

    /// Lets time pass, and heals the faults whose time is up.
    fn advance(&mut self, duration: Duration) {
        let Cluster { world, .. } = self.cluster;
        let store = &self.cluster.stores[0];
        let end = world.elapsed() + duration;
        while let Some((due, heal)) = self.heals.pop_if(|(due, _)| *due <= end) {
            world.run_for(due.saturating_sub(world.elapsed()));
            match heal {
                Heal::EnsureRunning(machine) => self.cluster.ensure_running(machine),
                Heal::End(task) => drop(task),
                Heal::RestoreName(node) => self.cluster.restore_name(node),
                Heal::Resume(node) => self.cluster.try_resume(node),
                Heal::Network => world.heal(),
                Heal::Store => store.set_faults(|faults| *faults = Default::default()),
                Heal::ReplaceDisk(node, path) => self.cluster.try_replace_disk(node, &path),
                Heal::ResumeDisk(node, path) => {
                    self.cluster.try_command_disk(node, &path, DiskAction::Resume)
                }
                Heal::Disks(node) => self.cluster.heal_disks(node),
                Heal::LateDisks(node) => {
                    self.cluster.heal_disks(node);
                    self.cluster.ensure_running(Machine::Node(node));
                }
            }
        }
        world.run_for(end.saturating_sub(world.elapsed()));
    }

    fn check_placement_if_answered(&self) {
        if let Some(extents) = self.cluster.try_ask(&ListExtents { after: None }) {
            Placement::of(&self.cluster.shape, &extents);
        }
    }

    /// Picks a node and counts it as harmed. It may be any node while there is tolerance to spare, and after that is
    /// one of a domain that is harmed already.
    fn expendable_node(&mut self) -> usize {
        let shape = &self.cluster.shape;
        let domains: BTreeSet<usize> = self.harmed.iter().map(|&node| shape.domain_of(node)).collect();
        let is_expendable =
            |&node: &usize| domains.len() < self.tolerance || domains.contains(&shape.domain_of(node));
        let node = (0..shape.nodes())
            .filter(is_expendable)
            .choose(&mut self.rng)
            .expect("every policy tolerates a loss");
        self.harmed.insert(node);
        self.cluster.restore_name(node);
        node
    }

    fn any_node(&mut self) -> usize {
        self.rng.random_range(0..self.cluster.shape.nodes())
    }

    /// Each role is as likely as another.
    fn any_machine(&mut self) -> Machine {
        let shape = &self.cluster.shape;
        match self.rng.random_range(0..3) {
            0 => Machine::Node(self.any_node()),
            1 => Machine::Gateway(self.rng.random_range(0..shape.gateways)),
            _ => Machine::Controller(self.rng.random_range(0..shape.controllers)),
        }
    }
}
