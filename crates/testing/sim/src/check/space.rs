//! Free space is true, headroom is kept, and no space is leaked.

use std::rc::Rc;

use weir_core::slot::{self, BLOCK_BYTES};
use weir_metastore::Backup;
use weir_rpc::Link;
use weir_wire::node::{Holding, Inventory};

use crate::check::placement::Placement;
use crate::{Cluster, Outcome, Volume};

const EMPTY_VOLUME_SLOTS: u32 = 32;

impl Cluster {
    /// Only a repair may eat into the headroom, so this holds for as long as no node has been lost.
    #[track_caller]
    pub fn check_headroom(&self) {
        let extents = self.extents();
        let domain = Placement::of(&self.shape, &extents).irreparable_domain();
        assert_eq!(domain, None, "a failure domain could not be rebuilt\n{}", self.describe());
    }

    /// Whether any one more domain could be rebuilt on the rest, now that `dead` has been.
    pub fn has_headroom_without(&self, dead: usize) -> bool {
        let mut survivors = Placement::of(&self.shape, &self.extents());
        survivors.close(self.shape.domain_of(dead));
        survivors.irreparable_domain().is_none()
    }

    /// In a cluster at rest, half of the space that status offers must be accepted.
    #[track_caller]
    pub(crate) fn check_free_space(&self, volume: &Rc<Volume>, gateway: usize) {
        let free_bytes = self.status().free_bytes[&volume.copies.get().to_string()];
        let blocks = (free_bytes / 2 / BLOCK_BYTES as u64).min(volume.blocks.min(64).into()) as u32;
        let outcome = self.attach(volume, gateway).try_write(0..blocks);
        assert_eq!(
            outcome,
            Outcome::Done,
            "{blocks} blocks, with {free_bytes} bytes free\n{}",
            self.describe()
        );
    }

    /// Trims everything. No more may stay than each volume's checkpoint and the garbage that is not worth one.
    #[track_caller]
    pub(crate) fn check_trims_free_space(&self, volumes: &[Rc<Volume>], gateway: usize) {
        for volume in volumes {
            let guest = self.attach(volume, gateway);
            guest.trim(0..volume.blocks);
            guest.verify(0..volume.blocks.min(64));
        }
        for volume in volumes {
            let most_bytes = u64::from(volume.copies.get())
                * slot::bytes_of(EMPTY_VOLUME_SLOTS + self.shape.max_extent_slots);
            self.wait_until("trimmed space to come back", || self.report_on(volume).raw_bytes <= most_bytes);
        }
    }

    /// With every volume deleted, nothing may be left in the accounts or on the disks.
    #[track_caller]
    pub fn check_nothing_is_left(&self) {
        self.wait_until("the accounts to be empty", || {
            self.extents().is_empty() && self.status().nodes.iter().all(|node| node.used_bytes == 0)
        });
        self.wait_until("the volumes' keys to be erased", || {
            self.status().encryption.get().is_none_or(|report| report.root_keys.is_empty())
        });
        for node in 0..self.shape.nodes() {
            self.wait_until(&format!("n{node} to hold no piece"), || self.holds_nothing(node));
        }
    }

    fn holds_nothing(&self, node: usize) -> bool {
        self.pieces_on(node).is_some_and(|pieces| pieces.is_empty())
    }

    pub fn pieces_on(&self, node: usize) -> Option<Vec<Holding>> {
        let host = self.world.host();
        let link = Link::new(&host, &self.address_of(node));
        self.wait("an inventory", async {
            let backup = weir_metastore::backup(&host, self.stores[0].connect(&host, "test")).await;
            let Backup { metadata_version, .. } = backup.ok()??;
            let inventory = Inventory { metadata_version, open_incarnations: Default::default() };
            Some(link.call(&inventory).await.ok()?.ok()?.pieces)
        })
    }
}
