//! A checker for each promise. They see only what a client or an operator could.

pub mod copies;
mod credit;
pub mod cut;
pub mod damage;
pub(crate) mod liveness;
pub mod losses;
pub mod placement;
mod redundancy;
mod runs;
mod space;
