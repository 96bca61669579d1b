//! Snapshots: every record in key order, cut into chunks. A snapshot counts only once the manifest names it.

use std::ops::Range;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use weir_core::MetadataVersion;

use super::codec::{self, Blob};
use super::{CompactionLock, Damage, ReadError, SLICE_BYTES, SNAPSHOT, WriteError};
use crate::store::{RetryingStore, Transaction};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub metadata_version: MetadataVersion,
    chunks: u32,
}

/// A slice of a snapshot. A record may straddle chunks, so there is no limit on its size.
#[derive(Serialize, Deserialize)]
pub struct Chunk<'a> {
    metadata_version: MetadataVersion,
    index: u32,
    #[serde(borrow)]
    records: Blob<'a>,
}

fn key(revision: u64, index: u32) -> String {
    format!("chunk/{revision:016x}/{index:08x}")
}

/// Returns the keys of the chunks of all snapshots that were taken at these revisions.
pub fn keys(revisions: Range<u64>) -> Range<String> {
    key(revisions.start, 0)..key(revisions.end, 0)
}

impl Manifest {
    pub fn empty(metadata_version: MetadataVersion) -> Self {
        Self { metadata_version, chunks: 0 }
    }

    pub async fn read(store: &RetryingStore) -> Result<Self, ReadError> {
        Ok(super::read(store, SNAPSHOT).await?.ok_or_else(|| Damage::Missing(SNAPSHOT.into()))?)
    }

    pub fn size_bytes(&self) -> u64 {
        u64::from(self.chunks) * SLICE_BYTES as u64
    }

    /// Hands `take` the records of one chunk at a time, with up to `reads` chunks on their way.
    pub async fn scan<E: From<ReadError>>(
        &self,
        store: &RetryingStore,
        reads: usize,
        mut take: impl AsyncFnMut(&[(&[u8], &[u8])]) -> Result<(), E>,
    ) -> Result<(), E> {
        let fetch =
            |index| async move { (index, store.get(&key(self.metadata_version.revision, index)).await) };
        let mut chunks = stream::iter(0..self.chunks).map(fetch).buffered(reads);
        let mut unread = Vec::new();
        while let Some((index, reply)) = chunks.next().await {
            let bytes = reply.map_err(ReadError::from)?;
            unread.extend_from_slice(self.check(index, bytes.as_deref()).map_err(ReadError::from)?);
            let (mut records, mut rest) = (Vec::new(), &unread[..]);
            while let Some((key, value)) = codec::pop_change(&mut rest) {
                records.extend(value.map(|value| (key, value)));
            }
            take(&records).await?;
            unread.drain(..unread.len() - rest.len());
        }
        if unread.is_empty() { Ok(()) } else { Err(ReadError::from(Damage::Corrupt(SNAPSHOT.into())).into()) }
    }

    fn check<'a>(&self, index: u32, bytes: Option<&'a [u8]>) -> Result<&'a [u8], Damage> {
        let key = key(self.metadata_version.revision, index);
        let chunk: Chunk = codec::open(&key, bytes.ok_or_else(|| Damage::Missing(key.clone()))?)?;
        let fits = (chunk.metadata_version, chunk.index) == (self.metadata_version, index);
        if fits { Ok(chunk.records.0) } else { Err(Damage::Misplaced(key)) }
    }
}

pub struct Writer<'a> {
    compaction_lock: &'a mut CompactionLock,
    manifest: Manifest,
    unwritten: Vec<u8>,
}

impl<'a> Writer<'a> {
    pub fn new(compaction_lock: &'a mut CompactionLock, metadata_version: MetadataVersion) -> Self {
        Self { compaction_lock, manifest: Manifest::empty(metadata_version), unwritten: Vec::new() }
    }

    /// Keys must come in rising order.
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<(), WriteError> {
        codec::push_change(&mut self.unwritten, (key, Some(value)));
        while self.unwritten.len() >= SLICE_BYTES {
            self.write_chunk(SLICE_BYTES).await?;
        }
        Ok(())
    }

    /// Makes the snapshot the current one, and commits `rest` in the same transaction.
    pub async fn finish(mut self, rest: Transaction) -> Result<Manifest, WriteError> {
        if !self.unwritten.is_empty() {
            self.write_chunk(self.unwritten.len()).await?;
        }
        self.compaction_lock.commit(rest.put(SNAPSHOT, codec::seal(SNAPSHOT, &self.manifest))).await?;
        Ok(self.manifest)
    }

    async fn write_chunk(&mut self, length: usize) -> Result<(), WriteError> {
        let Manifest { metadata_version, chunks: index } = self.manifest;
        let key = key(metadata_version.revision, index);
        let chunk =
            codec::seal(&key, &Chunk { metadata_version, index, records: Blob(&self.unwritten[..length]) });
        self.unwritten.drain(..length);
        self.manifest.chunks += 1;
        self.compaction_lock.commit(Transaction::default().put(key, chunk)).await
    }
}
