//! The lines of changes that a stalled log has yet to take. They wait in a file, so that they outlast the process, and need no memory.
//!
//! Their writer serves gateways too, so another thread syncs the file. A power cut loses only the lines of the last moment, as in any log.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};

/// Beyond this size the file grows only while its file system keeps [`SPARED_BYTES`] free, since a store may be there too.
const ASSURED_BYTES: u64 = super::MAX_WAITING_BYTES as u64;
const SPARED_BYTES: u64 = 256 << 20;
const PART_BYTES: u64 = 1 << 20;

pub struct Kept {
    file: File,
    bytes: u64,
    /// The lines from here on are only in the file.
    queued_bytes: u64,
    ask_for_sync: SyncSender<()>,
}

pub fn is_of_a_change(line: &[u8]) -> bool {
    String::from_utf8_lossy(line).contains("weir::changes")
}

impl Kept {
    /// What an earlier run has left becomes the backlog.
    pub fn open(path: &Path) -> io::Result<Self> {
        let folder = File::open(path.with_file_name("."))?;
        Self::synced_by(path, move |file| file.sync_data().and_then(|()| folder.sync_all()))
    }

    fn synced_by(path: &Path, sync: impl Fn(&File) -> io::Result<()> + Send + 'static) -> io::Result<Self> {
        let file = File::options().read(true).append(true).create(true).open(path)?;
        let ((ask_for_sync, asked), same_file) = (sync_channel(1), file.try_clone()?);
        let keep_synced = move || asked.iter().for_each(|()| drop(sync(&same_file)));
        std::thread::Builder::new().name("log-sync".into()).spawn(keep_synced)?;
        Ok(Self { bytes: file.metadata()?.len(), file, queued_bytes: 0, ask_for_sync })
    }

    pub fn has_backlog(&self) -> bool {
        self.queued_bytes < self.bytes
    }

    pub fn has_room(&self) -> bool {
        let free_bytes = || rustix::fs::fstatvfs(&self.file).map_or(0, |it| it.f_bavail * it.f_frsize);
        self.bytes < ASSURED_BYTES || free_bytes() > SPARED_BYTES
    }

    /// Keeps a line that is in the queue too, and that the log gets twice if a backlog has begun since it was queued.
    pub fn add_queued(&mut self, line: &[u8]) {
        let had_backlog = self.has_backlog();
        if self.add_to_backlog(line) && !had_backlog {
            self.queued_bytes = self.bytes;
        }
    }

    /// Returns whether the line has been kept. A full disk must not take the role down.
    pub fn add_to_backlog(&mut self, line: &[u8]) -> bool {
        let is_kept = self.has_room() && self.file.write_all(line).is_ok();
        match is_kept {
            true => self.bytes += line.len() as u64,
            false => drop(self.file.set_len(self.bytes)),
        }
        let _unless_asked_already = self.ask_for_sync.try_send(());
        is_kept
    }

    /// Call this once the log has taken all that was queued. It returns the next lines of the backlog, or else empties the file.
    pub fn next_part(&mut self) -> io::Result<Vec<u8>> {
        let mut part = Vec::new();
        if self.has_backlog() {
            let mut reader = BufReader::new(&self.file);
            reader.seek(SeekFrom::Start(self.queued_bytes))?;
            reader.by_ref().take(PART_BYTES).read_to_end(&mut part)?;
            reader.read_until(b'\n', &mut part)?;
            self.queued_bytes += part.len() as u64;
        }
        if part.is_empty() && self.bytes > 0 {
            self.file.set_len(0)?;
            (self.bytes, self.queued_bytes) = (0, 0);
        }
        Ok(part)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn backlog_of(kept: &mut Kept) -> Vec<u8> {
        let parts = std::iter::repeat_with(|| kept.next_part().unwrap()).take_while(|part| !part.is_empty());
        parts.inspect(|part| assert!(part.ends_with(b"\n"))).flatten().collect()
    }

    #[test]
    fn the_next_run_gets_a_change_that_was_made_late_in_a_long_stall() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("kept");
        let mut kept = Kept::open(&path).unwrap();
        let (usual, last) = (format!("weir::changes: {:1000}\n", "a cap"), b"weir::changes: a purge\n");
        (0..=ASSURED_BYTES as usize / usual.len()).for_each(|_| kept.add_queued(usual.as_bytes()));
        kept.add_to_backlog(last);
        drop(kept);
        let left = backlog_of(&mut Kept::open(&path).unwrap());
        assert!(left.starts_with(usual.as_bytes()));
        assert!(left.ends_with(last), "the last change is missing");
    }

    #[test]
    fn a_log_that_catches_up_gets_just_the_changes_for_which_the_queue_had_no_room() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("kept");
        let mut kept = Kept::open(&path).unwrap();
        kept.add_queued(b"first\n");
        assert!(kept.add_to_backlog(b"second\n") && kept.add_to_backlog(b"third\n"));
        assert_eq!(backlog_of(&mut kept), b"second\nthird\n");
        assert!(!Kept::open(&path).unwrap().has_backlog());
    }

    #[test]
    fn every_line_is_synced_and_its_writer_does_not_wait_for_that() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("kept");
        // A sync covers what was written before it began, and lasts until the test has taken that length.
        let (finish, finished) = sync_channel(0);
        let sync = move |file: &File| finish.send(file.metadata()?.len()).map_err(io::Error::other);
        let (mut kept, line) = (Kept::synced_by(&path, sync).unwrap(), b"weir::changes: a purge\n");
        (0..10).for_each(|_| kept.add_queued(line));
        while finished.recv_timeout(Duration::from_secs(60)).expect("a sync") < 10 * line.len() as u64 {}
    }
}
