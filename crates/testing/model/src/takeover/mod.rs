//! The states of the extent, and the steps between them.

pub mod promise;

use stateright::{Model, Property};
use weir_core::log_end::{Answer, Decision, Trust, decide};

use crate::copy::{Copy, Response};

/// Two successors are enough for one to interrupt the other.
pub(crate) const LAST_EPOCH: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Takeover {
    pub copies: usize,
    /// How many slots the owner has sent.
    pub slots: u8,
    pub bug: Option<Bug>,
}

/// A departure from the design, to show that the model notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    SealAtShortestCopy,
    AppendAfterRestart,
    /// Only the copies that answered are brought to the end before it is sealed.
    LeaveSilentCopiesShort,
    /// One more copy may fail than the policy tolerates.
    EveryCopyMayFail,
    /// The same, but each node knows of its loss. This breaks nothing, since the successor then waits.
    EveryCopyMayFailNoticeably,
    /// The same again, and the successor ends the log at the longest copy even if none is intact.
    EndWithoutAnIntactCopy,
    /// The same again, and the successor cuts the log at any slot that no copy supplies.
    CutAnywhere,
    /// A silent copy is passed over before its node is lost, so that its silence is not one of the tolerated faults.
    PassOverASlowNode,
    /// A copy that knows that it has lost slots is taken to be intact.
    TrustEmptiedCopies,
    /// One intact copy is enough to pass over the silent ones.
    TrustOneCopy,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub(crate) copies: Vec<Copy>,
    pub(crate) acknowledged: u8,
    /// The original owner has epoch zero. The controller accepts a seal only from the latest epoch.
    pub(crate) epoch: u8,
    /// Where the current successor has decided that the extent ends.
    end: Option<u8>,
    /// Where the deposed successor had decided that it ends. Its catch-up writes may still be on their way.
    deposed_end: Option<u8>,
    pub(crate) seal: Option<Seal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Seal {
    pub slots: u8,
    pub acknowledged_then: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Acknowledge,
    OwnerSeals,
    TakeOver,
    FindEnd,
    /// The node of a silent copy has been lost, though it may yet answer.
    PresumeEnd,
    /// The slots beyond the shortest authoritative copy are signed, and so are kept.
    FindSignedEnd,
    /// No copy supplies a slot before the end.
    Cut,
    SuccessorSeals,
    AtCopy(usize, Event),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Append,
    Fence,
    /// The answer is lost, or goes to a successor that has been deposed.
    FenceUnanswered,
    CatchUp,
    DeposedCatchUp,
    Restart,
    /// The copy shrinks through damage or, with a restart, a wiped disk. The node knows of it.
    ShrinkTo(u8),
    /// The copy is rolled back, and the node does not know it.
    RollBackTo(u8),
    MarkLost,
}

impl Model for Takeover {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let copies = vec![Copy::NEW; self.copies];
        vec![State { copies, acknowledged: 0, epoch: 0, end: None, deposed_end: None, seal: None }]
    }

    /// Offers every step. [`Self::next_state`] says which are possible.
    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Event::*;
        steps.extend([
            Step::Acknowledge,
            Step::OwnerSeals,
            Step::TakeOver,
            Step::FindEnd,
            Step::PresumeEnd,
            Step::FindSignedEnd,
            Step::Cut,
            Step::SuccessorSeals,
        ]);
        for (index, copy) in state.copies.iter().enumerate() {
            let events = [Append, Fence, FenceUnanswered, CatchUp, DeposedCatchUp, Restart, MarkLost];
            let losses = (0..copy.slots).flat_map(|slots| [ShrinkTo(slots), RollBackTo(slots)]);
            steps.extend(events.into_iter().chain(losses).map(|event| Step::AtCopy(index, event)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let is_open = state.seal.is_none();
        match step {
            Step::Acknowledge if state.copies.iter().all(|copy| copy.confirmed > state.acknowledged) => {
                // An owner that has sealed the extent itself has given up on what was in flight.
                next.acknowledged += u8::from(is_open || state.epoch > 0);
            }
            Step::OwnerSeals if is_open && state.epoch == 0 => next.seal_at(state.acknowledged),
            Step::TakeOver if is_open && state.epoch < LAST_EPOCH => {
                next.epoch += 1;
                next.deposed_end = next.end.take();
                next.forget_answers();
            }
            Step::FindEnd | Step::FindSignedEnd | Step::PresumeEnd
                if state.is_taken_over() && state.end.is_none() =>
            {
                next.end = Some(self.find_end(state, step)?)
            }
            Step::Cut => next.end = Some(self.cut(state)?),
            Step::SuccessorSeals if is_open && self.has_caught_up_enough(state) => next.seal_at(state.end?),
            Step::AtCopy(index, event) => {
                next.copies[index] = self.next_copy(state, state.copies[index], event)?
            }
            _ => return None,
        }
        if next.seal.is_some() {
            // Nobody asks any more, so these would only multiply the states.
            next.copies.iter_mut().for_each(|copy| (copy.trust, copy.rolled_back) = (Trust::Intact, false));
        }
        next.copies.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promise::all()
    }
}

impl Takeover {
    fn next_copy(&self, state: &State, copy: Copy, event: Event) -> Option<Copy> {
        let closed = Copy { takes_appends: false, ..copy };
        let may_fail =
            copy.failed || state.copies.iter().filter(|copy| copy.failed).count() < self.tolerance();
        Some(match event {
            Event::Append if copy.can_append() && copy.slots < self.slots => {
                Copy { slots: copy.slots + 1, confirmed: copy.slots + 1, ..copy }
            }
            Event::Fence if state.is_taken_over() && copy.heard == Response::Nothing => {
                Copy { heard: Response::Fenced { slots: copy.slots, trust: copy.trust }, ..closed }
            }
            Event::FenceUnanswered if state.epoch > 0 => closed,
            Event::CatchUp if matches!(copy.heard, Response::Fenced { .. }) => {
                Copy { heard: Response::CaughtUp, ..state.caught_up(copy, state.end?)? }
            }
            Event::DeposedCatchUp if !copy.takes_appends => state.caught_up(copy, state.deposed_end?)?,
            // Fences are kept in memory, so a restart forgets them.
            Event::Restart => Copy {
                trust: copy.trust.min(Trust::Intact),
                takes_appends: self.has(Bug::AppendAfterRestart),
                ..copy
            },
            Event::ShrinkTo(slots) if may_fail && !copy.rolled_back => {
                let trust = if self.has(Bug::TrustEmptiedCopies) { Trust::Intact } else { Trust::Harmed };
                Copy { slots, trust, failed: true, ..copy }
            }
            Event::RollBackTo(_) if self.notices_every_loss() => return None,
            Event::RollBackTo(slots) if may_fail && copy.trust >= Trust::Intact && state.seal.is_none() => {
                Copy { slots, trust: Trust::Intact, rolled_back: true, failed: true, ..copy }
            }
            Event::MarkLost if may_fail => Copy { written_off: true, failed: true, ..copy },
            _ => return None,
        })
    }

    fn find_end(&self, state: &State, step: Step) -> Option<u8> {
        let mut answers = state.answers();
        if self.has(Bug::TrustOneCopy) {
            answers.extend_from_within(..);
        }
        // With two rollbacks that nobody has noticed, a node that is lost would be a third fault.
        let may_lose_a_node = state.copies.iter().filter(|copy| copy.rolled_back).count() < 2
            || self.has(Bug::PassOverASlowNode);
        let end = match (step, decide(&answers)) {
            (Step::FindEnd, Decision::End(_)) if self.has(Bug::SealAtShortestCopy) => {
                answers.iter().filter_map(Answer::fenced).map(|copy| copy.slots).min()?
            }
            (Step::FindEnd, Decision::End(end)) => end.slots,
            (Step::FindEnd, Decision::NeedsOperator(end)) if self.has(Bug::EndWithoutAnIntactCopy) => {
                end.slots
            }
            (Step::FindSignedEnd, Decision::End(end)) => end.longest_slots,
            (Step::PresumeEnd, Decision::Wait(end)) if may_lose_a_node => end?.slots,
            _ => return None,
        };
        Some(u8::try_from(end).expect("the end is the length of some copy"))
    }

    /// Returns the first slot that no copy supplies, if the log may be cut there.
    fn cut(&self, state: &State) -> Option<u8> {
        let at = (0..state.end?).find(|&slot| !state.some_copy_has(slot + 1))?;
        let (Decision::End(end) | Decision::Wait(Some(end))) = state.decision() else { return None };
        let may_cut = u32::from(at) >= end.may_cut_from? || self.has(Bug::CutAnywhere);
        // A silent copy is passed over only once its node is lost, which is one of the tolerated faults.
        let faults = state.copies.iter().filter(|copy| copy.failed || copy.answer() == Answer::Silent);
        let has_heard_enough = !state.answers().contains(&Answer::Silent) || faults.count() < self.copies;
        (may_cut && has_heard_enough).then_some(at)
    }

    fn has_caught_up_enough(&self, state: &State) -> bool {
        let need_not_catch_up = |copy: &Copy| {
            copy.written_off || (copy.heard == Response::Nothing && self.has(Bug::LeaveSilentCopiesShort))
        };
        state.copies.iter().all(|copy| copy.heard == Response::CaughtUp || need_not_catch_up(copy))
    }

    fn tolerance(&self) -> usize {
        if self.has(Bug::EveryCopyMayFail) || self.notices_every_loss() {
            self.copies
        } else {
            self.copies - 1
        }
    }

    fn notices_every_loss(&self) -> bool {
        self.has(Bug::EveryCopyMayFailNoticeably)
            || self.has(Bug::EndWithoutAnIntactCopy)
            || self.has(Bug::CutAnywhere)
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }
}

impl State {
    pub(crate) fn some_copy_has(&self, slots: u8) -> bool {
        self.copies.iter().any(|copy| copy.slots >= slots && !copy.written_off)
    }

    /// Whether the successor has found the end without an authoritative copy, and without an answer from every copy.
    pub(crate) fn has_presumed_end(&self) -> bool {
        self.end.is_some()
            && matches!(self.decision(), Decision::Wait(_))
            && self.copies.iter().all(|copy| copy.heard != Response::CaughtUp)
    }

    pub(crate) fn needs_an_operator(&self) -> bool {
        self.is_taken_over() && self.end.is_none() && matches!(self.decision(), Decision::NeedsOperator(_))
    }

    fn answers(&self) -> Vec<Answer> {
        self.copies.iter().map(Copy::answer).collect()
    }

    fn decision(&self) -> Decision {
        decide(&self.answers())
    }

    fn is_taken_over(&self) -> bool {
        self.epoch > 0 && self.seal.is_none()
    }

    fn caught_up(&self, copy: Copy, end: u8) -> Option<Copy> {
        self.some_copy_has(end).then_some(Copy { slots: copy.slots.max(end), ..copy })
    }

    fn seal_at(&mut self, slots: u8) {
        self.seal = Some(Seal { slots, acknowledged_then: self.acknowledged });
        self.end = None;
        self.forget_answers();
    }

    fn forget_answers(&mut self) {
        self.copies.iter_mut().for_each(|copy| copy.heard = Response::Nothing);
    }
}
