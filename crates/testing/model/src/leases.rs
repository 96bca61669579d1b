//! Every interleaving of a gateway that has its lease extended, and of two leaders that recall it and change the recorders.
//!
//! The quorums are the production [`Roster`], and each recorder follows the production [`Holder`].
//!
//! - A commit is saved at once, since [`recorders`](crate::recorders) covers the rest. So a leader that runs ahead is left out.
//! - The first leader goes on calling after it has been deposed, but can neither commit nor confirm its term.
//! - The gateway asks each recorder at a moment of its own, and may never hear of a new roster.
//! - A tick of the clock is as long as a lease with its margin, so all that a state says of time is what ends with the next.

use stateright::{Model, Property};
use weir_core::compat::Gate;
use weir_core::{Panel, Roster, SessionId};
use weir_host::Instant;
use weir_wire::recorder::{Extend, Holder, HolderRun, Orders, Recall, Roll};
use weir_wire::types::{LEASE, LEASE_MARGIN};

pub const ENDS_FOR_GOOD: &str = "a gateway whose session has ended has no lease";
const LEASES: &str = "the last recorders give a lease";
const ENDS: &str = "a session ends under the last recorders";
const SESSION: SessionId = SessionId(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    ConcludesFromSilence,
    DoesNotWaitOut,
    /// The leader counts a recall from before the session last renewed.
    CountsAnEarlierRecall,
    RecallsAtOneRecorderTooFew,
    ARestartForgetsLeases,
    RecordersTakeLowerBallots,
    /// A leader gives a roll without having confirmed its term since the recorder started.
    GivesARollUnconfirmed,
    DropsTheOldPanelEarly,
    RecordersIgnoreTheRoster,
    /// The leader counts the answer of a recorder that has spared its former roll.
    CountsASparedRoll,
    /// The leader ends a session at once although it has forgotten a quorum.
    DoesNotWaitForAStrandedGateway,
    /// A gateway takes a quorum's lease however long ago a leader has renewed it.
    NeverNeedsAll,
}

#[derive(Clone, Debug)]
pub struct Leasing {
    /// The roster has the first panel, then both, and then the second.
    stages: Vec<Roster<String>>,
    pub has_two_leaders: bool,
    /// Whether a recorder may restart once, on a disk that has forgotten its promise.
    pub has_restart: bool,
    /// Whether any order that recalls nobody may spare the former roll.
    pub may_spare: bool,
    /// The recorders that an operator may forget while they run. Neither they nor the gateway hear of that.
    pub forgotten: Vec<usize>,
    pub flaw: Option<Flaw>,
}

const MAX_RECORDERS: usize = 4;
const NOW: Instant = Instant(1 << 40);

/// All that can be told of a [`Holder`], and the recorder's promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    run: u8,
    promise: u8,
    /// The stage of the roster under which it has the session on its roll.
    listed_in: Option<u8>,
    /// Likewise for a roll that it has spared.
    spared_in: Option<u8>,
    has_given: bool,
    has_recalled_lease: bool,
}

/// What a recorder has said of the leases that it has recalled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Word {
    #[default]
    Nothing,
    OverAfterATick,
    Over,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    stage: u8,
    is_recalling: bool,
    /// For each recorder, the run that it knew of when it last confirmed its term.
    runs: [u8; MAX_RECORDERS],
    since_recall: [Word; MAX_RECORDERS],
    since_change: [Word; MAX_RECORDERS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; MAX_RECORDERS],
    leader: Leader,
    deposed: Option<Leader>,
    has_ended: bool,
    known_stage: u8,
    /// Who has agreed in the gateway's present round.
    agreed: [bool; MAX_RECORDERS],
    is_leased: bool,
    has_forgotten: bool,
    /// How far the gateway's silence has come towards the time from which it needs all recorders.
    lateness: Word,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Ask { recorder: usize },
    LearnRoster,
    Order { recorder: usize, spares: bool },
    OrderWhenDeposed { recorder: usize, spares: bool },
    Confirm,
    BeginRecall,
    Revive,
    End,
    ChangeRoster,
    TakeOver,
    Restart { recorder: usize },
    Tick,
    Forget,
    FallSilentForLong,
}

fn number(name: &str) -> usize {
    name.parse().expect("a recorder is named by its number")
}

fn sparing(orders: Orders) -> Orders {
    Orders { recall: Recall::sparing_former_roll(), ..orders }
}

impl Leasing {
    pub fn new(first: &[usize], second: Option<&[usize]>) -> Self {
        let panel = |members: &[usize]| Panel::new(members.iter().map(usize::to_string).collect(), 1);
        let mut stages = vec![Roster { present: panel(first), next: None }];
        if let Some(second) = second {
            stages.push(Roster { present: panel(first), next: Some(panel(second)) });
            stages.push(Roster { present: panel(second), next: None });
        }
        Self {
            stages,
            has_two_leaders: true,
            has_restart: true,
            may_spare: false,
            forgotten: Vec::new(),
            flaw: None,
        }
    }

    /// Has the change end with the first panel again.
    pub fn called_off(mut self) -> Self {
        self.stages[2] = self.stages[0].clone();
        self
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn members(&self, stage: u8) -> impl Iterator<Item = usize> {
        self.stages[usize::from(stage)].members().into_iter().map(|name| number(name))
    }

    /// Returns the roster that calls name.
    fn named_roster(&self, stage: u8) -> Roster<String> {
        self.stages[if self.has(Flaw::RecordersIgnoreTheRoster) { 0 } else { stage.into() }].clone()
    }

    fn extension(&self, stage: u8) -> Extend {
        let gate = Gate::ALWAYS;
        Extend { gate, session: SESSION, roster: self.named_roster(stage), lasts: LEASE }
    }

    /// They give a roll to that run, or else recall the session.
    fn orders(&self, stage: u8, run: Option<u8>) -> Orders {
        let roll = run.map(|run| (HolderRun(run.into()), Roll([SESSION].into())));
        let recall = Recall::Sessions(Vec::from_iter(roll.is_none().then_some(SESSION)));
        Orders { roster: self.named_roster(stage), roll, recall, grace_left: Default::default() }
    }

    /// Builds the production holder that the node stands for, has it take a call, and reads it back.
    fn with_holder<T>(&self, node: &mut Node, call: impl FnOnce(&mut Holder) -> T) -> T {
        let started = if node.has_recalled_lease { NOW } else { Instant(0) };
        let mut holder = Holder::new(HolderRun(node.run.into()), started);
        if let Some(stage) = node.spared_in {
            holder.obey(NOW, self.orders(stage, Some(node.run)));
            holder.obey(NOW, sparing(Orders { roster: Roster::default(), ..self.orders(stage, None) }));
        }
        if let Some(stage) = node.listed_in {
            holder.obey(NOW, sparing(self.orders(stage, Some(node.run))));
            assert!(!node.has_given || holder.extend(NOW, &self.extension(stage)));
        }
        let outcome = call(&mut holder);
        let stages =
            (0..self.stages.len() as u8).filter(|&stage| holder.clone().extend(NOW, &self.extension(stage)));
        let (present, spared): (Vec<_>, Vec<_>) = stages.partition(|&stage| {
            let mut holder = holder.clone();
            holder.obey(NOW, Orders { recall: Recall::Sessions(Vec::new()), ..self.orders(stage, None) });
            holder.extend(NOW, &self.extension(stage))
        });
        (node.listed_in, node.spared_in) = (present.first().copied(), spared.first().copied());
        let mut leaves_a_lease =
            |run| !holder.obey(NOW, self.orders(node.listed_in.unwrap_or(0), run)).recalled_within.is_zero();
        node.has_recalled_lease = leaves_a_lease(Some(node.run));
        node.has_given = leaves_a_lease(None) && !node.has_recalled_lease;
        outcome
    }

    fn order(
        &self,
        node: &mut Node,
        recorder: usize,
        leader: &Leader,
        term: u8,
        spares: bool,
    ) -> Option<Word> {
        (node.promise <= term || self.has(Flaw::RecordersTakeLowerBallots)).then_some(())?;
        node.promise = node.promise.max(term);
        let run = if self.has(Flaw::GivesARollUnconfirmed) { node.run } else { leader.runs[recorder] };
        let orders = self.orders(leader.stage, (!leader.is_recalling).then_some(run));
        let orders = if spares && !leader.is_recalling { sparing(orders) } else { orders };
        let within = self.with_holder(node, |holder| holder.obey(NOW, orders)).recalled_within;
        if spares && within > LEASE + LEASE_MARGIN {
            return Some(if self.has(Flaw::CountsASparedRoll) {
                Word::OverAfterATick
            } else {
                Word::Nothing
            });
        }
        assert!(within <= LEASE + LEASE_MARGIN, "a tick outlasts every lease");
        Some(if within.is_zero() || self.has(Flaw::DoesNotWaitOut) {
            Word::Over
        } else {
            Word::OverAfterATick
        })
    }

    fn is_over_without_forgotten(&self, state: &State) -> bool {
        let mut roster = self.stages[0].clone();
        self.forgotten.iter().for_each(|recorder| _ = roster.give_up(&recorder.to_string()));
        let has_waited = state.lateness == Word::Over || self.has(Flaw::DoesNotWaitForAStrandedGateway);
        roster.recalls_lease(|name| state.leader.since_recall[number(name)] == Word::Over)
            && (roster.recalls_every_lease() || has_waited)
    }

    fn is_over(&self, stage: u8, words: [Word; MAX_RECORDERS]) -> bool {
        let is_excused = |recorder| self.has(Flaw::RecallsAtOneRecorderTooFew) && recorder == 0;
        self.stages[usize::from(stage)]
            .recalls_lease(|name| words[number(name)] == Word::Over || is_excused(number(name)))
    }
}

impl Model for Leasing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        self.members(0).for_each(|recorder| state.nodes[recorder].listed_in = Some(0));
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let leader = &state.leader;
        steps.extend(self.members(state.known_stage).map(|recorder| Step::Ask { recorder }));
        for spares in [false].into_iter().chain(self.may_spare.then_some(true)) {
            steps.extend(self.members(leader.stage).map(|recorder| Step::Order { recorder, spares }));
            let former = state.deposed.iter().flat_map(|deposed| self.members(deposed.stage));
            steps.extend(former.map(|recorder| Step::OrderWhenDeposed { recorder, spares }));
        }
        if self.has_restart && state.nodes.iter().all(|node| node.run == 0) {
            steps.extend(self.members(0).map(|recorder| Step::Restart { recorder }));
        }
        let may_end = self.is_over(leader.stage, leader.since_recall)
            || self.has(Flaw::ConcludesFromSilence)
            || state.has_forgotten && self.is_over_without_forgotten(state);
        let may_change = match leader.stage {
            0 => self.stages.len() > 1,
            1 if self.stages[2] == self.stages[0] => true,
            1 => self.is_over(1, leader.since_change) || self.has(Flaw::DropsTheOldPanelEarly),
            _ => false,
        };
        let possible = [
            (Step::LearnRoster, state.known_stage != leader.stage && !state.has_ended),
            (Step::Confirm, true),
            (Step::BeginRecall, !leader.is_recalling),
            (Step::Revive, leader.is_recalling && !state.has_ended),
            (Step::End, leader.is_recalling && !state.has_ended && may_end),
            (Step::ChangeRoster, may_change),
            (Step::TakeOver, self.has_two_leaders && state.deposed.is_none()),
            (Step::Tick, true),
            (Step::Forget, !self.forgotten.is_empty()),
            (Step::FallSilentForLong, !self.forgotten.is_empty() && state.lateness == Word::Nothing),
        ];
        steps.extend(possible.into_iter().filter(|&(_, is_possible)| is_possible).map(|(step, _)| step));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        let (leader, runs) = (&mut state.leader, before.nodes.map(|node| node.run));
        match step {
            Step::Ask { recorder } => {
                let call = self.extension(state.known_stage);
                self.with_holder(&mut state.nodes[recorder], |holder| holder.extend(NOW, &call))
                    .then_some(())?;
                state.agreed[recorder] = true;
                let (roster, agrees) =
                    (&self.stages[usize::from(state.known_stage)], |it: &String| state.agreed[number(it)]);
                let needs_all = state.lateness != Word::Nothing && !self.has(Flaw::NeverNeedsAll);
                state.is_leased |=
                    roster.gives_lease(agrees) && (!needs_all || roster.gives_late_lease(agrees));
            }
            Step::LearnRoster => (state.known_stage, state.agreed) = (leader.stage, Default::default()),
            Step::Order { recorder, spares } => {
                let word = self.order(
                    &mut state.nodes[recorder],
                    recorder,
                    leader,
                    before.deposed.is_some().into(),
                    spares,
                )?;
                if leader.is_recalling && !state.has_ended {
                    leader.since_recall[recorder] = word;
                }
                if leader.stage == 1 {
                    leader.since_change[recorder] = word;
                }
            }
            Step::OrderWhenDeposed { recorder, spares } => {
                _ = self.order(&mut state.nodes[recorder], recorder, &before.deposed?, 0, spares)?
            }
            Step::Confirm => leader.runs = runs,
            Step::BeginRecall => leader.is_recalling = true,
            Step::Revive => {
                (leader.is_recalling, state.lateness) = (false, Word::Nothing);
                if !self.has(Flaw::CountsAnEarlierRecall) {
                    leader.since_recall = Default::default();
                }
            }
            Step::End => (state.has_ended, leader.since_recall) = (true, Default::default()),
            Step::ChangeRoster => {
                (leader.stage, leader.since_change) = (leader.stage + 1, Default::default())
            }
            Step::TakeOver => {
                let unheard =
                    Leader { since_recall: Default::default(), since_change: Default::default(), ..*leader };
                (state.deposed, *leader) =
                    (Some(unheard), Leader { is_recalling: before.has_ended, runs, ..unheard });
            }
            Step::Restart { recorder } => {
                let has_recalled_lease = !self.has(Flaw::ARestartForgetsLeases);
                state.nodes[recorder] = Node { run: 1, has_recalled_lease, ..Node::default() };
            }
            Step::Forget => state.has_forgotten = true,
            Step::FallSilentForLong => state.lateness = Word::OverAfterATick,
            Step::Tick => {
                let words = leader
                    .since_recall
                    .iter_mut()
                    .chain(&mut leader.since_change)
                    .chain([&mut state.lateness]);
                words.filter(|word| **word == Word::OverAfterATick).for_each(|word| *word = Word::Over);
                state
                    .nodes
                    .iter_mut()
                    .for_each(|node| (node.has_given, node.has_recalled_lease) = (false, false));
                (state.agreed, state.is_leased) = Default::default();
            }
        }
        if state.is_leased {
            state.agreed = Default::default();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ENDS_FOR_GOOD, |_, state: &State| !(state.has_ended && state.is_leased)),
            Property::sometimes(LEASES, |model: &Self, state: &State| {
                state.is_leased && usize::from(state.known_stage) + 1 == model.stages.len()
            }),
            Property::sometimes(ENDS, |model: &Self, state: &State| {
                state.has_ended && usize::from(state.leader.stage) + 1 == model.stages.len()
            }),
        ]
    }
}
