//! The threads that copy, check, encrypt and send for one event loop. `journal/one-busy-volume.md` has the figures.
//!
//! They are borrowed from tokio's blocking pool, which would give each job to the thread that has slept longest. Here a job
//! goes to the thread that worked last. While the loop is [being relieved](crate::relief), that thread looks for the next job for a
//! moment before it sleeps, so the loop seldom pays for a wake-up.
//!
//! Invariant: each waiting job has a thread that is looking for one. So no job waits for another to end, except in a [`Lane`].

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::Duration;

use scopeguard::ScopeGuard;

use crate::{clock, pool};

/// A thread goes back to the pool after it has slept for this long.
const KEPT_FOR: Duration = Duration::from_millis(50);
/// No more threads than this look for work that has not come yet.
const MAX_LINGERING: usize = 2;

type Job = Box<dyn FnOnce() + Send>;

thread_local!(static CREW: Arc<Crew> = Arc::default());

#[derive(Default)]
struct Crew {
    state: Mutex<State>,
    /// A hint for lingering threads, which would otherwise keep taking the lock.
    has_jobs: AtomicBool,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    /// How many threads will look at `jobs` before they sleep. One counts from the moment when it is woken.
    looking: usize,
    asleep: Vec<Thread>,
    lingers_for: Duration,
}

/// Has the calling loop's crew do `job`.
pub fn run(job: impl FnOnce() + Send + 'static) {
    CREW.with(|crew| crew.add(Box::new(job)));
}

/// Sets how long the calling loop's crew looks for more work before it sleeps.
pub fn linger_for(time: Duration) {
    CREW.with(|crew| lock(&crew.state).lingers_for = time);
}

impl Crew {
    fn add(self: &Arc<Self>, job: Job) {
        let mut state = lock(&self.state);
        state.jobs.push_back(job);
        self.has_jobs.store(true, Ordering::Relaxed);
        if state.jobs.len() <= state.looking {
            return;
        }
        state.looking += 1;
        let sleeper = state.asleep.pop();
        drop(state);
        match sleeper {
            Some(sleeper) => sleeper.unpark(),
            None => {
                // A pool that ends drops what it has not begun, and the crew lives on for its thread's next loop.
                let unstarted = scopeguard::guard(self.clone(), |crew| lock(&crew.state).looking -= 1);
                pool::run(move || ScopeGuard::into_inner(unstarted).work());
            }
        }
    }

    fn work(&self) {
        let mut next = self.wait_for_job();
        while let Some(job) = next {
            job();
            next = self.linger().or_else(|| self.wait_for_job());
        }
    }

    fn take_job(&self, state: &mut State) -> Option<Job> {
        let job = state.jobs.pop_front()?;
        state.looking -= 1;
        self.has_jobs.store(!state.jobs.is_empty(), Ordering::Relaxed);
        Some(job)
    }

    fn linger(&self) -> Option<Job> {
        let mut state = lock(&self.state);
        state.looking += 1;
        let time = if state.looking <= MAX_LINGERING { state.lingers_for } else { Duration::ZERO };
        drop(state);
        let until = clock::now() + time;
        while clock::now() < until {
            if self.has_jobs.load(Ordering::Relaxed)
                && let Some(job) = self.take_job(&mut lock(&self.state))
            {
                return Some(job);
            }
            // Whoever this thread has just sent to may have been woken on its core.
            thread::yield_now();
        }
        None
    }

    /// Returns None if the thread is no longer needed.
    fn wait_for_job(&self) -> Option<Job> {
        let mut state = lock(&self.state);
        loop {
            if let Some(job) = self.take_job(&mut state) {
                return Some(job);
            }
            state.looking -= 1;
            if pool::is_short_of_threads() {
                return None;
            }
            let me = thread::current();
            state.asleep.push(me.clone());
            drop(state);
            thread::park_timeout(KEPT_FOR);
            state = lock(&self.state);
            if let Some(unwoken) = state.asleep.iter().position(|thread| thread.id() == me.id()) {
                state.asleep.remove(unwoken);
                return None;
            }
        }
    }
}

/// Jobs that one thread of the crew does in order. The queue is None while no thread is at work on it.
#[derive(Clone, Default)]
pub struct Lane(Arc<Mutex<Option<VecDeque<Job>>>>);

impl Lane {
    pub fn is_busy(&self) -> bool {
        lock(&self.0).is_some()
    }

    /// The caller bounds how many jobs wait.
    pub fn push(&self, job: impl FnOnce() + Send + 'static) {
        let mut waiting = lock(&self.0);
        let is_first = waiting.is_none();
        waiting.get_or_insert_default().push_back(Box::new(job));
        drop(waiting);
        if is_first {
            let lane = self.clone();
            run(move || std::iter::from_fn(|| lane.next()).for_each(|job| job()));
        }
    }

    fn next(&self) -> Option<Job> {
        let mut waiting = lock(&self.0);
        waiting.take_if(|jobs| jobs.is_empty());
        waiting.as_mut()?.pop_front()
    }
}

pub fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("nothing that holds the lock panics")
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    fn is_in_use() -> bool {
        CREW.with(|crew| Arc::strong_count(crew) > 1)
    }

    fn with_and_without_lingering(scenario: impl Fn()) {
        for micros in [0, 30, 500] {
            let main = async |_| {
                linger_for(Duration::from_micros(micros));
                scenario();
            };
            crate::run(main).unwrap();
            assert!(!is_in_use(), "the threads end with their loop");
        }
    }

    #[test]
    fn no_job_waits_for_another_to_end() {
        with_and_without_lingering(|| {
            for jobs in (1..8).cycle().take(100) {
                let all_have_begun = Arc::new(Barrier::new(jobs + 1));
                for barrier in std::iter::repeat_n(all_have_begun.clone(), jobs) {
                    run(move || _ = barrier.wait());
                }
                all_have_begun.wait();
            }
        });
    }

    #[test]
    fn a_crew_whose_threads_have_left_takes_new_work() {
        with_and_without_lingering(|| {
            for _ in 0..2 {
                let (done, outcome) = mpsc::channel();
                run(move || done.send(()).unwrap());
                outcome.recv().unwrap();
                while is_in_use() {
                    clock::sleep(KEPT_FOR);
                }
            }
        });
    }

    #[test]
    fn a_thread_that_an_earlier_pool_has_never_started_is_not_waited_for() {
        let ended = tokio::runtime::Builder::new_current_thread().build().unwrap().handle().clone();
        let entered = ended.enter();
        run(|| ());
        drop(entered);
        // Another thread of the crew has done the job meanwhile.
        CREW.with(|crew| lock(&crew.state).jobs.clear());
        let main = async |_| {
            let (done, outcome) = mpsc::channel();
            run(move || done.send(()).unwrap());
            outcome.recv_timeout(Duration::from_secs(120)).unwrap();
        };
        crate::run(main).unwrap();
    }

    #[test]
    fn a_lane_does_all_its_jobs_in_order() {
        with_and_without_lingering(|| {
            let (lane, (done, order)) = (Lane::default(), mpsc::channel());
            for burst in 1..60 {
                for (nth, done) in std::iter::repeat_n(done.clone(), burst).enumerate() {
                    lane.push(move || done.send(nth).unwrap());
                }
                assert!(order.iter().take(burst).eq(0..burst));
            }
        });
    }
}
