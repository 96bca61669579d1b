//! The client through which one caller's commands go, with that caller's rights.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use futures::channel::oneshot;
use futures::future::LocalBoxFuture;
use send_wrapper::SendWrapper;
use weir_admin::{Client, Tagged};
use weir_commands::mirrors::MirrorId;
use weir_commands::scope::Scope;
use weir_commands::shipments::ShipmentId;
use weir_commands::turns::{Stamp, Subjects};
use weir_core::Identity;
use weir_host::net::Stream;
use weir_host::{Host, Instant};
use weir_wire::{AdminError, ErrorCode, refusal};

use crate::failure::Failure;
use crate::input::At;
use crate::precondition::tag_in;

/// Each has a connection to every controller that it has asked. Beyond this many, the oldest is dropped.
const MAX_CLIENTS: usize = 64;
/// A client lists the cells once, so it is replaced after this long, and a new cell is noticed.
const CLIENT_LASTS: Duration = Duration::from_secs(10);

pub struct Callers {
    /// This has the server's own rights, which are only to ask for status.
    own: Client,
    cluster: Vec<String>,
    clients: RefCell<BTreeMap<Identity, (Instant, Rc<Client>)>>,
}

impl Callers {
    pub fn new(host: &Host, cluster: Vec<String>) -> Self {
        Self { own: Client::at(host, &cluster), cluster, clients: RefCell::default() }
    }

    pub async fn admit(&self, identity: &Identity, stream: Rc<dyn Stream>) -> Result<Session, Failure> {
        if !identity.role().gives_commands() {
            return Err(refusal!(Forbidden, "{identity} may not use the API").into());
        }
        let host = self.own.host();
        let mut clients = self.clients.borrow_mut();
        clients.retain(|_, (made, _)| host.now() - *made < CLIENT_LASTS);
        if clients.len() >= MAX_CLIENTS && !clients.contains_key(identity) {
            let oldest = clients.values().map(|&(made, _)| made).min();
            clients.retain(|_, (made, _)| Some(*made) != oldest);
        }
        let connect = || Client::at(&host.clone().acting_for(identity.clone()), &self.cluster);
        let (_, client) = clients.entry(identity.clone()).or_insert_with(|| (host.now(), Rc::new(connect())));
        Ok(Session(SendWrapper::new(Rc::new(Exchange {
            client: client.clone(),
            stream,
            tag: Cell::default(),
        }))))
    }
}

/// One request and its answer.
struct Exchange {
    client: Rc<Client>,
    stream: Rc<dyn Stream>,
    tag: Cell<Option<Stamp>>,
}

/// The router wants all to be `Send`, though nothing leaves the server's one thread.
#[derive(Clone)]
pub struct Session(SendWrapper<Rc<Exchange>>);

impl Session {
    /// Returns what the answer is to have as its `ETag`.
    pub fn tag(&self) -> Option<Stamp> {
        self.0.tag.get()
    }
}

/// What a route takes in order to give its command. There is no way to give a change without its precondition.
pub struct Caller {
    session: Session,
    subjects: Subjects,
    further: Further,
    kind: Kind,
}

/// The volumes that a request changes, and that its path does not name.
pub enum Further {
    Volumes(Vec<String>),
    OfMirror(MirrorId),
    OfShipment(ShipmentId),
}

impl Further {
    /// A rename after this look is a command about these names, and so outdates the request.
    async fn names(self, client: &Client) -> weir_admin::Result<BTreeSet<String>> {
        let found = match self {
            Self::Volumes(names) => Ok(names.into_iter().collect()),
            Self::OfMirror(id) => {
                client.mirror(id).await.map(|it| it.volumes.into_iter().map(|it| it.name).collect())
            }
            Self::OfShipment(id) => client.shipment(id).await.map(|it| it.volume.into_iter().collect()),
        };
        match found {
            Err(why) if matches!(why.code, ErrorCode::NoSuchMirror | ErrorCode::NoSuchShipment) => {
                Ok(BTreeSet::new())
            }
            found => found,
        }
    }
}

enum Kind {
    Reading,
    /// It reads what no request changes, so it needs no tag from a leader that it may not need otherwise.
    Untagged,
    Change(Result<Stamp, AdminError>),
}

impl<S: Send + Sync> FromRequestParts<S> for Caller {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        let At(mut names) = At::<BTreeMap<String, String>>::from_request_parts(parts, state).await?;
        let name = match (names.remove("volume"), names.remove("snapshot")) {
            (Some(volume), Some(own)) => Some(format!("{volume}@{own}")),
            (volume, _) => {
                volume.or(names.remove("tenant")).or(names.remove("shipment")).or(names.remove("mirror"))
            }
        };
        let kind = if parts.method.is_safe() { Kind::Reading } else { Kind::Change(tag_in(&parts.headers)) };
        assert!(name.is_some() || parts.method.is_safe(), "the path of a change names its subject");
        let session = parts.extensions.get::<Session>().expect("the server has admitted the caller").clone();
        Ok(Self {
            session,
            subjects: Subjects { name, ..Subjects::default() },
            further: Further::Volumes(Vec::new()),
            kind,
        })
    }
}

impl Caller {
    pub fn cloning(self, source: Option<String>) -> Self {
        Self { subjects: Subjects { source, ..self.subjects }, ..self }
    }

    pub fn renaming_to(self, name: String) -> Self {
        Self { subjects: Subjects { new_name: Some(name), ..self.subjects }, ..self }
    }

    pub fn also_changing(self, further: Further) -> Self {
        Self { further, ..self }
    }

    pub fn without_tag(self) -> Self {
        assert!(matches!(self.kind, Kind::Reading), "a change needs its precondition");
        Self { kind: Kind::Untagged, ..self }
    }

    /// Runs `command` in a task of its own, so that it can tidy up whatever becomes of the connection.
    pub fn run<T: Send + 'static, F: AsyncFnOnce(&Client) -> weir_admin::Result<T> + 'static>(
        self,
        command: F,
    ) -> impl Future<Output = Result<T, Failure>> + Send + use<T, F> {
        let (exchange, (done, outcome)) = (Rc::clone(&self.session.0), oneshot::channel());
        self.session.0.client.host().spawn(async move {
            let command = Box::pin(command(&exchange.client));
            let Tagged { outcome, tag } =
                exchange.carry_out(self.kind, self.subjects, self.further, command).await;
            exchange.tag.set(tag);
            drop(done.send(outcome));
        });
        async { Ok(outcome.await.expect("a task runs to its end")?) }
    }

    /// Returns the one tenant that the caller is kept to, if it is.
    pub fn tenant(&self) -> Option<String> {
        Scope::of(self.session.0.client.host().principal()).tenant().map(Into::into)
    }
}

impl Exchange {
    async fn carry_out<T>(
        &self,
        kind: Kind,
        subjects: Subjects,
        further: Further,
        command: LocalBoxFuture<'_, weir_admin::Result<T>>,
    ) -> Tagged<T> {
        let Self { client, stream, .. } = self;
        match kind {
            Kind::Untagged => Tagged { outcome: command.await, tag: None },
            Kind::Reading => match client.tag(&subjects).await {
                // A leader of 0.3 gives no tags, and reading must go on beside it.
                Err(why) if why.code != ErrorCode::NeedsUpgrade => Tagged { outcome: Err(why), tag: None },
                tag => Tagged { outcome: command.await, tag: tag.ok() },
            },
            Kind::Change(Ok(tag)) => {
                let stream = stream.clone();
                match further.names(client).await {
                    Ok(further) => {
                        client
                            .in_turn_with(tag, subjects, further, move || is_waiting(&*stream), command)
                            .await
                    }
                    Err(why) => Tagged { outcome: Err(why), tag: None },
                }
            }
            Kind::Change(Err(unmet)) => match client.tag(&Subjects::default()).await {
                Ok(tag) => Tagged { outcome: Err(unmet), tag: Some(tag) },
                Err(why) => Tagged { outcome: Err(why), tag: None },
            },
        }
    }
}

/// A hang-up can be lost, so only the precondition makes a request safe. This spares the work where one does arrive.
fn is_waiting(stream: &dyn Stream) -> bool {
    let has_hung_up = stream.peer_has_closed();
    if has_hung_up {
        let caller = stream.peer().map(ToString::to_string);
        tracing::warn!(caller, "dropping a request, since its caller has hung up");
    }
    !has_hung_up
}
