//! The interface through which a node's store uses one device.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use weir_host::device::{BlockDevice, Devices, PAGE_BYTES};
use weir_host::{Host, Task};
use weir_wire::node::Class;

use crate::dispatch::Dispatcher;
use crate::scheduler::{Op, SLICE_BYTES};
use crate::stand_in::StandIn;
use crate::waiter::{Outcome, Ticket, Waiter};
use crate::{DeviceConfig, DeviceStats, ErrorCounts, InjectedFaults, Priority, Tier, watchdog};

/// A cheap handle to a device.
///
/// Requests that are in flight together complete in any order, and one that has been polled goes ahead even if its
/// future is dropped. The scheduler merges neighbouring requests and cuts long ones into slices.
///
/// The device fails when a write or a sync fails, when it hangs, or when it answers no read. From then on every
/// request fails at once, including those that were in flight, until [`Device::retry`].
#[derive(Clone)]
pub struct Device(Rc<Shared>, Holder);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Holder {
    User,
    /// See [`Device::retry_if`].
    Examiner,
}

/// Fails the device unless it has passed, also if the examination is given up halfway.
struct Examination<'a> {
    device: &'a Device,
    objection: Option<String>,
}

impl Drop for Examination<'_> {
    fn drop(&mut self) {
        self.objection.iter().for_each(|why| self.device.fail(why));
        self.device.0.is_examined.set(false);
        self.device.0.dispatcher.health.changed.raise();
    }
}

struct Shared {
    config: DeviceConfig,
    dispatcher: Rc<Dispatcher>,
    faults: Rc<InjectedFaults>,
    opening: u64,
    is_examined: Cell<bool>,
    _tasks: [Task; 2],
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.dispatcher.close();
    }
}

impl Device {
    pub async fn open(host: &Host, devices: &dyn Devices, config: DeviceConfig) -> io::Result<Self> {
        let real = devices.open(&config.path, config.file_bytes).await?;
        if real.size_bytes() == 0 {
            return Err(io::Error::other("it has no size"));
        }
        let faults = Rc::new(InjectedFaults::default());
        let stand_in = StandIn::new(host, real, config.stand_in, faults.clone());
        let dispatcher = Rc::new(Dispatcher::new(host, config.tier, stand_in));
        let tasks = [
            host.spawn_scoped(dispatcher.clone().run()),
            host.spawn_scoped(watchdog::watch(dispatcher.clone())),
        ];
        let (opening, is_examined) = (host.random(), Cell::new(false));
        let shared = Shared { config, dispatcher, faults, opening, is_examined, _tasks: tasks };
        Ok(Self(Rc::new(shared), Holder::User))
    }

    pub fn config(&self) -> &DeviceConfig {
        &self.0.config
    }

    /// Returns the device's size, which is a multiple of the page size.
    pub fn size_bytes(&self) -> u64 {
        self.0.dispatcher.size_bytes
    }

    /// Reads any range. The device is asked for the sectors that cover it.
    pub async fn read(&self, who: impl Into<Priority>, offset: u64, bytes: usize) -> io::Result<BytesMut> {
        let (who, wanted) = (who.into(), self.range(offset, bytes as u64)?);
        if wanted.is_empty() {
            return Ok(BytesMut::new());
        }
        let mut op = Op::Read;
        loop {
            self.examined().await;
            match self.0.dispatcher.request(op, who, wanted.clone(), Vec::new()).await {
                Outcome::Done(bytes) => return Ok(bytes),
                Outcome::Failed(error) => return Err(error),
                Outcome::MergedReadFailed => op = Op::UnmergedRead,
            }
        }
    }

    /// Starts a read for which no task waits. It fails at any sign of trouble, and says nothing about the cause. The caller
    /// then finds that out by [`Device::read_around_bad_sectors`].
    pub fn start_read(&self, who: Priority, offset: u64, bytes: usize, ticket: Ticket) {
        let is_plain = |range: &Range<u64>| !range.is_empty() && !self.must_wait() && !self.is_suspect(range);
        if let Some(range) = self.range(offset, bytes as u64).ok().filter(is_plain) {
            self.0.dispatcher.submit(Op::Read, who, range, Vec::new(), Waiter::Batch(ticket));
        }
    }

    /// Succeeds if the device answers reads, even though some of its sectors are bad.
    pub async fn probe(&self, class: Class) -> io::Result<()> {
        watchdog::probe(&self.0.dispatcher, class).await
    }

    /// Writes whole pages, which are durable after the next [`Device::sync`]. The parts may have any lengths, but
    /// they are copied unless each is whole pages of an [`aligned_buffer`](crate::aligned_buffer).
    pub async fn write(&self, who: impl Into<Priority>, offset: u64, parts: Vec<Bytes>) -> io::Result<()> {
        self.change_pages(Op::Write, who.into(), offset, bytes_in(&parts), parts).await
    }

    /// Like [`Device::write`], but these pages are durable on return. It is cheaper than a write and a sync.
    pub async fn write_durably(
        &self,
        who: impl Into<Priority>,
        offset: u64,
        parts: Vec<Bytes>,
    ) -> io::Result<()> {
        let (who, bytes) = (who.into(), bytes_in(&parts));
        // Each slice pays for durability. On flash a second one still costs less than a sync after both.
        if bytes <= if self.config().tier == Tier::Flash { 2 * SLICE_BYTES } else { SLICE_BYTES } {
            return self.change_pages(Op::DurableWrite, who, offset, bytes, parts).await;
        }
        let health = &self.0.dispatcher.health;
        let retries = health.retries.get();
        self.write(who, offset, parts).await?;
        self.sync(who).await?;
        // A failure between the two may have lost the write, although the device has since been tried again.
        health.check_since(retries)
    }

    /// Makes durable every write that has returned. Callers that wait together share one sync.
    pub async fn sync(&self, who: impl Into<Priority>) -> io::Result<()> {
        self.change(Op::Sync, who.into(), 0..0, Vec::new()).await
    }

    /// Discards whole pages. Wait for it before writing to them again. It is only advice, so it cannot fail.
    pub async fn discard(&self, who: impl Into<Priority>, offset: u64, bytes: u64) {
        let _ = self.change_pages(Op::Discard, who.into(), offset, bytes, Vec::new()).await;
    }

    /// Whether clients' short random reads have lately been answered sooner than any spindle could.
    pub fn has_quick_reads(&self) -> bool {
        self.0.dispatcher.has_quick_reads()
    }

    /// Sets how full the journal is, from 0 to 1. The share of destaging rises with that.
    pub fn set_journal_fill(&self, fill: f32) {
        self.0.dispatcher.set_journal_fill(fill);
    }

    /// Raises the share of [`Class::Background`] for a few seconds.
    pub fn hurry_background_work(&self) {
        self.0.dispatcher.hurry_background_work();
    }

    pub fn injected_faults(&self) -> &InjectedFaults {
        &self.0.faults
    }

    /// Returns a number that differs each time that a device is opened, which is when its statistics and
    /// errors start from zero.
    pub fn opening(&self) -> u64 {
        self.0.opening
    }

    pub fn stats(&self) -> DeviceStats {
        self.0.dispatcher.stats.get()
    }

    pub fn errors(&self) -> ErrorCounts {
        self.0.dispatcher.health.errors.get()
    }

    pub fn count_checksum_error(&self) {
        self.0
            .dispatcher
            .health
            .errors
            .update(|errors| ErrorCounts { checksum: errors.checksum + 1, ..errors });
    }

    /// Returns why the device has failed, if it has.
    pub fn failure(&self) -> Option<String> {
        self.0.dispatcher.health.failure()
    }

    /// Returns where the write went that has made the device fail, if one has.
    pub fn failed_write(&self) -> Option<Range<u64>> {
        self.0.dispatcher.health.failed_write.borrow().clone()
    }

    /// Returns the reason once the device has failed.
    pub async fn failed(&self) -> String {
        self.0.dispatcher.health.changed.until_some(|| self.failure()).await
    }

    /// Takes the device out of service.
    pub fn fail(&self, reason: &str) {
        self.0.dispatcher.fail(reason);
    }

    /// Waits until nothing is in flight, and then lets requests through again. Nothing that was not durable before
    /// the failure may be trusted.
    pub async fn retry(&self) {
        self.0.dispatcher.retry().await;
    }

    /// Like [`Device::retry`], but what answers after a failure may be another disk. So all other requests wait while
    /// `examine` uses the handle that it is given, and if that returns an error, they fail with the device.
    pub async fn retry_if<T>(&self, examine: impl AsyncFnOnce(&Device) -> io::Result<T>) -> io::Result<T> {
        self.0.is_examined.set(self.failure().is_some());
        let mut examination = Examination { device: self, objection: Some("its check was cut short".into()) };
        self.retry().await;
        let outcome = examine(&Self(self.0.clone(), Holder::Examiner)).await;
        examination.objection = outcome.as_ref().err().map(io::Error::to_string);
        outcome
    }

    /// Whether it has failed, and has not passed since.
    pub fn is_in_doubt(&self) -> bool {
        self.0.is_examined.get() || self.failure().is_some()
    }

    fn must_wait(&self) -> bool {
        self.0.is_examined.get() && self.1 == Holder::User && self.failure().is_none()
    }

    async fn examined(&self) {
        self.0.dispatcher.health.changed.until(|| !self.must_wait()).await;
    }

    /// Fails the device for good, and releases its path even though handles to it remain.
    pub fn close(&self) {
        self.0.dispatcher.close();
    }

    /// Whether the device's path has come to lead nowhere, or to another which only opening it again can reach.
    pub async fn is_superseded(&self) -> bool {
        let Some(target) = self.0.dispatcher.target() else { return false };
        target.is_superseded_at(&self.config().path).await.unwrap_or(false)
    }

    /// See [`BlockDevice::has_blank_true_end`].
    pub async fn has_blank_true_end(&self, bytes: usize) -> io::Result<bool> {
        self.target()?.has_blank_true_end(bytes).await
    }

    /// See [`BlockDevice::take_full_size`].
    pub async fn take_full_size(&self) -> io::Result<()> {
        self.target()?.take_full_size().await
    }

    fn target(&self) -> io::Result<Rc<dyn BlockDevice>> {
        self.0.dispatcher.target().ok_or_else(|| io::Error::other("it has been closed"))
    }

    pub fn is_closed(&self) -> bool {
        self.0.dispatcher.is_closed()
    }

    pub(crate) fn dispatcher(&self) -> &Dispatcher {
        &self.0.dispatcher
    }

    /// Checks a range. An offset may have been read from a damaged disk, so one that is out of bounds is an
    /// error and not a bug.
    pub(crate) fn range(&self, offset: u64, bytes: u64) -> io::Result<Range<u64>> {
        match offset.checked_add(bytes) {
            Some(end) if end <= self.size_bytes() => Ok(offset..end),
            _ => Err(io::Error::other(format!("{bytes} bytes at {offset} go past the end of the device"))),
        }
    }

    fn pages(&self, offset: u64, bytes: u64) -> io::Result<Range<u64>> {
        let page = PAGE_BYTES as u64;
        assert!(
            offset.is_multiple_of(page) && bytes.is_multiple_of(page),
            "{bytes} bytes at {offset} are not whole pages"
        );
        self.range(offset, bytes)
    }

    async fn change_pages(
        &self,
        op: Op,
        who: Priority,
        offset: u64,
        bytes: u64,
        parts: Vec<Bytes>,
    ) -> io::Result<()> {
        if bytes == 0 {
            return self.0.dispatcher.health.check();
        }
        self.change(op, who, self.pages(offset, bytes)?, parts).await
    }

    async fn change(&self, op: Op, who: Priority, range: Range<u64>, parts: Vec<Bytes>) -> io::Result<()> {
        self.examined().await;
        if op != Op::Sync && self.is_label_due() {
            Box::pin(self.look_before_writing()).await?;
        }
        match self.0.dispatcher.request(op, who, range, parts).await {
            Outcome::Done(_) => Ok(()),
            Outcome::Failed(error) => Err(error),
            Outcome::MergedReadFailed => {
                unreachable!("a failed write fails the device, and discards are not merged")
            }
        }
    }
}

fn bytes_in(parts: &[Bytes]) -> u64 {
    parts.iter().map(|part| part.len() as u64).sum()
}
