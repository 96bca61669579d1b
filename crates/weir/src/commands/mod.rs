//! The operator's commands. Each prints text for a person, or JSON.

pub mod assign;
pub mod backup;
pub mod bench;
pub mod ca;
mod caps;
pub mod cell;
pub mod disk;
pub mod extents;
pub mod go_on;
pub mod metadata;
pub mod mirror;
pub mod node;
pub mod plan;
pub mod remote;
pub mod scrub;
pub mod snapshot;
pub mod status;
pub mod tenant;
pub mod top;
pub mod upgrade;
pub mod volume;
