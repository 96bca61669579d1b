//! Asking the other pieces of an extent until enough of them have answered: one copy, or k pieces of a stripe.
//!
//! There are two ways, for two situations. An ordinary degraded read must succeed if it can, and add little load, so
//! `run_until_enough` asks another peer only in place of one that fails. A reconstruction cache is filled while a dead
//! node's readers crowd the spindles, so `decode_spans` also asks around a peer that is merely slow, and at any
//! failure leaves the read to the first way.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use weir_core::slot::are_intact;
use weir_core::{Layout, Scheme, Stripe};
use weir_wire::node::{Gather, Read};

use super::{ExtentReader, Failure, PieceRead};

/// A lost piece's hot slots are spread over its peers in stretches of this many.
pub const STRETCH_SLOTS: u32 = 256;
/// A decode that has waited this long asks the peers that it could do without, too.
const HEDGE_AFTER: Duration = Duration::from_millis(80);

impl ExtentReader {
    /// Returns the same read for each of the other pieces, in the order in which to try them.
    pub(super) fn peers_of(&self, layout: &Layout, piece_read: &PieceRead) -> Vec<PieceRead> {
        let mut peers: Vec<PieceRead> = (layout.pieces().iter().enumerate())
            .filter(|(index, _)| *index != piece_read.index)
            .map(|(index, piece)| PieceRead {
                index,
                node: self.nodes().get(piece.node),
                read: Read { piece: piece.id, ..piece_read.read },
                ..*piece_read
            })
            .collect();
        if let Scheme::Stripe(_) = layout.scheme() {
            let rotation = (piece_read.read.piece.0 + u64::from(piece_read.read.at / STRETCH_SLOTS))
                % peers.len() as u64;
            peers.rotate_left(rotation as usize);
            peers.sort_by_key(|peer| peer.node.is_ejected());
        } else {
            peers.sort_by_key(|copy| copy.node.rank());
        }
        peers
    }

    pub(super) async fn decode(
        &self,
        stripe: Stripe,
        lost: usize,
        mut peers: Vec<PieceRead>,
    ) -> Result<Bytes, Failure> {
        peers.iter_mut().for_each(|peer| peer.read.promotion = None);
        self.decode_from(stripe, &self.run_until_enough(peers, stripe.data()).await?, lost)
    }

    /// Makes one call to each peer, and gives up at any trouble.
    pub(super) async fn decode_spans(
        &self,
        stripe: Stripe,
        lost: usize,
        peers: &[PieceRead],
        spans: &[Range<u32>],
    ) -> Option<Bytes> {
        let slots = spans.iter().map(|span| span.len() as u32).sum();
        let gather = async |PieceRead { index, node, read, .. }: &PieceRead| {
            let read_of = |span: &Range<u32>| Read {
                at: span.start,
                count: span.len() as u32,
                promotion: None,
                ..*read
            };
            let call = Gather { reads: spans.iter().map(read_of).collect() };
            match node.while_responsive(node.call(&call, Bytes::new())).await {
                Some(Ok((Ok(_), all))) if are_intact(&all, slots) => Ok((*index, all)),
                _ => Err(()),
            }
        };
        // Where so many decodes are asked for at once, some spindle's queue grows far longer than the others'.
        let after_a_while = async |(nth, peer): (usize, &PieceRead)| {
            if nth >= stripe.data() {
                self.host().sleep(HEDGE_AFTER).await;
            }
            gather(peer).await
        };
        let asked =
            peers.iter().enumerate().filter(|(nth, peer)| *nth < stripe.data() || !peer.node.is_ejected());
        let answers: FuturesUnordered<_> = asked.map(after_a_while).collect();
        let have: Vec<_> = answers.take(stripe.data()).try_collect().await.ok()?;
        self.decode_from(stripe, &have, lost).ok()
    }

    fn decode_from(&self, stripe: Stripe, have: &[(usize, Bytes)], lost: usize) -> Result<Bytes, Failure> {
        let decoded = weir_erasure::rebuild(stripe, have, lost).map_err(|_| Failure::Damaged)?;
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
                        .while_responsive(self.until_stuck())
                        .map(|_| Event::Stalled(piece_read.index))
                        .boxed_local(),
                );
            }
            if unanswered.is_empty() {
                return Err(worst);
            }
            match events.next().await.expect("an piece_read is unanswered") {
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
