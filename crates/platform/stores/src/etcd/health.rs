//! Asks each member of etcd how it is. Ordinary requests stay with one member, and so show nothing of the others.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use etcd_client::{Member, StatusResponse};
use futures::future::{join, join_all};
use weir_core::Role;
use weir_host::{Inbox, Instant, Outage, Outbox};
use weir_wire::control::spares::{EtcdHealth, EtcdSpace};

use super::{EtcdStore, in_words};

pub(super) const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// A quota changes only when its member is started again.
const QUOTA_BELIEVED_FOR: Duration = Duration::from_secs(300);
/// etcd's own default. It is assumed of a member that does not tell, since it is lower than the one in Weir's flags.
const USUAL_QUOTA_BYTES: u64 = 2 << 30;
const MAX_PAGE_BYTES: usize = 4 << 20;

/// What earlier examinations have found. The keys are places in the list of endpoints.
#[derive(Default)]
pub(super) struct Known {
    members: Vec<Member>,
    ids: BTreeMap<usize, u64>,
    quotas: BTreeMap<usize, (Instant, u64)>,
    outages: BTreeMap<usize, Outage>,
}

fn without_scheme(url: &str) -> &str {
    url.split_once("://").map_or(url, |(_, rest)| rest).trim_end_matches('/')
}

impl EtcdStore {
    /// Call this every few seconds. A member counts as unusable once it has failed for some, so a restart passes.
    pub async fn examine(&self) -> EtcdHealth {
        let _unless_invalid = self.follow_renewal().await;
        let answers = join_all((0..self.endpoints.len()).map(|nth| self.status_of(nth))).await;
        let (now, mut health, mut spaces) = (self.host.now(), EtcdHealth::default(), Vec::new());
        let known = &mut *self.known.borrow_mut();
        for (nth, (endpoint, answer)) in self.endpoints.iter().zip(&answers).enumerate() {
            let is_there = |member: &&Member| {
                known.ids.get(&nth) == Some(&member.id())
                    || member.client_urls().iter().any(|url| without_scheme(url) == without_scheme(endpoint))
            };
            let member = known.members.iter().find(is_there).map(|it| (it.id(), it.name().to_owned()));
            known.ids.extend(member.as_ref().map(|&(id, _)| (nth, id)));
            let name = member.map_or_else(|| endpoint.clone(), |(_, name)| name);
            let outage = known.outages.entry(nth).or_default();
            match answer {
                &Ok((used_bytes, quota_bytes)) => {
                    outage.note_success(now);
                    spaces.push(EtcdSpace { member: name, used_bytes, quota_bytes });
                }
                Err(why) => {
                    outage.note_failure(now, format_args!("the etcd member at {endpoint} is of no use"), why);
                    health.unusable.extend(outage.has_lasted().then(|| (name, format!("{endpoint}: {why}"))));
                }
            }
        }
        // An endpoint that has never answered may be any member's.
        if known.ids.len() == self.endpoints.len() {
            let unlisted = known.members.iter().filter(|it| !known.ids.values().any(|&id| id == it.id()));
            let name =
                |it: &Member| if it.name().is_empty() { format!("{:x}", it.id()) } else { it.name().into() };
            health.unusable.extend(unlisted.map(|it| (name(it), "it is not listed in --etcd".into())));
        }
        health.fullest = spaces.into_iter().max_by(|a, b| a.share().total_cmp(&b.share()));
        health
    }

    /// Returns the size of the member's database, and its quota.
    async fn status_of(&self, nth: usize) -> Result<(u64, u64), String> {
        let client = self.clients.borrow()[nth].clone();
        let (mut maintenance, mut cluster) = (client.maintenance_client(), client.cluster_client());
        let answers =
            self.host.timeout(ANSWER_WITHIN, join(maintenance.status(), cluster.member_list())).await;
        let checked = match answers {
            Ok((Ok(status), _)) if status.leader() == 0 => Err("it has no leader".into()),
            Ok((Ok(status), members)) => Ok((status, members)),
            Ok((Err(error), _)) => Err(in_words(&error)),
            Err(silent) => Err(silent.to_string()),
        };
        let (status, members) = checked.inspect_err(|_| _ = self.known.borrow_mut().quotas.remove(&nth))?;
        self.known.borrow_mut().ids.extend(status.header().map(|header| (nth, header.member_id())));
        if let Ok(members) = members {
            self.known.borrow_mut().members = members.members().into();
        }
        Ok((status.db_size().unsigned_abs(), self.quota_of(nth, &status).await))
    }

    /// Before 3.6, etcd gives its quota only among its metrics.
    async fn quota_of(&self, nth: usize, status: &StatusResponse) -> u64 {
        if status.db_size_quota() > 0 {
            return status.db_size_quota().unsigned_abs();
        }
        let known = self.known.borrow().quotas.get(&nth).copied();
        if let Some((_, bytes)) = known.filter(|&(at, _)| self.host.now() - at < QUOTA_BELIEVED_FOR) {
            return bytes;
        }
        let page = self
            .host
            .timeout(ANSWER_WITHIN, self.page_of(&self.endpoints[nth], "/metrics"))
            .await
            .ok()
            .flatten();
        let told = page.as_deref().and_then(quota_in);
        let bytes = told.or(known.map(|(_, bytes)| bytes)).unwrap_or(USUAL_QUOTA_BYTES);
        self.known.borrow_mut().quotas.insert(nth, (self.host.now(), bytes));
        bytes
    }

    pub(super) async fn page_of(&self, endpoint: &str, path: &str) -> Option<String> {
        let mut stream = self.host.connect(without_scheme(endpoint)).await.ok()?;
        if let Some(tls) = self.host.tls() {
            stream = tls.call(stream, Role::Etcd).await.ok()?;
        }
        let (outbox, mut inbox, writing) = (Outbox::default(), Inbox::new(stream.clone()), stream);
        // In this version of HTTP the page comes whole, and ends with the connection.
        outbox.push(Bytes::from(format!("GET {path} HTTP/1.0\r\n\r\n")));
        let _writer = self.host.spawn_scoped(async move { drop(outbox.pump(&*writing).await) });
        while inbox.buffer.len() < MAX_PAGE_BYTES && inbox.fill(inbox.buffer.len() + 1).await.is_ok() {}
        Some(String::from_utf8_lossy(&inbox.buffer).into())
    }
}

fn quota_in(metrics: &str) -> Option<u64> {
    let value = metrics.lines().find_map(|line| line.strip_prefix("etcd_server_quota_backend_bytes "))?;
    value.trim().parse::<f64>().ok().filter(|&bytes| bytes > 0.0).map(|bytes| bytes as u64)
}
