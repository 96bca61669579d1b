//! Bringing a fallen node's hot blocks back to flash before their readers miss them.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;
use weir_core::{Heat, NodeId};
use weir_wire::node::Class;

use super::Want;
use super::heat::GRANULE_BLOCKS;
use super::stand_in::WORTH_A_READ;
use crate::Gateway;
use crate::cell::Cell;
use crate::map::{Location, PageKey, page};
use crate::volume::Volume;

/// For this long the readers of the hottest blocks keep the spindles busy by themselves.
const READERS_FIRST: Duration = Duration::from_millis(200);
const MAX_READS: usize = 1 << 20;
const STRETCHES_AT_ONCE: usize = 12;
const LEAVES_BETWEEN_PAUSES: usize = 64;
const PAUSE: Duration = Duration::from_micros(200);

pub async fn keep_warm(gateway: Rc<Gateway>, cell: Rc<Cell>) {
    loop {
        let fallen = cell.nodes.next_fallen().await;
        if !fallen.is_empty() {
            gateway.shared.host.spawn(rewarm(gateway.routes.owned_within(&cell), fallen));
        }
    }
}

/// The hot blocks of one stretch of a fallen piece. Asked for together, they share their seeks.
struct Stretch<'a> {
    volume: &'a Volume,
    heat: u32,
    blocks: Vec<u64>,
}

/// Reads the hottest first, behind clients and drains. The read itself promotes, on whichever node now serves the block.
async fn rewarm(volumes: Vec<Rc<Volume>>, fallen: Vec<NodeId>) {
    let Some(any) = volumes.first() else { return };
    any.host().sleep(READERS_FIRST).await;
    let mut stretches = hot_stretches(&volumes, &fallen).await;
    stretches.sort_by_key(|stretch| Reverse(stretch.heat));
    let read = async |Stretch { volume, blocks, .. }| {
        join_all(blocks.into_iter().map(|block| volume.read_back(block))).await;
    };
    stream::iter(stretches).for_each_concurrent(STRETCHES_AT_ONCE, read).await;
}

async fn hot_stretches<'a>(volumes: &'a [Rc<Volume>], fallen: &[NodeId]) -> Vec<Stretch<'a>> {
    let leaves = volumes.iter().flat_map(|volume| {
        volume.map.borrow().leaves_in_memory().into_iter().map(move |leaf| (volume, leaf))
    });
    let (mut stretches, mut reads) = (FxHashMap::default(), 0);
    for (seen, (volume, leaf)) in (1..).zip(leaves) {
        for (heat, block, at) in volume.hot_blocks_on(fallen, leaf) {
            let Ok(errand) = volume.errand(at, 1, Want::plain(Class::Repair)) else { continue };
            let empty = || Stretch { volume, heat: 0, blocks: Vec::new() };
            let stretch = stretches.entry(errand.stretch()).or_insert_with(empty);
            stretch.heat += u32::from(heat.0);
            stretch.blocks.push(block);
            reads += 1;
        }
        if reads >= MAX_READS {
            break;
        } else if seen % LEAVES_BETWEEN_PAUSES == 0 {
            volume.host().sleep(PAUSE).await;
        }
    }
    stretches.into_values().collect()
}

impl Volume {
    async fn read_back(&self, block: u64) {
        let found = self.map.borrow().locate(block);
        if let Ok(Some(at)) = found
            && !self.is_closed()
            && !self.cell.nodes.are_overloaded()
        {
            let mut want = self.want_for(block, at, true);
            want.class = Class::Repair;
            let _ = self.fetch(at, 1, want).await;
        }
    }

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
