//! The path of a request through a volume. It is [admitted](super::admission), is carried out, and then waits
//! for the lease.
//!
//! Nothing is answered without checking the lease. Nodes let anyone read sealed extents, so only that check stops an
//! owner that has been replaced.

use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_format::protection::Plain;
use weir_host::Instant;
use weir_wire::forward::outline::Source;
use weir_wire::forward::{Operation, Payment, Span, Writer};
use weir_wire::types::slow::{SLOW, Stage};
use weir_wire::types::usage::Hold;

use super::Volume;
use super::admission::Charge;
use super::range_locks::RangeLock;
use super::write_serializer::NotQueued;
use crate::blocks::{Parts, cut_at_multiples};
use crate::caller::Caller;
use crate::error::IoError;
use crate::extents::Location;
use crate::floods::Meter;
use crate::scheduler::Class;
use crate::stopwatch;

/// A client's request. Its range lies within the volume, and is not empty.
#[derive(Clone)]
pub struct Request {
    pub operation: Operation,
    pub offset: u64,
    pub bytes: u32,
    /// This is empty unless the request is a write.
    pub data: Bytes,
    pub payment: Payment,
}

impl Request {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.bytes)
    }

    /// Whether another gateway sends this only to hear from the owner. No client's request looks like it.
    fn is_probe(&self) -> bool {
        self.operation == Operation::BlockStatus && self.bytes == 1
    }
}

fn parts_of_zeroing(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    cut_at_multiples(range, Plain::MAX_ZEROS as u64)
}

pub enum Reply {
    Done,
    Data(Parts),
    Spans(Vec<Span>),
    Outline(Vec<Source>),
}

impl Reply {
    /// Takes the data with which the owner has answered a forwarded read.
    #[expect(clippy::disallowed_methods, reason = "the owner has revealed it")]
    pub fn from_owner(data: Bytes) -> Self {
        Self::Data(Parts::from_iter([Plain::not_from_nodes(data)]))
    }
}

pub enum ExecuteError {
    /// Nothing was done, because another connection has written the same bytes. The connection must be closed.
    Conflict,
    Io(IoError),
}

impl From<IoError> for ExecuteError {
    fn from(error: IoError) -> Self {
        Self::Io(error)
    }
}

impl Volume {
    /// Carries out a request. A write to a shared volume first waits for earlier writes of the same bytes.
    pub async fn execute(
        self: &Rc<Self>,
        request: &Request,
        writer: Writer,
        caller: Rc<dyn Caller>,
    ) -> Result<Reply, ExecuteError> {
        if !(self.ownership.info.shared && request.operation.writes()) {
            return Ok(self.carry_out(request, caller).await?);
        }
        let caller = self.write_serializer.caller_for(writer, caller);
        let (host, serializer) = (&self.ownership.host, &self.write_serializer);
        let (place, repeat) = loop {
            if writer.attachment.get().is_some() {
                // Once the lease has run out, an operator may have been told that the attachment has ended, and a write
                // that entered the log then would be replayed by the next owner.
                caller.while_waiting(host, pin!(self.ownership.leased_or_closed())).await?;
                self.ownership.check_open()?;
            }
            // A write that is known to be abandoned is not noted, or it would cost others their connections.
            caller.check_waiting()?;
            let repeat = writer.repeats_from.get().map(|&from| {
                Location::from_bits(from).filter(|_| serializer.has_accepted_none_of(&request.range()))
            });
            let now = host.now();
            match serializer.enqueue(request.range(), writer, now) {
                Ok(place) => break (place, repeat),
                Err(NotQueued::Conflict) => {
                    if self.ownership.limits.is_capped() {
                        serializer.allow_for_cap(&request.range(), writer, now);
                    }
                    return Err(ExecuteError::Conflict);
                }
                Err(NotQueued::Overtaken) => return Err(IoError::Cancelled.into()),
                Err(NotQueued::HeldUntil(until)) => {
                    let turn = serializer.until_turn(request.range(), writer, now, until);
                    let _ = caller
                        .while_waiting(host, Box::pin(host.timeout(until - now, turn)).as_mut())
                        .await?;
                }
            }
        };
        let _turn = self.wait_for(place, &*caller).await?;
        if let Some(from) = repeat
            && !Box::pin(self.undoes_nothing(request, from, &caller)).await?
        {
            return Err(ExecuteError::Conflict);
        }
        Ok(self.carry_out(request, caller).await?)
    }

    pub(super) async fn wait_for(&self, place: RangeLock, caller: &dyn Caller) -> Result<RangeLock, IoError> {
        caller.while_waiting(&self.ownership.host, pin!(place.granted())).await
    }

    /// Carries out a request. The writes of a shared volume must go through [`Self::execute`] instead, which orders
    /// them.
    pub async fn carry_out(
        self: &Rc<Self>,
        request: &Request,
        caller: Rc<dyn Caller>,
    ) -> Result<Reply, IoError> {
        let arrived = self.ownership.host.now();
        let work = pin!(self.run_request(request, caller, arrived));
        let running = stopwatch::time(arrived, work);
        if !request.operation.writes() || !self.admission.awaits_first_write.get() {
            return running.await;
        }
        let outcome = Box::pin(self.scheduler.run_first(Class::Recovery, running)).await;
        self.admission.awaits_first_write.set(false);
        outcome
    }

    /// Whether a read could begin now without a wait, and be answered now.
    pub fn is_ready(&self) -> bool {
        !self.hinders(Operation::Read)
            && self.ownership.is_leased()
            && self.map.check_sound().is_ok()
            && self.hydration().is_none()
    }

    /// Carries out a read if its blocks are in memory. The volume must have been [ready](Self::is_ready) `now`, which
    /// is after the read arrived, and no task may have run since. The read takes effect at that instant.
    pub fn read_at_once(&self, read: &Request, now: Instant) -> Option<Parts> {
        let parts = self.read_hot(&read.range())?;
        self.note_request(read.bytes, now);
        self.count_answer(Operation::Read, read.bytes.into(), now, Duration::ZERO);
        Some(parts)
    }

    /// Carries out a read that arrived while the volume was [ready](Self::is_ready).
    pub async fn read_unhindered(
        &self,
        read: &Request,
        caller: &dyn Caller,
        arrived: Instant,
    ) -> Result<Parts, IoError> {
        let work = pin!(async {
            self.ownership.check_open()?;
            self.note_request(read.bytes, arrived);
            let outcome = self.read(read.range(), caller).await;
            self.until_answerable().await?;
            outcome
                .inspect(|_| self.count_answer(Operation::Read, read.bytes.into(), arrived, Duration::ZERO))
        });
        stopwatch::time(arrived, work).await
    }

    pub(super) fn note_request(&self, bytes: u32, arrived: Instant) {
        self.used_at.set(arrived);
        self.ownership.recent_requests.note(bytes);
        self.request_count.update(|count| count + 1);
    }

    /// Returns at an instant at which requests that have been carried out may be answered.
    pub(super) async fn until_answerable(&self) -> Result<(), IoError> {
        self.ownership.leased_or_closed().await;
        self.map.check_sound()
    }

    /// Counts a request that has succeeded, as of the last reading of the clock.
    pub(super) fn count_answer(
        &self,
        operation: Operation,
        bytes: u64,
        arrived: Instant,
        capped_for: Duration,
    ) {
        let now = self.ownership.cell.latency.last_reading();
        self.count_traffic(operation, bytes, now - arrived, now);
        self.count_latency(operation == Operation::Read, bytes, arrived, capped_for);
    }

    fn count_traffic(&self, operation: Operation, bytes: u64, took: Duration, now: Instant) {
        let (mut on_the_way, mut was_delayed) = (took, false);
        if took >= Meter::DELAYED_AFTER {
            let time_in = |stage| stopwatch::time_in(stage, now);
            on_the_way = took.saturating_sub(time_in(Stage::Queue) + time_in(Stage::Flash));
            was_delayed = time_in(Stage::Network) >= Meter::DELAYED_AFTER;
        }
        self.meter.count(bytes, self.network_bytes(operation, bytes), on_the_way, was_delayed);
    }

    fn count_latency(&self, is_read: bool, bytes: u64, arrived: Instant, capped_for: Duration) {
        let now = self.ownership.cell.latency.last_reading();
        self.ownership.recent_requests.note_answer(now);
        let took = now - arrived;
        let slow = if took >= SLOW { stopwatch::stop(now) } else { None };
        if let Some(slow) = &slow {
            let volume = &self.ownership.info.name;
            tracing::debug!(target: "slow_requests", volume, is_read, bytes, ?took, micros = ?slow.micros);
            if took.saturating_sub(capped_for) >= SLOW {
                self.ownership.cell.latency.record_slow(is_read, &slow.less(Stage::Queue, capped_for));
            }
        }
        self.stats.count(is_read, bytes, took, slow, capped_for);
    }

    async fn run_request(
        self: &Rc<Self>,
        request: &Request,
        caller: Rc<dyn Caller>,
        arrived: Instant,
    ) -> Result<Reply, IoError> {
        if let Payment::Only { bytes } = request.payment {
            let charge = Charge { operation: request.operation, bytes: 0, capped: Some((1, bytes.into())) };
            return Box::pin(self.wait_in_line(Hold::Cap, charge, &*caller)).await.map(|_| Reply::Done);
        }
        // Block status is not a guest's I/O, and is left out of the figures.
        let moved_bytes = match request.operation {
            Operation::Read | Operation::Write | Operation::Zero => Some(u64::from(request.bytes)),
            Operation::Trim => Some(0),
            Operation::BlockStatus | Operation::Outline(_) | Operation::Open(_) => None,
        };
        let is_long_zeroing =
            request.operation == Operation::Zero && parts_of_zeroing(request.range()).count() > 1;
        // Its parts pay for their bytes as they go. A debt for gigabytes would stop the volume long after it had ended.
        let paid_bytes = if is_long_zeroing { 0 } else { moved_bytes.unwrap_or(0) };
        let capped = (!request.is_probe() && request.payment == Payment::Due).then_some((1, paid_bytes));
        let charge = Charge { operation: request.operation, bytes: paid_bytes, capped };
        let is_capped = self.ownership.limits.is_capped();
        let passage = self.admit(charge, &*caller).await?;
        self.note_request(request.bytes, arrived);
        let (range, mut capped_for) = (request.range(), passage.capped_for);
        let outcome = match request.operation {
            _ if self.hydration().is_some()
                && let Some(outcome) = Box::pin(self.intercept(request, &caller)).await.transpose() =>
            {
                outcome
            }
            Operation::Read => self.read(range, &*caller).await.map(Reply::Data),
            Operation::Write => self.write(range, &request.data, &caller).await.map(|()| Reply::Done),
            Operation::BlockStatus => Box::pin(self.block_status(range)).await.map(Reply::Spans),
            Operation::Outline(level) => Box::pin(self.outline(level, range)).await.map(Reply::Outline),
            Operation::Open(_) => Ok(Reply::Done),
            Operation::Zero if is_long_zeroing => {
                Box::pin(self.zero_in_parts(request, &caller, &mut capped_for)).await.map(|()| Reply::Done)
            }
            Operation::Zero => Box::pin(self.write_zeros(range, &caller)).await.map(|()| Reply::Done),
            Operation::Trim => Box::pin(self.trim(range, &caller)).await.map(|()| Reply::Done),
        };
        self.until_answerable().await?;
        match moved_bytes.filter(|_| outcome.is_ok()) {
            Some(bytes) if is_long_zeroing => self.count_latency(false, bytes, arrived, capped_for),
            Some(bytes) => self.count_answer(request.operation, bytes, arrived, capped_for),
            None => {}
        }
        // Only here is it known how long it has waited for its own cap, so the client's session has not timed it.
        if is_capped && outcome.is_ok() {
            self.ownership.cell.latency.record(request.operation, arrived + capped_for);
        }
        outcome
    }

    pub(super) fn network_bytes(&self, operation: Operation, bytes: u64) -> u64 {
        match operation.writes() {
            true => bytes * u64::from(self.ownership.limits.policy().copies()),
            false => self.reader.stored_bytes_of(bytes),
        }
    }

    /// Each part is held back, and measured, as a write of its own would be.
    async fn zero_in_parts(
        &self,
        request: &Request,
        caller: &Rc<dyn Caller>,
        capped_for: &mut Duration,
    ) -> Result<(), IoError> {
        for part in parts_of_zeroing(request.range()) {
            let (began, bytes) = (self.ownership.host.now(), part.end - part.start);
            let capped = (request.payment == Payment::Due).then_some((0, bytes));
            *capped_for +=
                self.admit(Charge { operation: Operation::Zero, bytes, capped }, &**caller).await?.capped_for;
            let network_bytes = self.network_bytes(Operation::Zero, bytes);
            self.write_zeros(part, caller).await?;
            self.meter.count(bytes, network_bytes, self.ownership.host.now() - began, false);
        }
        Ok(())
    }

    fn read_hot(&self, range: &Range<u64>) -> Option<Parts> {
        let parts = if self.overlay_for(range).is_none() { self.reader.read_hot(range) } else { None };
        parts.inspect(|_| self.count_read(range))
    }

    pub(super) async fn read(&self, range: Range<u64>, caller: &dyn Caller) -> Result<Parts, IoError> {
        if let Some(parts) = self.read_hot(&range) {
            return Ok(parts);
        }
        let (reading, bytes) = (&self.ownership.reading_bytes, range.end - range.start);
        reading.update(|all| all + bytes);
        self.admission.reads.begin(bytes);
        let _done = scopeguard::guard(self.ownership.host.recently(), |began| {
            reading.update(|all| all - bytes);
            self.admission.note_read_ended(bytes, self.ownership.host.recently() - began);
        });
        let parts = match self.overlay_for(&range) {
            None => self.reader.read(range.clone(), caller).await?,
            Some(overlay) => Box::pin(self.read_overlaid(overlay, caller)).await?,
        };
        self.count_read(&range);
        Ok(parts)
    }

    fn count_read(&self, range: &Range<u64>) {
        let mut counters = self.ownership.cell.counters.borrow_mut();
        counters.client_reads += 1;
        counters.client_read_bytes += range.end - range.start;
    }
}
