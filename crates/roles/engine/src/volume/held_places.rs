//! Keeps bytes of a shared volume free for an attachment whose write of them was refused, while it connects again.
//!
//! Its repeat is accepted only if nobody else writes those bytes meanwhile, so a busy writer could keep it out for ever.
//! A client that cannot afford many tries has the whole volume held instead, so that no write of its is refused.
//! A place only makes others wait, and safety rests neither on it nor on its clock. Nothing here does I/O.

use std::ops::Range;
use std::time::Duration;

use weir_core::FencingToken;
use weir_host::Instant;
use weir_wire::forward::Writer;
use weir_wire::types::writers::AttachmentId;

/// Others wait this long for a client that does not come back.
const HELD_FOR: Duration = Duration::from_secs(2);
/// Under a cap, a repeat may lie in its socket for 12 s.
const HELD_UNDER_CAP_FOR: Duration = Duration::from_secs(16);
const LAPSE_REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// The writes that have waited for one hold of the whole volume get in before the next.
const BETWEEN_VOLUMES: Duration = Duration::from_millis(20);
/// Whoever waits for the whole volume asks more often than this.
const ASKED_EVERY: Duration = Duration::from_millis(500);
/// Beyond this, a refused write gets no place, and takes its chance.
const MAX_PLACES: usize = 1024;

/// The oldest place comes first. An attachment gives way only to those whose oldest is older than its own, so no two wait
/// for each other.
#[derive(Default)]
pub struct HeldPlaces {
    places: Vec<Place>,
    /// Nobody else gets the whole volume before this.
    next_volume_at: Instant,
    /// Those who wait for it, in order, and when each last asked. They hold up no write.
    next_in_line: Vec<(AttachmentId, Instant)>,
    /// How many of an attachment's paths have been given the whole volume, and have not left it.
    volume_holders: usize,
    /// The places under a cap that have not been used, and how long each was to last.
    unused: Vec<(Place, Duration)>,
}

#[derive(Clone)]
struct Place {
    attachment: AttachmentId,
    /// There is none if the whole volume is held.
    refused: Option<FencingToken>,
    bytes: Range<u64>,
    until: Instant,
}

impl Place {
    fn is_for(&self, writer: Writer) -> bool {
        writer.attachment.get() == Some(&self.attachment)
    }

    fn is_volume_of(&self, attachment: AttachmentId) -> bool {
        self.attachment == attachment && self.refused.is_none()
    }

    fn overlaps(&self, bytes: &Range<u64>) -> bool {
        self.bytes.start < bytes.end && bytes.start < self.bytes.end
    }
}

impl HeldPlaces {
    /// A write that is refused again keeps its place in line.
    pub fn hold(&mut self, writer: Writer, bytes: &Range<u64>, now: Instant) {
        let Some(&attachment) = writer.attachment.get() else { return };
        let new = Place {
            attachment,
            refused: Some(writer.fencing_token),
            bytes: bytes.clone(),
            until: now + HELD_FOR,
        };
        self.add(new);
    }

    /// Call this after [`Self::hold`] under a cap. A write whose last place has lapsed gets one that lasts twice as long.
    pub fn allow_for_cap(&mut self, writer: Writer, bytes: &Range<u64>, now: Instant) {
        let is_own = |place: &Place| place.is_for(writer) && place.bytes == *bytes;
        let Some(place) = self.places.iter_mut().find(|place| is_own(place)) else { return };
        self.unused.retain(|(old, _)| now < old.until + LAPSE_REMEMBERED_FOR);
        let time = match self.unused.extract_if(.., |(old, _)| is_own(old)).next() {
            Some((old, time)) if old.until <= now => HELD_UNDER_CAP_FOR.min(2 * time),
            Some((_, time)) => time,
            None => HELD_FOR,
        };
        place.until = now + time;
        if self.unused.len() < MAX_PLACES {
            self.unused.push((place.clone(), time));
        }
    }

    /// Returns whether others are ahead, and so may still write. A path asks until they are not, and then leaves once.
    pub fn hold_volume(&mut self, attachment: AttachmentId, now: Instant) -> bool {
        self.places.retain(|place| now < place.until);
        if !self.has_volume(attachment) {
            if !self.take_turn(attachment, now) {
                return true;
            }
            self.volume_holders = 0;
        }
        self.next_volume_at = now + HELD_FOR + BETWEEN_VOLUMES;
        self.add(Place { attachment, refused: None, bytes: 0..u64::MAX, until: now + HELD_FOR });
        let mut ahead = self.places.iter().take_while(|place| !place.is_volume_of(attachment));
        let are_others_ahead = ahead.any(|place| place.attachment != attachment);
        self.volume_holders += usize::from(!are_others_ahead);
        are_others_ahead
    }

    fn has_volume(&self, attachment: AttachmentId) -> bool {
        self.places.iter().any(|place| place.is_volume_of(attachment))
    }

    fn take_turn(&mut self, attachment: AttachmentId, now: Instant) -> bool {
        let line = &mut self.next_in_line;
        line.retain(|&(_, asked_at)| now - asked_at < ASKED_EVERY);
        match line.iter_mut().find(|(it, _)| *it == attachment) {
            Some((_, asked_at)) => *asked_at = now,
            None => line.push((attachment, now)),
        }
        let has_turn = now >= self.next_volume_at && line[0].0 == attachment;
        if has_turn {
            line.remove(0);
        }
        has_turn
    }

    pub fn leave_volume(&mut self, attachment: AttachmentId, now: Instant) {
        self.next_in_line.retain(|&(it, _)| it != attachment);
        if !self.has_volume(attachment) {
            return;
        }
        self.volume_holders = self.volume_holders.saturating_sub(1);
        if self.volume_holders == 0 {
            self.places.retain(|place| !place.is_volume_of(attachment));
            self.next_volume_at = now + BETWEEN_VOLUMES;
        }
    }

    fn add(&mut self, new: Place) {
        match self
            .places
            .iter()
            .position(|place| place.attachment == new.attachment && place.bytes == new.bytes)
        {
            Some(index) => self.places[index] = new,
            None if self.places.len() < MAX_PLACES => self.places.push(new),
            None => {}
        }
    }

    /// Returns when the first place that is in the write's way lapses.
    pub fn in_the_way(&mut self, writer: Writer, bytes: &Range<u64>, now: Instant) -> Option<Instant> {
        self.places.retain(|place| now < place.until);
        let mut ahead = self.places.iter().take_while(|place| !place.is_for(writer));
        ahead.find(|place| place.overlaps(bytes)).map(|place| place.until)
    }

    /// Whether the connection has had a write refused, and so is about to be closed.
    pub fn has_refused(&self, writer: Writer) -> bool {
        self.places.iter().any(|place| place.refused == Some(writer.fencing_token))
    }

    /// Gives up the places for a write that has been accepted. Returns whether there were any.
    pub fn leave(&mut self, writer: Writer, bytes: &Range<u64>) -> bool {
        self.unused.retain(|(place, _)| !(place.is_for(writer) && place.overlaps(bytes)));
        let before = self.places.len();
        self.places
            .retain(|place| !(place.is_for(writer) && place.refused.is_some() && place.overlaps(bytes)));
        self.places.len() < before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_is_free_for_a_moment_between_two_holds() {
        let (mut held, [one, other], now) = (HeldPlaces::default(), [1, 2].map(AttachmentId), Instant(0));
        assert!(!held.hold_volume(one, now) && held.hold_volume(other, now));
        held.leave_volume(one, now);
        assert!(held.hold_volume(other, now) && held.places.is_empty());
        assert!(!held.hold_volume(other, now + BETWEEN_VOLUMES));
        assert!(held.hold_volume(one, now + BETWEEN_VOLUMES + HELD_FOR) && held.places.is_empty());
    }

    #[test]
    fn a_volume_is_held_until_both_paths_of_an_attachment_have_left_it() {
        let (mut held, attachment, now) = (HeldPlaces::default(), AttachmentId(1), Instant(0));
        assert!(!held.hold_volume(attachment, now));
        assert!(!held.hold_volume(attachment, now + ASKED_EVERY));
        held.leave_volume(attachment, now + ASKED_EVERY);
        assert!(!held.places.is_empty(), "the second path has lost its hold");
        held.leave_volume(attachment, now + ASKED_EVERY);
        assert!(held.places.is_empty());
    }

    #[test]
    fn those_who_wait_for_a_volume_get_it_in_order() {
        let (mut held, [first, second, third], now) =
            (HeldPlaces::default(), [1, 2, 3].map(AttachmentId), Instant(0));
        assert_eq!([first, second, third].map(|it| held.hold_volume(it, now)), [false, true, true]);
        held.leave_volume(first, now);
        assert_eq!(
            [first, third, second].map(|it| held.hold_volume(it, now + BETWEEN_VOLUMES)),
            [true, true, false]
        );
    }
}
