//! Finds the cells of the cluster, and keeps a session in each for as long as the gateway has work there. All of
//! this runs on the gateway's main thread.

mod extension;
mod locator;
mod membership;
mod notes;
mod refusals;
mod renewal;
mod revisions;
mod turns;
mod uses;

pub use locator::{CellLocator, Found, NotAttached};
pub use membership::{Membership, SessionGuard};
pub use turns::{Question, Turns, take_turn};
pub use uses::{Conduct, Use};
