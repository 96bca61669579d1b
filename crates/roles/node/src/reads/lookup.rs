//! Finds what the cache has of a read, and waits for slots that another read is bringing there.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir_cache::{Run, Runs};
use weir_host::Host;
use weir_wire::node::{Class, Read};

use super::slots_of;
use crate::cache::{FlashCache, Shard};
use crate::store::Store;

/// How long a client waits for slots that another read is promoting. That is longer than a client's read usually
/// takes, but the other may be in a long queue, or be a warming read, which waits behind all clients.
const FILL_TIMEOUT: Duration = Duration::from_millis(25);

pub struct Found {
    pub read: Read,
    pub shard: Option<Rc<Shard>>,
    pub runs: Runs,
    /// Whether the read waited for another read's promotion, in which case it counts as a miss.
    pub has_waited: bool,
}

impl Found {
    /// This also tells the cache of the read.
    pub fn in_cache(cache: &FlashCache, read: Read) -> Self {
        let (shard, slots) = (cache.shard_for(read.piece), slots_of(&read));
        let runs = shard.as_ref().map(|shard| match (&read.promotion, read.class) {
            (Some(promotion), Class::Client) => shard.cache.borrow_mut().read(read.piece, slots, promotion),
            (Some(promotion), Class::Warming) => shard.cache.borrow_mut().raise(read.piece, slots, promotion),
            _ => shard.cache.borrow().find(read.piece, slots),
        });
        Self { read, runs: runs.unwrap_or_default(), shard, has_waited: false }
    }

    /// Background work does not wait, because the other read may be at the back of the clients' queue. Nor does a read
    /// that needs a seek of its own anyway, or one that the journal can still answer.
    pub fn awaits_fill(&self, store: &Store) -> bool {
        let Self { read, runs, .. } = self;
        is_filling(runs)
            && read.class == Class::Client
            && read.flow.is_stalled.get().is_none()
            && runs.iter().map(|run| run.within(slots_of(read)).slots).sum::<u32>() == read.count
            && store.destaged_slots(read.piece).is_none_or(|destaged| read.at < destaged)
    }

    pub async fn wait_for_fill(&mut self, host: &Host, store: &Store) {
        self.has_waited = self.awaits_fill(store);
        if let Some(shard) = self.shard.as_ref().filter(|_| self.has_waited) {
            let _ = host.timeout(FILL_TIMEOUT, shard.filled.until(|| !is_filling(&self.find()))).await;
        }
    }

    pub fn look_again(&mut self) {
        self.runs = self.find();
    }

    fn find(&self) -> Runs {
        let find = |shard: &Rc<Shard>| shard.cache.borrow().find(self.read.piece, slots_of(&self.read));
        self.shard.as_ref().map(find).unwrap_or_default()
    }
}

fn is_filling(runs: &[Run]) -> bool {
    runs.iter().any(|run| run.is_filling)
}

/// Returns as many of the first `wanted` slots as the runs have in one place, if they have the very first.
pub fn first_stretch(runs: &[Run], wanted: &Range<u32>) -> Option<Run> {
    let later = &runs[runs.partition_point(|run| run.end() <= wanted.start)..];
    let mut ready = later.iter().take_while(|run| !run.is_filling);
    let mut stretch = *ready.next().filter(|run| run.first <= wanted.start && !wanted.is_empty())?;
    for run in ready {
        if (run.first, run.address) != (stretch.end(), stretch.address + stretch.slots) {
            break;
        }
        stretch.slots += run.slots;
    }
    Some(stretch.within(wanted.clone()))
}
