//! Volumes, the gateways' sessions, and which of those owns which.

mod adoption;
mod attachments;
mod census;
mod claims;
mod client_polls;
mod lease;
mod news;
mod sessions;
mod terms;
mod volumes;
mod writers;

pub use lease::{LONGEST_LEASE, Lease};
pub use news::Urgency;
pub use sessions::Session;
pub use volumes::{Volume, Volumes};
pub use writers::Writers;
