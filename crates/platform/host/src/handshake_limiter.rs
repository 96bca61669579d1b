//! Limits the number of unfinished handshakes, since anybody can start one.
//!
//! Refusing newcomers at the bound would let silent connections lock everyone out. So the newcomer
//! gets in, and the address with the most handshakes loses an old one.
//!
//! Its very oldest are spared. Otherwise a crowd that comes again at once, and waits for a busy controller, would never get through.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::IpAddr;

use futures::future::{AbortHandle, abortable};

/// This equals a listening socket's backlog, because every VM of a site may reconnect at once.
const MAX_HANDSHAKES: usize = 4096;
const SPARED_ONE_IN: usize = 4;

type Origin = Option<IpAddr>;

#[derive(Default)]
pub struct HandshakeLimiter {
    arrivals: Cell<u64>,
    count: Cell<usize>,
    waiting: RefCell<BTreeMap<Origin, BTreeMap<u64, AbortHandle>>>,
}

impl HandshakeLimiter {
    /// Runs a handshake to its end, unless it is evicted for another.
    pub async fn hold<T>(&self, origin: Origin, handshake: impl Future<Output = T>) -> Option<T> {
        if self.count.get() >= MAX_HANDSHAKES {
            self.evict_one();
        }
        let (handshake, handle) = abortable(handshake);
        let arrival = self.arrivals.replace(self.arrivals.get() + 1);
        self.waiting.borrow_mut().entry(origin).or_default().insert(arrival, handle);
        self.count.update(|count| count + 1);
        let _entry = Entry { limiter: self, origin, arrival };
        handshake.await.ok()
    }

    fn evict_one(&self) {
        let oldest = |(&origin, theirs): (&Origin, &BTreeMap<u64, _>)| {
            Some((theirs.len(), std::cmp::Reverse(*theirs.first_key_value()?.0), origin))
        };
        let chosen = self.waiting.borrow().iter().filter_map(oldest).max();
        let chosen = chosen.and_then(|(count, _, origin)| {
            Some((origin, *self.waiting.borrow()[&origin].keys().nth(count / SPARED_ONE_IN)?))
        });
        if let Some(handle) = chosen.and_then(|(origin, arrival)| self.remove(origin, arrival)) {
            handle.abort();
        }
    }

    fn remove(&self, origin: Origin, arrival: u64) -> Option<AbortHandle> {
        let mut waiting = self.waiting.borrow_mut();
        let theirs = waiting.get_mut(&origin)?;
        let handle = theirs.remove(&arrival)?;
        if theirs.is_empty() {
            waiting.remove(&origin);
        }
        self.count.update(|count| count - 1);
        Some(handle)
    }
}

struct Entry<'a> {
    limiter: &'a HandshakeLimiter,
    origin: Origin,
    arrival: u64,
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.limiter.remove(self.origin, self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::pending;

    use super::*;

    #[test]
    fn a_flood_from_one_address_displaces_only_its_own_handshakes() {
        let handshakes = HandshakeLimiter::default();
        let enter = |host: u8| {
            let mut handshake = Box::pin(handshakes.hold(Some([10, 0, 0, host].into()), pending::<()>()));
            assert_eq!(handshake.as_mut().now_or_never(), None);
            handshake
        };
        let mut patient = enter(1);
        let mut flood: Vec<_> = (0..2 * MAX_HANDSHAKES).map(|_| enter(2)).collect();
        assert_eq!(patient.as_mut().now_or_never(), None);
        flood.retain_mut(|handshake| handshake.as_mut().now_or_never().is_none());
        assert_eq!(flood.len(), MAX_HANDSHAKES - 1);
    }

    #[test]
    fn the_first_and_the_last_of_a_crowd_from_one_address_keep_their_places() {
        let handshakes = HandshakeLimiter::default();
        let enter = |_| {
            let mut handshake = Box::pin(handshakes.hold(None, pending::<()>()));
            assert_eq!(handshake.as_mut().now_or_never(), None);
            handshake
        };
        let crowd = Vec::from_iter((0..3 * MAX_HANDSHAKES).map(enter));
        let stays = Vec::from_iter(crowd.into_iter().map(|it| it.now_or_never().is_none()));
        assert!(stays[..1000].iter().chain(&stays[stays.len() - 3000..]).all(|&stays| stays));
    }
}
