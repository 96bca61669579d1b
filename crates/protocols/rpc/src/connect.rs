//! Makes a connection to a server: directly if possible, and otherwise through a [relay].

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use weir_host::net::Stream;
use weir_host::{Host, Instant};

use super::frame::{FrameError, Head, Kind, LARGE_PING};
use super::relay::{self, Destination};
use super::searches::Searches;
use super::{Addressee, LinkError, Role};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A server that is flooded with handshakes takes them in turn.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// Every gateway of a cluster may call at once. One that gave up would waste its place, and its calls have limits of their own.
const HANDSHAKE_WITH_CONTROLLER_TIMEOUT: Duration = Duration::from_secs(10);
/// A direct connection is tried alone for this long. After it has failed, the relays are given the same time.
const HEAD_START: Duration = Duration::from_millis(200);
/// All the relays that were drawn may be cut off too. By now the caller knows better which are not.
const SECOND_DRAW_AFTER: Duration = Duration::from_millis(300);
/// Callers try a server that is down again and again, and each attempt through a relay costs it a handshake.
const REFUSAL_BELIEVED_FOR: Duration = Duration::from_secs(2);
/// A sound server answers an attempt within milliseconds, so this lets a relay serve thousands of callers a second.
const ONWARD_ATTEMPTS_AT_ONCE: usize = 8;

/// The servers that a link may go through when its own path is dead.
#[derive(Clone)]
pub struct Relays {
    role: Role,
    addresses: Rc<dyn Fn() -> Vec<String>>,
}

impl Relays {
    /// `addresses` is asked each time that a way around is needed. All that it names are tried at once, so it should
    /// name only a few.
    pub fn new(role: Role, addresses: impl Fn() -> Vec<String> + 'static) -> Self {
        assert!(relay::may_relay(role), "no server takes a connection that a {role} has relayed");
        Self { role, addresses: Rc::new(addresses) }
    }
}

/// A connection that is ready for calls.
pub(super) struct Path {
    pub stream: Rc<dyn Stream>,
    /// The address of the relay that it goes through, if any.
    pub relay: Option<String>,
}

/// The server that a link calls, and the ways to it.
#[derive(Clone)]
pub(super) struct Connector {
    pub host: Host,
    pub address: Rc<str>,
    pub addressee: Rc<RefCell<Option<Addressee>>>,
    pub relays: Option<Relays>,
    pub runs_behind: bool,
    /// The relays could not reach the server either, so a refusal is believed until then.
    pub refusal_believed_until: Rc<Cell<Instant>>,
    /// Nothing has come back on the last connection, so the next carries no call before a pong.
    pub is_unanswered: Rc<Cell<bool>>,
    pub searches: Rc<Searches>,
}

impl Connector {
    /// If no path works, the error is that of the direct attempt.
    pub async fn connect(&self, server: Role) -> Result<Path, LinkError> {
        let direct = async {
            let path = self.path_over(directly(&self.host, &self.address, server).await?, None)?;
            self.vouched_for(path).await
        };
        if self.relays.is_none() {
            return direct.await;
        }
        let (mut direct, mut relayed) = (pin!(direct), pin!(self.through_any_relay(server, None)));
        let outcome = match self.host.timeout(HEAD_START, &mut direct).await {
            Ok(outcome) => outcome,
            Err(_) => match select(&mut direct, &mut relayed).await {
                Either::Left((outcome, _)) => outcome,
                Either::Right((Some(path), _)) => return Ok(path),
                Either::Right((None, direct)) => return direct.await,
            },
        };
        match outcome {
            // A firewall or a missing route refuses at once, just as a server that is not running does.
            Err(error @ LinkError::Unreachable(_))
                if self.host.now() >= self.refusal_believed_until.get() =>
            {
                let path = self.host.timeout(HEAD_START, relayed).await.ok().flatten();
                if path.is_none() {
                    self.refusal_believed_until.set(self.host.now() + REFUSAL_BELIEVED_FOR);
                }
                path.ok_or(error)
            }
            outcome => outcome,
        }
    }

    /// Finds a path other than the one through `silent_relay`, on which the server has just answered.
    pub async fn find_other_path(&self, server: Role, silent_relay: Option<&str>) -> Option<Path> {
        let relayed = pin!(self.through_any_relay(server, silent_relay));
        if silent_relay.is_none() {
            return relayed.await;
        }
        match select(pin!(self.find_direct_path(server)), relayed).await {
            Either::Left((Some(path), _)) | Either::Right((Some(path), _)) => Some(path),
            Either::Left((None, relayed)) => relayed.await,
            Either::Right((None, direct)) => direct.await,
        }
    }

    /// Finds a direct path on which the server has just answered.
    pub async fn find_direct_path(&self, server: Role) -> Option<Path> {
        let stream = directly(&self.host, &self.address, server).await.ok()?;
        self.wait_for_pong(&stream).await.ok()?;
        self.path_over(stream, None).ok()
    }

    /// Finds a path through this relay on which the server has just answered.
    pub async fn find_path_through(&self, relay: String, server: Role) -> Option<Path> {
        let path = self.through(relay, self.relays.as_ref()?.role, server).await.ok()?;
        self.wait_for_pong(&path.stream).await.ok().map(|()| path)
    }

    async fn vouched_for(&self, path: Path) -> Result<Path, LinkError> {
        if self.is_unanswered.get() {
            self.wait_for_pong(&path.stream).await?;
        }
        Ok(path)
    }

    async fn wait_for_pong(&self, stream: &Rc<dyn Stream>) -> Result<(), LinkError> {
        let addressee = self.addressee.borrow().clone();
        let pong = async {
            match &addressee {
                Some(addressee) => relay::ask(stream, Addressee::HEAD, addressee, LARGE_PING).await,
                None => relay::ask(stream, Head::bare(Kind::Ping), &(), LARGE_PING).await,
            }
        };
        self.host.timeout(CONNECT_TIMEOUT, pong).await.map_err(|_| LinkError::NoHandshake)?
    }

    /// Fails if the server's certificate is not that of the node that is meant. It is not enough that the server
    /// checks the addressee, since it may be dishonest.
    fn path_over(&self, stream: Rc<dyn Stream>, relay: Option<String>) -> Result<Path, LinkError> {
        let addressee = self.addressee.borrow();
        if let (Some(peer), Some(Addressee { node: Some(name), .. })) = (stream.peer(), &*addressee)
            && peer.name() != name
        {
            return Err(unreachable(format!("{peer} answers in the place of node '{name}'")));
        }
        Ok(Path { stream, relay })
    }

    async fn through_any_relay(&self, server: Role, except: Option<&str>) -> Option<Path> {
        let relays = self.relays.as_ref()?;
        let search = async {
            let mut left_out = Vec::from_iter(except.into_iter().chain([&*self.address]).map(String::from));
            let mut draw = || {
                let mut drawn = (relays.addresses)();
                drawn.retain(|relay| !left_out.contains(relay));
                left_out.extend(drawn.iter().cloned());
                drawn.into_iter().map(async |relay| {
                    self.vouched_for(self.through(relay, relays.role, server).await?).await
                })
            };
            let mut attempts = FuturesUnordered::from_iter(draw());
            if let Ok(path) = self.host.timeout(SECOND_DRAW_AFTER, first_path(&mut attempts)).await {
                return path;
            }
            attempts.extend(draw());
            first_path(&mut attempts).await
        };
        self.searches.run(&self.host, search).await
    }

    async fn through(&self, relay: String, relay_role: Role, server: Role) -> Result<Path, LinkError> {
        let stream = directly(&self.host, &relay, relay_role).await?;
        let destination = Destination { address: self.address.to_string(), role: server.to_string() };
        let asked = relay::ask(&stream, Head::bare(Kind::Relay), &destination, Bytes::new());
        self.host.timeout(CONNECT_TIMEOUT, asked).await.map_err(unreachable)??;
        self.path_over(tls_handshake(&self.host, stream, server).await?, Some(relay))
    }
}

pub(super) async fn directly(host: &Host, address: &str, server: Role) -> Result<Rc<dyn Stream>, LinkError> {
    host.look_up(address).await.map_err(unreachable)?;
    let connected = host.timeout(CONNECT_TIMEOUT, host.connect(address)).await;
    tls_handshake(host, connected.map_err(unreachable)?.map_err(unreachable)?, server).await
}

async fn tls_handshake(
    host: &Host,
    stream: Rc<dyn Stream>,
    server: Role,
) -> Result<Rc<dyn Stream>, LinkError> {
    let Some(tls) = host.tls() else { return Ok(stream) };
    let limit =
        if server == Role::Controller { HANDSHAKE_WITH_CONTROLLER_TIMEOUT } else { HANDSHAKE_TIMEOUT };
    let secured = host.timeout(limit, tls.call(stream, server)).await;
    match secured.map_err(|_| LinkError::NoHandshake)? {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Err(FrameError::Io(error).into()),
        secured => secured.map_err(unreachable),
    }
}

async fn first_path(
    attempts: &mut FuturesUnordered<impl Future<Output = Result<Path, LinkError>>>,
) -> Option<Path> {
    loop {
        if let Ok(path) = attempts.next().await? {
            return Some(path);
        }
    }
}

fn unreachable(error: impl ToString) -> LinkError {
    LinkError::Unreachable(error.to_string().into())
}

/// A relay's attempts to reach far ends. All callers of a slow server look for another path at once, and each attempt costs
/// that server a handshake. So those for one address take turns.
#[derive(Default)]
pub(super) struct Onward(RefCell<BTreeMap<String, Weak<Semaphore>>>);

impl Onward {
    /// Connects to the far end, if that is still wanted once it has its turn. The error does not say what else may be
    /// listening there.
    pub async fn connect(
        &self,
        host: &Host,
        to: Destination,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Rc<dyn Stream>, FrameError> {
        let turns = self.turns_for(&to.address);
        let turn = host.timeout(CONNECT_TIMEOUT, turns.acquire()).await;
        let _turn = turn.ok().filter(|_| is_wanted()).ok_or(FrameError::CannotRelay)?;
        let onward = async {
            let stream = directly(host, &to.address, to.role.parse().ok()?).await.ok()?;
            relay::ask(&stream, Head::bare(Kind::Relayed), &(), Bytes::new()).await.ok().map(|()| stream)
        };
        host.timeout(HANDSHAKE_TIMEOUT, onward).await.ok().flatten().ok_or(FrameError::CannotRelay)
    }

    fn turns_for(&self, address: &str) -> Rc<Semaphore> {
        let mut all = self.0.borrow_mut();
        all.retain(|_, turns| turns.strong_count() > 0);
        let held = all.get(address).and_then(Weak::upgrade);
        let turns = held.unwrap_or_else(|| Rc::new(Semaphore::new(ONWARD_ATTEMPTS_AT_ONCE)));
        all.insert(address.into(), Rc::downgrade(&turns));
        turns
    }
}
