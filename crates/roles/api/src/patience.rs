//! Tells whether a caller is still waiting. One that is not may have repeated its request elsewhere, and gone on to later ones.

use std::rc::Rc;
use std::time::Duration;

use weir_admin::Client;
use weir_host::Instant;
use weir_host::net::Stream;

/// A hang-up can be lost or held up too. Every caller is to wait for longer than this, as Weir's drivers do.
pub const WANTED_FOR: Duration = Duration::from_secs(18);

#[derive(Clone)]
pub struct Patience {
    pub is_change: bool,
    pub stream: Rc<dyn Stream>,
    pub sent_at: Instant,
}

impl Patience {
    pub async fn run<T>(self, client: &Client, command: impl Future<Output = T>) -> T {
        let (Self { is_change, stream, sent_at }, host) = (self, client.host().clone());
        let is_wanted = move || {
            let why = match stream.peer_has_closed() {
                true => "its caller has hung up",
                false if host.now() - sent_at >= WANTED_FOR => "it is too old",
                false => return true,
            };
            tracing::warn!(
                caller = stream.peer().map(ToString::to_string),
                "dropping a request, since {why}"
            );
            false
        };
        if is_change { client.changing(is_wanted, command).await } else { command.await }
    }
}
