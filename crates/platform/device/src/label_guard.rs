//! Tells by its label whether a device is still the same disk, since another can take its place with no error.
//!
//! A look **after** a sync proves that the writes are on the right disk, and nothing counts as stored before it. A look
//! **before** a write only spares the other disk, and cannot if the exchange comes between the two.

use std::io;
use std::time::Duration;

use weir_host::device::PAGE_BYTES;
use weir_wire::node::Class;

use crate::Device;

pub const NO_LABEL: &str = "it no longer has its label, so it has been erased or is another disk";
/// For so long after a look, writes go ahead without another.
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
    /// From now on the device fails at a look, unless some sector of its first two pages passes this test.
    pub fn expect_label(&self, is_label: impl Fn(&[u8]) -> bool + 'static) {
        let guard = &self.dispatcher().health.label_guard;
        guard.is_label.replace(Some(Box::new(is_label)));
        guard.trusted_until.set(self.dispatcher().host.now() + TRUSTED_FOR);
    }

    pub fn expect_no_label(&self) {
        self.dispatcher().health.label_guard.is_label.take();
    }

    /// Succeeds once a look has shown that all which was durable at the call is on the expected disk. One look serves
    /// every sync and durable write before it, and holds up no later one.
    pub async fn confirm_label(&self, class: Class) -> io::Result<()> {
        let health = &self.dispatcher().health;
        let guard = &health.label_guard;
        if guard.confirmed_syncs.get() == guard.syncs.get() || guard.is_label.borrow().is_none() {
            return health.check();
        }
        self.look(class).await
    }

    pub(crate) fn is_label_due(&self) -> bool {
        let guard = &self.dispatcher().health.label_guard;
        guard.is_label.borrow().is_some() && self.dispatcher().host.now() >= guard.trusted_until.get()
    }

    /// Writes that wait together share one look.
    pub(crate) async fn look_before_writing(&self) -> io::Result<()> {
        let health = &self.dispatcher().health;
        let (guard, retries) = (&health.label_guard, health.retries.get());
        health.changed.until(|| !guard.is_looking.get()).await;
        health.check_since(retries)?;
        if !self.is_label_due() {
            return Ok(());
        }
        guard.is_looking.set(true);
        let _look = Look(self);
        self.look(Class::Client).await
    }

    async fn look(&self, class: Class) -> io::Result<()> {
        let (health, sector_bytes) = (&self.dispatcher().health, self.dispatcher().sector_bytes);
        let guard = &health.label_guard;
        let (retries, syncs, first) = (health.retries.get(), guard.syncs.get(), guard.good_sector.get());
        let sectors = 2 * PAGE_BYTES / sector_bytes;
        for sector in (first..sectors).chain(0..first) {
            // The pages take turns, since a bad sector's neighbours are often bad too.
            let offset = sector % 2 * PAGE_BYTES + sector / 2 * sector_bytes;
            let bytes = self.read(class, offset as u64, sector_bytes).await;
            health.check_since(retries)?;
            if bytes
                .is_ok_and(|bytes| guard.is_label.borrow().as_ref().is_none_or(|is_label| is_label(&bytes)))
            {
                guard.good_sector.set(sector);
                guard.confirmed_syncs.update(|confirmed| confirmed.max(syncs));
                guard.trusted_until.set(self.dispatcher().host.now() + TRUSTED_FOR);
                return Ok(());
            }
        }
        self.fail(NO_LABEL);
        Err(health.error())
    }
}
