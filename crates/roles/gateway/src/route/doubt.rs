//! A forwarded write that has had no answer may have been applied, or may yet be. If it were simply sent again, it might
//! be applied twice, with another write in between. So it goes as a repeat, with what an owner needs to rule that out.

use weir_core::Epoch;
use weir_core::compat::Added;
use weir_wire::forward::{WriteSequence, Writer};

#[derive(Clone, Copy)]
pub struct Doubt {
    /// The epoch of the last owner that the write may have reached.
    pub epoch: Epoch,
    /// What the owners had said before the first attempt was sent.
    pub sequence: WriteSequence,
    pub log_position: Added<9, u64>,
}

impl Doubt {
    /// Describes the repeat for the owner of `epoch`. The log is evidence only in a later epoch, which has fenced the earlier
    /// attempts. A write that may not be late needs an owner that remembers in any case.
    pub fn repeat(self, writer: Writer, epoch: Epoch) -> Writer {
        match epoch > self.epoch && writer.may_be_late.get().is_some() && self.log_position.get().is_some() {
            true => Writer { repeats_from: self.log_position, ..writer },
            false => Writer { repeats_since: writer.number.map(|_| self.sequence), ..writer },
        }
    }
}
