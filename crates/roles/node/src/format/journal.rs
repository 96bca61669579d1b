//! The journal on flash: segments, each filled with frames from its start.
//!
//! A frame carries appended slots, the records that have changed and the metadata versions, so one write commits them all. Once
//! a large segment is full, a summary of its frames is written too, which spares recovery from reading its slots.

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, UnknownFormat};
use weir_core::slot::{MAX_EXTENT_SLOTS, SLOT_BYTES};
use weir_core::{Incarnation, PieceId};
use weir_device::PAGE_BYTES;

use super::frame::{Prefix, SLOT_ALIGNMENT, counter};
use super::{Change, DeviceId, FlashGeometry, Frames, Membership, Mismatch, Salt, SavedMetadataVersions};

/// The usual bytes that one copy of a summary takes for each change. [`USUAL_RUN_BYTES`] is the same for each
/// run.
const USUAL_CHANGE_BYTES: usize = 45;
const USUAL_RUN_BYTES: usize = 16;
/// Next to none are shorter than this.
const LEAST_CHANGE_BYTES: usize = 20;
const LEAST_RUN_BYTES: usize = 6;
const MAX_SCANNED_BYTES: u64 = 512 << 20;

/// Where a journal slot lies on its device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address(u32);

impl Address {
    /// This address stands for a slot that recovery did not find.
    pub const LOST: Address = Address(u32::MAX);

    pub fn at(offset: u64) -> Self {
        let units = (offset - FlashGeometry::JOURNAL_OFFSET) / SLOT_ALIGNMENT as u64;
        Self(u32::try_from(units).expect("the journal is small enough to be addressed"))
    }

    pub fn offset(self) -> u64 {
        FlashGeometry::JOURNAL_OFFSET + u64::from(self.0) * SLOT_ALIGNMENT as u64
    }

    /// The address that lies this many slots further on.
    pub fn after(self, slots: u32) -> Self {
        Self(self.0 + slots * (SLOT_BYTES / SLOT_ALIGNMENT) as u32)
    }

    pub fn segment(self, geometry: &FlashGeometry) -> u32 {
        ((self.offset() - FlashGeometry::JOURNAL_OFFSET) / geometry.segment_bytes as u64) as u32
    }
}

/// Consecutive slots of a piece. A run without any is a **length**: it says that all slots before `first` were durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub piece: PieceId,
    pub first: u32,
    pub slots: u32,
}

/// The header of a frame in the journal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalHeader {
    /// The frame's sequence number, which rises with every frame.
    #[serde(deserialize_with = "counter")]
    pub sequence: u64,
    /// Every frame before this one was known to be durable when this header was written.
    pub first_unconfirmed: u64,
    pub metadata_versions: SavedMetadataVersions,
    pub membership: Option<Membership>,
    /// Each change names the spindle of its piece.
    pub changes: Vec<(DeviceId, Change)>,
    /// The runs that the frame's slots belong to, in order.
    pub runs: Vec<Run>,
    /// The offset on the device of a frame that has a twin. The two have the same bytes.
    pub twinned_at: Added<10, u64>,
}

impl JournalHeader {
    /// Returns the header and the size of the frame at the start of `bytes`, if all of its slots are intact.
    pub fn of_whole_frame(
        frames: Frames,
        salt: Salt,
        bytes: &[u8],
    ) -> Result<Option<(Self, usize)>, UnknownFormat> {
        let whole = Self::decode(frames, bytes)?.filter(|(header, prefix)| {
            let slots_of =
                |&Run { piece, first, slots }| (first..first + slots).map(move |index| (piece, index));
            let slots = bytes[prefix.slots_offset()..].chunks_exact(SLOT_BYTES);
            header
                .runs
                .iter()
                .flat_map(slots_of)
                .zip(slots)
                .all(|((piece, index), slot)| salt.is_intact(piece, index, slot))
        });
        Ok(whole.map(|(header, prefix)| (header, prefix.frame_bytes())))
    }

    /// Decodes the frame at the start of `bytes`, if its runs account for its slots.
    fn decode(frames: Frames, bytes: &[u8]) -> Result<Option<(Self, Prefix)>, UnknownFormat> {
        Ok(frames.decode::<Self>(bytes)?.filter(|(header, prefix)| {
            let slots: u64 = header.runs.iter().map(|run| u64::from(run.slots)).sum();
            let is_in_range = |run: &Run| run.first <= MAX_EXTENT_SLOTS && run.slots <= MAX_EXTENT_SLOTS;
            slots == u64::from(prefix.slots) && header.runs.iter().all(is_in_range)
        }))
    }

    /// A frame with this header, marked by the secret, says that no frame from before the secret follows in its segment.
    pub fn end_mark() -> Self {
        Self::default()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedChange {
    pub sequence: u64,
    pub spindle: DeviceId,
    pub change: Change,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacedRun {
    pub run: Run,
    pub address: Address,
    /// The sequence of the run's frame, relative to the segment's first sequence.
    pub frame: u32,
}

/// The combined headers of one segment's frames. This is also the header of the segment's summary.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentContents {
    /// The sequence of the first frame, or zero if there is none. A summary is valid only while the segment
    /// starts with this frame.
    pub first_sequence: u64,
    #[serde(deserialize_with = "counter")]
    pub last_sequence: u64,
    pub first_unconfirmed: u64,
    /// Where in the segment the last frame ends.
    pub end_bytes: usize,
    pub metadata_versions: SavedMetadataVersions,
    pub membership: Option<Membership>,
    pub changes: Vec<LoggedChange>,
    pub runs: Vec<PlacedRun>,
}

/// What a scan has seen of one frame, with the slots that failed their checksums.
pub struct ScannedFrame {
    pub sequence: u64,
    pub first_unconfirmed: u64,
    /// Whether pages that hold no frame lie just before it.
    pub follows_hole: bool,
    pub has_membership: bool,
    /// The incarnation that wrote it, if it has a membership that says so, and if version 8 may have written it.
    pub incarnation: Option<Incarnation>,
    pub runs: Vec<Run>,
    pub spoiled: Vec<(PieceId, u32, Mismatch)>,
}

impl SegmentContents {
    /// Finds the frames in all the `bytes` of a segment, stepping over damage. Only intact slots are listed.
    /// A frame that is marked by `ended_by` ends the search.
    pub fn scan(
        frames: Frames,
        ended_by: Option<Frames>,
        salt: Salt,
        geometry: &FlashGeometry,
        segment: u32,
        bytes: &[u8],
    ) -> Result<(Self, Vec<ScannedFrame>), UnknownFormat> {
        let mut scanned = Vec::new();
        let (mut contents, mut offset) = (Self::default(), geometry.summary_bytes);
        while offset < bytes.len() && ended_by.is_none_or(|secret| secret.prefix(&bytes[offset..]).is_none())
        {
            // A frame with a lower sequence is left over from an earlier use of the segment.
            let found = JournalHeader::decode(frames, &bytes[offset..])?
                .filter(|(header, _)| header.sequence > contents.last_sequence);
            let Some((header, prefix)) = found else {
                offset += PAGE_BYTES;
                continue;
            };
            let follows_hole = offset > contents.end_bytes.max(geometry.summary_bytes);
            let slots_offset = offset + prefix.slots_offset();
            let mut slots = bytes[slots_offset..].chunks_exact(SLOT_BYTES);
            let (sequence, first_unconfirmed, runs) =
                (header.sequence, header.first_unconfirmed, header.runs.clone());
            let may_be_old = header.metadata_versions.metadata_versions.cluster_version.get() < 9;
            let has_membership = header.membership.is_some();
            let membership = header.membership.as_ref().filter(|_| may_be_old);
            let incarnation = membership.and_then(|it| it.intact_incarnations.first()).copied();
            let mut spoiled = Vec::new();
            let is_intact = |piece, index| {
                let Some(mismatch) = slots.next().map(|slot| salt.mismatch(piece, index, slot)) else {
                    return false;
                };
                spoiled.extend((mismatch != Mismatch::NONE).then_some((piece, index, mismatch)));
                mismatch == Mismatch::NONE
            };
            let address = Address::at(geometry.segment_offset(segment) + slots_offset as u64);
            offset += prefix.frame_bytes();
            contents.add(header, address, offset, is_intact);
            scanned.push(ScannedFrame {
                sequence,
                first_unconfirmed,
                follows_hole,
                has_membership,
                incarnation,
                runs,
                spoiled,
            });
        }
        Ok((contents, scanned))
    }

    /// Adds a frame whose slots start at `address`. Each slot is offered to `keep`, in order.
    pub fn add(
        &mut self,
        header: JournalHeader,
        mut address: Address,
        end_bytes: usize,
        mut keep: impl FnMut(PieceId, u32) -> bool,
    ) {
        let JournalHeader {
            sequence, first_unconfirmed, metadata_versions, membership, changes, runs, ..
        } = header;
        if self.first_sequence == 0 {
            self.first_sequence = sequence;
        }
        (self.last_sequence, self.first_unconfirmed) = (sequence, first_unconfirmed);
        (self.end_bytes, self.metadata_versions) = (end_bytes, metadata_versions);
        self.membership = membership.or(self.membership.take());
        self.changes.extend(changes.into_iter().map(|(spindle, change)| LoggedChange {
            sequence,
            spindle,
            change,
        }));
        let frame = u32::try_from(sequence - self.first_sequence).unwrap_or(u32::MAX);
        for Run { piece, first, slots } in runs {
            self.runs.extend((slots == 0).then_some(PlacedRun {
                run: Run { piece, first, slots },
                address,
                frame,
            }));
            let mut continues = false;
            for index in first..first + slots {
                let is_kept = keep(piece, index);
                match self.runs.last_mut() {
                    Some(last) if is_kept && continues => last.run.slots += 1,
                    _ if is_kept => {
                        self.runs.push(PlacedRun {
                            run: Run { piece, first: index, slots: 1 },
                            address,
                            frame,
                        });
                    }
                    _ => {}
                }
                (continues, address) = (is_kept, address.after(1));
            }
        }
    }

    /// Whether the segment should be closed early, so that its summary fits. That is only worth its room in a journal
    /// that is too large to be scanned.
    pub fn fills_summary(&self, geometry: &FlashGeometry) -> bool {
        let usual_bytes = self.changes.len() * USUAL_CHANGE_BYTES + self.runs.len() * USUAL_RUN_BYTES;
        geometry.journal_bytes() > MAX_SCANNED_BYTES && 2 * usual_bytes > geometry.summary_bytes / 4 * 3
    }

    /// Whether a summary is worth encoding. The segments of a small journal often have far too much for theirs.
    pub fn may_fit_summary(&self, geometry: &FlashGeometry) -> bool {
        2 * (self.changes.len() * LEAST_CHANGE_BYTES + self.runs.len() * LEAST_RUN_BYTES)
            < geometry.summary_bytes
    }

    /// Whether every run lies within the segment. A summary that has been read is used only if so.
    pub fn fits(&self, geometry: &FlashGeometry, segment: u32) -> bool {
        let bounds = geometry.segment_offset(segment)..=geometry.segment_offset(segment + 1);
        let fits = |PlacedRun { run, address, .. }: &PlacedRun| {
            let end = address.offset() + weir_core::slot::bytes_of(run.slots);
            run.first <= MAX_EXTENT_SLOTS && bounds.contains(&address.offset()) && bounds.contains(&end)
        };
        (geometry.summary_bytes..=geometry.segment_bytes).contains(&self.end_bytes)
            && self.end_bytes.is_multiple_of(PAGE_BYTES)
            && self.runs.iter().all(fits)
    }
}
