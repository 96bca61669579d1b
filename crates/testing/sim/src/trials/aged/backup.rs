//! Backs up one volume after another, by reading a snapshot of it in order.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use futures::{StreamExt, stream};

use super::disk::{CheckedDisk, check_between};
use crate::Cluster;
use crate::trials::plain_disk::{PlainDisk, delete_snapshot, in_bulk, take_snapshot};

const READS_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Backup {
    begun: usize,
    snapshot: Option<String>,
    is_reading: Rc<Cell<bool>>,
    pub read_blocks: Rc<Cell<u64>>,
}

impl Backup {
    /// Begins on the next volume if the last is done.
    pub fn go_on(&mut self, cluster: &Cluster, disks: &[Rc<CheckedDisk>], blocks: u32) {
        if self.is_reading.replace(true) {
            return;
        }
        self.snapshot.take().into_iter().for_each(|name| delete_snapshot(cluster, name));
        let (volume, oldest) =
            (self.begun % disks.len(), |disk: &CheckedDisk| disk.oldest_versions(0..blocks));
        let (name, oldest) = (format!("v{volume}@{}", self.begun), oldest(&disks[volume]));
        take_snapshot(cluster, &name);
        let (newest, snapshot) =
            (disks[volume].newest_versions(0..blocks), PlainDisk::open(cluster, &name, 0));
        (self.begun, self.snapshot) = (self.begun + 1, Some(name));
        let (is_reading, read_blocks) = (self.is_reading.clone(), self.read_blocks.clone());
        cluster.world.host().spawn(async move {
            let read = async |blocks: Range<u32>| {
                let (found, first) = (snapshot.read_versions(blocks.clone()).await, blocks.start as usize);
                check_between(blocks.start, &found, &oldest[first..], &newest[first..]);
                read_blocks.update(|read| read + blocks.len() as u64);
            };
            stream::iter(in_bulk(blocks)).for_each_concurrent(READS_AT_ONCE, read).await;
            is_reading.set(false);
        });
    }
}
