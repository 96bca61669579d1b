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

/// Makes a table from a grant. Its pages are of different instants, so it may have an output beside a source that has not been cut
/// down. Of two that overlap, the older is left out, or a merge would meet their names twice.
impl FromIterator<(ExtentNumber, Rectangle)> for Tiling {
    fn from_iter<I: IntoIterator<Item = (ExtentNumber, Rectangle)>>(extents: I) -> Self {
        let mut extents = Vec::from_iter(extents);
        extents.sort_unstable_by_key(|&(number, rectangle)| (rectangle.keys().start, number));
        // `latest` has the extents that may reach the present key, by their first birth. No two of them share a birth.
        let (mut tiling, mut latest) = (Self::default(), BTreeMap::<_, (ExtentNumber, Rectangle)>::new());
        for (number, rectangle) in extents {
            let births = rectangle.births();
            let before_end = latest.range(..births.end).rev().map(|(_, &it)| it);
            let met = Vec::from_iter(before_end.take_while(|(_, it)| births.start < it.births().end));
            if met.iter().any(|&(other, it)| other > number && it.overlaps(rectangle)) {
                continue;
            }
            for (other, it) in met {
                latest.remove(&it.births().start);
                if it.overlaps(rectangle) {
                    tiling.forget(other, it);
                }
            }
            latest.insert(births.start, (number, rectangle));
            tiling.insert(number, rectangle);
        }
        tiling
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::extent::Subject;

    #[test]
    fn a_grant_gives_a_table_without_overlaps_that_lacks_only_what_a_newer_extent_overlaps() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for _ in 0..10_000 {
            let granted = Vec::from_iter((0..rng.random_range(2..8)).map(|number| {
                let [births, blocks] =
                    [(); 2].map(|()| rng.random_range(0..8)).map(|at| [at, at + rng.random_range(1..4)]);
                let ([first, end], [from, until]) =
                    (births.map(ExtentNumber), blocks.map(|it| Key::of(Subject::Block(it))));
                (ExtentNumber(number), Rectangle::new(first..end, from..until).unwrap())
            }));
            let kept = Vec::from_iter(Tiling::from_iter(granted.clone()).iter());
            for one @ &(number, rectangle) in &granted {
                let is_rival = |other: &&(_, Rectangle)| other.0 != number && other.1.overlaps(rectangle);
                match kept.contains(one) {
                    true => assert_eq!(kept.iter().find(is_rival), None, "{one:?} is overlapped"),
                    false => {
                        assert!(granted.iter().filter(is_rival).any(|it| it.0 > number), "{one:?} is missing")
                    }
                }
            }
        }
    }
}
