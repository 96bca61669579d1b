//! The client through which one caller's commands go, with that caller's rights.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use axum::Extension;
use futures::channel::oneshot;
use send_wrapper::SendWrapper;
use weir_admin::Client;
use weir_commands::scope::Scope;
use weir_core::Identity;
use weir_host::{Host, Instant};
use weir_wire::refusal;

use crate::failure::Failure;
use crate::patience::Patience;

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

    pub async fn admit(&self, identity: &Identity, patience: Patience) -> Result<Session, Failure> {
        if !identity.role().gives_commands() {
            return Err(refusal!(Forbidden, "{identity} may not use the API").into());
        }
        let (gate, host) = (self.own.gate().await?, self.own.host());
        let mut clients = self.clients.borrow_mut();
        clients.retain(|_, (made, _)| host.now() - *made < CLIENT_LASTS);
        if clients.len() >= MAX_CLIENTS && !clients.contains_key(identity) {
            let oldest = clients.values().map(|&(made, _)| made).min();
            clients.retain(|_, (made, _)| Some(*made) != oldest);
        }
        let connect = || Client::at(&host.clone().acting_for(identity.clone()), &self.cluster).knowing(gate);
        let (_, client) = clients.entry(identity.clone()).or_insert_with(|| (host.now(), Rc::new(connect())));
        Ok(Session(SendWrapper::new(client.clone()), SendWrapper::new(patience)))
    }
}

/// What a route takes in order to give commands.
pub type Caller = Extension<Session>;

/// The router wants all to be `Send`, though nothing leaves the server's one thread.
#[derive(Clone)]
pub struct Session(SendWrapper<Rc<Client>>, SendWrapper<Patience>);

impl Session {
    /// Runs `command` in a task of its own, so that it can tidy up whatever becomes of the connection.
    pub fn run<T: Send + 'static, F: AsyncFnOnce(&Client) -> weir_admin::Result<T> + 'static>(
        &self,
        command: F,
    ) -> impl Future<Output = Result<T, Failure>> + Send + use<T, F> {
        let (client, (done, outcome)) = (Rc::clone(&self.0), oneshot::channel());
        let patience = Patience::clone(&self.1);
        self.0.host().spawn(async move { drop(done.send(patience.run(&client, command(&client)).await)) });
        async { Ok(outcome.await.expect("a task runs to its end")?) }
    }

    /// Returns the one tenant that the caller is kept to, if it is.
    pub fn tenant(&self) -> Option<String> {
        Scope::of(self.0.host().principal()).tenant().map(Into::into)
    }
}
