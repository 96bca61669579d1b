//! Holds new processes back until they are recorded, so that a launcher that is killed leaves none unlisted.
//!
//! Each begins as a shell that waits for a line from the launcher, and then becomes the member under the same pid. If
//! the launcher goes first, the pipe closes and they all end.

use std::ffi::OsStr;
use std::io::{self, PipeReader, PipeWriter, Write};
use std::process::Command;

/// How the shell exits if there is no such program.
pub const NOT_FOUND: i32 = 127;

/// Its standard input must be the reading end of a [`StartBarrier`]. Any sockets that it is passed are marked as its own.
pub fn command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", r#"read -r _ && export LISTEN_PID=$$ && exec "$@" </dev/null"#, "sh"]).arg(program);
    command
}

/// One pipe serves all, since a shell reads no further than its own line.
pub struct StartBarrier(PipeReader, PipeWriter);

impl StartBarrier {
    pub fn new() -> io::Result<Self> {
        io::pipe().map(|(reader, writer)| Self(reader, writer))
    }

    pub fn reader(&self) -> io::Result<PipeReader> {
        self.0.try_clone()
    }

    pub fn release(mut self, count: usize) -> io::Result<()> {
        self.1.write_all(&vec![b'\n'; count])
    }
}
