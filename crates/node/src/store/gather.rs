//! Several reads in one call. Misses that lie close together in a piece share one access to the spindle.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use weir_core::PieceId;
use weir_core::slot::{self, MAX_EXTENT_SLOTS};
use weir_wire::node::{Class, MAX_CALL_SLOTS, NodeError, Read};

use super::Store;
use super::fetch::Plan;
use super::read::CacheUse;
use crate::cache::Reserved;

/// A spindle passes over this many in a twentieth of the time of a seek. They have to be copied too.
const MAX_GAP_SLOTS: u32 = 16;
/// Where a call wants little else, copying is no concern. This takes over a third of the time of a seek.
const MAX_SPARSE_GAP_SLOTS: u32 = 128;
const SPARSE_READS: usize = 16;

impl Store {
    /// Returns the slots of each read.
    pub async fn gather(self: &Rc<Self>, reads: &[Read]) -> Result<Vec<Bytes>, NodeError> {
        let class = reads.first().ok_or(NodeError::Invalid)?.class;
        let is_valid = |read: &Read| read.count > 0 && read.at <= MAX_EXTENT_SLOTS && read.class == class;
        let slots = reads.iter().map(|read| read.count).fold(0, u32::saturating_add);
        if slots > MAX_CALL_SLOTS || !reads.iter().all(is_valid) {
            return Err(NodeError::Invalid);
        }
        self.pending_reads.enter(class, slots)?;
        let outcome = self.read_together(reads, class).await;
        self.pending_reads.leave(class, slots);
        outcome
    }

    async fn read_together(self: &Rc<Self>, reads: &[Read], class: Class) -> Result<Vec<Bytes>, NodeError> {
        let granule_of = |read: &Read| read.granule.filter(|_| class == Class::Client);
        let plan = |read: &Read| {
            let heat = granule_of(read).map(|granule| granule.heat);
            let plan = self.plan(read.piece, read.at..read.at + read.count, heat, CacheUse::WhatIsReady)?;
            Ok(plan.expect("what is ready takes no waiting"))
        };
        let mut plans = reads.iter().map(plan).collect::<Result<Vec<_>, NodeError>>()?;
        let missed: Vec<_> = plans.iter().map(Plan::needs_spindle).collect();
        // From here on nothing may fail until these have been filled or given up.
        let promote = |(read, plan): (&Read, &mut Plan)| match granule_of(read) {
            Some(granule) if plan.needs_spindle() => self.widen_to_promote(plan, granule),
            _ => Reserved::new(),
        };
        let reserved: Vec<_> = reads.iter().zip(&mut plans).map(promote).collect();

        let (plans, sources) = self.share_seeks(plans);
        let fetched = self.fetch_each(&plans, class).await;
        for (reserved, &source) in reserved.into_iter().zip(&sources) {
            let (first, slots) = (plans[source].slots.start, fetched[source].as_ref());
            self.fill_cache(reserved, |run| self.bound_if_intact(run, first, slots?));
        }

        let share_of = |(read, source): (&Read, usize)| {
            Some(slot::slice(fetched[source].as_ref()?, read.at - plans[source].slots.start, read.count))
        };
        let mut shares: Vec<_> = reads.iter().zip(sources).map(share_of).collect();
        let bytes = shares.iter().flatten().map(Bytes::len).sum();
        let check = move || {
            for share in &mut shares {
                share.take_if(|slots| slot::first_damaged(slots).is_some());
            }
            shares
        };
        let shares = self.host.pass_over(bytes, check).await;

        let mut answers = Vec::with_capacity(reads.len());
        for ((&read, share), missed) in reads.iter().zip(shares).zip(missed) {
            match share {
                Some(slots) => {
                    self.count_read(class, missed);
                    answers.push(slots);
                }
                // By itself, a read can tell damage from a slot that has moved.
                None => answers.push(Box::pin(self.read_with(read, CacheUse::WhatIsReady)).await?),
            }
        }
        Ok(answers)
    }

    /// Returns the plans to carry out, and for each of `wanted`, which of those has its slots.
    fn share_seeks(&self, wanted: Vec<Plan>) -> (Vec<Plan>, Vec<usize>) {
        let catalog = self.catalog.borrow();
        let is_drained =
            |plan: &Plan| catalog.piece(plan.piece).is_some_and(|piece| plan.slots.end <= piece.drained);
        let misses = wanted.iter().filter(|plan| plan.needs_spindle() && is_drained(plan));
        let max_gap = if wanted.len() <= SPARSE_READS { MAX_SPARSE_GAP_SLOTS } else { MAX_GAP_SLOTS };
        let mut plans = Vec::new();
        for (id, slots) in across_gaps(misses.map(|plan| (plan.piece, plan.slots.clone())).collect(), max_gap)
        {
            let mut pass = Plan::starting_at(id, slots.start);
            let piece = catalog.piece(id).expect("it has drained slots");
            piece.spans_of(slots).for_each(|span| pass.push_span(span));
            plans.push(pass);
        }
        let passes = plans.len();
        let source_of = |plan: Plan| {
            plans[..passes].iter().position(|pass| pass.covers(&plan)).unwrap_or_else(|| {
                plans.push(plan);
                plans.len() - 1
            })
        };
        let sources = wanted.into_iter().map(source_of).collect();
        (plans, sources)
    }
}

fn across_gaps(mut ranges: Vec<(PieceId, Range<u32>)>, max_gap: u32) -> Vec<(PieceId, Range<u32>)> {
    ranges.sort_unstable_by_key(|(piece, slots)| (*piece, slots.start));
    ranges.dedup_by(|(piece, slots), (earlier_piece, earlier)| {
        let is_near = piece == earlier_piece && slots.start <= earlier.end + max_gap;
        if is_near {
            earlier.end = earlier.end.max(slots.end);
        }
        is_near
    });
    ranges
}
