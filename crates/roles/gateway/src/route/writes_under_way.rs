//! Lists the writes of one volume that have begun and not ended, so that an eviction can wait for them.
//!
//! A record that has been offered to the nodes cannot be taken back, since any of them may have it. It lands whenever they
//! can be reached, even if its client has long gone.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use slab::Slab;
use weir_core::FencingToken;
use weir_engine::volume::Caller;
use weir_host::Instant;

/// No socket goes on sending for this long after it has been closed.
const ASTRAY_FOR: Duration = Duration::from_secs(1800);
const MAX_ASTRAY: usize = 4096;

/// The connections with a forwarded write that has had no answer, and so may yet reach the owner.
#[derive(Default)]
pub struct AstrayWrites(BTreeMap<FencingToken, Instant>);

impl AstrayWrites {
    pub fn note(&mut self, by: FencingToken, now: Instant) {
        self.0.insert(by, now);
        if self.0.len() > MAX_ASTRAY {
            self.0.pop_first();
        }
    }

    pub fn writers(&self, now: Instant) -> impl Iterator<Item = FencingToken> {
        self.0.iter().filter(move |&(_, &at)| now - at < ASTRAY_FOR).map(|(&by, _)| by)
    }
}

#[derive(Default)]
pub struct WritesUnderWay(RefCell<Slab<(FencingToken, Rc<dyn Caller>)>>);

/// A write is listed until this is dropped.
pub struct Listed<'a>(&'a WritesUnderWay, usize);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let _dropped_after_the_borrow = self.0.0.borrow_mut().remove(self.1);
    }
}

impl WritesUnderWay {
    pub fn note(&self, by: FencingToken, caller: Rc<dyn Caller>) -> Listed<'_> {
        Listed(self, self.0.borrow_mut().insert((by, caller)))
    }

    pub fn writers(&self) -> BTreeSet<FencingToken> {
        self.0.borrow().iter().map(|(_, &(by, _))| by).collect()
    }

    /// Returns the connections that have gone and left a write behind.
    pub fn abandoned_by(&self) -> BTreeSet<FencingToken> {
        let writes = self.0.borrow();
        writes.iter().filter(|(_, (_, caller))| caller.has_hung_up()).map(|(_, &(by, _))| by).collect()
    }
}
