//! Instants, sleeping and timeouts.

use std::ops::{Add, AddAssign, Sub};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::{Either, select};

use crate::{AlarmId, Host};

/// Nanoseconds on this process's clock, which never goes back and runs on through a pause or a suspend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

/// The difference is zero if `earlier` is in fact later.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Instant) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

#[must_use]
pub struct Sleep {
    host: Host,
    until: Instant,
    alarm: Option<(AlarmId, Waker)>,
}

impl Sleep {
    pub(crate) fn new(host: Host, until: Instant) -> Self {
        Self { host, until, alarm: None }
    }

    fn disarm(&mut self) {
        if let Some((alarm, _)) = self.alarm.take() {
            self.host.cancel_alarm(alarm);
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        if self.host.recently() >= self.until {
            return Poll::Ready(());
        }
        if !self.alarm.as_ref().is_some_and(|(_, waker)| waker.will_wake(cx.waker())) {
            self.disarm();
            self.alarm = Some((self.host.set_alarm(self.until, cx.waker().clone()), cx.waker().clone()));
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.disarm();
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out")]
pub struct TimedOut;

/// An alarm that rings later than this means that this process was not running.
const OVERSLEPT: Duration = Duration::from_millis(5);

impl Host {
    /// If this process was itself held up when `deadline` passed, an answer may be waiting unread. Returns a
    /// later deadline in that case, so that a peer is not blamed for our own pause.
    pub fn grace_after(&self, deadline: Instant) -> Option<Instant> {
        let now = self.now();
        (now - deadline > OVERSLEPT).then(|| now + 2 * OVERSLEPT)
    }

    /// Runs `work` for up to `limit`. The limit is extended once if this process was itself [held
    /// up](Self::grace_after).
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Result<T, TimedOut> {
        let expiry = async {
            let deadline = self.now() + limit;
            self.sleep_until(deadline).await;
            if let Some(later) = self.grace_after(deadline) {
                self.sleep_until(later).await;
            }
        };
        match select(pin!(work), pin!(expiry)).await {
            Either::Left((done, _)) => Ok(done),
            Either::Right(_) => Err(TimedOut),
        }
    }
}
