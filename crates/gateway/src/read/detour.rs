//! Reading around a piece that is late, out of reach or damaged: from another copy, or by decoding.
//!
//! Nothing here gives up on a node for being slow while it may be the only one left.

use std::pin::{Pin, pin};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, LocalBoxFuture, pending, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use weir_core::slot::SLOT_BYTES;
use weir_core::{Layout, Scheme, Stripe};
use weir_wire::node::{Class, Read, Warm};

use super::fetch::{Errand, Failure};
use crate::map::Location;
use crate::volume::Volume;

/// A lost piece's hot slots are spread over its siblings in stretches of this many.
const STAND_IN_STRETCH: u32 = 64;
/// After this long, a node that is out is not waited for any more in this attempt.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);

impl Volume {
    /// The read is under way and late.
    pub(super) async fn read_late(
        &self,
        first: Location,
        errand: &Errand,
        mut direct: Pin<&mut impl Future<Output = Result<Bytes, Failure>>>,
    ) -> Result<Bytes, Failure> {
        let cost = self.layout_for(first, errand)?.scheme().data_pieces();
        let instead = Box::pin(async {
            if errand.read.class == Class::Client && self.cell.nodes.may_hedge(cost) {
                errand.node.doubt();
            } else {
                errand.node.found_unresponsive().await;
            }
            self.read_instead(first, errand).await
        });
        match select(&mut direct, instead).await {
            Either::Left((Ok(slots), _)) | Either::Right((Ok(slots), _)) => Ok(slots),
            Either::Left((Err(failure), instead)) => {
                // It may have the turn to decode, for which the next attempt would wait for ever.
                drop(instead);
                self.read_instead(first, errand).await.map_err(|other| other.max(failure))
            }
            Either::Right((Err(other), _)) => {
                self.last_hope(errand, direct).await.map_err(|failure| other.max(failure))
            }
        }
    }

    /// The piece's node is out, so it is asked last.
    pub(super) async fn read_around(&self, first: Location, errand: &Errand) -> Result<Bytes, Failure> {
        match self.read_instead(first, errand).await {
            Ok(slots) => Ok(slots),
            Err(other) => self.last_hope(errand, errand.run()).await.map_err(|failure| other.max(failure)),
        }
    }

    async fn last_hope(
        &self,
        errand: &Errand,
        answer: impl Future<Output = Result<Bytes, Failure>>,
    ) -> Result<Bytes, Failure> {
        let out_for_long = async {
            self.host().sleep(GIVE_UP_AFTER).await;
            errand.node.found_unresponsive().await;
        };
        match select(pin!(answer), pin!(out_for_long)).await {
            Either::Left((answer, _)) => answer,
            Either::Right(_) if errand.node.is_forgotten() => Err(Failure::Gone),
            Either::Right(_) => Err(Failure::OutOfReach),
        }
    }

    /// Fails if the layout has changed since the errand was made, so that the read starts again.
    fn layout_for(&self, first: Location, errand: &Errand) -> Result<Layout, Failure> {
        let layout = self.extents.get(first.extent()).ok_or(Failure::Gone)?.layout.unpack();
        let is_current = layout.pieces().get(errand.index).is_some_and(|piece| piece.id == errand.read.piece);
        if is_current { Ok(layout) } else { Err(Failure::Gone) }
    }

    /// Gets the errand's slots without its piece.
    pub(super) async fn read_instead(&self, first: Location, errand: &Errand) -> Result<Bytes, Failure> {
        let layout = self.layout_for(first, errand)?;
        let mut siblings: Vec<Errand> = (layout.pieces().iter().enumerate())
            .filter(|(index, _)| *index != errand.index)
            .map(|(index, piece)| Errand {
                index,
                node: self.cell.nodes.get(piece.node),
                read: Read { piece: piece.id, ..errand.read },
            })
            .collect();
        match layout.scheme() {
            Scheme::Copies(_) => {
                // A hedge must not leave a second copy on flash.
                let granule = errand.read.granule.filter(|_| errand.node.is_out());
                siblings.iter_mut().for_each(|copy| copy.read.granule = granule);
                siblings.sort_by_key(|copy| copy.node.rank());
                Ok(self.run_until_enough(siblings, 1).await?.remove(0).1)
            }
            Scheme::Stripe(stripe) => {
                let turn = (errand.read.piece.0 + u64::from(errand.read.at / STAND_IN_STRETCH))
                    % siblings.len() as u64;
                siblings.rotate_left(turn as usize);
                siblings.sort_by_key(|sibling| sibling.node.is_out());
                self.read_from_stripe(stripe, errand, siblings).await
            }
        }
    }

    /// While a piece is out, the first of its siblings keeps its hot slots on flash, so that they are decoded once.
    async fn read_from_stripe(
        &self,
        stripe: Stripe,
        errand: &Errand,
        mut siblings: Vec<Errand>,
    ) -> Result<Bytes, Failure> {
        let Read { piece, at, count, granule, .. } = errand.read;
        let stand_in =
            granule.filter(|_| errand.node.is_out()).map(|granule| (siblings[0].node.clone(), granule));
        let (mut span, mut _turn) = (at..at + count, None);
        if let Some((node, granule)) = &stand_in {
            if granule.members != 0 {
                span.start = span.start.min(granule.first + granule.members.trailing_zeros());
                span.end = span.end.max(granule.first + u32::BITS - granule.members.leading_zeros());
            }
            let ask = Errand { node: node.clone(), ..errand.clone() };
            if let Some(Ok(slots)) = node.while_responsive(ask.run()).await {
                return Ok(slots);
            }
            // The readers of a hot granule would otherwise all queue at the same few spindles.
            _turn = self.decoding.begin_or_await((piece, span.start)).await;
            if _turn.is_none()
                && let Some(Ok(slots)) = node.while_responsive(ask.run()).await
            {
                return Ok(slots);
            }
        }
        for sibling in &mut siblings {
            sibling.read = Read { at: span.start, count: span.len() as u32, granule: None, ..sibling.read };
        }
        let have = match self.run_until_enough(siblings.clone(), stripe.data()).await {
            Err(Failure::Damaged) if span.len() > count as usize => {
                let narrow = Errand { read: Read { granule: None, ..errand.read }, ..errand.clone() };
                return Box::pin(self.read_from_stripe(stripe, &narrow, siblings)).await;
            }
            gathered => gathered?,
        };
        let decoded = weir_erasure::rebuild(stripe, &have, errand.index).map_err(|_| Failure::Damaged)?;
        self.cell.counters.borrow_mut().decoded_reads += 1;
        if let Some((node, granule)) = stand_in {
            drop(node.call(&Warm { piece, at: span.start, heat: granule.heat }, decoded.clone()));
        }
        let start = (at - span.start) as usize * SLOT_BYTES;
        Ok(decoded.slice(start..start + count as usize * SLOT_BYTES))
    }

    /// Runs errands in order until `needed` have succeeded. One more starts for each that fails or whose node
    /// stops responding.
    async fn run_until_enough(
        &self,
        errands: Vec<Errand>,
        needed: usize,
    ) -> Result<Vec<(usize, Bytes)>, Failure> {
        enum Event {
            Answered(usize, Result<Bytes, Failure>),
            Stalled(usize),
        }
        let mut events: FuturesUnordered<LocalBoxFuture<'_, Event>> = FuturesUnordered::new();
        let (mut unstarted, mut unanswered) = (errands.iter(), Vec::new());
        let (mut have, mut worst, mut to_start) = (Vec::new(), Failure::Gone, needed);
        while have.len() < needed {
            for errand in unstarted.by_ref().take(std::mem::take(&mut to_start)) {
                unanswered.push(errand.index);
                let answer = errand.run();
                events.push(Box::pin(async move {
                    Event::Answered(errand.index, self.last_hope(errand, answer).await)
                }));
                events.push(
                    errand
                        .node
                        .while_responsive(pending::<()>())
                        .map(|_| Event::Stalled(errand.index))
                        .boxed_local(),
                );
            }
            if unanswered.is_empty() {
                return Err(worst);
            }
            match events.next().await.expect("an errand is unanswered") {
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
