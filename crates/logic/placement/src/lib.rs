//! Decides where pieces go, and works out how much room is really left.
//!
//! It may touch memory only, and uses no clock.
//!
//! An extent is `width` equal pieces on distinct failure domains. The [`SpaceMap`] counts them, and admits a
//! new one only if any single domain could still be lost and rebuilt. The controller uses it like this:
//!
//! - [`SpaceMap::set_node`] whenever a node joins or changes its [`Availability`], then
//!   [`SpaceMap::set_largest_piece`] from the new [`SpaceMap::reserves`].
//! - To open an extent, compare [`SpaceMap::free_bytes`] with the [`Reserves`], [`SpaceMap::place`] it and
//!   [`SpaceMap::add`] it at its full size. A seal is a [`SpaceMap::remove`] and a smaller `add`.
//! - To encode, ask [`SpaceMap::stripe_gain`], then [`SpaceMap::place_replacing`].
//! - After a loss or for a drain, [`SpaceMap::plan_repair`], and promise [`RepairModel::promise`].
//! - If too few domains are left for some extents, [`SpaceMap::set_narrowing`] while they are rewritten.
//! - After nodes are added, [`SpaceMap::plan_rebalancing`] if [`SpaceMap::rebalancing_gain_bytes`] is worth it.
//!
//! Sizes are bytes as stored, slot overhead included, unless they are called user bytes.

mod admission;
mod bound;
mod cells;
mod draw;
mod headroom;
mod narrowing;
mod plan;
mod rebalance;
mod repair;
mod request;
mod reserves;
mod shares;
mod space;
mod space_map;

pub use admission::Refusal;
pub use bound::{NoGain, bound_bytes, bound_without_headroom_bytes, stripe_gain};
pub use cells::{AssignError, Candidate, assign_cells};
pub use plan::{Plan, SchemePlan};
pub use rebalance::{Movable, PieceMove};
pub use repair::{Damage, Leave, LostPiece, Rebuild, RepairModel, RepairPlan, Survivor};
pub use request::{Mode, ProtectedScheme, Request};
pub use reserves::{
    LEAF_ENTRY_BYTES, OWN_MAP_BYTES, Reserves, less_block_maps, less_copied_leaves, shared_trim_bytes,
};
pub use shares::Share;
pub use space::Breakdown;
pub use space_map::{Availability, Narrowing, NodeSpec, Nodes, SpaceMap, Tables};
