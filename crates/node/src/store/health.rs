//! Whether a write or a sync has failed. After one has, no other begins, and none that ends counts as done.

use std::cell::{Cell, RefCell};
use std::io;

use weir_host::Signal;

#[derive(Default)]
pub struct Health {
    trouble: RefCell<Option<String>>,
    writes_under_way: Cell<u32>,
    failed: Signal,
}

impl Health {
    pub fn trouble(&self) -> Option<String> {
        self.trouble.borrow().clone()
    }

    pub fn has_failed(&self) -> bool {
        self.trouble.borrow().is_some()
    }

    pub fn fail(&self, error: &io::Error) {
        if !self.has_failed() {
            tracing::error!(%error, "a disk has failed; storing nothing until it has been checked");
            self.trouble.replace(Some(error.to_string()));
        }
        self.failed.raise();
    }

    /// Returns once there has been a failure, and the last write has ended.
    pub async fn stopped(&self) {
        self.failed.until(|| self.has_failed() && self.writes_under_way.get() == 0).await;
    }

    pub fn check(&self) -> io::Result<()> {
        self.trouble().map_or(Ok(()), |trouble| Err(io::Error::other(trouble)))
    }

    /// Lets a write or a sync begin only if none has failed, and remembers if it does.
    pub async fn guard(&self, write: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        self.check()?;
        self.writes_under_way.update(|count| count + 1);
        let outcome = write.await;
        self.writes_under_way.update(|count| count - 1);
        outcome.and_then(|()| self.check()).inspect_err(|error| self.fail(error))
    }
}
