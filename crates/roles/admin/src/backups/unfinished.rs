//! The backups and restores that other clusters have begun in a bucket. Only an operator can know that one will never end.

use weir_commands::shipments::{CountsOnBackup, Inquire, Place, Selection};
use weir_core::compat::Gate;
use weir_wire::{ErrorCode, refusal};

use crate::{Client, Result};

impl Client {
    /// Returns the names under which they keep room. Those of this cluster's own shipments are left out.
    pub async fn list_unfinished_backups(&self, target: &str) -> Result<Vec<String>> {
        self.check_may::<Inquire>()?;
        let mut names = Vec::new();
        for (name, _) in self.all_unfinished(target).await? {
            if !self.is_at_work_on(target, &name).await? {
                names.push(name);
            }
        }
        Ok(names)
    }

    pub(super) async fn place_of_unfinished(&self, target: &str, name: &str) -> Result<Option<Place>> {
        let place = match self.all_unfinished(target).await {
            Err(why) if why.code == ErrorCode::NeedsUpgrade => None,
            all => all?.into_iter().find(|it| it.0 == name).map(|it| it.1),
        };
        if place.is_some() && self.is_at_work_on(target, name).await? {
            return Err(refusal!(
                TargetInUse,
                "a shipment of this cluster still needs '{name}': see `weir backup shipments`"
            ));
        }
        Ok(place)
    }

    async fn all_unfinished(&self, target: &str) -> Result<Vec<(String, Place)>> {
        let (cell, mut all, mut after) = (self.any_cell().await?, Vec::new(), None);
        let gate = Gate::open(cell.cluster_version().await?)?;
        loop {
            let page = cell.inquire(target, Selection::Unfinished { gate, after }).await?;
            all.extend(page.unfinished.get().into_iter().flatten().cloned());
            after = page.next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    async fn is_at_work_on(&self, target: &str, name: &str) -> Result<bool> {
        let call = CountsOnBackup { gate: Gate::early(), target: target.into(), name: name.into() };
        Ok(self.ask_all(&call).await?.contains(&true))
    }
}
