//! The work that nodes do for the controller: repair, encoding, squeezing, conversion, rebalancing and scrub.
//!
//! Each keeps a queue, starts a bounded number of node commands from it, and can begin again from the records and the
//! inventories alone.

mod bound;
mod conversion;
mod emergency_rebalance;
mod encoding;
mod jobs;
mod obstacle;
mod optional_pace;
mod pace;
mod pending;
mod planning;
mod progress;
mod rebalance;
mod repair;
mod scrub;
mod squeezing;

pub use conversion::Conversions;
pub use encoding::Encoding;
pub use jobs::{JobId, Jobs};
pub use optional_pace::OptionalPace;
pub use pending::Repairs;
pub use rebalance::Rebalancing;
pub use scrub::Scrubbing;
pub use squeezing::Squeezing;
