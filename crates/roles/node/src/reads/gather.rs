//! Serves several reads in one call. Misses that lie close together in a piece are merged into one read of
//! the spindle.

use std::ops::Range;

use bytes::Bytes;
use futures::future::{join, join_all};
use weir_core::PieceId;
use weir_core::slot::{self, MAX_STORED_SLOTS};
use weir_wire::node::{MAX_CALL_SLOTS, NodeError, Read, Served};

use super::{Plan, Reader, priority_of};

/// Reads are merged across gaps of up to this many slots. A spindle passes over them in a twentieth of the
/// time of a seek, and they have to be copied too.
const MAX_GAP_SLOTS: u32 = 16;
/// The limit for a call with few reads, where copying is no concern. Such a gap takes over a third of the
/// time of a seek.
const MAX_SPARSE_GAP_SLOTS: u32 = 128;
const SPARSE_READS: usize = 16;
/// On a device that does not seek, a longer gap costs more to copy and check than another request does.
const MAX_QUICK_GAP_SLOTS: u32 = 2;

/// One read from the store, and the plans that it serves, each with its position in the call.
struct MergedRead<'a> {
    piece: PieceId,
    slots: Range<u32>,
    plans: Vec<(usize, &'a Plan)>,
}

impl Reader<'_> {
    /// Returns the slots of each read.
    pub async fn gather(&self, reads: &[Read]) -> Result<(Vec<Bytes>, Served), NodeError> {
        let class = reads.first().ok_or(NodeError::Invalid)?.class;
        let is_valid = |read: &Read| read.count > 0 && read.at <= MAX_STORED_SLOTS && read.class == class;
        let slots = reads.iter().map(|read| read.count).fold(0, u32::saturating_add);
        if slots > MAX_CALL_SLOTS || !reads.iter().all(is_valid) {
            return Err(NodeError::Invalid);
        }
        let arrived = self.host.now();
        // Every read is looked up before any is promoted, so that none waits for another's promotion.
        let found = join_all(reads.iter().map(|read| self.wait_for_fills(read, self.find(read)))).await;
        let plans: Vec<_> = reads.iter().zip(found).map(|(&read, found)| self.plan(read, found)).collect();

        let (hits, misses): (Vec<_>, Vec<_>) =
            plans.iter().enumerate().partition(|(_, plan)| plan.stored.is_empty());
        let from_cache =
            hits.into_iter().map(async |(nth, plan)| (nth, self.answer(plan, Ok(Bytes::new())).await));
        let max_gap = |piece| match () {
            _ if self.store.is_on_quick_device(piece) => MAX_QUICK_GAP_SLOTS,
            _ if reads.len() <= SPARSE_READS => MAX_SPARSE_GAP_SLOTS,
            _ => MAX_GAP_SLOTS,
        };
        let from_store = merge_reads(misses, max_gap).into_iter().map(|merged| self.read_merged(merged));
        let (mut answers, from_store) = join(join_all(from_cache), join_all(from_store)).await;
        answers.extend(from_store.into_iter().flatten());
        answers.sort_unstable_by_key(|&(nth, _)| nth);
        let slots = answers.into_iter().map(|(_, answer)| answer).collect::<Result<_, _>>()?;
        Ok((
            slots,
            Served { used_spindle: plans.iter().any(|plan| plan.is_miss), took: self.host.now() - arrived },
        ))
    }

    async fn read_merged(
        &self,
        MergedRead { piece, slots, plans }: MergedRead<'_>,
    ) -> Vec<(usize, Result<Bytes, NodeError>)> {
        let priority = priority_of(&plans[0].1.read);
        let all = self.store.read(piece, slots.clone(), priority).await;
        let answer = async |&(nth, plan): &(usize, &Plan)| {
            let fetched = match &all {
                Ok(all) => Ok(slot::slice(all, plan.fetched.start - slots.start, plan.fetched.len() as u32)),
                Err(error) if plan.fetched == slots => Err(*error),
                // The error may come from a gap or from another read, so this read is tried alone.
                Err(_) => self.store.read(piece, plan.fetched.clone(), priority).await,
            };
            self.promote(plan, fetched.as_ref().ok());
            (nth, self.answer(plan, fetched).await)
        };
        join_all(plans.iter().map(answer)).await
    }
}

fn merge_reads(mut plans: Vec<(usize, &Plan)>, max_gap: impl Fn(PieceId) -> u32) -> Vec<MergedRead<'_>> {
    plans.sort_unstable_by_key(|(_, plan)| (plan.read.piece, plan.fetched.start));
    let mut merged_reads = Vec::<MergedRead>::new();
    for (nth, plan) in plans {
        let (piece, slots) = (plan.read.piece, plan.fetched.clone());
        match merged_reads.last_mut() {
            // Slots in the journal cost no seek, so nothing is gained by reading the gap before them.
            Some(merged)
                if merged.piece == piece
                    && plan.is_miss
                    && slots.start <= merged.slots.end + max_gap(piece)
                    && slots.end - merged.slots.start <= MAX_CALL_SLOTS =>
            {
                merged.slots.end = merged.slots.end.max(slots.end);
                merged.plans.push((nth, plan));
            }
            _ => merged_reads.push(MergedRead { piece, slots, plans: vec![(nth, plan)] }),
        }
    }
    merged_reads
}
