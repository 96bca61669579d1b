//! Decides which devices make up the node, and reads what each says about it.
//!
//! A disk that is late, or not mounted yet, looks just like one that is gone, and may have a blank one at its path.
//! So nothing here changes a list of members: only an operator's command does.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use futures::future::join_all;
use weir_core::compat::Added;
use weir_core::{DiskId, Incarnation};
use weir_device::{Device, Tier};
use weir_host::Host;

use super::identify::{DiskError, Identity, check_fit, format, identify, read_label, write_label};
use super::load::{JournalReader, JournalRecords, read_table};
use super::straggler::Straggler;
use crate::format::{
    DeviceId, FlashGeometry, Frames, Label, Member, Membership, Salt, SavedMetadataVersions, SpindleGeometry,
    Table,
};
use crate::store::Flags;
use crate::store::disk::{Condition, Disk};
use crate::store::members::member_of;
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

/// Which disks a store is opened on.
#[derive(Clone)]
pub struct Opening {
    /// The identity in their labels.
    pub node: DiskId,
    pub founding: Founding,
    /// Whether founding may format a disk that holds something else.
    pub format_foreign: bool,
    /// Founding may format the disks with this identity, which are known to hold nothing.
    pub unused: Option<DiskId>,
    /// The last store has seen that the journal lacks a durable frame, which the disks alone may not show.
    pub has_old_journal: bool,
    pub flags: Flags,
    /// The members whose paths are withdrawn, if the last store knows. A command may have named any other.
    pub withdrawn: Option<BTreeSet<DeviceId>>,
    pub straggler: Straggler,
}

/// Whether disks that have no list of members are formatted, and made into a new one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Founding {
    Never,
    /// A disk that a new node cannot use is probably a mistake in its flags.
    WithAll,
    WithAny,
}

/// Identifies the devices, and reads the metadata of the node's own. It changes nothing if it refuses to start.
pub async fn assemble(host: &Host, devices: Vec<Device>, opening: &Opening) -> Result<DiskSet, DiskError> {
    let Opening { node, founding, format_foreign, unused, .. } = *opening;
    let identities = join_all(devices.iter().map(identify)).await;
    check_flags(&devices, &identities, opening)?;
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
    let loads = own.iter().map(|(device, label)| (device, load(device, *label)));
    for ((device, _), loaded) in own.iter().zip(opening.straggler.read_all(host, loads).await) {
        match loaded {
            Ok((disk, metadata)) => disk_set.add(disk, metadata),
            Err(error @ DiskError::LaterRelease { .. }) => return Err(error),
            Err(error) => unusable.push((device.clone(), error)),
        }
    }

    let withdrawn = (opening.withdrawn.clone())
        .unwrap_or_else(|| opening.flags.withdrawn(&disk_set.membership.members, &disk_set.disks));
    disk_set.disks.retain(|disk| !withdrawn.contains(&disk.id));
    disk_set.metadata.retain(|id, _| !withdrawn.contains(id));
    if !withdrawn.is_empty() && disk_set.disks.is_empty() {
        return Err(DiskError::NoList);
    }
    let repairs =
        disk_set.disks.iter().filter_map(|it| Some((it.device.as_ref()?, repair_interrupted_write(it))));
    opening.straggler.read_all(host, repairs).await;

    if disk_set.membership.members.is_empty() {
        // The list of members may be on a disk that cannot be read, and a new list must not compete with it.
        let unreadable = others.iter().filter_map(|(_, identity)| identity.read_error());
        if !own.is_empty()
            && let Some(error) =
                unreadable.chain(unusable.iter().map(|(_, it)| it)).find(|it| it.is_transient())
        {
            return Err(error.clone());
        } else if founding == Founding::Never {
            return Err(DiskError::NoList);
        }
        for (_, label) in own {
            unusable.extend(disk_set.make_label_durable(label).await.err());
        }
        // One at a time, so that a second path to a disk shows the label that was written through the first.
        for (device, identity) in others {
            // Only the controller knows whether another node needs a disk that has a label.
            let format_foreign = format_foreign
                && (founding == Founding::WithAll || identity.label().is_none())
                || identity.label().is_some_and(|label| Some(label.node) == unused);
            if let Err(error) = disk_set.adopt(host, &device, identity, format_foreign).await {
                unusable.push((device, error));
            }
        }
        disk_set.membership.members = disk_set.disks.iter().map(member_of).collect();
    } else {
        unusable.extend(disk_set.set_former_members_aside());
        for (device, identity) in others {
            let blank = DiskError::Blank { path: device.config().path.clone() };
            let why = identity.check_formattable(&device, false).err().unwrap_or(blank);
            unusable.push((device, why));
        }
    }
    if disk_set.membership.members.is_empty() {
        // The node waits if any of its disks may yet work.
        unusable.sort_by_key(|(_, error)| error.is_transient());
        return Err(unusable.pop().map_or(DiskError::NoDisks, |(_, error)| error));
    }
    let mut vacated = opening.flags.vacated(&disk_set.membership.members, &disk_set.disks, &withdrawn);
    disk_set.remember_vacated(&vacated, !withdrawn.is_empty());
    disk_set.update_members(host, unusable);
    disk_set.rename_ousted_members(&vacated, &withdrawn);
    for disk in &mut disk_set.disks {
        (disk.is_withdrawn, disk.vacated_path) = (withdrawn.contains(&disk.id), vacated.remove(&disk.id));
    }
    Ok(disk_set)
}

fn same_disk(device: &Device, other: &Device) -> DiskError {
    DiskError::SameDisk { path: device.config().path.clone(), other: other.config().path.clone() }
}

/// A disk that a new node cannot use stops the start.
fn check_flags(devices: &[Device], identities: &[Identity], opening: &Opening) -> Result<(), DiskError> {
    let needs_all = opening.founding == Founding::WithAll && identities.iter().all(|it| it.label().is_none());
    for (device, identity) in devices.iter().zip(identities) {
        match identity {
            _ if !needs_all => {}
            Identity::Foreign(error @ DiskError::OtherFormat { .. }) => return Err(error.clone()),
            _ => identity.check_formattable(device, opening.format_foreign)?,
        }
    }
    Ok(())
}

async fn load(device: &Device, label: Label) -> Result<(Disk, Metadata), DiskError> {
    let metadata = read_metadata(device, label).await.map_err(|error| DiskError::io(device, &error))?;
    Ok((Disk::working(device.clone(), label), metadata))
}

async fn repair_interrupted_write(disk: &Disk) {
    if let Some((device, geometry)) = disk.device.as_ref().zip(disk.spindle_geometry())
        && let Err(error) = restore_saved_page(device, disk.id, geometry).await
    {
        // The health check of a failed device will try the restore again.
        device.fail(&format!("its interrupted writes cannot be repaired: {error}"));
    }
}

pub async fn read_metadata(device: &Device, label: Label) -> io::Result<Metadata> {
    let (frames, salt) = (Frames(label.device), Salt(label.node));
    match (
        label.tier,
        SpindleGeometry::of(label.size_bytes),
        FlashGeometry::of(label.size_bytes, label.has_long_journal),
    ) {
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

    /// Returns the devices that have the node's label, and that its list no longer has.
    fn set_former_members_aside(&mut self) -> Vec<(Device, DiskError)> {
        let is_member = |id| self.membership.members.iter().any(|member| member.device == id);
        self.metadata.retain(|&id, _| is_member(id));
        let former = self.disks.extract_if(.., |disk| !is_member(disk.id));
        former.filter_map(|disk| Some((disk.device?, DiskError::FormerMember { path: disk.path }))).collect()
    }

    /// Formats a device for a list that is being founded.
    async fn adopt(
        &mut self,
        host: &Host,
        device: &Device,
        identity: Identity,
        format_foreign: bool,
    ) -> Result<(), DiskError> {
        identity.check_formattable(device, format_foreign)?;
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

    /// Writes the label again, because a device may become a member only once its
    /// label is durable. It may have been formatted by a run that ended too soon, which left the label only
    /// in the device's cache.
    async fn make_label_durable(&mut self, label: Label) -> Result<(), (Device, DiskError)> {
        if let Some(place) = self.disks.iter().position(|disk| disk.id == label.device)
            && let Some(device) = self.disks[place].device.clone()
            && let Err(error) = write_label(&device, label).await
        {
            self.disks.remove(place);
            self.metadata.remove(&label.device);
            return Err((device, error));
        }
        Ok(())
    }

    /// The list is about to lose those paths, and the absent member may come only after another start.
    fn remember_vacated(&mut self, vacated: &BTreeMap<DeviceId, String>, has_withdrawn_any: bool) {
        let (version, members) =
            (self.metadata_versions().metadata_versions.cluster_version, &self.membership.members);
        let new = members.iter().filter_map(|it| Some((vacated.get(&it.device)?.clone(), it.is_flash)));
        // A copy of the node has other flags, and must not look among its original's disks.
        let earlier =
            self.membership.vacated_paths.get().filter(|_| !has_withdrawn_any).into_iter().flatten().cloned();
        let is_free = |(path, _): &(String, bool)| self.disks.iter().all(|disk| disk.path != *path);
        let paths = Vec::from_iter(new.chain(earlier).filter(is_free).take(members.len()));
        let is_any_absent = members.iter().any(|it| self.disks.iter().all(|disk| disk.id != it.device));
        self.membership.vacated_paths = match is_any_absent && !paths.is_empty() {
            true => Added::if_switched_on(version, paths),
            false => Added::default(),
        };
    }

    /// Commands know a disk by its path. So an absent member whose path has gone to another gets a name of its own.
    fn rename_ousted_members(
        &mut self,
        vacated: &BTreeMap<DeviceId, String>,
        withdrawn: &BTreeSet<DeviceId>,
    ) {
        for member in &mut self.membership.members {
            let successor = self.disks.iter().find(|disk| disk.path == member.path && disk.is_loaded());
            let is_absent = |disk: &Disk| disk.id == member.device && !disk.is_loaded();
            let Some((place, successor)) = self.disks.iter().position(is_absent).zip(successor) else {
                continue;
            };
            // The two may have swapped names, and nothing else would remember an added path.
            if let Some(path) = vacated.get(&successor.id)
                && successor.tier == self.disks[place].tier
                && !withdrawn.contains(&member.device)
                && self.disks.iter().all(|disk| disk.path != *path)
            {
                member.path.clone_from(path);
            }
            while self.disks.iter().any(|disk| disk.path == member.path) {
                member.path.push_str(".former");
            }
            self.disks[place].path.clone_from(&member.path);
        }
    }

    /// Notes where the members were found. An absent member counts as missing.
    fn update_members(&mut self, host: &Host, mut unusable: Vec<(Device, DiskError)>) {
        let membership = &mut self.membership;
        for mut member in std::mem::take(&mut membership.members) {
            let tier = if member.is_flash { Tier::Flash } else { Tier::Slow };
            if let Some(disk) = self.disks.iter().find(|disk| disk.id == member.device) {
                member.path = disk.path.clone();
            } else {
                let is_it = |(device, _): &(Device, _)| {
                    device.config().path == member.path && device.config().tier == tier
                };
                let missing = Disk::missing(member.device, member.path.clone(), tier, member.size_bytes);
                self.disks.push(match unusable.iter().position(is_it).map(|at| unusable.remove(at)) {
                    // The path is opened again and again, until it leads to the member.
                    Some((device, DiskError::Blank { .. })) => {
                        device.close();
                        missing
                    }
                    Some((device, error)) => unusable_disk(member.device, device, member.size_bytes, &error),
                    None => missing,
                });
            }
            self.disks
                .iter()
                .filter(|disk| disk.id == member.device)
                .for_each(|it| it.is_draining.set(member.draining));
            membership.members.push(member);
        }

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
    let stranger = if let DiskError::OtherNode { node, .. } = error { Some(*node) } else { None };
    Disk { stranger, ..Disk::new(id, device, size_bytes, Condition::Unusable(error.to_string())) }
}
