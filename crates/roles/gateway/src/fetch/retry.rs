//! Decides what to do when no piece could supply a slot: fetch the extent's layout again, wait, or report the data
//! as lost.

use std::time::Duration;

use weir_host::Backoff;

use super::{ExtentReader, Failure};
use crate::error::IoError;
use crate::extents::Location;

const BACKOFF: Backoff = Backoff { first: Duration::from_millis(2), longest: Duration::from_millis(250) };
/// A controller that is away must not hold up a read that a returning node could answer.
const REFRESH_WITHIN: Duration = Duration::from_millis(500);
/// Data is lost when every piece of its current layout has said so this many times in a row.
const DENIALS_FOR_LOSS: u32 = 10;

#[derive(Clone, Copy, Default)]
pub struct Retry {
    failures: u32,
    denials: u32,
}

impl Retry {
    /// Returns when it is worth trying again.
    pub async fn after(
        &mut self,
        reader: &ExtentReader,
        at: Location,
        failure: Failure,
    ) -> Result<(), IoError> {
        let ownership = &reader.ownership;
        ownership.check_open()?;
        self.failures += 1;
        // The first failure is usually a race with cleaning or encoding, of which we have heard by now.
        if self.failures == 1 {
            return Ok(());
        }
        let refreshed = ownership.host.timeout(REFRESH_WITHIN, reader.extents.refresh(at.extent())).await;
        let is_denial = failure < Failure::OutOfReach && refreshed.is_ok();
        self.denials = if is_denial { self.denials + 1 } else { 0 };
        if self.denials >= DENIALS_FOR_LOSS {
            tracing::error!(volume = ownership.info.name, ?at, "no piece has the slot");
            return Err(IoError::Unreadable);
        }
        if self.failures > DENIALS_FOR_LOSS {
            ownership
                .report_wait("has reads waiting for nodes that are out of reach: start them again".into());
        }
        ownership.host.sleep(BACKOFF.after(self.failures - 2)).await;
        ownership.check_open()
    }
}
