//! Every interleaving of one block of a hydrating volume with its guest, its movers, its owners and its controller.
//!
//! It follows `engine/volume/hydration` and `decisions/state/shipping/hydration`. The source's block is not zeros. A supply may arrive
//! at any time and any number of times, also after the end. A write of a part of the block leaves a fragment, which lies over the rest.

use stateright::{Model, Property};

pub const READS_ARE_RIGHT: &str = "a read gives the last write, or else the source's block";
const ENDS: &str = "the volume is whole, and a trim has made a hole";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    SuppliesWithoutTheLock,
    TrimsMakeHolesOnceSupplied,
    SuppliesAfterTheEnd,
    KeepsTheCursorAfterALoss,
    ShowsAnUnsavedEnd,
    SuppliesWithoutTheFragment,
    FillsOutAHoleWithZeros,
}

#[derive(Clone, Copy)]
pub struct Hydration {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Bytes {
    Source,
    Written,
    Zeros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// `None` is a hole.
    mapped: Option<Bytes>,
    expected: Bytes,
    /// The written part is either in a fragment, or in the mapped block.
    has_fragment: bool,
    is_part_mapped: bool,
    is_part_expected: bool,
    /// These three are the owner's memory. A supply has found a hole, and has yet to be logged.
    is_logging: bool,
    is_supplied: bool,
    owner_hydrates: bool,
    cursor_has_passed: bool,
    has_ended: bool,
    is_end_saved: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Write,
    WritePart,
    FillOut,
    Trim,
    Supply,
    Log,
    Report,
    End,
    Save,
    /// The store loses what the recorders have not saved.
    LoseEnd,
    HearOfEnd,
    TakeOver,
    /// An operator accepts that the log is gone.
    LoseLog,
}

impl Hydration {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn take(&self, it: &mut State, action: Action) -> Option<()> {
        let is_unlocked = !it.is_logging || self.has(Flaw::SuppliesWithoutTheLock);
        let is_shown = !it.has_ended || it.is_end_saved || self.has(Flaw::ShowsAnUnsavedEnd);
        match action {
            Action::Write if is_unlocked => {
                (it.mapped, it.expected) = (Some(Bytes::Written), Bytes::Written);
                (it.has_fragment, it.is_part_mapped, it.is_part_expected) = Default::default();
            }
            Action::WritePart if is_unlocked => (it.has_fragment, it.is_part_expected) = (true, true),
            Action::FillOut if is_unlocked && it.has_fragment => {
                let is_zeros = !it.owner_hydrates || it.is_supplied || self.has(Flaw::FillsOutAHoleWithZeros);
                it.mapped = Some(it.mapped.or(is_zeros.then_some(Bytes::Zeros))?);
                (it.has_fragment, it.is_part_mapped) = (false, true);
            }
            Action::Trim if is_unlocked => {
                let makes_hole =
                    !it.owner_hydrates || it.is_supplied && self.has(Flaw::TrimsMakeHolesOnceSupplied);
                (it.mapped, it.expected) = (Some(Bytes::Zeros).filter(|_| !makes_hole), Bytes::Zeros);
                (it.has_fragment, it.is_part_mapped, it.is_part_expected) = Default::default();
            }
            Action::Supply
                if !it.is_logging && (it.owner_hydrates || self.has(Flaw::SuppliesAfterTheEnd)) =>
            {
                it.is_logging = it.mapped.is_none() && !it.is_supplied;
                it.is_supplied |= !it.is_logging;
            }
            Action::Log if it.is_logging => {
                (it.mapped, it.is_logging, it.is_supplied) = (Some(Bytes::Source), false, true);
                it.is_part_mapped =
                    std::mem::take(&mut it.has_fragment) && !self.has(Flaw::SuppliesWithoutTheFragment);
            }
            Action::Report if it.is_supplied => it.cursor_has_passed = true,
            Action::End if it.cursor_has_passed => it.has_ended = true,
            Action::Save => it.is_end_saved = it.has_ended,
            Action::LoseEnd => it.has_ended = it.is_end_saved,
            Action::HearOfEnd if it.has_ended && is_shown => it.owner_hydrates = false,
            Action::TakeOver if is_shown => {
                (it.is_logging, it.is_supplied, it.owner_hydrates) = (false, false, !it.has_ended)
            }
            Action::LoseLog if !it.has_ended => {
                let cursor_has_passed = it.cursor_has_passed && self.has(Flaw::KeepsTheCursorAfterALoss);
                *it = State { cursor_has_passed, ..self.init_states()[0] };
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Hydration {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            mapped: None,
            expected: Bytes::Source,
            has_fragment: false,
            is_part_mapped: false,
            is_part_expected: false,
            is_logging: false,
            is_supplied: false,
            owner_hydrates: true,
            cursor_has_passed: false,
            has_ended: false,
            is_end_saved: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Write, WritePart, FillOut, Trim]);
        actions.extend([Supply, Log, Report, End, Save, LoseEnd, HearOfEnd, TakeOver, LoseLog]);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        self.take(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(READS_ARE_RIGHT, |_, it: &State| {
                let hole = if it.owner_hydrates && !it.is_supplied { Bytes::Source } else { Bytes::Zeros };
                it.mapped.unwrap_or(hole) == it.expected
                    && (it.has_fragment || it.is_part_mapped) == it.is_part_expected
            }),
            Property::sometimes(ENDS, |_, it: &State| it.is_end_saved && it.mapped.is_none()),
        ]
    }
}
