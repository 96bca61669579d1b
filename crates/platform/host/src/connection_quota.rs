//! Limits the number of connections, both in all and for each principal that makes them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Deref;
use std::rc::Rc;

/// All the permits of one principal share a `T`, which lasts until the last of them is given up.
pub struct ConnectionQuota<K, T> {
    most: usize,
    taken: Cell<usize>,
    principals: RefCell<BTreeMap<K, (usize, Rc<T>)>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuotaExceeded {
    #[error("the server has {0} connections, and takes no more")]
    Full(usize),
    #[error("the caller has {0} connections, and may have no more")]
    PerCaller(usize),
}

/// Counts one connection until it is dropped.
pub struct ConnectionPermit<K: Ord, T> {
    quota: Rc<ConnectionQuota<K, T>>,
    principal: K,
    shared: Rc<T>,
}

impl<K: Ord + Clone, T: Default> ConnectionQuota<K, T> {
    pub fn new(most: usize) -> Rc<Self> {
        Rc::new(Self { most, taken: Cell::new(0), principals: RefCell::default() })
    }

    pub fn taken(&self) -> usize {
        self.taken.get()
    }

    pub fn take(
        self: &Rc<Self>,
        principal: K,
        most_for_principal: usize,
    ) -> Result<ConnectionPermit<K, T>, QuotaExceeded> {
        let mut principals = self.principals.borrow_mut();
        if self.taken.get() >= self.most {
            return Err(QuotaExceeded::Full(self.most));
        }
        if principals.get(&principal).is_some_and(|&(count, _)| count >= most_for_principal) {
            return Err(QuotaExceeded::PerCaller(most_for_principal));
        }
        let (count, shared) = principals.entry(principal.clone()).or_default();
        *count += 1;
        self.taken.update(|taken| taken + 1);
        Ok(ConnectionPermit { quota: self.clone(), principal, shared: shared.clone() })
    }
}

impl<K: Ord, T> Deref for ConnectionPermit<K, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.shared
    }
}

impl<K: Ord, T> Drop for ConnectionPermit<K, T> {
    fn drop(&mut self) {
        self.quota.taken.update(|taken| taken - 1);
        let mut principals = self.quota.principals.borrow_mut();
        let (count, _) = principals.get_mut(&self.principal).expect("listed while it has a permit");
        *count -= 1;
        if *count == 0 {
            principals.remove(&self.principal);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_principal_at_its_limit_leaves_room_for_others_and_gets_back_what_it_gives_up() {
        let quota = ConnectionQuota::<&str, ()>::new(3);
        let (first, _second) = (quota.take("greedy", 2).unwrap(), quota.take("greedy", 2).unwrap());
        assert_eq!(quota.take("greedy", 2).err(), Some(QuotaExceeded::PerCaller(2)));
        let _third = quota.take("modest", 2).unwrap();
        assert_eq!(quota.take("late", 2).err(), Some(QuotaExceeded::Full(3)));
        drop(first);
        assert!(quota.take("greedy", 2).is_ok());
    }
}
