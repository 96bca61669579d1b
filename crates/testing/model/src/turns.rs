//! Every interleaving of a request through the API that its caller gives up, and of that caller's next request.
//!
//! It follows `turns` of the commands, and `client/errand` of `weir-admin`. Both requests are about one volume.
//!
//! - A directory gives the tags and the turns, and a cell carries the change out. A cell that stands alone does both.
//! - No hang-up arrives, and any step of the first request may be held up for any time.
//! - The first request changes something twice, as a snapshot or a clone does. The second finds nothing to do.
//! - The wait for a turn that is held only keeps callers from starving each other, so it is left out.

use stateright::{Model, Property};

pub const NONE_LANDS_LATE: &str = "no change lands after a later request has looked";
const LANDS_IN_TIME: &str = "both changes land after the caller has given up, but before it goes on";
const IS_STOPPED_HALFWAY: &str = "a request is stopped between its changes";

const CHANGES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    ServerTakesItsOwnTag,
    TurnIsCheckedOnlyOnce,
    TurnIsCheckedBeforeTheStamp,
    TagsOutliveTheTerm,
    LookVoidsNoStamp,
}

pub struct Turning {
    pub flaw: Option<Flaw>,
}

/// It is both what a leader knows of the volume's name, and a tag or a stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Moment {
    term: u8,
    commands: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    directory: Moment,
    cell: Moment,
    tag: Moment,
    turn: Option<Moment>,
    stamp: Option<Moment>,
    has_checked_turn: bool,
    changes: u8,
    later: Later,
    has_landed_late: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Later {
    #[default]
    NotSent,
    HasTurn,
    HasLooked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin,
    GetStamp,
    CheckTurn,
    Change,
    BeginLater,
    LookLater,
    ReplaceDirectory,
    ReplaceCell,
}

impl Turning {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_current(&self, given: Moment, now: Moment) -> bool {
        now.commands <= given.commands && (now.term == given.term || self.has(Flaw::TagsOutliveTheTerm))
    }
}

impl Model for Turning {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let is_running = state.turn.is_some() && state.changes < CHANGES;
        let may_check = state.stamp.is_some() || self.has(Flaw::TurnIsCheckedBeforeTheStamp);
        let possible = [
            (Step::Begin, state.turn.is_none()),
            (Step::GetStamp, is_running && state.stamp.is_none()),
            (Step::CheckTurn, is_running && may_check),
            (Step::Change, state.stamp.is_some() && state.has_checked_turn),
            (Step::BeginLater, state.later == Later::NotSent),
            (Step::LookLater, state.later == Later::HasTurn),
            (Step::ReplaceDirectory, state.directory.term == 0),
            (Step::ReplaceCell, state.cell.term == 0),
        ];
        steps.extend(possible.into_iter().filter(|&(_, is_possible)| is_possible).map(|(step, _)| step));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Begin => {
                (self.is_current(state.tag, state.directory) || self.has(Flaw::ServerTakesItsOwnTag))
                    .then_some(())?;
                state.directory.commands += 1;
                state.turn = Some(state.directory);
            }
            Step::GetStamp => state.stamp = Some(state.cell),
            Step::CheckTurn => state.has_checked_turn = self.is_current(state.turn?, state.directory),
            Step::Change => {
                if self.is_current(state.stamp.take()?, state.cell) {
                    state.changes += 1;
                    state.has_landed_late |= state.later == Later::HasLooked;
                }
                state.has_checked_turn = self.has(Flaw::TurnIsCheckedOnlyOnce);
            }
            Step::BeginLater => {
                state.directory.commands += 1;
                state.later = Later::HasTurn;
            }
            Step::LookLater => {
                state.cell.commands += u8::from(!self.has(Flaw::LookVoidsNoStamp));
                state.later = Later::HasLooked;
            }
            Step::ReplaceDirectory => state.directory = Moment { term: 1, commands: 0 },
            Step::ReplaceCell => state.cell = Moment { term: 1, commands: 0 },
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NONE_LANDS_LATE, |_, state: &State| !state.has_landed_late),
            Property::sometimes(LANDS_IN_TIME, |_, state: &State| state.changes == CHANGES),
            Property::sometimes(IS_STOPPED_HALFWAY, |_, state: &State| {
                state.changes == 1 && state.later == Later::HasLooked
            }),
        ]
    }
}
