//! What must always hold of versions, and what must be reachable for that to mean anything.

use stateright::Property;

use super::Versions;
use super::state::{Kind, State, Version};
use super::stored::{Location, Slot};
use super::tree::VersionId;

pub const READS_TRUE: &str = "every version reads as it should, and would after a takeover";
pub const LEAKS_NOTHING: &str = "a version that owes no review keeps nothing that it does not need";

pub fn all() -> Vec<Property<Versions>> {
    vec![
        Property::always(READS_TRUE, |_, state: &State| {
            state.versions.iter().all(|(&id, version)| reads_true(state, id, version))
        }),
        Property::always("every extent has one keeper, and it knows", |_, state: &State| {
            state.extents.keys().all(|&extent| {
                let claimants = state.versions.keys().copied().filter(|&id| state.tree.keeps(id, extent));
                state.tree.keeper_of(extent).is_some_and(|keeper| claimants.eq([keeper]))
            })
        }),
        Property::always("the tree survives a failover", |_, state: &State| state.tree.survives_a_failover()),
        Property::always(LEAKS_NOTHING, |_, state: &State| {
            state.versions.iter().all(|(&id, version)| version.owes_review || is_tight(state, id, version))
        }),
        Property::always("hidden versions go with the last visible one", |_, state: &State| {
            state.versions.keys().any(|&id| !state.tree.is_hidden(id))
                || (state.versions.is_empty() && state.extents.is_empty())
        }),
        Property::sometimes("a head has inherited a squeezed extent", |_, state: &State| {
            let mut heads =
                state.versions.iter().filter(|(_, version)| matches!(version.kind, Kind::Head(_)));
            heads.any(|(&id, _)| {
                state.view(id).kept().any(|(_, kept)| kept.slots.contains(&Slot::SqueezedOut))
            })
        }),
        Property::sometimes("a version is hidden", |model: &Versions, state: &State| {
            model.budget.branches == 0 || state.versions.keys().any(|&id| state.tree.is_hidden(id))
        }),
    ]
}

fn reads_true(state: &State, id: VersionId, version: &Version) -> bool {
    let view = state.view(id);
    let is_right = |loaded: Option<_>| loaded.and_then(|loaded| view.read(loaded)) == Some(version.content);
    match &version.kind {
        Kind::Head(head) => is_right(Some(head.loaded)) && is_right(view.recover(head.root)),
        Kind::Snapshot { root, .. } => is_right(view.load(root.summary)),
    }
}

/// A snapshot must need every slot that it keeps. A head has garbage of its own to clean later, but must need a part
/// of each extent of the log before its checkpoint.
fn is_tight(state: &State, id: VersionId, version: &Version) -> bool {
    let view = state.view(id);
    let (Kind::Head(super::head::Head { root, .. }) | Kind::Snapshot { root, .. }) = version.kind;
    let Some(loaded) = view.load(root.summary) else { return true };
    let needed = || loaded.locations().chain([root.summary]);
    view.kept().all(|(extent, kept)| match version.kind {
        Kind::Head(_) => {
            !kept.is_log || extent >= root.replay_from.extent || needed().any(|at| at.extent == extent)
        }
        Kind::Snapshot { .. } => {
            let present = (0..).zip(&kept.slots).filter(|(_, slot)| **slot != Slot::SqueezedOut);
            present.map(|(slot, _)| Location { extent, slot }).all(|slot| needed().any(|at| at == slot))
        }
    })
}
