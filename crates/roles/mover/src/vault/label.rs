//! What makes a place a target: its label, its identity, and a server on which backups are safe.

use bytes::Bytes;
use futures::future::{join, join_all};
use weir_commands::shipments::Setback;
use weir_host::bucket::{Address, BucketError};
use weir_wire::refusal;

use super::catalogue::ENTRIES;
use super::{Vault, ask, passing};
use crate::mover::Result;

const LABEL: &str = "weir";
const GREETING: &[u8] = b"Weir backups, format 1\n";

/// Each cell leaves an empty object of its own there, so that another place with the same key cannot pass for its target.
fn path_of_identity(identity: u64) -> String {
    format!("identities/{identity:016x}")
}

fn wrong_bucket(why: &str) -> Setback {
    Setback::Final(refusal!(WrongBucket, "{why}"))
}

impl Vault {
    /// Tries the server, and labels a place that has no backups.
    pub async fn prepare(&self, address: &Address) -> Result<()> {
        if ask(self.bucket.get(LABEL.into())).await?.is_some() {
            return self.try_again().await;
        }
        // S3 takes any prefix, and nobody would type this one again. One that has backups already must stay within reach.
        let is_stray = |it: char| it.is_whitespace() || "?#".contains(it);
        if matches!(address, Address::S3 { prefix, .. } if prefix.contains(is_stray)) {
            return Err(wrong_bucket(
                "the URL has white space, '?' or '#', which a new target's must not have",
            ));
        }
        if self.list(ENTRIES.into()).await?.next().is_some() {
            let why = format!("it has a folder '{ENTRIES}' and no object '{LABEL}': choose another prefix");
            return Err(wrong_bucket(&why));
        }
        self.try_server().await?.map_err(passing)?;
        let label = Bytes::from([GREETING, &self.sealed(LABEL, &())].concat());
        ask(self.bucket.create(LABEL.into(), label)).await?;
        self.check_label().await
    }

    /// A bucket that takes no writes passes, since backups can be restored from it.
    pub async fn try_again(&self) -> Result<()> {
        self.check_label().await?;
        self.try_server().await.map(drop)
    }

    /// The inner error says why it takes no writes.
    async fn try_server(&self) -> Result<std::result::Result<(), BucketError>> {
        let path = format!("trial-{:016x}", self.host.random());
        if let Err(why) = self.bucket.create(path.clone(), Bytes::new()).await {
            return if let BucketError::Refused(_) = why { Ok(Err(why)) } else { Err(passing(why)) };
        }
        let is_created_again = ask(self.bucket.create(path.clone(), Bytes::new())).await;
        let removal = self.remove([path]).await;
        match is_created_again? {
            true => Err(wrong_bucket("the server ignores If-None-Match, without which backups are not safe")),
            false => removal.map(Ok),
        }
    }

    /// Gives the place its target's identity. It must have a label.
    pub async fn identify(&self) -> Result<()> {
        let Some(identity) = self.identity else { return Ok(()) };
        Self::new(&self.host, self.bucket.clone(), self.key).check_label().await?;
        ask(self.bucket.put(path_of_identity(identity), Bytes::new())).await
    }

    /// A folder whose disk is not mounted looks empty, and must not be taken for a bucket without backups.
    pub async fn check_label(&self) -> Result<()> {
        let find = async |path: String| {
            ask(self.bucket.get(path.clone())).await?.ok_or_else(|| {
                Setback::Passing(format!(
                    "the bucket has no object '{path}': it is not mounted, or has been emptied or replaced"
                ))
            })
        };
        let (label, identity) =
            join(find(LABEL.into()), join_all(self.identity.map(path_of_identity).map(&find))).await;
        let why = match label?.strip_prefix(GREETING).map(|it| self.opened(LABEL, it)) {
            Some(Ok(())) => return identity.into_iter().try_for_each(|it| it.map(drop)),
            Some(Err(_)) => "its backups have another key",
            None => "it is not Weir's, or is of a later release",
        };
        Err(wrong_bucket(&format!(
            "the bucket's label does not open: {why}, or the object '{LABEL}' is damaged"
        )))
    }
}
