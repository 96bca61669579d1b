//! What an owner knows of its volume's extents.

use std::cell::{Cell, Ref, RefCell};

use weir_core::{ExtentNumber, Scheme};
use weir_host::Instant;
use weir_wire::control::{Attachment, Extent, ExtentState, Origin};

use super::packed_layout::PackedLayout;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The log or the cleaner is not done with it. The map may yet come to refer to more of it.
    Filling,
    /// Sealed, and its usage can only fall.
    Settled,
}

pub struct Known {
    pub number: ExtentNumber,
    pub origin: Origin,
    pub stage: Stage,
    /// Its length, or its capacity until it is sealed.
    pub slots: u32,
    pub layout: PackedLayout,
    version: u32,
    /// About when its blocks were written by the guest, or else when we learned of it.
    pub written_at: Instant,
}

impl Known {
    fn new(extent: &Extent, written_at: Instant) -> Self {
        let (stage, slots) = match extent.state {
            ExtentState::Open { capacity_slots, .. } => (Stage::Filling, capacity_slots),
            ExtentState::Sealed { slots } => (Stage::Settled, slots),
        };
        let Extent { number, origin, version, .. } = *extent;
        Self { number, origin, stage, slots, layout: PackedLayout::new(&extent.layout), version, written_at }
    }

    pub fn is_striped(&self) -> bool {
        matches!(self.layout.scheme(), Scheme::Stripe(_))
    }
}

pub struct Extents {
    /// In order of number. A tree would take nearly twice the memory, since new extents come at the end.
    known: RefCell<Vec<Known>>,
    /// Held for the whole of an opening, so that numbers reach the controller in order.
    pub(super) opening: tokio::sync::Mutex<()>,
    /// Whether the last opening found no room.
    pub(super) was_refused: Cell<bool>,
    next: Cell<ExtentNumber>,
}

impl Extents {
    pub fn new(attachment: &Attachment, now: Instant) -> Self {
        let next = Cell::new(attachment.next_extent.max(ExtentNumber(1)));
        let mut known: Vec<Known> = attachment.extents.iter().map(|extent| Known::new(extent, now)).collect();
        known.sort_unstable_by_key(|known| known.number);
        Self { known: known.into(), opening: Default::default(), was_refused: Cell::new(false), next }
    }

    pub fn next_number(&self) -> ExtentNumber {
        self.next.get()
    }

    pub(super) fn take_number(&self) -> ExtentNumber {
        self.next.replace(ExtentNumber(self.next.get().0 + 1))
    }

    pub(super) fn insert(&self, extent: &Extent, written_at: Instant) {
        let (position, new) = (self.position(extent.number), Known::new(extent, written_at));
        let mut known = self.known.borrow_mut();
        match position {
            Ok(position) => known[position] = new,
            Err(position) => {
                let growth = if known.len() == known.capacity() { known.len() / 16 + 4 } else { 0 };
                known.reserve_exact(growth);
                known.insert(position, new);
            }
        }
    }

    /// Takes in a newer layout. The length comes with it, since a stripe cannot be read without.
    pub fn update(&self, extent: &Extent) {
        self.change(extent.number, |known| {
            if let (true, ExtentState::Sealed { slots }) = (extent.version > known.version, &extent.state) {
                (known.layout, known.version) = (PackedLayout::new(&extent.layout), extent.version);
                known.slots = *slots;
            }
        });
    }

    pub(super) fn set_length(&self, number: ExtentNumber, slots: u32) {
        if slots == 0 { self.remove(&[number]) } else { self.change(number, |known| known.slots = slots) }
    }

    pub fn settle(&self, number: ExtentNumber) {
        self.change(number, |known| known.stage = Stage::Settled);
    }

    pub fn set_written_at(&self, number: ExtentNumber, at: Instant) {
        self.change(number, |known| known.written_at = at);
    }

    /// The numbers are in order.
    pub fn remove(&self, numbers: &[ExtentNumber]) {
        if !numbers.is_empty() {
            self.known.borrow_mut().retain(|known| numbers.binary_search(&known.number).is_err());
        }
    }

    pub fn get(&self, number: ExtentNumber) -> Option<Ref<'_, Known>> {
        let position = self.position(number).ok()?;
        Some(Ref::map(self.known.borrow(), |known| &known[position]))
    }

    /// In order of number.
    pub fn all(&self) -> Ref<'_, [Known]> {
        Ref::map(self.known.borrow(), Vec::as_slice)
    }

    fn position(&self, number: ExtentNumber) -> Result<usize, usize> {
        self.known.borrow().binary_search_by_key(&number, |known| known.number)
    }

    fn change(&self, number: ExtentNumber, change: impl FnOnce(&mut Known)) {
        if let Ok(position) = self.position(number) {
            change(&mut self.known.borrow_mut()[position]);
        }
    }
}
