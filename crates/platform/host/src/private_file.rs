//! Files that no other user of the machine may open: they hold tenants' data or secrets, or whoever opens them can
//! hold their lock.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

/// Opens a file for reading and writing, and creates it if it is missing. One that an earlier release has left open to
/// others is closed to them. It blocks.
pub fn open(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    let metadata = file.metadata()?;
    let mode = metadata.permissions().mode();
    // It may be another user's, or on a file system without modes, and neither is a reason not to serve.
    if metadata.is_file()
        && mode & 0o077 != 0
        && let Err(error) = file.set_permissions(Permissions::from_mode(mode & 0o700))
    {
        tracing::warn!(path = %path.display(), %error, "a file cannot be closed to other users");
    }
    Ok(file)
}
