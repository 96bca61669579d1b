//! Reading a stripe's piece that is out. One of its siblings stands in for it, by keeping its hot slots on flash.
//!
//! Just after a node has died its readers ask for more decodes than the spindles can do. So each decode also
//! takes in the other hot granules of its stretch, for no more seeks.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use weir_core::slot::{self, SLOT_BYTES, are_intact};
use weir_core::{Heat, Stripe};
use weir_wire::node::{Class, Gather, Read, Warm};

use super::fetch::{Errand, Failure};
use crate::map::page;
use crate::volume::Volume;

/// A lost piece's hot slots are spread over its siblings in stretches of this many.
pub const STRETCH_SLOTS: u32 = 256;
/// A granule that was read once or twice is not worth a read on speculation.
pub const WORTH_A_READ: Heat = Heat(3);
const MAX_NEIGHBOURS: usize = 15;
/// A decode that has waited this long asks the siblings that it could do without, too.
const SPARE_AFTER: Duration = Duration::from_millis(80);

/// Slots of the piece that is out.
type Span = (Range<u32>, Heat);

impl Volume {
    /// The first of the `siblings` is the stand-in.
    pub(super) async fn read_from_stand_in(
        &self,
        stripe: Stripe,
        errand: &Errand,
        siblings: Vec<Errand>,
    ) -> Result<Bytes, Failure> {
        let Read { piece, at, count, class, .. } = errand.read;
        let ask = Errand { node: siblings[0].node.clone(), ..errand.clone() };
        let from_flash = async || ask.node.while_responsive(ask.run()).await?.ok();
        if let Some(slots) = from_flash().await {
            return Ok(slots);
        }
        // The readers of a hot stretch would otherwise all queue at the same few spindles. A client does not wait
        // for a decode in the background, which is itself waiting for clients.
        let turn = self.decoding.begin_or_await((piece, at / STRETCH_SLOTS, class == Class::Client)).await;
        if turn.is_none()
            && let Some(slots) = from_flash().await
        {
            return Ok(slots);
        }
        let mut spans = vec![span_of(errand)];
        spans.extend(turn.iter().flat_map(|_| self.hot_neighbours(errand)));
        let Some(mut decoded) = self.decode_spans(stripe, errand.index, &siblings, &spans).await else {
            return self.decode(stripe, errand.index, siblings).await;
        };
        let wanted = slot::slice(&decoded, at - spans[0].0.start, count);
        for (span, heat) in spans {
            let slots = decoded.split_to(span.len() * SLOT_BYTES);
            drop(ask.node.call(&Warm { piece, at: span.start, heat }, slots));
        }
        Ok(wanted)
    }

    /// None for a granule that is not hot itself: the others may well have been decoded already.
    fn hot_neighbours(&self, errand: &Errand) -> Vec<Span> {
        let (own, heat) = span_of(errand);
        if heat < WORTH_A_READ {
            return Vec::new();
        }
        let stretch_of = |errand: &Errand| (errand.read.piece, errand.read.at / STRETCH_SLOTS);
        let near = self.hot_blocks_on(&[errand.node.id], errand.block / page::FANOUT).into_iter();
        let near = near.filter_map(|(_, block, at)| self.errand(at, 1, self.want_for(block, at, true)).ok());
        near.filter(|other| stretch_of(other) == stretch_of(errand) && !own.contains(&other.read.at))
            .map(|other| span_of(&other))
            .take(MAX_NEIGHBOURS)
            .collect()
    }

    /// One try, with one call to each sibling. Gives up at any trouble.
    async fn decode_spans(
        &self,
        stripe: Stripe,
        lost: usize,
        siblings: &[Errand],
        spans: &[Span],
    ) -> Option<Bytes> {
        let slots = spans.iter().map(|(span, _)| span.len() as u32).sum();
        let gather = async |Errand { index, node, read, .. }: &Errand| {
            let read_of =
                |(span, _): &Span| Read { at: span.start, count: span.len() as u32, granule: None, ..*read };
            let call = Gather { reads: spans.iter().map(read_of).collect() };
            match node.while_responsive(node.call(&call, Bytes::new())).await {
                Some(Ok((Ok(()), all))) if are_intact(&all, slots) => Ok((*index, all)),
                _ => Err(()),
            }
        };
        // Where so many decodes are asked for at once, some spindle's queue grows far longer than the others'.
        let after_a_while = async |(nth, sibling): (usize, &Errand)| {
            if nth >= stripe.data() {
                self.host().sleep(SPARE_AFTER).await;
            }
            gather(sibling).await
        };
        let asked = siblings
            .iter()
            .enumerate()
            .filter(|(nth, sibling)| *nth < stripe.data() || !sibling.node.is_out());
        let answers: FuturesUnordered<_> = asked.map(after_a_while).collect();
        let have: Vec<_> = answers.take(stripe.data()).try_collect().await.ok()?;
        self.rebuild(stripe, &have, lost).ok()
    }
}

/// From the first to the last slot that it reads, or would have promoted with them.
fn span_of(errand: &Errand) -> Span {
    let Read { at, count, granule, .. } = errand.read;
    let mut span = at..at + count;
    if let Some(granule) = granule.filter(|granule| granule.members != 0) {
        span.start = span.start.min(granule.first + granule.members.trailing_zeros());
        span.end = span.end.max(granule.first + u32::BITS - granule.members.leading_zeros());
    }
    (span, granule.map_or(Heat::COLD, |granule| granule.heat))
}
