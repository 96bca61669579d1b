//! The commands that act on volumes.

mod attach;
mod clients;
mod create;
mod delete;
mod deleted;
mod ensure;
mod keyed;
mod migration;
mod namesakes;
mod paths;
mod report;
mod rewrite;
mod settings;

pub use attach::{Attach, Attached, Detach, Detached, Ending};
pub use clients::{Clients, Connection, Evicted};
pub use create::{Cloned, Create, Created, MakeClones};
pub use delete::{Delete, Deleted, Deletion};
pub use deleted::{Kept, Purged, Undelete, Undeleted};
pub use ensure::{Ensured, WantedClone};
pub use paths::NvmeTarget;
pub use report::{Attachment, Volume, VolumeInUse};
pub use rewrite::{Converting, Flattening, policy_of};
pub use settings::{Given, Grown, LossAccepted, Renamed};
use weir_wire::admin::{DescribeVolume, VolumeReport};
use weir_wire::control::VolumeInfo;
use weir_wire::seen::no_longer_the_same;

use crate::sighting::no_such_volume;
use crate::{Client, Named, Result};

/// A change is tried this often while others keep changing the volume.
const MAX_TRIES: usize = 64;

impl Client {
    /// Returns the client of the volume's cell, and the volume's report.
    pub(crate) async fn describe(&self, volume: &Named) -> Result<(&Client, VolumeReport)> {
        let cell = self.cell_of_volume(&volume.name).await?;
        let report = cell.ask(&DescribeVolume { name: volume.name.clone() }).await?;
        let report = report.ok_or_else(|| no_such_volume(&volume.name))?;
        volume.check(report.lasting_id()).map(|()| (cell, report))
    }

    /// Returns a new report on a volume of this cell that the command has seen before.
    async fn describe_again(&self, before: &VolumeInfo) -> Result<VolumeReport> {
        let volume = self.ask(&DescribeVolume { name: before.name.clone() }).await?;
        volume.filter(|volume| volume.info.id == before.id).ok_or_else(|| no_longer_the_same(&before.name))
    }
}
