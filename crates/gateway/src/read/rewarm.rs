//! Bringing a fallen node's hot blocks back to flash before their readers miss them.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use weir_core::{Heat, NodeId};
use weir_wire::node::Class;

use super::heat::GRANULE_BLOCKS;
use super::stand_in::WORTH_A_READ;
use crate::Gateway;
use crate::cell::CellClient;
use crate::map::{Location, PageKey, page};
use crate::volume::Volume;

/// For this long the readers of the hottest blocks keep the spindles busy by themselves.
const READERS_FIRST: Duration = Duration::from_millis(100);
const MAX_READS: usize = 1 << 20;
const READS_AT_ONCE: usize = 24;
const LEAVES_BETWEEN_PAUSES: usize = 64;
const PAUSE: Duration = Duration::from_micros(200);

pub async fn keep_warm(gateway: Rc<Gateway>, cell: Rc<CellClient>) {
    loop {
        let fallen = cell.nodes.next_fallen().await;
        if !fallen.is_empty() {
            gateway.shared.host.spawn(rewarm(gateway.routes.owned_within(&cell), fallen));
        }
    }
}

/// Reads the hottest first, behind all other work. The read itself promotes, on whichever node now serves the block.
async fn rewarm(volumes: Vec<Rc<Volume>>, fallen: Vec<NodeId>) {
    let Some(any) = volumes.first() else { return };
    any.host().sleep(READERS_FIRST).await;
    let mut hot = Vec::new();
    let leaves = volumes.iter().flat_map(|volume| {
        volume.map.borrow().leaves_in_memory().into_iter().map(move |leaf| (volume, leaf))
    });
    for (seen, (volume, leaf)) in leaves.enumerate() {
        if hot.len() < MAX_READS {
            hot.extend(
                volume.hot_blocks_on(&fallen, leaf).into_iter().map(|(heat, block, _)| (heat, volume, block)),
            );
        }
        if seen.is_multiple_of(LEAVES_BETWEEN_PAUSES) {
            volume.host().sleep(PAUSE).await;
        }
    }
    hot.sort_by_key(|&(heat, ..)| Reverse(heat));
    let read = async |(_, volume, block): (Heat, &Rc<Volume>, u64)| {
        if volume.cell.nodes.are_overloaded() {
            return;
        }
        let found = volume.map.borrow().locate(block);
        if let (Ok(Some(at)), false) = (found, volume.is_closed()) {
            let mut want = volume.options_for(block, at, true);
            want.class = Class::Warming;
            let _ = volume.fetch(at, 1, want).await;
        }
    };
    stream::iter(hot).for_each_concurrent(READS_AT_ONCE, read).await;
}

impl Volume {
    /// One block for each stretch of a hot granule that was being read from one of `nodes`.
    pub(super) fn hot_blocks_on(&self, nodes: &[NodeId], leaf: u64) -> Vec<(Heat, u64, Location)> {
        let (map, mut hot) = (self.map.borrow(), Vec::new());
        let Ok(Some(entries)) = map.page(PageKey::Leaf(leaf)) else { return hot };
        for (first, granule) in (leaf * page::FANOUT..)
            .step_by(GRANULE_BLOCKS as usize)
            .zip(entries.chunks(GRANULE_BLOCKS as usize))
        {
            let heat = self.shared.heat.borrow().of(self.info.id, first);
            let mut last_extent = None;
            for (block, at) in (first..)
                .zip(granule)
                .filter(|_| heat >= WORTH_A_READ)
                .filter_map(|(block, at)| Some((block, (*at)?)))
            {
                if self.usual_node(at).is_some_and(|node| nodes.contains(&node))
                    && last_extent.replace(at.extent()) != Some(at.extent())
                {
                    hot.push((heat, block, at));
                }
            }
        }
        hot
    }
}
