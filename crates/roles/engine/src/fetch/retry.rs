//! Decides what to do when no piece could supply a slot: fetch the extent's layout again, wait, or report the data
//! as lost.

use std::time::Duration;

use futures::{StreamExt, stream};
use weir_core::ExtentNumber;
use weir_host::Backoff;
use weir_wire::warning;

use super::{ExtentReader, Failure};
use crate::error::IoError;
use crate::extents::Location;

const BACKOFF: Backoff = Backoff { first: Duration::from_millis(2), longest: Duration::from_millis(250) };
/// A controller that is away must not hold up a read that a returning node could answer.
pub(super) const REFRESH_WITHIN: Duration = Duration::from_millis(500);
const REFRESHES_AT_ONCE: usize = 16;
/// A slot is lost when every piece of one layout, which the controller has confirmed, has said so this many times in a row.
const DENIALS_FOR_LOSS: u32 = 10;

#[derive(Clone, Copy, Default)]
pub struct Retry {
    failures: u32,
    denials: u32,
    /// The slot that has been denied, and the version of its layout.
    denied: Option<(Location, Option<u32>)>,
}

impl Retry {
    /// Returns when it is worth trying again.
    pub async fn after(
        &mut self,
        reader: &ExtentReader,
        at: Location,
        failure: Failure,
    ) -> Result<(), IoError> {
        self.after_several(reader, at, failure, []).await
    }

    /// This is like [`Self::after`], for an attempt in which reads of the `other` extents have failed too.
    pub async fn after_several(
        &mut self,
        reader: &ExtentReader,
        at: Location,
        failure: Failure,
        other: impl IntoIterator<Item = ExtentNumber>,
    ) -> Result<(), IoError> {
        let ownership = &reader.ownership;
        ownership.check_open()?;
        self.failures += 1;
        tracing::trace!(volume = ownership.info.name, ?at, ?failure, "no piece has supplied a slot");
        // The first failure is usually a race with cleaning or encoding, of which we have heard by now.
        if self.failures == 1 {
            return Ok(());
        }
        if at.is_lost() {
            return Err(IoError::Unreadable);
        }
        let refreshed = ownership.host.timeout(REFRESH_WITHIN, reader.extents.refresh(at.extent())).await;
        let other = stream::iter(other.into_iter().filter(|&number| number != at.extent()));
        let refresh = async |number| _ = reader.extents.refresh(number).await;
        let _ = ownership
            .host
            .timeout(REFRESH_WITHIN, other.for_each_concurrent(REFRESHES_AT_ONCE, refresh))
            .await;

        let denied = (at, reader.extents.all().entry(at.extent()).map(|entry| entry.version));
        let is_same = self.denied.replace(denied).is_none_or(|before| before == denied);
        let is_denial = is_same && failure < Failure::OutOfReach && matches!(refreshed, Ok(Ok(())));
        self.denials = if is_denial { self.denials + 1 } else { 0 };
        if self.denials >= DENIALS_FOR_LOSS || (is_denial && reader.extents.has_lost(at, 1)) {
            tracing::error!(volume = ownership.info.name, ?at, "no piece has the slot");
            return Err(IoError::Unreadable);
        }
        if self.failures > DENIALS_FOR_LOSS && failure != Failure::Disputed {
            ownership.report_wait(warning!(
                ReadsWait,
                "has reads waiting for nodes that are out of reach: start them again"
            ));
        }
        ownership.host.sleep(BACKOFF.after(self.failures - 2)).await;
        ownership.check_open()
    }
}
