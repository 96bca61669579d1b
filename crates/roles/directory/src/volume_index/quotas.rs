//! The tenants' quotas, of which each cell keeps a copy.
//!
//! The store may be empty or old, so a term takes the newest of the cells' copies once it has heard them all. Until then it
//! changes no quota, and checks one only if the cells have vouched for the store.

use weir_commands::directory::{ChangeVolumes, QuotaCopy, VolumeList};
use weir_commands::tenants::{Quotas, TenantQuota};
use weir_core::CellId;
use weir_core::compat::{self, Added};

use super::VolumeIndex;

impl VolumeIndex {
    pub fn quotas(&self) -> &Quotas {
        &self.quotas
    }

    /// Returns the revision that has the change. Every cell must have been heard.
    pub fn set_quota(&mut self, tenant: &str, quota: Option<TenantQuota>) -> u64 {
        self.record_quota(tenant, quota);
        self.quota_revision += 1;
        self.quota_revision
    }

    fn record_quota(&mut self, tenant: &str, quota: Option<TenantQuota>) {
        self.changes.push((format!("q/{tenant}"), quota.as_ref().map(compat::encode)));
        match quota {
            Some(quota) => self.quotas.insert(tenant.into(), quota),
            None => self.quotas.remove(tenant),
        };
    }

    /// Whether a quota would outlive the store, or no cell can help that. Its revision alone does not show that, since
    /// another directory may have given the same one.
    pub fn is_quota_kept(&self, revision: u64, is_in: impl Fn(&Quotas) -> bool) -> bool {
        let has_it = |copy: &QuotaCopy| copy.revision >= revision && is_in(&copy.quotas);
        self.quota_copies.is_empty() || self.quota_copies.values().any(has_it)
    }

    /// Adds to the changes that [`Self::reconcile`] has just returned. The cluster has so many `cells`.
    pub fn share_quotas(
        &mut self,
        cell: CellId,
        cells: usize,
        list: &VolumeList,
        changes: &mut ChangeVolumes,
    ) {
        match list.quotas.get() {
            Some(copy) => self.quota_copies.insert(cell, copy.clone()),
            None => self.quota_copies.remove(&cell),
        };
        if self.heard.len() == cells {
            self.learn_quotas();
        }
        if self.lacks_quotas(cell, cells) {
            let copy = QuotaCopy { revision: self.quota_revision, quotas: self.quotas.clone() };
            changes.quotas = Added::always(copy);
        }
    }

    pub fn lacks_quotas(&self, cell: CellId, cells: usize) -> bool {
        let is_behind = |copy: &QuotaCopy| copy.revision < self.quota_revision;
        self.heard.len() == cells && self.quota_copies.get(&cell).is_some_and(is_behind)
    }

    fn learn_quotas(&mut self) {
        let newest = self.quota_copies.values().max_by_key(|copy| copy.revision);
        // A revision that the store alone had may have been given again by another directory.
        let is_news = |copy: &&QuotaCopy| {
            copy.revision > 0 && copy.revision >= self.quota_revision && copy.quotas != self.quotas
        };
        if let Some(QuotaCopy { revision, quotas }) = newest.filter(is_news).cloned() {
            let lifted = Vec::from_iter(self.quotas.keys().filter(|&it| !quotas.contains_key(it)).cloned());
            lifted.iter().for_each(|tenant| self.record_quota(tenant, None));
            quotas.iter().for_each(|(tenant, &quota)| self.record_quota(tenant, Some(quota)));
            self.quota_revision = revision;
        }
        let revisions = self.quota_copies.values().map(|copy| copy.revision);
        self.quota_revision = revisions.fold(self.quota_revision, u64::max);

        // A cell that stood alone brings its quotas with it. Those that the directory has are the later ones.
        let own = self.quota_copies.values_mut().filter(|copy| copy.revision == 0);
        let brought = Vec::from_iter(own.flat_map(|copy| std::mem::take(&mut copy.quotas)));
        for (tenant, quota) in brought {
            if !self.quotas.contains_key(&tenant) {
                self.set_quota(&tenant, Some(quota));
            }
        }
        if !self.quotas.is_empty() {
            self.quota_revision = self.quota_revision.max(1);
        }
    }
}
