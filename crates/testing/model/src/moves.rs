//! Every interleaving of one move's two cells and two directories, whose looks and steps may be as late as they like.
//!
//! The rules are the production [`Stage`]'s. A crash only loses a look or a step, which is one that never goes on. A restore brings
//! back any earlier state of a cell. A restored cell serves no name until the directory has compared it with the other's.

use stateright::{Model, Property};
use weir_commands::moves::{Attempt, Stage, Step};
use weir_core::compat::Gate;

pub const ONE_WRITER: &str = "at most one cell serves the volume";
pub const ONE_KEEPER: &str = "without a restore, some cell has the whole volume under its name";
pub const NEVER_STUCK: &str = "without a restore, a volume that no cell serves has a step that follows";
pub const NEVER_STALE: &str = "no copy arrives after the first cell has served again";
pub const NEVER_BEHIND: &str =
    "the first cell serves after the other only if an operator has accepted a loss";
pub const NEVER_DOUBTED: &str = "without a restore, no volume is put in doubt";
const MOVES: &str = "the move ends in the other cell";
const IS_CALLED_OFF: &str = "a whole copy is discarded";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    LooksInAnyOrder,
    CancelsAfterDeparting,
    ArrivesWithoutDeparture,
    StepsIgnoreTheStage,
    RestoredSourceGoesOn,
    NamesAreComparedBesideAnArrival,
    ReopensWithoutDoubt,
    RefusalForgetsItsAttempt,
    TakesBackAfterAnyRefusal,
}

#[derive(Clone, Copy)]
pub struct Moves {
    pub restores: u8,
    pub flaw: Option<Flaw>,
}

const SOURCE: usize = 0;
const TARGET: usize = 1;
const MOST_ATTEMPTS: u8 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Cell {
    stage: Option<Stage>,
    has_name: bool,
    is_restored: bool,
    /// It serves the volume only once an operator has accepted that writes may be lost.
    has_doubted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Errand {
    Idle,
    Saw(usize, Option<Stage>),
    Asks(Stage, Step),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    cells: [Cell; 2],
    backups: [Option<Cell>; 2],
    errands: [Errand; 2],
    is_started: bool,
    has_served_again: bool,
    has_stale_arrival: bool,
    has_arrived: bool,
    attempts: u8,
    restores: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Start,
    Cancel,
    Offer,
    Copy(bool),
    /// A whole copy is refused its last step.
    Refuse,
    /// The first number is a directory's.
    Look(usize, usize),
    /// The step stays on its way, and may arrive again.
    Deliver(usize),
    Drop(usize),
    BackUp(usize),
    Restore(usize),
    CompareNames(usize),
}

impl Cell {
    fn serves(&self) -> bool {
        self.has_name && !self.is_restored && !self.stage.is_some_and(Stage::is_leaving)
    }
}

impl Moves {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn look(&self, state: &State, errand: Errand, cell: usize) -> Option<Errand> {
        let ask = |own: Option<Stage>, other| match (own?, other) {
            (own @ Stage::Whole(_), Some(Stage::Offered)) if self.has(Flaw::ArrivesWithoutDeparture) => {
                Some(Errand::Asks(own, Step::Arrive))
            }
            (own @ Stage::Departed(_), Some(Stage::Refused(gate, _)))
                if self.has(Flaw::TakesBackAfterAnyRefusal) =>
            {
                Some(Errand::Asks(own, Step::TakeBack(gate)))
            }
            (own, other) => Some(Errand::Asks(own, own.next(other)?)),
        };
        let now = state.cells[cell].stage;
        match errand {
            Errand::Idle => Some(Errand::Saw(cell, now)),
            Errand::Saw(first, None) if first != cell && self.has(Flaw::LooksInAnyOrder) => ask(now, None),
            Errand::Saw(first, own) if first != cell => ask(own, now),
            _ => None,
        }
    }

    fn deliver(&self, state: &mut State, from: Stage, step: Step) -> Option<()> {
        let cell = &mut state.cells[if from.is_leaving() && step != Step::Begin { SOURCE } else { TARGET }];
        let is_due = cell.stage == Some(from).filter(|_| step != Step::Begin);
        (is_due || self.has(Flaw::StepsIgnoreTheStage) && cell.stage.is_some()).then_some(())?;
        state.has_stale_arrival |= step == Step::Arrive && state.has_served_again;
        state.has_arrived |= step == Step::Arrive;
        cell.has_doubted |= step.leaves_doubt_after(from) && !self.has(Flaw::ReopensWithoutDoubt);
        (cell.stage, cell.has_name) = match step {
            Step::Depart(attempt) => (Some(Stage::Departed(attempt)), cell.has_name),
            Step::Reopen | Step::TakeBack(_) | Step::Forget => (None, cell.has_name),
            Step::Delete => (None, false),
            Step::Begin => (Some(Stage::Copying), cell.has_name),
            Step::Arrive => (Some(Stage::Arrived), true),
            Step::Discard => (None, cell.has_name),
        };
        Some(())
    }

    fn take(&self, state: &mut State, action: Action) -> Option<()> {
        let [source, target] = state.cells;
        match action {
            Action::Start if !state.is_started && source.serves() => {
                (state.is_started, state.cells[SOURCE].stage) = (true, Some(Stage::Closing))
            }
            Action::Cancel => match source.stage? {
                Stage::Closing | Stage::Offered => state.cells[SOURCE].stage = None,
                Stage::Departed(_) if self.has(Flaw::CancelsAfterDeparting) => {
                    state.cells[SOURCE].stage = None
                }
                _ => return None,
            },
            Action::Offer if source.stage == Some(Stage::Closing) => {
                state.cells[SOURCE].stage = Some(Stage::Offered)
            }
            Action::Copy(is_whole) if target.stage == Some(Stage::Copying) => {
                let is_whole = is_whole && state.attempts < MOST_ATTEMPTS;
                state.attempts += u8::from(is_whole);
                let whole = Stage::Whole(Attempt(state.attempts.into()));
                state.cells[TARGET].stage = Some(if is_whole { whole } else { Stage::Failed });
            }
            Action::Refuse => {
                let Stage::Whole(attempt) = target.stage? else { return None };
                state.cells[TARGET].stage = Some(match self.has(Flaw::RefusalForgetsItsAttempt) {
                    true => Stage::Failed,
                    false => Stage::Refused(Gate::early(), attempt),
                });
            }
            Action::Look(directory, cell) => {
                state.errands[directory] = self.look(state, state.errands[directory], cell)?
            }
            Action::Deliver(directory) => {
                let Errand::Asks(from, step) = state.errands[directory] else { return None };
                self.deliver(state, from, step)?
            }
            Action::Drop(directory) => state.errands[directory] = Errand::Idle,
            Action::BackUp(cell) if state.restores < self.restores && state.backups[cell].is_none() => {
                state.backups[cell] = Some(state.cells[cell])
            }
            Action::Restore(cell) if state.restores < self.restores => {
                let old = state.backups[cell].take()?;
                let stage = match old.stage {
                    Some(it) if it.is_leaving() && self.has(Flaw::RestoredSourceGoesOn) => Some(it),
                    stage => stage.and_then(Stage::restored),
                };
                (state.cells[cell], state.restores) =
                    (Cell { stage, is_restored: true, has_doubted: true, ..old }, state.restores + 1);
            }
            // The other cell keeps the name if it has it. The directory waits while the target has the move.
            Action::CompareNames(cell) if state.cells[cell].is_restored => {
                let may_arrive = target.stage.is_some();
                (!may_arrive || self.has(Flaw::NamesAreComparedBesideAnArrival)).then_some(())?;
                state.cells[cell].has_name &= !state.cells[1 - cell].has_name;
                state.cells[cell].is_restored = false;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Moves {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let cells = [Cell { has_name: true, ..Cell::default() }, Cell::default()];
        vec![State {
            cells,
            backups: [None; 2],
            errands: [Errand::Idle; 2],
            is_started: false,
            has_served_again: false,
            has_stale_arrival: false,
            has_arrived: false,
            attempts: 0,
            restores: 0,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Start, Cancel, Offer, Copy(true), Copy(false), Refuse]);
        for it in 0..2 {
            actions.extend([Look(it, SOURCE), Look(it, TARGET), Deliver(it), Drop(it)]);
            actions.extend([BackUp(it), Restore(it), CompareNames(it)]);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        self.take(&mut state, action)?;
        state.has_served_again |= state.is_started && state.cells[SOURCE].serves();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_WRITER, |_, it: &State| !it.cells.iter().all(Cell::serves)),
            Property::always(NEVER_STALE, |_, it: &State| !it.has_stale_arrival),
            Property::always(NEVER_BEHIND, |_, it: &State| {
                !it.has_arrived || !it.cells[SOURCE].serves() || it.cells[SOURCE].has_doubted
            }),
            Property::always(NEVER_DOUBTED, |_, it: &State| it.restores > 0 || !it.cells[SOURCE].has_doubted),
            Property::always(ONE_KEEPER, |_, it: &State| {
                it.restores > 0 || it.cells.iter().any(|it| it.has_name)
            }),
            Property::always(NEVER_STUCK, |_, it: &State| {
                let [source, target] = it.cells.map(|it| it.stage);
                let follows = |own: Option<Stage>, other| own.is_some_and(|it| it.next(other).is_some());
                let is_at_work = source == Some(Stage::Closing) || target == Some(Stage::Copying);
                it.restores > 0
                    || it.cells.iter().any(Cell::serves)
                    || is_at_work
                    || follows(source, target)
                    || follows(target, source)
            }),
            Property::sometimes(MOVES, |_, it: &State| {
                it.cells[TARGET].serves() && it.cells.iter().all(|it| it.stage.is_none())
            }),
            Property::sometimes(IS_CALLED_OFF, |_, it: &State| {
                it.attempts > 0 && it.cells[SOURCE].serves() && it.cells[TARGET] == Cell::default()
            }),
        ]
    }
}
