//! Has the owner of a shared volume hold all of it for one attachment, so that its next writes conflict with nobody's.
//!
//! No safety rests on this. An owner that cannot be reached, or whose release lacks the call, holds nothing.

use std::time::Duration;

use futures::channel::oneshot;
use weir_core::compat::Gate;
use weir_wire::forward::HoldVolume;
use weir_wire::types::writers::AttachmentId;

use super::{Owner, Route};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(5);
const ANSWERED_WITHIN: Duration = Duration::from_secs(1);

impl Route {
    /// Once it is the attachment's turn, this sends a guard. The hold ends when that is dropped, or lapses at the owner.
    pub async fn hold_volume(&self, attachment: AttachmentId, held: oneshot::Sender<oneshot::Sender<()>>) {
        let link = match self.find_owner(&held).await {
            // An earlier release closes the link at this call.
            Ok(Owner::Elsewhere(link, _)) => Some(link.another()),
            Ok(Owner::Here(_) | Owner::Unknown) | Err(_) => None,
        };
        let ask = async |is_over| {
            let call = HoldVolume { gate: Gate::early(), volume: self.info.id, attachment, is_over };
            match &link {
                Some(link) => {
                    matches!(self.host.timeout(ANSWERED_WITHIN, link.call(&call)).await, Ok(Ok(true)))
                }
                None => self.hold_here(call),
            }
        };
        while !held.is_canceled() && ask(false).await {
            self.host.sleep(ASK_AGAIN_AFTER).await;
        }
        let (guard, dropped) = oneshot::channel();
        drop(held.send(guard));
        let _ = dropped.await;
        ask(true).await;
    }

    /// Returns whether others are still ahead.
    pub fn hold_here(&self, call: HoldVolume) -> bool {
        matches!(self.usable_owner(), Owner::Here(volume) if volume.write_serializer.hold_volume(call, self.host.now()))
    }
}
