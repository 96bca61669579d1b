//! One term of office: the state machine, and the only door to it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::mem::take;
use std::rc::Rc;

use futures::TryFutureExt;
use rand::seq::IteratorRandom;
use weir_core::NodeId;
use weir_host::{Host, Signal};
use weir_metastore::{Leadership, WritePosition};
use weir_wire::control::{Answer, NotActive};
use weir_wire::rpc::{Link, Relays, Role};

use super::chores;
use super::reach::Callers;
use crate::Config;
use crate::cell::{Cell, OWN_PAUSE, TICK, TermStart};
use crate::estate::Estate;
use crate::records::{self, Key};

const RELAYS_TRIED: usize = 3;

pub struct Office {
    pub host: Host,
    pub leadership: Leadership,
    cell: RefCell<Cell>,
    /// Raised when a call that is being held should look again.
    pub stirred: Signal,
    links: RefCell<BTreeMap<NodeId, Link>>,
    /// For each node, the last write that one of its heartbeats caused.
    heartbeat_writes: RefCell<BTreeMap<String, WritePosition>>,
    after_last_pause: std::cell::Cell<WritePosition>,
}

impl Office {
    pub fn take(host: &Host, config: Config, estate: Estate, leadership: Leadership) -> Rc<Self> {
        let witness = leadership.clone();
        let history = Box::new(move |seen| witness.follows(seen));
        let term_nonce = TermStart {
            term: leadership.term(),
            metadata_version: leadership.metadata_version(),
            history,
            leaderless_interval: leadership.leaderless_interval(),
        };
        let cell = RefCell::new(Cell::new(config, estate, term_nonce, host.now(), host.rng()));
        Rc::new(Self {
            host: host.clone(),
            leadership,
            cell,
            stirred: Signal::default(),
            links: RefCell::default(),
            heartbeat_writes: RefCell::default(),
            after_last_pause: Default::default(),
        })
    }

    /// Keeps time until the term ends, and keeps the record of how many nodes are among the `callers`.
    pub async fn hold(self: Rc<Self>, callers: Rc<RefCell<Callers>>) {
        let office = self.clone();
        let _clock = self.host.spawn_scoped(async move {
            let mut recorded = None;
            loop {
                let reach = callers.borrow_mut().reach(office.host.now());
                if recorded.replace(reach) != Some(reach) {
                    office.decide(|cell| cell.changes.push(records::put(Key::Reach, &(cell.term, reach))));
                }
                if office.host.buggify() {
                    office.decide(Cell::hurry_encoding);
                }
                office.decide(Cell::tick);
                // Also clears out the waiters that have since timed out.
                office.stirred.raise();
                office.host.sleep(TICK).await;
            }
        });
        self.leadership.deposed().await;
        // That fails the chores under way, and tells the nodes to end their jobs.
        self.links.take();
    }

    /// Runs one step of the state machine, queues its changes and starts its chores. The caller must not reveal
    /// the result before it is [`durable`](Self::durable).
    pub fn decide<T>(self: &Rc<Self>, step: impl FnOnce(&mut Cell) -> T) -> T {
        let mut cell = self.cell.borrow_mut();
        if self.host.now() - cell.now > OWN_PAUSE {
            // A successor may have taken over meanwhile, and nodes that were still answered here would not look for it.
            self.after_last_pause.set(self.leadership.next_round());
        }
        cell.advance(self.host.now(), self.leadership.metadata_version());
        if self.leadership.take_absence() {
            cell.begin_probation_again();
        }
        let result = step(&mut cell);
        for (key, value) in cell.take_changes() {
            self.leadership.write(key.as_bytes(), value.as_deref());
        }
        for (node, chore) in take(&mut cell.chores) {
            self.host.spawn(chores::run(self.clone(), node, chore));
        }
        if take(&mut cell.stirred) {
            self.stirred.raise();
        }
        result
    }

    pub fn look<T>(&self, look: impl FnOnce(&Cell) -> T) -> T {
        look(&self.cell.borrow())
    }

    /// Yields `reply` once all changes so far are durable.
    pub fn durable<T>(&self, reply: T) -> impl Future<Output = Answer<T>> + use<T> {
        self.leadership.durable().map_ok(|()| reply).map_err(|_| NotActive)
    }

    /// Yields `reply` once all that the node's heartbeats have changed is durable. The latest `has_changed` something.
    pub fn durable_for_node<T>(
        &self,
        node: &str,
        has_changed: bool,
        reply: T,
    ) -> impl Future<Output = Answer<T>> + use<T> {
        let mut writes = self.heartbeat_writes.borrow_mut();
        if has_changed {
            writes.insert(node.into(), self.leadership.last_write());
        }
        let mark = writes.get(node).copied().unwrap_or_default().max(self.after_last_pause.get());
        self.leadership.durable_up_to(mark).map_ok(|()| reply).map_err(|_| NotActive)
    }

    /// Also proves that no later term had begun when this was called. For replies that a later term could
    /// have made false.
    pub fn confirmed<T>(&self, reply: T) -> impl Future<Output = Answer<T>> + use<T> {
        self.leadership.confirm().map_ok(|()| reply).map_err(|_| NotActive)
    }

    /// Waits until nodes would expose a rollback of what is durable now. That holds only if the term is then
    /// [`confirmed`](Self::confirmed): otherwise they may have vouched for its successor first.
    pub async fn witnessed(self: &Rc<Self>) {
        let revision = self.decide(Cell::call_witnesses);
        self.stirred.until(|| self.look(|cell| cell.is_witnessed(revision))).await;
    }

    pub fn with_link<T>(self: &Rc<Self>, node: NodeId, call: impl FnOnce(&Link) -> T) -> T {
        let cell = self.cell.borrow();
        let address = &cell.nodes[node].record.profile.address;
        let mut links = self.links.borrow_mut();
        let new_link = || Link::new(&self.host, address).with_relays(self.relays());
        let link = links.entry(node).or_insert_with(new_link);
        if link.address() != address {
            *link = new_link();
        }
        call(link)
    }

    /// A node whose link to this controller is dead is called through nodes whose links are not.
    fn relays(self: &Rc<Self>) -> Relays {
        let office = Rc::downgrade(self);
        Relays::new(Role::Node, move || {
            let Some(office) = office.upgrade() else { return Vec::new() };
            let cell = office.cell.borrow();
            let direct =
                cell.nodes.iter().filter(|(_, node)| node.answers(cell.now) && node.relayed_since.is_none());
            let addresses = direct.map(|(_, node)| node.record.profile.address.clone());
            addresses.choose_multiple(&mut office.host.rng(), RELAYS_TRIED)
        })
    }
}
