//! Tracks the connections at other gateways whose requests are under way here.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use weir_core::{FencingToken, VolumeId};
use weir_wire::rpc::Presence;

use crate::volume::Caller;

type Key = (VolumeId, FencingToken);

#[derive(Default)]
pub struct RemoteClients(RefCell<BTreeMap<Key, Weak<RemoteClient>>>);

/// A connection at another gateway. It is listed for as long as it has a request here.
pub struct RemoteClient {
    all: Rc<RemoteClients>,
    key: Key,
    has_cancelled: Arc<AtomicBool>,
}

/// Those who wait for one request, as a shard sees them: a client, and the gateway that has its connection.
pub struct RemoteCaller {
    has_cancelled: Arc<AtomicBool>,
    gateway: Presence,
}

impl RemoteClients {
    pub fn get(self: &Rc<Self>, volume: VolumeId, fencing_token: FencingToken) -> Rc<RemoteClient> {
        let (key, mut clients) = ((volume, fencing_token), self.0.borrow_mut());
        clients.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let client = Rc::new(RemoteClient { all: self.clone(), key, has_cancelled: Arc::default() });
            clients.insert(key, Rc::downgrade(&client));
            client
        })
    }

    pub fn cancel(&self, volume: VolumeId, fencing_token: FencingToken) {
        let client = self.0.borrow().get(&(volume, fencing_token)).and_then(Weak::upgrade);
        client.inspect(|client| client.has_cancelled.store(true, Ordering::SeqCst));
    }
}

impl RemoteClient {
    pub fn caller(&self, gateway: Presence) -> RemoteCaller {
        RemoteCaller { has_cancelled: self.has_cancelled.clone(), gateway }
    }
}

impl Drop for RemoteClient {
    fn drop(&mut self) {
        self.all.0.borrow_mut().remove(&self.key);
    }
}

impl Caller for RemoteCaller {
    fn has_hung_up(&self) -> bool {
        self.has_cancelled.load(Ordering::SeqCst) || self.gateway.is_gone()
    }
}
