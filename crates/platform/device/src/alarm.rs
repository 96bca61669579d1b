//! One alarm for a task that waits for many things.

use std::task::Context;

use futures::FutureExt;
use weir_host::{Host, Instant, Sleep};

#[derive(Default)]
pub struct Alarm(Option<(Instant, Sleep)>);

impl Alarm {
    /// Has the task woken at that time, and at no other. It costs nothing if that is so already.
    pub fn set(&mut self, host: &Host, at: Option<Instant>, cx: &mut Context<'_>) {
        if self.0.as_ref().map(|(set_for, _)| *set_for) != at {
            self.0 = at.map(|at| (at, host.sleep_until(at)));
        }
        if self.0.as_mut().is_some_and(|(_, sleep)| sleep.poll_unpin(cx).is_ready()) {
            cx.waker().wake_by_ref();
        }
    }
}
