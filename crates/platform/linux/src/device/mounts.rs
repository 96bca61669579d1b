//! Notices a path whose file system has not been mounted yet.
//!
//! A disk's file that was created there would lie on the file system beneath. A node would store data in it, and the
//! mount would then hide that data.

use std::fs;
use std::path::{Path, PathBuf};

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
