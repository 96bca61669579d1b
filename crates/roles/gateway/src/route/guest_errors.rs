//! Counts and logs the errors that guests are given.

use std::time::Duration;

use weir_engine::error::IoError;
use weir_wire::types::usage::Tally;

use super::Route;

/// A guest that is not paused by its first error may have thousands a second.
const LOGGED_EVERY: Duration = Duration::from_secs(60);

impl Route {
    #[cold]
    pub fn count_error(&self, error: IoError) {
        let (tally, what) = match error {
            IoError::NoSpace => (Tally { refused_writes: 1, ..Tally::default() }, "refusing a write"),
            IoError::Unreadable | IoError::InDoubt => {
                (Tally { failed_requests: 1, ..Tally::default() }, "failing a request")
            }
            IoError::Closed | IoError::ClaimAgain | IoError::Fenced | IoError::Cancelled => return,
        };
        self.cell.counters.borrow_mut().refused_writes += tally.refused_writes;
        self.cell.shared.add_tally(self.info.id, &tally);
        if self.host.now() >= self.log_errors_at.get() {
            self.log_errors_at.set(self.host.now() + LOGGED_EVERY);
            let info = self.limits.info();
            tracing::warn!(volume = info.name, tenant = info.tenant, "{what}: {error}");
        }
    }
}
