//! What must always hold, and what must be reachable for that to mean anything.

use stateright::Property;

use crate::takeover::{LAST_EPOCH, State, Takeover};

pub const KEEPS_ACKNOWLEDGED: &str = "a seal keeps every slot that had been acknowledged";
pub const NOTHING_ACKNOWLEDGED_LATER: &str = "nothing beyond a seal is acknowledged afterwards";
pub const SEALED_SLOTS_SURVIVE: &str = "some copy has every sealed slot";
pub const NEEDS_NO_OPERATOR: &str = "an answer from every copy decides the end";

pub fn all() -> Vec<Property<Takeover>> {
    vec![
        Property::always(KEEPS_ACKNOWLEDGED, |_, state: &State| {
            state.seal.is_none_or(|seal| seal.acknowledged_then <= seal.slots)
        }),
        Property::always(NOTHING_ACKNOWLEDGED_LATER, |_, state: &State| {
            state.seal.is_none_or(|seal| state.acknowledged <= seal.slots.max(seal.acknowledged_then))
        }),
        Property::always(SEALED_SLOTS_SURVIVE, |_, state: &State| {
            state.seal.is_none_or(|seal| state.some_copy_has(seal.slots))
        }),
        Property::always(NEEDS_NO_OPERATOR, |_, state: &State| !state.needs_an_operator()),
        Property::sometimes("a second successor seals acknowledged slots", |_, state: &State| {
            state.epoch == LAST_EPOCH && state.seal.is_some_and(|seal| seal.acknowledged_then > 0)
        }),
        Property::sometimes("a seal keeps a slot that was never on every copy", |_, state: &State| {
            state.seal.is_some_and(|seal| state.copies.iter().any(|copy| copy.confirmed < seal.slots))
        }),
        Property::sometimes(
            "of three restarted copies, two are enough",
            |model: &Takeover, state: &State| {
                model.copies < 3 || (state.acknowledged > 0 && state.has_presumed_end())
            },
        ),
        Property::sometimes("a deposed owner acknowledges after the seal", |_, state: &State| {
            state.seal.is_some_and(|seal| state.acknowledged > seal.acknowledged_then)
        }),
    ]
}
