//! Calls other nodes, and remembers for all jobs which of them are slow or unreachable.
//!
//! One link can fail while both of its ends stay up, and a 4+1 stripe that has lost a piece needs all four of the
//! others. So a connection goes through a third node where the direct path is dead. Connections are opened on demand,
//! and dropped once they have long been idle.

use std::cell::{Cell, RefCell};
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use weir_core::StoreId;
use weir_host::{Host, Instant, Task};
use weir_rpc::{Addressee, Call, Link, LinkError, Relays, Role};
use weir_wire::node::{Source, Target};

use crate::window::Window;

/// The timeout of a call that no other could replace. It throws the whole job away, so it is far longer than the slowest disk takes.
/// A node fails a disk that hangs much sooner, and a frozen node breaks its link.
pub const LAST_TIMEOUT: Duration = Duration::from_secs(300);
/// A connection is dropped when a whole period has passed without a job asking for it.
const SWEEP_PERIOD: Duration = Duration::from_secs(60);
/// For this long, a node that gave no answer is read from only if there is no better source.
const AVOIDED_FOR: Duration = Duration::from_secs(30);
/// After no path to a node was found, calls fail at once for this long. The repairs that are queued here are then
/// sent elsewhere together, and do not each wait to find that out.
const UNREACHABLE_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerError {
    #[error("its node cannot be reached, directly or through another")]
    Unreachable,
    #[error("the connection to its node broke")]
    Broken,
    #[error("its node did not answer in time")]
    Late,
}

/// Where a node is, and which node is meant.
#[derive(Clone, Copy)]
pub struct Contact<'a> {
    address: &'a str,
    name: Option<&'a String>,
}

impl<'a> Contact<'a> {
    /// Returns the node of one of a source's pieces, if it is worth asking.
    pub fn of_piece(source: &'a Source, place: usize) -> Option<Self> {
        let name = source.nodes.get().and_then(|names| names.get(place));
        Some(Self { address: source.pieces[place].1.as_deref()?, name })
    }

    pub fn of_target(target: &'a Target) -> Self {
        Self { address: &target.address, name: target.node.get() }
    }
}

/// An address, and whom the link to it is meant for.
type PeerKey = (String, Option<Addressee>);

struct Peer {
    link: Rc<Link>,
    was_asked_for: bool,
    unreachable_until: Instant,
    avoided_until: Instant,
}

pub struct Peers {
    host: Host,
    known: Rc<RefCell<FxHashMap<PeerKey, Peer>>>,
    store: Cell<Option<StoreId>>,
    relays: Rc<RefCell<Vec<String>>>,
    pub window: Window,
    _sweeper: Task,
}

impl Peers {
    pub fn new(host: &Host) -> Self {
        let known = Rc::new(RefCell::new(FxHashMap::<PeerKey, Peer>::default()));
        let (clock, swept) = (host.clone(), known.clone());
        let sweeper = host.spawn_scoped(async move {
            loop {
                clock.sleep(SWEEP_PERIOD).await;
                // A job that still holds a link keeps it open until it ends.
                swept.borrow_mut().retain(|_, peer| mem::take(&mut peer.was_asked_for));
            }
        });
        Self {
            host: host.clone(),
            known,
            store: Cell::default(),
            relays: Rc::default(),
            window: Window::default(),
            _sweeper: sweeper,
        }
    }

    pub fn keep_to_cell_of(&self, store: StoreId) {
        self.store.set(Some(store));
    }

    /// Sets the nodes that may relay a connection. A node does not know the others, so it uses those that the
    /// controller named with the latest job.
    pub fn use_relays(&self, addresses: &[String]) {
        addresses.clone_into(&mut self.relays.borrow_mut());
    }

    pub async fn call<C: Call>(
        &self,
        node: Contact<'_>,
        call: &C,
        payload: Bytes,
        limit: Duration,
    ) -> Result<(C::Reply, Bytes), PeerError> {
        let (link, unreachable_until) = self.with(node, |peer| (peer.link.clone(), peer.unreachable_until));
        if self.host.now() < unreachable_until {
            return Err(PeerError::Unreachable);
        }
        let outcome = match self.host.timeout(limit, link.call_with(call, payload)).await {
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(LinkError::Broken(_) | LinkError::Congested)) => Err(PeerError::Broken),
            Ok(Err(_)) => Err(PeerError::Unreachable),
            Err(_) => Err(PeerError::Late),
        };
        let now = self.host.now();
        self.with(node, |peer| match outcome {
            // A relayed node is avoided too, because the data crosses the relay's network twice.
            Ok(_) if link.is_relayed() => peer.avoided_until = now + AVOIDED_FOR,
            Ok(_) => peer.avoided_until = now,
            Err(PeerError::Unreachable) => {
                (peer.unreachable_until, peer.avoided_until) = (now + UNREACHABLE_FOR, now + AVOIDED_FOR);
            }
            Err(_) => peer.avoided_until = now + AVOIDED_FOR,
        });
        outcome
    }

    /// Whether a job should read from this node only if there is no better source.
    pub fn is_avoided(&self, node: Contact<'_>) -> bool {
        self.known.borrow().get(&self.key_of(node)).is_some_and(|peer| self.host.now() < peer.avoided_until)
    }

    fn key_of(&self, node: Contact<'_>) -> PeerKey {
        (node.address.into(), self.store.get().map(|store| Addressee { store, node: node.name.cloned() }))
    }

    fn with<T>(&self, node: Contact<'_>, use_peer: impl FnOnce(&mut Peer) -> T) -> T {
        let mut known = self.known.borrow_mut();
        let peer = known.entry(self.key_of(node)).or_insert_with_key(|(address, addressee)| {
            let addresses = self.relays.clone();
            let relays = Relays::new(Role::Node, move || addresses.borrow().clone());
            let link = Link::new(&self.host, address).with_relays(relays);
            Peer {
                link: Rc::new(addressee.iter().cloned().fold(link, Link::meant_for)),
                was_asked_for: true,
                unreachable_until: Instant::default(),
                avoided_until: Instant::default(),
            }
        });
        peer.was_asked_for = true;
        use_peer(peer)
    }
}
