//! Locks that keep other writes away from a range, such as a block that is being completed from its present bytes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Range;
use std::rc::Rc;
use std::task::{Poll, Waker};

/// Each lock is compared with the others at the front of the queue, so their number bounds the work for one.
const MAX_AT_FRONT: usize = 512;

/// Locks are granted in the order of asking. Two that overlap exclude each other if either is exclusive.
#[derive(Default)]
pub struct RangeLocks(RefCell<Queue>);

#[derive(Default)]
struct Queue {
    front: BTreeMap<u64, Lock>,
    /// These were asked for later than all at the front, and wait for a place there whatever their ranges.
    back: BTreeMap<u64, Lock>,
    next_serial: u64,
    exclusive_at_front: usize,
}

struct Lock {
    range: Range<u64>,
    is_exclusive: bool,
    /// How many earlier locks exclude it. They are counted when it comes to the front.
    blockers: usize,
    waiter: Option<Waker>,
}

/// A request for a lock, which in time is granted. Dropping it leaves the queue, or releases the lock.
#[must_use]
pub struct RangeLock {
    locks: Rc<RangeLocks>,
    serial: u64,
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    #[cfg(test)]
    tests::COMPARISONS.set(tests::COMPARISONS.get() + 1);
    one.start < other.end && other.start < one.end
}

impl RangeLocks {
    pub fn enqueue(self: &Rc<Self>, range: Range<u64>, is_exclusive: bool) -> RangeLock {
        let mut queue = self.0.borrow_mut();
        let (serial, lock) = (queue.next_serial, Lock { range, is_exclusive, blockers: 0, waiter: None });
        queue.next_serial += 1;
        if queue.front.len() < MAX_AT_FRONT {
            queue.bring_to_front(serial, lock);
        } else {
            queue.back.insert(serial, lock);
        }
        RangeLock { locks: self.clone(), serial }
    }

    /// Takes an exclusive lock, if that needs no waiting.
    pub fn try_exclusive(self: &Rc<Self>, range: Range<u64>) -> Option<RangeLock> {
        let is_free = {
            let front = &self.0.borrow().front;
            front.len() < MAX_AT_FRONT && !front.values().any(|other| overlap(&other.range, &range))
        };
        is_free.then(|| self.enqueue(range, true))
    }

    fn is_clear_for(&self, serial: u64) -> bool {
        self.0.borrow().front.get(&serial).is_some_and(|lock| lock.blockers == 0)
    }
}

impl Queue {
    fn bring_to_front(&mut self, serial: u64, mut lock: Lock) {
        if lock.is_exclusive || self.exclusive_at_front > 0 {
            lock.blockers = self.front.values().filter(|earlier| earlier.excludes(&lock)).count();
        }
        lock.wake_if_clear();
        self.exclusive_at_front += usize::from(lock.is_exclusive);
        self.front.insert(serial, lock);
    }

    /// Takes one blocker from each lock at the front that is later than `serial`, and that `has_waited` for it.
    fn unblock(&mut self, serial: u64, has_waited: impl Fn(&Lock) -> bool) {
        for (_, later) in self.front.range_mut(serial + 1..).filter(|(_, later)| has_waited(later)) {
            later.blockers -= 1;
            later.wake_if_clear();
        }
    }

    fn remove(&mut self, serial: u64) {
        let Some(lock) = self.front.remove(&serial) else { return drop(self.back.remove(&serial)) };
        if self.exclusive_at_front > 0 {
            self.unblock(serial, |later| lock.excludes(later));
        }
        self.exclusive_at_front -= usize::from(lock.is_exclusive);
        if let Some((serial, next)) = self.back.pop_first() {
            self.bring_to_front(serial, next);
        }
    }
}

impl Lock {
    fn excludes(&self, other: &Lock) -> bool {
        (self.is_exclusive || other.is_exclusive) && overlap(&self.range, &other.range)
    }

    fn wake_if_clear(&mut self) {
        self.waiter.take_if(|_| self.blockers == 0).into_iter().for_each(Waker::wake);
    }
}

impl RangeLock {
    pub fn is_granted(&self) -> bool {
        self.locks.is_clear_for(self.serial)
    }

    pub async fn granted(self) -> Self {
        poll_fn(|cx| {
            if self.is_granted() {
                return Poll::Ready(());
            }
            let Queue { front, back, .. } = &mut *self.locks.0.borrow_mut();
            let lock = front.get_mut(&self.serial).or_else(|| back.get_mut(&self.serial));
            lock.expect("listed until dropped").waiter = Some(cx.waker().clone());
            Poll::Pending
        })
        .await;
        self
    }

    /// Makes an exclusive lock, which has been granted, a shared one.
    pub fn downgrade(&self) {
        let mut queue = self.locks.0.borrow_mut();
        let lock = queue.front.get_mut(&self.serial).expect("a lock is granted at the front");
        if std::mem::take(&mut lock.is_exclusive) {
            let range = lock.range.clone();
            queue.exclusive_at_front -= 1;
            queue.unblock(self.serial, |later| !later.is_exclusive && overlap(&range, &later.range));
        }
    }

    /// Whether a later lock may be waiting for this one, which has been granted.
    pub fn is_contended(&self) -> bool {
        let Queue { front, back, .. } = &*self.locks.0.borrow();
        let own = &front[&self.serial];
        !back.is_empty() || front.range(self.serial + 1..).any(|(_, later)| own.excludes(later))
    }
}

impl Drop for RangeLock {
    fn drop(&mut self) {
        self.locks.0.borrow_mut().remove(self.serial);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    thread_local!(pub static COMPARISONS: Cell<u64> = const { Cell::new(0) });

    /// Half of the locks are for ranges of their own, and the rest queue behind them for one byte.
    #[test]
    fn the_work_for_one_lock_does_not_grow_with_the_queue() {
        const LOCKS: u64 = 8192;
        let locks = Rc::new(RangeLocks::default());
        let range = |nth: u64| if nth < LOCKS / 2 { nth..nth + 1 } else { LOCKS..LOCKS + 1 };
        let mut waiting =
            FuturesUnordered::from_iter((0..LOCKS).map(|nth| locks.enqueue(range(nth), true).granted()));
        let (mut held, mut released) = (Vec::new(), 0);
        while !waiting.is_empty() {
            held.extend(std::iter::from_fn(|| waiting.next().now_or_never().flatten()));
            released += u64::from(held.pop().is_some());
            let each = COMPARISONS.get() / LOCKS;
            assert!(each <= 1024, "{each} comparisons for each lock, after {released} have been released");
        }
    }

    #[test]
    fn a_lock_is_granted_only_when_no_earlier_one_excludes_it_and_the_first_always_is() {
        for seed in 0..8 {
            let (rng, locks) = (&mut SmallRng::seed_from_u64(seed), Rc::new(RangeLocks::default()));
            let (mut queue, most) =
                (Vec::<(Range<u64>, bool, RangeLock)>::new(), [20, 700][seed as usize % 2]);
            for _ in 0..3000 {
                let (start, is_exclusive) = (rng.random_range(0..4 * most as u64), rng.random_bool(0.3));
                let range = start..start + rng.random_range(1..9);
                queue.push((range.clone(), is_exclusive, locks.enqueue(range, is_exclusive)));
                let nth = rng.random_range(0..queue.len());
                let (range, is_exclusive, lock) = &queue[nth];
                let is_clear =
                    !queue[..nth].iter().any(|other| (*is_exclusive || other.1) && overlap(range, &other.0));
                let is_granted = locks.is_clear_for(lock.serial);
                assert!(is_granted == is_clear || (!is_granted && nth >= MAX_AT_FRONT), "seed {seed}");
                if is_granted && rng.random() {
                    lock.downgrade();
                    queue[nth].1 = false;
                }
                if queue.len() > most {
                    drop(queue.remove(rng.random_range(0..queue.len())));
                }
            }
        }
    }

    #[test]
    fn an_exclusive_lock_holds_up_only_those_that_overlap_it_and_only_until_it_is_downgraded() {
        let locks = Rc::new(RangeLocks::default());
        let first = locks.try_exclusive(0..9).unwrap();
        assert!(locks.try_exclusive(8..10).is_none() && !first.is_contended());
        let later = [8..12, 9..12].map(|range| locks.enqueue(range, false));
        let clear = || later.each_ref().map(|place| locks.is_clear_for(place.serial));
        assert_eq!((clear(), first.is_contended()), ([false, true], true));
        first.downgrade();
        assert_eq!((clear(), first.is_contended()), ([true, true], false));
    }
}
