//! The log of batches. Each names the term that wrote the one before it, so a gap or a fork shows.
//!
//! A large batch is stored in several parts. The head moves only with the last, and nobody reads beyond the
//! head, so the batch is still atomic.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::{MetadataVersion, TermNonce};

use super::codec::{self, Blob, Change};
use super::{Damage, ReadError, SLICE_BYTES};
use crate::store::{RetryingStore, Transaction};

/// A read aims to fetch this much. Decoding it holds up the thread for a few milliseconds.
const PAGE_BYTES: usize = 1 << 20;
const FIRST_PAGE_PARTS: usize = 64;
const MAX_PAGE_PARTS: usize = 1024;
/// What an entry costs to keep and to load, apart from its changes, in bytes of changes that cost the same.
const ENTRY_WEIGHT: u64 = 256;

#[derive(Serialize, Deserialize)]
pub struct Part<'a> {
    metadata_version: MetadataVersion,
    previous: TermNonce,
    index: u32,
    last: bool,
    #[serde(borrow)]
    changes: Blob<'a>,
}

fn key(revision: u64, part: u32) -> String {
    format!("log/{revision:016x}/{part:08x}")
}

pub fn keys(revisions: Range<u64>) -> Range<String> {
    key(revisions.start, 0)..key(revisions.end, 0)
}

/// Returns the keys that a deposed leader may have left behind from a batch that it never finished, except the first
/// part.
pub fn leftovers(revision: u64) -> Range<String> {
    key(revision, 1)..key(revision + 1, 0)
}

pub fn weight(changes: &[u8]) -> u64 {
    changes.len() as u64 + ENTRY_WEIGHT
}

/// Returns the transactions that store a batch, each with the metadata version that the head takes along with it.
pub fn entry(
    from: MetadataVersion,
    to: MetadataVersion,
    changes: &[u8],
) -> impl Iterator<Item = (MetadataVersion, Transaction)> {
    let count = changes.len().div_ceil(SLICE_BYTES).max(1) as u32;
    let mut slices = changes.chunks(SLICE_BYTES);
    (0..count).map(move |index| {
        let (last, changes) = (index + 1 == count, Blob(slices.next().unwrap_or_default()));
        let key = key(to.revision, index);
        let part = codec::seal(
            &key,
            &Part { metadata_version: to, previous: from.term_nonce, index, last, changes },
        );
        (if last { to } else { from }, Transaction::default().put(key, part))
    })
}

/// A position in the log.
#[derive(Clone, Copy)]
pub struct Cursor {
    pub metadata_version: MetadataVersion,
    /// The total weight of the entries since the snapshot at which the cursor started.
    pub weight: u64,
}

impl Cursor {
    /// Applies whole batches, in order, until it stands at `target`.
    pub async fn replay(
        &mut self,
        store: &RetryingStore,
        target: MetadataVersion,
        mut apply: impl FnMut(Change),
    ) -> Result<(), ReadError> {
        let (mut batch, mut index, mut limit) = (Vec::new(), 0, FIRST_PAGE_PARTS);
        while self.metadata_version.revision < target.revision {
            let next = self.metadata_version.revision + 1;
            // etcd counts every key in a range, whatever the limit, so the range is kept short too.
            let end = target.revision.saturating_add(1).min(next.saturating_add(limit as u64));
            let page = store.range(&(key(next, index)..key(end, 0)), limit).await?;
            if page.is_empty() {
                return Err(Damage::Missing(key(next, index)).into());
            }
            for (found, bytes) in &page {
                let part = self.check(index, found, bytes)?;
                batch.extend_from_slice(part.changes.0);
                index += 1;
                if part.last {
                    let mut rest = &batch[..];
                    while !rest.is_empty() {
                        apply(codec::pop_change(&mut rest).ok_or_else(|| Damage::Corrupt(found.clone()))?);
                    }
                    *self = Self {
                        metadata_version: part.metadata_version,
                        weight: self.weight + weight(&batch),
                    };
                    batch.clear();
                    index = 0;
                }
            }
            let page_bytes: usize = page.iter().map(|(_, bytes)| bytes.len()).sum();
            limit = (PAGE_BYTES * page.len() / page_bytes).clamp(1, MAX_PAGE_PARTS);
        }
        if self.metadata_version == target {
            Ok(())
        } else {
            Err(Damage::Misplaced(super::HEAD.into()).into())
        }
    }

    fn check<'a>(&self, index: u32, found: &str, bytes: &'a [u8]) -> Result<Part<'a>, Damage> {
        let revision = self.metadata_version.revision + 1;
        let expected = key(revision, index);
        if found != expected {
            return Err(Damage::Missing(expected));
        }
        let part: Part = codec::open(found, bytes)?;
        let fits = (part.metadata_version.store, part.metadata_version.revision, part.index, part.previous)
            == (self.metadata_version.store, revision, index, self.metadata_version.term_nonce);
        if fits { Ok(part) } else { Err(Damage::Misplaced(expected)) }
    }
}
