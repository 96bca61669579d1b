//! Decides which request goes to a device next. It does no I/O, and knows the device only by its completions.
//!
//! Requests wait here and not at the device, so that a client's request can overtake background work. When its turn
//! comes, a request is merged with its waiting neighbours into a transfer, which is issued one slice at a time.
//!
//! | Module | Decides |
//! |---|---|
//! | `window` | How much may be at the device at once |
//! | `depth` | How many requests a slow device can work on at once |
//! | `shares` | Which class is next |
//! | `queue` | Which request of that class is next |

mod depth;
mod queue;
mod shares;
#[cfg(test)]
mod tests;
mod window;

use std::ops::Range;
use std::time::Duration;

use slab::Slab;
use weir_host::Instant;
use weir_wire::node::{Class, Flow};

use self::queue::{Position, Queue};
use self::shares::{CLASSES, Grant, Shares};
pub use self::window::Limits;
use self::window::Window;

/// A spindle transfers this much in 1.5 ms. A client finds at most two slices ahead of it.
pub const SLICE_BYTES: u64 = 256 << 10;
/// A spindle passes over this much in half the time of a seek, so reading it is cheaper than seeking past it.
const MAX_GAP_BYTES: u64 = 720 << 10;
/// A spindle transfers this much in the time of a seek.
const SEEK_COST_BYTES: u64 = 2 * MAX_GAP_BYTES;
const MAX_MERGED_BYTES: u64 = 2 << 20;
/// Background work is used to try other depths only if no client has come for this long.
const CLIENTS_ABSENT_AFTER: Duration = Duration::from_secs(1);

/// On whose behalf a request is made. A [`Class`] converts into one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Priority {
    pub class: Class,
    /// The clients' flows, such as volumes, get equal shares of the device while they wait for it.
    pub flow: Flow,
}

impl From<Class> for Priority {
    fn from(class: Class) -> Self {
        Self { class, flow: Flow::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Read,
    /// A read that is merged with no other, so that an error is known to lie in its own range.
    UnmergedRead,
    Write,
    DurableWrite,
    Sync,
    Discard,
}

/// What the caller keeps with a request, such as its data and who waits for it.
pub trait Merge {
    /// Takes over a request that is now part of this one. Writes are merged in order of offset.
    fn merge(&mut self, other: Self);
}

/// One request to the device.
#[derive(Debug)]
pub struct Slice {
    pub op: Op,
    pub range: Range<u64>,
    /// The range of the whole transfer.
    pub whole: Range<u64>,
    transfer: usize,
    grant: Grant,
    issued_at: Instant,
    /// Whether this slice begins where the one before it ended.
    is_sequential: bool,
}

struct Transfer<J> {
    op: Op,
    class: Class,
    /// The position of the part that has not been issued yet.
    position: Position,
    range: Range<u64>,
    slices_in_flight: u32,
    job: J,
}

pub struct Scheduler<J> {
    /// Their number is bounded by the calls that the node admits.
    transfers: Slab<Transfer<J>>,
    queues: [Queue; CLASSES.len()],
    shares: Shares,
    window: Window,
    /// Where the last slice ended.
    head: Option<u64>,
    /// The transfer of the last slice, if more of it is left.
    unfinished: Option<usize>,
    /// All who wait for a sync share this one. It is in no queue while another is in flight.
    next_sync: Option<usize>,
    is_syncing: bool,
    last_client: Instant,
}

impl<J: Merge> Scheduler<J> {
    pub fn new(limits: Limits) -> Self {
        Self {
            transfers: Slab::new(),
            queues: CLASSES.map(Queue::new),
            shares: Shares::new(limits.grace),
            window: Window::new(limits),
            head: None,
            unfinished: None,
            next_sync: None,
            is_syncing: false,
            last_client: Instant(0),
        }
    }

    pub fn has_quick_reads(&self) -> bool {
        self.window.has_quick_reads()
    }

    pub fn set_journal_fill(&mut self, fill: f32) {
        self.shares.journal_fill = fill;
    }

    pub fn hurry_background_work(&mut self) {
        self.shares.hurry_background_work();
    }

    /// Queues a request. A sync has an empty range.
    pub fn push(&mut self, op: Op, priority: Priority, range: Range<u64>, job: J, now: Instant) {
        if priority.class == Class::Client {
            self.last_client = now;
        }
        if let (Op::Sync, Some(shared)) = (op, self.next_sync) {
            return self.join_sync(shared, priority, job, now);
        }
        let position = self.queues[priority.class as usize].position_for(
            priority.flow,
            op,
            &range,
            self.window.is_seek_bound(),
            now,
        );
        let id = self.transfers.insert(Transfer {
            op,
            class: priority.class,
            position,
            range,
            slices_in_flight: 0,
            job,
        });
        if op == Op::Sync {
            self.next_sync = Some(id);
        }
        if op != Op::Sync || !self.is_syncing {
            self.enqueue(id);
        }
    }

    pub fn has_waiting(&self) -> bool {
        // The first test is enough for a device that serves only direct reads, and touches less memory.
        !self.transfers.is_empty() && self.queues.iter().any(|queue| !queue.is_empty())
    }

    /// Whether a request may be issued at once, without being pushed. If so, it is counted as issued.
    ///
    /// Reads for a device that seeks are always pushed, so that those which are made together can be merged.
    pub fn try_issue_direct(&mut self, class: Class, bytes: u64) -> bool {
        if class != Class::Client || bytes > SLICE_BYTES {
            return false;
        }
        let is_admitted = if self.has_waiting() {
            self.queues[Class::Client as usize].is_empty()
                && !self.shares.is_background_overdue()
                && self.window.lets_read_overtake(bytes)
        } else {
            !self.window.is_seek_bound() && self.window.admits(false, false)
                || self.window.lets_read_overtake(bytes)
        };
        if is_admitted {
            self.window.issue(bytes);
            self.head = None;
        }
        is_admitted
    }

    pub fn complete_direct(&mut self, bytes: u64, issued_at: Instant, now: Instant) {
        let service = self.window.complete(bytes, issued_at, now);
        self.window.learn_read_time(bytes, issued_at, now);
        if self.has_waiting() {
            self.shares.charge(Grant::CLIENT, service, |class| !self.queues[class as usize].is_empty());
        }
    }

    /// Returns the slice to issue now, if any is waiting and the device has room for it.
    pub fn next(&mut self, now: Instant) -> Option<(Slice, &mut J)> {
        if !self.has_waiting() {
            return None;
        }
        let holder = self.unfinished.map(|id| self.transfers[id].class);
        let mut grant = self.shares.choose(|class| !self.queues[class as usize].is_empty(), holder)?;
        let is_seek_bound = self.window.is_seek_bound();
        let id = match self.unfinished {
            Some(id) if holder == Some(grant.class) && is_seek_bound => id,
            _ => self.queues[grant.class as usize].first(now),
        };
        let Transfer { position, ref range, .. } = self.transfers[id];
        let is_sequential = self.head.is_some() && self.head == position.offset;
        if !self.window.admits(is_sequential, self.may_try_depths(now)) {
            return None;
        }
        let is_started = position.offset.is_some_and(|offset| offset > range.start);
        grant.is_resumed = is_started && !is_sequential && is_seek_bound;
        self.shares.begin(grant);
        self.queues[grant.class as usize].remove(position);
        if !is_started {
            self.merge_neighbours(id, is_seek_bound, is_sequential);
        }
        let slice = self.cut_slice(id, grant, is_sequential, now);
        Some((slice, &mut self.transfers[id].job))
    }

    pub fn job_of(&mut self, slice: &Slice) -> &mut J {
        &mut self.transfers[slice.transfer].job
    }

    /// Returns the job if this was the last of its slices to complete.
    pub fn complete(&mut self, slice: &Slice, now: Instant) -> Option<J> {
        let service = self.window.complete(slice.transferred_bytes(), slice.issued_at, now);
        if (slice.op, slice.grant.class) == (Op::Read, Class::Client) && !slice.is_sequential {
            self.window.learn_read_time(slice.transferred_bytes(), slice.issued_at, now);
        }
        if self.may_try_depths(now) {
            let seek_bytes = if slice.is_sequential { 0 } else { SEEK_COST_BYTES };
            self.window.learn_depth(seek_bytes + slice.transferred_bytes(), service);
        }
        self.shares.charge(slice.grant, service, |class| !self.queues[class as usize].is_empty());
        if slice.op == Op::Sync {
            self.is_syncing = false;
            self.next_sync.into_iter().for_each(|id| self.enqueue(id));
        }
        let transfer = &mut self.transfers[slice.transfer];
        transfer.slices_in_flight -= 1;
        let is_issued = transfer.position.offset.is_none_or(|offset| offset == transfer.range.end);
        (is_issued && transfer.slices_in_flight == 0).then(|| self.transfers.remove(slice.transfer).job)
    }

    /// Whether a trial of another depth may run. On a single spindle, a trial puts one more request ahead of
    /// the next client to come. That costs nothing if it is a client's request, which would have gone first
    /// anyway.
    fn may_try_depths(&self, now: Instant) -> bool {
        !self.queues[Class::Client as usize].is_empty()
            || now - self.last_client > CLIENTS_ABSENT_AFTER && self.has_waiting()
    }

    fn enqueue(&mut self, id: usize) {
        let Transfer { class, position, .. } = self.transfers[id];
        self.queues[class as usize].insert(position, id);
    }

    /// Joins the next sync, which then waits in the most urgent class that wants it.
    fn join_sync(&mut self, id: usize, priority: Priority, job: J, now: Instant) {
        let sync = &mut self.transfers[id];
        sync.job.merge(job);
        if priority.class < sync.class {
            let position = self.queues[priority.class as usize].position_for(
                priority.flow,
                Op::Sync,
                &(0..0),
                false,
                now,
            );
            let (old_class, old_position) = (sync.class, sync.position);
            (sync.class, sync.position) = (priority.class, position);
            if !self.is_syncing {
                self.queues[old_class as usize].remove(old_position);
                self.enqueue(id);
            }
        }
    }

    /// Merges waiting neighbours into a transfer. Writes are merged only with those that continue them. Reads
    /// may overlap, and may have gaps between them on a device that seeks.
    fn merge_neighbours(&mut self, id: usize, is_seek_bound: bool, is_sequential: bool) {
        let Transfer { op, class, .. } = self.transfers[id];
        if !matches!(op, Op::Read | Op::Write | Op::DurableWrite) {
            return;
        }
        let gap = if op == Op::Read && self.window.are_gaps_worth_reading() { MAX_GAP_BYTES } else { 0 };
        // A durable write of several slices would pay for durability in each.
        let most_bytes = if is_seek_bound && op != Op::DurableWrite { MAX_MERGED_BYTES } else { SLICE_BYTES };
        loop {
            let range = self.transfers[id].range.clone();
            let starts = match op {
                Op::Read if is_seek_bound && !is_sequential => {
                    range.start.saturating_sub(gap)..=range.end + gap
                }
                Op::Read => range.start..=range.end + gap,
                _ => range.end..=range.end,
            };
            let covering =
                |other: &Transfer<J>| range.start.min(other.range.start)..range.end.max(other.range.end);
            let Some(neighbour) = self.queues[class as usize].starting_in(starts).find(|&other| {
                let (other, both) = (&self.transfers[other], covering(&self.transfers[other]));
                other.op == op
                    && other.position.offset == Some(other.range.start)
                    && both.end - both.start <= most_bytes
            }) else {
                return;
            };
            let other = self.transfers.remove(neighbour);
            self.queues[class as usize].remove(other.position);
            let transfer = &mut self.transfers[id];
            transfer.range = covering(&other);
            transfer.position.offset = Some(transfer.range.start);
            transfer.job.merge(other.job);
        }
    }

    /// Takes the next slice of a transfer that is in no queue, and queues the rest.
    fn cut_slice(&mut self, id: usize, grant: Grant, is_sequential: bool, now: Instant) -> Slice {
        let transfer = &mut self.transfers[id];
        let (op, whole) = (transfer.op, transfer.range.clone());
        let start = transfer.position.offset.unwrap_or(whole.start);
        let end = if op == Op::Discard { whole.end } else { whole.end.min(start + SLICE_BYTES) };
        transfer.slices_in_flight += 1;
        transfer.position = self.queues[grant.class as usize].advance(transfer.position, end - start);
        self.head = transfer.position.offset;
        self.unfinished = (end < whole.end).then_some(id);
        self.unfinished.into_iter().for_each(|id| self.enqueue(id));
        if op == Op::Sync {
            (self.next_sync, self.is_syncing) = (None, true);
        }
        let slice =
            Slice { op, range: start..end, whole, transfer: id, grant, issued_at: now, is_sequential };
        self.window.issue(slice.transferred_bytes());
        slice
    }
}

impl Slice {
    pub fn class(&self) -> Class {
        self.grant.class
    }

    pub fn transferred_bytes(&self) -> u64 {
        if self.op == Op::Discard { 0 } else { self.range.end - self.range.start }
    }
}
