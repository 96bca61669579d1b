//! Wakes a task that sleeps until there may be work for it. A wake-up that comes while it is busy is not lost.

use std::cell::Cell;

use weir_host::Signal;

#[derive(Default)]
pub struct Wakeup {
    is_set: Cell<bool>,
    signal: Signal,
}

impl Wakeup {
    pub fn wake(&self) {
        self.is_set.set(true);
        self.signal.raise();
    }

    /// Forgets earlier wake-ups. The task calls this just before it looks for work.
    pub fn reset(&self) {
        self.is_set.set(false);
    }

    /// Returns once there has been a wake-up since the last reset.
    pub async fn woken(&self) {
        self.until(|| self.is_set.get()).await;
    }

    /// Returns once `holds`, which is asked now and again at each wake-up.
    pub async fn until(&self, holds: impl FnMut() -> bool) {
        self.signal.until(holds).await;
    }
}
