//! Answers requests for a snapshot's [outline](weir_wire::forward::outline), which needs only the map.

use std::ops::Range;

use weir_wire::forward::outline::{Level, Source};

use super::Volume;
use crate::blocks::{BLOCK, blocks_of};
use crate::error::IoError;
use crate::map::outline::{MAX_PARTS, blocks_per_part, parts_of};

impl Volume {
    /// Only a snapshot has an outline, since it never takes a checkpoint.
    pub fn can_outline(&self, level: Level, bytes: u32) -> bool {
        self.ownership.info.is_snapshot && u64::from(bytes) <= MAX_PARTS * blocks_per_part(level) * BLOCK
    }

    pub(super) async fn outline(&self, level: Level, range: Range<u64>) -> Result<Vec<Source>, IoError> {
        if !self.ownership.info.is_snapshot {
            return Err(IoError::Unreadable);
        }
        let blocks = blocks_of(&range);
        self.wait_for_long_step().await;
        // This reads all the leaves at once. The loop below would read them in turn.
        let _pin = if level == Level::Blocks { Some(self.map.pin(&blocks).await?) } else { None };
        let (parts, mut sources) = (parts_of(level, &blocks), Vec::new());
        for part in parts {
            sources.push(loop {
                let found = self.map.borrow().source_of(level, part, |number| self.extents.id_of(number));
                match found {
                    Ok(source) => break source,
                    Err(missing) => self.map.load(missing).await?,
                }
            });
        }
        Ok(sources)
    }
}
