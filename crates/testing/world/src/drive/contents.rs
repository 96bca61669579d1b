//! What one drive holds: what a reader sees, what is durable, and the changes that lie between the two.
//!
//! Pages are shared and copied on write, so a sync or an image moves no data.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use bytes::BytesMut;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::kernel::Kernel;

pub const PAGE_BYTES: usize = 4096;
pub const SECTOR_BYTES: usize = 512;
const ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

type Page = Rc<[u8; PAGE_BYTES]>;
pub type Pages = BTreeMap<u64, Page>;

/// A page as some write or discard left it.
struct Change {
    serial: u64,
    number: u64,
    page: Option<Page>,
}

#[derive(Default)]
pub struct Contents {
    visible: Pages,
    durable: Pages,
    unsynced: VecDeque<Change>,
    changes_made: u64,
}

/// Cuts a range of bytes into page numbers and ranges within those pages.
fn spans(offset: u64, bytes: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let (size, end) = (PAGE_BYTES as u64, offset + bytes as u64);
    (offset / size..end.div_ceil(size)).filter(move |_| bytes > 0).map(move |number| {
        let start = number * size;
        (number, (offset.max(start) - start) as usize..(end.min(start + size) - start) as usize)
    })
}

impl Contents {
    pub fn holding(pages: Pages) -> Self {
        Self { visible: pages.clone(), durable: pages, ..Self::default() }
    }

    pub fn pages(&self) -> &Pages {
        &self.visible
    }

    pub fn read(&self, offset: u64, bytes: usize) -> BytesMut {
        let mut data = BytesMut::with_capacity(bytes);
        for (number, span) in spans(offset, bytes) {
            data.extend_from_slice(&self.visible.get(&number).map_or(&ZEROS, |page| &**page)[span]);
        }
        data
    }

    /// Writes data. It stops and returns false if that needs more than `spare_pages` new pages.
    pub fn write(&mut self, offset: u64, mut data: &[u8], mut spare_pages: u64) -> bool {
        for (number, span) in spans(offset, data.len()) {
            let mut page = match self.visible.get(&number) {
                Some(page) => page.clone(),
                None if spare_pages == 0 => return false,
                None => {
                    spare_pages -= 1;
                    Rc::new(ZEROS)
                }
            };
            let (part, rest) = data.split_at(span.len());
            Rc::make_mut(&mut page)[span].copy_from_slice(part);
            self.change(number, Some(page));
            data = rest;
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
                self.write(from, &ZEROS[..(to - from) as usize], 0);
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
        while let Some(change) = self.unsynced.pop_front_if(|change| change.serial < mark) {
            if persist() {
                put(&mut self.durable, change.number, change.page);
            }
        }
    }

    /// Makes the pages of a range durable as they are now, and no others.
    pub fn persist(&mut self, offset: u64, bytes: usize) {
        let numbers = offset / PAGE_BYTES as u64..(offset + bytes as u64).div_ceil(PAGE_BYTES as u64);
        self.unsynced.retain(|change| !numbers.contains(&change.number));
        for number in numbers {
            put(&mut self.durable, number, self.visible.get(&number).cloned());
        }
    }

    /// Keeps, drops or tears each change that was not durable. A sector of a torn page is left as garbage at
    /// `garbage_rate`, even if the write would not have changed it.
    pub fn lose_power(&mut self, kernel: &Kernel, garbage_rate: f64) {
        let keep_rate = [0.0, 0.1, 0.5, 0.9, 1.0][kernel.pick(0..5)];
        let tear_rate = [0.0, 0.1, 1.0][kernel.pick(0..3)];
        for Change { number, page, .. } in std::mem::take(&mut self.unsynced) {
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

    fn change(&mut self, number: u64, page: Option<Page>) {
        put(&mut self.visible, number, page.clone());
        self.unsynced.push_back(Change { serial: self.changes_made, number, page });
        self.changes_made += 1;
    }
}

fn put(pages: &mut Pages, number: u64, page: Option<Page>) {
    match page {
        Some(page) => pages.insert(number, page),
        None => pages.remove(&number),
    };
}
