//! The rules by which a recorder takes or refuses a call. The node and the model share them.
//!
//! Each method changes the state at once. The node then makes the write and [`Recorder::kept`] durable before it
//! replies or takes another call. If it cannot, it goes back to a clone from before the call, or to what its disk has.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_host::Instant;

use super::{
    Canvass, CopyId, FetchCopy, Label, MAX_CALL_BYTES, Mandate, Promise, Record, RecorderError, SignedUses,
    Standing, UnsavedUses,
};

const MAX_SIGNATURE_BYTES: usize = 64;
/// A leader calls far more often than this.
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(5);
/// The calls that have waited for a frozen or cut-off recorder come all at once, and their leader may be long gone.
const BACK_IN_TOUCH_AFTER: Duration = Duration::from_secs(1);

/// What a recorder keeps durably beside the bytes of its copy. One whose copy is damaged keeps no label.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub promise: Option<Promise>,
    pub label: Option<Label>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Copy,
    Draft,
}

/// What to do with the payload of a [`Record`]: cut the target down to `at` bytes, and add it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write {
    pub target: Target,
    pub at: u64,
    /// The target is the copy from now on, and must be durable together with its label.
    pub is_labelled: bool,
}

#[derive(Clone, Debug)]
pub struct Recorder {
    kept: Kept,
    /// The length of the copy, with the bytes that have no label yet.
    written_bytes: u64,
    draft: Option<(CopyId, u64)>,
    last_serial: Option<u64>,
    has_restarted: bool,
    has_been_frozen: bool,
    in_step_since: Option<Instant>,
    led_at: Option<Instant>,
    /// The first and the last call since the recorder was out of touch, until those show that a leader is there.
    calls_since_gap: Option<(Instant, Instant)>,
}

impl Recorder {
    /// Starts from what a disk has, which is the default for a blank one.
    pub fn new(kept: Kept) -> Self {
        Self {
            written_bytes: kept.label.as_ref().map_or(0, |label| label.bytes),
            kept,
            draft: None,
            last_serial: None,
            has_restarted: true,
            has_been_frozen: false,
            in_step_since: None,
            led_at: None,
            calls_since_gap: None,
        }
    }

    pub fn kept(&self) -> &Kept {
        &self.kept
    }

    /// Takes note that the process has not run for this long.
    pub fn note_pause(&mut self, pause: Duration) {
        self.has_been_frozen |= pause >= OUT_OF_TOUCH_AFTER;
    }

    pub fn has_been_frozen(&self) -> bool {
        self.has_been_frozen
    }

    pub fn canvass(&mut self, now: Instant, call: &Canvass) -> Result<Standing, RecorderError> {
        if let Some(mandate) = &call.mandate {
            self.check(mandate)?;
            self.obey(now, mandate);
        }
        Ok(Standing {
            kept: self.kept.clone(),
            has_restarted: self.has_restarted,
            in_step_for: self.in_step_since.map_or(Duration::ZERO, |since| now - since),
            leaderless_for: self.led_at.map(|at| now - at),
            has_been_frozen: Default::default(),
            has_unwritten_note: Default::default(),
        })
    }

    pub fn record(
        &mut self,
        now: Instant,
        call: &Record,
        payload_bytes: u64,
    ) -> Result<Write, RecorderError> {
        self.check(&call.mandate)?;
        let target = self.target_of(call).ok_or(RecorderError::Misplaced)?;
        let (end, promise) = (call.at + payload_bytes, &call.mandate.promise);
        let fits = |label: &Label| {
            (label.copy, label.bytes) == (call.copy, end)
                && (label.ballot, label.version.store) == (promise.ballot, promise.store)
                && label.note.len() <= Label::MAX_NOTE_BYTES
                && self.kept.label.as_ref().is_none_or(|old| old.rank() <= label.rank())
        };
        if payload_bytes > MAX_CALL_BYTES.into() || !call.label.as_ref().is_none_or(fits) {
            return Err(RecorderError::Misplaced);
        }
        match (target, &call.label) {
            (Target::Draft, None) => self.draft = Some((call.copy, end)),
            (Target::Draft, Some(_)) => (self.draft, self.written_bytes) = (None, end),
            (Target::Copy, _) => self.written_bytes = end,
        }
        self.kept.label = call.label.clone().or(self.kept.label.take());
        self.obey(now, &call.mandate);
        Ok(Write { target, at: call.at, is_labelled: call.label.is_some() })
    }

    pub fn fetch(&self, call: &FetchCopy) -> Result<(), RecorderError> {
        let end = call.at.saturating_add(call.bytes.into());
        let has_them = |label: &Label| label.copy == call.copy && end <= label.bytes;
        let fits = call.bytes <= MAX_CALL_BYTES && self.kept.label.as_ref().is_some_and(has_them);
        if fits { Ok(()) } else { Err(RecorderError::Misplaced) }
    }

    fn target_of(&self, call: &Record) -> Option<Target> {
        match self.kept.label.as_ref().filter(|label| label.copy == call.copy) {
            Some(label) => [label.bytes, self.written_bytes].contains(&call.at).then_some(Target::Copy),
            None => (call.at == 0 || self.draft == Some((call.copy, call.at))).then_some(Target::Draft),
        }
    }

    fn check(&self, Mandate { promise, serial, .. }: &Mandate) -> Result<(), RecorderError> {
        let is_too_long = |SignedUses { uses, signature }: &SignedUses| {
            signature.len() > MAX_SIGNATURE_BYTES
                || uses.volumes.iter().flatten().count() > UnsavedUses::MAX_VOLUMES
        };
        match &self.kept.promise {
            _ if promise.unsaved_uses.get().into_iter().flatten().any(|it| is_too_long(it)) => {
                Err(RecorderError::Misplaced)
            }
            _ if promise.signature.len() > MAX_SIGNATURE_BYTES => Err(RecorderError::Misplaced),
            Some(own) if own.store != promise.store => Err(RecorderError::OtherStore),
            Some(own) if own.ballot > promise.ballot => Err(RecorderError::Outvoted(own.clone())),
            Some(own) if own.ballot == promise.ballot && self.last_serial >= Some(*serial) => {
                Err(RecorderError::Misplaced)
            }
            _ => Ok(()),
        }
    }

    fn obey(&mut self, now: Instant, mandate: &Mandate) {
        let mut promise = mandate.promise.clone();
        if let Some(former) = self.kept.promise.take().filter(|_| promise.unsaved_uses.get().is_none()) {
            promise.unsaved_uses = former.unsaved_uses;
        }
        (self.kept.promise, self.last_serial) = (Some(promise), Some(mandate.serial));
        let Some(pace) = mandate.pace else { return };
        self.note_leader(now);
        self.in_step_since = (!pace.runs_ahead).then(|| self.in_step_since.unwrap_or(now));
        let is_up_to_date = |label: &Label| label.rank() >= (mandate.promise.ballot, pace.revision);
        self.has_restarted &= !self.kept.label.as_ref().is_some_and(is_up_to_date);
    }

    fn note_leader(&mut self, now: Instant) {
        let is_recent = |at: Instant| now - at < OUT_OF_TOUCH_AFTER;
        let first = self.calls_since_gap.filter(|&(_, last)| is_recent(last)).map_or(now, |(first, _)| first);
        if self.led_at.is_none_or(is_recent) || now - first >= BACK_IN_TOUCH_AFTER {
            (self.led_at, self.calls_since_gap, self.has_been_frozen) = (Some(now), None, false);
        } else {
            self.calls_since_gap = Some((first, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_core::compat::{ClusterVersion, Gate};
    use weir_core::{MetadataVersion, StoreId, TermNonce};

    use super::*;
    use crate::recorder::{Ballot, Pace};

    /// Returns a call that adds ten bytes, and has a label if it has a revision.
    fn call(ballot: u64, serial: u64, copy: u64, at: u64, revision: Option<u64>) -> Record {
        let (store, term_nonce, copy) = (StoreId(1), TermNonce(ballot), CopyId(copy));
        let ballot = Ballot { number: ballot, term_nonce };
        let label = revision.map(|revision| {
            let version = MetadataVersion { store, revision, term_nonce };
            Label { copy, bytes: at + 10, ballot, version, note: Vec::new() }
        });
        let promise = Promise { store, ballot, signature: Vec::new(), unsaved_uses: Default::default() };
        let mandate = Mandate { promise, serial, pace: Some(Pace { revision: 6, runs_ahead: false }) };
        Record { gate: Gate::open(ClusterVersion::OF_THIS_RELEASE).unwrap(), mandate, copy, at, label }
    }

    fn take(recorder: &mut Recorder, call: Record) -> Result<Target, RecorderError> {
        recorder.record(Instant(0), &call, 10).map(|write| write.target)
    }

    fn with_a_copy() -> Recorder {
        let mut recorder = Recorder::new(Kept::default());
        assert_eq!(take(&mut recorder, call(2, 1, 1, 0, Some(5))), Ok(Target::Draft));
        recorder
    }

    #[test]
    fn a_draft_replaces_the_copy_only_with_a_label_that_ranks_no_lower() {
        let mut recorder = with_a_copy();
        assert_eq!(take(&mut recorder, call(2, 2, 2, 0, None)), Ok(Target::Draft));
        assert_eq!(take(&mut recorder, call(2, 3, 1, 10, Some(6))), Ok(Target::Copy));
        assert_eq!(take(&mut recorder, call(2, 4, 2, 10, Some(5))), Err(RecorderError::Misplaced));
        assert_eq!(take(&mut recorder, call(2, 5, 2, 10, Some(6))), Ok(Target::Draft));
        assert_eq!(take(&mut recorder, call(2, 6, 1, 20, Some(7))), Err(RecorderError::Misplaced));
    }

    #[test]
    fn a_lower_ballot_a_late_call_and_a_gap_are_refused() {
        let mut recorder = with_a_copy();
        assert!(matches!(take(&mut recorder, call(1, 9, 1, 10, Some(9))), Err(RecorderError::Outvoted(_))));
        assert_eq!(take(&mut recorder, call(2, 1, 1, 10, None)), Err(RecorderError::Misplaced));
        assert_eq!(take(&mut recorder, call(2, 2, 1, 20, None)), Err(RecorderError::Misplaced));
    }

    #[test]
    fn a_recorder_counts_as_restarted_until_it_has_all_that_its_leader_has() {
        let mut recorder = with_a_copy();
        assert!(recorder.has_restarted);
        take(&mut recorder, call(2, 2, 1, 10, Some(6))).unwrap();
        assert!(!recorder.has_restarted);
    }
}
