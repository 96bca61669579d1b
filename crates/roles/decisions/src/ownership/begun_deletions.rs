//! Lets a new leader know which forced deletions the last one had begun, so that no change calls one off before its repeat comes.
//!
//! The volume's record says that it is to get the tenant which it has. No command records that, and a release that takes it at
//! its word changes nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::VolumeId;
use weir_core::compat::Added;
use weir_host::Instant;

use super::Volumes;
use crate::context::Context;
use crate::records::{NextTenant, VolumeRecord};

/// A command finds a new leader well within this time.
const REPEATED_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct BegunDeletions {
    recorded: BTreeSet<VolumeId>,
    /// Those that an earlier term has recorded, and whose repeats are still awaited.
    pub(super) inherited: BTreeSet<VolumeId>,
    takes_commands_since: Option<Instant>,
}

impl VolumeRecord {
    pub(super) fn has_begun_deletion(&self) -> bool {
        self.next_tenant.get().is_some_and(|next| next.tenant == self.info.tenant)
    }
}

impl Volumes {
    /// Call this in the step that orders the clients to be disconnected. No gateway hears that before this is durable.
    pub(super) fn record_begun_deletion(&mut self, cx: &mut Context, id: VolumeId) {
        let VolumeRecord { info, next_tenant, .. } = &self[id].record;
        if !info.is_snapshot && next_tenant.get().is_none() {
            self.record_next_tenant(cx, id, Added::always(NextTenant { tenant: info.tenant.clone() }));
            self.begun_deletions.recorded.insert(id);
        }
    }

    pub(super) fn inherit_begun_deletion(&mut self, id: VolumeId) {
        self.begun_deletions.recorded.insert(id);
        self.begun_deletions.inherited.insert(id);
    }

    /// Forgets those that have been given up. Call this only while the term takes commands.
    pub fn watch_begun_deletions(&mut self, cx: &mut Context) {
        let begun = &mut self.begun_deletions;
        if cx.now - *begun.takes_commands_since.get_or_insert(cx.now) >= REPEATED_WITHIN {
            begun.inherited.clear();
        }
        for id in std::mem::take(&mut begun.recorded) {
            if self.awaits_forced_deletion(id) {
                self.begun_deletions.recorded.insert(id);
            } else if self.get(id).is_some_and(|volume| volume.record.has_begun_deletion()) {
                self.record_next_tenant(cx, id, Added::default());
            }
        }
    }
}
