//! Tells systemd that the role's threads still run, so that it starts a process again that hangs or has been stopped.
//!
//! It does not ask whether the role is ready. A restart mends neither a lost controller nor a failed disk.

use sd_notify::NotifyState;
use weir_commands::health_report::Monitor;
use weir_host::{Host, Outage};

const SIGNS_PER_PERIOD: u32 = 4;

/// Does nothing unless the unit has `WatchdogSec`.
pub fn keep_feeding(host: &Host, monitor: &Monitor) {
    let Some(period) = sd_notify::watchdog_enabled() else { return };
    let (clock, monitor, outage) = (host.clone(), monitor.clone(), Outage::default());
    host.spawn(async move {
        loop {
            monitor.until_threads_answer().await;
            match sd_notify::notify(&[NotifyState::Watchdog]) {
                Ok(()) => outage.note_success(clock.now()),
                Err(error) => outage.note_failure(clock.now(), "cannot reach systemd's watchdog", error),
            };
            clock.sleep(period / SIGNS_PER_PERIOD).await;
        }
    });
}
