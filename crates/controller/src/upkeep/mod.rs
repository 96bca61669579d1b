//! The work that nodes do for the controller: repair, encoding, rebalancing and scrub.
//!
//! Each keeps a queue, starts a bounded number of chores from it, and can begin again from the records and the
//! inventories alone.

mod bound;
mod encoding;
mod jobs;
mod planning;
mod rebalance;
mod relief;
mod repair;
mod scrub;
mod wounds;

pub use encoding::Encoding;
pub use jobs::{JobId, Jobs};
pub use rebalance::Rebalancing;
pub use scrub::Scrubbing;
pub use wounds::Repairs;
