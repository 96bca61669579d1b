//! Adds, drains and removes disks on an operator's command, and takes members back that were missing.

use std::rc::Rc;

use weir_core::DiskId;
use weir_core::compat::Added;
use weir_device::{Device, Tier};
use weir_wire::node::Class;

use super::disk::{Condition, Disk};
use super::disks::add_written;
use super::recover::{DiskError, check_fit, format, identify, read_label};
use super::room::wipe_room_on_flash;
use super::{Phase, Store};
use crate::format::{Label, Member};

/// A disk that has been removed keeps a list that names it, and each start on such disks alone raises its revision. A
/// command raises the true one by so much that the old never catches up.
const REVISIONS_PER_CHANGE: u64 = 1 << 16;

impl Store {
    /// Puts a device to use. One that was once the node's comes back with its pieces, and any other is formatted. If a
    /// disk that is out of service has its path, that one is removed.
    ///
    /// Only the controller knows whether another node needs its disk, so such a one must have the `reported` identity.
    pub async fn add_disk(
        self: &Rc<Self>,
        device: Device,
        format_foreign: bool,
        reported: Option<DiskId>,
    ) -> Result<(), DiskError> {
        let path = device.config().path.clone();
        let check_path = || match self.disk_at(&path) {
            _ if self.check_recovered().is_err() => Err(DiskError::NotReady),
            Ok(disk) if disk.permit().is_ok() => Err(DiskError::InService { path: path.clone() }),
            former => Ok(former.ok()),
        };
        check_path()?;
        let identity = identify(&device).await;
        // The controller has checked only that the node can do without the member that had this path.
        let is_listed_elsewhere =
            |label: &Label| self.disk_with(label.device).is_some_and(|it| it.path != path);
        let is_kept = |label: &Label| {
            label.node == self.disk
                && (!format_foreign || is_listed_elsewhere(label) || check_fit(&device, label).is_ok())
        };
        let disk = match identity.label() {
            // To format a member through a second path would erase it beneath the first.
            Some(label)
                if let Some(member) = self.disk_with(label.device)
                    && member.path != path
                    && member.permit().is_ok() =>
            {
                return Err(DiskError::SameDisk { path, other: member.path.clone() });
            }
            Some(label) if is_kept(&label) => {
                check_fit(&device, &label)?;
                if let Some(member) = self.disk_with(label.device) {
                    self.reattach_disk(device, &member);
                    return Ok(());
                }
                Rc::new(Disk::unread(label.device, device, label.size_bytes))
            }
            _ => {
                let is_known = |label: Label| label.node == self.disk || Some(label.node) == reported;
                identity
                    .check_formattable(&device, format_foreign && identity.label().is_none_or(is_known))?;
                Rc::new(format(&self.host, self.disk, device).await?)
            }
        };
        if let Some(former) = check_path()? {
            former.device.iter().for_each(Device::close);
            self.abandon_disk(&former).await;
        }
        if let Some(geometry) = disk.spindle_geometry() {
            self.catalog.borrow_mut().space.add_spindle(disk.id, geometry);
        }
        self.disks.borrow_mut().push(disk.clone());
        self.change_list(|members| members.push(member_of(&disk)));
        if !disk.is_loaded() {
            // Only recovery can merge what it holds with the rest, and that reads no disk which the list lacks.
            let saved = self.save_membership().await;
            self.stop();
            return saved;
        }
        self.start_disk(&disk);
        if self.journal().is_none() {
            self.move_journal_if_safe().await;
        }
        self.save_membership().await
    }

    /// Takes the device back if it is a member that is out of service, and otherwise leaves it alone. The store may have
    /// stopped for another such device, and one reopening then reads them all.
    pub async fn look_at(&self, device: Device) -> Result<(), DiskError> {
        let (path, own) =
            (&device.config().path, read_label(&device).await?.filter(|it| it.node == self.disk));
        if own.is_none() && !self.flags.name(path) {
            self.note_occupant(path, identify(&device).await.check_formattable(&device, false).is_err());
        }
        if let Some(label) = own
            && let Some(member) = self.disk_with(label.device).filter(|disk| disk.permit().is_err())
        {
            if let Err(misfit) = check_fit(&device, &label) {
                if !member.is_loaded() {
                    member.condition.replace(Condition::Unusable(misfit.to_string()));
                }
                return Err(misfit);
            }
            self.reattach_disk(device, &member);
        }
        Ok(())
    }

    /// This stops the store, because only recovery can merge what the disk holds with the rest.
    fn reattach_disk(&self, device: Device, member: &Disk) {
        let returned = Rc::new(Disk::unread(member.id, device, member.size_bytes));
        let is_replaced =
            |disk: &mut Rc<Disk>| disk.id == member.id || disk.path == returned.path && !self.is_member(disk);
        for replaced in Vec::from_iter(self.disks.borrow_mut().extract_if(.., is_replaced)) {
            replaced.device.iter().for_each(Device::close);
            replaced.tasks.take();
        }
        self.disks.borrow_mut().push(returned);
        self.stop();
    }

    /// Returns how often commands have changed the list, unless a restart could still undo the last change.
    pub fn list_changes(&self) -> Added<10, u64> {
        match self.membership.borrow().list_changes {
            _ if self.list_is_unsaved.get() => Added::default(),
            counted if counted.get().is_some() => counted,
            _ => Added::always(0),
        }
    }

    pub fn is_list_unsaved(&self) -> bool {
        self.list_is_unsaved.get()
    }

    /// Makes the list newer than the controller's, whose place an operator has let it take.
    pub async fn supersede_list(&self, recorded_changes: u64) -> Result<(), DiskError> {
        self.membership.borrow_mut().list_changes = Added::always(recorded_changes);
        self.change_list(|_| {});
        self.save_membership().await
    }

    fn change_list(&self, change: impl FnOnce(&mut Vec<Member>)) {
        self.list_is_unsaved.set(false);
        let changes = self.list_changes().map(|count| count.saturating_add(1));
        self.list_is_unsaved.set(true);
        self.membership.borrow_mut().list_changes = changes;
        self.membership.borrow_mut().revision += REVISIONS_PER_CHANGE;
        self.change_members(change);
    }

    /// Disks are added and removed only between a store's recovery and its stop.
    pub fn check_ready(&self) -> Result<(), DiskError> {
        self.check_recovered().map_err(|_| DiskError::NotReady)
    }

    /// Starts or stops draining a disk. A draining spindle gets no new pieces, and the controller moves the
    /// others. A draining flash device is no longer used as a cache, and gives up the journal as soon as that
    /// is empty.
    pub async fn set_draining(&self, path: &str, draining: bool) -> Result<(), DiskError> {
        let disk = self.disk_at(path)?;
        disk.is_draining.set(draining);
        self.change_members(|members| {
            members
                .iter_mut()
                .filter(|member| member.device == disk.id)
                .for_each(|it| it.draining = draining);
        });
        if self.journal().is_none() {
            self.move_journal_if_safe().await;
        }
        self.save_membership().await
    }

    /// Removes a disk that has been drained or is out of service. What is on one that cannot be read is given up.
    pub async fn remove_disk(&self, path: &str) -> Result<(), DiskError> {
        let disk = self.disk_at(path)?;
        self.check_ready()?;
        // One that is being checked after an error still has all its pieces.
        if disk.is_working() && (!disk.is_draining.get() || self.used_bytes(&disk) > 0) {
            return Err(DiskError::InService { path: path.into() });
        }
        if self.is_still_read(&disk) {
            return Err(DiskError::StillRead { path: path.into() });
        }
        let is_to_be_wiped = disk.tier == Tier::Flash && disk.is_working();
        if !is_to_be_wiped {
            disk.device.iter().for_each(Device::close);
        }
        self.abandon_disk(&disk).await;
        let saved = self.save_membership().await;
        // Until that is saved, a restart would use the device again, and must find there what the recorder has promised.
        if is_to_be_wiped
            && saved.is_ok()
            && let Err(error) = wipe_room_on_flash(&disk).await
        {
            tracing::warn!(disk = disk.path, %error, "the removed disk may still have names from the metadata");
        }
        disk.device.iter().for_each(Device::close);
        saved
    }

    /// What lies on a disk that takes no writes is being moved, and may be the last good copy until then.
    fn is_still_read(&self, disk: &Disk) -> bool {
        let catalog = self.catalog.borrow();
        let has_slots = self.membership.borrow().journal == Some(disk.id) && catalog.backlog.slots() > 0;
        disk.is_readable() && (has_slots || catalog.pieces_on(disk.id).next().is_some())
    }

    /// Whether a disk at the path is out of service, and must not be closed yet.
    pub fn still_reads_failed_disk_at(&self, path: &str) -> bool {
        self.disks
            .borrow()
            .iter()
            .any(|disk| disk.path == path && disk.permit().is_err() && self.is_still_read(disk))
    }

    /// The caller closes the device.
    async fn abandon_disk(&self, disk: &Rc<Disk>) {
        let was_unknown = !disk.is_loaded() && self.is_member(disk);
        disk.tasks.take();
        if disk.is_loaded() {
            disk.condition.replace(Condition::Failed("it has been removed".into()));
        }
        if disk.tier == Tier::Flash {
            self.give_up_journal_on(disk.id).await;
        } else {
            let pieces = self.catalog.borrow_mut().remove_spindle(disk.id);
            if was_unknown || !pieces.is_empty() {
                // A takeover asks only about open pieces.
                self.note_loss(self.list_lost_pieces().then_some(self.incarnation));
            }
            pieces.into_iter().for_each(|piece| self.forget_piece(piece));
        }
        self.removed_disks_written_bytes.update(|sums| add_written(sums, disk));
        self.disks.borrow_mut().retain(|other| other.id != disk.id);
        self.change_list(|members| members.retain(|member| member.device != disk.id));
    }

    /// Saves the membership on every device that keeps it, so that it survives the loss of any.
    async fn save_membership(&self) -> Result<(), DiskError> {
        self.checkpoint_all(Class::Client).await;
        let is_saved = self.commit().await.is_ok() && self.phase.get() != Phase::Stopped;
        self.list_is_unsaved.update(|was| was && !is_saved);
        if is_saved { Ok(()) } else { Err(DiskError::NotSaved) }
    }

    /// Finds a disk by its path. If a missing disk's path has gone to another, this returns the one that is
    /// out of service, or else the one that is draining or astray.
    fn disk_at(&self, path: &str) -> Result<Rc<Disk>, DiskError> {
        let found = self
            .disks()
            .into_iter()
            .filter(|disk| disk.path == path)
            .min_by_key(|disk| (disk.is_working(), !disk.is_draining.get(), !disk.is_astray.get()));
        found.ok_or_else(|| DiskError::Unknown { path: path.into() })
    }
}

pub(super) fn member_of(disk: &Disk) -> Member {
    Member {
        device: disk.id,
        path: disk.path.clone(),
        is_flash: disk.tier == Tier::Flash,
        size_bytes: disk.size_bytes,
        draining: false,
        covered_sequence: 0,
        mount: Added::default(),
        left_by: Added::default(),
    }
}
