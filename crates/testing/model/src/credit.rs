//! Every interleaving of a gateway that opens one volume's extents on credit, and of leaders that end the credit, give another
//! with other holders, and pass the volume on.
//!
//! The rule that ends a credit is the production [`are_all_notes_taken`].
//!
//! - There are no leases. A session may end at any moment, and its gateway goes on for as long as nodes let it. So this holds
//!   whatever [`leases`](crate::leases) allows.
//! - Any leader fences at any time, a deposed one too, and a new leader has heard nothing.
//! - The store runs ahead of what is saved, and may go back to that once.
//! - One holder restarts, with its disk as it was, rolled back unnoticed, or wiped.
//! - A call of the gateway's may arrive at any later time, or never.

use stateright::{Model, Property};
use weir_core::log_end::{Answer, FencedCopy, Trust};
use weir_core::{NodeId, Panel, Roster};
use weir_wire::types::credit::{are_all_notes_taken, are_notes_cold};

pub const REPLAYS_ALL: &str = "the next owner knows of every extent that is ever written";
const USES_LAST_CREDIT: &str = "the next owner finds an extent of the last credit";

const MAX_HOLDERS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    WritesBeforeAQuorumHasTheNote,
    EndsTheSessionBeforeTheCredit,
    ReadsWithoutAFence,
    HearsOneHolderTooFew,
    TrustsARestartedHolder,
    BelievesAWipedHolder,
    HoldersIgnoreTheirIncarnation,
    /// The leader counts its quorum among the recorders of the day, and not among the credit's holders.
    AsksThePresentRecorders,
    OpensBeforeHandingIn,
    /// The leader opens an extent first, and then takes the notes that came with that call.
    TakesCarriedNotesLast,
    ReleasesBeforeHandingIn,
    ConfirmsAnUnsavedHandIn,
    ShowsAnUnsavedCredit,
    /// The gateway takes a new grant of its own volume, though it has made a note since it asked.
    TakesAnOvertakenGrant,
    /// A cold start does not wait for the silent holders.
    GoesOnAfterABlackout,
}

#[derive(Clone, Debug)]
pub struct Crediting {
    /// The holders of each credit in turn.
    holders: Vec<Roster<NodeId>>,
    /// How many extents the gateway asks for or opens.
    extents: u8,
    /// In place of one restart there is a blackout, in which all notebooks may go back but for one that has every note.
    pub has_blackout: bool,
    pub flaw: Option<Flaw>,
}

/// A set of extents has a bit for each number.
type Extents = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Notebook {
    notes: u8,
    is_fenced: bool,
    /// What its length proves, if its node has restarted since the credit was given.
    after_restart: Option<Trust>,
    /// How many notes the gateway has been told that it has.
    confirmed: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    /// The open credit, and how many of its notes have been taken.
    credit: Option<(usize, u8)>,
    extents: Extents,
    next_extent: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    credit: usize,
    noted: [Extents; 2],
    handed_in: Extents,
    asked_for: Extents,
    /// The openings that carry the notes before them.
    carrying: Extents,
    written: Extents,
    next_extent: u8,
    /// The extents in a grant that is on its way, and those that had been noted when it was asked for.
    grant: Option<(Extents, Extents)>,
    has_closed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    notebooks: [[Notebook; MAX_HOLDERS]; 2],
    last_credit: usize,
    store: Store,
    saved: Store,
    heard: [Option<(u8, Trust)>; MAX_HOLDERS],
    gateway: Gateway,
    /// The extents that the next owner has been given.
    replayed: Option<Extents>,
    has_restarted: bool,
    has_lost_store: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Note,
    Append { credit: usize, holder: usize },
    AskToOpen,
    AskToOpenWithNotes,
    Open { number: u8 },
    HandIn { credit: usize },
    LearnOfCredit,
    Claim,
    TakeGrant,
    Release,
    Fence { holder: usize },
    TakeNote,
    EndCredit,
    GiveCredit,
    EndSession,
    TakeOver,
    Save,
    LoseStore,
    Restart { holder: usize, keeps_notes: bool, trust: Trust },
    BlackOut { spared: usize },
}

impl Gateway {
    fn all_noted(&self) -> Extents {
        self.noted[0] | self.noted[1]
    }

    fn notes(&self, credit: usize) -> impl Iterator<Item = u8> + use<> {
        let noted = self.noted[credit];
        (0..Extents::BITS as u8).filter(move |number| noted >> number & 1 == 1)
    }
}

impl Store {
    fn open(&mut self, number: u8) {
        if number >= self.next_extent {
            (self.extents, self.next_extent) = (self.extents | 1 << number, number + 1);
        }
    }

    fn take_note(&mut self, gateway: &Gateway) -> Option<()> {
        let (credit, taken) = self.credit?;
        self.open(gateway.notes(credit).nth(taken.into())?);
        self.credit = Some((credit, taken + 1));
        Some(())
    }

    /// Takes the notes that came with an opening. They are of the last credit that had any by then.
    fn take_carried_notes(&mut self, gateway: &Gateway, number: u8) {
        let then = Gateway { noted: gateway.noted.map(|noted| noted & ((1 << number) - 1)), ..*gateway };
        let credit = then.noted.iter().rposition(|&noted| noted != 0);
        if gateway.carrying >> number & 1 == 1 && self.credit.map(|(open, _)| open) == credit {
            while self.take_note(&then).is_some() {}
        }
    }
}

impl Crediting {
    pub fn new(holders: &[&[u32]], extents: u8) -> Self {
        let panel = |nodes: &[u32]| Panel::new(nodes.iter().copied().map(NodeId).collect(), 1);
        Self {
            holders: holders.iter().map(|it| Roster { present: panel(it), next: None }).collect(),
            extents,
            has_blackout: false,
            flaw: None,
        }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn holders_of(&self, credit: usize) -> impl Iterator<Item = usize> {
        self.holders[credit].members().into_iter().map(|node| node.0 as usize)
    }

    /// Returns the credit whose holders the leader asks about this one.
    fn asked_about(&self, credit: usize) -> usize {
        if self.has(Flaw::AsksThePresentRecorders) { self.holders.len() - 1 } else { credit }
    }

    fn may_end_credit(&self, state: &State) -> bool {
        let answer_of = |node: NodeId| {
            let excused =
                (self.has(Flaw::HearsOneHolderTooFew) && node.0 == 0).then_some((0, Trust::Authoritative));
            state.heard[node.0 as usize].or(excused).map_or(Answer::Silent, |(notes, trust)| {
                let trust = match trust {
                    Trust::Intact if self.has(Flaw::TrustsARestartedHolder) => Trust::Authoritative,
                    Trust::Harmed if self.has(Flaw::BelievesAWipedHolder) => Trust::Authoritative,
                    trust => trust,
                };
                let (acknowledged_slots, asked_for) = Default::default();
                Answer::Fenced(FencedCopy { slots: notes.into(), trust, acknowledged_slots, asked_for })
            })
        };
        state.store.credit.is_some_and(|(credit, taken)| {
            let holders = &self.holders[self.asked_about(credit)];
            let waits = self.has_blackout && !self.has(Flaw::GoesOnAfterABlackout);
            are_all_notes_taken(holders, taken.into(), answer_of)
                && !(waits && are_notes_cold(holders, answer_of))
        })
    }

    fn append(&self, state: &mut State, credit: usize, holder: usize) -> Option<()> {
        let (notebooks, gateway) = (&mut state.notebooks[credit], &mut state.gateway);
        let copy = &mut notebooks[holder];
        let is_same_run = copy.after_restart.is_none() || self.has(Flaw::HoldersIgnoreTheirIncarnation);
        let number =
            gateway.notes(credit).nth(copy.notes.into()).filter(|_| is_same_run && !copy.is_fenced)?;
        let notes = copy.notes + 1;
        (copy.notes, copy.confirmed) = (notes, notes);
        let is_saved = self.holders[credit].is_saved(|node| notebooks[node.0 as usize].confirmed >= notes);
        if !gateway.has_closed && (is_saved || self.has(Flaw::WritesBeforeAQuorumHasTheNote)) {
            gateway.written |= 1 << number;
        }
        Some(())
    }
}

impl Model for Crediting {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let store = Store { credit: Some((0, 0)), ..Store::default() };
        vec![State { store, saved: store, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let State { gateway, store, .. } = state;
        for credit in 0..=gateway.credit {
            steps.extend(self.holders_of(credit).map(|holder| Step::Append { credit, holder }));
        }
        for holder in self.holders_of(0).filter(|_| !state.has_restarted) {
            if self.has_blackout {
                steps.push(Step::BlackOut { spared: holder });
                continue;
            }
            let disks = [(true, Trust::Intact), (false, Trust::Intact), (false, Trust::Harmed)];
            steps.extend(disks.map(|(keeps_notes, trust)| Step::Restart { holder, keeps_notes, trust }));
        }
        let may_open = !gateway.has_closed && gateway.next_extent < self.extents;
        steps.extend(may_open.then_some(Step::Note));
        if state.replayed.is_some() {
            return;
        }
        steps.extend((0..=gateway.credit).map(|credit| Step::HandIn { credit }));
        steps.extend(
            (0..self.extents)
                .filter(|it| gateway.asked_for >> it & 1 == 1)
                .map(|number| Step::Open { number }),
        );
        let asked = store.credit.iter().flat_map(|&(credit, _)| self.holders_of(self.asked_about(credit)));
        steps.extend(asked.map(|holder| Step::Fence { holder }));
        let owes_nothing = gateway.handed_in == gateway.all_noted();
        let debts = gateway.noted.iter().filter(|&noted| noted & !gateway.handed_in != 0).count();
        let has_more = |(_, taken)| state.heard.iter().flatten().any(|&(notes, _)| notes > taken);
        let possible = [
            (Step::AskToOpen, may_open && (owes_nothing || self.has(Flaw::OpensBeforeHandingIn))),
            (Step::AskToOpenWithNotes, may_open && debts == 1),
            (Step::Release, owes_nothing || self.has(Flaw::ReleasesBeforeHandingIn)),
            (Step::Claim, owes_nothing && gateway.grant.is_none()),
            (Step::TakeGrant, true),
            (Step::LearnOfCredit, true),
            (Step::TakeNote, store.credit.is_some_and(has_more)),
            (Step::EndCredit, self.may_end_credit(state)),
            (Step::GiveCredit, store.credit.is_none() && state.last_credit + 1 < self.holders.len()),
            (Step::EndSession, store.credit.is_none() || self.has(Flaw::EndsTheSessionBeforeTheCredit)),
            (Step::TakeOver, true),
            (Step::Save, true),
            (Step::LoseStore, !state.has_lost_store && state.saved != *store),
        ];
        steps.extend(possible.into_iter().filter(|&(_, is_possible)| is_possible).map(|(step, _)| step));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        let (gateway, store) = (&mut state.gateway, &mut state.store);
        match step {
            Step::Note | Step::AskToOpen | Step::AskToOpenWithNotes => {
                gateway.carrying |= u8::from(step == Step::AskToOpenWithNotes) << gateway.next_extent;
                let set = if step == Step::Note {
                    &mut gateway.noted[gateway.credit]
                } else {
                    &mut gateway.asked_for
                };
                *set |= 1 << gateway.next_extent;
                gateway.next_extent += 1;
            }
            Step::Append { credit, holder } => self.append(&mut state, credit, holder)?,
            Step::Open { number } if self.has(Flaw::TakesCarriedNotesLast) => {
                store.open(number);
                store.take_carried_notes(gateway, number);
            }
            Step::Open { number } => {
                store.take_carried_notes(gateway, number);
                store.open(number);
            }
            Step::HandIn { credit } => {
                while store.credit.is_some_and(|(open, _)| open == credit)
                    && store.take_note(gateway).is_some()
                {}
                if state.saved == *store || self.has(Flaw::ConfirmsAnUnsavedHandIn) {
                    gateway.handed_in |= gateway.noted[credit];
                }
            }
            Step::LearnOfCredit => {
                let shown = if self.has(Flaw::ShowsAnUnsavedCredit) { *store } else { state.saved };
                gateway.credit = gateway.credit.max(shown.credit?.0);
            }
            Step::Claim => gateway.grant = Some((store.extents, gateway.all_noted())),
            Step::TakeGrant => {
                let (extents, noted) = gateway.grant?;
                (noted == gateway.all_noted() || self.has(Flaw::TakesAnOvertakenGrant)).then_some(())?;
                (gateway.has_closed, state.replayed) = (true, Some(extents));
            }
            Step::Release => (gateway.has_closed, state.replayed) = (true, Some(store.extents)),
            Step::Fence { holder } => {
                let copy = &mut state.notebooks[store.credit?.0][holder];
                copy.is_fenced = !self.has(Flaw::ReadsWithoutAFence);
                state.heard[holder] = Some((copy.notes, copy.after_restart.unwrap_or(Trust::Authoritative)));
            }
            Step::TakeNote => store.take_note(gateway)?,
            Step::EndCredit => (store.credit, state.heard) = Default::default(),
            Step::GiveCredit => {
                state.last_credit += 1;
                store.credit = Some((state.last_credit, 0));
            }
            Step::EndSession => state.replayed = Some(store.extents),
            Step::TakeOver => state.heard = Default::default(),
            Step::Save => state.saved = *store,
            Step::LoseStore => {
                (*store, state.heard, state.has_lost_store) = (state.saved, Default::default(), true)
            }
            Step::BlackOut { spared } => {
                let notebooks = &mut state.notebooks[0];
                notebooks.iter().all(|copy| copy.notes <= notebooks[spared].notes).then_some(())?;
                for (holder, copy) in notebooks.iter_mut().enumerate() {
                    let notes = if holder == spared { copy.notes } else { 0 };
                    *copy = Notebook { notes, is_fenced: false, after_restart: Some(Trust::Intact), ..*copy };
                }
                (state.has_restarted, state.heard) = (true, Default::default());
            }
            Step::Restart { holder, keeps_notes, trust } => {
                state.has_restarted = true;
                for notebooks in &mut state.notebooks[..=state.last_credit] {
                    let copy = &mut notebooks[holder];
                    let notes = if keeps_notes { copy.notes } else { 0 };
                    *copy = Notebook { notes, is_fenced: false, after_restart: Some(trust), ..*copy };
                }
            }
        }
        if state.replayed.is_some() {
            // Only the gateway and the holders matter from here on.
            (state.store, state.saved, state.heard, state.gateway.grant) = Default::default();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(REPLAYS_ALL, |_, state: &State| {
                state.replayed.is_none_or(|replayed| state.gateway.written & !replayed == 0)
            }),
            Property::sometimes(USES_LAST_CREDIT, |model: &Self, State { gateway, replayed, .. }: &State| {
                replayed.is_some() && gateway.written & gateway.noted[model.holders.len() - 1] != 0
            }),
        ]
    }
}
