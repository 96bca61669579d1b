//! What a caller may see and change, within the calls that its role may make at all.

use std::collections::BTreeMap;

use weir_core::{FlashClass, Identity, Role};
use weir_wire::types::VolumeInfo;
use weir_wire::types::writers::{AttachmentId, ClientList};
use weir_wire::{AdminError, refusal};

use crate::pages::Window;
use crate::volumes::{CreateVolumes, VolumeReport};

/// The credentials for backups take and delete only snapshots whose own names begin with this.
pub const BACKUP_PREFIX: &str = "backup-";

#[derive(Clone, Debug)]
pub enum Scope {
    Everything,
    /// Another tenant's volume looks like none at all.
    Tenant(String),
    /// All is seen but the tokens of attachments, since a token may be all that it takes to write.
    Onlooker,
}

impl Scope {
    pub fn of(caller: Option<&Identity>) -> Self {
        match caller.map(|caller| (caller.role(), caller.name())) {
            Some((Role::TenantAdmin, tenant)) => Self::Tenant(tenant.into()),
            Some((Role::Backup | Role::Reader | Role::Mirror, _)) => Self::Onlooker,
            _ => Self::Everything,
        }
    }

    pub fn tenant(&self) -> Option<&str> {
        if let Self::Tenant(tenant) = self { Some(tenant) } else { None }
    }

    pub fn sees(&self, volume: &VolumeInfo) -> bool {
        self.tenant().is_none_or(|own| volume.tenant.as_deref() == Some(own))
    }

    /// Returns as much of a report as the caller may see.
    pub fn report(&self, mut report: VolumeReport) -> Option<VolumeReport> {
        if let Self::Onlooker = self {
            report.attachments.all_mut().for_each(|attachment| attachment.hide_secrets());
        }
        self.sees(&report.info).then_some(report)
    }

    pub fn clients(&self, mut list: ClientList) -> ClientList {
        if let Self::Onlooker = self {
            let all = list.clients.iter_mut().chain(list.absent.get_mut().into_iter().flatten());
            let used = all.filter_map(|(_, client)| client.attachment.get_mut());
            used.flatten().for_each(|id| *id = AttachmentId::HIDDEN);
        }
        list
    }

    /// Narrows a window to the caller's tenant, or returns `None` if it is on another.
    pub fn window(&self, window: Window) -> Option<Window> {
        let Self::Tenant(own) = self else { return Some(window) };
        let tenant = Some(own.clone());
        window.has_tenant(&tenant).then_some(Window { tenant, ..window })
    }

    /// Leaves out the tenants that the caller may not see.
    pub fn tenants<T>(&self, mut by_tenant: BTreeMap<String, T>) -> BTreeMap<String, T> {
        by_tenant.retain(|name, _| self.tenant().is_none_or(|own| own == name));
        by_tenant
    }

    /// Checks that the caller may make volumes for `tenant`.
    pub fn check_creates_for(&self, tenant: Option<&str>) -> Result<(), AdminError> {
        match self.tenant() {
            Some(own) if tenant != Some(own) => {
                Err(refusal!(Forbidden, "these credentials make volumes only for tenant '{own}'").tenant(own))
            }
            _ => Ok(()),
        }
    }

    /// A caller gets no setting at creation that it may not change later. Only the policy has to be given by everybody.
    pub fn check_creation(&self, call: &CreateVolumes) -> Result<(), AdminError> {
        self.check_creates_for(call.tenant.as_deref())?;
        let has_class = call.flash.get().is_some_and(|&class| class != FlashClass::Auto);
        match self.tenant().is_some() && (has_class || call.stays_uncompressed.get().is_some()) {
            true => Err(refusal!(
                Forbidden,
                "these credentials may not choose a volume's class of flash or its compression"
            )),
            false => Ok(()),
        }
    }

    /// A volume that is always on flash takes its size from a share that all tenants have together.
    pub fn check_growth(&self, volume: &VolumeInfo, size_bytes: u64) -> Result<(), AdminError> {
        let takes_flash = volume.flash_class() == FlashClass::Always && size_bytes > volume.size_bytes;
        match self.tenant().is_some() && takes_flash {
            true => {
                Err(refusal!(Forbidden, "these credentials may not grow a volume that is always on flash")
                    .volume(&volume.name))
            }
            false => Ok(()),
        }
    }

    /// Checks that the caller may take or delete a snapshot of that name, if it sees the volume.
    pub fn check_snapshot_name(&self, name: &str) -> Result<(), AdminError> {
        match (self, name.split_once('@')) {
            (Self::Onlooker, Some((_, own))) if !own.starts_with(BACKUP_PREFIX) => Err(refusal!(
                Forbidden,
                "these credentials take and delete only snapshots whose names begin with '{BACKUP_PREFIX}'"
            )),
            _ => Ok(()),
        }
    }
}

/// Returns the refusal for a volume or a snapshot that does not exist, or that the caller may not see.
pub fn unseen(name: &str) -> AdminError {
    match name.contains('@') {
        true => refusal!(NoSuchSnapshot, "there is no snapshot '{name}'").volume(name),
        false => refusal!(NoSuchVolume, "there is no volume '{name}'").volume(name),
    }
}
