//! What callers are told about snapshots.

use std::collections::BTreeMap;

use futures::future::join_all;
use serde::Serialize;
use weir_commands::pages::{ListSnapshotPage, Window};
use weir_commands::seen::no_longer_the_same;
use weir_commands::snapshots::{SnapshotReport, volume_name_of};
use weir_core::compat::Gate;
use weir_core::{CellId, VolumeId};

use super::Found;
use crate::request::as_text;
use crate::volumes::Volume;
use crate::{Client, Listing, Named, Page, Result};

#[derive(Clone, Debug, Serialize)]
pub struct Snapshot {
    pub name: String,
    #[serde(serialize_with = "as_text")]
    pub id: VolumeId,
    /// No other snapshot has this, in any cluster. There is none before the upgrade to 0.4.0 has been finished.
    pub identity: Option<String>,
    /// A client that asks a gateway for this reaches this snapshot or none, whoever has its name by then.
    pub export: String,
    pub volume: String,
    #[serde(serialize_with = "as_text")]
    pub volume_id: VolumeId,
    pub cell: CellId,
    pub tenant: Option<String>,
    /// When it was taken, in seconds since 1970.
    pub created: u64,
    pub age_seconds: u64,
    pub size_bytes: u64,
    pub stored_bytes: u64,
    pub frees_bytes: u64,
    pub frees_raw_bytes: u64,
    pub is_being_measured: bool,
    pub clones: u64,
    /// The owner of each hold, by its name.
    pub holds: BTreeMap<String, String>,
}

impl Snapshot {
    pub fn found(&self) -> Found {
        Found { name: self.name.clone(), id: self.id, volume_id: self.volume_id }
    }

    fn new(report: SnapshotReport, now: u64) -> Self {
        let holds = report.holds.get().into_iter().flat_map(|it| &it.0);
        Self {
            identity: report.identity.get().map(ToString::to_string),
            holds: holds.map(|(name, owner)| (name.clone(), owner.to_string())).collect(),
            export: report.export_name(),
            volume: volume_name_of(&report.info.name).into(),
            name: report.info.name,
            id: report.info.id,
            volume_id: report.volume,
            cell: report.info.id.cell,
            tenant: report.info.tenant,
            created: report.unix_seconds,
            // It may have been taken from a machine whose clock is ahead.
            age_seconds: now.saturating_sub(report.unix_seconds),
            size_bytes: report.info.size_bytes,
            stored_bytes: report.stored_bytes,
            frees_bytes: report.frees_bytes,
            frees_raw_bytes: report.frees_raw_bytes,
            is_being_measured: report.is_being_measured,
            clones: report.clones,
        }
    }
}

impl Client {
    /// Lists the snapshots of all volumes, or those `of` one volume whose own names have a prefix.
    pub async fn page_of_snapshots(
        &self,
        of: Option<(&str, &str)>,
        window: &Window,
        now: u64,
    ) -> Result<Page<Snapshot>> {
        let call = ListSnapshotPage {
            gate: Gate::ALWAYS,
            window: Page::<Snapshot>::wanted_for(window),
            prefix: of.map(|(volume, prefix)| format!("{volume}@{prefix}")).unwrap_or_default(),
        };
        let listed = match of {
            Some((volume, _)) => vec![self.cell_of_volume(volume).await?.ask(&call).await?],
            None => self.ask_all(&call).await?,
        };
        let mut snapshots =
            Vec::from_iter(listed.into_iter().flatten().map(|report| Snapshot::new(report, now)));
        keep_each_once(&mut snapshots);
        Ok(Page::first_of(snapshots, window, |snapshot| &snapshot.name))
    }

    pub async fn snapshot(&self, snapshot: &Named, now: u64) -> Result<Snapshot> {
        Ok(Snapshot::new(self.describe_snapshot(snapshot).await?.1, now))
    }

    /// Deletes the snapshots of a volume whose own names begin with `prefix`.
    pub(crate) async fn delete_snapshots_of(&self, volume: &Volume, prefix: &str, force: bool) -> Result<()> {
        let window = Window { after: None, limit: Window::MAX_LIMIT, tenant: None };
        loop {
            let page = self.page_of_snapshots(Some((&volume.name, prefix)), &window, 0).await?;
            if page.items.iter().any(|snapshot| snapshot.volume_id != volume.id) {
                return Err(no_longer_the_same(&volume.name));
            }
            self.delete_snapshots(&Vec::from_iter(page.items.iter().map(Snapshot::found)), force).await?;
            if page.next.is_none() {
                return Ok(());
            }
        }
    }

    /// Lists the snapshots of the `volumes`, or of all if none is given. Their age is counted up to `now`, which is in
    /// seconds since 1970.
    pub async fn list_snapshots(&self, volumes: &[String], now: u64) -> Result<Listing<Snapshot>> {
        let cells = match volumes {
            [] => self.cells().await?.into_iter().map(|cell| (cell, Vec::new())).collect(),
            _ => self.by_cell(volumes).await?,
        };
        let answers =
            join_all(cells.into_iter().map(async |(cell, volumes)| cell.snapshots_in_cell(volumes).await));
        let (mut snapshots, mut failure) = (Vec::new(), None);
        for answer in answers.await {
            match answer {
                Ok(listed) => snapshots.extend(listed.into_iter().map(|report| Snapshot::new(report, now))),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        keep_each_once(&mut snapshots);
        // The sort is stable, so each volume's stay in order of age.
        snapshots.sort_by(|a, b| a.volume.cmp(&b.volume));
        Listing::new(snapshots, failure)
    }
}

/// Two cells have the snapshots of a volume that has just moved.
fn keep_each_once(snapshots: &mut Vec<Snapshot>) {
    let mut seen = std::collections::BTreeSet::new();
    snapshots.retain(|it| it.identity.is_none() || seen.insert((it.name.clone(), it.identity.clone())));
}
