//! Bounds how long commands have waited in a socket that is not read for lack of room. Nothing here does I/O.
//!
//! Such a command was sent after the queue was last found empty, and after the one that is a whole queue ahead of it was read.

use std::time::Duration;

use weir_host::Instant;

/// A command may have waited through the spell before as well, and Linux gives it 30 s.
pub const LONGEST: Duration = Duration::from_secs(12);
/// A socket can be empty for a moment although its host has more to send.
const EMPTY_AFTER: Duration = Duration::from_millis(100);

/// One spell in which a queue is behind.
pub struct Arrears {
    pub since: Instant,
    /// Whether all commands are to be sent back until the spell ends, so that their time begins anew.
    pub is_shedding: bool,
    commands_left: u16,
    silence_left: Duration,
}

impl Arrears {
    pub fn new(now: Instant, entries: u16) -> Self {
        Self { since: now, is_shedding: false, commands_left: entries, silence_left: EMPTY_AFTER }
    }

    pub fn overdue_at(&self) -> Instant {
        self.since + LONGEST
    }

    /// The queue can have this many more `commands` than have been read.
    pub fn begin_shedding(&mut self, commands: u16) {
        *self = Self { is_shedding: true, ..Self::new(self.since, commands) };
    }

    pub fn note_command(&mut self) {
        self.commands_left = self.commands_left.saturating_sub(1);
    }

    pub fn silence_left(&self) -> Duration {
        self.silence_left
    }

    pub fn note_silence(&mut self, time: Duration) {
        self.silence_left = self.silence_left.saturating_sub(time);
    }

    pub fn is_over(&self) -> bool {
        self.commands_left == 0 || self.silence_left.is_zero()
    }
}
