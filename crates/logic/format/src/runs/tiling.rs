//! A gateway's table of the cold extents that one version sees.
//!
//! It may be stale, or have holes. That costs a question to the controller and never a wrong answer, since an extent's index
//! has whole names.

use std::collections::BTreeMap;

use weir_core::ExtentNumber;

use super::Rectangle;
use crate::extent::{Key, Name};

/// The rectangles are filed under their first birth and key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tiling(BTreeMap<(ExtentNumber, Key), (ExtentNumber, Rectangle)>);

impl Tiling {
    /// Returns the extent that answers for a name. The caller asks only once the extent of its birth is gone.
    pub fn find(&self, name: Name) -> Option<ExtentNumber> {
        let mut birth = name.born.extent();
        // The first run that is tried is the right one, except while runs are being merged.
        loop {
            let (&(first_birth, _), &(number, rectangle)) = self.0.range(..=(birth, name.key)).next_back()?;
            if rectangle.contains(name) {
                return Some(number);
            }
            birth = if first_birth < birth { first_birth } else { ExtentNumber(birth.0.checked_sub(1)?) };
        }
    }

    /// Takes in a commit, or the controller's description of an extent. There is no `output` if nothing was live. Returns the
    /// extents that have left the table.
    pub fn learn(&mut self, rectangle: Rectangle, output: Option<ExtentNumber>) -> Vec<ExtentNumber> {
        let before_end =
            self.0.extract_if(..(rectangle.births().end, Key::FIRST), |_, it| it.1.overlaps(rectangle));
        let mut gone = Vec::new();
        for (_, (number, source)) in Vec::from_iter(before_end) {
            match source.left_by(rectangle) {
                _ if Some(number) == output => {}
                Some(rest) => self.insert(number, rest),
                None => gone.push(number),
            }
        }
        output.into_iter().for_each(|number| self.insert(number, rectangle));
        gone
    }

    /// Drops an extent that no longer exists.
    pub fn forget(&mut self, number: ExtentNumber, rectangle: Rectangle) {
        let corner = (rectangle.births().start, rectangle.keys().start);
        self.0.extract_if(corner..=corner, |_, it| it.0 == number).for_each(drop);
    }

    /// Returns the extents in order of their first birth and key.
    pub fn iter(&self) -> impl Iterator<Item = (ExtentNumber, Rectangle)> + Clone {
        self.0.values().copied()
    }

    fn insert(&mut self, number: ExtentNumber, rectangle: Rectangle) {
        self.0.insert((rectangle.births().start, rectangle.keys().start), (number, rectangle));
    }
}

/// Makes a table from a grant. If its pages are of different instants and overlap, some lookups may find nothing until more is learned.
impl FromIterator<(ExtentNumber, Rectangle)> for Tiling {
    fn from_iter<I: IntoIterator<Item = (ExtentNumber, Rectangle)>>(extents: I) -> Self {
        let mut tiling = Self::default();
        extents.into_iter().for_each(|(number, rectangle)| tiling.insert(number, rectangle));
        tiling
    }
}
