//! Tokio, on a thread beside the event loops, for all that is seldom done: connecting and accepting, signals and the
//! client of etcd. Its pool does the large copies.

use std::io;

use tokio::sync::oneshot;

/// Within `work`, tokio's sockets, timers and `spawn` can be used. Its pool is waited for at the end.
pub fn with_runtime<T>(work: impl FnOnce() -> T) -> io::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_name("pool")
        .on_thread_start(never_preempt)
        .build()?;
    std::thread::scope(|scope| {
        let (_stop_when_dropped, stopped) = oneshot::channel::<()>();
        std::thread::Builder::new()
            .name("auxiliary".into())
            .spawn_scoped(scope, || runtime.block_on(stopped))?;
        let _entered = runtime.enter();
        Ok(work())
    })
}

/// Linux often wakes a thread on its waker's core. A thread of the pool must not then take that core from the loop
/// that has just handed it work.
fn never_preempt() {
    // SAFETY: the parameters are valid for the length of the call. If it fails, the thread is scheduled as any other.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &libc::sched_param { sched_priority: 0 }) };
}
