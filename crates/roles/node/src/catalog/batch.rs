//! Packs one commit into frames. It is one frame, unless it goes past the end of the journal's head segment.
//!
//! Nothing is taken from the journal until the frames are durable, so a commit that fails can be forgotten.

use bytes::Bytes;
use weir_core::PieceId;
use weir_core::compat::{Added, Gate, max_encoded_bytes};
use weir_core::slot::{self, SLOT_BYTES};
use weir_device::PAGE_BYTES;

use super::segments::Segments;
use crate::format::{
    Address, Change, DeviceId, FlashGeometry, Frames, JournalHeader, Membership, Run, padding_after,
};

/// The most bytes that a header's fixed fields and metadata versions take. [`RUN_BYTES`] is the most for each
/// run.
const BASE_HEADER_BYTES: usize = 245;
const RUN_BYTES: usize = 16;
/// The most new segments that one commit takes.
const MAX_SEGMENTS: usize = 64;

pub struct Batch {
    geometry: FlashGeometry,
    /// The header of the next frame, before anything is added to it.
    template: JournalHeader,
    /// The head segment and the bytes that are used in it. It is None once the first frame has been begun.
    head: Option<(u32, usize)>,
    next_segments: std::vec::IntoIter<u32>,
    free_segments: usize,
    frames: Vec<PlannedFrame>,
}

pub struct PlannedFrame {
    pub segment: u32,
    /// The frame's offset in its segment.
    pub offset: usize,
    pub header: JournalHeader,
    /// An upper bound on the size of the encoded header.
    header_bytes: usize,
    slots: u32,
    /// The salted slots of each of the header's runs.
    payload: Vec<Bytes>,
    /// The runs without slots, which follow the others.
    lengths: Vec<Run>,
}

pub struct EncodedFrame {
    pub segment: u32,
    pub header: JournalHeader,
    /// The frame's offset on the device.
    pub offset: u64,
    pub first_slot: Address,
    pub bytes: usize,
    /// The start of the frame, the slots of each of its runs, and its padding.
    pub parts: Vec<Bytes>,
}

impl EncodedFrame {
    pub fn has_twin(&self) -> bool {
        self.header.twinned_at.get().is_some()
    }

    pub fn end_in_segment(&self, geometry: &FlashGeometry) -> usize {
        (self.offset - geometry.segment_offset(self.segment)) as usize + self.bytes
    }

    /// Lists each run that has slots, with its address and those slots.
    pub fn runs(&self) -> impl Iterator<Item = (Run, Address, &Bytes)> {
        let mut next = self.first_slot;
        self.header.runs.iter().filter(|run| run.slots > 0).zip(&self.parts[1..]).map(move |(&run, slots)| {
            let address = next;
            next = address.after(run.slots);
            (run, address, slots)
        })
    }
}

impl Batch {
    pub fn new(segments: &Segments, template: JournalHeader) -> Self {
        let head = segments.head.as_ref().filter(|head| {
            !segments.is_outdated(head.segment) && !head.contents.fills_summary(&segments.geometry)
        });
        let free = segments.free().iter().copied();
        Self {
            geometry: segments.geometry,
            template,
            head: head.map(|head| (head.segment, head.contents.end_bytes)),
            free_segments: free.len(),
            next_segments: free.take(MAX_SEGMENTS).collect::<Vec<_>>().into_iter(),
            frames: Vec::new(),
        }
    }

    /// Makes sure that there is a frame, which will carry the metadata versions.
    pub fn push_metadata_versions(&mut self) -> bool {
        self.frame_with_room(0, 0, 0).is_some()
    }

    pub fn push_membership(&mut self, membership: &Membership) -> bool {
        let frame = self.frame_with_room(max_encoded_bytes(membership), 0, 0);
        frame.map(|frame| frame.header.membership = Some(membership.clone())).is_some()
    }

    /// The piece's `length` goes into the same frame, and so stays in the journal for as long as its record does.
    pub fn push_change(&mut self, spindle: DeviceId, change: Change, length: Option<u32>) -> bool {
        let length = length.map(|first| Run { piece: change.piece(), first, slots: 0 });
        let change = (spindle, change);
        let bytes = max_encoded_bytes(&change) + length.map_or(0, |_| RUN_BYTES);
        let Some(frame) = self.frame_with_room(bytes, 0, 0) else { return false };
        frame.header.changes.push(change);
        frame.lengths.extend(length);
        true
    }

    /// Adds as many of the salted `slots` as fit while `reserve` segments stay free, and returns how many that is.
    pub fn push_slots(&mut self, piece: PieceId, first: u32, slots: &Bytes, reserve: usize) -> u32 {
        let (segment_bytes, mut taken) = (self.geometry.segment_bytes, 0);
        while taken < slot::count(slots)
            && let Some(frame) = self.frame_with_room(RUN_BYTES, 1, reserve)
        {
            let spare_bytes =
                segment_bytes - frame.offset - Frames::unpadded_bytes(frame.header_bytes, frame.slots);
            let count = (slot::count(slots) - taken).min((spare_bytes / SLOT_BYTES) as u32);
            frame.header.runs.push(Run { piece, first: first + taken, slots: count });
            frame.payload.push(slot::slice(slots, taken, count));
            frame.slots += count;
            taken += count;
        }
        taken
    }

    /// Has the commit written twice, if it is one frame that is small enough. Nothing may be added after this.
    pub fn add_twin_if_small(&mut self, gate: Gate<10>) {
        if let [frame] = &mut self.frames[..]
            && Frames::unpadded_bytes(frame.header_bytes, frame.slots) <= self.geometry.twin_bytes()
        {
            let offset = self.geometry.segment_offset(frame.segment) + frame.offset as u64;
            frame.header.twinned_at = Added::new(gate, offset);
        }
    }

    pub fn encode(self, frames: Frames) -> Vec<EncodedFrame> {
        let encode = |PlannedFrame { segment, offset, mut header, slots, payload, lengths, .. }| {
            header.runs.extend(lengths);
            let start = Bytes::from(frames.encode_start(&header, slots));
            let unpadded_bytes = start.len() + slots as usize * SLOT_BYTES;
            let bytes = unpadded_bytes.next_multiple_of(PAGE_BYTES);
            assert!(offset + bytes <= self.geometry.segment_bytes, "a frame stays within its segment");
            let offset = self.geometry.segment_offset(segment) + offset as u64;
            let first_slot = Address::at(offset + start.len() as u64);
            let parts = [start].into_iter().chain(payload).chain([padding_after(unpadded_bytes)]).collect();
            EncodedFrame { segment, header, offset, first_slot, bytes, parts }
        };
        self.frames.into_iter().map(encode).collect()
    }

    /// Returns a frame that has room for `slots` more, with `header_bytes` more already counted in it.
    fn frame_with_room(
        &mut self,
        header_bytes: usize,
        slots: u32,
        reserve: usize,
    ) -> Option<&mut PlannedFrame> {
        let fits = |offset, used_header_bytes, used_slots| {
            offset + Frames::unpadded_bytes(used_header_bytes + header_bytes, used_slots + slots)
                <= self.geometry.segment_bytes
        };
        if self.free_segments < reserve {
            return None;
        }
        if !self.frames.last().is_some_and(|last| fits(last.offset, last.header_bytes, last.slots)) {
            let (segment, offset) = match self.head.filter(|&(_, offset)| fits(offset, BASE_HEADER_BYTES, 0))
            {
                Some(head) => head,
                None if self.free_segments > reserve
                    && fits(self.geometry.summary_bytes, BASE_HEADER_BYTES, 0) =>
                {
                    let segment = self.next_segments.next()?;
                    self.free_segments -= 1;
                    (segment, self.geometry.summary_bytes)
                }
                None => return None,
            };
            let (header, header_bytes) = (self.template.clone(), BASE_HEADER_BYTES);
            self.frames.push(PlannedFrame {
                segment,
                offset,
                header,
                header_bytes,
                slots: 0,
                payload: Vec::new(),
                lengths: Vec::new(),
            });
            self.template.sequence += 1;
            self.head = None;
        }
        let frame = self.frames.last_mut()?;
        frame.header_bytes += header_bytes;
        Some(frame)
    }
}
