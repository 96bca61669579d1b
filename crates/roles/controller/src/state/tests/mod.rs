//! The state machine against nodes that are only lists of pieces.

mod delegates;
mod deleted;
mod disks;
mod encoding;
mod fleet;
mod histories;
mod membership;
mod ownership;
mod precedence;
mod repair;
mod reserve;
mod rig;
mod rollback_quorum;
mod snapshots;
mod space;
mod squeezing;
mod tenants;
mod upgrade;
