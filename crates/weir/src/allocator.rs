//! Where memory comes from, and when it goes back.

use std::time::Duration;

const BETWEEN_PURGES: Duration = Duration::from_secs(2);

/// Built without transparent huge pages, which would count 2 MiB for each arena that an idle node has touched.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// mimalloc returns memory that has been free for a second, but looks for it only when more is freed. So a process that
/// falls idle would keep what its last burst took.
pub fn keep_returning_free_memory() {
    let purge = || loop {
        std::thread::sleep(BETWEEN_PURGES);
        // SAFETY: any thread may call it at any time. This one has next to no heap of its own to go through.
        unsafe { libmimalloc_sys::mi_collect(false) };
    };
    // Without the thread, the memory is only kept for longer.
    let _ = std::thread::Builder::new().name("purger".into()).spawn(purge);
}
