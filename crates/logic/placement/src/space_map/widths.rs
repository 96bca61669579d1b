//! The sums over the extents that have one number of pieces. They are kept apart, so that the headroom can leave out
//! those that are [being narrowed](crate::Narrowing) without counting anything again.

use rustc_hash::FxHashMap;
use weir_core::NodeId;

use super::demand::{Demand, DomainSet};
use super::{Group, Unit};

/// Beyond this, the sets of domains are not much fewer than the extents, and are not worth their memory.
const MAX_DOMAIN_SETS: usize = 1 << 16;

#[derive(Clone, Debug, Default)]
pub(super) struct OfWidth {
    pub total: Group,
    /// The part of those that has a piece on each node, indexed by its identifier.
    on_nodes: Vec<Group>,
    /// Entry `n` counts those that lie in `n` domains, which may be fewer than their pieces after a change of domains.
    by_span: Vec<u64>,
    /// There is one for each [`Unit`].
    demands: [Demand; 2],
    /// The extents by their failure domains, unless those sets have once been too many. A million extents in eight racks
    /// make 28 sets.
    pub by_domains: Option<FxHashMap<DomainSet, Group>>,
}

impl OfWidth {
    pub fn new(domains: usize) -> Self {
        let mut new = Self { by_domains: Some(FxHashMap::default()), ..Self::default() };
        new.grow_to(domains);
        new
    }

    pub fn grow_to(&mut self, domains: usize) {
        self.demands.iter_mut().for_each(|demand| demand.grow_to(domains));
    }

    /// Adds the extents of a group, or takes them out if `sign` is negative.
    pub fn count(&mut self, nodes: &[NodeId], domains: &DomainSet, group: Group, sign: i64) {
        let apply = |sum: &mut Group| {
            sum.extents = sum.extents.strict_add_signed(sign * group.extents.cast_signed());
            sum.piece_bytes = sum.piece_bytes.strict_add_signed(sign * group.piece_bytes.cast_signed());
        };
        apply(&mut self.total);
        self.by_span.resize(nodes.len() + 1, 0);
        let alike = &mut self.by_span[domains.len()];
        *alike = alike.strict_add_signed(sign * group.extents.cast_signed());
        if let Some(sets) = &mut self.by_domains {
            let sum = sets.entry(domains.clone()).or_default();
            apply(sum);
            if sum.extents == 0 {
                sets.remove(domains);
            }
        }
        self.by_domains.take_if(|sets| sets.len() > MAX_DOMAIN_SETS);
        for &NodeId(node) in nodes {
            self.on_nodes.resize(self.on_nodes.len().max(node as usize + 1), Group::default());
            apply(&mut self.on_nodes[node as usize]);
        }
        for unit in [Unit::Bytes, Unit::Entries] {
            let amount = unit.of(group.extents, group.piece_bytes).cast_signed();
            self.demands[unit as usize].apply(domains, sign * amount);
        }
    }

    /// Returns the fewest domains that one of the extents lies in.
    pub fn least_span(&self) -> usize {
        self.by_span.iter().position(|&extents| extents > 0).unwrap_or(0)
    }

    pub fn on(&self, node: NodeId) -> Group {
        self.on_nodes.get(node.0 as usize).copied().unwrap_or_default()
    }

    pub fn demand(&self, unit: Unit) -> &Demand {
        &self.demands[unit as usize]
    }
}

/// The extents that are to be rewritten with fewer pieces. Until then they take room, but need none for a rebuild.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Narrowing {
    /// They are all those with at least this many pieces.
    pub from_width: usize,
    /// The raw bytes that are kept for them, and are not free for anything else.
    pub growth_bytes: u64,
}

impl Narrowing {
    /// Describes the narrowing of all that is too wide for so many `domains`, if the new pieces take `new_raw_bytes`, and
    /// one old piece of each extent takes `old_piece_bytes`.
    ///
    /// Every domain gets an old piece's room back. That of one domain is not counted on, since any may be lost.
    pub fn new(domains: usize, new_raw_bytes: u64, old_piece_bytes: u64) -> Self {
        let freed_bytes = domains.saturating_sub(1) as u64 * old_piece_bytes;
        Self { from_width: domains, growth_bytes: new_raw_bytes.saturating_sub(freed_bytes) }
    }
}
