//! The operator's commands, as methods of [`Client`]. They neither print nor prompt. Their results serialise to what
//! `weir --json` prints, and their errors have [codes](weir_wire::types::codes).
//!
//! It may touch controllers and the directory, but no node, slot or key.
//!
//! **Every change can be repeated,** by another process too, when its caller does not know how it ended:
//!
//! - A change that makes something takes a [`RequestId`]. A repeat finds its own work, and succeeds.
//! - Any other sets a state, or removes what it has been shown. A [`Named`] with an identifier keeps it from acting on
//!   something else that has been given the name since.
//!
//! A command that destroys something has a step that only looks, so that a front end can ask before it goes on.

pub mod backups;
pub mod capacity;
pub mod caps;
mod client;
pub mod disks;
pub mod ensure;
pub mod extents;
pub mod lookup;
pub mod metadata;
pub mod mirrors;
pub mod moves;
pub mod nodes;
mod page;
pub mod phrase;
mod request;
pub mod scrub;
mod sighting;
pub mod snapshots;
pub mod status;
pub mod tenants;
pub mod upgrade;
pub mod volumes;

pub use client::{Client, LocalCluster, Tagged};
pub use page::Page;
pub use request::{Named, RequestId};
use serde::Serialize;
use weir_wire::AdminError;

pub type Result<T> = std::result::Result<T, AdminError>;

/// What the cells that answer have listed.
#[derive(Debug, Serialize)]
pub struct Listing<T> {
    pub items: Vec<T>,
    /// Why a cell's items are missing, if they are.
    pub left_out: Option<AdminError>,
}

impl<T> Listing<T> {
    /// Fails rather than say that there is nothing, if a cell has been left out.
    fn new(items: Vec<T>, left_out: Option<AdminError>) -> Result<Self> {
        match left_out {
            Some(silence) if items.is_empty() => Err(silence),
            _ => Ok(Self { items, left_out }),
        }
    }
}

/// How far a long job is.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Progress {
    pub done_bytes: u64,
    pub total_bytes: u64,
}

impl Progress {
    /// The total rises if more is left than ever before.
    fn note_left(&mut self, left_bytes: u64) -> Self {
        self.total_bytes = self.total_bytes.max(left_bytes);
        self.done_bytes = self.total_bytes - left_bytes;
        *self
    }
}

/// A command that starts a long job waits for its end only if it is given somebody to tell of the progress. The job
/// goes on if the command is dropped.
pub type Wait<'a> = Option<&'a dyn Fn(Progress)>;

#[derive(Debug)]
pub struct Ensured<T> {
    pub it: T,
    /// This is false if it was there already.
    pub is_new: bool,
}
