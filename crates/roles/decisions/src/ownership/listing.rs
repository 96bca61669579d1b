//! What the directory is told of the cell's names: all of them once, and then those that may have changed.
//!
//! Nothing here is durable. A directory whose last list is from another term, or from too long ago, is told all again.

use std::collections::{BTreeSet, VecDeque};

use rand::Rng;
use weir_commands::directory::ListMark;
use weir_core::VolumeId;
use weir_core::compat::Gate;

use super::Volumes;
use crate::context::Context;

/// The directory asks again after each of its own changes, so this is passed only by a command for thousands of volumes.
const MAX_REMEMBERED: usize = 4096;

#[derive(Default)]
pub struct NameChanges {
    /// This is drawn for the first list. A term's number would not do, since a store that is restored gives it out again.
    series: Option<u64>,
    count: u64,
    /// The latest comes first.
    names: VecDeque<String>,
}

/// The call that gave a volume its name, and its tenant together with the one that it is being given to.
type Listed = (u64, Vec<String>);

impl Volumes {
    /// Call this whenever [`Self::listed`] may give another answer for the volume's name.
    pub(super) fn note_change_of_name(&mut self, id: VolumeId) {
        let (info, changes) = (&self.all[&id].record.info, &mut self.name_changes);
        if changes.series.is_some() && !info.is_snapshot {
            changes.count += 1;
            changes.names.push_front(info.name.clone());
            changes.names.truncate(MAX_REMEMBERED);
        }
    }

    pub fn list_mark(&mut self, cx: &mut Context, gate: Gate<10>) -> ListMark {
        let series = *self.name_changes.series.get_or_insert_with(|| cx.rng.random());
        ListMark { gate, series, changes: self.name_changes.count }
    }

    /// Returns `None` if that is not known.
    pub fn names_changed_since(&self, mark: &ListMark) -> Option<BTreeSet<String>> {
        let NameChanges { series, count, names } = &self.name_changes;
        let since = count.checked_sub(mark.changes).filter(|_| *series == Some(mark.series))?;
        (since <= names.len() as u64).then(|| names.iter().take(since as usize).cloned().collect())
    }

    pub fn listed(&self, name: &str) -> Option<Listed> {
        let record = &self.named(name)?.record;
        let next = self.next_tenant_of(record.info.id).and_then(|next| next.tenant.as_ref());
        Some((record.naming_request(), record.info.tenant.iter().chain(next).cloned().collect()))
    }
}
