//! Writes the cleaner's extent, a few rows at a time and straight to the slow tier, as copies or as a stripe.

use std::rc::Rc;

use bytes::Bytes;
use futures::future::try_join_all;
use weir_core::compat::Added;
use weir_core::{ExtentNumber, Geometry, Heat, Layout, PieceId, Scheme};
use weir_format::protection::{Protected, ProtectedRow, Protection};
use weir_wire::node::{Class, MAX_CALL_SLOTS, Put};
use weir_wire::types::{Extent, ExtentState};

use crate::cell::{Lane, Node, Nodes};
use crate::extents::Location;

/// The cleaner reads and writes about this many slots at a time. That is 4 MiB of each piece of a 4+2 stripe, so a
/// spindle spends a quarter of its time seeking.
pub const RUN_SLOTS: u32 = 4 * MAX_CALL_SLOTS;

/// A node refused its piece, or stopped answering.
pub struct Unwritten;

pub struct Output {
    pub number: ExtentNumber,
    /// See [`Put::is_urgent`].
    pub is_urgent: Added<10, ()>,
    scheme: Scheme,
    protection: Protection,
    pieces: Vec<(PieceId, Rc<Node>)>,
    capacity_slots: u32,
    written_slots: u32,
    /// The slots that have not been sent are in these, and in the `row` after them.
    full_rows: Vec<Protected>,
    row: ProtectedRow,
    heat: Vec<Heat>,
}

impl Output {
    pub fn new(extent: &Extent, nodes: &Nodes) -> Self {
        let capacity_slots = match extent.state {
            ExtentState::Open { capacity_slots, .. } => capacity_slots,
            ExtentState::Sealed { .. } => 0,
        };
        Self::of_layout(extent.number, &extent.layout, capacity_slots, extent.protection(), nodes)
    }

    pub fn of_layout(
        number: ExtentNumber,
        layout: &Layout,
        capacity_slots: u32,
        protection: Protection,
        nodes: &Nodes,
    ) -> Self {
        Self {
            number,
            is_urgent: Added::default(),
            scheme: layout.scheme(),
            protection,
            pieces: layout.pieces().iter().map(|piece| (piece.id, nodes.get(piece.node))).collect(),
            capacity_slots,
            written_slots: 0,
            full_rows: Vec::new(),
            row: ProtectedRow::default(),
            heat: Vec::new(),
        }
    }

    pub fn slots(&self) -> u32 {
        self.written_slots + self.heat.len() as u32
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
        // A full row waits for the next slot, because the last row must be sent as the last.
        let row_slots = match self.scheme {
            Scheme::Copies(_) => MAX_CALL_SLOTS as usize,
            Scheme::Stripe(stripe) => stripe.data() * Geometry::UNIT_SLOTS as usize,
        };
        if self.row.bytes() == row_slots * slot.len() {
            let unsent_slots = self.heat.len() as u32;
            if unsent_slots >= RUN_SLOTS || self.scheme.piece_slots(unsent_slots) == MAX_CALL_SLOTS {
                self.write_rows(false).await?;
            } else {
                self.full_rows.push(self.row.take());
            }
        }
        if self.row.bytes() == 0 {
            // Growing the row step by step would copy it again and again.
            self.row = ProtectedRow::with_capacity(row_slots.min(self.room() as usize) * slot.len());
        }
        let at = Location::new(self.number, self.slots());
        self.row.push(&slot);
        self.heat.push(heat);
        Ok(at)
    }

    /// Writes the last rows, and returns once every piece is durable.
    pub async fn finish(&mut self) -> Result<(), Unwritten> {
        self.write_rows(true).await
    }

    async fn write_rows(&mut self, last: bool) -> Result<(), Unwritten> {
        let (row, heat) = (self.row.take(), std::mem::take(&mut self.heat));
        let mut heats = vec![Vec::new(); self.pieces.len()];
        let parts = match self.scheme {
            Scheme::Copies(copies) => {
                let nearest = (0..self.pieces.len()).min_by_key(|&index| self.pieces[index].1.rank());
                heats[nearest.unwrap_or(0)].clone_from(&heat);
                vec![row; copies.into()]
            }
            Scheme::Stripe(stripe) => {
                let geometry = Geometry::new(stripe, heat.len() as u32);
                for (piece, own) in heats.iter_mut().enumerate().take(stripe.data()) {
                    let slots = (0..geometry.piece_slots()).map(|at| geometry.extent_slot(piece, at));
                    own.extend(slots.map(|slot| slot.map_or(Heat::COLD, |slot| heat[slot as usize])));
                }
                let mut rows = std::mem::take(&mut self.full_rows);
                rows.push(row);
                let (host, bytes) = (self.pieces[0].1.host(), rows.iter().map(|row| row.len()).sum());
                host.offload_if_large(bytes, move || Protected::cut_rows(stripe, rows)).await
            }
        };
        let (capacity_slots, at) =
            (self.scheme.piece_slots(self.capacity_slots), self.scheme.piece_slots(self.written_slots));
        let put = async |((piece, node), (unit, heat)): (&(_, Rc<Node>), (_, Vec<_>))| {
            let heat = if heat.iter().any(|&heat| heat > Heat::COLD) { heat } else { Vec::new() };
            let put = Put {
                piece: *piece,
                capacity_slots,
                at,
                last,
                class: Class::Background,
                heat,
                is_urgent: self.is_urgent,
            };
            match node.while_responsive(node.send_slots(Lane::Bulk, &put, unit)).await {
                Some(Ok((Ok(()), _))) => Ok(()),
                Some(Err(_)) => {
                    node.lost_contact();
                    Err(Unwritten)
                }
                _ => Err(Unwritten),
            }
        };
        try_join_all(self.pieces.iter().zip(parts.into_iter().zip(heats)).map(put)).await?;
        self.written_slots += heat.len() as u32;
        Ok(())
    }
}
