//! Keeps writes from a disk that has taken the place of another with no error, by reading its label first.

use std::io;
use std::time::Duration;

use weir_host::device::PAGE_BYTES;
use weir_wire::node::Class;

use crate::label_trust::LabelGuard;
use crate::{Device, Tier};

pub const NO_LABEL: &str = "it no longer has its label, so it has been erased or is another disk";
const TRUSTED_FOR: Duration = Duration::from_secs(1);
/// Lets the other writes go on, also if the one that looks is given up halfway.
struct Look<'a>(&'a Device);

impl Drop for Look<'_> {
    fn drop(&mut self) {
        let health = &self.0.dispatcher().health;
        health.label_guard.is_looking.set(false);
        health.changed.raise();
    }
}

impl Device {
    /// From now on, a write goes ahead only shortly after one of the first two pages has passed this test. The device fails if
    /// both are read, and neither does.
    pub fn expect_label(&self, is_label: impl Fn(&[u8]) -> bool + 'static) {
        self.dispatcher().health.label_guard.is_label.replace(Some(Box::new(is_label)));
        self.trust_label();
    }

    pub fn expect_no_label(&self) {
        self.dispatcher().health.label_guard.is_label.take();
    }

    fn trust_label(&self) {
        let guard = &self.dispatcher().health.label_guard;
        guard.trusted_until.set(self.dispatcher().host.now() + TRUSTED_FOR);
        guard.has_paused.set(false);
    }

    pub(crate) fn is_label_due(&self) -> bool {
        let guard = &self.dispatcher().health.label_guard;
        let now = self.dispatcher().host.now();
        guard.is_label.borrow().is_some()
            && now >= guard.trusted_until.get()
            && (self.config().tier == Tier::Flash || guard.has_paused_by(now))
    }

    /// Writes that wait together share one look.
    pub(crate) async fn check_label(&self) -> io::Result<()> {
        let health = &self.dispatcher().health;
        let (guard, retries) = (&health.label_guard, health.retries.get());
        let is_cut_off = || health.check().is_err() || health.retries.get() != retries;
        health.changed.until(|| !guard.is_looking.get()).await;
        if self.is_label_due() && !is_cut_off() {
            guard.is_looking.set(true);
            let _look = Look(self);
            if self.lacks_label(guard).await {
                self.fail(NO_LABEL);
            }
            self.trust_label();
        }
        // No write from before a failure may land after it.
        if is_cut_off() { Err(health.error()) } else { Ok(()) }
    }

    async fn lacks_label(&self, guard: &LabelGuard) -> bool {
        let mut has_read_both = true;
        for page in [guard.good_page.get(), 1 - guard.good_page.get()] {
            match self.read(Class::Client, page * PAGE_BYTES as u64, PAGE_BYTES).await {
                Ok(bytes) if guard.is_label.borrow().as_ref().is_none_or(|is_label| is_label(&bytes)) => {
                    guard.good_page.set(page);
                    return false;
                }
                outcome => has_read_both &= outcome.is_ok(),
            }
        }
        has_read_both
    }
}
