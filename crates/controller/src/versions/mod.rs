//! Snapshots and clones. `journal/snapshots.md` has the design.

mod tree;

pub use tree::{Inheritance, Misfit, Outcome, Version, VersionKind, VersionTree};
