//! The executor, the true time and the source of randomness.
//!
//! Tasks of one thread run in the order in which they became ready, as they do on a real host. Which thread
//! runs next is random. Time moves only when no task is ready, straight to the next alarm or event.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::hash::{Hash, Hasher};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::{FxHashMap, FxHasher};
use weir_host::{Alarms, Instant};

use crate::{Conditions, Latency};

/// After this many polls in a row a little time passes, so that a task that keeps yielding starves no timer.
const POLLS_PER_TICK: u32 = 10_000;
const TICK: Duration = Duration::from_millis(1);

type TaskId = u64;
type Event = Box<dyn FnOnce()>;
type PollWatcher = Box<dyn Fn(&str)>;

pub struct Kernel {
    pub conditions: RefCell<Conditions>,
    pub alarms: RefCell<Alarms>,
    /// The bugs that have been reported, if a test has said that it expects some.
    pub expected_bugs: RefCell<Option<Vec<String>>>,
    pub poll_watcher: RefCell<Option<PollWatcher>>,
    now: Cell<Instant>,
    rng: RefCell<SmallRng>,
    digest: RefCell<FxHasher>,
    serial: Cell<u64>,
    events: RefCell<BTreeMap<(Instant, u64), Event>>,
    tasks: RefCell<FxHashMap<TaskId, Task>>,
    woken: Arc<Mutex<Vec<TaskId>>>,
    /// Every group that is running and has a task ready, once.
    runnable: RefCell<Vec<Rc<Group>>>,
    polling: RefCell<Option<Rc<Group>>>,
    /// How often a task has been taken up.
    pub step: Cell<u64>,
    ended: Cell<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunState {
    Running,
    Paused,
    Crashed,
    LostPower,
}

/// The tasks of one thread. The group of a process's first thread also stands for the process.
pub struct Group {
    pub name: Rc<str>,
    pub run_state: Cell<RunState>,
    pub busy_time: Cell<Duration>,
    pub behind_until: Cell<Instant>,
    ready: RefCell<VecDeque<TaskId>>,
    is_listed: Cell<bool>,
    /// How many stalls it is in.
    stalls: Cell<u32>,
}

impl Group {
    pub fn new(name: &str) -> Self {
        Self {
            name: name.into(),
            run_state: Cell::new(RunState::Running),
            busy_time: Cell::default(),
            behind_until: Cell::default(),
            ready: RefCell::default(),
            is_listed: Cell::new(false),
            stalls: Cell::new(0),
        }
    }

    pub fn is_alive(&self) -> bool {
        matches!(self.run_state.get(), RunState::Running | RunState::Paused)
    }
}

struct Task {
    group: Rc<Group>,
    task_waker: Arc<TaskWaker>,
    /// This is None while the task is being polled.
    future: Option<(LocalBoxFuture<'static, ()>, Waker)>,
}

struct TaskWaker {
    task: TaskId,
    is_woken: AtomicBool,
    woken: Arc<Mutex<Vec<TaskId>>>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        // A world has one real thread, and a swap would cost several times as much.
        if !self.is_woken.load(Relaxed) {
            self.is_woken.store(true, Relaxed);
            self.woken.lock().expect("nothing panics under this lock").push(self.task);
        }
    }
}

impl Kernel {
    pub fn new(seed: u64) -> Self {
        Self {
            conditions: RefCell::default(),
            alarms: RefCell::default(),
            expected_bugs: RefCell::default(),
            poll_watcher: RefCell::default(),
            now: Cell::default(),
            rng: RefCell::new(SmallRng::seed_from_u64(seed)),
            digest: RefCell::default(),
            serial: Cell::default(),
            events: RefCell::default(),
            tasks: RefCell::default(),
            woken: Arc::default(),
            runnable: RefCell::default(),
            polling: RefCell::default(),
            step: Cell::new(0),
            ended: Cell::default(),
        }
    }

    pub fn now(&self) -> Instant {
        self.now.get()
    }

    pub fn pick<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.rng.borrow_mut().random_range(range)
    }

    pub fn chance(&self, rate: f64) -> bool {
        rate > 0.0 && self.rng.borrow_mut().random_bool(rate)
    }

    pub fn delay(&self, latency: Latency) -> Duration {
        let spike = if self.chance(latency.spike_rate) { latency.spike } else { Duration::ZERO };
        Duration::from_nanos(
            self.pick(latency.least.as_nanos() as u64..=(latency.most + spike).as_nanos() as u64),
        )
    }

    pub fn record(&self, happening: impl Hash) {
        happening.hash(&mut *self.digest.borrow_mut());
    }

    pub fn digest(&self) -> u64 {
        self.digest.borrow().finish()
    }

    pub fn polling(&self) -> Option<Rc<str>> {
        self.polling.borrow().as_ref().map(|group| group.name.clone())
    }

    pub fn schedule(&self, at: Instant, event: impl FnOnce() + 'static) {
        if !self.ended.get() {
            self.events.borrow_mut().insert((at, self.next_serial()), Box::new(event));
        }
    }

    pub fn spawn(&self, group: &Rc<Group>, future: LocalBoxFuture<'static, ()>) {
        if group.is_alive() && !self.ended.get() {
            let task_waker = self.task_waker();
            task_waker.wake_by_ref();
            let future = Some((future, Waker::from(task_waker.clone())));
            self.tasks
                .borrow_mut()
                .insert(task_waker.task, Task { group: group.clone(), task_waker, future });
        }
    }

    pub fn set_run_state(&self, group: &Rc<Group>, run_state: RunState) {
        group.run_state.set(run_state);
        self.runnable.borrow_mut().retain(|listed| !Rc::ptr_eq(listed, group));
        group.is_listed.set(false);
        self.list_if_runnable(group);
        if !group.is_alive() {
            let killed: BTreeMap<_, _> =
                self.tasks.borrow_mut().extract_if(|_, task| Rc::ptr_eq(&task.group, group)).collect();
            drop(killed);
        }
    }

    /// Runs none of the group's tasks for a while.
    pub fn stall(self: &Rc<Self>, group: &Rc<Group>, time: Duration) {
        group.stalls.update(|stalls| stalls + 1);
        self.set_run_state(group, group.run_state.get());
        let (kernel, group) = (self.clone(), group.clone());
        self.schedule(self.now() + time, move || {
            group.stalls.update(|stalls| stalls - 1);
            kernel.list_if_runnable(&group);
        });
    }

    /// Drops every task and event, since they hold references to the world and to each other.
    pub fn shut_down(&self) {
        self.ended.set(true);
        drop(self.tasks.take());
        drop(self.events.take());
    }

    /// Runs until `work` is done or `deadline` has come.
    pub fn run<T>(&self, deadline: Instant, mut work: Pin<&mut impl Future<Output = T>>) -> Option<T> {
        let task_waker = self.task_waker();
        let waker = Waker::from(task_waker.clone());
        waker.wake_by_ref();
        loop {
            let mut is_busy = true;
            for _ in 0..POLLS_PER_TICK {
                self.step.update(|step| step + 1);
                if task_waker.is_woken.load(Relaxed)
                    && task_waker.is_woken.swap(false, Relaxed)
                    && let Poll::Ready(done) = work.as_mut().poll(&mut Context::from_waker(&waker))
                {
                    return Some(done);
                }
                is_busy = self.poll_one() || task_waker.is_woken.load(Relaxed);
                if !is_busy {
                    break;
                }
            }
            let next = if is_busy { Some(self.now() + TICK) } else { self.next_due() };
            match next.filter(|&next| next <= deadline) {
                Some(next) => self.advance_to(next),
                None => {
                    self.now.set(deadline);
                    return None;
                }
            }
        }
    }

    fn next_due(&self) -> Option<Instant> {
        let event = self.events.borrow().first_key_value().map(|((at, _), _)| *at);
        event.into_iter().chain(self.alarms.borrow().earliest()).min()
    }

    fn advance_to(&self, time: Instant) {
        let now = time.max(self.now());
        self.now.set(now);
        let due_event = || {
            self.events
                .borrow_mut()
                .first_entry()
                .filter(|first| first.key().0 <= now)
                .map(|first| first.remove())
        };
        while let Some(event) = due_event() {
            event();
        }
        let due_alarm = || self.alarms.borrow_mut().pop_due(now);
        while let Some(waker) = due_alarm() {
            waker.wake();
        }
    }

    /// Returns whether any task was ready.
    fn poll_one(&self) -> bool {
        let Some((group, id)) = self.next_ready() else { return false };
        let taken = self.tasks.borrow_mut().get_mut(&id).and_then(|task| {
            task.task_waker.is_woken.store(false, Relaxed);
            task.future.take()
        });
        let Some((mut future, waker)) = taken else { return true };
        self.record((self.now(), id));
        group.busy_time.update(|time| time + self.conditions.borrow().poll_cost);
        self.polling.replace(Some(group));
        let is_done = future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
        if let (Some(group), Some(watcher)) = (self.polling.take(), &*self.poll_watcher.borrow()) {
            watcher(&group.name);
        }
        let mut tasks = self.tasks.borrow_mut();
        if is_done {
            tasks.remove(&id);
        } else if let Some(task) = tasks.get_mut(&id) {
            task.future = Some((future, waker));
        }
        true
    }

    fn next_ready(&self) -> Option<(Rc<Group>, TaskId)> {
        for id in self.woken.lock().expect("nothing panics under this lock").drain(..) {
            if let Some(task) = self.tasks.borrow().get(&id) {
                task.group.ready.borrow_mut().push_back(id);
                self.list_if_runnable(&task.group);
            }
        }
        let count = self.runnable.borrow().len();
        let chosen = (count > 0).then(|| self.pick(0..count))?;
        let group = self.runnable.borrow_mut().swap_remove(chosen);
        let mut ready = group.ready.borrow_mut();
        let overtakes = ready.len() > 1 && self.chance(self.conditions.borrow().overtake_rate);
        let place = if overtakes { self.pick(1..ready.len()) } else { 0 };
        let id = ready.remove(place).expect("a listed group has a task ready");
        drop(ready);
        group.is_listed.set(false);
        self.list_if_runnable(&group);
        Some((group, id))
    }

    fn list_if_runnable(&self, group: &Rc<Group>) {
        if group.run_state.get() == RunState::Running
            && group.stalls.get() == 0
            && !group.ready.borrow().is_empty()
            && !group.is_listed.replace(true)
        {
            self.runnable.borrow_mut().push(group.clone());
        }
    }

    fn task_waker(&self) -> Arc<TaskWaker> {
        Arc::new(TaskWaker {
            task: self.next_serial(),
            is_woken: AtomicBool::new(false),
            woken: self.woken.clone(),
        })
    }

    fn next_serial(&self) -> u64 {
        self.serial.replace(self.serial.get() + 1)
    }
}
