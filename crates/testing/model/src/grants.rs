//! Every interleaving of a gateway that fetches a grant page by page, and of a rival that takes the volume and cleans it.
//!
//! It follows `continue_grant` of the controller.
//!
//! - A page has one extent. Layouts are left out, since they may be out of date at any time.
//! - A call of the rival's may arrive at any later time.
//! - The store runs ahead of what is saved, and may go back to that once. Its epochs are then given out again.
//! - What other volumes do to extents that they share is the matter of [`versions`](crate::versions).

use stateright::{Model, Property};

pub const PAGES_FIT: &str = "the pages add up to the extents that the volume had when it was granted";
const FOLLOWS_CLEANING: &str = "a grant is completed after the rival has cleaned";

const EXTENTS: u32 = 5;
const EPOCHS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    PagesIgnoreTheEpoch,
    PagesIgnoreTheVersion,
    AFormerOwnerCommits,
}

pub struct Granting {
    pub flaw: Option<Flaw>,
}

/// A set of extents has a bit for each number.
type Extents = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    epoch: u8,
    extents: Extents,
    /// Whether it follows the version that made the grant.
    has_grant: bool,
    /// The rival's last epoch in this history.
    rivals_epoch: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Grant {
    made_in: Store,
    fetched: Extents,
    continues_at: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    store: Store,
    saved: Store,
    grant: Option<Grant>,
    has_lost_store: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Grant,
    FetchPage,
    GrantToRival,
    Clean,
    Save,
    LoseStore,
}

impl Grant {
    fn with_page_from(self, store: Store) -> Option<Self> {
        let mut left = (self.continues_at?..EXTENTS).filter(|number| store.extents >> number & 1 == 1);
        let fetched = self.fetched | left.next().map_or(0, |number| 1 << number);
        Some(Self { fetched, continues_at: left.next(), ..self })
    }
}

impl State {
    fn whole_grant(&self) -> Option<Grant> {
        self.grant.filter(|grant| grant.continues_at.is_none())
    }
}

impl Granting {
    /// Returns None if the check fails, unless the model has the flaw that skips it.
    fn check(&self, holds: bool, skipped_by: Flaw) -> Option<()> {
        (holds || self.flaw == Some(skipped_by)).then_some(())
    }
}

impl Model for Granting {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let store = Store { extents: 0b111, ..Store::default() };
        vec![State { store, saved: store, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let possible = [
            (Step::Grant, state.grant.is_none()),
            (Step::FetchPage, true),
            (Step::GrantToRival, state.store.epoch < EPOCHS),
            (Step::Clean, state.store.extents << 1 < 1 << EXTENTS),
            (Step::Save, true),
            (Step::LoseStore, !state.has_lost_store),
        ];
        steps.extend(possible.into_iter().filter(|&(_, is_possible)| is_possible).map(|(step, _)| step));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        let store = &mut state.store;
        match step {
            Step::Grant => {
                (store.epoch, store.has_grant) = (store.epoch + 1, true);
                state.grant =
                    Grant { made_in: *store, fetched: 0, continues_at: Some(0) }.with_page_from(*store);
            }
            Step::FetchPage => {
                let grant = state.grant?;
                self.check(store.has_grant, Flaw::PagesIgnoreTheVersion)?;
                self.check(store.epoch == grant.made_in.epoch, Flaw::PagesIgnoreTheEpoch)?;
                state.grant = Some(grant.with_page_from(*store)?);
            }
            Step::GrantToRival => {
                (store.epoch, store.rivals_epoch) = (store.epoch + 1, Some(store.epoch + 1))
            }
            Step::Clean => {
                self.check(store.rivals_epoch? == store.epoch, Flaw::AFormerOwnerCommits)?;
                // A new extent takes the place of the oldest.
                store.extents <<= 1;
            }
            Step::Save => state.saved = *store,
            Step::LoseStore => (*store, state.has_lost_store) = (state.saved, true),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PAGES_FIT, |_, state: &State| {
                state.whole_grant().is_none_or(|grant| grant.fetched == grant.made_in.extents)
            }),
            Property::sometimes(FOLLOWS_CLEANING, |_, state: &State| {
                state.whole_grant().is_some_and(|grant| grant.fetched & 1 == 0)
            }),
        ]
    }
}
