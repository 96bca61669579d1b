//! Which extent answers for a name, as far as this owner has heard. [`weir_format::runs`] has the rules.
//!
//! News may be lost, or come in any order. That costs a question to the controller and never a wrong answer, because an extent
//! stays whole for as long as it exists, and its index has whole names.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use weir_core::compat::Gate;
use weir_core::{ExtentId, ExtentNumber, Lineage, VolumeId};
use weir_format::extent::{ColdExtent, Key, Name};
use weir_format::runs::{FIRST_COLD_NUMBER, Rectangle, Tiling};
use weir_wire::control::runs::DescribeRectangle;
use weir_wire::types::{Contents, Extent, ExtentState};

use super::{Extents, Stage, lost_slots_of, repeats_of};
use crate::error::IoError;

pub fn is_cold(number: ExtentNumber) -> bool {
    number >= FIRST_COLD_NUMBER
}

/// What an owner knows of a cold extent, besides its layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColdEntry {
    pub extent: ColdExtent,
    /// What it still answers for.
    pub rectangle: Rectangle,
    pub contents: Contents,
}

impl ColdEntry {
    /// Returns `None` unless the extent is cold and committed, and a version with this lineage sees it.
    fn of(extent: &Extent, lineage: &Lineage) -> Option<Self> {
        let (contents, rectangle) = (extent.contents()?, *extent.rectangle.get()?);
        let id = ExtentId { volume: rectangle.creator_in(lineage)?, number: extent.number };
        is_cold(id.number).then_some(Self {
            extent: ColdExtent { id, shape: contents.shape },
            rectangle,
            contents,
        })
    }
}

#[derive(Default)]
pub(super) struct Rectangles {
    tiling: Tiling,
    /// These are the extents of the tiling.
    cold: FxHashMap<ExtentNumber, ColdEntry>,
    /// None of them has this birth or a later one. That spares most reads of the log a search through every run.
    end_of_births: ExtentNumber,
    /// What is left of the log's extents whose first keys have been flushed.
    cut_down: FxHashMap<ExtentNumber, Rectangle>,
}

impl Rectangles {
    pub fn of(extents: &[&Extent], lineage: &Lineage) -> Self {
        let cold = || extents.iter().filter_map(|extent| ColdEntry::of(extent, lineage));
        let tiling = Tiling::from_iter(cold().map(|entry| (entry.extent.id.number, entry.rectangle)));
        let kept = BTreeSet::from_iter(tiling.iter().map(|(number, _)| number));
        let cold = cold().map(|entry| (entry.extent.id.number, entry)).filter(|it| kept.contains(&it.0));
        let log = extents.iter().filter(|extent| !is_cold(extent.number));
        let cut_down = log.filter_map(|extent| Some((extent.number, *extent.rectangle.get()?)));
        let end_of_births = tiling.iter().map(|(_, it)| it.births().end).max().unwrap_or_default();
        Self { tiling, cold: cold.collect(), end_of_births, cut_down: cut_down.collect() }
    }

    pub fn has(&self, number: ExtentNumber) -> bool {
        self.cold.contains_key(&number)
    }

    pub fn forget(&mut self, number: ExtentNumber) {
        self.cut_down.remove(&number);
        self.cold.remove(&number).inspect(|entry| self.tiling.forget(number, entry.rectangle));
    }

    pub fn memory_bytes(&self) -> usize {
        self.cold.len() * (size_of::<ColdEntry>() + 2 * size_of::<Rectangle>())
    }

    fn of_log(&self, number: ExtentNumber) -> Rectangle {
        self.cut_down.get(&number).copied().unwrap_or_else(|| Rectangle::of_log(number))
    }

    fn cold_over(&self, rectangle: Rectangle) -> impl Iterator<Item = (ExtentNumber, Rectangle)> {
        self.tiling.iter().filter(move |(_, known)| known.overlaps(rectangle))
    }

    /// Whether a commit must be passed over. It would cut live keys off a later output, and a merge would then drop them.
    fn has_overtaken(&self, rectangle: Rectangle, output: Option<ExtentNumber>) -> bool {
        self.cold_over(rectangle).any(|(number, known)| match output {
            // An output is opened after its sources have been committed, so of two that overlap, the higher number is the newer.
            Some(output) => number > output,
            // Nothing tells the age of this one, but all that it takes from a possible source is dead.
            None => {
                let (births, all) = (known.births(), rectangle.births());
                births.start < all.start
                    || all.end < births.end
                    || known.keys().start < rectangle.keys().start
            }
        })
    }

    /// Cuts down the cold sources, and returns those of which nothing is left.
    fn replace(&mut self, rectangle: Rectangle, output: Option<ColdEntry>) -> Vec<ExtentNumber> {
        for (number, source) in Vec::from_iter(self.cold_over(rectangle)) {
            let entry = self.cold.get_mut(&number).expect("the tiling has only known extents");
            entry.rectangle = source.left_by(rectangle).unwrap_or(source);
        }
        self.end_of_births = self.end_of_births.max(rectangle.births().end);
        let gone = self.tiling.learn(rectangle, output.map(|entry| entry.extent.id.number));
        gone.iter().for_each(|number| _ = self.cold.remove(number));
        self.cold.extend(output.map(|entry| (entry.extent.id.number, entry)));
        gone
    }
}

/// What a description of a rectangle may do to the extents of the log that this version keeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KeptLog {
    /// The controller may not have heard of the latest, nor of a checkpoint that is about to delete some.
    IsLeftAlone,
    IsCorrected,
}

impl Extents {
    /// Returns the cold extent that answers for a name. Otherwise the name is to be read where it was born.
    #[inline]
    pub fn cold_home_of(&self, name: Name) -> Option<ColdExtent> {
        let rectangles = Some(self.rectangles.borrow()).filter(|it| name.born.extent() < it.end_of_births)?;
        Some(rectangles.cold[&rectangles.tiling.find(name)?].extent)
    }

    pub fn cold(&self, number: ExtentNumber) -> Option<ColdEntry> {
        is_cold(number).then(|| self.rectangles.borrow().cold.get(&number).copied())?
    }

    /// Returns the cold extents in order of their first birth and key.
    pub fn cold_entries(&self) -> Vec<ColdEntry> {
        let rectangles = self.rectangles.borrow();
        rectangles.tiling.iter().map(|(number, _)| rectangles.cold[&number]).collect()
    }

    /// Returns what an extent in the table still answers for, whether it is cold or not.
    pub fn rectangle_of(&self, number: ExtentNumber) -> Option<Rectangle> {
        match is_cold(number) {
            true => self.cold(number).map(|entry| entry.rectangle),
            false => self.all().entry(number).map(|_| self.rectangles.borrow().of_log(number)),
        }
    }

    /// Whether nothing that was born in this extent can be in a cold one that the table lacks.
    pub fn may_answer_for_births_in(&self, number: ExtentNumber) -> bool {
        let is_whole = || !is_cold(number) && self.rectangle_of(number) == Some(Rectangle::of_log(number));
        self.rectangles.borrow().cold.is_empty() || is_whole()
    }

    /// Returns the identifier of a committed output, which need not be in the table.
    pub fn id_of_output(&self, output: &Extent) -> Option<ExtentId> {
        ColdEntry::of(output, &self.lineage).map(|entry| entry.extent.id)
    }

    /// Whether this version sees a rectangle that has this creator.
    pub fn sees(&self, creator: VolumeId, rectangle: Rectangle) -> bool {
        rectangle.creator_in(&self.lineage) == Some(creator)
    }

    /// Takes in a commit, unless a later one has overtaken it. Returns the extents that have left the table.
    pub fn take_in_replacement(&self, rectangle: Rectangle, output: Option<&Extent>) -> Vec<ExtentId> {
        let entry = output.and_then(|extent| ColdEntry::of(extent, &self.lineage));
        let number = entry.map(|entry| entry.extent.id.number);
        let is_known = number.is_some_and(|number| self.rectangles.borrow().has(number));
        if is_known || self.rectangles.borrow().has_overtaken(rectangle, number) {
            output.inspect(|extent| self.update(extent));
            return Vec::new();
        }
        self.replace(rectangle, output.zip(entry))
    }

    fn replace(&self, rectangle: Rectangle, output: Option<(&Extent, ColdEntry)>) -> Vec<ExtentId> {
        let (log, mut gone) = (self.log_over(rectangle), Vec::new());
        let before = Vec::from_iter(self.rectangles.borrow().cold_over(rectangle));
        let ids = FxHashMap::from_iter(before.into_iter().map(|(number, _)| (number, self.id_of(number))));
        let mut rectangles = self.rectangles.borrow_mut();
        for number in log {
            match rectangles.of_log(number).left_by(rectangle) {
                Some(rest) => _ = rectangles.cut_down.insert(number, rest),
                None => gone.push(number),
            }
        }
        gone.extend(rectangles.replace(rectangle, output.map(|(_, entry)| entry)));
        drop(rectangles);
        gone.sort_unstable();
        self.remove(&gone);
        if let Some((extent, _)) = output {
            let is_known = self.all().entry(extent.number).is_some();
            match is_known {
                true => self.update(extent),
                false => self.admit(extent),
            }
        }
        self.moved.raise();
        gone.into_iter()
            .map(|number| ids.get(&number).copied().unwrap_or_else(|| self.id_of(number)))
            .collect()
    }

    fn admit(&self, extent: &Extent) {
        self.insert(extent, self.ownership.host.now());
        self.lost.borrow_mut().extend(lost_slots_of(extent));
        self.repeats.borrow_mut().extend(repeats_of(extent));
    }

    fn log_over(&self, rectangle: Rectangle) -> Vec<ExtentNumber> {
        let (table, rectangles, births) = (self.all(), self.rectangles.borrow(), rectangle.births());
        let numbers = table.entries_from(births.start).map(|entry| entry.number);
        let numbers = numbers.take_while(|&number| number < births.end);
        numbers.filter(|&number| rectangles.of_log(number).overlaps(rectangle)).collect()
    }

    /// Makes the table agree with the controller within a rectangle, whose births must lie below the committed replay point.
    /// [`IoError::Unreadable`] means that it is to be tried again.
    pub async fn refresh_rectangle(&self, rectangle: Rectangle) -> Result<(), IoError> {
        self.ask_about(rectangle, KeptLog::IsCorrected).await
    }

    /// Learns of every cold extent that the version sees. It fails in the same way.
    pub async fn refresh_cold(&self) -> Result<(), IoError> {
        let all = Rectangle::new(ExtentNumber(1)..FIRST_COLD_NUMBER, Key::FIRST..Key::END);
        self.ask_about(all.expect("it is not empty"), KeptLog::IsLeftAlone).await
    }

    pub(super) async fn ask_about(&self, rectangle: Rectangle, kept_log: KeptLog) -> Result<(), IoError> {
        let ownership = &self.ownership;
        // The news of the switch comes with the next renewal, long before the sources of a first flush are freed.
        let Ok(gate) = Gate::open(ownership.cell.settings().cluster_version) else { return Ok(()) };
        let (volume, epoch, changes) = (ownership.info.id, ownership.epoch, self.changes.get());
        let mut described = Vec::<Extent>::new();
        loop {
            let after = described.last().map(|extent| extent.number);
            let page = ownership.ask(&DescribeRectangle { gate, volume, epoch, rectangle, after }).await?;
            let page = page.map_err(|_| IoError::Unreadable)?;
            let is_last = page.len() < DescribeRectangle::PER_PAGE;
            described.extend(page);
            if is_last {
                break;
            }
        }
        let open = described.iter().filter(|extent| matches!(extent.state, ExtentState::Open { .. }));
        for orphan in open.filter(|_| kept_log == KeptLog::IsCorrected) {
            // It would keep the rectangle from being replaced for good.
            self.seal_unless_in_use(orphan.number).await;
        }
        if self.changes.get() == changes {
            self.agree_with(rectangle, &described, kept_log);
            return Ok(());
        }
        // The answer may be older than the table.
        described.iter().for_each(|extent| self.take_in(extent));
        let is_known = |extent: &Extent| self.rectangle_of(extent.number) == Some(extent.rectangle());
        let is_enough = kept_log == KeptLog::IsLeftAlone
            && described.iter().filter(|extent| is_cold(extent.number)).all(is_known);
        if is_enough { Ok(()) } else { Err(IoError::Unreadable) }
    }

    /// Takes in the record of an extent that the version sees, which may be out of date.
    pub(super) fn take_in(&self, extent: &Extent) {
        match extent.contents().is_some() && self.cold(extent.number).is_none() {
            true => drop(self.take_in_replacement(extent.rectangle(), Some(extent))),
            false => self.update(extent),
        }
    }

    /// Even what the table has from later on gives way, since a store that has been recovered may lack it.
    fn agree_with(&self, rectangle: Rectangle, described: &[Extent], kept_log: KeptLog) {
        let is_corrected = |number| kept_log == KeptLog::IsCorrected || !self.keeps(number);
        let is_sealed = |number| self.all().entry(number).is_some_and(|entry| entry.stage == Stage::Sealed);
        let mut gone = self.log_over(rectangle);
        gone.retain(|&number| kept_log == KeptLog::IsCorrected && is_sealed(number));
        let tiled =
            BTreeSet::from_iter(self.rectangles.borrow().cold_over(rectangle).map(|(number, _)| number));
        gone.extend(&tiled);
        gone.retain(|number| described.binary_search_by_key(number, |extent| extent.number).is_err());
        gone.sort_unstable();
        if !gone.is_empty() {
            self.remove(&gone);
        }
        for extent in described {
            let (number, known) = (extent.number, self.rectangle_of(extent.number));
            if known == Some(extent.rectangle()) && (tiled.contains(&number) || !is_cold(number)) {
                self.update(extent);
            } else if let Some(entry) = ColdEntry::of(extent, &self.lineage) {
                self.replace(entry.rectangle, Some((extent, entry)));
            } else if !is_cold(number) && matches!(extent.state, ExtentState::Sealed { .. }) {
                match known {
                    Some(_) => self.update(extent),
                    None if is_corrected(number) => self.admit(extent),
                    None => continue,
                }
                self.rectangles.borrow_mut().cut_down.insert(number, extent.rectangle());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use weir_format::extent::Subject;

    use super::*;

    fn rectangle(births: Range<u64>, blocks: Range<u64>) -> Rectangle {
        let key = |block| Key::of(Subject::Block(block));
        Rectangle::new(
            ExtentNumber(births.start)..ExtentNumber(births.end),
            key(blocks.start)..key(blocks.end),
        )
        .unwrap()
    }

    #[test]
    fn late_news_that_nothing_was_live_cuts_down_no_output_that_reaches_beyond_it() {
        let is_passed_over = |known| {
            let tiling = Tiling::from_iter([(FIRST_COLD_NUMBER, known)]);
            Rectangles { tiling, ..Rectangles::default() }.has_overtaken(rectangle(10..20, 100..200), None)
        };
        let later = [(10..20, 0..300), (5..20, 100..300), (10..25, 100..300)];
        assert_eq!(later.map(|(births, blocks)| is_passed_over(rectangle(births, blocks))), [true; 3]);
        let others = [(10..20, 100..200), (12..15, 150..300), (5..25, 200..300)];
        assert_eq!(others.map(|(births, blocks)| is_passed_over(rectangle(births, blocks))), [false; 3]);
    }
}
