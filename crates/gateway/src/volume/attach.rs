//! Becoming able to serve a volume: end its open extents, read its checkpoint, and replay the log after it.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::{join_all, select};
use weir_wire::control::{ExtentState, Grant};

use super::replay::{Thin, merge_deferred, read_summary, replay};
use super::takeover::{Ended, end_extent};
use super::{IoError, Phase, Volume};
use crate::gc;
use crate::log::end::checkpointed_slots;
use crate::log::{self, Need, Record};
use crate::map::{BlockMap, Root};

const SAY_EVERY: Duration = Duration::from_secs(1);
/// Before the volume closes, and the next request attaches it afresh.
const TIMES_SAID_UNREADABLE: u32 = 10;

pub async fn attach(volume: Rc<Volume>, attachment: Grant) -> Result<(), IoError> {
    let recovered = volume.shared.right_of_way.hold_during(volume.host(), recover(&volume, attachment)).await;
    if recovered == Err(IoError::Unreadable) {
        // Attaching again would find the same. Until a node returns, waiting is all that is right.
        for _ in 0..TIMES_SAID_UNREADABLE {
            volume.say_waiting("cannot be attached: part of its log or checkpoint is on no node".into());
            volume.host().sleep(SAY_EVERY).await;
        }
    }
    recovered?;
    volume.start(gc::keep_up(volume.clone()));
    volume.start(merge_deferred(volume.clone()));
    volume.enter(Phase::Serving);
    Ok(())
}

async fn recover(volume: &Rc<Volume>, mut attachment: Grant) -> Result<(), IoError> {
    let Root { replay_from, summary } =
        Root::decode(&attachment.checkpoint).map_err(|_| IoError::Unreadable)?;
    let mut lap_began = volume.host().now();
    let mut lap = || volume.host().now() - std::mem::replace(&mut lap_began, volume.host().now());
    let mut ended = end_open_extents(volume, &attachment).await;
    let fencing = lap();
    volume.note_progress();
    for end in &mut ended {
        volume.extents.set_length(end.number, end.slots);
        end.thin_from = end.thin_from.max(checkpointed_slots(end.number, &summary)).min(end.slots);
    }

    if !summary.is_empty() {
        let summary = read_summary(volume, &summary).await?;
        volume.map.replace(BlockMap::new(summary));
    }
    let thin = replay(volume, replay_from, &ended).await?;
    volume.check_open()?;
    let replay = lap();

    volume.log.skip_to(volume.extents.next_number());
    volume.start(log::keep_writing(volume.clone()));
    volume.start(log::keep_sealing(volume.clone()));
    if !thin.is_empty() {
        // The empty ones may be sealed and deleted meanwhile, and then no copy could vouch for their ends again.
        attachment.extents.retain(|extent| volume.extents.get(extent.number).is_some());
        select(pin!(thicken(volume, thin)), pin!(watch_lacking(volume, &attachment)))
            .await
            .factor_first()
            .0?;
    }
    // Only now, so that a successor who interrupts us knows that the tails are still in doubt.
    if !ended.is_empty() {
        volume.seal(&ended.iter().map(|end| (end.number, end.thin_from)).collect::<Vec<_>>()).await?;
        ended.iter().for_each(|end| volume.extents.settle(end.number));
        tracing::info!(volume = volume.info.name, ?fencing, ?replay, ending = ?lap(), "took over an open log");
    }
    Ok(())
}

async fn end_open_extents(volume: &Volume, attachment: &Grant) -> Vec<Ended> {
    let open = attachment.extents.iter().filter(|extent| matches!(extent.state, ExtentState::Open { .. }));
    join_all(open.map(|extent| end_extent(volume, extent))).await
}

/// Gives the log's tail its full count before any of it is served, by writing again what of it is live. The
/// checkpoint then leaves nothing that needs the old tail, which is cut off.
async fn thicken(volume: &Rc<Volume>, thin: Thin) -> Result<(), IoError> {
    let (mut slots, mut holds) = (BytesMut::new(), Vec::new());
    for (at, slot) in thin {
        if let Some(Record::Block(block)) = Record::of(&slot, volume.info.id) {
            holds.push(volume.hold(&(block..block + 1)).await?);
            if volume.map.borrow().locate(block) == Ok(Some(at)) {
                slots.extend_from_slice(&slot);
            }
        }
    }
    volume.log.append(slots.freeze(), Vec::new(), Need::Upkeep, None).await?;
    volume.checkpoint().await
}

/// With too few nodes or too little room, the tail cannot be written again. Says so, and keeps trying to even out
/// the copies. Has the volume attached afresh once each node that lacked the tail has it, or has been given up.
async fn watch_lacking(volume: &Volume, attachment: &Grant) -> Result<(), IoError> {
    loop {
        volume.host().sleep(SAY_EVERY).await;
        let ended = end_open_extents(volume, attachment).await;
        if ended.iter().all(|end| end.lacking.is_empty()) {
            return Err(IoError::Closed);
        }
        // Otherwise the writing is only slow, and there is nothing for an operator to do.
        let has_no_room = volume.extents.was_refused.get();
        for node in ended.iter().flat_map(|end| &end.lacking).filter(|_| has_no_room) {
            volume.say_waiting(format!(
                "has nowhere to put a copy of its last writes, which {} lacks: start the node, or add one{}",
                node.name(),
                node.last_resort()
            ));
        }
    }
}
