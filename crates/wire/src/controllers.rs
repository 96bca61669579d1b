//! Reaching whichever of a cell's controllers is active.

use std::cell::Cell;
use std::time::Duration;

use weir_host::{Host, Instant};

use crate::control::NotActive;
use crate::rpc::{Call, Link, LinkError};

/// Longer than a controller holds any call of a gateway or node.
const ATTEMPT: Duration = Duration::from_millis(1500);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(50);
/// Only an operator can end a mismatch of versions, so it is said this often, and not asked about in haste.
const MISMATCH_LOGGED_EVERY: Duration = Duration::from_secs(10);
const PAUSE_AFTER_MISMATCH: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, thiserror::Error)]
#[error("no active controller: {address}: {why}")]
pub struct Unreachable {
    address: String,
    why: String,
    is_mismatch: bool,
}

pub struct Controllers {
    host: Host,
    links: Vec<Link>,
    favourite: Cell<usize>,
    quiet_until: Cell<Instant>,
}

impl Controllers {
    pub fn new(host: &Host, addresses: &[String]) -> Self {
        assert!(!addresses.is_empty(), "a cell has a controller");
        let links = addresses.iter().map(|address| Link::new(host, address)).collect();
        Self { host: host.clone(), links, favourite: Cell::new(0), quiet_until: Cell::default() }
    }

    /// See [`Link::close_if_idle`].
    pub fn close_idle_links(&self) {
        self.links.iter().for_each(Link::close_if_idle);
    }

    /// Asks until a controller answers, however long that takes. The call may take effect more than once.
    pub async fn call<C: Call<Reply = Result<T, NotActive>>, T>(&self, call: &C) -> T {
        loop {
            match self.try_each(call, ATTEMPT).await {
                Ok(reply) => return reply,
                Err(unreachable) if unreachable.is_mismatch => self.host.sleep(PAUSE_AFTER_MISMATCH).await,
                Err(_) => self.host.sleep(PAUSE_BETWEEN_ROUNDS).await,
            }
        }
    }

    /// Asks each controller at most once, and gives each `limit` to answer.
    pub async fn try_each<C, T>(&self, call: &C, limit: Duration) -> Result<T, Unreachable>
    where
        C: Call<Reply = Result<T, NotActive>>,
    {
        let mut outcome = self.try_once(call, limit).await;
        for _ in 1..self.links.len() {
            if outcome.is_err() {
                outcome = self.try_once(call, limit).await;
            }
        }
        outcome
    }

    /// Asks the likeliest controller. After a failure, the next one is the likeliest.
    pub async fn try_once<C, T>(&self, call: &C, limit: Duration) -> Result<T, Unreachable>
    where
        C: Call<Reply = Result<T, NotActive>>,
    {
        let asked = self.favourite.get();
        let link = &self.links[asked];
        let outcome = self.host.timeout(limit, link.call(call)).await;
        let is_mismatch = matches!(outcome, Ok(Err(LinkError::Incompatible(_))));
        let why = match outcome {
            Ok(Ok(Ok(reply))) => {
                self.favourite.set(asked);
                return Ok(reply);
            }
            Ok(Ok(Err(standing_by))) => standing_by.to_string(),
            Ok(Err(broken)) => broken.to_string(),
            Err(silent) => silent.to_string(),
        };
        if is_mismatch && self.host.now() >= self.quiet_until.get() {
            self.quiet_until.set(self.host.now() + MISMATCH_LOGGED_EVERY);
            tracing::error!(controller = link.address(), why, "run the same release of Weir on both");
        }
        if self.favourite.get() == asked {
            self.favourite.set((asked + 1) % self.links.len());
        }
        Err(Unreachable { address: link.address().into(), why, is_mismatch })
    }
}
