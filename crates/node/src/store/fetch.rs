//! Finding where slots are, and getting their bytes. Reads, drains and scrubs all start here.

use std::io;
use std::ops::Range;

use bytes::{BufMut, Bytes, BytesMut};
use futures::future::{join, join_all};
use smallvec::SmallVec;
use weir_core::PieceId;
use weir_core::slot::{SLOT_BYTES, bytes_of};
use weir_wire::node::Class;

use super::Store;
use super::files::OnFlash;
use crate::catalog::{Entry, Span};
use crate::device::Access;
use crate::format::BERTH_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Cache {
        berth: u32,
    },
    Journal {
        berth: u32,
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
        self.push(entry.berth.map_or(Place::Nowhere, |berth| Place::Journal { berth }), 1);
    }

    pub fn place_of(&self, index: u32) -> Place {
        let mut end = self.slots.start;
        let holds_it = |&&(_, slots): &&(Place, u32)| {
            end += slots;
            index < end
        };
        self.parts.iter().find(holds_it).map_or(Place::Nowhere, |&(place, _)| place)
    }

    pub fn covers(&self, other: &Plan) -> bool {
        self.piece == other.piece
            && self.slots.start <= other.slots.start
            && other.slots.end <= self.slots.end
    }

    fn is_cached(&self) -> bool {
        self.parts.iter().all(|(place, _)| matches!(place, Place::Cache { .. }))
    }

    pub fn needs_spindle(&self) -> bool {
        self.parts.iter().any(|(place, _)| matches!(place, Place::Spindle { .. }))
    }
}

impl Place {
    fn follows(self, earlier: Place, slots: u32) -> bool {
        match (earlier, self) {
            (Place::Cache { berth }, Place::Cache { berth: next })
            | (Place::Journal { berth }, Place::Journal { berth: next }) => berth + slots == next,
            _ => false,
        }
    }
}

impl Store {
    /// Returns the slots unbound and unchecked. A place may have been reused since the plan was made, and
    /// then its slot fails the check.
    pub(super) async fn fetch(&self, plan: &Plan, class: Class) -> io::Result<BytesMut> {
        let mut parts = self.fetch_parts(plan, class).await?;
        let mut all = if parts.len() == 1 && parts[0].stride == SLOT_BYTES {
            parts.remove(0).bytes
        } else {
            let mut all = BytesMut::with_capacity(plan.slots.len() * SLOT_BYTES);
            let berths = parts.iter().flat_map(|part| part.bytes.chunks(part.stride));
            berths.for_each(|berth| all.put_slice(&berth[..SLOT_BYTES]));
            all
        };
        self.binding().toggle(plan.piece, plan.slots.start, &mut all);
        Ok(all)
    }

    /// Like [`Store::fetch`] for each plan, with None for a failure. Those that the cache has are read in one step.
    pub(super) async fn fetch_each(&self, plans: &[Plan], class: Class) -> Vec<Option<Bytes>> {
        let berths = plans.iter().filter(|plan| plan.is_cached()).flat_map(|plan| &plan.parts);
        let ranges: Vec<_> = berths
            .filter_map(|&(place, slots)| match place {
                Place::Cache { berth } => Some((bytes_of(berth), bytes_of(slots) as usize)),
                _ => None,
            })
            .collect();
        let cached =
            async { if ranges.is_empty() { None } else { self.files.read_cache(class, ranges).await.ok() } };
        let others = plans.iter().filter(|plan| !plan.is_cached()).map(|plan| self.fetch(plan, class));
        let (mut cached, others) = join(cached, join_all(others)).await;
        let mut others = others.into_iter();
        let slots_of = |plan: &Plan| {
            if !plan.is_cached() {
                return others.next()?.ok().map(BytesMut::freeze);
            }
            let mut slots = cached.as_mut()?.split_to(plan.slots.len() * SLOT_BYTES);
            self.binding().toggle(plan.piece, plan.slots.start, &mut slots);
            Some(slots.freeze())
        };
        plans.iter().map(slots_of).collect()
    }

    /// Returns each slot by itself, still bound and unchecked, without copying any.
    pub(super) async fn fetch_bound(&self, plan: &Plan, class: Class) -> io::Result<Vec<Bytes>> {
        let mut slots = Vec::with_capacity(plan.slots.len());
        for Stored { bytes, stride } in self.fetch_parts(plan, class).await? {
            let bytes = bytes.freeze();
            slots
                .extend((0..bytes.len()).step_by(stride).map(|start| bytes.slice(start..start + SLOT_BYTES)));
        }
        Ok(slots)
    }

    /// Takes as long as reading them would, for slots that are at hand: memory does not get around the throttle.
    pub(super) async fn charge_for_journal(&self, plan: &Plan, class: Class) {
        let access = Access::scattered(plan.parts.len(), plan.slots.len() * BERTH_BYTES);
        self.files.devices.flash.access(class, access, async {}).await;
    }

    async fn fetch_parts(&self, plan: &Plan, class: Class) -> io::Result<SmallVec<[Stored; 1]>> {
        let on_flash = plan.parts.iter().filter_map(|&(place, slots)| match place {
            Place::Cache { berth } => Some((OnFlash::Cache, bytes_of(berth), bytes_of(slots) as usize)),
            Place::Journal { berth } => {
                Some((OnFlash::Journal, self.sizes.berth_offset(berth), slots as usize * BERTH_BYTES))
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

        let mut parts = SmallVec::new();
        for &(place, slots) in &plan.parts {
            let bytes = bytes_of(slots) as usize;
            let bytes = match place {
                Place::Cache { .. } | Place::Journal { .. } => {
                    from_flash.next().expect("each part on flash was read")
                }
                Place::Spindle { spindle, start } => {
                    self.files.read_slow(spindle.into(), class, self.sizes.slot_offset(start), bytes).await?
                }
                Place::Nowhere => BytesMut::zeroed(bytes),
            };
            let stride = if matches!(place, Place::Journal { .. }) { BERTH_BYTES } else { SLOT_BYTES };
            parts.push(Stored { bytes, stride });
        }
        Ok(parts)
    }
}

/// Bound slots as they lie in one place.
struct Stored {
    bytes: BytesMut,
    stride: usize,
}
