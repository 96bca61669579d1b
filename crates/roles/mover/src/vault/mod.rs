//! The backups in one bucket. `docs/reference/formats/bucket.md` has the format, and the order in which objects come and go.
//!
//! Any number of movers, of any clusters, may use a bucket at once. Each may stop or be paused anywhere. None takes a lock.
//! A list that lacks an object, a read that finds none and an error prove nothing, so none of them lets anything be removed.

mod catalogue;
mod census;
mod deletion;
mod label;
pub mod pack;
mod reader;
mod roll;
pub mod seal;
mod sweep;
mod table;
#[cfg(test)]
mod tests;
mod writer;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
pub(crate) use reader::Reader;
use seal::Seal;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use table::{Layer, Table};
use weir_commands::shipments::{BackupKey, Place, Setback, Target, UNMARKED};
use weir_host::Host;
use weir_host::bucket::{Bucket, BucketError, Part, Pending};
use weir_wire::{ErrorCode, Subject, refusal};
pub(crate) use writer::Writer;

use crate::mover::{Mover, Places, Result};
use crate::section::{Blocks, Parcel, SECTION_BYTES};

/// This many small objects are read, listed or deleted at once.
const REQUESTS_AT_ONCE: usize = 16;
/// An object counts as missing or damaged once it has failed so many times, and the label has been read after each.
const TRIES: usize = 8;
/// The pause after an error doubles each time, so that one counts only if it has lasted for 16 s.
const FIRST_PAUSE: Duration = Duration::from_millis(128);

pub(crate) struct Vault {
    host: Host,
    bucket: Rc<dyn Bucket>,
    key: BackupKey,
    /// That of the target, if it has one yet.
    identity: Option<u64>,
    places: Rc<Places>,
    /// The serials of the packs that it has found damaged.
    marked: RefCell<BTreeSet<u64>>,
}

/// Whether an object that is not found is asked for again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Presence {
    Expected,
    Possible,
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
    request.await.map_err(passing)
}

fn passing(why: BucketError) -> Setback {
    Setback::Passing(format!("the bucket: {why}"))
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
        Self {
            host: host.clone(),
            bucket,
            key,
            identity: None,
            places: Rc::default(),
            marked: RefCell::default(),
        }
    }

    pub fn at(mover: &Mover, target: &Target) -> Result<Self> {
        let bucket = (mover.open_bucket)(&target.address).map_err(passing)?;
        let places = mover.places.borrow_mut().entry(target.name.clone()).or_default().clone();
        Ok(Self {
            identity: target.identity.get().copied(),
            places,
            ..Self::new(&mover.host, bucket, target.key)
        })
    }

    fn sealed(&self, path: &str, record: &impl Serialize) -> Bytes {
        Seal::of(self.key, path).record(record).into()
    }

    fn opened<T: DeserializeOwned>(&self, path: &str, object: &[u8]) -> Result<T> {
        Seal::of(self.key, path).open_record(object).ok_or_else(|| damaged(path))
    }

    /// A server or a file system that finds rot gives an error in place of the bytes, so one that lasts is damage too.
    async fn read<'a, T>(
        &self,
        path: &str,
        presence: Presence,
        request: impl Fn() -> Pending<'a, Option<T>>,
    ) -> Result<Option<T>> {
        let mut failure = None;
        for nth in 0..TRIES {
            if failure.is_some() {
                self.host.sleep(FIRST_PAUSE * (1 << (nth - 1))).await;
            }
            failure = match request().await {
                Ok(None) if presence == Presence::Expected => None,
                Err(BucketError::Refused(why)) => Some(why),
                outcome => return outcome.map_err(passing),
            };
            self.check_label().await?;
        }
        let unreadable =
            |why| Setback::Final(refusal!(BackupDamaged, "the object {path} cannot be read: {why}"));
        failure.map(unreadable).map_or(Ok(None), Err)
    }

    async fn get_bytes(&self, path: &str, presence: Presence) -> Result<Option<Bytes>> {
        self.read(path, presence, || self.bucket.get(path.into())).await
    }

    async fn get<T: DeserializeOwned>(&self, path: &str, presence: Presence) -> Result<Option<T>> {
        self.get_bytes(path, presence).await?.map(|object| self.opened(path, &object)).transpose()
    }

    async fn get_part(&self, path: &str, range: Range<u64>) -> Result<Part> {
        let request = || self.bucket.get_part(path.into(), range.clone());
        self.read(path, Presence::Expected, request).await?.ok_or_else(|| missing(path))
    }

    async fn list(&self, folder: String) -> Result<impl Iterator<Item = String>> {
        Ok(ask(self.bucket.list(folder)).await?.into_iter().map(|it| it.path))
    }

    async fn remove(&self, paths: impl IntoIterator<Item = String>) -> Result<()> {
        let requests = stream::iter(paths).map(|path| ask(self.bucket.delete(path)));
        requests.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    /// Leaves an object that is there as it is.
    async fn create(&self, path: &str, record: &impl Serialize) -> Result<bool> {
        ask(self.bucket.create(path.into(), self.sealed(path, record))).await
    }

    /// Every pack is read through this, so the roll hears of all damage that is seen, or else the error says so.
    async fn read_each(
        &self,
        place: Place,
        layers: &[Layer],
        read: impl AsyncFn(&Layer) -> Result<Parcel>,
    ) -> Result<Parcel> {
        let read = async |layer: &Layer| match read(layer).await {
            Err(Setback::Final(why)) if why.code == ErrorCode::BackupDamaged => {
                let is_marked = self.mark_as_damaged(place, layer.serial).await;
                Err(Setback::Final(why.naming(Subject::Cause, (!is_marked).then_some(UNMARKED))))
            }
            outcome => outcome,
        };
        let parcels = futures::future::join_all(layers.iter().map(read)).await;
        Ok(parcels.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    }

    /// Returns what these layers of a section hold. A later one covers those before it.
    async fn read_layers(&self, place: Place, section: u64, layers: &[Layer]) -> Result<Parcel> {
        let read = async |&layer: &Layer| {
            let path = path_of_pack(place, section, &layer);
            let object = self.get_bytes(&path, Presence::Expected).await?.ok_or_else(|| missing(&path))?;
            let seal = Seal::of(self.key, &path);
            let open = move || {
                pack::open(&seal, &object, layer.index_bytes).filter(|_| object.len() == layer.bytes as usize)
            };
            self.host.offload_if_large(SECTION_BYTES as usize, open).await.ok_or_else(|| damaged(&path))
        };
        self.read_each(place, layers, read).await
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
                false => self.get_part(&path, range).await.map(|it| it.data),
            };
            let index: pack::Index = self.opened(&path, &fetch(0..origin).await?)?;
            let (frames, bytes) = index.frames_with(blocks);
            let (seal, sealed) =
                (Seal::of(self.key, &path), fetch(origin + bytes.start..origin + bytes.end).await?);
            let (bytes, open) = (sealed.len(), move || index.open_frames(&seal, frames, &sealed));
            self.host.offload_if_large(bytes, open).await.ok_or_else(|| damaged(&path))
        };
        self.read_each(place, layers, read).await
    }
}
