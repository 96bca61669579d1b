//! The block map with its pages read on demand.

use std::cell::{Cell, Ref, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use weir_core::{ExtentNumber, Heat};
use weir_host::Signal;
use weir_wire::types::slow::Stage;

use super::neighbours::stretch_of;
use super::page_reads::ReadPages;
use super::{BlockMap, LeafPin, Missing, PageKey, Part, PassedOver, SparePages, leaves_of, page};
use crate::error::IoError;
use crate::extents::Location;
use crate::fetch::{ExtentReader, Failure, Retry};
use crate::ownership::{Ownership, Phase};
use crate::scheduler::{self, Scheduler, Urgency};
use crate::single_flight::SingleFlight;
use crate::stopwatch;

const MAX_LOADS_AT_ONCE: usize = 32;
const MERGES_AT_ONCE: usize = 16;
const RETRY_UNREADABLE_AFTER: Duration = Duration::from_secs(10);
/// Work in the background asks this often whether the page that it waits for is out of reach.
const CHECK_REACH_AFTER: Duration = Duration::from_millis(500);

/// What is done about a page that only nodes which are out of reach may have.
#[derive(Clone, Copy)]
pub enum OutOfReach {
    Await,
    /// It counts as lost, which suits only a caller that gives up nothing of a lost page.
    PassOver,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Load {
    Page(PageKey),
    /// A leaf with its [neighbours](super::neighbours).
    Stretch((ExtentNumber, u32)),
}

pub struct PagedMap {
    pub(super) ownership: Rc<Ownership>,
    pub(super) extent_reader: Rc<ExtentReader>,
    map: RefCell<BlockMap>,
    pub(super) spare_pages: Rc<SparePages>,
    loading: SingleFlight<Load>,
    for_merger: Signal,
    /// Whether pages have been evicted to make room, and so are likely to be read back.
    is_under_pressure: Cell<bool>,
    /// The pages that were read while recovering or leaving. To read one again after its eviction is no progress.
    counted_as_progress: RefCell<BTreeSet<PageKey>>,
}

impl PagedMap {
    pub fn new(
        ownership: Rc<Ownership>,
        extent_reader: Rc<ExtentReader>,
        spare_pages: Rc<SparePages>,
    ) -> Self {
        Self {
            ownership,
            extent_reader,
            map: RefCell::default(),
            spare_pages,
            loading: SingleFlight::default(),
            for_merger: Signal::default(),
            is_under_pressure: Cell::new(false),
            counted_as_progress: RefCell::default(),
        }
    }

    /// Gives access to what is in memory. The result must not be kept across an `await`.
    pub fn borrow(&self) -> Ref<'_, BlockMap> {
        self.map.borrow()
    }

    pub fn borrow_mut(&self) -> RefMut<'_, BlockMap> {
        self.map.borrow_mut()
    }

    /// Fails if the volume has closed, and closes it if the map has found a broken invariant.
    pub fn check_sound(&self) -> Result<(), IoError> {
        self.ownership.check_open()?;
        let soundness = self.borrow().check();
        soundness.map_err(|broken| self.ownership.close_as_broken(broken))
    }

    pub async fn locate(&self, block: u64) -> Result<Option<Location>, IoError> {
        // Without a pin, the index page may be evicted each time that the leaf is read, and the leaf never installed.
        let mut pin = None;
        loop {
            let found = self.borrow().locate(block);
            match found {
                Ok(location) => return Ok(location),
                Err(missing) => {
                    pin.get_or_insert_with(|| self.borrow().pin(leaves_of(&(block..block + 1))));
                    Box::pin(stopwatch::lap_over(&self.ownership.host, Stage::Map, self.load(missing)))
                        .await?;
                }
            }
        }
    }

    /// Loads the leaves of these blocks. While the pin lasts, the map can be changed there without waiting.
    pub async fn pin(&self, blocks: &Range<u64>) -> Result<LeafPin, IoError> {
        let leaves = leaves_of(blocks);
        let pin = self.borrow().pin(leaves.clone());
        if leaves.clone().any(|leaf| self.borrow().page(PageKey::Leaf(leaf)).is_err()) {
            let loads = stream::iter(leaves).map(|leaf| self.locate(leaf * page::FANOUT));
            Box::pin(loads.buffer_unordered(MAX_LOADS_AT_ONCE).try_for_each(async |_| Ok(()))).await?;
        }
        Ok(pin)
    }

    /// Works like [`Self::pin`] for blocks of one leaf, but gives up if a page is lost or out of reach.
    pub async fn pin_in_reach(&self, blocks: &Range<u64>) -> Option<LeafPin> {
        self.while_in_reach(PageKey::Leaf(blocks.start / page::FANOUT), self.pin(blocks)).await.ok()
    }

    pub async fn pin_each(&self, ranges: impl Iterator<Item = Range<u64>>) -> Result<Vec<LeafPin>, IoError> {
        let pins = stream::iter(ranges).map(async |blocks| self.pin(&blocks).await);
        pins.buffer_unordered(MAX_LOADS_AT_ONCE).try_collect().await
    }

    /// Works like [`Self::pin_each`], but leaves the pages missing that no piece has. `lost` remembers them.
    pub async fn pin_what_is_left(
        &self,
        ranges: impl Iterator<Item = Range<u64>>,
        lost: &PassedOver,
        out_of_reach: OutOfReach,
    ) -> Result<Vec<LeafPin>, IoError> {
        let leaves = Vec::from_iter(ranges.map(|blocks| leaves_of(&blocks)));
        let pins = leaves.iter().map(|leaves| self.borrow().pin(leaves.clone())).collect();
        loop {
            let each = leaves.iter().cloned().flatten();
            let missing = each.filter_map(|leaf| self.borrow().page(PageKey::Leaf(leaf)).err());
            let untried = missing.filter(|missing| !lost.contains(*missing));
            let pages = BTreeMap::from_iter(untried.map(|missing| (missing.key, missing)));
            if pages.is_empty() {
                return Ok(pins);
            }
            let loads = stream::iter(pages.into_values())
                .map(|missing| self.load_unless_lost(missing, lost, out_of_reach));
            loads.buffer_unordered(MAX_LOADS_AT_ONCE).try_collect::<()>().await?;
        }
    }

    /// Works like [`Self::load`], but if no piece has the page, this adds it to `lost`.
    pub async fn load_unless_lost(
        &self,
        missing: Missing,
        lost: &PassedOver,
        out_of_reach: OutOfReach,
    ) -> Result<(), IoError> {
        if lost.contains(missing) {
            return Ok(());
        }
        let loaded = match out_of_reach {
            OutOfReach::Await => self.load(missing).await,
            OutOfReach::PassOver => self.while_in_reach(missing.key, self.load(missing)).await,
        };
        match loaded {
            Err(IoError::Unreadable) => {
                lost.add(&self.extent_reader, missing);
                self.ownership.note_progress();
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Waits for `work`, which needs a page, unless an attempt to read that fails for want of a node. The extent of a
    /// lost page cannot be rebuilt, so it may name a dead node for ever. A page that is only slow is waited for.
    async fn while_in_reach<T>(
        &self,
        key: PageKey,
        work: impl Future<Output = Result<T, IoError>>,
    ) -> Result<T, IoError> {
        let is_out_of_reach = async |missing| {
            let read = self.read_page(missing, false).await;
            matches!(read, Err(Some(failed)) if failed.failure >= Failure::OutOfReach)
        };
        let found_out_of_reach = async {
            loop {
                self.ownership.host.sleep(CHECK_REACH_AFTER).await;
                let Some(missing) = self.borrow().page(key).err() else { continue };
                if Box::pin(is_out_of_reach(missing)).await {
                    break;
                }
            }
        };
        match select(pin!(work), pin!(found_out_of_reach)).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(_) => Err(IoError::Unreadable),
        }
    }

    /// Loads a missing page, or waits for another task to. It returns when the map is worth looking at again.
    pub async fn load(&self, missing: Missing) -> Result<(), IoError> {
        if missing.location.is_lost() {
            self.borrow_mut().install_lost_leaf(missing);
            return Ok(());
        }
        let mut takes_neighbours = matches!(missing.key, PageKey::Leaf(_)) && self.spare_pages.are_left();
        let load = match (missing.key, self.extent_reader.cold_home_of(missing.name())) {
            _ if !takes_neighbours => Load::Page(missing.key),
            (PageKey::Leaf(leaf), Some(extent)) => {
                Load::Stretch((extent.id.number, (leaf / page::FANOUT) as u32))
            }
            _ => Load::Stretch(stretch_of(missing.location)),
        };
        let Some(_leader) = self.loading.begin_or_await(load).await else { return Ok(()) };
        let mut retry = Retry::default();
        while self.borrow().page(missing.key).err() == Some(missing) {
            // A slot that cannot be read must not keep the wanted page from being read, so the neighbours are tried
            // only once.
            match self.read_page(missing, std::mem::take(&mut takes_neighbours)).await {
                Ok(read) => return self.install(missing, read),
                Err(None) => {}
                Err(Some(failed)) => self.after_failure(&mut retry, missing, failed).await?,
            }
        }
        Ok(())
    }

    fn install(&self, missing: Missing, ReadPages { wanted, neighbours }: ReadPages) -> Result<(), IoError> {
        let is_serving = self.ownership.phase() == Phase::Serving;
        if !is_serving && self.counted_as_progress.borrow_mut().insert(missing.key) {
            self.ownership.note_progress();
        }
        neighbours.iter().for_each(|(location, page)| _ = self.borrow_mut().install(page, *location));
        wanted.and_then(|page| self.borrow_mut().install(&page, missing.location)).map_err(|error| {
            tracing::error!(volume = self.ownership.info.name, ?missing, "{error}");
            IoError::Unreadable
        })
    }

    /// Asks for the leaves of deferred blocks to be read soon, if there are any.
    pub fn merge_soon(&self) {
        if self.borrow().deferred_blocks() > 0 {
            self.for_merger.raise();
        }
    }

    /// Waits until there are deferred blocks, and reads their leaves. Only then do the blocks that they replaced count
    /// as garbage.
    pub async fn merge_next(&self, scheduler: &Scheduler) {
        self.for_merger.until(|| self.borrow().deferred_blocks() > 0).await;
        let merge = async |block| {
            let _permit = scheduler.admit(scheduler::Class::MapMerge, 1, Urgency::CanWait).await;
            let leaf = PageKey::Leaf(block / page::FANOUT);
            self.ownership.takes_requests() && self.while_in_reach(leaf, self.locate(block)).await.is_ok()
        };
        let waiting = self.borrow().one_deferred_block_per_leaf();
        let merged: Vec<bool> =
            stream::iter(waiting).map(&merge).buffer_unordered(MERGES_AT_ONCE).collect().await;
        // A leaf that is lost or out of reach fails or holds up the reads that need it, and no others.
        if !merged.contains(&true) {
            self.ownership.host.sleep(RETRY_UNREADABLE_AFTER).await;
        }
    }

    /// Returns the heat with which pages are read and written. A map that does not fit in memory belongs on flash,
    /// where it takes a few thousandths of the data's size.
    pub fn page_heat(&self) -> Heat {
        // Pages die without a word to their nodes, so they are not kept until they have been found to be live.
        let earned = if self.is_under_pressure.get() { Heat::HOTTEST } else { Heat::COLD };
        self.ownership.limits.flash_class().heat_for(earned).min(Heat::HOTTEST)
    }

    /// Takes a [step](BlockMap::step_clock) towards making room, because the cache is full.
    pub fn evict_for_room(&self, part: Part) {
        let mut map = self.borrow_mut();
        let before = map.memory()[part];
        map.step_clock(part);
        self.is_under_pressure.update(|pressure| pressure || map.memory()[part] < before);
    }
}
