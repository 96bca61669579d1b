//! Follows every short history of writes, backups, moves, upgrades and lost stores, and compares each verdict with what
//! the states really hold.

use weir_core::{StoreId, TermNonce};

use super::*;

const STEPS: u64 = 7;
/// A clock that is right rises by this much with each step. A restore without one leaps by less.
const TICK: u64 = 1000;

#[derive(Clone, Copy, Debug)]
struct State {
    /// It has one bit for each write, by the number of its step.
    writes: u32,
    version: MetadataVersion,
    restore: Option<OpenRestore>,
    is_doubted: bool,
    /// The step of its last restore.
    era: u64,
}

#[derive(Clone, Debug)]
struct Cell {
    step: u64,
    state: State,
    has_recorders: bool,
    /// Each is a backup, an image of the store, and from the upgrade on the copy of a node that has been away since.
    kept: Vec<(State, bool)>,
}

impl State {
    fn restored(self, step: u64, revision: u64, was_chosen: bool) -> Self {
        let first = MetadataVersion { revision, term_nonce: TermNonce(step), ..self.version };
        let restore =
            Some(OpenRestore { restoration: Restoration { backup: self.version, first }, was_chosen });
        Self { version: first, restore, is_doubted: true, era: step, ..self }
    }

    fn changed(mut self, change: impl FnOnce(&mut Self)) -> Self {
        self.version.revision += 1;
        change(&mut self);
        self
    }
}

impl Cell {
    /// Returns the state that goes on, unless the cell waits. An empty store is None.
    fn outcome(&self, store: Option<State>, copy: State, heard: Heard) -> Option<State> {
        let facts = StoreFacts {
            restore: store.and_then(|it| it.restore),
            doubts_everything: store.is_some_and(|it| it.is_doubted),
        };
        let of_copy = CopyFacts {
            version: copy.version,
            restore: copy.restore,
            names_recorders: true,
            is_outdated: false,
        };
        let as_backup = |state: State| state.restored(self.step, self.step * TICK + 1, true);
        let outcome = match decide(facts, Some(of_copy), heard) {
            Verdict::Wait | Verdict::AskOperator => return None,
            Verdict::KeepBackup => store?.changed(|it| it.restore.as_mut().unwrap().was_chosen = true),
            Verdict::Replace(Replacement::Copy) => copy.changed(|_| {}),
            Verdict::Replace(Replacement::CopyAsBackup) => as_backup(copy),
            Verdict::Replace(Replacement::StoreAsBackup) => as_backup(store?),
        };
        assert!(outcome.version.follows(copy.version), "nodes would refuse it: {self:#?}");
        assert!(outcome.is_doubted || outcome.writes == self.state.writes, "a silent loss: {self:#?}");
        Some(outcome)
    }

    fn after_restoring(&self, backup: State) -> Vec<State> {
        let (now, mut outcomes) = (self.state, Vec::new());
        for revision in [self.step * TICK, backup.version.revision + TICK / 10] {
            let store = Some(backup.restored(self.step, revision, false));
            assert!(self.outcome(store, now, Heard::TooFew).is_none());
            let outcome = self.outcome(store, now, Heard::Enough);
            let writes = outcome.map(|it| it.writes);
            match now.restore.filter(|_| backup.era != now.era).map(|it| it.was_chosen) {
                None => assert_eq!(writes, Some(now.writes), "a whole copy was passed over: {self:#?}"),
                Some(false) => {
                    assert!(writes.is_none_or(|it| it == now.writes), "nobody chose that: {self:#?}")
                }
                Some(true) if backup.writes & !now.writes == 0 => assert!(writes.is_some()),
                Some(true) => assert_eq!(writes, Some(backup.writes), "a backup was passed over: {self:#?}"),
            }
            outcomes.extend(outcome);
        }
        outcomes
    }

    fn next_states(&self) -> Vec<State> {
        let now = self.state;
        let mut next =
            vec![now.changed(|it| (it.writes, it.is_doubted) = (it.writes | 1 << self.step, false))];
        next.extend(now.restore.map(|_| now.changed(|it| it.restore = None)));
        for &(old, is_copy) in &self.kept {
            if !self.has_recorders {
                next.push(old.restored(self.step, self.step * TICK, false));
                continue;
            }
            next.extend(self.after_restoring(old));
            // An image of a store that has only just been restored is as good as that restore.
            for store in [None, Some(old).filter(|it| !it.is_doubted)] {
                assert_eq!(self.outcome(store, now, Heard::Enough).map(|it| it.writes), Some(now.writes));
            }
            next.extend(is_copy.then(|| self.outcome(None, old, Heard::AllThatAreLeft).unwrap()));
        }
        next
    }

    /// Returns the number of histories.
    fn explore(mut self) -> usize {
        self.step += 1;
        if self.step > STEPS {
            return 1;
        }
        let mut cells =
            Vec::from_iter(self.next_states().into_iter().map(|state| Self { state, ..self.clone() }));
        cells.push(Self {
            kept: [&self.kept[..], &[(self.state, self.has_recorders)]].concat(),
            ..self.clone()
        });
        if !self.has_recorders {
            cells.push(Self { has_recorders: true, state: self.state.changed(|_| {}), ..self });
        }
        cells.into_iter().map(Self::explore).sum()
    }
}

#[test]
fn no_history_loses_a_write_in_silence_or_passes_over_a_whole_copy_or_a_later_backup() {
    let version = MetadataVersion { store: StoreId(1), revision: 1, term_nonce: TermNonce(0) };
    let state = State { writes: 0, version, restore: None, is_doubted: false, era: 0 };
    assert!(Cell { step: 0, state, has_recorders: false, kept: Vec::new() }.explore() > 10_000);
}
