//! The connections at other gateways whose requests are under way here.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use weir_core::{Ticket, VolumeId};
use weir_wire::rpc::Replier;

use crate::volume::Caller;

type Key = (VolumeId, Ticket);

#[derive(Default)]
pub struct RemoteClients(RefCell<BTreeMap<Key, Weak<RemoteClient>>>);

/// Listed for as long as it has a request here.
struct RemoteClient {
    all: Rc<RemoteClients>,
    key: Key,
    has_withdrawn: Cell<bool>,
}

/// Waits for one request: a client, and the gateway that has its connection.
struct RemoteCaller(Rc<RemoteClient>, Replier);

impl RemoteClients {
    pub fn caller(self: &Rc<Self>, volume: VolumeId, ticket: Ticket, replier: Replier) -> Rc<dyn Caller> {
        let (key, mut clients) = ((volume, ticket), self.0.borrow_mut());
        let client = clients.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let client = Rc::new(RemoteClient { all: self.clone(), key, has_withdrawn: false.into() });
            clients.insert(key, Rc::downgrade(&client));
            client
        });
        Rc::new(RemoteCaller(client, replier))
    }

    pub fn withdraw(&self, volume: VolumeId, ticket: Ticket) {
        let client = self.0.borrow().get(&(volume, ticket)).and_then(Weak::upgrade);
        client.inspect(|client| client.has_withdrawn.set(true));
    }
}

impl Drop for RemoteClient {
    fn drop(&mut self) {
        self.all.0.borrow_mut().remove(&self.key);
    }
}

impl Caller for RemoteCaller {
    fn has_hung_up(&self) -> bool {
        self.0.has_withdrawn.get() || self.1.caller_is_gone()
    }
}
