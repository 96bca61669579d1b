//! The front end turns a protocol into requests on a [session]. Nothing below it knows a
//! protocol.
//!
//! Each protocol has a folder. The files beside those hold what every protocol needs: who may open which
//! volume, and whose [budget](weir_engine::budget) their requests take.

mod exports;
pub mod nbd;
pub mod nvme;
mod opening;
mod quota;
mod session;

use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use quota::Quotas;
use session::Tenures;
use weir_engine::budget::SharedBudget;
use weir_host::net::{Listener, Stream};
use weir_host::{HandshakeLimiter, Host};

use crate::discovery::CellLocator;

/// A handshake may take this long. That outlasts the absence of a controller, which is needed to find a volume.
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(60);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// What the main thread needs to admit clients. Their requests are then served on the shards.
pub struct Front {
    host: Host,
    locator: Rc<CellLocator>,
    budget: Arc<SharedBudget>,
    quotas: Quotas,
    tenures: Tenures,
    handshakes: HandshakeLimiter,
}

impl Front {
    pub fn new(host: &Host, locator: Rc<CellLocator>) -> Self {
        Self {
            host: host.clone(),
            locator,
            budget: Arc::default(),
            quotas: Quotas::default(),
            tenures: Tenures::default(),
            handshakes: HandshakeLimiter::default(),
        }
    }

    async fn accept(&self, listener: &dyn Listener) -> Rc<dyn Stream> {
        loop {
            match listener.accept().await {
                Ok(stream) => return stream,
                Err(error) => tracing::warn!(%error, "cannot accept a client"),
            }
            self.host.sleep(ACCEPT_RETRY).await;
        }
    }

    /// Returns `None` if the handshake takes too long, or must make way for others.
    async fn within_handshake<T>(
        &self,
        origin: Option<IpAddr>,
        handshake: impl Future<Output = T>,
    ) -> Option<T> {
        let handshake = Box::pin(self.host.timeout(HANDSHAKE_WITHIN, handshake));
        let outcome = self.handshakes.hold(origin, handshake).await.and_then(Result::ok);
        if outcome.is_none() {
            tracing::debug!("a client did not finish its handshake");
        }
        outcome
    }
}
