//! Every read returns the latest acknowledged write: the history of one register must be linearizable.
//!
//! Each write stores a value of its own, so a read names the write that it saw. Of each write we know a moment
//! by which it had been applied, and a moment at which it had not been overwritten yet. A history is
//! linearizable unless two writes must each come before the other (Gibbons and Korach, 1997). Zeros are the
//! exception, since many writes store them, and so are the values that a rollback restores. Reading one of those is right
//! if any of its writes would explain it.

use std::fmt;
use std::time::Duration;

/// Counts the events of one cluster, which orders those that share an instant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub serial: u64,
    pub time: Duration,
}

pub const NEVER: Moment = Moment { serial: u64::MAX, time: Duration::ZERO };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value {
    Zeros,
    Of(WriteId),
}

#[derive(Clone, Debug)]
struct Write {
    id: WriteId,
    value: Value,
    sent: Moment,
    /// Whether the write was acknowledged or has been read. Any other may never have been applied.
    is_certain: bool,
    is_answered: bool,
    applied_by: Moment,
    current_at: Moment,
    /// The latest `current_at` of this write and all that were sent before it.
    any_current_at: Moment,
    /// The acknowledged write of a newer connection, on top of which this one must not land.
    fenced_by: Option<WriteId>,
}

impl Write {
    fn precedes(&self, other: &Write) -> bool {
        self.applied_by < other.current_at || self.fenced_by == Some(other.id)
    }

    fn clashes_with(&self, other: &Write) -> bool {
        other.is_certain && other.id != self.id && self.precedes(other) && other.precedes(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Anomaly {
    #[error("a read saw {0:?}, which nobody had written there")]
    Invented(Value),
    #[error("{seen:?} was seen after {later:?} had replaced it")]
    Stale { seen: WriteId, later: WriteId },
}

#[derive(Clone)]
pub struct History {
    /// The writes in the order in which they were sent, which is that of their identifiers.
    writes: Vec<Write>,
    /// The indices of the writes that store zeros.
    zeros: Vec<usize>,
    /// The indices of the writes that store the value of an earlier write.
    restored: Vec<usize>,
    /// The indices of the writes that are neither answered nor fenced.
    open: Vec<usize>,
}

impl Default for History {
    /// A new volume holds zeros.
    fn default() -> Self {
        Self::starting_with(Value::Zeros)
    }
}

impl History {
    pub fn starting_with(value: Value) -> Self {
        let (writes, zeros, restored, open) = Default::default();
        let mut history = Self { writes, zeros, restored, open };
        history.send(WriteId(0), value, Moment::default());
        history.answer(WriteId(0), Moment::default());
        history.writes[0].is_certain = true;
        history
    }

    pub fn send(&mut self, id: WriteId, value: Value, now: Moment) {
        let (is_certain, is_answered, fenced_by) = (false, false, None);
        match value {
            Value::Zeros => self.zeros.push(self.writes.len()),
            Value::Of(first) if first != id => self.restored.push(self.writes.len()),
            Value::Of(_) => {}
        }
        self.open.push(self.writes.len());
        self.writes.push(Write {
            id,
            value,
            sent: now,
            is_certain,
            is_answered,
            applied_by: NEVER,
            current_at: now,
            any_current_at: now,
            fenced_by,
        });
    }

    /// `fences` picks out the unanswered writes that must not land after this one.
    pub fn acknowledge(
        &mut self,
        id: WriteId,
        now: Moment,
        fences: impl Fn(WriteId) -> bool,
    ) -> Result<(), Anomaly> {
        self.open.retain(|&place| {
            let abandoned = &mut self.writes[place];
            if fences(abandoned.id) {
                abandoned.fenced_by = Some(id);
                abandoned.applied_by = abandoned.applied_by.min(now);
            }
            abandoned.fenced_by.is_none()
        });
        let place = self.answer(id, now);
        self.writes[place].is_certain = true;
        self.conflict_with(&self.writes[place]).map_or(Ok(()), |seen| Err(Anomaly::Stale { seen, later: id }))
    }

    /// A refused write may have been applied in part, but not after the refusal.
    pub fn refuse(&mut self, id: WriteId, now: Moment) {
        self.answer(id, now);
    }

    /// Checks a read that was under way from `sent` to `now`, which may be long ago. Returns when the write that it
    /// saw was sent, or a time before that if several would explain it.
    pub fn observe(&mut self, value: Value, sent: Moment, now: Moment) -> Result<Moment, Anomaly> {
        let mut anomaly = None;
        let mut explanation = None;
        let candidates = match value {
            Value::Zeros => &self.zeros[..],
            Value::Of(id) => {
                let places = self.place_of(id).into_iter().chain(self.restored.iter().copied());
                &Vec::from_iter(places.filter(|&place| self.writes[place].value == value))
            }
        };
        let candidates = &candidates[..candidates.partition_point(|&place| self.writes[place].sent <= now)];
        for &place in candidates.iter().rev() {
            let write = &self.writes[place];
            let (applied_by, current_at) = (write.applied_by.min(now), write.current_at.max(sent));
            let seen = Write { is_certain: true, applied_by, current_at, ..*write };
            match self.conflict_with(&seen) {
                Some(later) => anomaly = anomaly.or(Some(Anomaly::Stale { seen: seen.id, later })),
                None if explanation.is_some() => return Ok(Moment::default()),
                None => explanation = Some((place, seen)),
            }
        }
        let (place, seen) = explanation.ok_or(anomaly.unwrap_or(Anomaly::Invented(value)))?;
        let Write { current_at, sent, .. } = seen;
        self.writes[place] = seen;
        let outdated = self.writes[place..].iter_mut().take_while(|later| later.any_current_at < current_at);
        outdated.for_each(|later| later.any_current_at = current_at);
        Ok(sent)
    }

    fn answer(&mut self, id: WriteId, now: Moment) -> usize {
        let place = self.place_of(id).expect("a write is sent before it is answered");
        self.open.retain(|&open| open != place);
        let write = &mut self.writes[place];
        write.is_answered = true;
        write.applied_by = write.applied_by.min(now);
        place
    }

    fn place_of(&self, id: WriteId) -> Option<usize> {
        self.writes.binary_search_by_key(&id.0, |write| write.id.0).ok()
    }

    /// Returns a write that would have to come both before and after this one.
    fn conflict_with(&self, write: &Write) -> Option<WriteId> {
        // It precedes none of the others.
        let recent = self.writes.iter().rev().take_while(|other| write.applied_by < other.any_current_at);
        let fence = write.fenced_by.and_then(|id| self.place_of(id)).map(|place| &self.writes[place]);
        recent.chain(fence).find(|other| write.clashes_with(other)).map(|other| other.id)
    }
}

/// This shows the last few writes.
impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for write in &self.writes[self.writes.len().saturating_sub(8)..] {
            write!(f, "\n  {:?} stores {:?}: sent at {:?}", write.id, write.value, write.sent.time)?;
            if write.applied_by != NEVER {
                write!(f, ", applied by {:?}", write.applied_by.time)?;
            }
            match (write.is_answered, write.is_certain) {
                (true, true) => {}
                (true, false) => write!(f, " if at all (refused)")?,
                (false, _) => write!(f, ", never answered, fenced by {:?}", write.fenced_by)?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const A: WriteId = WriteId(1);
    const B: WriteId = WriteId(2);

    fn at(serial: u64) -> Moment {
        Moment { serial, time: Duration::ZERO }
    }

    /// `A` is sent at 1, and `B` at 3 and acknowledged at 4.
    fn two_writes(first_is_acknowledged: bool, second: Value, fences: bool) -> History {
        let mut history = History::default();
        history.send(A, Value::Of(A), at(1));
        if first_is_acknowledged {
            history.acknowledge(A, at(2), |_| false).unwrap();
        }
        history.send(B, second, at(3));
        history.acknowledge(B, at(4), |id| fences && id == A).unwrap();
        history
    }

    #[test]
    fn an_overwritten_value_may_be_seen_only_by_a_read_that_began_in_time() {
        let mut history = two_writes(true, Value::Of(B), false);
        assert_eq!(history.observe(Value::Of(A), at(5), at(6)), Err(Anomaly::Stale { seen: A, later: B }));
        assert!(history.observe(Value::Zeros, at(5), at(6)).is_err());
        assert!(history.observe(Value::Of(WriteId(9)), at(5), at(6)).is_err());
        assert_eq!(history.observe(Value::Of(A), at(3), at(6)), Ok(at(1)));
    }

    #[test]
    fn the_search_for_a_conflict_skips_none_that_a_look_at_every_write_would_find() {
        let mut clashes = 0;
        for seed in 0..300 {
            let (rng, mut history) = (&mut SmallRng::seed_from_u64(seed), History::default());
            for now in 1..100 {
                let Write { id, value, is_answered, .. } =
                    history.writes[rng.random_range(0..history.writes.len())];
                let (next, fenced) = (WriteId(now as u32), rng.random_range(0..now as u32));
                match rng.random_range(0..6) {
                    0 => history.send(next, Value::Of(next), at(now)),
                    1 => history.send(next, Value::Zeros, at(now)),
                    2 | 3 if !is_answered => {
                        drop(history.acknowledge(id, at(now), |old| old.0 < fenced.min(id.0)))
                    }
                    4 if !is_answered => history.refuse(id, at(now)),
                    _ => drop(history.observe(value, at(rng.random_range(0..now)), at(now))),
                }
                for write in &history.writes {
                    let seen = Write { current_at: at(rng.random_range(0..=now)), ..*write };
                    let conflict = history.writes.iter().rev().find(|other| seen.clashes_with(other));
                    assert_eq!(
                        history.conflict_with(&seen),
                        conflict.map(|conflict| conflict.id),
                        "seed {seed}"
                    );
                    clashes += u32::from(conflict.is_some());
                }
            }
        }
        assert!(clashes > 0);
    }

    #[test]
    fn a_read_of_long_ago_cannot_have_seen_a_later_write() {
        let mut history = two_writes(true, Value::Of(B), false);
        assert_eq!(history.observe(Value::Of(B), at(1), at(2)), Err(Anomaly::Invented(Value::Of(B))));
        assert_eq!(history.observe(Value::Of(A), at(1), at(2)), Ok(at(1)));
    }

    #[test]
    fn a_rollback_brings_an_old_value_back() {
        let mut history = two_writes(true, Value::Of(B), false);
        history.send(WriteId(3), Value::Of(A), at(5));
        history.acknowledge(WriteId(3), at(6), |_| false).unwrap();
        assert_eq!(history.observe(Value::Of(A), at(7), at(8)), Ok(at(5)));
        assert!(history.observe(Value::Of(B), at(7), at(8)).is_err());
    }

    #[test]
    fn a_trimmed_value_must_not_come_back() {
        let mut history = two_writes(true, Value::Zeros, false);
        assert_eq!(history.observe(Value::Zeros, at(5), at(6)), Ok(at(3)));
        assert!(history.observe(Value::Of(A), at(7), at(8)).is_err());
    }

    #[test]
    fn an_unanswered_write_may_land_late_but_only_once() {
        let mut history = two_writes(false, Value::Of(B), false);
        assert_eq!(history.observe(Value::Of(B), at(5), at(6)), Ok(at(3)));
        assert_eq!(history.observe(Value::Of(A), at(7), at(8)), Ok(at(1)));
        assert!(history.observe(Value::Of(B), at(9), at(10)).is_err());
    }

    #[test]
    fn an_abandoned_write_must_not_land_on_that_of_a_newer_connection() {
        assert!(two_writes(false, Value::Of(B), true).observe(Value::Of(A), at(5), at(6)).is_err());
    }
}
