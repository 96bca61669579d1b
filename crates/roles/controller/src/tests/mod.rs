//! The state machine against nodes that are only lists of pieces.

mod deleted;
mod disks;
mod encoding;
mod fleet;
mod histories;
mod jury;
mod membership;
mod ownership;
mod precedence;
mod repair;
mod reserve;
mod rig;
mod snapshots;
mod space;
mod squeezing;
mod tenants;
mod upgrade;
