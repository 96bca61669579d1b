//! The part of the cache that is on one flash device.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::join4;
use weir_cache::{Cache, Run};
use weir_core::{FlashClass, Heat, PieceId, slot};
use weir_device::Device;
use weir_host::{Host, Signal};
use weir_wire::node::Class;

use super::layout::Layout;
use crate::format::Mask;
use crate::store::{CacheRegion, Store};

pub struct Shard {
    pub(super) host: Host,
    pub(super) region: CacheRegion,
    pub(super) layout: Layout,
    pub cache: RefCell<Cache>,
    /// The reserved runs whose slots have arrived and are waiting to be written, with the body and the checksum of each.
    pub(super) unwritten: RefCell<Vec<(Run, Vec<[Bytes; 2]>)>>,
    pub(super) more_unwritten: Signal,
    /// This is raised when runs have been written, given up or forgotten.
    pub filled: Signal,
    /// Whether runs have been written or forgotten since the index was last saved.
    pub(super) is_unsaved: Cell<bool>,
    pub(super) is_writing: Cell<bool>,
    /// It is about to be replaced by a smaller one, and begins no further write.
    pub(super) is_retired: Cell<bool>,
    /// The hot runs that lay beyond its end in the shard before it, and have yet to be fetched again.
    pub(super) displaced: RefCell<Vec<(Run, Heat)>>,
    /// The other nodes' pieces of which the shard before it may have had slots. This is emptied once the index is restored.
    pub(super) substituted: RefCell<BTreeSet<PieceId>>,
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
            displaced: RefCell::default(),
            substituted: RefCell::default(),
        })
    }

    pub(super) async fn run(self: Rc<Self>, store: Rc<Store>, inherited_index: Option<Vec<u8>>) {
        self.restore_index(&store, inherited_index).await;
        join4(
            self.write_for_ever(),
            self.save_for_ever(),
            self.age_kept_slots(),
            self.fetch_displaced(&store),
        )
        .await;
    }

    /// Each stays in the list while it is read, in case this shard is replaced too.
    async fn fetch_displaced(&self, store: &Rc<Store>) {
        let next = || self.displaced.borrow().last().copied();
        while let Some((run, heat)) = next() {
            if let Ok(slots) = store.read(run.piece, run.indices(), Class::Warming).await {
                let reserved =
                    self.cache.borrow_mut().offer(run.piece, run.first, &vec![heat; run.slots as usize]);
                self.fill(&reserved, run.first, Some(&slots));
            }
            self.displaced.borrow_mut().pop();
        }
    }

    async fn age_kept_slots(&self) {
        loop {
            self.host.sleep(FlashClass::RENEWED_WITHIN).await;
            self.cache.borrow_mut().begin_period();
        }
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
        let heat = self.cache.borrow_mut().forget(piece, slots);
        if heat > Heat::COLD && !self.is_unsaved.replace(true) {
            self.filled.raise();
        }
        heat
    }

    /// Returns where the slot with this address lies.
    pub fn locate(&self, address: u32) -> (&Device, u64) {
        (&self.region.device, self.layout.slot_offset(address))
    }

    pub fn mask_of(&self, piece: PieceId) -> Mask {
        self.layout.mask_of(piece)
    }

    /// Queues `reserved` runs to be written from unmasked `slots`, which start at index `first`. If there are
    /// no slots, it cancels the reservations.
    pub fn fill(&self, reserved: &[Run], first: u32, slots: Option<&Bytes>) {
        for &run in reserved {
            match slots {
                Some(slots) => self.fill_from(run, &[slot::slice(slots, run.first - first, run.slots)], None),
                None => self.cancel(run),
            }
        }
    }

    /// Queues a reserved run to be written from the buffers that its slots are in, whose checksums may have another `mask`.
    pub(super) fn fill_from(&self, run: Run, slots: &[Bytes], mask: Option<Mask>) {
        if self.is_retired.get() {
            return self.cancel(run);
        }
        let slots = self.mask_of(run.piece).in_place_of(mask, run.first, slots);
        assert_eq!(slots.len(), run.slots as usize, "a run is filled with all of its slots");
        self.unwritten.borrow_mut().push((run, slots));
        self.more_unwritten.raise();
    }

    fn cancel(&self, run: Run) {
        self.cache.borrow_mut().filled(run, false);
        self.filled.raise();
    }
}
