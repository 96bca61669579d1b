//! The base of a comparison, which is read by a client of its own within the gateway.
//!
//! That client counts like any other. So the base is not deleted from under a backup, and moves between threads with it.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use futures::future::LocalBoxFuture;
use weir_core::FencingToken;
use weir_engine::volume::{Caller, IoError, Reply, Request};
use weir_host::Signal;
use weir_wire::types::writers::ConnectionId;

use crate::route::{Client, ClientSession, Resume, Route};

type BaseRequest = (Request, oneshot::Sender<Result<Reply, IoError>>);

/// A handle to the base, which can be used from any thread. The base is closed when the last handle has been
/// dropped.
#[derive(Clone)]
pub struct Base {
    size_bytes: u64,
    /// This channel needs no bound, because a comparison limits how many of its requests are under way.
    requests: mpsc::UnboundedSender<BaseRequest>,
}

impl Base {
    /// Returns a handle and the job that opens the base, which must be run with the base's route. `name` describes
    /// the client to an operator.
    pub fn new(size_bytes: u64, id: ConnectionId, name: String, tenant: Option<String>) -> (Self, Resume) {
        let (requests, received) = mpsc::unbounded();
        (Self { size_bytes, requests }, BaseReader::resumption(id, name, tenant, received))
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub(super) async fn ask(&self, request: Request) -> Result<Reply, IoError> {
        let (answer, answered) = oneshot::channel();
        self.requests.unbounded_send((request, answer)).map_err(|_| IoError::Closed)?;
        answered.await.unwrap_or(Err(IoError::Closed))
    }
}

struct BaseReader {
    id: ConnectionId,
    name: String,
    tenant: Option<String>,
    /// This is taken out when the reader is disconnected, or moves to another thread.
    requests: RefCell<Option<mpsc::UnboundedReceiver<BaseRequest>>>,
    is_paused: Cell<bool>,
    under_way: Cell<usize>,
    changed: Signal,
}

impl BaseReader {
    fn resumption(
        id: ConnectionId,
        name: String,
        tenant: Option<String>,
        requests: mpsc::UnboundedReceiver<BaseRequest>,
    ) -> Resume {
        Box::new(move |route: Rc<Route>| {
            let (is_paused, under_way, changed) = Default::default();
            let requests = Some(requests).into();
            let reader = Rc::new(Self { id, name, tenant, requests, is_paused, under_way, changed });
            let (host, session) = (route.host.clone(), ClientSession::open(route, id, None, reader.clone()));
            host.spawn(reader.serve(Rc::new(session)));
        })
    }

    async fn serve(self: Rc<Self>, session: Rc<ClientSession>) {
        let host = &session.route().host;
        while let Some((request, answer)) = self.next_request().await {
            self.under_way.update(|count| count + 1);
            let (reader, session) = (self.clone(), session.clone());
            host.spawn(async move {
                let _unless_abandoned = answer.send(session.execute(&request).await);
                reader.under_way.update(|count| count - 1);
                reader.changed.raise();
            });
        }
        self.disconnect();
    }

    async fn next_request(&self) -> Option<BaseRequest> {
        poll_fn(|cx| {
            self.changed.register(cx);
            match &mut *self.requests.borrow_mut() {
                None => Poll::Ready(None),
                Some(_) if self.is_paused.get() => Poll::Pending,
                Some(requests) => requests.poll_next_unpin(cx),
            }
        })
        .await
    }
}

impl Caller for BaseReader {
    fn has_hung_up(&self) -> bool {
        self.is_disconnected()
    }
}

impl Client for BaseReader {
    fn name(&self) -> String {
        self.name.clone()
    }

    fn fencing_token(&self) -> FencingToken {
        self.id.fencing_token
    }

    fn tenant(&self) -> Option<String> {
        self.tenant.clone()
    }

    fn disconnect(&self) {
        self.requests.take();
        self.changed.raise();
    }

    fn is_disconnected(&self) -> bool {
        self.requests.borrow().is_none()
    }

    fn set_paused(&self, is_paused: bool) {
        self.is_paused.set(is_paused);
        self.changed.raise();
    }

    fn drained(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(self.changed.until(|| self.under_way.get() == 0))
    }

    fn detach(&self) -> LocalBoxFuture<'_, Option<Resume>> {
        Box::pin(async {
            let requests = self.requests.take()?;
            self.changed.raise();
            Some(Self::resumption(self.id, self.name.clone(), self.tenant.clone(), requests))
        })
    }
}
