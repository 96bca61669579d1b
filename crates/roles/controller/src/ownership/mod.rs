//! Volumes, the gateways' sessions, and which of those owns which.

mod adoption;
mod attachments;
mod backups;
mod canvass;
mod claims;
mod client_polls;
mod credits;
mod evictions;
mod former_hosts;
mod lease;
mod limits;
mod listing;
mod log;
mod loss;
mod notifications;
mod recalls;
mod renaming;
mod reservations;
mod sessions;
mod succession;
mod tenants;
mod traffic;
mod trash;
mod uses;
mod vacating;
mod volumes;
mod writers;

pub use claims::ClaimDecision;
pub use credits::{CreditRecord, Credits, OpenCredit};
pub use lease::LONGEST_LEASE;
pub use notifications::{Priority, Provisions};
pub use sessions::Sessions;
pub use tenants::Tenants;
pub use trash::Trash;
pub use volumes::{Volume, Volumes};
pub use writers::Writers;
