//! Instants, sleeping and timeouts.

use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::{Either, select};

use crate::{AlarmId, Host, Instant};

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
    pub fn sleep(&self, duration: Duration) -> Sleep {
        self.sleep_until(self.now() + duration)
    }

    pub fn sleep_until(&self, at: Instant) -> Sleep {
        Sleep::new(self.clone(), at)
    }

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
