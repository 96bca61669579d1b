//! Shares out a mover's memory, so that no shipment that hangs or crawls can keep the others from theirs.
//!
//! A lane may take more only while it has no more than is left. So one has half by itself, busy ones come to equal parts, and
//! each that hangs leaves half of the rest. Within a lane, shipments take turns. One peer may have any number of lanes, so all
//! of those together leave a quarter.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use tokio::sync::Mutex;
use weir_host::Signal;

/// A shipment that has nothing may go beyond its lane's part, by no more than one part in this many of what is left.
const SMALL_PART: u64 = 8;
/// The lanes of one peer may have this many times what is left. With less, one cell that hangs would stop the peer's others.
const PEER_TIMES: u64 = 3;

/// The shipments of one cell and one kind that depend on one peer.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lane {
    pub cell: u64,
    pub kind: &'static str,
    /// A target, a remote or a server. It is empty for a copy within the cluster.
    pub peer: Rc<str>,
}

pub struct Budget {
    free_bytes: Cell<u64>,
    bytes_by_lane: RefCell<BTreeMap<Lane, u64>>,
    waiting: RefCell<VecDeque<Rc<Holder>>>,
}

/// One shipment's way to a budget.
pub struct Share {
    budget: Rc<Budget>,
    holder: Rc<Holder>,
    /// Only one of its requests is in the budget's queue.
    next: Mutex<()>,
}

#[derive(Default)]
struct Holder {
    lane: Lane,
    held_bytes: Cell<u64>,
    /// What it is in the queue for.
    wanted_bytes: Cell<u64>,
    granted: Signal,
}

/// Dropping it gives the memory back.
pub struct Place<'a> {
    share: &'a Share,
    bytes: u64,
    is_granted: bool,
}

impl Budget {
    pub fn new(bytes: u64) -> Rc<Self> {
        Rc::new(Self {
            free_bytes: bytes.into(),
            bytes_by_lane: RefCell::default(),
            waiting: RefCell::default(),
        })
    }

    pub fn share(self: &Rc<Self>, lane: &Lane) -> Share {
        let holder = Rc::new(Holder { lane: lane.clone(), ..Holder::default() });
        Share { budget: self.clone(), holder, next: Mutex::default() }
    }

    fn grant(&self) {
        let (mut lanes, mut full) = (self.bytes_by_lane.borrow_mut(), BTreeSet::new());
        self.waiting.borrow_mut().retain(|it| {
            let (bytes, of_lane) = (it.wanted_bytes.get(), lanes.get(&it.lane).copied().unwrap_or(0));
            let same_peer =
                lanes.iter().filter(|(lane, _)| !lane.peer.is_empty() && lane.peer == it.lane.peer);
            let of_peer: u64 = same_peer.map(|(_, held)| held).sum();
            let left = self.free_bytes.get().checked_sub(bytes).filter(|&left| {
                (of_lane == 0 || of_lane + bytes <= left)
                    && (of_peer == 0 || of_peer + bytes <= PEER_TIMES * left)
                    && !full.contains(&it.lane)
                    || it.held_bytes.get() == 0 && bytes * SMALL_PART <= left
            });
            let Some(left) = left else {
                full.insert(it.lane.clone());
                return true;
            };
            self.free_bytes.set(left);
            lanes.insert(it.lane.clone(), of_lane + bytes);
            it.held_bytes.update(|held| held + it.wanted_bytes.take());
            it.granted.raise();
            false
        });
    }
}

impl Share {
    /// Nobody may wait here while it has a place of the same budget.
    pub async fn take(&self, bytes: u64) -> Place<'_> {
        if bytes == 0 {
            return Place { share: self, bytes, is_granted: true };
        }
        let (_turn, holder) = (self.next.lock().await, &self.holder);
        let mut place = Place { share: self, bytes, is_granted: false };
        holder.wanted_bytes.set(bytes);
        self.budget.waiting.borrow_mut().push_back(holder.clone());
        self.budget.grant();
        holder.granted.until(|| holder.wanted_bytes.get() == 0).await;
        place.is_granted = true;
        place
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Share { budget, holder, .. } = self.share;
        if self.bytes == 0 {
            return;
        }
        if !self.is_granted && holder.wanted_bytes.take() > 0 {
            budget.waiting.borrow_mut().retain(|it| !Rc::ptr_eq(it, holder));
        } else {
            budget.free_bytes.update(|free| free + self.bytes);
            holder.held_bytes.update(|held| held - self.bytes);
            let mut lanes = budget.bytes_by_lane.borrow_mut();
            lanes.entry(holder.lane.clone()).and_modify(|held| *held -= self.bytes);
            lanes.retain(|_, held| *held > 0);
        }
        budget.grant();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn lane(cell: u64, peer: &str) -> Lane {
        Lane { cell, kind: "backup", peer: peer.into() }
    }

    fn take_all(share: &Share, bytes: u64) -> Vec<Place<'_>> {
        std::iter::from_fn(|| share.take(bytes).now_or_never()).collect()
    }

    #[test]
    fn each_lane_that_hangs_leaves_half_of_the_rest_and_all_comes_back() {
        let budget = Budget::new(256);
        let shares = ["a", "b", "c", "d", "e"].map(|it| budget.share(&lane(0, it)));
        let places = shares.each_ref().map(|it| take_all(it, 16));
        assert_eq!(places.each_ref().map(Vec::len), [8, 4, 2, 1, 1]);
        drop(places);
        assert!(budget.free_bytes.get() == 256 && budget.waiting.borrow().is_empty());
    }

    #[test]
    fn one_peer_leaves_room_for_others_however_many_cells_use_it() {
        let budget = Budget::new(256);
        let lanes =
            [0, 1, 2, 3, 4].map(|it| lane(it, "slow")).into_iter().chain([lane(0, "sound"), lane(0, "")]);
        let shares = Vec::from_iter(lanes.map(|it| budget.share(&it)));
        let places = Vec::from_iter(shares.iter().map(|it| take_all(it, 16)));
        assert_eq!(Vec::from_iter(places.iter().map(Vec::len)), [8, 4, 0, 0, 0, 2, 1]);
    }

    #[test]
    fn the_shipments_of_a_lane_take_turns_and_a_small_one_waits_for_none() {
        let budget = Budget::new(256);
        let [long, later, small] = [(); 3].map(|()| budget.share(&lane(0, "a")));
        let mut places = take_all(&long, 16);
        let mut requests = [&long, &long, &later].map(|it| Box::pin(it.take(16)));
        assert!(requests.iter_mut().all(|it| it.now_or_never().is_none()));
        assert!(small.take(1).now_or_never().is_some());
        places.truncate(6);
        let granted = requests.each_mut().map(FutureExt::now_or_never);
        assert_eq!(granted.each_ref().map(Option::is_some), [true, false, true]);
    }
}
