//! What is mounted where. It goes by the kernel's table, since a file system that has lost its disk fails every look at it.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::fabric::{Disk, device_numbered};
use super::programs::{Doing, run};
use crate::server::Result;

#[derive(Debug, PartialEq)]
pub struct Mount {
    path: PathBuf,
    device: u64,
    pub kind: String,
    pub is_read_only: bool,
}

impl Mount {
    /// Returns the topmost, if there are several.
    pub fn at(path: &Path) -> Result<Option<Self>> {
        let resolved = path.parent().and_then(|it| it.canonicalize().ok()).zip(path.file_name());
        let Some(path) = resolved.map(|(parent, name)| parent.join(name)) else { return Ok(None) };
        let table = fs::read("/proc/self/mountinfo").doing("read the table of mounts")?;
        Ok(table.split(|&byte| byte == b'\n').filter_map(Self::parse).rfind(|it| it.path == path))
    }

    fn parse(line: &[u8]) -> Option<Self> {
        let fields = Vec::from_iter(line.split(|&byte| byte == b' '));
        let text = |nth: usize| str::from_utf8(fields.get(nth)?).ok();
        Some(Self {
            device: device_numbered(text(2)?)?,
            path: unescaped(fields.get(4)?)?,
            is_read_only: text(5)?.split(',').any(|it| it == "ro"),
            kind: text(fields.iter().position(|it| it == b"-")? + 1)?.into(),
        })
    }

    pub fn has_files_of(&self, disk: &Disk) -> bool {
        self.device == disk.device
    }

    /// Whether it is the disk's file system, or the disk itself.
    pub fn leads_to(&self, disk: &Disk) -> bool {
        self.has_files_of(disk) || fs::metadata(&self.path).is_ok_and(|it| it.rdev() == disk.device)
    }
}

/// The kernel writes a space, a tab, a new line and a backslash as a backslash and three octal digits.
fn unescaped(field: &[u8]) -> Option<PathBuf> {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut path = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(3)?;
        path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        path.extend(rest);
    }
    Some(OsString::from_vec(path).into())
}

pub fn bind(source: &Path, path: &Path) -> Result<()> {
    run(Command::new("mount").args(["-o", "bind"]).args([source, path]))
}

pub fn make_read_only(path: &Path) -> Result<()> {
    run(Command::new("mount").args(["-o", "remount,bind,ro"]).arg(path))
}

pub fn unmount(path: &Path) -> Result<()> {
    while let Some(mount) = Mount::at(path)? {
        run(Command::new("umount").arg("--no-canonicalize").arg(mount.path))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_of_the_table_is_read_with_its_escapes_and_its_optional_fields() {
        let line =
            br"36 35 259:1 / /pods/a\040b\134c ro,noatime shared:1 master:2 - xfs /dev/nvme0n1 rw,nouuid";
        let device = rustix::fs::makedev(259, 1);
        let mount = Mount { path: r"/pods/a b\c".into(), device, kind: "xfs".into(), is_read_only: true };
        assert_eq!(Mount::parse(line), Some(mount));
        assert_eq!(Mount::parse(b""), None);
    }
}
