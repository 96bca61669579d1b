//! Calls to other nodes, which go through a third node where the direct link is dead.
//!
//! One link can fail while both of its ends stay up, and a 4+1 stripe that has lost a piece needs all four of the
//! others. So before it sends data to a node that it has not heard from lately, a job finds a route: it pings the
//! node, and if no answer comes soon, it has the relays that the controller named ping it too. All jobs share what
//! is found. Connections are opened on demand, and dropped once they have long been idle.

use std::cell::RefCell;
use std::mem;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use rustc_hash::FxHashMap;
use weir_host::{Host, Instant, Task};
use weir_wire::node::{NodeError, PeerCall, Ping, Relay};
use weir_wire::rpc::{Link, LinkError};

/// A connection is dropped when a whole period has passed without a job asking for it.
const SWEEP_PERIOD: Duration = Duration::from_secs(60);
/// How long the direct link has to answer a ping before the relays are asked.
const DIRECT_HEAD_START: Duration = Duration::from_millis(250);
const SEARCH_LIMIT: Duration = Duration::from_millis(2500);
/// How long the outcome of a search is used. Every answer renews a direct route.
const ROUTE_LASTS: Duration = Duration::from_secs(5);
/// A node that was late or out of reach is read from only for want of a better one, for this long.
const AVOIDED_FOR: Duration = Duration::from_secs(30);

/// What a node answered, with the payload.
pub type Answer = (Result<(), NodeError>, Bytes);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerError {
    #[error("its node cannot be reached, directly or through another")]
    NoRoute,
    #[error("the connection to its node broke")]
    Broken,
    #[error("its node did not answer in time")]
    Late,
}

#[derive(Clone, PartialEq, Eq)]
enum Route {
    Direct,
    Through(String),
    None,
}

struct Peer {
    link: Rc<Link>,
    was_asked_for: bool,
    route: Route,
    route_expires: Instant,
    avoided_until: Instant,
}

pub struct Peers {
    host: Host,
    known: Rc<RefCell<FxHashMap<String, Peer>>>,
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
        Self { host: host.clone(), known, _sweeper: sweeper }
    }

    /// Makes a call by whichever route there is. The limit includes the search for one.
    pub async fn call(
        &self,
        address: &str,
        relays: &[String],
        call: &PeerCall,
        payload: Bytes,
        limit: Duration,
    ) -> Result<Answer, PeerError> {
        let routed = async {
            match self.route_to(address, relays).await {
                Route::Direct => {
                    let answer = self.call_directly(address, call, payload).await;
                    let answer = answer.map_err(|_| PeerError::Broken)?;
                    self.remember(address, Route::Direct);
                    Ok(answer)
                }
                Route::Through(relay) => self.call_through(&relay, address, call, payload).await,
                Route::None => Err(PeerError::NoRoute),
            }
        };
        let outcome = self.host.timeout(limit, routed).await.unwrap_or(Err(PeerError::Late));
        if matches!(outcome, Err(PeerError::Broken | PeerError::Late)) {
            self.suspect(address);
        }
        outcome
    }

    pub async fn call_directly(
        &self,
        address: &str,
        call: &PeerCall,
        payload: Bytes,
    ) -> Result<Answer, LinkError> {
        let link = self.link_to(address);
        match call {
            PeerCall::Ping => link.call(&Ping).await.map(|()| (Ok(()), Bytes::new())),
            PeerCall::Read(read) => link.call_with(read, payload).await,
            PeerCall::Put(put) => link.call_with(put, payload).await,
        }
    }

    pub fn link_to(&self, address: &str) -> Rc<Link> {
        self.with(address, |peer| peer.link.clone())
    }

    /// Notes that a call went unanswered. The next one looks for a route again.
    pub fn suspect(&self, address: &str) {
        let now = self.host.now();
        self.with(address, |peer| (peer.route_expires, peer.avoided_until) = (now, now + AVOIDED_FOR));
    }

    /// Whether a job should read from there only for want of a better source.
    pub fn is_avoided(&self, address: &str) -> bool {
        self.known.borrow().get(address).is_some_and(|peer| self.host.now() < peer.avoided_until)
    }

    async fn call_through(
        &self,
        relay: &str,
        address: &str,
        call: &PeerCall,
        payload: Bytes,
    ) -> Result<Answer, PeerError> {
        let (link, call) = (self.link_to(relay), Relay { to: address.into(), call: call.clone() });
        match link.call_with(&call, payload).await {
            Ok((Some(answer), payload)) => Ok((answer, payload)),
            Ok((None, _)) | Err(_) => Err(PeerError::Broken),
        }
    }

    async fn route_to(&self, address: &str, relays: &[String]) -> Route {
        let now = self.host.now();
        if let Some(route) = self.with(address, |peer| (now < peer.route_expires).then(|| peer.route.clone()))
        {
            return route;
        }
        let found = self.host.timeout(SEARCH_LIMIT, self.search(address, relays)).await;
        let route = found.ok().flatten().unwrap_or(Route::None);
        self.remember(address, route.clone());
        route
    }

    /// Returns the route over which a ping is answered first.
    async fn search(&self, address: &str, relays: &[String]) -> Option<Route> {
        let direct = async {
            self.call_directly(address, &PeerCall::Ping, Bytes::new()).await.ok().map(|_| Route::Direct)
        };
        let try_relay = async |relay: &String| {
            let answer = self.call_through(relay, address, &PeerCall::Ping, Bytes::new()).await;
            matches!(answer, Ok((Ok(()), _))).then(|| Route::Through(relay.clone()))
        };
        let relayed = async {
            self.host.sleep(DIRECT_HEAD_START).await;
            let tries: FuturesUnordered<_> =
                relays.iter().filter(|relay| *relay != address).map(try_relay).collect();
            tries.filter_map(future::ready).next().await
        };
        match select(pin!(direct), pin!(relayed)).await {
            Either::Left((Some(route), _)) | Either::Right((Some(route), _)) => Some(route),
            Either::Left((None, relayed)) => relayed.await,
            Either::Right((None, direct)) => direct.await,
        }
    }

    fn remember(&self, address: &str, route: Route) {
        let now = self.host.now();
        // The lack of a route is kept only long enough for the jobs that are queued here to be sent elsewhere.
        let lasts = if route == Route::None { ROUTE_LASTS / 5 } else { ROUTE_LASTS };
        self.with(address, |peer| {
            peer.avoided_until = if route == Route::Direct { now } else { now + AVOIDED_FOR };
            (peer.route, peer.route_expires) = (route, now + lasts);
        });
    }

    fn with<T>(&self, address: &str, use_peer: impl FnOnce(&mut Peer) -> T) -> T {
        let mut known = self.known.borrow_mut();
        let peer = known.entry(address.into()).or_insert_with(|| Peer {
            link: Rc::new(Link::new(&self.host, address)),
            was_asked_for: true,
            route: Route::None,
            route_expires: Instant::default(),
            avoided_until: Instant::default(),
        });
        peer.was_asked_for = true;
        use_peer(peer)
    }
}
