//! One order for all that the clients of a cluster do and see.

use std::cell::{Cell, RefCell};

use weir_host::{Host, Instant, Signal};
use weir_nbd::{ClientError, Errno};

use crate::history::Moment;

pub struct IoError {
    pub at: Instant,
    /// The name of the volume or snapshot, and the fewest copies that it may have.
    pub name: String,
    pub copies: u8,
    pub what: String,
}

pub struct RefusedTrim {
    pub at: Instant,
    /// The name of the volume, and the most copies that it may have.
    pub name: String,
    pub copies: u8,
}

pub struct Timeline {
    pub host: Host,
    /// How many of 256 registers are written with random bytes. The others repeat one word.
    pub random_share: Cell<u16>,
    /// Whether those are the same registers in every write, so that no overwrite is larger.
    pub keeps_sizes: Cell<bool>,
    /// While nodes that were destroyed are away, the fewest failure domains that a cell has left.
    pub fewest_domains: Cell<Option<usize>>,
    /// Whether random faults have begun, after which nodes may have counted as lost.
    pub has_faults: Cell<bool>,
    /// While this is set, an I/O error is kept here with its time. Whoever has set it must show that the policy was exceeded.
    pub io_errors: RefCell<Option<Vec<IoError>>>,
    /// The same for trims that got ENOSPC. Whoever has set it must show that there were too few failure domains.
    pub refused_trims: RefCell<Option<Vec<RefusedTrim>>>,
    events: Cell<u64>,
    commands_asked: Cell<u64>,
    asked: Signal,
    /// How many more blocks can be changed before the cluster may be full.
    safe_blocks: Cell<u64>,
}

impl Timeline {
    pub fn new(host: Host, safe_blocks: u64, has_compressible_data: bool) -> Self {
        Self {
            host,
            random_share: Cell::new(if has_compressible_data { 128 } else { 256 }),
            keeps_sizes: Cell::new(false),
            fewest_domains: Cell::new(None),
            has_faults: Cell::new(false),
            io_errors: RefCell::default(),
            refused_trims: RefCell::default(),
            events: Cell::new(0),
            commands_asked: Cell::new(0),
            asked: Signal::default(),
            safe_blocks: safe_blocks.into(),
        }
    }

    /// Has the resting operators give their next commands.
    pub(crate) fn ask_for_commands(&self) {
        self.commands_asked.update(|asked| asked + 1);
        self.asked.raise();
    }

    pub(crate) async fn until_commands_are_asked(&self) {
        let before = self.commands_asked.get();
        self.asked.until(|| self.commands_asked.get() > before).await;
    }

    pub(crate) fn note_change(&self, blocks: u32) {
        self.safe_blocks.update(|safe| safe.saturating_sub(blocks.into()));
    }

    pub(crate) fn may_have_lost_room(&self) -> bool {
        self.safe_blocks.get() == 0 && self.has_faults.get()
    }

    /// Panics, unless it is an I/O error that is to be judged later.
    pub(crate) fn note_failure(&self, error: &ClientError, name: &str, copies: u8, what: String) {
        match (error, &mut *self.io_errors.borrow_mut()) {
            (ClientError::Failed { errno: Errno::Io, .. }, Some(errors)) => {
                errors.push(IoError { at: self.host.now(), name: name.into(), copies, what })
            }
            _ => panic!("{what}"),
        }
    }

    /// Returns whether somebody will judge the refusal.
    pub(crate) fn keep_refused_trim(&self, name: &str, copies: u8) -> bool {
        let refused = RefusedTrim { at: self.host.now(), name: name.into(), copies };
        self.refused_trims.borrow_mut().as_mut().map(|all| all.push(refused)).is_some()
    }

    pub fn now(&self) -> Moment {
        self.events.set(self.events.get() + 1);
        Moment { serial: self.events.get(), time: self.host.now() - Instant(0) }
    }
}
