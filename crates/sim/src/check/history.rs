//! Every read returns the latest acknowledged write: the history of one register must be linearizable.
//!
//! Each write stores a value of its own, so a read names the write that it saw. Of each write we know a moment
//! by which it had been applied, and a moment at which it had not been overwritten yet. A history is
//! linearizable unless two writes must each come before the other (Gibbons and Korach, 1997). Zeros are the
//! exception, since many writes store them: reading zeros is right if any of those writes would explain it.

use std::fmt;
use std::time::Duration;

/// Counts the events of one volume, which orders those that share an instant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub serial: u64,
    pub time: Duration,
}

const NEVER: Moment = Moment { serial: u64::MAX, time: Duration::ZERO };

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
    /// Acknowledged, or read. Any other may never have been applied.
    is_certain: bool,
    is_answered: bool,
    applied_by: Moment,
    standing_at: Moment,
    /// The acknowledged write of a newer connection, on top of which this one must not land.
    fenced_by: Option<WriteId>,
}

impl Write {
    fn precedes(&self, other: &Write) -> bool {
        self.applied_by < other.standing_at || self.fenced_by == Some(other.id)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Anomaly {
    #[error("a read saw {0:?}, which nobody wrote there")]
    Invented(Value),
    #[error("{seen:?} was seen after {later:?} had replaced it")]
    Stale { seen: WriteId, later: WriteId },
}

#[derive(Clone)]
pub struct History(Vec<Write>);

impl Default for History {
    /// A new volume holds zeros.
    fn default() -> Self {
        let mut history = Self(Vec::new());
        history.send(WriteId(0), Value::Zeros, Moment::default());
        let zeros = &mut history.0[0];
        (zeros.is_certain, zeros.is_answered, zeros.applied_by) = (true, true, Moment::default());
        history
    }
}

impl History {
    pub fn send(&mut self, id: WriteId, value: Value, now: Moment) {
        let (is_certain, is_answered, fenced_by) = (false, false, None);
        self.0.push(Write {
            id,
            value,
            sent: now,
            is_certain,
            is_answered,
            applied_by: NEVER,
            standing_at: now,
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
        for abandoned in self.0.iter_mut().filter(|write| !write.is_answered && write.fenced_by.is_none()) {
            if fences(abandoned.id) {
                abandoned.fenced_by = Some(id);
                abandoned.applied_by = abandoned.applied_by.min(now);
            }
        }
        let place = self.answer(id, now);
        self.0[place].is_certain = true;
        self.rival_of(&self.0[place]).map_or(Ok(()), |seen| Err(Anomaly::Stale { seen, later: id }))
    }

    /// A refused write may have been applied in part, but not after the refusal.
    pub fn refuse(&mut self, id: WriteId, now: Moment) {
        self.answer(id, now);
    }

    pub fn observe(&mut self, value: Value, sent: Moment, now: Moment) -> Result<(), Anomaly> {
        let mut anomaly = None;
        let mut explanation = None;
        for (place, write) in self.0.iter().enumerate().rev().filter(|(_, write)| write.value == value) {
            let (applied_by, standing_at) = (write.applied_by.min(now), write.standing_at.max(sent));
            let seen = Write { is_certain: true, applied_by, standing_at, ..*write };
            match self.rival_of(&seen) {
                Some(later) => anomaly = anomaly.or(Some(Anomaly::Stale { seen: seen.id, later })),
                None if explanation.is_some() => return Ok(()),
                None => explanation = Some((place, seen)),
            }
        }
        let (place, seen) = explanation.ok_or(anomaly.unwrap_or(Anomaly::Invented(value)))?;
        self.0[place] = seen;
        Ok(())
    }

    fn answer(&mut self, id: WriteId, now: Moment) -> usize {
        let place =
            self.0.iter().rposition(|write| write.id == id).expect("a write is sent before it is answered");
        let write = &mut self.0[place];
        write.is_answered = true;
        write.applied_by = write.applied_by.min(now);
        place
    }

    /// A write that would have to come both before and after this one.
    fn rival_of(&self, write: &Write) -> Option<WriteId> {
        let mut others = self.0.iter().rev().filter(|other| other.is_certain && other.id != write.id);
        others.find(|other| write.precedes(other) && other.precedes(write)).map(|other| other.id)
    }
}

/// The last few writes.
impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for write in &self.0[self.0.len().saturating_sub(8)..] {
            let kind = if write.value == Value::Zeros { "zeros" } else { "data" };
            write!(f, "\n  {:?} of {kind}: sent at {:?}", write.id, write.sent.time)?;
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
        assert_eq!(history.observe(Value::Of(A), at(3), at(6)), Ok(()));
    }

    #[test]
    fn a_trimmed_value_must_not_come_back() {
        let mut history = two_writes(true, Value::Zeros, false);
        assert_eq!(history.observe(Value::Zeros, at(5), at(6)), Ok(()));
        assert!(history.observe(Value::Of(A), at(7), at(8)).is_err());
    }

    #[test]
    fn an_unanswered_write_may_land_late_but_only_once() {
        let mut history = two_writes(false, Value::Of(B), false);
        assert_eq!(history.observe(Value::Of(B), at(5), at(6)), Ok(()));
        assert_eq!(history.observe(Value::Of(A), at(7), at(8)), Ok(()));
        assert!(history.observe(Value::Of(B), at(9), at(10)).is_err());
    }

    #[test]
    fn an_abandoned_write_must_not_land_on_that_of_a_newer_connection() {
        assert!(two_writes(false, Value::Of(B), true).observe(Value::Of(A), at(5), at(6)).is_err());
    }
}
