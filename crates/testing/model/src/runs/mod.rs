//! Every order in which flushes, merges and lookups of sorted runs can meet writes, snapshots, clones, deletions and takeovers.
//!
//! The rules are those that ship: `weir_format::runs`, and the controller's `VersionTree`. The planner is left out, so an owner
//! tries every rectangle, and only the controller's objections stop it.
//!
//! A volume has two blocks and a map of one leaf. Extents have no size, and are as good as their entries. An output is
//! invisible until its commit, which is one batch. So a crash of a gateway at any step is a takeover, which forgets all that
//! was under way, and one of a controller changes nothing. Counts of live bytes and lost pages are left out.

mod head;
mod merge;
mod promise;
mod state;
mod stored;

use std::ops::Range;

pub use promise::{CHECKPOINT_IS_WHOLE, READS_TRUE, STALE_READS_TRUE};
use stateright::{Model, Property};
use weir_format::runs::Objection;

use self::state::{State, Version};
use self::stored::BLOCKS;

/// Versions are numbered in the order in which they are made. The first volume is 0.
pub type VersionId = u32;

#[derive(Clone, Debug)]
pub struct Runs {
    /// The search begins after these steps.
    pub history: Vec<Step>,
    pub budget: Budget,
    pub bug: Option<Bug>,
}

/// How often each thing may happen after the history. The ends of extents, commits and detaching have no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// This counts trims too.
    pub writes: u8,
    pub checkpoints: u8,
    pub snapshots: u8,
    /// This counts clones and rollbacks.
    pub branches: u8,
    pub deletions: u8,
    /// This counts the outputs of flushes and merges.
    pub merges: u8,
    /// So many of those may be begun while another is under way.
    pub rival_merges: u8,
    /// So many of them may be made from a table that lacks an extent.
    pub stale_tables: u8,
    pub rewrites: u8,
    pub takeovers: u8,
    pub reads: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    /// The controller commits an output despite this.
    Ignores(Objection),
    /// A head commits an output without waiting for a checkpoint.
    NoCheckpoint,
    /// It waits for one, which may have begun before it asked its map what is live.
    EarlierCheckpoint,
    DeferredBlockLooksDead,
    SummaryLooksDead,
    PageLooksDead,
    /// A source is deleted when an output has taken only its first keys.
    SourceGoesEarly,
    /// A version sees its relatives' cold extents as its own.
    LookupIgnoresLineage,
    /// A clone's lineage keeps only the spans that have extents of the log.
    LineageForgetsColdExtents,
    /// A rectangle belongs to the creator of its first birth.
    AnchoredAtFirstBirth,
    AbsentMeansZeros,
    /// An index lists keys alone.
    IndexLacksBirths,
    /// A block of a squeezed extent is named after its place, and not its original slot.
    NamedByPlace,
    /// Flattening appends a block that the guest has written since it was read.
    RewriteOvertakesWrite,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Write {
        head: VersionId,
        block: u8,
    },
    Trim {
        head: VersionId,
        block: u8,
    },
    Seal(VersionId),
    /// This merges the deferred blocks into the leaf.
    ReadLeaf(VersionId),
    StoreCheckpoint(VersionId),
    /// This is a checkpoint whose replay begins in the next extent, so that all of the log can be flushed.
    Rest(VersionId),
    FixCut(VersionId),
    /// This commits the checkpoint or the cut that has been stored.
    Commit(VersionId),
    TakeOver(VersionId),
    /// Flattening reads a block, and later appends it to the log.
    ReadToRewrite {
        head: VersionId,
        block: u8,
    },
    Rewrite(VersionId),
    Detach(VersionId),
    Clone(VersionId),
    RollBack {
        head: VersionId,
        to: VersionId,
    },
    Delete(VersionId),
    /// The owner asks its map what is live, and writes an output. It may know nothing of the `nth` extent that it overlaps.
    Merge {
        version: VersionId,
        births: Range<u64>,
        keys: Keys,
        overlooks_nth: Option<usize>,
    },
    /// This commits the `nth` output that is under way, unless the controller objects.
    Replace {
        nth: usize,
    },
    /// A reader takes a name from the map. It may go on at any later time, with the table that it has now.
    BeginRead {
        version: VersionId,
        block: u8,
    },
    /// Version 10's cleaner moves an extent's blocks, which gives them new names. This is only for histories.
    Clean {
        head: VersionId,
        victim: u64,
    },
    /// Version 10 drops the dead slots of a snapshot's extents. This is only for histories.
    Squeeze(VersionId),
}

/// An output may fill up after the first block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keys {
    All,
    First,
    Rest,
}

impl Runs {
    fn steps_of(&self, state: &State, id: VersionId, version: &Version, steps: &mut Vec<Step>) {
        let (left, blocks) = (state.left, 0..BLOCKS as u8);
        if left.merges > 0 && (state.merges.is_empty() || left.rival_merges > 0) {
            let end = state.end_of_sealed(id);
            for births in (1..end).flat_map(|first| (first + 1..=end).map(move |end| first..end)) {
                let overlooked =
                    [None, Some(0), Some(1)].into_iter().take(if left.stale_tables > 0 { 3 } else { 1 });
                for (keys, overlooks_nth) in
                    overlooked.flat_map(|it| [Keys::All, Keys::First, Keys::Rest].map(|keys| (keys, it)))
                {
                    steps.push(Step::Merge { version: id, births: births.clone(), keys, overlooks_nth });
                }
            }
        }
        let mut offer = |step, is_possible: bool| steps.extend(is_possible.then_some(step));
        let has_work = state.merges.iter().any(|merge| merge.version == id);
        offer(Step::TakeOver(id), left.takeovers > 0 && (version.head.is_some() || has_work));
        if state.is_hidden(id) {
            return;
        }
        offer(Step::Delete(id), left.deletions > 0);
        blocks.clone().for_each(|block| offer(Step::BeginRead { version: id, block }, left.reads > 0));
        let Some(head) = &version.head else { return offer(Step::Clone(id), left.branches > 0) };
        for block in blocks {
            let is_stored = head.map.locate(block).is_some();
            offer(Step::Write { head: id, block }, left.writes > 0);
            offer(Step::Trim { head: id, block }, left.writes > 0 && is_stored);
            offer(
                Step::ReadToRewrite { head: id, block },
                left.rewrites > 0 && is_stored && head.rewriting.is_none(),
            );
        }
        offer(Step::Rewrite(id), head.rewriting.is_some());
        offer(Step::Seal(id), head.open.is_some());
        offer(Step::ReadLeaf(id), head.map.has_deferred());
        offer(Step::StoreCheckpoint(id), left.checkpoints > 0 && head.stored.is_none());
        offer(Step::Rest(id), left.checkpoints > 0 && head.stored.is_none());
        offer(Step::FixCut(id), left.snapshots > 0 && head.stored.is_none());
        offer(Step::Commit(id), head.stored.is_some());
        offer(Step::Detach(id), state.may_detach(id));
        for (&to, _) in state.versions.iter().filter(|(to, it)| it.head.is_none() && !state.is_hidden(**to)) {
            offer(Step::RollBack { head: id, to }, left.branches > 0);
        }
    }

    fn take(&self, state: &mut State, step: &Step) -> Option<()> {
        match *step {
            Step::Write { head, block } => state.write(head, block),
            Step::Trim { head, block } => state.trim(head, block),
            Step::Seal(head) => state.head_mut(head).open = None,
            Step::ReadLeaf(head) => state.head_mut(head).map.merge_deferred(),
            Step::StoreCheckpoint(head) => state.store_checkpoint(head)?,
            Step::Rest(head) => state.end_log(head, false),
            Step::FixCut(head) => state.end_log(head, true),
            Step::Commit(head) => state.commit(head),
            Step::TakeOver(version) => state.take_over(version)?,
            Step::ReadToRewrite { head, block } => state.read_to_rewrite(head, block)?,
            Step::Rewrite(head) => state.rewrite(head),
            Step::Detach(head) => state.reshape(head, |tree, head| tree.detach(head)),
            Step::Clone(snapshot) => state.branch(snapshot)?,
            Step::RollBack { head, to } => {
                state.branch(to)?;
                state.reshape(head, |tree, head| tree.delete(head));
            }
            Step::Delete(version) => state.reshape(version, |tree, version| tree.delete(version)),
            Step::Merge { version, ref births, keys, overlooks_nth } => {
                state.merge(version, births.clone(), keys, overlooks_nth)?
            }
            Step::Replace { nth } => state.replace(nth)?,
            Step::BeginRead { version, block } => state.begin_read(version, block)?,
            Step::Clean { head, victim } => state.clean(head, victim),
            Step::Squeeze(snapshot) => state.squeeze(snapshot)?,
        }
        Some(())
    }
}

impl Model for Runs {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::new(self.budget, self.bug);
        for step in &self.history {
            self.take(&mut state, step).unwrap_or_else(|| panic!("the history cannot take {step:?}"));
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..state.merges.len()).map(|nth| Step::Replace { nth }));
        state.versions.iter().for_each(|(&id, version)| self.steps_of(state, id, version, steps));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, &step)?;
        let left = &mut next.left;
        match step {
            Step::Write { .. } | Step::Trim { .. } => left.writes -= 1,
            Step::StoreCheckpoint(_) | Step::Rest(_) => left.checkpoints -= 1,
            Step::FixCut(_) => left.snapshots -= 1,
            Step::Clone(_) | Step::RollBack { .. } => left.branches -= 1,
            Step::Delete(_) => left.deletions -= 1,
            Step::Merge { overlooks_nth, .. } => {
                left.merges -= 1;
                left.rival_merges -= u8::from(!state.merges.is_empty());
                left.stale_tables -= u8::from(overlooks_nth.is_some());
            }
            Step::ReadToRewrite { .. } => left.rewrites -= 1,
            Step::TakeOver(_) => left.takeovers -= 1,
            Step::BeginRead { .. } => left.reads -= 1,
            _ => {}
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promise::all()
    }
}
