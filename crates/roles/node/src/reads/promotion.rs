//! Decides what a read of the store brings to the cache, and has that written.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use weir_cache::{Reserved, Wanted};
use weir_core::slot;
use weir_host::Host;
use weir_wire::node::{Class, Prefetch, Read};

use super::{Reads, priority_of, slots_of};
use crate::cache::{FlashCache, Shard};
use crate::store::Store;

/// This many slots are a whole number of 512-byte sectors, so a read that starts at a multiple of it continues the
/// one before without a seek.
const SLOTS_PER_WHOLE_SECTORS: u32 = 32;

/// What the store is asked for on behalf of one read. If it [promotes](Self::promotes), it must end in [`Self::promote`].
pub struct Fetch {
    pub read: Read,
    /// The slots that the read lacks.
    pub wanted: Range<u32>,
    /// Those, and whatever is promoted with them.
    pub slots: Range<u32>,
    pub needs_spindle: bool,
    reserved: Option<Box<Reservation>>,
}

struct Reservation {
    shard: Rc<Shard>,
    /// The runs that are filled from the fetch.
    promoted: Reserved,
    /// The runs that are filled from a second read. It continues the first, so that the client need not wait for it.
    prefetched: Reserved,
}

impl Fetch {
    pub fn plan(
        host: &Host,
        cache: &FlashCache,
        store: &Store,
        read: Read,
        shard: Option<Rc<Shard>>,
        wanted: Range<u32>,
    ) -> Self {
        let destaged = store.destaged_slots(read.piece).filter(|_| !wanted.is_empty());
        let needs_spindle = destaged.is_some_and(|destaged| wanted.start < destaged);
        let plain =
            Self { read, wanted: wanted.clone(), slots: wanted.clone(), needs_spindle, reserved: None };
        let promotion = read.promotion.filter(|_| matches!(read.class, Class::Client | Class::Warming));
        let (Some(destaged), Some(promotion), Some(shard)) = (destaged, promotion, shard) else {
            return plain;
        };
        let journaled = wanted.start.max(destaged)..wanted.end;
        cache.note_journaled(read.piece, journaled.start, journaled.map(|_| promotion.heat));
        if !needs_spindle || !cache.benefit.borrow_mut().allow_promotion(host.recently()) {
            return plain;
        }
        let around = Wanted::new(&slots_of(&read), &promotion, &(0..destaged));
        let runs = match read.class {
            Class::Client => shard.cache.borrow_mut().promote(read.piece, &around, promotion.heat),
            _ => shard.cache.borrow_mut().rewarm(read.piece, &around, promotion.heat),
        };
        let (Some(first), Some(last)) = (runs.first(), runs.last()) else { return plain };
        cache.count_promotion(&runs);
        let needed = runs.iter().filter(|run| !run.is_prefetched());
        let needed_end = needed.fold(wanted.end, |end, run| end.max(run.end()));
        let end = last.end().clamp(needed_end, needed_end.next_multiple_of(SLOTS_PER_WHOLE_SECTORS));
        let slots = first.first.min(wanted.start)..end;
        let (promoted, prefetched) = runs.into_iter().partition(|run| run.end() <= end);
        Self { slots, reserved: Some(Box::new(Reservation { shard, promoted, prefetched })), ..plain }
    }

    pub fn promotes(&self) -> bool {
        self.reserved.is_some()
    }

    /// Fills the runs that have been reserved, or gives them up if nothing was `fetched`.
    pub fn promote(&self, host: &Host, store: &Rc<Store>, fetched: Option<&Bytes>) {
        let Some(Reservation { shard, promoted, prefetched }) = self.reserved.as_deref() else { return };
        shard.fill(promoted, self.slots.start, fetched);
        let Some(last) = prefetched.last() else { return };
        let (rest, prefetched) = (self.slots.end..last.end(), prefetched.clone());
        // The first run may begin in what has been fetched already.
        let first = prefetched[0].first.min(rest.start);
        let head = fetched.map(|fetched| slot::slice(fetched, first - self.slots.start, rest.start - first));
        let (shard, store, read) = (shard.clone(), store.clone(), self.read);
        host.spawn(async move {
            let Some(head) = head else { return shard.fill(&prefetched, first, None) };
            let slots = store.read(read.piece, rest.clone(), priority_of(&read)).await.ok();
            let (begun, whole) = prefetched.split_at(usize::from(!head.is_empty()));
            if let [run] = begun {
                let joined = slots
                    .as_ref()
                    .map(|slots| [&head[..], &slot::slice(slots, 0, run.end() - rest.start)].concat());
                shard.fill(begun, first, joined.map(Bytes::from).as_ref());
            }
            shard.fill(whole, rest.start, slots.as_ref());
        });
    }
}

impl Reads {
    /// Brings slots to flash that a reader is likely to want next, if the cache has room for them.
    pub async fn prefetch(self: Rc<Self>, store: Rc<Store>, Prefetch { piece, first, after }: Prefetch) {
        let (Some(shard), Some(destaged)) = (self.cache.shard_for(piece), store.destaged_slots(piece)) else {
            return;
        };
        if first >= destaged || !self.cache.benefit.borrow().is_worth_filling() {
            return;
        }
        let reserved = shard.cache.borrow_mut().prefetch(piece, first, after, 0..destaged);
        if let (Some(first), Some(last)) = (reserved.first(), reserved.last()) {
            self.cache.count_promotion(&reserved);
            let slots = store.read(piece, first.first..last.end(), Class::Client).await;
            shard.fill(&reserved, first.first, slots.as_ref().ok());
        }
    }
}
