//! Takes, lists and deletes snapshots.
//!
//! In Kubernetes a snapshot outlives its volume, and its name is unique among those of all volumes. In Weir neither is so. So each
//! is the one snapshot of a clone, its **keeper**, which is never attached. Making the keeper fixes the instant and takes the name
//! in one step. Any other snapshot of Weir's can be named too, as `VOLUME@NAME`.

use serde_json::json;
use tonic::Status;

use super::api::{Session, if_any, is};
use super::names::{self, KEPT};
use super::seen::{Page, Snapshot, Volume};
use super::settings::NOT_OURS;
use super::volumes::delete_with_own_snapshots;
use crate::server::{Result, required};
use crate::spec::{self, NewSnapshot, SnapshotEntry, SnapshotPage, SnapshotQuery, Timestamp};

/// This begins each token for a further page.
const AFTER: &str = "after/";

pub async fn create(mut weir: Session<'_>, new: &NewSnapshot) -> Result<SnapshotEntry> {
    let (keeper, source) =
        (names::of_keeper(required("name", &new.name)?), names::volume(&new.source_volume_id)?);
    if let Some(key) = new.parameters.keys().find(|key| !key.starts_with(NOT_OURS)) {
        return Err(Status::invalid_argument(format!("a snapshot class has no parameter {key:?}")));
    }
    let path = format!("volumes/{keeper}");
    let keeper: Volume = match weir.put(&path, Some(json!({ "source": source }))).await {
        // The field is left out otherwise, since a cell of version 11 refuses it.
        Err(why) if is(&why, &["cell_draining"]) => {
            weir.put(&path, Some(json!({ "source": source, "idle": true }))).await?
        }
        made => made?,
    };
    // Whatever the cause, Kubernetes must not take it that nothing has been made.
    let unfinished = |why: Status| Status::aborted(why.message());
    let snapshot = weir.put(&keeper.same(&format!("/snapshots/{KEPT}")), None).await.map_err(unfinished)?;
    Ok(entry(&snapshot, source))
}

pub async fn delete(mut weir: Session<'_>, id: &str) -> Result<()> {
    match names::possible_snapshot(id)? {
        None => {}
        Some((keeper, KEPT)) if names::is_keeper(keeper) => {
            delete_with_own_snapshots(&mut weir, keeper, Some(KEPT)).await?;
        }
        Some((volume, own_name)) => {
            if let Some(snapshot) = if_any(weir.snapshot(volume, own_name).await)? {
                snapshot.delete(&mut weir).await?;
            }
        }
    }
    Ok(())
}

pub async fn list(mut weir: Session<'_>, query: &SnapshotQuery) -> Result<SnapshotPage> {
    let most = match usize::try_from(query.max_entries) {
        Ok(0) => usize::MAX,
        most => most.map_err(|_| Status::invalid_argument("the number of entries is negative"))?,
    };
    let mut after = match query.starting_token.strip_prefix(AFTER) {
        None if query.starting_token.is_empty() => None,
        Some(name) if name.split('@').all(names::is_plain) => Some(name.to_owned()),
        _ => return Err(Status::aborted("Weir has not given that token")),
    };
    let (mut listed, mut last) = (SnapshotPage::default(), String::new());
    loop {
        let Page { items, next } = page(&mut weir, &query.snapshot_id, after).await?;
        for snapshot in items.iter().filter(|it| !it.is_a_step()) {
            let Some(source) = source_of(&mut weir, snapshot).await? else { continue };
            if !["", &*source].contains(&&*query.source_volume_id) {
                continue;
            }
            if listed.entries.len() == most {
                return Ok(SnapshotPage { next_token: format!("{AFTER}{last}"), ..listed });
            }
            listed.entries.push(entry(snapshot, &source));
            last.clone_from(&snapshot.name);
        }
        after = next;
        if after.is_none() {
            return Ok(listed);
        }
    }
}

/// With an `id`, the only page has that snapshot or none.
async fn page(weir: &mut Session<'_>, id: &str, after: Option<String>) -> Result<Page<Snapshot>> {
    if id.is_empty() {
        return weir.get(&after.map_or("snapshots".into(), |it| format!("snapshots?after={it}"))).await;
    }
    let found = match names::possible_snapshot(id)? {
        Some((volume, own_name)) => if_any(weir.snapshot(volume, own_name).await)?,
        None => None,
    };
    Ok(Page { items: Vec::from_iter(found), next: None })
}

/// Returns `None` if the snapshot has just been deleted.
async fn source_of(weir: &mut Session<'_>, snapshot: &Snapshot) -> Result<Option<String>> {
    if !names::is_keeper(&snapshot.volume) {
        return Ok(Some(snapshot.volume.clone()));
    }
    let source = |keeper: Volume| match keeper.origin.as_ref().and_then(|it| it.split_once('@')) {
        Some((source, _)) => source.into(),
        None => keeper.name,
    };
    Ok(if_any(weir.volume(&snapshot.volume).await)?.map(source))
}

fn entry(snapshot: &Snapshot, source: &str) -> SnapshotEntry {
    let snapshot = spec::Snapshot {
        size_bytes: snapshot.size_bytes as i64,
        snapshot_id: snapshot.name.clone(),
        source_volume_id: source.into(),
        creation_time: Some(Timestamp { seconds: snapshot.created as i64 }),
        ready_to_use: true,
    };
    SnapshotEntry { snapshot: Some(snapshot) }
}
