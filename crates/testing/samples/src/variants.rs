//! Chooses the variant of each enum, so that a few samples take them all.
//!
//! An enum is known by its **place**, which is the path of fields and variants that leads to it from the outermost type.

use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Variants {
    /// The variants that no sample has taken yet, for each place that has been reached.
    untaken: BTreeMap<Vec<usize>, BTreeSet<usize>>,
    /// The places and variants of the sample under way. They count once it is complete.
    chosen: Vec<(Vec<usize>, usize)>,
    /// Which of those the sampler is inside.
    entered: Vec<usize>,
}

impl Variants {
    /// Chooses a variant that is untaken, or that leads to one.
    pub fn enter(&mut self, place: &[usize], count: usize) -> usize {
        self.untaken.entry(place.into()).or_insert_with(|| (0..count).collect());
        let is_wanted = |variant: &usize| {
            let inside = [place, &[*variant]].concat();
            self.untaken[place].contains(variant)
                || self
                    .untaken
                    .iter()
                    .any(|(other, untaken)| other.starts_with(&inside) && !untaken.is_empty())
        };
        let variant = (0..count).find(is_wanted).unwrap_or(0);
        self.entered.push(self.chosen.len());
        self.chosen.push((place.into(), variant));
        variant
    }

    pub fn leave(&mut self) {
        self.entered.pop();
    }

    pub fn complete_sample(&mut self) {
        for (place, variant) in self.chosen.drain(..) {
            self.untaken.entry(place).or_default().remove(&variant);
        }
    }

    pub fn give_up_sample(&mut self) {
        self.chosen.clear();
        self.entered.clear();
    }

    /// Gives up the sample, because the variant that it is in belongs to a later version. Returns false if it is in none
    /// that could be done without.
    pub fn rule_out_innermost(&mut self) -> bool {
        let (chosen, entered) = (std::mem::take(&mut self.chosen), std::mem::take(&mut self.entered));
        let Some((place, variant)) = entered.last().map(|&innermost| &chosen[innermost]) else {
            return false;
        };
        let inside = [&place[..], &[*variant]].concat();
        self.untaken.retain(|other, _| !other.starts_with(&inside));
        self.untaken.entry(place.clone()).or_default().remove(variant)
    }

    pub fn are_all_taken(&self) -> bool {
        self.untaken.values().all(BTreeSet::is_empty)
    }
}
