//! What callers are told about volumes.

use serde::Serialize;
use weir_commands::admin::ListClients;
use weir_commands::identities::{CloneSource, VolumeIdentity};
use weir_commands::pages::{ListVolumePage, Window};
use weir_commands::volumes::{ClosedFor, Compression, VolumeReport};
use weir_core::compat::Gate;
use weir_core::{CellId, Policy, VolumeId};
use weir_wire::types::usage::Caps;
use weir_wire::types::writers;

use super::NvmeTarget;
use crate::client::those_up;
use crate::request::as_text;
use crate::{Client, Listing, Named, Page, Result};

#[derive(Clone, Debug, Serialize)]
pub struct Attachment {
    #[serde(skip)]
    pub id: writers::AttachmentId,
    pub gateway: String,
    pub standbys: Vec<String>,
    pub key: Option<String>,
    pub hypervisor: String,
    /// For a caller that may not change attachments, this has zeros in place of the token, and the next two are empty.
    pub uri: String,
    pub export: Option<String>,
    pub nvme: Option<NvmeTarget>,
    pub accepts_late_writes: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Volume {
    pub name: String,
    /// A rollback changes this.
    #[serde(serialize_with = "as_text")]
    pub id: VolumeId,
    /// This stays for as long as the volume does, and no other volume gets it.
    #[serde(serialize_with = "as_text")]
    pub lasting_id: VolumeId,
    /// A client that asks a gateway for this reaches this volume or none, whoever has its name by then.
    pub export: String,
    pub cell: CellId,
    pub size_bytes: u64,
    #[serde(skip)]
    pub policy: Policy,
    pub copies: u8,
    pub stripe: Option<String>,
    pub compress: bool,
    /// What compression saves of the data that it and its snapshots keep, before redundancy.
    pub compression: Compression,
    pub flash: weir_core::FlashClass,
    /// What the nodes have cached of it and its snapshots.
    pub flash_bytes: u64,
    /// About how much has yet to be brought to flash, or taken off it, for its class.
    pub flash_left_bytes: u64,
    pub shared: bool,
    pub caps: Caps,
    /// Its own caps, and its tenant's default for each that it lacks.
    pub caps_in_force: Caps,
    pub reserved_bytes: u64,
    pub tenant: Option<String>,
    pub owner: Option<String>,
    pub attachment: Option<Attachment>,
    /// The attachments that will take over at their first write.
    pub migrations: Vec<Attachment>,
    /// The attachments of a shared volume, which all write.
    pub sharers: Vec<Attachment>,
    /// This rises with each change to the attachments.
    pub attachments_revision: u64,
    #[serde(skip)]
    pub settings_revision: u64,
    pub stored_bytes: u64,
    pub raw_bytes: u64,
    pub garbage_bytes: u64,
    pub extents: u64,
    pub striped_extents: u64,
    /// About how many separate runs each stored mebibyte lies in, from 1 to 256. It is unknown until a checkpoint.
    pub runs_per_mib: Option<u64>,
    /// The snapshot that it was cloned from, until it is flattened.
    pub origin: Option<String>,
    #[serde(skip)]
    pub identity: VolumeIdentity,
    #[serde(skip)]
    pub cloned_from: Option<CloneSource>,
    pub inherited_bytes: u64,
    pub flattening: bool,
    /// Whether some of its blocks are still in the backup or the disk that it comes from.
    pub hydrating: bool,
    /// It is being restored, or its restore has failed. Nobody can use it.
    pub closed_for: Option<ClosedFor>,
    /// Whether some of its data lacks its full redundancy. It is null until an upgrade from 0.3 is finished.
    pub degraded: Option<bool>,
    pub converting_bytes: u64,
    /// How much of what it and its snapshots can refer to is not encrypted yet. It is null if its cell does not encrypt.
    pub clear_bytes: Option<u64>,
    pub snapshots: u64,
    pub snapshot_raw_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct VolumeInUse {
    #[serde(flatten)]
    pub volume: Volume,
    /// Its clients, in words.
    pub clients: Vec<String>,
    /// Those that have gone without a goodbye, and may come back.
    pub absent: Vec<String>,
}

/// Leaves out the old copy of a volume that has just arrived in another cell.
fn each_once(cells: Vec<Vec<VolumeReport>>) -> impl Iterator<Item = VolumeReport> {
    let left = cells.iter().flatten().filter_map(|it| it.former_ids.get()).flatten().copied();
    let left = std::collections::BTreeSet::from_iter(left);
    let has_left = move |it: &VolumeReport| {
        it.closed_for.get() == Some(&ClosedFor::Leaving) && left.contains(&it.lasting_id())
    };
    cells.into_iter().flatten().filter(move |it| !has_left(it))
}

impl Attachment {
    pub(super) fn new(client: &Client, volume: &str, attachment: &writers::Attachment) -> Self {
        let (export, is_shown) =
            (attachment.export_name(volume), attachment.id != writers::AttachmentId::HIDDEN);
        Self {
            id: attachment.id,
            gateway: attachment.gateway.clone(),
            standbys: attachment.gateways().skip(1).cloned().collect(),
            key: attachment.key().map(Into::into),
            hypervisor: attachment.hypervisor().into(),
            uri: client.nbd_uri(&attachment.address, &export),
            export: is_shown.then_some(export),
            nvme: NvmeTarget::of(attachment).filter(|_| is_shown),
            accepts_late_writes: attachment.accepts_late_writes(),
        }
    }
}

impl Volume {
    pub fn attachments(&self) -> impl Iterator<Item = &Attachment> {
        self.attachment.iter().chain(&self.migrations).chain(&self.sharers)
    }

    /// Returns what means this volume, and no other that is given its name.
    pub fn named(&self) -> Named {
        Named::with_id(&self.name, self.lasting_id)
    }

    fn new(client: &Client, report: VolumeReport) -> Self {
        let with_uri = |attachment| Attachment::new(client, &report.info.name, attachment);
        Self {
            lasting_id: report.lasting_id(),
            identity: report.identity(),
            cloned_from: report.cloned_from.get().copied(),
            export: report.export_name(),
            reserved_bytes: report.info.reserved_bytes.get().map_or(0, |&it| it.min(report.info.size_bytes)),
            compress: report.info.compresses(),
            flash: report.info.flash_class(),
            flash_bytes: report.flash.get().map_or(0, |it| it.cached_bytes),
            flash_left_bytes: report.flash.get().map_or(0, |it| it.left_bytes),
            compression: report.compression.get().copied().unwrap_or_default(),
            caps_in_force: report.info.caps_in_force(),
            attachments_revision: report.attachments.revision,
            settings_revision: report.info.revision,
            attachment: report.attachments.holder.as_ref().map(with_uri),
            migrations: report.attachments.successors.iter().map(with_uri).collect(),
            sharers: report.attachments.sharers().iter().map(with_uri).collect(),
            name: report.info.name,
            id: report.info.id,
            cell: report.info.id.cell,
            size_bytes: report.info.size_bytes,
            policy: report.info.policy,
            copies: report.info.policy.copies(),
            stripe: report.info.policy.stripe().map(|stripe| stripe.to_string()),
            shared: report.info.shared,
            caps: report.info.caps,
            tenant: report.info.tenant,
            owner: report.owner,
            stored_bytes: report.stored_bytes,
            raw_bytes: report.raw_bytes,
            garbage_bytes: report.garbage_bytes,
            extents: report.extents,
            striped_extents: report.striped_extents,
            runs_per_mib: report
                .runs
                .get()
                .and_then(|runs| runs.checked_div(report.stored_bytes.div_ceil(1 << 20)))
                .map(|runs| runs.min(256)),
            origin: report.origin,
            degraded: report.is_degraded.get().copied(),
            closed_for: report.closed_for.get().copied(),
            inherited_bytes: report.inherited_bytes,
            flattening: report.info.is_flattening,
            hydrating: report.info.hydration.get().is_some(),
            converting_bytes: report.converting_bytes,
            clear_bytes: report.clear_bytes.get().copied(),
            snapshots: report.snapshots,
            snapshot_raw_bytes: report.snapshot_raw_bytes,
        }
    }
}

impl Client {
    /// Whether no volume has the name, and none has the identifier under another name.
    pub async fn is_gone(&self, volume: &Named) -> Result<bool> {
        let Some(id) = volume.id else { return Ok(self.volume_if_any(volume).await?.is_none()) };
        let listed = match self.cell_numbered(id.cell).await {
            Err(why) if why.code == weir_wire::ErrorCode::NoSuchCell => return Ok(true),
            cell => cell?.volumes_in_cell().await?,
        };
        Ok(!listed.iter().any(|it| it.info.id == id || it.first_id.get() == Some(&id)))
    }

    /// Lists the volumes in the order of their names.
    pub async fn list_volumes(&self) -> Result<Listing<Volume>> {
        let (listed, silence) = those_up(self.of_each_cell(Client::volumes_in_cell).await?)?;
        let mut volumes = Vec::from_iter(each_once(listed).map(|report| Volume::new(self, report)));
        volumes.sort_by(|a, b| a.name.cmp(&b.name));
        Listing::new(volumes, silence)
    }

    /// Fails unless every cell answers, since whoever goes on to the next page would never learn of what was left out.
    pub async fn page_of_volumes(&self, window: &Window) -> Result<Page<Volume>> {
        let call = ListVolumePage { gate: Gate::ALWAYS, window: Page::<Volume>::wanted_for(window) };
        let volumes = each_once(self.ask_all(&call).await?).map(|report| Volume::new(self, report));
        Ok(Page::first_of(volumes, window, |volume| &volume.name))
    }

    pub async fn volume(&self, volume: &Named) -> Result<Volume> {
        Ok(Volume::new(self, self.describe(volume).await?.1))
    }

    /// Also asks the gateways who uses the volume.
    pub async fn volume_in_use(&self, volume: &Named) -> Result<VolumeInUse> {
        let (cell, report) = self.describe(volume).await?;
        let list = cell.ask(&ListClients { volumes: vec![report.info.id] }).await?;
        Ok(VolumeInUse {
            volume: Volume::new(self, report),
            absent: list
                .absent
                .get()
                .into_iter()
                .flatten()
                .map(|(gateway, it)| format!("{} at {gateway}", it.name))
                .collect(),
            clients: list.in_words().map(|(_, words)| words).collect(),
        })
    }
}
