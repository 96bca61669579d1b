//! Volumes, the gateways' sessions, and which of those owns which.

mod adoption;
mod census;
mod claims;
mod lease;
mod news;
mod sessions;
mod terms;
mod volumes;

pub use lease::{LONGEST_LEASE, Lease};
pub use news::Urgency;
pub use sessions::Session;
pub use volumes::Volumes;
