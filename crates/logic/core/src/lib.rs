//! The types that every other crate shares.
//!
//! It may touch memory only, and uses neither time nor randomness.

mod after_blackout;
mod bitmap;
pub mod compat;
mod expiry;
mod flash_class;
mod heat;
mod identity;
mod ids;
mod labels;
mod layout;
mod lineage;
mod location;
pub mod log_end;
mod nvme_key;
mod nvme_password;
mod policy;
mod prefetch;
mod root;
mod roster;
pub mod size;
pub mod slot;
pub mod spindle;
mod stripe;
mod urgency;

pub use after_blackout::AfterBlackout;
pub use bitmap::{BitmapShape, MalformedBitmap, SlotBitmap, SlotBitmapBuilder};
pub use expiry::Expiry;
pub use flash_class::FlashClass;
pub use heat::{Heat, Promotion};
pub use identity::{Identity, IdentityError, Role, is_plain_name};
pub use ids::*;
pub use labels::{Distance, Labels, MisspelledLabel};
pub use layout::{Layout, LayoutError, Piece};
pub use lineage::{ExtentSpan, Lineage, LineageError};
pub use location::Location;
pub use nvme_key::{BadNvmeKey, NvmeKey};
pub use nvme_password::NvmePassword;
pub use policy::{Policy, PolicyError, Scheme, StripedPolicies};
pub use prefetch::prefetch;
pub use root::{Root, StoredRoot};
pub use roster::{Hearing, MAX_RECORDER_DOMAINS, Panel, Roster};
pub use stripe::{Codec, Geometry, MalformedStripe, PieceRun, Row, Stripe};
pub use urgency::Urgency;

/// The checksum of everything that Weir stores or sends: CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}
