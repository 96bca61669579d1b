//! The jobs that a node runs for the controller: building pieces (for repair, encoding and squeezing) and
//! checking parity. This crate also reads parts of other nodes' pieces, for the flash cache.
//!
//! It may touch nodes' pieces, as they are stored, but no key and no operator's command.
//!
//! A job reaches other nodes by ordinary calls, and keeps nothing durable. It works through an
//! extent a row at a time, so its memory does not grow with the extent. Dropping its future ends it, and what
//! it had written is unreferenced, for the controller to delete. The node bounds how many run at once.
//! A row takes milliseconds to decode, so the node gives jobs a thread of their own.

mod build;
mod check_parity;
mod compute;
mod contents;
mod digest;
mod heat;
mod peers;
mod salvage;
mod shared;
mod source;
mod spans;
mod target;
mod validate;
mod window;

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use weir_core::{PieceId, StoreId};
use weir_host::Host;
use weir_wire::node::{Build, CheckParity, Digest, DryRun, JobError, Read, Source};

pub use crate::digest::Hasher;
use crate::peers::Peers;
use crate::shared::Shared;
pub use crate::target::Home;

/// A cheap handle to what the jobs of one node share.
#[derive(Clone)]
pub struct Jobs(Rc<Shared>);

impl Jobs {
    pub fn new(host: &Host) -> Self {
        Self(Rc::new(Shared { host: host.clone(), peers: Peers::new(host) }))
    }

    /// From now on, jobs call only nodes of the cell that has this store.
    pub fn keep_to_cell_of(&self, store: StoreId) {
        self.0.peers.keep_to_cell_of(store);
    }

    /// A job does this itself. [`Self::read_spans`] goes by the last that were named, since only the controller names any.
    pub fn use_relays(&self, source: &Source) {
        self.0.peers.use_relays(&source.relays);
    }

    /// Builds new pieces, and returns once every one is durable.
    pub async fn build(&self, build: &Build, home: Option<&Home>) -> Result<(), JobError> {
        validate::build(build)?;
        build::run(&self.0, home, build).await
    }

    /// Returns the digests that the new pieces of a job must have.
    pub async fn dry_run(&self, call: &DryRun) -> Result<Vec<Digest>, JobError> {
        validate::build(&call.build)?;
        build::dry_run(&self.0, call).await
    }

    /// Returns these `spans` of the piece that `read` names, in its class and flow. They are decoded if need be.
    pub async fn read_spans(
        &self,
        source: &Source,
        read: &Read,
        spans: &[Range<u32>],
    ) -> Result<Vec<Bytes>, JobError> {
        let place = validate::place_of(source, read.piece)?;
        if spans.is_empty() {
            return Ok(Vec::new());
        }
        spans::read(&self.0, (source, place), read, spans).await
    }

    /// Lists the parity pieces that are wrong. It needs every slot of every piece. If one is unreachable the
    /// result is [`JobError::Unreadable`], which here does not mean that data is lost.
    pub async fn check_parity(&self, check: &CheckParity) -> Result<Vec<PieceId>, JobError> {
        validate::check_parity(check)?;
        check_parity::run(&self.0, &check.source).await
    }
}
