//! Supplies a volume that is in use with the blocks of its source: at once what guests wait for, and the rest at the cell's pace.
//!
//! Damage ends nothing, since the guest needs all that is sound. It is reported, and tried again until it has been mended or the
//! guest has written over it.

mod containers;
mod digests;
mod foreign;
pub mod import;
mod owner;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use weir_commands::shipments::Setback;
use weir_commands::shipments::hydration::{self, Foreign, HydrationWork};
use weir_host::Backoff;
use weir_wire::forward::hydration::{CHUNK_BYTES, Content, SupplyError};
use weir_wire::{AdminError, ErrorCode, refusal};

use self::foreign::For;
use self::import::Import;
use self::owner::{CHUNKS_PER_SECTION, Owner, blocks_of, chunks_in, numbers_of};
use crate::budget::Share;
use crate::copy::{SECTIONS_PER_WINDOW, Sink, Source, copy};
use crate::job::{Job, Progress};
use crate::mover::Result;
use crate::pace::Use;
use crate::section::{Blocks, Parcel, SECTION_BYTES};
use crate::vault::{Reader, Vault};

/// So many of one volume's chunks are fetched for guests at once.
const WANTED_AT_ONCE: usize = 16;
/// The others of a lane only fetch what guests wait for, so that some volumes are whole soon.
const COPIED_AT_ONCE: usize = 4;
/// A gateway asks again for what a guest still wants, so only the rest is offered more than once.
const OFFERS: [u32; 2] = [1, 6];
const AFTER_REFUSAL: Backoff = Backoff { first: Duration::from_millis(250), longest: Duration::from_secs(8) };
/// One round of tries ends once so many damaged chunks have failed again.
const FAILURES_PER_ROUND: usize = 64;
const BETWEEN_ROUNDS: Duration = Duration::from_secs(10);
const REPORT_CONTENTS_EVERY: Duration = Duration::from_millis(250);

struct Hydrator<'a, S> {
    job: &'a Job,
    work: &'a HydrationWork,
    /// What guests wait for must not queue behind the rest.
    for_guests: Line<'a, S>,
    for_the_rest: Line<'a, S>,
    /// The sections that could not be read or supplied as a whole.
    damaged: RefCell<BTreeSet<u64>>,
    /// The copy has stopped, since the owner does not take this chunk for now.
    refused: Cell<Option<u64>>,
}

struct Line<'a, S> {
    source: &'a S,
    owner: Owner<'a>,
    memory: Share,
}

/// Why a volume still needs a chunk.
enum Lack {
    /// It has no owner, or that has no controller or no memory.
    NotNow,
    Fault(AdminError),
}

/// It never fails for good.
pub async fn hydrate(job: &Job, work: HydrationWork) -> Result<()> {
    let (Job { mover, progress, .. }, is_look_alike) = (job, Cell::new(false));
    let outcome = async {
        match (&work.source, &work.target) {
            (hydration::Source::Backup(backup), Some(target)) => {
                let vault = Vault::at(mover, target)?;
                vault.check_label().await?;
                let source = Reader::pinned(&vault, backup, work.id).await?;
                let it = Hydrator::new(job, &work, [&source; 2]).await?;
                it.beside_guests(it.supply_the_rest()).await
            }
            (hydration::Source::Backup(_), None) => Err(Setback::Passing("its target is gone".into())),
            (hydration::Source::Foreign(meant), _) => {
                let import = Import::open(mover, meant).await?;
                let outcome = run_import(job, &work, &import, meant).await;
                is_look_alike.set(import.is_look_alike.get());
                outcome
            }
        }
    };
    let why = match outcome.await {
        Err(Setback::Final(why)) => why,
        outcome => return outcome,
    };
    // Guests get errors for a while, and then the source is opened again.
    progress.fault.replace(Some(why.clone()));
    let source = Unreadable(why.clone());
    let it = Hydrator::new(job, &work, [&source; 2]).await?;
    let refusing = it.beside_guests(async {
        // Guests may have been given blocks of a look-alike, which must not pass for done.
        if is_look_alike.get() || !it.pass_what_is_not_needed().await {
            std::future::pending().await
        }
        Ok(())
    });
    mover.host.timeout(BETWEEN_ROUNDS, refusing).await.unwrap_or(Err(Setback::Passing(why.message)))
}

async fn run_import(job: &Job, work: &HydrationWork, import: &Import<'_>, meant: &Foreign) -> Result<()> {
    let Job { mover, progress, .. } = job;
    let sources = [For::Guest, For::Background].map(|whom| import.as_source(whom));
    let it = Hydrator::new(job, work, sources.each_ref()).await?;
    let report = || drop(progress.contents.replace(meant.contents.clone().map(|_| import.contents())));
    let supplying = it.beside_guests(async {
        import.survey().await?;
        report();
        it.supply_the_rest().await
    });
    let watching = async {
        loop {
            match mover.host.timeout(REPORT_CONTENTS_EVERY, import.disk.rejection()).await {
                Ok(rejection) => return Err(rejection),
                Err(_) => report(),
            }
        }
    };
    let outcome = select(pin!(watching), pin!(supplying)).await.factor_first().0;
    report();
    outcome
}

impl<'a, S: Source> Hydrator<'a, S> {
    /// The first of the `sources` is read for guests.
    async fn new(job: &'a Job, work: &'a HydrationWork, sources: [&'a S; 2]) -> Result<Self> {
        let Job { mover, lane, .. } = job;
        let cell = mover.client.cell_numbered(work.volume.cell).await;
        let (cell, budgets) =
            (cell.map_err(|why| Setback::Passing(why.message))?, [&mover.for_guests, &mover.for_sections]);
        let [for_guests, for_the_rest] = [0, 1].map(|nth| Line {
            source: sources[nth],
            owner: Owner::new(cell, work.volume, &job.last_owner, OFFERS[nth]),
            memory: budgets[nth].share(lane),
        });
        Ok(Self {
            job,
            work,
            for_guests,
            for_the_rest,
            damaged: RefCell::default(),
            refused: Cell::default(),
        })
    }

    async fn beside_guests(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        match select(pin!(work), pin!(self.serve_guests())).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right((failed, _)) => failed.map(|never| match never {}),
        }
    }

    async fn serve_guests(&self) -> Result<Infallible> {
        let under_way = RefCell::new(BTreeSet::new());
        let wanted = stream::repeat(()).then(|()| self.for_guests.owner.wanted());
        let wanted = wanted.map_ok(|chunks| stream::iter(chunks).map(Ok)).try_flatten();
        let serve = async |chunk| {
            if under_way.borrow_mut().insert(chunk) {
                if let Some(Lack::Fault(why)) = self.supply_chunk(&self.for_guests, chunk).await? {
                    self.note_fault(why);
                }
                under_way.borrow_mut().remove(&chunk);
            }
            Ok(())
        };
        wanted.try_for_each_concurrent(WANTED_AT_ONCE, &serve).await?;
        unreachable!("the questions never end")
    }

    fn note_fault(&self, why: AdminError) {
        self.job.progress.fault.borrow_mut().get_or_insert(why);
    }

    async fn supply_chunk(
        &self,
        Line { source, owner, memory }: &Line<'_, S>,
        chunk: u64,
    ) -> Result<Option<Lack>> {
        let _memory = memory.take(CHUNK_BYTES).await;
        let (section, sections) = (chunk / CHUNKS_PER_SECTION, self.size_bytes().div_ceil(SECTION_BYTES));
        let supply = async {
            if let Some(stored) = source.changes(section..section + 1).await?.remove(&section) {
                let blocks = numbers_of(chunk).filter(|&it| stored.contains(it)).collect();
                return Ok(owner.supply_blocks(chunk, &source.read(section, &blocks).await?).await);
            }
            // A trim or a scan of free space would otherwise ask for each chunk.
            let window = section..sections.min(section + SECTIONS_PER_WINDOW);
            let end = source.changes(window.clone()).await?.into_keys().next().unwrap_or(window.end);
            let chunks = section * CHUNKS_PER_SECTION..end.max(section + 1) * CHUNKS_PER_SECTION;
            Ok(owner.supply(Content::Zeros { chunks }).await)
        };
        match supply.await {
            Ok(outcome) => Ok(outcome.err().map(lack_of)),
            Err(Setback::Final(why)) => {
                let at = chunk * CHUNK_BYTES;
                let why =
                    why.context(format!("bytes {at} to {}", self.size_bytes().min(at + CHUNK_BYTES) - 1));
                Ok(owner.supply(Content::Unreadable { chunk }).await.err().map(|_| Lack::Fault(why)))
            }
            Err(passing) => Err(passing),
        }
    }

    fn size_bytes(&self) -> u64 {
        self.work.source.size_bytes()
    }

    /// Moves the cursor past what guests have written over. That writes nothing, so it keeps no pace. Returns whether that is all.
    async fn pass_what_is_not_needed(&self) -> bool {
        let Progress { done_bytes, saved_bytes, first_gap, .. } = &self.job.progress;
        let from = saved_bytes.get().min(first_gap.take().unwrap_or(u64::MAX)).max(self.work.from_bytes);
        for chunk in from.div_ceil(CHUNK_BYTES)..self.size_bytes().div_ceil(CHUNK_BYTES) {
            let passed_bytes = chunk / CHUNKS_PER_SECTION * SECTION_BYTES;
            [done_bytes, saved_bytes].iter().for_each(|it| it.set(passed_bytes));
            if self.for_the_rest.owner.supply(Content::Unreadable { chunk }).await.is_err() {
                return false;
            }
        }
        true
    }

    fn turns(&self) -> Rc<Semaphore> {
        let mut all = self.job.mover.hydrations.borrow_mut();
        all.retain(|_, it| it.strong_count() > 0);
        let known = all.get(&self.job.lane).and_then(|it| it.upgrade());
        let turns = known.unwrap_or_else(|| Rc::new(Semaphore::new(COPIED_AT_ONCE)));
        all.insert(self.job.lane.clone(), Rc::downgrade(&turns));
        turns
    }

    /// While the owner takes nothing, it has neither a turn nor memory, and offers one chunk now and then.
    async fn copy_the_rest(&self) -> Result<()> {
        let (Job { mover, progress, .. }, turns) = (self.job, self.turns());
        loop {
            let turn = turns.acquire().await;
            let rest = progress.done_bytes.get().max(self.work.from_bytes)..self.size_bytes();
            let outcome = copy(self.job, self, self, rest).await;
            drop(turn);
            let Some(chunk) = self.refused.take() else { return outcome };
            for tries in 0..u32::MAX {
                mover.host.sleep(AFTER_REFUSAL.after(tries)).await;
                match self.supply_chunk(&self.for_the_rest, chunk).await? {
                    Some(Lack::NotNow) => {}
                    Some(Lack::Fault(why)) if why.code == ErrorCode::NoSpace => self.note_fault(why),
                    _ => break,
                }
            }
        }
    }

    async fn supply_the_rest(&self) -> Result<()> {
        self.copy_the_rest().await?;
        let chunks = self.damaged.take().into_iter().flat_map(chunks_in);
        let mut left = VecDeque::from_iter(chunks.filter(|it| it * CHUNK_BYTES < self.size_bytes()));
        loop {
            let (mut fault, mut failures) = (None, 0);
            for _ in 0..left.len() {
                let chunk = left.pop_front().expect("they have been counted");
                let kind = Use::Writing { copies: self.work.copies };
                let supply = async || self.supply_chunk(&self.for_the_rest, chunk).await;
                if let Some(lack) =
                    self.job.pace.run(&self.job.mover.host, kind, CHUNK_BYTES as u32, supply).await?
                {
                    left.push_back(chunk);
                    failures += 1;
                    if let Lack::Fault(why) = lack {
                        fault.get_or_insert(why);
                    }
                }
                if failures == FAILURES_PER_ROUND {
                    break;
                }
            }
            self.job.progress.fault.replace(fault);
            if left.is_empty() {
                return Ok(());
            }
            self.job.mover.host.sleep(BETWEEN_ROUNDS).await;
        }
    }

    /// The cursor stays before it, so that a successor tries it too.
    fn put_off(&self, section: u64) {
        self.damaged.borrow_mut().insert(section);
        let start = section * SECTION_BYTES;
        self.job.progress.first_gap.update(|gap| Some(gap.map_or(start, |it| it.min(start))));
    }
}

fn lack_of(error: SupplyError) -> Lack {
    match error {
        SupplyError::NotOwner => Lack::NotNow,
        SupplyError::NoSpace => Lack::Fault(refusal!(NoSpace, "the cell has no room for the volume's data")),
        SupplyError::Lacking => {
            Lack::Fault(refusal!(Failed, "the cluster has lost a part of the volume's map"))
        }
    }
}

/// A section that cannot be read seems empty, and is put off.
impl<S: Source> Source for Hydrator<'_, S> {
    async fn changes(&self, sections: Range<u64>) -> Result<BTreeMap<u64, Blocks>> {
        self.for_the_rest.source.changes(sections).await
    }

    async fn read(&self, section: u64, blocks: &Blocks) -> Result<Parcel> {
        match self.for_the_rest.source.read(section, blocks).await {
            Err(Setback::Final(why)) => {
                self.note_fault(why);
                self.put_off(section);
                Ok(Parcel::new())
            }
            outcome => outcome,
        }
    }
}

impl<S: Source> Sink for Hydrator<'_, S> {
    type Plan = ();

    async fn plan(&self, _: u64, changed: Blocks) -> Result<(Blocks, ())> {
        Ok((changed, ()))
    }

    async fn write(&self, section: u64, (): (), parcel: Parcel) -> Result<()> {
        let (host, kind) = (&self.job.mover.host, Use::Writing { copies: self.work.copies });
        for chunk in chunks_in(section) {
            let bytes = blocks_of(chunk, &parcel).map(|(_, data)| data.len() as u32).sum();
            if bytes == 0 {
                continue;
            }
            let supply = async || self.for_the_rest.owner.supply_blocks(chunk, &parcel).await;
            if let Err(error) = self.job.pace.run(host, kind, bytes, supply).await {
                if error == SupplyError::Lacking {
                    self.put_off(section);
                    return Ok(());
                }
                if let Lack::Fault(why) = lack_of(error) {
                    self.note_fault(why);
                }
                self.refused.set(Some(chunk));
                return Err(Setback::Passing("the volume's gateway takes nothing for now".into()));
            }
            self.job.progress.fault.borrow_mut().take_if(|why| why.code == ErrorCode::NoSpace);
        }
        Ok(())
    }

    /// A supply is durable once it has been answered.
    async fn save(&self, _: u64) -> Result<()> {
        Ok(())
    }
}

/// A source that cannot be opened.
struct Unreadable(AdminError);

impl Source for Unreadable {
    async fn changes(&self, sections: Range<u64>) -> Result<BTreeMap<u64, Blocks>> {
        Ok(sections.map(|it| (it, Blocks::ALL)).collect())
    }

    async fn read(&self, _: u64, _: &Blocks) -> Result<Parcel> {
        Err(Setback::Final(self.0.clone()))
    }
}
