//! What a device has seen of its label, and which of its writes that covers.

use std::cell::{Cell, RefCell};

use weir_host::Instant;

type IsLabel = Box<dyn Fn(&[u8]) -> bool>;

#[derive(Default)]
pub struct LabelGuard {
    pub is_label: RefCell<Option<IsLabel>>,
    pub trusted_until: Cell<Instant>,
    pub is_looking: Cell<bool>,
    /// How many syncs and durable writes have ended, and how many of those had before a good look began.
    pub syncs: Cell<u64>,
    pub confirmed_syncs: Cell<u64>,
    /// Which sector last had the label. Another may be a bad one that takes seconds to fail.
    pub good_sector: Cell<usize>,
}

impl LabelGuard {
    pub fn note_sync(&self) {
        self.syncs.update(|count| count + 1);
    }
}
