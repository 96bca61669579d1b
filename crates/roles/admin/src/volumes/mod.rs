//! The commands that act on volumes.

mod attach;
mod clients;
mod create;
mod delete;
mod deleted;
mod held_names;
mod keyed;
mod migration;
mod namesakes;
mod paths;
mod report;
mod rewrite;
mod settings;

use std::time::Duration;

pub use attach::{Attach, Attached, Detach, Detached, Ending};
pub use clients::{Clients, Connection, Evicted};
pub use create::{Cloned, Create, Created, MakeClones};
pub use delete::{Delete, Deleted, Deletion};
pub use deleted::{Kept, Purged, Undelete, Undeleted};
use futures::future::join;
pub use held_names::HeldName;
pub use paths::NvmeTarget;
pub use report::{Attachment, Volume, VolumeInUse};
pub use rewrite::{Converting, Flattening, NewStorage, policy_of};
pub use settings::{Given, Grown, LossAccepted, Renamed};
use weir_commands::admin::DescribeVolume;
use weir_commands::directory::WATCH_EVERY;
use weir_commands::seen::no_longer_the_same;
use weir_commands::volumes::VolumeReport;
use weir_wire::types::VolumeInfo;

use crate::lookup::no_such_volume;
use crate::{Client, Named, Result};

/// A change is tried this often while others keep changing the volume.
const MAX_TRIES: usize = 64;
/// A cell and the directory agree on a name within this time, unless one of them is in trouble.
const AGREED_WITHIN: Duration = WATCH_EVERY.saturating_mul(2);
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

impl Client {
    /// Returns the client of the volume's cell, and the volume's report.
    pub(crate) async fn describe(&self, volume: &Named) -> Result<(&Client, VolumeReport)> {
        let cell = self.cell_of_volume(&volume.name).await?;
        self.describe_from(cell, volume).await
    }

    /// Does the same for a change, which a deletion that is on its way to the cell must not overtake.
    async fn describe_to_change(&self, volume: &Named) -> Result<(&Client, VolumeReport)> {
        // This voids any deletion that the directory has not recorded yet.
        let cell = self.cell_of_volume(&volume.name).await?;
        let (described, staying) =
            join(self.describe_from(cell, volume), self.check_is_staying(cell, &volume.name)).await;
        described.and_then(|described| staying.map(|()| described))
    }

    /// Begins with the `cell` that the directory has named.
    async fn describe_from<'a>(
        &'a self,
        mut cell: &'a Client,
        volume: &Named,
    ) -> Result<(&'a Client, VolumeReport)> {
        let deadline = self.host().now() + AGREED_WITHIN;
        loop {
            if let Some(report) = cell.ask(&DescribeVolume { name: volume.name.clone() }).await? {
                return volume.check(report.lasting_id()).map(|()| (cell, report));
            }
            if std::ptr::eq(cell, self) || self.host().now() >= deadline {
                return Err(cell.for_cluster(no_such_volume(&volume.name)));
            }
            self.host().sleep(BETWEEN_LOOKS).await;
            cell = self.cell_of_volume(&volume.name).await?;
        }
    }

    /// Returns a new report on a volume of this cell that the command has seen before.
    async fn describe_again(&self, before: &VolumeInfo) -> Result<VolumeReport> {
        let volume = self.ask(&DescribeVolume { name: before.name.clone() }).await?;
        volume.filter(|volume| volume.info.id == before.id).ok_or_else(|| no_longer_the_same(&before.name))
    }
}
