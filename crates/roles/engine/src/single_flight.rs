//! Lets one task do a piece of work that many want at once, while the others wait for it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use futures::channel::oneshot;

/// For each key whose work is under way, it holds the tasks that wait for its result.
pub struct SingleFlight<K, V = ()>(RefCell<BTreeMap<K, Vec<oneshot::Sender<V>>>>);

/// Lets the others go on when it is dropped, however the work ended.
#[must_use]
pub struct Leader<'a, K: Ord, V>(&'a SingleFlight<K, V>, K);

impl<K, V> Default for SingleFlight<K, V> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<K: Ord + Copy, V: Clone> SingleFlight<K, V> {
    /// Runs `work`, unless another task is running its own under this key. If that one fails or is dropped, one of those
    /// that waited for it takes over. The future must be polled for as long as it exists, since others wait for it.
    pub async fn run<E>(&self, key: K, work: impl Future<Output = Result<V, E>>) -> Result<V, E> {
        let _leader = loop {
            match self.lead_or_follow(key).await {
                Ok(leader) => break leader,
                Err(Some(value)) => return Ok(value),
                Err(None) => {}
            }
        };
        let value = work.await?;
        let followers = self.0.borrow_mut().get_mut(&key).map(std::mem::take);
        followers.into_iter().flatten().for_each(|follower| _ = follower.send(value.clone()));
        Ok(value)
    }

    /// Returns the right to do the work. If another task is doing it, waits for that to end and returns `None`.
    pub async fn begin_or_await(&self, key: K) -> Option<Leader<'_, K, V>> {
        self.lead_or_follow(key).await.ok()
    }

    /// Returns the right to do the work, unless another task is doing it.
    pub fn try_begin(&self, key: K) -> Option<Leader<'_, K, V>> {
        let mut under_way = self.0.borrow_mut();
        let Entry::Vacant(entry) = under_way.entry(key) else { return None };
        entry.insert(Vec::new());
        Some(Leader(self, key))
    }

    /// A follower gets the leader's result, if that has shared one.
    async fn lead_or_follow(&self, key: K) -> Result<Leader<'_, K, V>, Option<V>> {
        if let Some(leader) = self.try_begin(key) {
            return Ok(leader);
        }
        let (follower, result) = oneshot::channel();
        self.0.borrow_mut().get_mut(&key).expect("it has a leader").push(follower);
        Err(result.await.ok())
    }
}

impl<K: Ord, V> Drop for Leader<'_, K, V> {
    fn drop(&mut self) {
        let _woken_after_the_borrow = self.0.0.borrow_mut().remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn followers_get_the_leaders_result_and_one_takes_over_from_a_leader_that_is_dropped() {
        let (shared, (finish, finished)) = (SingleFlight::default(), oneshot::channel());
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

    #[test]
    fn a_task_that_awaits_a_leader_goes_on_once_that_has_ended() {
        let flights = SingleFlight::<u8>::default();
        let (leader, mut follower) = (flights.try_begin(1).unwrap(), flights.begin_or_await(1).boxed_local());
        assert!((&mut follower).now_or_never().is_none());
        assert!(flights.try_begin(1).is_none() && flights.try_begin(2).is_some());
        drop(leader);
        assert!(matches!(follower.now_or_never(), Some(None)) && flights.try_begin(1).is_some());
    }
}
