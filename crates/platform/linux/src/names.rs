//! Looks up host names.
//!
//! With a silent name server, a lookup takes longer than a connection may. So it outlives whoever began it, and its
//! answer serves until there is a newer one. An address that is out of date is harmless, since every connection says
//! whom it is meant for.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::watch;

/// After this long without an answer, the last one is used.
const PATIENCE: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Name {
    addresses: Vec<SocketAddr>,
    answered_last: Option<SocketAddr>,
    is_being_looked_up: bool,
    error: String,
}

/// The names that have been found, or are being looked up.
fn names() -> MutexGuard<'static, BTreeMap<String, watch::Sender<Name>>> {
    static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());
    NAMES.lock().expect("nothing panics while it is locked")
}

/// Waits for a lookup only if the name has never been found.
pub async fn learn(address: &str) -> io::Result<()> {
    let is_known = names().get(address).is_some_and(|name| !name.borrow().addresses.is_empty());
    if is_known { Ok(()) } else { resolve(address).await.map(drop) }
}

pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let mut name = begin_lookup(address)?;
    drop(tokio::time::timeout(PATIENCE, name.wait_for(|name| !name.is_being_looked_up)).await);
    drop(name.wait_for(|name| !name.is_being_looked_up || !name.addresses.is_empty()).await);
    let name = name.borrow();
    if name.addresses.is_empty() {
        Err(io::Error::other(name.error.clone()))
    } else {
        let mut addresses = name.addresses.clone();
        addresses.sort_by_key(|&address| Some(address) != name.answered_last);
        Ok(addresses)
    }
}

/// Puts this one first among the name's addresses, for as long as the name has it.
pub fn prefer(address: &str, answered: SocketAddr) {
    if let Some(name) = names().get(address) {
        name.send_modify(|name| name.answered_last = Some(answered));
    }
}

/// Begins a lookup unless one is under way. It has a thread of its own, so it holds up neither the disks' work nor
/// the end of a command.
fn begin_lookup(address: &str) -> io::Result<watch::Receiver<Name>> {
    let mut all = names();
    let name = all.get(address).cloned().unwrap_or_default();
    if !name.borrow().is_being_looked_up {
        let (looked_up, key) = (name.clone(), address.to_owned());
        std::thread::Builder::new().name("lookup".into()).spawn(move || look_up(&key, &looked_up))?;
        name.send_modify(|name| name.is_being_looked_up = true);
        all.insert(address.into(), name.clone());
    }
    Ok(name.subscribe())
}

fn look_up(address: &str, name: &watch::Sender<Name>) {
    let found = address.to_socket_addrs();
    let mut all = names();
    name.send_modify(|name| {
        name.is_being_looked_up = false;
        match found {
            Ok(addresses) => name.addresses = addresses.collect(),
            Err(error) => name.error = error.to_string(),
        }
    });
    if name.borrow().addresses.is_empty() {
        all.remove(address);
    }
}
