//! Says which names a flush or a merge must copy. Whatever it calls dead is destroyed, so in doubt a name is live.
//!
//! A name that has died never comes back. So an answer stays safe, provided that the name had entered the map by then.

use std::ops::Range;

use weir_format::extent::{Key, Name, Subject};
use weir_format::runs::Rectangle;

use super::page::FANOUT;
use super::{BlockMap, Location, OutOfReach, PageKey, PagedMap, PassedOver, leaves_of};
use crate::error::IoError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liveness {
    /// The map refers to it, or a page that cannot be read may do so.
    Live,
    /// Nothing will read it once a checkpoint that begins from now on has been committed, but it may still be counted.
    Superseded,
    Dead,
}

impl Liveness {
    fn live_if(is_live: bool) -> Self {
        if is_live { Self::Live } else { Self::Dead }
    }
}

impl BlockMap {
    /// A head's changed pages will be stored again, and a snapshot's never are. The map knows nothing of summaries.
    pub(super) fn liveness(&self, Name { key, born }: Name, is_head: bool) -> Liveness {
        match key.subject() {
            Subject::Block(block) => self.liveness_of_block(block, born),
            Subject::Leaf(leaf) => self.liveness_of_page(PageKey::Leaf(leaf), born, is_head),
            Subject::Index(index) => self.liveness_of_page(PageKey::Index(index), born, is_head),
            Subject::Summary(_) => Liveness::Live,
        }
    }

    fn liveness_of_block(&self, block: u64, born: Location) -> Liveness {
        match self.locate(block) {
            Ok(entry) if entry == Some(born) => Liveness::Live,
            // A lost page that returns fills in the entries that still say lost, with whichever versions it has.
            Ok(entry)
                if self.may_have_lost_entries() && !self.lost_pages_over(&(block..block + 1)).is_empty() =>
            {
                if entry.is_some_and(Location::is_lost) {
                    Liveness::Live
                } else {
                    Liveness::Superseded
                }
            }
            Ok(_) => Liveness::Dead,
            Err(_) if self.deferred_at(block).is_some_and(|at| at != born) => Liveness::Superseded,
            Err(_) => Liveness::Live,
        }
    }

    fn liveness_of_page(&self, key: PageKey, born: Location, is_head: bool) -> Liveness {
        // A lost index page may name any leaf that was born before it.
        let may_return = |(lost, at): (PageKey, Option<Location>)| match (lost, key) {
            (PageKey::Index(_), PageKey::Leaf(_)) => Some(born) <= at,
            _ => (lost, at) == (key, Some(born)),
        };
        match self.stored_at(key) {
            _ if !is_head && self.returned.contains(&Name { key: key.to_key(), born }) => Liveness::Live,
            _ if self.lost_pages_over(&key.blocks()).into_iter().any(may_return) => Liveness::Live,
            Ok(at) if at == Some(born) && is_head && self.changed.contains(&key) => Liveness::Superseded,
            Ok(at) => Liveness::live_if(at == Some(born)),
            Err(_) => Liveness::Live,
        }
    }

    /// Whether anything in a rectangle may be live under an index page, as far as the pages in memory can tell.
    fn may_refer_to(&self, rectangle: Rectangle, index: u64, leaves: Range<u64>) -> bool {
        let is_within = |key: Key, born: Option<Location>| {
            born.is_some_and(|born| rectangle.contains(Name { key, born }))
        };
        let is_page_within =
            |key: PageKey| self.stored_at(key).ok().is_none_or(|born| is_within(key.to_key(), born));
        let is_block_within = |block| {
            self.locate(block).ok().is_none_or(|born| is_within(Key::of(Subject::Block(block)), born))
        };
        let under = PageKey::Index(index).blocks();
        !self.lost_pages_over(&under).is_empty()
            || is_page_within(PageKey::Index(index))
            || leaves_of(&under).map(PageKey::Leaf).any(is_page_within)
            || leaves.flat_map(|leaf| PageKey::Leaf(leaf).blocks()).any(is_block_within)
    }
}

impl PagedMap {
    /// Whether any block or page in a cold extent's rectangle may be live. It goes by the map alone, and may read all of that.
    pub async fn may_refer_to(&self, rectangle: Rectangle) -> Result<bool, IoError> {
        let (passed_over, keys) = (PassedOver::default(), rectangle.keys());
        if self
            .borrow()
            .summary
            .deferred
            .iter()
            .any(|(&block, &born)| rectangle.contains(Name::block(block, born)))
        {
            return Ok(true);
        }
        if self.ownership.info.is_snapshot && self.borrow().returned.iter().any(|&it| rectangle.contains(it))
        {
            return Ok(true);
        }
        // What a checkpoint has stored lies under these, and nothing else has been flushed.
        let indexes = Vec::from_iter(self.borrow().summary.directory.pages().map(|(index, _)| index));
        for index in indexes {
            let blocks = PageKey::Index(index).blocks();
            let [first, last] = [blocks.start, blocks.end - 1].map(|block| Key::of(Subject::Block(block)));
            let has_blocks = keys.start <= last && first < keys.end;
            let wanted = if has_blocks { blocks } else { blocks.start..blocks.start + 1 };
            let _pins = self
                .pin_what_is_left([wanted.clone()].into_iter(), &passed_over, OutOfReach::PassOver)
                .await?;
            if self.borrow().may_refer_to(
                rectangle,
                index,
                if has_blocks { leaves_of(&wanted) } else { 0..0 },
            ) {
                return Ok(true);
            }
            self.ownership.host.yield_now().await;
        }
        self.check_sound().map(|()| false)
    }

    /// Answers for each of the names, after reading the pages that it takes.
    pub async fn liveness_of(
        &self,
        names: impl Iterator<Item = Name> + Clone,
        passed_over: &PassedOver,
    ) -> Result<Vec<Liveness>, IoError> {
        let (mut blocks, mut leaves) = (Vec::<Range<u64>>::new(), Vec::new());
        for name in names.clone() {
            match name.key.subject() {
                Subject::Block(block)
                    if blocks.last().is_some_and(|it| it.start / FANOUT == block / FANOUT) => {}
                Subject::Block(block) if !self.borrow().is_deferred(block) => blocks.push(block..block + 1),
                Subject::Leaf(leaf) => leaves.push(leaf),
                _ => {}
            }
        }
        let mut pins = self.pin_what_is_left(blocks.into_iter(), passed_over, OutOfReach::PassOver).await?;
        for leaf in leaves {
            // Its index page alone says whether a leaf is the current one.
            pins.push(self.borrow().pin(leaf..leaf + 1));
            let missing = || self.borrow().stored_at(PageKey::Leaf(leaf)).err();
            while let Some(missing) = missing().filter(|&it| !passed_over.contains(it)) {
                self.load_unless_lost(missing, passed_over, OutOfReach::PassOver).await?;
            }
        }
        self.check_sound()?;
        let (map, is_head) = (self.borrow(), !self.ownership.info.is_snapshot);
        Ok(names.map(|name| map.liveness(name, is_head)).collect())
    }
}
