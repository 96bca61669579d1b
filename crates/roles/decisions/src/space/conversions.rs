//! Whether the extents that a new policy would rewrite have room in their new schemes.

use weir_core::{ExtentId, Scheme, slot};
use weir_placement::{Nodes, SpaceMap};
use weir_wire::types::Extent;

use super::SpaceAccounts;
use crate::extents::slots;

/// An extent that is counted at its own nodes, and the scheme that it would get.
pub struct Conversion {
    pub id: ExtentId,
    nodes: Nodes,
    slots: u32,
    from: Scheme,
    pub to: Scheme,
}

impl Conversion {
    pub fn of(id: ExtentId, extent: &Extent, to: Scheme) -> Self {
        Self {
            id,
            nodes: extent.layout.nodes().collect(),
            slots: slots(extent),
            from: extent.layout.scheme(),
            to,
        }
    }

    fn piece_bytes(&self, scheme: Scheme) -> u64 {
        slot::piece_bytes(scheme.piece_slots(self.slots))
    }
}

impl SpaceAccounts {
    /// Whether these extents would fit in their new schemes, beside the reserve for new data with `copies`, or at
    /// least take no more room than they do.
    pub fn has_room_to_convert(&mut self, conversions: &[Conversion], copies: u8) -> bool {
        let reserve = (Scheme::Copies(copies), self.level(copies).growth_bytes);
        self.apart_from_wide_extents(|space| {
            let has_room = take_out_and_compare(&mut space.map, conversions, reserve);
            conversions
                .iter()
                .for_each(|it| space.map.add(it.nodes.iter().copied(), it.piece_bytes(it.from)));
            has_room
        })
    }

    /// Returns the same check for another thread, with a copy of the space map.
    pub fn trial_of_conversions(
        &mut self,
        conversions: Vec<Conversion>,
        copies: u8,
    ) -> impl FnOnce() -> bool + Send + use<> {
        let reserve = (Scheme::Copies(copies), self.level(copies).growth_bytes);
        let mut map = self.apart_from_wide_extents(|space| space.map.clone());
        move || take_out_and_compare(&mut map, &conversions, reserve)
    }
}

/// On unequal nodes a raw byte costs more in a wide scheme, which needs the small nodes. So each scheme is measured
/// by the share that it takes of its own free bytes, with these extents gone. Shares that add up to one fit together.
fn take_out_and_compare(map: &mut SpaceMap, conversions: &[Conversion], reserve: (Scheme, u64)) -> bool {
    conversions.iter().for_each(|it| map.remove(it.nodes.iter().copied(), it.piece_bytes(it.from)));
    let mut free_bytes: Vec<(Scheme, u64)> = Vec::new();
    let mut share_of = |scheme: Scheme, piece_bytes: u64| {
        let at = free_bytes.iter().position(|&(known, _)| known == scheme).unwrap_or_else(|| {
            free_bytes.push((scheme, map.free_bytes(scheme)));
            free_bytes.len() - 1
        });
        (piece_bytes * scheme.data_pieces() as u64) as f64 / free_bytes[at].1.max(1) as f64
    };
    let (mut before, mut after) = (0.0, 0.0);
    for it in conversions {
        before += share_of(it.from, it.piece_bytes(it.from));
        after += share_of(it.to, it.piece_bytes(it.to));
    }
    after <= before || after + share_of(reserve.0, reserve.1) <= 1.0
}
