//! Keeps a change to the volumes of its caller's tenant, if the caller has one. Only a volume's cell knows that for sure.
//!
//! Each check also makes the call name the very volume that was checked, since its name may pass to another meanwhile.

use weir_commands::admin::DescribeVolume;
use weir_commands::scope::{Scope, unseen};
use weir_commands::seen::{Bearer, Seen, check_seen};
use weir_commands::snapshots::{CloneSnapshot, FindSnapshots, volume_name_of};
use weir_commands::volumes::{DeleteVolumes, GrowVolume};
use weir_core::VolumeId;
use weir_core::compat::Added;
use weir_wire::AdminError;
use weir_wire::types::VolumeInfo;

use super::{CELL_TIMEOUT, Leader};

impl Leader {
    /// Fails unless the caller may see all of the volumes.
    pub async fn check_sees(&self, scope: &Scope, names: &[String]) -> Result<(), AdminError> {
        for name in names.iter().filter(|_| scope.tenant().is_some()) {
            self.identify_in(scope, name).await?;
        }
        Ok(())
    }

    pub async fn restrict_deletion(&self, scope: &Scope, call: &mut DeleteVolumes) -> Result<(), AdminError> {
        if scope.tenant().is_none() {
            return Ok(());
        }
        let bearers = self.find_bearers(&call.names).await??;
        self.check_sees(scope, &call.names).await?;
        self.look(|index| index.check_seen(&call.seen, &call.names))?;
        call.seen = Added::always(bearers);
        Ok(())
    }

    pub async fn restrict_growth(&self, scope: &Scope, call: &mut GrowVolume) -> Result<(), AdminError> {
        let volume = self.pin(scope, &call.name, &mut call.seen).await?;
        volume.map_or(Ok(()), |it| scope.check_growth(&it, call.size_bytes))
    }

    pub async fn restrict_cloning(&self, scope: &Scope, call: &mut CloneSnapshot) -> Result<(), AdminError> {
        scope.check_creates_for(call.tenant.as_deref().or(scope.tenant()))?;
        // A repeat makes nothing, and its snapshot may be gone.
        if self.look(|index| index.has_recorded(call.request, &call.names)) == Ok(true)
            && scope.tenant().is_some()
        {
            call.seen = Added::always(vec![Bearer::Volume(VolumeId::NOBODY)]);
            return Ok(());
        }
        self.pin(scope, &call.snapshot, &mut call.seen).await.map(drop)
    }

    /// Returns the volume if the caller has a tenant.
    async fn pin(
        &self,
        scope: &Scope,
        name: &str,
        seen: &mut Seen,
    ) -> Result<Option<VolumeInfo>, AdminError> {
        if scope.tenant().is_none() {
            return Ok(None);
        }
        let info = self.identify_in(scope, name).await?;
        let bearer = Bearer::Volume(info.id);
        check_seen(seen, [name].into_iter(), |_| Some(bearer))?;
        *seen = Added::always(vec![bearer]);
        Ok(Some(info))
    }

    /// Finds a volume or a snapshot that the caller may see.
    async fn identify_in(&self, scope: &Scope, name: &str) -> Result<VolumeInfo, AdminError> {
        let cell = self.find_cell(volume_name_of(name), scope.tenant()).await?;
        let cell = self.reconciler(cell.ok_or_else(|| unseen(name))?);
        let info = if name.contains('@') {
            let found =
                cell.call(&self.host, &FindSnapshots { names: vec![name.into()] }, CELL_TIMEOUT).await;
            found??.pop().map(|snapshot| snapshot.info)
        } else {
            cell.call(&self.host, &DescribeVolume { name: name.into() }, CELL_TIMEOUT)
                .await?
                .map(|it| it.info)
        };
        // A deletion that the cell has decided has not freed the name yet.
        if info.is_none() {
            cell.wake();
        }
        info.filter(|info| scope.sees(info)).ok_or_else(|| unseen(name))
    }
}
