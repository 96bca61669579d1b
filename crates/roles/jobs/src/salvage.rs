//! Reads an extent for a [salvage](weir_wire::types::lost_slots). A slot that neither the source nor a former layout can supply
//! is read as a mark. One of a bitmap is made again from its twin.

use std::cell::RefCell;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{BitmapShape, SlotBitmap};
use weir_wire::node::{Build, JobError, Remnant, Salvage, Source};
use weir_wire::types::lost_slots::LostSlots;

use crate::shared::Shared;
use crate::source::Reader;

pub struct Salvager<'a> {
    salvage: &'a Salvage,
    present: Numbered<'a>,
    formers: Vec<Numbered<'a>>,
    /// The original number of the slot at each place. Those of a bitmap have none.
    numbers: Vec<Option<u32>>,
    marked: RefCell<Vec<u32>>,
}

/// A source, and where its slots are if it has been squeezed.
struct Numbered<'a> {
    reader: Reader<'a>,
    slots: u32,
    bitmap: Option<SlotBitmap>,
}

fn reader_of<'a>(shared: &'a Shared, build: &Build, source: &'a Source, remnant: &'a Remnant) -> Reader<'a> {
    Reader::new(shared, source, build.class)
        .with_cross_check(build.cross_check.get().copied())
        .marking_losses(&remnant.absent)
}

impl<'a> Numbered<'a> {
    /// Returns `None` if the source's bitmap is lost, and so is any twin.
    async fn open(
        shared: &'a Shared,
        build: &Build,
        source: &'a Source,
        remnant: &'a Remnant,
    ) -> Result<Option<Self>, JobError> {
        let reader = reader_of(shared, build, source, remnant);
        let Some(original_slots) = remnant.squeezed_from else {
            return Ok(Some(Self { reader, slots: source.slots, bitmap: None }));
        };
        let mut slots = BytesMut::from(reader.extent(0..SlotBitmap::slots_needed(original_slots)).await?);
        if let Some(twin) = SlotBitmap::place_of_twin(original_slots, source.slots) {
            for (place, mark) in
                (twin..).zip(slots.chunks_mut(SLOT_BYTES)).filter(|(_, it)| slot::is_lost(it))
            {
                mark.copy_from_slice(&reader.extent(place..place + 1).await?);
            }
        }
        let bitmap = SlotBitmap::from_slots(&slots, original_slots, source.slots).ok();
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
        let (mut formers, slots) = (Vec::new(), build.source.slots);
        for (source, remnant) in &salvage.formers {
            formers.extend(Numbered::open(shared, build, source, remnant).await?);
        }
        // No two bitmaps of an extent have the same shape, and one that follows a twin has a twin too.
        let borrowed = || {
            let shape = BitmapShape {
                original_slots: salvage.present.squeezed_from?,
                stored_slots: slots,
                has_twin: true,
            };
            let bitmap = formers.iter().filter_map(|it| it.bitmap.as_ref()).find(|it| it.shape() == shape)?;
            let reader = reader_of(shared, build, &build.source, &salvage.present);
            Some(Numbered { reader, slots, bitmap: Some(bitmap.clone()) })
        };
        let present = present.or_else(borrowed).ok_or(JobError::Unreadable { at: 0 })?;
        let numbers = match &present.bitmap {
            Some(bitmap) => bitmap.numbers().collect(),
            None => (0..slots).map(Some).collect(),
        };
        Ok(Self { salvage, present, formers, numbers, marked: RefCell::default() })
    }

    pub fn slots(&self) -> u32 {
        self.present.slots
    }

    pub async fn read(&self, places: Range<u32>) -> Result<Bytes, JobError> {
        let slots = self.present.reader.extent(places.clone()).await?;
        let is_wanted = |place: u32, slot: &[u8]| {
            let doubted = self.salvage.doubted.get().zip(self.numbers[place as usize]);
            slot::is_lost(slot) || doubted.is_some_and(|(doubted, number)| doubted.contains(number))
        };
        if !places.clone().zip(slots.chunks(SLOT_BYTES)).any(|(place, slot)| is_wanted(place, slot)) {
            return Ok(slots);
        }
        let mut slots = BytesMut::from(slots);
        for (place, mark) in
            places.zip(slots.chunks_mut(SLOT_BYTES)).filter(|(place, it)| is_wanted(*place, it))
        {
            let Some(number) = self.numbers[place as usize] else {
                let own = self.present.bitmap.as_ref().and_then(|bitmap| bitmap.own_slot(place));
                mark.copy_from_slice(&own.expect("a place without a number is the bitmap's"));
                continue;
            };
            match self.find_in_formers(number).await? {
                Some(found) => mark.copy_from_slice(&found),
                None => self.marked.borrow_mut().extend(slot::is_lost(mark).then_some(number)),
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
        let mut marked = self.marked.take();
        marked.sort_unstable();
        let lost = LostSlots::from_iter(marked);
        if lost == self.salvage.lost { Ok(()) } else { Err(JobError::Lost(self.salvage.gate, lost)) }
    }
}
