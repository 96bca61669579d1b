//! What every protocol does with a client once its handshake is over.
//!
//! A [`Session`] has the rights: one fencing token, one budget, and one place among its volume's clients. Its requests
//! come through any number of [`Queue`]s, such as sockets, which therefore do not fence each other. A protocol
//! [admits](admit) the client on the main thread, and adds its queues. On the volume's thread, each queue then puts all
//! the requests that it has into a [`Batch`].

mod admission;
mod batch;
mod peer;
mod reservation;
mod socket;
mod tenure;
mod write_groups;

use std::any::Any;
use std::rc::Rc;

pub use admission::{Admission, Admitted, admit};
pub use batch::Batch;
use futures::future::LocalBoxFuture;
pub use peer::{Peer, name_of_client};
pub use reservation::Reservation;
pub use socket::{Halt, Intake, Socket};
pub use tenure::Tenures;
use weir_core::FencingToken;
use weir_engine::volume::{IoError, Reply};
use weir_host::Host;
use write_groups::WriteGroups;

use crate::route::{Client, ClientSession, Route};

/// Begins to serve a queue on its session's thread. It must [add](Session::add) the queue to the session.
pub type Join = Box<dyn FnOnce(Rc<Session>) + Send>;

/// What a protocol needs in order to answer a request.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub tag: u64,
    pub offset: u64,
}

/// One of the ways by which a session's requests come and its answers go.
pub trait Queue: Any {
    /// Queues an answer. After an error that is [not for the guest](IoError), it may disconnect the session instead.
    fn answer(&self, ticket: Ticket, outcome: Result<Reply, IoError>);

    /// Returns the size of the answers that the client has yet to take.
    fn unsent_bytes(&self) -> usize;

    /// Waits until the answers that have been given so far have left, or never will.
    fn flushed(self: Rc<Self>) -> LocalBoxFuture<'static, ()>;

    /// Stops taking requests, and drops the answers that are queued or are given later.
    fn close(&self);

    /// Whether it has stopped taking requests because the session [is paused](Peer::is_paused). It raises
    /// [`Peer::changed`] when it does.
    fn is_parked(&self) -> bool;

    /// Takes a parked queue off this thread. It is closed before the result is awaited, and that must no longer reach the
    /// client.
    fn detach(&self) -> LocalBoxFuture<'_, Option<Join>>;
}

/// One client's use of one volume. It lasts for as long as a queue or a request holds it.
pub struct Session {
    pub peer: Rc<Peer>,
    pub volume: ClientSession,
    write_groups: WriteGroups,
}

impl Session {
    fn open(route: Rc<Route>, admission: Admission) -> Rc<Self> {
        Rc::new_cyclic(|session| {
            let Admission { id, opened, .. } = admission;
            let peer = Rc::new(Peer::new(admission, session.clone()));
            let volume = ClientSession::open(route, id, opened, peer.clone());
            Self { peer, volume, write_groups: WriteGroups::default() }
        })
    }

    fn find(route: &Route, token: FencingToken) -> Option<Rc<Self>> {
        route.find_client(|client: &dyn Any| {
            client.downcast_ref::<Peer>().filter(|peer| peer.fencing_token() == token)?.session.upgrade()
        })
    }

    /// Returns its first queue of this type.
    pub fn queue<Q: Queue>(&self) -> Option<Rc<Q>> {
        self.peer.queues().into_iter().find_map(|queue| (queue as Rc<dyn Any>).downcast().ok())
    }

    pub fn host(&self) -> &Host {
        &self.volume.route().host
    }

    /// Has the queue closed, paused and moved together with the others, until it is dropped.
    pub fn add(&self, queue: Rc<dyn Queue>) {
        self.peer.add(&queue);
        if self.peer.is_disconnected() {
            queue.close();
        }
    }
}
