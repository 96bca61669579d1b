//! Limits how much clients may have in flight. Beyond the limit their connections are not read, and TCP holds them
//! back.
//!
//! A request counts from before its data is read until its reply has left, so this bounds the memory that a client
//! can pin by sending half a write, or by never reading.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use weir_core::CellId;
use weir_format::protection::Plain;
use weir_host::{SharedSignal, Signal};
use weir_wire::forward::Operation;

/// This is 4,096 small requests. A busy volume's reads do not get stuck in its socket behind a few late writes or misses.
const MAX_BYTES_PER_CONNECTION: u64 = 64 << 20;
/// Requests that wait for their volume's cap must not fill the room that other volumes need.
const MAX_BYTES_PER_CAPPED_CONNECTION: u64 = 2 << 20;
/// This keeps one principal from filling the gateway.
const MAX_BYTES_PER_PRINCIPAL: u64 = 128 << 20;
const MAX_BYTES: u64 = 256 << 20;
/// Several principals must not shut out another either. So a principal with less than this in a cell may go on there,
/// with [a part of what is left](has_room_for_light_user) below a second limit.
const LIGHT_USER_BYTES: u64 = 4 << 20;
const MAX_BYTES_WITH_LIGHT_USERS: u64 = 768 << 20;
/// Requests for a cell that is down keep their room, so that limit does not hold for a cell with less than this.
pub const ASSURED_BYTES_PER_CELL: u64 = 32 << 20;
/// Writes that wait for room in the cell can fill those limits for seconds. So reads have this much beside them, for one
/// principal and in all.
const SPARE_BYTES_FOR_READS: [u64; 2] = [16 << 20, 64 << 20];
/// A connection may always have this much, so that busy ones cannot shut out a quiet one.
const ASSURED_BYTES: u64 = 64 << 10;
/// However little a request moves, it has a task, and whole slots for the blocks that it touches. This also bounds
/// the number of requests.
pub const LEAST_REQUEST_BYTES: u64 = 16 << 10;
/// While a peer has no more than this unread, a reply is as good as gone once it is queued.
pub const UNRESERVED_REPLY_BYTES: usize = 256 << 10;
/// A reply to block status has no more spans than this for each context. The client then asks for the rest.
pub const MAX_SPANS: usize = 4096;
/// One gateway never forwards this much for a volume, but several together can.
const MAX_FORWARDED_BYTES_PER_VOLUME: u64 = 256 << 20;
const MAX_FORWARDED_BYTES: u64 = 512 << 20;
const MAX_FORWARDED_BYTES_WITH_LIGHT_USERS: u64 = 768 << 20;
/// No more is read ahead of its room once this much is held, for one principal and in all.
const MAX_READ_AHEAD_BYTES_PER_PRINCIPAL: u64 = 32 << 20;
const MAX_READ_AHEAD_BYTES: u64 = 256 << 20;

/// Returns the room that a request for a range of `bytes` takes.
pub fn room_for(operation: Operation, bytes: u32) -> u64 {
    let held_bytes = match operation {
        Operation::Read | Operation::Write => bytes.into(),
        // It is written a part at a time.
        Operation::Zero => u64::from(bytes).min(Plain::MAX_ZEROS as u64),
        Operation::BlockStatus | Operation::Outline(_) => 8 * MAX_SPANS as u64,
        Operation::Trim | Operation::Open(_) => 0,
    };
    held_bytes.max(LEAST_REQUEST_BYTES)
}

/// Whether a light user that `holds` so much may take `bytes` more of what is `left`. Nobody knows which requests will keep their
/// room for long, as for a cap, a dead node or a slow client. So each user gets the less the less is left, and even hundreds that
/// wait leave some for the next.
fn has_room_for_light_user(holds: u64, bytes: u64, left: u64) -> bool {
    holds < left / 128 && bytes <= left / 8
}

/// What one connection has in flight.
#[derive(Default)]
pub struct Budget {
    bytes: Cell<u64>,
    bytes_set_aside: Cell<u64>,
    pub eased: Signal,
}

impl Budget {
    pub fn is_idle(&self) -> bool {
        self.bytes.get() == 0
    }

    /// Whether this connection's own share has room.
    pub fn admits(&self, bytes: u64, is_capped: impl FnOnce() -> bool) -> bool {
        let all = self.counted_bytes() + bytes;
        self.counted_bytes() < LEAST_REQUEST_BYTES
            || all <= MAX_BYTES_PER_CAPPED_CONNECTION
            || (all <= MAX_BYTES_PER_CONNECTION && !is_capped())
    }

    fn counted_bytes(&self) -> u64 {
        self.bytes.get() - self.bytes_set_aside.get()
    }

    /// Lets reads use the room of a write that is stuck. The caller takes no more writes until that is
    /// [counted again](Self::count_again), so the connection's share is at most doubled.
    pub fn set_aside(&self, bytes: u64) {
        self.bytes_set_aside.update(|all| all + bytes);
        self.eased.raise();
    }

    pub fn count_again(&self, bytes: u64) {
        self.bytes_set_aside.update(|all| all - bytes);
    }

    pub fn take(&self, bytes: u64) {
        self.bytes.set(self.bytes.get() + bytes);
    }

    pub fn give_back(&self, bytes: u64) {
        self.bytes.set(self.bytes.get() - bytes);
        self.eased.raise();
    }
}

/// What one principal has in flight, or the whole gateway, on all threads together.
#[derive(Default)]
pub struct SharedBudget {
    bytes: AtomicU64,
    /// What has been read from closed sockets, or to get at what lies behind it. It is counted apart, since those requests
    /// need room to be carried out.
    read_ahead_bytes: AtomicU64,
    /// What reads have of their [spare room](SpareRoom). It is counted apart, so that they cannot shut out writes.
    spare_bytes: AtomicU64,
    bytes_by_cell: Mutex<BTreeMap<CellId, Arc<AtomicU64>>>,
    pub eased: SharedSignal,
}

/// What a principal and the gateway have in flight for one cell.
#[derive(Clone)]
pub struct CellBudgets([Arc<AtomicU64>; 2]);

impl CellBudgets {
    pub fn new(principal: &SharedBudget, gateway: &SharedBudget, cell: CellId) -> Self {
        Self(
            [principal, gateway]
                .map(|budget| budget.bytes_by_cell.lock().unwrap().entry(cell).or_default().clone()),
        )
    }

    pub fn is_used_lightly(&self) -> bool {
        self.0[0].load(SeqCst) < LIGHT_USER_BYTES
    }

    pub fn take(&self, bytes: u64) {
        self.0.iter().for_each(|held| _ = held.fetch_add(bytes, SeqCst));
    }

    /// Call this before the room is given back to the other budgets, which wake those who wait.
    pub fn give_back(&self, bytes: u64) {
        self.0.iter().for_each(|held| _ = held.fetch_sub(bytes, SeqCst));
    }
}

impl SharedBudget {
    /// Whether the gateway has room for more from `connection`, which is `principal`'s.
    pub fn admits_from(
        &self,
        principal: &SharedBudget,
        cell: &CellBudgets,
        connection: &Budget,
        bytes: u64,
    ) -> bool {
        let left = || MAX_BYTES_WITH_LIGHT_USERS.saturating_sub(self.bytes.load(SeqCst));
        connection.counted_bytes() + bytes <= ASSURED_BYTES
            || !self.is_short_for(principal)
            || cell.is_used_lightly()
                && (has_room_for_light_user(cell.0[0].load(SeqCst), bytes, left())
                    || cell.0[1].load(SeqCst) < ASSURED_BYTES_PER_CELL)
    }

    /// Whether the gateway, or `principal`'s share of it, is full.
    pub fn is_short_for(&self, principal: &SharedBudget) -> bool {
        self.bytes.load(SeqCst) >= MAX_BYTES || principal.has_used_its_share()
    }

    /// Whether a principal must wait for its own requests, whatever the others do.
    pub fn has_used_its_share(&self) -> bool {
        self.bytes.load(SeqCst) >= MAX_BYTES_PER_PRINCIPAL
    }

    /// Whether an owner, for which this counts all that is forwarded to it, has room for more of one `volume`'s.
    pub fn admits_forwarded(&self, volume: &SharedBudget, bytes: u64) -> bool {
        let (all, own) = (self.bytes.load(SeqCst), volume.bytes.load(SeqCst));
        let left = MAX_FORWARDED_BYTES_WITH_LIGHT_USERS.saturating_sub(all);
        own + bytes <= ASSURED_BYTES
            || own < MAX_FORWARDED_BYTES_PER_VOLUME && all < MAX_FORWARDED_BYTES
            || has_room_for_light_user(own, bytes, left)
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.load(SeqCst) == 0
    }

    pub fn take(&self, bytes: u64) {
        self.bytes.fetch_add(bytes, SeqCst);
    }

    pub fn give_back(&self, bytes: u64) {
        self.bytes.fetch_sub(bytes, SeqCst);
        self.eased.raise();
    }
}

/// The room of a read that has found the principal's budget or the gateway's full. It is given back when this is dropped.
pub struct SpareRoom {
    budgets: [Arc<SharedBudget>; 2],
    bytes: u64,
}

impl SpareRoom {
    /// The principal's budget comes first, and then the gateway's.
    pub fn is_free(budgets: [&Arc<SharedBudget>; 2], bytes: u64) -> bool {
        budgets
            .iter()
            .zip(SPARE_BYTES_FOR_READS)
            .all(|(it, most)| it.spare_bytes.load(SeqCst) + bytes <= most)
    }

    pub fn take(budgets: [&Arc<SharedBudget>; 2], bytes: u64) -> Self {
        budgets.iter().for_each(|budget| _ = budget.spare_bytes.fetch_add(bytes, SeqCst));
        Self { budgets: budgets.map(Arc::clone), bytes }
    }
}

impl Drop for SpareRoom {
    fn drop(&mut self) {
        for budget in &self.budgets {
            budget.spare_bytes.fetch_sub(self.bytes, SeqCst);
            budget.eased.raise();
        }
    }
}

/// What lies in one connection's inbox beyond its usual buffer. Unlike a request's room, this goes with the connection to
/// another thread. It is given back when this is dropped.
pub struct InboxRoom {
    /// The principal's budget comes first, and then the gateway's.
    budgets: [Arc<SharedBudget>; 2],
    cell_budgets: CellBudgets,
    paused_write_bytes: AtomicU64,
    read_ahead_bytes: AtomicU64,
}

impl InboxRoom {
    pub fn new(principal: Arc<SharedBudget>, gateway: Arc<SharedBudget>, cell_budgets: CellBudgets) -> Self {
        Self {
            budgets: [principal, gateway],
            cell_budgets,
            paused_write_bytes: 0.into(),
            read_ahead_bytes: 0.into(),
        }
    }

    pub fn paused_write_bytes(&self) -> u64 {
        self.paused_write_bytes.load(SeqCst)
    }

    /// Keeps the room of a write of which a part has been read.
    pub fn keep_for_paused_write(&self, bytes: u64) {
        self.paused_write_bytes.fetch_add(bytes, SeqCst);
        self.cell_budgets.take(bytes);
        self.budgets.iter().for_each(|budget| budget.take(bytes));
    }

    pub fn give_back_for_paused_write(&self, bytes: u64) {
        self.paused_write_bytes.fetch_sub(bytes, SeqCst);
        self.cell_budgets.give_back(bytes);
        self.budgets.iter().for_each(|budget| budget.give_back(bytes));
    }

    pub fn may_read_ahead(&self) -> bool {
        let [principal, all] = self.budgets.each_ref().map(|budget| budget.read_ahead_bytes.load(SeqCst));
        principal < MAX_READ_AHEAD_BYTES_PER_PRINCIPAL && all < MAX_READ_AHEAD_BYTES
    }

    /// Sets the room that is kept for what is read from a closed socket.
    pub fn keep_for_read_ahead(&self, bytes: u64) {
        let before = self.read_ahead_bytes.swap(bytes, SeqCst);
        for budget in &self.budgets {
            budget.read_ahead_bytes.fetch_add(bytes, SeqCst);
            budget.read_ahead_bytes.fetch_sub(before, SeqCst);
        }
    }

    pub fn read_ahead_bytes(&self) -> u64 {
        self.read_ahead_bytes.load(SeqCst)
    }

    /// Counts the data of one request that has been read before it had room, unless too much has been read ahead.
    pub fn count_early_data(&self, bytes: u64) -> Option<EarlyData> {
        self.may_read_ahead().then(|| {
            self.budgets.iter().for_each(|budget| _ = budget.read_ahead_bytes.fetch_add(bytes, SeqCst));
            EarlyData { budgets: self.budgets.clone(), bytes }
        })
    }
}

/// One request's part of what has been read ahead. It is given back when this is dropped.
pub struct EarlyData {
    budgets: [Arc<SharedBudget>; 2],
    bytes: u64,
}

impl Drop for EarlyData {
    fn drop(&mut self) {
        self.budgets.iter().for_each(|budget| _ = budget.read_ahead_bytes.fetch_sub(self.bytes, SeqCst));
    }
}

impl Drop for InboxRoom {
    fn drop(&mut self) {
        self.give_back_for_paused_write(self.paused_write_bytes());
        self.keep_for_read_ahead(0);
    }
}
