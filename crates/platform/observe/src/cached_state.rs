//! Copies the role's state for the HTTP thread, seldom enough that no client can keep the role busy.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::{Notify, watch};
use weir_host::Host;

/// A role that has not answered after this long counts as stuck.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);

pub struct CachedState<T> {
    pub value: T,
    taken: Instant,
    rendered: OnceLock<Bytes>,
}

impl<T> CachedState<T> {
    /// Returns the rendered state. It is rendered once, and shared by all who ask.
    pub fn body(&self, render: impl FnOnce() -> String) -> Bytes {
        self.rendered.get_or_init(|| render().into()).clone()
    }
}

pub struct StateCache<T> {
    /// How long one copy of the state is reused, which is also the least time between two copies.
    fresh_for: Duration,
    wanted: Arc<Notify>,
    latest: watch::Receiver<Option<Arc<CachedState<T>>>>,
}

impl<T: 'static> StateCache<T> {
    /// `look` runs on the thread of `host`, and only when somebody is waiting for it.
    pub fn of(host: &Host, fresh_for: Duration, look: impl AsyncFn() -> T + 'static) -> Self {
        let (wanted, (publish, latest)) = (Arc::new(Notify::new()), watch::channel(None));
        let (asked, clock) = (wanted.clone(), host.clone());
        host.spawn(async move {
            loop {
                asked.notified().await;
                let value = look().await;
                publish.send_replace(Some(Arc::new(CachedState {
                    value,
                    taken: Instant::now(),
                    rendered: OnceLock::new(),
                })));
                clock.sleep(fresh_for).await;
            }
        });
        Self { fresh_for, wanted, latest }
    }

    /// Returns a recent copy of the state, or None if the role's thread is stuck.
    pub async fn fresh(&self) -> Option<Arc<CachedState<T>>> {
        let mut latest = self.latest.clone();
        let known =
            latest.borrow_and_update().clone().filter(|cached| cached.taken.elapsed() < self.fresh_for);
        if known.is_some() {
            return known;
        }
        self.wanted.notify_one();
        tokio::time::timeout(REFRESH_TIMEOUT, latest.changed()).await.ok()?.ok()?;
        latest.borrow().clone()
    }
}
