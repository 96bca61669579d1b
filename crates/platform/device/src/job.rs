//! The data of a transfer, and those who wait for it.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use smallvec::{SmallVec, smallvec};
use weir_host::device::{aligned_buffer, trim};

use crate::scheduler::{Merge, Slice};
use crate::waiter::{Outcome, Waiter};

/// A transfer's buffers and waiters. Dropping it tells the waiters that the device has failed.
pub struct Job {
    waiters: SmallVec<[(Range<u64>, Waiter); 1]>,
    /// The part of a write that has not been issued.
    unwritten: VecDeque<Bytes>,
    /// The part of a read's buffer that has not been issued.
    buffer: BytesMut,
    /// The parts that have come back, by offset.
    filled: SmallVec<[(u64, BytesMut); 1]>,
    error: Option<io::Error>,
}

impl Merge for Job {
    fn merge(&mut self, other: Self) {
        self.waiters.extend(other.waiters);
        self.unwritten.extend(other.unwritten);
    }
}

/// Takes the first `wanted` bytes off `parts`, without a copy.
pub fn take_bytes(parts: &mut VecDeque<Bytes>, mut wanted: usize) -> Vec<Bytes> {
    let mut taken = Vec::with_capacity(parts.len());
    while let Some(part) = parts.pop_front_if(|part| part.len() <= wanted) {
        wanted -= part.len();
        taken.push(part);
    }
    taken.extend(parts.front_mut().filter(|_| wanted > 0).map(|part| part.split_to(wanted)));
    taken
}

impl Job {
    /// Makes a job with one waiter. `wanted` is the range whose bytes the waiter gets, which is empty unless
    /// it reads.
    pub fn new(wanted: Range<u64>, data: Vec<Bytes>, waiter: Waiter) -> Self {
        Self {
            waiters: smallvec![(wanted, waiter)],
            unwritten: data.into(),
            buffer: BytesMut::new(),
            filled: SmallVec::new(),
            error: None,
        }
    }

    pub fn lone_waiter(&mut self) -> Option<&mut (Range<u64>, Waiter)> {
        let [only] = &mut self.waiters[..] else { return None };
        Some(only)
    }

    /// Returns the buffer for one slice of a read. All slices fill parts of one buffer, so that they can be
    /// joined without a copy.
    pub fn buffer_for(&mut self, slice: &Slice) -> BytesMut {
        if slice.range.start == slice.whole.start {
            self.buffer = aligned_buffer((slice.whole.end - slice.whole.start) as usize);
        }
        if slice.range.end == slice.whole.end {
            return std::mem::take(&mut self.buffer);
        }
        let rest = self.buffer.split_off(slice.transferred_bytes() as usize);
        std::mem::replace(&mut self.buffer, rest)
    }

    pub fn data_for(&mut self, slice: &Slice) -> Vec<Bytes> {
        if slice.range.end == slice.whole.end {
            return std::mem::take(&mut self.unwritten).into();
        }
        take_bytes(&mut self.unwritten, slice.transferred_bytes() as usize)
    }

    pub fn record(&mut self, slice: &Slice, result: io::Result<BytesMut>) {
        match result {
            Ok(bytes) if bytes.is_empty() => {}
            Ok(bytes) => self.filled.push((slice.range.start, bytes)),
            Err(error) => self.error = Some(error),
        }
    }

    /// Answers the waiters once every slice of the transfer that starts at `offset` has been recorded.
    pub fn finish(mut self, offset: u64) {
        self.filled.sort_unstable_by_key(|(offset, _)| *offset);
        let mut all = BytesMut::new();
        self.filled.into_iter().for_each(|(_, part)| all.unsplit(part));
        let is_alone = self.waiters.len() == 1;
        for (wanted, waiter) in self.waiters {
            let within = || (wanted.start - offset) as usize..(wanted.end - offset) as usize;
            let outcome = match self.error.take_if(|_| is_alone) {
                Some(error) => Outcome::Failed(error),
                None if self.error.is_some() => Outcome::MergedReadFailed,
                None if wanted.is_empty() => Outcome::Done(BytesMut::new()),
                None if waiter.has_used_reader() => Outcome::Done(std::mem::take(&mut all)),
                None if is_alone => {
                    Outcome::Done(trim(std::mem::take(&mut all), within().start, within().len()))
                }
                None => Outcome::Done(all[within()].into()),
            };
            waiter.tell(outcome);
        }
    }
}
