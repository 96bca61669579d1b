//! Finds, makes, mounts and grows the file system of a disk.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::process::Command;

use tonic::Status;
use weir_core::size::MIB;

use super::fabric::Disk;
use super::programs::{Doing, output_of, run};
use crate::access::FileSystem;
use crate::server::Result;

const NOTHING_FOUND: i32 = 2;

/// Returns `None` if the disk has no signature, or cannot be read. So that does not mean that it is blank.
pub fn find(disk: &Disk) -> Result<Option<FileSystem>> {
    let found = output_of(Command::new("blkid").args(["--probe", "--output", "export"]).arg(&disk.path))?;
    if found.status.code() == Some(NOTHING_FOUND) {
        return Ok(None);
    }
    let said = String::from_utf8_lossy(&found.stdout);
    let value = |key: &str| said.lines().find_map(|line| line.strip_prefix(key));
    let what = match (value("TYPE="), value("PTTYPE=")) {
        (Some(name), _) if FileSystem::named(name).is_some() => return Ok(FileSystem::named(name)),
        (Some(name), _) => name,
        (None, Some(_)) => "a table of partitions",
        (None, None) => "something that blkid cannot name",
    };
    Err(Status::failed_precondition(format!(
        "the volume holds {what}, so it is neither mounted nor formatted"
    )))
}

/// Whether the disk begins with so many zeros.
pub fn has_zeros(disk: &Disk, bytes: u64) -> Result<bool> {
    let mut file = File::open(&disk.path).doing("open the disk")?;
    let (zeros, mut buffer) = (vec![0; MIB as usize], vec![0; MIB as usize]);
    for start in (0..bytes).step_by(MIB as usize) {
        let part = &mut buffer[..(bytes - start).min(MIB) as usize];
        file.read_exact(part).doing("read the disk")?;
        if *part != zeros[..part.len()] {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Both get blocks of 4 KiB, however small the disk is, since Weir must read a block in order to write a part of it.
pub fn make(disk: &Disk, kind: FileSystem) -> Result<()> {
    let flags = match kind {
        FileSystem::Ext4 => "-q -F -b 4096 -m 0 -T default -E nodiscard",
        FileSystem::Xfs => "-q -f -s size=4096 -K",
    };
    run(Command::new(format!("mkfs.{}", kind.name())).args(flags.split(' ')).arg(&disk.path))
}

pub fn mount(disk: &Disk, kind: FileSystem, flags: &[String], is_read_only: bool, path: &Path) -> Result<()> {
    // A clone has the UUID of its source, and XFS would refuse the second of them.
    let own = [(kind == FileSystem::Xfs).then_some("nouuid"), Some(if is_read_only { "ro" } else { "rw" })];
    let flags = Vec::from_iter(flags.iter().map(String::as_str).chain(own.into_iter().flatten()));
    run(Command::new("mount").args(["-t", kind.name(), "-o", &flags.join(",")]).args([&disk.path, path]))
}

/// Has the file system that is mounted at `path` fill its disk.
pub fn grow(disk: &Disk, kind: FileSystem, path: &Path) -> Result<()> {
    match kind {
        FileSystem::Ext4 => run(Command::new("resize2fs").arg(&disk.path)),
        FileSystem::Xfs => run(Command::new("xfs_growfs").arg("-d").arg(path)),
    }
}
