//! Answers reads: from the flash cache if it has the slots, and otherwise from the store, promoting on the way.
//!
//! Reads take no locks. A cached slot that is evicted while it is being read fails its checksum, and the read goes to
//! the store instead.

mod gather;

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_cache::{Reserved, Runs, Wanted};
use weir_core::slot::{self, MAX_STORED_SLOTS};
use weir_device::Priority;
use weir_host::{Host, Instant};
use weir_rpc::Responder;
use weir_wire::node::{Class, Flow, MAX_CALL_SLOTS, NodeError, Prefetch, Read, Served};

use crate::cache::{FlashCache, Shard};
use crate::format::Salt;
use crate::store::Store;

/// How long a client waits for slots that another read is promoting. That is longer than a client's read usually
/// takes, but the other may be in a long queue, or be a warming read, which waits behind all clients.
const FILL_TIMEOUT: Duration = Duration::from_millis(25);
/// This many slots are a whole number of 512-byte sectors, so a read that starts at a multiple of it continues the
/// one before without a seek.
const SLOTS_PER_WHOLE_SECTORS: u32 = 32;

pub struct Reader<'a> {
    pub host: &'a Host,
    pub store: Rc<Store>,
    pub cache: &'a FlashCache,
}

#[derive(Default)]
pub struct Found {
    pub shard: Option<Rc<Shard>>,
    pub runs: Runs,
    /// Whether the read waited for another read's promotion, in which case it counts as a miss.
    has_waited: bool,
}

/// Where one read's slots come from: the first few from the cache, and the rest from the store. The seek is what
/// costs, so once the store is needed, whatever the cache has further on is ignored.
pub struct Plan {
    read: Read,
    pub shard: Option<Rc<Shard>>,
    cached: Runs,
    stored: Range<u32>,
    pub is_miss: bool,
    /// What the store is asked for, which is `stored` and whatever is promoted with it.
    fetched: Range<u32>,
    /// The reserved runs that are filled from `fetched`.
    pub promoted: Reserved,
    /// The reserved runs that are filled from a second read. It continues the first, so that the client need
    /// not wait for it.
    pub prefetched: Reserved,
}

/// A read that is under way [without a task](crate::direct_reads).
pub struct DirectRead {
    pub read: Read,
    pub source: Source,
    pub responder: Responder<Read>,
}

pub enum Source {
    Cache(Rc<Shard>),
    /// A miss is served like this only from a slow tier of SSDs, when nothing is promoted.
    Store {
        salt: Salt,
        is_miss: bool,
    },
}

pub fn slots_of(read: &Read) -> Range<u32> {
    read.at..read.at + read.count
}

pub fn is_valid(read: &Read) -> bool {
    read.count <= MAX_CALL_SLOTS && read.at <= MAX_STORED_SLOTS
}

fn priority_of(read: &Read) -> Priority {
    Priority { class: read.class, flow: read.flow }
}

impl Reader<'_> {
    pub async fn read(&self, read: Read) -> Result<(Bytes, Served), NodeError> {
        if !is_valid(&read) {
            return Err(NodeError::Invalid);
        }
        self.read_found(read, self.find(&read)).await
    }

    pub async fn read_found(&self, read: Read, found: Found) -> Result<(Bytes, Served), NodeError> {
        let arrived = self.host.now();
        let found = self.wait_for_fills(&read, found).await;
        // If a read that has waited still needs the spindle, its slots are so hot that more clients ask for
        // them the longer it takes. So it gets a quiet flow's priority, and the read that it has waited for
        // shares its seek.
        let flow = Flow { is_quiet: read.flow.is_quiet || found.has_waited, ..read.flow };
        self.read_planned(&self.plan(Read { flow, ..read }, found), arrived).await
    }

    pub async fn read_planned(&self, plan: &Plan, arrived: Instant) -> Result<(Bytes, Served), NodeError> {
        let read = plan.read;
        let fetched = if plan.stored.is_empty() && read.count > 0 {
            Ok(Bytes::new())
        } else {
            let fetched =
                Box::pin(self.store.read(read.piece, plan.fetched.clone(), priority_of(&read))).await;
            self.promote(plan, fetched.as_ref().ok());
            fetched
        };
        let slots = self.answer(plan, fetched).await?;
        Ok((slots, self.served(&read, plan.is_miss, self.host.now() - arrived)))
    }

    pub fn served(&self, read: &Read, is_miss: bool, took: Duration) -> Served {
        if read.class == Class::Client {
            self.cache.benefit.borrow_mut().note_read(read.count, is_miss, took);
        }
        Served { used_spindle: is_miss, took }
    }

    pub fn count(&self, read: &Read, is_miss: bool) {
        if read.class == Class::Client {
            if is_miss { &self.cache.misses } else { &self.cache.hits }.update(|count| count + 1);
        }
    }

    /// Brings slots to flash that a reader is likely to want next, if the cache has room for them.
    pub async fn prefetch(&self, Prefetch { piece, first, after }: Prefetch) {
        let (Some(shard), Some(destaged)) = (self.cache.shard_for(piece), self.store.destaged_slots(piece))
        else {
            return;
        };
        if first >= destaged || !self.cache.benefit.borrow().is_worth_filling() {
            return;
        }
        let reserved = shard.cache.borrow_mut().prefetch(piece, first, after, 0..destaged);
        if let (Some(first), Some(last)) = (reserved.first(), reserved.last()) {
            self.cache.count_promotion(&reserved);
            let slots = self.store.read(piece, first.first..last.end(), Class::Client).await;
            shard.fill(&reserved, first.first, slots.as_ref().ok());
        }
    }

    /// Finds what the cache has of a read's slots, and tells it of the read.
    pub fn find(&self, read: &Read) -> Found {
        let Some(shard) = self.cache.shard_for(read.piece) else { return Found::default() };
        let runs = match (&read.promotion, read.class) {
            (Some(promotion), Class::Client) => {
                shard.cache.borrow_mut().read(read.piece, slots_of(read), promotion)
            }
            (Some(promotion), Class::Warming) => {
                shard.cache.borrow_mut().raise(read.piece, slots_of(read), promotion)
            }
            _ => shard.cache.borrow().find(read.piece, slots_of(read)),
        };
        Found { shard: Some(shard), runs, has_waited: false }
    }

    /// Looks again, since other reads may have promoted the slots after they were looked for.
    async fn wait_for_fills(&self, read: &Read, found: Found) -> Found {
        let Some(shard) = found.shard else { return Found::default() };
        let find = || shard.cache.borrow().find(read.piece, slots_of(read));
        let runs = find();
        let is_filling = |runs: &Runs| runs.iter().any(|run| run.is_filling);
        // Background work does not wait, because the other read may be at the back of the clients' queue.
        // Nor does a read that needs a seek of its own anyway, or one that the journal can still answer.
        let are_all_here =
            || runs.iter().map(|run| run.within(slots_of(read)).slots).sum::<u32>() == read.count;
        let is_in_journal =
            || self.store.destaged_slots(read.piece).is_some_and(|destaged| read.at >= destaged);
        let has_waited = read.class == Class::Client
            && read.flow.is_stalled.get().is_none()
            && is_filling(&runs)
            && are_all_here()
            && !is_in_journal();
        if has_waited {
            let _ =
                Box::pin(self.host.timeout(FILL_TIMEOUT, shard.filled.until(|| !is_filling(&find())))).await;
        }
        let runs = if has_waited { find() } else { runs };
        Found { shard: Some(shard), runs, has_waited }
    }

    /// Plans a read. The plan must be passed to [`Reader::promote`], unless it has nothing `stored`.
    pub fn plan(&self, read: Read, Found { shard, runs, has_waited }: Found) -> Plan {
        let (mut stored, mut cached) = (slots_of(&read), Runs::new());
        for run in runs {
            if run.is_filling || run.first > stored.start {
                break;
            }
            cached.push(run.within(stored.clone()));
            stored.start = run.end().min(stored.end);
        }
        let (fetched, promoted, prefetched) = (stored.clone(), Reserved::new(), Reserved::new());
        let mut plan =
            Plan { read, shard, cached, stored, is_miss: has_waited, fetched, promoted, prefetched };
        if !plan.stored.is_empty() {
            self.plan_promotion(&mut plan);
        }
        plan
    }

    fn plan_promotion(&self, plan: &mut Plan) {
        let Plan { read, stored, .. } = plan;
        let Some(destaged) = self.store.destaged_slots(read.piece) else { return };
        let needs_spindle = stored.start < destaged;
        plan.is_miss |= needs_spindle;
        let promotion = read.promotion.filter(|_| matches!(read.class, Class::Client | Class::Warming));
        let (Some(promotion), Some(shard)) = (promotion, &plan.shard) else { return };
        let journaled = stored.start.max(destaged)..stored.end;
        self.cache.note_journaled(read.piece, journaled.start, journaled.map(|_| promotion.heat));
        if !needs_spindle || !self.cache.benefit.borrow_mut().allow_promotion(self.host.now()) {
            return;
        }
        let wanted = Wanted::new(&slots_of(read), &promotion, &(0..destaged));
        let mut cache = shard.cache.borrow_mut();
        let reserved = match read.class {
            Class::Client => cache.promote(read.piece, &wanted, promotion.heat),
            _ => cache.rewarm(read.piece, &wanted, promotion.heat),
        };
        self.cache.count_promotion(&reserved);
        let needed_end = reserved
            .iter()
            .filter(|run| !run.is_prefetched())
            .fold(stored.end, |end, run| end.max(run.end()));
        let start = reserved.first().map_or(stored.start, |run| run.first.min(stored.start));
        let end = reserved.last().map_or(needed_end, |run| run.end().max(needed_end));
        plan.fetched = start..end.min(needed_end.next_multiple_of(SLOTS_PER_WHOLE_SECTORS));
        (plan.promoted, plan.prefetched) =
            reserved.into_iter().partition(|run| run.end() <= plan.fetched.end);
    }

    /// Fills the runs that the plan has reserved, given its `fetched` slots.
    fn promote(&self, plan: &Plan, fetched: Option<&Bytes>) {
        let Some(shard) = plan.shard.clone() else { return };
        shard.fill(&plan.promoted, plan.fetched.start, fetched);
        let Some(last) = plan.prefetched.last() else { return };
        let (rest, prefetched) = (plan.fetched.end..last.end(), plan.prefetched.clone());
        // The first run may begin in what has been fetched already.
        let first = prefetched[0].first.min(rest.start);
        let head =
            fetched.map(|fetched| slot::slice(fetched, first - plan.fetched.start, rest.start - first));
        let (store, read) = (self.store.clone(), plan.read);
        self.host.spawn(async move {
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

    /// Puts the answer together, given the plan's `fetched` slots.
    async fn answer(&self, plan: &Plan, fetched: Result<Bytes, NodeError>) -> Result<Bytes, NodeError> {
        let Plan { read, stored, .. } = plan;
        let read_alone = |slots| Box::pin(self.store.read(read.piece, slots, priority_of(read)));
        let from_store = match fetched {
            Ok(fetched) => slot::slice(&fetched, stored.start - plan.fetched.start, stored.len() as u32),
            Err(error) if plan.fetched == *stored => return Err(error),
            // The error may come from a neighbour that was read only to be promoted.
            Err(_) => read_alone(stored.clone()).await?,
        };
        let (slots, is_miss) = match plan.shard.as_ref().filter(|_| !plan.cached.is_empty()) {
            None => (from_store, plan.is_miss),
            Some(shard) if shard.is_overloaded() && !read.class.is_repair() => return Err(NodeError::Busy),
            Some(shard) => match shard.read(&plan.cached, priority_of(read)).await {
                Some(from_cache) if from_store.is_empty() => (from_cache, plan.is_miss),
                Some(from_cache) => ([from_cache, from_store].concat().into(), plan.is_miss),
                None => (read_alone(slots_of(read)).await?, true),
            },
        };
        self.count(read, is_miss);
        Ok(slots)
    }
}
