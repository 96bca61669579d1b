//! Limits how much clients may have in flight. Beyond the limit their connections are not read, and TCP holds them
//! back.
//!
//! A request counts from before its data is read until its reply has left, so this bounds the memory that a client
//! can pin by sending half a write, or by never reading.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use weir_host::{SharedSignal, Signal};

const MAX_REQUESTS_PER_CONNECTION: u32 = 128;
const MAX_BYTES_PER_CONNECTION: u64 = 64 << 20;
/// Requests that wait for their volume's cap must not fill the room that other volumes need.
const MAX_BYTES_PER_CAPPED_CONNECTION: u64 = 2 << 20;
/// This keeps one principal from filling the gateway.
const MAX_BYTES_PER_PRINCIPAL: u64 = 128 << 20;
const MAX_BYTES: u64 = 256 << 20;
/// Several principals must not shut out another either. So a principal with less than this may go on, up to a second
/// limit.
const LIGHT_USER_BYTES: u64 = 4 << 20;
const MAX_BYTES_WITH_LIGHT_USERS: u64 = 512 << 20;
/// A connection may always have this much, so that busy ones cannot shut out a quiet one.
const ASSURED_BYTES: u64 = 64 << 10;

/// What one connection has in flight.
#[derive(Default)]
pub struct Budget {
    requests: Cell<u32>,
    bytes: Cell<u64>,
    pub eased: Signal,
}

impl Budget {
    pub fn is_idle(&self) -> bool {
        self.requests.get() == 0
    }

    /// Whether this connection's own share has room.
    pub fn admits(&self, bytes: u64, is_capped: bool) -> bool {
        let most_bytes = if is_capped { MAX_BYTES_PER_CAPPED_CONNECTION } else { MAX_BYTES_PER_CONNECTION };
        self.is_idle()
            || (self.requests.get() < MAX_REQUESTS_PER_CONNECTION && self.bytes.get() + bytes <= most_bytes)
    }

    pub fn take(&self, bytes: u64) {
        self.requests.set(self.requests.get() + 1);
        self.bytes.set(self.bytes.get() + bytes);
    }

    pub fn give_back(&self, bytes: u64) {
        self.requests.set(self.requests.get() - 1);
        self.bytes.set(self.bytes.get() - bytes);
        self.eased.raise();
    }
}

/// What one principal has in flight, or the whole gateway, on all threads together.
#[derive(Default)]
pub struct SharedBudget {
    bytes: AtomicU64,
    pub eased: SharedSignal,
}

impl SharedBudget {
    /// Whether the gateway has room for more from `connection`, which is `principal`'s.
    pub fn admits_from(&self, principal: &SharedBudget, connection: &Budget, bytes: u64) -> bool {
        connection.bytes.get() + bytes <= ASSURED_BYTES
            || !self.is_short_for(principal)
            || (principal.bytes.load(SeqCst) < LIGHT_USER_BYTES
                && self.bytes.load(SeqCst) < MAX_BYTES_WITH_LIGHT_USERS)
    }

    /// Whether the gateway, or `principal`'s share of it, is full.
    pub fn is_short_for(&self, principal: &SharedBudget) -> bool {
        self.bytes.load(SeqCst) >= MAX_BYTES || principal.bytes.load(SeqCst) >= MAX_BYTES_PER_PRINCIPAL
    }

    pub fn take(&self, bytes: u64) {
        self.bytes.fetch_add(bytes, SeqCst);
    }

    pub fn give_back(&self, bytes: u64) {
        self.bytes.fetch_sub(bytes, SeqCst);
        self.eased.raise();
    }
}
