//! Volumes, the gateways' sessions, and which of those owns which.

mod adoption;
mod attachments;
mod claims;
mod client_polls;
mod lease;
mod limits;
mod notifications;
mod renaming;
mod sessions;
mod succession;
mod tenants;
mod trash;
mod volume_list;
mod volumes;
mod writers;

pub use lease::{LONGEST_LEASE, Lease};
pub use notifications::Priority;
pub use sessions::Session;
pub use tenants::Tenants;
pub use trash::Trash;
pub use volumes::{Volume, Volumes};
pub use writers::Writers;
