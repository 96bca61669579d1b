//! What an owner knows of its volume's extents.

use std::cell::{Cell, Ref, RefCell};

use weir_core::{ExtentNumber, Layout};
use weir_host::Instant;
use weir_wire::control::{Extent, ExtentState, Grant};

use super::table::{Entry, ExtentLayout, ExtentTable, Stage};
use crate::map::Location;

pub struct Extents {
    table: RefCell<ExtentTable>,
    /// Held for the whole of an opening, so that numbers reach the controller in order.
    pub(super) opening: tokio::sync::Mutex<()>,
    /// Whether the last opening found no room.
    pub(super) was_refused: Cell<bool>,
    next: Cell<ExtentNumber>,
}

fn entry_of(extent: &Extent, written_at: Instant) -> Entry {
    let (stage, slots) = match extent.state {
        ExtentState::Open { capacity_slots, .. } => (Stage::Filling, capacity_slots),
        ExtentState::Sealed { slots } => (Stage::Settled, slots),
    };
    let Extent { number, origin, version, .. } = *extent;
    Entry { number, origin, stage, slots, version, scheme: extent.layout.scheme(), written_at }
}

impl Extents {
    pub fn new(attachment: &Grant, now: Instant) -> Self {
        let is_addressable = |extent: &&Extent| Location::checked(extent.number, 0).is_some();
        let mut extents: Vec<&Extent> = attachment.extents.iter().filter(is_addressable).collect();
        extents.sort_unstable_by_key(|extent| extent.number);
        extents.dedup_by_key(|extent| extent.number);
        let table = ExtentTable::of(extents.iter().map(|extent| (entry_of(extent, now), &extent.layout)));
        Self {
            table: table.expect("the numbers rise").into(),
            opening: Default::default(),
            was_refused: Cell::new(false),
            next: Cell::new(attachment.next_extent.max(ExtentNumber(1))),
        }
    }

    pub fn next_number(&self) -> ExtentNumber {
        self.next.get()
    }

    pub(super) fn take_number(&self) -> ExtentNumber {
        self.next.replace(ExtentNumber(self.next.get().0 + 1))
    }

    pub(super) fn insert(&self, extent: &Extent, written_at: Instant) {
        self.table.borrow_mut().put(entry_of(extent, written_at), &extent.layout);
    }

    /// Takes in a newer layout. The length comes with it, since a stripe cannot be read without.
    pub fn update(&self, extent: &Extent) {
        self.change(extent.number, |entry, layout| {
            if let (true, ExtentState::Sealed { slots }) = (extent.version > entry.version, &extent.state) {
                (*layout, entry.version, entry.slots) = (extent.layout.clone(), extent.version, *slots);
            }
        });
    }

    pub(super) fn set_length(&self, number: ExtentNumber, slots: u32) {
        if slots == 0 { self.remove(&[number]) } else { self.change(number, |entry, _| entry.slots = slots) }
    }

    pub fn settle(&self, number: ExtentNumber) {
        self.change(number, |entry, _| entry.stage = Stage::Settled);
    }

    pub fn set_written_at(&self, number: ExtentNumber, at: Instant) {
        self.change(number, |entry, _| entry.written_at = at);
    }

    /// The numbers are in order.
    pub fn remove(&self, numbers: &[ExtentNumber]) {
        self.table.borrow_mut().remove(numbers);
    }

    pub fn get(&self, number: ExtentNumber) -> Option<ExtentLayout> {
        self.all().get(number)
    }

    pub fn all(&self) -> Ref<'_, ExtentTable> {
        self.table.borrow()
    }

    fn change(&self, number: ExtentNumber, change: impl FnOnce(&mut Entry, &mut Layout)) {
        let mut table = self.table.borrow_mut();
        if let Some((mut entry, mut known)) = table.entry(number).zip(table.get(number)) {
            change(&mut entry, &mut known.layout);
            table.put(entry, &known.layout);
        }
    }
}
