//! Gives up on a request that stands still, and never on one that moves, however slowly.
//!
//! Buffers can hide that a request moves, and a busy server can take long to answer. So one that stands still is borne with for
//! longer while its server answers a probe.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{Either, select};
use tokio::time::{sleep, timeout};

/// A server that does not even answer a probe is given up after this.
const SILENT_AFTER: Duration = Duration::from_secs(30);
const LOOKS: u32 = 10;
/// What has been handed to buffers is taken to leave them at least this fast.
const LEAST_BYTES_PER_SECOND: u32 = 32 << 10;

/// How many bytes a request has moved.
#[derive(Clone, Debug, Default)]
pub struct Moved(Arc<AtomicU64>);

impl Moved {
    pub fn add(&self, bytes: usize) {
        self.0.fetch_add(bytes as u64, Relaxed);
    }

    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("it has given no answer in {} s", .after.as_secs())]
pub struct Silence {
    pub after: Duration,
    /// The server has answered a probe, so the request is worth making again.
    pub is_only_this_request: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// How long a request may stand still at a server that answers.
    pub timeout: Duration,
}

impl Patience {
    pub fn with_silence(self) -> Duration {
        self.timeout.min(SILENT_AFTER)
    }

    /// `probe` returns whether the server has answered.
    pub async fn bear_with<T, F: Future<Output = bool>>(
        self,
        request: impl Future<Output = T>,
        moved: &Moved,
        probe: impl Fn() -> F,
    ) -> Result<T, Silence> {
        let watch = async {
            let (limit, mut seen, mut still) = (self.with_silence(), moved.bytes(), Duration::ZERO);
            let (mut quiet, step) = (Duration::ZERO, limit / LOOKS);
            loop {
                let mut is_answered = false;
                if quiet < limit / 3 {
                    sleep(step).await;
                    (quiet, still) = (quiet + step, still + step);
                } else {
                    let began = tokio::time::Instant::now();
                    is_answered = timeout(limit.saturating_sub(quiet), probe()).await == Ok(true);
                    sleep(step.saturating_sub(began.elapsed())).await;
                    (quiet, still) = (quiet + began.elapsed(), still + began.elapsed());
                }
                if std::mem::replace(&mut seen, moved.bytes()) != seen {
                    (quiet, still) = Default::default();
                } else if is_answered {
                    quiet = Duration::ZERO;
                }
                if quiet >= limit
                    || still >= self.timeout + Duration::from_secs(seen) / LEAST_BYTES_PER_SECOND
                {
                    return Silence { after: still, is_only_this_request: quiet < limit };
                }
            }
        };
        match select(pin!(request), pin!(watch)).await {
            Either::Left((answer, _)) => Ok(answer),
            Either::Right((silence, _)) => Err(silence),
        }
    }
}
