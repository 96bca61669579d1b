//! The backups in one bucket. `docs/reference/formats/bucket.md` has the format, and the order in which objects come and go.
//!
//! Any number of movers, of any clusters, may use a bucket at once. Each may stop or be paused anywhere. None takes a lock.

mod catalogue;
mod deletion;
pub mod pack;
mod reader;
pub mod seal;
mod table;
#[cfg(test)]
mod tests;
mod writer;

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
pub(crate) use reader::Reader;
use seal::Seal;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use table::{Layer, Table};
use weir_commands::shipments::{BackupKey, Place, Setback, Target};
use weir_host::Host;
use weir_host::bucket::{Bucket, Pending};
use weir_wire::{ErrorCode, refusal};
pub(crate) use writer::Writer;

use crate::mover::{Mover, Result};
use crate::section::{Blocks, Parcel, SECTION_BYTES};

/// This many small objects are read, listed or deleted at once.
const REQUESTS_AT_ONCE: usize = 16;

pub(crate) struct Vault {
    host: Host,
    bucket: Rc<dyn Bucket>,
    key: BackupKey,
}

/// The folders of a family. The first three have an object for each backup, under its identity.
const PINS: &str = "pins";
const PROGRESS: &str = "progress";
const TABLES: &str = "tables";
const PACKS: &str = "packs";

fn in_family(place: Place, name: &str) -> String {
    format!("families/{}/{name}", place.family)
}

fn path_of(place: Place, folder: &str) -> String {
    format!("{}/{}", in_family(place, folder), place.identity)
}

fn path_of_pack(place: Place, section: u64, layer: &Layer) -> String {
    format!("{}/{}/{section}-{:016x}", in_family(place, PACKS), layer.creator, layer.serial)
}

async fn ask<T>(request: Pending<'_, T>) -> Result<T> {
    request.await.map_err(|why| Setback::Passing(format!("the bucket: {why}")))
}

fn damaged(path: &str) -> Setback {
    Setback::Final(refusal!(BackupDamaged, "the object {path} is damaged, or belongs elsewhere"))
}

fn missing(path: &str) -> Setback {
    Setback::Final(refusal!(BackupDamaged, "the object {path} is missing"))
}

/// Gives `None` in place of an error that says that an object is damaged or missing.
fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Setback::Final(why)) if why.code == ErrorCode::BackupDamaged => {
            tracing::warn!(%why, "doing without an object");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

impl Vault {
    pub fn new(host: &Host, bucket: Rc<dyn Bucket>, key: BackupKey) -> Self {
        Self { host: host.clone(), bucket, key }
    }

    pub fn at(mover: &Mover, target: &Target) -> Result<Self> {
        let bucket = (mover.open_bucket)(&target.address).map_err(|why| Setback::Passing(why.0))?;
        Ok(Self::new(&mover.host, bucket, target.key))
    }

    fn sealed(&self, path: &str, record: &impl Serialize) -> Bytes {
        Seal::of(self.key, path).record(record).into()
    }

    fn opened<T: DeserializeOwned>(&self, path: &str, object: &[u8]) -> Result<T> {
        Seal::of(self.key, path).open_record(object).ok_or_else(|| damaged(path))
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        ask(self.bucket.get(path.into())).await?.map(|object| self.opened(path, &object)).transpose()
    }

    /// Leaves an object that is there as it is.
    async fn create(&self, path: &str, record: &impl Serialize) -> Result<bool> {
        ask(self.bucket.create(path.into(), self.sealed(path, record))).await
    }

    /// Returns what these layers of a section hold. A later one covers those before it.
    async fn read_layers(&self, place: Place, section: u64, layers: &[Layer]) -> Result<Parcel> {
        let read = async |&layer: &Layer| {
            let path = path_of_pack(place, section, &layer);
            let object = ask(self.bucket.get(path.clone())).await?.ok_or_else(|| missing(&path))?;
            let seal = Seal::of(self.key, &path);
            let open = move || {
                pack::open(&seal, &object, layer.index_bytes).filter(|_| object.len() == layer.bytes as usize)
            };
            self.host.offload_if_large(SECTION_BYTES as usize, open).await.ok_or_else(|| damaged(&path))
        };
        Ok(futures::future::try_join_all(layers.iter().map(read)).await?.into_iter().flatten().collect())
    }

    /// Does the same for at least a few `blocks`, and fetches only their frames.
    async fn read_frames(
        &self,
        place: Place,
        section: u64,
        layers: &[Layer],
        blocks: &Blocks,
    ) -> Result<Parcel> {
        let read = async |layer: &Layer| {
            let (path, origin) = (path_of_pack(place, section, layer), u64::from(layer.index_bytes));
            let fetch = async |range: Range<u64>| match range.is_empty() {
                true => Ok(Bytes::new()),
                false => Ok(ask(self.bucket.get_part(path.clone(), range))
                    .await?
                    .ok_or_else(|| missing(&path))?
                    .data),
            };
            let index: pack::Index = self.opened(&path, &fetch(0..origin).await?)?;
            let (frames, bytes) = index.frames_with(blocks);
            let (seal, sealed) =
                (Seal::of(self.key, &path), fetch(origin + bytes.start..origin + bytes.end).await?);
            let (bytes, open) = (sealed.len(), move || index.open_frames(&seal, frames, &sealed));
            self.host.offload_if_large(bytes, open).await.ok_or_else(|| damaged(&path))
        };
        Ok(futures::future::try_join_all(layers.iter().map(read)).await?.into_iter().flatten().collect())
    }
}
