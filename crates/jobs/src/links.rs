//! Links to other nodes, shared by all jobs: opened on demand, and dropped once they have long been idle.

use std::cell::RefCell;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_host::{Host, Instant, Task};
use weir_wire::rpc::Link;

/// A link goes when a whole period has passed without a job asking for it.
const SWEEP_PERIOD: Duration = Duration::from_secs(60);
/// One path can fail while both its ends stay up. Each job would otherwise wait to find that out for itself.
const SHUNNED_FOR: Duration = Duration::from_secs(30);

pub struct Links {
    host: Host,
    open: Rc<RefCell<FxHashMap<String, Entry>>>,
    _sweeper: Task,
}

struct Entry {
    link: Rc<Link>,
    asked_for: bool,
    shunned_until: Instant,
}

impl Links {
    pub fn new(host: &Host) -> Self {
        let open = Rc::new(RefCell::new(FxHashMap::<String, Entry>::default()));
        let (clock, swept) = (host.clone(), open.clone());
        let sweeper = host.spawn_scoped(async move {
            loop {
                clock.sleep(SWEEP_PERIOD).await;
                // A job that still holds a link keeps it open until it ends.
                swept.borrow_mut().retain(|_, entry| mem::take(&mut entry.asked_for));
            }
        });
        Self { host: host.clone(), open, _sweeper: sweeper }
    }

    pub fn to(&self, address: &str) -> Rc<Link> {
        let mut open = self.open.borrow_mut();
        let fresh = || Entry {
            link: Rc::new(Link::new(&self.host, address)),
            asked_for: true,
            shunned_until: Instant(0),
        };
        let entry = open.entry(address.into()).or_insert_with(fresh);
        entry.asked_for = true;
        entry.link.clone()
    }

    pub fn note_outcome(&self, address: &str, was_answered: bool) {
        if let Some(entry) = self.open.borrow_mut().get_mut(address) {
            entry.shunned_until = if was_answered { Instant(0) } else { self.host.now() + SHUNNED_FOR };
        }
    }

    /// Whether a job should read from there only for want of a better.
    pub fn is_shunned(&self, address: &str) -> bool {
        self.open.borrow().get(address).is_some_and(|entry| self.host.now() < entry.shunned_until)
    }
}
