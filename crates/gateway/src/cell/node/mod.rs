//! One node as this gateway sees it: what the controller says of it, the links to it, and whether to read from it
//! or append to it. The gateway's own opinion comes from [`probing`].

mod probing;
mod silence;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_core::{Distance, Incarnation, Labels, NodeId, PieceId, slot};
use weir_host::{Host, Instant, Signal};
use weir_wire::control::NodeView;
use weir_wire::node::{Append, Cool, JournalRoom};
use weir_wire::rpc::{Call, Link, Pending, Relays};
use weir_wire::status::NodeState;

use super::Nodes;
use super::reference_probe::ReferenceProbe;
use super::rtt::RttEstimator;

/// Unless a later append says otherwise.
const CROWDED_FOR: Duration = Duration::from_millis(200);
/// A node that is behind is sent no more than a trickle while it owes this gateway answers for this many slots.
const SWAMPED_SLOTS: u32 = 256;
const MAX_COOLED_SLOTS: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Opinion {
    Trusted { since: Instant },
    Doubted,
    Shunned { since: Instant },
}

struct Links {
    urgent: Link,
    /// For cleaning, so that a client's request never queues behind its megabytes.
    bulk: Link,
}

pub struct Node {
    pub id: NodeId,
    host: Host,
    view: RefCell<Option<NodeView>>,
    distance: Cell<Distance>,
    links: RefCell<Links>,
    opinion: Cell<Opinion>,
    fails_reads: Cell<bool>,
    /// It was late with the last probe of its reads, and yet was heard from.
    is_slow: Cell<bool>,
    /// Somebody has found it late since this was last cleared.
    is_awaited: Cell<bool>,
    /// It was slow, and has fallen [silent](silence).
    is_mute: Cell<bool>,
    /// Since it last passed its probes.
    has_lost_contact: Cell<bool>,
    is_fall_told: Cell<bool>,
    is_dismissed: Cell<bool>,
    appended_at: Cell<Instant>,
    crowded_until: Cell<Instant>,
    unanswered_slots: Cell<u32>,
    /// Shared by the cell's nodes.
    fell: Rc<Signal>,
    timing: Rc<RttEstimator>,
    witnesses: Rc<ReferenceProbe>,
    cooled: RefCell<Vec<(PieceId, u32)>>,
}

/// Counts against its node until it is dropped.
pub struct Appending {
    pub node: Rc<Node>,
    pub answer: Pending<Append>,
    count: u32,
}

impl Drop for Appending {
    fn drop(&mut self) {
        self.node.unanswered_slots.update(|unanswered| unanswered - self.count);
    }
}

impl Links {
    fn new(link: impl Fn() -> Link) -> Self {
        Self { urgent: link(), bulk: link() }
    }
}

impl Node {
    pub(super) fn new(
        host: &Host,
        id: NodeId,
        timing: Rc<RttEstimator>,
        witnesses: Rc<ReferenceProbe>,
        fell: Rc<Signal>,
    ) -> Self {
        Self {
            id,
            host: host.clone(),
            view: RefCell::new(None),
            distance: Cell::new(Distance::Far),
            links: RefCell::new(Links::new(|| Link::new(host, ""))),
            opinion: Cell::new(Opinion::Trusted { since: Instant::default() }),
            fails_reads: Cell::new(false),
            is_slow: Cell::new(false),
            is_awaited: Cell::new(false),
            is_mute: Cell::new(false),
            appended_at: Cell::default(),
            crowded_until: Cell::default(),
            unanswered_slots: Cell::new(0),
            has_lost_contact: Cell::new(false),
            is_fall_told: Cell::new(false),
            is_dismissed: Cell::new(false),
            fell,
            timing,
            witnesses,
            cooled: RefCell::default(),
        }
    }

    pub(super) fn update(&self, view: NodeView, here: &Labels, relays: &Relays) {
        if self.links.borrow().urgent.address() != view.address {
            self.links
                .replace(Links::new(|| Link::new(&self.host, &view.address).with_relays(relays.clone())));
        }
        self.distance.set(here.distance_to(&view.labels));
        self.view.replace(Some(view));
    }

    pub(super) fn close_idle_links(&self) {
        let Links { urgent, bulk } = &*self.links.borrow();
        urgent.close_if_idle();
        bulk.close_if_idle();
    }

    /// Ends its probes, which would otherwise keep it for as long as it is down.
    pub(super) fn dismiss(&self) {
        self.is_dismissed.set(true);
    }

    fn viewed(&self, holds: impl FnOnce(&NodeView) -> bool) -> bool {
        self.view.borrow().as_ref().is_some_and(holds)
    }

    pub fn name(&self) -> String {
        self.view.borrow().as_ref().map_or_else(|| format!("node {}", self.id), |view| view.name.clone())
    }

    pub fn is_up(&self) -> bool {
        self.viewed(|view| view.state == NodeState::Up)
    }

    /// What to add to a complaint about its absence. Nothing, until it has been waited for in vain.
    pub fn last_resort(&self) -> String {
        match self.viewed(|view| view.state == NodeState::Lost) {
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

    pub fn is_forgotten(&self) -> bool {
        self.viewed(|view| view.forgotten)
    }

    pub fn takes_appends_as(&self, incarnation: Incarnation) -> bool {
        self.viewed(|view| {
            view.state == NodeState::Up && !view.stands_aside && view.incarnation == incarnation
        })
    }

    pub(super) fn is_trusted(&self) -> bool {
        matches!(self.opinion.get(), Opinion::Trusted { .. })
    }

    fn is_shunned(&self) -> bool {
        matches!(self.opinion.get(), Opinion::Shunned { .. })
    }

    pub fn note_appended(&self, room: JournalRoom, now: Instant) {
        self.appended_at.set(now);
        self.crowded_until.set(if room == JournalRoom::Crowded { now + CROWDED_FOR } else { now });
    }

    /// Whether its appends are late, or soon will be.
    pub fn is_lagging(&self, now: Instant) -> bool {
        self.is_shunned() || now < self.crowded_until.get()
    }

    /// More appends would only lengthen its queue, until it refused some and they were all sent again.
    pub fn is_window_full(&self, now: Instant) -> bool {
        self.unanswered_slots.get() >= SWAMPED_SLOTS && self.is_lagging(now)
    }

    /// Whether an append that has been waiting `since` then would do better elsewhere. If most nodes are behind,
    /// that takes more than a stalled disk.
    pub fn is_stalled(&self, since: Instant, nodes: &Nodes) -> bool {
        let has_stalled = || self.host.now() - since.max(self.appended_at.get()) > self.timing.stuck_after();
        self.is_unresponsive() || (has_stalled() && nodes.most_keep_up())
    }

    pub fn is_known_stalled(&self, nodes: &Nodes) -> bool {
        matches!(self.opinion.get(), Opinion::Shunned { since } if self.is_stalled(since, nodes))
    }

    pub fn append(self: &Rc<Self>, call: &Append, slots: Bytes) -> Appending {
        let count = slot::count(&slots);
        self.unanswered_slots.update(|unanswered| unanswered + count);
        Appending { node: self.clone(), answer: self.call(call, slots), count }
    }

    /// Whether reads should start elsewhere.
    pub fn is_ejected(&self) -> bool {
        self.is_unresponsive() || !(self.is_up() || self.is_excused())
    }

    fn is_unresponsive(&self) -> bool {
        self.fails_reads.get() || self.is_mute.get()
    }

    fn times_heard(&self) -> u64 {
        self.links.borrow().urgent.times_heard()
    }

    pub(super) fn is_slow(&self) -> bool {
        self.is_slow.get()
    }

    /// Its heartbeats may well be late too.
    fn is_excused(&self) -> bool {
        self.is_slow() && self.witnesses.many_are_slow()
    }

    pub(super) fn has_lost_contact(&self) -> bool {
        self.has_lost_contact.get()
    }

    pub(super) fn is_newly_out(&self) -> bool {
        self.is_fall_told.update(|is_told| is_told && self.is_ejected());
        self.is_ejected() && !self.is_fall_told.get()
    }

    pub(super) fn take_fall(&self) -> bool {
        self.is_newly_out() && !self.is_fall_told.replace(true)
    }

    pub fn distance(&self) -> Distance {
        self.distance.get()
    }

    /// Readers prefer the least.
    pub fn rank(&self) -> (bool, Distance) {
        (self.is_ejected(), self.distance())
    }

    pub fn call<C: Call>(&self, call: &C, payload: Bytes) -> Pending<C> {
        self.links.borrow().urgent.call_with(call, payload)
    }

    pub fn call_in_bulk<C: Call>(&self, call: &C, payload: Bytes) -> Pending<C> {
        self.links.borrow().bulk.call_with(call, payload)
    }

    /// Tells the node, soon, that a slot which may be on its flash is dead.
    pub fn cool(&self, piece: PieceId, at: u32) {
        self.cooled.borrow_mut().push((piece, at));
        if self.cooled.borrow().len() >= MAX_COOLED_SLOTS {
            self.send_cooled();
        }
    }

    pub(super) fn send_cooled(&self) {
        let slots = self.cooled.take();
        if !slots.is_empty() && !self.is_ejected() {
            drop(self.call(&Cool { slots }, Bytes::new()));
        }
    }
}
