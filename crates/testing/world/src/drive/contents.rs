//! What one drive holds: what a reader sees, what is durable, and the changes that lie between the two.
//!
//! Pages are shared and copied on write, so a sync or an image moves no data.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::kernel::Kernel;

pub const PAGE_BYTES: usize = 4096;
pub const SECTOR_BYTES: usize = 512;
const ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];
/// Beyond 64 MiB the oldest changes are written back, as a kernel would. A node never syncs its flash cache.
const MAX_UNSYNCED_PAGES: usize = 1 << 14;

pub type Page = Rc<[u8; PAGE_BYTES]>;
pub type Pages = BTreeMap<u64, Page>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Change {
    number: u64,
    serial: u64,
}

#[derive(Default)]
pub struct Contents {
    visible: Pages,
    durable: Pages,
    /// Each page as some write or discard left it.
    unsynced: BTreeMap<Change, Option<Page>>,
    changes_made: u64,
    /// The offsets of the sectors that give read errors, each with whether a write mends it.
    bad_sectors: BTreeMap<u64, bool>,
}

/// Cuts a range of bytes into page numbers and ranges within those pages.
fn spans(offset: u64, bytes: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let (size, end) = (PAGE_BYTES as u64, offset + bytes as u64);
    (offset / size..end.div_ceil(size)).filter(move |_| bytes > 0).map(move |number| {
        let start = number * size;
        (number, (offset.max(start) - start) as usize..(end.min(start + size) - start) as usize)
    })
}

/// Copies parts that add up to whole pages.
pub fn paginate(parts: &[Bytes]) -> Vec<Page> {
    let page = |bytes: &[u8]| Page::try_from(Rc::<[u8]>::from(bytes)).expect("it is a whole page");
    let (mut pages, mut begun) = (Vec::new(), Vec::new());
    for part in parts {
        let missing_bytes = (PAGE_BYTES - begun.len()) % PAGE_BYTES;
        let (head, rest) = part.split_at(missing_bytes.min(part.len()));
        begun.extend_from_slice(head);
        if begun.len() == PAGE_BYTES {
            pages.push(page(&begun));
            begun.clear();
        }
        let whole = rest.chunks_exact(PAGE_BYTES);
        begun.extend_from_slice(whole.remainder());
        pages.extend(whole.map(page));
    }
    pages
}

impl Contents {
    pub fn holding(pages: Pages) -> Self {
        Self { visible: pages.clone(), durable: pages, ..Self::default() }
    }

    pub fn pages(&self) -> &Pages {
        &self.visible
    }

    pub fn read(&self, offset: u64, bytes: usize) -> BytesMut {
        self.read_into(offset, bytes, BytesMut::with_capacity(bytes))
    }

    pub fn read_into(&self, offset: u64, bytes: usize, mut into: BytesMut) -> BytesMut {
        for (number, span) in spans(offset, bytes) {
            into.extend_from_slice(&self.visible.get(&number).map_or(&ZEROS, |page| &**page)[span]);
        }
        into
    }

    pub fn write(&mut self, offset: u64, mut data: &[u8]) {
        for (number, span) in spans(offset, data.len()) {
            let mut page = self.visible.get(&number).map_or(ZEROS, |page| **page);
            let (part, rest) = data.split_at(span.len());
            page[span].copy_from_slice(part);
            self.change(number, Some(Rc::new(page)));
            data = rest;
        }
    }

    /// Writes the first `bytes` of the pages. It stops and returns false if that needs more than `spare_pages` new ones.
    pub fn write_pages(&mut self, offset: u64, pages: &[Page], bytes: usize, mut spare_pages: u64) -> bool {
        let may_run_out = spare_pages < pages.len() as u64;
        for ((number, span), page) in spans(offset, bytes).zip(pages) {
            if may_run_out && !self.visible.contains_key(&number) {
                let Some(left) = spare_pages.checked_sub(1) else { return false };
                spare_pages = left;
            }
            match span.len() {
                PAGE_BYTES => self.change(number, Some(page.clone())),
                _ => self.write(number * PAGE_BYTES as u64, &page[span]),
            }
        }
        true
    }

    pub fn discard(&mut self, offset: u64, bytes: u64) {
        let (size, end) = (PAGE_BYTES as u64, offset.saturating_add(bytes));
        let present: Vec<u64> =
            self.visible.range(offset / size..end.div_ceil(size)).map(|(&at, _)| at).collect();
        for number in present {
            let (from, to) = (offset.max(number * size), end.min((number + 1) * size));
            if to - from == size {
                self.change(number, None);
            } else {
                self.write(from, &ZEROS[..(to - from) as usize]);
            }
        }
    }

    /// Returns a mark for the changes made so far, for a sync that begins now.
    pub fn mark(&self) -> u64 {
        self.changes_made
    }

    /// Syncs the changes before `mark`. Those that do not `persist` stay visible, as after a failed sync on Linux, and
    /// no later sync will save them.
    pub fn sync(&mut self, mark: u64, mut persist: impl FnMut() -> bool) {
        for (change, page) in self.take_changes_before(mark) {
            if persist() {
                put(&mut self.durable, change.number, page);
            }
        }
    }

    /// Makes the pages of a range durable as they are now, and no others.
    pub fn persist(&mut self, offset: u64, bytes: usize) {
        let numbers = offset / PAGE_BYTES as u64..(offset + bytes as u64).div_ceil(PAGE_BYTES as u64);
        let first_of = |number| Change { number, serial: 0 };
        self.unsynced.extract_if(first_of(numbers.start)..first_of(numbers.end), |_, _| true).for_each(drop);
        for number in numbers {
            put(&mut self.durable, number, self.visible.get(&number).cloned());
        }
    }

    /// Keeps, drops or tears each change that was not durable. A sector of a torn page is left as garbage at
    /// `garbage_rate`, even if the write would not have changed it.
    pub fn lose_power(&mut self, kernel: &Kernel, garbage_rate: f64) {
        let keep_rate = [0.0, 0.1, 0.5, 0.9, 1.0][kernel.pick(0..5)];
        let tear_rate = [0.0, 0.1, 1.0][kernel.pick(0..3)];
        for (Change { number, .. }, page) in self.take_changes_before(self.mark()) {
            if kernel.chance(tear_rate) {
                let mut torn = self.durable.get(&number).map_or(ZEROS, |old| **old);
                let new = page.as_deref().unwrap_or(&ZEROS);
                for (old, new) in torn.chunks_mut(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES)) {
                    if kernel.chance(garbage_rate) {
                        SmallRng::seed_from_u64(kernel.pick(0..=u64::MAX)).fill_bytes(old);
                    } else if kernel.chance(keep_rate) {
                        old.copy_from_slice(new);
                    }
                }
                put(&mut self.durable, number, (torn != ZEROS).then(|| Rc::new(torn)));
            } else if kernel.chance(keep_rate) {
                put(&mut self.durable, number, page);
            }
        }
        self.visible = self.durable.clone();
    }

    /// Changes a byte on the medium itself, so that it is still wrong after a restart.
    pub fn flip(&mut self, offset: u64, bits: u8) {
        let (number, within) = (offset / PAGE_BYTES as u64, offset as usize % PAGE_BYTES);
        for pages in [&mut self.visible, &mut self.durable] {
            if let Some(page) = pages.get_mut(&number) {
                Rc::make_mut(page)[within] ^= bits;
            }
        }
    }

    pub fn spoil(&mut self, bytes: Range<u64>, is_mended_by_a_write: bool) {
        let sectors = (bytes.start - bytes.start % SECTOR_BYTES as u64..bytes.end).step_by(SECTOR_BYTES);
        self.bad_sectors.extend(sectors.map(|sector| (sector, is_mended_by_a_write)));
    }

    pub fn take_bad_sectors(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.bad_sectors).into_keys().collect()
    }

    pub fn has_bad_sector(&self, sectors: Range<u64>) -> bool {
        self.bad_sectors.range(sectors).next().is_some()
    }

    /// Returns them in the order in which they were made.
    fn take_changes_before(&mut self, mark: u64) -> Vec<(Change, Option<Page>)> {
        let mut changes = Vec::from_iter(self.unsynced.extract_if(.., |change, _| change.serial < mark));
        changes.sort_by_key(|(change, _)| change.serial);
        changes
    }

    fn change(&mut self, number: u64, page: Option<Page>) {
        let bytes = number * PAGE_BYTES as u64..(number + 1) * PAGE_BYTES as u64;
        self.bad_sectors.extract_if(bytes, |_, is_mended| *is_mended).for_each(drop);
        put(&mut self.visible, number, page.clone());
        self.unsynced.insert(Change { number, serial: self.changes_made }, page);
        self.changes_made += 1;
        if self.unsynced.len() > MAX_UNSYNCED_PAGES {
            self.sync(self.changes_made - MAX_UNSYNCED_PAGES as u64 / 2, || true);
        }
    }
}

fn put(pages: &mut Pages, number: u64, page: Option<Page>) {
    match page {
        Some(page) => pages.insert(number, page),
        None => pages.remove(&number),
    };
}
