//! Finds out, and tells the nodes, which slots of a volume's extents belong on flash.

use std::time::Duration;

use futures::future::join_all;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{ExtentNumber, Geometry, Heat, NodeId, PieceId, Scheme};
use weir_format::extent::{Name, Place};
use weir_wire::node::ListHeat;

use super::ExtentReader;
use super::preferred::preferred_piece;
use crate::cell::Lane;
use crate::cell::Listening;
use crate::extents::Location;

/// Heat only saves time, so it is not waited for long.
const HEAT_AWAITED: Duration = Duration::from_millis(100);

impl ExtentReader {
    /// Returns the piece that a slot is read from, its node, and the slot's index there.
    pub fn place_of(&self, at: Location) -> Option<((PieceId, NodeId), u32)> {
        let (extent, place) = self.find_place(at)?;
        let preferred = preferred_piece(&extent, place, 0, self.nodes())?;
        Some(((preferred.piece, preferred.node.id), preferred.at))
    }

    /// Frees the flash that a dead block may have. In a cold extent it may share its slots, and those stay unless the blocks that
    /// have died just before it make up the rest.
    pub fn invalidate_block(&self, dead: Name, listening: Listening, heat: Heat) {
        let invalidate = |at, listening| {
            self.invalidate(at, listening);
            self.invalidate_second_copy(at, heat);
        };
        let Some(extent) = self.cold_home_of(dead) else { return invalidate(dead.born, listening) };
        let Some(bytes) = self.known_place(extent, dead).map(Place::bytes) else { return };
        let (number, slot_bytes) = (extent.id.number, BLOCK_BYTES as u32);
        let before = self.dead_bytes.get().filter(|&(other, _, end)| (other, end) == (number, bytes.start));
        let start = before.map_or(bytes.start, |(_, start, _)| start);
        let slots = start.div_ceil(slot_bytes)..bytes.end / slot_bytes;
        self.dead_bytes.set(Some((number, start.max(slots.end * slot_bytes), bytes.end)));
        slots.for_each(|slot| invalidate(Location::new(number, slot), listening.clone()));
    }

    /// Frees the flash that a dead slot may have. A template's slot is still live for the other clones.
    pub fn invalidate(&self, dead: Location, listening: Listening) {
        if self.extents.is_template(dead.extent()) {
            return;
        }
        let Some((extent, place)) = self.find_place(dead) else { return };
        let Some(preferred) = preferred_piece(&extent, place, 0, self.nodes()) else { return };
        let mut node = preferred.node;
        if let (Scheme::Stripe(_), true) = (extent.layout.scheme(), node.is_read_around()) {
            let substitute = self.peer_places(&extent.layout, preferred.index, preferred.at)[0];
            node = self.nodes().get(extent.layout.pieces()[substitute].node);
        }
        node.invalidate(preferred.piece, preferred.at, listening);
    }

    /// Returns the heat of each slot of an extent, as reported by the nodes that it is read from. The result may be
    /// empty.
    pub async fn heat_of_extent(&self, number: ExtentNumber) -> Vec<Heat> {
        let Some(extent) = self.extents.get(number) else { return Vec::new() };
        let places = match extent.layout.scheme() {
            Scheme::Copies(_) => {
                preferred_piece(&extent, 0, 0, self.nodes()).map_or(0..0, |copy| copy.index..copy.index + 1)
            }
            Scheme::Stripe(stripe) => 0..stripe.data(),
        };
        let ask = async |place: usize| {
            let piece = extent.layout.pieces()[place];
            let node = Some(self.nodes().get(piece.node)).filter(|node| !node.is_ejected())?;
            let reply = node.call_in(Lane::Bulk, &ListHeat { piece: piece.id });
            Some((place, self.host().timeout(HEAT_AWAITED, reply).await.ok()?.ok()?.0))
        };
        let mut heat = vec![Heat::COLD; extent.slots as usize];
        for (place, listed) in join_all(places.map(ask)).await.into_iter().flatten() {
            for (at, listed) in listed {
                let slot = match extent.layout.scheme() {
                    Scheme::Copies(_) => Some(at),
                    Scheme::Stripe(stripe) => Geometry::new(stripe, extent.slots).extent_slot(place, at),
                };
                slot.and_then(|slot| heat.get_mut(slot as usize)).into_iter().for_each(|heat| *heat = listed);
            }
        }
        self.by_original_slot(number, &extent, heat)
    }
}
