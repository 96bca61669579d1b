//! Further threads of a process, each with an event loop and state of its own.
//!
//! Threads do not share their state. One thread sends another a closure, which runs there with that thread's state.

use std::io;
use std::pin::pin;
use std::rc::Rc;

use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use futures::future::{Either, select};

use crate::{Host, ThreadMain};

type Job<T> = Box<dyn FnOnce(&Host, &Rc<T>) + Send>;

/// A handle to a `T` that lives on another thread. Jobs start there in the order in which they were sent.
///
/// The queue of jobs has no bound of its own: each sender bounds what it has outstanding.
pub struct Remote<T>(mpsc::UnboundedSender<Job<T>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the thread has ended")]
pub struct ThreadEnded;

impl Host {
    /// Starts a thread that holds what `make` returns. The thread ends when every handle to it has been dropped, or
    /// one has been told to [stop](Remote::stop) it.
    pub fn start_thread<T: 'static>(
        &self,
        name: &str,
        make: impl FnOnce(&Host) -> Rc<T> + Send + 'static,
    ) -> io::Result<Remote<T>> {
        let (jobs, queue) = mpsc::unbounded();
        let cluster_name = self.cluster_name().map(String::from);
        let main: ThreadMain = Box::new(move |host| {
            let host = host.in_cluster(cluster_name);
            Box::pin(run_jobs(make(&host), host, queue))
        });
        self.spawn_thread(name, main)?;
        Ok(Remote(jobs))
    }

    /// Returns a handle through which other threads can reach `state`, which stays on this one.
    pub fn share<T: 'static>(&self, state: Rc<T>) -> Remote<T> {
        let (jobs, queue) = mpsc::unbounded();
        self.spawn(run_jobs(state, self.clone(), queue));
        Remote(jobs)
    }
}

async fn run_jobs<T>(state: Rc<T>, host: Host, mut queue: mpsc::UnboundedReceiver<Job<T>>) {
    while let Some(job) = queue.next().await {
        job(&host, &state);
    }
}

impl<T: 'static> Remote<T> {
    /// Runs `job` on the thread, unless the thread has ended. The job must not block.
    pub fn send(&self, job: impl FnOnce(&Rc<T>) + Send + 'static) {
        let _ = self.0.unbounded_send(Box::new(move |_, state| job(state)));
    }

    /// Calls `job` on the thread, and runs the future that it returns there as a task. The job is sent at once, and
    /// runs to its end whether or not the result is awaited.
    pub fn call<J, F>(&self, job: J) -> impl Future<Output = Result<F::Output, ThreadEnded>> + use<T, J, F>
    where
        J: FnOnce(Rc<T>) -> F + Send + 'static,
        F: Future<Output: Send> + 'static,
    {
        let (done, result) = oneshot::channel();
        let _ = self.0.unbounded_send(Box::new(move |host, state| {
            let work = job(state.clone());
            host.spawn(async move { drop(done.send(work.await)) });
        }));
        async move { result.await.map_err(|_| ThreadEnded) }
    }

    /// Works as [`Self::call`] does, but the task is stopped if the result is no longer awaited.
    pub async fn call_scoped<F>(
        &self,
        job: impl FnOnce(Rc<T>) -> F + Send + 'static,
    ) -> Result<F::Output, ThreadEnded>
    where
        F: Future<Output: Send> + 'static,
    {
        let (_is_awaited, abandoned) = oneshot::channel::<()>();
        let result = self.call(async move |state| match select(pin!(job(state)), abandoned).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        });
        result.await?.ok_or(ThreadEnded)
    }

    /// Ends the thread and its tasks, once it has started the jobs that were sent before.
    pub fn stop(&self) {
        self.0.close_channel();
    }
}

impl<T> Clone for Remote<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}
