//! Tells the repeat of a purge from a request to purge an older volume of that name, which is deleted and still kept.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use weir_commands::names::{DeletedVolume, FindLastBearers, NoteOutlived};
use weir_core::compat::Gate;
use weir_wire::{ErrorCode, refusal};

use crate::{Client, Result};

const NOTED_WITHIN: Duration = Duration::from_secs(2);

impl Client {
    async fn last_bearers_in_cell(&self, names: &[String]) -> Result<Vec<DeletedVolume>> {
        match self.ask(&FindLastBearers { gate: Gate::early(), names: names.to_vec() }).await {
            Err(why) if why.code == ErrorCode::NeedsUpgrade => {
                let (kept, names) = (self.deleted_in_cell().await?, BTreeSet::from_iter(names));
                Ok(kept.into_iter().filter(|it| names.contains(&it.info.name)).collect())
            }
            found => found,
        }
    }

    /// Call this before the volumes that have these names are purged. A cell that misses it can only have a repeat refused.
    pub(super) async fn outlive_namesakes(&self, names: &[String]) {
        let note = async |cell: &Client| {
            let volumes = Vec::from_iter(cell.last_bearers_in_cell(names).await?.iter().map(|it| it.info.id));
            if volumes.is_empty() {
                Ok(())
            } else {
                cell.order(&NoteOutlived { gate: Gate::early(), volumes }).await
            }
        };
        let cells = self.cells().await.unwrap_or_default();
        let _ = self.host().timeout(NOTED_WITHIN, join_all(cells.into_iter().map(note))).await;
    }

    /// A deleted volume has lost its name, so the name cannot say that it is the one to purge.
    pub(super) async fn check_none_is_only_kept(&self, names: &[String]) -> Result<()> {
        let asked = self.cells().await?.into_iter().map(|cell| cell.last_bearers_in_cell(names));
        for kept in try_join_all(asked).await?.into_iter().flatten() {
            let (name, id) = (&kept.info.name, kept.lasting_id());
            if self.volume_if_any(&name.into()).await?.is_none() {
                return Err(refusal!(
                    Ambiguous,
                    "there is no volume '{name}' now, so if this repeats a purge of one volume, that is done. A volume \
                     that had the name, with the id {id}, was deleted and is still kept. Only if you mean that one, \
                     run `weir volume purge {name}` or give the API its id"
                )
                .volume(name));
            }
        }
        Ok(())
    }
}
