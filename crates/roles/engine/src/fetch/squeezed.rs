//! Finds a slot in an extent that has been squeezed.
//!
//! Callers name a slot by its original number. Pieces, stripes and flash know only its *place*, which the extent's
//! [`SlotBitmap`] gives. In an extent that has never been squeezed the two are the same.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{BitmapShape, ExtentNumber, Heat, SlotBitmap};
use weir_format::protection::Revealed;
use weir_wire::node::Class;

use super::bitmap_cache::BitmapKey;
use super::{ExtentReader, Failure, ReadOptions, SLICE_SLOTS};
use crate::extents::{ExtentLayout, Location};

/// A reader waits this long for another that is reading the same bitmap, and then reads it itself.
const OTHER_READER_AWAITED: Duration = Duration::from_millis(100);

/// What the slot numbers of a read mean.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Numbering {
    Original,
    /// The numbers are places in the extent while it has this bitmap. The read fails if it has got another.
    Places(BitmapShape),
}

impl ExtentReader {
    /// Returns the place of the first of `count` slots, and the options for a read of that place. It fails if any of
    /// the slots was left out, or if the bitmap is not in memory.
    pub(super) fn translate(
        &self,
        extent: &ExtentLayout,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<(u32, ReadOptions), Failure> {
        match options.numbering {
            Numbering::Original if extent.squeezed_from.is_some() => {}
            Numbering::Places(shape) if shape != extent.shape() => return Err(Failure::Gone),
            _ => return Ok((first.slot(), options)),
        }
        let bitmap = self.bitmaps.get(self.key_of(first.extent(), extent)).ok_or(Failure::Gone)?;
        let slots = first.slot()..first.slot() + count;
        let places = Some(bitmap.places_of(slots.clone())).filter(|places| places.len() == slots.len());
        let promotion =
            options.promotion.map(|promotion| promotion.among(&slots, |slot| bitmap.contains(slot)));
        Ok((places.ok_or(Failure::Gone)?.start, ReadOptions { promotion, ..options }))
    }

    /// Returns the extent of a slot and its place there, if that is known without a read.
    pub(super) fn find_place(&self, at: Location) -> Option<(ExtentLayout, u32)> {
        let extent = self.extents.get(at.extent())?;
        let (place, _) = self.translate(&extent, at, 1, ReadOptions::plain(Class::Client)).ok()?;
        Some((extent, place))
    }

    /// Makes one attempt to get the extent's bitmap into memory. Returns `None` if it has not been squeezed.
    pub(super) async fn load_bitmap(&self, number: ExtentNumber) -> Result<Option<Rc<SlotBitmap>>, Failure> {
        let extent = self.extents.get(number).ok_or(Failure::Gone)?;
        let Some(original_slots) = extent.squeezed_from else { return Ok(None) };
        let key = self.key_of(number, &extent);
        if let Some(bitmap) = self.bitmaps.get(key) {
            return Ok(Some(bitmap));
        }
        let _leader =
            self.host().timeout(OTHER_READER_AWAITED, self.bitmaps.loading.begin_or_await(key)).await;
        if let Some(bitmap) = self.bitmaps.get(key) {
            return Ok(Some(bitmap));
        }
        let mut bitmap = self.read_bitmap(Location::new(number, 0), &extent, original_slots).await;
        if let Some(twin) = SlotBitmap::place_of_twin(original_slots, extent.slots)
            && let Err(failure) = bitmap
        {
            let twin = self.read_bitmap(Location::new(number, twin), &extent, original_slots).await;
            // What lies there may be no twin, and then says nothing.
            bitmap = twin.map_err(|other| if other >= Failure::OutOfReach { other } else { failure });
        }
        Ok(Some(self.bitmaps.insert(key, bitmap?)))
    }

    /// Reads a bitmap or its twin, whose `first` slot is given by its place.
    async fn read_bitmap(
        &self,
        first: Location,
        extent: &ExtentLayout,
        original_slots: u32,
    ) -> Result<SlotBitmap, Failure> {
        // A bitmap is a 32,768th of its extent, and every gateway that reads the extent needs it first.
        let options = ReadOptions::map_page(Heat::HOTTEST, Class::Client).by_place(extent.shape());
        let (number, count) = (first.extent(), SlotBitmap::slots_needed(original_slots));
        let signed = self.extents.all().entry(number).and_then(|entry| entry.key.zip(entry.bitmap_signature));
        let is_true =
            |slots: &[u8]| signed.is_none_or(|(key, signature)| key.sign_bitmap(slots) == signature);
        let mut slots = Box::pin(self.fetch_as_stored(first, count, options)).await?;
        let is_first = first.slot() == 0;
        if !is_true(&slots) {
            // No node is blamed for the end of an extent that has no twin.
            if !is_first {
                return Err(Failure::Damaged);
            }
            slots = Box::pin(self.find_true_bitmap(number, extent, count, is_true)).await?;
        }
        SlotBitmap::from_slots(&slots, original_slots, extent.slots).map_err(|error| {
            if is_first {
                tracing::error!(extent = %self.extents.id_of(number), "{error}");
            }
            Failure::Damaged
        })
    }

    /// Works like [`Self::fetch_metadata`], for a range that may include dead or lost slots. It returns those that
    /// still exist.
    pub async fn fetch_remaining(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<Vec<(Location, Revealed)>, Failure> {
        if !self.extents.has_lost(first, count) {
            return self.fetch_unless_dead(first, count, options).await;
        }
        let left = (0..count).map(|nth| first.plus(nth)).filter(|&at| !self.extents.has_lost(at, 1));
        let (left, mut slots) = (Vec::from_iter(left), Vec::new());
        for run in left.chunk_by(|one, next| one.plus(1) == *next) {
            slots.extend(Box::pin(self.fetch_unless_dead(run[0], run.len() as u32, options)).await?);
        }
        Ok(slots)
    }

    async fn fetch_unless_dead(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<Vec<(Location, Revealed)>, Failure> {
        let bitmap = self.load_bitmap(first.extent()).await?;
        let range = first.slot()..first.slot() + count;
        let remaining =
            range.clone().filter(|&slot| bitmap.as_ref().is_none_or(|bitmap| bitmap.contains(slot)));
        let at = |slot| Location::new(first.extent(), slot);
        let places = bitmap.as_ref().map_or(range.clone(), |bitmap| bitmap.places_of(range));
        let slots = match &bitmap {
            _ if places.is_empty() => return Ok(Vec::new()),
            None => self.fetch_metadata(first, count, options).await?,
            Some(bitmap) => {
                let key = self.key_of_extent(first.extent());
                let attempt = async |options| {
                    self.fetch_as_stored(at(places.start), places.len() as u32, options).await
                };
                let stored = self.as_metadata(options.by_place(bitmap.shape()), attempt).await?;
                self.reveal(first.extent(), key, remaining.clone(), stored, options.class).await?
            }
        };
        Ok(remaining.zip(0..).map(|(number, nth)| (at(number), slots.only(nth))).collect())
    }

    /// Cuts an extent into ranges for [`Self::fetch_remaining`], each of which lies in one unit of a stripe.
    pub async fn slices_of(&self, number: ExtentNumber) -> Result<Vec<(Location, u32)>, Failure> {
        let (starts, end): (Vec<u32>, u32) = match self.load_bitmap(number).await? {
            Some(bitmap) => {
                let places = bitmap.places_of(0..bitmap.original_slots());
                let begins_slice =
                    |&(_, place): &(u32, u32)| place == places.start || place.is_multiple_of(SLICE_SLOTS);
                let starts = bitmap.slots().zip(places.clone()).filter(begins_slice).map(|(slot, _)| slot);
                (starts.collect(), bitmap.original_slots())
            }
            None => {
                let slots = self.extents.get(number).ok_or(Failure::Gone)?.slots;
                ((0..slots).step_by(SLICE_SLOTS as usize).collect(), slots)
            }
        };
        let ends = starts.iter().copied().skip(1).chain([end]);
        let slice = |Range { start, end }| (Location::new(number, start), end - start);
        Ok(starts.iter().zip(ends).map(|(&start, end)| slice(start..end)).collect())
    }

    /// Takes the heat of each place in an extent, and returns that of each of its original slots. The result is empty
    /// if the bitmap is not in memory.
    pub(super) fn by_original_slot(
        &self,
        number: ExtentNumber,
        extent: &ExtentLayout,
        heat: Vec<Heat>,
    ) -> Vec<Heat> {
        let Some(original_slots) = extent.squeezed_from else { return heat };
        let Some(bitmap) = self.bitmaps.get(self.key_of(number, extent)) else { return Vec::new() };
        let mut by_slot = vec![Heat::COLD; original_slots as usize];
        let after_bitmap = heat.into_iter().skip(SlotBitmap::slots_needed(original_slots) as usize);
        bitmap.slots().zip(after_bitmap).for_each(|(slot, heat)| by_slot[slot as usize] = heat);
        by_slot
    }

    fn key_of(&self, number: ExtentNumber, extent: &ExtentLayout) -> BitmapKey {
        BitmapKey { extent: self.extents.id_of(number), shape: extent.shape() }
    }
}
