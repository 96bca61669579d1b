//! What is kept on flash.
//!
//! It may touch memory only, and is told the time.
//!
//! | Module | Holds |
//! |---|---|
//! | `volume` | A gateway's side: recent reads, how much to prefetch, and sequential streams |
//! | `saved` | The pages by which a node's cache survives a restart |
//! | `cache` | A node's [`Cache`]: lookups, promotions and invalidations |
//! | `admission`, `victims` | Which candidates may evict, and what |
//! | `probes` | The measurement of whether candidates are read more than what they would evict |
//! | `index`, `run` | Where each cached slot is |
//! | `priority` | The one number that combines how often and how lately a run was read |
//!
//! Each imports only those below it, and a test keeps it so.
//!
//! `examples/model` runs all of it on traces and on synthetic loads, beside other policies.

mod admission;
mod cache;
mod index;
mod priority;
mod probes;
mod promotion;
mod run;
mod saved;
#[cfg(test)]
mod tests;
mod victims;
pub mod volume;

pub use cache::{Cache, Reserved};
pub use index::Runs;
pub use promotion::Wanted;
pub use run::{MAX_RUN_SLOTS, Run};
pub use saved::{SAVED_PAGE_BYTES, SavedPosition};
