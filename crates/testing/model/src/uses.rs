//! Every interleaving of two clients that come and go, a gateway that restarts, and a command that needs the volume unused.
//!
//! It follows `ownership/uses` of the controller's decisions.
//!
//! - A connection is known by its fencing token, and each client has one at a time.
//! - A report of a departure may arrive at any later time, or be lost with its gateway.
//! - Any connection may write unless a later one has. The rest of that rule is the matter of [`writers`](crate::writers).

use stateright::{Model, Property};

pub const NOBODY_IS_SURPRISED: &str = "a volume is found unused only if no client still counts on it";
const RETURNING_WRITER_FREES_IT: &str =
    "a writer that was cut off frees the volume by writing and saying goodbye";

const CONNECTIONS: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    LetInBeforeItIsRecorded,
    AHangUpIsAGoodbye,
    ARestartEndsUses,
    AVisitTakesOver,
    ATakeoverEndsLaterUses,
    TheOldestAbsenceIsKept,
}

pub struct Using {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Connection {
    token: u8,
    is_recorded: bool,
    is_let_in: bool,
    has_written: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Client {
    connection: Option<Connection>,
    /// Its last connection, until it has said goodbye or a connection with a later token has written.
    counts_on: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Departure {
    said_goodbye: bool,
    has_written: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    clients: [Client; 2],
    departures: [Option<Departure>; CONNECTIONS as usize],
    /// The record has a bit for each connection that lasts, and one token for all that have ended without a goodbye.
    connected: u8,
    absent: Option<u8>,
    next_token: u8,
    last_writer: u8,
    has_had_absence: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    LookUp(usize),
    Record(usize),
    LetIn(usize),
    Write(usize),
    SayGoodbye(usize),
    Reset(usize),
    Report(u8),
    RestartGateway,
}

impl State {
    fn is_unused(&self) -> bool {
        self.connected == 0 && self.absent.is_none()
    }
}

impl Using {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn note_absence(&self, state: &mut State, token: u8) {
        let kept = if self.has(Flaw::TheOldestAbsenceIsKept) { u8::min } else { u8::max };
        (state.absent, state.has_had_absence) =
            (Some(state.absent.map_or(token, |it| kept(it, token))), true);
    }
}

impl Model for Using {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        let of_client = [Step::LookUp, Step::Record, Step::LetIn, Step::Write, Step::SayGoodbye, Step::Reset];
        steps.extend(of_client.into_iter().flat_map(|step| [0, 1].map(step)));
        steps.extend((0..CONNECTIONS).map(Step::Report).chain([Step::RestartGateway]));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::LookUp(who)
                if state.clients[who].connection.is_none() && state.next_token < CONNECTIONS =>
            {
                state.clients[who].connection =
                    Some(Connection { token: state.next_token, ..Connection::default() });
                state.next_token += 1;
            }
            Step::LookUp(_) => return None,
            Step::Record(who) => {
                let connection = state.clients[who].connection.as_mut()?;
                connection.is_recorded = true;
                state.connected |= 1 << connection.token;
            }
            Step::LetIn(who) => {
                let Client { connection, counts_on } = &mut state.clients[who];
                let may = |it: &&mut Connection| it.is_recorded || self.has(Flaw::LetInBeforeItIsRecorded);
                let connection = connection.as_mut().filter(may).filter(|it| !it.is_let_in)?;
                connection.is_let_in = true;
                *counts_on = Some(connection.token).filter(|&token| token >= before.last_writer);
            }
            Step::Write(who) => {
                let connection = state.clients[who].connection.as_mut();
                let writer = connection.filter(|it| it.is_let_in && it.token >= state.last_writer)?;
                (writer.has_written, state.last_writer) = (true, writer.token);
                state.clients[1 - who].counts_on.take_if(|token| *token < state.last_writer);
            }
            Step::SayGoodbye(who) | Step::Reset(who) => {
                let Connection { token, is_let_in, has_written, .. } =
                    state.clients[who].connection.take()?;
                let is_goodbye = step == Step::SayGoodbye(who);
                state.clients[who].counts_on.take_if(|_| is_goodbye && is_let_in);
                let said_goodbye = is_goodbye || !is_let_in || self.has(Flaw::AHangUpIsAGoodbye);
                state.departures[usize::from(token)] = Some(Departure { said_goodbye, has_written });
            }
            Step::Report(token) => {
                let Departure { said_goodbye, has_written } = state.departures[usize::from(token)].take()?;
                if state.connected & 1 << token != 0 {
                    state.connected &= !(1 << token);
                    if has_written || self.has(Flaw::AVisitTakesOver) {
                        state.absent.take_if(|it| *it < token || self.has(Flaw::ATakeoverEndsLaterUses));
                    }
                    if !said_goodbye {
                        self.note_absence(&mut state, token);
                    }
                }
            }
            Step::RestartGateway => {
                state.clients.iter_mut().for_each(|client| client.connection = None);
                (state.departures, state.connected) = Default::default();
                let cut_off = (0..CONNECTIONS).filter(|token| before.connected & 1 << token != 0);
                for token in cut_off.filter(|_| !self.has(Flaw::ARestartEndsUses)) {
                    self.note_absence(&mut state, token);
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOBODY_IS_SURPRISED, |_, state: &State| {
                !state.is_unused() || state.clients.iter().all(|client| client.counts_on.is_none())
            }),
            Property::sometimes(RETURNING_WRITER_FREES_IT, |_, state: &State| {
                state.has_had_absence && state.is_unused()
            }),
        ]
    }
}
