//! How many bytes the map refers to, by the extent of the log in which they were born.
//!
//! The map would gain a row for every extent that the log has ever had. So the births of a run are *folded*, and then share
//! the row of the first. Runs are never split, so the live bytes of any later run are still a sum of rows.

use std::ops::Range;

use weir_core::ExtentNumber;
use weir_core::compat::{Added, Gate};

use super::numbers::Numbers;
use super::{BrokenInvariant, Location, Malformed};
use crate::packed::Row;

/// They are in order, and none is empty or overlaps another.
pub(super) type Folds = Added<11, Vec<Range<ExtentNumber>>>;

/// How many bytes of each birth the map refers to, as blocks or as its own pages.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Usage {
    pub(super) rows: Numbers,
    pub(super) folds: Folds,
}

impl Usage {
    pub(super) fn restore(rows: Numbers, folds: Folds) -> Result<Self, Malformed> {
        let usage = Self { rows, folds };
        let folds = usage.folds();
        let are_in_order =
            folds.iter().all(|it| !it.is_empty()) && folds.is_sorted_by(|one, next| one.end <= next.start);
        let is_sound = are_in_order && usage.extents().all(|birth| usage.row_of(birth) == birth);
        is_sound.then_some(usage).ok_or(Malformed)
    }

    /// Returns counts of nothing, with the same folds.
    pub(super) fn emptied(&self) -> Self {
        Self { rows: Numbers::default(), folds: self.folds.clone() }
    }

    pub(super) fn folds(&self) -> &[Range<ExtentNumber>] {
        self.folds.get().map_or(&[], Vec::as_slice)
    }

    fn fold_of(&self, birth: ExtentNumber) -> Option<&Range<ExtentNumber>> {
        let folds = self.folds();
        folds.get(folds.partition_point(|fold| fold.end <= birth)).filter(|fold| fold.start <= birth)
    }

    fn row_of(&self, birth: ExtentNumber) -> ExtentNumber {
        self.fold_of(birth).map_or(birth, |fold| fold.start)
    }

    pub(super) fn is_folded(&self, birth: ExtentNumber) -> bool {
        self.fold_of(birth).is_some()
    }

    /// For a birth that has been folded, this returns the bytes of its whole fold.
    pub fn live_bytes(&self, birth: ExtentNumber) -> u64 {
        self.rows.get(self.row_of(birth).0)
    }

    /// The answer is exact for the births of any run. Otherwise it includes all of each fold that they overlap.
    pub fn live_bytes_among(&self, births: Range<ExtentNumber>) -> u64 {
        self.rows_among(self.row_of(births.start)..births.end).map(|[_, live_bytes]| live_bytes).sum()
    }

    fn rows_among(&self, births: Range<ExtentNumber>) -> impl Iterator<Item = [u64; 2]> {
        self.rows
            .0
            .rows_from(births.start.0)
            .map(Row::unpack)
            .take_while(move |&[birth, _]| birth < births.end.0)
    }

    /// This is a quicker [`Self::live_bytes`], for extents of the log that are asked about in order of number.
    pub fn in_order(&self) -> impl FnMut(ExtentNumber) -> u64 {
        let mut rows = self.rows.0.rows().map(Row::unpack).peekable();
        move |extent| {
            let row = self.row_of(extent).0;
            while rows.next_if(|&[number, _]| number < row).is_some() {}
            rows.peek().filter(|&&[number, _]| number == row).map_or(0, |&[_, live_bytes]| live_bytes)
        }
    }

    /// Returns the births that have a row.
    pub(super) fn extents(&self) -> impl Iterator<Item = ExtentNumber> {
        self.rows.0.rows().map(|row| ExtentNumber(row.get(0)))
    }

    /// Gives the `births` one row, together with any fold that they overlap.
    pub(super) fn fold(&mut self, gate: Gate<11>, births: Range<ExtentNumber>) {
        let last = ExtentNumber(births.end.0 - 1);
        let births = self.row_of(births.start)..self.fold_of(last).map_or(births.end, |fold| fold.end);
        if births.start == last || self.fold_of(last) == Some(&births) {
            return;
        }
        let (rows, counts): (Vec<u64>, Vec<u64>) =
            self.rows_among(births.clone()).map(<(u64, u64)>::from).unzip();
        self.rows.0.remove(&rows);
        self.rows.set(births.start.0, counts.iter().sum());
        let mut folds = Vec::from_iter(self.folds().iter().filter(|it| !births.contains(&it.start)).cloned());
        folds.insert(folds.partition_point(|fold| fold.start < births.start), births);
        self.folds = Added::new(gate, folds);
    }

    /// Forgets the folds in which nothing is live. No name is ever born there again.
    pub(super) fn drop_empty_folds(&mut self) {
        if let Some(folds) = self.folds.get_mut() {
            folds.retain(|fold| self.rows.get(fold.start.0) > 0);
        }
    }

    /// Counts a block or a page as having left one place for another, where its size may differ.
    pub(super) fn transfer(
        &mut self,
        from: Option<Location>,
        to: Option<Location>,
        [old_bytes, new_bytes]: [u32; 2],
    ) -> Result<(), BrokenInvariant> {
        if let Some(row) = from.filter(|at| !at.is_lost()).map(|at| self.row_of(at.extent())) {
            let left = self.rows.get(row.0).checked_sub(old_bytes.into());
            self.rows.set(row.0, left.ok_or(BrokenInvariant::ExtentUndercounted(row))?);
        }
        if let Some(row) = to.filter(|at| !at.is_lost()).map(|at| self.row_of(at.extent())) {
            let sum = self.rows.get(row.0).checked_add(new_bytes.into());
            self.rows.set(row.0, sum.ok_or(BrokenInvariant::Overflow)?);
        }
        Ok(())
    }
}
