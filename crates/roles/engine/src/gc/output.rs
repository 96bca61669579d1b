//! Writes an extent of version 10 slot by slot, for a [refit](mod@super::refit) or the [sweeper](super::sweeper).

use bytes::Bytes;
use weir_core::{ExtentNumber, Heat, Layout, Scheme, slot};
use weir_format::protection::{Protected, ProtectedRow, Protection};
use weir_host::Host;

use super::pieces::{Part, Pieces, Unwritten};
use crate::cell::Nodes;
use crate::extents::Location;

pub struct Output {
    pub number: ExtentNumber,
    pub pieces: Pieces,
    host: Host,
    pub scheme: Scheme,
    protection: Protection,
    capacity_slots: u32,
    sent_slots: u32,
    unsent: ProtectedRow,
    /// The heat of each slot that is unsent.
    heat: Vec<Heat>,
}

impl Output {
    pub fn new(
        number: ExtentNumber,
        layout: &Layout,
        capacity_slots: u32,
        protection: Protection,
        nodes: &Nodes,
    ) -> Self {
        Self {
            number,
            pieces: Pieces::new(layout, capacity_slots, nodes),
            host: nodes.get(layout.pieces()[0].node).host().clone(),
            scheme: layout.scheme(),
            protection,
            capacity_slots,
            sent_slots: 0,
            unsent: ProtectedRow::default(),
            heat: Vec::new(),
        }
    }

    pub fn slots(&self) -> u32 {
        self.sent_slots + self.heat.len() as u32
    }

    pub fn room(&self) -> u32 {
        self.capacity_slots - self.slots()
    }

    /// Adds a plain slot, whose number is its place.
    pub async fn push(&mut self, slot: Bytes, heat: Heat) -> Result<Location, Unwritten> {
        self.push_protected(self.protect(self.slots(), slot), heat).await
    }

    pub fn protect(&self, number: u32, slot: Bytes) -> Protected {
        self.protection.protect(number, slot)
    }

    pub async fn push_protected(&mut self, slot: Protected, heat: Heat) -> Result<Location, Unwritten> {
        // A full part waits for the next slot, because the last part must be sent as the last.
        let part_slots = Part::full_slots(self.scheme);
        if self.heat.len() == part_slots as usize {
            self.send(false).await?;
        }
        if self.heat.is_empty() {
            self.unsent = ProtectedRow::with_capacity(slot::bytes_of(part_slots.min(self.room())) as usize);
        }
        let at = Location::new(self.number, self.slots());
        self.unsent.push(&slot);
        self.heat.push(heat);
        Ok(at)
    }

    /// Writes the last part, and returns once every piece is durable.
    pub async fn finish(&mut self) -> Result<(), Unwritten> {
        self.send(true).await
    }

    async fn send(&mut self, last: bool) -> Result<(), Unwritten> {
        let (scheme, slots, heat) = (self.scheme, self.unsent.take(), std::mem::take(&mut self.heat));
        self.sent_slots += heat.len() as u32;
        let part = self.host.offload_if_large(slots.len(), move || Part::of(scheme, slots, &heat)).await;
        self.pieces.put(part, last).await
    }
}
