//! Fetches the best copy of the metadata from its node, and writes it to a store that lacks it.
//!
//! The term goes on meanwhile, and gives out nothing. It ends when the store's state has been replaced.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use weir_commands::recovery::Recovery;
use weir_core::Term;
use weir_core::compat::Gate;
use weir_decisions::context::TICK;
use weir_decisions::records::{self, CopySummary, RecordError};
use weir_decisions::state::{ControllerState, RecorderEvent};
use weir_decisions::verdict::Replacement;
use weir_metastore::{Backup, CopyError, CopyReader, RestoreError, WholeCopy};
use weir_wire::recorder::{FetchCopy, Label, MAX_CALL_BYTES};

use super::leader::Leader;
use super::recorders::{Failure, RecorderLink};

const FETCHES_UNDER_WAY: usize = 4;
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
enum RecoveryError {
    #[error("a node has not sent its copy: {0}")]
    Fetch(#[from] Failure),
    #[error(transparent)]
    Copy(#[from] CopyError),
    #[error(transparent)]
    Records(#[from] RecordError),
    #[error(transparent)]
    Store(#[from] RestoreError),
}

struct Fetched {
    label: Label,
    summary: CopySummary,
    copy: WholeCopy,
}

pub async fn recover_when_needed(leader: Rc<Leader>) {
    loop {
        leader.wake.until(|| !leader.look(ControllerState::is_validated)).await;
        let Err(error) = recover(&leader).await else { continue };
        tracing::warn!(%error, "cannot recover the metadata store");
        if matches!(error, RecoveryError::Copy(CopyError::OtherSecret) | RecoveryError::Records(_)) {
            leader.decide(|state| state.note_progress(Recovery::Impossible(error.to_string())));
        }
        leader.host.sleep(PAUSE_AFTER_ERROR).await;
    }
}

/// Returns once the store is validated or replaced.
async fn recover(leader: &Rc<Leader>) -> Result<(), RecoveryError> {
    let mut fetched = None::<Fetched>;
    while !leader.look(ControllerState::is_validated) {
        if leader.look(ControllerState::has_never_sealed_copies) {
            leader.seal.admit_unsealed();
        }
        let best =
            leader.look(|state| state.better_copy().map(|(name, label)| (name.clone(), label.clone())));
        let replacement = match best {
            None => leader.decide(ControllerState::weigh_store),
            Some(_) if leader.look(ControllerState::is_led_elsewhere) => None,
            Some((name, label)) => {
                let best = match fetched.take().filter(|it| it.label.version == label.version) {
                    Some(same) => same,
                    None => fetch(leader, &name, &label).await?,
                };
                let Fetched { summary, copy, .. } = fetched.insert(best);
                leader.decide(|state| state.weigh_copy(&label, summary, copy.restoration()))
            }
        };
        if let Some(replacement) = replacement {
            replace(leader, replacement, fetched).await?;
            return futures::future::pending().await;
        }
        leader.host.sleep(TICK).await;
    }
    Ok(())
}

async fn fetch(leader: &Rc<Leader>, name: &str, label: &Label) -> Result<Fetched, RecoveryError> {
    let (node, total_bytes) = (RecorderLink::new(leader, name), label.bytes);
    let fetch_at = async |at: u64| {
        let bytes = (total_bytes - at).min(MAX_CALL_BYTES.into()) as u32;
        (at, node.call(&FetchCopy { gate: Gate::ALWAYS, copy: label.copy, at, bytes }, Bytes::new()).await)
    };
    let starts = stream::iter((0..total_bytes).step_by(MAX_CALL_BYTES as usize));
    let (mut replies, mut reader) = (starts.map(fetch_at).buffered(FETCHES_UNDER_WAY), CopyReader::default());
    while let Some((done_bytes, reply)) = replies.next().await {
        reader.push(&reply?.1, &*leader.seal);
        leader.decide(|state| {
            state.note_progress(Recovery::Fetching { from: name.into(), done_bytes, total_bytes })
        });
        leader.host.yield_now().await;
    }
    let copy = reader.finish(label).inspect_err(|&error| {
        if error == CopyError::Altered {
            leader.decide(|state| state.note_recorder(name, RecorderEvent::GaveFalseCopy(label.clone())));
        }
    })?;
    Ok(Fetched { label: label.clone(), summary: CopySummary::of(&copy.state.records)?, copy })
}

async fn replace(
    leader: &Rc<Leader>,
    replacement: Replacement,
    fetched: Option<Fetched>,
) -> Result<(), RecoveryError> {
    let (leadership, without) = (&leader.leadership, leader.look(|state| state.left_out().to_vec()));
    let progress = |done_bytes, total_bytes| {
        leader.decide(|state| state.note_progress(Recovery::Writing { done_bytes, total_bytes }))
    };
    tracing::warn!(?replacement, ?without, "replacing the metadata store's state");
    let shown = leader.look(ControllerState::highest_revision_shown);
    let copied = fetched.as_ref().map(|it| (it.label.version.revision, it.copy.state.term));
    let passed = copied.map_or((shown, Term(0)), |(revision, term)| (revision.max(shown), term));
    let mut backup: Backup = match (replacement, fetched) {
        (Replacement::Copy, Some(mut it)) => {
            records::skip_unsaved_ids(&mut it.copy.state.records)?;
            let objectors = leader.look(|state| state.objectors_to(it.label.version, &it.summary));
            records::record_objections(&mut it.copy.state.records, objectors)?;
            return Ok(leadership.recover_from(it.copy, progress).await?);
        }
        (Replacement::CopyAsBackup, Some(it)) => it.copy.state,
        _ => leadership.back_up().await?,
    };
    let random = leadership.metadata_version().term_nonce.0;
    let prepare = move || {
        records::restore(&mut backup, random)?;
        records::supersede_copies(&mut backup.records, &without).map(|()| backup)
    };
    let mut backup = leader.host.offload_if_large(usize::MAX, prepare).await?;
    // The history must go on naming the file that is being tried.
    let unused =
        leader.look(ControllerState::unused_backup).filter(|_| replacement == Replacement::StoreAsBackup);
    backup.metadata_version = unused.unwrap_or(backup.metadata_version);
    Ok(leadership.restore_from(backup, passed, progress).await?)
}
