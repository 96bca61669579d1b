//! Finding the cells of the cluster, and keeping a session in each for as long as there is a reason to. All of it runs
//! on the gateway's main thread.

mod locator;
mod membership;
mod renewal;

pub use locator::{CellLocator, Found};
pub use membership::SessionGuard;
