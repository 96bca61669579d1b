//! Cancellation: lets a request that is held up find out that nobody is waiting for it any more.
//!
//! A client that gives up sends its requests again over a new connection. If the old requests kept their places,
//! every queue would grow faster the slower it moved, and their connections would use up the volume's connection
//! quota.

use std::pin::Pin;
use std::time::Duration;

use futures::future::{Either, poll_immediate, select};
use weir_host::Host;
use weir_wire::types::slow::Stage;

use crate::error::IoError;
use crate::stopwatch;

const LOOK_EVERY: Duration = Duration::from_millis(100);

pub trait Caller {
    /// Whether the caller has given up. It may be writing elsewhere by now, so the writes that it left must not be
    /// applied.
    fn has_hung_up(&self) -> bool;

    /// Whether no guest is waiting for its reads.
    fn is_background(&self) -> bool {
        false
    }
}

impl dyn Caller + '_ {
    pub fn check_waiting(&self) -> Result<(), IoError> {
        if self.has_hung_up() { Err(IoError::Cancelled) } else { Ok(()) }
    }

    /// Fails if the caller hangs up before `wait` is over. It costs nothing if there is no need to wait.
    pub async fn while_waiting<T>(
        &self,
        host: &Host,
        mut wait: Pin<&mut impl Future<Output = T>>,
    ) -> Result<T, IoError> {
        if let Some(over) = poll_immediate(&mut wait).await {
            return Ok(over);
        }
        let ended = select(wait, Box::pin(self.hang_up(host))).await;
        stopwatch::lap(Stage::Queue, host.now());
        match ended {
            Either::Left((over, _)) => Ok(over),
            Either::Right(_) => Err(IoError::Cancelled),
        }
    }

    async fn hang_up(&self, host: &Host) {
        host.sleep(LOOK_EVERY).await;
        while !self.has_hung_up() {
            host.sleep(LOOK_EVERY).await;
        }
    }
}

/// A caller on another thread has gone once it no longer waits for the answer.
impl<T> Caller for futures::channel::oneshot::Sender<T> {
    fn has_hung_up(&self) -> bool {
        self.is_canceled()
    }
}
