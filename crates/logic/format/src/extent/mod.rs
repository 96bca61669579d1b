//! Cold extents, which hold blocks and parts of the map in order of [`Key`]. `journal/sorted-runs.md` has the design.
//!
//! ```text
//!                      twinned_from   index_from                       twin_from
//! | blocks | map pages | summaries    | index pages | directory | gap  | summaries | index pages | directory |
//! |<- entries, packed end to end   -->|                                |<- the twin ----------------------->|
//! ```
//!
//! All of it lies in the blocks of ordinary slots, so nodes cache, encode, repair and scrub it like any other extent, and
//! whatever protects a slot protects the index too. Entries cross slots and a stripe's units freely.
//!
//! A [`Packer`] writes an extent. To read an entry, take the [`Directory`], then the one [`IndexPage`] that it names, and
//! then the one or two neighbouring slots of the entry's [`Place`]. The index has each entry's whole [`Name`], so a reader
//! gets the version that it asks for or an error, however stale its knowledge is.

mod compression;
mod directory;
mod index;
mod name;
mod packer;
mod reader;
mod shape;
#[cfg(test)]
mod tests;

pub use compression::{Block, Compressor, Decompressor};
pub use directory::Directory;
pub use index::{IndexPage, Place};
pub use name::{Key, Name, Subject};
pub use packer::{Finished, Packer};
pub use reader::{ColdExtent, Unreadable};
pub use shape::Shape;
