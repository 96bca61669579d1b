//! Reads. They take no locks: a slot that moves or dies during a read fails its bound checksum, and the read
//! looks again.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_core::slot::{self, MAX_EXTENT_SLOTS};
use weir_core::{Heat, PieceId};
use weir_wire::node::{Class, MAX_CALL_SLOTS, NodeError, Read};

use super::Store;
use super::fetch::{Place, Plan};
use super::files::OnFlash;
use crate::cache::{Found, Reserved};
use crate::format::PAGE_BYTES;

/// Longer than a client's read takes. The other read may be a warming one, which waits behind all clients.
const FILL_AWAITED: Duration = Duration::from_millis(40);

/// How a read may use the cache. Each setback leaves it less.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CacheUse {
    /// Including waiting for slots that another read is fetching already.
    Full,
    WhatIsReady,
    None,
}

impl Store {
    pub async fn read(self: &Rc<Self>, read: Read) -> Result<Bytes, NodeError> {
        if read.count > MAX_CALL_SLOTS || read.at > MAX_EXTENT_SLOTS {
            return Err(NodeError::Invalid);
        }
        // The other read may be at the back of the clients' queue, and waiting for it would forfeit a share.
        let cache_use = if read.class == Class::Client { CacheUse::Full } else { CacheUse::WhatIsReady };
        self.pending_reads.enter(read.class, read.count)?;
        let outcome = self.read_with(read, cache_use).await;
        self.pending_reads.leave(read.class, read.count);
        outcome
    }

    pub fn probe_reading(self: &Rc<Self>) -> impl Future<Output = Result<(), NodeError>> + use<> {
        let store = self.clone();
        async move {
            let label = store.files.read_flash(Class::Client, &[(OnFlash::Journal, 0, PAGE_BYTES)]).await;
            label.map(drop).map_err(|_| NodeError::DiskFailed)
        }
    }

    pub(super) async fn read_with(
        self: &Rc<Self>,
        read: Read,
        mut cache_use: CacheUse,
    ) -> Result<Bytes, NodeError> {
        let granule = read.granule.filter(|_| matches!(read.class, Class::Client | Class::Warming));
        let (wanted, heat) = (read.at..read.at + read.count, granule.map(|granule| granule.heat));
        let (mut missed, mut read_failed) = (false, false);
        loop {
            let Some(mut plan) = self.plan(read.piece, wanted.clone(), heat, cache_use)? else {
                let must_wait = || {
                    self.plan(read.piece, wanted.clone(), None, cache_use).is_ok_and(|plan| plan.is_none())
                };
                let _ = self.host.timeout(FILL_AWAITED, self.cache_filled.until(|| !must_wait())).await;
                (missed, cache_use) = (true, CacheUse::WhatIsReady);
                continue;
            };
            missed |= plan.needs_spindle();
            let reserved = match granule {
                Some(granule) if plan.needs_spindle() => self.widen_to_promote(&mut plan, granule),
                _ => Reserved::new(),
            };
            let fetched = self.fetch(&plan, read.class).await.map(|slots| slots.freeze());
            self.fill_cache(reserved, |run| {
                self.bound_if_intact(run, plan.slots.start, fetched.as_ref().ok()?)
            });
            cache_use = CacheUse::None;
            let slots = match fetched {
                Ok(slots) => slots,
                Err(_) if read_failed => return Err(NodeError::DiskFailed),
                Err(error) => {
                    tracing::warn!(piece = %read.piece, %error, "a read has failed");
                    read_failed = true;
                    continue;
                }
            };
            let slots = slot::slice(&slots, read.at - plan.slots.start, read.count);
            match slot::first_damaged(&slots) {
                Some(nth) => self.explain_mismatch(&plan, read.at + nth as u32)?,
                None => {
                    self.count_read(read.class, missed);
                    return Ok(slots);
                }
            }
        }
    }

    /// None if it is worth waiting for the cache.
    pub(super) fn plan(
        &self,
        id: PieceId,
        slots: Range<u32>,
        heat: Option<Heat>,
        cache_use: CacheUse,
    ) -> Result<Option<Plan>, NodeError> {
        let (mut catalog, mut cache, now) =
            (self.catalog.borrow_mut(), self.cache.borrow_mut(), self.host.now());
        let mut plan = Plan::starting_at(id, slots.start);
        while plan.slots.end < slots.end {
            let next = plan.slots.end;
            let found =
                if cache_use == CacheUse::None { Found::Nothing } else { cache.find(id, next, heat, now) };
            if let Found::Ready { berth, slots: ready } = found {
                plan.push(Place::Cache { berth }, ready.min(slots.end - next));
            } else if let Some(entry) = catalog.journal_entry(id, next) {
                entry.heat = heat.unwrap_or(entry.heat);
                plan.push_entry(*entry);
            } else if found == Found::Filling && cache_use == CacheUse::Full {
                return Ok(None);
            } else {
                let absent = if self.is_reconciled() { NodeError::Absent } else { NodeError::Unknown };
                let piece = catalog.piece(id).ok_or(absent)?;
                if slots.end > piece.length {
                    return Err(NodeError::Short { slots: piece.length });
                }
                // The seek is the cost, so what the cache may have further on is not looked for.
                piece.spans_of(next..slots.end.min(piece.drained)).for_each(|span| plan.push_span(span));
            }
        }
        Ok(Some(plan))
    }

    /// Tells damage, which is an error, from a slot that is somewhere else by now.
    fn explain_mismatch(&self, plan: &Plan, index: u32) -> Result<(), NodeError> {
        let mut catalog = self.catalog.borrow_mut();
        let is_still_there = match plan.place_of(index) {
            Place::Cache { .. } => {
                self.cache.borrow_mut().forget(plan.piece, plan.slots.clone());
                false
            }
            Place::Journal { .. } | Place::Nowhere => catalog.journal_entry(plan.piece, index).is_some(),
            Place::Spindle { .. } => true,
        };
        if is_still_there && catalog.mark_damaged(plan.piece, index) {
            Err(NodeError::Damaged { at: index })
        } else {
            Ok(())
        }
    }

    pub(super) fn count_read(&self, class: Class, missed: bool) {
        if class == Class::Client {
            self.cache.borrow_mut().count_client_read();
            let mut counters = self.counters.borrow_mut();
            counters.flash_misses += u64::from(missed);
            counters.flash_hits += u64::from(!missed);
        }
    }
}
