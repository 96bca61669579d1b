//! A simulated store. It outlives the controllers that use it, and fails on request.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_host::Host;

use super::{Reply, Store, StoreError, Transaction};

/// How long a client waits for an answer that does not come.
const TIMEOUT: Duration = Duration::from_millis(400);
const MAX_STRAGGLERS: usize = 16;
/// A delayed transaction (a straggler) is applied just before one request in this many.
const STRAGGLER_ODDS: u64 = 8;

#[derive(Clone, Debug)]
pub struct Faults {
    /// The longest round trip. Each takes between half of it and all of it.
    pub latency: Duration,
    /// Every request also waits this long inside the store, as it does in an etcd on slow disks.
    pub delay: Duration,
    /// If this is set, no client is answered.
    pub down: bool,
    /// The clients that are not answered, by the names that they connected under.
    pub cut_off: BTreeSet<String>,
    /// The share of requests that fail: lost on the way there, lost on the way back, or applied much later.
    pub unknown_percent: u8,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            latency: Duration::from_millis(2),
            delay: Duration::ZERO,
            down: false,
            cut_off: BTreeSet::new(),
            unknown_percent: 0,
        }
    }
}

/// All that a store holds at one moment. The default is an empty store.
pub type Image = BTreeMap<String, Bytes>;

/// Clones are handles to the same store.
#[derive(Clone, Default)]
pub struct MemoryStore(Rc<RefCell<State>>);

#[derive(Default)]
struct State {
    entries: Image,
    faults: Faults,
    /// The clients that are not answered, whatever the faults are set to.
    severed: BTreeSet<String>,
    /// Transactions that their senders have given up on, and that are still on their way.
    stragglers: VecDeque<Transaction>,
}

impl MemoryStore {
    /// Returns a client for one process, known as `name` to [`Faults::cut_off`].
    pub fn connect(&self, host: &Host, name: &str) -> Rc<dyn Store> {
        Rc::new(Client { host: host.clone(), name: name.into(), store: self.clone() })
    }

    pub fn set_faults(&self, change: impl FnOnce(&mut Faults)) {
        change(&mut self.0.borrow_mut().faults);
    }

    /// Cuts a client off as [`Faults::cut_off`] does, except that only [`Self::restore_severed`] ends it.
    pub fn sever(&self, client: &str) {
        self.0.borrow_mut().severed.insert(client.into());
    }

    pub fn restore_severed(&self) {
        self.0.borrow_mut().severed.clear();
    }

    pub fn image(&self) -> Image {
        self.0.borrow().entries.clone()
    }

    /// Rolls the store back, empties it or damages it, while its clients are using it.
    pub fn replace(&self, image: Image) {
        let mut state = self.0.borrow_mut();
        state.entries = image;
        state.stragglers.clear();
    }
}

impl State {
    fn apply(&mut self, transaction: &Transaction) -> bool {
        let holds = transaction.conditions.iter().all(|(key, value)| self.entries.get(key) == value.as_ref());
        if holds {
            for keys in &transaction.deletes {
                assert!(
                    !transaction.puts.iter().any(|(key, _)| keys.contains(key)),
                    "etcd would refuse this"
                );
                self.entries.extract_if(keys.clone(), |_, _| true).for_each(drop);
            }
            self.entries.extend(transaction.puts.iter().cloned());
        }
        holds
    }
}

struct Client {
    host: Host,
    name: String,
    store: MemoryStore,
}

impl Client {
    async fn request<T>(
        &self,
        transaction: Option<&Transaction>,
        serve: impl FnOnce(&mut State) -> T,
    ) -> Result<T, StoreError> {
        self.travel().await;
        let delay = self.store.0.borrow().faults.delay;
        if !delay.is_zero() {
            self.host.sleep(delay).await;
        }
        let answer = self.arrive(transaction, serve);
        self.travel().await;
        if answer.is_none() {
            self.host.sleep(TIMEOUT).await;
        }
        answer.ok_or_else(|| StoreError("timed out".into()))
    }

    async fn travel(&self) {
        let quarter = self.store.0.borrow().faults.latency / 4;
        self.host.sleep(quarter + quarter * (self.host.random() % 101) as u32 / 100).await;
    }

    fn arrive<T>(&self, transaction: Option<&Transaction>, serve: impl FnOnce(&mut State) -> T) -> Option<T> {
        let state = &mut *self.store.0.borrow_mut();
        if state.faults.down
            || state.faults.cut_off.contains(&self.name)
            || state.severed.contains(&self.name)
        {
            return None;
        }
        if self.host.random().is_multiple_of(STRAGGLER_ODDS)
            && let Some(straggler) = state.stragglers.pop_front()
        {
            state.apply(&straggler);
        }
        if self.host.random() % 100 >= state.faults.unknown_percent.into() {
            return Some(serve(state));
        }
        match self.host.random() % 3 {
            0 => drop(serve(state)),
            1 if state.stragglers.len() < MAX_STRAGGLERS => state.stragglers.extend(transaction.cloned()),
            _ => {}
        }
        None
    }
}

impl Store for Client {
    fn get<'a>(&'a self, key: &'a str) -> Reply<'a, Option<Bytes>> {
        Box::pin(self.request(None, move |state| state.entries.get(key).cloned()))
    }

    fn range<'a>(&'a self, keys: &'a Range<String>, limit: usize) -> Reply<'a, Vec<(String, Bytes)>> {
        Box::pin(self.request(None, move |state| {
            let found = state.entries.range(keys.clone()).take(limit);
            found.map(|(key, value)| (key.clone(), value.clone())).collect()
        }))
    }

    fn commit<'a>(&'a self, transaction: &'a Transaction) -> Reply<'a, bool> {
        Box::pin(self.request(Some(transaction), move |state| state.apply(transaction)))
    }

    fn is_shared(&self) -> bool {
        true
    }
}
