//! What an owner knows of its volume's extents, and how it has the controller open and seal them.

mod control;
mod credit;
mod descriptions;
mod rectangles;
mod seals;
mod table;

use std::cell::{Cell, OnceCell, Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

pub use control::{NoOutput, OpenError, Placed};
pub use descriptions::Descriptions;
use rectangles::Rectangles;
pub use rectangles::{ColdEntry, is_cold};
use table::ExtentTable;
pub use table::{Entry, ExtentLayout, Stage};
pub use weir_core::Location;
use weir_core::{ExtentId, ExtentNumber, Layout, Lineage, VolumeId};
use weir_format::protection::VolumeKey;
use weir_format::runs::Rectangle;
use weir_host::{Instant, Signal};
use weir_wire::control::{Garbage, Grant};
use weir_wire::types::lost_slots::LostSlots;
use weir_wire::types::{Extent, ExtentState, Repeats};

use crate::ownership::Ownership;
use crate::single_flight::SingleFlight;

/// The extents of one volume.
pub struct Extents {
    /// How often an extent has got other pieces.
    pub new_layouts: Cell<u64>,
    ownership: Rc<Ownership>,
    lineage: Lineage,
    has_other_creators: bool,
    descriptions: Rc<Descriptions>,
    table: RefCell<ExtentTable>,
    rectangles: RefCell<Rectangles>,
    /// How often an extent has been sealed, replaced or removed. A description from before that may be out of date.
    changes: Cell<u64>,
    asking_about: SingleFlight<Rectangle>,
    /// The slots for which the pieces in the table hold only a mark.
    lost: RefCell<BTreeMap<ExtentNumber, LostSlots>>,
    repeats: RefCell<BTreeMap<ExtentNumber, Box<Repeats>>>,
    /// The extents that the controller has been asked for, and has not answered about yet.
    being_opened: RefCell<Vec<ExtentNumber>>,
    opening_ended: Signal,
    /// The lengths that only the metadata store has, and no quorum of recorders.
    unsaved_seals: RefCell<BTreeMap<ExtentNumber, u32>>,
    unsaved_seals_changed: Signal,
    /// This is raised when an extent's layout may have changed.
    pub moved: Signal,
    /// When the table last took in a layout that was not that of a new extent.
    moved_at: Cell<Instant>,
    last_opening_was_refused: Cell<bool>,
    next: Cell<ExtentNumber>,
    /// How many notes have been made under this epoch.
    drawn: Cell<u64>,
    /// A grant from before the upgrade was finished has none. It then comes with the next extent that the controller opens.
    volume_key: Cell<Option<VolumeKey>>,
    /// No extent that the cleaner has opened under this epoch has this number or a higher one.
    above_cleaners_outputs: Cell<ExtentNumber>,
    /// How much space cleaning could free. Every call that changes an extent reports this to the controller.
    garbage: Cell<Garbage>,
    /// The volume's factor on the cell's garbage allowance, which comes with each new extent.
    garbage_weight: Cell<f32>,
    is_swollen: Cell<bool>,
    /// Gives the most slots that the next checkpoint can take, after so many more records.
    pub checkpoint_size: OnceCell<Box<dyn Fn(u32) -> u32>>,
}

fn entry_of(extent: &Extent, written_at: Instant) -> Entry {
    let (stage, slots) = match extent.state {
        ExtentState::Open { capacity_slots, .. } => (Stage::Filling, capacity_slots),
        ExtentState::Sealed { slots } => (Stage::Sealed, slots),
    };
    let Extent { number, origin, version, squeezed_from, .. } = *extent;
    let (scheme, key) = (extent.layout.scheme(), extent.key.get().copied());
    let bitmap_signature = extent.bitmap_signature.get().copied();
    let has_twin = extent.has_twin.get().is_some();
    Entry {
        number,
        origin,
        stage,
        slots,
        squeezed_from,
        has_twin,
        version,
        scheme,
        written_at,
        key,
        bitmap_signature,
    }
}

fn lost_slots_of(extent: &Extent) -> Option<(ExtentNumber, LostSlots)> {
    extent.losses.get().map(|losses| (extent.number, losses.slots.clone()))
}

fn repeats_of(extent: &Extent) -> Option<(ExtentNumber, Box<Repeats>)> {
    extent.repeats.get().map(|repeats| (extent.number, repeats.clone()))
}

impl Extents {
    pub fn new(ownership: Rc<Ownership>, grant: &Grant, descriptions: Rc<Descriptions>) -> Self {
        let now = ownership.host.now();
        let is_addressable = |extent: &&Extent| Location::checked(extent.number, 0).is_some();
        let mut extents: Vec<&Extent> = grant.extents.iter().filter(is_addressable).collect();
        extents.sort_unstable_by_key(|extent| extent.number);
        extents.dedup_by_key(|extent| extent.number);
        let rectangles = Rectangles::of(&extents, &grant.lineage);
        extents.retain(|extent| !is_cold(extent.number) || rectangles.has(extent.number));
        let table = ExtentTable::of(extents.iter().map(|extent| (entry_of(extent, now), &extent.layout)));
        Self {
            lineage: grant.lineage.clone(),
            new_layouts: Cell::new(0),
            has_other_creators: grant.lineage.spans().any(|span| span.creator != grant.info.id),
            descriptions,
            above_cleaners_outputs: Cell::new(ExtentNumber(0)),
            table: table.expect("the numbers rise").into(),
            rectangles: rectangles.into(),
            changes: Cell::new(0),
            asking_about: SingleFlight::default(),
            lost: RefCell::new(extents.iter().copied().filter_map(lost_slots_of).collect()),
            repeats: RefCell::new(extents.iter().copied().filter_map(repeats_of).collect()),
            being_opened: RefCell::default(),
            opening_ended: Signal::default(),
            unsaved_seals: RefCell::default(),
            unsaved_seals_changed: Signal::default(),
            moved: Signal::default(),
            moved_at: Cell::new(now),
            drawn: Cell::new(0),
            volume_key: Cell::new(grant.key.get().copied()),
            last_opening_was_refused: Cell::new(false),
            garbage: Cell::default(),
            garbage_weight: Cell::new(grant.garbage_weight.get().copied().unwrap_or(1.0)),
            is_swollen: Cell::new(grant.is_swollen.get().is_some()),
            checkpoint_size: OnceCell::new(),
            ownership,
            next: Cell::new(grant.next_extent.max(ExtentNumber(1))),
        }
    }

    /// Returns the volume that made an extent, and that its slots' tags name. A number that the lineage lacks belongs to
    /// no extent, so whatever is asked about it fails.
    pub fn creator_of(&self, number: ExtentNumber) -> VolumeId {
        self.lineage.creator_of(self.anchor_of(number)).unwrap_or(self.ownership.info.id)
    }

    /// Returns the number that stands for an extent in the tree of versions. A cold extent goes by its last birth.
    fn anchor_of(&self, number: ExtentNumber) -> ExtentNumber {
        self.cold(number).map_or(number, |entry| entry.rectangle.anchor(entry.extent.id.volume).number)
    }

    /// Returns the identifier under which everybody else knows an extent. Clones of one snapshot use the same
    /// numbers.
    pub fn id_of(&self, number: ExtentNumber) -> ExtentId {
        ExtentId { volume: self.creator_of(number), number }
    }

    /// Returns the lowest number that this volume keeps. The extents below it are shared with a snapshot, and must not
    /// be cleaned, counted as garbage or deleted.
    pub fn kept_from(&self) -> ExtentNumber {
        self.ownership.limits.keeping().from
    }

    pub fn keeps(&self, number: ExtentNumber) -> bool {
        self.anchor_of(number) >= self.kept_from()
    }

    /// Returns the lowest number from which all extents are both kept and created by this head.
    fn own_from(&self) -> ExtentNumber {
        self.lineage.spans().last().map_or(self.kept_from(), |own| own.from.max(self.kept_from()))
    }

    pub fn is_own(&self, number: ExtentNumber) -> bool {
        self.anchor_of(number) >= self.own_from()
    }

    pub fn has_other_creators(&self) -> bool {
        self.has_other_creators
    }

    /// Whether this is a clone, and the extent is an ancestor's, which other clones are likely to read too.
    pub fn is_template(&self, number: ExtentNumber) -> bool {
        let info = &self.ownership.info;
        self.has_other_creators
            && !info.is_snapshot
            && !self.keeps(number)
            && self.creator_of(number) != info.id
    }

    pub fn above_cleaners_outputs(&self) -> ExtentNumber {
        self.above_cleaners_outputs.get()
    }

    pub fn garbage(&self) -> Garbage {
        self.garbage.get()
    }

    pub fn set_garbage(&self, garbage: Garbage) {
        self.garbage.set(garbage);
    }

    pub fn garbage_weight(&self) -> f32 {
        self.garbage_weight.get()
    }

    /// Whether the cell is full, and has found that the volume's data has come to compress worse.
    pub fn is_swollen(&self) -> bool {
        self.is_swollen.get()
    }

    pub fn last_opening_was_refused(&self) -> bool {
        self.last_opening_was_refused.get()
    }

    pub fn next_number(&self) -> ExtentNumber {
        self.next.get()
    }

    fn take_number(&self) -> ExtentNumber {
        self.next.replace(ExtentNumber(self.next.get().0 + 1))
    }

    fn insert(&self, extent: &Extent, written_at: Instant) {
        self.table.borrow_mut().put(entry_of(extent, written_at), &extent.layout);
    }

    /// Takes in a layout, if it is newer.
    pub fn update(&self, extent: &Extent) {
        if self.all().entry(extent.number).is_some_and(|entry| extent.version > entry.version) {
            self.replace_layout(extent);
        } else {
            self.moved.raise();
        }
    }

    /// The length comes with the layout, since a stripe cannot be read without its length.
    fn replace_layout(&self, extent: &Extent) {
        let old = self.get(extent.number).map(|old| old.layout);
        self.new_layouts.update(|count| count + u64::from(old.as_ref() != Some(&extent.layout)));
        self.change(extent.number, |entry, layout| {
            (*layout, entry.version) = (extent.layout.clone(), extent.version);
            self.lost.borrow_mut().remove(&extent.number);
            self.lost.borrow_mut().extend(lost_slots_of(extent));
            if let ExtentState::Sealed { slots } = extent.state {
                (entry.slots, entry.squeezed_from) = (slots, extent.squeezed_from);
                entry.has_twin = extent.has_twin.get().is_some();
                self.repeats.borrow_mut().remove(&extent.number);
                self.repeats.borrow_mut().extend(repeats_of(extent));
                entry.key = extent.key.get().copied();
                entry.bitmap_signature = extent.bitmap_signature.get().copied();
            }
        });
        self.moved_at.set(self.ownership.host.now());
        self.moved.raise();
    }

    pub fn set_length(&self, number: ExtentNumber, slots: u32) {
        match slots {
            0 => self.remove(&[number]),
            // The news of a refit has overtaken the answer to the seal.
            _ if self.repeats.borrow().contains_key(&number) => {}
            _ => self.change(number, |entry, _| entry.slots = slots),
        }
    }

    /// Says that the map refers to all of the extent that it ever will. It may be cleaned or deleted from now on.
    pub fn mark_sealed(&self, number: ExtentNumber) {
        self.change(number, |entry, _| entry.stage = Stage::Sealed);
        self.changes.update(|changes| changes + 1);
    }

    pub fn set_written_at(&self, number: ExtentNumber, at: Instant) {
        self.change(number, |entry, _| entry.written_at = at);
    }

    /// Removes extents from the table. The numbers must be in order.
    pub fn remove(&self, numbers: &[ExtentNumber]) {
        self.table.borrow_mut().remove(numbers);
        for number in numbers {
            self.rectangles.borrow_mut().forget(*number);
            self.lost.borrow_mut().remove(number);
            self.repeats.borrow_mut().remove(number);
        }
        self.changes.update(|changes| changes + 1);
    }

    pub fn get(&self, number: ExtentNumber) -> Option<ExtentLayout> {
        let extent = self.all().get(number)?;
        // A template has readers everywhere, and is cached once for them all.
        let prefers_nearest = self.ownership.limits.prefers_nearest_copy() && !self.is_template(number);
        Some(ExtentLayout { prefers_nearest, ..extent })
    }

    /// Whether any of these slots is on record as lost.
    pub fn has_lost(&self, first: Location, count: u32) -> bool {
        let slots = first.slot()..first.slot() + count;
        self.lost.borrow().get(&first.extent()).is_some_and(|lost| lost.overlaps(slots))
    }

    /// Returns these slots of a summary, and then those in which a refit has stored them again.
    pub fn with_repeats(&self, slots: impl Iterator<Item = Location> + Clone) -> Vec<Location> {
        let repeats = self.repeats.borrow();
        let of = |at: Location| {
            let numbers = repeats.get(&at.extent()).into_iter().flat_map(move |it| it.of(at.slot()));
            numbers.map(move |slot| Location::new(at.extent(), slot))
        };
        slots.clone().chain(slots.flat_map(of)).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        self.all().memory_bytes() + self.rectangles.borrow().memory_bytes()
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
