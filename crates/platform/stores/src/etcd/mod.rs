//! A store in etcd, under a key prefix.
//!
//! Requests stay with one member while it answers as promptly as usual. One that is late is also sent to the next
//! member, and the first answer counts. It is not given up, since on slow disks every member is late, and giving up would
//! only add to their work. gRPC's own balancing would keep sending a share of the requests to a member that is frozen.

mod clients;
mod health;
mod releases;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::error::Error;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use etcd_client::{Client, Compare, CompareOp, DeleteOptions, GetOptions, KvClient, Txn, TxnOp};
use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use weir_host::{Host, Outage};
use weir_metastore::store::{MemberRelease, Reply, Store, StoreError, Transaction};

use self::clients::{Trust, clients_of};
pub use self::releases::name_of_member_program;

/// The flags that Weir needs on each etcd member. `journal/metadata-store.md` gives the reasons.
pub const ETCD_FLAGS: &[&str] = &[
    "--heartbeat-interval=50",
    "--election-timeout=1200",
    "--pre-vote=true",
    "--snapshot-count=10000",
    "--quota-backend-bytes=4294967296",
];

/// A request is late after twice the usual time, within these bounds. The upper one is low, because a member whose own
/// disk is slow takes twice as long as the others, and only asking those shows it.
const LATE_AFTER: (Duration, Duration) = (Duration::from_millis(300), Duration::from_millis(600));
/// A request fails once every member has been asked, and this much more time has passed.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);
/// A prompt answer shrinks the usual time to no less than this share of what it was.
const USUAL_TIME_KEPT: f64 = 0.8;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// etcd hangs up on clients that ping more often than every 5 s.
const KEEP_ALIVE: Duration = Duration::from_secs(6);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(2);
const TIMED_OUT: &str = "timed out, as it does without a majority of its members";
const MAX_REPLY_BYTES: usize = 512 << 20;

/// etcd keeps every old value until it is told not to, and Weir reads none. So etcd's history is compacted after this
/// many bytes have been written.
const HISTORY_BYTES: usize = 16 << 20;
/// What a revision adds to the history, apart from its values.
const REVISION_BYTES: usize = 1024;
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum BadEndpoints {
    #[error("no etcd endpoint was given")]
    None,
    #[error("`{0}` is not an etcd endpoint: {1}")]
    Invalid(String, Box<etcd_client::Error>),
}

pub struct EtcdStore {
    host: Host,
    prefix: String,
    endpoints: Vec<String>,
    /// There is one for each endpoint.
    clients: RefCell<Vec<Client>>,
    /// What the clients were made with.
    trust: RefCell<Option<Trust>>,
    preferred: Cell<usize>,
    /// This is about the longest that recent answers took.
    usual_time: Cell<Duration>,
    history_bytes: Cell<usize>,
    /// A store that is out of space fails only writes.
    reads: Outage,
    writes: Outage,
    known: RefCell<health::Known>,
}

/// Returns the first cause of an error, without gRPC's wrappings.
fn in_words(error: &etcd_client::Error) -> String {
    let etcd_client::Error::GRpcStatus(status) = error else { return error.to_string() };
    let cause = std::iter::successors(status.source(), |&error| error.source()).last();
    cause.map_or_else(|| status.message().into(), ToString::to_string)
}

impl EtcdStore {
    /// Creates a client, and succeeds whether or not etcd is up. An endpoint is `HOST:PORT` or a URL. Each cell needs a
    /// `prefix` of its own, such as `weir/cell0`, that is not inside another's.
    ///
    /// A host with credentials uses TLS, and accepts only members whose certificates are etcd's, and have not been revoked.
    pub async fn connect(host: &Host, endpoints: &[String], prefix: &str) -> Result<Self, BadEndpoints> {
        let trust = Trust::of(host);
        let clients = clients_of(endpoints, trust.as_ref()).await?;
        if clients.is_empty() {
            return Err(BadEndpoints::None);
        }
        Ok(Self {
            host: host.clone(),
            prefix: format!("{}/", prefix.trim_end_matches('/')),
            endpoints: endpoints.into(),
            clients: clients.into(),
            trust: trust.into(),
            preferred: Cell::new(0),
            usual_time: Cell::default(),
            history_bytes: Cell::new(0),
            reads: Outage::default(),
            writes: Outage::default(),
            known: RefCell::default(),
        })
    }

    /// Makes new clients if the host's credentials have been renewed, or it has a new revocation list. Requests that are under way keep the old ones.
    async fn follow_renewal(&self) -> Result<(), StoreError> {
        let current = Trust::of(&self.host);
        if current != *self.trust.borrow() {
            let clients = clients_of(&self.endpoints, current.as_ref()).await;
            self.clients.replace(clients.map_err(|error| StoreError(error.to_string()))?);
            self.trust.replace(current);
        }
        Ok(())
    }

    fn client(&self, member: usize) -> KvClient {
        self.clients.borrow()[member].kv_client().max_decoding_message_size(MAX_REPLY_BYTES)
    }

    fn key(&self, key: &str) -> String {
        format!("{}{key}", self.prefix)
    }

    async fn read<T>(
        &self,
        request: impl AsyncFn(KvClient) -> Result<T, etcd_client::Error>,
    ) -> Result<T, StoreError> {
        self.noted(&self.reads, "cannot read from etcd", self.ask(request).await)
    }

    fn noted<T>(
        &self,
        outage: &Outage,
        problem: &str,
        outcome: Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        match &outcome {
            Ok(_) => outage.note_success(self.host.now()),
            Err(StoreError(why)) => outage.note_failure(self.host.now(), problem, why),
        };
        outcome
    }

    /// Asks the preferred member, and another whenever those asked so far have failed or are late. The one that answers
    /// becomes the preferred member.
    async fn ask<T>(
        &self,
        request: impl AsyncFn(KvClient) -> Result<T, etcd_client::Error>,
    ) -> Result<T, StoreError> {
        self.follow_renewal().await?;
        let (first, count) = (self.preferred.get(), self.endpoints.len());
        let late_after = (self.usual_time.get() * 2).clamp(LATE_AFTER.0, LATE_AFTER.1);
        let attempt = async |member: usize| {
            let began = self.host.now();
            (member, request(self.client(member)).await, self.host.now() - began)
        };
        let mut errors = BTreeMap::new();
        let (mut unasked, mut attempts) = ((first..count).chain(0..first), FuturesUnordered::new());
        loop {
            let next = unasked.next();
            attempts.extend(next.map(&attempt));
            let limit = if next.is_some() { late_after } else { GIVE_UP_AFTER };
            let (member, why) = match self.host.timeout(limit, attempts.next()).await {
                Ok(Some((member, Ok(reply), took))) => {
                    self.preferred.set(member);
                    self.usual_time.set(took.max(self.usual_time.get().mul_f64(USUAL_TIME_KEPT)));
                    return Ok(reply);
                }
                Ok(Some((member, Err(error), _))) => {
                    if self.preferred.get() == member {
                        self.preferred.set((member + 1) % count);
                    }
                    (member, in_words(&error))
                }
                Ok(None) | Err(_) => (first, errors.remove(&first).unwrap_or_else(|| TIMED_OUT.into())),
            };
            errors.insert(member, why);
            if next.is_none() || (attempts.is_empty() && unasked.size_hint().0 == 0) {
                return Err(self.failure_of_all(&errors));
            }
        }
    }

    /// Names each reason once, with the members that have given it.
    fn failure_of_all(&self, errors: &BTreeMap<usize, String>) -> StoreError {
        let mut by_reason = BTreeMap::<&str, Vec<&str>>::new();
        for (member, endpoint) in self.endpoints.iter().enumerate() {
            by_reason
                .entry(errors.get(&member).map_or(TIMED_OUT, String::as_str))
                .or_default()
                .push(endpoint);
        }
        let each =
            by_reason.into_iter().map(|(why, members)| format!("etcd at {}: {why}", members.join(", ")));
        StoreError(Vec::from_iter(each).join("; "))
    }

    fn translate(&self, transaction: &Transaction) -> Txn {
        let conditions = transaction.conditions.iter().map(|(key, value)| match value {
            Some(value) => Compare::value(self.key(key), CompareOp::Equal, value.clone()),
            None => Compare::version(self.key(key), CompareOp::Equal, 0),
        });
        let deletes = transaction.deletes.iter().map(|keys| {
            TxnOp::delete(self.key(&keys.start), Some(DeleteOptions::new().with_range(self.key(&keys.end))))
        });
        let puts = transaction.puts.iter().map(|(key, value)| TxnOp::put(self.key(key), value.clone(), None));
        Txn::new().when(conditions.collect::<Vec<_>>()).and_then(deletes.chain(puts).collect::<Vec<_>>())
    }

    /// Compacts etcd's history now and then, so that its quota holds whatever flags it was started with.
    fn account(&self, transaction: &Transaction, revision: i64) {
        let added_bytes: usize = transaction.puts.iter().map(|(_, value)| value.len()).sum();
        self.history_bytes.set(self.history_bytes.get() + added_bytes + REVISION_BYTES);
        if self.history_bytes.get() >= HISTORY_BYTES {
            self.history_bytes.set(0);
            let (host, mut client) = (self.host.clone(), self.client(self.preferred.get()));
            self.host.spawn(async move {
                // Another cell may have compacted first. Any other failure is made up for by the next compaction.
                if let Ok(Err(error)) = host.timeout(COMPACTION_TIMEOUT, client.compact(revision, None)).await
                {
                    tracing::debug!(%error, "did not compact etcd's history");
                }
            });
        }
    }
}

impl Store for EtcdStore {
    fn releases(&self) -> LocalBoxFuture<'_, Vec<MemberRelease>> {
        Box::pin(self.ask_for_releases())
    }

    fn get<'a>(&'a self, key: &'a str) -> Reply<'a, Option<Bytes>> {
        Box::pin(self.read(async move |mut client| {
            let found = client.get(self.key(key), None).await?.take_kvs().pop();
            Ok(found.map(|entry| entry.into_key_value().1.into()))
        }))
    }

    fn range<'a>(&'a self, keys: &'a Range<String>, limit: usize) -> Reply<'a, Vec<(String, Bytes)>> {
        Box::pin(self.read(async move |mut client| {
            let limit = i64::try_from(limit).unwrap_or(i64::MAX);
            let options = GetOptions::new().with_range(self.key(&keys.end)).with_limit(limit);
            let found = client.get(self.key(&keys.start), Some(options)).await?.take_kvs();
            let entries = found.into_iter().map(|entry| entry.into_key_value()).map(|(key, value)| {
                let key = key.get(self.prefix.len()..).unwrap_or_default();
                (String::from_utf8_lossy(key).into_owned(), value.into())
            });
            Ok(entries.collect())
        }))
    }

    fn commit<'a>(&'a self, transaction: &'a Transaction) -> Reply<'a, bool> {
        let committed = self.ask(async move |mut client| {
            let reply = client.txn(self.translate(transaction)).await?;
            if let Some(header) = reply.header().filter(|_| reply.succeeded()) {
                self.account(transaction, header.revision());
            }
            Ok(reply.succeeded())
        });
        Box::pin(async move { self.noted(&self.writes, "cannot write to etcd", committed.await) })
    }

    fn is_shared(&self) -> bool {
        true
    }

    fn last_error(&self) -> Option<String> {
        self.reads.last_error().or_else(|| self.writes.last_error())
    }
}
