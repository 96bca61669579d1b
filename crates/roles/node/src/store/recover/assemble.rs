//! Decides which devices make up the node, and reads what each says about it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use futures::future::join_all;
use weir_core::DiskId;
use weir_device::{Device, Tier};
use weir_host::Host;

use super::identify::{DiskError, Identity, check_fit, format, identify, write_label};
use super::load::{JournalReader, JournalRecords, read_table};
use crate::format::{
    DeviceId, FlashGeometry, Frames, Label, Membership, Salt, SavedMetadataVersions, SpindleGeometry, Table,
};
use crate::store::disk::{Condition, Disk};
use crate::store::disks::member_of;
use crate::store::spare_page::restore_saved_page;

pub enum Metadata {
    Table(Table),
    Journal(Box<JournalRecords>),
}

pub struct DiskSet {
    pub node: DiskId,
    /// Every member, and every device that was given and cannot be used.
    pub disks: Vec<Disk>,
    pub metadata: BTreeMap<DeviceId, Metadata>,
    pub membership: Membership,
    pub metadata_versions: SavedMetadataVersions,
}

/// Identifies the devices, formats the new ones, and reads the metadata of all. It changes nothing if it
/// refuses to start.
pub async fn assemble(host: &Host, devices: Vec<Device>, format_foreign: bool) -> Result<DiskSet, DiskError> {
    let identities = join_all(devices.iter().map(identify)).await;
    let node = choose_node(&devices, &identities, format_foreign)?.unwrap_or_else(|| DiskId(host.random()));
    let (mut labels, mut loads) = (Vec::new(), Vec::new());
    for (device, identity) in devices.into_iter().zip(identities) {
        // A second device with the same label is a copy of the first.
        let label = identity.label().filter(|label| label.node == node && !labels.contains(label));
        labels.extend(label.filter(|label| check_fit(&device, label).is_ok()));
        loads.push(async move {
            let loaded = match label {
                Some(label) => load(&device, label).await,
                None => prepare(host, node, &device, identity, format_foreign).await,
            };
            loaded.map_err(|error| (device, error))
        });
    }

    let mut disk_set = DiskSet {
        node,
        disks: Vec::new(),
        metadata: BTreeMap::new(),
        membership: Membership::default(),
        metadata_versions: SavedMetadataVersions::default(),
    };
    let mut unusable = Vec::new();
    for found in join_all(loads).await {
        match found {
            Ok((disk, metadata)) => disk_set.add(disk, metadata),
            Err((_, error @ DiskError::LaterRelease { .. })) => return Err(error),
            Err(failure) => unusable.push(failure),
        }
    }
    for label in labels {
        unusable.extend(disk_set.make_label_durable(label).await.err());
    }
    if disk_set.disks.is_empty() {
        return Err(unusable.pop().map_or(DiskError::NoDisks, |(_, error)| error));
    }
    disk_set.update_members(host, unusable);
    Ok(disk_set)
}

/// Returns the node identity that most devices have, or None if the node is new. One of its devices that no
/// longer fits its label is probably a mistake in the configuration, and stops the start. With
/// `format_foreign` it is only left out.
fn choose_node(
    devices: &[Device],
    identities: &[Identity],
    format_foreign: bool,
) -> Result<Option<DiskId>, DiskError> {
    let labels = || identities.iter().filter_map(Identity::label);
    let votes = |node| labels().filter(|label| label.node == node).count();
    let node = labels().map(|label| label.node).min_by_key(|&node| Reverse(votes(node)));
    for (device, identity) in devices.iter().zip(identities) {
        match identity {
            Identity::Labelled(label) if Some(label.node) == node && !format_foreign => {
                check_fit(device, label)?
            }
            // A node that has some of its disks starts without the others. A new one starts only with all of them.
            _ if node.is_some() => {}
            Identity::Foreign(error @ DiskError::OtherFormat { .. }) => return Err(error.clone()),
            _ => identity.check_formattable(device, format_foreign)?,
        }
    }
    Ok(node)
}

async fn load(device: &Device, label: Label) -> Result<(Disk, Metadata), DiskError> {
    check_fit(device, &label)?;
    let metadata = read_metadata(device, label).await.map_err(|error| DiskError::io(device, &error))?;
    if let Some(geometry) = SpindleGeometry::of(label.size_bytes).filter(|_| label.tier == Tier::Slow)
        && let Err(error) = restore_saved_page(device, label.device, geometry).await
    {
        // The health check of a failed device will try the restore again.
        device.fail(&format!("its interrupted writes cannot be repaired: {error}"));
    }
    Ok((Disk::new(label.device, device.clone(), label.size_bytes, Condition::Working), metadata))
}

pub async fn read_metadata(device: &Device, label: Label) -> io::Result<Metadata> {
    let (frames, salt) = (Frames(label.device), Salt(label.node));
    match (label.tier, SpindleGeometry::of(label.size_bytes), FlashGeometry::of(label.size_bytes)) {
        (Tier::Slow, Some(geometry), _) => Ok(Metadata::Table(read_table(device, frames, geometry).await?)),
        (Tier::Flash, _, Some(geometry)) => Ok(Metadata::Journal(
            JournalReader { device, frames, salt, geometry }.read_records().await?.into(),
        )),
        _ => Err(io::Error::other("its label gives a size that is too small")),
    }
}

async fn prepare(
    host: &Host,
    node: DiskId,
    device: &Device,
    identity: Identity,
    format_foreign: bool,
) -> Result<(Disk, Metadata), DiskError> {
    identity.check_formattable(device, format_foreign)?;
    let metadata = match device.config().tier {
        Tier::Slow => Metadata::Table(Table::default()),
        Tier::Flash => Metadata::Journal(Box::default()),
    };
    Ok((format(host, node, device.clone()).await?, metadata))
}

impl DiskSet {
    fn add(&mut self, disk: Disk, metadata: Metadata) {
        let (membership, metadata_versions) = match &metadata {
            Metadata::Table(table) => (
                table.batches.iter().rev().find_map(|batch| batch.membership.as_ref()),
                table.batches.last().map(|batch| batch.metadata_versions).unwrap_or_default(),
            ),
            Metadata::Journal(journal) => {
                (journal.membership.as_ref().map(|(_, it)| it), journal.metadata_versions)
            }
        };
        let age =
            |it: &Membership| (it.revision, it.members.iter().map(|member| member.covered_sequence).max());
        if let Some(membership) = membership.filter(|membership| age(membership) > age(&self.membership)) {
            self.membership = membership.clone();
        }
        if metadata_versions.revision > self.metadata_versions.revision {
            self.metadata_versions = metadata_versions;
        }
        self.metadata.insert(disk.id, metadata);
        self.disks.push(disk);
    }

    /// Writes the label again if the device is not a member yet, because it may become one only once its
    /// label is durable. It may have been formatted by a run that ended too soon, which left the label only
    /// in the device's cache.
    async fn make_label_durable(&mut self, label: Label) -> Result<(), (Device, DiskError)> {
        let is_member = self.membership.members.iter().any(|member| member.device == label.device);
        let place = self.disks.iter().position(|disk| disk.id == label.device).filter(|_| !is_member);
        if let Some(place) = place
            && let Some(device) = self.disks[place].device.clone()
            && let Err(error) = write_label(&device, label).await
        {
            self.disks.remove(place);
            self.metadata.remove(&label.device);
            return Err((device, error));
        }
        Ok(())
    }

    /// Updates the membership from the devices that were found. An absent member has been replaced if a new
    /// device has its path. Otherwise it counts as missing.
    fn update_members(&mut self, host: &Host, mut unusable: Vec<(Device, DiskError)>) {
        let membership = &mut self.membership;
        let is_new = |disk: &&Disk| membership.members.iter().all(|member| member.device != disk.id);
        let new_members: Vec<_> = self.disks.iter().filter(is_new).map(member_of).collect();
        for mut member in std::mem::take(&mut membership.members) {
            let tier = if member.is_flash { Tier::Flash } else { Tier::Slow };
            if let Some(disk) = self.disks.iter().find(|disk| disk.id == member.device) {
                member.path = disk.path.clone();
            } else if new_members.iter().any(|new| new.path == member.path) {
                tracing::warn!(
                    disk = member.path,
                    "a disk has been emptied or replaced, and what it held is given up"
                );
                let held_data =
                    !member.is_flash || membership.journal.take_if(|id| *id == member.device).is_some();
                membership.intact_incarnations.retain(|_| !held_data);
                continue;
            } else {
                let is_it = |(device, _): &(Device, _)| {
                    device.config().path == member.path && device.config().tier == tier
                };
                self.disks.push(match unusable.iter().position(is_it).map(|at| unusable.remove(at)) {
                    Some((device, error)) => unusable_disk(member.device, device, member.size_bytes, &error),
                    None => Disk::missing(member.device, member.path.clone(), tier, member.size_bytes),
                });
            }
            self.disks
                .iter()
                .filter(|disk| disk.id == member.device)
                .for_each(|it| it.is_draining.set(member.draining));
            membership.members.push(member);
        }
        membership.members.extend(new_members);
        for (device, error) in unusable {
            self.disks.push(unusable_disk(DeviceId(host.random()), device, 0, &error));
        }
        if membership.journal.is_none() {
            let flash = self
                .disks
                .iter()
                .filter(|disk| disk.tier == Tier::Flash && disk.is_working() && !disk.is_draining.get());
            membership.journal = flash.min_by_key(|disk| Reverse(disk.size_bytes)).map(|disk| disk.id);
            // Whatever an earlier journal has left on that device is out of date.
            if let Some(Metadata::Journal(earlier)) =
                membership.journal.and_then(|id| self.metadata.get_mut(&id))
            {
                **earlier =
                    JournalRecords { last_sequence: earlier.last_sequence, ..JournalRecords::default() };
            }
        }
    }
}

fn unusable_disk(id: DeviceId, device: Device, size_bytes: u64, error: &DiskError) -> Disk {
    tracing::error!(%error, "a disk cannot be used");
    Disk::new(id, device, size_bytes, Condition::Unusable(error.to_string()))
}
