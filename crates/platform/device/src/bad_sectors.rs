//! Tells a bad sector from a passing error and from a dead device, and reads what lies around it.
//!
//! A sector is bad if it keeps failing while the device answers other reads in between.

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::BytesMut;
use weir_host::device::covering;
use weir_wire::node::Class;

use crate::health::Health;
use crate::{Device, Priority};

const ATTEMPTS: u32 = 8;
/// A drive that takes this long over its errors has made many attempts of its own, so two of ours are enough.
const LONG_ENOUGH: Duration = Duration::from_secs(5);
/// A range that fails is cut into this many. Halving would take more reads that fail, and each of those may take seconds.
const PARTS: u64 = 16;
/// A sector that takes this long to fail is left alone for a while. Otherwise every read of it might outlast its caller.
const SLOW_FAILURE: Duration = Duration::from_secs(1);
const SPARED_FOR: Duration = Duration::from_secs(600);

/// What a read does when it has met a bad sector.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AtBadSector {
    /// All that follows reads as zeros too.
    Stop,
    GoOn,
}

/// What could be read of a range.
pub struct Readable {
    /// Bad sectors are zeros here.
    pub bytes: BytesMut,
    /// The parts of the range that lie on bad sectors, in order, as offsets into the device.
    pub bad: Vec<Range<u64>>,
}

/// Callers that have timed out ask again. If each then searched too, they could slow one another so that none finishes.
struct Search<'a>(&'a Health, Range<u64>);

impl Drop for Search<'_> {
    fn drop(&mut self) {
        self.0.searches.borrow_mut().retain(|range| *range != self.1);
        self.0.changed.raise();
    }
}

impl Device {
    /// Like [`Device::read`], but an error means that the whole device does not answer, and says nothing about the range.
    pub async fn read_around_bad_sectors(
        &self,
        who: impl Into<Priority>,
        offset: u64,
        bytes: usize,
        at_bad_sector: AtBadSector,
    ) -> io::Result<Readable> {
        let (who, wanted) = (who.into(), self.range(offset, bytes as u64)?);
        if who.class != Class::Client {
            self.searched(&wanted).await;
        }
        if !self.has_been_bad(&wanted)
            && let Some(bytes) = self.attempt(who, &wanted).await?
        {
            return Ok(Readable { bytes, bad: Vec::new() });
        }
        Box::pin(self.read_in_parts(who, wanted, at_bad_sector)).await
    }

    async fn searched(&self, range: &Range<u64>) {
        let health = &self.dispatcher().health;
        let is_apart = |other: &Range<u64>| other.end <= range.start || range.end <= other.start;
        health.changed.until(|| health.searches.borrow().iter().all(is_apart)).await;
    }

    async fn read_in_parts(
        &self,
        who: Priority,
        wanted: Range<u64>,
        at_bad_sector: AtBadSector,
    ) -> io::Result<Readable> {
        self.searched(&wanted).await;
        let health = &self.dispatcher().health;
        health.searches.borrow_mut().push(wanted.clone());
        let _search = Search(health, wanted.clone());
        let within = |offset: u64| (offset - wanted.start) as usize;
        let mut found = Readable { bytes: BytesMut::zeroed(within(wanted.end)), bad: Vec::new() };
        let mut unread = Vec::from_iter(self.parts_of(&wanted).rev());
        while let Some(part) = unread.pop() {
            let is_one_sector = self.parts_of(&part).nth(1).is_none();
            let bytes = match is_one_sector {
                true => self.read_sector(who, &part).await?,
                false if self.has_been_bad(&part) => None,
                false => self.attempt(who, &part).await?,
            };
            match bytes {
                Some(bytes) => found.bytes[within(part.start)..within(part.end)].copy_from_slice(&bytes),
                None if is_one_sector => found.bad.push(part),
                None => unread.extend(self.parts_of(&part).rev()),
            }
            if at_bad_sector == AtBadSector::Stop && !found.bad.is_empty() {
                break;
            }
        }
        Ok(found)
    }

    /// Returns None if the sector is bad. One that has been bad before is still tried once, unless that was slow just now.
    async fn read_sector(&self, who: Priority, part: &Range<u64>) -> io::Result<Option<BytesMut>> {
        let (host, known) = (&self.dispatcher().host, &self.dispatcher().health.bad_sectors);
        let (sector, mut failing_for) = (self.sectors_of(part).start, Duration::ZERO);
        let before = known.borrow().0.get(&sector).copied();
        if before.is_some_and(|it| host.now() < it.spared_until) {
            return self.probe(who.class).await.map(|()| None);
        }
        for attempts in 1..=ATTEMPTS {
            let began = host.now();
            if let Some(bytes) = self.attempt(who, part).await? {
                known.borrow_mut().0.remove(&sector);
                return Ok(Some(bytes));
            }
            failing_for += host.now() - began;
            self.probe(who.class).await?;
            if self.has_been_bad(part) || attempts > 1 && failing_for >= LONG_ENOUGH {
                break;
            }
        }
        let mut known = known.borrow_mut();
        let sector = known.remember(sector);
        // A write during the attempt may have mended it, and only a sector that was known counts those.
        if failing_for >= SLOW_FAILURE && before.is_some_and(|it| it.writes == sector.writes) {
            sector.spared_until = host.now() + SPARED_FOR;
        }
        Ok(None)
    }

    /// Returns None if the read fails by itself. A failure of the device cuts off good reads too, so that is an error.
    async fn attempt(&self, who: Priority, range: &Range<u64>) -> io::Result<Option<BytesMut>> {
        let health = &self.dispatcher().health;
        let retries = health.retries.get();
        match self.read(who, range.start, (range.end - range.start) as usize).await {
            Err(error) if health.check().is_err() || health.retries.get() != retries => Err(error),
            outcome => Ok(outcome.ok()),
        }
    }

    /// Whether a plain read of the range might wait for seconds on a bad sector.
    pub(crate) fn is_suspect(&self, range: &Range<u64>) -> bool {
        self.has_been_bad(range) || !self.dispatcher().health.searches.borrow().is_empty()
    }

    fn has_been_bad(&self, range: &Range<u64>) -> bool {
        let known = self.dispatcher().health.bad_sectors.borrow();
        !range.is_empty() && known.0.range(self.sectors_of(range)).next().is_some()
    }

    fn sectors_of(&self, range: &Range<u64>) -> Range<u64> {
        covering(range.start, (range.end - range.start) as usize, self.dispatcher().sector_bytes)
    }

    /// Cuts a range where sectors end.
    fn parts_of(&self, range: &Range<u64>) -> impl DoubleEndedIterator<Item = Range<u64>> + use<> {
        let (&Range { start, end }, sectors) = (range, self.sectors_of(range));
        let bytes = sectors.end - sectors.start;
        let step = bytes.div_ceil(PARTS).next_multiple_of(self.dispatcher().sector_bytes as u64);
        let starts = (0..bytes.div_ceil(step)).map(move |nth| sectors.start + nth * step);
        starts.map(move |first| first.max(start)..end.min(first + step))
    }
}
