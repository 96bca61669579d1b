//! Writes one part of a new piece.

use std::time::Duration;

use bytes::Bytes;
use weir_host::Backoff;
use weir_wire::node::{JobError, NodeError, Put, Target};

use crate::peers::Contact;
use crate::shared::Shared;

/// This timeout is for a node that answers pings while its disk hangs. A frozen node breaks its link much
/// sooner.
const TIMEOUT: Duration = Duration::from_secs(30);
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(20), longest: Duration::from_secs(3) };
const MAX_REFUSALS: u32 = 8;

/// Sends one part. It is sent again only if the node was busy, because after any other failure nobody knows
/// what the piece holds.
pub async fn put(shared: &Shared, target: &Target, put: Put, slots: Bytes) -> Result<(), JobError> {
    let mut refusals = 0;
    let why = loop {
        match shared.peers.call(Contact::of_target(target), &put, slots.clone(), TIMEOUT).await {
            Ok((Ok(()), _)) => return Ok(()),
            Ok((Err(NodeError::Busy), _)) if refusals < MAX_REFUSALS => {
                shared.host.sleep(BACKOFF.after(refusals)).await;
                refusals += 1;
            }
            Ok((Err(error), _)) => break error.to_string(),
            Err(error) => break error.to_string(),
        }
    };
    Err(JobError::Unwritable { piece: target.piece, why })
}
