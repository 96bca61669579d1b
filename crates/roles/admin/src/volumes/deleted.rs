//! Lists the deleted volumes that are still kept, brings them back, and purges them.

use std::collections::BTreeSet;

use serde::Serialize;
use weir_commands::moves::suffix_of_old_copy;
use weir_commands::names::{DeletedVolume, PurgeVolumes, UndeleteVolume};
use weir_core::{CellId, VolumeId};
use weir_wire::{AdminError, refusal};

use crate::client::those_up;
use crate::phrase::some_of;
use crate::request::as_text;
use crate::{Client, Listing, RequestId, Result};

#[derive(Clone, Debug, Serialize)]
pub struct Kept {
    /// The name that it had, which may be another volume's by now.
    pub name: String,
    #[serde(serialize_with = "as_text")]
    pub id: VolumeId,
    pub cell: CellId,
    pub tenant: Option<String>,
    pub size_bytes: u64,
    pub stored_bytes: u64,
    pub raw_bytes: u64,
    pub kept_for_seconds: u64,
    #[serde(skip)]
    has_reservation: bool,
    #[serde(skip)]
    former_ids: Vec<VolumeId>,
}

impl From<DeletedVolume> for Kept {
    fn from(
        DeletedVolume { info, stored_bytes, raw_bytes, kept_for, former_ids, .. }: DeletedVolume,
    ) -> Self {
        Self {
            former_ids: former_ids.get().cloned().unwrap_or_default(),
            has_reservation: info.reserved_bytes.get().is_some(),
            name: info.name,
            id: info.id,
            cell: info.id.cell,
            tenant: info.tenant,
            size_bytes: info.size_bytes,
            stored_bytes,
            raw_bytes,
            kept_for_seconds: kept_for.as_secs(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Undelete {
    pub name: String,
    /// Which one is meant, if several had that name. It is written as in the list of those that are kept.
    pub id: Option<String>,
    pub new_name: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct Undeleted {
    pub name: String,
    #[serde(serialize_with = "as_text")]
    pub id: VolumeId,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_lost_reservation: bool,
}

#[derive(Debug, Serialize)]
pub struct Purged {
    pub purged: Vec<String>,
    pub raw_bytes: u64,
}

impl Client {
    /// Lists the deleted volumes that had one of the `names`, or all if none is given. It fails if one of the names has none.
    pub async fn list_deleted(&self, names: &[String]) -> Result<Listing<Kept>> {
        self.own_cells().await?;
        let (listed, silence) = those_up(self.of_each_cell(Client::deleted_in_cell).await?)?;
        let mut kept = Vec::from_iter(listed.into_iter().flatten().map(Kept::from));
        kept.retain(|volume| names.is_empty() || names.contains(&volume.name));
        kept.sort_by(|a, b| a.name.cmp(&b.name));
        match names.iter().find(|&name| kept.binary_search_by(|volume| volume.name.cmp(name)).is_err()) {
            // A silent cell may have the volume.
            Some(name) => Err(silence.unwrap_or_else(|| {
                refusal!(NoSuchDeletedVolume, "no deleted volume '{name}' is kept").volume(name)
            })),
            None => Listing::new(kept, silence),
        }
    }

    pub async fn undelete_volume(&self, request: &RequestId, undelete: Undelete) -> Result<Undeleted> {
        let name = undelete.new_name.clone().unwrap_or_else(|| undelete.name.clone());
        let request = request.number("undelete", (&undelete.name, &undelete.id, &name));
        let call = |volume| UndeleteVolume { request, volume, name: name.clone() };
        let mut has_lost_reservation = false;
        let id = match self.choose_deleted(undelete).await {
            Ok(Kept { id, has_reservation, .. }) => {
                self.order(&call(id)).await?;
                if has_reservation && let Ok((_, back)) = self.describe(&(&name).into()).await {
                    has_lost_reservation = back.info.id == id && back.info.reserved_bytes.get().is_none();
                }
                id
            }
            Err(missed) => {
                self.unless_repeated(missed, &call(VolumeId::NOBODY)).await?;
                self.describe(&(&name).into()).await?.1.info.id
            }
        };
        Ok(Undeleted { name, id, has_lost_reservation })
    }

    async fn choose_deleted(&self, Undelete { name, id, .. }: Undelete) -> Result<Kept> {
        let Listing { items: mut kept, left_out } = self.list_deleted(std::slice::from_ref(&name)).await?;
        let choice = some_of(&Vec::from_iter(kept.iter().map(|volume| volume.id.to_string())));
        kept.retain(|volume| id.as_ref().is_none_or(|id| *id == volume.id.to_string()));
        match (left_out.filter(|_| id.is_none() || kept.is_empty()), &kept[..]) {
            (Some(silence), _) => Err(silence.context(format!(
                "a cell that does not answer may keep a deleted volume '{name}' too, so wait for it or give --id with one of {choice}"
            ))),
            (None, [_]) => Ok(kept.remove(0)),
            (None, _) => Err(refusal!(Ambiguous, "say which deleted volume '{name}' is meant, with --id and one of {choice}").volume(name)),
        }
    }

    /// Frees the space of volumes that [`Self::list_deleted`] has listed. Those that have gone since are skipped.
    pub async fn purge_volumes(&self, volumes: &[Kept]) -> Result<Purged> {
        let former_ids = Vec::from_iter(volumes.iter().flat_map(|it| &it.former_ids).copied());
        self.purge_with_old_copies(volumes.iter().map(|volume| volume.id).collect(), &former_ids).await?;
        Ok(Purged {
            purged: volumes.iter().map(|volume| volume.name.clone()).collect(),
            raw_bytes: volumes.iter().map(|volume| volume.raw_bytes).sum(),
        })
    }

    /// The old copies go first. Only the volumes say where those are, so a command that is interrupted could not be repeated otherwise.
    /// A cell that does not answer holds up no more than its own part.
    pub(super) async fn purge_with_old_copies(
        &self,
        volumes: Vec<VolumeId>,
        former_ids: &[VolumeId],
    ) -> Result<()> {
        let outcome = self.purge_old_copies(former_ids).await;
        let in_part = |why: AdminError| if former_ids.is_empty() { why } else { why.in_part() };
        self.purge_by_id(volumes).await.map_err(in_part).and(outcome)
    }

    /// Purges what deleted volumes have left in other cells, when they moved away under these identifiers.
    async fn purge_old_copies(&self, former_ids: &[VolumeId]) -> Result<()> {
        let mut outcome = Ok(());
        for number in BTreeSet::from_iter(former_ids.iter().map(|id| id.cell)) {
            let purge = async {
                let mut kept = self.cell_numbered(number).await?.deleted_in_cell().await?;
                kept.retain(|it| {
                    former_ids.contains(&it.lasting_id())
                        && it.info.name.ends_with(&suffix_of_old_copy(it.info.id))
                });
                self.purge_by_id(kept.iter().map(|it| it.info.id).collect()).await
            };
            let left = format!(
                "the volume is purged, but cell {number} may keep its copy from before a move: see `weir volume list --deleted`"
            );
            outcome = outcome.and(purge.await.map_err(|why| why.context(left).in_part()));
        }
        outcome
    }

    async fn purge_by_id(&self, mut volumes: Vec<VolumeId>) -> Result<()> {
        volumes.sort_unstable();
        for (nth, volumes) in volumes.chunk_by(|one, other| one.cell == other.cell).enumerate() {
            let cell = self.cell_numbered(volumes[0].cell).await?;
            let purged = cell.order(&PurgeVolumes { volumes: volumes.to_vec() }).await;
            purged.map_err(|why| if nth > 0 { why.in_part() } else { why })?;
        }
        Ok(())
    }
}
