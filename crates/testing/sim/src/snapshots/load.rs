//! Operators who take, read, compare, clone, roll back and delete snapshots at random, and the VMs of the clones.
//! They also rename clones, delete them and bring them back, evict clients, and change policies. In some seeds they place
//! holds and set schedules.
//!
//! Whoever uses a listed volume or snapshot holds its entry, and only an entry that nobody holds is deleted. The
//! races with a deletion are staged on purpose, since the loser of those may be refused.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, select};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_commands::holds::HoldAction;
use weir_commands::schedules::Plan;
use weir_core::{Policy, Stripe};
use weir_host::{Signal, Task};
use weir_wire::AdminError;

use super::Snapshot;
use super::admin::Admin;
use crate::guest::{Workload, WorkloadProfile};
use crate::random_choices::RandomChoices;
use crate::{Cluster, Volume};

/// This limit keeps a seed cheap.
const MAX_CLONES: usize = 4;
const BETWEEN_BURSTS: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Snapshot,
    SnapshotSeveral,
    Read,
    Compare,
    Clone,
    CloneDuringDeletion,
    Flatten,
    RollBack,
    DeleteSnapshot,
    DeleteClone,
    RenameClone,
    UndeleteClone,
    Evict,
    ChangePolicy,
    Hold,
    Schedule,
}

/// How often each thing was done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SnapshotTally {
    pub snapshots: u32,
    pub taken_together: u32,
    pub comparisons: u32,
    pub clones: u32,
    pub flattens: u32,
    pub rollbacks: u32,
    pub deletions: u32,
    pub renames: u32,
    pub undeletions: u32,
    pub policy_changes: u32,
    pub holds: u32,
    /// These were taken by a schedule, and read.
    pub scheduled: u32,
    pub refusals: u32,
}

pub struct SnapshotLoad {
    pub(super) shared: Rc<Shared>,
    _operators: Vec<Task>,
}

pub(super) struct Shared {
    pub admin: Admin,
    pub heads: RefCell<Vec<Rc<Head>>>,
    pub snapshots: RefCell<Vec<Rc<Listed>>>,
    actions: Vec<Action>,
    max_snapshots: usize,
    rest: Duration,
    names_used: Cell<u32>,
    tally: RefCell<SnapshotTally>,
    bursts_asked: Cell<u64>,
    is_stopping: Cell<bool>,
    operators_at_work: Cell<usize>,
    changed: Signal,
}

pub(super) struct Head {
    pub volume: Rc<Volume>,
    /// The name of the volume that it descends from, which is its own unless it is a clone.
    pub family: String,
    /// This is set only for a clone, whose workload is run from here.
    workload: RefCell<Option<Workload>>,
    is_being_rolled_back: Cell<bool>,
}

pub(super) struct Listed {
    pub snapshot: Rc<Snapshot>,
    head: Rc<Head>,
}

/// Keeps the clones and snapshots that were there when it was made from being deleted.
pub struct Held {
    heads: Vec<Rc<Head>>,
    snapshots: Vec<Rc<Listed>>,
}

impl Held {
    pub fn clones(&self) -> impl Iterator<Item = Rc<Volume>> {
        self.heads.iter().filter(|head| head.is_clone()).map(|head| head.volume.clone())
    }

    pub fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.snapshots.iter().map(|listed| &*listed.snapshot)
    }
}

impl Head {
    fn new(volume: Rc<Volume>, family: String, workload: Option<Workload>) -> Rc<Self> {
        Rc::new(Self { volume, family, workload: workload.into(), is_being_rolled_back: Cell::new(false) })
    }

    fn is_clone(&self) -> bool {
        self.family != self.volume.name
    }
}

impl SnapshotLoad {
    /// Each seed leaves out some of the actions.
    pub fn start(
        cluster: &Cluster,
        volumes: &[Rc<Volume>],
        has_holds_and_schedules: bool,
        rng: &mut SmallRng,
    ) -> Self {
        use Action::*;
        let optional = [
            SnapshotSeveral,
            Read,
            Compare,
            Clone,
            CloneDuringDeletion,
            Flatten,
            RollBack,
            DeleteClone,
            RenameClone,
            Evict,
            ChangePolicy,
        ];
        let optional =
            optional.into_iter().chain((!cluster.shape.keep_deleted.is_zero()).then_some(UndeleteClone));
        let share = rng.one_of([0.4, 0.7, 1.0]);
        let chosen = optional.filter(|_| rng.random_bool(share));
        let chosen = chosen.chain([Hold, Schedule].into_iter().filter(|_| has_holds_and_schedules));
        let actions = chosen.chain([Snapshot, Snapshot, DeleteSnapshot]).collect();
        let (operators, max_snapshots) = (rng.one_of([1, 2, 3]), rng.one_of([2, 5, 10]));
        let rest = Duration::from_millis(rng.one_of([1000, 4000, 15_000]));
        tracing::info!(?actions, operators, max_snapshots, ?rest);
        let head = |volume: &Rc<Volume>| Head::new(volume.clone(), volume.name.clone(), None);
        let shared = Rc::new(Shared {
            admin: Admin::of(cluster),
            heads: RefCell::new(volumes.iter().map(head).collect()),
            snapshots: RefCell::default(),
            actions,
            max_snapshots,
            rest,
            names_used: Cell::new(0),
            tally: RefCell::default(),
            bursts_asked: Cell::new(0),
            is_stopping: Cell::new(false),
            operators_at_work: Cell::new(operators),
            changed: Signal::default(),
        });
        let operators = (0..operators).map(|_| shared.admin.host.spawn_scoped(shared.clone().operate()));
        Self { _operators: operators.collect(), shared }
    }

    /// Gets commands and the clones' requests under way.
    pub fn burst(&self) {
        self.shared.bursts_asked.update(|asked| asked + 1);
        self.shared.changed.raise();
        self.each_workload(Workload::burst);
    }

    pub fn each_workload(&self, tell: fn(&Workload)) {
        self.shared.heads.borrow().iter().for_each(|head| head.workload.borrow().iter().for_each(tell));
    }

    pub fn hold(&self) -> Held {
        Held { heads: self.shared.heads.borrow().clone(), snapshots: self.shared.snapshots.borrow().clone() }
    }

    pub fn tally(&self) -> SnapshotTally {
        *self.shared.tally.borrow()
    }

    /// Waits for the commands that are under way, and then stops the clones' VMs.
    pub(super) async fn stop(&self) {
        let shared = &self.shared;
        shared.is_stopping.set(true);
        shared.changed.raise();
        shared.changed.until(|| shared.operators_at_work.get() == 0).await;
        shared.heads.borrow().iter().for_each(|head| drop(head.workload.take()));
    }
}

impl Shared {
    async fn operate(self: Rc<Self>) {
        let (host, rng) = (&self.admin.host, &mut self.admin.host.rng());
        while !self.is_stopping.get() {
            let action = *self.actions.choose(rng).expect("some actions are always chosen");
            self.perform(action, rng).await;
            let asked = self.bursts_asked.get();
            let is_called = || self.bursts_asked.get() > asked || self.is_stopping.get();
            select(host.sleep(self.rest.mul_f64(rng.random())), pin!(self.changed.until(is_called))).await;
            // The fault comes up to this long after a burst, and should meet every stage of a command.
            host.sleep(rng.duration_up_to(Duration::from_millis(100))).await;
        }
        self.operators_at_work.update(|operators| operators - 1);
        self.changed.raise();
    }

    /// Returns None if there was nothing to do it to.
    async fn perform(&self, action: Action, rng: &mut SmallRng) -> Option<()> {
        let Admin { host, gateways, .. } = &self.admin;
        let has_most_snapshots = self.snapshots.borrow().len() >= self.max_snapshots;
        let clones = self.heads.borrow().iter().filter(|head| head.is_clone()).count();
        match action {
            Action::Snapshot if !has_most_snapshots => self.snapshot(1, rng).await,
            Action::SnapshotSeveral if !has_most_snapshots => {
                self.snapshot(rng.random_range(2..=3), rng).await
            }
            Action::Snapshot | Action::SnapshotSeveral | Action::DeleteSnapshot => {
                self.delete_snapshot(&self.unlist_snapshot(|_| true, rng)?.snapshot, rng).await;
            }
            Action::Read => self.read_some(&self.any_snapshot(rng)?.snapshot, rng).await,
            Action::Compare => self.compare(&*self.any_snapshot(rng)?, rng).await?,
            Action::Clone if clones < MAX_CLONES => self.clone_snapshot(&*self.any_snapshot(rng)?, rng).await,
            Action::CloneDuringDeletion if clones < MAX_CLONES => {
                let listed = self.unlist_snapshot(|_| true, rng)?;
                listed.snapshot.content(host, *gateways).await;
                let (head_start, cloner) = (rng.duration_up_to(Duration::from_millis(20)), &mut host.rng());
                let clone = async {
                    host.sleep(head_start).await;
                    self.clone_snapshot(&listed, cloner).await;
                };
                join(clone, self.delete_snapshot(&listed.snapshot, rng)).await;
            }
            Action::Clone | Action::CloneDuringDeletion | Action::DeleteClone => {
                self.delete_clone(rng).await?
            }
            Action::RenameClone | Action::UndeleteClone => self.give_new_name(action, rng).await?,
            Action::Evict => {
                let head = self.heads.borrow().choose(rng).cloned()?;
                self.admin.evict_clients(&head.volume).await;
            }
            Action::ChangePolicy => {
                let head = self.heads.borrow().choose(rng).cloned()?;
                let copies = rng.random_range(head.volume.policy.copies()..=3);
                let stripe =
                    Stripe::new(rng.one_of([2, 3, 4]), copies - 1).ok().filter(|_| rng.random_bool(0.7));
                let policy = Policy::new(copies, stripe).expect("the stripe is as strong as the copies");
                let outcome = self.admin.change_policy(&head.volume, policy).await;
                self.count(outcome, |tally| tally.policy_changes += 1)?;
            }
            Action::Flatten => {
                let head = self.heads.borrow().choose(rng).cloned()?;
                let outcome = self.admin.begin_flatten(&head.volume).await;
                self.count(outcome, |tally| tally.flattens += 1)?;
            }
            Action::Hold => self.hold_and_delete(&self.unlist_snapshot(|_| true, rng)?.snapshot, rng).await,
            Action::Schedule => self.schedule(rng).await?,
            Action::RollBack => self.roll_back(&*self.any_snapshot(rng)?, rng).await,
        }
        Some(())
    }

    fn count<T>(
        &self,
        outcome: Result<T, AdminError>,
        success: impl FnOnce(&mut SnapshotTally),
    ) -> Option<T> {
        let tally = &mut self.tally.borrow_mut();
        if outcome.is_ok() {
            success(tally)
        } else {
            tally.refusals += 1
        }
        outcome.ok()
    }

    fn new_name(&self, prefix: &str) -> String {
        format!("{prefix}{}", self.names_used.replace(self.names_used.get() + 1))
    }

    fn any_snapshot(&self, rng: &mut SmallRng) -> Option<Rc<Listed>> {
        self.snapshots.borrow().choose(rng).cloned()
    }

    fn unlist_snapshot(&self, fits: impl Fn(&Listed) -> bool, rng: &mut SmallRng) -> Option<Rc<Listed>> {
        unlist(&mut self.snapshots.borrow_mut(), fits, rng)
    }

    async fn snapshot(&self, count: usize, rng: &mut SmallRng) {
        let chosen: Vec<_> = self.heads.borrow().choose_multiple(rng, count).cloned().collect();
        let (mut heads, mut first_cell) = (Vec::new(), None);
        for head in chosen {
            let cell = self.admin.cell_of(&head.volume.name).await;
            heads.extend((*first_cell.get_or_insert(cell) == cell).then_some(head));
        }
        let volumes: Vec<_> = heads.iter().map(|head| head.volume.clone()).collect();
        let together = count > 1 && rng.random_bool(0.8);
        // A cut must meet writes, and one of several volumes must meet a write that follows another's acknowledgement.
        let bursts = rng.one_of(if together { [1, 12, 60] } else { [0, 1, 4] });
        let is_answered = Cell::new(false);
        let ask_for_burst = async {
            for _ in (0..bursts).take_while(|_| !is_answered.get()) {
                volumes.iter().for_each(|volume| volume.ask_for_burst());
                self.admin.host.sleep(BETWEEN_BURSTS).await;
            }
        };
        let name = self.new_name("s");
        let take = self.admin.snapshot(&volumes, &name, together).inspect(|_| is_answered.set(true));
        let (outcome, ()) = join(take, ask_for_burst).await;
        let taken = self.count(outcome, |tally| {
            tally.snapshots += volumes.len() as u32;
            tally.taken_together += u32::from(together && volumes.len() > 1);
        });
        // They can be found to disagree only if all are read before one is deleted.
        for snapshot in taken.iter().flatten().filter(|_| together) {
            let gateway = rng.random_range(0..self.admin.gateways);
            snapshot.read(&self.admin.host, gateway, 0..snapshot.volume.blocks.min(48)).await;
        }
        let listed = taken.into_iter().flatten().zip(heads);
        self.snapshots.borrow_mut().extend(listed.map(|(snapshot, head)| Rc::new(Listed { snapshot, head })));
    }

    /// Workloads write mostly to the first blocks, so that is where a snapshot is most likely to be wrong.
    async fn read_some(&self, snapshot: &Snapshot, rng: &mut SmallRng) {
        let (blocks, gateway) = (snapshot.volume.blocks, rng.random_range(0..self.admin.gateways));
        let first = if rng.random() { 0 } else { rng.random_range(0..blocks) };
        snapshot
            .read(&self.admin.host, gateway, first..blocks.min(first + rng.one_of([48, 300, blocks])))
            .await;
    }

    /// The base may be older or newer, or a relative's.
    async fn compare(&self, Listed { snapshot, head }: &Listed, rng: &mut SmallRng) -> Option<()> {
        let Admin { host, gateways, .. } = &self.admin;
        let is_related = |base: &&Rc<Listed>| base.head.family == head.family;
        let base = self.snapshots.borrow().iter().filter(is_related).choose(rng).cloned()?;
        let gateway = rng.random_range(0..*gateways);
        let was_answered = snapshot.compare_with(&base.snapshot, host, gateway, *gateways).await;
        self.tally.borrow_mut().comparisons += u32::from(was_answered);
        Some(())
    }

    async fn clone_snapshot(&self, Listed { snapshot, head }: &Listed, rng: &mut SmallRng) {
        let Admin { host, gateways, .. } = &self.admin;
        let names: Vec<_> = (0..rng.one_of([1, 1, 2])).map(|_| self.new_name("c")).collect();
        let outcome = self.admin.clone_snapshot(snapshot, &names, rng.random_bool(0.2)).await;
        for volume in self.count(outcome, |tally| tally.clones += names.len() as u32).into_iter().flatten() {
            let (profile, is_used) = (WorkloadProfile::random(rng), rng.random_bool(0.8));
            let workload = is_used.then(|| Workload::start(host, &volume, *gateways, profile, None));
            self.heads.borrow_mut().push(Head::new(volume, head.family.clone(), workload));
        }
    }

    async fn roll_back(&self, Listed { snapshot, head }: &Listed, rng: &mut SmallRng) {
        // Its VM would attach it again as fast as it could be detached.
        if !head.volume.needs_attachment.get() && !head.is_being_rolled_back.replace(true) {
            head.volume.set_stopped(rng.random());
            self.admin.roll_back_to(snapshot).await;
            head.is_being_rolled_back.set(false);
            self.tally.borrow_mut().rollbacks += 1;
        }
    }

    /// Most snapshots get a last reader, who is sometimes still at it.
    async fn delete_snapshot(&self, snapshot: &Snapshot, rng: &mut SmallRng) {
        let (host, force) = (&self.admin.host, rng.random());
        let head_start = rng.duration_up_to(Duration::from_secs(2));
        let delete = async {
            host.sleep(head_start).await;
            self.admin.delete_snapshot(snapshot, force).await;
        };
        if rng.random_bool(0.8) {
            join(self.read_some(snapshot, rng), delete).await;
        } else {
            delete.await;
        }
        self.tally.borrow_mut().deletions += 1;
    }

    async fn rest_up_to(&self, longest: Duration, rng: &mut SmallRng) {
        let stopping = self.changed.until(|| self.is_stopping.get());
        _ = self.admin.host.timeout(rng.duration_up_to(longest), stopping).await;
    }

    /// The hold must outlast whatever faults come meanwhile.
    async fn hold_and_delete(&self, snapshot: &Snapshot, rng: &mut SmallRng) {
        if self.admin.change_hold(snapshot, HoldAction::Place).await {
            self.rest_up_to(Duration::from_secs(20), rng).await;
            self.admin.check_is_held(snapshot).await;
            self.tally.borrow_mut().holds += 1;
        }
        self.read_some(snapshot, rng).await;
        self.admin.change_hold(snapshot, HoldAction::Release).await;
        self.admin.delete_snapshot(snapshot, true).await;
    }

    /// What the schedule leaves is read, and then deleted.
    async fn schedule(&self, rng: &mut SmallRng) -> Option<()> {
        let (head, name) = (self.heads.borrow().choose(rng).cloned()?, self.new_name("auto"));
        let plan = Plan { every_seconds: 60, keep: rng.one_of([1, 2]) };
        let meanwhile = self.rest_up_to(Duration::from_secs(150), rng);
        for snapshot in self.admin.run_schedule(&head.volume, &name, plan, meanwhile).await {
            self.read_some(&snapshot, rng).await;
            self.tally.borrow_mut().scheduled += 1;
            self.admin.delete_snapshot(&snapshot, true).await;
        }
        Some(())
    }

    /// The clone's VM runs until that is done, and is then started again under the new name.
    async fn give_new_name(&self, action: Action, rng: &mut SmallRng) -> Option<()> {
        let Admin { host, gateways, .. } = &self.admin;
        let (head, name) = (unlist(&mut self.heads.borrow_mut(), Head::is_clone, rng)?, self.new_name("c"));
        head.volume.is_leaving.set(true);
        head.volume.ask_for_burst();
        if action == Action::RenameClone {
            self.admin.rename(&head.volume, &name).await;
            self.tally.borrow_mut().renames += 1;
        } else {
            let pause = rng.duration_up_to(Duration::from_secs(20));
            self.admin.delete_and_undelete(&head.volume, &name, pause).await?;
            self.tally.borrow_mut().undeletions += 1;
        }
        head.workload.take();
        let volume = Rc::new(head.volume.renamed(&name));
        let workload = Workload::start(host, &volume, *gateways, WorkloadProfile::random(rng), None);
        self.heads.borrow_mut().push(Head::new(volume, head.family.clone(), Some(workload)));
        Some(())
    }

    /// Deletes a clone that nobody holds. If there is none, it deletes a snapshot of a clone, since those must go first.
    async fn delete_clone(&self, rng: &mut SmallRng) -> Option<()> {
        let unused = unlist(&mut self.heads.borrow_mut(), Head::is_clone, rng);
        if let Some(head) = unused {
            head.workload.take();
            self.admin.delete_volume(&head.volume).await;
        } else {
            let listed = self.unlist_snapshot(|listed| listed.head.is_clone(), rng)?;
            self.delete_snapshot(&listed.snapshot, rng).await;
        }
        Some(())
    }
}

/// Removes an entry that nobody holds.
fn unlist<T>(list: &mut Vec<Rc<T>>, fits: impl Fn(&T) -> bool, rng: &mut SmallRng) -> Option<Rc<T>> {
    let is_free = |&place: &usize| Rc::strong_count(&list[place]) == 1 && fits(&list[place]);
    let place = (0..list.len()).filter(is_free).choose(rng)?;
    Some(list.remove(place))
}
