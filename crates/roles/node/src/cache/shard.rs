//! The part of the cache that is on one flash device.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::future::{join, join_all};
use smallvec::SmallVec;
use weir_cache::{Cache, Run};
use weir_core::slot::{self, bytes_of};
use weir_core::{Heat, PieceId};
use weir_device::{DirectRequest, Priority};
use weir_host::{Host, Signal};
use weir_wire::node::Class;

use super::layout::Layout;
use crate::checking::first_damaged;
use crate::store::{CacheRegion, Store};

/// This bounds the memory of reads under way.
const MAX_READING_SLOTS: u32 = 32 << 10;

pub struct Shard {
    pub(super) host: Host,
    pub(super) region: CacheRegion,
    pub(super) layout: Layout,
    pub cache: RefCell<Cache>,
    /// The reserved runs whose slots have arrived and are waiting to be written.
    pub(super) unwritten: RefCell<Vec<(Run, Bytes)>>,
    pub(super) more_unwritten: Signal,
    /// This is raised when runs have been written or given up.
    pub filled: Signal,
    /// Whether runs have been written since the index was last saved.
    pub(super) is_unsaved: Cell<bool>,
    pub(super) is_writing: Cell<bool>,
    /// It is about to be replaced by a smaller one, and begins no further write.
    pub(super) is_retired: Cell<bool>,
    reading_slots: Cell<u32>,
}

impl Shard {
    pub(super) fn new(host: &Host, region: CacheRegion, lent_bytes: u64) -> Rc<Self> {
        let layout = Layout::new(&region.bytes, region.identity);
        let mut cache = Cache::new(layout.slots_before(region.end - lent_bytes), host.rng());
        cache.begin_restoring();
        Rc::new(Self {
            host: host.clone(),
            region,
            layout,
            cache: RefCell::new(cache),
            unwritten: RefCell::default(),
            more_unwritten: Signal::default(),
            filled: Signal::default(),
            is_unsaved: Cell::new(false),
            is_writing: Cell::new(false),
            is_retired: Cell::new(false),
            reading_slots: Cell::new(0),
        })
    }

    pub(super) async fn run(self: Rc<Self>, store: Rc<Store>) {
        self.restore_index(&store).await;
        join(self.write_for_ever(), self.save_for_ever()).await;
    }

    pub(super) fn is_on(&self, region: &CacheRegion) -> bool {
        (self.region.identity, &self.region.bytes) == (region.identity, &region.bytes)
    }

    /// Returns this shard's score for a piece, which is cached in the shard with the highest. This is
    /// weighted rendezvous hashing.
    pub(super) fn rendezvous_score(&self, piece: PieceId) -> f64 {
        let uniform = ((self.layout.hash_of(piece) >> 32) as f64 + 0.5) / (1u64 << 32) as f64;
        f64::from(self.layout.slots) / -uniform.ln()
    }

    pub(super) fn forget(&self, piece: PieceId, slots: Range<u32>) -> Heat {
        self.cache.borrow_mut().forget(piece, slots)
    }

    pub fn is_overloaded(&self) -> bool {
        self.reading_slots.get() >= MAX_READING_SLOTS
    }

    /// Starts a client's read of `slots`, if `runs` have all of them in one place and the device has room for it.
    pub fn try_read(&self, runs: &[Run], slots: Range<u32>) -> Option<DirectRequest> {
        let (first, last) = (runs.first()?, runs.last()?);
        let continues = |pair: &[Run]| {
            pair[0].end() == pair[1].first && pair[0].address + pair[0].slots == pair[1].address
        };
        let has_all = first.first <= slots.start && slots.end <= last.end() && runs.windows(2).all(continues);
        if !has_all || runs.iter().any(|run| run.is_filling) {
            return None;
        }
        let offset = self.layout.slot_offset(first.address + (slots.start - first.first));
        self.region.device.try_read(Class::Client, offset, bytes_of(slots.len() as u32) as usize)
    }

    pub fn unmask(&self, piece: PieceId, first: u32, slots: &mut [u8]) {
        self.layout.toggle_mask(piece, first, slots);
    }

    /// Reads consecutive runs of one piece. If they cannot be read, or are not what the index says, it forgets them.
    pub async fn read(&self, runs: &[Run], priority: Priority) -> Option<Bytes> {
        let (first, last) = (runs.first()?, runs.last()?);
        let count = last.end() - first.first;
        self.reading_slots.update(|slots| slots + count);
        let masked = self.read_masked(runs, priority).await;
        self.reading_slots.update(|slots| slots - count);
        if let Some(mut slots) = masked {
            self.unmask(first.piece, first.first, &mut slots);
            let slots = slots.freeze();
            if first_damaged(&self.host, &slots).await.is_none() {
                return Some(slots);
            }
        }
        runs.iter().for_each(|run| self.cache.borrow_mut().forget_stale(*run));
        None
    }

    async fn read_masked(&self, runs: &[Run], priority: Priority) -> Option<BytesMut> {
        let read = |runs: &[Run]| {
            let bytes = bytes_of(runs.iter().map(|run| run.slots).sum());
            self.region.device.read(priority, self.layout.slot_offset(runs[0].address), bytes as usize)
        };
        let adjacent: SmallVec<[_; 2]> =
            runs.chunk_by(|one, next| one.address + one.slots == next.address).collect();
        if let [all] = adjacent[..] {
            return read(all).await.ok();
        }
        let parts = Box::pin(join_all(adjacent.into_iter().map(read))).await;
        let parts = parts.into_iter().collect::<Result<Vec<_>, _>>().ok()?;
        let mut all = BytesMut::with_capacity(parts.iter().map(BytesMut::len).sum());
        parts.iter().for_each(|part| all.extend_from_slice(part));
        Some(all)
    }

    /// Queues `reserved` runs to be written from unmasked `slots`, which start at index `first`. If there are
    /// no slots, it cancels the reservations.
    pub fn fill(&self, reserved: &[Run], first: u32, slots: Option<&Bytes>) {
        if reserved.is_empty() {
            return;
        }
        let Some(slots) = slots.filter(|_| !self.is_retired.get()) else {
            reserved.iter().for_each(|&run| self.cache.borrow_mut().filled(run, false));
            return self.filled.raise();
        };
        let with_slots = |&run: &Run| (run, slot::slice(slots, run.first - first, run.slots));
        self.unwritten.borrow_mut().extend(reserved.iter().map(with_slots));
        self.more_unwritten.raise();
    }
}
