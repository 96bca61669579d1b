//! Reads what a call needs from spindles. Fetches that lie close together in a piece are merged into one.

use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use weir_core::{PieceId, slot};
use weir_wire::node::{Class, MAX_CALL_SLOTS};

use super::{Fetch, Place, Reads, priority_of};
use crate::store::Store;

/// Reads are merged across gaps of up to this many slots. A spindle passes over them in a twentieth of the
/// time of a seek, and they have to be copied too.
const MAX_GAP_SLOTS: u32 = 16;
/// The limit for a call with few reads, where copying is no concern. Such a gap takes over a third of the
/// time of a seek.
const MAX_SPARSE_GAP_SLOTS: u32 = 128;
const SPARSE_READS: usize = 16;
/// On a device that does not seek, a longer gap costs more to copy and check than another request does.
const MAX_QUICK_GAP_SLOTS: u32 = 2;

/// One read from the store, and the fetches that it serves.
struct MergedRead {
    piece: PieceId,
    slots: Range<u32>,
    fetches: Vec<(Place, Fetch)>,
}

impl Reads {
    /// The fetches are those of one call, which has this many `reads`.
    pub(super) async fn read_misses(
        self: Rc<Self>,
        store: Rc<Store>,
        fetches: Vec<(Place, Fetch)>,
        reads: usize,
    ) {
        let is_background = fetches[0].1.read.class == Class::Background;
        let max_gap = |piece| match () {
            _ if store.is_on_quick_device(piece) => MAX_QUICK_GAP_SLOTS,
            // A merge has weighed its gaps against seeks already.
            _ if is_background => MAX_CALL_SLOTS,
            _ if reads <= SPARSE_READS => MAX_SPARSE_GAP_SLOTS,
            _ => MAX_GAP_SLOTS,
        };
        join_all(merge(fetches, max_gap).into_iter().map(|merged| self.read_merged(&store, merged))).await;
    }

    async fn read_merged(&self, store: &Rc<Store>, MergedRead { piece, slots, fetches }: MergedRead) {
        let who = priority_of(&fetches[0].1.read);
        let all = store.read(piece, slots.clone(), who).await;
        // An error may come from a gap, another read, or a neighbour that was read only to be promoted.
        let narrow = async |read: Result<_, _>, from: &Range<u32>, to: &Range<u32>| match read {
            Ok(read) => Ok(slot::slice(&read, to.start - from.start, to.len() as u32)),
            Err(error) if from == to => Err(error),
            Err(_) => Box::pin(store.read(piece, to.clone(), who)).await,
        };
        let answer = async |(place, fetch): &(Place, Fetch)| {
            let fetched = narrow(all.clone(), &slots, &fetch.slots).await;
            fetch.promote(&self.host, store, fetched.as_ref().ok());
            self.fill_place(*place, narrow(fetched, &fetch.slots, &fetch.wanted).await);
        };
        join_all(fetches.iter().map(answer)).await;
    }
}

fn merge(mut fetches: Vec<(Place, Fetch)>, max_gap: impl Fn(PieceId) -> u32) -> Vec<MergedRead> {
    fetches.sort_unstable_by_key(|(_, fetch)| (fetch.read.piece, fetch.slots.start));
    let mut merged_reads = Vec::<MergedRead>::new();
    for (place, fetch) in fetches {
        let (piece, slots) = (fetch.read.piece, fetch.slots.clone());
        match merged_reads.last_mut() {
            // Slots in the journal cost no seek, so nothing is gained by reading the gap before them.
            Some(merged)
                if merged.piece == piece
                    && fetch.needs_spindle
                    && slots.start <= merged.slots.end + max_gap(piece)
                    && slots.end - merged.slots.start <= MAX_CALL_SLOTS =>
            {
                merged.slots.end = merged.slots.end.max(slots.end);
                merged.fetches.push((place, fetch));
            }
            _ => merged_reads.push(MergedRead { piece, slots, fetches: vec![(place, fetch)] }),
        }
    }
    merged_reads
}
