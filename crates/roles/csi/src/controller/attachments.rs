//! Gives volumes to nodes, and takes them back.
//!
//! No attach ever ends another node's attachment. Only a detach does, which returns once that node can write no more, and which
//! is refused for as long as the node is connected, or may be.

use std::time::{Duration, Instant};

use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;
use tonic::{Code, Status};

use super::absence::{Absence, Clients};
use super::api::{Session, if_any, is};
use super::names::{self, PROBE};
use super::seen::{Attachment, Nvme, Snapshot, Volume};
use crate::access::{Access, Form};
use crate::handover::{Handover, NodeId, hash_of};
use crate::server::{Result, required};
use crate::spec::{Attach, Attached, Detach};

/// This begins the key of each node's attachment.
const KEY: &str = "csi.";
const PATHS: usize = 2;
/// A gateway that is restarted is back within this time.
const RESTART: Duration = Duration::from_secs(3);
/// A node that has disconnected may be listed for a moment longer.
const LINGER: Duration = Duration::from_secs(2);
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);

fn key_of(node: &NodeId) -> String {
    format!("{KEY}{}", node.name)
}

/// Without `gateways`, any that is running is used.
pub async fn attach(mut weir: Session<'_>, gateways: &[String], wanted: &Attach) -> Result<Attached> {
    let id = required("node's identifier", &wanted.node_id)?;
    let (access, name) = (Access::of(wanted.volume_capability.as_ref())?, names::volume(&wanted.volume_id)?);
    let node = NodeId::parse(id)
        .ok_or_else(|| Status::not_found(format!("no node plugin has the identifier {id:?}")))?;
    let (key, mut volume) = (key_of(&node), weir.volume(name).await?);
    access.check_suits(name, volume.shared)?;
    if volume.attachment(&key).is_some() {
        weir.call_off_earlier_requests(name).await?;
        volume = weir.volume(name).await?;
    }
    if let Some(other) =
        volume.attachments.iter().find(|it| it.key.as_ref() != Some(&key) && !access.is_shared())
    {
        return Err(Status::failed_precondition(format!("'{name}' is attached to {}", other.hypervisor)));
    }
    let attachment = match volume.attachment(&key) {
        Some(attachment) => attachment.clone(),
        None => {
            let host = json!({ "nqn": node.host_nqn(), "id": node.host_id().to_string(), "addresses": node.addresses });
            let gateways = choose_gateways(&mut weir, gateways, name, &node).await?;
            let new = json!({ "gateways": gateways, "hypervisor": node.name, "host": host });
            match make(&mut weir, &volume, &key, new).await {
                // Another try has chosen other gateways.
                Err(why) if is(&why, &["attachment_conflict"]) => {
                    weir.volume(name).await?.attachment(&key).ok_or(why)?.clone()
                }
                made => made?,
            }
        }
    };
    let Some(Nvme { target, tls_key: None }) = attachment.nvme else {
        // The node cannot have used it, and it would keep the next try from other gateways.
        let volume = weir.volume(name).await?;
        if volume.attachment(&key).is_some_and(|it| it.nvme.as_ref().is_none_or(|it| it.tls_key.is_some())) {
            end(&mut weir, &volume, &key, true).await?;
        }
        return Err(Status::failed_precondition(format!(
            "each of the gateways {} needs --nvme and --nvme-from",
            attachment.gateways.join(", ")
        )));
    };
    let may_format = access.form != Form::Block && !access.is_read_only();
    let blank_at = if may_format { probe(&mut weir, &volume, &target.uuid).await? } else { None };
    Ok(Attached { publish_context: Handover { target, blank_at }.into_context() })
}

/// A pod can learn all else that its node shows a gateway, and has the node's address. So the attachment gets a password.
async fn make(weir: &mut Session<'_>, volume: &Volume, key: &str, new: Value) -> Result<Attachment> {
    let (path, mut with_password) = (volume.unchanged(&format!("/attachments/{key}")), new.clone());
    with_password["nvme_password"] = true.into();
    match weir.put(&path, Some(with_password)).await {
        // A server of 0.4.0 does not know the field, and serves no cell that has passwords.
        Err(why) if is(&why, &["needs_upgrade", "invalid_request"]) => {
            let made = weir.put(&path, Some(new)).await?;
            tracing::warn!(
                volume = volume.name,
                "the disk has no password, so any pod of its node can open it: finish Weir's upgrade"
            );
            Ok(made)
        }
        made => made,
    }
}

/// Returns a time at which the attached volume held nothing, which spares the node reading all of it before it formats it.
///
/// A volume's own figure is that of its last checkpoint. Only a snapshot's counts every write.
async fn probe(weir: &mut Session<'_>, volume: &Volume, attachment: &str) -> Result<Option<u64>> {
    let own_name = format!("{PROBE}{attachment}");
    let snapshot: Option<Snapshot> = if volume.stored_bytes == 0 && !volume.hydrating {
        match weir.put(&volume.same(&format!("/snapshots/{own_name}")), None).await {
            // There is no room for it, or another try has just deleted it.
            Err(why) if why.code() == Code::ResourceExhausted => None,
            Err(why) if is(&why, &["no_such_snapshot"]) => {
                return Box::pin(probe(weir, volume, attachment)).await;
            }
            taken => Some(taken?),
        }
    } else if volume.snapshots > 0 {
        if_any(weir.snapshot(&volume.name, &own_name).await)?
    } else {
        None
    };
    let Some(snapshot) = snapshot else { return Ok(None) };
    snapshot.delete(weir).await?;
    Ok((snapshot.stored_bytes == 0).then_some(snapshot.created))
}

async fn running_gateways(weir: &mut Session<'_>) -> Result<Vec<String>> {
    #[derive(Deserialize)]
    struct Gateways {
        running: Vec<String>,
    }
    weir.get("gateways").await.map(|Gateways { running }| running)
}

/// Prefers a gateway on the node itself. Otherwise a volume always gets the same ones, so the nodes that share it use one owner.
async fn choose_gateways(
    weir: &mut Session<'_>,
    allowed: &[String],
    volume: &str,
    node: &NodeId,
) -> Result<Vec<String>> {
    let (began, wanted) = (Instant::now(), if allowed.is_empty() { PATHS } else { allowed.len().min(PATHS) });
    let mut usable = loop {
        let mut usable = running_gateways(weir).await?;
        usable.retain(|it| allowed.is_empty() || allowed.contains(it));
        if usable.len() >= wanted || began.elapsed() >= RESTART {
            break usable;
        }
        sleep(BETWEEN_LOOKS).await;
    };
    match &usable[..] {
        [] => return Err(Status::unavailable("none of the gateways for Kubernetes is running")),
        [gateway] if wanted > 1 => tracing::warn!(
            volume,
            node = node.name,
            gateway,
            "only one gateway runs, so the disk gets one path"
        ),
        _ => {}
    }
    let is_local = |gateway: &str| gateway == node.name || node.name.split('.').next() == Some(gateway);
    usable.sort_by_cached_key(|gateway| (!is_local(gateway), hash_of(&format!("{volume} {gateway}"))));
    usable.truncate(PATHS);
    Ok(usable)
}

pub async fn detach(mut weir: Session<'_>, wanted: &Detach) -> Result<()> {
    let Some(name) = names::possible_volume(&wanted.volume_id)? else { return Ok(()) };
    let Some(mut volume) = if_any(weir.volume(name).await)? else { return Ok(()) };
    if !wanted.node_id.is_empty() {
        let Some(node) = NodeId::parse(&wanted.node_id) else { return Ok(()) };
        return end_once_left(&mut weir, &volume, &key_of(&node)).await;
    }
    loop {
        weir.call_off_earlier_requests(name).await?;
        volume = weir.volume(name).await?;
        let ours =
            volume.attachments.iter().find_map(|it| it.key.as_ref().filter(|key| key.starts_with(KEY)));
        let Some(key) = ours else { return Ok(()) };
        end_once_left(&mut weir, &volume, key).await?;
    }
}

/// Even where there is no such attachment, this calls off an attach that was given up, and awaits the fence of an earlier try.
async fn end(weir: &mut Session<'_>, volume: &Volume, key: &str, if_unused: bool) -> Result<()> {
    let path = volume.unchanged(&format!("/attachments/{key}"));
    if_any(weir.delete(&format!("{path}&if_unused={if_unused}")).await).map(drop)
}

/// A node that has died says no goodbye, and neither does one that is restarted. Kubernetes detaches such a node only on somebody's
/// word that it is gone. That word is taken if Weir sees nothing of the node either.
async fn end_once_left(weir: &mut Session<'_>, volume: &Volume, key: &str) -> Result<()> {
    let (began, mut absence) = (Instant::now(), Absence::default());
    loop {
        let attachment = match (end(weir, volume, key, true).await, volume.attachment(key)) {
            (Err(why), Some(attachment)) if is(&why, &["volume_in_use"]) => attachment,
            (outcome, _) => return outcome,
        };
        match check_is_missing(weir, volume, attachment).await {
            Ok(()) if absence.is_long_after_look(Instant::now()) => {
                tracing::warn!(
                    volume = volume.name,
                    node = attachment.hypervisor,
                    "fencing a node that has gone without a goodbye"
                );
                return end(weir, volume, key, false).await;
            }
            Ok(()) => {}
            Err(why) if began.elapsed() >= LINGER => return Err(why),
            Err(_) => absence = Absence::default(),
        }
        sleep(BETWEEN_LOOKS).await;
    }
}

async fn check_is_missing(weir: &mut Session<'_>, volume: &Volume, attachment: &Attachment) -> Result<()> {
    let running = running_gateways(weir).await?;
    let clients: Clients = weir.get(&volume.same("/clients")).await?;
    clients.check_lack(&volume.name, attachment, &running)
}
