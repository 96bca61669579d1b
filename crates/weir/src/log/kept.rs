//! The lines of changes that a stalled log has yet to take. They wait in a file, so that they outlast the process.
//!
//! The file is not synced, since its writer serves gateways too. So it does not outlast a power cut.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

const MAX_BYTES: usize = super::MAX_WAITING_BYTES;

pub struct Kept {
    file: File,
    bytes: usize,
}

/// What an earlier run has left.
pub struct Left {
    pub lines: Vec<u8>,
    pub may_lack_some: bool,
}

impl Kept {
    pub fn open(path: &Path) -> io::Result<(Self, Left)> {
        let (mut file, mut lines) =
            (File::options().read(true).append(true).create(true).open(path)?, Vec::new());
        let bytes = file.read_to_end(&mut lines)?;
        Ok((Self { file, bytes }, Left { lines, may_lack_some: bytes >= MAX_BYTES }))
    }

    /// A full disk must not take the role down, so a failure is ignored.
    pub fn add_if_of_a_change(&mut self, line: &[u8]) {
        if self.bytes < MAX_BYTES && String::from_utf8_lossy(line).contains("weir::changes") {
            self.bytes += line.len();
            let _ = self.file.write_all(line);
        }
    }

    pub fn clear(&mut self) {
        if self.bytes > 0 && self.file.set_len(0).is_ok() {
            self.bytes = 0;
        }
    }
}
