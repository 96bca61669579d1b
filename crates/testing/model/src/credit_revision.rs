//! Every interleaving of leaders that revise a credit, and of a gateway that may need it at any moment.
//!
//! The editions come from the production [`Credit::steps_to`], and the gateway goes by the production [`Editions`]. That a
//! credit's holders then yield every note is the matter of [`credit`](crate::credit).
//!
//! - A new leader knows of no offer, and may aim at other nodes.
//! - The store runs ahead of what is saved, and may go back to that with any new leader.
//! - An acceptance may arrive at any later time, any number of times, or never. A reply may be lost.

use stateright::{Model, Property};
use weir_core::compat::Gate;
use weir_core::{ExtentNumber, Incarnation, NodeId, Panel, PieceId, Roster, Term, VolumeId, slot};
use weir_wire::control::credit_revision::{Editions, OfferId};
use weir_wire::types::credit::{Credit, Group, Note};

pub const NOTES_ARE_FOUND: &str = "any record that a leader may read has each note that the gateway may use";
pub const ALWAYS_HAS_CREDIT: &str = "the gateway can draw at every moment";
const ARRIVES: &str = "a revision is completed";

const LEADERS: u8 = 3;
const REVISIONS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    RecordsBeforeTheAcceptance,
    TakesAnEarlierOffersAcceptance,
    ShowsAnUnsavedEdition,
    GatewayGoesByTheOfferAlone,
    GatewayGoesByTheRecordAlone,
    SkipsTheMixedEdition,
}

pub struct Revising {
    /// Every edition that can come about.
    editions: Vec<Credit>,
    /// For each of those, the first step towards each goal. The second step follows it in the list.
    plans: Vec<Vec<usize>>,
    flaw: Option<Flaw>,
}

/// An offer's number, and its edition.
type Offer = (u8, usize);
/// The recorded edition, and the offer.
type Standing = (usize, Option<Offer>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    store: usize,
    saved: usize,
    offer: Option<Offer>,
    next_step: Option<usize>,
    reply: Option<Standing>,
    gateway: Standing,
    /// This has a bit for each offer that the gateway has accepted.
    accepted: u8,
    offers: u8,
    revisions: u8,
    failovers: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin { first: usize },
    Accept { offer: u8 },
    Reply,
    TakeReply,
    Save,
    FailOver { loses_store: bool },
}

fn credit(holders: &[u32], group: [u32; 2], restarted: Option<u32>) -> Credit {
    let ids = |nodes: &[u32]| Vec::from_iter(nodes.iter().copied().map(NodeId));
    let run_of = |&node: &u32| (NodeId(node), Incarnation((Some(node) == restarted).into()));
    Credit {
        gate: Gate::early(),
        id: PieceId(100),
        holders: Roster { present: Panel::new(ids(holders), 1), next: None },
        groups: vec![Group { nodes: ids(&group), piece_bytes: slot::piece_bytes(1024) }],
        incarnations: holders.iter().chain(&group).map(run_of).collect(),
        notes: 0,
        most_notes: 4,
        widened: Vec::new(),
        key: None,
    }
}

impl State {
    fn offer(&mut self, edition: Option<usize>) {
        self.offer = edition.map(|edition| (self.offers, edition));
        self.offers += u8::from(edition.is_some());
    }
}

impl Revising {
    pub fn new(flaw: Option<Flaw>) -> Self {
        let first = credit(&[0, 1, 2], [0, 1], None);
        let goals = [credit(&[1, 2, 3], [2, 3], None), credit(&[0, 1, 2, 3], [1, 3], Some(2)), first.clone()];
        let (mut editions, mut plans) = (vec![first], Vec::new());
        for _ in 0..REVISIONS {
            for from in plans.len()..editions.len() {
                let plan = |goal: &Credit| {
                    let mut goal = goal.clone();
                    // No node restarts that the only group is on, since no credit would outlast that.
                    let in_use = editions[from].groups.iter().flat_map(|group| &group.nodes);
                    goal.incarnations.extend(in_use.map(|node| (*node, editions[from].incarnations[node])));
                    editions.extend(editions[from].steps_to(goal));
                    editions.len() - 2
                };
                plans.push(goals.iter().map(plan).collect());
            }
        }
        Self { editions, plans, flaw }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn held_by_gateway(&self, state: &State) -> Editions {
        let (recorded, offer) = match state.gateway {
            (_, Some((_, offered))) if self.has(Flaw::GatewayGoesByTheOfferAlone) => (offered, None),
            (recorded, _) if self.has(Flaw::GatewayGoesByTheRecordAlone) => (recorded, None),
            both => both,
        };
        let offer = offer.map(|(number, it)| (OfferId(Term(0), number.into()), self.editions[it].clone()));
        Editions { recorded: self.editions[recorded].clone(), offer }
    }

    fn notes_are_found(&self, state: &State) -> bool {
        let held = self.held_by_gateway(state);
        let copies = held.notebook();
        [state.store, state.saved].into_iter().map(|it| &self.editions[it]).all(|record| {
            let is_quorum_too = |set: u32| {
                let has_it =
                    |copy| copies.iter().position(|&it| it == copy).is_some_and(|it| set >> it & 1 == 1);
                let holds = |&holder: &NodeId| record.notebook().any(|it| it.0.node == holder && has_it(it));
                !held.is_saved(has_it) || record.holders.is_saved(holds)
            };
            possible_notes(&held).all(|note| held.clone().take(note) == record.clone().take(note))
                && (0..1 << copies.len()).all(is_quorum_too)
        })
    }
}

fn possible_notes(held: &Editions) -> impl Iterator<Item = Note> {
    let (gate, volume, number) = (Gate::early(), VolumeId::default(), ExtentNumber(0));
    let notes = held.groups().map(move |(group, ..)| Note {
        gate,
        volume,
        number,
        group,
        copies: 2,
        key: Default::default(),
        slots: 1,
    });
    notes.filter(|&note| held.clone().take(note).is_some())
}

impl Model for Revising {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.offer.is_none() && state.revisions < REVISIONS {
            steps.extend(self.plans[state.store].iter().map(|&first| Step::Begin { first }));
        }
        let may_arrive =
            |it: &u8| state.accepted >> it & 1 == 1 || self.has(Flaw::RecordsBeforeTheAcceptance);
        steps.extend((0..state.offers).filter(may_arrive).map(|offer| Step::Accept { offer }));
        if state.store == state.saved || self.has(Flaw::ShowsAnUnsavedEdition) {
            steps.push(Step::Reply);
        }
        if state.failovers + 1 < LEADERS {
            steps.extend([false, true].map(|loses_store| Step::FailOver { loses_store }));
        }
        steps.extend([Step::TakeReply, Step::Save]);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Begin { first } if self.has(Flaw::SkipsTheMixedEdition) => {
                state.revisions += 1;
                state.offer(Some(first + 1));
            }
            Step::Begin { first } => {
                (state.revisions, state.next_step) = (state.revisions + 1, Some(first + 1));
                state.offer(Some(first));
            }
            Step::Accept { offer } => {
                let is_meant = |it: &Offer| it.0 == offer || self.has(Flaw::TakesAnEarlierOffersAcceptance);
                (state.store, state.next_step) = (state.offer.filter(is_meant)?.1, None);
                state.offer(before.next_step);
            }
            Step::Reply => state.reply = Some((state.store, state.offer)),
            Step::TakeReply => {
                state.gateway = state.reply.take()?;
                state.accepted |= state.gateway.1.map_or(0, |(number, _)| 1 << number);
            }
            Step::Save => state.saved = state.store,
            Step::FailOver { loses_store } => {
                (state.offer, state.next_step, state.failovers) = (None, None, state.failovers + 1);
                state.store = if loses_store { state.saved } else { state.store };
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTES_ARE_FOUND, Self::notes_are_found),
            Property::always(ALWAYS_HAS_CREDIT, |model: &Self, state| {
                possible_notes(&model.held_by_gateway(state)).next().is_some()
            }),
            Property::sometimes(ARRIVES, |_, state: &State| {
                state.failovers == 0 && state.saved > 0 && state.gateway == (state.saved, None)
            }),
        ]
    }
}
