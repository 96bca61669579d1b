//! Tokio, on a thread beside the loop, for all that is seldom done: connecting and accepting, signals, the
//! client of etcd, and the pool that waits for disks.

use std::io;

use tokio::sync::oneshot;

/// Within `work`, tokio's sockets, timers and `spawn` can be used. Its pool is waited for at the end.
pub fn alongside<T>(work: impl FnOnce() -> T) -> io::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::scope(|scope| {
        let (_stop_when_dropped, stopped) = oneshot::channel::<()>();
        std::thread::Builder::new()
            .name("sidecar".into())
            .spawn_scoped(scope, || runtime.block_on(stopped))?;
        let _entered = runtime.enter();
        Ok(work())
    })
}
