//! Volumes, the gateways' sessions, and which of those owns which.

mod adoption;
mod attachments;
mod census;
mod claims;
mod client_polls;
mod lease;
mod news;
mod renaming;
mod sessions;
mod succession;
mod tenants;
mod terms;
mod trash;
mod volumes;
mod writers;

pub use lease::{LONGEST_LEASE, Lease};
pub use news::Urgency;
pub use sessions::Session;
pub use tenants::Tenants;
pub use trash::Trash;
pub use volumes::{Volume, Volumes};
pub use writers::Writers;
