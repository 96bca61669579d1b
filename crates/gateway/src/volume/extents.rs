//! What an owner knows of its volume's extents.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;

use weir_core::{ExtentNumber, Layout, Scheme};
use weir_host::Instant;
use weir_wire::control::{Attachment, Extent, ExtentState, Origin};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The log or the cleaner is not done with it. The map may yet come to refer to more of it.
    Filling,
    /// Sealed, and its usage can only fall.
    Settled,
}

#[derive(Clone, Debug)]
pub struct Known {
    pub origin: Origin,
    pub stage: Stage,
    /// Its length, or its capacity until it is sealed.
    pub slots: u32,
    pub layout: Layout,
    version: u32,
    /// About when its blocks were written by the guest, or else when we learned of it.
    pub written_at: Instant,
}

impl Known {
    pub fn is_striped(&self) -> bool {
        matches!(self.layout.scheme(), Scheme::Stripe(_))
    }
}

pub struct Extents {
    known: RefCell<BTreeMap<ExtentNumber, Known>>,
    /// Held for the whole of an opening, so that numbers reach the controller in order.
    pub(super) opening: tokio::sync::Mutex<()>,
    next: Cell<ExtentNumber>,
}

impl Extents {
    pub fn new(attachment: &Attachment, now: Instant) -> Self {
        let next = Cell::new(attachment.next_extent.max(ExtentNumber(1)));
        let extents = Self { known: RefCell::default(), opening: Default::default(), next };
        attachment.extents.iter().for_each(|extent| extents.insert(extent, now));
        extents
    }

    pub fn next_number(&self) -> ExtentNumber {
        self.next.get()
    }

    pub(super) fn take_number(&self) -> ExtentNumber {
        self.next.replace(ExtentNumber(self.next.get().0 + 1))
    }

    pub(super) fn insert(&self, extent: &Extent, written_at: Instant) {
        let (stage, slots) = match extent.state {
            ExtentState::Open { capacity_slots, .. } => (Stage::Filling, capacity_slots),
            ExtentState::Sealed { slots } => (Stage::Settled, slots),
        };
        let (origin, layout, version) = (extent.origin, extent.layout.clone(), extent.version);
        self.known
            .borrow_mut()
            .insert(extent.number, Known { origin, stage, slots, layout, version, written_at });
    }

    /// Takes in a newer layout. The length comes with it, since a stripe cannot be read without.
    pub fn update(&self, extent: &Extent) {
        self.change(extent.number, |known| {
            if let (true, ExtentState::Sealed { slots }) = (extent.version > known.version, &extent.state) {
                (known.layout, known.version, known.slots) = (extent.layout.clone(), extent.version, *slots);
            }
        });
    }

    pub(super) fn set_length(&self, number: ExtentNumber, slots: u32) {
        if slots == 0 { self.remove(number) } else { self.change(number, |known| known.slots = slots) }
    }

    pub fn settle(&self, number: ExtentNumber) {
        self.change(number, |known| known.stage = Stage::Settled);
    }

    pub fn set_written_at(&self, number: ExtentNumber, at: Instant) {
        self.change(number, |known| known.written_at = at);
    }

    pub fn remove(&self, number: ExtentNumber) {
        self.known.borrow_mut().remove(&number);
    }

    pub fn get(&self, number: ExtentNumber) -> Option<Ref<'_, Known>> {
        Ref::filter_map(self.known.borrow(), |known| known.get(&number)).ok()
    }

    pub fn all(&self) -> Ref<'_, BTreeMap<ExtentNumber, Known>> {
        self.known.borrow()
    }

    fn change(&self, number: ExtentNumber, change: impl FnOnce(&mut Known)) {
        self.known.borrow_mut().get_mut(&number).map(change);
    }
}
