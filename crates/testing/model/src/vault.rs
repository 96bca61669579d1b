//! Every interleaving of the movers that write one backup, and of the deletions in its family.
//!
//! It follows `vault/writer` and `vault/deletion` of `weir-mover`. Each request to the bucket is a step. A mover that is killed
//! is one that takes no more steps, and the other may be its successor or its rival.
//!
//! - The base and a sibling share one pack. The new backup inherits that, and each mover writes one more.
//! - A list looks at its objects one by one, in any order.
//! - The controller is left out, since no step relies on a lease.

use stateright::{Model, Property};

pub const LISTED_IS_WHOLE: &str = "a backup that has a name has its table and all its packs";
const INHERITS_FROM_THE_DELETED: &str = "the new backup keeps a pack of a base that has been deleted";
const FREES_THE_SHARED_PACK: &str = "a pack that nobody needs is removed";

pub const BASE: usize = 0;
pub const SIBLING: usize = 1;
pub const NEW: usize = 2;

/// A set of packs, with a bit for each.
type Packs = u8;
const SHARED: Packs = 1;
const OWN: [Packs; 2] = [2, 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    BaseIsNotLookedAtAfterThePin,
    PinKeepsOnlyWhatIsInherited,
    TableIsOverwritten,
    NameIsFreedAtOnce,
    TablesAreListedBeforePins,
    StampIsIgnored,
}

pub struct Vault {
    pub movers: usize,
    /// The two backups that are deleted, each at any time.
    pub deleted: [usize; 2],
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Absent,
    Live,
    Deleted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Writing {
    LookAtName,
    ReadBase,
    Pin(Packs),
    LookAtBase(Packs),
    WritePack(Packs),
    WriteTable(Packs),
    WriteEntry,
    Unpin,
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Deleting {
    TakeName,
    Stamp,
    RemoveTable,
    Unpin,
    ListPacks,
    ReadStamp(Packs),
    /// `unseen` has a bit for each table, and one more for the pin.
    List {
        garbage: Packs,
        stamp: u8,
        unseen: u8,
    },
    Remove(Packs),
    Done,
}

const PIN: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    entries: [Entry; 3],
    tables: [Option<Packs>; 3],
    pin: Option<Packs>,
    packs: Packs,
    stamp: u8,
    movers: [Writing; 2],
    deletions: [Deleting; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write(usize),
    Delete(usize),
    /// A deletion's list comes to a table, or to the pin.
    See(usize, usize),
}

impl Vault {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn write(&self, state: &mut State, mover: usize) -> Option<Writing> {
        Some(match state.movers[mover] {
            Writing::LookAtName if state.entries[NEW] == Entry::Absent => Writing::ReadBase,
            Writing::LookAtName => Writing::Unpin,
            Writing::ReadBase => Writing::Pin(state.tables[BASE].unwrap_or(0)),
            Writing::Pin(packs) => Writing::LookAtBase(*state.pin.get_or_insert(packs)),
            Writing::LookAtBase(packs) => {
                let is_there =
                    state.entries[BASE] == Entry::Live || self.has(Flaw::BaseIsNotLookedAtAfterThePin);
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
                if state.entries[NEW] == Entry::Absent {
                    state.entries[NEW] = Entry::Live;
                }
                Writing::Unpin
            }
            Writing::Unpin => {
                state.pin = None;
                Writing::Done
            }
            Writing::Done => return None,
        })
    }

    fn delete(&self, state: &mut State, deletion: usize) -> Option<Deleting> {
        let backup = self.deleted[deletion];
        Some(match state.deletions[deletion] {
            Deleting::TakeName => {
                state.entries[backup] =
                    if self.has(Flaw::NameIsFreedAtOnce) { Entry::Absent } else { Entry::Deleted };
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
            Deleting::ListPacks => Deleting::ReadStamp(state.packs),
            Deleting::ReadStamp(garbage) => Deleting::List { garbage, stamp: state.stamp, unseen: 0b1111 },
            Deleting::List { garbage, stamp, unseen: 0 } => {
                match stamp == state.stamp || self.has(Flaw::StampIsIgnored) {
                    true => Deleting::Remove(garbage),
                    false => Deleting::ReadStamp(garbage),
                }
            }
            Deleting::Remove(garbage) => {
                state.packs &= !garbage;
                Deleting::Done
            }
            Deleting::List { .. } | Deleting::Done => return None,
        })
    }

    fn see(&self, state: &mut State, deletion: usize, object: usize) -> Option<Deleting> {
        let Deleting::List { garbage, stamp, unseen } = state.deletions[deletion] else { return None };
        let is_pin_next =
            if self.has(Flaw::TablesAreListedBeforePins) { unseen == 1 << PIN } else { unseen >> PIN == 1 };
        (unseen >> object & 1 == 1 && is_pin_next == (object == PIN)).then_some(())?;
        let own = if self.has(Flaw::PinKeepsOnlyWhatIsInherited) { 0 } else { OWN[0] | OWN[1] };
        let needed = match object {
            PIN => {
                state.pin.take_if(|_| state.entries[NEW] != Entry::Absent);
                state.pin.map(|inherited| inherited | own)
            }
            table => state.tables[table],
        };
        Some(Deleting::List {
            garbage: garbage & !needed.unwrap_or(0),
            stamp,
            unseen: unseen & !(1 << object),
        })
    }
}

impl Model for Vault {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let has_sibling = self.deleted.contains(&SIBLING);
        vec![State {
            entries: [Entry::Live, if has_sibling { Entry::Live } else { Entry::Absent }, Entry::Absent],
            tables: [Some(SHARED), has_sibling.then_some(SHARED), None],
            pin: None,
            packs: SHARED,
            stamp: 0,
            movers: [0, 1].map(|mover| if mover < self.movers { Writing::LookAtName } else { Writing::Done }),
            deletions: [Deleting::TakeName; 2],
        }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for party in 0..2 {
            steps.extend([Step::Write(party), Step::Delete(party)]);
            steps.extend((0..=PIN).map(|object| Step::See(party, object)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Write(mover) => state.movers[mover] = self.write(&mut state, mover)?,
            Step::Delete(deletion) => state.deletions[deletion] = self.delete(&mut state, deletion)?,
            Step::See(deletion, object) => {
                state.deletions[deletion] = self.see(&mut state, deletion, object)?
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LISTED_IS_WHOLE, |_, state: &State| {
                let mut live =
                    state.entries.iter().zip(state.tables).filter(|&(&entry, _)| entry == Entry::Live);
                live.all(|(_, table)| table.is_some_and(|packs| packs & !state.packs == 0))
            }),
            Property::sometimes(INHERITS_FROM_THE_DELETED, |_, state: &State| {
                let inherits = state.tables[NEW].is_some_and(|packs| packs & SHARED != 0);
                inherits && state.entries[NEW] == Entry::Live && state.tables[BASE].is_none()
            }),
            Property::sometimes(FREES_THE_SHARED_PACK, |_, state: &State| state.packs & SHARED == 0),
        ]
    }
}
