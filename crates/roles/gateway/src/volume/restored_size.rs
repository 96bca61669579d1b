//! A restore brings back the size that a volume had in the backup, while its log may have later writes beyond that.
//!
//! They were acknowledged, and the guest's file system may rely on them, so they are kept until the volume is grown again.
//! No snapshot may have them, since a clone of it would show them in space that nobody has written.

use std::time::Duration;

use weir_core::size::Size;
use weir_wire::warning;

use super::Volume;
use crate::blocks::BLOCK;
use crate::error::IoError;

const REPORT_EVERY: Duration = Duration::from_secs(1);
const ADVISED_UNIT_BYTES: u64 = 1 << 20;

impl Volume {
    pub(super) async fn until_size_covers_writes(&self) -> Result<(), IoError> {
        while let Some(end) = self.end_of_writes_beyond_size().await? {
            let (name, mebibytes) = (&self.ownership.info.name, (end * BLOCK).div_ceil(ADVISED_UNIT_BYTES));
            self.ownership.report_wait(warning!(VolumeTooSmall, "seems to have been written beyond its {} after the backup that was restored. It takes no snapshots until it has \
                 its size again: at least `weir volume grow {name} --size {mebibytes}MiB`",
                Size(self.ownership.limits.size_bytes())
            ));
            self.ownership.host.sleep(REPORT_EVERY).await;
        }
        Ok(())
    }

    /// A page that cannot be read counts as written to its end.
    async fn end_of_writes_beyond_size(&self) -> Result<Option<u64>, IoError> {
        let mut _pin = None;
        loop {
            let last = self.map.borrow().last_allocated_from(self.ownership.blocks());
            let blocks = match last {
                Ok(last) => return Ok(last.map(|block| block + 1)),
                Err(missing) => missing.key.blocks(),
            };
            match self.map.pin(&(blocks.end - 1..blocks.end)).await {
                Err(IoError::Unreadable) => return Ok(Some(blocks.end)),
                pinned => _pin = Some(pinned?),
            }
        }
    }
}
