//! Measurements in simulated time. A scenario runs each at a small size, and an example or a benchmark at a larger one.

mod aged;
mod boot;
mod late;
mod nightly;
mod peak;
pub(crate) mod plain_disk;
mod rebuild;
mod retention;

pub use aged::{AgedFill, AgedSecond, AgedTrial};
pub use boot::{BootFigures, BootTrial};
pub use late::{LateFigures, LateTrial, Lateness, Waits};
pub use nightly::{NightlyFigures, NightlyTrial};
pub use peak::{PeakSecond, PeakTrial};
pub use rebuild::{RebuildFigures, RebuildTrial};
pub use retention::{RetentionFigures, RetentionTrial};
