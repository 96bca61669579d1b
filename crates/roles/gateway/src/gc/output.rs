//! Writes the cleaner's extent, a row at a time and straight to the slow tier, as copies or as a stripe.

use std::rc::Rc;

use bytes::BytesMut;
use futures::future::try_join_all;
use weir_core::{ExtentNumber, Geometry, Heat, Layout, PieceId, Scheme};
use weir_wire::control::{Extent, ExtentState};
use weir_wire::node::{Class, Put};

use crate::cell::Lane;
use crate::cell::{Node, Nodes};
use crate::extents::{Location, Signer};

/// A node refused its piece, or stopped answering.
pub struct Unwritten;

pub struct Output {
    pub number: ExtentNumber,
    scheme: Scheme,
    signer: Option<Signer>,
    pieces: Vec<(PieceId, Rc<Node>)>,
    capacity_slots: u32,
    written_slots: u32,
    row: BytesMut,
    heat: Vec<Heat>,
}

impl Output {
    pub fn new(extent: &Extent, nodes: &Nodes) -> Self {
        let capacity_slots = match extent.state {
            ExtentState::Open { capacity_slots, .. } => capacity_slots,
            ExtentState::Sealed { .. } => 0,
        };
        Self {
            signer: Signer::of(extent),
            ..Self::as_given(extent.number, &extent.layout, capacity_slots, nodes)
        }
    }

    /// Makes an output that signs nothing itself.
    pub fn as_given(number: ExtentNumber, layout: &Layout, capacity_slots: u32, nodes: &Nodes) -> Self {
        Self {
            number,
            scheme: layout.scheme(),
            signer: None,
            pieces: layout.pieces().iter().map(|piece| (piece.id, nodes.get(piece.node))).collect(),
            capacity_slots,
            written_slots: 0,
            row: BytesMut::new(),
            heat: Vec::new(),
        }
    }

    pub fn slots(&self) -> u32 {
        self.written_slots + self.heat.len() as u32
    }

    pub fn room(&self) -> u32 {
        self.capacity_slots - self.slots()
    }

    pub async fn push(&mut self, slot: &[u8], heat: Heat) -> Result<Location, Unwritten> {
        // A full row waits for the next slot, because the last row must be sent as the last.
        let row_slots = self.scheme.data_pieces() * Geometry::UNIT_SLOTS as usize;
        if self.heat.len() == row_slots {
            self.write_row(false).await?;
        }
        if self.row.is_empty() {
            // Growing the row step by step would copy it again and again.
            self.row.reserve(row_slots.min(self.room() as usize) * slot.len());
        }
        let at = Location::new(self.number, self.slots());
        let start = self.row.len();
        self.row.extend_from_slice(slot);
        if let Some(signer) = &self.signer {
            signer.sign(at.slot(), &mut self.row[start..]);
        }
        self.heat.push(heat);
        Ok(at)
    }

    /// Writes the last row, and returns once every piece is durable.
    pub async fn finish(&mut self) -> Result<(), Unwritten> {
        self.write_row(true).await
    }

    async fn write_row(&mut self, last: bool) -> Result<(), Unwritten> {
        let (row, heat) = (self.row.split().freeze(), std::mem::take(&mut self.heat));
        let unit_slots = heat.len().div_ceil(self.scheme.data_pieces());
        let (units, first_reader) = match self.scheme {
            Scheme::Copies(copies) => {
                let nearest = (0..self.pieces.len()).min_by_key(|&index| self.pieces[index].1.rank());
                (vec![row; copies.into()], nearest.unwrap_or(0))
            }
            Scheme::Stripe(stripe) => {
                let host = self.pieces[0].1.host();
                (host.offload_if_large(row.len(), move || weir_erasure::cut_row(stripe, row)).await, 0)
            }
        };
        let (capacity_slots, at) =
            (self.scheme.piece_slots(self.capacity_slots), self.scheme.piece_slots(self.written_slots));
        let put = async |(index, ((piece, node), unit)): (usize, (&(PieceId, Rc<Node>), _))| {
            let own = index.checked_sub(first_reader).and_then(|nth| heat.chunks(unit_slots.max(1)).nth(nth));
            let mut heat = own
                .filter(|own| own.iter().any(|&heat| heat > Heat::COLD))
                .map_or(Vec::new(), <[Heat]>::to_vec);
            if !heat.is_empty() {
                heat.resize(unit_slots, Heat::COLD);
            }
            let put = Put { piece: *piece, capacity_slots, at, last, class: Class::Background, heat };
            match node.while_responsive(node.call_in(Lane::Bulk, &put, unit)).await {
                Some(Ok((Ok(()), _))) => Ok(()),
                Some(Err(_)) => {
                    node.lost_contact();
                    Err(Unwritten)
                }
                _ => Err(Unwritten),
            }
        };
        try_join_all(self.pieces.iter().zip(units).enumerate().map(put)).await?;
        self.written_slots += heat.len() as u32;
        Ok(())
    }
}
