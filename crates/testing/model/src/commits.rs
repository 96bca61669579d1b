//! A model of one node's commits, through power cuts and damage in one place.
//!
//! A power cut can leave any part of an unfinished write as garbage, and so can rot. A start must tell the two apart,
//! or else make the difference harmless. A receipt does the first, and a twin the second.
//!
//! Each frame appends one slot to one piece, and its header shows that all earlier slots were durable. That stands for
//! the sequences, summaries and lengths by which the real journal misses a frame that is not its last.

use stateright::{Model, Property};

pub const NO_SILENT_LOSS: &str = "a copy that is intact has every acknowledged slot";
pub const NEEDS_NO_OPERATOR: &str = "power cuts alone leave the copy intact";
const MENDS_DAMAGE: &str = "a twin brings back an acknowledged slot";

const SLOTS: u8 = 4;
const POWER_CUTS: u8 = 2;
/// The journal has room for this many frames, and is used in a circle.
const PLACES: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct Commits {
    pub shortcut: Option<Shortcut>,
}

/// Cheaper designs, each of which breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortcut {
    AnswerBeforeTheReceipt,
    AnswerBeforeTheTwin,
    /// The twin counts as a receipt and mends nothing. That is a receipt which is sent beside its frame.
    NeverRestore,
    RestoreDespiteLaterFrames,
    OnePlaceForTwins,
    /// Version 9 does this.
    OnePlaceForReceipts,
    StartAtTheFirstPlace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Frame {
    sequence: u8,
    place: usize,
    index: u8,
    has_slot: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Write {
    Frame(Frame),
    Twin(usize, Frame),
    Receipt(usize, Frame),
}

/// What a power cut leaves of a write. One that lands whole is a step of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tear {
    Old,
    Garbage,
    HeaderOnly,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Flash {
    journal: [Option<Frame>; PLACES],
    twins: [Option<Frame>; 2],
    receipts: [u8; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Memory {
    sequence: u8,
    place: usize,
    length: u8,
    twin_place: usize,
    receipt_place: usize,
    /// The commit that is under way, and whether it has a twin.
    commit: Option<(Frame, bool)>,
    due_receipt: Option<Frame>,
    receipt: Option<Frame>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    flash: Flash,
    writes: Vec<Write>,
    /// This is None while the node has not started.
    node: Option<Memory>,
    destaged: u8,
    acknowledged: u8,
    power_cuts: u8,
    is_damaged: bool,
    is_doubted: bool,
    has_mended: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin {
        has_twin: bool,
    },
    Land(usize),
    EndCommit,
    BeginReceipt,
    EndReceipt,
    Destage,
    /// The journal is spoiled from one part to another. Each place has two, which are its header and its slot.
    SpoilJournal(usize, usize),
    /// The same at the far end of the device, whose parts are the two twins and the two receipts.
    SpoilEnd(usize, usize),
    CutPower([Tear; 2]),
    Start,
}

impl Flash {
    fn frames(&self) -> impl Iterator<Item = Frame> {
        self.journal.into_iter().flatten()
    }

    fn land(&mut self, write: Write, tear: Option<Tear>) {
        let left = |frame| match tear {
            None => Some(frame),
            Some(Tear::HeaderOnly) => Some(Frame { has_slot: false, ..frame }),
            Some(_) => None,
        };
        match write {
            _ if tear == Some(Tear::Old) => {}
            Write::Frame(frame) => self.journal[frame.place] = left(frame),
            Write::Twin(place, frame) => self.twins[place] = left(frame).filter(|twin| twin.has_slot),
            Write::Receipt(place, frame) => self.receipts[place] = left(frame).map_or(0, |it| it.sequence),
        }
    }
}

impl Commits {
    fn takes(&self, shortcut: Shortcut) -> bool {
        self.shortcut == Some(shortcut)
    }

    /// If a frame must be restored, this only begins that write, and the node starts at a later step.
    fn start(&self, state: &mut State) {
        let flash = &state.flash;
        let last = flash.frames().max_by_key(|frame| frame.sequence);
        let last_sequence = last.map_or(0, |frame| frame.sequence);
        if let Some(twin) = flash.twins.into_iter().flatten().max_by_key(|twin| twin.sequence)
            && (twin.sequence >= last_sequence || self.takes(Shortcut::RestoreDespiteLaterFrames))
            && flash.journal[twin.place] != Some(twin)
            && !self.takes(Shortcut::NeverRestore)
        {
            state.has_mended |= (state.destaged..state.acknowledged).contains(&twin.index);
            return state.writes.push(Write::Frame(twin));
        }
        let twins = flash.twins.map(|twin| twin.map_or(0, |twin| twin.sequence));
        let receipt = twins.into_iter().chain(flash.receipts).fold(0, u8::max);
        let has = |&index: &u8| flash.frames().any(|frame| frame.index == index && frame.has_slot);
        let length = state.destaged + (state.destaged..SLOTS).take_while(has).count() as u8;
        let confirms_more = |frame: Frame| frame.index + u8::from(frame.sequence == receipt) > length;
        state.is_doubted |= receipt > last_sequence || flash.frames().any(confirms_more);
        let older = |[first, second]: [u8; 2], only_one| {
            usize::from(
                second < first && !self.takes(only_one) && !self.takes(Shortcut::StartAtTheFirstPlace),
            )
        };
        state.node = Some(Memory {
            sequence: last_sequence.max(receipt) + 1,
            place: last.map_or(0, |frame| (frame.place + 1) % PLACES),
            length,
            twin_place: older(twins, Shortcut::OnePlaceForTwins),
            receipt_place: older(flash.receipts, Shortcut::OnePlaceForReceipts),
            ..Memory::default()
        });
    }

    /// Returns None if the node cannot take the step now.
    fn run(&self, state: &mut State, step: Step) -> Option<()> {
        let node = state.node.as_mut()?;
        let has_write =
            |is_receipt| state.writes.iter().any(|it| matches!(it, Write::Receipt(..)) == is_receipt);
        match step {
            Step::Begin { has_twin } => {
                let is_free = |old: Frame| old.index < state.destaged || old.index >= node.length;
                let awaits_receipt = node.due_receipt.or(node.receipt).is_some();
                (node.commit.is_none() && node.length < SLOTS && !(has_twin && awaits_receipt))
                    .then_some(())?;
                state.flash.journal[node.place].is_none_or(is_free).then_some(())?;
                node.sequence += 1;
                let frame =
                    Frame { sequence: node.sequence, place: node.place, index: node.length, has_slot: true };
                node.commit = Some((frame, has_twin));
                state.writes.push(Write::Frame(frame));
                state.writes.extend(has_twin.then_some(Write::Twin(node.twin_place, frame)));
            }
            Step::EndCommit => {
                let (frame, has_twin) = node.commit?;
                let early =
                    if has_twin { Shortcut::AnswerBeforeTheTwin } else { Shortcut::AnswerBeforeTheReceipt };
                if self.takes(early) && !state.writes.contains(&Write::Frame(frame)) {
                    state.acknowledged = frame.index + 1;
                }
                if has_write(false) {
                    return Some(());
                }
                (node.commit, node.place, node.length) = (None, (node.place + 1) % PLACES, frame.index + 1);
                if has_twin {
                    node.twin_place ^= usize::from(!self.takes(Shortcut::OnePlaceForTwins));
                    state.acknowledged = node.length;
                } else {
                    node.due_receipt = Some(frame);
                }
            }
            Step::BeginReceipt => {
                let frame = node.due_receipt.take().filter(|_| node.receipt.is_none())?;
                node.receipt = Some(frame);
                state.writes.push(Write::Receipt(node.receipt_place, frame));
            }
            Step::EndReceipt => {
                let frame = node.receipt.take().filter(|_| !has_write(true))?;
                node.receipt_place ^= usize::from(!self.takes(Shortcut::OnePlaceForReceipts));
                state.acknowledged = state.acknowledged.max(frame.index + 1);
            }
            Step::Destage => state.destaged = (state.destaged < node.length).then_some(state.destaged + 1)?,
            _ => unreachable!("{step:?} is not a step of a running node"),
        }
        Some(())
    }
}

impl Model for Commits {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.is_doubted {
            return;
        }
        steps.extend((0..state.writes.len()).map(Step::Land));
        if state.node.is_some() {
            steps.extend([false, true].map(|has_twin| Step::Begin { has_twin }));
            steps.extend([Step::EndCommit, Step::BeginReceipt, Step::EndReceipt, Step::Destage]);
        } else if state.writes.is_empty() {
            steps.push(Step::Start);
        }
        if state.power_cuts < POWER_CUTS {
            let tears = [Tear::Old, Tear::Garbage, Tear::HeaderOnly];
            steps.extend(tears.into_iter().flat_map(|one| tears.map(|other| Step::CutPower([one, other]))));
        }
        if !state.is_damaged {
            let ranges =
                |parts| (0..parts).flat_map(move |first| (first..parts).map(move |last| (first, last)));
            steps.extend(ranges(2 * PLACES).map(|(first, last)| Step::SpoilJournal(first, last)));
            steps.extend(ranges(4).map(|(first, last)| Step::SpoilEnd(first, last)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Land(nth) => state.flash.land(state.writes.remove(nth), None),
            Step::SpoilJournal(first, last) => {
                state.is_damaged = true;
                for part in first..=last {
                    let frame = &mut state.flash.journal[part / 2];
                    *frame = frame.filter(|_| part % 2 == 1).map(|frame| Frame { has_slot: false, ..frame });
                }
            }
            Step::SpoilEnd(first, last) => {
                state.is_damaged = true;
                for part in first..=last {
                    match part.checked_sub(2) {
                        None => state.flash.twins[part] = None,
                        Some(place) => state.flash.receipts[place] = 0,
                    }
                }
            }
            Step::CutPower(tears) => {
                assert!(state.writes.len() <= tears.len(), "every write has a fate");
                state
                    .writes
                    .drain(..)
                    .zip(tears)
                    .for_each(|(write, tear)| state.flash.land(write, Some(tear)));
                (state.node, state.power_cuts) = (None, state.power_cuts + 1);
            }
            Step::Start => self.start(&mut state),
            _ => self.run(&mut state, step)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_SILENT_LOSS, |_, state| {
                state.is_doubted || state.node.as_ref().is_none_or(|node| node.length >= state.acknowledged)
            }),
            Property::<Self>::always(NEEDS_NO_OPERATOR, |_, state| state.is_damaged || !state.is_doubted),
            Property::<Self>::sometimes(MENDS_DAMAGE, |_, state| {
                state.has_mended && state.node.is_some() && !state.is_doubted
            }),
        ]
    }
}
