//! What a node does about a **stand-in**, which is another disk at the path of a member that is missing.
//!
//! A blank file is one only if it lies on the mount that the member was on. Any other may be beneath a mount that is late,
//! which would hide what it is given. The controller may know that mount where the node does not.
//!
//! The member may still come back, so the node gives nothing up for a stand-in. But once that has been there for as long
//! as it takes for a node to be lost, a takeover need no longer wait for the member. The controller has the stand-in put
//! to use when nothing depends on the member any more.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use weir_core::checksum;
use weir_core::compat::Added;
use weir_device::Device;
use weir_host::Instant;
use weir_host::device::Site;
use weir_wire::disk::{Mount, Mounts};

use super::Store;
use super::disk::{Condition, Disk};
use super::recover::{DiskError, Identity, check_fit, elect, identify};
use crate::format::Member;

#[derive(Clone, Copy)]
pub struct StandIn {
    pub opening: u64,
    /// This is set for a blank file, which must be in the member's place to count.
    mount: Option<Mount>,
    first_seen: Instant,
    last_seen: Instant,
}

impl Store {
    /// Looks at what a path leads to now. A disk of this node is taken back, and nothing is written to any other.
    /// The store may have stopped for another such device, and one reopening then reads them all.
    pub async fn look_at(&self, path: &str, device: Option<Device>) -> Result<(), DiskError> {
        let mut blank = None;
        if let Some(device) = device {
            match identify(&device).await {
                Identity::Labelled(label) if label.node == self.disk => {
                    check_fit(&device, &label)?;
                    match self.disk_with(label.device) {
                        Some(disk) if disk.path == path && disk.permit().is_ok() => {}
                        Some(disk) => {
                            if disk.permit().is_err() {
                                self.drain_hidden_disk(path).await?;
                            }
                            return self.reattach_disk(device, label.device);
                        }
                        None => {
                            return self.readmit(Disk::unread(label.device, device, label.size_bytes)).await;
                        }
                    }
                }
                Identity::Blank => {
                    blank = Identity::Blank.check_formattable(&device, false).ok().and(Some(device))
                }
                _ => {}
            }
        }
        let (disks, now) = (self.disks_with_path(path), self.host.now());
        let in_service = disks.iter().filter(|disk| disk.is_working()).find_map(|disk| disk.device.as_ref());
        let blank = blank.filter(|it| *it.site() != Site::Unknown);
        let found =
            in_service.map(|it| (it.opening(), None)).or(blank.map(|it| (it.opening(), mount_of(&it))));
        for disk in disks.iter().filter(|disk| *disk.condition.borrow() == Condition::Missing) {
            disk.stand_in.set(found.map(|(opening, mount)| {
                let known = disk.stand_in.get().filter(|known| mount.is_none() || known.mount == mount);
                StandIn { opening, mount, first_seen: known.map_or(now, |it| it.first_seen), last_seen: now }
            }));
        }
        Ok(())
    }

    /// Whether the store has turned a disk away, and so may have been opened under the wrong identity.
    pub fn has_unusable_disk(&self) -> bool {
        self.disks.borrow().iter().any(|disk| matches!(*disk.condition.borrow(), Condition::Unusable(_)))
    }

    /// Stops the store if the `devices` that its paths lead to now elect the identity of a disk that it has turned away,
    /// and of one that hides its own. It was then opened on files that an earlier start had left beneath late mounts.
    /// Returns whether it has stopped.
    pub async fn give_way_to(&self, devices: &[Device]) -> bool {
        let identities = join_all(devices.iter().map(identify)).await;
        let Some(elected) = elect(&identities).filter(|&node| node != self.disk) else { return false };
        let is_elected = |identity: &Identity| identity.label().is_some_and(|label| label.node == elected);
        let was_in_use =
            |device: &Device| self.disks_with_path(&device.config().path).iter().any(|disk| disk.is_loaded());
        let (hiding, turned_away): (Vec<_>, Vec<_>) = devices
            .iter()
            .zip(&identities)
            .filter(|(_, it)| is_elected(it))
            .partition(|(it, _)| was_in_use(it));
        let gives_way = !hiding.is_empty() && !turned_away.is_empty() && self.check_ready().is_ok();
        if gives_way {
            tracing::warn!(disk = %elected, "the disks that are mounted now have another identity, and are opened");
            self.stop();
        }
        gives_way
    }

    pub(super) fn stand_in_of(&self, disk: &Disk) -> Option<StandIn> {
        let places = [self.recorded_mount(disk).map(|it| it.place), disk.confirmed_place.get()];
        disk.stand_in.get().filter(|it| it.mount.is_none_or(|mount| places.contains(&Some(mount.place))))
    }

    /// The controller has found the blank files in this report to lie where the missing disks did.
    pub(super) fn confirm_blank_files(&self, reported: &Mounts) {
        for (path, &mount) in &reported.of_blank_files {
            self.disks_with_path(path).iter().for_each(|disk| disk.confirmed_place.set(Some(mount.place)));
        }
    }

    fn recorded_mount(&self, disk: &Disk) -> Option<Mount> {
        let membership = self.membership.borrow();
        membership.members.iter().find(|member| member.device == disk.id)?.mount.get().copied()
    }

    /// The mount that a member lies on, or lay on when it was last in service.
    fn latest_mount(&self, member: &Member) -> Option<Mount> {
        match self.disk_with(member.device).filter(|disk| disk.is_working()) {
            Some(disk) => disk.device.as_ref().and_then(mount_of),
            None => member.mount.get().copied(),
        }
    }

    /// Records the mounts that the members in service lie on.
    pub(super) fn note_mounts(&self) {
        let latest = |it: &Member| self.latest_mount(it).map_or_else(Added::default, Added::always);
        let has_moved = self.membership.borrow().members.iter().any(|member| member.mount != latest(member));
        if has_moved && self.check_ready().is_ok() {
            self.change_members(|members| members.iter_mut().for_each(|it| it.mount = latest(it)));
            self.commits.ask();
            self.disks().iter().for_each(|disk| disk.ask_for_checkpoint());
        }
    }

    pub fn mounts(&self) -> Mounts {
        let of_member = |member: &Member| Some((member.path.clone(), self.latest_mount(member)?));
        let of_blank_file = |disk: &Rc<Disk>| Some((disk.path.clone(), disk.stand_in.get()?.mount?));
        let mut members = self.membership.borrow().members.clone();
        // Of two members with one path, the one in service counts.
        members.sort_by_key(|it| {
            self.disk_with(it.device).is_some_and(|it| it.is_working() && !it.is_draining.get())
        });
        Mounts {
            of_members: members.iter().filter_map(of_member).collect(),
            of_blank_files: self.disks().iter().filter_map(of_blank_file).collect(),
        }
    }

    /// Removes the stand-ins that a mount has hidden, once they are empty.
    pub async fn remove_hidden_disks(&self) {
        for disk in self.disks().into_iter().filter(|disk| disk.is_draining.get() && disk.is_loaded()) {
            let is_successor = |other: &Rc<Disk>| other.is_working() && !other.is_draining.get();
            if self.used_bytes(&disk) == 0 && self.disks_with_path(&disk.path).iter().any(is_successor) {
                let _until_next_look = self.remove(disk).await;
            }
        }
    }

    /// Whether all members that are out of reach have had stand-ins for so long that they count as failed.
    pub(super) fn has_waited_out_stand_ins(&self) -> bool {
        let is_overdue = |it: StandIn| it.last_seen - it.first_seen >= self.rebuild_after();
        let disks = self.disks.borrow();
        let mut absent = disks.iter().filter(|disk| !disk.is_readable() && self.is_member(disk)).peekable();
        absent.peek().is_some() && absent.all(|disk| self.stand_in_of(disk).is_some_and(is_overdue))
    }

    /// Until version 9 is switched on, the controller does not say what it is.
    fn rebuild_after(&self) -> Duration {
        self.rebuild_after.get().unwrap_or(Duration::from_secs(600))
    }

    /// A disk that was given up has come after all, and joins as it would at a start.
    async fn readmit(&self, returned: Disk) -> Result<(), DiskError> {
        self.check_ready()?;
        self.drain_hidden_disk(&returned.path).await?;
        self.disks.borrow_mut().push(Rc::new(returned));
        self.stop();
        Ok(())
    }

    /// The path leads to another of the node's disks now. What is in service there will be out of reach after the next
    /// start, so it is drained while it is still open.
    pub(super) async fn drain_hidden_disk(&self, path: &str) -> Result<(), DiskError> {
        for hidden in self.disks_with_path(path).iter().filter(|it| it.is_working() && !it.is_draining.get())
        {
            tracing::warn!(disk = path, "a disk is drained, since its path leads to another");
            self.set_disk_draining(hidden, true).await?;
        }
        Ok(())
    }

    pub(super) fn disks_with_path(&self, path: &str) -> Vec<Rc<Disk>> {
        self.disks().into_iter().filter(|disk| disk.path == path).collect()
    }
}

fn mount_of(device: &Device) -> Option<Mount> {
    match device.site() {
        Site::Mount { place, file_system } => {
            Some(Mount { place: checksum(place.as_bytes()), file_system: checksum(file_system.as_bytes()) })
        }
        Site::Device | Site::Unknown => None,
    }
}
