//! Makes room for a role's connections before it has any.

use std::io;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A table for this many takes 128 KiB of the kernel's memory.
const EXPECTED_FILES: u64 = 16_384;

/// The usual soft limit is 1,024 files, and a gateway has a connection for each VM and node.
///
/// Linux doubles a process's table of files when it is full. If there are several threads, that stops the caller for tens of
/// milliseconds, and nodes would all meet it when they first call each other after a loss. The table never shrinks.
pub fn make_room() -> io::Result<()> {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    let last = most.unwrap_or(u64::MAX).min(EXPECTED_FILES) - 1;
    drop(fcntl_dupfd_cloexec(io::stderr(), last as i32));
    Ok(())
}
