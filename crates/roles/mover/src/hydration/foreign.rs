//! A disk outside Weir as a source: a read-only NBD export, or a raw image in a folder or on a web server.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use weir_commands::shipments::Setback;
use weir_commands::shipments::hydration::{Foreign, Location};
use weir_host::Host;
use weir_host::bucket::{Bucket, Part};
use weir_nbd::{Client, ClientError, Errno};
use weir_wire::refusal;

use crate::copy::Source;
use crate::mover::{Mover, Result};
use crate::section::{BLOCK_BYTES, Blocks, Parcel, SECTION_BYTES, blocks_in};

const BLOCKS_PER_REQUEST: u16 = 512;
const REQUESTS_PER_SECTION: usize = 2;
const ANSWERED_WITHIN: Duration = Duration::from_secs(20);
/// The guest of a volume that held one of these as it is would not find its disk.
const CONTAINERS: [(&[u8], &str); 8] = [
    (b"QFI\xfb", "a qcow2 image"),
    (b"KDMV", "a VMDK image"),
    (b"vhdxfile", "a VHDX image"),
    (b"conectix", "a VHD image"),
    (b"<<< ", "a VDI image"),
    (b"\xfd7zXZ\0", "compressed with xz"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd"),
    (b"\x1f\x8b\x08", "compressed with gzip"),
];

pub struct Disk<'a> {
    host: &'a Host,
    pub found: Foreign,
    way: Way,
}

enum Way {
    Export(Client),
    Image(Rc<dyn Bucket>, String),
}

fn unusable(url: &str, why: impl std::fmt::Display) -> Setback {
    Setback::Final(refusal!(WrongSource, "{url} {why}"))
}

fn replaced(url: &str) -> Setback {
    unusable(url, "has changed since the import began")
}

async fn answer<T>(
    host: &Host,
    url: &str,
    request: impl Future<Output = std::result::Result<T, ClientError>>,
) -> Result<T> {
    match host.timeout(ANSWERED_WITHIN, request).await {
        Ok(Ok(answer)) => Ok(answer),
        Ok(Err(
            why @ (ClientError::Failed { errno: Errno::Io | Errno::Invalid, .. } | ClientError::Refused(_)),
        )) => Err(unusable(url, format!("cannot be read: {why}"))),
        Ok(Err(why)) => Err(Setback::Passing(format!("{url}: {why}"))),
        Err(_) => Err(Setback::Passing(format!("{url} has given no answer in {ANSWERED_WITHIN:?}"))),
    }
}

async fn part_of(bucket: &dyn Bucket, name: &str, url: &str, range: Range<u64>) -> Result<Part> {
    let part =
        bucket.get_part(name.into(), range).await.map_err(|why| Setback::Passing(format!("{url}: {why}")))?;
    part.ok_or_else(|| unusable(url, "is missing"))
}

impl<'a> Disk<'a> {
    pub async fn find(mover: &'a Mover, url: &str) -> Result<Self> {
        let (way, size_bytes, version) = match Location::parse(url).map_err(Setback::Final)? {
            Location::Export { address, export } => {
                let client =
                    answer(&mover.host, url, Client::in_the_clear(&mover.host, &address, &export)).await?;
                if !client.export().is_read_only {
                    return Err(unusable(
                        url,
                        "can be written, and a source must not change: serve it read-only",
                    ));
                }
                let size_bytes = client.size_bytes();
                (Way::Export(client), size_bytes, String::new())
            }
            Location::Image { folder, name } => {
                let bucket =
                    (mover.open_bucket)(&folder).map_err(|why| Setback::Passing(format!("{url}: {why}")))?;
                let Part { data, object_bytes, version } = part_of(&*bucket, &name, url, 0..8).await?;
                if let Some((_, kind)) = CONTAINERS.iter().find(|(magic, _)| data.starts_with(magic)) {
                    let remedy = "unpack it, or serve it with `qemu-nbd --read-only --persistent --shared 0`";
                    return Err(unusable(url, format!("is {kind}, and not a raw image: {remedy}")));
                }
                (Way::Image(bucket, name), object_bytes, version)
            }
        };
        if size_bytes == 0 {
            return Err(unusable(url, "is empty"));
        }
        Ok(Self { host: &mover.host, found: Foreign { url: url.into(), size_bytes, version }, way })
    }

    pub async fn open(mover: &'a Mover, meant: &Foreign) -> Result<Self> {
        Some(Self::find(mover, &meant.url).await?)
            .filter(|it| it.found == *meant)
            .ok_or_else(|| replaced(&meant.url))
    }

    async fn read_bytes(&self, range: Range<u64>) -> Result<Bytes> {
        let (Foreign { url, size_bytes, version }, bytes) = (&self.found, range.end - range.start);
        match &self.way {
            Way::Export(client) => answer(self.host, url, client.read(range.start, bytes as u32)).await,
            Way::Image(bucket, name) => {
                let part = part_of(&**bucket, name, url, range).await?;
                let is_same = (part.object_bytes, &part.version, part.data.len() as u64)
                    == (*size_bytes, version, bytes);
                is_same.then_some(part.data).ok_or_else(|| replaced(url))
            }
        }
    }
}

impl Source for Disk<'_> {
    async fn changes(&self, sections: Range<u64>) -> Result<BTreeMap<u64, Blocks>> {
        let all = sections.start * SECTION_BYTES..self.found.size_bytes.min(sections.end * SECTION_BYTES);
        if let Way::Export(client) = &self.way
            && client.has_status()
        {
            match answer(self.host, &self.found.url, client.unless_zeros(all.clone())).await {
                Err(Setback::Final(_)) => {}
                stored => return stored.map(Blocks::by_section),
            }
        }
        Ok(Blocks::by_section([all]))
    }

    async fn read(&self, section: u64, blocks: &Blocks) -> Result<Parcel> {
        let read = async |run: Range<u16>| {
            let [start, end] = [run.start, run.end]
                .map(|block| section * SECTION_BYTES + u64::from(block) * BLOCK_BYTES as u64);
            let mut data = self.read_bytes(start..end.min(self.found.size_bytes)).await?;
            if data.len() < run.len() * BLOCK_BYTES {
                let mut padded = BytesMut::from(data);
                padded.resize(run.len() * BLOCK_BYTES, 0);
                data = padded.freeze();
            }
            Ok(Vec::from_iter(run.zip(blocks_in(&data))))
        };
        let runs = stream::iter(blocks.runs(BLOCKS_PER_REQUEST)).map(&read).buffered(REQUESTS_PER_SECTION);
        Ok(runs.try_concat().await?.into_iter().collect())
    }
}
