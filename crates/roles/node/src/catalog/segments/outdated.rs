//! Tracks the segments from before the secret, until each has been emptied and erased.

use super::Segments;

impl Segments {
    pub fn note_end(&mut self, segment: u32, end_bytes: usize) {
        self.ends.insert(segment, end_bytes);
    }

    /// Returns the offsets on the device at which the frames end, for the segments in use that have room behind those.
    pub fn ends_to_mark(&self) -> impl Iterator<Item = u64> {
        let ends = self.ends.iter().filter(|&(_, &end)| end < self.geometry.segment_bytes);
        let in_use = ends.filter(|&(&segment, _)| !self.is_free(segment));
        in_use.map(|(&segment, &end)| self.geometry.segment_offset(segment) + end as u64)
    }

    /// A segment that was never used counts too, since a commit may have been torn in it.
    pub fn outdate_all(&mut self) {
        self.ends.clear();
        self.outdated = (0..self.geometry.segments).collect();
    }

    pub fn note_outdated(&mut self, segment: u32) {
        self.outdated.insert(segment);
    }

    pub fn note_up_to_date(&mut self, segment: u32) {
        self.outdated.remove(&segment);
    }

    /// Such a segment takes no more frames, since they would have another mark than those that it has.
    pub fn is_outdated(&self, segment: u32) -> bool {
        self.outdated.contains(&segment)
    }

    pub fn has_outdated(&self) -> bool {
        !self.outdated.is_empty()
    }

    /// Returns the outdated segments that are free, each with the offset of its first frame on the device.
    pub fn to_erase(&self) -> impl Iterator<Item = (u32, u64)> {
        let free = self.outdated.iter().filter(|&&segment| self.is_free(segment));
        free.map(|&segment| (segment, self.geometry.first_frame_offset(segment)))
    }

    /// Chooses an outdated segment to compact. They take turns, so that one with an unreadable slot holds up no other.
    pub fn choose_outdated(&self, turn: u64) -> Option<u32> {
        let has_slots = |segment: &&u32| {
            let segment = &self.all[**segment as usize];
            segment.is_closed && segment.live_slots > 0
        };
        let candidates = self.outdated.iter().filter(has_slots);
        let nth = turn.checked_rem(candidates.clone().count() as u64)?;
        candidates.copied().nth(nth as usize)
    }

    fn is_free(&self, segment: u32) -> bool {
        !self.all[segment as usize].is_closed && self.head.as_ref().is_none_or(|head| head.segment != segment)
    }
}
