//! Answers the controller's [surveys](Survey), by finding the blocks that lost slots and lost pages have taken with them.
//!
//! The whole map is read once for each change in what is lost. After that, only the parts that had lost blocks are looked at
//! again, to see which have been overwritten or trimmed. A head also stops needing whatever it can do without.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir_core::ExtentNumber;
use weir_wire::types::lost_slots::{Harm, Survey, Surveyed};

use super::Volume;
use crate::blocks::BLOCK;
use crate::error::IoError;
use crate::extents::Location;
use crate::map::page::FANOUT;
use crate::map::{OutOfReach, PageKey, leaves_of};
use crate::ownership::Phase;

const ALL_BLOCKS: Range<u64> = 0..u64::MAX;
/// The controller asks far more often than this, for as long as anything is lost.
const FINDINGS_HOLD_FOR: Duration = Duration::from_secs(10);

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
                self.collector.wake();
            }
            let order = next_order().await;
            if self.ownership.phase() != Phase::Serving {
                return Ok(());
            }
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
            self.give_up_needless_pages(&found, loss_events);
            if map.borrow().loss_events() == loss_events {
                break (found, last.insert(reading));
            }
        };

        if ownership.info.is_snapshot {
            let root = checkpointer.last_root();
            let parts =
                (0..root.summary_slots()).map(|nth| self.volume.extents.with_repeats(root.places_of(nth)));
            for at in parts.filter(|places| places.iter().all(|&at| self.is_harmed(at))).flatten() {
                (found.blocks, found.lacks_page) = (Vec::from([ALL_BLOCKS]), true);
                found.needed.insert(at.extent());
            }
        } else {
            has_news |= found.blocks.is_empty() && map.borrow_mut().end_losses();
            map.borrow_mut().uncleanable = &found.needed | &reading.kept_by_lost_pages;
            self.volume.collector.wake();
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
        if map.borrow().may_have_lost_entries() || self.harms.keys().any(|&extent| self.is_in_use(extent)) {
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
            .pin_what_is_left([blocks.clone()].into_iter(), &RefCell::default(), OutOfReach::PassOver)
            .await?;
        map.borrow_mut().recount_index();
        for leaf in leaves_of(&blocks) {
            self.look_at_leaf(leaf, found)?;
            self.volume.ownership.host.yield_now().await;
        }
        Ok(())
    }

    fn look_at_leaf(&self, leaf: u64, found: &mut Found) -> Result<(), IoError> {
        let (mut map, is_head) = (self.volume.map.borrow_mut(), !self.volume.ownership.info.is_snapshot);
        let blocks = PageKey::Leaf(leaf).blocks();
        for key in [PageKey::Index(leaf / FANOUT), PageKey::Leaf(leaf)] {
            let Some(at) = map.stored_at(key).ok().flatten().filter(|&at| self.is_harmed(at)) else {
                continue;
            };
            // A head stores a page again that it still has in memory.
            if !is_head || map.evacuate(key, at).is_err() {
                found.needed.insert(at.extent());
                found.lacks_page = true;
                for block in blocks {
                    if map.deferred_at(block).is_none_or(|at| self.is_harmed(at)) {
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
            let entry = map.locate(block).ok().flatten();
            let Some(at) = entry.filter(|&at| at.is_lost() || self.is_harmed(at)) else { continue };
            found.add(block..block + 1);
            let is_given_up = at.is_lost()
                || (is_head && self.is_hopeless(at) && map.give_up_block(self.order.gate, block));
            found.needed.extend((!is_given_up).then_some(at.extent()));
        }
        Ok(())
    }

    /// What was `found` counts only if no page has been lost since the map had had so many `loss_events`.
    fn give_up_needless_pages(&self, found: &Found, loss_events: u64) {
        let mut map = self.volume.map.borrow_mut();
        if map.loss_events() != loss_events {
            return;
        }
        for (key, at) in map.lost_pages_over(&ALL_BLOCKS) {
            if !found.has_any_of(&key.blocks()) || at.is_some_and(|at| self.is_hopeless(at)) {
                map.give_up_page(key);
            }
        }
    }

    fn is_in_use(&self, extent: ExtentNumber) -> bool {
        self.volume.map.borrow().summary().usage.live_bytes(extent) > 0
    }

    fn is_harmed(&self, at: Location) -> bool {
        self.harms.get(&at.extent()).is_some_and(|harm| self.volume.extent_reader.is_harmed(at, harm))
    }

    fn is_hopeless(&self, at: Location) -> bool {
        self.harms.get(&at.extent()).is_some_and(|harm| !harm.has_hope && harm.slots.contains(at.slot()))
    }
}
