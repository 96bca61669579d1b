//! Every interleaving of a leader that runs ahead of its recorders, of those who act on what it sends, and of lost stores.
//!
//! What may leave before it is saved is the production [`Output::may_run_ahead`].
//!
//! - There is one identifier, which either of two tenants may get. Its volume has one block, or two once it has grown.
//! - It has one extent with one piece, which a repair may build again under another identifier.
//! - The store may go back to what is saved, any number of times. It then gives the same identifiers out again.
//! - Nobody relies on status, on a route, or on the answer to an errand or to the end of a wait. That is assumed here.
//! - A lost lease or grant is the matter of [`leases`](crate::leases) and [`grants`](crate::grants).

use stateright::{Model, Property};
pub use weir_decisions::Output;

pub const COMMANDS_HOLD: &str = "a command that has been confirmed holds";
pub const TENANTS_STAY_APART: &str = "no client reaches another tenant's volume";
pub const WRITES_LAST: &str = "an acknowledged write can be read";
const READS_GO_ON: &str = "a client reads by a layout that is not saved";
const ROOM_IS_FREED: &str = "a write beyond the first size outlasts its first piece";

pub const OUTPUTS: [Output; 11] = {
    use Output::*;
    [
        Status,
        EndOfWait,
        Errand,
        Route,
        NeedOfReads,
        Repair,
        Confirmation,
        NewIdentifier,
        Growth,
        NewExtent,
        DeletionOfPieces,
    ]
};

pub struct RunningAhead {
    /// This runs ahead too, whatever the list says.
    pub flaw: Option<Output>,
}

type Tenant = u8;
type Piece = usize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    tenant: Option<Tenant>,
    blocks: u8,
    layout: Option<Piece>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    store: Store,
    saved: Store,
    /// What an operator has been told.
    confirmed: Store,
    /// What a client and its gateway have been told.
    client: Store,
    /// The size that the volume needs to have the block which was written.
    written_up_to: Option<u8>,
    has_the_write: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Create(Tenant),
    Grow,
    OpenExtent,
    SwitchLayout,
    Send(Output),
    Write,
    Save,
    LoseStore,
}

fn only_if(holds: bool) -> Option<()> {
    holds.then_some(())
}

impl State {
    fn send(&mut self, output: Output) -> Option<()> {
        let Self { store, saved, client, .. } = self;
        match output {
            Output::Status | Output::EndOfWait | Output::Errand | Output::Route => {}
            Output::Confirmation => self.confirmed = *store,
            Output::NeedOfReads => {
                only_if((store.tenant, store.blocks) == (saved.tenant, saved.blocks))?;
                *client = Store { layout: client.layout.and(store.layout), ..*store };
            }
            Output::NewIdentifier => {
                only_if(client.tenant.is_none())?;
                (client.tenant, client.blocks) = (Some(store.tenant?), 1);
            }
            Output::Growth => client.blocks = client.tenant.and(Some(store.blocks))?,
            Output::NewExtent => client.layout = client.tenant.and(store.layout),
            Output::Repair => self.has_the_write[1] = self.has_the_write[store.layout?],
            Output::DeletionOfPieces => self.has_the_write[1 - store.layout?] = false,
        }
        Some(())
    }
}

impl Model for RunningAhead {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Create(0), Create(1), Grow, OpenExtent, SwitchLayout, Write, Save, LoseStore]);
        let may_leave =
            |&it: &Output| state.store == state.saved || it.may_run_ahead() || self.flaw == Some(it);
        steps.extend(OUTPUTS.into_iter().filter(may_leave).map(Send));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        let store = &mut state.store;
        match step {
            Step::Create(tenant) => {
                only_if(store.tenant.is_none())?;
                (store.tenant, store.blocks) = (Some(tenant), 1);
            }
            Step::Grow => store.blocks = store.tenant.and(Some(2))?,
            Step::OpenExtent => {
                only_if(state.client.tenant.is_some() && store.tenant.is_some() && store.layout.is_none())?;
                store.layout = Some(0);
            }
            Step::SwitchLayout => {
                only_if(store.layout.is_some() && state.has_the_write[1])?;
                store.layout = Some(1);
            }
            Step::Send(output) => state.send(output)?,
            Step::Write => {
                only_if(state.written_up_to.is_none())?;
                state.has_the_write[state.client.layout?] = true;
                state.written_up_to = Some(state.client.blocks);
            }
            Step::Save => state.saved = *store,
            Step::LoseStore => *store = state.saved,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COMMANDS_HOLD, |_, State { store, confirmed, .. }| {
                confirmed.tenant.is_none()
                    || confirmed.tenant == store.tenant && confirmed.blocks <= store.blocks
            }),
            Property::always(TENANTS_STAY_APART, |_, State { store, client, .. }| {
                client.tenant.zip(store.tenant).is_none_or(|(client, owner)| client == owner)
            }),
            Property::always(WRITES_LAST, |_, State { store, written_up_to, has_the_write, .. }| {
                written_up_to.is_none_or(|end| {
                    end <= store.blocks && store.layout.is_some_and(|piece| has_the_write[piece])
                })
            }),
            Property::sometimes(READS_GO_ON, |_, State { saved, client, has_the_write, .. }| {
                client.layout != saved.layout && client.layout.is_some_and(|piece| has_the_write[piece])
            }),
            Property::sometimes(ROOM_IS_FREED, |_, state: &State| {
                state.written_up_to == Some(2) && !state.has_the_write[0]
            }),
        ]
    }
}
