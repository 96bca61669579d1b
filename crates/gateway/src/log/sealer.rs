//! Telling the controller where extents ended.
//!
//! The log does not wait for this. Whatever an unsealed extent holds beyond its acknowledged length is also
//! the first thing in the next one, so a replay of both gives the same map.

use std::rc::Rc;

use crate::volume::{IoError, Volume};

pub async fn keep_sealing(volume: Rc<Volume>) -> Result<(), IoError> {
    let log = &volume.log;
    loop {
        log.for_sealer.until(|| !log.to_seal.borrow().is_empty()).await;
        let lengths = log.to_seal.borrow().clone();
        volume.seal(&lengths).await?;
        lengths.iter().for_each(|&(number, _)| volume.extents.settle(number));
        log.to_seal.borrow_mut().drain(..lengths.len());
        log.sealed.raise();
        volume.upkeep.stir();
    }
}
