//! Knows an import's source by its contents. `journal/knowing-a-source.md` has the design, and what can go unnoticed.
//!
//! Before the copy begins, a **survey** reads the whole source, and the cell keeps a checksum of each **stretch**. Nothing of a
//! surveyed stretch is supplied unless it matches. A guest that is ahead of the survey is served once the disk has been
//! recognized, and the survey must then find the same bytes there.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, OnceCell};
use weir_commands::shipments::Setback;
use weir_commands::shipments::hydration::{Contents, Digest, Foreign, agree, server_of};
use weir_core::compat::{Added, Gate};
use weir_wire::forward::hydration::CHUNK_BYTES;

use super::containers::check_is_raw;
use super::digests::{self, ZEROS};
use super::foreign::{Disk, For};
use super::owner::{CHUNKS_PER_SECTION, chunks_in, numbers_of};
use crate::budget::{Lane, Share};
use crate::copy::Source;
use crate::mover::{Mover, Result};
use crate::section::{BLOCK_BYTES, Blocks, Parcel, blocks_in};

/// This is a part of the stored format.
const MOST_STRETCHES: u64 = 2048;
const MOST_EARLY_CHUNKS_STORED: usize = 512;
const CHUNKS_AT_ONCE: usize = 16;
const CHUNKS_PER_STEP: u64 = 64;
const CHUNKS_PER_STATUS: u64 = 1024;
/// The command surveys for this long before it makes the volume.
const FIRST_LOOK: Duration = Duration::from_secs(2);
/// Guests that are ahead of the survey wait while what is known is read again, so that stops after this long.
const RECOGNIZED_WITHIN: Duration = Duration::from_secs(10);
/// The survey's findings count once the samples have been read again. That is done this often, or less often if it is slow.
const CONFIRM_EVERY: Duration = Duration::from_millis(500);
const WORK_PER_CONFIRMATION: u32 = 10;

pub struct Import<'a> {
    /// For chunks that are read only for their checksums.
    memory: Share,
    pub disk: Disk<'a>,
    /// It has all the early chunks.
    known: RefCell<Contents>,
    /// The checksums of a stretch's chunks, once they have been found to match the stretch's.
    chunks: RefCell<BTreeMap<u64, Rc<OnceCell<Vec<Digest>>>>>,
    /// What [`Disk::tags_seen`] was when the disk was last recognized.
    recognized_at: Mutex<Option<usize>>,
    /// It has passed for the source by its samples, and then differed.
    pub is_look_alike: Cell<bool>,
}

/// A cell that has no `gate` cannot store the contents.
pub async fn inspect(mover: &Mover, url: &str, is_raw: bool, gate: Option<Gate<12>>) -> Result<Foreign> {
    let disk = Disk::open(mover, url).await?;
    if !is_raw {
        check_is_raw(&disk).await?;
    }
    let (url, size_bytes, version) = (url.into(), disk.size_bytes, disk.first_tag.clone());
    let mut contents = Added::default();
    if let Some(gate) = gate {
        let import = Import::new(mover, disk, None).await?;
        mover.host.timeout(FIRST_LOOK, import.survey()).await.unwrap_or(Ok(()))?;
        contents = Added::new(gate, import.contents());
    }
    Ok(Foreign { url, size_bytes, version, contents })
}

impl<'a> Import<'a> {
    pub async fn open(mover: &'a Mover, meant: &Foreign) -> Result<Self> {
        let (disk, contents) = (Disk::open(mover, &meant.url).await?, meant.contents.get());
        if disk.size_bytes != meant.size_bytes || contents.is_none() && disk.first_tag != meant.version {
            return Err(disk.reject_as_another());
        }
        Self::new(mover, disk, contents).await
    }

    async fn new(mover: &'a Mover, disk: Disk<'a>, known: Option<&Contents>) -> Result<Self> {
        let samples = digests::of_samples(&disk).await?;
        if known.is_some_and(|it| !agree(&it.samples, &samples)) {
            return Err(disk.reject_as_another());
        }
        let recognized_at = Mutex::new(known.is_none().then_some(1));
        let known = RefCell::new(known.cloned().unwrap_or(Contents { samples, ..Contents::default() }));
        Ok(Self {
            memory: mover.for_surveys.share(&Lane { peer: server_of(&disk.url).into(), ..Lane::default() }),
            disk,
            known,
            chunks: RefCell::default(),
            recognized_at,
            is_look_alike: false.into(),
        })
    }

    /// Returns what the cell is to keep.
    pub fn contents(&self) -> Contents {
        let Contents { samples, stretches, early_chunks } = &*self.known.borrow();
        let early_chunks = early_chunks.iter().take(MOST_EARLY_CHUNKS_STORED).map(|(&at, &it)| (at, it));
        Contents {
            samples: samples.clone(),
            stretches: stretches.clone(),
            early_chunks: early_chunks.collect(),
        }
    }

    fn chunks_per_stretch(&self) -> u64 {
        self.disk.chunks().div_ceil(MOST_STRETCHES)
    }

    fn chunks_of(&self, stretches: Range<u64>) -> Range<u64> {
        let at = |stretch: u64| self.disk.chunks().min(stretch * self.chunks_per_stretch());
        at(stretches.start)..at(stretches.end)
    }

    /// Cuts stretches into as many as are read together.
    fn steps(&self, all: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let step = CHUNKS_PER_STEP.div_ceil(self.chunks_per_stretch());
        all.clone().step_by(step as usize).map(move |start| start..all.end.min(start + step))
    }

    fn surveyed(&self, stretch: u64) -> Option<Digest> {
        *self.known.borrow().stretches.get(stretch as usize)?
    }

    fn is_surveyed(&self, chunk: u64) -> bool {
        self.surveyed(chunk / self.chunks_per_stretch()).is_some()
    }

    fn expect_same(&self, known: Digest, found: Digest) -> Result<()> {
        self.expect(known == found)
    }

    fn expect(&self, is_same: bool) -> Result<()> {
        if is_same {
            return Ok(());
        }
        self.is_look_alike.set(true);
        Err(self.disk.reject_as_another())
    }

    async fn check_samples(&self) -> Result<()> {
        let found = digests::of_samples(&self.disk).await?;
        self.expect(agree(&self.known.borrow().samples, &found))
    }

    /// A chunk that cannot be read has its error in place of a checksum.
    async fn read_digests(&self, chunks: Range<u64>, whom: For) -> Result<Vec<Result<Digest>>> {
        let mut all = Vec::new();
        for start in chunks.clone().step_by(CHUNKS_PER_STATUS as usize) {
            let window = start..chunks.end.min(start + CHUNKS_PER_STATUS);
            let stored = self.disk.stored_among(window.clone()).await?;
            let read = async |chunk| {
                let _memory = self.memory.take(CHUNK_BYTES).await;
                match self.disk.read_chunk(chunk, whom).await {
                    Err(damage @ Setback::Final(_)) if !self.disk.is_rejected() => Ok((chunk, Err(damage))),
                    outcome => outcome.map(|data| (chunk, Ok(digests::of_bytes(&data)))),
                }
            };
            let mut found: BTreeMap<_, _> =
                stream::iter(stored).map(&read).buffer_unordered(CHUNKS_AT_ONCE).try_collect().await?;
            all.extend(window.map(|chunk| found.remove(&chunk).unwrap_or(Ok(ZEROS))));
        }
        Ok(all)
    }

    /// Returns the checksums of each stretch's chunks, or why one of those cannot be read.
    async fn read_stretches(&self, stretches: Range<u64>, whom: For) -> Result<Vec<Result<Vec<Digest>>>> {
        let all = self.read_digests(self.chunks_of(stretches), whom).await?;
        Ok(all.chunks(self.chunks_per_stretch() as usize).map(|it| it.iter().cloned().collect()).collect())
    }

    fn chunks_in_memory(&self, stretch: u64) -> Rc<OnceCell<Vec<Digest>>> {
        self.chunks.borrow_mut().entry(stretch).or_default().clone()
    }

    fn remember(&self, stretch: u64, chunks: Vec<Digest>) {
        if digests::of_parts(&chunks) != ZEROS {
            let _unless_it_is_known = self.chunks_in_memory(stretch).set(chunks);
        }
    }

    /// Compares a disk that has been opened anew, or has shown a new tag, with what is known of the source.
    async fn recognize(&self) -> Result<()> {
        let mut recognized_at = self.recognized_at.lock().await;
        while *recognized_at != Some(self.disk.tags_seen()) {
            let tags = self.disk.tags_seen();
            self.check_samples().await?;
            self.disk.host.timeout(RECOGNIZED_WITHIN, self.read_again()).await.unwrap_or(Ok(()))?;
            *recognized_at = Some(tags);
        }
        Ok(())
    }

    async fn read_again(&self) -> Result<()> {
        let Contents { early_chunks, stretches, .. } = self.known.borrow().clone();
        let compare = async |(chunk, known): (u64, Digest)| {
            let found = self.read_digests(chunk..self.disk.chunks().min(chunk + 1), For::Background).await?;
            found.into_iter().flatten().try_for_each(|found| self.expect_same(known, found))
        };
        stream::iter(early_chunks).map(Ok).try_for_each_concurrent(CHUNKS_AT_ONCE, &compare).await?;
        for step in self.steps(0..stretches.len() as u64) {
            for (stretch, found) in step.clone().zip(self.read_stretches(step, For::Background).await?) {
                if let Some((known, chunks)) = self.surveyed(stretch).zip(found.ok()) {
                    self.expect_same(known, digests::of_parts(&chunks))?;
                    self.remember(stretch, chunks);
                }
            }
        }
        Ok(())
    }

    pub async fn survey(&self) -> Result<()> {
        let (host, mut patience) = (self.disk.host, CONFIRM_EVERY);
        let stretches = self.disk.chunks().div_ceil(self.chunks_per_stretch());
        loop {
            let first = self.known.borrow().stretches.len() as u64;
            if first >= stretches {
                return self.survey_unread_again().await;
            }
            self.recognize().await?;
            let (tags, began, mut found) = (self.disk.tags_seen(), host.now(), Vec::new());
            for step in self.steps(first..stretches).take_while(|_| host.now() - began < patience) {
                found.extend(self.read_stretches(step, For::Background).await?);
            }
            let read_at = host.now();
            self.check_samples().await?;
            patience = CONFIRM_EVERY.max((host.now() - read_at) * WORK_PER_CONFIRMATION);
            if *self.recognized_at.lock().await == Some(tags) && self.disk.tags_seen() == tags {
                self.note_surveyed(first, found)?;
            }
        }
    }

    /// An error may have been a passing one, and would leave its stretch without a checksum for good.
    async fn survey_unread_again(&self) -> Result<()> {
        let stretches = self.known.borrow().stretches.len() as u64;
        let unread = Vec::from_iter((0..stretches).filter(|&it| self.surveyed(it).is_none()));
        if unread.is_empty() {
            return Ok(());
        }
        self.recognize().await?;
        let read = async |stretch: u64| {
            Ok((stretch, self.read_stretches(stretch..stretch + 1, For::Background).await?))
        };
        let tags = self.disk.tags_seen();
        let found: Vec<_> = stream::iter(unread).map(&read).buffered(CHUNKS_AT_ONCE).try_collect().await?;
        self.check_samples().await?;
        if *self.recognized_at.lock().await == Some(tags) && self.disk.tags_seen() == tags {
            found.into_iter().try_for_each(|(stretch, found)| self.note_surveyed(stretch, found))?;
        }
        Ok(())
    }

    fn note_surveyed(&self, first: u64, found: Vec<Result<Vec<Digest>>>) -> Result<()> {
        let mut known = self.known.borrow().clone();
        for (stretch, chunks) in (first..).zip(&found) {
            for (chunk, &digest) in self.chunks_of(stretch..stretch + 1).zip(chunks.iter().flatten()) {
                self.expect_same(known.early_chunks.remove(&chunk).unwrap_or(digest), digest)?;
            }
            known.stretches.resize(known.stretches.len().max(stretch as usize + 1), None);
            known.stretches[stretch as usize] = chunks.as_deref().ok().map(digests::of_parts);
        }
        self.known.replace(known);
        let whole = (first..).zip(found).filter_map(|(stretch, chunks)| Some((stretch, chunks.ok()?)));
        whole.for_each(|(stretch, chunks)| self.remember(stretch, chunks));
        Ok(())
    }

    /// Returns a surveyed chunk's checksum, if that takes no reading.
    fn at_hand(&self, chunk: u64) -> Option<Digest> {
        let (stretch, nth) = (chunk / self.chunks_per_stretch(), chunk % self.chunks_per_stretch());
        match self.surveyed(stretch)? {
            ZEROS => Some(ZEROS),
            _ => Some(self.chunks.borrow().get(&stretch)?.get()?[nth as usize]),
        }
    }

    async fn check_chunk(&self, chunk: u64, found: Digest, whom: For) -> Result<()> {
        let stretch = chunk / self.chunks_per_stretch();
        let Some(whole) = self.surveyed(stretch) else {
            let known = *self.known.borrow_mut().early_chunks.entry(chunk).or_insert(found);
            return self.expect_same(known, found);
        };
        if self.chunks_per_stretch() == 1 {
            return self.expect_same(whole, digests::of_parts(&[found]));
        }
        if self.at_hand(chunk).is_none() {
            let learn = async || {
                let chunks = self.read_stretches(stretch..stretch + 1, whom).await?.remove(0)?;
                self.expect_same(whole, digests::of_parts(&chunks)).map(|()| chunks)
            };
            self.chunks_in_memory(stretch).get_or_try_init(learn).await?;
        }
        self.expect_same(self.at_hand(chunk).expect("its stretch has been read"), found)
    }

    /// Returns what `read` has found, once the checksums that it gives of its chunks have been accepted.
    async fn checked<T>(
        &self,
        whom: For,
        read: impl AsyncFn() -> Result<(T, Vec<(u64, Digest)>)>,
    ) -> Result<T> {
        loop {
            let tags = self.disk.tags_seen();
            let (found, chunks) = read().await?;
            if !chunks.iter().all(|&(chunk, _)| self.is_surveyed(chunk)) {
                if !self.disk.shows_replacement() {
                    self.check_samples().await?;
                }
                self.recognize().await?;
                if self.disk.tags_seen() != tags {
                    continue;
                }
            }
            for (chunk, digest) in chunks {
                self.check_chunk(chunk, digest, whom).await?;
            }
            return Ok(found);
        }
    }

    pub fn as_source(&self, whom: For) -> impl Source {
        Reading { import: self, whom }
    }
}

struct Reading<'a> {
    import: &'a Import<'a>,
    whom: For,
}

impl Source for Reading<'_> {
    /// The copy looks at the zeros again too, or a disk that has changed during the survey might never be found out.
    async fn changes(&self, sections: Range<u64>) -> Result<BTreeMap<u64, Blocks>> {
        let Self { import, whom } = *self;
        let all =
            sections.start * CHUNKS_PER_SECTION..import.disk.chunks().min(sections.end * CHUNKS_PER_SECTION);
        let ask = async || {
            let stored = import.disk.stored_among(all.clone()).await?;
            let zeros = all.clone().filter(|it| !stored.contains(it)).map(|it| (it, ZEROS)).collect();
            Ok((stored, zeros))
        };
        let stored = match whom {
            For::Guest => all.clone().filter(|&it| import.at_hand(it) != Some(ZEROS)).collect(),
            For::Background => match import.checked(whom, ask).await {
                // A damaged stretch is put off when it is read, and must not hold up the others.
                Err(Setback::Final(_)) if !import.disk.is_rejected() => all.clone().collect(),
                stored => stored?,
            },
        };
        Ok(Blocks::by_section(stored.into_iter().map(|it| it * CHUNK_BYTES..(it + 1) * CHUNK_BYTES)))
    }

    async fn read(&self, section: u64, blocks: &Blocks) -> Result<Parcel> {
        let Self { import, whom } = *self;
        let chunks = Vec::from_iter(chunks_in(section).filter(|&it| blocks.contains(numbers_of(it).start)));
        let read = async || {
            let all = try_join_all(chunks.iter().map(|&it| import.disk.read_chunk(it, whom))).await?;
            let digests = chunks.iter().zip(&all).map(|(&it, data)| (it, digests::of_bytes(data))).collect();
            Ok((all, digests))
        };
        let mut parcel = Parcel::new();
        for (&chunk, mut data) in chunks.iter().zip(import.checked(whom, read).await?) {
            if !data.len().is_multiple_of(BLOCK_BYTES) {
                let mut padded = BytesMut::from(data);
                padded.resize(padded.len().next_multiple_of(BLOCK_BYTES), 0);
                data = padded.freeze();
            }
            parcel.extend(numbers_of(chunk).zip(blocks_in(&data)));
        }
        Ok(parcel)
    }
}
