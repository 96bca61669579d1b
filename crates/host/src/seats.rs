//! A bound on connections: in all, and for each party that makes them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Deref;
use std::rc::Rc;

/// All the seats of one party share a `T`, which lasts until the last of them is given up.
pub struct Seats<K, T> {
    most: usize,
    taken: Cell<usize>,
    parties: RefCell<BTreeMap<K, (usize, Rc<T>)>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoSeat {
    #[error("the server has {0} connections, and takes no more")]
    Full(usize),
    #[error("the caller has {0} connections, and may have no more")]
    Greedy(usize),
}

/// Given up when dropped.
pub struct Seat<K: Ord, T> {
    seats: Rc<Seats<K, T>>,
    party: K,
    shared: Rc<T>,
}

impl<K: Ord + Clone, T: Default> Seats<K, T> {
    pub fn new(most: usize) -> Rc<Self> {
        Rc::new(Self { most, taken: Cell::new(0), parties: RefCell::default() })
    }

    pub fn take(self: &Rc<Self>, party: K, most_for_party: usize) -> Result<Seat<K, T>, NoSeat> {
        let mut parties = self.parties.borrow_mut();
        if self.taken.get() >= self.most {
            return Err(NoSeat::Full(self.most));
        }
        if parties.get(&party).is_some_and(|&(count, _)| count >= most_for_party) {
            return Err(NoSeat::Greedy(most_for_party));
        }
        let (count, shared) = parties.entry(party.clone()).or_default();
        *count += 1;
        self.taken.update(|taken| taken + 1);
        Ok(Seat { seats: self.clone(), party, shared: shared.clone() })
    }
}

impl<K: Ord, T> Deref for Seat<K, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.shared
    }
}

impl<K: Ord, T> Drop for Seat<K, T> {
    fn drop(&mut self) {
        self.seats.taken.update(|taken| taken - 1);
        let mut parties = self.seats.parties.borrow_mut();
        let (count, _) = parties.get_mut(&self.party).expect("listed while it has a seat");
        *count -= 1;
        if *count == 0 {
            parties.remove(&self.party);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_party_at_its_limit_leaves_seats_for_others_and_gets_back_what_it_gives_up() {
        let seats = Seats::<&str, ()>::new(3);
        let (first, _second) = (seats.take("greedy", 2).unwrap(), seats.take("greedy", 2).unwrap());
        assert_eq!(seats.take("greedy", 2).err(), Some(NoSeat::Greedy(2)));
        let _third = seats.take("modest", 2).unwrap();
        assert_eq!(seats.take("late", 2).err(), Some(NoSeat::Full(3)));
        drop(first);
        assert!(seats.take("greedy", 2).is_ok());
    }
}
