//! Every order in which snapshots, clones, rollbacks and deletions can meet writes, cleaning and takeovers.
//!
//! Who keeps an extent, and what a deletion frees, is decided by the production
//! [`VersionTree`](weir_decisions::records::VersionTree).
//!
//! A volume has two blocks, and a map of one page. Extents have no size: one ends when its owner chooses. An extent
//! is as good as its slots, since copies and stripes are the business of [`Takeover`](crate::Takeover). A deposed owner's
//! commits are refused by its epoch, so a takeover simply forgets what was under way.

mod head;
mod promise;
mod state;
mod stored;
mod tree;

pub use promise::{LEAKS_NOTHING, READS_TRUE};
use stateright::{Model, Property};

use self::head::Head;
use self::state::{Kind, State};
use self::stored::BLOCKS;
use self::tree::VersionId;

#[derive(Clone, Copy, Debug)]
pub struct Versions {
    pub budget: Budget,
    pub bug: Option<Bug>,
}

/// How often each thing may happen in a history. Deletions, reviews and the ends of extents have no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub writes: u8,
    pub snapshots: u8,
    /// This counts clones and rollbacks.
    pub branches: u8,
    pub cleanings: u8,
    pub checkpoints: u8,
    pub takeovers: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// The log goes on in an extent that the snapshot keeps.
    ExtentStraddlesTheCut,
    /// The cleaner's output is opened before the cut, and installed after it.
    CleaningStraddlesTheCut,
    /// A snapshot with several children hands its extents to one of them.
    OneOfSeveralChildrenInherits,
    SummaryLooksUnused,
    ReplayBeginsBelowTheCut,
    /// The head commits a checkpoint while the controller has yet to hear of its cut.
    CheckpointOvertakesTheCut,
    /// A review clears the mark, even if more was inherited while it ran.
    AnyReviewCounts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write { head: VersionId, block: u8 },
    Seal(VersionId),
    Copy { head: VersionId, victim: u8 },
    Install(VersionId),
    StoreCheckpoint(VersionId),
    CommitCheckpoint(VersionId),
    FixCut(VersionId),
    CommitCut(VersionId),
    SnapshotAsItIs(VersionId),
    TakeOver(VersionId),
    Detach(VersionId),
    Clone(VersionId),
    RollBack { head: VersionId, to: VersionId },
    Delete(VersionId),
    BeginReview(VersionId),
    EndReview,
}

impl Versions {
    fn head_steps(&self, state: &State, id: VersionId, head: &Head, steps: &mut Vec<Step>) {
        let mut offer = |step, is_possible: bool| steps.extend(is_possible.then_some(step));
        let (left, has) = (state.left, |bug| self.bug == Some(bug));
        (0..BLOCKS as u8).for_each(|block| offer(Step::Write { head: id, block }, left.writes > 0));
        offer(Step::Seal(id), head.open.is_some());
        for victim in (0..head.next_number).filter(|&number| Some(number) != head.open) {
            let may_clean = left.cleanings > 0 && head.cleaning.is_none();
            offer(Step::Copy { head: id, victim }, may_clean && head.loaded.uses(victim));
        }
        offer(Step::Install(id), head.cleaning.is_some());
        let may_store =
            head.checkpoint.is_none() && (head.cut.is_none() || has(Bug::CheckpointOvertakesTheCut));
        offer(Step::StoreCheckpoint(id), left.checkpoints > 0 && may_store);
        offer(Step::CommitCheckpoint(id), head.checkpoint.is_some());
        let is_between_checkpoints = head.checkpoint.is_none() && head.cut.is_none();
        let is_between_cleanings = head.cleaning.is_none() || has(Bug::CleaningStraddlesTheCut);
        offer(Step::FixCut(id), left.snapshots > 0 && is_between_checkpoints && is_between_cleanings);
        offer(Step::CommitCut(id), head.cut.is_some() && head.checkpoint.is_none());
        let is_tidy = || head.is_idle() && state.view(id).load(head.root.summary) == Some(head.loaded);
        offer(Step::SnapshotAsItIs(id), left.snapshots > 0 && is_tidy());
        offer(Step::TakeOver(id), left.takeovers > 0);
        offer(Step::Detach(id), state.tree.has_parent(id) && state.is_flat(id));
        let snapshots =
            state.versions.iter().filter(|(_, version)| matches!(version.kind, Kind::Snapshot { .. }));
        for (&to, _) in snapshots {
            offer(Step::RollBack { head: id, to }, left.branches > 0 && !state.tree.is_hidden(to));
        }
    }
}

impl Model for Versions {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.budget)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(state.review.as_ref().map(|_| Step::EndReview));
        for (&id, version) in &state.versions {
            let is_visible = !state.tree.is_hidden(id);
            steps.extend(is_visible.then_some(Step::Delete(id)));
            if let Kind::Head(head) = &version.kind {
                self.head_steps(state, id, head, steps);
            } else {
                steps.extend((is_visible && state.left.branches > 0).then_some(Step::Clone(id)));
                steps
                    .extend((version.owes_review && state.review.is_none()).then_some(Step::BeginReview(id)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Write { head, block } => next.write(head, block, state.left.writes)?,
            Step::Seal(head) => next.head_mut(head).open = None,
            Step::Copy { head, victim } => next.copy(head, victim)?,
            Step::Install(head) => next.install(head)?,
            Step::StoreCheckpoint(head) => next.store_checkpoint(head)?,
            Step::CommitCheckpoint(head) => next.commit_checkpoint(head, self.bug)?,
            Step::FixCut(head) => next.fix_cut(head, self.bug)?,
            Step::CommitCut(head) => next.commit_cut(head)?,
            Step::SnapshotAsItIs(head) => next.snapshot_as_it_is(head, self.bug),
            Step::TakeOver(head) => next.take_over(head)?,
            Step::Detach(head) => next.reshape(|tree| tree.detach(head)),
            Step::Clone(snapshot) => next.branch(snapshot)?,
            Step::RollBack { head, to } => {
                next.branch(to)?;
                next.reshape(|tree| tree.delete(head));
            }
            Step::Delete(version) if self.bug == Some(Bug::OneOfSeveralChildrenInherits) => {
                next.reshape(|tree| tree.delete_in_favour_of_the_first_child(version));
            }
            Step::Delete(version) => next.reshape(|tree| tree.delete(version)),
            Step::BeginReview(snapshot) => next.begin_review(snapshot, self.bug)?,
            Step::EndReview => next.end_review(self.bug)?,
        }
        next.left.spend(step);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promise::all()
    }
}

impl Budget {
    fn spend(&mut self, step: Step) {
        match step {
            Step::Write { .. } => self.writes -= 1,
            Step::FixCut(_) | Step::SnapshotAsItIs(_) => self.snapshots -= 1,
            Step::Clone(_) | Step::RollBack { .. } => self.branches -= 1,
            Step::Copy { .. } => self.cleanings -= 1,
            Step::StoreCheckpoint(_) => self.checkpoints -= 1,
            Step::TakeOver(_) => self.takeovers -= 1,
            _ => {}
        }
    }
}
