//! A volume whose requests may overlap, and whose every read is checked all the same.

use std::cell::RefCell;
use std::ops::Range;

use crate::trials::plain_disk::PlainDisk;

#[derive(Clone, Copy, Default)]
struct Block {
    sent: u32,
    acknowledged: u32,
    writes_under_way: u32,
}

pub struct CheckedDisk {
    disk: PlainDisk,
    blocks: RefCell<Vec<Block>>,
}

impl CheckedDisk {
    /// Every block of the `disk` must have version 0 before any other request.
    pub fn new(disk: PlainDisk, blocks: u32) -> Self {
        Self { disk, blocks: vec![Block::default(); blocks as usize].into() }
    }

    pub fn plain(&self) -> &PlainDisk {
        &self.disk
    }

    fn each<T>(&self, blocks: Range<u32>, of: impl FnMut(&mut Block) -> T) -> Vec<T> {
        self.blocks.borrow_mut()[blocks.start as usize..blocks.end as usize].iter_mut().map(of).collect()
    }

    pub fn oldest_versions(&self, blocks: Range<u32>) -> Vec<u32> {
        self.each(blocks, |block| block.acknowledged)
    }

    pub fn newest_versions(&self, blocks: Range<u32>) -> Vec<u32> {
        self.each(blocks, |block| block.sent)
    }

    /// Writes that are under way together may land in any order, so they give a block the same version.
    pub async fn write(&self, blocks: Range<u32>) {
        let versions = self.each(blocks.clone(), |block| {
            block.sent += u32::from(block.writes_under_way == 0);
            block.writes_under_way += 1;
            block.sent
        });
        self.disk.write_each(blocks.clone(), |block| versions[(block - blocks.start) as usize]).await;
        self.each(blocks, |block| {
            (block.acknowledged, block.writes_under_way) = (block.sent, block.writes_under_way - 1);
        });
    }

    pub async fn read(&self, blocks: Range<u32>) {
        let oldest = self.oldest_versions(blocks.clone());
        let found = self.disk.read_versions(blocks.clone()).await;
        check_between(blocks.start, &found, &oldest, &self.newest_versions(blocks));
    }
}

pub fn check_between(first_block: u32, found: &[u32], oldest: &[u32], newest: &[u32]) {
    for ((block, found), (oldest, newest)) in (first_block..).zip(found).zip(oldest.iter().zip(newest)) {
        assert!((oldest..=newest).contains(&found), "block {block} has {found}, not {oldest} to {newest}");
    }
}
