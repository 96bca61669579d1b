//! Fetches a cell's whole lists in [parts](PART_ITEMS). Whatever is there from the start to the end is listed.

use std::collections::BTreeMap;

use futures::future::join_all;
use weir_commands::admin::ListVolumes;
use weir_commands::names::{DeletedVolume, ListDeleted};
use weir_commands::pages::PART_ITEMS;
use weir_commands::snapshots::{ListSnapshots, SnapshotReport};
use weir_commands::turns::Preface;
use weir_commands::volumes::VolumeReport;
use weir_core::VolumeId;
use weir_rpc::Call;
use weir_wire::types::Answer;

use super::Client;
use crate::Result;

impl Client {
    /// A volume that is rolled back meanwhile is met twice, and listed once.
    pub async fn volumes_in_cell(&self) -> Result<Vec<VolumeReport>> {
        let listed = self.ask_in_parts(&ListVolumes, Ok, |it| it.info.id).await?;
        Ok(BTreeMap::from_iter(listed.into_iter().map(|it| (it.lasting_id(), it))).into_values().collect())
    }

    /// The one that is purged first comes first.
    pub(crate) async fn deleted_in_cell(&self) -> Result<Vec<DeletedVolume>> {
        let mut kept = self.ask_in_parts(&ListDeleted, Ok, |it| it.info.id).await?;
        kept.sort_by_key(|it| it.kept_for);
        Ok(kept)
    }

    pub(crate) async fn snapshots_in_cell(&self, volumes: Vec<String>) -> Result<Vec<SnapshotReport>> {
        let listed = self.ask_in_parts(&ListSnapshots { volumes }, |listed| listed, |it| it.info.id).await;
        listed.map_err(|why| self.for_cluster(why))
    }

    /// Asks all cells at once. Each may fail by itself.
    pub async fn of_each_cell<T>(&self, ask: impl AsyncFn(&Client) -> Result<T>) -> Result<Vec<Result<T>>> {
        Ok(join_all(self.cells().await?.into_iter().map(|cell| ask(cell))).await)
    }

    async fn ask_in_parts<C: Call<Reply = Answer<R>>, R, T>(
        &self,
        call: &C,
        items_in: impl Fn(R) -> Result<Vec<T>>,
        id_of: impl Fn(&T) -> VolumeId,
    ) -> Result<Vec<T>> {
        let (mut items, mut after) = (Vec::new(), None);
        loop {
            let mut part = items_in(self.call(call, Some(Preface::Part { after })).await?.0)?;
            // A leader of an earlier release gives all of them each time.
            part.retain(|it| Some(id_of(it)) > after);
            let is_last = part.len() != PART_ITEMS;
            after = part.iter().map(&id_of).max();
            items.extend(part);
            if is_last {
                return Ok(items);
            }
        }
    }
}
