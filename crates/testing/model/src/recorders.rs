//! Every interleaving of two leaders, their recorders, and a store that is replaced.
//!
//! The quorums are the production [`Roster`], and each recorder follows the production [`Recorder`].
//!
//! - The store can be replaced by any state that it has ever had, in any history. That covers a store that goes back,
//!   the right one put back later, and one that is erased and then recovered from any recorder at all.
//! - A new cell names no recorders. Its first ones are all its nodes.
//! - A leader ships all that it has in one step, and gathers its first promises in one step.
//! - A leader that has been overtaken goes on shipping. It learns of its absence only when it next commits, or before a
//!   recorder can have restarted on another disk. If there are two live stores, it never does.

use stateright::{Model, Property};
use weir_core::compat::Gate;
use weir_core::{AfterBlackout, Hearing, MetadataVersion, Panel, Roster, StoreId, TermNonce};
use weir_wire::recorder::{
    Ballot, Canvass, CopyId, Kept, Label, Mandate, Promise, Record, Recorder, RecorderError,
};

pub const KEEPS_SAVED: &str = "every store that is validated has all that was saved";
pub const SAVES_ONE_HISTORY: &str = "no two histories are both saved";
pub const RECOVERS_ALL: &str = "recovery from whichever recorders suffice finds all that was saved";
const SERVES_AGAIN: &str = "a leader saves a change after its store has been replaced";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    RecordersTakeLowerBallots,
    BlankRecordersCount,
    RestartsAreIgnored,
    /// A restart ceases to count once any leader has brought the recorder up to date.
    AnyLeaderVouches,
    TheLongestCopyWins,
    /// A leader writes its ballot on copies before as many have promised it as save a change.
    ShipsOnFewPromises,
    LatePromisesGoUnexamined,
    ChangesPanelsAtOnce,
    /// A leader drops the old panel before the roster that has both is saved.
    DropsTheOldPanelEarly,
    /// The same, with the new panel.
    CallsOffEarly,
    /// A new leader that knows the roster with both panels to be saved goes on with the new one alone.
    FinishesAnInheritedChange,
    RecoversByTheFirstRoster,
    AbsenceIsIgnored,
    /// A blank recorder is filled by a leader that too few others still obey.
    FillsAnyBlankRecorder,
    /// A cold start does not wait for the silent recorders.
    GoesOnAfterABlackout,
    /// A recorder that runs, and has not found its disks, counts as blank.
    HearsRecordersWithoutDisks,
    /// An operator's word lets any one recorder stand for all.
    AWordExcusesAQuorum,
    /// A change counts as saved while the store names no recorders.
    ConfirmsWithoutRecorders,
    /// A store that names no recorders is validated by a majority of its nodes.
    HearsOnlyMostFounders,
    /// Such a store asks its nodes what they have, but for no promise.
    FoundersPromiseNothing,
}

#[derive(Clone, Debug)]
pub struct Recording {
    /// The recorders at first, and those that they may be changed to.
    pub panels: (Vec<usize>, Option<Vec<usize>>),
    /// Whether the cell begins without any.
    pub is_new: bool,
    /// Whether a change that has begun may end with the first recorders again.
    pub may_call_off: bool,
    /// How many times a controller may take over, or commit a change other than to the roster.
    pub commits: u8,
    pub replaced_stores: u8,
    /// What would replace the store runs beside it instead, with leaders of its own.
    pub has_two_stores: bool,
    pub old_disks: u8,
    pub blank_disks: u8,
    /// Any number of disks may go back, together with the store, in a blackout that ends every leader. One recorder is left
    /// with the last saved change.
    pub has_blackout: bool,
    /// No disk goes back in the blackout, and afterwards an operator excuses whichever recorders have shown no copy.
    pub has_word: bool,
    pub flaw: Option<Flaw>,
}

/// A ballot's number and term.
type Vote = (u8, u8);

/// One commit. Together they form a tree, whose branches are the store's histories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    parent: u8,
    revision: u8,
    /// How many terms its history has had.
    terms: u8,
    /// The roster has the first panel, then both, and then the second, unless the change is [`CALLED_OFF`].
    stage: u8,
}

/// The stage in which the roster has only the first panel again.
const CALLED_OFF: u8 = 3;
/// The stage of a new cell, which has no roster yet.
const FOUNDING: u8 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    promise: Vote,
    copy: Option<(Vote, u8)>,
    has_restarted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    term: u8,
    store: usize,
    tip: u8,
    /// It has one while its store is validated.
    vote: Option<Vote>,
    promised_by: Group,
    /// The last entry that each recorder has taken under that ballot.
    shipped: [u8; MAX_RECORDERS],
    is_overtaken: bool,
}

const MAX_RECORDERS: usize = 6;
const BALLOTS_PER_TERM: u8 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Group(u8);

impl Group {
    fn has(self, recorder: usize) -> bool {
        self.0 >> recorder & 1 == 1
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    entries: Vec<Entry>,
    stores: Vec<u8>,
    leaders: Vec<Leader>,
    disks: [Disk; MAX_RECORDERS],
    saved: u8,
    commits: u8,
    replaced_stores: u8,
    old_disks: u8,
    blank_disks: u8,
    has_had_blackout: bool,
    has_validated_too_little: bool,
    has_forked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    TakeOver { store: usize },
    Commit { leader: usize },
    ChangeRoster { leader: usize },
    CallOff { leader: usize },
    Canvass { leader: usize, group: Group },
    GetPromise { leader: usize, recorder: usize },
    Ship { leader: usize, recorder: usize },
    ReplaceStore { entry: u8 },
    GoBack { recorder: usize, keeps_copy: bool },
    Wipe { recorder: usize },
    BlackOut { gone_back: Group },
}

impl State {
    fn entry(&self, entry: u8) -> Entry {
        self.entries[usize::from(entry)]
    }

    fn includes(&self, tip: u8, entry: u8) -> bool {
        tip == entry || tip > entry && self.includes(self.entry(tip).parent, entry)
    }

    fn commit(&mut self, leader: usize, stage: u8) {
        let (store, tip) = (self.leaders[leader].store, self.entries.len() as u8);
        let parent = std::mem::replace(&mut self.stores[store], tip);
        let Entry { revision, terms, .. } = self.entry(parent);
        let terms = terms + u8::from(self.leaders[leader].tip == 0);
        self.entries.push(Entry { parent, revision: revision + 1, terms, stage });
        self.leaders[leader].tip = tip;
        self.overtake_all_but(leader);
    }

    fn overtake_all_but(&mut self, leader: usize) {
        for (_, other) in self.leaders.iter_mut().enumerate().filter(|&(other, _)| other != leader) {
            other.is_overtaken = other.vote.is_some();
        }
    }
}

fn ballot((number, term): Vote) -> Ballot {
    Ballot { number: number.into(), term_nonce: TermNonce(term.into()) }
}

fn promise(vote: Vote) -> Promise {
    Promise {
        store: StoreId(1),
        ballot: ballot(vote),
        signature: Vec::new(),
        unsaved_uses: Default::default(),
    }
}

fn label(state: &State, (vote, entry): (Vote, u8), copy: CopyId) -> Label {
    let revision = state.entry(entry).revision.into();
    let version = MetadataVersion { store: StoreId(1), revision, term_nonce: TermNonce(0) };
    Label { copy, bytes: 0, ballot: ballot(vote), version, note: Vec::new() }
}

impl Recording {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn recorders(&self) -> usize {
        self.panels.0.iter().chain(self.panels.1.iter().flatten()).max().map_or(0, |last| last + 1)
    }

    fn groups(&self) -> impl Iterator<Item = Group> + use<> {
        (1..1 << self.recorders()).map(Group)
    }

    fn roster(&self, stage: u8) -> Roster<usize> {
        let first = Panel::new(self.panels.0.clone(), 1);
        match (stage, self.panels.1.clone().map(|members| Panel::new(members, 1))) {
            (1, next) => Roster { present: first, next },
            (2, Some(present)) => Roster { present, next: None },
            _ => Roster { present: first, next: None },
        }
    }

    fn first_disk(&self, recorder: usize) -> Disk {
        Disk {
            copy: (!self.is_new && self.panels.0.contains(&recorder)).then_some(((0, 0), 0)),
            ..Disk::default()
        }
    }

    /// Has the recorder promise a ballot, and take a copy with it if `entry` is one. Returns whether it has.
    fn call(&self, state: &mut State, recorder: usize, vote: Vote, entry: Option<u8>) -> bool {
        let (disk, now) = (state.disks[recorder], Default::default());
        let kept = Kept {
            promise: Some(promise(disk.promise)),
            label: disk.copy.map(|it| label(state, it, CopyId(0))),
        };
        let gate = Gate::ALWAYS;
        let (mut rules, copy) = (Recorder::new(kept), CopyId(1));
        let mandate = Mandate { promise: promise(vote), serial: 0, pace: None };
        let outcome = match entry.map(|entry| label(state, (vote, entry), copy)) {
            None => rules.canvass(now, &Canvass { gate, mandate: Some(mandate) }).map(drop),
            label => rules.record(now, &Record { gate, mandate, copy, at: 0, label }, 0).map(drop),
        };
        let is_taken = outcome.is_ok()
            || matches!(outcome, Err(RecorderError::Outvoted(_)))
                && self.has(Flaw::RecordersTakeLowerBallots);
        if is_taken {
            let copy = entry.map(|entry| (vote, entry)).or(disk.copy);
            state.disks[recorder] = Disk { promise: vote, copy, has_restarted: disk.has_restarted };
        }
        is_taken
    }

    fn hearing(&self, state: &State, group: Group, recorder: usize) -> Hearing {
        let disk = state.disks[recorder];
        let is_excused = self.has_word && state.has_had_blackout;
        match disk.copy.filter(|_| group.has(recorder)) {
            None if is_excused && self.has(Flaw::AWordExcusesAQuorum) => Hearing::Certain,
            None if is_excused => Hearing::Excused,
            _ if !group.has(recorder) && !self.has(Flaw::HearsRecordersWithoutDisks) => Hearing::Nothing,
            None if !self.has(Flaw::BlankRecordersCount) => Hearing::Blank,
            Some(_) if disk.has_restarted && !self.has(Flaw::RestartsAreIgnored) => Hearing::AfterRestart,
            _ => Hearing::Certain,
        }
    }

    /// A founder without a copy counts as heard, since it may never have had one. Without a blackout, the search shows
    /// what holds even in a cell that is to go on after one.
    fn has_heard_enough(&self, state: &State, stage: u8, group: Group) -> bool {
        let roster = self.roster(stage);
        match stage {
            FOUNDING if self.has(Flaw::HearsOnlyMostFounders) => roster.is_saved(|&it| group.has(it)),
            FOUNDING => roster.members().into_iter().all(|&it| group.has(it)),
            _ => {
                let hearing = |&recorder: &usize| self.hearing(state, group, recorder);
                let waits = self.has_blackout && !self.has(Flaw::GoesOnAfterABlackout);
                roster.lets_begin(if waits { AfterBlackout::Wait } else { AfterBlackout::GoOn }, hearing)
            }
        }
    }

    fn best_copy(&self, state: &State, recorders: impl Iterator<Item = usize>) -> Option<u8> {
        let rank = |&(vote, entry): &(Vote, u8)| {
            let vote = if self.has(Flaw::TheLongestCopyWins) { (0, 0) } else { vote };
            label(state, (vote, entry), CopyId(0)).rank()
        };
        recorders.filter_map(|recorder| state.disks[recorder].copy).max_by_key(rank).map(|(_, entry)| entry)
    }

    fn canvass(&self, state: &mut State, leader: usize, group: Group) -> Option<()> {
        let Leader { term, store, tip, .. } = state.leaders[leader];
        let roster = self.roster(state.entry(tip).stage);
        let asked = || (0..MAX_RECORDERS).filter(|&recorder| group.has(recorder));
        let is_founding = state.entry(tip).stage == FOUNDING;
        let is_validated = asked().all(|recorder| roster.members().contains(&recorder))
            && self.has_heard_enough(state, state.entry(tip).stage, group)
            && self.best_copy(state, asked()).map_or(is_founding, |best| state.includes(tip, best));
        let highest = asked().map(|recorder| state.disks[recorder].promise.0).max()?;
        let vote = ((highest + 1).max(state.entry(tip).terms * BALLOTS_PER_TERM), term);
        is_validated.then_some(())?;
        if !(is_founding && self.has(Flaw::FoundersPromiseNothing)) {
            asked().for_each(|recorder| assert!(self.call(state, recorder, vote, None)));
        }
        state.leaders[leader] =
            Leader { term, store, tip, vote: Some(vote), promised_by: group, ..Leader::default() };
        state.has_validated_too_little |= !state.includes(tip, state.saved);
        state.overtake_all_but(leader);
        Some(())
    }

    fn is_saved(&self, state: &State, leader: &Leader, entry: u8) -> bool {
        let stage = state.entry(leader.tip).stage;
        stage != FOUNDING && self.roster(stage).is_saved(|&recorder| leader.shipped[recorder] >= entry)
    }

    fn ship(&self, state: &mut State, leader: usize, recorder: usize) -> Option<()> {
        let Leader { tip, vote, .. } = state.leaders[leader];
        let roster = self.roster(state.entry(tip).stage);
        let hearing = |&other: &usize| match state.disks[other] {
            disk if Some(disk.promise) > vote => Hearing::Nothing,
            Disk { copy: None, .. } => Hearing::AfterRestart,
            _ => Hearing::Certain,
        };
        let is_founding = state.entry(tip).stage == FOUNDING;
        let may_fill =
            is_founding || roster.has_heard_enough(hearing) || self.has(Flaw::FillsAnyBlankRecorder);
        (state.disks[recorder].copy.is_some() || may_fill).then_some(())?;
        self.call(state, recorder, vote?, Some(tip)).then_some(())?;
        let is_obeyed = is_founding || roster.is_saved(|&other| Some(state.disks[other].promise) == vote);
        state.disks[recorder].has_restarted &= !is_obeyed && !self.has(Flaw::AnyLeaderVouches);
        state.leaders[leader].shipped[recorder] = tip;
        let leader = &state.leaders[leader];
        let saved = leader.shipped.into_iter().filter(|&entry| self.is_saved(state, leader, entry)).max();
        let Some(saved) = saved else { return Some(()) };
        match state.includes(saved, state.saved) {
            true => state.saved = saved,
            false => state.has_forked |= !state.includes(state.saved, saved),
        }
        Some(())
    }

    fn notice_absence(&self, leader: &mut Leader) {
        if leader.is_overtaken && !self.has_two_stores && !self.has(Flaw::AbsenceIsIgnored) {
            *leader = Leader { term: leader.term, store: leader.store, tip: leader.tip, ..Leader::default() };
        }
    }

    fn steps_of(&self, state: &State, leader: usize, steps: &mut Vec<Step>) {
        let it = &state.leaders[leader];
        let (stage, has_store) = (state.entry(it.tip).stage, state.stores[it.store] == it.tip);
        if it.vote.is_none() {
            return steps
                .extend(self.groups().filter(|_| has_store).map(|group| Step::Canvass { leader, group }));
        }
        if has_store && state.commits < self.commits {
            steps.push(Step::Commit { leader });
        }
        // What has been committed since the roster's last step need not be saved.
        let is_roster_saved = (1..=it.tip).any(|entry| {
            state.includes(it.tip, entry)
                && state.entry(entry).stage == stage
                && self.is_saved(state, it, entry)
        });
        let inherits = self.has(Flaw::FinishesAnInheritedChange) && state.entry(state.saved).stage == 1;
        let is_settled = is_roster_saved || stage == 1 && (inherits || self.has(Flaw::DropsTheOldPanelEarly));
        if has_store && is_settled && stage < 2 && self.panels.1.is_some() {
            steps.push(Step::ChangeRoster { leader });
        }
        if has_store && stage == FOUNDING && self.panels.0.iter().all(|&recorder| it.shipped[recorder] > 0) {
            steps.push(Step::ChangeRoster { leader });
        }
        let may_call_off = self.may_call_off && has_store && stage == 1;
        if may_call_off && (is_roster_saved || self.has(Flaw::CallsOffEarly)) {
            steps.push(Step::CallOff { leader });
        }
        let roster = self.roster(stage);
        let may_ship =
            roster.is_saved(|&recorder| it.promised_by.has(recorder)) || self.has(Flaw::ShipsOnFewPromises);
        for &recorder in roster.members() {
            match may_ship {
                true if it.shipped[recorder] != it.tip => steps.push(Step::Ship { leader, recorder }),
                false if !it.promised_by.has(recorder) => steps.push(Step::GetPromise { leader, recorder }),
                _ => {}
            }
        }
    }

    /// Returns what a controller with an empty store would recover from these recorders, if they suffice.
    fn recovered(&self, state: &State, group: Group) -> Option<u8> {
        let best = self.best_copy(state, (0..MAX_RECORDERS).filter(|&recorder| group.has(recorder)))?;
        let stage = if self.has(Flaw::RecoversByTheFirstRoster) { 0 } else { state.entry(best).stage };
        self.has_heard_enough(state, stage, group).then_some(best)
    }
}

impl Model for Recording {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let disks = std::array::from_fn(|recorder| self.first_disk(recorder));
        let first = Entry { stage: if self.is_new { FOUNDING } else { 0 }, ..Entry::default() };
        vec![State { entries: vec![first], stores: vec![0], disks, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.commits < self.commits {
            steps.extend((0..state.stores.len()).map(|store| Step::TakeOver { store }));
        }
        (0..state.leaders.len()).for_each(|leader| self.steps_of(state, leader, steps));
        if state.replaced_stores < self.replaced_stores {
            let others = (0..state.entries.len() as u8)
                .filter(|&entry| entry != state.stores[0] || self.has_two_stores);
            steps.extend(others.map(|entry| Step::ReplaceStore { entry }));
        }
        match self.has_word {
            _ if !self.has_blackout || state.has_had_blackout => {}
            true => steps.push(Step::BlackOut { gone_back: Group::default() }),
            false => steps.extend(self.groups().map(|gone_back| Step::BlackOut { gone_back })),
        }
        for recorder in 0..self.recorders() {
            if state.old_disks < self.old_disks {
                steps.extend([false, true].map(|keeps_copy| Step::GoBack { recorder, keeps_copy }));
            }
            if state.blank_disks < self.blank_disks {
                steps.push(Step::Wipe { recorder });
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, stage_of) =
            (before.clone(), |leader: usize| before.entry(before.leaders[leader].tip).stage);
        match step {
            Step::TakeOver { store } => {
                state.commits += 1;
                state.leaders.drain(..state.leaders.len().saturating_sub(1));
                state.leaders.push(Leader { term: state.commits, store, ..Leader::default() });
                // Nonces are random, so a later term's may be the lower.
                state.leaders.last_mut()?.term ^= 2;
                state.commit(state.leaders.len() - 1, before.entry(before.stores[store]).stage);
            }
            Step::Commit { leader } => {
                state.commits += 1;
                self.notice_absence(&mut state.leaders[leader]);
                state.commit(leader, stage_of(leader));
                if stage_of(leader) == FOUNDING && self.has(Flaw::ConfirmsWithoutRecorders) {
                    state.saved = state.leaders[leader].tip;
                }
            }
            Step::ChangeRoster { leader } => {
                self.notice_absence(&mut state.leaders[leader]);
                state.commit(
                    leader,
                    match stage_of(leader) {
                        FOUNDING => 0,
                        _ if self.has(Flaw::ChangesPanelsAtOnce) => 2,
                        stage => stage + 1,
                    },
                );
            }
            Step::CallOff { leader } => {
                self.notice_absence(&mut state.leaders[leader]);
                state.commit(leader, CALLED_OFF);
            }
            Step::Canvass { leader, group } => self.canvass(&mut state, leader, group)?,
            Step::GetPromise { leader, recorder } => {
                self.call(&mut state, recorder, before.leaders[leader].vote?, None).then_some(())?;
                state.leaders[leader].promised_by.0 |= 1 << recorder;
                let Leader { tip, promised_by, .. } = state.leaders[leader];
                let best = self.best_copy(&state, (0..MAX_RECORDERS).filter(|&it| promised_by.has(it)))?;
                (state.includes(tip, best) || self.has(Flaw::LatePromisesGoUnexamined)).then_some(())?;
            }
            Step::Ship { leader, recorder } => self.ship(&mut state, leader, recorder)?,
            Step::ReplaceStore { entry } => {
                state.stores.truncate(self.has_two_stores.into());
                state.stores.push(entry);
                state.replaced_stores += 1;
            }
            Step::GoBack { recorder, keeps_copy } => {
                let copy = if keeps_copy { state.disks[recorder] } else { self.first_disk(recorder) }.copy;
                let promise = copy.map_or((0, 0), |(vote, _)| vote);
                state.disks[recorder] = Disk { promise, copy, has_restarted: true };
                state.old_disks += 1;
                state.leaders.iter_mut().for_each(|leader| self.notice_absence(leader));
            }
            Step::BlackOut { gone_back } => {
                for recorder in 0..self.recorders() {
                    let disk = if gone_back.has(recorder) {
                        self.first_disk(recorder)
                    } else {
                        state.disks[recorder]
                    };
                    state.disks[recorder] = Disk { has_restarted: true, ..disk };
                }
                let best = self.best_copy(&state, 0..self.recorders())?;
                state.includes(best, state.saved).then_some(())?;
                (state.leaders, state.has_had_blackout) = (Vec::new(), true);
            }
            Step::Wipe { recorder } => {
                state.disks[recorder] = Disk::default();
                state.blank_disks += 1;
                state.leaders.iter_mut().for_each(|leader| self.notice_absence(leader));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_SAVED, |_, state: &State| !state.has_validated_too_little),
            Property::always(SAVES_ONE_HISTORY, |_, state: &State| !state.has_forked),
            Property::always(RECOVERS_ALL, |model: &Self, state| {
                let mut recovered = model.groups().filter_map(|group| model.recovered(state, group));
                recovered.all(|entry| state.includes(entry, state.saved))
            }),
            Property::sometimes(SERVES_AGAIN, |model: &Self, state: &State| {
                let last_stage = if model.panels.1.is_some() { 2 } else { 0 };
                let has_lost_a_branch = (0..state.saved).any(|entry| !state.includes(state.saved, entry));
                (has_lost_a_branch || model.replaced_stores == 0)
                    && state.entry(state.saved).stage == last_stage
            }),
        ]
    }
}
