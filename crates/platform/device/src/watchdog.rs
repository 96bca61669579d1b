//! Notices a device that has died without failing a write: one that hangs, or that answers no read.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use weir_host::Instant;
use weir_host::device::PAGE_BYTES;
use weir_wire::node::Class;

use crate::dispatch::Dispatcher;
use crate::job::Outcome;
use crate::scheduler::Op;

const PERIOD: Duration = Duration::from_secs(5);
/// A device has hung if it completes nothing for this many periods. Periods are counted, and not time, so that a
/// pause of the process is not held against the device.
const HUNG_AFTER_PERIODS: u32 = 6;
/// One bad sector does not fail a device. This many in a row, spread over all of it, do.
const PROBES: u64 = 8;

pub async fn watch(device: Rc<Dispatcher>) {
    join(check_each_period(&device), check_after_read_errors(&device)).await;
}

async fn check_each_period(device: &Rc<Dispatcher>) {
    let (mut last_requests, mut silent_periods) = (0, 0);
    loop {
        // All devices are checked at the same moments, so an idle node wakes once for all.
        let next = (device.host.now().0 + 1).next_multiple_of(PERIOD.as_nanos() as u64);
        device.host.sleep_until(Instant(next)).await;
        let requests = device.stats.get().requests;
        let is_silent = std::mem::replace(&mut last_requests, requests) == requests;
        silent_periods = if is_silent && device.in_flight.get() > 0 { silent_periods + 1 } else { 0 };
        if silent_periods > HUNG_AFTER_PERIODS {
            device.fail(&format!("it has answered no request for {:?}", PERIOD * HUNG_AFTER_PERIODS));
        } else if is_silent && device.in_flight.get() == 0 {
            // An idle device is read, so that it is not found dead only when it is needed.
            let idle = device.clone();
            device.host.spawn(async move { _ = probe(&idle, Class::Scrub, 0).await });
        }
    }
}

async fn check_after_read_errors(device: &Dispatcher) {
    let health = &device.health;
    let mut checked_errors = 0;
    loop {
        health.changed.until(|| health.errors.get().read > checked_errors).await;
        for number in 0..PROBES {
            match probe(device, Class::Client, number).await {
                Outcome::Failed(error) if number + 1 == PROBES => {
                    device.fail(&format!("every read fails: {error}"))
                }
                Outcome::Failed(_) => {}
                _ => break,
            }
        }
        checked_errors = health.errors.get().read;
    }
}

async fn probe(device: &Dispatcher, class: Class, number: u64) -> Outcome {
    let page = PAGE_BYTES as u64;
    let offset = device.size_bytes / page * number / PROBES * page;
    device.request(Op::UnmergedRead, class.into(), offset..offset + page, 0..0, Vec::new()).await
}
