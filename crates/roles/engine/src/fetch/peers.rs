//! Asks the other pieces of an extent until enough of them have answered: one copy, or k pieces of a stripe.
//!
//! A degraded read must succeed if it can, and add little load, so another peer is asked only in place of one that
//! fails.

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use smallvec::SmallVec;
use weir_core::{Layout, Scheme, Stripe};
use weir_wire::node::Read;

use super::rewarming::STRETCH_SLOTS;
use super::{ExtentReader, Failure, PieceRead};

impl ExtentReader {
    /// Returns the places of the other pieces, in the order in which to ask them for slot `at` of the one at
    /// `place`. The stretches of a stripe's piece are spread over its peers, which spreads both the seeks and the
    /// flash.
    pub(super) fn peer_places(&self, layout: &Layout, place: usize, at: u32) -> SmallVec<[usize; 8]> {
        let pieces = layout.pieces();
        let mut places: SmallVec<[usize; 8]> = (0..pieces.len()).filter(|&other| other != place).collect();
        let node_at = |place: usize| self.nodes().get(pieces[place].node);
        if let Scheme::Stripe(_) = layout.scheme() {
            let rotation = (pieces[place].id.0 + u64::from(at / STRETCH_SLOTS)) % places.len() as u64;
            places.rotate_left(rotation as usize);
            places.sort_by_key(|&place| {
                let node = node_at(place);
                (node.is_ejected(), node.is_late_with_reads(), self.cannot_keep(&node))
            });
        } else {
            places.sort_by_key(|&place| {
                let node = node_at(place);
                (node.rank_if(self.ownership.limits.prefers_nearest_copy()), self.cannot_keep(&node))
            });
        }
        places
    }

    /// Returns the same read for each of the other pieces, in the order in which to try them.
    pub(super) fn peers_of(&self, layout: &Layout, piece_read: &PieceRead) -> Vec<PieceRead> {
        let peer_at = |index: usize| {
            let piece = layout.pieces()[index];
            let read = Read { piece: piece.id, ..piece_read.read };
            PieceRead { index, node: self.nodes().get(piece.node), read, ..*piece_read }
        };
        self.peer_places(layout, piece_read.index, piece_read.read.at).into_iter().map(peer_at).collect()
    }

    pub(super) async fn decode(
        &self,
        stripe: Stripe,
        lost: usize,
        mut peers: Vec<PieceRead>,
    ) -> Result<Bytes, Failure> {
        peers.iter_mut().for_each(|peer| peer.read.promotion = None);
        let have = self.run_until_enough(peers, stripe.data()).await?;
        let bytes = have.iter().map(|(_, slots)| slots.len()).sum();
        let decoded = self.host().offload_if_large(bytes, move || weir_erasure::rebuild(stripe, &have, lost));
        let decoded = decoded.await.map_err(|_| Failure::Damaged)?;
        self.ownership.cell.counters.borrow_mut().decoded_reads += 1;
        Ok(decoded)
    }

    /// Runs reads in order until `needed` have succeeded. One more starts for each that fails, is stuck, or
    /// whose node stops responding.
    pub(super) async fn run_until_enough(
        &self,
        piece_reads: Vec<PieceRead>,
        needed: usize,
    ) -> Result<Vec<(usize, Bytes)>, Failure> {
        enum Event {
            Answered(usize, Result<Bytes, Failure>),
            Stalled(usize),
        }
        let mut events: FuturesUnordered<LocalBoxFuture<'_, Event>> = FuturesUnordered::new();
        let (mut unstarted, mut unanswered) = (piece_reads.iter(), Vec::new());
        let (mut have, mut worst, mut to_start) = (Vec::new(), Failure::Gone, needed);
        while have.len() < needed {
            for piece_read in unstarted.by_ref().take(std::mem::take(&mut to_start)) {
                unanswered.push(piece_read.index);
                let answer = piece_read.run();
                events.push(Box::pin(async move {
                    Event::Answered(piece_read.index, self.final_wait(piece_read, answer).await)
                }));
                events.push(
                    piece_read
                        .node
                        .while_responsive(self.until_stuck(piece_read))
                        .map(|_| Event::Stalled(piece_read.index))
                        .boxed_local(),
                );
            }
            if unanswered.is_empty() {
                return Err(worst);
            }
            match events.next().await.expect("a read is unanswered") {
                Event::Stalled(index) => to_start = unanswered.contains(&index).into(),
                Event::Answered(index, answer) => {
                    unanswered.retain(|&other| other != index);
                    match answer {
                        Ok(slots) => have.push((index, slots)),
                        Err(failure) => (worst, to_start) = (worst.max(failure), 1),
                    }
                }
            }
        }
        Ok(have)
    }
}
