//! Every interleaving of a gateway that turns from a used credit to its [sequel](weir_wire::types::credit::Credit::sequel), and of
//! leaders that follow it or end the credit.
//!
//! It shares no code with the product. A notebook is its count of notes, since [`credit`](crate::credit) has the holders.
//!
//! - The store runs ahead of what is saved, and may go back to that at any moment.
//! - News may be held up for any time, and the gateway may draw at any moment.

use stateright::{Model, Property};

pub const NOTES_ARE_TAKEN: &str = "a credit that has ended has yielded every note that was used";
pub const ROOM_IS_SHARED: &str = "the gateway's sequel has just the room that its credit has left";
const TURNS: &str = "the record follows a gateway that has used both";
const MOST_NOTES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    ShowsAnUnsavedSequel,
    TurnsBeforeItHasHandedIn,
    TurnsAfterFurtherNotes,
    EndsWithoutTheSequel,
}

pub struct Sequel {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    /// It is 0 for the first credit, 1 for the sequel, and 2 once all has ended.
    stage: usize,
    has_sequel: bool,
    is_ending: bool,
    taken: [u8; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    store: Record,
    saved: Record,
    /// The notes after which the news that is under way has the sequel begin.
    news: Option<u8>,
    /// The same for the news that the gateway has followed.
    turned_after: Option<u8>,
    made: [u8; 2],
    handed_in: [u8; 2],
    is_fenced: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Draw,
    HandIn { is_answered: bool },
    GiveSequel,
    SendNews,
    Turn,
    Renew,
    BeginToEnd,
    Fence,
    End,
    Save,
    LoseStore,
}

impl State {
    fn held(&self) -> usize {
        self.turned_after.is_some().into()
    }

    fn follow_gateway(&mut self) {
        if self.held() == 1 && self.store.has_sequel {
            (self.store.stage, self.store.has_sequel) = (1, false);
        }
    }
}

impl Model for Sequel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Draw, GiveSequel, SendNews, Turn, Renew, BeginToEnd, Fence, End, Save, LoseStore]);
        steps.extend([false, true].map(|is_answered| HandIn { is_answered }));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, held, Record { stage, has_sequel, is_ending, taken }) =
            (*before, before.held(), before.store);
        let has = |flaw| self.flaw == Some(flaw);
        match step {
            Step::Draw if state.made[held] < MOST_NOTES && !state.is_fenced[held] => state.made[held] += 1,
            Step::HandIn { is_answered } => {
                state.follow_gateway();
                if state.store.stage == held {
                    state.store.taken[held] = state.made[held];
                }
                if is_answered {
                    (state.saved, state.handed_in[held]) = (state.store, state.made[held]);
                }
            }
            Step::GiveSequel if stage == 0 && !is_ending => state.store.has_sequel = true,
            Step::SendNews
                if has_sequel
                    && !is_ending
                    && (state.saved.has_sequel || has(Flaw::ShowsAnUnsavedSequel)) =>
            {
                state.news = Some(taken[0])
            }
            Step::Turn if held == 0 => {
                let notes = state.news.take()?;
                let has_handed_in =
                    state.handed_in[0] == state.made[0] || has(Flaw::TurnsBeforeItHasHandedIn);
                let is_due = has_handed_in && (state.made[0] == notes || has(Flaw::TurnsAfterFurtherNotes));
                state.turned_after = is_due.then_some(notes);
            }
            Step::Renew => state.follow_gateway(),
            Step::BeginToEnd => state.store.is_ending = true,
            Step::Fence if is_ending && stage < 2 => state.is_fenced[stage] = true,
            Step::End if is_ending && stage < 2 && state.is_fenced[stage] => {
                state.store.taken[stage] = state.made[stage];
                state.store.stage = if has_sequel && !has(Flaw::EndsWithoutTheSequel) { 1 } else { 2 };
                state.store.has_sequel = false;
            }
            Step::Save => state.saved = state.store,
            Step::LoseStore => state.store = state.saved,
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTES_ARE_TAKEN, |_, it: &State| {
                (0..it.store.stage).all(|nth| it.store.taken[nth] == it.made[nth])
            }),
            Property::always(ROOM_IS_SHARED, |_, it: &State| {
                it.turned_after.is_none_or(|notes| notes == it.made[0])
            }),
            Property::sometimes(TURNS, |_, it: &State| {
                it.store.stage == 1 && it.store.taken == [MOST_NOTES; 2] && !it.store.is_ending
            }),
        ]
    }
}
