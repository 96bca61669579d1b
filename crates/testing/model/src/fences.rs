//! Every interleaving of a command that ends a client's right, and of that client's last write.
//!
//! It follows `ownership/fences.rs` of the controller.
//!
//! - The client's gateway owns the volume, and may move the write from one extent to a second.
//! - The network may hold an append for any time, and a node may be silent towards anybody at any moment.
//! - A lease runs out only once its gateway has stopped sending, which is the matter of [`leases`](crate::leases).
//! - A write that reaches any copy of an open extent has landed, since a takeover keeps the longest.
//! - No node is lost or forgotten.

use stateright::{Model, Property};

pub const NOTHING_LANDS_LATER: &str = "no write lands once the command is confirmed";

const EXTENTS: usize = 2;
const COPIES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    /// A forced attach, the end of a migration and a change of tenant work alike.
    Detach,
    /// It leaves a living owner its epoch.
    Eviction,
    /// It counts as confirmed as soon as the volume is no longer listed.
    Deletion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    OneFencedCopyWillDo,
    DoesNotWaitForTheOwner,
    AFailoverForgetsTheFence,
    AFailoverForgetsWhatWasInherited,
    AClosedOwnerAnswersBeforeItsRelease,
    DeletesBeforeTheFence,
}

pub struct Fencing {
    pub command: Command,
    pub flaw: Option<Flaw>,
}

/// Whom the controller takes for the owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Owner {
    #[default]
    First,
    Nobody,
    Next,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Copy {
    is_append_on_its_way: bool,
    has_write: bool,
    is_fenced: bool,
    /// Only the leader's memory has this.
    is_known_fenced: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Extent {
    copies: [Copy; COPIES],
    is_sealed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    extents: [Extent; EXTENTS],
    opened: usize,
    is_client_gone: bool,
    has_first_closed: bool,
    owner: Owner,
    inherited_below: usize,
    must_release: Option<Owner>,
    has_demanded: bool,
    has_failed_over: bool,
    is_confirmed: bool,
    has_landed_later: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The first owner opens an extent, and sends the write to its copies.
    Send,
    Deliver(usize, usize),
    Close,
    /// The release arrives, or the lease runs out.
    LoseOwner,
    Adopt,
    OwnerFences(usize, usize),
    Seal(usize),
    Demand,
    LeaderFences(usize, usize),
    CompleteFence,
    Confirm,
    FailOver,
}

impl State {
    /// Whether the first owner lists a write as under way.
    fn has_lingering_write(&self) -> bool {
        let Some((last, earlier)) = self.extents[..self.opened].split_last() else { return false };
        let is_done = last.copies.iter().all(|it| it.has_write) && earlier.iter().all(|it| it.is_sealed);
        !is_done && !self.has_first_closed
    }

    fn has_owner_to_stop(&self) -> bool {
        self.owner != Owner::Nobody && self.must_release == Some(self.owner)
    }

    fn of_former_owners(&self) -> &[Extent] {
        &self.extents[..if self.owner == Owner::Nobody { self.opened } else { self.inherited_below }]
    }
}

impl Fencing {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn are_former_owners_fenced(&self, state: &State) -> bool {
        let needed = if self.has(Flaw::OneFencedCopyWillDo) { 1 } else { COPIES };
        let fenced = |extent: &Extent| extent.copies.iter().filter(|it| it.is_known_fenced).count();
        state.of_former_owners().iter().all(|it| it.is_sealed || fenced(it) >= needed)
    }

    /// Each try of an eviction has a poll, and then fences what former owners have left.
    fn evict(&self, state: &mut State) {
        state.is_client_gone = true;
        let is_silent = state.has_first_closed && !self.has(Flaw::AClosedOwnerAnswersBeforeItsRelease);
        if !self.are_former_owners_fenced(state) {
            state.must_release = Some(Owner::Nobody);
        }
        state.is_confirmed |= state.must_release.is_none()
            && !(state.owner == Owner::First && (is_silent || state.has_lingering_write()));
    }
}

impl Model for Fencing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Send, Close, LoseOwner, Adopt, Demand, CompleteFence, Confirm, FailOver]);
        for extent in 0..state.opened {
            steps.push(Seal(extent));
            for copy in 0..COPIES {
                steps.extend([Deliver(extent, copy), OwnerFences(extent, copy), LeaderFences(extent, copy)]);
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        let may_fence = state.must_release.is_some()
            && (!state.has_owner_to_stop() || self.has(Flaw::DoesNotWaitForTheOwner));
        match step {
            // A write that has been offered to the nodes is not dropped with its client.
            Step::Send if state.opened == 0 && state.is_client_gone => return None,
            Step::Send if state.opened > 0 && !state.has_lingering_write() => return None,
            Step::Send if !state.has_first_closed && state.opened < EXTENTS => {
                state.extents[state.opened].copies.iter_mut().for_each(|it| it.is_append_on_its_way = true);
                state.opened += 1;
            }
            Step::Deliver(extent, copy) => {
                let Extent { copies, is_sealed } = &mut state.extents[extent];
                if std::mem::take(&mut copies[copy].is_append_on_its_way) && !copies[copy].is_fenced {
                    copies[copy].has_write = true;
                    state.has_landed_later |= state.is_confirmed && !*is_sealed;
                }
            }
            Step::Close => state.has_first_closed = true,
            Step::LoseOwner if state.has_first_closed => {
                (state.owner, state.must_release) =
                    (Owner::Nobody, state.must_release.and(Some(Owner::Nobody)))
            }
            Step::Adopt if state.owner == Owner::Nobody => {
                (state.owner, state.inherited_below) = (Owner::Next, state.opened)
            }
            Step::OwnerFences(extent, copy) if state.owner == Owner::Next => {
                state.extents[extent].copies[copy].is_fenced = true
            }
            Step::Seal(extent) => {
                state.extents[extent].is_sealed |= match state.owner {
                    Owner::First => !state.has_first_closed,
                    Owner::Nobody => false,
                    Owner::Next => state.extents[extent].copies.iter().any(|it| it.is_fenced),
                }
            }
            Step::Demand if self.command == Command::Eviction => self.evict(&mut state),
            Step::Demand if !state.has_demanded => {
                (state.has_demanded, state.must_release) = (true, Some(state.owner));
                state.is_confirmed |= self.has(Flaw::DeletesBeforeTheFence);
            }
            Step::LeaderFences(extent, copy) if may_fence && extent < state.of_former_owners().len() => {
                let copy = &mut state.extents[extent].copies[copy];
                (copy.is_fenced, copy.is_known_fenced) = (true, true);
            }
            Step::CompleteFence if may_fence && self.are_former_owners_fenced(&state) => {
                state.must_release = None
            }
            Step::Confirm => state.is_confirmed |= state.has_demanded && state.must_release.is_none(),
            Step::FailOver if !state.has_failed_over => {
                state.has_failed_over = true;
                state
                    .extents
                    .iter_mut()
                    .flat_map(|it| &mut it.copies)
                    .for_each(|it| it.is_known_fenced = false);
                // A detach is in the store by now, and a deletion is not.
                state.has_demanded &= self.command == Command::Detach;
                state.must_release.take_if(|_| self.has(Flaw::AFailoverForgetsTheFence));
                state.inherited_below =
                    if self.has(Flaw::AFailoverForgetsWhatWasInherited) { 0 } else { state.opened };
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LANDS_LATER, |_, state: &State| !state.has_landed_later),
            Property::sometimes(
                "it is confirmed after a failover, beside a silent node",
                |_, state: &State| {
                    let is_silent = |copy: &Copy| copy.is_append_on_its_way && !copy.is_fenced;
                    state.is_confirmed
                        && state.has_failed_over
                        && state.extents[0].copies.iter().any(is_silent)
                },
            ),
            Property::sometimes("it is confirmed with no gateway to seal the log", |_, state: &State| {
                state.is_confirmed && state.opened == EXTENTS && !state.extents.iter().any(|it| it.is_sealed)
            }),
        ]
    }
}
