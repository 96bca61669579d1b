//! Passing on the calls of another node's job, when that node cannot reach the third one itself.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use weir_wire::node::{NodeError, Relay};

use crate::Shared;
use crate::peers::Answer;

/// Each call holds up to 4 MiB while it is passed on. Further ones are refused as busy, and their jobs try again.
const MAX_CALLS: usize = 64;
/// No job waits longer for an answer.
const LIMIT: Duration = Duration::from_secs(30);

/// Counts a call for as long as it lasts.
struct InFlight<'a>(&'a Cell<usize>);

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.update(|calls| calls - 1);
    }
}

/// Returns nothing if no answer came. A call is passed on only once, so relays cannot form a loop.
pub async fn run(shared: &Shared, relay: &Relay, payload: Bytes) -> Option<Answer> {
    if shared.relayed_calls.get() >= MAX_CALLS {
        return Some((Err(NodeError::Busy), Bytes::new()));
    }
    shared.relayed_calls.update(|calls| calls + 1);
    let _in_flight = InFlight(&shared.relayed_calls);
    shared.host.timeout(LIMIT, shared.peers.call_directly(&relay.to, &relay.call, payload)).await.ok()?.ok()
}
