//! Small files and directories that must survive a power cut.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};

/// Replaces a file atomically. After a crash the file has its old contents or the new ones, whole.
pub fn replace(path: &Path, contents: &[u8]) -> Result<()> {
    replace_with_mode(path, contents, 0o666)
}

/// Replaces a file atomically with one that only its owner can read, from the moment that it exists.
pub fn replace_secret(path: &Path, contents: &[u8]) -> Result<()> {
    replace_with_mode(path, contents, 0o600)
}

fn replace_with_mode(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    let write = || {
        let draft = path.with_added_extension("draft");
        // A draft that a crash left behind would keep its old mode. If it cannot be removed, creating the new one
        // fails.
        let _ = fs::remove_file(&draft);
        let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(contents)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        sync_parent(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Creates whatever is missing of an absolute path.
pub fn create_directory(path: &Path) -> Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
    fs::create_dir_all(path)
        .and_then(|()| missing.into_iter().try_for_each(sync_parent))
        .with_context(|| format!("cannot create {}", path.display()))
}

fn sync_parent(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}
