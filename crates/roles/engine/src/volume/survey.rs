//! Answers the controller's [surveys](Survey), by finding the blocks that lost slots and lost pages have taken with them.
//!
//! The whole map is read once for each change in what is lost. After that, only the parts that had lost blocks are looked at
//! again, to see which have been overwritten or trimmed. A head also stops needing whatever it can do without.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir_core::ExtentNumber;
use weir_format::extent::Name;
use weir_wire::types::lost_slots::{Harm, Survey, Surveyed};

use super::Volume;
use crate::blocks::BLOCK;
use crate::error::IoError;
use crate::extents::is_cold;
use crate::fetch::{Fate, Retry};
use crate::map::page::FANOUT;
use crate::map::{Missing, OutOfReach, PageKey, PassedOver, leaves_of};
use crate::ownership::Phase;

const ALL_BLOCKS: Range<u64> = 0..u64::MAX;
/// The controller asks far more often than this, for as long as anything is lost.
const FINDINGS_HOLD_FOR: Duration = Duration::from_secs(10);

const ATTEMPTS_PER_LOOKUP: u32 = 4;

/// A name that is not among these is safe.
type Fates = BTreeMap<Name, Fate>;

struct Surveyor<'a> {
    volume: &'a Volume,
    order: &'a Survey,
    harms: BTreeMap<ExtentNumber, &'a Harm>,
}

#[derive(Default)]
struct Found {
    /// Runs of lost blocks, in order.
    blocks: Vec<Range<u64>>,
    /// The extents whose lost slots the map refers to.
    needed: BTreeSet<ExtentNumber>,
    /// Whether a page is lost, and so it is not known what else the map refers to.
    lacks_page: bool,
}

/// What is remembered from the last reading of the whole map.
struct Reading {
    stamp: u64,
    loss_events: u64,
    /// The index pages that had lost blocks under them.
    indexes: BTreeSet<u64>,
    kept_by_lost_pages: BTreeSet<ExtentNumber>,
}

impl Found {
    fn add(&mut self, blocks: Range<u64>) {
        match self.blocks.last_mut() {
            Some(run) if run.end == blocks.start => run.end = blocks.end,
            _ => self.blocks.push(blocks),
        }
    }

    fn has_any_of(&self, blocks: &Range<u64>) -> bool {
        let next = self.blocks.get(self.blocks.partition_point(|run| run.end <= blocks.start));
        next.is_some_and(|run| run.start < blocks.end)
    }
}

impl Volume {
    /// Takes an order for a survey, which begins once the volume has been recovered and the last survey has ended.
    pub fn survey(self: &Rc<Self>, order: Survey) {
        self.survey_order.replace(Some(Box::new(order)));
        self.for_surveyor.raise();
        if !self.has_surveyor.replace(true) {
            self.ownership.spawn(self.clone().keep_surveying());
        }
    }

    async fn keep_surveying(self: Rc<Self>) -> Result<(), IoError> {
        self.ownership.recovery_ended().await;
        let mut reading = None;
        loop {
            let next_order = || self.for_surveyor.until_some(|| self.survey_order.borrow().clone());
            if self.ownership.host.timeout(FINDINGS_HOLD_FOR, next_order()).await.is_err() {
                self.map.borrow_mut().uncleanable.clear();
                self.keeper.wake();
            }
            let order = next_order().await;
            if self.ownership.phase() != Phase::Serving {
                return Ok(());
            }
            self.keeper.replacer.note_harms(&order.harms);
            let harms = order.harms.iter().map(|harm| (harm.extent, harm)).collect();
            let outcome = Surveyor { volume: &self, order: &order, harms }.run(&mut reading).await;
            self.survey_order.take();
            // After any other failure the controller asks again.
            if outcome == Err(IoError::Closed) {
                return outcome;
            }
        }
    }
}

impl Surveyor<'_> {
    async fn run(&self, last: &mut Option<Reading>) -> Result<(), IoError> {
        let Volume { ownership, map, checkpointer, extent_reader, .. } = self.volume;
        // By a stale table, a block could seem lost that has been copied elsewhere, or safe although its new home is harmed.
        if last.as_ref().is_none_or(|reading| reading.stamp != self.order.stamp) {
            self.volume.extents.refresh_cold().await?;
        }
        map.bring_back_pages(&ALL_BLOCKS).await?;
        for harm in self.harms.values().filter(|harm| self.is_in_use(harm.extent)) {
            extent_reader.prepare_for(harm).await;
        }
        let mut has_news = false;
        let (mut found, reading) = loop {
            let (stamp, loss_events) = (self.order.stamp, map.borrow().loss_events());
            let (found, reading) = match last.take() {
                Some(reading) if (reading.stamp, reading.loss_events) == (stamp, loss_events) => {
                    (self.look_again(&reading).await?, reading)
                }
                _ => {
                    has_news = true;
                    self.read_whole_map().await?
                }
            };
            self.give_up_needless_pages(&found, loss_events).await?;
            if map.borrow().loss_events() == loss_events {
                break (found, last.insert(reading));
            }
        };

        if ownership.info.is_snapshot {
            let root = checkpointer.last_root();
            for nth in 0..root.summary_slots() {
                let mut fates = Vec::new();
                for at in self.volume.extents.with_repeats(root.places_of(nth)) {
                    fates.push(self.fate_of(Name::summary(at)).await?);
                    if fates.contains(&Fate::Safe) {
                        break;
                    }
                }
                if !fates.contains(&Fate::Safe) {
                    (found.blocks, found.lacks_page) = (Vec::from([ALL_BLOCKS]), true);
                    found.needed.extend(fates.into_iter().filter_map(Fate::extent));
                }
            }
        } else {
            has_news |= found.blocks.is_empty() && map.borrow_mut().end_losses();
            map.borrow_mut().uncleanable = &found.needed | &reading.kept_by_lost_pages;
            self.volume.keeper.wake();
            // A checkpoint ends the need for the last one, and for the log since. The lock alone waits for a snapshot
            // that is being taken, which may need what this map no longer does.
            if has_news { checkpointer.checkpoint().await? } else { drop(checkpointer.lock().await) }
        }
        map.check_sound()?;
        ownership.change(&self.report(found)).await
    }

    fn report(&self, Found { blocks, mut needed, lacks_page }: Found) -> Surveyed {
        let Volume { ownership, map, .. } = self.volume;
        if lacks_page || !map.borrow().lost_pages_over(&ALL_BLOCKS).is_empty() {
            needed.extend(self.harms.keys().filter(|&&extent| self.is_in_use(extent)));
        }
        let bytes_of =
            |block: u64| (block.min(ownership.blocks()) * BLOCK).min(ownership.limits.size_bytes());
        let ranges = blocks.iter().map(|run| bytes_of(run.start)..bytes_of(run.end));
        Surveyed {
            gate: self.order.gate,
            volume: ownership.info.id,
            epoch: ownership.epoch,
            stamp: self.order.stamp,
            lost_bytes: ranges.clone().map(|range| range.end - range.start).sum(),
            ranges: ranges.filter(|range| !range.is_empty()).take(Surveyed::MAX_RANGES).collect(),
            needed: needed.into_iter().collect(),
        }
    }

    async fn read_whole_map(&self) -> Result<(Found, Reading), IoError> {
        let Volume { ownership, map, .. } = self.volume;
        let (mut found, mut indexes, loss_events) =
            (Found::default(), BTreeSet::new(), map.borrow().loss_events());
        let has_left_behind =
            self.volume.extents.cold_entries().iter().any(|it| it.contents.lost_entries > 0);
        if map.borrow().may_have_lost_entries()
            || has_left_behind
            || self.harms.keys().any(|&extent| self.is_in_use(extent))
        {
            if !ownership.info.is_snapshot {
                map.borrow_mut().begin_recount();
            }
            let next_from = |first| map.borrow_mut().skip_to_next_index(first, ownership.blocks());
            let mut next = next_from(0);
            while let Some(index) = next {
                self.look_under(index, &mut found).await?;
                indexes.extend(found.has_any_of(&PageKey::Index(index).blocks()).then_some(index));
                next = next_from(index + 1);
            }
        }
        let kept_by_lost_pages = map.borrow_mut().finish_recount();
        Ok((found, Reading { stamp: self.order.stamp, loss_events, indexes, kept_by_lost_pages }))
    }

    async fn look_again(&self, reading: &Reading) -> Result<Found, IoError> {
        let mut found = Found::default();
        for &index in &reading.indexes {
            self.look_under(index, &mut found).await?;
        }
        Ok(found)
    }

    /// It fails if a page is only out of reach.
    async fn look_under(&self, index: u64, found: &mut Found) -> Result<(), IoError> {
        let (map, blocks) = (&self.volume.map, PageKey::Index(index).blocks());
        self.volume.wait_for_long_step().await;
        let _pins = map
            .pin_what_is_left([blocks.clone()].into_iter(), &PassedOver::default(), OutOfReach::PassOver)
            .await?;
        map.borrow_mut().recount_index();
        for leaf in leaves_of(&blocks) {
            let mut fates = Fates::new();
            while let Some(name) = self.unknown_under(leaf, &mut fates) {
                fates.insert(name, self.fate_of(name).await?);
            }
            self.look_at_leaf(leaf, &fates, found)?;
            self.volume.ownership.host.yield_now().await;
        }
        Ok(())
    }

    /// Notes the fate of each name in a leaf and of the pages above, unless it is safe. Returns the first for which an index must be
    /// read, if there is one.
    fn unknown_under(&self, leaf: u64, fates: &mut Fates) -> Option<Name> {
        let (map, reader) = (self.volume.map.borrow(), &self.volume.extent_reader);
        let pages = [PageKey::Index(leaf / FANOUT), PageKey::Leaf(leaf)].into_iter();
        let pages = pages.filter_map(|key| Some(Missing { key, location: map.stored_at(key).ok()?? }.name()));
        let is_empty = matches!(map.page(PageKey::Leaf(leaf)), Ok(None));
        let blocks = PageKey::Leaf(leaf).blocks().filter(|_| !is_empty).filter_map(|block| {
            Some(Name::block(block, map.deferred_at(block).or_else(|| map.locate(block).ok()?)?))
        });
        for name in pages.chain(blocks) {
            match reader.known_fate_of(name, &self.harms) {
                Some(Fate::Safe) => drop(fates.remove(&name)),
                Some(fate) => drop(fates.insert(name, fate)),
                None if fates.contains_key(&name) => {}
                None => return Some(name),
            }
        }
        None
    }

    /// It fails if an index is out of reach, or lacks the name.
    async fn fate_of(&self, name: Name) -> Result<Fate, IoError> {
        let (reader, mut retry) = (&self.volume.extent_reader, Retry::default());
        for _ in 0..ATTEMPTS_PER_LOOKUP {
            match Box::pin(reader.fate_of(name, &self.harms)).await {
                Ok(fate) => return Ok(fate),
                Err(failed) => retry.after(reader, failed.at, failed.failure).await?,
            }
        }
        Err(IoError::Unreadable)
    }

    fn look_at_leaf(&self, leaf: u64, fates: &Fates, found: &mut Found) -> Result<(), IoError> {
        let (mut map, is_head) = (self.volume.map.borrow_mut(), !self.volume.ownership.info.is_snapshot);
        let (blocks, harm_to) = (PageKey::Leaf(leaf).blocks(), |name| {
            fates.get(&name).copied().filter(|&fate| fate != Fate::Safe)
        });
        for key in [PageKey::Index(leaf / FANOUT), PageKey::Leaf(leaf)] {
            let Some(at) = map.stored_at(key).ok().flatten() else { continue };
            let Some(fate) = harm_to(Missing { key, location: at }.name()) else { continue };
            // A head stores a page again that it still has in memory.
            if !is_head || map.evacuate(key, at).is_err() {
                found.needed.extend(fate.extent());
                found.lacks_page = true;
                for block in blocks {
                    if map.deferred_at(block).is_none_or(|at| harm_to(Name::block(block, at)).is_some()) {
                        found.add(block..block + 1);
                    }
                }
                return Ok(());
            }
        }
        if map.page(PageKey::Leaf(leaf)).map_err(|_| IoError::Unreadable)?.is_none() {
            return Ok(());
        }
        for block in blocks {
            let Some(at) = map.locate(block).ok().flatten() else { continue };
            let fate = harm_to(Name::block(block, at));
            if at.is_lost() || fate.is_some() {
                found.add(block..block + 1);
            }
            let Some(fate) = fate else { continue };
            let is_given_up = is_head && fate.is_hopeless() && map.give_up_block(self.order.gate, block);
            found.needed.extend(fate.extent().filter(|_| !is_given_up));
        }
        Ok(())
    }

    /// What was `found` counts only if no page has been lost since the map had had so many `loss_events`.
    async fn give_up_needless_pages(&self, found: &Found, loss_events: u64) -> Result<(), IoError> {
        let (lost, mut needless) = (self.volume.map.borrow().lost_pages_over(&ALL_BLOCKS), Vec::new());
        for (key, at) in lost {
            let is_needless = match at.map(|location| Missing { key, location }) {
                _ if !found.has_any_of(&key.blocks()) => true,
                // A later version may have got the page back before it was lost for good. It then has blocks of which this
                // snapshot knows nothing, and only the page's record keeps them from being merged away.
                _ if self.volume.ownership.info.is_snapshot => false,
                Some(page) => self.fate_of(page.name()).await?.is_hopeless(),
                None => false,
            };
            needless.extend(is_needless.then_some(key));
        }
        let mut map = self.volume.map.borrow_mut();
        if map.loss_events() == loss_events {
            needless.into_iter().for_each(|key| map.give_up_page(key));
        }
        Ok(())
    }

    /// No count says whether a cold extent has live entries.
    fn is_in_use(&self, extent: ExtentNumber) -> bool {
        match is_cold(extent) {
            true => self.volume.extents.cold(extent).is_some(),
            false => self.volume.map.borrow().summary().usage.live_bytes(extent) > 0,
        }
    }
}
