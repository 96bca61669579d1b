//! A snapshot as a source, and an empty volume as a sink. Both are reached over NBD.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use weir_commands::shipments::{Base, Setback};
use weir_host::Host;
use weir_nbd::{Client, ClientError, Errno};
use weir_wire::refusal;
use weir_wire::types::writers::IN_BACKGROUND;

use crate::copy::{Sink, Source};
use crate::mover::Result;
use crate::pace::{Pace, Use};
use crate::section::{BLOCK_BYTES, Blocks, Parcel, SECTION_BYTES, blocks_in};
use crate::silence::{SILENT_AFTER, unless_silent};

const BLOCKS_PER_REQUEST: u16 = 256;
/// One export has this many bytes in flight, and this many requests.
const BYTES_IN_FLIGHT: u32 = 16 << 20;
const REQUESTS_IN_FLIGHT: u32 = 256;
const COMPARED_AT_ONCE_BYTES: u64 = 256 * SECTION_BYTES;

pub struct Export<'a> {
    host: &'a Host,
    pace: &'a Pace,
    client: Client,
    in_flight: Semaphore,
}

async fn answer<T>(
    host: &Host,
    client: Option<&Client>,
    request: impl Future<Output = std::result::Result<T, ClientError>>,
) -> Result<T> {
    match unless_silent(host, client, request).await {
        Some(Ok(answer)) => Ok(answer),
        Some(Err(why @ ClientError::Failed { errno: Errno::Io, .. })) => {
            Err(Setback::Final(refusal!(Failed, "the cluster has lost some of the volume's data: {why}")))
        }
        Some(Err(why @ ClientError::Failed { errno: Errno::NoSpace, .. })) => {
            Err(Setback::Final(refusal!(NoSpace, "the cell has no room for the volume's data: {why}")))
        }
        Some(Err(why)) => Err(Setback::Passing(format!("the gateway: {why}"))),
        None => Err(Setback::Passing(format!("the gateway has been silent for {SILENT_AFTER:?}"))),
    }
}

impl<'a> Export<'a> {
    pub async fn open(host: &'a Host, gateway: &str, pace: &'a Pace, export: &str) -> Result<Self> {
        let client =
            answer(host, None, Client::connect(host, gateway, &[export, IN_BACKGROUND].concat())).await?;
        Ok(Self { host, pace, client, in_flight: Semaphore::new(BYTES_IN_FLIGHT as usize) })
    }

    async fn answer<T>(
        &self,
        request: impl Future<Output = std::result::Result<T, ClientError>>,
    ) -> Result<T> {
        answer(self.host, Some(&self.client), request).await
    }

    pub fn check_size(&self, size_bytes: u64) -> Result<()> {
        let other = || {
            Setback::Passing("a gateway serves the volume with another size than the controller has".into())
        };
        (self.client.size_bytes() == size_bytes).then_some(()).ok_or_else(other)
    }

    async fn data_in(&self, sections: Range<u64>) -> Result<Vec<Range<u64>>> {
        self.answer(self.client.unless_zeros(self.bytes_of(sections))).await
    }

    /// Returns at least the blocks of the section that are not zeros.
    pub async fn stored_in(&self, section: u64) -> Result<Blocks> {
        Ok(Blocks::by_section(self.data_in(section..section + 1).await?).remove(&section).unwrap_or_default())
    }

    pub async fn read(&self, section: u64, blocks: &Blocks) -> Result<Parcel> {
        let stored = self.stored_in(section).await?;
        let mut parcel = Parcel::from_iter(blocks.iter().map(|block| (block, Bytes::new())));
        let stored = blocks.iter().filter(|&block| stored.contains(block)).collect();
        let read = |_, offset, bytes| self.client.read(offset, bytes);
        for (run, mut data) in self.for_runs(Use::Reading, section, &stored, read).await? {
            if data.len() < run.len() * BLOCK_BYTES {
                let mut padded = BytesMut::from(data);
                padded.resize(run.len() * BLOCK_BYTES, 0);
                data = padded.freeze();
            }
            parcel.extend(run.zip(blocks_in(&data)));
        }
        Ok(parcel)
    }

    pub async fn trim(&self, section: u64, blocks: &Blocks) -> Result<()> {
        let trim = |_, offset, bytes| self.client.zero(offset, bytes, false);
        self.for_runs(Use::Trimming, section, blocks, trim).await.map(drop)
    }

    fn bytes_of(&self, sections: Range<u64>) -> Range<u64> {
        sections.start * SECTION_BYTES..self.client.size_bytes().min(sections.end * SECTION_BYTES)
    }

    /// Makes a request for each run of the blocks, many at once. The last block of a volume may be a part of one.
    async fn for_runs<T, F>(
        &self,
        kind: Use,
        section: u64,
        blocks: &Blocks,
        request: impl Fn(Range<u16>, u64, u32) -> F,
    ) -> Result<Vec<(Range<u16>, T)>>
    where
        F: Future<Output = std::result::Result<T, ClientError>>,
    {
        let send = async |run: Range<u16>| {
            let [start, end] = [run.start, run.end]
                .map(|block| section * SECTION_BYTES + u64::from(block) * BLOCK_BYTES as u64);
            let bytes = (end.min(self.client.size_bytes()) - start) as u32;
            let _room = self.in_flight.acquire_many(bytes.max(BYTES_IN_FLIGHT / REQUESTS_IN_FLIGHT)).await;
            let send = async || self.answer(request(run.clone(), start, bytes)).await;
            self.pace.run(self.host, kind, bytes, send).await.map(|answer| (run, answer))
        };
        stream::iter(blocks.runs(BLOCKS_PER_REQUEST))
            .map(&send)
            .buffer_unordered(REQUESTS_IN_FLIGHT as usize)
            .try_collect()
            .await
    }
}

/// It writes no block of zeros, since the volume began with nothing else.
pub struct Filling<'a> {
    pub export: Export<'a>,
    pub copies: u8,
}

impl Sink for Filling<'_> {
    type Plan = ();

    async fn plan(&self, _: u64, changed: Blocks) -> Result<(Blocks, ())> {
        Ok((changed, ()))
    }

    async fn write(&self, section: u64, (): (), parcel: Parcel) -> Result<()> {
        let blocks = parcel.iter().filter(|(_, data)| !data.is_empty()).map(|(&block, _)| block).collect();
        let write = |run: Range<u16>, offset, bytes: u32| {
            let mut data = BytesMut::with_capacity(run.len() * BLOCK_BYTES);
            parcel.range(run).for_each(|(_, block)| data.extend_from_slice(block));
            self.export.client.write(offset, data.freeze().slice(..bytes as usize))
        };
        self.export.for_runs(Use::Writing { copies: self.copies }, section, &blocks, write).await.map(drop)
    }

    async fn save(&self, _: u64) -> Result<()> {
        self.export.answer(self.export.client.flush()).await
    }
}

pub struct Snapshot<'a> {
    export: Export<'a>,
    /// The comparison with the base, and how many sections the sink has from that.
    base: Option<(Client, u64)>,
    /// In these sections all its data counts as changed.
    pub whole: Range<u64>,
}

impl<'a> Snapshot<'a> {
    pub async fn open(
        host: &'a Host,
        gateway: &str,
        pace: &'a Pace,
        name: &str,
        size_bytes: u64,
        base: Option<(&str, u64)>,
    ) -> Result<Self> {
        let export = Export::open(host, gateway, pace, name).await?;
        export.check_size(size_bytes)?;
        let base = match base {
            Some((base, sections @ 1..)) => {
                Some((answer(host, None, Client::comparing(host, gateway, name, base)).await?, sections))
            }
            _ => None,
        };
        Ok(Self { export, base, whole: 0..0 })
    }
}

/// Returns the sections in which a base differs from what it may pass on, unless it is the volume's own and passes on all.
pub async fn foreign_sections(host: &Host, gateway: &str, base: &Base) -> Result<Option<BTreeSet<u64>>> {
    let Some(common) = base.common.get() else { return Ok(None) };
    let client = answer(host, None, Client::comparing(host, gateway, &base.export, common)).await?;
    let (size_bytes, mut sections) = (client.size_bytes(), BTreeSet::new());
    for start in (0..size_bytes).step_by(COMPARED_AT_ONCE_BYTES as usize) {
        let compared = start..size_bytes.min(start + COMPARED_AT_ONCE_BYTES);
        let changed = match answer(host, Some(&client), client.changed(compared.clone())).await {
            Err(Setback::Final(_)) => vec![compared],
            changed => changed?,
        };
        sections.extend(
            changed.into_iter().flat_map(|it| it.start / SECTION_BYTES..it.end.div_ceil(SECTION_BYTES)),
        );
    }
    Ok(Some(sections))
}

impl Source for Snapshot<'_> {
    async fn changes(&self, sections: Range<u64>) -> Result<BTreeMap<u64, Blocks>> {
        let border =
            self.base.as_ref().map_or(0, |&(_, sections)| sections).clamp(sections.start, sections.end);
        let (compared, mut ranges) =
            (self.export.bytes_of(sections.start..border), self.export.data_in(border..sections.end).await?);
        let whole = self.whole.start.max(sections.start)..self.whole.end.min(border);
        if !whole.is_empty() {
            ranges.extend(self.export.data_in(whole).await?);
        }
        if let Some((base, _)) = &self.base {
            match answer(self.export.host, Some(base), base.changed(compared.clone())).await {
                // What the base has lost must not stop every later backup.
                Err(Setback::Final(_)) => ranges.push(compared),
                changed => ranges.extend(changed?),
            }
        }
        Ok(Blocks::by_section(ranges))
    }

    async fn read(&self, section: u64, blocks: &Blocks) -> Result<Parcel> {
        self.export.read(section, blocks).await
    }
}
