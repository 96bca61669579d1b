//! The bytes on a node's disks, as `docs/formats/node.md` describes them.

mod binding;
mod label;
mod row;
mod sizes;
#[cfg(test)]
mod tests;

pub use binding::{BERTH_BYTES, Binding};
pub use label::{FORMAT, LABEL_BYTES, Label, PERFORATED_FORMAT, Shape};
pub use row::{ROW_BYTES, Row};
pub use sizes::{PAGE_BYTES, Sizes};
