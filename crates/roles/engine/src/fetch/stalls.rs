//! Keeps a volume from standing still while the spindles have long queues, as they have while flash is cold.
//!
//! A node cannot tell which of its waiting reads is all that a guest is waiting for. So once a volume has had no answer
//! for a while, one slot of a late read is asked for again, ahead of everybody. The spindle serves both with one seek.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use weir_core::compat::Added;
use weir_wire::node::{Class, Flow, Read};

use super::{ExtentReader, LATE_AFTER, PieceRead};
use crate::cell::Lane;
use crate::extents::Location;

const STALLED_AFTER: Duration = Duration::from_millis(60);

impl ExtentReader {
    /// Waits for a read that is late, or that goes around its piece, and hurries it if its volume stalls.
    pub(super) async fn hurried_if_stalled<T>(
        &self,
        first: Location,
        piece_read: &PieceRead,
        read: impl Future<Output = T>,
    ) -> T {
        let watch = async {
            self.hurry_once_stalled(first, piece_read).await;
            pending().await
        };
        select(pin!(read), pin!(watch)).await.factor_first().0
    }

    async fn hurry_once_stalled(&self, first: Location, piece_read: &PieceRead) {
        let (host, requests) = (self.host(), &self.ownership.recent_requests);
        if (piece_read.read.class, piece_read.lane) != (Class::Client, Lane::Urgent) {
            return;
        }
        let is_decoded = piece_read.starts_elsewhere();
        host.sleep(if is_decoded { STALLED_AFTER } else { STALLED_AFTER - LATE_AFTER }).await;
        while requests.unanswered_for(host.now()) < STALLED_AFTER {
            host.sleep(STALLED_AFTER.saturating_sub(requests.unanswered_for(host.now()))).await;
        }
        if self.nodes().are_overloaded() {
            return;
        }
        // The volume's other reads then wait their turn.
        requests.note_answer(host.now());
        let Ok(extent) = self.extent_for(first, piece_read) else { return };
        let awaited =
            if is_decoded { self.peers_of(&extent.layout, piece_read) } else { vec![piece_read.clone()] };
        for PieceRead { node, read, .. } in awaited.into_iter().filter(|it| !it.starts_elsewhere()) {
            let flow = Flow { is_stalled: Added::always(()), ..read.flow };
            drop(node.call(&Read { count: 1, promotion: None, flow, ..read }));
        }
    }
}
