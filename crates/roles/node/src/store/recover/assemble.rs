//! Decides which devices make up the node, and reads what each says about it.
//!
//! A disk that is late, or not mounted yet, looks just like one that is gone, and may have a blank one at its path.
//! So nothing here gives a member up: only an operator's command does.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use futures::future::join_all;
use weir_core::{DiskId, Incarnation};
use weir_device::{Device, Tier};
use weir_host::Host;

use super::identify::{DiskError, Identity, check_fit, format, identify, read_label, write_label};
use super::load::{JournalReader, JournalRecords, read_table};
use crate::format::{
    DeviceId, FlashGeometry, Frames, Label, Member, Membership, Salt, SavedMetadataVersions, SpindleGeometry,
    Table,
};
use crate::store::disk::{Condition, Disk};
use crate::store::disks::member_of;
use crate::store::spare_page::restore_saved_page;

pub enum Metadata {
    Table(Table),
    Journal(Box<JournalRecords>),
}

impl Metadata {
    fn membership(&self) -> Option<&Membership> {
        match self {
            Self::Table(table) => table.batches.iter().rev().find_map(|batch| batch.membership.as_ref()),
            Self::Journal(journal) => journal.membership.as_ref().map(|(_, it)| it),
        }
    }

    /// The incarnation that wrote it last, if that is known.
    fn writer(&self) -> Option<Incarnation> {
        self.membership()?.intact_incarnations.first().copied()
    }

    fn metadata_versions(&self) -> SavedMetadataVersions {
        match self {
            Self::Table(table) => {
                table.batches.last().map(|batch| batch.metadata_versions).unwrap_or_default()
            }
            Self::Journal(journal) => journal.metadata_versions,
        }
    }
}

pub struct DiskSet {
    pub node: DiskId,
    /// Every member, and every device that was given and cannot be used.
    pub disks: Vec<Disk>,
    pub metadata: BTreeMap<DeviceId, Metadata>,
    pub membership: Membership,
}

/// Identifies the devices, reads the metadata of the node's own, and formats the new ones. `unopened` has the paths
/// of the disks that the node should have too. It changes nothing if it refuses to start.
pub async fn assemble(
    host: &Host,
    devices: Vec<Device>,
    unopened: &[String],
    format_foreign: bool,
) -> Result<DiskSet, DiskError> {
    let identities = join_all(devices.iter().map(identify)).await;
    let node = choose_node(&devices, &identities, format_foreign)?.unwrap_or_else(|| DiskId(host.random()));
    let mut disk_set =
        DiskSet { node, disks: Vec::new(), metadata: BTreeMap::new(), membership: Membership::default() };
    let (mut own, mut others, mut unusable) = (Vec::<(Device, Label)>::new(), Vec::new(), Vec::new());
    for (device, identity) in devices.into_iter().zip(identities) {
        let Some(label) = identity.label().filter(|label| label.node == node) else {
            others.push((device, identity));
            continue;
        };
        let first = own.iter().find(|(_, first)| first.device == label.device);
        match first.map_or_else(|| check_fit(&device, &label), |(first, _)| Err(same_disk(&device, first))) {
            Ok(()) => own.push((device, label)),
            Err(error) => unusable.push((device, error)),
        }
    }
    for ((device, _), loaded) in
        own.iter().zip(join_all(own.iter().map(|(it, label)| load(it, *label))).await)
    {
        match loaded {
            Ok((disk, metadata)) => disk_set.add(disk, metadata),
            Err(error @ DiskError::LaterRelease { .. }) => return Err(error),
            Err(error) => unusable.push((device.clone(), error)),
        }
    }

    if disk_set.membership.members.is_empty() {
        // The list of members may be on a disk that is out of reach, and a new list must not compete with it.
        let unreadable = others.iter().filter_map(|(_, identity)| identity.read_error());
        if let Some(error) = unreadable.chain(unusable.iter().map(|(_, it)| it)).find(|it| it.is_transient())
        {
            return Err(error.clone());
        } else if let Some(path) = unopened.first() {
            return Err(DiskError::Incomplete { path: path.clone() });
        } else if unusable.is_empty() && own.iter().all(|(_, label)| label.tier == Tier::Flash) {
            // Spare flash holds nothing. It must not lend its identity to blank disks, which would pass for the old.
            // Nor may it take theirs, since the old may only be late.
            others.extend(own.drain(..).map(|(device, label)| (device, Identity::Labelled(label))));
            (disk_set.node, disk_set.disks, disk_set.metadata) =
                (DiskId(host.random()), Vec::new(), BTreeMap::new());
        }
    }
    for (_, label) in own {
        unusable.extend(disk_set.make_label_durable(label).await.err());
    }
    // One at a time, so that a second path to a disk shows the label that was written through the first.
    for (device, identity) in others {
        if let Err(error) = disk_set.adopt(host, &device, identity, format_foreign).await {
            unusable.push((device, error));
        }
    }
    if disk_set.disks.is_empty() {
        return Err(unusable.pop().map_or(DiskError::NoDisks, |(_, error)| error));
    }
    disk_set.update_members(host, unusable);
    Ok(disk_set)
}

fn same_disk(device: &Device, other: &Device) -> DiskError {
    DiskError::SameDisk { path: device.config().path.clone(), other: other.config().path.clone() }
}

/// Returns the node identity that most devices have.
pub fn elect(identities: &[Identity]) -> Option<DiskId> {
    let labels = || identities.iter().filter_map(Identity::label);
    let votes = |node| {
        let count = |tier| labels().filter(|label| label.node == node && label.tier == tier).count();
        // Only one flash device has the journal, so all have one vote. A tie goes to the spindles, which have the data.
        (count(Tier::Slow) + count(Tier::Flash).min(1), count(Tier::Slow), count(Tier::Flash))
    };
    labels().map(|label| label.node).min_by_key(|&node| Reverse(votes(node)))
}

/// Returns the node identity that most devices have, or None if the node is new. One of its devices that no
/// longer fits its label is probably a mistake in the configuration, and stops the start. With
/// `format_foreign` it is only left out.
fn choose_node(
    devices: &[Device],
    identities: &[Identity],
    format_foreign: bool,
) -> Result<Option<DiskId>, DiskError> {
    let node = elect(identities);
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
    let metadata = read_metadata(device, label).await.map_err(|error| DiskError::io(device, &error))?;
    if let Some(geometry) = SpindleGeometry::of(label.size_bytes).filter(|_| label.tier == Tier::Slow)
        && let Err(error) = restore_saved_page(device, label.device, geometry).await
    {
        // The health check of a failed device will try the restore again.
        device.fail(&format!("its interrupted writes cannot be repaired: {error}"));
    }
    let disk = Disk::new(label.device, device.clone(), label.size_bytes, Condition::Working);
    disk.secret.set(label.secret);
    Ok((disk, metadata))
}

pub async fn read_metadata(device: &Device, label: Label) -> io::Result<Metadata> {
    let (frames, salt) = (Frames(label.device), Salt(label.node));
    match (label.tier, SpindleGeometry::of(label.size_bytes), FlashGeometry::of(label.size_bytes)) {
        (Tier::Slow, Some(geometry), _) => Ok(Metadata::Table(read_table(device, frames, geometry).await?)),
        (Tier::Flash, _, Some(geometry)) => Ok(Metadata::Journal(
            JournalReader { device, frames, secret: label.secret.map(Frames), salt, geometry }
                .read_records()
                .await?
                .into(),
        )),
        _ => Err(io::Error::other("its label gives a size that is too small")),
    }
}

impl DiskSet {
    /// Merges the metadata versions of all devices, but for copies that a later one has grown out of. Those would bring
    /// back terms that have long been validated, which makes any restore look harmful.
    pub fn metadata_versions(&self) -> SavedMetadataVersions {
        let is_outdated = |&(&id, copy): &(&DeviceId, &Metadata)| {
            let Some(writer) = copy.writer() else { return false };
            let is_later =
                |other: &&Metadata| other.metadata_versions().revision > copy.metadata_versions().revision;
            // The incarnation that moved the journal away had read it.
            let was_left = |member: &Member| member.device == id && member.left_by.get() == Some(&writer);
            let is_former_journal = matches!(copy, Metadata::Journal(_))
                && self.membership.journal != Some(id)
                && (self.membership.intact_incarnations.contains(&writer)
                    || self.membership.members.iter().any(was_left));
            self.metadata
                .values()
                .filter(is_later)
                .any(|later| is_former_journal || later.writer() == Some(writer))
        };
        let copies = self.metadata.iter().filter(|copy| !is_outdated(copy));
        SavedMetadataVersions::merge(&Vec::from_iter(copies.map(|(_, copy)| copy.metadata_versions())))
    }

    /// Formats a device that is not the node's yet, unless it only has the path of a member that is absent.
    async fn adopt(
        &mut self,
        host: &Host,
        device: &Device,
        identity: Identity,
        format_foreign: bool,
    ) -> Result<(), DiskError> {
        let is_absent = |member: &Member| self.disks.iter().all(|disk| disk.id != member.device);
        // Another node's disk, while one of this node's is away, suggests that the two have been exchanged.
        let may_be_swapped = identity.label().is_some() && self.membership.members.iter().any(is_absent);
        identity.check_formattable(device, format_foreign && !may_be_swapped)?;
        let path = &device.config().path;
        if self.membership.members.iter().any(|member| member.path == *path && is_absent(member)) {
            tracing::error!(
                disk = path,
                "this is not the disk that was here, which counts as missing: mount it or plug it in, or give it \
                 up with `weir disk add`"
            );
            // The path is opened again and again, until it leads to the member.
            device.close();
            return Ok(());
        }
        let label = read_label(device).await?;
        let in_use = self.disks.iter().find(|disk| label.is_some_and(|label| label.device == disk.id));
        if let Some(first) = in_use.and_then(|disk| disk.device.as_ref()) {
            return Err(same_disk(device, first));
        }
        let metadata = match device.config().tier {
            Tier::Slow => Metadata::Table(Table::default()),
            Tier::Flash => Metadata::Journal(Box::default()),
        };
        self.add(format(host, self.node, device.clone()).await?, metadata);
        Ok(())
    }

    fn add(&mut self, disk: Disk, metadata: Metadata) {
        let age =
            |it: &Membership| (it.revision, it.members.iter().map(|member| member.covered_sequence).max());
        if let Some(membership) =
            metadata.membership().filter(|membership| age(membership) > age(&self.membership))
        {
            self.membership = membership.clone();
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

    /// Updates the membership from the devices that were found. An absent member counts as missing.
    fn update_members(&mut self, host: &Host, mut unusable: Vec<(Device, DiskError)>) {
        let membership = &mut self.membership;
        let is_new = |disk: &&Disk| membership.members.iter().all(|member| member.device != disk.id);
        let new_members: Vec<_> = self.disks.iter().filter(is_new).map(member_of).collect();
        for mut member in std::mem::take(&mut membership.members) {
            let tier = if member.is_flash { Tier::Flash } else { Tier::Slow };
            if let Some(disk) = self.disks.iter().find(|disk| disk.id == member.device) {
                member.path = disk.path.clone();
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
