//! Reads a spindle's table and a flash device's journal.

use std::io;
use std::ops::RangeInclusive;

use bytes::{BufMut, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use weir_core::PieceId;
use weir_device::{AtBadSector, Device, PAGE_BYTES, Readable};
use weir_wire::node::Class;

use crate::format::{
    FlashGeometry, Frames, JournalHeader, Landmark, LoggedChange, Membership, PAGE, Salt,
    SavedMetadataVersions, ScannedFrame, SegmentContents, SpindleGeometry, Table, TableArea,
};
use crate::store::commit::NextPlaces;

const SEGMENTS_AT_ONCE: usize = 8;

/// Reads bytes for which there is no other source. A bad sector reads as zeros, like any other damage.
pub async fn read_with_retries(device: &Device, offset: u64, bytes: usize) -> io::Result<BytesMut> {
    Ok(read_what_is_left(device, offset, bytes).await?.bytes)
}

/// This is [`read_with_retries`] for a caller to whom zeros would mean that nothing was written.
pub async fn read_what_is_left(device: &Device, offset: u64, bytes: usize) -> io::Result<Readable> {
    let found = device.read_around_bad_sectors(Class::Client, offset, bytes, AtBadSector::GoOn).await?;
    check_has_whole_page(&found, offset).map(|()| found)
}

pub fn check_has_whole_page(found: &Readable, offset: u64) -> io::Result<()> {
    let bad_pages = found.bad.chunk_by(|one, next| one.start / PAGE == next.start / PAGE).count();
    if bad_pages * PAGE_BYTES >= found.bytes.len().max(2 * PAGE_BYTES) {
        return Err(io::Error::other(format!("{bad_pages} pages from byte {offset} on cannot be read")));
    }
    Ok(())
}

pub async fn read_table(device: &Device, frames: Frames, geometry: SpindleGeometry) -> io::Result<Table> {
    let mut areas: [TableArea; 2] = Default::default();
    for (number, area) in areas.iter_mut().enumerate() {
        let mut bytes = BytesMut::new();
        while let Some(wanted) =
            area.scan(frames, &bytes, geometry.table_bytes as usize).map_err(io::Error::other)?
        {
            let offset = geometry.table_offset(number) + bytes.len() as u64;
            bytes.put_slice(&read_with_retries(device, offset, wanted - bytes.len()).await?);
        }
    }
    Ok(Table::of(areas))
}

#[derive(Clone, Copy)]
pub struct JournalReader<'a> {
    pub device: &'a Device,
    /// These are marked by the identity, as summaries are, and the segments from before the secret.
    pub frames: Frames,
    pub secret: Option<Frames>,
    pub salt: Salt,
    pub geometry: FlashGeometry,
}

/// All that a journal holds except its slots, which may be too many to list.
#[derive(Default)]
pub struct JournalRecords {
    /// The segments that have frames, oldest first.
    pub segments: Vec<u32>,
    /// Those of them that the identity marks, each with the offset at which its last frame ends.
    pub ends: Vec<(u32, usize)>,
    /// The newest change to each piece, with its segment.
    pub changes: FxHashMap<PieceId, (u32, LoggedChange)>,
    /// The newest membership, with its segment.
    pub membership: Option<(u32, Membership)>,
    pub metadata_versions: SavedMetadataVersions,
    pub last_sequence: u64,
    pub first_unconfirmed: u64,
    /// The segment with the last frame, unless it has been closed.
    pub head: Option<(u32, SegmentContents)>,
    /// Whether the secret marks the last frame, which shows that it is durable in the label.
    pub uses_secret: bool,
    /// The head's first frame.
    pub landmark: Option<Landmark>,
    /// The last frame that is known to have been durable, or zero.
    pub receipt: u64,
    pub next_places: NextPlaces,
    /// Whether a frame cannot be found that is too recent for any summary or length to tell what it held.
    pub has_hole: bool,
    /// Whether a receipt or a twin cannot be read, so that nothing shows the last frame that was found to be the last.
    pub lacks_evidence: bool,
}

/// A segment that has frames. They are listed unless it has a summary.
struct Found {
    segment: u32,
    sequences: RangeInclusive<u64>,
    end_bytes: usize,
    frames: Option<Vec<ScannedFrame>>,
}

enum Summary {
    Valid(Box<SegmentContents>),
    /// The segment must be scanned.
    Missing,
    /// An end mark is in the place of the first frame, so the segment is known to be empty.
    Erased,
}

/// Walks back from the last frame to the last start, which skips a sequence number but no page. It leaves the head only
/// for the segments that the head's first commit has closed, and only if those `may_lack_lengths`.
fn has_hole(oldest_first: &[Found], may_lack_lengths: bool, receipt: u64) -> bool {
    let mut closing_commit = None;
    for (place, found) in oldest_first.iter().enumerate().rev() {
        let Some(frames @ [first, ..]) = found.frames.as_deref() else { break };
        for pair in frames.windows(2).rev() {
            if pair[1].follows_hole || pair[1].sequence > pair[0].sequence + 1 {
                return pair[1].follows_hole;
            }
        }
        let closing_commit = *closing_commit.get_or_insert(first.first_unconfirmed);
        if first.follows_hole || !may_lack_lengths || place == 0 || first.sequence < closing_commit {
            return first.follows_hole;
        }
        let last_before = *oldest_first[place - 1].sequences.end();
        let may_follow_tear = first.first_unconfirmed < first.sequence && receipt <= last_before;
        if last_before + 1 != first.sequence && !may_follow_tear {
            return !first.has_membership;
        }
    }
    false
}

impl JournalReader<'_> {
    pub async fn read_records(self) -> io::Result<JournalRecords> {
        let evidence = self.read_evidence().await?;
        let mut records = self.read_frames(evidence.sequence).await?;
        if let Some(twin) = evidence.newest_twin.filter(|twin| twin.sequence >= records.last_sequence)
            && self.restore_frame(twin).await?
        {
            records = self.read_frames(evidence.sequence).await?;
        }
        Ok(JournalRecords {
            next_places: evidence.next_places,
            lacks_evidence: evidence.is_incomplete,
            ..records
        })
    }

    async fn read_frames(self, receipt: u64) -> io::Result<JournalRecords> {
        let mut records = JournalRecords { receipt, ..JournalRecords::default() };
        let (mut order, mut membership_sequence) = (Vec::new(), 0);
        let mut segments = std::pin::pin!(self.read_segments((0..self.geometry.segments).collect(), true));
        // Empty segments are used in order, so only the first that looks empty can be a head without its first frame.
        let mut may_hide_head = self.secret.is_some();
        while let Some((segment, mut contents, mut scanned)) = segments.try_next().await? {
            if contents.first_sequence == 0 && scanned.is_none() && std::mem::take(&mut may_hide_head) {
                (contents, scanned) = self.scan(segment).await.map(|(it, frames)| (it, Some(frames)))?;
            }
            if contents.first_sequence == 0 {
                continue;
            }
            let (sequences, is_scanned) =
                (contents.first_sequence..=contents.last_sequence, scanned.is_some());
            order.push(Found { segment, sequences, end_bytes: contents.end_bytes, frames: scanned });
            for logged in &contents.changes {
                let known = records.changes.get(&logged.change.piece());
                if known.is_none_or(|(_, known)| known.sequence < logged.sequence) {
                    records.changes.insert(logged.change.piece(), (segment, logged.clone()));
                }
            }
            if let Some(membership) =
                contents.membership.as_ref().filter(|_| contents.last_sequence > membership_sequence)
            {
                (records.membership, membership_sequence) =
                    (Some((segment, membership.clone())), contents.last_sequence);
            }
            if contents.last_sequence > records.last_sequence {
                (records.last_sequence, records.first_unconfirmed) =
                    (contents.last_sequence, contents.first_unconfirmed);
                records.metadata_versions = contents.metadata_versions;
                records.head = is_scanned.then_some((segment, contents));
            }
        }
        order.sort_unstable_by_key(|found| (*found.sequences.start(), found.segment));
        if let Some((secret, newest)) = self.secret.zip(order.last()) {
            let start = self.read_start(newest.segment).await?;
            records.uses_secret = self.frames_of(&start).0 == secret.0;
            let offset = self.geometry.first_frame_offset(newest.segment);
            records.landmark = Landmark::of(secret, offset, &start).filter(|_| records.head.is_some());
        }
        records.ends = self.ends_before_secret(&order).await?;
        // Where no segment has a summary, the commit after the head's first has the lengths.
        let is_head_new = order.last().and_then(|head| head.frames.as_ref()).is_some_and(|it| it.len() == 1);
        let may_lack_lengths = records.uses_secret && (is_head_new || self.geometry.summary_bytes > 0);
        records.has_hole = has_hole(&order, may_lack_lengths, records.receipt);
        records.segments = order.into_iter().map(|found| found.segment).collect();
        Ok(records)
    }

    async fn ends_before_secret(self, oldest_first: &[Found]) -> io::Result<Vec<(u32, usize)>> {
        let mut ends = Vec::new();
        for found in oldest_first {
            if let Some(secret) = self.secret
                && secret.prefix(&self.read_start(found.segment).await?).is_some()
            {
                break;
            }
            ends.push((found.segment, found.end_bytes));
        }
        Ok(ends)
    }

    async fn read_start(self, segment: u32) -> io::Result<BytesMut> {
        read_with_retries(self.device, self.geometry.first_frame_offset(segment), PAGE_BYTES).await
    }

    /// Yields each segment's number and contents, and its frames unless the contents come from its summary.
    pub fn read_segments(
        self,
        segments: Vec<u32>,
        may_be_empty: bool,
    ) -> impl Stream<Item = io::Result<(u32, SegmentContents, Option<Vec<ScannedFrame>>)>> {
        let read = move |segment| async move {
            match self.read_summary(segment).await? {
                Summary::Erased => Ok((segment, SegmentContents::default(), Some(Vec::new()))),
                Summary::Valid(contents) if may_be_empty || contents.first_sequence > 0 => {
                    Ok((segment, *contents, None))
                }
                _ => self.scan(segment).await.map(|(contents, frames)| (segment, contents, Some(frames))),
            }
        };
        stream::iter(segments).map(read).buffered(SEGMENTS_AT_ONCE)
    }

    /// A segment that has neither a summary nor a first frame is empty.
    async fn read_summary(self, segment: u32) -> io::Result<Summary> {
        let FlashGeometry { summary_bytes, segment_bytes, .. } = self.geometry;
        if summary_bytes == 0 {
            return Ok(Summary::Missing);
        }
        let offset = self.geometry.segment_offset(segment);
        let summary = self.read_header::<SegmentContents>(offset, summary_bytes).await?;
        let first = self
            .read_header::<JournalHeader>(offset + summary_bytes as u64, segment_bytes - summary_bytes)
            .await?;
        let summary = match (summary, &first) {
            (_, Some(first)) if *first == JournalHeader::end_mark() => return Ok(Summary::Erased),
            (None, Some(_)) => return Ok(Summary::Missing),
            (None, None) => return Ok(Summary::Valid(Box::default())),
            (Some(summary), _) => summary,
        };
        let is_current = match first {
            Some(first) => first.sequence == summary.first_sequence,
            // The first frame may have rotted, and then only the summary tells what it held.
            None => self.scan(segment).await?.0.last_sequence <= summary.last_sequence,
        };
        let is_valid = is_current && summary.fits(&self.geometry, segment);
        Ok(if is_valid { Summary::Valid(summary.into()) } else { Summary::Missing })
    }

    /// All frames of a segment are marked as its first is. No slot ever lies there, so no guest can choose that mark.
    fn frames_of(self, start: &[u8]) -> Frames {
        self.secret.filter(|_| self.frames.prefix(start).is_none()).unwrap_or(self.frames)
    }

    async fn read_header<H: serde::de::DeserializeOwned>(
        self,
        offset: u64,
        max_bytes: usize,
    ) -> io::Result<Option<H>> {
        let mut bytes = read_with_retries(self.device, offset, PAGE_BYTES).await?;
        let Some(prefix) = self.frames_of(&bytes).prefix(&bytes).filter(|it| it.frame_bytes() <= max_bytes)
        else {
            return Ok(None);
        };
        if prefix.slots_offset() > PAGE_BYTES {
            bytes =
                read_with_retries(self.device, offset, prefix.slots_offset().next_multiple_of(PAGE_BYTES))
                    .await?;
        }
        prefix.header(&bytes).map_err(io::Error::other)
    }

    async fn scan(self, segment: u32) -> io::Result<(SegmentContents, Vec<ScannedFrame>)> {
        let bytes = read_with_retries(
            self.device,
            self.geometry.segment_offset(segment),
            self.geometry.segment_bytes,
        )
        .await?;
        let frames = self.frames_of(&bytes[self.geometry.summary_bytes..]);
        let ended_by = self.secret.filter(|secret| secret.0 != frames.0);
        SegmentContents::scan(frames, ended_by, self.salt, &self.geometry, segment, &bytes)
            .map_err(io::Error::other)
    }
}
