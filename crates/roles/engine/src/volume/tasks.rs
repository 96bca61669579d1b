//! A volume's long-lived tasks. Each drives one of its parts, and passes on what that has to say to the others.

use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use super::Volume;
use crate::error::IoError;
use crate::log::{Event, Writer};

pub async fn write_log(volume: Rc<Volume>) -> Result<(), IoError> {
    let mut writer = Writer::new(volume.ownership.clone(), volume.extents.clone(), volume.log.clone());
    poll_fn(|cx| {
        for event in writer.advance(cx)? {
            match event {
                Event::Acknowledged(records) => {
                    volume.apply(records.slots(), records.first(), records.heat());
                    records.complete();
                }
                Event::WaitingForRoom => {
                    volume.keeper.wake();
                    if volume.log.has_nowhere_to_go() {
                        volume.scheduler.eased.raise();
                    }
                }
                Event::Cut(remainder) => volume.cutter.note_cut(remainder),
            }
        }
        Poll::Pending
    })
    .await
}

pub async fn seal_extents(volume: Rc<Volume>) -> Result<(), IoError> {
    loop {
        volume.log.seal_next(&volume.extents).await?;
        volume.keeper.wake();
    }
}

pub async fn repeat_unsaved_seals(volume: Rc<Volume>) -> Result<(), IoError> {
    volume.extents.repeat_unsaved_seals().await
}

pub async fn keep(volume: Rc<Volume>) -> Result<(), IoError> {
    volume.ownership.host.run_behind();
    volume.keeper.run().await
}

pub async fn take_snapshots(volume: Rc<Volume>) -> Result<(), IoError> {
    volume.cutter.run().await
}

pub async fn merge_deferred(volume: Rc<Volume>) -> Result<(), IoError> {
    loop {
        volume.map.merge_next(&volume.scheduler).await;
        // An open extent wakes the keeper when it is sealed.
        if !volume.log.has_open_extents() {
            volume.keeper.wake();
        }
    }
}

pub async fn fill_out_blocks(volume: Rc<Volume>) -> Result<(), IoError> {
    volume.keep_filling_out().await
}
