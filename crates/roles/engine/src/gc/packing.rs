//! Turns entries into the parts of a cold extent. This is all the copying, protecting and encoding of a flush or a merge, and it
//! runs on the pool. Nothing here does I/O.

use bytes::Bytes;
use weir_core::slot;
use weir_core::{ExtentId, Heat, Scheme};
use weir_format::extent::{Finished, Name, Packer};
use weir_format::protection::{Protected, Protection};
use weir_wire::types::Contents;

use super::estimates::{Lengths, Sizes};
use super::pieces::Part;

/// A live name on its way to an output.
#[derive(Clone)]
pub struct Entry {
    pub name: Name,
    pub heat: Heat,
    /// Its bytes as they are stored, which may come from two slots. There are none if it is lost.
    pub stored: [Bytes; 2],
}

impl Entry {
    pub fn stored_bytes(&self) -> usize {
        self.stored[0].len() + self.stored[1].len()
    }
}

pub struct Packing {
    packer: Packer,
    parts: Parts,
    capacity_slots: u32,
    plain_bytes: u64,
    lengths: Lengths,
    lost_entries: u32,
}

struct Parts {
    scheme: Scheme,
    /// The first slot that is in no part yet, and the heat of those from there on, as far as any has some.
    next_slot: u32,
    heat: Vec<Heat>,
    has_hot_slot: bool,
}

/// What is left to do with an output that has all its entries.
pub struct Packed {
    pub parts: Vec<Part>,
    pub contents: Contents,
    pub lengths: Lengths,
    /// The plain slots from the index on.
    pub tail: Bytes,
}

impl Packing {
    pub fn new(id: ExtentId, scheme: Scheme, capacity_slots: u32, protection: Protection) -> Self {
        let parts = Parts { scheme, next_slot: 0, heat: Vec::new(), has_hot_slot: false };
        let packer = Packer::new(id, scheme, capacity_slots, protection);
        Self { packer, parts, capacity_slots, plain_bytes: 0, lengths: Lengths::default(), lost_entries: 0 }
    }

    /// Takes as many of the entries as fit, from the front, and returns the parts that they have filled. All the versions of a key
    /// must come in one call.
    pub fn take(&mut self, entries: &mut Vec<Entry>) -> Vec<Part> {
        let (mut full, mut taken) = (Vec::new(), 0);
        let part_slots = Part::full_slots(self.parts.scheme);
        for versions in entries.chunk_by(|one, next| one.name.key == next.name.key) {
            let bytes = versions.iter().map(Entry::stored_bytes).sum();
            if !self.packer.has_room_for(versions[0].name.key, versions.len() as u32, bytes) {
                break;
            }
            for entry in versions {
                if self.packer.untaken_slots() == 0 {
                    self.packer.reserve(part_slots.min(self.capacity_slots - self.parts.next_slot));
                }
                self.push(entry);
                if self.packer.untaken_slots() == part_slots {
                    full.push(self.parts.make(self.packer.take_slots()));
                }
            }
            taken += versions.len();
        }
        entries.drain(..taken);
        full
    }

    fn push(&mut self, entry @ Entry { name, heat, stored }: &Entry) {
        self.plain_bytes += Sizes::of(name.key, entry.stored_bytes()).plain_bytes;
        self.lengths.include(name.key, entry.stored_bytes());
        let place = match stored {
            [head, _] if head.is_empty() => {
                self.lost_entries += 1;
                self.packer.push_lost(*name)
            }
            [head, rest] if rest.is_empty() => self.packer.push(*name, head),
            [head, rest] => self.packer.push(*name, &[&head[..], rest].concat()),
        };
        if *heat > Heat::COLD {
            place.slots().for_each(|slot| self.parts.warm(slot, *heat));
        }
    }

    /// Returns `None` if no entry has been taken.
    pub fn finish(mut self, is_fresh: bool) -> Option<Packed> {
        let Finished { shape, rest, tail } = self.packer.finish()?;
        // No hot block could be read from flash without its index.
        if self.parts.has_hot_slot {
            (shape.index_slots().start..shape.directory_slots().end)
                .for_each(|it| self.parts.warm(it, Heat::HOTTEST));
        }
        let (count, most) = (slot::count(&rest), Part::full_slots(self.parts.scheme));
        let part_from = |first| self.parts.make(rest.slice(first, most.min(count - first)));
        let parts = (0..count).step_by(most as usize).map(part_from).collect();
        let Self { plain_bytes, lengths, lost_entries, .. } = self;
        Some(Packed {
            parts,
            contents: Contents { shape, plain_bytes, lost_entries, is_fresh },
            lengths,
            tail,
        })
    }
}

impl Parts {
    /// A slot has the heat of its hottest entry.
    fn warm(&mut self, slot: u32, heat: Heat) {
        let nth = (slot - self.next_slot) as usize;
        self.heat.resize(self.heat.len().max(nth + 1), Heat::COLD);
        self.heat[nth] = self.heat[nth].max(heat);
        self.has_hot_slot |= heat > Heat::UNREAD;
    }

    fn make(&mut self, slots: Protected) -> Part {
        let count = slot::count(&slots);
        self.next_slot += count;
        self.heat.resize(self.heat.len().max(count as usize), Heat::COLD);
        let heat = Vec::from_iter(self.heat.drain(..count as usize));
        Part::of(self.scheme, slots, &heat)
    }
}
