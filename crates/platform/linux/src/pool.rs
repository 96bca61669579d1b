//! Tokio's pool of threads for work that blocks. They start on demand, and end after 10 s without work.
//!
//! Invariant: the pool always has a thread. Tokio then queues work for which it cannot start another, and does not panic.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use tokio::task::JoinHandle;

/// This is often enough to keep one idle thread from ending, and too seldom to keep two.
const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(6);

static UNSTARTED: AtomicUsize = AtomicUsize::new(0);

pub fn run<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    UNSTARTED.fetch_add(1, Ordering::Relaxed);
    let unstarted = scopeguard::guard((), |()| _ = UNSTARTED.fetch_sub(1, Ordering::Relaxed));
    tokio::task::spawn_blocking(move || {
        drop(unstarted);
        work()
    })
}

/// Whether some work is waiting for a thread, so that nobody should hold on to an idle one.
pub fn is_short_of_threads() -> bool {
    UNSTARTED.load(Ordering::Relaxed) > 0
}

/// Until the result is dropped, one thread stays in the pool, and keeps a second ready for work.
pub fn keep_alive() -> impl Sized {
    let (stop_when_dropped, stopped) = mpsc::channel::<()>();
    run(move || {
        loop {
            run(|| ());
            if stopped.recv_timeout(KEEP_ALIVE_EVERY) != Err(RecvTimeoutError::Timeout) {
                break;
            }
        }
    });
    stop_when_dropped
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, sock_filter, sock_fprog};

    use crate::crew;

    /// From now on the calling thread, and no other, gets the answer of a process that has reached its limit of tasks.
    fn refuse_new_threads() {
        let step = |code: u32, jt, k| sock_filter { code: code as u16, jt, jf: 0, k };
        let mut filter = [
            step(BPF_LD | BPF_ABS, 0, 0),
            step(BPF_JMP | BPF_JEQ, 2, libc::SYS_clone as u32),
            step(BPF_JMP | BPF_JEQ, 1, libc::SYS_clone3 as u32),
            step(BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
            step(BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EAGAIN as u32),
        ];
        let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
        rustix::thread::set_no_new_privs(true).unwrap();
        let mode = libc::c_ulong::from(libc::SECCOMP_MODE_FILTER);
        // SAFETY: the kernel only copies the program, which outlives the call.
        assert_eq!(unsafe { libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const program) }, 0);
        assert!(std::thread::Builder::new().spawn(|| ()).is_err());
    }

    #[test]
    fn work_is_done_although_no_thread_can_be_started() {
        let main = async |_| {
            refuse_new_threads();
            let (done, outcomes) = mpsc::channel();
            for done in std::iter::repeat_n(done, 8) {
                crew::run(move || done.send(()).unwrap());
            }
            (0..8).for_each(|_| outcomes.recv_timeout(Duration::from_secs(120)).unwrap());
        };
        std::thread::spawn(move || crate::run(main).unwrap()).join().unwrap();
    }
}
