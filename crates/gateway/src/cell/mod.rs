//! The client of one cell: this gateway's lease, each node's health, and what it has heard of the cell's space.
//!
//! It is at the bottom of the gateway, and knows nothing of volumes.

mod hedge_budget;
mod latency;
mod node;
mod nodes;
mod reference_probe;
mod rtt;

use std::cell::{Cell, RefCell};
use std::time::Duration;

pub use latency::LatencyRecorder;
pub use node::{Appending, HeatListener, Listening, Node};
pub use nodes::Nodes;
use weir_core::{Labels, Policy, SessionId, Stamp};
use weir_host::{Host, Instant, Signal, Task};
use weir_wire::Controllers;
use weir_wire::control::{Intake, LeaseTerms, Settings, Space};
use weir_wire::status::Counters;

pub struct CellClient {
    pub latency: LatencyRecorder,
    pub controllers: Controllers,
    pub nodes: Nodes,
    /// These count the requests to the volumes of this cell.
    pub counters: RefCell<Counters>,
    pub membership: Membership,
    lease: Cell<Option<Lease>>,
    /// Raised when the lease is renewed, and when a volume that depends on it closes.
    pub lease_changed: Signal,
    seen: Cell<Option<Stamp>>,
    settings: Cell<Settings>,
    space: Cell<Space>,
}

/// Whether this gateway keeps a session in the cell, and who needs it to.
#[derive(Default)]
pub struct Membership {
    pub is_joined: Cell<bool>,
    pub duties: RefCell<Option<Task>>,
    pub guards: Cell<usize>,
    pub last_guard_dropped: Cell<Instant>,
}

#[derive(Clone, Copy)]
struct Lease {
    session: SessionId,
    /// The first is for volumes with 2 copies, and the second for those with 3.
    until: [Instant; 2],
}

impl CellClient {
    pub fn new(host: &Host, controllers: &[String], here: Labels) -> Self {
        // No volume is claimed before the first renewal replaces these.
        let settings =
            Settings { encode_after: Duration::MAX, heat_half_life: Duration::MAX, max_extent_slots: 0 };
        let space = Space {
            intake: [Intake::Paused; 2],
            garbage_allowance: 1.0,
            small_extent_slots: 0,
            pressed: false,
        };
        Self {
            latency: LatencyRecorder::new(host),
            controllers: Controllers::new(host, controllers),
            nodes: Nodes::new(host, here),
            counters: RefCell::default(),
            membership: Membership::default(),
            lease: Cell::new(None),
            lease_changed: Signal::default(),
            seen: Cell::new(None),
            settings: settings.into(),
            space: space.into(),
        }
    }

    /// Returns the session whose lease holds at this instant, at least for some volumes.
    pub fn leased_session(&self) -> Option<SessionId> {
        let now = self.latency.read_clock();
        self.lease
            .get()
            .filter(|lease| lease.until.iter().any(|&until| now < until))
            .map(|lease| lease.session)
    }

    pub fn may_serve(&self, session: SessionId, policy: Policy) -> bool {
        let holds = |lease: Lease| self.latency.read_clock() < lease.until[policy.rank()];
        self.lease.get().is_some_and(|lease| lease.session == session && holds(lease))
    }

    /// Returns the session that has not ended as far as we know, though its lease may have run out.
    pub fn session(&self) -> Option<SessionId> {
        self.lease.get().map(|lease| lease.session)
    }

    /// Takes the answer to a renewal that was `sent_at` that time.
    pub fn extend_lease(&self, session: SessionId, sent_at: Instant, terms: LeaseTerms) {
        let held = self.lease.get().filter(|held| held.session == session);
        let (now, mut until) = (self.latency.read_clock(), held.map_or([sent_at; 2], |held| held.until));
        for (until, revives) in until.iter_mut().zip(terms.revives) {
            if revives || now < *until {
                *until = (sent_at + terms.lasts).max(*until);
            }
        }
        self.lease.set(Some(Lease { session, until }));
        self.lease_changed.raise();
    }

    pub fn end_lease(&self) {
        self.lease.set(None);
    }

    pub fn is_joined(&self) -> bool {
        self.membership.is_joined.get()
    }

    /// Stops renewing the lease, because the gateway is stopping.
    pub fn stop_duties(&self) {
        self.membership.duties.take();
    }

    pub fn seen(&self) -> Option<Stamp> {
        self.seen.get()
    }

    /// Takes the stamp of an answer. One that an earlier answer brought is kept if it is newer, or if it came
    /// after the question was asked and so has not been put to this reign.
    pub fn see(&self, stamp: Stamp, asked_with: Option<Stamp>) {
        let is_superseded =
            |seen: Stamp| stamp.follows(seen) && (stamp.reign == seen.reign || Some(seen) == asked_with);
        if self.seen().is_none_or(is_superseded) {
            self.seen.set(Some(stamp));
        }
    }

    pub fn settings(&self) -> Settings {
        self.settings.get()
    }

    pub fn set_settings(&self, settings: Settings) {
        self.settings.set(settings);
    }

    pub fn space(&self) -> Space {
        self.space.get()
    }

    pub fn hear_of(&self, space: Space) {
        self.space.set(space);
    }
}
