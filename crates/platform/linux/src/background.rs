//! How the kernel schedules threads that do bulk work.

use std::time::Duration;

/// Since Linux 6.12, a thread that wakes up takes the core from one with a longer time slice. The usual one is up to 3 ms.
const TIME_SLICE: Duration = Duration::from_millis(10);

/// Has the calling thread interrupt no other, and be interrupted by any loop that wakes up. Linux often wakes a thread on its
/// waker's core. Its share of the processors stays the same, and a thread that an operator has given another policy keeps that.
pub fn make_way_for_others() {
    let size = size_of::<libc::sched_attr>() as u32;
    // SAFETY: the attributes are plain numbers, and outlive the calls. If those fail, the thread is scheduled as before.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let is_known = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0;
        if is_known && attributes.sched_policy == libc::SCHED_OTHER as u32 {
            attributes.sched_policy = libc::SCHED_BATCH as u32;
            attributes.sched_runtime = TIME_SLICE.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
