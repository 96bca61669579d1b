//! Disks, which outlive processes, and what can go wrong with them.

mod file;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use weir_host::disk::Directory;

use crate::drive::contents::{Contents, PAGE_BYTES, Pages};
use crate::kernel::{Group, Kernel};

/// One directory of sparse files.
#[derive(Clone)]
pub struct Disk(Rc<Medium>);

struct Medium {
    kernel: Rc<Kernel>,
    files: RefCell<BTreeMap<String, Rc<RefCell<Contents>>>>,
    faults: Cell<DiskFaults>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFaults {
    pub read_failure_rate: f64,
    /// A write that fails may have written a part.
    pub write_failure_rate: f64,
    /// What a failed sync did not save can still be read, but no later sync saves it.
    pub sync_failure_rate: f64,
    /// The file system is full once the files take this much.
    pub capacity_bytes: Option<u64>,
}

/// A copy of all of a disk's files.
#[derive(Clone, Default)]
pub struct DiskImage(BTreeMap<String, Pages>);

impl Disk {
    pub(crate) fn new(kernel: Rc<Kernel>) -> Self {
        Self(Rc::new(Medium { kernel, files: RefCell::default(), faults: Cell::default() }))
    }

    pub(crate) fn mounted_by(&self, user: Rc<Group>) -> Rc<dyn Directory> {
        Rc::new(file::Mount { disk: self.clone(), user })
    }

    pub(crate) fn lose_power(&self) {
        self.0.files.borrow().values().for_each(|file| file.borrow_mut().lose_power(&self.0.kernel, 0.0));
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        self.0.faults.set(faults);
    }

    /// What the files take, not counting holes.
    pub fn used_bytes(&self) -> u64 {
        self.0.files.borrow().values().map(|file| (file.borrow().pages().len() * PAGE_BYTES) as u64).sum()
    }

    pub fn image(&self) -> DiskImage {
        let files = self.0.files.borrow();
        DiskImage(files.iter().map(|(name, file)| (name.clone(), file.borrow().pages().clone())).collect())
    }

    /// Replaces all files. A process that has the old ones open keeps them, as it would on Linux.
    pub fn restore(&self, image: &DiskImage) {
        let file = |pages: &Pages| Rc::new(RefCell::new(Contents::holding(pages.clone())));
        self.0.files.replace(image.0.iter().map(|(name, pages)| (name.clone(), file(pages))).collect());
    }

    pub fn wipe(&self) {
        self.restore(&DiskImage::default());
    }

    pub fn flip_bit(&self, name: &str, offset: u64) {
        if let Some(file) = self.0.files.borrow().get(name) {
            file.borrow_mut().flip(offset, 1 << self.0.kernel.pick(0..8));
        }
    }

    /// Flips one bit of what has been written, if anything has.
    pub fn flip_random_bit(&self) {
        let image = self.image();
        let pages: Vec<_> =
            image.0.iter().flat_map(|(name, pages)| pages.keys().map(move |at| (name, at))).collect();
        if !pages.is_empty() {
            let (name, number) = pages[self.0.kernel.pick(0..pages.len())];
            let offset = number * PAGE_BYTES as u64 + self.0.kernel.pick(0..PAGE_BYTES as u64);
            tracing::info!("flipping a bit of {name} at {offset}");
            self.flip_bit(name, offset);
        }
    }

    /// The files and offsets at which `needle`, of at most a page, is stored.
    pub fn find(&self, needle: &[u8]) -> Vec<(String, u64)> {
        let mut found = Vec::new();
        for (name, file) in self.0.files.borrow().iter() {
            let file = file.borrow();
            for start in file.pages().keys().map(|number| number * PAGE_BYTES as u64) {
                let data = file.read(start, PAGE_BYTES + needle.len() - 1);
                let matches =
                    (start..).zip(data.windows(needle.len())).filter(|(_, window)| *window == needle);
                found.extend(matches.map(|(offset, _)| (name.clone(), offset)));
            }
        }
        found
    }
}
