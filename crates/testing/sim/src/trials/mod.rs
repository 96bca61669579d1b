//! Measurements in simulated time. A scenario runs each at a small size, and an example or a benchmark at a larger one.

mod boot;
mod plain_disk;
mod rebuild;
mod retention;

pub use boot::{BootFigures, BootTrial};
pub use rebuild::{RebuildFigures, RebuildTrial};
pub use retention::{RetentionFigures, RetentionTrial};
