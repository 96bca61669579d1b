//! Notices a path whose file system has not been mounted yet.
//!
//! A disk's file that was created there would lie on the file system beneath. A node would store data in it, and the
//! mount would then hide that data.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use weir_host::device::Site;

/// Describes the mount that an open file lies on, by which directory of its file system is mounted, and where. The
/// directory matters in a container, which has its mount point whether or not the host has mounted the disk.
pub fn site_of(file: &File) -> Option<Site> {
    let about_file = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd())).ok()?;
    let id = about_file.lines().find_map(|line| line.strip_prefix("mnt_id:"))?.trim();
    let table = fs::read("/proc/self/mountinfo").ok()?;
    String::from_utf8_lossy(&table).lines().find_map(|line| match line.split(' ').collect::<Vec<_>>()[..] {
        [listed, _parent, _device, directory, point, ..] if listed == id => Some(Site::Mount {
            place: format!("{directory} on {point}"),
            file_system: file_system_of(file, point)?,
        }),
        _ => None,
    })
}

/// Some file systems derive their identifier from the device's number, which a new disk inherits. So the directory that
/// is mounted is described too.
fn file_system_of(file: &File, point: &str) -> Option<String> {
    let identifier = rustix::fs::fstatvfs(file).ok()?.f_fsid;
    let root = fs::metadata(point.replace("\\040", " ")).ok().map(|root| (root.ino(), root.created().ok()));
    let (number, created) = root.unwrap_or_default();
    let created = created.and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    Some(format!("{identifier} {number} {}", created.as_nanos()))
}

/// Returns the mount point above `path` that `/etc/fstab` lists, and on which nothing is mounted.
pub fn unmounted_above(path: &Path) -> Option<PathBuf> {
    let [listed, mounted] = ["/etc/fstab", "/proc/self/mounts"].map(|table| fs::read_to_string(table).ok());
    unmounted_in(&listed?, &mounted?, path)
}

fn unmounted_in(listed: &str, mounted: &str, path: &Path) -> Option<PathBuf> {
    let path = resolved(path);
    // The root is always there, although a changed root may not list it.
    let is_above = |point: &PathBuf| point.parent().is_some() && path.starts_with(point);
    let innermost = mount_points(listed).map(|point| resolved(&point)).filter(is_above).max()?;
    (!mount_points(mounted).any(|point| point.starts_with(&innermost) && path.starts_with(point)))
        .then_some(innermost)
}

fn mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let points = entries.filter_map(|line| line.split_whitespace().nth(1));
    points.filter(|point| point.starts_with('/')).map(|point| point.replace("\\040", " ").into())
}

/// Follows the links in as much of the path as exists.
fn resolved(path: &Path) -> PathBuf {
    let through = |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
    path.ancestors().find_map(through).unwrap_or_else(|| path.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_beneath_a_listed_mount_point_waits_for_its_mount() {
        let listed =
            "# /dev/c /weir/c ext4\n/dev/r / ext4\n/dev/s none swap\n/dev/a /weir/a xfs\n/dev/b /weir/b xfs";
        let unmounted = |path: &str| unmounted_in(listed, "/dev/a /weir/a xfs", path.as_ref());
        assert_eq!(unmounted("/weir/b/slow/file"), Some("/weir/b".into()));
        assert_eq!(["/weir/a/file", "/weir/bb/file", "/weir/c/file"].map(unmounted), [None, None, None]);
    }
}
