//! Keeps a command to the volumes that it first saw, whatever becomes of their names. See [`weir_commands::seen`].

use std::collections::BTreeMap;

use futures::future::join_all;
use weir_commands::admin::DescribeVolume;
use weir_commands::seen::{Bearer, FindBearers, Seen, no_longer_the_same};
use weir_commands::volumes::VolumeReport;
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_rpc::Call;
use weir_wire::AdminError;
use weir_wire::types::Outcome;

use crate::lookup::no_such_volume;
use crate::request::names_of;
use crate::{Client, Named, Result};

type Identifiers = BTreeMap<String, Identifier>;

#[derive(Clone, Copy)]
pub struct Identifier {
    pub now: VolumeId,
    /// A rollback gives a volume a new identifier, and leaves this one.
    pub lasting: VolumeId,
}

/// Returns what a call must carry that the cell of these volumes or snapshots decides.
pub fn seen(ids: impl IntoIterator<Item = VolumeId>) -> Seen {
    Added::always(ids.into_iter().map(Bearer::Volume).collect())
}

/// Some volumes, as they were when a command looked them up.
pub struct Sighting<'a> {
    cells: Vec<(&'a Client, Result<Identifiers>)>,
    pub seen: Seen,
}

impl<'a> Sighting<'a> {
    /// Looks up volumes for a call that their cell decides.
    pub async fn in_cell(cell: &'a Client, names: &[String]) -> Result<Self> {
        let ids = identify_all(cell, names).await?;
        Ok(Self { seen: seen(names.iter().map(|name| ids[name].now)), cells: vec![(cell, Ok(ids))] })
    }

    /// Looks up volumes for a call that gives or takes names, which the directory decides if there is one. It takes
    /// such calls even while the volumes' cell is down.
    pub async fn in_cluster(client: &'a Client, volumes: &[Named]) -> Result<Self> {
        let names = names_of(volumes);
        let sighting = if std::ptr::eq(client.cells().await?[0], client) {
            Self::in_cell(client, &names).await?
        } else {
            let bearers = client.ask(&FindBearers { gate: Gate::ALWAYS, names: names.clone() }).await??;
            let look =
                async |(cell, names): (&'a Client, Vec<String>)| (cell, identify_all(cell, &names).await);
            let cells = join_all(client.by_cell(&names).await?.into_iter().map(look)).await;
            Self { cells, seen: Added::always(bearers) }
        };
        sighting.check_are(volumes).map(|()| sighting)
    }

    /// Fails unless those of the volumes that have been looked up are the ones that are meant.
    pub fn check_are(&self, volumes: &[Named]) -> Result<()> {
        for volume in volumes.iter().filter(|volume| volume.id.is_some()) {
            for (_, ids) in &self.cells {
                let found = ids.as_ref().map_err(Clone::clone)?.get(&volume.name);
                found.map_or(Ok(()), |id| volume.check(id.lasting))?;
            }
        }
        Ok(())
    }

    /// If one cell has all the volumes, returns it with what a call to it must carry for these `names`.
    pub fn in_one_cell(&self, names: &[String]) -> Result<Option<(&'a Client, Seen)>> {
        let [(cell, ids)] = &self.cells[..] else { return Ok(None) };
        let ids = ids.as_ref().map_err(Clone::clone)?;
        Ok(Some((cell, seen(names.iter().map(|name| ids[name].now)))))
    }

    /// Fails if a cell could not tell the identifiers.
    pub fn ids(&self) -> Result<Vec<Identifier>> {
        let cells: Result<Vec<_>> = self.cells.iter().map(|(_, ids)| ids.clone()).collect();
        Ok(cells?.into_iter().flat_map(BTreeMap::into_values).collect())
    }

    /// Fails if a cell says that one of the names has lost its volume. Call this after a wait, before the first try:
    /// afterwards, what somebody else has done may look like that try's work.
    pub async fn check_unchanged(&self) -> Result<()> {
        for (cell, before) in &self.cells {
            let Ok(before) = before else { continue };
            let Ok(now) = identify(cell, &Vec::from_iter(before.keys().cloned())).await else { continue };
            if let Some((name, _)) =
                before.iter().find(|&(name, id)| now.get(name).is_none_or(|it| it.now != id.now))
            {
                return Err(no_longer_the_same(name));
            }
        }
        Ok(())
    }
}

impl Client {
    /// A command may miss what it was to act on because it has been carried out before. This asks, with a `call` that
    /// has the command's request number and is about [`VolumeId::NOBODY`], and so succeeds only as a repeat.
    pub(crate) async fn unless_repeated<C>(&self, missed: AdminError, call: &C) -> Result<()>
    where
        C: Call<Reply = Outcome<()>>,
    {
        if missed.class.is_worth_retrying() {
            return Err(missed);
        }
        self.change(call).await?.map_err(|why| if why.class.is_worth_retrying() { why } else { missed })
    }
}

async fn identify_all(cell: &Client, names: &[String]) -> Result<Identifiers> {
    let ids = identify(cell, names).await?;
    let missing = names.iter().find(|&name| !ids.contains_key(name));
    missing.map_or(Ok(ids), |name| Err(cell.for_cluster(no_such_volume(name))))
}

/// Returns the identifiers of those of the names that exist.
async fn identify(cell: &Client, names: &[String]) -> Result<Identifiers> {
    let entry = |volume: VolumeReport| {
        let id = Identifier { now: volume.info.id, lasting: volume.lasting_id() };
        (volume.info.name, id)
    };
    let all: Identifiers = match names {
        [] => Identifiers::new(),
        [name] => cell.ask(&DescribeVolume { name: name.clone() }).await?.into_iter().map(entry).collect(),
        _ => cell.volumes_in_cell().await?.into_iter().map(entry).collect(),
    };
    Ok(names.iter().filter_map(|name| Some((name.clone(), *all.get(name)?))).collect())
}
