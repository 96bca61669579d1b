//! Lists the writes of one volume that have begun and not ended, so that an eviction can wait for them.
//!
//! A record that has been offered to the nodes cannot be taken back, since any of them may have it. It lands whenever they
//! can be reached, even if its client has long gone.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use slab::Slab;
use weir_core::FencingToken;

use crate::volume::Caller;

#[derive(Default)]
pub struct WritesUnderWay(RefCell<Slab<(FencingToken, Rc<dyn Caller>)>>);

impl WritesUnderWay {
    /// The write is listed until the result is dropped.
    pub fn note(&self, by: FencingToken, caller: Rc<dyn Caller>) -> impl Drop {
        let key = self.0.borrow_mut().insert((by, caller));
        scopeguard::guard(key, |key| {
            let _dropped_after_the_borrow = self.0.borrow_mut().remove(key);
        })
    }

    /// Returns the connections that have gone and left a write behind.
    pub fn abandoned_by(&self) -> BTreeSet<FencingToken> {
        let writes = self.0.borrow();
        writes.iter().filter(|(_, (_, caller))| caller.has_hung_up()).map(|(_, &(by, _))| by).collect()
    }
}
