//! One run of one process, and the ways in which it can end.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use weir_host::device::Devices;
use weir_host::net::{Listener, Network, Stream};
use weir_host::{AlarmId, Host, Instant, Platform, ThreadMain};

use crate::kernel::{Group, Kernel, RunState};
use crate::net::Net;
use crate::{Clock, Drives};

/// A handle to a process. The process runs on when it is dropped. To restart one, start another of its name.
#[derive(Clone)]
pub struct Process(Rc<Simulated>);

struct Simulated {
    kernel: Rc<Kernel>,
    net: Rc<Net>,
    group: Rc<Group>,
    site: Rc<str>,
    clock: Clock,
    drives: RefCell<Vec<Drives>>,
    /// The process's threads other than the first.
    threads: RefCell<Vec<Rc<Group>>>,
}

/// The host of one of a process's threads.
struct Thread {
    process: Rc<Simulated>,
    group: Rc<Group>,
}

/// Returns the name of a machine or an address among those of all sites.
pub(crate) fn full_name(site: &str, name: &str) -> String {
    if name.contains('/') { name.trim_start_matches('/').into() } else { [site, name].concat() }
}

impl Process {
    pub(crate) fn start(
        kernel: &Rc<Kernel>,
        net: &Rc<Net>,
        site: &Rc<str>,
        name: &str,
        clock: Clock,
    ) -> Self {
        let group = Rc::new(Group::new(&[site, name].concat()));
        net.power_on(&group.name);
        Self(Rc::new(Simulated {
            kernel: kernel.clone(),
            net: net.clone(),
            group,
            site: site.clone(),
            clock,
            drives: RefCell::default(),
            threads: RefCell::default(),
        }))
    }

    pub fn name(&self) -> &str {
        &self.0.group.name[self.0.site.len()..]
    }

    pub fn host(&self) -> Host {
        Host::new(Rc::new(Thread { process: self.0.clone(), group: self.0.group.clone() }))
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.0.kernel.spawn(&self.0.group, Box::pin(task));
    }

    /// Lets this process open the drives, which then lose power when it does.
    pub fn attach(&self, drives: &Drives) -> Rc<dyn Devices> {
        self.0.drives.borrow_mut().push(drives.clone());
        drives.attached_to(self.0.group.clone())
    }

    pub fn is_alive(&self) -> bool {
        self.0.group.is_alive()
    }

    pub fn has_lost_power(&self) -> bool {
        self.0.group.run_state.get() == RunState::LostPower
    }

    /// Pauses the process as `SIGSTOP` does: its clock runs on, and its sockets accept and buffer.
    pub fn pause(&self) {
        self.become_if_alive(RunState::Paused);
    }

    pub fn resume(&self) {
        self.become_if_alive(RunState::Running);
    }

    /// Returns how many threads it has, the first included.
    pub fn threads(&self) -> usize {
        1 + self.0.threads.borrow().len()
    }

    /// Keeps one of its threads, chosen at random, off the processor for a while. The others run on.
    pub fn stall_a_thread(&self, time: Duration) {
        let (process, kernel) = (self.0.clone(), &self.0.kernel);
        let chosen = kernel.pick(0..self.threads());
        let thread = process.threads.borrow().get(chosen).unwrap_or(&process.group).clone();
        kernel.stall(&thread, time);
    }

    /// Ends the process as `SIGKILL` does: peers hear of it, and unsynced writes stay in the drives' caches.
    pub fn crash(&self) {
        self.become_if_alive(RunState::Crashed);
    }

    /// Cuts the machine's power. Peers hear nothing until the machine starts again. Unsynced writes are lost, kept or
    /// torn, even if the process had crashed already.
    pub fn lose_power(&self) {
        self.0.net.power_off(&self.0.group.name);
        self.become_if_alive(RunState::LostPower);
        self.0.drives.borrow().iter().for_each(Drives::lose_power);
    }

    fn become_if_alive(&self, run_state: RunState) {
        if self.is_alive() {
            tracing::info!("{} is now {run_state:?}", self.0.group.name);
            self.0.kernel.set_run_state(&self.0.group, run_state);
            let threads = self.0.threads.borrow().clone();
            threads.iter().for_each(|thread| self.0.kernel.set_run_state(thread, run_state));
            if !self.is_alive() {
                self.0.threads.take();
                self.0.net.close_all_of(&self.0.group);
            }
        }
    }
}

impl Platform for Thread {
    fn now(&self) -> Instant {
        self.process.clock.reading_at(self.process.kernel.now())
    }

    fn set_alarm(&self, at: Instant, waker: Waker) -> AlarmId {
        self.process.kernel.alarms.borrow_mut().set(self.process.clock.true_time_of(at), waker)
    }

    fn cancel_alarm(&self, alarm: AlarmId) {
        self.process.kernel.alarms.borrow_mut().cancel(alarm);
    }

    fn random(&self) -> u64 {
        self.process.kernel.pick(0..=u64::MAX)
    }

    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>) {
        self.process.kernel.spawn(&self.group, task);
    }

    fn spawn_thread(&self, _name: &str, main: ThreadMain) -> io::Result<()> {
        let (process, group) = (self.process.clone(), Rc::new(Group::new(&self.group.name)));
        group.run_state.set(process.group.run_state.get());
        process.threads.borrow_mut().push(group.clone());
        let host = Host::new(Rc::new(Thread { process: process.clone(), group: group.clone() }));
        host.clone().spawn(async move {
            main(host).await;
            process.threads.borrow_mut().retain(|thread| !Rc::ptr_eq(thread, &group));
            process.kernel.set_run_state(&group, RunState::Crashed);
        });
        Ok(())
    }

    fn step(&self) -> u64 {
        self.process.kernel.step.get()
    }

    fn unix_time(&self) -> Duration {
        let (kernel, at_start) = (&self.process.kernel, Duration::from_secs(1_800_000_000));
        if kernel.conditions.borrow().knows_time_of_day {
            at_start + (kernel.now() - Instant(0))
        } else {
            Duration::ZERO
        }
    }

    fn cores(&self) -> usize {
        self.process.kernel.conditions.borrow().cores
    }

    fn has_spare_files(&self, count: usize) -> bool {
        count <= self.process.kernel.conditions.borrow().spare_files
    }

    fn busy_time(&self) -> Duration {
        self.group.busy_time.get()
    }

    fn is_behind(&self) -> bool {
        let (kernel, until) = (&self.process.kernel, &self.group.behind_until);
        if kernel.now() > until.get() && kernel.chance(kernel.conditions.borrow().falling_behind_rate) {
            until.set(kernel.now() + Duration::from_micros(kernel.pick(1..=10_000)));
        }
        kernel.now() < until.get()
    }

    fn wake_when_caught_up(&self, task: &Waker) {
        let (kernel, until, task) = (&self.process.kernel, self.group.behind_until.get(), task.clone());
        if kernel.now() < until { kernel.schedule(until, || task.wake()) } else { task.wake() }
    }

    /// The work takes a while, so that other tasks can overtake the one that waits for it.
    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.process.kernel.schedule(
            self.process.kernel.now() + Duration::from_micros(self.process.kernel.pick(0..=2000)),
            work,
        );
    }

    fn buggify(&self) -> bool {
        self.process.kernel.chance(self.process.kernel.conditions.borrow().buggify_rate)
    }

    fn overlooks_news(&self) -> bool {
        self.buggify() && self.process.kernel.conditions.borrow().news_is_overlooked
    }

    fn report_bug(&self, what: &str) {
        let mut expected = self.process.kernel.expected_bugs.borrow_mut();
        expected.as_mut().unwrap_or_else(|| panic!("a broken invariant: {what}")).push(what.into());
    }
}

impl Network for Thread {
    fn look_up(&self, _: &str) -> LocalBoxFuture<'static, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn connect(&self, address: &str) -> LocalBoxFuture<'static, io::Result<Rc<dyn Stream>>> {
        Box::pin(
            self.process
                .net
                .clone()
                .connect(self.process.group.clone(), full_name(&self.process.site, address)),
        )
    }

    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.process.net.listen(&self.process.group, &full_name(&self.process.site, address))
    }
}
