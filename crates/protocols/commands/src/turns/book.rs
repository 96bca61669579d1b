//! Which command was the last about each name. Commands are numbered as they begin.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use weir_host::Instant;

/// A book that would have more names forgets its older ones, which then count as changed at that time.
const MAX_NAMES: usize = 16_384;

#[derive(Clone, Copy, Default)]
pub struct Entry {
    pub last_change: u64,
    /// A clone only reads its source, so that many can be made at once.
    pub last_cloning: u64,
    /// Until then, other requests wait for the one that made the last change.
    pub held_until: Instant,
}

impl Entry {
    pub fn last_command(self) -> u64 {
        self.last_change.max(self.last_cloning)
    }
}

#[derive(Default)]
pub struct Book {
    by_hash: BTreeMap<u64, Entry>,
    forgotten_up_to: u64,
}

fn hash(name: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(name)
}

impl Book {
    pub fn entry(&self, name: &str) -> Entry {
        let forgotten = Entry { last_change: self.forgotten_up_to, ..Entry::default() };
        self.by_hash.get(&hash(name)).copied().unwrap_or(forgotten)
    }

    pub fn note_change(&mut self, names: &[&str], command: u64, held_until: Instant) {
        let entry = Entry { last_change: command, last_cloning: 0, held_until };
        self.by_hash.extend(names.iter().map(|name| (hash(name), entry)));
        self.forget_older_names(command);
    }

    pub fn note_cloning(&mut self, source: &str, command: u64) {
        self.by_hash.insert(hash(source), Entry { last_cloning: command, ..self.entry(source) });
        self.forget_older_names(command);
    }

    pub fn release(&mut self, name: &str, command: u64) {
        if let Some(entry) = self.by_hash.get_mut(&hash(name)).filter(|entry| entry.last_change == command) {
            entry.held_until = Instant::default();
        }
    }

    fn forget_older_names(&mut self, newest: u64) {
        while self.by_hash.len() > MAX_NAMES {
            assert!(self.forgotten_up_to < newest, "no entry is newer than the newest command");
            self.forgotten_up_to += (newest - self.forgotten_up_to).div_ceil(2);
            self.by_hash.retain(|_, entry| entry.last_command() > self.forgotten_up_to);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_book_understates_no_change_and_leaves_recent_stamps_good() {
        let (mut book, count) = (Book::default(), 3 * MAX_NAMES as u64);
        for command in 1..=count {
            book.note_change(&[&command.to_string()], command, Instant::default());
            assert!(book.entry("another").last_command() <= command.saturating_sub(MAX_NAMES as u64 / 4));
        }
        assert!(book.by_hash.len() <= MAX_NAMES);
        assert!((1..=count).all(|command| book.entry(&command.to_string()).last_change >= command));
    }
}
