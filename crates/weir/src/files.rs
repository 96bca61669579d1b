//! Small files and directories that must survive a power cut.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};

/// After a crash the file has its old contents or the new ones, whole.
pub fn replace(path: &Path, contents: &[u8]) -> Result<()> {
    let write = || {
        let draft = path.with_added_extension("draft");
        let mut file = File::create(&draft)?;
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
