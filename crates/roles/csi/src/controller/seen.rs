//! Volumes and snapshots as they were last seen. A request that changes one names what was seen, so Weir refuses it once its
//! reasons no longer hold, even if it is repeated with a newer tag.

use serde::Deserialize;
use serde_json::Value;
use tonic::Status;

use super::api::{Session, is};
use super::names;
use super::settings::Caps;
use crate::handover::Target;
use crate::server::Result;

/// Of the calls that come at once, one wins each round, and a volume has at most 64 nodes.
const MAX_LOOKS: usize = 128;
const OUTDATED: &[&str] = &["attachments_changed", "already_attached", "volume_changed", "overtaken"];
/// No node has this key.
const NOBODY: &str = "csi-nobody";

#[derive(Deserialize)]
pub struct Volume {
    pub name: String,
    lasting_id: String,
    pub size_bytes: u64,
    pub stored_bytes: u64,
    pub copies: u8,
    pub stripe: Option<String>,
    pub compress: bool,
    pub flash: String,
    pub caps: Caps,
    pub shared: bool,
    pub origin: Option<String>,
    pub snapshots: u64,
    pub hydrating: bool,
    pub attachments: Vec<Attachment>,
    attachments_revision: u64,
    settings_revision: u64,
}

#[derive(Clone, Deserialize)]
pub struct Attachment {
    pub key: Option<String>,
    pub hypervisor: String,
    pub gateways: Vec<String>,
    pub nvme: Option<Nvme>,
}

#[derive(Clone, Deserialize)]
pub struct Nvme {
    #[serde(flatten)]
    pub target: Target,
    pub tls_key: Option<String>,
}

#[derive(Deserialize)]
pub struct Snapshot {
    /// `VOLUME@NAME`.
    pub name: String,
    id: String,
    pub volume: String,
    pub created: u64,
    pub size_bytes: u64,
    pub stored_bytes: u64,
    /// A server of 0.4.0 does not say.
    #[serde(default)]
    passing: bool,
}

#[derive(Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    pub next: Option<String>,
}

impl Volume {
    pub fn attachment(&self, key: &str) -> Option<&Attachment> {
        self.attachments.iter().find(|it| it.key.as_deref() == Some(key))
    }

    /// A creation takes several requests, and its last raises this revision. So does any attach.
    pub fn is_finished(&self) -> bool {
        self.attachments_revision > 0
    }

    pub async fn finish(&self, weir: &mut Session<'_>) -> Result<()> {
        weir.delete(&self.unchanged(&format!("/attachments/{NOBODY}"))).await
    }

    /// Returns a path below the volume that leads to no other volume of its name.
    pub fn same(&self, below: &str) -> String {
        format!("volumes/{}{below}?id={}", self.name, self.lasting_id)
    }

    /// Returns one that is also refused after any later attach or detach.
    pub fn unchanged(&self, below: &str) -> String {
        format!("{}&revision={}", self.same(below), self.attachments_revision)
    }

    pub async fn set(&mut self, weir: &mut Session<'_>, setting: &str, body: Value) -> Result<()> {
        let path = format!("{}&settings_revision={}", self.unchanged(setting), self.settings_revision);
        *self = weir.put(&path, Some(body)).await?;
        Ok(())
    }
}

impl Snapshot {
    pub fn own_name(&self) -> &str {
        self.name.split_once('@').map_or("", |(_, own)| own)
    }

    /// Whether it is only a step of some call, and nobody's to keep.
    pub fn is_a_step(&self) -> bool {
        self.passing || names::is_probe(self.own_name())
    }

    pub async fn delete(&self, weir: &mut Session<'_>) -> Result<()> {
        weir.delete(&format!("volumes/{}/snapshots/{}?id={}", self.volume, self.own_name(), self.id)).await
    }
}

impl Session<'_> {
    pub async fn volume(&mut self, name: &str) -> Result<Volume> {
        self.get(&format!("volumes/{name}")).await
    }

    pub async fn snapshot(&mut self, volume: &str, own_name: &str) -> Result<Snapshot> {
        self.get(&format!("volumes/{volume}/snapshots/{own_name}")).await
    }

    /// A request that was given up can land until the next change of its volume, even if that does not exist yet. So whoever
    /// finds nothing to do makes this change, and looks again.
    pub async fn call_off_earlier_requests(&mut self, volume: &str) -> Result<()> {
        self.delete(&format!("volumes/{volume}/attachments/{NOBODY}")).await
    }
}

/// Runs `attempt`, which begins with a look, again whenever something has changed under it.
pub async fn decide<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    for _ in 0..MAX_LOOKS {
        match attempt().await {
            Err(why) if is(&why, OUTDATED) => {}
            outcome => return outcome,
        }
    }
    Err(Status::aborted("others keep changing the volume"))
}
