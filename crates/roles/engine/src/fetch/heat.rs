//! Finds out, and tells the nodes, which slots of a volume's extents belong on flash.

use std::rc::Rc;

use futures::future::join_all;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{ExtentNumber, Geometry, Heat, NodeId, PieceId, Scheme};
use weir_format::extent::{ColdExtent, Name, Place};
use weir_host::Instant;
use weir_wire::node::{Class, ListHeat};

use super::degraded::STUCK_AFTER;
use super::preferred::preferred_piece;
use super::{ExtentReader, ReadOptions};
use crate::cell::Lane;
use crate::cell::Listening;
use crate::extents::Location;

/// When the nodes were asked about a cold extent, and which slots of its index they had on flash.
pub(super) type IndexOnFlash = (Instant, Rc<[u32]>);

/// A dead block's slots are not known, and are worth [looking for](ExtentReader::look_up_if_hot).
pub struct Unplaced;

impl ExtentReader {
    /// Returns the piece that a slot is read from, its node, and the slot's index there.
    pub fn place_of(&self, at: Location) -> Option<((PieceId, NodeId), u32)> {
        let (extent, place) = self.find_place(at)?;
        let preferred = preferred_piece(&extent, place, 0, self.nodes())?;
        Some(((preferred.piece, preferred.node.id), preferred.at))
    }

    /// Frees the flash that a dead block may have. In a cold extent it may share its slots, and those stay unless the blocks that
    /// have died just before it make up the rest. Returns how many bytes it has in that extent, if its index is in memory.
    pub fn invalidate_block(&self, dead: Name, listening: Listening) -> Result<Option<u32>, Unplaced> {
        let Some(extent) = self.cold_home_of(dead) else {
            self.invalidate(dead.born, listening);
            return Ok(None);
        };
        let Some(bytes) = self.known_place(extent, dead).map(Place::bytes) else {
            return self
                .index_on_flash(extent)
                .filter(|slots| slots.is_empty())
                .map(|_| None)
                .ok_or(Unplaced);
        };
        let (number, slot_bytes) = (extent.id.number, BLOCK_BYTES as u32);
        let before = self.dead_bytes.get().filter(|&(other, _, end)| (other, end) == (number, bytes.start));
        let start = before.map_or(bytes.start, |(_, start, _)| start);
        let slots = start.div_ceil(slot_bytes)..bytes.end / slot_bytes;
        self.dead_bytes.set(Some((number, start.max(slots.end * slot_bytes), bytes.end)));
        slots.for_each(|slot| self.invalidate(Location::new(number, slot), listening.clone()));
        Ok(Some(bytes.end - bytes.start))
    }

    /// Gets the index page for a name into memory if it is on flash, as that of a hot block is. No overwrite is worth a seek.
    pub async fn look_up_if_hot(&self, name: Name) -> Option<()> {
        let extent = self.cold_home_of(name)?;
        let on_flash = match self.index_on_flash(extent) {
            Some(known) => known,
            None => {
                let (heat, shape) = (self.heat_of_extent(extent.id.number).await, extent.shape);
                let is_hot = |&slot: &u32| heat.get(slot as usize).is_some_and(|&heat| heat > Heat::UNREAD);
                let slots = (shape.index_slots().start..shape.directory_slots().end).filter(is_hot);
                let (slots, mut known) = (Rc::<[u32]>::from_iter(slots), self.indexes_on_flash.borrow_mut());
                if known.len() > 2 * self.extents.all().len() {
                    known.retain(|&number, _| self.extents.cold(number).is_some());
                }
                known.insert(extent.id.number, (self.host().now(), slots.clone()));
                slots
            }
        };
        let (options, has) =
            (ReadOptions::plain(Class::Warming), |slot| on_flash.binary_search(&slot).is_ok());
        let look_up = async {
            extent.shape.directory_slots().all(has).then_some(())?;
            has(self.directory(extent, options).await.ok()?.page_of(name).ok()?).then_some(())?;
            self.look_up(extent, name, options).await.ok().map(drop)
        };
        self.host().timeout(STUCK_AFTER, look_up).await.ok()?
    }

    /// Returns the slots of an extent's index that are on flash, if its nodes have been asked lately.
    fn index_on_flash(&self, extent: ColdExtent) -> Option<Rc<[u32]>> {
        let (asked_at, slots) = self.indexes_on_flash.borrow().get(&extent.id.number)?.clone();
        (self.host().now() - asked_at < self.ownership.cell.settings().heat_half_life).then_some(slots)
    }

    /// Frees the flash that a dead slot may have. A template's slot is still live for the other clones.
    pub fn invalidate(&self, dead: Location, listening: Listening) {
        if self.extents.is_template(dead.extent()) {
            return;
        }
        let Some((extent, place)) = self.find_place(dead) else { return };
        let Some(preferred) = preferred_piece(&extent, place, 0, self.nodes()) else { return };
        let (mut node, mut piece) = (preferred.node, preferred.piece);
        let is_stripe = matches!(extent.layout.scheme(), Scheme::Stripe(_));
        if is_stripe && node.is_read_around() || self.cannot_keep(&node) {
            let substitute =
                extent.layout.pieces()[self.peer_places(&extent.layout, preferred.index, preferred.at)[0]];
            (node, piece) =
                (self.nodes().get(substitute.node), if is_stripe { piece } else { substitute.id });
        }
        node.invalidate(piece, preferred.at, listening);
    }

    /// Returns the heat of each slot of an extent, as reported by the nodes that it is read from. The result may be
    /// empty. What a node does not report leaves flash when it is rewritten, so a late answer is waited for.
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
            let node = Some(self.nodes().get(piece.node)).filter(|node| !node.has_stopped())?;
            let reply = node.call_in(Lane::Bulk, &ListHeat { piece: piece.id });
            Some((place, node.unless_stopped(reply).await?.ok()?.0))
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
