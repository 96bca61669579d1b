//! Reads an extent for a [salvage](weir_wire::lost_slots). A slot that neither the source nor a former layout can supply
//! is read as a mark.

use std::cell::RefCell;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use weir_core::SlotBitmap;
use weir_core::slot::{self, SLOT_BYTES};
use weir_wire::lost_slots::{LostSlots, Remnant, Salvage};
use weir_wire::node::{Build, JobError, Source};

use crate::Shared;
use crate::source::Reader;

pub struct Salvager<'a> {
    salvage: &'a Salvage,
    present: Numbered<'a>,
    formers: Vec<Numbered<'a>>,
    /// The original number of the slot at each place after the bitmap.
    numbers: Vec<u32>,
    marked: RefCell<Vec<u32>>,
}

/// A source, and where its slots are if it has been squeezed.
struct Numbered<'a> {
    reader: Reader<'a>,
    slots: u32,
    bitmap: Option<SlotBitmap>,
}

impl<'a> Numbered<'a> {
    /// Returns `None` if the source's bitmap is lost.
    async fn open(
        shared: &'a Shared,
        build: &Build,
        source: &'a Source,
        remnant: &'a Remnant,
    ) -> Result<Option<Self>, JobError> {
        let reader = Reader::new(shared, source, build.class)
            .with_witness(build.witness.get().copied())
            .marking_losses(&remnant.absent);
        let Some(original_slots) = remnant.squeezed_from else {
            return Ok(Some(Self { reader, slots: source.slots, bitmap: None }));
        };
        let first_slots = reader.extent(0..SlotBitmap::slots_needed(original_slots)).await?;
        let bitmap = SlotBitmap::from_slots(&first_slots, original_slots, source.slots).ok();
        Ok(bitmap.map(|bitmap| Self { reader, slots: source.slots, bitmap: Some(bitmap) }))
    }

    async fn find(&self, number: u32) -> Result<Option<Bytes>, JobError> {
        let place = self.bitmap.as_ref().map_or(Some(number), |bitmap| bitmap.place_of(number));
        let Some(place) = place.filter(|&place| place < self.slots) else { return Ok(None) };
        Ok(Some(self.reader.extent(place..place + 1).await?).filter(|found| !slot::is_lost(found)))
    }
}

impl<'a> Salvager<'a> {
    pub async fn open(shared: &'a Shared, build: &'a Build, salvage: &'a Salvage) -> Result<Self, JobError> {
        let present = Numbered::open(shared, build, &build.source, &salvage.present).await?;
        let (present, slots) = (present.ok_or(JobError::Unreadable { at: 0 })?, build.source.slots);
        let mut formers = Vec::new();
        for (source, remnant) in &salvage.formers {
            formers.extend(Numbered::open(shared, build, source, remnant).await?);
        }
        let numbers = present.bitmap.as_ref().map_or_else(|| (0..slots).collect(), |it| it.slots().collect());
        Ok(Self { salvage, present, formers, numbers, marked: RefCell::default() })
    }

    pub fn slots(&self) -> u32 {
        self.present.slots
    }

    pub async fn read(&self, places: Range<u32>) -> Result<Bytes, JobError> {
        let slots = self.present.reader.extent(places.clone()).await?;
        if !slots.chunks(SLOT_BYTES).any(slot::is_lost) {
            return Ok(slots);
        }
        let (mut slots, bitmap_slots) = (BytesMut::from(slots), self.slots() - self.numbers.len() as u32);
        for (place, mark) in places.zip(slots.chunks_mut(SLOT_BYTES)).filter(|(_, it)| slot::is_lost(it)) {
            let nth = place.checked_sub(bitmap_slots).ok_or(JobError::Unreadable { at: place })?;
            let number = self.numbers[nth as usize];
            match self.find_in_formers(number).await? {
                Some(found) => mark.copy_from_slice(&found),
                None => self.marked.borrow_mut().push(number),
            }
        }
        Ok(slots.freeze())
    }

    async fn find_in_formers(&self, number: u32) -> Result<Option<Bytes>, JobError> {
        for former in &self.formers {
            if let Some(found) = former.find(number).await? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Call this when all has been read. It fails unless the marks are where the controller will record them.
    pub fn check_marks(&self) -> Result<(), JobError> {
        let (mut marked, mut lost) = (self.marked.take(), LostSlots::default());
        marked.sort_unstable();
        marked.iter().for_each(|&number| lost.push(number));
        match lost.runs().get(LostSlots::MAX_RUNS) {
            Some(run) => Err(JobError::Unreadable { at: run.start }),
            None if lost == self.salvage.lost => Ok(()),
            None => Err(JobError::Lost(self.salvage.gate, lost)),
        }
    }
}
