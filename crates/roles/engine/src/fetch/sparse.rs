//! Reads only those slots of a range that a flush or a merge needs. Their node passes over the others without a seek, and does
//! not send them.
//!
//! Only a piece that is healthy, or merely late, is read this way. At any other trouble the caller reads the whole range.

use std::pin::pin;

use bytes::Bytes;
use futures::FutureExt;
use weir_core::ExtentNumber;
use weir_core::slot::{self, bytes_of};
use weir_format::protection::Revealed;
use weir_wire::node::{Class, Gather, Read};

use super::{ExtentReader, LATE_AFTER, PieceRead, ReadOptions, failure_of};
use crate::extents::Location;

impl ExtentReader {
    /// Returns the `wanted` slots, whose numbers rise. It gives `None` if there is no gap between them.
    pub async fn fetch_sparsely(&self, extent: ExtentNumber, wanted: &[u32]) -> Option<Revealed> {
        let (first, count) = (Location::new(extent, *wanted.first()?), wanted.last()? + 1 - wanted[0]);
        let is_squeezed = self.extents.get(extent)?.squeezed_from.is_some();
        if count as usize == wanted.len()
            || is_squeezed
            || self.must_compare(extent)
            || self.extents.has_lost(first, count)
        {
            return None;
        }
        let (key, options) = (self.key_of_extent(extent), ReadOptions::plain(Class::Background));
        let whole = self.piece_read(first, count, options).ok();
        let whole = whole.filter(|it| it.read.count == count && !it.starts_elsewhere())?;
        let stored = self.gather(first, &whole, wanted).await?;
        // Signatures cover all that checksums do.
        (key.is_some() || slot::are_intact(&stored, wanted.len() as u32)).then_some(())?;
        self.reveal(extent, key, wanted.iter().copied(), stored, options.class).await.ok()
    }

    async fn gather(&self, first: Location, whole: &PieceRead, wanted: &[u32]) -> Option<Bytes> {
        let read_of = |stretch: &[u32]| Read {
            at: whole.read.at + stretch[0] - first.slot(),
            count: stretch.len() as u32,
            ..whole.read
        };
        let reads = wanted.chunk_by(|one, next| one + 1 == *next).map(read_of).collect();
        let wanted_bytes = bytes_of(wanted.len() as u32);
        self.nodes().detours().note_read(wanted.len() as u32);
        let mut direct = pin!(whole.send(Gather { reads }).map(|answer| match answer {
            Ok((Ok(_), slots)) if slots.len() as u64 == wanted_bytes => Ok(slots),
            other => Err(failure_of(&whole.node, other)),
        }));
        let stored = match self.host().timeout(LATE_AFTER, &mut direct).await {
            Ok(answer) => answer.ok()?,
            Err(_) => Box::pin(self.read_late(first, whole, direct)).await.ok()?,
        };
        if stored.len() as u64 == wanted_bytes {
            return Some(stored);
        }
        // The other pieces have supplied the whole range.
        let slots = wanted.iter().map(|number| slot::slice(&stored, number - first.slot(), 1));
        Some(Vec::from_iter(slots).concat().into())
    }
}
