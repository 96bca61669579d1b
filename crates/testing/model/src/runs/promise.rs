//! What must always hold of sorted runs, and what must be reachable for that to mean anything.

use stateright::Property;

use super::Runs;
use super::state::{Read, State, volume};
use super::stored::{Table, View, is_cold};

pub const READS_TRUE: &str = "every version reads as it should, and would after a takeover";
pub const CHECKPOINT_IS_WHOLE: &str =
    "a head has all the blocks of its checkpoint, in case a loss is accepted";
pub const STALE_READS_TRUE: &str =
    "a stale read gets the bytes of its name, or finds that the map has changed";

pub fn all() -> Vec<Property<Runs>> {
    vec![
        Property::always(READS_TRUE, |_, state: &State| {
            state.versions.iter().all(|(&id, version)| {
                let view = state.view(id);
                let is_right = |map: Option<_>| map.and_then(|map| view.read(map)) == Some(version.content);
                match &version.head {
                    Some(head) => is_right(Some(head.map)) && is_right(view.recover(version.root)),
                    None => is_right(view.load(version.root)),
                }
            })
        }),
        Property::always(CHECKPOINT_IS_WHOLE, |_, state: &State| {
            state.versions.iter().filter(|(_, version)| version.head.is_some()).all(|(&id, version)| {
                let view = state.view(id);
                view.load(version.root).and_then(|map| view.read(map)).is_some()
            })
        }),
        Property::always(STALE_READS_TRUE, |_, state: &State| {
            state.read.as_ref().is_none_or(|read| ends_well(state, read))
        }),
        Property::always("all the births of an extent have one keeper", |_, state: &State| {
            state.extents.iter().all(|(id, extent)| {
                let keeper = state.tree.keeper_of(extent.rectangle.anchor(id.volume));
                keeper.is_some_and(|keeper| extent.rectangle.births().end <= state.tree[keeper].cut())
            })
        }),
        Property::always("the rectangles that a version sees do not overlap", |_, state: &State| {
            state.versions.keys().all(|&id| {
                let lineage = state.tree[volume(id)].lineage();
                let seen = state
                    .extents
                    .iter()
                    .filter(|(id, it)| it.rectangle.creator_in(lineage) == Some(id.volume));
                let seen = seen.map(|(_, extent)| extent.rectangle);
                seen.clone().all(|one| seen.clone().filter(|&other| one.overlaps(other)).count() == 1)
            })
        }),
        Property::sometimes("a flattening ends", |model: &Runs, state: &State| {
            model.budget.rewrites == 0
                || state.tree.iter().any(|(_, it)| it.parent().is_none() && it.kept_from().0 > 0)
        }),
        Property::sometimes("every output that may be made is committed", |model: &Runs, state: &State| {
            let in_history =
                model.history.iter().filter(|step| matches!(step, super::Step::Replace { .. })).count();
            usize::from(state.made_outputs) == in_history + usize::from(model.budget.merges)
                && state.extents.keys().any(|&id| is_cold(id))
        }),
    ]
}

/// Finishes the read now. If its extent is gone, it asks the controller which one answers for the name.
fn ends_well(state: &State, read: &Read) -> bool {
    let mut table = read.table.clone();
    if table.extent_for(read.name).is_none_or(|id| !state.extents.contains_key(&id)) {
        table.all.retain(|(id, _)| id.number != read.name.born.extent());
        let present = Table::of(&read.lineage, &state.extents, state.bug);
        if let Some(&(id, rectangle)) = present.all.iter().find(|it| it.1.contains(read.name)) {
            table.tiling.learn(rectangle, Some(id.number));
            table.all.push((id, rectangle));
        }
    }
    match (View { table, extents: &state.extents, bug: state.bug }).value_of(read.name) {
        Some(value) => value == read.value,
        None => state.map_of(read.version).is_none_or(|map| map.locate(read.block) != Some(read.name.born)),
    }
}
