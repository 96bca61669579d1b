//! Reading a stripe's piece whose node is ejected. One of its peers keeps its hot slots on flash, once they are decoded.
//!
//! Just after a node has died its readers ask for more decodes than the spindles can do. So each decode also
//! takes in the other hot granules of its stretch, for no more seeks.

use std::ops::Range;
use std::rc::Weak;

use bytes::Bytes;
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{Heat, NodeId, Promotion, Stripe};
use weir_wire::node::{Class, Read, Warm};

use super::peers::STRETCH_SLOTS;
use super::{ExtentReader, Failure, PieceRead, ReadOptions};
use crate::extents::Location;

/// A granule that was read once or twice is not worth a read on speculation.
pub const WORTH_A_READ: Heat = Heat::of_reads(3);
const MAX_NEIGHBOURS: usize = 15;

/// Slots of the piece that is being decoded.
type Span = (Range<u32>, Heat);

/// Whoever knows which blocks are being read, and where they are.
pub trait HotBlocks {
    /// Returns how to read each hot granule near `block` that is usually read from `node`.
    fn near(&self, block: u64, node: NodeId) -> Vec<(Location, ReadOptions)>;
}

impl ExtentReader {
    pub fn take_hints_from(&self, hot_blocks: Weak<dyn HotBlocks>) {
        self.hot_blocks.get_or_init(|| hot_blocks);
    }

    /// The first of the `peers` keeps the cache.
    pub(super) async fn read_from_reconstruction_cache(
        &self,
        stripe: Stripe,
        piece_read: &PieceRead,
        peers: Vec<PieceRead>,
    ) -> Result<Bytes, Failure> {
        let Read { piece, at, count, class, .. } = piece_read.read;
        let ask = PieceRead { node: peers[0].node.clone(), ..piece_read.clone() };
        let from_flash = async || ask.node.while_responsive(ask.run()).await?.ok();
        if let Some(slots) = from_flash().await {
            return Ok(slots);
        }
        // The readers of a hot stretch would otherwise all queue at the same few spindles. A client does not wait
        // for a decode in the background, which is itself waiting for clients.
        let leader = self.decoding.begin_or_await((piece, at / STRETCH_SLOTS, class == Class::Client)).await;
        if leader.is_none()
            && let Some(slots) = from_flash().await
        {
            return Ok(slots);
        }
        let mut spans = vec![span_of(piece_read)];
        spans.extend(leader.iter().flat_map(|_| self.hot_neighbours(piece_read)));
        let ranges: Vec<_> = spans.iter().map(|(span, _)| span.clone()).collect();
        let Some(mut decoded) = self.decode_spans(stripe, piece_read.index, &peers, &ranges).await else {
            return self.decode(stripe, piece_read.index, peers).await;
        };
        let wanted = slot::slice(&decoded, at - spans[0].0.start, count);
        for (span, heat) in spans {
            let slots = decoded.split_to(span.len() * SLOT_BYTES);
            drop(ask.node.call(&Warm { piece, at: span.start, heat }, slots));
        }
        Ok(wanted)
    }

    /// Returns nothing for a granule that is not hot itself: the others may well have been decoded already.
    fn hot_neighbours(&self, piece_read: &PieceRead) -> Vec<Span> {
        let (own, heat) = span_of(piece_read);
        if heat < WORTH_A_READ {
            return Vec::new();
        }
        let stretch_of = |piece_read: &PieceRead| (piece_read.read.piece, piece_read.read.at / STRETCH_SLOTS);
        let hot_blocks = self.hot_blocks.get().and_then(Weak::upgrade);
        let near = hot_blocks.iter().flat_map(|hot| hot.near(piece_read.block, piece_read.node.id));
        let near = near.filter_map(|(at, options)| self.piece_read(at, 1, options).ok());
        near.filter(|other| stretch_of(other) == stretch_of(piece_read) && !own.contains(&other.read.at))
            .map(|other| span_of(&other))
            .take(MAX_NEIGHBOURS)
            .collect()
    }
}

/// Returns the span from the first to the last slot that it reads, or of the rest of their granules.
fn span_of(piece_read: &PieceRead) -> Span {
    let Read { at, count, promotion, .. } = piece_read.read;
    let Promotion { heat, granule_reach: (before, after), .. } = promotion.unwrap_or_default();
    (at - u32::from(before)..at + count + u32::from(after), heat)
}
