//! The event loop. Each turn runs the tasks that are ready, may pause, and then polls sockets, other threads' wake-ups
//! and alarms.

use std::cell::{Cell, RefCell};
use std::io;
use std::num::NonZero;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use weir_host::Instant;

use crate::admission::Admission;
use crate::affinity::Affinity;
use crate::clock::{self, Clock};
use crate::coalescing::Coalescer;
use crate::mailbox::Mailbox;
use crate::poller::Poller;
use crate::polling::{self, Polling};
use crate::preemption::Preemption;
use crate::relief::{self, Relief};
use crate::tasks::Tasks;
use crate::{spare_blocks, wake};

/// Tasks that keep each other ready are interrupted after this long, so that the sockets are polled.
const LONGEST_TURN: Duration = Duration::from_micros(500);
const BETWEEN_REVIEWS: Duration = Duration::from_secs(1);
const POLLS_PER_CLOCK_READING: u32 = 16;
/// By default Linux lets a sleep run 50 µs over, which is much of a pause.
const TIMER_SLACK_NANOS: u64 = 1000;

/// Until this [`Instant`], all loops of the process pause as those with many streams do.
static CROWDED_UNTIL: AtomicU64 = AtomicU64::new(0);

thread_local!(static CURRENT: RefCell<Weak<EventLoop>> = const { RefCell::new(Weak::new()) });

pub struct EventLoop {
    tasks: Tasks,
    mailbox: Mailbox,
    pub poller: Rc<Poller>,
    pub clock: Clock,
    pub coalescer: RefCell<Coalescer>,
    pub admission: RefCell<Admission>,
    is_a_node: Cell<bool>,
    preemption: Preemption,
    polling: RefCell<Polling>,
    /// An answer is expected by then, so the loop polls for it and does not sleep.
    pub awake_until: Cell<Instant>,
    /// The total time that all turns have taken, by the wall clock.
    pub working_time: Cell<Duration>,
    /// How often a task has been taken up.
    pub step: Cell<u64>,
}

/// Lets the calling thread's loop give up [preemption](crate::preemption) while it serves many streams, and
/// [poll](crate::polling) for a lone client. A gateway does neither, since it shares its machine with guests.
pub fn tune_for_a_node() -> io::Result<()> {
    EventLoop::current().map(|events| events.is_a_node.set(true))
}

impl EventLoop {
    /// Creates a loop, and makes it the loop of the calling thread.
    pub fn new() -> io::Result<Rc<Self>> {
        let (mailbox, clock) = (Mailbox::new()?, Clock::new()?);
        let poller = Rc::new(Poller::new([mailbox.doorbell(), clock.doorbell()])?);
        let (tasks, coalescer, admission, preemption, awake_until, working_time) = Default::default();
        rustix::thread::set_current_timer_slack(NonZero::new(TIMER_SLACK_NANOS))?;
        wake::adopt(mailbox.owner);
        let events = Rc::new(Self {
            tasks,
            mailbox,
            poller,
            clock,
            coalescer,
            admission,
            is_a_node: Cell::new(false),
            preemption,
            polling: RefCell::default(),
            awake_until,
            working_time,
            step: Cell::new(0),
        });
        CURRENT.set(Rc::downgrade(&events));
        Ok(events)
    }

    pub fn current() -> io::Result<Rc<Self>> {
        CURRENT.with_borrow(Weak::upgrade).ok_or_else(|| io::Error::other("this thread has no event loop"))
    }

    pub fn spawn(&self, task: LocalBoxFuture<'static, ()>) {
        wake::make_ready(self.tasks.add(task));
    }

    /// Runs the loop until `main` has ended, and then ends all other tasks.
    pub fn run<T>(&self, main: impl Future<Output = T>) -> T {
        let outcome = self.turn_until(main);
        self.tasks.clear();
        spare_blocks::release();
        relief::relieve(false);
        outcome
    }

    fn turn_until<T>(&self, main: impl Future<Output = T>) -> T {
        let (mut main, main_id) = (pin!(main), self.tasks.reserve());
        wake::make_ready(main_id);
        let (mut began, mut affinity) = (clock::now(), Affinity::default());
        let (mut reviewed_at, mut relief) = (Instant::default(), Relief::default());
        loop {
            for (task, polls) in std::iter::from_fn(wake::next_ready).zip(1..) {
                self.step.update(|step| step + 1);
                let waker = wake::waker(self.mailbox.owner, task);
                let cx = &mut Context::from_waker(&waker);
                if task != main_id {
                    self.tasks.poll(task, cx);
                } else if let Poll::Ready(outcome) = main.as_mut().poll(cx) {
                    return outcome;
                }
                if polls % POLLS_PER_CLOCK_READING == 0 && clock::now() - began > LONGEST_TURN {
                    break;
                }
            }
            if began - reviewed_at >= BETWEEN_REVIEWS {
                reviewed_at = began;
                self.review(&mut affinity, began);
            }
            began = self.find_work(began);
            relief.end_turn(began, self.working_time.get(), self.coalescer.borrow().has_many_streams());
        }
    }

    /// Adapts the thread to its load.
    fn review(&self, affinity: &mut Affinity, now: Instant) {
        let mut coalescer = self.coalescer.borrow_mut();
        if coalescer.serves_crowd_on_full_machine() {
            CROWDED_UNTIL.store((now + 2 * BETWEEN_REVIEWS).0, Ordering::Relaxed);
        }
        coalescer.follows_crowd = now.0 < CROWDED_UNTIL.load(Ordering::Relaxed);
        let has_many_streams = coalescer.has_many_streams();
        if self.is_a_node.get() {
            self.preemption.review(has_many_streams);
            self.polling.borrow_mut().review(if has_many_streams {
                None
            } else {
                polling::scheduler_times()
            });
        }
        if has_many_streams {
            affinity.review(now);
        }
        spare_blocks::renew();
    }

    /// Looks for new work after the turn that started at `began`, and returns when the next turn begins.
    fn find_work(&self, began: Instant) -> Instant {
        let now = clock::now();
        self.working_time.update(|time| time + (now - began));
        self.admission.borrow_mut().end_turn(began, now, !wake::any_ready()).for_each(Waker::wake);
        let alarm = self.clock.earliest();
        let polls = now < self.awake_until.get()
            || self.coalescer.borrow().should_poll(now, alarm)
            || relief::expects_outcome(now)
            || self.polling.borrow().should_poll(now);
        let is_idle = !wake::any_ready() && !self.poller.has_yielded_tasks() && !polls;
        let pause = self.coalescer.borrow_mut().end_turn(began, now, alarm);
        if let Some(pause) = pause.filter(|_| is_idle) {
            clock::sleep(pause);
            self.coalescer.borrow_mut().note_overrun(clock::now() - (now + pause));
        }
        let may_wait = is_idle && self.clock.prepare_to_wait() && self.mailbox.prepare_to_wait();
        let messages = self.poller.look(may_wait);
        self.coalescer.borrow_mut().note_messages(messages);
        self.mailbox.collect(wake::make_ready);
        // Alarms come last, so that after a pause an answer that has arrived is seen before its timeout.
        let now = self.clock.ring_due();
        if messages > 0 {
            self.polling.borrow_mut().note_message(now, self.poller.has_heard_the_same_peer_again());
        }
        now
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;
    use weir_host::Host;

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
