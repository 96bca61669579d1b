//! Everything that a role needs from its machine: clock, randomness, tasks, network and disk.
//!
//! It may touch nothing itself: it only declares what a platform must give, apart from writing [private files](private_file).
//!
//! `weir-linux` provides the real thing and `weir-world` a simulated one. A role reaches the outside, and
//! its own other threads, only through here. That is what lets a seed replay a whole cluster.

mod alarms;
mod backoff;
pub mod bucket;
mod connection_quota;
pub mod device;
mod handshake_limiter;
mod inbox;
mod instant;
pub mod net;
mod outage;
mod outbox;
pub mod private_file;
mod signal;
mod thread;
mod time;
pub mod tls;

use std::future::poll_fn;
use std::io;
use std::ops::Deref;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

pub use alarms::{AlarmId, Alarms};
pub use backoff::Backoff;
pub use connection_quota::{ConnectionPermit, ConnectionQuota, QuotaExceeded};
use futures::FutureExt;
use futures::future::{AbortHandle, LocalBoxFuture, abortable};
pub use handshake_limiter::HandshakeLimiter;
pub use inbox::Inbox;
pub use instant::Instant;
pub use outage::Outage;
pub use outbox::Outbox;
use rand::SeedableRng;
use rand::rngs::SmallRng;
pub use signal::{SharedSignal, Signal};
pub use thread::{Remote, ThreadEnded};
pub use time::{Sleep, TimedOut};
use weir_core::Identity;

/// Copying or checking more than this many bytes delays the other tasks for longer than handing the work to another
/// thread usually takes. See [`Platform::most_inline_bytes`].
pub const MAX_INLINE_BYTES: usize = 256 << 10;

/// The first task of a new thread. When it ends, so do the thread and all its other tasks.
pub type ThreadMain = Box<dyn FnOnce(Host) -> LocalBoxFuture<'static, ()> + Send>;

#[derive(Clone, Copy, Debug, Default)]
pub struct Streams {
    /// How many have made any request.
    pub active: usize,
    /// With this many equally busy ones, two requests would be as likely to be of the same stream. It is small where one
    /// stream makes most of the requests.
    pub effective: usize,
}

impl Streams {
    pub fn equally_busy(count: usize) -> Self {
        Self { active: count, effective: count }
    }
}

pub trait Platform: net::Network {
    fn now(&self) -> Instant;
    fn set_alarm(&self, at: Instant, waker: Waker) -> AlarmId;
    fn cancel_alarm(&self, alarm: AlarmId);
    fn random(&self) -> u64;
    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>);

    /// Returns this thread's last reading of the clock, which is no older than the present turn. It costs next to nothing,
    /// and is good for measuring, but never for a lease.
    fn recently(&self) -> Instant {
        self.now()
    }

    /// Starts another event loop, with a host of its own on the same clock. See [`Host::start_thread`].
    fn spawn_thread(&self, name: &str, main: ThreadMain) -> io::Result<()>;

    /// The time of day, which may be wrong or jump. It is zero on a machine whose clock has not been set.
    fn unix_time(&self) -> Duration {
        Duration::ZERO
    }

    /// How many threads of this process can run at once.
    fn cores(&self) -> usize;

    /// Whether the machine is so busy that more threads would only take cores from each other.
    fn cores_are_short(&self) -> bool {
        false
    }

    /// Whether this process could open so many more files or sockets now.
    fn has_spare_files(&self, _count: usize) -> bool {
        true
    }

    /// How far background work should slow down, from 0 to 1, so that the machine keeps cores free for threads that wake up.
    fn core_pressure(&self) -> f32 {
        0.0
    }

    /// Says that no client waits for this thread. It keeps its share of the processors, but makes way for others that wake up.
    fn work_in_background(&self) {}

    /// Says whether this thread has more work than it can do, so that it should leave all but short copies and checks to others.
    fn share_work(&self, _is_sharing: bool) {}

    /// How many bytes this thread should copy or check by itself. They are fewer while it is full and other cores are idle,
    /// and more while cores are short.
    fn most_inline_bytes(&self) -> usize {
        MAX_INLINE_BYTES
    }

    /// The processor time that this thread has used, apart from polling for work.
    fn busy_time(&self) -> Duration;

    /// How long this thread has had tasks to run. That includes any time for which its core was taken from it.
    fn working_time(&self) -> Duration {
        self.busy_time()
    }

    /// Says how many independent streams of requests the role has been serving. If they are many, the platform may
    /// delay each request a little to spend less processor time on all. That is 1.5 ms at most, and only while cores are short.
    fn note_streams(&self, _streams: Streams) {}

    /// Says that a wait has begun or ended which many requests share. See [`Host::promptly`].
    fn note_shared_wait(&self, _has_begun: bool) {}

    /// Has the calling task run, from now on, only after the others of a turn. It is for those that [pump](Outbox::pump),
    /// which then send all that the turn has queued in one system call.
    fn run_last(&self) {}

    /// Says that no client waits for the calling task. From now on it runs only after a turn's answers have been sent, in short
    /// stretches, and leaves all but small transfers and checks to other threads.
    fn run_behind(&self) {}

    /// A number that changes whenever the executor takes up a task, and never while one runs.
    fn step(&self) -> u64;

    /// Wakes a task that has more to do, but only once the messages and timers that are waiting have been seen to.
    fn yield_to_io(&self, task: &Waker) {
        task.wake_by_ref();
    }

    /// Whether this thread is behind with the work that it has, so that it should take in no more for now.
    fn is_behind(&self) -> bool {
        false
    }

    /// Wakes a task that would bring in new work, once the thread has time for it. Such tasks take turns.
    fn wake_when_caught_up(&self, task: &Waker) {
        task.wake_by_ref();
    }

    /// Does `work`, which only computes, on another thread if there is one.
    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    /// Returns whether to do some optional work now, such as a checkpoint, although it is not due yet. Only the
    /// simulator ever says yes, in order to reach rare orderings.
    fn buggify(&self) -> bool {
        false
    }

    /// Returns whether to overlook some news, so that the paths are reached which make up for that by asking a controller.
    /// Only the simulator ever says yes.
    fn overlooks_news(&self) -> bool {
        false
    }

    /// Says that an invariant was found broken, and that the damage has been contained without a panic. The
    /// simulator panics all the same, so that no bug passes unseen there.
    fn report_bug(&self, what: &str) {
        tracing::error!("a bug or faulty memory: {what}");
    }

    /// Returns TLS if this process has credentials. Such a process talks to no peer that lacks them.
    fn tls(&self) -> Option<&dyn tls::Tls> {
        None
    }
}

/// A cheap handle to the platform.
#[derive(Clone)]
pub struct Host {
    platform: Rc<dyn Platform>,
    cluster_name: Option<Rc<String>>,
    principal: Option<Rc<Identity>>,
}

/// A handle to a task. Dropping it stops the task.
#[must_use]
pub struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Host {
    pub fn new(platform: Rc<dyn Platform>) -> Self {
        Self { platform, cluster_name: None, principal: None }
    }

    /// Returns this host as a member of the cluster with that name, which calls no other cluster's controllers.
    pub fn in_cluster(self, name: Option<String>) -> Self {
        Self { cluster_name: name.map(Rc::new), ..self }
    }

    /// Returns this host as one whose calls have the rights of `principal`. Only a server of the API may ask for that.
    pub fn acting_for(self, principal: Identity) -> Self {
        Self { principal: Some(Rc::new(principal)), ..self }
    }

    pub fn principal(&self) -> Option<&Identity> {
        self.principal.as_deref()
    }

    pub fn cluster_name(&self) -> Option<&str> {
        self.cluster_name.as_deref().map(String::as_str)
    }

    /// Runs `task` to its end, or to the end of the process.
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.spawn_boxed(Box::pin(task));
    }

    pub fn spawn_scoped(&self, task: impl Future<Output = ()> + 'static) -> Task {
        let (task, handle) = abortable(task);
        self.spawn(task.map(drop));
        Task(handle)
    }

    /// Does `work`, which copies or checks `bytes`: at once if they are few, and otherwise on another thread.
    pub async fn offload_if_large<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= self.most_inline_bytes() {
            return work();
        }
        let (done, outcome) = futures::channel::oneshot::channel();
        self.offload(Box::new(move || drop(done.send(work()))));
        outcome.await.expect("the platform does all that it is given")
    }

    /// Lets the messages and timers that are waiting go first. Long background work calls it between its steps.
    pub async fn yield_now(&self) {
        self.wait_once(|task| self.yield_to_io(task)).await
    }

    /// Waits until this thread has time for new work, or until something else wakes the task.
    pub async fn caught_up(&self) {
        self.wait_once(|task| self.wake_when_caught_up(task)).await
    }

    /// Returns to the executor, however often it is polled before that. `arrange` must see to it that the task is woken.
    async fn wait_once(&self, arrange: impl Fn(&Waker)) {
        let began = self.step();
        poll_fn(|cx| {
            if self.step() != began {
                return Poll::Ready(());
            }
            arrange(cx.waker());
            Poll::Pending
        })
        .await
    }

    /// Waits for a device on behalf of many requests. Meanwhile the thread takes no long pause, which would delay them all.
    pub async fn promptly<T>(&self, wait: impl Future<Output = T>) -> T {
        self.note_shared_wait(true);
        scopeguard::defer!(self.note_shared_wait(false));
        wait.await
    }

    pub fn rng(&self) -> SmallRng {
        SmallRng::seed_from_u64(self.random())
    }
}

impl Deref for Host {
    type Target = dyn Platform;

    fn deref(&self) -> &Self::Target {
        &*self.platform
    }
}
