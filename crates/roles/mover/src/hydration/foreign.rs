//! Reads a disk outside Weir: a read-only NBD export, or a raw image in a folder or on a web server.
//!
//! Nothing here says which disk that is. See [`import`](super::import).

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Semaphore;
use weir_commands::shipments::Setback;
use weir_commands::shipments::hydration::Location;
use weir_host::bucket::{Bucket, BucketError, Part};
use weir_host::{Host, Signal};
use weir_nbd::{Client, ClientError, Errno};
use weir_wire::forward::hydration::CHUNK_BYTES;
use weir_wire::{AdminError, refusal};

use crate::mover::{Mover, Result};
use crate::silence::{SILENT_AFTER, unless_silent};

/// A read that fails or finds nothing at once is made again for this long, since all of many must succeed.
const REPEATED_FOR: Duration = Duration::from_secs(2);
const BETWEEN_REPEATS: Duration = Duration::from_millis(50);
/// An export's replies share one stream, so a guest waits behind this many chunks.
const EXPORT_CHUNKS_IN_FLIGHT: usize = 4;
const IMAGE_CHUNKS_IN_FLIGHT: usize = 32;
/// With this many, an image's tags are taken to say nothing.
const MOST_TAGS: usize = 8;

/// Who waits for a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum For {
    Guest,
    Background,
}

pub struct Disk<'a> {
    pub host: &'a Host,
    pub url: String,
    pub size_bytes: u64,
    /// An image's tag when it was opened.
    pub first_tag: String,
    way: Way,
    in_background: Semaphore,
    tags: RefCell<BTreeSet<String>>,
    /// Why nothing more is to be taken from it.
    rejection: Cell<Option<AdminError>>,
    is_rejected: (Cell<bool>, Signal),
}

enum Way {
    Export(Client),
    Image(Rc<dyn Bucket>, String),
}

pub fn unusable(url: &str, why: impl Display) -> Setback {
    Setback::Final(refusal!(WrongSource, "{url} {why}"))
}

async fn answer<T>(
    host: &Host,
    url: &str,
    client: Option<&Client>,
    request: impl Future<Output = std::result::Result<T, ClientError>>,
) -> Result<T> {
    match unless_silent(host, client, request).await {
        Some(Ok(answer)) => Ok(answer),
        Some(Err(
            why @ (ClientError::Failed { errno: Errno::Io | Errno::Invalid, .. } | ClientError::Refused(_)),
        )) => Err(unusable(url, format!("cannot be read: {why}"))),
        Some(Err(why)) => Err(Setback::Passing(format!("{url}: {why}"))),
        None => Err(Setback::Passing(format!("{url} has been silent for {SILENT_AFTER:?}"))),
    }
}

async fn part_of(
    host: &Host,
    (bucket, name): (&dyn Bucket, &str),
    url: &str,
    range: Range<u64>,
) -> Result<Option<Part>> {
    let deadline = host.now() + REPEATED_FOR;
    loop {
        match bucket.get_part(name.into(), range.clone()).await {
            Err(_) | Ok(None) if host.now() < deadline => host.sleep(BETWEEN_REPEATS).await,
            // A web server that is restarting answers in the same way.
            Err(BucketError::Refused(why)) if url.starts_with("file:") => {
                return Err(unusable(url, format!("cannot be read: {why}")));
            }
            outcome => return outcome.map_err(|why| Setback::Passing(format!("{url}: {why}"))),
        }
    }
}

impl<'a> Disk<'a> {
    pub async fn open(mover: &'a Mover, url: &str) -> Result<Self> {
        let host = &mover.host;
        let (way, size_bytes, first_tag, in_flight) = match Location::parse(url).map_err(Setback::Final)? {
            Location::Export { address, export } => {
                let client = answer(host, url, None, Client::in_the_clear(host, &address, &export)).await?;
                if !client.export().is_read_only {
                    let why = "can be written, and a source must not change: serve it read-only";
                    return Err(unusable(url, why));
                }
                let size_bytes = client.size_bytes();
                (Way::Export(client), size_bytes, String::new(), EXPORT_CHUNKS_IN_FLIGHT)
            }
            Location::Image { folder, name } => {
                let bucket =
                    (mover.open_bucket)(&folder).map_err(|why| Setback::Passing(format!("{url}: {why}")))?;
                let part = part_of(host, (&*bucket, &name), url, 0..1).await?;
                let Part { object_bytes, version, .. } = part.ok_or_else(|| unusable(url, "is missing"))?;
                (Way::Image(bucket, name), object_bytes, version, IMAGE_CHUNKS_IN_FLIGHT)
            }
        };
        if size_bytes == 0 {
            return Err(unusable(url, "is empty"));
        }
        let (tags, in_background) = (RefCell::new([first_tag.clone()].into()), Semaphore::new(in_flight));
        let (url, (rejection, is_rejected)) = (url.into(), Default::default());
        Ok(Self { host, url, size_bytes, first_tag, way, in_background, tags, rejection, is_rejected })
    }

    pub fn chunks(&self) -> u64 {
        self.size_bytes.div_ceil(CHUNK_BYTES)
    }

    /// This grows when an image shows a new tag. It may then have been replaced, or only touched, or come from another server.
    pub fn tags_seen(&self) -> usize {
        self.tags.borrow().len()
    }

    /// Whether it would show a new tag, or lose its connection, if it were replaced.
    pub fn shows_replacement(&self) -> bool {
        matches!(self.way, Way::Export(_)) || self.tags_seen() < MOST_TAGS && !self.tags.borrow().contains("")
    }

    /// Ends its use, where any other final error concerns only the bytes that were asked for.
    pub fn reject(&self, why: impl Display) -> Setback {
        let why = refusal!(WrongSource, "{} {why}", self.url);
        self.rejection.set(Some(why.clone()));
        self.is_rejected.0.set(true);
        self.is_rejected.1.raise();
        Setback::Final(why)
    }

    pub fn reject_as_another(&self) -> Setback {
        self.reject(
            "is not the disk that the import began with: put that back, or say where it is with `weir volume import \
             --again`",
        )
    }

    pub fn is_rejected(&self) -> bool {
        self.is_rejected.0.get()
    }

    pub async fn rejection(&self) -> Setback {
        Setback::Final(self.is_rejected.1.until_some(|| self.rejection.take()).await)
    }

    /// The `range` is cut off at the disk's end.
    pub async fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let range = range.start..range.end.min(self.size_bytes);
        let bytes = range.end.saturating_sub(range.start);
        match &self.way {
            _ if bytes == 0 => Ok(Bytes::new()),
            Way::Export(client) => {
                let deadline = self.host.now() + REPEATED_FOR;
                loop {
                    match answer(self.host, &self.url, Some(client), client.read(range.start, bytes as u32))
                        .await
                    {
                        Err(Setback::Final(_)) if self.host.now() < deadline => {
                            self.host.sleep(BETWEEN_REPEATS).await
                        }
                        outcome => return outcome,
                    }
                }
            }
            Way::Image(bucket, name) => {
                let part = part_of(self.host, (&**bucket, name), &self.url, range).await?;
                let Part { data, object_bytes, version } = part.ok_or_else(|| self.reject("is missing"))?;
                if self.tags_seen() < MOST_TAGS {
                    self.tags.borrow_mut().insert(version);
                }
                let is_same_size = (object_bytes, data.len() as u64) == (self.size_bytes, bytes);
                is_same_size.then_some(data).ok_or_else(|| self.reject_as_another())
            }
        }
    }

    pub async fn read_chunk(&self, chunk: u64, whom: For) -> Result<Bytes> {
        let _turn = if whom == For::Background { self.in_background.acquire().await.ok() } else { None };
        self.read(chunk * CHUNK_BYTES..(chunk + 1) * CHUNK_BYTES).await
    }

    /// Leaves out those that an export says are zeros.
    pub async fn stored_among(&self, chunks: Range<u64>) -> Result<BTreeSet<u64>> {
        if let Way::Export(client) = &self.way
            && client.has_status()
        {
            let all = chunks.start * CHUNK_BYTES..self.size_bytes.min(chunks.end * CHUNK_BYTES);
            let chunks_of = |it: Range<u64>| it.start / CHUNK_BYTES..it.end.div_ceil(CHUNK_BYTES);
            match answer(self.host, &self.url, Some(client), client.unless_zeros(all)).await {
                Err(Setback::Final(_)) => {}
                stored => return Ok(stored?.into_iter().flat_map(chunks_of).collect()),
            }
        }
        Ok(chunks.collect())
    }
}
