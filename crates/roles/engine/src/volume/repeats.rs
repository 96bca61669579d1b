//! Decides whether a write to a shared volume may be applied, when an earlier owner may have applied it already.
//!
//! It must not undo a write that came after its first attempt. Every such write is in the log beyond the position that
//! the repeat names. So it is applied only if each of its bytes has either not been written since, or is already what
//! the repeat would make it. Whatever is not known counts as written.

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use weir_core::compat::Added;
use weir_format::record::Record;
use weir_wire::forward::{Operation, Payment};

use super::{Caller, IoError, Reply, Request, Volume};
use crate::blocks::BLOCK;
use crate::extents::Location;

/// One read compares no more than the largest request that a client may send.
const MAX_COMPARED_BYTES: u64 = 32 << 20;

/// These take 384 KiB. A repeat is seldom more than a second of writes behind the end of the log.
const MAX_REPLAYED: usize = 1 << 14;

/// The last writes that the recovery of a shared volume has replayed.
#[derive(Default)]
pub struct ReplayedWrites {
    /// All from here on are listed.
    known_from: Option<Location>,
    writes: VecDeque<(Location, Range<u64>)>,
}

impl ReplayedWrites {
    pub fn begin(&mut self, from: Location) {
        self.known_from = Some(from);
    }

    pub fn note(&mut self, at: Location, record: &Record) {
        let bytes = match record {
            _ if self.known_from.is_none() => return,
            Record::Pages | Record::Summary => return,
            Record::Partial(bytes) => bytes.clone(),
            Record::Block(_) | Record::Trim(_) => record.blocks().start * BLOCK..record.blocks().end * BLOCK,
        };
        if self.writes.len() == MAX_REPLAYED {
            self.known_from = self.writes.pop_front().map(|(oldest, _)| oldest.plus(1));
        }
        self.writes.push_back((at, bytes));
    }

    /// Returns the parts of the range that have been written since `from`, if that is known.
    fn written_since(&self, from: Location, range: &Range<u64>) -> Option<Vec<Range<u64>>> {
        let since = self.writes.iter().rev().take_while(|&&(at, _)| at >= from);
        let parts = since.map(|(_, bytes)| bytes.start.max(range.start)..bytes.end.min(range.end));
        (from >= self.known_from?).then(|| parts.filter(|part| !part.is_empty()).collect())
    }
}

impl Volume {
    pub fn log_position(&self) -> Added<9, u64> {
        match self.ownership.info.shared {
            true => Added::always(self.log.applied().to_bits()),
            false => Added::default(),
        }
    }

    /// Whether the write would undo nothing that has entered the log since `from`. That is `None` if this owner may have
    /// accepted writes of the same bytes itself. It must be the write's turn.
    pub(super) async fn undoes_nothing(
        self: &Rc<Self>,
        write: &Request,
        from: Option<Location>,
        caller: &Rc<dyn Caller>,
    ) -> Result<bool, IoError> {
        caller.while_waiting(&self.ownership.host, pin!(self.ownership.wait_for_recovery())).await??;
        self.ownership.check_open()?;
        let written = from.and_then(|from| self.replayed.borrow().written_since(from, &write.range()));
        let written = written.unwrap_or_else(|| vec![write.range()]);
        let starts_and_ends = written.iter().map(|part| (part.start, part.end));
        let Some((offset, end)) = starts_and_ends.reduce(|all, part| (all.0.min(part.0), all.1.max(part.1)))
        else {
            return Ok(true);
        };
        if end - offset > MAX_COMPARED_BYTES {
            return Ok(false);
        }
        let read = Request {
            operation: Operation::Read,
            offset,
            bytes: (end - offset) as u32,
            data: Bytes::new(),
            payment: Payment::Due,
        };
        let Reply::Data(parts) = self.carry_out(&read, caller.clone()).await? else { return Ok(false) };
        let present = parts.concat();
        let within =
            |part: &Range<u64>, first: u64| (part.start - first) as usize..(part.end - first) as usize;
        Ok(written.iter().all(|part| match write.operation {
            Operation::Write => present[within(part, offset)] == write.data[within(part, write.offset)],
            _ => present[within(part, offset)].iter().all(|&byte| byte == 0),
        }))
    }
}
