//! Finding where slots are, and getting their bytes. Reads, drains and scrubs all start here.

use std::io;
use std::ops::Range;

use bytes::{BufMut, BytesMut};
use smallvec::SmallVec;
use weir_core::PieceId;
use weir_core::slot::{SLOT_BYTES, bytes_of};
use weir_wire::node::Class;

use super::Store;
use super::files::OnFlash;
use crate::catalog::{Entry, Span};
use crate::format::CELL_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Cache {
        cell: u32,
    },
    Journal {
        cell: u32,
    },
    Spindle {
        spindle: u16,
        start: u32,
    },
    /// Lost from the journal. It reads as zeros, which no checksum passes.
    Nowhere,
}

/// The places of consecutive slots of a piece, with how many are in each.
pub struct Plan {
    pub piece: PieceId,
    pub slots: Range<u32>,
    parts: SmallVec<[(Place, u32); 2]>,
}

impl Plan {
    pub fn starting_at(piece: PieceId, first: u32) -> Self {
        Self { piece, slots: first..first, parts: SmallVec::new() }
    }

    pub fn push(&mut self, place: Place, slots: u32) {
        self.slots.end += slots;
        if let Some((last, count)) = self.parts.last_mut()
            && place.follows(*last, *count)
        {
            *count += slots;
        } else {
            self.parts.push((place, slots));
        }
    }

    pub fn push_span(&mut self, span: Span) {
        self.push(Place::Spindle { spindle: span.spindle, start: span.start }, span.slots);
    }

    pub fn push_entry(&mut self, entry: Entry) {
        self.push(entry.cell.map_or(Place::Nowhere, |cell| Place::Journal { cell }), 1);
    }

    pub fn place_of(&self, index: u32) -> Place {
        let mut end = self.slots.start;
        let holds_it = |&&(_, slots): &&(Place, u32)| {
            end += slots;
            index < end
        };
        self.parts.iter().find(holds_it).map_or(Place::Nowhere, |&(place, _)| place)
    }

    pub fn needs_spindle(&self) -> bool {
        self.parts.iter().any(|(place, _)| matches!(place, Place::Spindle { .. }))
    }
}

impl Place {
    fn follows(self, earlier: Place, slots: u32) -> bool {
        match (earlier, self) {
            (Place::Cache { cell }, Place::Cache { cell: next })
            | (Place::Journal { cell }, Place::Journal { cell: next }) => cell + slots == next,
            _ => false,
        }
    }
}

impl Store {
    /// Returns the slots unbound and unchecked. A place may have been reused since the plan was made, and
    /// then its slot fails the check.
    pub(super) async fn fetch(&self, plan: &Plan, class: Class) -> io::Result<BytesMut> {
        let on_flash = plan.parts.iter().filter_map(|&(place, slots)| match place {
            Place::Cache { cell } => Some((OnFlash::Cache, bytes_of(cell), bytes_of(slots) as usize)),
            Place::Journal { cell } => {
                Some((OnFlash::Journal, self.sizes.cell_offset(cell), slots as usize * CELL_BYTES))
            }
            Place::Spindle { .. } | Place::Nowhere => None,
        });
        let on_flash: SmallVec<[_; 2]> = on_flash.collect();
        let from_flash = if on_flash.is_empty() {
            SmallVec::new()
        } else {
            self.files.read_flash(class, &on_flash).await?
        };
        let mut from_flash = from_flash.into_iter();

        let mut all = BytesMut::new();
        for &(place, slots) in &plan.parts {
            let bytes = bytes_of(slots) as usize;
            let part = match place {
                Place::Cache { .. } => from_flash.next().expect("each part on flash was read"),
                Place::Journal { .. } => {
                    without_trailers(from_flash.next().expect("each part on flash was read"))
                }
                Place::Spindle { spindle, start } => {
                    self.files.read_slow(spindle.into(), class, self.sizes.slot_offset(start), bytes).await?
                }
                Place::Nowhere => BytesMut::zeroed(bytes),
            };
            if plan.parts.len() == 1 {
                all = part;
            } else {
                all.reserve(plan.slots.len() * SLOT_BYTES - all.len());
                all.put_slice(&part);
            }
        }
        self.binding().toggle(plan.piece, plan.slots.start, &mut all);
        Ok(all)
    }
}

fn without_trailers(mut cells: BytesMut) -> BytesMut {
    let count = cells.len() / CELL_BYTES;
    for nth in 1..count {
        cells.copy_within(nth * CELL_BYTES..nth * CELL_BYTES + SLOT_BYTES, nth * SLOT_BYTES);
    }
    cells.truncate(count * SLOT_BYTES);
    cells
}
