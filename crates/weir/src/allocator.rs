//! Where memory comes from, and when it goes back.
//!
//! Memory that is returned must be faulted in again, which on a VM costs several microseconds a page. So a process
//! keeps its free memory for ten seconds while it is working, and returns it all as soon as it falls idle.
//! That can take tens of milliseconds, so a thread of its own does it. `journal/neighbours.md` has the figures.
//!
//! The same thread moves a busy process to huge pages, and an idle one back.

use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use mimalloc::MiMalloc;
use rustix::time::{ClockId, clock_gettime};
use weir_linux::{WithSpareBlocks, give_up_huge_pages, prefer_small_pages, use_huge_pages};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A process is idle if it has used less processor time than this between two checks.
const IDLE_BELOW: Duration = Duration::from_millis(40);
/// It is worth huge pages if it has used more than this.
const BUSY_ABOVE: Duration = Duration::from_millis(100);
const KEPT_WHILE_BUSY_FOR_POLLS: u32 = 5;
/// After this long, the allocator would have whichever thread comes by return the memory, which is mostly an event loop.
const LEFT_TO_THE_PURGER_FOR: Duration = Duration::from_secs(3600);
/// This is `mi_option_purge_delay`, in milliseconds, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
/// This is `mi_option_minimal_purge_size`, in KiB.
const LEAST_PURGE: mi_option_t = 44;
const HUGE_PAGE_KIB: libc::c_long = 2048;

/// The allocator is built without transparent huge pages, which would count 2 MiB for each arena that an idle node has
/// touched.
#[global_allocator]
// SAFETY: it is the global allocator.
static ALLOCATOR: WithSpareBlocks<MiMalloc> = unsafe { WithSpareBlocks::new(MiMalloc) };

/// It must be called before any other thread is started.
pub fn keep_returning_free_memory() {
    // SAFETY: options may be set while there is only one thread.
    unsafe { mi_option_set(PURGE_DELAY, LEFT_TO_THE_PURGER_FOR.as_millis() as _) };
    prefer_small_pages();
    // Without the thread, the memory is only kept for longer.
    let _ = std::thread::Builder::new().name("purger".into()).spawn(purge);
}

fn purge() {
    let mut has_huge_pages = false;
    loop {
        let had_huge_pages = has_huge_pages;
        for _ in 0..KEPT_WHILE_BUSY_FOR_POLLS {
            let before = processor_time();
            std::thread::sleep(POLL_INTERVAL);
            let used = processor_time() - before;
            has_huge_pages = used >= if has_huge_pages { IDLE_BELOW } else { BUSY_ABOVE };
            if used < IDLE_BELOW || has_huge_pages != had_huge_pages {
                break;
            }
        }
        // SAFETY: only a purge reads the option, and with their long delay only this thread purges. Any thread may collect at any
        // time. This one has next to no heap of its own to go through.
        unsafe {
            // To return a part of a huge page would split it.
            mi_option_set(LEAST_PURGE, if has_huge_pages { HUGE_PAGE_KIB } else { 0 });
            mi_collect(true);
        }
        if has_huge_pages {
            use_huge_pages();
        } else if had_huge_pages {
            give_up_huge_pages();
        }
    }
}

fn processor_time() -> Duration {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_options_are_still_those_whose_defaults_are_a_second_and_no_size() {
        // SAFETY: it only reads the options.
        let defaults = [PURGE_DELAY, LEAST_PURGE, LEAST_PURGE + 1]
            .map(|it| unsafe { libmimalloc_sys::mi_option_get(it) });
        // A default of zero says little, so the next option is checked too: the largest object in an arena, in KiB.
        assert_eq!(defaults, [1000, 0, 2 << 20]);
    }
}
