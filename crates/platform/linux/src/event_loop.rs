//! The event loop. Each turn runs the tasks that are ready, then those that send, and then a little background work. It [rests](crate::pacing),
//! and then polls sockets, other threads' wake-ups and alarms.

use std::cell::{Cell, RefCell};
use std::io;
use std::num::NonZero;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use weir_host::{Instant, Streams};

use crate::admission::Admission;
use crate::affinity::Affinity;
use crate::clock::{self, Clock};
use crate::load::{self, Load};
use crate::mailbox::Mailbox;
use crate::pacing::{BETWEEN_DECISIONS, Pacer, Rest};
use crate::poller::Poller;
use crate::tasks::{TaskId, Tasks};
use crate::wake::Stage;
use crate::{relief, spare_blocks, wake};

/// Tasks that keep each other ready are interrupted after this long, or after the period of the turns, so that the sockets are polled.
const LONGEST_TURN: Duration = Duration::from_micros(500);
/// Background work begins no step after it has had this much of a turn. So it gets a share of a thread that is overloaded, too.
const LONGEST_BEHIND: Duration = Duration::from_micros(250);
const BETWEEN_REVIEWS: Duration = Duration::from_secs(1);
const POLLS_PER_CLOCK_READING: u32 = 16;
/// By default Linux lets a sleep run 50 µs over, which is much of a pause.
const TIMER_SLACK_NANOS: u64 = 1000;

/// How many streams all the loops of the process serve.
static STREAMS: AtomicUsize = AtomicUsize::new(0);

thread_local!(static CURRENT: RefCell<Weak<EventLoop>> = const { RefCell::new(Weak::new()) });

pub struct EventLoop {
    tasks: Tasks,
    mailbox: Mailbox,
    pub poller: Rc<Poller>,
    pub clock: Clock,
    pub pacer: RefCell<Pacer>,
    pub admission: RefCell<Admission>,
    /// The total time that all turns have taken, by the wall clock.
    pub working_time: Cell<Duration>,
    /// How long the loop has polled since [`Self::busy_time`] was last asked, and the thread's whole and busy time then.
    polling_time: Cell<Duration>,
    processor_times: Cell<(Duration, Duration)>,
    running: Cell<Option<TaskId>>,
    /// How often a task has been taken up.
    pub step: Cell<u64>,
}

/// What a loop remembers between its reviews.
#[derive(Default)]
struct Reviews {
    reviewed_at: Instant,
    decided_at: Instant,
    /// The loop's total at the last decision.
    working_time: Duration,
    affinity: Affinity,
}

impl EventLoop {
    /// Creates a loop, and makes it the loop of the calling thread.
    pub fn new() -> io::Result<Rc<Self>> {
        let (mailbox, clock) = (Mailbox::new()?, Clock::new()?);
        let poller = Rc::new(Poller::new([mailbox.doorbell(), clock.doorbell()])?);
        let (tasks, pacer, admission, working_time, polling_time, processor_times, running, step) =
            Default::default();
        rustix::thread::set_current_timer_slack(NonZero::new(TIMER_SLACK_NANOS))?;
        wake::adopt(mailbox.owner);
        let events = Rc::new(Self {
            tasks,
            mailbox,
            poller,
            clock,
            pacer,
            admission,
            working_time,
            polling_time,
            processor_times,
            running,
            step,
        });
        CURRENT.set(Rc::downgrade(&events));
        Ok(events)
    }

    pub fn current() -> io::Result<Rc<Self>> {
        CURRENT.with_borrow(Weak::upgrade).ok_or_else(|| io::Error::other("this thread has no event loop"))
    }

    pub fn spawn(&self, task: LocalBoxFuture<'static, ()>) {
        let task = self.tasks.add(task);
        wake::set_stage(task, Stage::Work);
        wake::make_ready(task);
    }

    pub fn note_streams(&self, streams: Streams) {
        let before = std::mem::replace(&mut self.pacer.borrow_mut().streams, streams);
        if streams.active != before.active {
            STREAMS.fetch_add(streams.active.wrapping_sub(before.active), Ordering::Relaxed);
        }
    }

    /// Moves the calling task to another part of the turns.
    pub fn run_in(&self, stage: Stage) {
        self.running.get().into_iter().for_each(|task| wake::set_stage(task, stage));
    }

    /// Runs the loop until `main` has ended, and then ends all other tasks.
    pub fn run<T>(&self, main: impl Future<Output = T>) -> T {
        let outcome = self.turn_until(main);
        self.tasks.clear();
        self.note_streams(Streams::default());
        spare_blocks::release();
        relief::relieve(false);
        outcome
    }

    fn turn_until<T>(&self, main: impl Future<Output = T>) -> T {
        let (mut main, main_id) = (pin!(main), self.tasks.reserve());
        wake::make_ready(main_id);
        let (mut began, mut reviews) = (clock::now(), Reviews::default());
        let mut run = |task| {
            self.step.update(|step| step + 1);
            self.running.set(Some(task));
            let waker = wake::waker(self.mailbox.owner, task);
            let cx = &mut Context::from_waker(&waker);
            if task == main_id {
                return main.as_mut().poll(cx);
            }
            self.tasks.prefetch(wake::upcoming());
            self.tasks.poll(task, cx);
            Poll::Pending
        };
        loop {
            let until = began + LONGEST_TURN.max(self.pacer.borrow().period());
            for task in turn(until).chain(work_behind()) {
                if let Poll::Ready(outcome) = run(task) {
                    return outcome;
                }
            }
            if began - reviews.decided_at >= BETWEEN_DECISIONS {
                self.review(&mut reviews, began);
            }
            began = self.find_work(began);
        }
    }

    /// Adapts the thread to the load.
    fn review(&self, reviews: &mut Reviews, now: Instant) {
        let mut pacer = self.pacer.borrow_mut();
        let elapsed = now - std::mem::replace(&mut reviews.decided_at, now);
        let worked =
            self.working_time.get() - std::mem::replace(&mut reviews.working_time, self.working_time.get());
        if now - reviews.reviewed_at >= BETWEEN_REVIEWS {
            reviews.reviewed_at = now;
            if pacer.has_crowd() {
                reviews.affinity.review(now);
            }
            spare_blocks::renew();
        }
        let load = if pacer.is_quiet(elapsed) { Load::UNKNOWN } else { Load::recent(now) };
        pacer.own_cores = load::own_cores();
        let all_streams = STREAMS.load(Ordering::Relaxed);
        pacer.decide(elapsed, load, all_streams);
        relief::review(worked.div_duration_f32(elapsed), pacer.has_crowd(), all_streams, load);
    }

    /// Looks for new work after the turn that started at `began`, and returns when the next turn begins.
    fn find_work(&self, began: Instant) -> Instant {
        let now = clock::now();
        self.working_time.update(|time| time + (now - began));
        self.admission
            .borrow_mut()
            .end_turn(began, now, !wake::any_ready_for_clients())
            .for_each(Waker::wake);
        let is_idle = !wake::any_ready() && !self.poller.has_yielded_tasks();
        let rest = is_idle.then(|| self.rest(began, now));
        if let Some(Rest::Pause(pause)) = rest {
            clock::sleep(pause);
        }
        let mut woken_at = self
            .look(rest == Some(Rest::Wait) && self.clock.prepare_to_wait() && self.mailbox.prepare_to_wait());
        if rest == Some(Rest::Poll) {
            while !wake::any_ready() && self.rest(began, woken_at) == Rest::Poll {
                // Whoever this thread has just sent to may have been woken on its core.
                std::thread::yield_now();
                woken_at = self.look(false);
            }
            self.polling_time.update(|time| time + (woken_at - now));
        }
        woken_at
    }

    fn rest(&self, began: Instant, now: Instant) -> Rest {
        self.pacer.borrow().rest(began, now, self.clock.earliest())
    }

    /// Wakes the tasks that have something to do, and returns the time.
    fn look(&self, may_wait: bool) -> Instant {
        let messages = self.poller.look(may_wait);
        self.mailbox.collect(wake::make_ready);
        // Alarms come last, so that after a pause an answer that has arrived is seen before its timeout.
        let now = self.clock.ring_due();
        self.pacer.borrow_mut().note_messages(messages, now);
        now
    }

    /// Returns the thread's processor time, without what it has spent on polling.
    pub fn busy_time(&self) -> Duration {
        let all = clock::thread_time();
        let (all_before, busy_before) = self.processor_times.get();
        // Polling is timed by the wall clock, so it may exceed the processor time that it took.
        let busy = busy_before + (all - all_before).saturating_sub(self.polling_time.take());
        self.processor_times.set((all, busy));
        busy
    }
}

/// Yields the tasks of one turn, which goes on until none is ready or its time is up. Even then, what has been queued is sent.
fn turn(until: Instant) -> impl Iterator<Item = TaskId> {
    let (mut polls, mut is_over, mut last_tasks) = (0, false, 0);
    std::iter::from_fn(move || {
        if last_tasks == 0 {
            if is_over {
                return None;
            }
            polls += 1;
            is_over = polls % POLLS_PER_CLOCK_READING == 0 && clock::now() > until;
            if !is_over && let Some(task) = wake::next_ready(Stage::Work) {
                return Some(task);
            }
            last_tasks = wake::count_ready(Stage::Last);
        }
        last_tasks = last_tasks.checked_sub(1)?;
        wake::next_ready(Stage::Last)
    })
}

/// Yields the background tasks that end a turn.
fn work_behind() -> impl Iterator<Item = TaskId> {
    let mut began = None;
    std::iter::from_fn(move || {
        let may_go_on = wake::count_ready(Stage::Behind) > 0 && {
            let now = clock::now();
            now - *began.get_or_insert(now) < LONGEST_BEHIND
        };
        relief::note_work_behind(may_go_on);
        may_go_on.then(|| wake::next_ready(Stage::Behind))?
    })
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;
    use weir_host::{Host, MAX_INLINE_BYTES, Signal};

    use super::*;

    #[test]
    fn no_wake_up_from_another_thread_is_lost() {
        let (errands, queue) = std::sync::mpsc::channel::<oneshot::Sender<()>>();
        std::thread::spawn(move || queue.iter().try_for_each(|done| done.send(())));
        let scenario = async |_| {
            for _ in 0..20_000 {
                let (done, answer) = oneshot::channel();
                errands.send(done).unwrap();
                answer.await.unwrap();
            }
        };
        crate::run(scenario).unwrap();
    }

    #[test]
    fn a_task_that_is_always_ready_does_not_keep_alarms_from_ringing() {
        let scenario = async |host: Host| {
            host.spawn(std::future::poll_fn(|cx| {
                cx.waker().wake_by_ref();
                Poll::Pending
            }));
            let due = host.now() + Duration::from_millis(3);
            host.sleep_until(due).await;
            assert!(host.now() >= due);
        };
        crate::run(scenario).unwrap();
    }

    #[test]
    fn a_task_that_runs_last_waits_for_a_chain_of_others_but_not_for_one_that_never_ends() {
        let scenario = async |host: Host| {
            let (steps, (woken, wake_up)) = (Rc::new(Cell::new(0)), oneshot::channel());
            let (seen, outcome) = oneshot::channel();
            let (last, counted) = (host.clone(), steps.clone());
            host.spawn(async move {
                last.run_last();
                wake_up.await.unwrap();
                seen.send(counted.get()).unwrap();
            });
            host.yield_now().await;
            woken.send(()).unwrap();
            host.spawn(std::future::poll_fn(move |cx| {
                steps.update(|steps| steps + 1);
                cx.waker().wake_by_ref();
                Poll::Pending
            }));
            assert!(outcome.await.unwrap() > 5);
        };
        crate::run(scenario).unwrap();
    }

    #[test]
    fn background_work_follows_the_sends_keeps_little_to_itself_and_neither_starves_nor_is_starved() {
        let scenario = async |host: Host| {
            let (order, signal) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Signal::default()));
            for stage in [Stage::Behind, Stage::Last, Stage::Work] {
                let (host, order, signal) = (host.clone(), order.clone(), signal.clone());
                host.clone().spawn(async move {
                    EventLoop::current().unwrap().run_in(stage);
                    signal.until(|| !order.borrow().is_empty()).await;
                    order.borrow_mut().push((stage as u8, host.most_inline_bytes() < MAX_INLINE_BYTES));
                    std::future::poll_fn(|cx| {
                        cx.waker().wake_by_ref();
                        Poll::<()>::Pending
                    })
                    .await
                });
            }
            host.yield_now().await;
            order.borrow_mut().push((0, false));
            signal.raise();
            while order.borrow().len() < 4 {
                host.yield_now().await;
            }
            assert_eq!(order.borrow()[1..], [(0, false), (1, false), (2, true)]);
            assert_eq!(host.most_inline_bytes(), MAX_INLINE_BYTES);
        };
        crate::run(scenario).unwrap();
    }

    #[test]
    fn tasks_end_with_their_loop_and_their_wakers_may_outlive_it() {
        let held = Rc::new(());
        let scenario = async |host: Host| {
            let held = held.clone();
            host.spawn(async move {
                std::future::pending::<()>().await;
                drop(held)
            });
            std::future::poll_fn(|cx| Poll::Ready(cx.waker().clone())).await
        };
        let stale = crate::run(scenario).unwrap();
        assert_eq!(Rc::strong_count(&held), 1);
        stale.wake_by_ref();
        crate::run(async |_| stale.wake()).unwrap();
    }
}
