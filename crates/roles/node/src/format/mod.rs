//! Encodes and decodes the bytes on a node's devices, as `docs/reference/formats/node.md` describes them. It does no
//! I/O.

pub mod copy;
mod frame;
mod geometry;
mod journal;
mod label;
mod record;
mod salt;
#[cfg(test)]
mod samples;
mod spare_page;
mod table;
#[cfg(test)]
mod tests;

pub use frame::{Frames, Landmark, padding_after};
pub use geometry::{FlashGeometry, PAGE, SpindleGeometry};
pub use journal::{Address, JournalHeader, LoggedChange, PlacedRun, Run, ScannedFrame, SegmentContents};
pub use label::{DeviceId, LABEL_BYTES, Label, LabelError};
pub use record::{Change, Member, Membership, Record, SavedMetadataVersions, Span, Spans};
pub use salt::{Mask, Mismatch, Salt, SaltedSlots};
pub use spare_page::SavedPage;
pub use table::{Table, TableArea, TableBatch};
