//! The changes to a volume that take one call.

use std::slice;

use serde::Serialize;
use weir_commands::admin::GetClusterVersion;
use weir_commands::guarded::{GrowIfUnchanged, IfUnchanged, Revisions, VolumeChange};
use weir_commands::names::RenameVolume;
use weir_commands::recovery::{AcceptLoss, SignReturned};
use weir_commands::tenants::SetTenant;
use weir_commands::volumes::{GrowVolume, ReserveSpace, SetCompression, SetFlashClass};
use weir_core::FlashClass;
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_wire::types::VolumeInfo;
use weir_wire::{ErrorCode, refusal};

use super::{MAX_TRIES, Volume};
use crate::sighting::{Sighting, seen};
use crate::{Client, Named, RequestId, Result};

#[derive(Debug, Serialize)]
pub struct Grown {
    pub name: String,
    pub size_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct Reserved {
    pub name: String,
    pub reserved_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct Renamed {
    pub name: String,
    pub old_name: String,
}

#[derive(Debug, Serialize)]
pub struct Given {
    pub name: String,
    pub tenant: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct LossAccepted {
    pub name: String,
    pub loss_accepted: bool,
}

#[derive(Debug, Serialize)]
pub struct Signing {
    pub name: String,
    pub signing: bool,
}

impl Client {
    /// Makes the change that `plan` derives from the volume's settings, and returns its cell with the settings as `plan`
    /// has left them. The call names the revision that was read, so that it cannot undo a later change if it is held up. A
    /// leader of an earlier release cannot check that, and is not asked for a change that `keeps_some` of what was read.
    pub(crate) async fn change_settings(
        &self,
        volume: &Named,
        keeps_some: bool,
        plan: impl Fn(&mut VolumeInfo) -> Result<VolumeChange>,
    ) -> Result<(&Client, VolumeInfo)> {
        let (cell, mut report) = self.describe_to_change(volume).await?;
        let mut may_have_changed = false;
        let tries = async {
            for _ in 0..MAX_TRIES {
                let mut info = report.info.clone();
                let change = plan(&mut info)?;
                // A repeat finds its own work done, which has raised the revision.
                let settings = match volume.revisions.settings {
                    Some(seen) if info != report.info => Some(seen),
                    _ => Some(info.revision),
                };
                let revisions = Revisions { settings, ..volume.revisions };
                revisions.check(&report.info, &report.attachments)?;
                let needs_guard = keeps_some || volume.revisions != Revisions::default();
                match self.order_change(cell, info.id, revisions, change.clone()).await {
                    Err(why) if why.code == ErrorCode::NeedsUpgrade && !needs_guard => {
                        let unguarded = self.order_change(cell, info.id, Revisions::default(), change);
                        return unguarded.await.map(|()| (cell, info));
                    }
                    Err(why) if why.code == ErrorCode::VolumeChanged => {
                        may_have_changed |= why.class.may_have_changed();
                        report = cell.describe_again(&info).await?
                    }
                    outcome => return outcome.map(|()| (cell, info)),
                }
            }
            Err(refusal!(Busy, "others keep changing '{}'", volume.name).volume(&volume.name))
        };
        tries.await.map_err(|why| if may_have_changed { why.in_part() } else { why })
    }

    async fn order_change(
        &self,
        cell: &Client,
        volume: VolumeId,
        revisions: Revisions,
        change: VolumeChange,
    ) -> Result<()> {
        let decider =
            if matches!(change, VolumeChange::Tenant(_) | VolumeChange::Name(_)) { self } else { cell };
        match change {
            change if revisions != Revisions::default() => {
                decider.order(&IfUnchanged { gate: Gate::early(), volume, revisions, change }).await
            }
            VolumeChange::Compression(_) => Err(refusal!(NeedsUpgrade, "compression needs release 0.4.0")),
            VolumeChange::Flash(_) => Err(refusal!(NeedsUpgrade, "classes of flash need release 0.4.0")),
            VolumeChange::Caps(call) => decider.order(&call).await,
            VolumeChange::Policy(call) => decider.order(&call).await,
            VolumeChange::Reservation(call) => decider.order(&call).await,
            VolumeChange::Tenant(call) => decider.order(&call).await,
            VolumeChange::Name(call) => decider.order(&call).await,
        }
    }

    /// Takes the new size and not how much more, so that a repeat adds nothing. Returns once every gateway that serves the
    /// volume has that size.
    pub async fn grow_volume(&self, volume: &Named, size_bytes: u64) -> Result<Grown> {
        let (info, revisions) = (self.describe_to_change(volume).await?.1.info, volume.revisions);
        let call = GrowVolume { name: info.name.clone(), size_bytes, seen: seen([info.id]) };
        // Only the directory knows the quotas, and the volume may be getting a tenant.
        match revisions == Revisions::default() {
            true => self.order(&call).await?,
            false => self.order(&GrowIfUnchanged { gate: Gate::early(), revisions, call }).await?,
        }
        self.announce_growth(&info).await.map_err(|why| why.in_part())?;
        Ok(Grown { name: info.name, size_bytes })
    }

    /// Replaces the volume's reservation. With zero it has none.
    pub async fn reserve_space(&self, volume: &Named, bytes: u64) -> Result<Reserved> {
        let gate = Gate::ALWAYS;
        let plan = |info: &mut VolumeInfo| {
            info.reserved_bytes = if bytes == 0 { Added::default() } else { Added::new(gate, bytes) };
            Ok(VolumeChange::Reservation(ReserveSpace {
                gate,
                name: info.name.clone(),
                bytes,
                seen: seen([info.id]),
            }))
        };
        Ok(Reserved { name: self.change_settings(volume, false, plan).await?.1.name, reserved_bytes: bytes })
    }

    /// It holds for what is flushed from now on.
    pub async fn set_compression(&self, volume: &Named, is_on: bool) -> Result<VolumeInfo> {
        let (cell, report) = self.describe_to_change(volume).await?;
        if report.info.compresses() == is_on {
            return volume.revisions.check(&report.info, &report.attachments).map(|()| report.info);
        }
        let gate = cell.gate_of_version_11().await?;
        let plan = |info: &mut VolumeInfo| {
            info.stays_uncompressed = if is_on { Added::default() } else { Added::new(gate, ()) };
            Ok(VolumeChange::Compression(SetCompression { gate, name: info.name.clone(), is_on }))
        };
        Ok(self.change_settings(volume, true, plan).await?.1)
    }

    /// Its blocks are brought to flash, or taken off it, in the background.
    pub async fn set_flash_class(&self, volume: &Named, class: FlashClass) -> Result<VolumeInfo> {
        let (cell, report) = self.describe_to_change(volume).await?;
        if report.info.flash_class() == class {
            return volume.revisions.check(&report.info, &report.attachments).map(|()| report.info);
        }
        let gate = cell.gate_of_version_11().await?;
        let plan = |info: &mut VolumeInfo| {
            info.flash = if class == FlashClass::Auto { Added::default() } else { Added::new(gate, class) };
            Ok(VolumeChange::Flash(SetFlashClass { gate, name: info.name.clone(), class }))
        };
        Ok(self.change_settings(volume, true, plan).await?.1)
    }

    /// Without `force` it is refused if a client, a mirror or a backup schedule knows the volume by its name.
    pub async fn rename_volume(
        &self,
        request: &RequestId,
        volume: &Named,
        to: &str,
        force: bool,
    ) -> Result<Renamed> {
        // This look waits for a client that is just leaving, and is the only check before version 12.
        if !force {
            self.check_may_rename(volume).await?;
        }
        let request = request.number("rename", (&volume.name, to));
        let call =
            |seen, force| RenameVolume { request, from: volume.name.clone(), to: to.into(), seen, force };
        match Sighting::in_cluster(self, slice::from_ref(volume)).await {
            Ok(sighting) => {
                let mut said = Added::default();
                if !force && let Some((cell, _)) = sighting.in_one_cell(slice::from_ref(&volume.name))? {
                    said = Added::if_switched_on(
                        cell.ask(&GetClusterVersion { gate: Gate::ALWAYS }).await?,
                        false,
                    );
                }
                if volume.revisions == Revisions::default() {
                    self.order(&call(sighting.seen, said)).await?
                } else {
                    let id = sighting.ids()?[0].now;
                    self.order_change(
                        self,
                        id,
                        volume.revisions,
                        VolumeChange::Name(call(sighting.seen, said)),
                    )
                    .await?
                }
            }
            Err(missed) => {
                self.unless_repeated(missed, &call(seen([VolumeId::NOBODY]), Added::default())).await?
            }
        }
        Ok(Renamed { name: to.into(), old_name: volume.name.clone() })
    }

    /// Returns once the old tenant's clients have been disconnected.
    pub async fn set_tenant(&self, volume: &Named, tenant: Option<String>) -> Result<Given> {
        let plan = |info: &mut VolumeInfo| {
            info.tenant = tenant.clone();
            Ok(VolumeChange::Tenant(SetTenant {
                name: info.name.clone(),
                tenant: tenant.clone(),
                seen: seen([info.id]),
            }))
        };
        Ok(Given { name: self.change_settings(volume, false, plan).await?.1.name, tenant })
    }

    /// Has the lost blocks of a volume or a snapshot signed that have come back without signatures.
    pub async fn sign_returned(&self, volume: &Volume) -> Result<Signing> {
        let cell = self.cell_of_volume(&volume.name).await?;
        let gate = Gate::open(cell.status().await?.upgrade.cluster_version)?;
        cell.order(&SignReturned { gate, volume: volume.id }).await?;
        Ok(Signing { name: volume.name.clone(), signing: true })
    }

    /// Lets a volume go on without the last writes that no node can supply.
    pub async fn accept_loss(&self, request: &RequestId, volume: &Volume) -> Result<LossAccepted> {
        let call = AcceptLoss {
            gate: Gate::ALWAYS,
            request: request.number("accept loss", volume.id),
            volume: volume.id,
        };
        self.cell_of_volume(&volume.name).await?.order(&call).await?;
        Ok(LossAccepted { name: volume.name.clone(), loss_accepted: true })
    }
}
