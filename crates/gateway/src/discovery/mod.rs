//! Finding the cells of the cluster, and keeping a session in each for as long as there is a reason to.

mod locator;
mod membership;
mod renewal;

pub use locator::{CellLocator, Found};
pub use membership::SessionGuard;
use renewal::keep_lease;
