//! A store in etcd, under a key prefix.
//!
//! Requests stay with one member while it answers promptly, and move to the next as soon as it does not.
//! gRPC's own balancing would keep sending a share of them to a member that is frozen.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, DeleteOptions, GetOptions, Identity, KvClient,
    TlsOptions, Txn, TxnOp,
};
use weir_core::Role;
use weir_host::Host;
use weir_host::tls::host_name;
use weir_metastore::store::{Reply, Store, StoreError, Transaction};

/// What Weir asks of each member. `docs/control-plane.md` gives the reasons.
pub const ETCD_FLAGS: &[&str] = &[
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--pre-vote=true",
    "--snapshot-count=10000",
    "--quota-backend-bytes=4294967296",
];

const TIMEOUT: Duration = Duration::from_millis(300);
/// The timeout doubles after this many in a row, which is longer than an election. A store that is slow
/// everywhere then still gets its work done.
const TIMEOUTS_PER_DOUBLING: u32 = 6;
const MAX_DOUBLINGS: u32 = 4;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// etcd hangs up on clients that ping more often than every 5 s.
const KEEP_ALIVE: Duration = Duration::from_secs(6);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REPLY_BYTES: usize = 512 << 20;

/// etcd keeps every old value until it is told not to, and Weir reads none. It is told after this much.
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
    members: Vec<Member>,
    favourite: Cell<usize>,
    timeouts_in_a_row: Cell<u32>,
    history_bytes: Cell<usize>,
}

struct Member {
    endpoint: String,
    client: KvClient,
}

impl EtcdStore {
    /// Succeeds whether or not etcd is up. An endpoint is `HOST:PORT` or a URL. Each cell needs a
    /// `prefix` of its own, such as `weir/cell0`, that is not inside another's.
    ///
    /// A host with credentials uses TLS, and accepts only members whose certificates are etcd's.
    pub async fn connect(host: &Host, endpoints: &[String], prefix: &str) -> Result<Self, BadEndpoints> {
        let mut options = ConnectOptions::new()
            .with_connect_timeout(CONNECT_TIMEOUT)
            .with_keep_alive(KEEP_ALIVE, KEEP_ALIVE_TIMEOUT)
            .with_keep_alive_while_idle(false);
        if let Some(credentials) = host.tls().map(|tls| tls.credentials()) {
            let tls = TlsOptions::new()
                .ca_certificate(Certificate::from_pem(&credentials.authorities))
                .identity(Identity::from_pem(&credentials.certificate, &credentials.key))
                .domain_name(host_name(Role::Etcd));
            options = options.with_tls(tls);
        }
        let mut members = Vec::new();
        for endpoint in endpoints {
            let client = Client::connect([endpoint], Some(options.clone())).await;
            let client = client.map_err(|error| BadEndpoints::Invalid(endpoint.clone(), error.into()))?;
            let client = client.kv_client().max_decoding_message_size(MAX_REPLY_BYTES);
            members.push(Member { endpoint: endpoint.clone(), client });
        }
        if members.is_empty() {
            return Err(BadEndpoints::None);
        }
        Ok(Self {
            host: host.clone(),
            prefix: format!("{}/", prefix.trim_end_matches('/')),
            members,
            favourite: Cell::new(0),
            timeouts_in_a_row: Cell::new(0),
            history_bytes: Cell::new(0),
        })
    }

    fn key(&self, key: &str) -> String {
        format!("{}{key}", self.prefix)
    }

    /// Asks one member. After a failure, the next request goes to another.
    async fn ask<T>(
        &self,
        request: impl AsyncFnOnce(KvClient) -> Result<T, etcd_client::Error>,
    ) -> Result<T, StoreError> {
        let (asked, timeouts) = (self.favourite.get(), self.timeouts_in_a_row.get());
        let member = &self.members[asked];
        let limit = TIMEOUT * (1 << MAX_DOUBLINGS.min(timeouts / TIMEOUTS_PER_DOUBLING));
        let why = match self.host.timeout(limit, request(member.client.clone())).await {
            Ok(Ok(reply)) => {
                self.timeouts_in_a_row.set(self.timeouts_in_a_row.get().saturating_sub(1));
                return Ok(reply);
            }
            Ok(Err(error)) => error.to_string(),
            Err(silent) => {
                self.timeouts_in_a_row.set((timeouts + 1).min(TIMEOUTS_PER_DOUBLING * MAX_DOUBLINGS));
                silent.to_string()
            }
        };
        if self.favourite.get() == asked {
            self.favourite.set((asked + 1) % self.members.len());
        }
        Err(StoreError(format!("etcd at {}: {why}", member.endpoint)))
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
            let (host, mut client) = (self.host.clone(), self.members[self.favourite.get()].client.clone());
            self.host.spawn(async move {
                // Another cell may have been quicker. Anything else is made up for next time.
                if let Ok(Err(error)) = host.timeout(COMPACTION_TIMEOUT, client.compact(revision, None)).await
                {
                    tracing::debug!(%error, "did not compact etcd's history");
                }
            });
        }
    }
}

impl Store for EtcdStore {
    fn get<'a>(&'a self, key: &'a str) -> Reply<'a, Option<Bytes>> {
        Box::pin(self.ask(async move |mut client| {
            let found = client.get(self.key(key), None).await?.take_kvs().pop();
            Ok(found.map(|entry| entry.into_key_value().1.into()))
        }))
    }

    fn range<'a>(&'a self, keys: &'a Range<String>, limit: usize) -> Reply<'a, Vec<(String, Bytes)>> {
        Box::pin(self.ask(async move |mut client| {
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
        Box::pin(self.ask(async move |mut client| {
            let reply = client.txn(self.translate(transaction)).await?;
            if let Some(header) = reply.header().filter(|_| reply.succeeded()) {
                self.account(transaction, header.revision());
            }
            Ok(reply.succeeded())
        }))
    }

    fn is_shared(&self) -> bool {
        true
    }
}
