//! Cold extents, which hold blocks in order of address. `journal/sorted-runs.md` has the design.

mod compression;

pub use compression::{Compressor, Decompressor};
