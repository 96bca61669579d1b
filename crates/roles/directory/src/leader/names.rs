//! Giving a new name to a volume that a cell has already. The name is reserved first, as that of a new volume is.

use std::slice;

use weir_commands::directory::WATCH_EVERY;
use weir_commands::guarded::{IfUnchanged, Revisions, VolumeChange};
use weir_commands::names::{ListDeleted, RenameVolume, UndeleteVolume};
use weir_commands::seen::Bearer;
use weir_commands::tenants::{Allocation, TenantQuota};
use weir_commands::turns::Turn;
use weir_core::compat::Gate;
use weir_wire::types::{Outcome, VolumeInfo};
use weir_wire::{AdminError, refusal};

use super::{CELL_TIMEOUT, Leader};
use crate::leader::reconciler::Reconciler;
use crate::volume_index::VolumeIndex;

impl Leader {
    pub async fn find_bearers(&self, names: &[String]) -> Outcome<Vec<Bearer>> {
        let is_known = |index: &VolumeIndex| names.iter().all(|name| index.cell_of(name).is_some());
        if let Err(unheard) = self.learn_names_until(is_known).await {
            return self.confirmed(Err(unheard)).await;
        }
        self.read(|volume_index| {
            let find = |name: &String| {
                volume_index
                    .bearer_of(name)
                    .ok_or_else(|| refusal!(NoSuchVolume, "there is no volume '{name}'").volume(name))
            };
            names.iter().map(find).collect()
        })
        .await
    }

    pub async fn await_arrival(&self, names: &[String]) -> Outcome<()> {
        let check = |index: &VolumeIndex| index.check_have_arrived(names);
        let _ = self.host.timeout(CELL_TIMEOUT, self.changed.until(|| self.look(check).is_ok())).await;
        self.read(check).await
    }

    pub async fn rename(&self, turn: &Turn, call: &RenameVolume) -> Outcome<()> {
        // A rename that has been recorded cannot be refused any more, so the cell must decide this one first.
        if call.may_be_refused_for_use() {
            return self
                .rename_if_unchanged(turn, call, None)
                .await
                .unwrap_or_else(|refusal| Ok(Err(refusal)));
        }
        if let Err(refusal) = call.check().and(self.learn_all_names().await) {
            return Ok(Err(refusal));
        }
        let too_late = refusal!(NoSuchVolume, "there is no volume '{}'", call.from).volume(&call.from);
        self.give_names(turn, call.request, slice::from_ref(&call.to), "renamed", too_late, |volume_index| {
            volume_index.rename(call)
        })
        .await
    }

    /// `guarded` is the same call with its revisions, if it has any.
    pub(super) async fn rename_if_unchanged(
        &self,
        turn: &Turn,
        call: &RenameVolume,
        guarded: Option<&IfUnchanged>,
    ) -> Result<Outcome<()>, AdminError> {
        call.check().and(self.learn_all_names().await)?;
        let (to, mut refusal) = (slice::from_ref(&call.to), None);
        self.learn_of_releases(to).await;
        if !self.look(|index| index.has_recorded(call.request, to))? {
            let (cell, volume) = self.describe(&call.from).await?;
            let hold = |index: &mut VolumeIndex| match index.has_recorded(call.request, to)? {
                true => Err(refusal!(ChangePending, "'{}' is being renamed", call.from).volume(&call.from)),
                false => {
                    self.check_knows_all_names(index).and_then(|()| index.hold_for_rename(cell.cell, call))
                }
            };
            if let Err(overtaken) = turn.check() {
                return Ok(Err(overtaken));
            }
            let guarded = guarded.cloned().unwrap_or_else(|| IfUnchanged {
                gate: Gate::early(),
                volume: volume.info.id,
                revisions: Revisions::default(),
                change: VolumeChange::Name(call.clone()),
            });
            refusal = cell.try_to_rename(self, &guarded, (&volume.info).into(), hold).await?;
        }
        let not_done = refusal.unwrap_or_else(|| {
            refusal!(NoAnswer, "the cell of '{}' has not confirmed the rename: repeat it", call.from)
                .volume(&call.from)
        });
        Ok(self.give_names(turn, call.request, to, "renamed", not_done.clone(), |_| Err(not_done)).await)
    }

    pub async fn undelete(&self, turn: &Turn, call: &UndeleteVolume) -> Outcome<()> {
        if let Err(malformed) = call.check() {
            return Ok(Err(malformed));
        }
        let admitted = async {
            let info = self.describe_deleted(call).await?;
            let admission = self
                .admit_by(TenantQuota::admit_back, info.tenant.as_deref(), Allocation::of(1, info.size_bytes))
                .await?;
            Ok::<_, AdminError>((info, admission))
        };
        let admitted = admitted.await;
        let record = |volume_index: &mut VolumeIndex| {
            volume_index.spent.check_is_new(call.request, slice::from_ref(&call.name))?;
            let (info, _) = admitted.as_ref().map_err(Clone::clone)?;
            volume_index.check_not_held(slice::from_ref(&call.name), Some(info.id))?;
            volume_index.undelete(call, info);
            Ok(())
        };
        self.give_names(
            turn,
            call.request,
            slice::from_ref(&call.name),
            "brought back",
            call.too_late(),
            record,
        )
        .await
    }

    /// Whether any deleted volume could be brought back now. That takes the store, and may take every cell: to find the
    /// volume by its name, to learn that the name is free, to cosign it, or to check a quota.
    pub async fn can_undelete(&self) -> bool {
        let is_in_touch =
            matches!(self.host.timeout(WATCH_EVERY / 2, self.leadership.durable()).await, Ok(Ok(())));
        let works =
            |cell: &Reconciler| self.look(|index| index.has_listed(cell.cell)) && cell.takes_changes();
        is_in_touch && self.reconcilers.iter().all(works)
    }

    async fn describe_deleted(&self, call: &UndeleteVolume) -> Result<VolumeInfo, AdminError> {
        self.learn_all_names().await?;
        let reconciler =
            self.reconcilers.get(usize::from(call.volume.cell.0)).ok_or_else(|| call.too_late())?;
        let deleted = reconciler.call(&self.host, &ListDeleted, CELL_TIMEOUT).await?;
        deleted
            .into_iter()
            .map(|it| it.info)
            .find(|info| info.id == call.volume)
            .ok_or_else(|| call.too_late())
    }
}
