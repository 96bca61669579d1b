//! Calls to nodes. None leaves before the changes that led to it are durable.

use std::rc::Rc;
use std::time::Duration;

use weir_core::NodeId;
use weir_core::slot::MAX_EXTENT_SLOTS;
use weir_wire::node::{Inventory, RecordMetadataVersion, SealAndDelete};
use weir_wire::rpc::Call;

use super::office::Office;
use crate::cell::Chore;
use crate::membership::Settlement;

/// A link notices a dead node in seconds. The limits here are for a live one whose work is stuck.
const LIMIT: Duration = Duration::from_secs(60);
/// On top of that, for work on data: about a second for each mebibyte.
const LIMIT_PER_SLOT: Duration = Duration::from_millis(4);

pub async fn run(office: Rc<Office>, node: NodeId, chore: Chore) {
    // A witness is told only of what is durable already, and a lease may be waiting for it.
    if !matches!(chore, Chore::RecordMetadataVersion) && office.durable(()).await.is_err() {
        return;
    }
    let metadata_version = office.leadership.metadata_version();
    match chore {
        Chore::RecordMetadataVersion => {
            if let Some(Ok(())) = ask(&office, node, &RecordMetadataVersion { metadata_version }, 0).await {
                office.decide(|cell| cell.note_witness(node, metadata_version.revision));
                office.stirred.raise();
            }
        }
        Chore::Inventory { serial } => {
            let piece_list =
                ask(&office, node, &Inventory { metadata_version }, 0).await.and_then(Result::ok);
            office.decide(|cell| cell.inventory_taken(node, serial, piece_list));
        }
        Chore::SealAndDelete(Settlement { seal, delete }) => {
            let call = SealAndDelete { metadata_version, seal, delete };
            let flawed = ask(&office, node, &call, 0).await.and_then(Result::ok);
            office.decide(|cell| {
                cell.settled(node, Settlement { seal: call.seal, delete: call.delete }, flawed)
            });
        }
        Chore::Build(job, call) => {
            let outcome = ask(&office, node, &call, call.source.slots).await;
            office.decide(|cell| cell.job_ended(job, outcome));
        }
        Chore::Scrub { pass, call } => {
            let outcome = ask(&office, node, &call, MAX_EXTENT_SLOTS).await.and_then(Result::ok);
            office.decide(|cell| cell.scrubbed(node, pass, outcome));
        }
        Chore::CheckParity { pass, extent, call } => {
            let outcome = ask(&office, node, &call, call.source.slots).await;
            office.decide(|cell| cell.parity_checked(pass, extent, outcome));
        }
    }
}

/// None if no answer came. The call may have taken effect all the same.
async fn ask<C: Call>(office: &Rc<Office>, node: NodeId, call: &C, slots: u32) -> Option<C::Reply> {
    let pending = office.with_link(node, |link| link.call(call));
    office.host.timeout(LIMIT + LIMIT_PER_SLOT * slots, pending).await.ok()?.ok()
}
