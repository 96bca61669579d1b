//! A model of cutting off a log's under-replicated tail, across checkpoints and takeovers that interrupt each other.
//!
//! A successor that cannot reach every copy rewrites the uncertain end of each open extent, takes a checkpoint,
//! and seals the extent short. Where that end begins depends on which copies answer, so here it may begin
//! anywhere, and each successor may be told something else. What protects the last checkpoint is the production
//! [`checkpointed_slots`]. Every record is acknowledged, since the others are [`Takeover`](crate::Takeover)'s business.

use std::collections::BTreeMap;

use stateright::{Model, Property};
use weir_core::ExtentNumber;
use weir_engine::Location;
use weir_engine::checkpointed_slots;

pub const KEEPS_BLOCKS: &str = "the checkpoint and the log after it lead to every block";
pub const KEEPS_CHECKPOINT: &str = "the last checkpoint can be read";

const BLOCKS: u8 = 2;
const TAKEOVERS: u8 = 2;
/// How often the log goes on in a new extent, other than at a takeover.
const MOVES: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub spares: Spares,
}

/// The rule for what a successor never cuts off. All but the first are earlier rules of Weir's, which were wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spares {
    AllUpToTheSummary,
    TheSummary,
    TheSummaryAndWhatIsNotReplayed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    log: BTreeMap<Location, Record>,
    next: Location,
    open: Vec<ExtentNumber>,
    checkpoint: Option<Checkpoint>,
    owner: Owner,
    blocks: u8,
    takeovers: u8,
    moves: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Block(u8),
    Own,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Checkpoint {
    replay_from: Location,
    map: BTreeMap<u8, Location>,
    pages: Location,
    summary: Option<Location>,
}

/// The owner's state in memory. All of it is lost at a takeover.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    /// The extents that it found open, and has yet to hear of.
    unended: Vec<ExtentNumber>,
    /// Where it will seal the others.
    cuts: Vec<Location>,
    draft: Option<Checkpoint>,
    has_checkpointed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write,
    MoveOn,
    OwnerSeals,
    StorePages,
    StoreSummary,
    Commit,
    TakeOver,
    /// The next extent that was found open is under-replicated from this slot on.
    UnderReplicatedFrom(u32),
    WriteAgain,
    SuccessorSeals,
}

impl Model for Cut {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (log, open, checkpoint, owner, blocks, takeovers, moves) = Default::default();
        vec![State { log, next: Location::ORIGIN, open, checkpoint, owner, blocks, takeovers, moves }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let Owner { unended, cuts, draft, has_checkpointed } = &state.owner;
        let mut offer = |step, is_possible: bool| steps.extend(is_possible.then_some(step));
        offer(Step::TakeOver, state.takeovers < TAKEOVERS);
        if let Some(&extent) = unended.last() {
            return steps.extend((0..=state.length_of(extent)).map(Step::UnderReplicatedFrom));
        }
        let is_fully_replicated = state.under_replicated_block().is_none();
        let has_replayed_uncertain = state.replayed().any(|(at, _)| state.may_be_cut_off(at));
        offer(Step::Write, cuts.is_empty() && state.blocks < BLOCKS);
        offer(Step::MoveOn, state.next.slot() > 0 && state.moves < MOVES);
        offer(Step::OwnerSeals, state.oldest_finished().is_some());
        offer(Step::WriteAgain, !is_fully_replicated);
        offer(Step::StorePages, is_fully_replicated && draft.is_none() && !has_checkpointed);
        offer(Step::StoreSummary, draft.as_ref().is_some_and(|draft| draft.summary.is_none()));
        offer(Step::Commit, draft.as_ref().is_some_and(|draft| draft.summary.is_some()));
        offer(Step::SuccessorSeals, !cuts.is_empty() && !has_replayed_uncertain);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Write => {
                next.append(Record::Block(state.blocks));
                next.blocks += 1;
            }
            Step::MoveOn => {
                next.move_on();
                next.moves += 1;
            }
            Step::OwnerSeals => next.open.retain(|&extent| Some(extent) != state.oldest_finished()),
            Step::StorePages => {
                // Pages that have not changed stay where they are.
                let unchanged = state.checkpoint.as_ref().filter(|last| last.map == state.map());
                let pages = unchanged.map_or_else(|| next.append(Record::Own), |last| last.pages);
                next.owner.draft =
                    Some(Checkpoint { replay_from: state.next, map: state.map(), pages, summary: None });
            }
            Step::StoreSummary => next.owner.draft.as_mut()?.summary = Some(next.append(Record::Own)),
            Step::Commit => (next.checkpoint, next.owner.has_checkpointed) = (next.owner.draft.take(), true),
            Step::TakeOver => {
                next.owner = Owner { unended: state.open.clone(), ..Owner::default() };
                next.move_on();
                next.takeovers += 1;
            }
            Step::UnderReplicatedFrom(slot) => {
                let extent = next.owner.unended.pop()?;
                let spared = state.checkpoint.as_ref().map_or(0, |last| self.spared_slots(extent, last));
                next.owner.cuts.push(Location::new(extent, slot.max(spared).min(state.length_of(extent))));
            }
            Step::WriteAgain => _ = next.append(Record::Block(state.under_replicated_block()?)),
            Step::SuccessorSeals => {
                next.log.retain(|&at, _| !state.may_be_cut_off(at));
                next.open.retain(|&extent| !state.was_found_open(extent));
                next.owner.cuts.clear();
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_BLOCKS, |_, state: &State| {
                state.map().values().filter(|at| state.log.contains_key(at)).count()
                    == usize::from(state.blocks)
            }),
            Property::always(KEEPS_CHECKPOINT, |_, state: &State| {
                let mut own =
                    state.checkpoint.iter().flat_map(|last| last.summary.into_iter().chain([last.pages]));
                own.all(|at| state.log.contains_key(&at))
            }),
            Property::sometimes("a second successor has cut off a block's first home", |_, state: &State| {
                state.takeovers == TAKEOVERS && state.blocks > 0 && !state.log.contains_key(&Location::ORIGIN)
            }),
        ]
    }
}

impl Cut {
    fn spared_slots(&self, extent: ExtentNumber, last: &Checkpoint) -> u32 {
        let of_summary = last.summary.filter(|at| at.extent() == extent).map_or(0, |at| at.slot() + 1);
        match self.spares {
            Spares::AllUpToTheSummary => checkpointed_slots(extent, last.summary.as_slice()),
            Spares::TheSummaryAndWhatIsNotReplayed if extent < last.replay_from.extent() => u32::MAX,
            Spares::TheSummaryAndWhatIsNotReplayed if extent == last.replay_from.extent() => {
                of_summary.max(last.replay_from.slot())
            }
            _ => of_summary,
        }
    }
}

impl State {
    fn append(&mut self, record: Record) -> Location {
        let at = self.next;
        self.open.extend((at.slot() == 0).then_some(at.extent()));
        self.log.insert(at, record);
        self.next = at.plus(1);
        at
    }

    fn move_on(&mut self) {
        if self.next.slot() > 0 {
            self.next = Location::new(ExtentNumber(self.next.extent().0 + 1), 0);
        }
    }

    fn length_of(&self, extent: ExtentNumber) -> u32 {
        self.log.keys().filter(|at| at.extent() == extent).count() as u32
    }

    fn was_found_open(&self, extent: ExtentNumber) -> bool {
        self.owner.cuts.iter().any(|cut| cut.extent() == extent)
    }

    fn oldest_finished(&self) -> Option<ExtentNumber> {
        self.open.iter().copied().find(|&extent| extent < self.next.extent() && !self.was_found_open(extent))
    }

    fn may_be_cut_off(&self, at: Location) -> bool {
        self.owner.cuts.iter().any(|&cut| cut.extent() == at.extent() && cut <= at)
    }

    fn replayed(&self) -> impl Iterator<Item = (Location, Record)> {
        let from = self.checkpoint.as_ref().map_or(Location::ORIGIN, |last| last.replay_from);
        self.log.range(from..).map(|(&at, &record)| (at, record))
    }

    fn map(&self) -> BTreeMap<u8, Location> {
        let mut map = self.checkpoint.as_ref().map(|last| last.map.clone()).unwrap_or_default();
        for (at, record) in self.replayed() {
            if let Record::Block(block) = record {
                map.insert(block, at);
            }
        }
        map
    }

    /// Returns a block that must be written again because it may be cut off. Only what is replayed counts.
    fn under_replicated_block(&self) -> Option<u8> {
        let is_replayed = |at| self.replayed().any(|(replayed, _)| replayed == at);
        self.map()
            .into_iter()
            .find(|&(_, at)| self.may_be_cut_off(at) && is_replayed(at))
            .map(|(block, _)| block)
    }
}
