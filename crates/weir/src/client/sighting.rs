//! Keeps a command to the volumes that it first saw, whatever becomes of their names. See [`weir_wire::seen`].

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_wire::admin::{DescribeVolume, ListVolumes, VolumeReport};
use weir_wire::control::VolumeInfo;
use weir_wire::seen::{Bearer, FindBearers, Seen, no_longer_the_same};
use weir_wire::snapshots::FindSnapshots;

use super::Client;

type Identifiers = BTreeMap<String, Identifier>;

#[derive(Clone, Copy)]
struct Identifier {
    now: VolumeId,
    /// A rollback gives a volume a new identifier, and leaves this one.
    lasting: VolumeId,
}

impl Identifier {
    fn of(id: VolumeId) -> Self {
        Self { now: id, lasting: id }
    }
}

/// Some volumes, or one snapshot, as they were when a command looked them up.
pub struct Sighting<'a> {
    /// A cell that could not be asked has `None`.
    cells: Vec<(&'a Client, Option<Identifiers>)>,
    seen: Seen,
}

impl<'a> Sighting<'a> {
    /// Is for a call that the cell decides, about a volume or a snapshot that it has just described.
    pub fn of(cell: &'a Client, info: &VolumeInfo) -> Self {
        Self::with(cell, vec![(info.name.clone(), Identifier::of(info.id))])
    }

    /// Looks up volumes, or one snapshot, for a call that their cell decides.
    pub async fn in_cell(cell: &'a Client, names: &[String]) -> Result<Self> {
        let ids = identify(cell, names).await?;
        let pairs = names.iter().map(|name| anyhow::Ok((name.clone(), id_of(&ids, name)?)));
        Ok(Self::with(cell, pairs.collect::<Result<_>>()?))
    }

    fn with(cell: &'a Client, volumes: Vec<(String, Identifier)>) -> Self {
        let bearers = volumes.iter().map(|&(_, id)| Bearer::Volume(id.now)).collect();
        let seen = Added::always(bearers);
        Self { cells: vec![(cell, Some(volumes.into_iter().collect()))], seen }
    }

    /// Looks up volumes for a call that gives or takes names, which the directory decides if there is one. It takes
    /// such calls even while the volumes' cell is down.
    pub async fn in_cluster(client: &'a Client, names: &[String]) -> Result<Self> {
        if let [only] = client.cells().await?[..]
            && std::ptr::eq(only, client)
        {
            return Self::in_cell(only, names).await;
        }
        let seen =
            Added::always(client.order(&FindBearers { gate: Gate::ALWAYS, names: names.to_vec() }).await?);
        let look = async |(cell, names): (&'a Client, Vec<String>)| {
            let all_exist = |ids| names.iter().try_for_each(|name| id_of(&ids, name).map(drop)).map(|()| ids);
            (cell, identify(cell, &names).await.and_then(all_exist).ok())
        };
        let cells = join_all(client.by_cell(names).await?.into_iter().map(look)).await;
        Ok(Self { cells, seen })
    }

    /// Returns what the call must carry.
    pub fn seen(&self) -> Seen {
        self.seen.clone()
    }

    /// Returns the identifiers, or `None` if a cell could not tell them.
    pub fn ids(&self) -> Option<Vec<VolumeId>> {
        let cells: Option<Vec<_>> = self.cells.iter().map(|(_, ids)| ids.as_ref()).collect();
        Some(cells?.into_iter().flat_map(BTreeMap::values).map(|id| id.now).collect())
    }

    /// Fails if a cell says that one of the names has lost its volume. Call this after a wait, before the first try:
    /// afterwards, what somebody else has done may look like that try's work.
    pub async fn check_unchanged(&self) -> Result<()> {
        for (cell, ids) in &self.cells {
            if let Some(ids) = ids
                && let Ok(now) = identify_again(cell, ids).await
            {
                check_same(ids, &now)?;
            }
        }
        Ok(())
    }

    /// Whether the volumes are all known to have been deleted.
    pub async fn are_deleted(&self) -> bool {
        for (cell, ids) in &self.cells {
            let Some(ids) = ids else { return false };
            let Ok(volumes) = cell.ask(&ListVolumes).await else { return false };
            let listed = BTreeSet::from_iter(volumes.iter().map(VolumeReport::lasting_id));
            if ids.values().any(|id| listed.contains(&id.lasting)) {
                return false;
            }
        }
        true
    }
}

fn id_of(ids: &Identifiers, name: &str) -> Result<Identifier> {
    ids.get(name).copied().with_context(|| format!("there is no volume '{name}'"))
}

fn check_same(before: &Identifiers, now: &Identifiers) -> Result<()> {
    before.iter().try_for_each(|(name, id)| {
        ensure!(now.get(name).is_some_and(|it| it.now == id.now), no_longer_the_same(name));
        Ok(())
    })
}

async fn identify_again(cell: &Client, before: &Identifiers) -> Result<Identifiers> {
    identify(cell, &Vec::from_iter(before.keys().cloned())).await
}

/// Returns the identifiers of those of the names that exist.
async fn identify(cell: &Client, names: &[String]) -> Result<Identifiers> {
    let entry = |volume: VolumeReport| {
        let id = Identifier { now: volume.info.id, lasting: volume.lasting_id() };
        (volume.info.name, id)
    };
    let all: Identifiers = match names {
        [name] if name.contains('@') => {
            let found = cell.order(&FindSnapshots { names: names.to_vec() }).await?;
            found.into_iter().map(|it| (it.info.name, Identifier::of(it.info.id))).collect()
        }
        [name] => cell.ask(&DescribeVolume { name: name.clone() }).await?.into_iter().map(entry).collect(),
        _ => cell.ask(&ListVolumes).await?.into_iter().map(entry).collect(),
    };
    Ok(names.iter().filter_map(|name| Some((name.clone(), *all.get(name)?))).collect())
}
