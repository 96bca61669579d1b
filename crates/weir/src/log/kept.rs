//! The lines of changes that a stalled log has yet to take. They wait in a file, so that they outlast the process.
//!
//! Their writer serves gateways too, so another thread syncs the file. A power cut loses only the lines of the last moment, as in any log.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};

const MAX_BYTES: usize = super::MAX_WAITING_BYTES;

pub struct Kept {
    file: File,
    bytes: usize,
    ask_for_sync: SyncSender<()>,
}

/// What an earlier run has left.
pub struct Left {
    pub lines: Vec<u8>,
    pub may_lack_some: bool,
}

impl Kept {
    pub fn open(path: &Path) -> io::Result<(Self, Left)> {
        let folder = File::open(path.with_file_name("."))?;
        Self::synced_by(path, move |file| file.sync_data().and_then(|()| folder.sync_all()))
    }

    fn synced_by(
        path: &Path,
        sync: impl Fn(&File) -> io::Result<()> + Send + 'static,
    ) -> io::Result<(Self, Left)> {
        let (mut file, mut lines) =
            (File::options().read(true).append(true).create(true).open(path)?, Vec::new());
        let bytes = file.read_to_end(&mut lines)?;
        let ((ask_for_sync, asked), same_file) = (sync_channel(1), file.try_clone()?);
        let keep_synced = move || asked.iter().for_each(|()| drop(sync(&same_file)));
        std::thread::Builder::new().name("log-sync".into()).spawn(keep_synced)?;
        Ok((Self { file, bytes, ask_for_sync }, Left { lines, may_lack_some: bytes >= MAX_BYTES }))
    }

    /// A full disk must not take the role down, so a failure is ignored.
    pub fn add_if_of_a_change(&mut self, line: &[u8]) {
        if self.bytes < MAX_BYTES && String::from_utf8_lossy(line).contains("weir::changes") {
            self.bytes += line.len();
            let _ = self.file.write_all(line);
            let _unless_asked_already = self.ask_for_sync.try_send(());
        }
    }

    pub fn clear(&mut self) {
        if self.bytes > 0 && self.file.set_len(0).is_ok() {
            self.bytes = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    #[should_panic(expected = "the last change is missing")]
    fn the_next_run_gets_a_change_that_was_made_late_in_a_long_stall() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("kept");
        let (mut kept, _) = Kept::open(&path).unwrap();
        let (usual, last) = (format!("weir::changes: {:1000}\n", "a cap"), b"weir::changes: a purge\n");
        (0..=MAX_BYTES / usual.len()).for_each(|_| kept.add_if_of_a_change(usual.as_bytes()));
        kept.add_if_of_a_change(last);
        drop(kept);
        let (_, left) = Kept::open(&path).unwrap();
        assert!(left.lines.starts_with(usual.as_bytes()));
        assert!(left.lines.ends_with(last), "the last change is missing");
    }

    #[test]
    fn every_line_is_synced_and_its_writer_does_not_wait_for_that() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("kept");
        // A sync covers what was written before it began, and lasts until the test has taken that length.
        let (finish, finished) = sync_channel(0);
        let sync = move |file: &File| finish.send(file.metadata()?.len()).map_err(io::Error::other);
        let ((mut kept, _), line) = (Kept::synced_by(&path, sync).unwrap(), b"weir::changes: a purge\n");
        (0..10).for_each(|_| kept.add_if_of_a_change(line));
        while finished.recv_timeout(Duration::from_secs(60)).expect("a sync") < 10 * line.len() as u64 {}
    }
}
