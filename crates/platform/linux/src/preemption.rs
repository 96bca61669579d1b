//! Decides whether a thread that has been woken takes its core from whatever is running there.
//!
//! Linux often wakes a thread on its waker's core, expecting the waker to sleep. An event loop that sends to several
//! others does not sleep, and each of them would interrupt its turn and displace what it has in the processor's cache.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};

static IS_A_NODE: AtomicBool = AtomicBool::new(false);

/// Lets the loops of this process give up preemption while they serve a crowd. A gateway does not, since it would then wait
/// for the guests on its machine.
pub fn tune_for_a_node() {
    IS_A_NODE.store(true, Ordering::Relaxed);
}

/// The preemption setting of one loop.
#[derive(Default)]
pub struct Preemption {
    is_given_up: Cell<bool>,
}

impl Preemption {
    /// With few streams, preemption stays on: clients that each wait for their answers would lose more by the wait for
    /// a core than their gateways would gain.
    pub fn review(&self, has_many_streams: bool) {
        if IS_A_NODE.load(Ordering::Relaxed) && self.is_given_up.replace(has_many_streams) != has_many_streams
        {
            preempt_when_woken(!has_many_streams);
        }
    }
}

/// Turns preemption on or off for the calling thread. Its share of the processors stays the same. A thread that an
/// operator has given another policy, such as a real-time one, keeps that.
pub fn preempt_when_woken(preempts: bool) {
    let (from, to) = match preempts {
        true => (libc::SCHED_BATCH, libc::SCHED_OTHER),
        false => (libc::SCHED_OTHER, libc::SCHED_BATCH),
    };
    // SAFETY: the parameters are valid for the length of the calls. If they fail, the thread is scheduled as before.
    unsafe {
        if libc::sched_getscheduler(0) == from {
            libc::sched_setscheduler(0, to, &libc::sched_param { sched_priority: 0 });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_stops_preempting_only_while_it_has_many_streams() {
        let scenario = || {
            tune_for_a_node();
            let preemption = Preemption::default();
            let policy_with = |has_many_streams| {
                preemption.review(has_many_streams);
                // SAFETY: the call passes no memory.
                unsafe { libc::sched_getscheduler(0) }
            };
            preempt_when_woken(true);
            let usual = policy_with(false);
            let busy = if usual == libc::SCHED_OTHER { libc::SCHED_BATCH } else { usual };
            assert_eq!([true, false].map(policy_with), [busy, usual]);
        };
        std::thread::spawn(scenario).join().unwrap();
    }
}
