//! Tracks the connections at other gateways whose requests are under way here.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use weir_core::{FencingToken, VolumeId};
use weir_engine::volume::Caller;
use weir_rpc::Presence;

type Key = (VolumeId, FencingToken);

/// This many evicted connections are remembered, which is several times what one command can name.
const MAX_EVICTED: usize = 65_536;

#[derive(Default)]
pub struct RemoteClients {
    clients: RefCell<BTreeMap<Key, Weak<RemoteClient>>>,
    evicted: RefCell<BTreeSet<Key>>,
    /// The same connections, oldest first.
    evicted_in_order: RefCell<VecDeque<Key>>,
}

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
    is_background: bool,
}

impl RemoteClients {
    pub fn get(self: &Rc<Self>, volume: VolumeId, fencing_token: FencingToken) -> Rc<RemoteClient> {
        let (key, mut clients) = ((volume, fencing_token), self.clients.borrow_mut());
        clients.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let has_cancelled = Arc::new(self.evicted.borrow().contains(&key).into());
            let client = Rc::new(RemoteClient { all: self.clone(), key, has_cancelled });
            clients.insert(key, Rc::downgrade(&client));
            client
        })
    }

    /// Cancels a connection's requests, and those that are still on their way here. No other gateway will carry those
    /// out, since they name this one's epoch.
    pub fn evict(&self, volume: VolumeId, fencing_token: FencingToken) {
        self.cancel(volume, fencing_token);
        let (mut evicted, mut in_order) = (self.evicted.borrow_mut(), self.evicted_in_order.borrow_mut());
        if evicted.insert((volume, fencing_token)) {
            in_order.push_back((volume, fencing_token));
        }
        if in_order.len() > MAX_EVICTED {
            in_order.pop_front().inspect(|oldest| _ = evicted.remove(oldest));
        }
    }

    pub fn cancel(&self, volume: VolumeId, fencing_token: FencingToken) {
        let client = self.clients.borrow().get(&(volume, fencing_token)).and_then(Weak::upgrade);
        client.inspect(|client| client.has_cancelled.store(true, Ordering::SeqCst));
    }
}

impl RemoteClient {
    pub fn caller(&self, gateway: Presence, is_background: bool) -> RemoteCaller {
        RemoteCaller { has_cancelled: self.has_cancelled.clone(), gateway, is_background }
    }
}

impl Drop for RemoteClient {
    fn drop(&mut self) {
        self.all.clients.borrow_mut().remove(&self.key);
    }
}

impl Caller for RemoteCaller {
    fn has_hung_up(&self) -> bool {
        self.has_cancelled.load(Ordering::SeqCst) || self.gateway.is_gone()
    }

    fn is_background(&self) -> bool {
        self.is_background
    }
}
