//! One node as this gateway sees it: what the controller says of it, the links to it, and whether to read from it
//! or append to it. The gateway's own judgement is its [`verdict`].

mod absence;
mod draining;
mod invalidations;
mod lag;
mod outputs;
mod probing;
pub(super) mod punctuality;
pub(super) mod verdict;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use absence::Absence;
use bytes::Bytes;
use draining::Draining;
use invalidations::DeadRange;
pub use invalidations::{HeatListener, Listening};
use lag::LagAccounts;
use probing::Probes;
pub use verdict::Verdict;
use weir_core::{Distance, Incarnation, Labels, NodeId, PieceId, StoreId, slot};
use weir_format::protection::Protected;
use weir_host::{Host, Instant, Signal};
use weir_rpc::{Addressee, Call, Link, Pending, Relays};
use weir_wire::control::NodeView;
use weir_wire::node::log_end::Awaited;
use weir_wire::node::{Append, JournalRoom};
use weir_wire::types::NodeState;

use super::yardstick::Yardstick;

/// A journal that was above its high watermark is taken to stay so for this long, unless a later append says otherwise.
const ABOVE_WATERMARK_FOR: Duration = Duration::from_millis(200);
/// A lagging node's window is full while it owes this gateway answers for this many slots.
const LAGGING_WINDOW_SLOTS: u32 = 256;
/// A node that has come up has been probed again by then.
const REACHED_WITHIN: Duration = Duration::from_secs(10);

/// A connection delivers in order, so there are three to each node. Small requests never queue behind megabytes, nor any
/// client's behind a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Urgent,
    /// This is for large calls, and for volumes that have much in flight.
    Bulk,
    /// This is for flushes and merges. A node of version 10 allows too few connections for it.
    Background,
}

impl Lane {
    /// A call, or all of a volume's calls together, may move this much and still be urgent.
    pub const MAX_URGENT_SLOTS: u32 = 64;

    pub fn for_slots(slots: u32) -> Self {
        if slots <= Self::MAX_URGENT_SLOTS { Self::Urgent } else { Self::Bulk }
    }
}

struct Links {
    urgent: Link,
    bulk: Link,
    background: Link,
}

/// One node of the cell, as one thread of this gateway sees it.
pub struct Node {
    pub id: NodeId,
    host: Host,
    store: Cell<Option<StoreId>>,
    view: RefCell<Option<NodeView>>,
    distance: Cell<Distance>,
    links: RefCell<Links>,
    probes: Probes,
    /// There is one for each lane.
    draining: [Draining; 3],
    absence: Absence,
    lag: LagAccounts,
    awaited: RefCell<Awaited>,
    is_dismissed: Cell<bool>,
    /// The incarnation in which the controller last listed it as up. The signal is raised when that changes.
    last_up_as: Cell<Option<Incarnation>>,
    restarted: Signal,
    /// Since when the controller has listed it as up in that incarnation, without a break.
    up_since: Cell<Instant>,
    appended_at: Cell<Instant>,
    above_watermark_until: Cell<Instant>,
    holds_up_outputs_until: Cell<Instant>,
    unanswered_slots: Cell<u32>,
    yardstick: Rc<Yardstick>,
    dead_ranges: RefCell<Vec<DeadRange>>,
}

/// An append in flight, which counts against its node's window until it is dropped.
pub struct Appending {
    pub node: Rc<Node>,
    pub answer: Pending<Append>,
    count: u32,
}

impl Drop for Appending {
    fn drop(&mut self) {
        // The repeat of an abandoned append would queue behind it.
        self.answer.withdraw();
        self.node.unanswered_slots.update(|unanswered| unanswered - self.count);
    }
}

impl Links {
    fn new(link: impl Fn() -> Link) -> Self {
        Self { urgent: link(), bulk: link(), background: link().running_behind() }
    }
}

impl Node {
    pub(super) fn new(host: &Host, id: NodeId, yardstick: Rc<Yardstick>) -> Self {
        Self {
            id,
            host: host.clone(),
            store: Cell::new(None),
            view: RefCell::new(None),
            distance: Cell::new(Distance::Far),
            links: RefCell::new(Links::new(|| Link::new(host, ""))),
            probes: Probes::default(),
            draining: Default::default(),
            appended_at: Cell::default(),
            holds_up_outputs_until: Cell::default(),
            above_watermark_until: Cell::default(),
            unanswered_slots: Cell::new(0),
            absence: Absence::default(),
            lag: LagAccounts::default(),
            awaited: RefCell::default(),
            is_dismissed: Cell::new(false),
            last_up_as: Cell::new(None),
            restarted: Signal::default(),
            up_since: Cell::default(),
            yardstick,
            dead_ranges: RefCell::default(),
        }
    }

    pub(super) fn update(&self, store: StoreId, view: NodeView, here: &Labels, relays: &Relays) {
        // A store that has been rolled back may give an identifier to another node.
        let is_same_store = self.store.replace(Some(store)) == Some(store);
        if !is_same_store || !self.viewed(|old| (&old.name, &old.address) == (&view.name, &view.address)) {
            let link = || Link::new(&self.host, &view.address).meant_for(Addressee::node(store, &view.name));
            self.links.replace(Links::new(|| link().with_relays(relays.clone())));
        }
        self.distance.set(here.distance_to(&view.labels));
        if !self.viewed(|old| old.state == NodeState::Up && old.incarnation == view.incarnation) {
            self.up_since.set(self.host.now());
        }
        if view.state == NodeState::Up
            && self.last_up_as.replace(Some(view.incarnation)) != Some(view.incarnation)
        {
            self.forget_lags();
            self.restarted.raise();
        }
        if self.is_up() && view.state != NodeState::Up {
            self.yardstick.detours.forgive();
        }
        self.view.replace(Some(view));
    }

    pub(super) fn close_idle_links(&self) {
        let Links { urgent, bulk, background } = &*self.links.borrow();
        [urgent, bulk, background].into_iter().for_each(Link::close_if_idle);
    }

    /// Ends the node's probes, which would otherwise keep this object alive for as long as the node is down.
    pub(super) fn dismiss(&self) {
        self.is_dismissed.set(true);
    }

    fn viewed(&self, holds: impl FnOnce(&NodeView) -> bool) -> bool {
        self.view.borrow().as_ref().is_some_and(holds)
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    pub fn name(&self) -> String {
        self.view.borrow().as_ref().map_or_else(|| format!("node {}", self.id), |view| view.name.clone())
    }

    pub fn address(&self) -> Option<String> {
        self.view.borrow().as_ref().map(|view| view.address.clone())
    }

    /// Returns how many spindles it has, or none if it is not up.
    pub(super) fn spindles(&self) -> u64 {
        let spindles = self.view.borrow().as_ref().and_then(|view| view.spindles.get().copied());
        spindles.filter(|_| self.is_up()).map_or(0, u64::from)
    }

    pub fn is_up(&self) -> bool {
        self.viewed(|view| view.state == NodeState::Up)
    }

    pub fn has_been_up_for(&self, period: Duration) -> bool {
        self.is_up() && self.host.now() - self.up_since.get() >= period
    }

    /// Notes that a takeover is waiting for a copy here, and returns for how long that has gone on. A volume that keeps
    /// changing owners may be with other gateways for as long as the `limit` of that wait.
    pub fn note_awaited(&self, piece: PieceId, limit: Duration) -> Duration {
        self.awaited.borrow_mut().note(self.host.now(), piece, limit)
    }

    pub fn is_lost(&self) -> bool {
        self.viewed(|view| view.state == NodeState::Lost)
    }

    /// Returns the advice to add to a warning about the node's absence. There is `None` until the node has been
    /// declared lost.
    pub fn forget_hint(&self) -> String {
        match self.is_lost() {
            true => format!(
                ". If {0} will never return, `weir node forget {0}` gives up what it may hold",
                self.name()
            ),
            false => String::new(),
        }
    }

    pub(super) fn is_relayed(&self) -> bool {
        self.links.borrow().urgent.is_relayed()
    }

    /// Whether nothing has come over the newest connection, which its probes keep making.
    pub(super) fn is_unreached(&self) -> bool {
        let has_just_come_up = self.is_up() && !self.has_been_up_for(REACHED_WITHIN);
        self.is_unresponsive() && self.links.borrow().urgent.heard_at().is_none() && !has_just_come_up
    }

    pub fn is_forgotten(&self) -> bool {
        self.viewed(|view| view.forgotten)
    }

    /// Whether an operator has said that a log is not to wait for this copy.
    pub fn is_excused(&self, piece: PieceId) -> bool {
        self.viewed(|view| view.excused_below.get().is_some_and(|&below| piece < below))
    }

    pub fn takes_appends_as(&self, incarnation: Incarnation) -> bool {
        self.viewed(|view| {
            view.state == NodeState::Up && !view.is_cordoned && view.incarnation == incarnation
        })
    }

    pub fn note_appended(&self, room: JournalRoom, now: Instant) {
        self.appended_at.set(now);
        self.above_watermark_until.set(if room == JournalRoom::Crowded {
            now + ABOVE_WATERMARK_FOR
        } else {
            now
        });
    }

    fn has_crowded_journal(&self) -> bool {
        self.host.recently() < self.above_watermark_until.get()
    }

    /// Whether more appends would only lengthen the node's queue, until it refused some and they were all sent
    /// again. The same goes for the queue of a link, which the windows of a few volumes together would overflow.
    pub fn is_window_full(&self) -> bool {
        let Links { urgent, bulk, .. } = &*self.links.borrow();
        (self.unanswered_slots.get() >= LAGGING_WINDOW_SLOTS && self.is_behind_with_appends())
            || urgent.is_backed_up()
            || bulk.is_backed_up()
    }

    pub fn append(self: &Rc<Self>, lane: Lane, call: &Append, slots: Protected) -> Appending {
        let count = slot::count(&slots);
        self.unanswered_slots.update(|unanswered| unanswered + count);
        self.yardstick.detours.note_useful(count);
        Appending { node: self.clone(), answer: self.send_slots(lane, call, slots), count }
    }

    /// Returns when anything last came from the node.
    pub(super) fn heard_at(&self) -> Instant {
        let Links { urgent, bulk, background } = &*self.links.borrow();
        urgent.heard_at().max(bulk.heard_at()).max(background.heard_at()).unwrap_or_default()
    }

    /// Notes that other nodes are asked for so many slots in place of this one. That is a [detour](super::detours) unless it is
    /// known to be needed.
    pub fn note_read_elsewhere(&self, slots: u32) {
        if self.is_up() && !self.is_late_with_reads() && !self.is_in_maintenance() && !self.lacks_flash() {
            self.yardstick.detours.note_detour(slots);
        }
    }

    pub fn is_in_unsteady_cell(&self) -> bool {
        self.yardstick.detours.is_unsteady()
    }

    pub fn distance(&self) -> Distance {
        self.distance.get()
    }

    /// Readers prefer the node with the lowest rank.
    pub fn rank(&self) -> (bool, bool, Distance) {
        (self.is_ejected(), self.is_late_with_reads(), self.distance())
    }

    /// The same, but all nodes are equally near unless the reader `prefers_nearest`. The first of several copies is then read.
    pub fn rank_if(&self, prefers_nearest: bool) -> impl Ord + use<> {
        let (is_ejected, is_late, distance) = self.rank();
        (is_ejected, is_late, prefers_nearest.then_some(distance))
    }

    pub fn call<C: Call>(&self, call: &C) -> Pending<C> {
        self.call_in(Lane::Urgent, call)
    }

    pub fn call_in<C: Call>(&self, lane: Lane, call: &C) -> Pending<C> {
        self.call_with(lane, call, Bytes::new())
    }

    /// No other call to a node has a payload.
    pub fn send_slots<C: Call>(&self, lane: Lane, call: &C, slots: Protected) -> Pending<C> {
        self.call_with(lane, call, slots.into())
    }

    fn call_with<C: Call>(&self, lane: Lane, call: &C, payload: Bytes) -> Pending<C> {
        let links = self.links.borrow();
        let link = match lane {
            Lane::Urgent => &links.urgent,
            Lane::Bulk => &links.bulk,
            Lane::Background => &links.background,
        };
        link.call_with(call, payload)
    }
}
