//! Lets tasks that want the same result at the same time have it from the first of them.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;

pub struct SharedWork<K, V>(RefCell<FxHashMap<K, Vec<oneshot::Sender<V>>>>);

/// Ends the work for its key when it is dropped, however that went.
struct Leader<'a, K: Eq + Hash, V>(&'a SharedWork<K, V>, K);

impl<K, V> Default for SharedWork<K, V> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<K: Eq + Hash + Copy, V: Clone> SharedWork<K, V> {
    /// Runs `work`, unless another task is running its own under this key. If that one fails or is dropped, one of those
    /// that waited for it takes over. The future must be polled for as long as it exists, since others wait for it.
    pub async fn run<E>(&self, key: K, work: impl Future<Output = Result<V, E>>) -> Result<V, E> {
        while let Some(result) = self.follow(key) {
            if let Ok(value) = result.await {
                return Ok(value);
            }
        }
        let _leader = Leader(self, key);
        let value = work.await?;
        let followers = self.0.borrow_mut().get_mut(&key).map(std::mem::take);
        followers.into_iter().flatten().for_each(|follower| _ = follower.send(value.clone()));
        Ok(value)
    }

    /// Returns a receiver for the leader's result, or `None` if the caller has become the leader.
    fn follow(&self, key: K) -> Option<oneshot::Receiver<V>> {
        match self.0.borrow_mut().entry(key) {
            Entry::Occupied(mut followers) => {
                let (sender, receiver) = oneshot::channel();
                followers.get_mut().push(sender);
                Some(receiver)
            }
            Entry::Vacant(entry) => {
                entry.insert(Vec::new());
                None
            }
        }
    }
}

impl<K: Eq + Hash, V> Drop for Leader<'_, K, V> {
    fn drop(&mut self) {
        self.0.0.borrow_mut().remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn followers_get_the_leaders_result_and_one_takes_over_from_a_leader_that_is_dropped() {
        let (shared, (finish, finished)) = (SharedWork::default(), oneshot::channel());
        let mut dropped = shared.run(1, pending::<Result<_, ()>>()).boxed_local();
        let mut heir = shared.run(1, finished).boxed_local();
        let mut follower = shared.run(1, ready(Err(()))).boxed_local();
        assert!((&mut dropped).now_or_never().is_none() && (&mut heir).now_or_never().is_none());
        assert_eq!(shared.run(2, ready(Ok::<_, ()>("other"))).now_or_never(), Some(Ok("other")));
        drop(dropped);
        assert!((&mut heir).now_or_never().is_none() && (&mut follower).now_or_never().is_none());
        finish.send("done").unwrap();
        assert_eq!((heir.now_or_never(), follower.now_or_never()), (Some(Ok("done")), Some(Ok("done"))));
        assert!(shared.0.borrow().is_empty());
    }
}
