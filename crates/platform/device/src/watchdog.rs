//! Notices a device that has died without failing a write: one that hangs, or that answers no read.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use weir_host::Instant;
use weir_host::device::PAGE_BYTES;
use weir_wire::node::Class;

use crate::dispatch::{Dispatcher, Progress};
use crate::scheduler::Op;
use crate::waiter::Outcome;

const PERIOD: Duration = Duration::from_secs(5);
/// A device has hung if it completes no read, or no write, for this many periods in which one is waiting.
/// Periods are counted, and not time, so that a pause of the process is not held against the device.
const HUNG_AFTER_PERIODS: u32 = 6;
/// One bad sector does not fail a device. This many in a row, spread over all of it, do.
const PROBES: u64 = 8;

pub async fn watch(device: Rc<Dispatcher>) {
    join(check_each_period(&device), check_after_read_errors(&device)).await;
}

async fn check_each_period(device: &Rc<Dispatcher>) {
    let (mut last_completed, mut silent_periods) = ([0; 2], [0; 2]);
    loop {
        // All devices are checked at the same moments, so an idle node wakes once for all.
        let next = (device.host.now().0 + 1).next_multiple_of(PERIOD.as_nanos() as u64);
        device.host.sleep_until(Instant(next)).await;
        let mut is_silent = true;
        for (kind, name) in ["read", "write"].into_iter().enumerate() {
            let Progress { issued, completed } = device.progress[kind].get();
            let has_stood = std::mem::replace(&mut last_completed[kind], completed) == completed;
            is_silent &= has_stood;
            silent_periods[kind] = if has_stood && issued > completed { silent_periods[kind] + 1 } else { 0 };
            if silent_periods[kind] > HUNG_AFTER_PERIODS {
                device.fail(&format!("it has answered no {name} for {:?}", PERIOD * HUNG_AFTER_PERIODS));
            }
        }
        if is_silent && device.in_flight.get() == 0 {
            // An idle device is read, so that it is not found dead only when it is needed.
            let idle = device.clone();
            device.host.spawn(async move { _ = probe(&idle, Class::Scrub).await });
        }
    }
}

async fn check_after_read_errors(device: &Dispatcher) {
    let health = &device.health;
    let mut checked_errors = 0;
    loop {
        health.changed.until(|| health.errors.get().read > checked_errors).await;
        if let Err(error) = probe(device, Class::Client).await {
            device.fail(&format!("every read fails: {error}"));
        }
        checked_errors = health.errors.get().read;
    }
}

/// Reads pages until one answers. It begins with the one that last did, since a bad sector may take seconds to fail.
pub async fn probe(device: &Dispatcher, class: Class) -> io::Result<()> {
    let (page, first) = (PAGE_BYTES as u64, device.health.answering_probe.get());
    let mut outcome = Ok(());
    for number in (first..PROBES).chain(0..first) {
        let offset = device.size_bytes / page * number / PROBES * page;
        match device.request(Op::UnmergedRead, class.into(), offset..offset + page, Vec::new()).await {
            Outcome::Failed(error) => outcome = Err(error),
            _ => {
                device.health.answering_probe.set(number);
                return Ok(());
            }
        }
    }
    outcome
}
