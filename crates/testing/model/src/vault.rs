//! Every interleaving of the movers that write one backup, and of the deletions in its family.
//!
//! It follows `vault/writer`, `vault/roll` and `vault/sweep` of `weir-mover`. Each request to the bucket is a step. A mover that
//! is killed is one that takes no more steps, and the other may be its successor or its rival.
//!
//! - The base and a sibling share one pack. The new backup inherits that, and each mover writes one more.
//! - A reader takes a writer's steps as far as the look at the base.
//! - A list looks at its objects one by one, in any order. It may lack any of them, and any read may get a stray 404.
//! - A change of the roll is one step, since a conditional creation decides it.
//! - The controller is left out, since no step relies on a lease.

use stateright::{Model, Property};

pub const NOTHING_NEEDED_IS_LOST: &str =
    "a backup that has a name has all its packs, and so has a pin that was in time";
const INHERITS_FROM_THE_DELETED: &str = "the new backup keeps a pack of a base that has been deleted";
const FREES_THE_SHARED_PACK: &str = "a pack that nobody needs is removed";

pub const BASE: usize = 0;
pub const SIBLING: usize = 1;
pub const NEW: usize = 2;
const PIN: usize = 3;

/// A set of packs, with a bit for each.
type Packs = u8;
const SHARED: Packs = 1;
const OWN: [Packs; 2] = [2, 4];

/// A set of backups, with a bit for each.
type Members = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    BaseIsNotLookedAtAfterJoining,
    PinKeepsOnlyWhatIsInherited,
    TableIsOverwritten,
    NameIsFreedAtOnce,
    TablesAreListedBeforePins,
    StampIsIgnored,
    ListsAreTrusted,
    MemberThatIsNotFoundHasEnded,
    RollIsNotChangedBeforeRemoving,
    AnyPinWillDo,
    EntryOfTheEndedStays,
    BackupThatIsNotFoundIsCleared,
}

pub struct Vault {
    /// The two backups that are deleted, each at any time.
    pub deleted: [usize; 2],
    /// There is one writer, which knows no roll, as in release 0.4.0, and the bucket's answers are true.
    pub has_old_writers: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Writing {
    LookAtName,
    ReadBase,
    Pin(Packs),
    Join(Packs),
    LookAtBase(Packs),
    WritePack(Packs),
    WriteTable(Packs),
    WriteEntry,
    Unpin,
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Roll {
    members: Members,
    /// The new backup has joined with a pin of the base's packs.
    inherits: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Sweep {
    garbage: Packs,
    stamp: u8,
    /// It has a bit for each table, and one more for the pin.
    unlisted: u8,
    known: Roll,
    examined: Members,
    ended: Members,
    needs_another_round: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Deleting {
    TakeName,
    RemoveEntry,
    Stamp,
    RemoveTable,
    Unpin,
    ListPacks,
    ReadStamp(Sweep),
    List(Sweep),
    Examine(Sweep),
    Remove(Packs),
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    entries: [bool; 3],
    tombstones: [bool; 3],
    tables: [Option<Packs>; 3],
    pin: Option<Packs>,
    packs: Packs,
    stamp: u8,
    roll: Roll,
    movers: [Writing; 2],
    deletions: [Deleting; 2],
}

/// What a step's reads fail to find, although it is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd)]
pub enum Missed {
    Nothing,
    Tombstone,
    TombstoneAndTable,
    Everything,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write(usize, Missed),
    Delete(usize, Missed),
    /// A deletion's list comes to a table, or to the pin.
    See(usize, usize),
}

impl State {
    fn is_live(&self, backup: usize, missed: Missed) -> bool {
        let is_deleted = self.tombstones[backup] && missed == Missed::Nothing;
        self.entries[backup] && missed != Missed::Everything && !is_deleted
    }
}

impl Vault {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn write(&self, state: &mut State, mover: usize, missed: Missed) -> Option<Writing> {
        let is_name_taken = state.entries[NEW] || state.tombstones[NEW];
        Some(match state.movers[mover] {
            Writing::LookAtName if is_name_taken && missed == Missed::Nothing => Writing::Unpin,
            Writing::LookAtName => Writing::ReadBase,
            Writing::ReadBase => {
                Writing::Pin(state.tables[BASE].filter(|_| missed == Missed::Nothing).unwrap_or(0))
            }
            Writing::Pin(packs) => Writing::Join(*state.pin.get_or_insert(packs)),
            Writing::Join(packs) => {
                if !self.has_old_writers {
                    state.roll.members |= 1 << NEW;
                    state.roll.inherits |= packs != 0;
                }
                Writing::LookAtBase(packs)
            }
            Writing::LookAtBase(packs) => {
                let is_there = state.is_live(BASE, missed) || self.has(Flaw::BaseIsNotLookedAtAfterJoining);
                Writing::WritePack(if is_there { packs } else { 0 })
            }
            Writing::WritePack(inherited) => {
                state.packs |= OWN[mover];
                Writing::WriteTable(inherited | OWN[mover])
            }
            Writing::WriteTable(packs) => {
                state.tables[NEW] =
                    state.tables[NEW].filter(|_| !self.has(Flaw::TableIsOverwritten)).or(Some(packs));
                Writing::WriteEntry
            }
            Writing::WriteEntry => {
                state.entries[NEW] = true;
                Writing::Unpin
            }
            Writing::Unpin if missed == Missed::Everything => {
                self.has(Flaw::BackupThatIsNotFoundIsCleared).then_some(())?;
                state.tables[NEW] = None;
                Writing::Done
            }
            Writing::Unpin => {
                state.pin = None;
                Writing::Done
            }
            Writing::Done => return None,
        })
    }

    fn delete(&self, state: &mut State, deletion: usize, missed: Missed) -> Option<Deleting> {
        let backup = self.deleted[deletion];
        Some(match state.deletions[deletion] {
            Deleting::TakeName => {
                state.tombstones[backup] = true;
                Deleting::RemoveEntry
            }
            Deleting::RemoveEntry => {
                state.entries[backup] = false;
                Deleting::Stamp
            }
            Deleting::Stamp => {
                state.stamp += 1;
                Deleting::RemoveTable
            }
            Deleting::RemoveTable => {
                state.tables[backup] = None;
                Deleting::Unpin
            }
            Deleting::Unpin => {
                state.pin.take_if(|_| backup == NEW);
                Deleting::ListPacks
            }
            Deleting::ListPacks => {
                let ended = 1 << backup;
                Deleting::ReadStamp(Sweep { garbage: state.packs, ended, ..Sweep::default() })
            }
            // The bucket that lies has lists which lack everything, since whatever they show can only keep packs.
            Deleting::ReadStamp(sweep) if !self.has_old_writers => Deleting::Examine(sweep),
            Deleting::ReadStamp(sweep) => {
                Deleting::List(Sweep { stamp: state.stamp, unlisted: 0b1111, ..sweep })
            }
            Deleting::List(sweep @ Sweep { unlisted: 0, .. }) => {
                let has_changed = sweep.stamp != state.stamp && !self.has(Flaw::StampIsIgnored);
                Deleting::Examine(Sweep { needs_another_round: has_changed, stamp: 0, ..sweep })
            }
            Deleting::Examine(sweep) => return self.examine(state, sweep, missed),
            Deleting::Remove(garbage) => {
                state.packs &= !garbage;
                state.tombstones[backup] &= !self.has(Flaw::NameIsFreedAtOnce);
                Deleting::Done
            }
            Deleting::List(_) | Deleting::Done => return None,
        })
    }

    /// Finds proof of what the next member needs. After the last, it changes the roll, which fails if that has news.
    fn examine(&self, state: &mut State, mut sweep: Sweep, missed: Missed) -> Option<Deleting> {
        let open = sweep.known.members & !sweep.examined & !sweep.ended;
        let Some(member) = (0..PIN).find(|it| open >> it & 1 == 1) else {
            if std::mem::take(&mut sweep.needs_another_round) {
                return Some(Deleting::ReadStamp(sweep));
            }
            let Roll { members, inherits } = state.roll;
            let has_news = members & !sweep.known.members != 0 || inherits && !sweep.known.inherits;
            let is_misled = missed == Missed::Everything && self.has(Flaw::RollIsNotChangedBeforeRemoving);
            if has_news && !is_misled && !self.has(Flaw::ListsAreTrusted) {
                sweep.examined &= !(u8::from(inherits && !sweep.known.inherits) << NEW);
                sweep.known = Roll { members: sweep.known.members | members, inherits };
                return Some(Deleting::Examine(sweep));
            }
            state.roll.members &= !sweep.ended;
            return Some(Deleting::Remove(sweep.garbage));
        };
        let is_own_pin = |&packs: &Packs| packs != 0 || !sweep.known.inherits || self.has(Flaw::AnyPinWillDo);
        let own = if self.has(Flaw::PinKeepsOnlyWhatIsInherited) { 0 } else { OWN[0] | OWN[1] };
        let pin = state.pin.filter(|it| member == NEW && missed != Missed::Everything && is_own_pin(it));
        let table = state.tables[member].filter(|_| missed < Missed::TombstoneAndTable);
        if state.tombstones[member] && missed == Missed::Nothing {
            state.entries[member] &= self.has(Flaw::EntryOfTheEndedStays);
            sweep.ended |= 1 << member;
            sweep.needs_another_round = self.has_old_writers;
        } else {
            let nothing = self.has(Flaw::MemberThatIsNotFoundHasEnded).then_some(0);
            sweep.garbage &= !table.or(pin.map(|inherited| inherited | own)).or(nothing)?;
            sweep.examined |= 1 << member;
        }
        Some(Deleting::Examine(sweep))
    }

    fn see(&self, state: &State, deletion: usize, object: usize) -> Option<Deleting> {
        let Deleting::List(mut sweep) = state.deletions[deletion] else { return None };
        let is_pin_next = match self.has(Flaw::TablesAreListedBeforePins) {
            true => sweep.unlisted == 1 << PIN,
            false => sweep.unlisted >> PIN == 1,
        };
        (sweep.unlisted >> object & 1 == 1 && is_pin_next == (object == PIN)).then_some(())?;
        sweep.unlisted &= !(1 << object);
        match object {
            PIN => {
                sweep.known.members |= u8::from(state.pin.is_some()) << NEW;
                sweep.known.inherits |= state.pin.is_some_and(|packs| packs != 0);
            }
            table => sweep.known.members |= u8::from(state.tables[table].is_some()) << table,
        }
        Some(Deleting::List(sweep))
    }
}

impl Model for Vault {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let has_sibling = self.deleted.contains(&SIBLING);
        let members = if self.has_old_writers { 0 } else { 1 << BASE | u8::from(has_sibling) << SIBLING };
        vec![State {
            entries: [true, has_sibling, false],
            tombstones: [false; 3],
            tables: [Some(SHARED), has_sibling.then_some(SHARED), None],
            pin: None,
            packs: SHARED,
            stamp: 0,
            roll: Roll { members, inherits: false },
            movers: [
                Writing::LookAtName,
                if self.has_old_writers { Writing::Done } else { Writing::LookAtName },
            ],
            deletions: [Deleting::TakeName; 2],
        }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Missed::*;
        let answers = [Nothing, Tombstone, TombstoneAndTable, Everything];
        for party in 0..2 {
            for &missed in &answers[..if self.has_old_writers { 1 } else { answers.len() }] {
                steps.extend([Step::Write(party, missed), Step::Delete(party, missed)]);
            }
            steps.extend((0..=PIN).map(|object| Step::See(party, object)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Write(mover, missed) => state.movers[mover] = self.write(&mut state, mover, missed)?,
            Step::Delete(nth, missed) => state.deletions[nth] = self.delete(&mut state, nth, missed)?,
            Step::See(nth, object) => state.deletions[nth] = self.see(&state, nth, object)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_NEEDED_IS_LOST, |_, state: &State| {
                let is_whole = |packs: Packs| packs & !state.packs == 0;
                let mut live = (0..PIN).filter(|&backup| state.is_live(backup, Missed::Nothing));
                let has_ended = state.tombstones[NEW] || state.tables[NEW].is_some();
                let has_lost = |it: &Writing| matches!(*it, Writing::WritePack(packs) if !is_whole(packs));
                live.all(|backup| state.tables[backup].is_some_and(is_whole))
                    && (has_ended || !state.movers.iter().any(has_lost))
            }),
            Property::sometimes(INHERITS_FROM_THE_DELETED, |_, state: &State| {
                let inherits = state.tables[NEW].is_some_and(|packs| packs & SHARED != 0);
                inherits && state.is_live(NEW, Missed::Nothing) && state.tables[BASE].is_none()
            }),
            Property::sometimes(FREES_THE_SHARED_PACK, |_, state: &State| state.packs & SHARED == 0),
        ]
    }
}
