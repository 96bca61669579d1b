//! Reading a stripe's piece that is out. One of its siblings stands in for it, by keeping its hot slots on flash.
//!
//! Just after a node has died its readers ask for more decodes than the spindles can do. So each decode also
//! takes in the other hot granules of its stretch, for no more seeks.

use std::ops::Range;

use bytes::Bytes;
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{Heat, Stripe};
use weir_wire::node::{Class, Read, Warm};

use super::fetch::{Errand, Failure};
use super::siblings::STRETCH_SLOTS;
use crate::map::page;
use crate::volume::Volume;

/// A granule that was read once or twice is not worth a read on speculation.
pub const WORTH_A_READ: Heat = Heat(3);
const MAX_NEIGHBOURS: usize = 15;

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
        let ranges: Vec<_> = spans.iter().map(|(span, _)| span.clone()).collect();
        let Some(mut decoded) = self.decode_spans(stripe, errand.index, &siblings, &ranges).await else {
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
