//! Every interleaving of a leader that gives a roll during its grace period, and of the leader before it, which has run ahead on a
//! store that is lost.
//!
//! The recorder follows the production [`Holder`], and stands for a quorum. [`leases`](crate::leases) has the quorums and the recall.
//!
//! - The former leader has given the gateway's volume to a rival, whose lease ends with the grace period at the latest.
//! - It may also give the gateway a volume that the new store has for another, until the gateway has seen the new term.
//! - An order may be held up for any time, and the new leader may be lost at any moment. So no step need ever follow.

use std::time::Duration;

use stateright::{Model, Property};
use weir_core::compat::{Added, Gate};
use weir_core::{Roster, SessionId};
use weir_host::Instant;
use weir_wire::recorder::{Extend, Holder, HolderRun, Orders, Recall, Roll};
use weir_wire::types::LEASE;

pub const HAS_NO_RIVAL: &str = "a lease is extended only once the rival's is over";
pub const HAS_NO_LOST_GRANT: &str = "no lease is extended under which a lost grant is served";
const GOES_ON: &str = "a roll from the grace period gives a lease";
const SESSION: SessionId = SessionId(1);
const RUN: HolderRun = HolderRun(0);
const GRACE_SECONDS: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    TheRollHoldsAtOnce,
    /// Only the orders that bring the roll tell of the grace period.
    LaterOrdersEndTheWait,
    /// The leader lists a gateway that may not have seen its term.
    ListsAnyThatRenews,
}

pub struct Grace {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    seconds: u64,
    holder: Holder,
    has_seen_term: bool,
    has_lost_grant: bool,
    is_listed: bool,
    /// When the orders that are under way were sent, and whether they have the roll.
    orders: Option<(u64, bool)>,
    roll_sent_at: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    TakeLostGrant,
    Renew { is_answered: bool },
    Send { with_roll: bool },
    Obey,
    Tick,
}

fn instant(seconds: u64) -> Instant {
    Instant::default() + Duration::from_secs(seconds)
}

impl Grace {
    fn orders(&self, sent_at: u64, with_roll: bool) -> Orders {
        let left = GRACE_SECONDS.checked_sub(sent_at).filter(|_| match self.flaw {
            Some(Flaw::TheRollHoldsAtOnce) => false,
            Some(Flaw::LaterOrdersEndTheWait) => with_roll,
            _ => true,
        });
        Orders {
            roster: Roster::default(),
            roll: with_roll.then(|| (RUN, Roll([SESSION].into()))),
            recall: Recall::Sessions(Vec::new()),
            grace_left: left.map(|it| Added::new(Gate::early(), Duration::from_secs(it))).unwrap_or_default(),
        }
    }
}

impl State {
    fn is_extended(&self) -> bool {
        let call = Extend { gate: Gate::ALWAYS, session: SESSION, roster: Roster::default(), lasts: LEASE };
        self.holder.clone().extend(instant(self.seconds), &call)
    }
}

impl Model for Grace {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (seconds, has_seen_term, has_lost_grant, is_listed, orders, roll_sent_at) = Default::default();
        let holder = Holder::new(RUN, instant(0));
        vec![State { seconds, holder, has_seen_term, has_lost_grant, is_listed, orders, roll_sent_at }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::TakeLostGrant, Step::Obey, Step::Tick]);
        steps.extend(
            [false, true]
                .into_iter()
                .flat_map(|it| [Step::Renew { is_answered: it }, Step::Send { with_roll: it }]),
        );
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, is_in_grace) = (before.clone(), before.seconds < GRACE_SECONDS);
        match step {
            Step::TakeLostGrant if is_in_grace && !state.has_seen_term => state.has_lost_grant = true,
            // A renewal that names a lost grant is refused.
            Step::Renew { is_answered } if !state.has_lost_grant => {
                state.is_listed |=
                    state.has_seen_term || !is_in_grace || self.flaw == Some(Flaw::ListsAnyThatRenews);
                state.has_seen_term |= is_answered;
            }
            Step::Send { with_roll } if state.is_listed || !with_roll => {
                state.orders = Some((state.seconds, with_roll))
            }
            Step::Obey => {
                let (sent_at, with_roll) = state.orders.take()?;
                state.holder.obey(instant(state.seconds), self.orders(sent_at, with_roll));
                state.roll_sent_at = with_roll.then_some(sent_at).or(state.roll_sent_at);
            }
            Step::Tick if state.seconds < 2 * GRACE_SECONDS => state.seconds += 1,
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(HAS_NO_RIVAL, |_, it: &State| !it.is_extended() || it.seconds >= GRACE_SECONDS),
            Property::always(HAS_NO_LOST_GRANT, |_, it: &State| !(it.is_extended() && it.has_lost_grant)),
            Property::sometimes(GOES_ON, |_, it: &State| it.is_extended() && it.roll_sent_at == Some(0)),
        ]
    }
}
