//! Getting slots into the cache, and out of it. Nobody waits for a write to it but a reader of those slots.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use smallvec::SmallVec;
use weir_core::slot::{self, bytes_of};
use weir_core::{Heat, PieceId};
use weir_wire::node::{Cool, Granule, Warm};

use super::fetch::Plan;
use super::{Store, receive};
use crate::cache::{Motive, Reserved, Run};

/// A granule's members come along only from this near to the slots that are read.
const MAX_DETOUR_SLOTS: u32 = 64;

impl Store {
    /// If a miss is to be promoted, changes its plan into one access that gets the rest of the granule too.
    pub(super) fn widen_to_promote(&self, plan: &mut Plan, granule: Granule) -> Reserved {
        let (catalog, read) = (self.catalog.borrow(), plan.slots.clone());
        let Some(piece) = catalog.piece(plan.piece) else { return Reserved::new() };
        let near =
            read.start.saturating_sub(MAX_DETOUR_SLOTS)..piece.drained.min(read.end + MAX_DETOUR_SLOTS);
        let reach = piece.span_at(read.start).within(&near);
        if reach.end() < read.end {
            return Reserved::new();
        }

        let members = (0..u32::BITS).filter(|bit| granule.members >> bit & 1 == 1);
        let members = members.map(|bit| granule.first.saturating_add(bit));
        let members = members.filter(|index| (reach.first..reach.end()).contains(index));
        let (before, after) =
            (members.clone().filter(|&index| index < read.start), members.filter(|&index| index >= read.end));
        let wanted = runs_of(before.chain(read.clone()).chain(after));
        let reserved =
            self.cache.borrow_mut().admit(plan.piece, &wanted, granule.heat, Motive::Miss, self.host.now());

        if let (Some(first), Some(last)) = (reserved.first(), reserved.last()) {
            let whole = reach.within(&(first.first.min(read.start)..last.end().max(read.end)));
            *plan = Plan::starting_at(plan.piece, whole.first);
            plan.push_span(whole);
            self.count_promotion(&reserved);
        }
        reserved
    }

    /// Keeps the warm ones among `slots` on flash, outside the promotion budget.
    pub(super) fn carry_heat(
        self: &Rc<Self>,
        piece: PieceId,
        first: u32,
        slots: &Bytes,
        heat: &[Heat],
    ) -> Reserved {
        let reserved = self.reserve_for_warm(piece, first, heat);
        self.fill_cache(reserved.clone(), |run| self.bound_if_intact(run, first, slots));
        reserved
    }

    pub(super) fn reserve_for_warm(&self, piece: PieceId, first: u32, heat: &[Heat]) -> Reserved {
        let (mut reserved, mut next, now) = (Reserved::new(), first, self.host.now());
        for alike in heat.chunk_by(|one, other| one == other) {
            let run = next..next + alike.len() as u32;
            next = run.end;
            if alike[0] > Heat::COLD {
                reserved.extend(self.cache.borrow_mut().admit(piece, &[run], alike[0], Motive::Carried, now));
            }
        }
        reserved
    }

    pub fn warm(self: &Rc<Self>, warm: Warm, slots: Bytes) {
        if let Ok(count) = receive(warm.at, &slots, &[]) {
            self.count_promotion(&self.carry_heat(
                warm.piece,
                warm.at,
                &slots,
                &vec![warm.heat; count as usize],
            ));
        }
    }

    pub fn cool(&self, cool: Cool) {
        let (mut catalog, mut cache) = (self.catalog.borrow_mut(), self.cache.borrow_mut());
        for (piece, index) in cool.slots {
            cache.forget(piece, index..index.saturating_add(1));
            if let Some(entry) = catalog.journal_entry(piece, index) {
                entry.heat = Heat::COLD;
            }
        }
    }

    pub fn take_heat(&self, piece: PieceId) -> Vec<(u32, Heat)> {
        let mut taken = self.cache.borrow_mut().take_heat(piece, self.host.now());
        let mut catalog = self.catalog.borrow_mut();
        let drained = catalog.piece(piece).map_or(0, |piece| piece.drained);
        let wishes = (drained..).zip(catalog.journal.entries(piece).map(|entry| entry.heat));
        taken.extend(wishes.filter(|&(_, heat)| heat > Heat::COLD));
        taken.sort_unstable();
        taken.dedup_by_key(|(index, _)| *index);
        taken
    }

    /// A run's share of plain `slots`, which start at index `first`.
    pub(super) fn bound_if_intact(&self, run: &Run, first: u32, slots: &Bytes) -> Option<Vec<Bytes>> {
        let slots = slot::slice(slots, run.first - first, run.slots.into());
        slot::first_damaged(&slots).is_none().then(|| self.binding().bound(run.piece, run.first, &slots))
    }

    /// Writes reserved runs, or gives them up unless there are `bound` slots for all.
    pub(super) fn fill_cache(
        self: &Rc<Self>,
        reserved: Reserved,
        bound: impl Fn(&Run) -> Option<Vec<Bytes>>,
    ) {
        if reserved.is_empty() {
            return;
        }
        let writes: Option<Vec<_>> =
            reserved.iter().map(|run| Some((bytes_of(run.berth), bound(run)?))).collect();
        let store = self.clone();
        self.host.spawn(async move {
            let written = match writes {
                Some(writes) => store.files.write_cache(writes).await.is_ok(),
                None => false,
            };
            reserved.into_iter().for_each(|run| store.cache.borrow_mut().filled(run, written));
            store.cache_filled.raise();
        });
    }

    fn count_promotion(&self, reserved: &Reserved) {
        self.counters.borrow_mut().promoted_bytes +=
            reserved.iter().map(|run| bytes_of(run.slots.into())).sum::<u64>();
    }
}

fn runs_of(rising: impl Iterator<Item = u32>) -> SmallVec<[Range<u32>; 4]> {
    let mut runs = SmallVec::<[Range<u32>; 4]>::new();
    for index in rising {
        match runs.last_mut() {
            Some(run) if run.end == index => run.end += 1,
            _ => runs.push(index..index + 1),
        }
    }
    runs
}
