//! Every interleaving of three connections that write one volume, of their claims, and of the ways to write without a claim.
//!
//! It follows `docs/design/one-writer.md`, and shares no code with the product.
//!
//! - The volume is not shared and has no attachments. Connections get their fencing tokens in the order of their numbers.
//! - The volume may get a new epoch once, on another thread or at another gateway, which knows of no permit or opening.
//! - The controller makes any claim ahead that it is asked for, so this holds whatever its poll of the clients says.
//! - A claim may be given up, and take effect at any later time.

use stateright::{Model, Property};

pub const NO_LATE_WRITE: &str =
    "no connection's write lands on one that another has sent since it was opened";
const WRITES_BESIDE_A_RIVAL: &str =
    "a writer goes on under its old permit once a newer connection has given way";

const CONNECTIONS: u8 = 3;
const WRITES: u8 = 2;
const CLAIMS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoClaimAfterAnOpening,
    WritesAfterGivingWay,
    GivesWayWithAWriteUnderWay,
    TakesAnOvertakenClaimAhead,
    APermitOutlastsItsEpoch,
}

pub struct Writing(pub Option<Flaw>);

/// It has a bit for each connection.
type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Claim {
    by: u8,
    /// The connections that were open when it was sent.
    after: Set,
    is_granted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    looked_up: u8,
    /// Those whose lookup has named a writer in the present epoch, and that have yet to tell it.
    must_tell: Set,
    open: Set,
    /// They have ended, or given way.
    silenced: Set,
    /// The openings that the owner has been told of, and that have not been withdrawn.
    rivals: Set,
    /// For each write under way, the connections that were open when it was sent.
    writes: [Option<Set>; CONNECTIONS as usize],
    /// The last writer on record, and how many connections had been looked up by then.
    last_claim: Option<(u8, u8)>,
    permit: Option<Claim>,
    /// A write's claim, and a claim ahead.
    claims: [Option<Claim>; 2],
    astray: Set,
    /// Those for which a write of another has landed that was sent after they were opened.
    overtaken: Set,
    has_moved: bool,
    writes_sent: u8,
    claims_sent: u8,
    has_landed_late: bool,
    has_gone_on: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    LookUp,
    Open(u8),
    Send(u8),
    Claim { by: u8, is_ahead: bool },
    Decide { is_ahead: bool },
    TakeReply { is_ahead: bool },
    GiveUpClaim,
    DecideAstray(u8),
    GiveWay(u8),
    Land(u8),
    Move,
}

fn has(set: Set, connection: u8) -> bool {
    set >> connection & 1 == 1
}

impl State {
    fn decide(&mut self, by: u8) -> bool {
        let is_granted = self.last_claim.is_none_or(|(last, looked_up)| by == last || by >= looked_up);
        if is_granted {
            self.last_claim = Some((by, self.looked_up));
        }
        is_granted
    }

    fn give_up_claim(&mut self, is_ahead: bool) {
        let claim = self.claims[usize::from(is_ahead)].take();
        self.astray |= claim.filter(|it| !it.is_granted).map_or(0, |it| 1 << it.by);
    }
}

impl Model for Writing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([LookUp, GiveUpClaim, Move]);
        for by in 0..state.looked_up {
            steps.extend([Open(by), Send(by), DecideAstray(by), GiveWay(by), Land(by)]);
            steps.extend([false, true].map(|is_ahead| Claim { by, is_ahead }));
        }
        steps.extend(
            [false, true].into_iter().flat_map(|is_ahead| [Decide { is_ahead }, TakeReply { is_ahead }]),
        );
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, is_flawed) = (*before, |flaw| self.0 == Some(flaw));
        let require = |holds: bool| holds.then_some(());
        match step {
            Step::LookUp => {
                require(state.looked_up < CONNECTIONS)?;
                state.must_tell |= u8::from(state.last_claim.is_some()) << state.looked_up;
                state.looked_up += 1;
            }
            Step::Open(by) => {
                state.rivals |= state.must_tell & 1 << by;
                state.must_tell &= !(1 << by);
                state.open |= 1 << by;
            }
            Step::Send(by) => {
                require(has(state.open, by) && state.writes_sent < WRITES)?;
                require(!has(state.silenced, by) || is_flawed(Flaw::WritesAfterGivingWay))?;
                require(state.writes[usize::from(by)].replace(state.open).is_none())?;
                state.writes_sent += 1;
            }
            Step::Claim { by, is_ahead } => {
                require(has(state.open, by) && state.claims[0].is_none() && state.claims_sent < CLAIMS)?;
                require(is_ahead || state.writes[usize::from(by)].is_some())?;
                if is_ahead || !is_flawed(Flaw::TakesAnOvertakenClaimAhead) {
                    state.give_up_claim(true);
                }
                state.claims[usize::from(is_ahead)] =
                    Some(Claim { by, after: state.open, is_granted: false });
                state.claims_sent += 1;
            }
            Step::Decide { is_ahead } => {
                let claim = state.claims[usize::from(is_ahead)].filter(|it| !it.is_granted)?;
                let is_granted = state.decide(claim.by);
                state.claims[usize::from(is_ahead)] = is_granted.then_some(Claim { is_granted, ..claim });
            }
            Step::TakeReply { is_ahead } => {
                state.permit = Some(state.claims[usize::from(is_ahead)].take().filter(|it| it.is_granted)?);
                require(state.claims[0].is_none())?;
            }
            Step::GiveUpClaim => state.give_up_claim(false),
            Step::DecideAstray(by) => {
                require(has(state.astray, by))?;
                state.decide(by);
            }
            Step::GiveWay(by) => {
                require(has(state.rivals, by))?;
                require(
                    state.writes[usize::from(by)].is_none() || is_flawed(Flaw::GivesWayWithAWriteUnderWay),
                )?;
                state.silenced |= 1 << by;
                state.rivals &= !(1 << by);
            }
            Step::Land(by) => {
                let (sent_after, permit) = (state.writes[usize::from(by)].take()?, state.permit?);
                let unclaimed = sent_after & !permit.after;
                require(permit.by == by)?;
                require(unclaimed & state.rivals == 0 || is_flawed(Flaw::NoClaimAfterAnOpening))?;
                state.has_landed_late |= has(state.overtaken, by);
                state.has_gone_on |= unclaimed & state.silenced != 0;
                state.overtaken |= sent_after & !(1 << by);
            }
            Step::Move => {
                require(!std::mem::replace(&mut state.has_moved, true))?;
                state.give_up_claim(false);
                state.give_up_claim(true);
                state.permit = state.permit.filter(|_| is_flawed(Flaw::APermitOutlastsItsEpoch));
                (state.rivals, state.must_tell) = (0, 0);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LATE_WRITE, |_, state: &State| !state.has_landed_late),
            Property::sometimes(WRITES_BESIDE_A_RIVAL, |_, state: &State| state.has_gone_on),
        ]
    }
}
