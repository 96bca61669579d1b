//! Where memory comes from, and when it goes back.
//!
//! Memory that is returned must be faulted in again, which on a VM costs several microseconds a page. So a process
//! keeps its free memory for some minutes while it is working, and returns it all as soon as it falls idle.
//! That can take tens of milliseconds, so a thread of its own does it. `journal/neighbours.md` has the figures.
//!
//! The same thread maps a busy process's code and heap with huge pages, and lets go of an idle one's code.

use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use mimalloc::MiMalloc;
use rustix::time::{ClockId, clock_gettime};
use weir_linux::{HeapPages, WithSpareBlocks, code_pages};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A process is idle if it has used less processor time than this between two checks.
const IDLE_BELOW: Duration = Duration::from_millis(40);
/// It is worth huge pages if it has used more than this.
const BUSY_ABOVE: Duration = Duration::from_millis(100);
/// Faulting it all in again slows a busy process for a second. Each waits up to twice this long, so that they take turns.
const KEPT_WHILE_BUSY_FOR_POLLS: u32 = 150;
/// After this long, the allocator would have whichever thread comes by return the memory, which is mostly an event loop.
const LEFT_TO_THE_PURGER_FOR: Duration = Duration::from_secs(3600);
/// This is `mi_option_purge_delay`, in milliseconds, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;

/// The allocator is built without transparent huge pages, which would count 2 MiB for each arena that an idle node has
/// touched.
#[global_allocator]
// SAFETY: it is the global allocator.
static ALLOCATOR: WithSpareBlocks<MiMalloc> = unsafe { WithSpareBlocks::new(MiMalloc) };

/// The allocator turns huge pages off for the whole process. Since Linux 6.18, memory that asks for them can be exempt.
pub fn allow_huge_pages_on_request() {
    /// This is `PR_THP_DISABLE_EXCEPT_ADVISED`.
    const EXCEPT_ADVISED: libc::c_ulong = 1 << 1;
    const ON: libc::c_ulong = 1;
    const UNUSED: libc::c_ulong = 0;
    // SAFETY: the call passes no memory. An older kernel refuses it, and nothing changes.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, ON, EXCEPT_ADVISED, UNUSED, UNUSED) };
}

/// It must be called before any other thread is started.
pub fn keep_returning_free_memory() {
    // SAFETY: options may be set while there is only one thread.
    unsafe { mi_option_set(PURGE_DELAY, LEFT_TO_THE_PURGER_FOR.as_millis() as _) };
    let (mut has_huge_pages, mut has_worked, mut heap) = (false, true, HeapPages::default());
    let purge = move || loop {
        for _ in 0..KEPT_WHILE_BUSY_FOR_POLLS + std::process::id() % KEPT_WHILE_BUSY_FOR_POLLS {
            let before = processor_time();
            std::thread::sleep(POLL_INTERVAL);
            let used = processor_time() - before;
            if used > BUSY_ABOVE {
                if !std::mem::replace(&mut has_huge_pages, true) {
                    code_pages::use_huge_pages();
                }
                heap.use_huge_pages();
            }
            if used < IDLE_BELOW {
                if std::mem::take(&mut has_worked) {
                    has_huge_pages = false;
                    code_pages::use_small_pages();
                    heap.give_up_huge_pages();
                }
                break;
            }
            has_worked = true;
        }
        // SAFETY: any thread may call it at any time. This one has next to no heap of its own to go through.
        unsafe { mi_collect(true) };
    };
    // Without the thread, the memory is only kept for longer.
    let _ = std::thread::Builder::new().name("purger".into()).spawn(purge);
}

fn processor_time() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_option_is_still_the_one_whose_default_is_a_second() {
        // SAFETY: it only reads the option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) }, 1000);
    }
}
