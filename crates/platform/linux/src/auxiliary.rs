//! Runs Tokio on a thread beside the event loops, for all that is seldom done: connecting, accepting, signals and the
//! etcd client. Its [pool](crate::pool) lends threads to the loops' [crews](crate::crew).

use std::io;

use tokio::sync::oneshot;

/// Within `work`, tokio's sockets, timers and `spawn` can be used. Its pool is waited for at the end.
pub fn with_runtime<T>(work: impl FnOnce() -> T) -> io::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_name("pool")
        .on_thread_start(crate::background::make_way_for_others)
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
