//! Takes snapshots.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use weir_commands::guarded::{Revisions, SnapshotIfUnchanged};
use weir_commands::snapshots::{CreateSnapshots, Creation, parse_snapshot_name, volume_name_of};
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_host::Backoff;
use weir_rpc::Call;
use weir_wire::types::Outcome;
use weir_wire::{AdminError, refusal};

use crate::phrase::some_of;
use crate::sighting::Sighting;
use crate::volumes::Created;
use crate::{Client, Named, RequestId, Result};

const BETWEEN_ASKS: Backoff = Backoff { first: Duration::from_millis(5), longest: Duration::from_millis(50) };

#[derive(Clone, Debug)]
pub struct Take {
    /// Each is `VOLUME@NAME`.
    pub names: Vec<String>,
    /// Those of the volumes whose identifiers the caller knows. Only a single one may have revisions.
    pub volumes: Vec<Named>,
    /// Whether all are taken at one instant. The volumes must then be in one cell.
    pub together: bool,
    /// The caller's time, in seconds since 1970. It is kept only to show the snapshots' age.
    pub unix_seconds: u64,
}

impl Client {
    /// Takes all of the snapshots, or none.
    ///
    /// A cell remembers a request that has failed after it had begun, so that no late copy of it takes a snapshot
    /// after all. Another try therefore needs another identifier, unless the error is an uncertain one.
    pub async fn take_snapshots(&self, request: &RequestId, take: Take) -> Result<Created> {
        take.names.iter().try_for_each(|name| parse_snapshot_name(name).map(drop))?;
        let cells = self.by_cell(&take.names).await?;
        if let (true, [(_, one), (_, other), ..]) = (take.together, &cells[..]) {
            let (one, other) = (&one[0], &other[0]);
            let refusal = refusal!(
                InvalidRequest,
                "--together needs volumes of one cell, and {one} and {other} are in different cells"
            );
            return Err(refusal.volumes([one, other]));
        }
        let request = request.number("snapshot", (&take.names, take.together));
        let outcomes = join_all(cells.iter().map(|(cell, names)| take.in_cell(cell, request, names))).await;
        let succeeded = cells.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_ok());
        let taken: Vec<String> = succeeded.flat_map(|((_, names), _)| names.clone()).collect();
        let volumes = BTreeSet::from_iter(outcomes.iter().flatten().flatten().copied());
        let failures = outcomes.into_iter().filter_map(Result::err);
        match failures.min_by_key(|why| !why.class.may_have_changed()) {
            None => Ok(Created { created: take.names }),
            // Each cell takes all of its own or none, so the other cells' are taken back.
            Some(why) if self.take_back(&taken, &volumes).await => Err(why),
            Some(why) => Err(why.context(format!("only {} could be taken", some_of(&taken))).in_part()),
        }
    }

    /// Returns whether it has deleted them. It deletes none if a name has passed to another volume.
    async fn take_back(&self, taken: &[String], volumes: &BTreeSet<VolumeId>) -> bool {
        let Ok(found) = self.find_snapshots(taken).await else { return false };
        found.iter().all(|it| volumes.contains(&it.volume_id))
            && self.delete_snapshots(&found, false).await.is_ok()
    }
}

impl Take {
    /// Returns the volumes whose snapshots it has taken.
    async fn in_cell(&self, cell: &Client, request: u64, names: &[String]) -> Result<Vec<VolumeId>> {
        let volumes = Vec::from_iter(names.iter().map(|name| volume_name_of(name).to_owned()));
        let sighting = Sighting::in_cell(cell, &volumes).await?;
        sighting.check_are(&self.volumes)?;
        let (&Self { together, unix_seconds, .. }, seen) = (self, sighting.seen.clone());
        let call = CreateSnapshots { request, names: names.to_vec(), together, unix_seconds, seen };
        match self.volumes.iter().map(|it| it.revisions).find(|&it| it != Revisions::default()) {
            Some(revisions) => {
                until_taken(cell, &SnapshotIfUnchanged { gate: Gate::early(), revisions, call }).await?
            }
            None => until_taken(cell, &call).await?,
        }
        Ok(sighting.ids()?.iter().map(|id| id.now).collect())
    }
}

async fn until_taken(cell: &Client, call: &impl Call<Reply = Outcome<Creation>>) -> Result<()> {
    let (mut creation, mut asks) = (cell.order(call).await?, 0);
    while creation == Creation::Pending {
        cell.host().sleep(BETWEEN_ASKS.after(asks)).await;
        (creation, asks) = (cell.change(call).await.map_err(AdminError::in_part)??, asks + 1);
    }
    Ok(())
}
