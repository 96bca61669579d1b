//! Recovers a volume so that it can be served. That ends its open extents, reads its checkpoint, and replays the log
//! after it.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{join_all, select};
use weir_format::record::Record;
use weir_wire::control::Grant;
use weir_wire::types::ExtentState;
use weir_wire::warning;

use super::read_summary::read_summary;
use super::replay::{UnderReplicated, replay};
use super::{Volume, tasks};
use crate::blocks::BLOCK;
use crate::caller::Caller;
use crate::error::IoError;
use crate::log::{Ended, Loss, Need, checkpointed_slots, end_extent};
use crate::map::{BlockMap, BrokenInvariant, Malformed, OutOfReach, Root, Summary, WarmPages};
use crate::ownership::Phase;
use crate::scheduler::Class;

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// A failure is reported this many times before the volume closes, and the next request recovers it afresh.
const TIMES_REPORTED: u32 = 10;

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// The operator must bring a node back.
    #[error("part of its log or checkpoint is on no node")]
    Lost,
    /// The operator must run the version of Weir that wrote it.
    #[error("its log or checkpoint is intact, but not in a format that this version reads")]
    Malformed,
    /// The operator must report a bug. Nothing of the volume is changed or deleted meanwhile.
    #[error("{0}")]
    Broken(BrokenInvariant),
    /// Nobody need do anything. The next request starts another recovery.
    #[error("its recovery was broken off")]
    Interrupted,
}

impl From<IoError> for RecoveryError {
    fn from(error: IoError) -> Self {
        if error == IoError::Unreadable { Self::Lost } else { Self::Interrupted }
    }
}

impl From<Malformed> for RecoveryError {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

pub async fn recover_and_serve(
    volume: Rc<Volume>,
    grant: Grant,
    warm: WarmPages,
) -> Result<(), RecoveryError> {
    let ownership = volume.ownership.clone();
    // An owner that hands over in good order seals its log. Its clients have not waited long, and have little to catch up on.
    let follows_a_failure =
        grant.extents.iter().any(|extent| matches!(extent.state, ExtentState::Open { .. }));
    volume.admission.awaits_first_write.set(follows_a_failure);
    let recovery = recover(&volume, grant, warm);
    let recovered = match follows_a_failure {
        true => volume.scheduler.run_first(Class::Recovery, recovery).await,
        false => recovery.await,
    };
    if let Err(error @ (RecoveryError::Lost | RecoveryError::Malformed | RecoveryError::Broken(_))) =
        &recovered
    {
        // Another recovery would find the same, so it is right to wait.
        for _ in 0..TIMES_REPORTED {
            ownership.report_wait(warning!(VolumeCannotOpen, "cannot be attached: {error}"));
            ownership.host.sleep(REPORT_EVERY).await;
        }
    }
    recovered?;
    ownership.spawn(tasks::keep(volume.clone()));
    if !ownership.info.is_snapshot {
        ownership.spawn(tasks::take_snapshots(volume.clone()));
        ownership.spawn(tasks::fill_out_blocks(volume.clone()));
    }
    ownership.spawn(tasks::merge_deferred(volume));
    ownership.enter(Phase::Serving);
    Ok(())
}

async fn recover(volume: &Rc<Volume>, mut grant: Grant, warm: WarmPages) -> Result<(), RecoveryError> {
    let Volume { ownership, extents, .. } = &**volume;
    let root = Root::decode(&grant.checkpoint).ok_or(Malformed)?;
    let Root { replay_from, summary, .. } = &root;
    let mut lap_began = ownership.host.now();
    let mut lap = || ownership.host.now() - std::mem::replace(&mut lap_began, ownership.host.now());
    let loss = Loss::new(grant.next_extent);
    let mut ended = end_open_extents(volume, &loss, &grant).await;
    let fencing = lap();
    ownership.note_progress();
    for end in &mut ended {
        let checkpointed = checkpointed_slots(end.number, summary);
        if !end.is_proven && checkpointed == u32::MAX {
            // The map may point anywhere into it, and those blocks must give an error if they are gone.
            end.slots = extents.all().entry(end.number).map_or(end.slots, |entry| entry.slots);
        }
        extents.set_length(end.number, end.slots);
        end.under_replicated_from = end.under_replicated_from.max(checkpointed).min(end.slots);
    }

    let stored = match summary.last() {
        None => Summary::default(),
        Some(last) => read_summary(volume, &root).await.inspect_err(|error| {
            let is_lost = matches!(error, RecoveryError::Lost);
            ownership.fail_early_requests(is_lost && loss.is_from_backup(last.extent()));
        })?,
    };
    *volume.map.borrow_mut() = BlockMap::new(stored);
    summary.last().inspect(|last| volume.map.borrow_mut().partial_mut().note_read_from(last.extent()));
    volume.map.borrow_mut().warm_up(warm);
    volume.checkpointer.note_recovered(root.clone());
    let replaying = Box::pin(replay(volume, &loss, &root, &ended));
    let watching = Box::pin(watch_ends(volume, &loss, &grant, &ended).map(Err));
    let under_replicated = select(replaying, watching).await.factor_first().0.inspect_err(|error| {
        let is_lost = matches!(error, RecoveryError::Lost);
        ownership.fail_early_requests(is_lost && loss.is_from_backup(replay_from.extent()));
    })?;
    let soundness = volume.map.borrow().check();
    soundness.inspect_err(|broken| ownership.report_bug(broken)).map_err(RecoveryError::Broken)?;
    let replay = lap();

    if ownership.info.is_snapshot {
        // A snapshot's checkpoint has all of its data, so nothing was replayed, and no record may follow.
        volume.log.close();
        return Ok(());
    }
    volume.log.skip_to(extents.next_number());
    ownership.spawn(tasks::write_log(volume.clone()));
    ownership.spawn(tasks::seal_extents(volume.clone()));
    ownership.spawn(tasks::repeat_unsaved_seals(volume.clone()));
    let mut is_tail_kept = false;
    if !under_replicated.is_empty() {
        // Empty extents may be sealed and deleted meanwhile, and then no copy could confirm their ends again.
        grant.extents.retain(|extent| extents.get(extent.number).is_some());
        let attempt = Rc::new(Rewriting::default());
        let rewriting = pin!(re_replicate(volume, &loss, under_replicated, attempt.clone()));
        let watching = pin!(watch_lacking(volume, &loss, &grant, &ended));
        if !select(rewriting, watching).await.factor_first().0? {
            attempt.is_given_up.set(true);
            tracing::warn!(
                volume = ownership.info.name,
                "serving the end of the log before it has all its copies"
            );
            volume.log.wake_writer();
            is_tail_kept = true;
        }
    } else if loss.has_occurred() {
        // No later owner then replays the extents whose loss has been accepted, so the acceptance is used up.
        volume.checkpointer.checkpoint().await?;
    }
    // The extents are sealed only now, so that a successor who interrupts us knows that their ends may still lack
    // copies.
    if !ended.is_empty() {
        let length = |end: &Ended| if is_tail_kept { end.slots } else { end.under_replicated_from };
        extents.seal(&ended.iter().map(|end| (end.number, length(end))).collect::<Vec<_>>()).await?;
        ended.iter().for_each(|end| extents.mark_sealed(end.number));
        tracing::info!(volume = ownership.info.name, ?fencing, ?replay, ending = ?lap(), "took over an open log");
    }
    Ok(())
}

async fn end_open_extents(volume: &Volume, loss: &Loss, grant: &Grant) -> Vec<Ended> {
    let open = grant.extents.iter().filter(|extent| matches!(extent.state, ExtentState::Open { .. }));
    join_all(open.map(|extent| end_extent(&volume.ownership, &volume.extents, loss, extent))).await
}

/// The copies that alone have the end of an extent may fail before it has been replayed. So each such end is decided again
/// for as long as the replay lasts. This returns once one has come out shorter, and the volume is then recovered afresh.
async fn watch_ends(volume: &Volume, loss: &Loss, grant: &Grant, replayed: &[Ended]) -> RecoveryError {
    let Volume { ownership, extents, .. } = volume;
    let doubtful = replayed.iter().filter(|end| end.is_proven && end.slots > 0 && !end.lacking.is_empty());
    for end in doubtful.cycle() {
        ownership.host.sleep(REPORT_EVERY).await;
        let extent = grant.extents.iter().find(|it| it.number == end.number).expect("it was granted");
        if end_extent(ownership, extents, loss, extent).await.slots < end.slots {
            tracing::warn!(volume = ownership.info.name, extent = %end.number, "the log ends sooner after all");
            return RecoveryError::Interrupted;
        }
    }
    std::future::pending().await
}

/// Stands for the recovery as the caller of its append, which leaves the queue once it has been given up.
#[derive(Default)]
struct Rewriting {
    is_given_up: Cell<bool>,
}

impl Caller for Rewriting {
    fn has_hung_up(&self) -> bool {
        self.is_given_up.get()
    }
}

/// Gives the log's tail its full count of copies before any of it is served, by writing its live blocks again. The
/// checkpoint then leaves nothing that needs the old tail, which is cut off. Returns true once that is so.
async fn re_replicate(
    volume: &Volume,
    loss: &Loss,
    tail: UnderReplicated,
    attempt: Rc<Rewriting>,
) -> Result<bool, IoError> {
    let (mut slots, mut pins) = (BytesMut::new(), Vec::new());
    for (at, slot) in tail {
        if let Some(Record::Block(block)) = slot.record(0, volume.ownership.info.id) {
            // The leaf of a deferred block is not needed, and may be lost.
            let blocks = (!volume.map.borrow().is_deferred(block)).then_some(block..block + 1).into_iter();
            pins.extend(match loss.has_occurred() {
                true => volume.map.pin_what_is_left(blocks, &loss.pages, OutOfReach::Await).await?,
                false => volume.map.pin_each(blocks).await?,
            });
            let map = volume.map.borrow();
            if map.locate_for_read(block) == Ok(Some(at)) {
                // A whole block replaces its fragments, so it must have their bytes. Other fragments are in the checkpoint.
                let data =
                    map.partial().overlay(block * BLOCK..(block + 1) * BLOCK).lay_over_block(&slot.block(0));
                Record::Block(block).push(&mut slots, volume.ownership.info.id, &data.concat());
            }
        }
    }
    let slots = slots.freeze();
    // The log refuses whatever has a caller once it can get no extent, but the recovery must outlast that.
    while let Err(error) = volume.log.append(slots.clone(), Vec::new(), Need::Gc, Some(attempt.clone())).await
    {
        if error.cause != IoError::NoSpace {
            return Err(error.into());
        }
        volume.ownership.host.sleep(REPORT_EVERY).await;
    }
    // It is a task of its own, since a checkpoint must not be dropped halfway unless the volume closes.
    let (checkpointer, (done, saved)) = (volume.checkpointer.clone(), oneshot::channel());
    volume.ownership.spawn(async move { checkpointer.checkpoint().await.map(|()| _ = done.send(true)) });
    saved.await.map_err(|_| IoError::Closed)
}

/// With too few nodes or too little room, the tail cannot be written again. This reports that, and keeps trying to
/// complete the short copies. It returns false once the tail is to be kept as it is: each node that lacked it has it, has
/// been given up, or is lost. Like any other data of a lost node, the tail is then left to repair.
async fn watch_lacking(
    volume: &Volume,
    loss: &Loss,
    grant: &Grant,
    replayed: &[Ended],
) -> Result<bool, IoError> {
    let ownership = &volume.ownership;
    loop {
        ownership.host.sleep(REPORT_EVERY).await;
        let ended = end_open_extents(volume, loss, grant).await;
        // If there is room, the writing is only slow, and there is nothing for an operator to do.
        let has_no_room = volume.extents.last_opening_was_refused();
        let awaited = ended.iter().filter(|end| !end.has_waited_out_lacking(ownership)).count();
        if ended.iter().all(|end| end.lacking.is_empty()) || (has_no_room && awaited == 0) {
            // A copy that has returned may end sooner, and then the volume is recovered afresh.
            let is_as_long = |end: &Ended| {
                replayed.iter().all(|it| it.number != end.number || !it.is_proven || it.slots <= end.slots)
            };
            return if ended.iter().all(is_as_long) { Ok(false) } else { Err(IoError::Closed) };
        }
        for copy in ended.iter().flat_map(|end| &end.lacking).filter(|_| has_no_room) {
            ownership.report_wait(warning!(LogCopyUnplaced, "has nowhere to put a copy of its last writes, which {} lacks: start the node, or add one. It goes on \
                 without once the node is lost",
                copy.node.name()
            ).node(copy.node.name()));
        }
    }
}
