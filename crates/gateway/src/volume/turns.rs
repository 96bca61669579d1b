//! Keeps a write whose client has gone from landing on what that client wrote next, on a shared volume.
//!
//! Only the gateway that has the connection sees its client hang up, and it may be frozen or cut off just after
//! it has looked. So the owner counts arrivals, and each write brings a *mark*: the count as its gateway had heard
//! it before that look. If another connection has written any of the same bytes since the mark, the look came too
//! early to mean anything, and the write is turned back. Writes of the same bytes take turns in order of arrival,
//! so one that has been let through cannot be overtaken. No clock is involved in that.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{Epoch, Ticket};
use weir_host::{Host, Instant};
use weir_wire::forward::{Mark, Rival, Writer};

use super::range_locks::{Place, RangeLocks, overlap};

/// Any write before these is taken for a rival.
const REMEMBERED_WRITES: usize = 4096;
/// A write that is turned back keeps its place this long. Otherwise a busy rival would turn it back for ever.
const PLACE_KEPT_FOR: Duration = Duration::from_millis(50);

pub struct Turns {
    epoch: Epoch,
    locks: Rc<RangeLocks>,
    count: Cell<u64>,
    recent: RefCell<VecDeque<Write>>,
    /// By connection and range.
    kept: RefCell<BTreeMap<(Ticket, u64, u64), Rc<Kept>>>,
}

struct Kept {
    /// Only what had arrived by then is ahead of it.
    mark: Mark,
    /// Taken by the write when it comes again, or else by a task that waits out its time.
    place: Cell<Option<Place>>,
}

struct Write {
    bytes: Range<u64>,
    ticket: Ticket,
    arrived: Instant,
}

impl Turns {
    pub fn new(epoch: Epoch) -> Self {
        let (locks, count, recent, kept) = Default::default();
        Self { epoch, locks, count, recent, kept }
    }

    pub fn mark(&self) -> Mark {
        Mark { epoch: self.epoch, writes: self.count.get() }
    }

    /// The place must be waited for, and then held until the write is over.
    pub fn line_up(&self, host: &Host, bytes: Range<u64>, writer: Writer) -> Result<Place, Rival> {
        let (key, mut all_kept) = ((writer.ticket, bytes.start, bytes.end), self.kept.borrow_mut());
        let kept = all_kept.get(&key).filter(|kept| writer.mark >= kept.mark);
        if let Some(place) = kept.and_then(|kept| kept.place.take()) {
            return Ok(place);
        }
        let place = self.locks.line_up(bytes.clone(), true);
        let Err(rival) = self.enter(Write { bytes, ticket: writer.ticket, arrived: host.now() }, writer.mark)
        else {
            return Ok(place);
        };
        let kept = Rc::new(Kept { mark: rival.mark, place: Some(place).into() });
        all_kept.retain(|_, kept| Rc::strong_count(kept) > 1);
        all_kept.insert(key, kept.clone());
        let expiry = host.sleep(PLACE_KEPT_FOR);
        host.spawn(async move {
            expiry.await;
            kept.place.take();
        });
        Err(rival)
    }

    /// Even a write that is turned back counts, since it may yet take its place.
    fn enter(&self, write: Write, mark: Mark) -> Result<(), Rival> {
        let mut recent = self.recent.borrow_mut();
        let unheard = self.count.get().checked_sub(mark.writes).filter(|_| mark.epoch == self.epoch);
        let age = unheard.map(|unheard| {
            let clashes =
                |other: &&Write| other.ticket != write.ticket && overlap(&other.bytes, &write.bytes);
            let known = recent.iter().rev().take(unheard as usize).find(clashes);
            let forgotten = recent.front().filter(|_| unheard > recent.len() as u64);
            known.or(forgotten).map(|other| write.arrived - other.arrived)
        });
        if recent.len() == REMEMBERED_WRITES {
            recent.pop_front();
        }
        recent.push_back(write);
        self.count.update(|writes| writes + 1);
        match age {
            Some(None) => Ok(()),
            age => Err(Rival { mark: self.mark(), age: age.flatten() }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_let_through(turns: &Turns, ticket: u64, bytes: Range<u64>, mark: Mark) -> bool {
        turns.enter(Write { bytes, ticket: Ticket(ticket), arrived: Instant(0) }, mark).is_ok()
    }

    #[test]
    fn a_write_is_turned_back_only_if_another_connection_has_written_its_bytes_since_its_mark() {
        let turns = Turns::new(Epoch(1));
        let before = turns.mark();
        assert!(is_let_through(&turns, 1, 10..20, before));
        assert!(is_let_through(&turns, 1, 10..20, before));
        assert!(is_let_through(&turns, 2, 20..30, before));
        assert!(!is_let_through(&turns, 2, 19..30, before));
        assert!(is_let_through(&turns, 2, 19..30, turns.mark()));
    }

    #[test]
    fn a_mark_from_before_what_is_remembered_lets_nothing_through() {
        let turns = Turns::new(Epoch(2));
        assert!(!is_let_through(&turns, 1, 0..1, Turns::new(Epoch(1)).mark()));
        let before = turns.mark();
        (0..=REMEMBERED_WRITES).for_each(|_| assert!(is_let_through(&turns, 1, 0..1, turns.mark())));
        assert!(!is_let_through(&turns, 2, 5..6, before));
    }
}
