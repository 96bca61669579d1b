//! The demand D(Z), which is the piece bytes of all extents that have a piece in every domain of the set Z.
//!
//! There are too many sets to count them all. D is kept in rows, where the row of Z holds D(Z + d) for every
//! domain d. The rows that give single domains and pairs are always kept, and on a large cluster they settle
//! nearly every question. A deeper row is counted when a search first needs it, and kept current from then on.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// A failure domain, numbered densely by the space map.
pub(crate) type Domain = usize;

/// A set of domains, sorted and without repeats.
pub(crate) type DomainSet = SmallVec<[Domain; 6]>;

/// At this many deep rows, all are dropped, and those still wanted are counted again.
const MAX_DEEP_ROWS: usize = 8192;

#[derive(Clone, Debug, Default)]
pub(super) struct Demand {
    singles: Vec<u64>,
    pairs: Vec<Vec<u64>>,
    deep: RefCell<FxHashMap<DomainSet, Vec<u64>>>,
}

impl Demand {
    pub fn grow_to(&mut self, domains: usize) {
        self.singles.resize(domains, 0);
        self.pairs.resize(domains, Vec::new());
        for row in self.pairs.iter_mut().chain(self.deep.get_mut().values_mut()) {
            row.resize(domains, 0);
        }
    }

    /// Adds an extent, or removes it if `bytes` is negative.
    pub fn apply(&mut self, extent: &DomainSet, bytes: i64) {
        add_to_row(&mut self.singles, extent, bytes);
        for &domain in extent {
            add_to_row(&mut self.pairs[domain], extent, bytes);
        }
        // This walks whichever are fewer: the rows, or the subsets of this extent.
        let deep = self.deep.get_mut();
        if deep.len().checked_ilog2().is_none_or(|bits| (bits as usize) < extent.len()) {
            for (_, row) in deep.iter_mut().filter(|(set, _)| covers(extent, set)) {
                add_to_row(row, extent, bytes);
            }
            return;
        }
        for bits in 0..1usize << extent.len() {
            let chosen = extent.iter().enumerate().filter(|(index, _)| bits >> index & 1 == 1);
            if let Some(row) = deep.get_mut(&chosen.map(|(_, &domain)| domain).collect::<DomainSet>()) {
                add_to_row(row, extent, bytes);
            }
        }
    }

    /// The row of `set`. `extents` is read only if that row has to be counted.
    pub fn row(&self, set: &DomainSet, extents: impl Iterator<Item = (DomainSet, u64)>) -> Vec<u64> {
        match set[..] {
            [] => return self.singles.clone(),
            [domain] => return self.pairs[domain].clone(),
            _ => {}
        }
        let mut deep = self.deep.borrow_mut();
        if let Some(row) = deep.get(set) {
            return row.clone();
        }
        let mut row = vec![0; self.singles.len()];
        for (extent, bytes) in extents.filter(|(extent, _)| covers(extent, set)) {
            add_to_row(&mut row, &extent, bytes.cast_signed());
        }
        if deep.len() == MAX_DEEP_ROWS {
            deep.clear();
        }
        deep.insert(set.clone(), row.clone());
        row
    }
}

pub(crate) fn covers(extent: &[Domain], set: &[Domain]) -> bool {
    set.iter().all(|domain| extent.contains(domain))
}

pub(crate) fn add_to_row(row: &mut [u64], extent: &[Domain], bytes: i64) {
    for &domain in extent {
        row[domain] = row[domain].checked_add_signed(bytes).expect("only what was counted is taken out");
    }
}

#[cfg(test)]
mod tests {
    use weir_core::NodeId;

    use crate::headroom::Headroom;
    use crate::space_map::Unit;
    use crate::{Availability, NodeSpec, SpaceMap};

    /// Each row that a search leaves in the cache has been counted from every set.
    #[test]
    fn a_search_for_wide_stripes_counts_half_a_million_sets_of_nodes_at_most() {
        let spec = |node: u32, capacity_bytes| NodeSpec {
            capacity_bytes,
            domain: node.to_string(),
            spindles: 1,
            availability: Availability::Accepting,
        };
        let mut filled = SpaceMap::new(1 << 20);
        (0..20).for_each(|node| filled.set_node(NodeId(node), spec(node, 1 << 40)));
        for set in (0..1u32 << 20).filter(|set| set.count_ones() == 12).step_by(3) {
            filled.add((0..20).filter(|node| set >> node & 1 == 1).map(NodeId), 1 << 20);
        }
        // The nodes' room is unequal in many ways, since a bound settles most searches early.
        let counted_with = |(roomy, gib): (u32, u64)| {
            let mut map = filled.clone();
            for node in 0..20 {
                let free_bytes = if node < roomy { gib << 30 } else { 1 << 29 };
                map.set_node(NodeId(node), spec(node, map.used_bytes(NodeId(node)) + free_bytes));
            }
            Headroom::now(&map).bytes().level(12);
            map.by_width[&12].demand(Unit::Bytes).deep.borrow().len() * map.groups.len()
        };
        let most = [4, 8, 12].into_iter().flat_map(|it| [(it, 4), (it, 32)]).map(counted_with).max().unwrap();
        assert!((1..=500_000).contains(&most), "{most} sets have been counted");
    }
}
