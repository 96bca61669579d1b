//! Calls other nodes, and remembers for all jobs which of them are slow or unreachable.
//!
//! One link can fail while both of its ends stay up, and a 4+1 stripe that has lost a piece needs all four of the
//! others. So a connection goes through a third node where the direct path is dead. Connections are opened on demand,
//! and dropped once they have long been idle.

use std::cell::RefCell;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use weir_host::{Host, Instant, Task};
use weir_wire::rpc::{Call, Link, LinkError, Relays, Role};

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

struct Peer {
    link: Rc<Link>,
    was_asked_for: bool,
    unreachable_until: Instant,
    avoided_until: Instant,
}

pub struct Peers {
    host: Host,
    known: Rc<RefCell<FxHashMap<String, Peer>>>,
    relays: Rc<RefCell<Vec<String>>>,
    _sweeper: Task,
}

impl Peers {
    pub fn new(host: &Host) -> Self {
        let known = Rc::new(RefCell::new(FxHashMap::<String, Peer>::default()));
        let (clock, swept) = (host.clone(), known.clone());
        let sweeper = host.spawn_scoped(async move {
            loop {
                clock.sleep(SWEEP_PERIOD).await;
                // A job that still holds a link keeps it open until it ends.
                swept.borrow_mut().retain(|_, peer| mem::take(&mut peer.was_asked_for));
            }
        });
        Self { host: host.clone(), known, relays: Rc::default(), _sweeper: sweeper }
    }

    /// Sets the nodes that may relay a connection. A node does not know the others, so it uses those that the
    /// controller named with the latest job.
    pub fn use_relays(&self, addresses: &[String]) {
        addresses.clone_into(&mut self.relays.borrow_mut());
    }

    pub async fn call<C: Call>(
        &self,
        address: &str,
        call: &C,
        payload: Bytes,
        limit: Duration,
    ) -> Result<(C::Reply, Bytes), PeerError> {
        let (link, unreachable_until) =
            self.with(address, |peer| (peer.link.clone(), peer.unreachable_until));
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
        self.with(address, |peer| match outcome {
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
    pub fn is_avoided(&self, address: &str) -> bool {
        self.known.borrow().get(address).is_some_and(|peer| self.host.now() < peer.avoided_until)
    }

    fn with<T>(&self, address: &str, use_peer: impl FnOnce(&mut Peer) -> T) -> T {
        let mut known = self.known.borrow_mut();
        let peer = known.entry(address.into()).or_insert_with(|| {
            let addresses = self.relays.clone();
            let relays = Relays::new(Role::Node, move || addresses.borrow().clone());
            Peer {
                link: Rc::new(Link::new(&self.host, address).with_relays(relays)),
                was_asked_for: true,
                unreachable_until: Instant::default(),
                avoided_until: Instant::default(),
            }
        });
        peer.was_asked_for = true;
        use_peer(peer)
    }
}
