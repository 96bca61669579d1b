//! The flash cache. This module does the I/O for [`weir_cache::Cache`], which makes the decisions.
//!
//! It lies above the store, and holds only second copies of slots, so losing any of it costs time and nothing else.
//! Each flash device has a `shard` of its own, with its own index, and a piece is cached in one of them.

mod benefit;
mod bulk_budget;
mod fill;
mod journal_heat;
mod keepers;
mod layout;
mod lending;
mod saved_index;
mod shard;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use benefit::Benefit;
use bulk_budget::BulkBudget;
use bytes::Bytes;
use futures::future::select;
use journal_heat::JournaledHeat;
use keepers::Keepers;
pub use shard::Shard;
use smallvec::SmallVec;
use weir_cache::Reserved;
use weir_core::slot::{self, bytes_of};
use weir_core::{Heat, PieceId};
use weir_host::{Host, Signal, Task};
use weir_wire::control::CachedPieces;
use weir_wire::node::{Keeper, Sweep, SweepStep};

use crate::format::SaltedSlots;
use crate::store::{Observer, Store};

/// How often the heat of appends that the store refused is dropped.
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(30);

pub struct FlashCache {
    host: Host,
    shards: RefCell<Vec<(Rc<Shard>, Task)>>,
    /// The bytes at the end of each device's region that hold the metadata. A device has no shard until that is known.
    lent_bytes: RefCell<BTreeMap<u64, u64>>,
    lent_more: Signal,
    /// What each shard that has been retired for that leaves to its successor.
    left_credit: RefCell<BTreeMap<u64, u32>>,
    left_indexes: RefCell<BTreeMap<u64, Vec<u8>>>,
    displaced: RefCell<BTreeMap<u64, Vec<(weir_cache::Run, Heat)>>>,
    journaled: RefCell<JournaledHeat>,
    keepers: RefCell<Keepers>,
    /// Each pair is a piece of this node's, and another of the same stripe of which it may have slots.
    ties: RefCell<BTreeSet<(PieceId, PieceId)>>,
    pub benefit: RefCell<Benefit>,
    bulk_budget: RefCell<BulkBudget>,
    pub hits: Cell<u64>,
    pub misses: Cell<u64>,
    /// The bytes that reads have brought to flash. Cached slots that are rewritten or moved do not count
    /// again.
    pub promoted_bytes: Cell<u64>,
}

impl FlashCache {
    pub fn new(host: &Host) -> Rc<Self> {
        Rc::new(Self {
            host: host.clone(),
            shards: RefCell::default(),
            lent_bytes: RefCell::default(),
            lent_more: Signal::default(),
            left_credit: RefCell::default(),
            left_indexes: RefCell::default(),
            displaced: RefCell::default(),
            journaled: RefCell::default(),
            keepers: RefCell::default(),
            ties: RefCell::default(),
            benefit: RefCell::default(),
            bulk_budget: RefCell::default(),
            hits: Cell::new(0),
            misses: Cell::new(0),
            promoted_bytes: Cell::new(0),
        })
    }

    /// Keeps a shard on each healthy flash device of the store, and returns once the store has stopped.
    pub async fn follow(self: Rc<Self>, store: Rc<Store>) {
        store.observe(Rc::downgrade(&self) as _);
        select(pin!(self.follow_disks(&store)), pin!(store.stopped())).await;
        self.shards.take();
    }

    async fn follow_disks(&self, store: &Rc<Store>) {
        loop {
            self.update_shards(store);
            let has_changed = || {
                let (regions, shards) = (self.regions(store), self.shards.borrow());
                regions.len() != shards.len()
                    || !regions.iter().all(|(region, _)| shards.iter().any(|(shard, _)| shard.is_on(region)))
            };
            let (disks, lent) =
                (pin!(store.disks_changed.until(has_changed)), pin!(self.lent_more.until(has_changed)));
            let _ = self.host.timeout(HOUSEKEEPING_INTERVAL, select(disks, lent)).await;
            self.journaled.borrow_mut().retain(|piece| store.destaged_slots(piece).is_some());
            self.keepers.borrow_mut().forget_old(self.host.now());
        }
    }

    fn update_shards(&self, store: &Rc<Store>) {
        let (regions, mut shards) = (self.regions(store), self.shards.borrow_mut());
        shards.retain(|(shard, _)| regions.iter().any(|(region, _)| shard.is_on(region)));
        for (region, lent_bytes) in regions {
            if !shards.iter().any(|(shard, _)| shard.is_on(&region)) {
                let credit = self.left_credit.borrow_mut().remove(&region.identity);
                let index = self.left_indexes.borrow_mut().remove(&region.identity);
                let shard = Shard::new(&self.host, region, lent_bytes);
                shard.substituted.replace(self.ties.borrow().iter().map(|&(_, other)| other).collect());
                shard
                    .displaced
                    .replace(self.displaced.borrow_mut().remove(&shard.region.identity).unwrap_or_default());
                credit.into_iter().for_each(|slots| shard.cache.borrow_mut().inherit_credit(slots));
                shards.push((shard.clone(), self.host.spawn_scoped(shard.run(store.clone(), index))));
            }
        }
    }

    /// Returns the shard that caches a piece. Each shard gets pieces in proportion to its size, and adding or
    /// removing a shard moves no pieces between the others.
    pub fn shard_for(&self, piece: PieceId) -> Option<Rc<Shard>> {
        let shards = self.shards.borrow();
        if let [(only, _)] = &shards[..] {
            return Some(only.clone());
        }
        let scores = shards.iter().map(|(shard, _)| (shard.rendezvous_score(piece), shard));
        scores.max_by(|one, other| one.0.total_cmp(&other.0)).map(|(_, shard)| shard.clone())
    }

    pub fn cached_bytes(&self) -> u64 {
        self.shards.borrow().iter().map(|(shard, _)| bytes_of(shard.cache.borrow().cached_slots())).sum()
    }

    pub fn count_promotion(&self, reserved: &Reserved) {
        self.promoted_bytes
            .update(|bytes| bytes + reserved.iter().map(|run| bytes_of(run.slots)).sum::<u64>());
    }

    /// Remembers the heat that an append has brought, unless the node is getting too many large ones.
    pub fn note_appended(&self, piece: PieceId, first: u32, heat: &[Heat]) {
        let is_allowed = || self.bulk_budget.borrow_mut().allows(heat.len() as u32, self.host.now());
        if !heat.is_empty() && (heat.contains(&Heat::KEPT) || is_allowed()) {
            self.note_journaled(piece, first, heat.iter().copied());
        }
    }

    /// Remembers the heat of slots that are in the journal, or are about to be, until they leave it.
    pub fn note_journaled(
        &self,
        piece: PieceId,
        first: u32,
        heat: impl ExactSizeIterator<Item = Heat> + Clone,
    ) {
        if self.is_worth_filling_with(heat.clone()) {
            self.journaled.borrow_mut().raise(piece, first, heat);
        }
    }

    pub fn is_worth_filling_with(&self, mut heat: impl Iterator<Item = Heat>) -> bool {
        self.benefit.borrow().is_worth_filling() || heat.any(|heat| heat == Heat::KEPT)
    }

    /// Keeps those of the slots that are cached from being evicted, and returns the others.
    pub fn keep(&self, piece: PieceId, slots: Range<u32>) -> Vec<Range<u32>> {
        match self.shard_for(piece) {
            _ if slots.is_empty() => Vec::new(),
            Some(shard) => shard.cache.borrow_mut().keep(piece, slots),
            None => vec![slots],
        }
    }

    pub fn note_keeper(&self, piece: PieceId, keeper: Keeper) {
        self.keepers.borrow_mut().note(self.host.now(), piece, keeper);
    }

    pub fn sweep(&self, Sweep { keeper, step, mut pieces, .. }: Sweep) {
        pieces.retain(|&piece| self.keepers.borrow().is_alone(self.host.now(), piece, keeper));
        for piece in pieces {
            self.shard_for(piece).inspect(|shard| match step {
                SweepStep::Doubt => shard.cache.borrow_mut().doubt(piece),
                SweepStep::Release => shard.cache.borrow_mut().release_doubted(piece),
            });
        }
    }

    /// Counts the cached slots of the next few pieces.
    pub fn count_pieces(&self, from: PieceId) -> CachedPieces {
        let mut counts = BTreeMap::new();
        for (shard, _) in self.shards.borrow().iter() {
            for (piece, slots) in shard.cache.borrow().count_pieces(from).take(CachedPieces::MAX_PIECES + 1) {
                *counts.entry(piece).or_default() += slots;
            }
        }
        let until = counts.keys().nth(CachedPieces::MAX_PIECES).copied();
        let slots = Vec::from_iter(counts.into_iter().take(CachedPieces::MAX_PIECES));
        let is_kept = |&piece: &_| self.shard_for(piece).is_some_and(|it| it.cache.borrow().may_keep(piece));
        CachedPieces { from, until, kept: slots.iter().map(|it| it.0).filter(is_kept).collect(), slots }
    }

    /// Caches those of `slots` that the policy admits, and returns them. `heat` has one entry for each slot,
    /// or none at all.
    pub fn offer(&self, piece: PieceId, first: u32, slots: &Bytes, heat: &[Heat]) -> Reserved {
        let shard = self.shard_for(piece).filter(|_| heat.len() == slot::count(slots) as usize);
        let Some(shard) = shard else { return Reserved::new() };
        let reserved = shard.cache.borrow_mut().offer(piece, first, heat);
        shard.fill(&reserved, first, Some(slots));
        reserved
    }

    /// Like [`FlashCache::offer`], for slots that the store has written.
    pub fn offer_stored(&self, slots: &SaltedSlots, indices: Range<u32>, heat: &[Heat]) {
        let is_offered = heat.len() == indices.len() && self.is_worth_filling_with(heat.iter().copied());
        let Some(shard) = self.shard_for(slots.piece).filter(|_| is_offered) else { return };
        let reserved = shard.cache.borrow_mut().offer(slots.piece, indices.start, heat);
        for run in reserved {
            let runs = SmallVec::<[_; 4]>::from_iter(slots.within(run.indices()));
            shard.fill_from(run, &runs, Some(slots.salt.mask_of(slots.piece)));
        }
    }

    /// Frees the cache space of dead slots, and returns the heat of the hottest one.
    pub fn invalidate(&self, piece: PieceId, slots: Range<u32>) -> Heat {
        if slots.is_empty() {
            return Heat::COLD;
        }
        let journaled = self.journaled.borrow_mut().clear(piece, slots.clone());
        self.shards
            .borrow()
            .iter()
            .map(|(shard, _)| shard.forget(piece, slots.clone()))
            .fold(journaled, Heat::max)
    }

    /// Lists the heat of a piece's slots that are cached, or are hot and still in the journal, in order.
    pub fn list_heat(&self, piece: PieceId) -> Vec<(u32, Heat)> {
        let mut listed =
            self.shard_for(piece).map_or(Vec::new(), |shard| shard.cache.borrow().list_heat(piece));
        listed.extend(self.journaled.borrow().of(piece));
        listed.sort_unstable();
        listed.dedup_by_key(|(index, _)| *index);
        listed
    }

    /// Like [`FlashCache::list_heat`], and makes the slots the first to be evicted.
    pub fn take_heat(&self, piece: PieceId) -> Vec<(u32, Heat)> {
        let listed = self.list_heat(piece);
        self.demote(piece);
        listed
    }

    /// Has the slots of an `other` node's piece freed together with this node's `own`. Nobody else says when their extent is gone.
    pub fn tie(&self, other: PieceId, own: PieceId) {
        self.ties.borrow_mut().insert((own, other));
    }

    /// Makes a piece's slots the first to be evicted.
    pub fn demote(&self, piece: PieceId) {
        self.shard_for(piece).inspect(|shard| shard.cache.borrow_mut().demote(piece));
    }

    pub fn release(&self, piece: PieceId) {
        self.shard_for(piece).inspect(|shard| shard.cache.borrow_mut().release(piece));
    }
}

impl Observer for FlashCache {
    fn destaging(self: Rc<Self>, slots: &SaltedSlots, kept: Range<u32>) {
        let heat = self.journaled.borrow_mut().take(slots.piece, kept.clone());
        self.offer_stored(slots, kept, &heat);
    }

    fn deleted(self: Rc<Self>, piece: PieceId) {
        self.journaled.borrow_mut().remove(piece);
        let of_piece = (piece, PieceId(0))..=(piece, PieceId(u64::MAX));
        let tied =
            Vec::from_iter(self.ties.borrow_mut().extract_if(of_piece, |_| true).map(|(_, other)| other));
        tied.into_iter().chain([piece]).for_each(|piece| _ = self.invalidate(piece, 0..u32::MAX));
    }
}
