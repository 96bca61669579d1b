//! Reading a stripe's piece that is out. One of its siblings stands in for it, by keeping its hot slots on flash.
//!
//! Just after a node has died its readers ask for more decodes than the spindles can do. So each decode also
//! takes in the other hot granules of its stretch, for no more seeks.

use std::ops::Range;

use bytes::Bytes;
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{Heat, Stripe};
use weir_wire::node::{Class, Read, Warm};

use super::fetch::{Failure, PieceRead};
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
        piece_read: &PieceRead,
        siblings: Vec<PieceRead>,
    ) -> Result<Bytes, Failure> {
        let Read { piece, at, count, class, .. } = piece_read.read;
        let ask = PieceRead { node: siblings[0].node.clone(), ..piece_read.clone() };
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
        let mut spans = vec![span_of(piece_read)];
        spans.extend(turn.iter().flat_map(|_| self.hot_neighbours(piece_read)));
        let ranges: Vec<_> = spans.iter().map(|(span, _)| span.clone()).collect();
        let Some(mut decoded) = self.decode_spans(stripe, piece_read.index, &siblings, &ranges).await else {
            return self.decode(stripe, piece_read.index, siblings).await;
        };
        let wanted = slot::slice(&decoded, at - spans[0].0.start, count);
        for (span, heat) in spans {
            let slots = decoded.split_to(span.len() * SLOT_BYTES);
            drop(ask.node.call(&Warm { piece, at: span.start, heat }, slots));
        }
        Ok(wanted)
    }

    /// None for a granule that is not hot itself: the others may well have been decoded already.
    fn hot_neighbours(&self, piece_read: &PieceRead) -> Vec<Span> {
        let (own, heat) = span_of(piece_read);
        if heat < WORTH_A_READ {
            return Vec::new();
        }
        let stretch_of = |piece_read: &PieceRead| (piece_read.read.piece, piece_read.read.at / STRETCH_SLOTS);
        let near = self.hot_blocks_on(&[piece_read.node.id], piece_read.block / page::FANOUT).into_iter();
        let near =
            near.filter_map(|(_, block, at)| self.piece_read(at, 1, self.options_for(block, at, true)).ok());
        near.filter(|other| stretch_of(other) == stretch_of(piece_read) && !own.contains(&other.read.at))
            .map(|other| span_of(&other))
            .take(MAX_NEIGHBOURS)
            .collect()
    }
}

/// From the first to the last slot that it reads, or would have promoted with them.
fn span_of(piece_read: &PieceRead) -> Span {
    let Read { at, count, granule, .. } = piece_read.read;
    let mut span = at..at + count;
    if let Some(granule) = granule.filter(|granule| granule.members != 0) {
        span.start = span.start.min(granule.first + granule.members.trailing_zeros());
        span.end = span.end.max(granule.first + u32::BITS - granule.members.leading_zeros());
    }
    (span, granule.map_or(Heat::COLD, |granule| granule.heat))
}
