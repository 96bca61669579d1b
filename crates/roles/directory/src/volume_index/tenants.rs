//! Which tenants each name may belong to, so that the directory can deny it to all others without asking the cell.
//!
//! A term learns this from the volume lists. A cell changes a tenant only with a permit, and the new tenant is noted here
//! before that is sent. So a tenant that is not known here does not have the volume.

use weir_core::CellId;

use super::{Listing, VolumeIndex};

impl VolumeIndex {
    pub fn note_new_tenant(&mut self, cell: CellId, name: &str, tenant: &str) {
        self.listings.get_mut(&cell).map(|known| known.given.insert((name.into(), tenant.into())));
    }

    /// Returns true wherever the tenant is not known.
    pub fn may_belong_to(&self, name: &str, tenant: &str) -> bool {
        let Some(entry) = self.entries.get(name) else { return false };
        let Some(Listing { names, given, .. }) = self.listings.get(&entry.cell) else { return true };
        let was_given = |name: &str| given.contains(&(name.into(), tenant.into()));
        let was_listed = |name: &str| {
            names
                .get(name)
                .and_then(|listed| listed.tenants.as_ref())
                .is_none_or(|known| known.iter().any(|it| it == tenant))
        };
        let is_recorded = match (self.old_name(name, entry), entry.stage.addition()) {
            (_, Some((_, recorded))) => recorded == Some(tenant),
            (Some(from), _) => was_listed(from) || was_given(from),
            _ => was_listed(name),
        };
        is_recorded || was_given(name) || self.rivals.values().any(|names| names.contains_key(name))
    }
}
