//! The names that have been freed under a client, and what keeps a rename from freeing one unawares.

use serde::Serialize;
use weir_commands::admin::GetClusterVersion;
use weir_commands::names::{CheckNameIsUnused, ListHeldNames, ReleaseNames};
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_wire::types::uses::HeldNames;

use crate::request::as_text;
use crate::{Client, Named, Result};

#[derive(Debug, Serialize)]
pub struct HeldName {
    pub name: String,
    /// The volume or the snapshot that had it.
    #[serde(serialize_with = "as_text")]
    pub id: VolumeId,
}

fn listed(all: impl IntoIterator<Item = HeldNames>) -> Vec<HeldName> {
    let mut names =
        Vec::from_iter(all.into_iter().flat_map(|it| it.0).map(|(name, id)| HeldName { name, id }));
    names.sort_by(|a, b| a.name.cmp(&b.name));
    names
}

impl Client {
    pub async fn held_names(&self) -> Result<Vec<HeldName>> {
        Ok(listed(
            self.of_each_cell(Client::names_held_in_cell).await?.into_iter().collect::<Result<Vec<_>>>()?,
        ))
    }

    /// Lets a name be given out again, and with a volume's those of its snapshots. Returns the ones that were held.
    pub async fn release_name(&self, name: &str) -> Result<Vec<HeldName>> {
        self.check_may::<ReleaseNames>()?;
        let release = async |cell: &Client| {
            let held = cell.names_held_in_cell().await?;
            let names = HeldNames(held.barring(name).map(|(name, id)| (name.clone(), id)).collect());
            if !names.0.is_empty() {
                cell.order(&ReleaseNames { gate: Gate::early(), names: names.clone() }).await?;
            }
            Ok(names)
        };
        Ok(listed(self.of_each_cell(release).await?.into_iter().collect::<Result<Vec<_>>>()?))
    }

    async fn names_held_in_cell(&self) -> Result<HeldNames> {
        match Gate::open(self.ask(&GetClusterVersion { gate: Gate::early() }).await?) {
            Ok(gate) => self.ask(&ListHeldNames { gate }).await,
            Err(_) => Ok(HeldNames::default()),
        }
    }

    /// Fails if a rename would take the volume from a client, a mirror or a backup schedule.
    ///
    /// A volume that cannot be found is left to the rename, which may be a repeat.
    pub async fn check_may_rename(&self, volume: &Named) -> Result<()> {
        self.check_may::<CheckNameIsUnused>()?;
        match self.describe(volume).await {
            Ok((cell, report)) if report.anchored_in.get().is_some() => {
                cell.ask(&CheckNameIsUnused { gate: Gate::early(), volume: report.info.id }).await?
            }
            Err(why) if why.class.is_worth_retrying() => Err(why),
            _ => Ok(()),
        }
    }
}
