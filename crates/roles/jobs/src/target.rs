//! Writes one part of a new piece.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use weir_host::Backoff;
use weir_wire::node::{JobError, NodeError, Put, Target};

use crate::peers::{Contact, LAST_TIMEOUT, PeerError};
use crate::shared::Shared;

const BACKOFF: Backoff = Backoff { first: Duration::from_millis(20), longest: Duration::from_secs(3) };
const MAX_REFUSALS: u32 = 8;

/// The node that runs a job. It gets its own parts without a connection, which would encrypt, copy and decrypt each byte.
pub struct Home {
    pub name: String,
    /// Does what a [`Put`] call does, with all of its checks.
    pub put: Box<dyn Fn(Put, BytesMut) -> Stored + Send>,
}

type Stored = BoxFuture<'static, Result<(), NodeError>>;

/// Sends one part. It is sent again only if the node was busy, because after any other failure nobody knows
/// what the piece holds.
pub async fn put(
    (shared, home): (&Shared, Option<&Home>),
    target: &Target,
    put: Put,
    slots: Bytes,
) -> Result<(), JobError> {
    let send = async || match home.filter(|home| target.node.get() == Some(&home.name)) {
        Some(home) => {
            let stored = (home.put)(put.clone(), slots[..].into());
            shared.host.timeout(LAST_TIMEOUT, stored).await.map_err(|_| PeerError::Late)
        }
        None => Ok(shared.peers.call(Contact::of_target(target), &put, slots.clone(), LAST_TIMEOUT).await?.0),
    };
    let mut refusals = 0;
    let why = loop {
        match send().await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(NodeError::Busy)) if refusals < MAX_REFUSALS => {
                shared.host.sleep(BACKOFF.after(refusals)).await;
                refusals += 1;
            }
            Ok(Err(error)) => break error.to_string(),
            Err(error) => break error.to_string(),
        }
    };
    Err(JobError::Unwritable { piece: target.piece, why })
}
