//! Remembers which nodes have had mounts of their own.
//!
//! Blank files at the paths of such a node may lie beneath a late mount, or on one that hides its disks. So only an operator
//! may let it rejoin.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::manifest::Manifest;
use super::member::{Member, Role};
use crate::files;

pub fn has_had_any(manifest: &Manifest, node: Member) -> bool {
    marks(manifest).join(node.to_string()).exists()
}

/// A link counts too, since it may lead to a mount.
pub fn note(manifest: &Manifest, members: &[Member]) -> Result<()> {
    let table = fs::read("/proc/self/mountinfo").context("cannot list the mounts")?;
    let table = String::from_utf8_lossy(&table);
    let root = escaped(&manifest.root().canonicalize()?);
    let within_root = |line| Path::new(str::split(line, ' ').nth(4)?).strip_prefix(&root).ok();
    let mounts = Vec::from_iter(table.lines().filter_map(within_root));
    for &node in members.iter().filter(|&&it| it.role == Role::Node && !has_had_any(manifest, it)) {
        let name = node.to_string();
        if mounts.iter().any(|it| it.starts_with(&name)) || manifest.directory(node).is_some_and(has_link) {
            files::create_directory(&marks(manifest))?;
            files::replace(&marks(manifest).join(name), b"")?;
        }
    }
    Ok(())
}

fn marks(manifest: &Manifest) -> PathBuf {
    manifest.root().join("mounted")
}

fn has_link(path: PathBuf) -> bool {
    path.is_symlink() || fs::read_dir(path).into_iter().flatten().flatten().any(|it| has_link(it.path()))
}

/// Returns a path as the kernel's table of mounts has it.
fn escaped(path: &Path) -> String {
    let escape = |text: String, it: char| text.replace(it, &format!("\\{:03o}", u32::from(it)));
    ['\\', ' ', '\t', '\n'].into_iter().fold(path.to_string_lossy().into(), escape)
}
