//! Block devices, which outlive processes, and what can go wrong with them.

mod contents;
mod open;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir_host::device::Devices;

use self::contents::{Contents, PAGE_BYTES, Pages};
use crate::kernel::{Group, Kernel};

/// The drives of one machine, by path.
#[derive(Clone)]
pub struct Drives {
    kernel: Rc<Kernel>,
    by_path: Rc<RefCell<BTreeMap<String, Drive>>>,
}

/// One path, and the device that is there.
#[derive(Clone)]
pub struct Drive(Rc<State>);

struct State {
    kernel: Rc<Kernel>,
    size_bytes: u64,
    /// A process that has the device open keeps these contents when the device is replaced.
    contents: RefCell<Rc<RefCell<Contents>>>,
    faults: Cell<DiskFaults>,
    presence: Cell<Presence>,
    reads: Cell<Reads>,
    bad_sector_time: Cell<Duration>,
    unwritable: RefCell<Range<u64>>,
    /// The file that it is mounted over.
    beneath: OnceCell<Drive>,
}

/// What has been read from a drive so far.
#[derive(Clone, Copy, Default)]
pub struct Reads {
    pub count: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Presence {
    Working,
    Failed,
    Missing,
    Hung,
    WritesHung,
    Unmounted,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFaults {
    pub read_failure_rate: f64,
    /// A write that fails may have written a part.
    pub write_failure_rate: f64,
    /// What a failed sync did not save can still be read, but no later sync saves it.
    pub sync_failure_rate: f64,
    /// All requests but reads take so much longer.
    pub added_write_time: Duration,
    /// The drive is a sparse file, and its file system is full once it takes this much.
    pub capacity_bytes: Option<u64>,
}

/// How a place on a drive goes bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rot {
    FlippedBit,
    /// The sector gives read errors until it is written again.
    BadSector,
    /// The sector gives read errors for good, although it takes writes.
    DeadSector,
}

/// A copy of what one drive holds.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct DriveImage(Pages);

/// A copy of what all of a machine's drives hold.
#[derive(Clone, Default)]
pub struct DrivesImage(BTreeMap<String, DriveImage>);

impl Drives {
    pub(crate) fn new(kernel: Rc<Kernel>) -> Self {
        Self { kernel, by_path: Rc::default() }
    }

    pub(crate) fn attached_to(&self, user: Rc<Group>) -> Rc<dyn Devices> {
        Rc::new(open::Grant { drives: self.clone(), user })
    }

    pub(crate) fn lose_power(&self) {
        let garbage_rate = [0.0, 0.05, 0.5][self.kernel.pick(0..3)];
        for (_, drive) in self.all() {
            drive.contents().borrow_mut().lose_power(&self.kernel, garbage_rate);
        }
    }

    /// Puts a new, empty drive at `path`, in the place of any that was there. Opening a path with a size does the
    /// same if nothing is there.
    pub fn insert(&self, path: &str, size_bytes: u64) -> Drive {
        let drive = Drive::blank(self.kernel.clone(), size_bytes);
        if let Some(old) = self.by_path.borrow_mut().insert(path.into(), drive.clone()) {
            old.unplug();
        }
        drive
    }

    /// Mounts a new, empty drive over the one at `path`, which goes on working for whoever has it open. Returns that one.
    pub fn cover(&self, path: &str) -> Drive {
        let hidden = self.get(path).expect("only a drive that exists is covered");
        self.by_path.borrow_mut().insert(path.into(), Drive::blank(self.kernel.clone(), hidden.size_bytes()));
        hidden
    }

    pub fn uncover(&self, path: &str, hidden: Drive) {
        self.by_path.borrow_mut().insert(path.into(), hidden);
    }

    pub fn swap_with(&self, other: &Self, path: &str) {
        let [own, others] = [self, other].map(|it| it.get(path).expect("only drives that exist are swapped"));
        self.by_path.borrow_mut().insert(path.into(), others);
        other.by_path.borrow_mut().insert(path.into(), own);
    }

    /// Makes `second_path` lead to the drive at `path` too, as with a disk that has two ports.
    pub fn link(&self, path: &str, second_path: &str) {
        let drive = self.get(path).expect("only a drive that exists has a second path");
        self.by_path.borrow_mut().insert(second_path.into(), drive);
    }

    pub fn get(&self, path: &str) -> Option<Drive> {
        self.by_path.borrow().get(path).cloned()
    }

    pub fn all(&self) -> Vec<(String, Drive)> {
        self.by_path.borrow().iter().map(|(path, drive)| (path.clone(), drive.clone())).collect()
    }

    pub fn image(&self) -> DrivesImage {
        DrivesImage(self.all().into_iter().map(|(path, drive)| (path, drive.image())).collect())
    }

    /// Empties the drives that the image does not hold.
    pub fn restore(&self, image: &DrivesImage) {
        for (path, drive) in self.all() {
            drive.restore(image.0.get(&path).unwrap_or(&DriveImage::default()));
        }
    }

    pub fn wipe(&self) {
        self.restore(&DrivesImage::default());
    }
}

impl Drive {
    fn blank(kernel: Rc<Kernel>, size_bytes: u64) -> Self {
        Self(Rc::new(State {
            kernel,
            size_bytes: size_bytes - size_bytes % PAGE_BYTES as u64,
            contents: RefCell::default(),
            faults: Cell::default(),
            reads: Cell::default(),
            bad_sector_time: Cell::default(),
            unwritable: RefCell::default(),
            beneath: OnceCell::new(),
            presence: Cell::new(Presence::Working),
        }))
    }

    fn contents(&self) -> Rc<RefCell<Contents>> {
        self.0.contents.borrow().clone()
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.size_bytes
    }

    pub fn reads(&self) -> Reads {
        self.0.reads.get()
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        self.0.faults.set(faults);
    }

    /// From now on the drive can be opened, but every request fails.
    pub fn fail(&self) {
        self.0.presence.set(Presence::Failed);
    }

    /// From now on the drive cannot be opened, and every request fails.
    pub fn unplug(&self) {
        self.0.presence.set(Presence::Missing);
    }

    /// Whether the drive's path leads to it.
    pub fn is_present(&self) -> bool {
        !matches!(self.0.presence.get(), Presence::Missing | Presence::Unmounted)
    }

    /// Returns the drive itself, or the file beneath its mount while it is unmounted.
    pub fn at_its_path(&self) -> Self {
        let blank = || Self::blank(self.0.kernel.clone(), self.size_bytes());
        match self.0.presence.get() {
            Presence::Unmounted => self.0.beneath.get_or_init(blank).clone(),
            _ => self.clone(),
        }
    }

    pub fn is_unplugged(&self) -> bool {
        self.0.presence.get() == Presence::Missing
    }

    /// From now on no request completes. Those that wait go ahead if the drive is revived.
    pub fn hang(&self) {
        self.0.presence.set(Presence::Hung);
    }

    /// From now on no write or sync completes, as on a frozen file system, but reads do.
    pub fn hang_writes(&self) {
        self.0.presence.set(Presence::WritesHung);
    }

    /// From now on whoever opens the drive's path gets the file beneath its mount instead, which is blank at first.
    pub fn unmount(&self) {
        self.0.presence.set(Presence::Unmounted);
    }

    /// Every write that would change these bytes fails, in the place of any earlier such range.
    pub fn refuse_writes_to(&self, bytes: Range<u64>) {
        self.0.unwritable.replace(bytes);
    }

    /// The drive works again, and holds what it held.
    pub fn revive(&self) {
        self.0.presence.set(Presence::Working);
    }

    /// Returns how much has been written and not discarded.
    pub fn used_bytes(&self) -> u64 {
        (self.contents().borrow().pages().len() * PAGE_BYTES) as u64
    }

    pub fn image(&self) -> DriveImage {
        DriveImage(self.contents().borrow().pages().clone())
    }

    /// A process that has the drive open keeps the old contents, as it would keep a replaced file on Linux.
    pub fn restore(&self, image: &DriveImage) {
        self.0.contents.replace(Rc::new(RefCell::new(Contents::holding(image.0.clone()))));
    }

    /// The drive works again, as the same device for whoever has it open, but holds the image.
    pub fn revive_with(&self, image: &DriveImage) {
        self.contents().replace(Contents::holding(image.0.clone()));
        self.revive();
    }

    pub fn wipe(&self) {
        self.restore(&DriveImage::default());
    }

    /// Writes durably from outside any process, as another program would.
    pub fn overwrite(&self, offset: u64, data: &[u8]) {
        let contents = self.contents();
        contents.borrow_mut().write(offset, data);
        contents.borrow_mut().persist(offset, data.len());
    }

    pub fn read(&self, offset: u64, bytes: usize) -> Vec<u8> {
        self.contents().borrow().read(offset, bytes).into()
    }

    pub fn flip_bit(&self, offset: u64) {
        self.contents().borrow_mut().flip(offset, 1 << self.0.kernel.pick(0..8));
    }

    pub fn rot(&self, offset: u64, rot: Rot) {
        match rot {
            Rot::FlippedBit => self.flip_bit(offset),
            _ => self.contents().borrow_mut().spoil(offset..offset + 1, rot == Rot::BadSector),
        }
    }

    /// Every read that touches these bytes fails from now on.
    pub fn spoil_sectors(&self, bytes: Range<u64>) {
        self.contents().borrow_mut().spoil(bytes, false);
    }

    /// From now on, a read that touches a bad sector takes this much longer to fail.
    pub fn linger_on_bad_sectors(&self, time: Duration) {
        self.0.bad_sector_time.set(time);
    }

    /// Replaces each bad sector with a blank one, as a drive's own repair does.
    pub fn remap_bad_sectors(&self) {
        let sectors = self.contents().borrow_mut().take_bad_sectors();
        sectors.into_iter().for_each(|offset| self.overwrite(offset, &[0; contents::SECTOR_BYTES]));
    }

    /// The bad sectors give their bytes again, as weak ones may.
    pub fn recover_bad_sectors(&self) {
        self.contents().borrow_mut().take_bad_sectors();
    }

    pub fn flip_random_bit(&self) {
        self.rot_at_random(Rot::FlippedBit);
    }

    /// Rots one place of what has been written, if anything has.
    pub fn rot_at_random(&self, rot: Rot) {
        self.rot_at_random_since(&DriveImage::default(), rot);
    }

    /// Rots one place of what has changed since the image was taken, if anything has.
    pub fn rot_at_random_since(&self, image: &DriveImage, rot: Rot) {
        let pages: Vec<u64> = self
            .contents()
            .borrow()
            .pages()
            .iter()
            .filter(|&(number, page)| image.0.get(number) != Some(page))
            .map(|(&number, _)| number)
            .collect();
        if !pages.is_empty() {
            let number = pages[self.0.kernel.pick(0..pages.len())];
            let offset = number * PAGE_BYTES as u64 + self.0.kernel.pick(0..PAGE_BYTES as u64);
            tracing::info!("{rot:?} at {offset}");
            self.rot(offset, rot);
        }
    }

    /// Returns the offsets at which `needle`, of at most a page, is stored.
    pub fn find(&self, needle: &[u8]) -> Vec<u64> {
        let contents = self.contents();
        let contents = contents.borrow();
        let mut found = Vec::new();
        for start in contents.pages().keys().map(|number| number * PAGE_BYTES as u64) {
            let data = contents.read(start, PAGE_BYTES + needle.len() - 1);
            let matches = (start..).zip(data.windows(needle.len())).filter(|(_, window)| *window == needle);
            found.extend(matches.map(|(offset, _)| offset));
        }
        found
    }
}
