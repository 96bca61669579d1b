//! Runs Tokio on a thread beside the event loops, for all that is seldom done: connecting, accepting, signals and the
//! etcd client. Its [pool](crate::pool) lends threads to the loops' [crews](crate::crew).

use std::io;

use tokio::sync::oneshot;

/// Within `work`, tokio's sockets, timers and `spawn` can be used. Its pool is waited for at the end.
pub fn with_runtime<T>(work: impl FnOnce() -> T) -> io::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_name("pool")
        .on_thread_start(give_up_preemption)
        .build()?;
    std::thread::scope(|scope| {
        let (_stop_when_dropped, stopped) = oneshot::channel::<()>();
        std::thread::Builder::new()
            .name("auxiliary".into())
            .spawn_scoped(scope, || runtime.block_on(stopped))?;
        let _entered = runtime.enter();
        let _kept_alive = crate::pool::keep_alive();
        Ok(work())
    })
}

/// Linux often wakes a thread on its waker's core, but one of the pool must not interrupt the loop that has just handed it work.
/// Its share of the processors stays the same. A thread that an operator has given another policy keeps that.
fn give_up_preemption() {
    // SAFETY: the parameters are valid for the length of the calls. If they fail, the thread is scheduled as before.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &libc::sched_param { sched_priority: 0 });
        }
    }
}
