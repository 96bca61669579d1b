//! Bringing a fallen node's hot blocks back to flash before their readers miss them.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use weir_cache::volume::GRANULE_BLOCKS;
use weir_core::{Heat, NodeId};

use super::{Caching, Reader, Run};
use crate::extents::Location;
use crate::fetch::{HotBlocks, ReadOptions, WORTH_A_READ};
use crate::map::{PageKey, page};

/// For this long the readers of the hottest blocks keep the spindles busy by themselves.
const READERS_FIRST: Duration = Duration::from_millis(100);
const MAX_READS: usize = 1 << 20;
const READS_AT_ONCE: usize = 24;
const LEAVES_BETWEEN_PAUSES: usize = 64;
const PAUSE: Duration = Duration::from_micros(200);

/// Reads the hottest first, behind all other work. The read itself promotes, on whichever node now serves the block.
pub async fn rewarm(readers: Vec<Rc<Reader>>, fallen: Vec<NodeId>) {
    let Some(any) = readers.first() else { return };
    any.ownership.host.sleep(READERS_FIRST).await;
    let mut hot = Vec::new();
    let leaves = readers.iter().flat_map(|reader| {
        reader.map.borrow().leaves_in_memory().into_iter().map(move |leaf| (reader, leaf))
    });
    for (seen, (reader, leaf)) in leaves.enumerate() {
        if hot.len() < MAX_READS {
            hot.extend(
                reader.hot_blocks_on(&fallen, leaf).into_iter().map(|(heat, block, _)| (heat, reader, block)),
            );
        }
        if seen.is_multiple_of(LEAVES_BETWEEN_PAUSES) {
            reader.ownership.host.sleep(PAUSE).await;
        }
    }
    hot.sort_by_key(|&(heat, ..)| Reverse(heat));
    let read = async |(_, reader, block): (Heat, &Rc<Reader>, u64)| {
        if !reader.ownership.cell.nodes.are_overloaded() {
            reader.warm(block..block + 1).await;
        }
    };
    stream::iter(hot).for_each_concurrent(READS_AT_ONCE, read).await;
}

impl HotBlocks for Reader {
    fn near(&self, block: u64, node: NodeId) -> Vec<(Location, ReadOptions)> {
        let hot = self.hot_blocks_on(&[node], block / page::FANOUT).into_iter();
        let options =
            |block, at| self.options_for(&Run { block, count: 1, location: Some(at) }, at, Caching::Repeat);
        hot.map(|(_, block, at)| (at, options(block, at))).collect()
    }
}

impl Reader {
    /// One block for each stretch of a hot granule that was being read from one of `nodes`.
    pub(super) fn hot_blocks_on(&self, nodes: &[NodeId], leaf: u64) -> Vec<(Heat, u64, Location)> {
        let (map, mut hot) = (self.map.borrow(), Vec::new());
        let Ok(Some(entries)) = map.page(PageKey::Leaf(leaf)) else { return hot };
        for (first, granule) in (leaf * page::FANOUT..)
            .step_by(GRANULE_BLOCKS as usize)
            .zip(entries.chunks(GRANULE_BLOCKS as usize))
        {
            let heat = self.heat_of(first);
            let mut last_extent = None;
            for (block, at) in (first..)
                .zip(granule)
                .filter(|_| heat >= WORTH_A_READ)
                .filter_map(|(block, at)| Some((block, (*at)?)))
            {
                if self.extent_reader.usual_node(at).is_some_and(|node| nodes.contains(&node))
                    && last_extent.replace(at.extent()) != Some(at.extent())
                {
                    hot.push((heat, block, at));
                }
            }
        }
        hot
    }
}
