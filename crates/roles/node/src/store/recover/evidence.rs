//! Reads the twins and the receipts at the end of a flash device, and restores the last frame from its twin.
//!
//! A twin that is whole may have been acknowledged, whatever has become of its frame. Once the frame is whole too, the
//! twin counts as its receipt.

use std::io;

use bytes::Bytes;
use weir_device::{AtBadSector, PAGE_BYTES, Readable};
use weir_wire::node::Class;

use super::load::{JournalReader, read_what_is_left};
use crate::format::{Frames, JournalHeader};
use crate::store::commit::NextPlaces;

#[derive(Default)]
pub struct Evidence {
    /// The last frame that has a receipt or a whole twin, or zero.
    pub sequence: u64,
    /// Whether a place cannot be read, so that a later frame may have had evidence there.
    pub is_incomplete: bool,
    pub newest_twin: Option<Twin>,
    pub next_places: NextPlaces,
}

pub struct Twin {
    pub sequence: u64,
    frame_offset: u64,
    bytes: Bytes,
}

/// Why a place has no twin to offer.
#[derive(PartialEq, Eq)]
enum NoTwin {
    NotWhole,
    Unreadable,
}

impl JournalReader<'_> {
    pub(super) async fn read_evidence(self) -> io::Result<Evidence> {
        let Some(secret) = self.secret else { return Ok(Evidence::default()) };
        let (mut receipts, mut twins, mut is_incomplete) = ([0; 2], [None, None], false);
        for (place, (receipt, twin)) in (0..).zip(receipts.iter_mut().zip(&mut twins)) {
            let page =
                read_what_is_left(self.device, self.geometry.receipt_offset(place), PAGE_BYTES).await?;
            match secret.decode(&page.bytes).map_err(io::Error::other)? {
                Some((sequence, _)) => *receipt = sequence,
                None => is_incomplete |= !page.bad.is_empty(),
            }
            match self.read_twin(secret, self.geometry.twin_offset(place), self.geometry.twin_bytes()).await?
            {
                Ok(whole) => *twin = Some(whole),
                Err(why) => is_incomplete |= why == NoTwin::Unreadable,
            }
        }
        let of_twins = twins.each_ref().map(|twin| twin.as_ref().map_or(0, |twin| twin.sequence));
        let older = |[first, second]: [u64; 2]| u64::from(second < first);
        Ok(Evidence {
            sequence: receipts.into_iter().chain(of_twins).fold(0, u64::max),
            is_incomplete,
            newest_twin: twins.into_iter().flatten().max_by_key(|twin| twin.sequence),
            next_places: NextPlaces { twin: older(of_twins), receipt: older(receipts) },
        })
    }

    /// Returns whether the frame had to be restored. The journal must have no later frame, which might lie in its place.
    pub(super) async fn restore_frame(self, twin: Twin) -> io::Result<bool> {
        let secret = self.secret.expect("the secret has marked the twin");
        let frame = self.read_twin(secret, twin.frame_offset, twin.bytes.len()).await?;
        if frame.is_ok_and(|frame| frame.sequence == twin.sequence) {
            return Ok(false);
        }
        tracing::info!(twin.sequence, "the journal's last frame is restored from its twin");
        self.device.write_durably(Class::Client, twin.frame_offset, vec![twin.bytes]).await?;
        Ok(true)
    }

    /// Reads either of two twins, and returns it only if it is whole.
    async fn read_twin(
        self,
        secret: Frames,
        offset: u64,
        max_bytes: usize,
    ) -> io::Result<Result<Twin, NoTwin>> {
        let Readable { mut bytes, bad } =
            self.device.read_around_bad_sectors(Class::Client, offset, max_bytes, AtBadSector::GoOn).await?;
        let whole = JournalHeader::of_whole_frame(secret, self.salt, &bytes).map_err(io::Error::other)?;
        let twin = whole.and_then(|(header, frame_bytes)| {
            let frame_offset =
                *header.twinned_at.get().filter(|&&at| self.geometry.fits_frame(at, frame_bytes))?;
            Some(Twin {
                sequence: header.sequence,
                frame_offset,
                bytes: bytes.split_to(frame_bytes).freeze(),
            })
        });
        Ok(twin.ok_or(if bad.is_empty() { NoTwin::NotWhole } else { NoTwin::Unreadable }))
    }
}
